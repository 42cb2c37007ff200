"""Listening: how often a mote samples, and what it does when a sample senses a call or comes late."""

from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.formats.frames import HELLO_ALL, Hello, open_frame
from frostline.mote.link.layer import LinkContext, Steps
from frostline.mote.link.orders import (
    FOREVER,
    WAKE_TICKS,
    Listen,
    Sampling,
    Sleep,
    ticks,
)
from frostline.rivals.rendezvous import schedule
from frostline.rivals.rendezvous.caller import CLEAR, Caller
from frostline.rivals.rendezvous.contact import Contact
from frostline.rivals.rendezvous.exchange import DRONE_DUE
from frostline.rivals.rendezvous.header import (
    ANYONE,
    ANYONE_AHEAD,
    LinkHeader,
    is_header,
    open_header,
)
from frostline.rivals.rendezvous.mesh_time import (
    CYCLE,
)
from frostline.rivals.rendezvous.schedule import STANDBY, STANDBY_PERIOD, Slot, period_of
from frostline.rivals.rendezvous.search import (
    ALONE_AFTER,
    ALONE_PERIOD,
    ANNOUNCEMENT_COPIES,
    BOOT_PERIOD,
    SEARCH_TONE,
)
from frostline.rivals.rendezvous.timekeeper import CALL_BACK

_CALL_QUIET: Final = ticks(8e-3)  # a callee waits out one part of a strobe that it does not sense
_CALL_WAIT: Final = SEARCH_TONE + ticks(10e-3)  # for a header, which follows even the longest tone by then
_OTHERS_MAX: Final = 2  # frames for others, before a mote that has sensed something goes back to sleep
_WORTH_CALLING_BACK: Final = 0.3  # a link's PRR, below which most exchanges would fail


