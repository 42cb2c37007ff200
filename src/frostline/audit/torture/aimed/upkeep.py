"""Upkeep laid over a seed's faults: motes are added and replaced, keys are changed, and faults aim at both.

It draws from a stream of its own, so a seed has the same ground and the same other faults without it.
"""

import random
from pathlib import Path

from frostline.audit.torture.aimed.assumptions import keeps_the_assumptions
from frostline.audit.torture.aimed.faults import AimedFaults
from frostline.audit.torture.fault_schedule import Table
from frostline.mote.settings import most_in_service

_SECOND = 1 / 3_600
_TRIES = 200  # to stay within what safety assumes; then the seed goes without upkeep
_KEY_CHANCES = (0.2, 0.5, 1)  # at each roll call; a seed has one of these
_SHARES = (0.02, 0.1, 0.3)  # of the basin, that one step of upkeep or one fault takes


class Upkeep:
    """One draw. `beside` has, for each added mote, the mote that it stands beside and the hour of that."""

    def __init__(self, table: Table, schedule: AimedFaults, deployed: int, rng: random.Random) -> None:
        self.beside: dict[int, tuple[int, float]] = {}
        self._schedule = schedule
        self._deployed = deployed
        self._rng = rng
        self._hours: float = table["hours"]
        self._faults = [dict(fault) for fault in table["fault"]]
        self._additions: list[Table] = []
        self._retired: set[int] = set()
        flights = [dict(flight) for flight in table["flight"]]
        key_chance = rng.choice(_KEY_CHANCES)
        last_at = 0.0
        for flight in (flight for flight in flights if "motes" not in flight):
            if rng.random() < 0.5:
                self._add_motes(last_at, flight)
            if rng.random() < key_chance:
                self._change_key(last_at, flight)
            last_at = flight["at"]
        for event in (*self._faults, *flights):
            self._take_in_added(event)
        self.table = table | {"fault": self._faults, "add": self._additions, "flight": flights}

    def _some(self) -> list[int]:
        """A side of the seed's faults, or motes from anywhere."""
        rng = self._rng
        if rng.random() < 0.3:
            return rng.choice((self._schedule.target, self._schedule.rest))
        return sorted(rng.sample(range(self._deployed), round(rng.choice(_SHARES) * self._deployed)))

    def _soon(self) -> float:
        """From within the spread of a key to a few rounds."""
        return self._rng.choice((20 * _SECOND, 0.05, 0.5, 2)) * self._rng.uniform(0.05, 1)

    def _fault(self, kind: str, at: float, motes: list[int], **keys: float) -> None:
        if 0 < at < self._hours:
            rounded = {key: round(value, 6) for key, value in keys.items()}
            self._faults.append({"at": round(at, 6), "kind": kind, **rounded, "motes": motes})

    def _add_motes(self, last_at: float, flight: Table) -> None:
        """They replace the dead, which may have died for the purpose, or they join the living."""
        rng = self._rng
        at = round(rng.choice((flight["at"] - self._soon(), rng.uniform(last_at, flight["at"]))), 6)
        at = max(at, last_at + _SECOND)
        places = self._some()
        if rng.random() < 0.7:
            if rng.random() < 0.6:
                self._fault("destroy", rng.uniform(last_at, at), places[: self._deployed // 3])
            deaths = (fault for fault in self._faults if fault["kind"] == "destroy" and fault["at"] < at)
            places = sorted({mote for fault in deaths for mote in fault["motes"]} - self._retired)
            if rng.random() < 0.8:
                self._retired.update(places)
                flight["retire"] = sorted({*flight.get("retire", ()), *places})
        room = most_in_service(self._deployed) - self._deployed - len(self.beside) + len(self._retired)
        if places := places[:room]:
            self._additions.append({"at": at, "motes": places})
            first = self._deployed + len(self.beside)
            self.beside.update((new, (old, at)) for new, old in enumerate(places, first))

    def _change_key(self, last_at: float, flight: Table) -> None:
        rng = self._rng
        at = flight["at"]
        flight["new_key"] = True
        if rng.random() < 0.4:
            flight["briefs"] = rng.choice(([], self._some()[:1], self._some()))
        if rng.random() < 0.4:
            kind = rng.choice(("freeze", "crash", "partition"))
            self._fault(kind, at - self._soon(), self._some(), until=at + self._soon())
        if rng.random() < 0.5:
            kind = rng.choice(("wipe", "rollback", "rollback", "crash"))
            began = at + self._soon()
            to = rng.choice((at - _SECOND, at + _SECOND / 2, rng.uniform(last_at / 2, at)))
            keys = {"to": min(to, began)} if kind == "rollback" else {}
            self._fault(kind, began, self._some(), until=began + self._soon(), **keys)

    def _take_in_added(self, event: Table) -> None:
        """What befalls a mote befalls the one beside it too, unless that is its death."""
        if "motes" in event and event.get("kind") != "destroy":
            hit = set(event["motes"])
            event["motes"] = event["motes"] + [new for new, (old, _) in self.beside.items() if old in hit]

    def source_for(self, mote: int, at: float) -> int:
        """The mote that takes a reading which was drawn for this one: the last to be put beside it."""
        return max(
            (new for new, (old, since) in self.beside.items() if old == mote and since < at), default=mote
        )


def draw_upkeep(
    table: Table, schedule: AimedFaults, deployed: int, folder: Path, rng: random.Random
) -> Upkeep | None:
    draws = (Upkeep(table, schedule, deployed, rng) for _ in range(_TRIES))
    return next((upkeep for upkeep in draws if keeps_the_assumptions(upkeep.table, folder)), None)
