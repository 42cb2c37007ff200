"""How often a mote may call a round. docs/stability.md says why failures must not be able to raise that."""

from frostline.mote.time.clock import Clock

_ROUNDS_AT_ONCE = 5  # so that a few retries can follow one another closely
_ROUND_EVERY_S = 15 * 60  # for each stripe


class RoundRation:
    """A bucket that fills steadily. Every round that a mote has a place in draws on it, whoever called it."""

    def __init__(self, clock: Clock, stripes: int) -> None:
        self._clock, self._each_s = clock, _ROUND_EVERY_S / stripes
        self._full_s = 0.0  # in lived time

    def draw(self) -> None:
        """An empty bucket runs up no debt, so a wait is never longer than one round's share."""
        now_s = self._clock.monotonic_s
        self._full_s = min(max(self._full_s, now_s) + self._each_s, now_s + _ROUNDS_AT_ONCE * self._each_s)

    def wait_s(self) -> float:
        """Until there is a round in it."""
        return max(self._full_s - self._clock.monotonic_s - (_ROUNDS_AT_ONCE - 1) * self._each_s, 0)
