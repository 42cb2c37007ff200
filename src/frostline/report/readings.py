"""The ledger through time: what was pending or sealed at any hour, and how long seals took."""

import math

import numpy as np
from numpy.typing import ArrayLike, NDArray

from frostline.audit.promises.p7_liveness import FAST_TIER
from frostline.audit.record import Mask, Record
from frostline.report.charts import BLUE, ORANGE, SHARE, Axis, Chart, Curve, Limit, hours_axis

_MINUTES_UP_TO_HOURS = 3


class Readings:
    """The accepted readings, as columns. What never happened is at infinity."""

    def __init__(self, record: Record) -> None:
        self._record = record
        rows = [row for row in record.ledger if row.outcome == "accepted"]
        self.mote = np.array([row.mote for row in rows], dtype=np.intp)
        self.at = np.array([row.at for row in rows])
        self.sealed_at = np.array([row.sealed_at for row in rows])
        self.settled_at = np.array([min(row.sealed_at, row.expired_at) for row in rows])
        self.first_missed_at = np.full(record.survey.motes, math.inf)  # by mote: a refusal, or an expiry
        for row in record.ledger:
            if row.sealed_at == math.inf:
                at = row.expired_at if row.outcome == "accepted" else row.at
                self.first_missed_at[row.mote] = min(at, self.first_missed_at[row.mote])

    def pending(self, hour: float) -> Mask:
        return (self.at <= hour) & (hour < self.settled_at)

    def pending_counts(self, hours: ArrayLike) -> NDArray[np.intp]:
        begun, ended = (
            np.searchsorted(np.sort(times), hours, "right") for times in (self.at, self.settled_at)
        )
        return np.asarray(begun - ended)

    def by_mote(self, chosen: Mask) -> NDArray[np.intp]:
        return np.bincount(self.mote[chosen], minlength=self._record.survey.motes)

    def seal_charts(self) -> list[Chart]:
        sealed = self.sealed_at < math.inf
        if not sealed.any():
            return []
        waits = (self.sealed_at - self.at)[sealed]
        hour_of = self.at[sealed].astype(int)
        unit, scale = ("minutes", 60) if waits.max() <= _MINUTES_UP_TO_HOURS else ("hours", 1)
        axis = Axis.holding(unit, scale * max(waits.max(), FAST_TIER.hours))
        limit = Limit("90 min", scale * FAST_TIER.hours)
        shares = 100 * np.arange(1, len(waits) + 1) / len(self.at)
        within = Curve("of all accepted readings", BLUE, scale * np.sort(waits), shares)
        hourly = [scale * waits[hour_of == hour] for hour in range(hour_of.max() + 1)]
        middles = np.minimum(np.arange(len(hourly)) + 0.5, self._record.hours)
        by_hour = [
            Curve(
                label, colour, middles, [np.quantile(one, share) if len(one) else math.nan for one in hourly]
            )
            for label, colour, share in (("the slowest that sealed", ORANGE, 1), ("the median", BLUE, 0.5))
        ]
        return [
            Chart("Sealed within", axis, SHARE, [within], x_limit=limit),
            Chart("Wait, by hour of reading", hours_axis(self._record.hours), axis, by_hour, y_limit=limit),
        ]
