"""The times at which a round that has failed is tried again, on a radio that sleeps.

A round that nobody expects must wake each hop. It is slow, rivals start before its beacon reaches them, and
its tree takes whichever link woke first. But the motes that a failure cuts off hear no decision. So retries
keep to a fixed interval from the last appointment, which all can reckon without being told.
"""

from math import ceil

from frostline.mote.time.clock import Clock

_SAME_S = 30.0  # a wait that ends so little after a retry time was meant to end at it


class RetryTimes:
    """`every_s` is 0 where no round needs an appointment. Then every wait is left as it is."""

    def __init__(self, clock: Clock, every_s: float) -> None:
        self._clock = clock
        self._every_s = every_s
        self.appointed_s: float | None = None  # for the latest round that it knew of, in monotonic time

    @property
    def every_s(self) -> float:
        """It is 0 too until the mote has heard of an appointment."""
        return 0.0 if self.appointed_s is None else self._every_s

    def note_appointment(self, in_s: float) -> None:
        self.appointed_s = self._clock.monotonic_s + in_s

    def round_up(self, wait_s: float) -> float:
        """The wait for the first retry time that is about so far off, or further."""
        if self.appointed_s is None or not self._every_s:
            return wait_s
        first_s = self.appointed_s - self._clock.monotonic_s
        return first_s + self._every_s * ceil((max(wait_s - _SAME_S, 0) - first_s) / self._every_s)
