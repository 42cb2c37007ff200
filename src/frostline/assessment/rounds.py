"""A run's rounds, from the events of their leaders (*roots*) and sources (`mote/events.py`)."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Literal

from frostline.mote.events import MoteEvent, Obstacle, RoundDecided, RoundEnded, RoundLeft, RoundStarted

if TYPE_CHECKING:
    from frostline.audit.history import History

RoundOutcome = Literal["under way", "sealed", "partly sealed", "not sealed", "nothing to seal", "abandoned"]

_OBSTACLES = {
    Obstacle.TOO_FEW_MOTES: "too few motes joined",
    Obstacle.ROSTER_IN_DOUBT: "too many motes were wiped, and await the drone",
    Obstacle.TOO_FEW_VOTES: "too few motes voted",
    Obstacle.RELAY_BUDGET: "a relay was out of frames",
    Obstacle.FLASH_FULL: "the flash was full",
}


@dataclass
class Round:
    """One round, as far as it has got."""

    root: int
    started_at: float
    decision: RoundDecided | None = None
    ended_at: float | None = None
    is_abandoned: bool = False  # its root left it, or went down
    readings: int = 0  # whose sources have heard that they sealed in it

    @property
    def outcome(self) -> RoundOutcome:
        if self.decision is None:
            return "abandoned" if self.is_abandoned else "under way"
        if self.decision.sealed:
            return "sealed" if self.decision.sealed == self.decision.batches else "partly sealed"
        is_idle = self.decision.outcome == "SEALED" and not self.decision.batches
        return "nothing to seal" if is_idle else "not sealed"

    @property
    def obstacle(self) -> str:
        return _OBSTACLES.get(self.decision.obstacle, "") if self.decision else ""


def rounds_of(events: Iterable[tuple[float, int, MoteEvent]], history: "History") -> list[Round]:
    """The run's rounds, in the order of their starts."""
    events = list(events)  # of a cluster's run they are in order for each mote only
    rounds = {event.round: Round(mote, at) for at, mote, event in events if isinstance(event, RoundStarted)}
    for at, mote, event in events:
        if not isinstance(event, RoundDecided | RoundEnded | RoundLeft) or event.round not in rounds:
            continue
        one = rounds[event.round]
        if isinstance(event, RoundEnded):
            one.readings += event.sealed
        elif isinstance(event, RoundDecided):
            one.decision, one.ended_at = event, at
        elif mote == one.root:
            one.is_abandoned, one.ended_at = True, at
    for one in rounds.values():
        if one.ended_at is None:
            one.is_abandoned = not history.stays(history.up, one.root, one.started_at, history.record.hours)
    return sorted(rounds.values(), key=lambda one: one.started_at)
