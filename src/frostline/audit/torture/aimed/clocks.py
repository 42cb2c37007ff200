"""Clocks that go wrong and come right again, laid over a seed's faults.

It draws from a stream of its own, so a seed has the same ground and the same other faults without it.
"""

import math
import random
from pathlib import Path

from frostline.audit.torture.aimed.assumptions import keeps_the_assumptions
from frostline.audit.torture.aimed.faults import AimedFaults
from frostline.audit.torture.fault_schedule import Table
from frostline.formats.survey import HOUR_S

_TO_AND_FRO_STEPS = 2_000
_STEP_HOURS = 0.03  # of a creeping clock, which is too little to notice,
_STEP_EVERY_HOURS = 0.004
_SET_BACK_HOURS_MAX = 16  # since each step takes time to simulate


def draw_clocks(table: Table, schedule: AimedFaults, folder: Path, rng: random.Random) -> Table:
    table = table | {"fault": [*table["fault"], *_to_and_fro(table, schedule, rng)]}
    sides = rng.sample([schedule.target, schedule.rest], 2)
    longer = (
        _with_a_set_back_made_up(table, motes, rng) for motes in [sorted({*sides[0], *sides[1]}), *sides]
    )
    return next((one for one in longer if keeps_the_assumptions(one, folder)), table) | {
        "name": f"{table['name']}-clocks"
    }


def _skew(at: float, hours: float, motes: list[int]) -> Table:
    return {"at": round(at, 6), "kind": "skew", "hours": round(hours, 6), "motes": motes}


def _to_and_fro(table: Table, schedule: AimedFaults, rng: random.Random) -> list[Table]:
    """A few clocks jump forward by too little to notice, and back, again and again."""
    motes = sorted(rng.sample(schedule.target, 3))
    at = rng.uniform(1, table["hours"] - 1)
    every = rng.choice((2, 10, 60)) / HOUR_S
    size = rng.uniform(20, 230) / HOUR_S
    pairs = min(int((table["hours"] - at) / every), _TO_AND_FRO_STEPS) // 2
    return [_skew(at + step * every, (-1) ** step * size, motes) for step in range(2 * pairs)]


def _with_a_set_back_made_up(table: Table, motes: list[int], rng: random.Random) -> Table:
    """The motes are wiped, and their clocks are set back and then creep until they are right again.

    It comes after all other faults and a roll call. So either the motes see the set-back, or it takes them
    to before a visit. With neither, nobody could tell (docs/design.md).
    """
    roll_call = max([table["hours"], *(fault.get("until", 0) for fault in table["fault"])]) + 0.1
    wiped = roll_call + rng.uniform(0.1, 1)
    back = min(table["window_hours"] + rng.uniform(1, 4), _SET_BACK_HOURS_MAX)
    faults = [
        {"at": round(wiped, 6), "kind": "wipe", "until": round(wiped + 0.01, 6), "motes": motes},
        _skew(wiped + rng.choice((0.005, 0.1)), -back, motes),
    ]
    if rng.random() < 0.5:
        faults.append(
            faults[0] | {"at": round(wiped + 0.15, 6), "kind": "crash", "until": round(wiped + 0.16, 6)}
        )
    steps = math.ceil(back / _STEP_HOURS)
    faults += [_skew(wiped + 0.2 + step * _STEP_EVERY_HOURS, back / steps, motes) for step in range(steps)]
    last = faults[-1]["at"] + 0.1
    return table | {
        "hours": round(last + 0.1, 2),
        "fault": [*table["fault"], *faults],
        "flight": [*table["flight"], {"at": round(roll_call, 6)}, {"at": round(last, 6)}],
    }
