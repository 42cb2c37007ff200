"""How often a mote may start a round. Failures must not be able to raise that (journal/tree-round.md)."""

from frostline.mote.time.clock import Clock

_ROUNDS_AT_ONCE = 5  # so that a few retries can follow one another closely
_ROUND_EVERY_S = 15 * 60  # for each stripe


class RoundRateLimit:
    """A token bucket. Every round in which a mote reports draws on it, whoever started that round."""

    def __init__(self, clock: Clock, stripes: int) -> None:
        self._clock = clock
        self._each_s = _ROUND_EVERY_S / stripes
        self.full_s = 0.0  # when it will be, in monotonic time

    def draw(self) -> None:
        """An empty bucket runs up no debt, so a wait is never longer than one round's share."""
        now_s = self._clock.monotonic_s
        self.full_s = min(max(self.full_s, now_s) + self._each_s, now_s + _ROUNDS_AT_ONCE * self._each_s)

    def recall(self, full_s: float) -> None:
        self.full_s = min(full_s, self._clock.monotonic_s + _ROUNDS_AT_ONCE * self._each_s)

    def wait_s(self) -> float:
        """How long it is until the bucket holds a round."""
        return max(self.full_s - self._clock.monotonic_s - (_ROUNDS_AT_ONCE - 1) * self._each_s, 0)
