"""How often a mote samples the channel, and how often it takes a neighbour to."""

from math import inf
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.formats.ordering import dict_in_order
from frostline.mote.link.orders import Sampling, ticks
from frostline.mote.link_layers.csl.link_clock import LinkClock
from frostline.mote.link_layers.csl.peers import Peer
from frostline.mote.link_layers.csl.timing import FOLLOW_UP, FOLLOW_UP_SAMPLES, SLOW, STANDBY, period_of

_JUST_HEARD: Final = ticks(2)


class Sampler:
    """It samples at the fastest level that any expectation asks for, whose reason labels the energy."""

    def __init__(self, clock: LinkClock) -> None:
        self.level = STANDBY
        self.period = period_of(STANDBY)
        self.changes_at = inf
        self._follows_up_until = -inf
        self._clock = clock
        self._expectations: dict[str, tuple[int, float, float]] = (
            dict_in_order()
        )  # a level, from when and until when
        self._reason = "standby"
        self._awake_since = inf

    def expect(self, reason: str, level: int, start: float, end: float) -> None:
        self._expectations[reason] = level, start, end
        self.changes_at = -inf

    def follow_up(self) -> None:
        """A sample has sensed something, so others may be calling too."""
        if self.level >= SLOW:
            self._follows_up_until = self._clock.now + (FOLLOW_UP_SAMPLES + 0.5) * period_of(FOLLOW_UP)

    def update(self, may_answer: bool) -> None:
        now = self._clock.now
        self.level, self._reason, self.changes_at = STANDBY, "standby", inf
        for reason, (level, start, end) in self._expectations.items():
            if now < end:
                self.changes_at = min(self.changes_at, start if now < start else end)
                if start <= now and level < self.level and may_answer:
                    self.level, self._reason = level, reason
        self._awake_since = min(self._awake_since, now) if self.level < STANDBY else inf
        self.period = period_of(self.level)
        if now < self._follows_up_until and self.level > FOLLOW_UP and may_answer:
            self.period, self._reason = period_of(FOLLOW_UP), "woken"
            self.changes_at = min(self.changes_at, self._follows_up_until)

    @property
    def would_follow_up(self) -> bool:
        """Not while it does, or any long signal would keep it at that."""
        return self.period >= period_of(SLOW)

    def sampling(self) -> Sampling:
        clock = self._clock
        period = self.period
        first = clock.exact_tick(clock.now - clock.now % period) + 0.5  # the radio rounds down
        return Sampling((DRONE_CHANNEL,), first, period / (1 + clock.rate), self._reason)

    def knows_level(self, peer: Peer) -> bool:
        """Neighbours expect calls at about the same times, so what one says holds until this one sleeps."""
        return peer.heard_at >= min(self._awake_since, self._clock.now - _JUST_HEARD)

    def level_of(self, peer: Peer) -> int:
        return peer.level if self.knows_level(peer) else self.level
