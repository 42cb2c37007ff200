"""How long a real battery will last, from what its gauge told the drone."""

from collections.abc import Sequence
from statistics import linear_regression

from frostline.drone.archive import HealthRow
from frostline.formats.survey import HOUR_S

_FALL_PERCENT_MIN = 3  # a gauge counts whole percents, so a smaller fall says little of the rate
_RISE_PERCENT_MAX = 10  # a gauge wanders with the temperature; a larger rise is a new battery


def flat_at(reports: Sequence[HealthRow]) -> float | None:
    """The survey hour, from the last report at the rate of a straight line through all of this battery's.

    None if the gauge gives no percentage, or has not yet fallen far enough. `reports` are in order of time.
    """
    hours: list[float] = []
    percents: list[int] = []
    for report in reports:
        if (percent := report.battery.battery_percent) is not None:
            if percents and percent - percents[-1] > _RISE_PERCENT_MAX:
                hours, percents = [], []
            if report.is_dated:
                hours.append(report.heard_s / HOUR_S)
                percents.append(percent)
    if not percents or percents[0] - percents[-1] < _FALL_PERCENT_MIN or hours[0] == hours[-1]:
        return None
    percent_per_hour = -linear_regression(hours, percents).slope
    if percent_per_hour <= 0:
        return None
    return hours[-1] + percents[-1] / percent_per_hour
