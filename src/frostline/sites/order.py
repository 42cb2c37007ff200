"""The order in which a station's readings were submitted, by which a correction's `keep` picks among
duplicates.

Readings are ordered by the revision of the site file that they name, and then by their serial numbers.
Consecutive numbers make a *run*. A restart or a lost reading begins a new run, and nothing orders two runs of
one revision, so differing values from those stay a conflict. A mote's clock may be wrong, and a reading may
come home a flight later than one that followed it, so neither has a part in the order.

A *station* is a borehole or another sensor.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Readings
from frostline.formats.numbers import NUMBERS, number_in
from frostline.formats.reading import salt_of
from frostline.sites.earlier import turns_by_stamps


class Order(NamedTuple):
    """Each reading's place in the order, and what shows how certain that is."""

    turns: NDArray[np.intp]  # its place in the order
    numbers: NDArray[np.int64]  # rising within a run, whatever the revisions
    runs: NDArray[np.int64]  # within a revision, `turns` is a true order only for the readings of one run


def order_of(
    readings: Readings,
    revisions: NDArray[np.int64],
    by_s: NDArray[np.float64],
    at_home: NDArray[np.int64] | None = None,
) -> Order:
    """Put a station's readings in order.

    Readings of revision 0, which name none, are ordered by `by_s`: when each was taken
    (`earlier.taken_by_s`). If these are only some of one mote's readings, `at_home` has the numbers of them
    all, in order and once each.
    """
    motes = np.array(readings.mote, np.int64)
    numbers = np.fromiter(map(number_in, map(salt_of, readings.reading)), np.int64)
    keys = 2 * NUMBERS * motes + numbers
    by_number = np.argsort(keys, kind="stable")
    runs = np.empty_like(keys)
    steps = np.diff(keys[by_number], prepend=-2)
    if at_home is not None:  # the readings in between are no break
        steps -= np.maximum(np.diff(at_home.searchsorted(numbers[by_number]), prepend=len(at_home)) - 1, 0)
    runs[by_number] = np.cumsum(steps != 1)
    is_named = revisions > 0
    within = np.where(is_named, keys, turns_by_stamps(readings, by_s, by_number, runs))
    return Order(np.argsort(np.lexsort((within, revisions))), within, np.where(is_named, runs, 0))
