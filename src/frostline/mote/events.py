"""What a mote did and why, as typed events.

A part reports an event to the mote's `Telemetry`, which counts it and queues it. The host takes events from
the queue after each call, adds the time and the mote's id, and logs or records them. No decision of the
mote uses them. Fields are numbers and words, so `_asdict()` is ready for JSON. A `round` is a nonce.
"""

from collections import deque
from enum import StrEnum, auto
from typing import NamedTuple

QUEUED_MAX = 16  # events; if the host leaves them, the oldest go


class StartReason(StrEnum):
    """Why a mote made itself the root of a new round."""

    ITS_TURN = auto()  # the last decision named it
    ELECTED = auto()  # no round came when one was due, and its random back-off ran out first
    READINGS_OVERDUE = auto()


class DeferReason(StrEnum):
    """Why a mote that was about to start a round did not."""

    RATE_LIMIT = auto()  # it has been in too many rounds lately
    ROUND_IS_COMING = auto()  # a neighbour said so


class LeaveReason(StrEnum):
    """Why a mote left a round without its decision."""

    NO_PARENT = auto()  # nobody accepted it as a child
    PARENT_LOST = auto()
    ANCESTOR_LEFT = auto()  # its parent said that their branch has no way to the root
    TIMED_OUT = auto()  # the round made no progress for an hour
    OTHER_ROUND = auto()  # it went over to another round


class Obstacle(StrEnum):
    """What kept a round from sealing every batch that was closed in it."""

    NONE = auto()
    TOO_FEW_MOTES = auto()  # joined the tree
    ROSTER_IN_DOUBT = auto()  # so many that joined have lost their rosters that only a flight can help
    TOO_FEW_VOTES = auto()
    RELAY_BUDGET = auto()  # some relay had too few frames left for all the batches
    FLASH_FULL = auto()
    ROUND_FULL = auto()  # there were more batches than one round can number


class DropReason(StrEnum):
    """Why a mote gave up its parent or a child."""

    SILENT = auto()
    REJECTED = auto()  # the peer said that it has no such link
    INVALID_MESSAGE = auto()


class RoundStarted(NamedTuple):
    """This mote is the root of a new round."""

    round: int
    reason: StartReason


class RoundDeferred(NamedTuple):
    """This mote put off starting a round."""

    reason: DeferReason
    wait_s: int


class RoundJoined(NamedTuple):
    """A parent accepted this mote into the round's tree."""

    round: int
    parent: int


class Grafted(NamedTuple):
    """This mote has adopted an `orphan` of its `lost` child, with so many `motes`, or 0 if unknown."""

    orphan: int
    lost: int
    motes: int


class RoundLeft(NamedTuple):
    """This mote will hear no decision, so its readings wait for another round. `state` is its last."""

    round: int
    state: str
    reason: LeaveReason


class RoundDecided(NamedTuple):
    """At the root: of the `batches` that were closed, so many were `sealed`.

    `members` joined the tree. `votes` is the count of the weakest batch, and a seal took `votes_needed`.
    Both are 0 if the round counted no votes.
    """

    round: int
    outcome: str
    obstacle: Obstacle
    batches: int
    sealed: int
    members: int
    votes: int
    votes_needed: int


class RoundEnded(NamedTuple):
    """This mote heard the decision. Of its own readings, so many were `sent` in the round and `sealed`.

    It kept `held_back` out of the round: old readings that go only as rounds have room for them.
    """

    round: int
    outcome: str
    sent: int
    sealed: int
    held_back: int


class TwinFound(NamedTuple):
    """This round names this mote's id as that of two devices. Unless that is sure, nothing comes of it."""

    round: int
    is_sure: bool


class LinkDropped(NamedTuple):
    """This mote gave up a link of the round's tree."""

    peer: int
    is_parent: bool
    reason: DropReason


class BudgetExhausted(NamedTuple):
    """The transmit budget has begun to drop frames: those with readings and codewords, or else all."""

    is_bulk_only: bool


class FlashFailed(NamedTuple):
    """The flash raised an error `during` a read, program, erase or sync, or was too full for an append."""

    during: str


class ClockGap(NamedTuple):
    """The clock jumped, or the mote was paused. It cannot tell which."""

    gap_s: int


class ClockSet(NamedTuple):
    """The drone moved this mote's wall time forward by so much, or back."""

    step_s: int


class DamageFound(NamedTuple):
    """A record that had been durable could not be read."""

    is_at_boot: bool


class ReadingRefused(NamedTuple):
    """The mote did not accept a reading, and gave the sensor this reason."""

    reason: str


class ReadingsExpired(NamedTuple):
    """So many old readings gave way unsealed. Of those, `sent` were in a round since the boot."""

    readings: int
    sent: int


class RosterAdopted(NamedTuple):
    """A newer roster is durable on this mote."""

    version: int
    members: int
    is_member: bool


class KeyChanged(NamedTuple):
    """The mote uses another mesh key from now on. It `is_late` if the mesh had changed over without it."""

    epoch: int
    is_late: bool


class RepairStarted(NamedTuple):
    """The mote has begun to compare its codewords with its neighbours'."""

    is_retry: bool


class RepairEnded(NamedTuple):
    """A repair has stored so many copies of sealed batches. Silent or busy peers call for a retry."""

    copies: int
    will_retry: bool


class VisitRefused(NamedTuple):
    """The drone spoke a newer format than this mote knows. Upgrade the mote, or fly an older drone."""

    drone_format: int
    own_format: int


MoteEvent = (
    RoundStarted
    | RoundDeferred
    | RoundJoined
    | Grafted
    | RoundLeft
    | RoundDecided
    | RoundEnded
    | TwinFound
    | LinkDropped
    | BudgetExhausted
    | FlashFailed
    | ClockGap
    | ClockSet
    | DamageFound
    | ReadingRefused
    | ReadingsExpired
    | RosterAdopted
    | KeyChanged
    | RepairStarted
    | RepairEnded
    | VisitRefused
)


class Telemetry:
    """The events that the host has not yet taken, and how many of each type there were since the boot."""

    def __init__(self) -> None:
        self.events: deque[MoteEvent] = deque(maxlen=QUEUED_MAX)
        self.counters: dict[str, int] = {}

    def report(self, event: MoteEvent) -> None:
        name = type(event).__name__
        self.counters[name] = self.counters.get(name, 0) + 1
        self.events.append(event)

    def count(self, kind: type) -> int:
        return self.counters.get(kind.__name__, 0)
