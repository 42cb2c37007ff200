"""The events by which a mote reports what it did and why, for logs and counters.

A part of the mote reports an event to its `Telemetry`, which counts it and queues it. The *host*, which is
the program that runs the mote, takes events from the queue after each call, adds the time and the mote's id,
and logs them. No decision of the mote uses them. Fields are numbers and words, so `_asdict()` is ready for
JSON.

A field `round` has the random number that names the round. A *batch* is a group of a page's readings that are
coded together. A round's *decision* is whether its page has sealed.
"""

from collections import deque
from enum import StrEnum
from typing import NamedTuple, Union

from frostline.formats.named import named

QUEUED_MAX = 16  # events; if the host leaves them, the oldest go


class StartReason(StrEnum):
    """Why a mote made itself the leader of a new round."""

    ITS_TURN = "its_turn"  # the last decision named it
    ELECTED = "elected"  # no round came when one was due, and its random back-off ran out first
    OWN_READINGS = "own_readings"  # none was due, but its sensor marked a reading as urgent or sped up


class LeaveReason(StrEnum):
    """Why a mote left a round without its decision."""

    PARENT_LOST = "parent_lost"
    TIMED_OUT = "timed_out"  # the round made no progress for an hour
    OTHER_ROUND = "other_round"  # it went over to another round


class Obstacle(StrEnum):
    """What kept a round from sealing all the readings of its page."""

    NONE = "none"
    TOO_FEW_MOTES = "too_few_motes"  # joined the tree
    ROSTER_IN_DOUBT = (
        "roster_in_doubt"  # so many that joined have lost their rosters that only a flight can help
    )
    TOO_FEW_VOTES = "too_few_votes"
    RELAY_BUDGET = "relay_budget"  # some relay had too few frames left for all the batches
    FLASH_FULL = "flash_full"


class DropReason(StrEnum):
    """Why a mote gave up its parent or a child."""

    SILENT = "silent"


@named("round reason")
class RoundStarted(NamedTuple):
    """This mote has started a new round as its leader."""

    round: int
    reason: StartReason


@named("round parent")
class RoundJoined(NamedTuple):
    """A parent accepted this mote into the round's tree."""

    round: int
    parent: int


@named("round state reason")
class RoundLeft(NamedTuple):
    """This mote has left a round without hearing its decision, so its readings wait for another.

    `state` is the stage of the round that it had reached.
    """

    round: int
    state: str
    reason: LeaveReason


@named("round outcome obstacle batches sealed members votes votes_needed")
class RoundDecided(NamedTuple):
    """This mote, as leader, has decided a round: of the page's `batches`, so many `sealed`.

    `members` is how many motes joined the round. `votes` is the lowest count of votes for any batch, and a
    seal took `votes_needed`. Both are 0 if the round counted no votes.
    """

    round: int
    outcome: str
    obstacle: Obstacle
    batches: int
    sealed: int
    members: int
    votes: int
    votes_needed: int


@named("round outcome sent sealed held_back")
class RoundEnded(NamedTuple):
    """This mote heard the decision. Of its own readings, so many were `sent` in the round and `sealed`.

    It kept `held_back` out of the round: old readings that go only as rounds have room for them.
    """

    round: int
    outcome: str
    sent: int
    sealed: int
    held_back: int


@named("round is_sure")
class TwinFound(NamedTuple):
    """This mote has learned that another device has its id.

    `round` is the round that showed it, or 0 if the mote heard the other device itself.
    """

    round: int
    is_sure: bool


@named("peer is_parent reason")
class LinkDropped(NamedTuple):
    """This mote gave up a link of the round's tree."""

    peer: int
    is_parent: bool
    reason: DropReason


@named("is_bulk_only")
class BudgetExhausted(NamedTuple):
    """The mote has used up its hourly budget of frames, and has begun to drop those with readings and shares,
    or all.
    """

    is_bulk_only: bool


@named("during")
class FlashFailed(NamedTuple):
    """The flash raised an error `during` a read, program, erase or sync, or had no room for a write."""

    during: str


@named("gap_s")
class ClockGap(NamedTuple):
    """The clock jumped, or the mote was paused. It cannot tell which."""

    gap_s: int


@named("step_s")
class ClockSet(NamedTuple):
    """The drone moved this mote's wall time by `step_s`, which is negative for a step back."""

    step_s: int


@named("is_at_boot")
class DamageFound(NamedTuple):
    """A record that had been safely written to the flash could not be read."""

    is_at_boot: bool


@named("reason")
class ReadingRefused(NamedTuple):
    """The mote did not accept a reading, and gave the sensor this reason."""

    reason: str


@named("version members is_member")
class RosterAdopted(NamedTuple):
    """The mote has written a newer roster to its flash."""

    version: int
    members: int
    is_member: bool


@named("epoch is_late")
class KeyChanged(NamedTuple):
    """The mote has changed to a new mesh key. `is_late` means that the mesh had changed over without it."""

    epoch: int
    is_late: bool


@named("window_hours readings_per_hour record_bytes")
class Resized(NamedTuple):
    """The drone has raised the mote's rate, record length or window to these values."""

    window_hours: int
    readings_per_hour: int
    record_bytes: int


@named("is_retry")
class RepairStarted(NamedTuple):
    """The mote has begun to compare its pages with its neighbours', to copy shares of any that it lacks."""

    is_retry: bool


@named("copies will_retry")
class RepairEnded(NamedTuple):
    """The mote has finished copying its neighbours' shares, of so many pages (`copies`).

    It `will_retry` if a neighbour was silent or busy.
    """

    copies: int
    will_retry: bool


@named("drone_format own_format")
class VisitRefused(NamedTuple):
    """The drone spoke a newer format than this mote knows. Upgrade the mote, or fly an older drone."""

    drone_format: int
    own_format: int


MoteEvent = Union[
    RoundStarted,
    RoundJoined,
    RoundLeft,
    RoundDecided,
    RoundEnded,
    TwinFound,
    LinkDropped,
    BudgetExhausted,
    FlashFailed,
    ClockGap,
    ClockSet,
    DamageFound,
    ReadingRefused,
    RosterAdopted,
    KeyChanged,
    RepairStarted,
    RepairEnded,
    VisitRefused,
    Resized,
]


class Telemetry:
    """The events that the host has not yet taken, and how many of each type there were since the boot."""

    def __init__(self) -> None:
        self.events: deque[MoteEvent] = deque((), QUEUED_MAX)
        self.counters: dict[str, int] = {}

    def report(self, event: MoteEvent) -> None:
        name = type(event).__name__
        self.counters[name] = self.counters.get(name, 0) + 1
        self.events.append(event)

    def count(self, kind: type) -> int:
        return self.counters.get(kind.__name__, 0)
