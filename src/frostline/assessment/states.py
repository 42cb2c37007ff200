"""Where a reading may be, and why it may be waiting, in the words that every view shares."""

from collections import Counter
from collections.abc import Iterable
from enum import Enum, StrEnum
from math import inf
from typing import TYPE_CHECKING, Literal, NamedTuple

if TYPE_CHECKING:
    from frostline.audit.record import LedgerRow

Whereabouts = Literal["home", "basin", "doubt", "lost"]


class MoteState(StrEnum):
    """What the testbed sees of a mote and its own readings, from the best case to the worst."""

    IDLE = "nothing to seal"
    SEALED = "all sealed"
    LACKING = "some never sealed"
    PENDING = "pending"
    LATE = "pending 90+ min"
    CUT_OFF = "cut off"
    DOWN = "down"
    DEAD = "dead"


class Fate(Enum):
    """Where a reading is, and what a project's leader is told of it."""

    HOME = (
        "home",
        "Came home",
        "They have been fetched or relayed, each verified, whether or not they had sealed.",
    )
    HOME_AGAIN = "home", "Lost, but submitted again", "The same rows of the same motes have come home."
    SEALED = "basin", "Sealed, and waiting for a flight", "They are saved across the basin."
    UNOPENED = "basin", "Not looked at", "Which of them the flights brought was not looked at."
    PENDING = "basin", "Not sealed yet", "Each is on its own mote, which goes on trying to seal it."
    TOO_OLD = "doubt", "Sealed, but not fetched in time", "The motes may still hold them. Fly soon."
    TOO_FEW = "doubt", "Sealed, but too few motes are left", "Fewer than a quorum live, so they may be lost."
    UNSOUND = "doubt", "Sealed, but too many motes lack data", "Fewer than a quorum are sure to give them."
    ORPHANED = "doubt", "Their mote died or lost data", "They had not sealed, so they may be lost."
    UNANSWERED = "doubt", "Offered, with no reply", "The mote went down just then, and may have kept them."
    EXPIRED_UNOPENED = "doubt", "Expired, unless a flight took them", "What it brought was not looked at."
    EXPIRED = "lost", "Never sealed", "They waited for over a window, and their motes needed the room."
    REFUSED = "lost", "Never stored", "The mote was down, dead or full, and did not take them."

    def __init__(self, whereabouts: Whereabouts, label: str, remark: str) -> None:
        self.whereabouts = whereabouts
        self.label = label
        self.remark = remark
        self.is_missing = whereabouts in ("doubt", "lost")


class FateCount(NamedTuple):
    """The readings that have one fate."""

    fate: str
    whereabouts: Whereabouts
    label: str
    remark: str
    readings: int


def state_of(row: "LedgerRow") -> str:
    """A row's state: sealed, expired or pending, or else the outcome of an offer that was not accepted."""
    if row.outcome != "accepted":
        return row.outcome
    return "sealed" if row.sealed_at < inf else "expired" if row.expired_at < inf else "pending"


def tally(fates: Iterable[Fate]) -> list[FateCount]:
    """A line for each fate that occurs."""
    counts = Counter(fates)
    return [FateCount(fate.name.lower(), *fate.value, counts[fate]) for fate in Fate if counts[fate]]


class Cause(Enum):
    """What holds a reading up, and what will come of it."""

    DEAD = "Its source is dead", "Only a source seals. The drone returns the reading if it had been spread."
    LOST = "Its source lost flash", "A wipe, a rollback or damage may have taken it before it sealed."
    DOWN = "Its source is down", "It goes on when the mote boots or thaws."
    SPLIT = "The basin is split", "No roll call cures this. Place motes across the gap."
    CUT_OFF = "Its source is cut off", "It goes on when good links join the mote to the largest part."
    TOO_FEW = "Too few motes are left", "A seal needs more holders than are alive and joined."
    SILENT = "Too many motes are silent", "Fly a roll call over the whole basin to write the dead off."
    YOUNG = "It is not due yet", "It is within the time that is promised for sealing."
    NECK = "A neck is out of frames", "It waits for the budget. A plan says where motes would help."
    BACKLOG = "It is in a backlog", "The way is clear again, and old readings follow new ones."
    BURST = "Its hour had more than k", "The surplus waits for spare frames and flash."
    OVERDUE = "Overdue", "No fault or load explains the delay."


class Waiting(NamedTuple):
    """The pending readings that have one cause."""

    cause: str
    outlook: str
    readings: int
    motes: int
    oldest_hours: float
    recovered: int  # by some flight
    reasons: dict[str, int]  # that their sources gave, each with its count of readings, the largest first
