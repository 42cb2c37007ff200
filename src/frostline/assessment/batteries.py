"""How long a real battery will last, from what its gauge told the drone."""

from frostline.drone.archive.summaries import Discharge

_FALL_PERCENT_MIN = 3  # a gauge counts whole percents, so a smaller fall says little of the rate


def flat_at(battery: Discharge) -> float | None:
    """The survey hour at which the battery will be flat, going on from its last report at the fitted rate.

    None if the gauge gives no percentage, or has not yet fallen far enough.
    """
    if battery.first_percent - battery.last_percent < _FALL_PERCENT_MIN or battery.products >= 0:
        return None
    return battery.last_hour - battery.last_percent * battery.squares / battery.products
