"""The charts of how long a run's readings waited for their seals."""

import math

import numpy as np

from frostline.assessment.ledger import Readings
from frostline.audit.promises.p7_liveness import FAST_TIER
from frostline.audit.record import Record
from frostline.report.charts import BLUE, ORANGE, SHARE, Axis, Chart, Curve, Limit, hours_axis

_MINUTES_UP_TO_HOURS = 3


def seal_charts(record: Record, readings: Readings) -> list[Chart]:
    sealed = readings.sealed_at < math.inf
    if not sealed.any():
        return []
    waits = (readings.sealed_at - readings.at)[sealed]
    hour_of = readings.at[sealed].astype(int)
    unit, scale = ("minutes", 60) if waits.max() <= _MINUTES_UP_TO_HOURS else ("hours", 1)
    axis = Axis.holding(unit, scale * max(waits.max(), FAST_TIER.hours))
    limit = Limit("90 min", scale * FAST_TIER.hours)
    shares = 100 * np.arange(1, len(waits) + 1) / len(readings.at)
    within = Curve("of all accepted readings", BLUE, scale * np.sort(waits), shares)
    hourly = [scale * waits[hour_of == hour] for hour in range(hour_of.max() + 1)]
    middles = np.minimum(np.arange(len(hourly)) + 0.5, record.hours)
    by_hour = [
        Curve(label, colour, middles, [np.quantile(one, share) if len(one) else math.nan for one in hourly])
        for label, colour, share in (("the slowest that sealed", ORANGE, 1), ("the median", BLUE, 0.5))
    ]
    return [
        Chart("Sealed within", axis, SHARE, [within], x_limit=limit),
        Chart("Wait, by hour of reading", hours_axis(record.hours), axis, by_hour, y_limit=limit),
    ]
