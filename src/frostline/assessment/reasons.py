"""What the motes themselves say of a delay, from their events (`mote/events.py`).

A source knows that its readings did not seal in a round, but only that round's root knows why. So the two
events are joined by the round's nonce.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from frostline.mote.events import (
    FlashFailed,
    LeaveReason,
    MoteEvent,
    Obstacle,
    RoundDecided,
    RoundEnded,
    RoundLeft,
)

_OBSTACLES = {
    Obstacle.TOO_FEW_MOTES: "too few motes joined its round",
    Obstacle.ROSTER_IN_DOUBT: "too many motes had lost their rosters, and awaited the drone",
    Obstacle.TOO_FEW_VOTES: "too few motes voted for a batch of its round",
    Obstacle.RELAY_BUDGET: "a relay had too few frames left for all of its round",
    Obstacle.FLASH_FULL: "the motes had no room on their flash",
}
_LEAVINGS = {
    LeaveReason.TIMED_OUT: "its round made no progress",
    LeaveReason.OTHER_ROUND: "it went over to another round",
}


class StatedReason(NamedTuple):
    """The last trouble that a mote reported, and the hour at which it did."""

    at: float
    text: str


def last_reasons(events: Iterable[tuple[float, int, MoteEvent]]) -> dict[int, StatedReason]:
    """The last trouble of each mote that reported any. Each mote's events must come in order of time."""
    events = list(events)
    obstacles = {event.round: event.obstacle for _, _, event in events if isinstance(event, RoundDecided)}
    return {mote: StatedReason(at, text) for at, mote, event in events if (text := _text(event, obstacles))}


def _text(event: MoteEvent, obstacles: Mapping[int, Obstacle]) -> str | None:
    match event:
        case RoundLeft():
            return _LEAVINGS.get(event.reason, "it lost its way to the root of a round")
        case RoundEnded() if event.sealed < event.sent or event.held_back:
            if obstacle := _OBSTACLES.get(obstacles.get(event.round, Obstacle.NONE)):
                return obstacle
            if event.sealed < event.sent:
                return "its round did not seal all that it sent"
            return "it held old readings back until a round has room"
        case FlashFailed():
            return "its flash failed"
    return None
