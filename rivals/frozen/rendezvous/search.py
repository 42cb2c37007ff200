"""When a mote calls out to anyone who may be there, and for how long.

Such a *search* is a strobe on the drone's channel. Every neighbour whose standby sample falls within it hears
it, whatever its time, and calls back. A *sweep* lasts a whole standby period, reaches them all, and costs as
much as six usual hours. So a mote sweeps only when it has lost the time, and seldom twice. Other searches are
short, are made only while rounds fail to seal or lack members, and draw on a token bucket. Where few motes of
an island have lost a neighbour, as at a neck, those few may spend the allowance of all.

A mote that hears nobody is *alone*. The others can spend far more on searching for it than it can for them,
so it spends most of its own allowance on sampling twice as often.

Motes that boot together find each other more cheaply. For a minute they sample often, and each makes a few
short searches, its *announcements*, whose copies also measure the links.
"""

from math import isqrt
from random import Random
from typing import Final

from frostline.mote.link.orders import FOREVER, SAMPLE_TICKS, ticks
from frostline.mote.link.token_bucket import TokenBucket
from frostline.rivals.rendezvous.header import SHARE_STEPS
from frostline.rivals.rendezvous.schedule import STANDBY_PERIOD

BOOT_PERIOD: Final = STANDBY_PERIOD // 240  # between samples, just after a boot
ANNOUNCEMENT_COPIES: Final = 8  # of the header, which is enough for a first estimate of a link
SEARCH_TONE: Final = ticks(80e-3)  # between headers; a shorter one would take more frames to a sweep
SEARCH_COPIES: Final = 2  # of the header, after each tone
ALONE_AFTER: Final = ticks(72 * 60)  # with no header heard, by when a round is overdue
ALONE_PERIOD: Final = STANDBY_PERIOD // 2  # between samples then, which doubles what others' searches find

_ANNOUNCEMENTS: Final = 5  # so that two which collide still leave enough
_REPORTING: Final = 2  # the last of them also say how well the others were heard
_ANNOUNCE_EVERY: Final = ticks(10)  # within which those of a neighbourhood seldom overlap
_AWAKE: Final = ticks(45)  # after a sweep, for those who call back
_SWEEP_WITHIN: Final = ticks(10 * 60)  # so that the sweeps of a whole region seldom overlap
_SWEEP_AFTER: Final = ticks(60)  # at least, since a call to a known neighbour may make it needless
_SWEEPS: Final = 3  # after a boot or a jump, since a lone neighbour may miss one, or be down just then
_SWEEP_AGAIN: Final = ticks(15 * 60)  # until the second; the third waits six times as long
_FIRST_ROUND: Final = ticks(50 * 60)  # after a boot, by when a group has held one
_SEARCH_EVERY: Final = ticks(15 * 60)  # on average, so that several fit into the 90 minutes of promise 7
_SEALED_LATELY: Final = ticks(72 * 60)  # by then the next round is overdue
_SEARCH_SHARE: Final = 0.35 / 3_600  # of the time, in the long run
_SHARE_MAX: Final = 12 / 3_600  # of the time, for a mote that spends for its island; a sixth of promise 6
_CREDIT_MAX: Final = STANDBY_PERIOD // 2  # so that what is saved up costs at most half a sweep
_SHORT: Final = ticks(0.4)  # for a search, which spans what two groups drift apart in some hours
# How far a lost neighbour's time may be off: by drift, or since it has booted and goes by its bare crystal.
_LIKELY_OFFSETS: Final = ticks(0.1), ticks(0.7)
AIMED_FOR: Final = ticks(10 * 3_600)  # by then two groups have mostly drifted further apart than that
_NEIGHBOURS_HOPED: Final = 2  # a search is long enough to reach so many silent ones, on average
# A part that seals spends so many motes' allowances on one that is missing. That makes a sweep an hour, since
# a lone mote must have refilled within three.
_FOR_A_MISSING_MOTE: Final = 20
# After so long that allowance falls with the time, since promise 7's 1% of the readings grows with it.
_PRESUMED_ALIVE: Final = ticks(12 * 3_600)
_FOR_THE_LONG_SILENT: Final = 1 / 3  # of it at least, which still finds a lone mote within those three hours
_LONE_MOTES: Final = 4  # more that are missing are mostly dead, or an island, of which one need be found
_OWED_SHARE: Final = 2.5 / 3_600  # of the time; any more would take frames just when the rounds need them
_AFTER_DOUBT: Final = ticks(3)  # of further search in each e-fold of the time since a boot or a jump


