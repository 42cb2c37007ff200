"""Doing without timing, while a clock keeps jumping.

A sweep after each jump would pass promise 6. So a mote whose clock has jumped twice lately is *unsteady*, and
says so in its frames. It and its neighbours then sample often, and a call between them spans a whole period.
"""

from math import inf
from typing import Final

from frostline.mote.link.orders import ticks
from frostline.mote.link_layers.csl.link_clock import LinkClock
from frostline.mote.link_layers.csl.sampler import Sampler

UNSTEADY_LEVEL: Final = 1  # at which samples and a round's calls cost about the same
UNSTEADY_FOR: Final = ticks(25 * 60)  # after a jump that came as soon after the one before
_FRESH_FOR: Final = ticks(60)
_NEIGHBOURS_FOR: Final = ticks(70 * 60)  # after an unsteady mote was heard, which outlasts its next round


class Jumps:
    """A pause looks just like a jump, and counts as one."""

    def __init__(self, clock: LinkClock, sampler: Sampler) -> None:
        self._clock = clock
        self._sampler = sampler
        self._jumped_at = -inf
        self.unsteady_until = -inf

    @property
    def is_unsteady(self) -> bool:
        return self._clock.now < self.unsteady_until

    def is_fresh(self, heard_at: float) -> bool:
        """Whether what was heard then is too recent for either clock to be likely to have jumped since."""
        return heard_at > max(self._clock.now - _FRESH_FOR, self._jumped_at)

    def note_jump(self) -> None:
        now = self._clock.now
        if self._clock.before < self._jumped_at + UNSTEADY_FOR:
            self.unsteady_until = now + UNSTEADY_FOR
            self.note_unsteady_neighbour()
        self._jumped_at = now

    def note_unsteady_neighbour(self) -> None:
        now = self._clock.now
        self._sampler.expect("unsteady", UNSTEADY_LEVEL, now, now + _NEIGHBOURS_FOR)
