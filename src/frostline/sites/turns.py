"""When motes took a station's records, and in which order, though a clock may have been ahead.

Consecutive numbers prove an order. No reading was taken after the flight that brought it home had landed.
Stamps say the rest.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Readings
from frostline.drone.numbered import RIGHT_TO_S
from frostline.formats.numbers import NUMBERS, number_in
from frostline.formats.reading import salt_of


def taken_by_s(readings: Readings, landings_s: Mapping[int, float]) -> NDArray[np.float64]:
    """Each one's stamp, or else its flight's landing if that shows the stamp to be too late."""
    ats_s = np.array(readings.at_s, float)
    if not landings_s:
        return ats_s
    flights, its = np.unique(np.array(readings.flight, int), return_inverse=True)
    landed_s = np.array([landings_s.get(one, np.inf) for one in flights.tolist()], float)[its]
    return np.where(ats_s > landed_s + RIGHT_TO_S, landed_s, ats_s)


def turns_of(readings: Readings, by_s: NDArray[np.float64]) -> NDArray[np.intp]:
    """Each one's place in that order."""
    numbers = np.fromiter(map(number_in, map(salt_of, readings.reading)), np.int64)
    keys = 2 * NUMBERS * np.array(readings.mote, np.int64) + numbers
    by_number = np.argsort(keys, kind="stable")
    runs = np.empty_like(keys)
    runs[by_number] = np.cumsum(np.diff(keys[by_number], prepend=0) != 1)
    order = np.lexsort((keys, np.array(readings.at_s, float), by_s))
    order[np.argsort(runs[order], kind="stable")] = by_number  # each run keeps its turns among the others
    return np.argsort(order)
