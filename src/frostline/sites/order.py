"""The order in which a station's readings were submitted, by which a correction's `keep` picks among
duplicates.

No mote's clock has a part in it. Readings are ordered by the revision of the site file that they name, then
by the visit that brought them home, and then by their serial numbers. Consecutive numbers make a *run*. A
restart begins a new run, and nothing orders two runs between the same two visits, so differing values from
those stay a conflict.

A *station* is a borehole or another sensor.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Readings
from frostline.formats.numbers import NUMBERS, number_in
from frostline.formats.reading import salt_of
from frostline.sites.earlier import Visits, turns_by_stamps

_VISITS_MAX = 1 << 20  # to one mote


class Order(NamedTuple):
    """Each reading's place in the order, and what shows how certain that is.

    Two readings are surely in order if they have different *stages* (revision and visit), or are in the same
    run.
    """

    turns: NDArray[np.intp]  # its place in the order
    stages: NDArray[np.int64]  # equal for the readings of one revision that came between the same two visits
    runs: NDArray[np.int64]  # within a stage, `turns` is a true order only for the readings of one run


def order_of(
    readings: Readings, revisions: NDArray[np.int64], by_s: NDArray[np.float64], visits: Visits
) -> Order:
    """Put a station's readings in order.

    Readings of revision 0, which name none, are ordered by `by_s`: when each was taken
    (`earlier.taken_by_s`).
    """
    motes, flights = np.array(readings.mote, np.int64), np.array(readings.flight, np.int64)
    numbers = np.fromiter(map(number_in, map(salt_of, readings.reading)), np.int64)
    keys = 2 * NUMBERS * motes + numbers
    by_number = np.argsort(keys, kind="stable")
    runs = np.empty_like(keys)
    runs[by_number] = np.cumsum(np.diff(keys[by_number], prepend=-2) != 1)
    visits_before = np.zeros_like(keys)
    for mote in np.unique(motes).tolist():
        visited = sorted(visits.heard_s.get(mote, ()))
        visits_before[motes == mote] = np.searchsorted(visited, flights[motes == mote])
    # A reading that came home late was still taken before the later readings of its run.
    backwards = by_number[::-1]
    visits_before[backwards] = np.minimum.accumulate((runs * _VISITS_MAX + visits_before)[backwards])
    is_named = revisions > 0
    stages = is_named * (revisions * _VISITS_MAX + visits_before % _VISITS_MAX)
    within = np.where(is_named, keys, turns_by_stamps(readings, by_s, by_number, runs))
    return Order(np.argsort(np.lexsort((within, stages))), stages, np.where(is_named, runs, 0))
