"""When the drone flies, whom it flies over, where it falls, and whom the operator retires."""

import random
from bisect import bisect_left

from frostline.audit.torture.aimed.faults import AimedFaults
from frostline.audit.torture.fault_schedule import Table

_TWICE_DAILY_HOURS = 12
_FALLING_CHANCES = (0, 0, 0.2, 0.5)  # a seed has one of these


def draw_roll_calls(window: int, least_hours: float, rng: random.Random) -> list[float]:
    """Twice a day, or as often for a shorter window. The drone may once be late by more than a window."""
    every = rng.choice((window / 4, window / 4, window / 2, min(window, _TWICE_DAILY_HOURS)))
    every = min(every, _TWICE_DAILY_HOURS)
    end = max(window + max(rng.uniform(0.2, 1) * min(window, 16), 4), least_hours) + every
    calls = [every * (number + 1) - rng.random() * every / 8 for number in range(int(end / every))]
    if rng.random() < 0.15:
        first_late = rng.randrange(len(calls))
        delay = window * rng.uniform(0.8, 1.5)
        calls = [at + delay if number >= first_late else at for number, at in enumerate(calls)]
        calls = calls[: max(first_late + 2, bisect_left(calls, end))]
    return [round(at, 5) for at in calls]


def draw_flights(
    schedule: AimedFaults, roll_calls: list[float], hours: float, rng: random.Random
) -> list[Table]:
    falling = rng.choice(_FALLING_CHANCES)
    flights: list[Table] = []
    for at in roll_calls:
        flights.append({"at": at})
        if rng.random() < falling:
            flights[-1]["briefs"] = rng.choice(([], schedule.whom(), schedule.whom(), schedule.whom()[:1]))
        deaths = (fault for fault in schedule.faults if fault["kind"] == "destroy" and fault["at"] < at)
        if (dead := sorted(mote for fault in deaths for mote in fault["motes"])) and rng.random() < 0.3:
            flights[-1]["retire"] = dead[: rng.choice((len(dead), len(dead), len(dead) // 2))]
    for _ in range(rng.randint(1, 3)):
        period = rng.choice(schedule.periods)
        at = rng.choice((period.until + rng.choice((0.0003, rng.random(), 4)), rng.uniform(*period), hours))
        flights.append({"at": round(min(at, hours - 0.001), 6), "motes": schedule.whom()})
    return sorted(flights, key=lambda flight: flight["at"])
