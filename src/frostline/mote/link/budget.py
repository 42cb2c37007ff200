"""The one door through which a mote's frames leave, and the budget that it keeps (promise 6).

Frames are *reserved* on flash before they go, a few at a time, so no crash can forget one that was sent.
"""

from collections import deque
from contextlib import suppress

from frostline.formats.frames import Coded, Fragment, Join, Message, kind_of, pack_frame, toggle_repeated
from frostline.formats.survey import FRAMES_PER_HOUR, MoteConfig
from frostline.mote.storage.store import Store
from frostline.mote.time.clock import Clock

_SLOT_S = 60
_SLOTS = 65  # an hour, a part slot, and a clock jump too small to notice
_BUDGET = FRAMES_PER_HOUR - 20
_CONTROL_RESERVE = 80  # lets a round that ran out of frames still count and end
BULK_BUDGET = _BUDGET - _CONTROL_RESERVE
_LEAST_RESERVED = 2  # a boot takes what was reserved as sent, so a young life asks for little
_MOST_RESERVED = 64
_SLOTS_SAVED_AS_ONE = 5
# In a thick fog unanswered Joins alone would take the whole budget.
_JOINS_AT_ONCE = 120
_JOIN_EVERY_S = 15
AIR_BYTES = 17  # MAC and PHY


class Transceiver:
    """Signs and counts the frames that a mote sends."""

    def __init__(self, config: MoteConfig, clock: Clock, store: Store, trunk_frames: float) -> None:
        self.outbox: list[bytes] = []
        self.round_name = b""
        self.air_bytes = 0.0  # sent and heard: the mote's own estimate of its energy
        self.sent = 0
        self.trunk_frames = trunk_frames  # an hour's frames for a relay that passes on every batch whole
        self.reserved = 0  # `sent` may reach this before flash must be told
        self._store = store
        self._config = config
        self._clock = clock
        self._sequence = 0
        self._slots: deque[list[int]] = deque()  # [slot, frames]
        self._spent = 0
        self._joins_repaid_s = 0.0  # in lived time
        self._recall()

    def spent(self) -> int:
        """Frames that count against the budget now."""
        oldest = self._clock.monotonic_s // _SLOT_S - _SLOTS
        while self._slots and self._slots[0][0] <= oldest:
            self._spent -= self._slots.popleft()[1]
        return self._spent

    def reserve(self) -> None:
        """Put on flash what has been sent, the outbox included, and how many more may go unrecorded.

        A mote whose flash fails sends all the same, since its neighbours may need it as a relay.
        """
        ahead = min(max(self.sent, _LEAST_RESERVED), _MOST_RESERVED)
        self.reserved = self.sent + ahead
        newest = self._slot // _SLOTS_SAVED_AS_ONE
        counts = [0] * (_SLOTS // _SLOTS_SAVED_AS_ONE + 2)
        for slot, frames in self._slots:
            counts[min(newest - slot // _SLOTS_SAVED_AS_ONE, len(counts) - 1)] += frames
        self._store.frames = (ahead, newest, *counts)
        with suppress(OSError):
            self._store.save_state()

    def _recall(self) -> None:
        """At a boot. Each saved count is taken to have gone as late as it can have."""
        store = self._store
        if len(store.frames) > 2:
            ahead, newest, *counts = store.frames
            for age, frames in reversed(list(enumerate(counts))):
                last_slot = (newest - age + 1) * _SLOTS_SAVED_AS_ONE - 1
                self._charge(min(last_slot, self._slot), min(frames, _BUDGET))
            self._charge(self._slot, min(ahead, _MOST_RESERVED))
        if store.has_stale_state:  # the newest count may be gone
            self._charge(self._slot, max(_BUDGET - self.spent(), 0))
            self.reserve()

    def bulk_left(self) -> int:
        """How many more frames of readings and codewords may go now."""
        return max(BULK_BUDGET - self.spent(), 0)

    @property
    def is_weary(self) -> bool:
        """Whether it has lately sent too much to be at the middle of another round."""
        return self.spent() > BULK_BUDGET / 4

    @property
    def _slot(self) -> int:
        return int(self._clock.monotonic_s // _SLOT_S)

    def _charge(self, slot: int, frames: int) -> None:
        if self._slots and self._slots[-1][0] == slot:
            self._slots[-1][1] += frames
        else:
            self._slots.append([slot, frames])
        self._spent += frames

    def _take_join(self) -> bool:
        """From a bucket that fills steadily, so that a mote can ask again as soon as the fog lifts."""
        owed_s = max(self._joins_repaid_s - self._clock.monotonic_s, 0) + _JOIN_EVERY_S
        if owed_s > _JOINS_AT_ONCE * _JOIN_EVERY_S:
            return False
        self._joins_repaid_s = self._clock.monotonic_s + owed_s
        return True

    def send(self, message: Message) -> None:
        """Past the budget a frame is dropped, which to the rest of the protocol is just loss."""
        kind = type(message)
        if not self._can_afford(kind) or (kind is Join and not self._take_join()):
            return
        self._sequence += kind is not Coded and kind is not Fragment
        self._emit(
            pack_frame(self._config.mesh_key, self.round_name, self._config.mote, self._sequence, message)
        )

    def repeat(self, frame: bytes) -> None:
        """Send a neighbour's frame again."""
        if self._can_afford(kind_of(frame)):
            self._emit(toggle_repeated(frame))

    def _can_afford(self, kind: type) -> bool:
        return self.spent() < (BULK_BUDGET if kind is Coded or kind is Fragment else _BUDGET)

    def _emit(self, frame: bytes) -> None:
        self._charge(self._slot, 1)
        self.sent += 1
        self.air_bytes += len(frame) + AIR_BYTES
        self.outbox.append(frame)
