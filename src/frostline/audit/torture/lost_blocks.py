"""Motes that lose whole blocks of flash, laid over a seed's other faults.

They come from a stream of their own, and last in the file. So all else that a seed draws stays as it is.
"""

import random
from pathlib import Path

from frostline.audit.torture.aimed.assumptions import keeps_the_assumptions
from frostline.audit.torture.aimed.faults import AimedFaults
from frostline.audit.torture.fault_schedule import FaultSchedule, Table
from frostline.sim.flash import BLOCKS

_COUNTS = (1, 1, 1, 2, 3, BLOCKS)
_PLACES: tuple[Table, ...] = ({"place": 0}, {"place": 0}, {"place": 1}, {})  # the oldest, the newest, or any
_DOWN_CHANCE = 0.6  # that the motes boot next, and so have only their flash to go by
_DOWN_HOURS = 0.01
_ROUND_HOURS = 1.5  # within which the next round may clear that boot
_PATCH_SHARE = 1 / 3  # of the motes, where a quorum is 0.31
_TRIES = 10  # to stay within what safety assumes


def _loss(at: float, motes: list[int], rng: random.Random) -> list[Table]:
    at = round(at, 6)
    loss = {"at": at, "kind": "corrupt", "blocks": rng.choice(_COUNTS), **rng.choice(_PLACES), "motes": motes}
    crash = {"at": at, "kind": "crash", "until": round(at + _DOWN_HOURS, 6), "motes": motes}
    return [loss, crash] if rng.random() < _DOWN_CHANCE else [loss]


def with_lost_blocks(table: Table, schedule: FaultSchedule, rng: random.Random) -> Table:
    """Twice in the schedule's last period of faults, on a few motes, and on a patch of about a quorum."""
    hits = schedule.when_and_whom(rng), schedule.when_and_whom(rng, _PATCH_SHARE)
    losses = [fault for at, motes in hits for fault in _loss(at, motes, rng)]
    return table | {"fault": [*table["fault"], *losses]}


def with_aimed_lost_blocks(table: Table, schedule: AimedFaults, folder: Path, rng: random.Random) -> Table:
    """On one side of the basin, which is most often a quorum. A flight then visits that side alone.

    Half of the time it comes at once, and otherwise when a round may have made the motes `current` again.
    """
    for _ in range(_TRIES):
        motes = rng.choice((schedule.target, schedule.target, schedule.rest))
        # Towards the end of the first window the log has a second block, and its first still matters.
        early = table["window_hours"] * rng.uniform(0.5, 0.9)
        at = min(rng.choice((early, rng.uniform(1, table["hours"]))), table["hours"] - _ROUND_HOURS)
        visit = at + rng.choice((2 * _DOWN_HOURS, _ROUND_HOURS - _DOWN_HOURS))
        aimed = table | {
            "fault": [*table["fault"], *_loss(at, motes, rng)],
            "flight": [*table["flight"], {"at": round(visit, 6), "motes": motes}],
        }
        if keeps_the_assumptions(aimed, folder):
            return aimed
    return table
