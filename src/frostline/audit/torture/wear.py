"""What time does to a survey, laid over a seed's other faults: flashes fail, blocks revert, and motes
return after several windows.

It comes from a stream of its own, and last in the file.
"""

import random
from pathlib import Path
from typing import NamedTuple

import numpy as np

from frostline.audit.record import Points
from frostline.audit.subsets import distances_m
from frostline.audit.torture.aimed.assumptions import keeps_the_assumptions
from frostline.audit.torture.fault_schedule import Table
from frostline.formats.survey import DEFAULT_WINDOW_HOURS
from frostline.sim.flash import BLOCKS

_QUIET_START_HOURS = 1.2
_SHARES = (0, 0, 0.05, 0.1, 0.4)  # of the motes, and at least one
_FAILING_CHANCES = (1, 1, 0.5, 0.1, 0.01)
_REVERTED_BLOCKS = (1, 1, 2, 3, BLOCKS)
_DOWN_HOURS = 0.01
_TRIES = 10  # to stay within what safety assumes


class Season(NamedTuple):
    """A small basin that runs until its motes have no room left, or have hundreds of pages."""

    name: str
    motes: int
    k: int
    quorum: int
    holders: int
    windows_hours: tuple[int, ...]
    least_hours: int
    offers_an_hour: int


_FULL_FLASH = Season("flash", 16, 120, 7, 4, (12, 24, 24), 70, 120)
_LONGER = Season("longer", 24, 56, 10, 5, (12, 24, 24), 100, 56)
_SPARSE = Season("sparse", 16, 6, 7, 4, (48, 168), 400, 3)
_FULL_FLASH_EVERY = 4  # seeds, and likewise:
_SPARSE_EVERY = 10
_LONGER_EVERY, _LONGER_FIRST = 28, 13


def season_of(seed: int) -> Season | None:
    if seed % _SPARSE_EVERY == 0:
        return _SPARSE
    if seed % _LONGER_EVERY == _LONGER_FIRST:
        return _LONGER
    return _FULL_FLASH if seed % _FULL_FLASH_EVERY == 1 else None


def with_wear(table: Table, positions_m: Points, end: float, folder: Path, rng: random.Random) -> Table:
    """Each of its faults is over by hour `end`."""
    for _ in range(_TRIES):
        wear = _Wear(positions_m, table.get("window_hours", DEFAULT_WINDOW_HOURS), end, rng)
        faults = [*wear.failure("unreadable"), *wear.failure("unwritable"), *wear.reversion(), *wear.outage()]
        worn = table | {"fault": [*table["fault"], *faults]}
        if keeps_the_assumptions(worn, folder):
            return worn
    return table


class _Wear(NamedTuple):
    positions_m: Points
    window: int
    end: float
    rng: random.Random

    def failure(self, kind: str) -> list[Table]:
        """Its motes may reboot in the midst of it, or as it ends."""
        rng = self.rng
        at, motes = self._instant(), self._some()
        hours = rng.choice((0.1, 3, self.window, 2 * self.window)) * rng.uniform(0.3, 1)
        until = round(min(at + hours, self.end), 6)
        chance = rng.choice(_FAILING_CHANCES)
        failure = {"at": at, "kind": kind, "until": until, "chance": chance, "motes": motes}
        return [failure, *self._reboot(rng.choice((rng.uniform(at, until), until)) - _DOWN_HOURS / 2, motes)]

    def reversion(self) -> list[Table]:
        rng = self.rng
        at, motes = self._instant(), self._some()
        to = round(rng.choice((rng.uniform(0, at), max(at - 3 * rng.random(), 0))), 6)
        blocks = rng.choice(_REVERTED_BLOCKS)
        return [
            {"at": at, "kind": "corrupt", "blocks": blocks, "to": to, "motes": motes},
            *self._reboot(at, motes),
        ]

    def outage(self) -> list[Table]:
        """Of two windows or more, if there is time for that."""
        rng = self.rng
        spare_hours = self.end - _QUIET_START_HOURS - 2 * self.window
        if spare_hours <= 0:
            return []
        at = _QUIET_START_HOURS + rng.uniform(0, spare_hours)
        until = min(at + rng.uniform(2, 4) * self.window, rng.uniform(at + 2 * self.window, self.end))
        kind = rng.choice(("crash", "crash", "freeze", "partition"))
        return [{"at": round(at, 6), "kind": kind, "until": round(until, 6), "motes": self._some()}]

    def _reboot(self, at: float, motes: list[int]) -> list[Table]:
        """Half of the time."""
        until = min(at + _DOWN_HOURS, self.end)
        crash = {"at": round(at, 6), "kind": "crash", "until": round(until, 6), "motes": motes}
        return self.rng.choice(([], [crash]))

    def _instant(self) -> float:
        return round(self.rng.uniform(_QUIET_START_HOURS, self.end - _DOWN_HOURS), 6)

    def _some(self) -> list[int]:
        """Scattered, or a patch."""
        rng, motes = self.rng, len(self.positions_m)
        count = max(round(rng.choice(_SHARES) * motes), 1)
        if rng.random() < 0.5:
            return sorted(rng.sample(range(motes), count))
        away_m = distances_m(self.positions_m, self.positions_m[rng.randrange(motes)])
        return sorted(np.argsort(away_m)[:count].tolist())
