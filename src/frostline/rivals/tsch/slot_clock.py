"""Network time, counted in slots of 10 ms since hour 0.

TSCH takes it from a coordinator, down a routing tree. This mesh has neither, and its paths are a hundred hops
long. So neighbours average it instead: at each keep-alive both step towards each other, and each adds its
steps to its rate. Only the radio goes by this time.
"""

from math import floor
from typing import Final

from frostline.formats.cc2420 import TICKS_PER_S

SLOT_S: Final = 0.01
SLOT_TICKS: Final = SLOT_S * TICKS_PER_S

_GAIN: Final = 0.35  # of a difference, for each of the two motes
# A step is taken to be the drift of so many ticks. Much fewer, and the mesh oscillates.
_RATE_TICKS: Final = 200 * TICKS_PER_S
_FIRST_RATE_TICKS: Final = 10 * TICKS_PER_S  # just after a boot, when crystals differ by up to 80 ppm
_SETTLING: Final = 8  # ticks, for each one by which that span grows
_LEAK_TICKS: Final = 10 * 86_400 * TICKS_PER_S  # pulls the mesh's rate to its crystals', or it would wander


class SlotClock:
    """This mote's estimate of network time, which begins as its own clock.

    A slot's *instant* is when a frame in that slot should begin.
    """

    def __init__(self, now: int) -> None:
        self.slot_ticks = SLOT_TICKS  # by this mote's crystal
        self._tick = now
        self._slots = now / SLOT_TICKS  # at that tick
        self._age = 0

    def slots_at(self, tick: float) -> float:
        return self._slots + (tick - self._tick) / self.slot_ticks

    def slot_after(self, tick: float) -> int:
        return floor(self.slots_at(tick)) + 1

    def instant(self, slot: int) -> float:
        return self._tick + (slot - self._slots) * self.slot_ticks

    def set(self, now: int, slot: int, instant: float) -> None:
        self._tick = now
        self._slots = slot + (now - instant) / self.slot_ticks

    def approach(self, now: int, ahead_ticks: float) -> None:
        """Move this clock's time and rate part of the way towards a neighbour that is `ahead_ticks` ahead."""
        step = _GAIN * ahead_ticks
        elapsed = min(abs(now - self._tick), _LEAK_TICKS)
        self._age += elapsed
        self._slots = self.slots_at(now + step)
        self._tick = now
        self.slot_ticks *= 1 - step / min(_FIRST_RATE_TICKS + self._age / _SETTLING, _RATE_TICKS)
        self.slot_ticks += (SLOT_TICKS - self.slot_ticks) * elapsed / _LEAK_TICKS
