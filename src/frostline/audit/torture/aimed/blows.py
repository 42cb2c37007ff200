"""Adding short faults, flights and roll calls to a scenario, one at a time and each at a given hour."""

import random
from pathlib import Path

from frostline.audit.torture.aimed.assumptions import keeps_the_assumptions
from frostline.audit.torture.fault_schedule import Table

_MOMENT_HOURS = 0.005


class Blows:
    """Adds faults and flights to a scenario's `table`, but none that breaks an assumption of the promises."""

    def __init__(self, table: Table, living: list[int], busy: int, folder: Path, rng: random.Random) -> None:
        self.table = table
        self._living, self._busy, self._folder, self._rng = living, busy, folder, rng

    def hit(self, at: float, motes: list[int] | None = None) -> None:
        """Add a random fault at that hour: to those motes, or else to the busy source, a few motes or many.

        A rollback may go back within the same round, or by hours.
        """
        rng = self._rng
        many = self._some(rng.uniform(0.2, 0.6))
        kind = rng.choice(
            ("crash", "crash", "freeze", "partition", "wipe", "rollback", "rollback", "corrupt")
        )
        motes = motes or rng.choice(([self._busy], self._some(0.1), many))
        fault = {"at": round(at, 6), "kind": kind, "motes": motes}
        if kind == "corrupt":
            fault |= rng.choice(({"bits": 60}, {"bits": 2_000}, {"blocks": 1}))
        else:
            fault["until"] = round(at + rng.choice((_MOMENT_HOURS, _MOMENT_HOURS, 0.5)), 6)
        if kind == "rollback":
            fault["to"] = round(max(at - rng.choice((0.0003, 0.02, 1.2, 5)), 0), 6)
        self.add("fault", fault)

    def fly(self, at: float) -> None:
        self.add("flight", {"at": round(at, 6), "motes": self._some(self._rng.choice((0.3, 0.7, 1)))})

    def call_roll(self, at: float) -> None:
        """Add a roll call at that hour. One mote is frozen through it, so that the roster changes."""
        at = round(at, 6)
        until = round(at + _MOMENT_HOURS, 6)
        self.add("fault", {"at": at, "kind": "freeze", "until": until, "motes": self._some(0)})
        self.add("flight", {"at": at})

    def _some(self, share: float) -> list[int]:
        return sorted(self._rng.sample(self._living, max(round(share * len(self._living)), 1)))

    def add(self, key: str, one: Table) -> None:
        """Add `one` to the scenario as a "fault" or a "flight", by `key`, unless it breaks an assumption of
        the promises.
        """
        table = self.table | {key: sorted([*self.table[key], one], key=lambda each: each["at"])}
        if keeps_the_assumptions(table, self._folder):
            self.table = table
