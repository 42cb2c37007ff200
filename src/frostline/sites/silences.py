"""Finding the times of a station's series from which a silence of its mote may have taken records.

A *silence* is a time for which a mote has given no account, as before a restart or since its last visit. A
logger may measure faster than declared at any moment, so it may have handed over rows then although no slot
is empty. Such a time is not listed as a gap, since nothing shows a loss, but it has no mean (promise 4).
"""

from collections.abc import Iterator
from math import inf
from typing import Any

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Readings
from frostline.drone.archive.sources import Account
from frostline.drone.numbered import RIGHT_TO_S, runs_of
from frostline.sites.gaps import Gap
from frostline.sites.proven import DENSE
from frostline.sites.stations import Deployment


def silences_in(
    deployment: Deployment,
    arrivals: NDArray[Any],
    readings: Readings,
    account: Account | None,
    start_s: float,
) -> Iterator[Gap]:
    """Yield the stretches around a deployment's records that may lack records unseen.

    `start_s` is the survey's hour 0 in the sensor's time, or NaN if it has no date.
    """
    if not len(arrivals):
        return
    silences = account.silences_in_service if account else [(-inf, inf)]
    froms_s, untils_s = np.array(silences, float).reshape(-1, 2).T
    times_s, slots = np.unique(arrivals["time_s"], return_inverse=True)
    ats_s = np.array(readings.at_s, float)[arrivals["last"]]
    firsts_s, lasts_s = np.full(len(times_s), inf), np.full(len(times_s), -inf)
    np.minimum.at(firsts_s, slots, ats_s)
    np.maximum.at(lasts_s, slots, ats_s)

    def silence(from_s: float, until_s: float) -> Iterator[Gap]:
        if from_s < (until_s := min(until_s, deployment.until_s, np.iinfo(np.int64).max / 2)):
            yield Gap(int(from_s), int(until_s), 0, "silent", deployment.mote, deployment.logger)

    def are_silent(earlier_s: NDArray[np.float64], later_s: NDArray[np.float64]) -> NDArray[np.bool_]:
        return np.asarray(froms_s.searchsorted(later_s, "right") > untils_s.searchsorted(earlier_s, "right"))

    # Two neighbouring records lack none between them if the mote took them with no silence between, or with
    # no number lacking. Either may have been submitted several times.
    steps = np.flatnonzero(
        are_silent(np.minimum(firsts_s[:-1], firsts_s[1:]), np.maximum(lasts_s[:-1], lasts_s[1:]))
    )
    if len(steps):
        beside = np.isin(slots, np.concatenate([steps, steps + 1]))
        keys = list(zip(readings.mote, readings.payload, strict=True))  # a record's copies have the same
        slot_of = {
            keys[last]: slot for last, slot in zip(arrivals["last"][beside], slots[beside], strict=True)
        }
        places = [place for place, key in enumerate(keys) if key in slot_of]
        their_slots = np.array([slot_of[keys[place]] for place in places])
        taken = runs_of(readings.reading)[places] * (len(times_s) + 1) + their_slots
        joined = their_slots[np.isin(taken + 1, taken)]
        for step in np.setdiff1d(steps, joined).tolist():
            yield from silence(times_s[step] + 1, times_s[step + 1])

    if -inf < deployment.from_s and untils_s.searchsorted(firsts_s[0] + RIGHT_TO_S):
        began_s = max(deployment.from_s, times_s[0] - deployment.every_s + 1)  # or else a slot is empty
        if untils_s[untils_s < inf].max() + start_s >= began_s and froms_s[0] < firsts_s[0]:
            yield from silence(began_s, times_s[0])

    # What follows the last record is known only as far as the logger had got when it handed that over.
    last_s, taken_s = times_s[-1], lasts_s[-1]
    heard_s = froms_s[untils_s > taken_s].min(initial=inf)
    known_s = last_s + 1 if heard_s <= taken_s else heard_s + start_s
    if deployment.until_s > last_s + deployment.every_s:
        known_s = min(known_s, taken_s + RIGHT_TO_S + start_s)
    if (step_s := np.diff(times_s[-2:]).min(initial=deployment.every_s)) < DENSE * deployment.every_s:
        known_s = np.fmin(known_s, last_s + step_s)
    if not np.isnan(known_s):
        yield from silence(max(known_s, last_s + 1), inf)
