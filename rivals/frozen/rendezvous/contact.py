"""What a mote knows of reaching one neighbour, and the frames that wait for it."""

from typing import Final

from frostline.formats.frames import (
    CODED,
    KINDS,
    REPEATED,
    Coded,
    Decision,
    Detour,
    Fragment,
    Join,
    Probe,
    RankReport,
    RoundQuery,
)
from frostline.mote.link.orders import FOREVER, ticks
from frostline.rivals.rendezvous.header import SubtreeTime
from frostline.rivals.rendezvous.mesh_time import CRYSTAL_ERROR, OTHER_RATE
from frostline.rivals.rendezvous.schedule import STANDBY, Slot
from frostline.rivals.rendezvous.shared_train import Appointment

INNER_BYTES: Final = 56  # of short frames in one header, which is repeated whole if it is lost
TRAIN_FRAMES: Final = 56  # so that a turn is over within a quarter of a second
SHORT_MAX: Final = 6
RELAYED_FRAMES_MAX: Final = 32  # that wait, for all neighbours together
_RESENDS_MAX: Final = 2  # trains in a row of frames that a receipt left out
_DETOUR: Final = KINDS.index(Detour)
SUBTREES_MAX: Final = 16  # that are remembered, which is one for each child that a mote may have
_DRIFT_BASELINE: Final = ticks(12)  # over which a tick of rounding is less than RATE_ERROR
_ROUNDING: Final = 2  # ticks, at most, in the difference of two offsets
_KEPT: Final[frozenset[type]] = frozenset((Decision, Detour, Join))  # until they are acknowledged
_SUPERSEDED: Final[frozenset[type]] = frozenset((Join, Probe, RankReport, RoundQuery))  # by a newer one


def is_long(kind: type, frame: bytes) -> bool:
    """Whether it goes in a train. Even short codewords do, since in headers each would need an answer."""
    return len(frame) >= INNER_BYTES or kind is Coded


def is_relayed(kind: type, frame: bytes) -> bool:
    """Whether a long frame may hold what this mote keeps nowhere else."""
    return frame[0] & REPEATED != 0 if kind is Coded else kind is not Fragment


def is_on_detour(frame: bytes) -> bool:
    return len(frame) > 0 and (frame[0] >= CODED | REPEATED or frame[0] == _DETOUR)


