"""What the parts of a mote that run on either store ask of theirs."""

from collections.abc import Container
from typing import TYPE_CHECKING, Protocol

if TYPE_CHECKING:
    from frostline.formats.frames import RosterPart, RoundName
    from frostline.formats.records import HintRecord, KeyRecord
    from frostline.formats.roster import Roster
    from frostline.mote.storage.index import OwnReading
    from frostline.mote.storage.roster import RosterStore
    from frostline.mote.time.clock import Clock


class State(Protocol):
    """A mote's small values. `save_state` makes the first two durable, with the clock."""

    frames: tuple[int, ...]  # the transmit budget's
    roster_version: int
    clock: "Clock"
    remembers_since_s: float  # every round that it has been in
    named_in: int | None  # the last live round that named it as a twin, unsurely
    is_first_boot: bool
    has_stale_state: bool  # a newer one may have been lost to damage
    is_failing: bool
    hint: "HintRecord | None"
    keys: "KeyRecord"
    ids: int
    doubted_until: int
    roster_parts: dict[tuple[int, int], int]  # where each is, by version and part

    @property
    def rounds(self) -> "Container[RoundName]":
        """Those that it holds codewords of, or the last few."""

    @property
    def is_disowned(self) -> bool: ...
    def disown(self, for_good: bool = True) -> None: ...
    def works(self) -> bool: ...
    def save_state(self) -> None: ...
    def write(self, record: "HintRecord | KeyRecord | RosterPart", sync: bool = False) -> None: ...
    def roster_part(self, version: int, number: int) -> "RosterPart | None": ...
    def readable(self, reading: "OwnReading") -> bytes | None: ...


class Standing(Protocol):
    """Whatever keeps the mote's roster."""

    roster: "RosterStore"

    def adopt(self, roster: "Roster") -> None: ...
    def discard_roster(self) -> None: ...

    def doubt_the_past(self) -> None:
        """The mote has been using a key that had been given up, so whatever it was told may be false."""


class Backlog(Protocol):
    """A mote's pending readings, as the election of rounds sees them."""

    age_min_s: float

    def note_orphaned(self) -> None: ...
    def note_stall(self) -> None: ...
    def note_overload(self, began_s: float) -> None: ...
    def newly_overdue(self, after_s: float) -> int: ...
