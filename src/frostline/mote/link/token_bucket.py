"""A token bucket, to bound what a mote spends on frames that may be in vain."""


class TokenBucket:
    """It begins full, and gains `rate` tokens a tick. It may be overdrawn once."""

    def __init__(self, capacity: float, rate: float) -> None:
        self._capacity = self._tokens = capacity
        self.rate = rate
        self._tick = 0

    def tokens(self, tick: int) -> float:
        self._tokens = min(self._tokens + max(tick - self._tick, 0) * self.rate, self._capacity)
        self._tick = tick
        return self._tokens

    def fill(self) -> None:
        self._tokens = self._capacity

    def spend(self, tick: int, tokens: float) -> None:
        self._tokens = max(self.tokens(tick), 0) - tokens
