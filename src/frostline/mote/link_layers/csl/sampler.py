"""How often a sleeping mote listens briefly to the channel (*samples* it), and how often its neighbours do.

A *level* stands for a period between samples (timing.py). The slowest is *standby*.
"""

from math import inf
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.formats.csl import CHANNELS_USED
from frostline.formats.ordering import dict_in_order
from frostline.mote.link.orders import Sampling, ticks
from frostline.mote.link_layers.csl.channels import (
    AWAKE,
    LAP,
    NO_MEETINGS,
    channels_at,
    lap_of,
    with_meetings,
)
from frostline.mote.link_layers.csl.link_clock import LinkClock
from frostline.mote.link_layers.csl.peers import Peer
from frostline.mote.link_layers.csl.timing import (
    DENSE,
    FOLLOW_UP,
    FOLLOW_UP_SAMPLES,
    SLOW,
    STANDBY,
    period_of,
)

_JUST_HEARD: Final = ticks(2)
_SLOW_PERIOD: Final = period_of(SLOW - 1)  # whose callers, once they have collided, take it to be slow


class Sampler:
    """Plans the mote's samples, at the fastest level that any part of the mote has asked for.

    The energy is counted under the reason that came with that request.
    """

    def __init__(self, clock: LinkClock) -> None:
        self.level = STANDBY
        self.period = period_of(STANDBY)
        self.changes_at = inf
        self._follows_up_until = -inf
        self._clock = clock
        # A level, from when and until when
        self._expectations: dict[str, tuple[int, float, float]] = dict_in_order()
        self._waits_until = [-inf] * CHANNELS_USED  # for a neighbour whose meeting channel that is
        self._meetings = NO_MEETINGS  # for each channel, the level at which it is sampled for a neighbour,
        self._meets_until = -inf  # until then
        self._sampled = 0  # a bit for each channel of `sampling`
        self._met = NO_MEETINGS  # the meetings of `sampling`
        self._awake_since = inf
        self._may_answer = True
        self._clock_changes = -1  # when `sampling` was worked out
        self.sampling = Sampling((DRONE_CHANNEL,), 0.0, 1.0, "")  # for the radio, from the first `update` on

    def expect(self, reason: str, level: int, start: float, end: float) -> bool:
        """Ask for samples at `level` from `start` to `end`. Return whether the present samples may change."""
        old_level, old_start, old_end = self._expectations.get(reason, (level, inf, -inf))
        self._expectations[reason] = level, start, end
        now = self._clock.now
        goes_on = level == old_level and max(start, old_start) <= now < old_end <= end
        if goes_on or max(end, old_end) <= now:
            return False
        self.changes_at = -inf
        return True

    def wait_on(self, channel: int, until: float) -> None:
        """Sample that channel too until then, whenever the mote is not on standby."""
        self._waits_until[channel] = until
        if not self._sampled >> channel & 1:
            self.changes_at = -inf

    def meet_on(self, meetings: bytes, until: float) -> bool:
        """Set which channels to sample for particular neighbours. Return whether the present samples may
        change.
        """
        has_changed = meetings != self._meetings or (meetings != NO_MEETINGS and until < self.changes_at)
        self._meetings, self._meets_until = meetings, until
        if has_changed:
            self.changes_at = -inf
        return has_changed

    def follow_up(self) -> None:
        """After a slow sample has sensed a caller, sample faster for a moment, since others may be calling
        too.
        """
        if self.period >= _SLOW_PERIOD:  # not while it does, or any long signal would keep it at that
            self._follows_up_until = self._clock.now + (FOLLOW_UP_SAMPLES + 0.5) * period_of(FOLLOW_UP)
            self.changes_at = -inf

    def update(self, may_answer: bool) -> None:
        clock = self._clock
        now = clock.now
        if now < self.changes_at and may_answer == self._may_answer and clock.changes == self._clock_changes:
            return
        level, reason, changes_at = STANDBY, "standby", inf
        for its_reason, (its_level, start, end) in list(self._expectations.items()):
            if now >= end:
                del self._expectations[its_reason]
                continue
            changes_at = min(changes_at, start if now < start else end)
            if start <= now and its_level < level and may_answer:
                level, reason = its_level, its_reason
        pace = level
        if now < self._follows_up_until and level > FOLLOW_UP and may_answer:
            pace, reason = FOLLOW_UP, "woken"
            changes_at = min(changes_at, self._follows_up_until)
        period, sampled = period_of(pace), channels_at(pace)
        if AWAKE < pace < STANDBY and now < max(self._waits_until):
            for channel, until in enumerate(self._waits_until):
                if now < until:
                    sampled, changes_at = sampled | 1 << channel, min(changes_at, until)
        meetings = self._meetings if now < self._meets_until and may_answer else NO_MEETINGS
        if is_meeting := meetings != NO_MEETINGS:
            changes_at = min(changes_at, self._meets_until)
            reason = "meeting" if pace == STANDBY else reason
        is_same = period == self.period and sampled == self._sampled and reason == self.sampling.purpose
        if not is_same or meetings != self._met or clock.changes != self._clock_changes:
            self._sampled, self._met = sampled, meetings
            self.sampling = self._sampling_of(pace, reason)
        self._awake_since = min(self._awake_since, now) if level < STANDBY or is_meeting else inf
        self._may_answer, self._clock_changes = may_answer, clock.changes
        self.level, self.period, self.changes_at = level, period, changes_at

    def _sampling_of(self, level: int, reason: str) -> Sampling:
        clock = self._clock
        sampled, has_meetings = self._sampled, self._met != NO_MEETINGS and level > DENSE
        is_even = sampled == 1 and not has_meetings
        every = period_of(level) if is_even or level == STANDBY else LAP
        channels, slots = ((DRONE_CHANNEL,), ()) if is_even else lap_of(level, sampled)
        if has_meetings:
            channels, slots = with_meetings(channels, slots, self._met, every)
        first = clock.exact_tick(clock.now - clock.now % every) + 0.5  # the radio rounds down
        return Sampling(channels, first, every / len(channels) / (1 + clock.rate), reason, slots=slots)

    def knows_level(self, peer: Peer) -> bool:
        """Whether what `peer` last said of how often it samples can still be trusted.

        It can until this mote next goes on standby, since neighbours slow down at about the same time.
        """
        return peer.heard_at >= min(self._awake_since, self._clock.now - _JUST_HEARD)

    def level_of(self, peer: Peer) -> int:
        return peer.level if self.knows_level(peer) else self.level
