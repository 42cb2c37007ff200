"""Drawing the faults and flights of the basic fault-injection test (`frostline torture`) from a seed.

A scenario gets one fault of each kind, a few large ones, and flights at bad moments. Most faults are small,
so that sealing has to go on through them. Faults and flights are tables of a scenario file. Every fault that
ends does so within the period for which it was drawn.
"""

import random
from copy import copy
from typing import Any

import numpy as np

from frostline.audit.record import Points
from frostline.audit.subsets import distances_m
from frostline.formats.survey import DEFAULT_WINDOW_HOURS
from frostline.sim.faults import KINDS

Table = dict[str, Any]

YEAR_HOURS = 8_766
DRAWN_ON_REQUEST = "fade", "unreadable", "unwritable", "uplink"  # so that older seeds keep their scenarios
_AT_ONCE_HOURS = 0.0003  # about a second
_SHARES = (0.004, 0.004, 0.01, 0.02, 0.04, 0.1, 0.2)
_LANDSLIDE_SHARE = 0.25
_DEAD_SHARE_MAX = 0.4
_LANDSLIDE_CHANCE = 0.3


class FaultSchedule:
    """The faults and flights of one seed, as they are drawn."""

    def __init__(self, positions_m: Points, frail: set[int], rng: random.Random, fades: bool = False) -> None:
        """Start an empty schedule.

        `frail` are the motes whose batteries will run out, so they count among the dead.
        """
        self.faults: list[Table] = []
        self.flights: list[Table] = []
        self.dead = set(frail)
        self._positions_m = positions_m
        self._rng = rng
        self._start = self._end = 0.0
        self._fades = fades

    def add_faults(self, start: float, end: float) -> None:
        rng = self._rng
        self._start, self._end = start, end
        if rng.random() < _LANDSLIDE_CHANCE:
            self._landslide()
        for kind in (kind for kind in KINDS if kind not in DRAWN_ON_REQUEST):
            share = rng.choice((0.1, 0.3, 1) if kind == "echo" else _SHARES)
            fault = self._fault(kind, self._instant(), self._some(share, together=kind == "partition"))
            if kind in ("wipe", "rollback") and rng.random() < 0.5:
                self._fly_mid_repair(fault)
        if self._fades:
            self._fade()
        large_faults = [
            self._blackout,
            self._split,
            self._rollback_across_a_roll_call,
            self._clocks_jump,
            self._wide_loss,
        ]
        for large_fault in rng.sample(large_faults, rng.randint(0, 2)):
            large_fault()
        if rng.random() < 0.5:
            self.fly(self._instant())

    def add_long_partition(self) -> None:
        """Add a partition that cuts a patch of motes off for longer than the window."""
        at = self._instant()
        self._fault(
            "partition", at, self._some(0.03, together=True), until=round(at + DEFAULT_WINDOW_HOURS + 4, 5)
        )

    def fly(self, at: float, **selection: object) -> None:
        self.flights.append({"at": round(at, 6), **selection})

    def when_and_whom(self, rng: random.Random, patch_share: float = 0) -> tuple[float, list[int]]:
        """Draw the hour and the motes of one more fault from `rng`, without using up this schedule's own
        random numbers.
        """
        other = copy(self)
        other._rng = rng
        return other._instant(), other._some(patch_share or rng.choice(_SHARES), together=patch_share > 0)

    def _instant(self) -> float:
        return round(self._rng.uniform(self._start, self._end - 0.3), 5)

    def _some(self, share: float, together: bool = False) -> list[int]:
        motes = len(self._positions_m)
        count = round(share * len(self._positions_m))
        if not together and self._rng.random() < 0.5:
            return sorted(self._rng.sample(range(motes), count))
        away_m = distances_m(self._positions_m, self._positions_m[self._rng.randrange(motes)])
        return sorted(np.argsort(away_m)[:count].tolist())

    def _fault(self, kind: str, at: float, motes: list[int], **given: float) -> Table:
        rng = self._rng
        if kind == "destroy":
            room = int(_DEAD_SHARE_MAX * len(self._positions_m)) - len(self.dead)
            motes = [mote for mote in motes if mote not in self.dead][:room]
            self.dead.update(motes)
        drawn = {
            "until": round(min(at + rng.choice((0.01, 0.3, 1, 3)) * rng.uniform(0.2, 1), self._end), 5),
            "to": round(rng.choice((rng.uniform(0, at), max(0, at - rng.random()))), 5),
            "bits": rng.choice((1, 8, 60, 500, 5_000)),
            "loss": rng.choice((0.1, 0.3, 0.6, 0.9)),
            "chance": rng.choice((0.02, 0.1, 0.5)),
            "delay": rng.choice((0.002, 0.05, 1, 5)),
            "hours": round(rng.choice((-1, 1)) * rng.choice((0.2, 3, 60, YEAR_HOURS)) * rng.uniform(1, 4), 3),
        }
        if kind == "corrupt":
            del drawn["to"]  # it flips bits
        self.faults.append(
            {
                "at": at,
                "kind": kind,
                **{key: drawn[key] for key in KINDS[kind].takes() if key in drawn},
                **given,
                "motes": motes,
            }
        )
        return self.faults[-1]

    def _fly_mid_repair(self, fault: Table) -> None:
        self.fly(
            fault["until"] + self._rng.choice((_AT_ONCE_HOURS, self._rng.uniform(0.05, 1))), fraction=1.0
        )

    def _landslide(self) -> None:
        at = self._instant()
        self._fault("destroy", at, self._some(_LANDSLIDE_SHARE, together=True))
        self._fault("destroy", at, self._rng.sample(range(len(self._positions_m)), len(self._positions_m)))
        self.fly(at + _AT_ONCE_HOURS, fraction=1.0)

    def _blackout(self) -> None:
        kind = self._rng.choice(("crash", "crash", "freeze", "wipe"))
        share = 0.25 if kind == "wipe" else self._rng.choice((0.3, 0.6, 1))
        self._fly_mid_repair(self._fault(kind, self._instant(), self._some(share, together=True)))

    def _split(self) -> None:
        """Add a partition, and a flight over only the side that it cuts off."""
        fault = self._fault(
            "partition", self._instant(), self._some(self._rng.uniform(0.15, 0.5), together=True)
        )
        self.fly(fault["until"] - _AT_ONCE_HOURS, motes=fault["motes"])

    def _rollback_across_a_roll_call(self) -> None:
        """Add a roll call, and then a fault that puts a patch of motes' flash back to before it.

        Some motes are paused during the roll call, so that it makes a new roster for the patch to forget.
        """
        to, roll_call, at = sorted(self._instant() for _ in range(3))
        self._fault("freeze", round(roll_call - 0.02, 5), self._some(0.05), until=round(roll_call + 0.02, 5))
        self.fly(roll_call)
        patch = self._some(self._rng.uniform(0.1, 0.4), together=True)
        self._fly_mid_repair(self._fault("rollback", at, patch, to=to))

    def _clocks_jump(self) -> None:
        """Add a jump of a patch's clocks.

        Half of the time the patch reboots too, with only those clocks to go by.
        """
        at = self._instant()
        patch = self._some(self._rng.uniform(0.1, 0.35), together=True)
        if self._rng.random() < 0.5:
            self._fault("crash", at, patch)
        self._fault("skew", at, patch)

    def _fade(self) -> None:
        rng = self._rng
        chance, minutes = rng.choice((0.02, 0.1, 0.3)), rng.choice((0.05, 1, 10, 60))
        self._fault(
            "fade", self._instant(), self._some(rng.choice((0.04, 0.2, 1))), chance=chance, minutes=minutes
        )

    def _wide_loss(self) -> None:
        self._fault("loss", self._instant(), self._some(self._rng.choice((0.5, 1)), together=True))
