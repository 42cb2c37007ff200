"""The one door through which a mote's frames leave, and the budget that it keeps (promise 6).

A wipe or a rollback forgets the frames just sent, so a mote boots with half its budget taken as spent, or
more if its flash or a neighbour says so.
"""

from collections import deque

from frostline.formats.frames import Coded, Join, Message, Piece, pack_frame
from frostline.formats.survey import FRAMES_PER_HOUR, Rom
from frostline.mote.clock import Clock

_SLOT_S = 60
_SLOTS = 65  # an hour, a part slot, and a clock jump too small to notice
_BUDGET = FRAMES_PER_HOUR - 20
_HALF_BUDGET = _BUDGET // 2
_CONTROL_RESERVE = 80  # lets a round that ran out of frames still count and end
BULK_BUDGET = _BUDGET - _CONTROL_RESERVE
_UNSAVED_FRAMES = 100
# In a thick fog unanswered Joins alone would take the whole budget, which a wipe would then forget.
_JOINS_AT_ONCE = 120
_JOIN_EVERY_S = 15
AIR_BYTES = 17  # MAC and PHY


class Radio:
    def __init__(self, rom: Rom, clock: Clock, trunk_frames: float) -> None:
        self.outbox: list[bytes] = []
        self.round_name = b""
        self.air_bytes = 0.0  # sent and heard: the mote's own estimate of its energy
        self.sent = 0
        self.trunk_frames = trunk_frames  # an hour's frames for a relay that passes on every batch whole
        self._saved_sent = 0
        self._rom = rom
        self._clock = clock
        self._sequence = 0
        self._slots: deque[list[int]] = deque()  # [slot, frames]
        self._spent = self._known = 0
        self._joins_repaid_s = 0.0  # in lived time

    def spent(self) -> int:
        """Frames that count against the budget now."""
        oldest = self._clock.lived_s // _SLOT_S - _SLOTS
        while self._slots and self._slots[0][0] <= oldest:
            self._spent -= self._slots.popleft()[1]
        return self._spent

    def inherit(self, known: int) -> None:
        """After a boot: so many frames are known to have gone lately, by flash or by a neighbour's word."""
        self._known = max(self._known, known)
        assumed = max(self._known + _UNSAVED_FRAMES, _HALF_BUDGET)
        self._charge(max(assumed - self.spent(), 0))

    def own_spent(self) -> int:
        """As `spent`, without what was only assumed."""
        return min(self.spent(), self.sent + self._known)

    def should_save(self) -> bool:
        """Whether `own_spent` has grown enough that a reboot must not forget it."""
        if self.sent < self._saved_sent + _UNSAVED_FRAMES // 2:
            return False
        self._saved_sent = self.sent
        return self.own_spent() > _HALF_BUDGET - 2 * _UNSAVED_FRAMES

    def bulk_left(self) -> int:
        """How many more frames of readings and codewords may go now."""
        return max(BULK_BUDGET - self.spent(), 0)

    @property
    def is_weary(self) -> bool:
        """Whether it has lately sent too much to be at the middle of another round."""
        return self.own_spent() > BULK_BUDGET / 4

    def _charge(self, frames: int) -> None:
        slot = int(self._clock.lived_s // _SLOT_S)
        if self._slots and self._slots[-1][0] == slot:
            self._slots[-1][1] += frames
        else:
            self._slots.append([slot, frames])
        self._spent += frames

    def _take_join(self) -> bool:
        """From a bucket that fills steadily, so that a mote can ask again as soon as the fog lifts."""
        owed_s = max(self._joins_repaid_s - self._clock.lived_s, 0) + _JOIN_EVERY_S
        if owed_s > _JOINS_AT_ONCE * _JOIN_EVERY_S:
            return False
        self._joins_repaid_s = self._clock.lived_s + owed_s
        return True

    def send(self, message: Message) -> None:
        """Past the budget a frame is dropped, which to the rest of the protocol is just loss."""
        kind = type(message)
        if self.spent() >= (BULK_BUDGET if kind is Coded or kind is Piece else _BUDGET):
            return
        if kind is Join and not self._take_join():
            return
        self._charge(1)
        self.sent += 1
        self._sequence += kind is not Coded and kind is not Piece
        frame = pack_frame(self._rom.mesh_key, self.round_name, self._rom.mote, self._sequence, message)
        self.air_bytes += len(frame) + AIR_BYTES
        self.outbox.append(frame)
