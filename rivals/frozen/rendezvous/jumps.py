"""Doing without mesh time, while a clock keeps jumping.

A jump leaves nothing of the phase, and a sweep after each would pass promise 6. So an *unsteady* mote falls
back on plain preamble sampling, as in X-MAC. It samples its channel densely, and strobes for a whole period
to call. Its headers ask its neighbours to sample densely too, since it could not call them otherwise.
That costs each of them about 1,000 mJ an hour, for as long as the jumps go on and an hour or two after.
"""

from random import Random
from typing import Final

from frostline.mote.link.orders import FOREVER, ticks

_UNSTEADY_JUMPS: Final = 2  # in a row
_STEADY: Final = ticks(25 * 60)  # between jumps, with which a sweep after each is the cheaper way
_DENSE_FOR: Final = ticks(90 * 60)  # so that a round falls within it, and renews it or brings the time
_REQUEST_FIRST: Final = ticks(4 * 60)  # the wait doubles, since a neighbour may well miss the first sweep
_REQUEST_EVERY: Final = ticks(40 * 60)  # at most, so that a neighbour may miss one
_LOOKS: Final = 4  # the clock is read again within such a part of the time since its last jump
_LOOK_MIN: Final = ticks(0.5)  # between those readings, which wake the processor though not the radio


class Jumps:
    """Whether this mote's clock keeps jumping, or a neighbour's does. Times are ticks of the mote's clock."""

    def __init__(self, rng: Random) -> None:
        self.request_at = FOREVER  # when an unsteady mote next asks its neighbours to sample densely
        self._request_wait = _REQUEST_FIRST
        self._rng = rng
        self.dense_until = -FOREVER
        self.steady_at = -FOREVER  # unless it jumps again
        self._count = 0  # in a row, with no steady spell between

    @property
    def is_unsteady(self) -> bool:
        return self._count >= _UNSTEADY_JUMPS

    @property
    def is_expected(self) -> bool:
        return self._count > 0

    def next_look_at(self, now: int) -> int:
        """When to read the clock again, so that little true time is taken for part of the next jump."""
        if not self._count:
            return FOREVER
        steady_for = now - (self.steady_at - _STEADY)
        return min(now + max(steady_for // _LOOKS, _LOOK_MIN), self.steady_at)

    def note_jump(self, now: int) -> None:
        self._count += 1
        self.steady_at = now + _STEADY
        if self._count == _UNSTEADY_JUMPS:
            self._request_wait = _REQUEST_FIRST
            self.request_at = now + self._rng.randrange(_REQUEST_FIRST // 4)
        elif self.is_unsteady:
            self.request_at = min(self.request_at, now + _REQUEST_EVERY)
        if self.is_unsteady or self.dense_until > -FOREVER:
            self.dense_until = now + _DENSE_FOR

    def note_unsteady_neighbour(self, now: int) -> None:
        self.dense_until = now + _DENSE_FOR

    def note_no_jump(self, now: int) -> None:
        """The clock has run evenly since the last jump that was noted."""
        if now >= self.steady_at:
            self._count = 0
            self.request_at = FOREVER
        if now >= self.dense_until:
            self.dense_until = -FOREVER

    def note_request(self, now: int) -> None:
        self._request_wait = min(2 * self._request_wait, _REQUEST_EVERY)
        self.request_at = now + self._rng.randrange(self._request_wait // 2, self._request_wait)

    @property
    def is_dense(self) -> bool:
        return self.dense_until > -FOREVER