def share_of(motes: int, missing: int, lost_links: int, has_sealed: bool) -> int:
    """The motes whose allowance each lost link of a tree may spend, out of SHARE_STEPS for one."""
    sought = min(missing, isqrt(_LONE_MOTES * max(missing, 0)))
    pool = min(motes, _FOR_A_MISSING_MOTE * sought) if has_sealed else motes
    return max(SHARE_STEPS * pool // lost_links, 1) if pool > 0 else 0


class Searches:
    """Times are ticks of the mote's clock."""

    def __init__(self, rng: Random) -> None:
        self.next_at = FOREVER
        self.booting_until = 0
        self.awake_until = 0
        self.lost_links = 0  # that it counted in its last report
        self.share = 0  # as the last SearchShare said, if that still holds
        self.is_aimed = True  # the next search, at a lost neighbour's usual instant
        self.covered = rng.randrange(STANDBY_PERIOD)  # the phase at which the other searches go on
        self._rng = rng
        self._announcements_left = 0
        self._sweeps_left = 0  # unless it regains the time
        self._sweep_at = -FOREVER  # no sweep before this
        self._knows_neighbours = False
        self._doubted_at = FOREVER  # its time or its table of links, unless it has sealed since
        self._owed = 0  # of one more sweep, in parts, for the links that a fault hid from its first
        self._failed_rounds = 0
        self._sealed_until = -FOREVER
        self._credit = TokenBucket(_CREDIT_MAX, _SEARCH_SHARE)

    def boot(self, now: int, is_lost: bool) -> None:
        self.booting_until = now + _ANNOUNCEMENTS * _ANNOUNCE_EVERY
        self._announcements_left = _ANNOUNCEMENTS
        self._sealed_until = -FOREVER if is_lost else now + _SEARCH_EVERY  # a round comes first
        self._sweeps_left = _SWEEPS if is_lost else 0
        self._knows_neighbours = not is_lost
        self._doubted_at = now if is_lost else FOREVER
        self._plan_announcement(now)

    def resume(self, now: int, sealed_at: int) -> None:
        """The mote has booted with its time and its neighbours, so it has nothing to announce."""
        self.booting_until = self.awake_until = now
        self._sealed_until = max(sealed_at + _SEALED_LATELY, now + 2 * _SEARCH_EVERY)  # a round comes first
        self._knows_neighbours = True
        self._credit.spend(now, _CREDIT_MAX)  # or each reboot would fill the bucket
        self._sweeps_left = _SWEEPS
        self.next_at = now + _SWEEP_AFTER + self._rng.randrange(_SWEEP_AFTER)

    def _plan_announcement(self, now: int) -> None:
        start = self.booting_until - self._announcements_left * _ANNOUNCE_EVERY
        self.next_at = max(start + self._rng.randrange(_ANNOUNCE_EVERY), now)

    @property
    def is_reporting(self) -> bool:
        return 0 < self._announcements_left <= _REPORTING

    @property
    def is_cut_off(self) -> bool:
        """One round may fail by itself, so it takes two to tell."""
        return self._failed_rounds > 1

    def lose_time(self, now: int, has_jumped: bool) -> None:
        self.booting_until = self.awake_until = now
        self._announcements_left = 0
        self._sealed_until = -FOREVER
        self._sweeps_left = _SWEEPS if has_jumped else 1
        if has_jumped:
            self._doubted_at = now
        self._sweep_at = now
        self.next_at = now + _SWEEP_AFTER + self._rng.randrange(3 * _SWEEP_AFTER)

    def forget_share(self) -> None:
        """A group that is cut off keeps the last one, in case no decision comes."""
        if not self.is_cut_off:
            self.share = 0

    def note_round(self, now: int, has_sealed: bool) -> None:
        if has_sealed and self.is_cut_off and now > self._doubted_at:
            self._owed = STANDBY_PERIOD
        self._failed_rounds = 0 if has_sealed else self._failed_rounds + 1
        if has_sealed:
            self._sealed_until = now + _SEALED_LATELY
            self._doubted_at = FOREVER
        elif self.is_cut_off and not self._announcements_left:
            self._sealed_until = -FOREVER
            self.next_at = min(self.next_at, now + _SWEEP_AFTER + self._rng.randrange(3 * _SWEEP_AFTER))

    def note_company(self, now: int) -> None:
        """A neighbour is lost too, as after a blackout. Before any sweeps again, a round may settle it."""
        if self._sweeps_left < _SWEEPS and now > self._doubted_at:
            self._sweep_at = max(self._sweep_at, self._doubted_at + _FIRST_ROUND)

    def length(self, now: int, is_lost: bool, silent: int, silent_for: int, is_alone: bool) -> int:
        """How long the search that is now due should last. It may be 0.

        So many neighbours are `silent`, and the last of them fell silent so many ticks ago.
        """
        self.is_aimed &= silent_for < AIMED_FOR
        if self._announcements_left:
            return BOOT_PERIOD + SAMPLE_TICKS
        if self._sweeps_left and now >= self._sweep_at and (is_lost or not self._knows_neighbours):
            return STANDBY_PERIOD
        credit = self._credit.tokens(now)
        # A search is likelier to succeed where more neighbours could hear it, so the allowance goes there.
        motes = self.lost_links * self.share / SHARE_STEPS if silent else 0.0
        if now < self._sealed_until:
            motes *= max(_PRESUMED_ALIVE / max(silent_for, _PRESUMED_ALIVE), _FOR_THE_LONG_SILENT)
        pooled = min(_SEARCH_SHARE * motes + (_OWED_SHARE if self._owed > 0 else 0), _SHARE_MAX)
        self._credit.rate = pooled or _SEARCH_SHARE
        if is_alone or not (silent or pooled):  # one that is alone spends the rest on sampling
            self._credit.rate = _SEARCH_SHARE / 3
        may_have_strangers = now > self._doubted_at or self._owed > 0  # if a fault hid them from its sweep
        if now < self._sealed_until:  # it does not spend at once what it has saved up
            credit = min(credit, pooled * 2 * _SEARCH_EVERY)
        elif now > self._doubted_at and not is_lost:
            self._credit.rate += _AFTER_DOUBT / max(now - self._doubted_at, _SEARCH_EVERY)
        longest = _NEIGHBOURS_HOPED * STANDBY_PERIOD // max(silent, 1)
        if is_alone or not (silent or may_have_strangers):
            longest = _SHORT
        elif silent and self.is_aimed:  # the rest is for the search at other phases, which follows at once
            longest = max(_SHORT, int(pooled * _SEARCH_EVERY / 2))
        length = int(min(credit, longest, STANDBY_PERIOD - 1))
        return length if length >= SEARCH_TONE else 0

    def likely_offset(self) -> int:
        """For a search that is aimed."""
        return int(self._rng.gauss(0, self._rng.choice(_LIKELY_OFFSETS)))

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
        was_aimed = self.is_aimed
        self._credit.spend(now, min(length, self._credit.tokens(now)))  # after a sweep, more would be vain
        if length == STANDBY_PERIOD:
            self._sweeps_left -= 1
            self._sweep_at = now + (_SWEEP_AGAIN if self._sweeps_left == _SWEEPS - 1 else 6 * _SWEEP_AGAIN)
            self._knows_neighbours = True
        else:
            self._owed -= min(length, self._owed)
            if length:
                self.covered += 0 if self.is_aimed else length
                self.is_aimed = not self.is_aimed
        if length == STANDBY_PERIOD:
            self.awake_until = now + length + _AWAKE
        is_second = was_aimed and 0 < length < STANDBY_PERIOD
        wait = _AWAKE if is_second else _SEARCH_EVERY
        self.next_at = now + length + self._rng.randrange(wait // 2, 3 * wait // 2)
