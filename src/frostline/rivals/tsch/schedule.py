"""The schedule of the baseline link layer TSCH. As in Orchestra, it follows from a mote's id, and is not
negotiated.

Time is cut into slots, which repeat in *slotframes*. A *cell* is one slot of a slotframe, in which a mote
listens. There are three:

- The *shared* cell is everybody's, on the drone's channel. It comes far more often while the survey begins.
- The *standby* cell is the receiver's own, on the drone's channel. It is always listened to, and so also
  hears the drone's call.
- The *unicast* cell is the receiver's own, and hops over the channels. It is listened to while the mote is
  *active*, which is when a round is due or under way.

Unicast cells fall on odd slots and the others on even ones, so no two of a mote's cells ever coincide.
journal/tsch.md has the lengths that were tried.
"""

from typing import Final
from zlib import crc32

from frostline.formats.cc2420 import CHANNELS, DRONE_CHANNEL

# A cell is listened to for so long, around the instant at which a frame should begin.
# The standby cell has the standard's time, so that a keep-alive can mend a link which has slipped.
GUARD_S: Final = 1.4e-3
STANDBY_GUARD_S: Final = 2.2e-3

# Lengths of slotframes, in slots. All are even.
UNICAST_SLOTS: Final = 44  # it shares no factor with the length of the hopping sequence
STANDBY_SLOTS: Final = 768  # within the drone's call, with time to spare
SHARED_SLOTS: Final = 4 * STANDBY_SLOTS
FORMING_SLOTS: Final = 6  # of the shared slotframe, until the slot FORMED
FORMED: Final = 12_000

_HOPPING: Final = tuple(channel for channel in range(CHANNELS) if channel != DRONE_CHANNEL)


class Cell:
    """One slot that recurs in every slotframe. It takes each of `channels` in turn."""

    def __init__(self, length: int, offset: int, channels: tuple[int, ...] = (DRONE_CHANNEL,)) -> None:
        self.length = length
        self.offset = offset
        self.channels = channels

    def slot_from(self, slot: int) -> int:
        return slot + (self.offset - slot) % self.length


def shared_cell(slot: int) -> Cell:
    return Cell(FORMING_SLOTS if slot < FORMED else SHARED_SLOTS, 0)


class Cells:
    """The cells in which one mote receives."""

    def __init__(self, mote: int) -> None:
        draw, self._channel_offset = divmod(crc32(str(crc32(mote.to_bytes(4))).encode()), len(_HOPPING))
        draw, half = divmod(draw, UNICAST_SLOTS // 2)
        offset = 2 * half + 1
        channels = [self.hopping_channel(offset + turn * UNICAST_SLOTS) for turn in range(len(_HOPPING))]
        self.unicast = Cell(UNICAST_SLOTS, offset, tuple(channels))
        self.standby = Cell(STANDBY_SLOTS, 2 + 2 * (draw % (STANDBY_SLOTS // 2 - 1)))

    def channel_in(self, slot: int) -> int:
        """The channel on which the mote listens in `slot`, which must be one of its cells."""
        return self.hopping_channel(slot) if slot % 2 else DRONE_CHANNEL

    def hopping_channel(self, slot: int) -> int:
        return _HOPPING[(slot + self._channel_offset) % len(_HOPPING)]