class Listener(Caller):
    """Sleeps between samples, and answers calls and searches."""

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self._slot = Slot(self._mote)
        self._round_level = STANDBY  # in a round, and for a moment after
        self._awake_from = self._awake_until = 0  # at the level AWAITING
        self._is_alone = False

    # Sampling

    def _set_round_level(self, level: int) -> None:
        self._round_level = level
        self._update_level()
        self.has_news = True

    def _update_level(self) -> None:
        if self.now >= self._round_until:
            self._round_level = STANDBY
        is_awake = self._awake_from <= self.now < self._awake_until or self.now < self._searches.awake_until
        level = min(self._round_level, schedule.AWAITING if is_awake else STANDBY)
        if self.jumps.is_dense:
            level = schedule.DENSE
        is_booting = self.now < self._searches.booting_until
        if not self._budget.frames_left():
            level, is_booting = STANDBY, False
        is_alone = self.now - self.heard_at > ALONE_AFTER
        if level != self.level or is_booting != self._is_booting or is_alone != self._is_alone:
            self.level = level
            self._is_booting = is_booting
            self._is_alone = is_alone
            self._samplings = ()

    def _sampling(self, level: int, period: int, purpose: str) -> Sampling:
        first = self.time.next_tick(self._slot.phase(level), period, self.now)
        return Sampling((self._slot.channel(level),), first, period / (1 + self.time.rate), purpose)

    def _sleep(self, until: int, has_frames: bool) -> Steps:
        if not self._samplings:
            if self._is_booting:
                self._samplings = (self._sampling(STANDBY, BOOT_PERIOD, "discovery"),)
            else:
                period = ALONE_PERIOD if self._is_alone else STANDBY_PERIOD
                self._samplings = (self._sampling(STANDBY, period, "standby"),)
            if self.level < STANDBY and not self._is_booting:
                purpose = "sampling" if self._round_level < STANDBY or self.jumps.is_dense else "awaiting"
                self._samplings += (self._sampling(self.level, period_of(self.level), purpose),)
        standby = self._samplings[0]
        first = standby.tick_of(standby.number_from(self.now + WAKE_TICKS))
        searches = self._searches
        deadlines = [self._awake_from, self._awake_until, searches.awake_until, searches.booting_until]
        deadlines += self._round_until, searches.next_at if has_frames else self.now + CYCLE // 2
        if first > self.drone_sampled_at + DRONE_DUE:  # it was busy at its last, or mesh time has stepped
            deadlines.append(self.drone_sampled_at + DRONE_DUE)
        deadlines.append(self._next_train_at() - CLEAR)
        deadlines += self.jumps.dense_until, self.jumps.next_look_at(self.now), self.jumps.request_at
        for deadline in deadlines:
            if self.now < deadline < until:
                until = deadline
        self.is_idle = True
        result = yield Sleep(self._samplings, until)
        if result.is_late:
            self._lose_time()
            return
        last = standby.tick_of(standby.number_from(self.now + 1) - 1)
        if last >= first:
            self.drone_sampled_at = max(last, self.drone_sampled_at)
        if result.sensed >= 0 and has_frames:
            yield from self._await_call(result.sensed)

    def rejoin(self) -> None:
        self.has_jumped = self.has_news = True  # as far as the mesh's time goes, it is the same

    def _lose_time(self) -> None:
        """The clock has jumped, or the mote was paused and all is well. A neighbour's answer will tell."""
        was_lost = self.time.is_lost
        self.time.is_lost = True
        self.has_jumped = False
        self.appointments = []
        self._release_sharers()
        self.drone_sampled_at = -FOREVER
        self._samplings = ()
        self._awake_from = self._awake_until = self.now
        self._round_until = FOREVER if self._is_in_round else -FOREVER
        self._sealed_at = self.heard_at = self.now
        self.jumps.note_jump(self.now)
        self._searches.lose_time(self.now, has_jumped=True)
        for peer in self.contacts.values():
            peer.forget_time()
            peer.is_planned = False
            peer.not_before = -FOREVER
        for mote in self._neighbours.best(0 if was_lost else 2):
            self._call_later(self._contact(mote), 0)

    # Being called

    def is_under(self, key: bytes, sender: int, frame: bytes) -> bool:
        return any(open_header(key, sender, to, frame) for to in (self._mote, ANYONE))

    def _await_call(self, channel: int) -> Steps:
        for _ in range(_OTHERS_MAX):
            result = yield Listen(channel, _CALL_QUIET, _CALL_WAIT, "woken")
            sender, frame = result.sender, result.frame
            if sender < 0 or not is_header(frame):
                return
            if (header := open_header(self.mesh_key, sender, self._mote, frame)) and not header.turn:
                peer = self._contact(sender)
                yield from self.answer(peer, channel, header)
                self._after_exchange(peer)
                return
            if header := open_header(self.mesh_key, sender, ANYONE, frame):
                yield from self._hear_search(self._contact(sender), header)
                return
            if header := open_header(self.mesh_key, sender, ANYONE_AHEAD, frame):
                peer = self._contact(sender)
                yield from self._hear_search(peer, header)
                self._call_later(peer, STANDBY_PERIOD + self._rng.randrange(CALL_BACK))  # to change it over
                return

    def _hear_search(self, peer: Contact, header: LinkHeader) -> Steps:
        """Call it back, unless the two are in touch already, or it will hear this mote's announcements."""
        was_silent = peer.failures > 0 or not self._neighbours[peer.mote].reported
        self.note_header(peer, header)
        is_out_of_step = not self._is_in_step(peer)
        if header.train_frames >= ANNOUNCEMENT_COPIES:
            yield from self._count_copies(peer, header)
        link = self._neighbours[peer.mote]
        is_faint = link.sent > ANNOUNCEMENT_COPIES and max(link.prr_in, link.best) < _WORTH_CALLING_BACK
        is_out_of_step &= header.level != schedule.UNSTEADY
        is_faint &= not is_out_of_step  # the estimate may date from a bad spell, and only a call can mend it
        if (was_silent or is_out_of_step or not header.knows_rate) and not is_faint and not self._is_booting:
            self._call_later(peer, STANDBY_PERIOD + self._rng.randrange(CALL_BACK))

    def _count_copies(self, peer: Contact, header: LinkHeader) -> Steps:
        heard = 1
        ends = self.now + min(header.train_ticks, _CALL_WAIT) + 1
        while 4 < ends - self.now <= _CALL_WAIT + 1:
            result = yield Listen(DRONE_CHANNEL, FOREVER, ends - self.now, "discovery")
            if result.sender != peer.mote:
                break
            if is_header(result.frame):
                heard += 1
            elif opened := open_frame(self.mesh_key, peer.mote, result.frame):
                hello, _ = opened
                if isinstance(hello, Hello):
                    self._neighbours.take_early_report(peer.mote, hello.links, hello.flags & HELLO_ALL != 0)
        if link := self._neighbours.table.get(peer.mote):
            link.note_burst(min(heard, ANNOUNCEMENT_COPIES), ANNOUNCEMENT_COPIES)
