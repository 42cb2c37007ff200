"""When a mote calls out to anyone who may be there, and for how long.

Such a *search* is a strobe on the drone's channel. Every neighbour whose standby sample falls within it hears
it, whatever its time, and calls back. A *sweep* lasts a whole standby period, reaches them all, and costs as
much as six usual hours. So a mote sweeps only once after a boot or a jump of its clock. Other searches are
short, are made only while rounds fail to seal, and draw on a token bucket.

Motes that boot together find each other more cheaply. For a minute they sample often, and each makes a few
short searches, its *announcements*, whose copies also measure the links.
"""

from random import Random
from typing import Final

from frostline.mote.link.orders import FOREVER, SAMPLE_TICKS, ticks
from frostline.mote.link_layers.rendezvous.schedule import STANDBY_PERIOD
from frostline.mote.link_layers.rendezvous.token_bucket import TokenBucket

BOOT_PERIOD: Final = STANDBY_PERIOD // 240  # between samples, just after a boot
ANNOUNCEMENT_COPIES: Final = 8
SEARCH_TONE: Final = ticks(80e-3)
SEARCH_COPIES: Final = 2  # of the header, after each tone

_ANNOUNCEMENTS: Final = 5
_REPORTING: Final = 2  # the last of them also say how well the others were heard
_ANNOUNCE_EVERY: Final = ticks(10)
_AWAKE: Final = ticks(45)  # after a search, for those who call back
_SWEEP_WITHIN: Final = ticks(10 * 60)  # so that the sweeps of a whole region seldom overlap
_SWEEP_AFTER: Final = ticks(60)
_SEARCH_EVERY: Final = ticks(15 * 60)
_SEALED_LATELY: Final = ticks(62 * 60)
_SEARCH_SHARE: Final = 0.5 / 3_600  # of the time, in the long run
_CREDIT_MAX: Final = STANDBY_PERIOD // 3
_NEIGHBOURS_HOPED: Final = 2  # a search is long enough to reach so many silent ones, on average


class Searches:
    """Times are ticks of the mote's clock."""

    def __init__(self, rng: Random) -> None:
        self.next_at = FOREVER
        self.booting_until = 0
        self.awake_until = 0
        self._rng = rng
        self._announcements_left = 0
        self._owes_sweep = False
        self._knows_neighbours = False
        self._sealed_until = -FOREVER
        self._credit = TokenBucket(_CREDIT_MAX, _SEARCH_SHARE)

    def boot(self, now: int, is_lost: bool) -> None:
        self.booting_until = now + _ANNOUNCEMENTS * _ANNOUNCE_EVERY
        self._announcements_left = _ANNOUNCEMENTS
        self._sealed_until = -FOREVER if is_lost else now + _SEARCH_EVERY  # a round comes first
        self._owes_sweep = is_lost
        self._knows_neighbours = not is_lost
        self._plan_announcement(now)

    def _plan_announcement(self, now: int) -> None:
        start = self.booting_until - self._announcements_left * _ANNOUNCE_EVERY
        self.next_at = max(start + self._rng.randrange(_ANNOUNCE_EVERY), now)

    @property
    def is_reporting(self) -> bool:
        return 0 < self._announcements_left <= _REPORTING

    def lose_time(self, now: int) -> None:
        self.booting_until = self.awake_until = now
        self._announcements_left = 0
        self._owes_sweep = True
        self._sealed_until = -FOREVER
        self.next_at = now + _SWEEP_AFTER + self._rng.randrange(3 * _SWEEP_AFTER)

    def note_round(self, now: int, has_sealed: bool) -> None:
        self._sealed_until = now + _SEALED_LATELY if has_sealed else -FOREVER
        if not has_sealed and not self._announcements_left:
            self.next_at = min(self.next_at, now + _SWEEP_AFTER + self._rng.randrange(3 * _SWEEP_AFTER))

    def length(self, now: int, is_lost: bool, silent: int) -> int:
        """How long the search that is now due should last. It may be 0."""
        if self._announcements_left:
            return BOOT_PERIOD + SAMPLE_TICKS
        if self._owes_sweep and (is_lost or not self._knows_neighbours):
            return STANDBY_PERIOD
        if now < self._sealed_until:
            return 0
        if self._credit.tokens(now) < SEARCH_TONE:
            return 0
        return int(min(self._credit.tokens(now), _NEIGHBOURS_HOPED * STANDBY_PERIOD / max(silent, 1)))

    def defer(self, now: int) -> None:
        """The channel is busy."""
        self.next_at = now + self._rng.randrange(8 * BOOT_PERIOD if self._announcements_left else _AWAKE)

    def done(self, now: int, length: int) -> None:
        """A search of that length begins now."""
        if self._announcements_left:
            self._announcements_left = self._announcements_left - 1 if now < self.booting_until else 0
            if self._announcements_left:
                self._plan_announcement(now)
            else:
                self.next_at = now + _SWEEP_AFTER + self._rng.randrange(_SWEEP_WITHIN)
            return
        if length == STANDBY_PERIOD:
            self._owes_sweep = False
            self._knows_neighbours = True
        else:
            self._credit.spend(now, length)
        if length:
            self.awake_until = now + length + _AWAKE
        self.next_at = now + self._rng.randrange(_SEARCH_EVERY // 2, 3 * _SEARCH_EVERY // 2)
