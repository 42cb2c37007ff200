"""Which periods of one mote's profiles lack nothing (promise 4)."""

from collections.abc import Sequence
from datetime import datetime
from itertools import pairwise
from statistics import median_low

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive.sources import Account
from frostline.exports.boreholes import Measurement
from frostline.formats.probe import own_time_s
from frostline.formats.survey import HOUR_S


def are_whole(
    series: Sequence[Measurement],
    starts_s: NDArray[np.float64],
    ends_s: NDArray[np.float64],
    account: Account,
    verdicts: Sequence[str],
    flown_s: float,
    hour_0: datetime | None,
) -> NDArray[np.bool_]:
    """For each period, whether the mote's profiles of that period are known to be all there.

    The periods are in seconds since 1970, `verdicts` are by survey hour, and `flown_s` is the last take-off.

    A period is not whole if the mote had a gap, a refusal or a silence in it. Those are timed by when the
    mote took a reading, which may be later than the logger measured it. So:

    - For a logger with its own clock, they count from the period up to the last take-off.
    - They also count from before the period, by as much as the mote's times have lagged the logger's.
    - An hour that is not `complete` does no harm if the mote's serial numbers show no gap in it.
    """
    start_s = hour_0.timestamp() if hour_0 else 0
    # With no date for hour 0, nothing relates the periods to the survey's hours.
    from_s, until_s = (
        times_s - start_s if hour_0 else np.zeros(len(times_s)) for times_s in (starts_s, ends_s)
    )
    is_whole = until_s <= flown_s
    if any(own_time_s(one.reading.payload) for one in series):
        times_s = [one.time.timestamp() for one in series]
        if hour_0:
            lags_s = (
                start_s + one.reading.at_s - time_s for one, time_s in zip(series, times_s, strict=True)
            )
            from_s = from_s + min(0, *lags_s)
        until_s = np.full(len(starts_s), flown_s)
        if steps_s := [later - earlier for earlier, later in pairwise(times_s)]:
            is_whole &= ends_s <= times_s[-1] + median_low(steps_s)  # or the logger still has the rest
    flown = verdicts[: int(flown_s // HOUR_S) + 1]
    last_gap = max((hour for hour, verdict in enumerate(flown) if verdict != "complete"), default=-np.inf)
    is_whole &= (np.floor(from_s / HOUR_S) > last_gap) | np.fromiter(
        map(account.is_proved, from_s, until_s), bool
    )
    return np.asarray(is_whole & np.fromiter(map(account.is_whole, from_s, until_s), bool))