class Contact:
    """Times are ticks of this mote's clock."""

    def __init__(self, mote: int) -> None:
        self.mote = mote
        self.slot = Slot(mote)
        # From its last header, if that still holds
        self.heard_at = -FOREVER
        self.offset = 0.0  # how far its mesh time is ahead
        self.drift: float | None = None  # the rate at which that grows, where neither knows the mesh's rate
        self.first_at = -FOREVER  # since when `drift` is measured,
        self.first_offset = 0.0  # and from what offset
        self.error = 0.0  # that its time may have had
        self.knows_rate = True
        self.is_lost = False
        self.level = STANDBY  # as it said, or as this mote guesses
        self.is_dense = False  # it sampled densely when it was last heard, and may still
        self.is_in_round = False  # so that it keeps to that level
        self.subtree: SubtreeTime | None = None  # if it is a child that has reported
        self.joined_at = -FOREVER  # if it is a child; neither takes a step from then until the decision
        self.joined_offset = 0.0
        # Calling it
        self.short: list[tuple[type, bytes]] = []
        self.long: list[tuple[type, bytes]] = []
        self.notes: list[tuple[type, bytes]] = []  # each goes before every frame of that kind, in this round
        self.unreceipted: list[tuple[type, bytes]] = []  # of the last train, if they are on a detour
        self.resends = 0
        self.tags: list[int] = []  # the last byte of each such frame that it has sent, for the receipt
        self.invitation: Appointment | None = None  # to a shared train
        self.is_held = False  # until that train has gone, since what waits may ask about it
        self.wants_call = False  # even with nothing to say, to compare times and links
        self.not_before = -FOREVER
        self.is_optional = False  # what waits is worth only a try or two
        self.attempts = 0  # unanswered, for the frames that wait now
        self.failures = 0  # times in a row that all attempts went unanswered
        self.failed_at = 0  # the first of those
        self.ignored = 0  # calls in a row that brought it a question of the round, and fetched nothing
        # The next attempt
        self.is_planned = False
        self.channel = 0
        self.call_from = 0
        self.call_until = 0

    @property
    def has_frames(self) -> bool:
        return self.invitation is not None if self.is_held else bool(self.short or self.long)

    def add(self, kind: type, frame: bytes) -> None:
        entry = kind, frame
        if is_long(kind, frame):
            if entry not in self.long:
                self.long.append(entry)
        elif entry not in self.short:
            if kind in _SUPERSEDED:
                self.discard(kind)
            self.short = [*self.short, entry][-SHORT_MAX:]

    def holds(self, kind: type) -> bool:
        return any(other is kind for other, _ in self.short)

    def discard(self, kind: type) -> None:
        self.short = [entry for entry in self.short if entry[0] is not kind]

    def take_train(self) -> list[bytes]:
        if self.is_held:
            return []
        train = self.long[:TRAIN_FRAMES]
        del self.long[:TRAIN_FRAMES]
        if self.resends < _RESENDS_MAX:
            self.unreceipted = [entry for entry in train if is_on_detour(entry[1])]
        return [frame for _, frame in train]

    def take_receipt(self, tags: bytes) -> None:
        lost = [entry for entry in self.unreceipted if entry[1][-1] not in tags]
        self.long = lost + self.long
        self.unreceipted = []
        self.resends = self.resends + 1 if lost else 0

    def next_inner(self, used: int = 0) -> list[bytes]:
        """Short frames ask about the long ones before them, so they never overtake those."""
        inner: list[bytes] = []
        room = 0 if self.long or self.unreceipted or self.is_held else INNER_BYTES - used
        for _, frame in self.short:
            room -= len(frame) + 1
            if room < 0:
                break
            inner.append(frame)
        return inner

    def confirm(self, inner: list[bytes]) -> None:
        self.short = [entry for entry in self.short if entry[1] not in inner]

    def drop_answers(self, inner: list[bytes]) -> None:
        """The caller may have missed these, and would then ask again.

        But it could not ask for a decision, since a mote that has one takes another time and goes to sleep.
        Nor does it know that a Join is owed, and it soon closes to children. And a helper that calls again
        brings the same detour, which is answered only once.
        """
        self.short = [entry for entry in self.short if entry[0] in _KEPT or entry[1] not in inner]

    def measure_drift(self) -> None:
        """Call this after a header, while both motes still go by their bare crystals."""
        baseline = self.heard_at - self.first_at
        if (
            self.first_at == -FOREVER
            or abs(self.offset - self.first_offset) > 2 * CRYSTAL_ERROR * baseline + 4
        ):
            self.first_at, self.first_offset, self.drift = self.heard_at, self.offset, None
        elif baseline > _DRIFT_BASELINE:
            self.drift = (self.offset - self.first_offset) / baseline

    def rate_in_round(self) -> float | None:
        """How much faster a child's mesh time has run since it joined, if that can be told yet."""
        baseline = self.heard_at - self.joined_at
        if self.joined_at == -FOREVER or baseline < _DRIFT_BASELINE:
            return None
        rate = (self.offset - self.joined_offset) / baseline
        return rate if abs(rate) < 4 * CRYSTAL_ERROR else None  # or else a clock has jumped

    def has_other_rate(self) -> bool:
        rate = self.rate_in_round()
        return rate is not None and abs(rate) > OTHER_RATE + _ROUNDING / (self.heard_at - self.joined_at)

    def leave_round(self) -> None:
        self.is_in_round = False
        self.level = STANDBY

    def forget_time(self) -> None:
        """From now on it is taken to have this mote's mesh time."""
        self.heard_at = self.joined_at = -FOREVER
        self.offset = 0.0
        self.drift = None
        self.is_lost = False
