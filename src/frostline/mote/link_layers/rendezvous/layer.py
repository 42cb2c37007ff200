"""The rendezvous link layer: whom to call and when, how often to sample, and how to find the mesh again.

schedule.py    when each mote samples, in mesh time
mesh_time.py   that time, and how far it can be trusted
contact.py     what waits for each neighbour
exchange.py    the frames of one meeting
search.py      when to call out to anyone who may be there
"""

from collections.abc import Sequence
from math import sqrt
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL, TICKS_PER_S, air_s
from frostline.formats.frames import HELLO_ALL, Hello, is_of_a_round, open_frame, pack_frame
from frostline.formats.link_header import (
    ANYONE,
    DELAY_MAX,
    SHARE_STEPS,
    LinkHeader,
    SearchShare,
    SubtreeTime,
    is_header,
    open_header,
    pack_note,
)
from frostline.formats.survey import MOTES_MAX
from frostline.mote.link.budget import BULK_BUDGET
from frostline.mote.link.layer import LinkContext, Steps
from frostline.mote.link.neighbours import NEIGHBOURS_MAX
from frostline.mote.link.orders import (
    FOREVER,
    SAMPLE_TICKS,
    TURN_TICKS,
    WAKE_TICKS,
    Listen,
    Order,
    Sampling,
    Send,
    Sleep,
    air_ticks,
    ticks,
)
from frostline.mote.link_layers.rendezvous import schedule
from frostline.mote.link_layers.rendezvous.contact import TRAIN_FRAMES, Contact, is_long, is_relayed
from frostline.mote.link_layers.rendezvous.exchange import DRONE_DUE, Exchanger
from frostline.mote.link_layers.rendezvous.mesh_time import (
    CRYSTAL_ERROR,
    CYCLE,
    LOST_BITS,
    RATE_ERROR,
    Consensus,
    signed,
)
from frostline.mote.link_layers.rendezvous.schedule import STANDBY, STANDBY_PERIOD, Slot, period_of
from frostline.mote.link_layers.rendezvous.search import (
    ANNOUNCEMENT_COPIES,
    BOOT_PERIOD,
    SEARCH_COPIES,
    SEARCH_TONE,
    Searches,
)
from frostline.mote.link_layers.rendezvous.shared_train import parts_of
from frostline.mote.link_layers.rendezvous.token_bucket import TokenBucket

_LEAD: Final = WAKE_TICKS + SAMPLE_TICKS + TURN_TICKS  # to wake and assess the channel before a call
_CONTENTION: Final = 24  # ticks of random head start, so that one of two callers senses the other
_BOTH_ERRORS = 1.3  # times one mote's bound, since two seldom err fully and in opposite ways
_WIDER: Final = 3  # times the guard, for a neighbour that may have missed a round
_GUARD_MIN: Final = 4
_WIDE_GUARD: Final = ticks(0.05)
_OTHER_TIME: Final = ticks(0.01)  # a neighbour that is further off is missed by the usual guard
_MET_LATELY: Final = ticks(10 * 60)
_BLIND_GUARD: Final = ticks(0.012)
_GUARD_MAX: Final = ticks(0.3)
_CALL_QUIET: Final = ticks(8e-3)  # a callee waits out one part of a strobe that it does not sense
_CALL_WAIT: Final = SEARCH_TONE + ticks(10e-3)
_OTHERS_MAX: Final = 2  # frames for others, before a mote that has sensed something goes back to sleep
_ATTEMPTS: Final = 5
_BRIEF_ATTEMPTS: Final = 2
_LINGER_PERIODS: Final = 6
_NOTICE_PERIODS = 3  # for each neighbour to be told of a shared train
_CLEAR: Final = ticks(0.2)  # of other exchanges, before one
_SKIPPED_MAX: Final = 16
_SILENT_FAILURES: Final = 2  # in a row, before a neighbour is searched for
_SILENT_CALLS: Final = 3  # after so many failures in a row, a neighbour is called ever more seldom
_VAIN_TICKS_MAX: Final = ticks(0.8)  # of unanswered calls
_VAIN_FRAMES_MAX: Final = 200  # to silent neighbours
_VAIN_FRAMES_PER_TICK: Final = 200 / 3_600 / TICKS_PER_S
_VAIN_SHARE: Final = 0.1 / 3_600  # of the time, in the long run
_WORTH_CALLING_BACK: Final = 0.3  # a link's PRR
_POOR_ROUND_TRIP = 0.5
_CALL_BACK: Final = ticks(15)  # the answers to a search are spread over so long
_APART: Final = ticks(90 * 60)  # from the majority
_RATE_CALL: Final = ticks(65)  # after taking a neighbour's time, to measure its rate
_LATE_DECISION_S: Final = 20.0  # a root rounds its wait so that the cycle begins this much before its end
_WAVE_MAX_S: Final = 900.0
_WAIT_MIN_S: Final = 70.0
_ROOT_DELAY_S: Final = 0.5  # so that its neighbours are sampling already
CONTACTS_MAX: Final = NEIGHBOURS_MAX + 8
SHORT_FRAMES_MAX: Final = 28
LONG_FRAMES_MAX: Final = 128
RELAYED_FRAMES_MAX: Final = 32

# Promise 6 limits the radio's time. Each frame of the budget pays for some, and time beyond that is charged
# as frames, so one count on flash serves both limits.
_ON_S_PER_FRAME: Final = 0.040
_CREDIT_MAX_S: Final = 2.0


class Rendezvous(Exchanger):
    """Receiver-based preamble sampling on a shared time, with a channel for each receiver."""

    shares_bursts = True

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.contacts: dict[int, Contact] = {}
        context.budget.allow_for_calls()
        self._rng = context.rng
        self._is_member = context.is_member
        self._is_first_boot = context.is_first_boot
        self._slot = Slot(self._mote)
        self._calling: dict[int, Contact] = {}  # those that may have something waiting
        self._searches = Searches(context.rng)
        self._samplings: tuple[Sampling, ...] = ()  # empty when they must be worked out again
        self._is_booting = True
        self._round_level = STANDBY  # in a round, and for a moment after
        self._round_until = -FOREVER  # FOREVER while it is in one
        self._awake_from = self._awake_until = 0  # at the level AWAITING
        self._wave_ticks = ticks(60 + 4 * sqrt(context.config.deployed))  # for a beacon to cross the basin
        self._reference = -1  # the neighbour against which it is measuring its rate
        self._shared: list[bytes] = []  # the train for which it has made appointments
        self._shared_at = 0
        self._has_agreed_start = False  # and has taken no step since
        self._mean_offset = 0.0  # of its subtree's time
        self._sealed_at = 0  # when it last took the time of a majority
        self._credit_s = 0.0
        self._vain_frames = TokenBucket(_VAIN_FRAMES_MAX, _VAIN_FRAMES_PER_TICK)
        self._vain_calls = TokenBucket(_VAIN_TICKS_MAX, _VAIN_SHARE)

    # What the mote asks of it

    def send(self, frame: bytes, kind: type, to: Sequence[int]) -> None:
        for mote in to or self._neighbours.worth_calling():
            peer = self._contact(mote)
            is_new = not peer.has_frames
            if is_new and peer.failures and not self._may_try_again(peer):
                continue
            if not self._has_room(frame, kind):
                continue
            peer.add(kind, frame)
            peer.is_optional = False
            if is_new:
                if not peer.failures:
                    peer.not_before = -FOREVER
                peer.is_planned = False
                self._calling[mote] = peer
                self.has_news = True

    def _has_room(self, frame: bytes, kind: type) -> bool:
        """A mote's own long frames could be made again as they go, but those that it relays must be held."""
        waiting = self._calling.values()
        if not is_long(kind, frame):
            return sum([len(peer.short) for peer in waiting]) < SHORT_FRAMES_MAX
        long = [entry for peer in waiting for entry in peer.long]
        if is_relayed(kind, frame):
            return sum([is_relayed(*entry) for entry in long]) < RELAYED_FRAMES_MAX
        return len(long) < LONG_FRAMES_MAX

    def can_share(self) -> bool:
        return not self._shared

    def share(self, burst: list[tuple[bytes, Sequence[int]]]) -> None:
        burst = burst[:TRAIN_FRAMES]
        peers = [self._contact(mote) for mote in sorted({mote for _, to in burst for mote in to})]
        if not peers:
            return
        notice = _NOTICE_PERIODS * max([period_of(peer.level) for peer in peers]) + _CLEAR
        at = self.now + min(notice, DELAY_MAX - _CLEAR)
        for other in self.appointments:
            if abs(other.at - at) < _CLEAR:
                at = other.at + _CLEAR
        self._shared = [frame for frame, _ in burst]
        self._shared_at = at
        for mote, part in parts_of(burst, at, self._mote).items():
            peer = self._calling[mote] = self.contacts[mote]
            peer.invitation = part
            peer.is_held = True
        self.has_news = True

    def _may_try_again(self, peer: Contact) -> bool:
        """A silent neighbour is called ever more seldom, and a peer only while that costs few frames."""
        if not self._budget.bulk_left() and peer.failures >= _SILENT_FAILURES:
            return False
        if peer.is_in_round:
            return self._vain_frames.tokens(self.now) > 0
        # Others may take only half of those frames, since a peer that is given up costs the round a branch.
        has_tokens = self._vain_calls.tokens(self.now) > 0
        has_tokens &= 2 * self._vain_frames.tokens(self.now) > _VAIN_FRAMES_MAX
        return peer.failures < _SILENT_CALLS or (
            has_tokens and self._rng.random() * peer.failures < _SILENT_CALLS
        )

    def latency_s(self, neighbour: int) -> float:
        peer = self.contacts.get(neighbour)
        # One sample in three is let pass, after a call that has failed.
        return 1.5 * period_of(peer.level if peer and peer.is_in_round else STANDBY) / TICKS_PER_S

    def is_sending(self, kind: type) -> bool:
        return any(peer.holds(kind) for peer in self._calling.values())

    def cancel(self, kind: type, neighbour: int) -> None:
        if peer := self._calling.get(neighbour):
            peer.discard(kind)

    def try_briefly(self, neighbour: int) -> None:
        if peer := self._calling.get(neighbour):
            peer.is_optional = len(peer.short) == 1 and not peer.long

    def failures(self, neighbour: int) -> int:
        return self.contacts[neighbour].failures if neighbour in self.contacts else 0

    def note_unheard(self) -> None:
        """Its clock may have jumped by too little to notice. It sweeps just once, since it may be alone."""
        if not self.time.is_lost:
            self.time.is_lost = True
            self._searches.lose_time(self.now, has_jumped=False)
            for peer in self.contacts.values():
                peer.forget_time()
            self.has_news = True

    def enter_round(self) -> None:
        self._release_sharers()
        was_due = self._awake_from <= self.now < self._awake_until
        for peer in self.contacts.values():
            peer.short = [entry for entry in peer.short if not is_of_a_round(entry[0])]
            peer.long = [entry for entry in peer.long if not is_of_a_round(entry[0])]
            if not self._is_in_round and peer.heard_at != self.now:
                peer.level = schedule.AWAITING if was_due else STANDBY
            peer.is_in_round = peer.heard_at == self.now
            peer.subtree = None
            peer.is_planned = False
        self._awake_until = self._awake_from
        self._round_until = FOREVER
        self._set_round_level(schedule.AWAITING)

    def note_subtree(self, motes: int, parent: int | None) -> None:
        """Over a poor link a call takes several samples, and the whole round waits for the slowest leaf."""
        level = schedule.level_for(motes if parent is not None else MOTES_MAX)
        if parent is not None and self._neighbours[parent].prr_round_trip < _POOR_ROUND_TRIP:
            level = min(level, schedule.AWAITING)
        self._set_round_level(level)
        mean = Consensus(int(not self.time.is_lost), 0.0)
        lost_links = self._searches.lost_links = len(self._silent())
        for peer in self.contacts.values():
            if below := peer.subtree:
                ahead = (below.offset >> 1) * (-1 if below.offset & 1 else 1)
                mean = mean.joined(Consensus(below.motes, signed(peer.offset + ahead)), self.time.knows_rate)
                lost_links += below.lost_links
        self._mean_offset = offset = signed(mean.offset)
        if parent is None:
            self._searches.share = max(SHARE_STEPS * motes // max(lost_links, 1), 1)
        else:
            note = SubtreeTime(mean.motes, lost_links, 2 * round(abs(offset)) + int(offset < 0))
            self.send(pack_note(note), SubtreeTime, (parent,))

    def take_note(self, peer: Contact, note: SubtreeTime | SearchShare) -> None:
        if isinstance(note, SubtreeTime):
            peer.subtree = note
        else:
            self._searches.share = note.share

    def _silent(self) -> list[int]:
        """Members of the roster that it had a sound link to, and cannot reach."""
        links = self._neighbours.table
        silent = [mote for mote in links if self.failures(mote) >= _SILENT_FAILURES]
        return [mote for mote in silent if self._neighbours.is_sound(mote) and self._is_member(mote)]

    def leave_round(self, source: int | None, children: Sequence[int], has_sealed: bool) -> None:
        """Every mote of the tree now takes the mean time, so only its children are known to differ."""
        parent = self.contacts.get(source) if source is not None else None
        for peer in self.contacts.values():
            if peer.mote not in children and peer is not parent:
                if source is not None and self._is_in_step(peer):
                    peer.forget_time()
                peer.leave_round()
        if parent and parent.heard_at > -FOREVER:
            self._step(parent.offset, 0.0)
            parent.leave_round()
            self._reference = -1
        elif source == self._mote and children:
            self._step(self._mean_offset, 0.0)
        if has_sealed:
            if abs(self.now - self._sealed_at) > _APART:  # those that it could not reach may be back
                for peer in self.contacts.values():
                    peer.failures = min(peer.failures, _SILENT_FAILURES)
            self._sealed_at = self.now
        elif source is not None and children:
            self.send(pack_note(SearchShare(self._searches.share)), SearchShare, children)
        self._searches.note_round(self.now, has_sealed)
        for peer in self.contacts.values():  # one that was busy with its own group's round may be free by now
            is_fresh = self.now - peer.heard_at < _MET_LATELY and peer.mote not in children
            if is_fresh and not has_sealed and self._keeps_other_time(peer):
                self.on_other_group(peer.mote)
        # The parent will call again if it has missed the acknowledgement.
        self._round_until = self.now + _LINGER_PERIODS * period_of(self._round_level)
        self.has_news = True

    def opening_round_s(self) -> float:
        """Crystals drift apart until a decision has let each measure its rate."""
        is_opening = self._is_booting and not self.time.is_lost
        return self.expect_round(CYCLE / TICKS_PER_S + 1) if is_opening else 0.0

    def period_s(self, longest_s: float) -> float:
        """Rounds begin with the cycle of mesh time, so motes agree however late the decision reaches each."""
        wait_s = longest_s - (self._phase_s(longest_s) - _LATE_DECISION_S) % (CYCLE / TICKS_PER_S)
        return wait_s if wait_s >= _WAIT_MIN_S else wait_s + CYCLE / TICKS_PER_S

    def expect_round(self, in_s: float, took_s: float = 0.0) -> float:
        in_s = max(in_s - self._phase_s(in_s), 0.0)
        self._awake_from = self.now + ticks(in_s)
        self._awake_until = self._awake_from + max(self._wave_ticks, ticks(min(took_s, _WAVE_MAX_S)))
        self.has_news = True
        return in_s + _ROOT_DELAY_S

    def _phase_s(self, in_s: float) -> float:
        return self.time.phase_at(self.now + ticks(in_s)) / TICKS_PER_S

    @property
    def _is_in_round(self) -> bool:
        return self._round_until == FOREVER

    def _set_round_level(self, level: int) -> None:
        self._round_level = level
        self._update_level()
        self.has_news = True

    def _contact(self, mote: int) -> Contact:
        if peer := self.contacts.get(mote):
            return peer
        if len(self.contacts) >= CONTACTS_MAX:
            table = self._neighbours.table
            least = min(self.contacts.values(), key=lambda p: (p.is_in_round, p.mote in table, p.heard_at))
            del self.contacts[least.mote]
            self._calling.pop(least.mote, None)
        self.contacts[mote] = peer = Contact(mote)
        if self._is_booting and not self.time.is_lost:
            peer.first_at = 0  # when all clocks agreed
        return peer

    # The main loop

    def run(self) -> Steps:
        if self._is_first_boot and 0 <= self.now < TICKS_PER_S:  # the survey begins, and all clocks agree
            self.time.step(self.now, 0.0, 0.0)
            self._has_agreed_start = True
        self._sealed_at = self.now
        self._searches.boot(self.now, self.time.is_lost)
        while True:
            if self.has_jumped:
                self._lose_time()
            self._update_level()
            if abs(self.now - self.drone_sampled_at) >= DRONE_DUE:
                yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "standby")
                self.drone_sampled_at = self.now
            has_frames = self._budget.frames_left() > 0
            peer = self._next_callee() if has_frames else None
            if self._next_train_at() <= self.now + _CLEAR:
                yield from self._keep_appointment()
            elif peer and peer.call_from - _LEAD <= self.now:
                yield from self._attempt(peer)
            elif has_frames and self._searches.next_at <= self.now:
                yield from self._search()
            else:
                yield from self._sleep(peer.call_from - _LEAD if peer else FOREVER, has_frames)

    def _update_level(self) -> None:
        if self.now >= self._round_until:
            self._round_level = STANDBY
        is_awake = self._awake_from <= self.now < self._awake_until or self.now < self._searches.awake_until
        level = min(self._round_level, schedule.AWAITING if is_awake else STANDBY)
        is_booting = self.now < self._searches.booting_until
        if not self._budget.frames_left():
            level, is_booting = STANDBY, False
        if level != self.level or is_booting != self._is_booting:
            self.level = level
            self._is_booting = is_booting
            self._samplings = ()

    def _sampling(self, level: int, period: int, purpose: str) -> Sampling:
        first = self.time.next_tick(self._slot.phase(level), period, self.now)
        return Sampling((self._slot.channel(level),), first, period / (1 + self.time.rate), purpose)

    def _sleep(self, until: int, has_frames: bool) -> Steps:
        if not self._samplings:
            if self._is_booting:
                self._samplings = (self._sampling(STANDBY, BOOT_PERIOD, "discovery"),)
            else:
                self._samplings = (self._sampling(STANDBY, STANDBY_PERIOD, "standby"),)
            if self.level < STANDBY and not self._is_booting:
                purpose = "sampling" if self._round_level < STANDBY else "awaiting"
                self._samplings += (self._sampling(self.level, period_of(self.level), purpose),)
        standby = self._samplings[0]
        first = standby.tick_of(standby.number_from(self.now + WAKE_TICKS))
        searches = self._searches
        deadlines = [self._awake_from, self._awake_until, searches.awake_until, searches.booting_until]
        deadlines += self._round_until, searches.next_at if has_frames else self.now + CYCLE // 2
        if first > self.drone_sampled_at + DRONE_DUE:  # it was busy at its last, or mesh time has stepped
            deadlines.append(self.drone_sampled_at + DRONE_DUE)
        deadlines.append(self._next_train_at() - _CLEAR)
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

    def _give(self, order: Order) -> None:
        super()._give(order)
        if isinstance(order, Send):
            self._credit_s = min(self._credit_s + len(order.frames) * _ON_S_PER_FRAME, _CREDIT_MAX_S)

    def note_on_time(self, seconds: float) -> None:
        self._credit_s -= seconds
        while self._credit_s < 0:
            self._credit_s += _ON_S_PER_FRAME
            self._budget.charge()

    # Shared trains

    def _next_train_at(self) -> int:
        at = self._shared_at if self._shared else FOREVER
        return min(at, self.appointments[0].at) if self.appointments else at

    def _keep_appointment(self) -> Steps:
        """It has kept clear of exchanges meanwhile, since any may bring a train of its own."""
        at = self._next_train_at()
        is_mine = bool(self._shared) and at == self._shared_at
        result = yield Sleep((), at - WAKE_TICKS - (0 if is_mine else _GUARD_MIN))
        if result.is_late:
            self._lose_time()
        elif is_mine:
            train = self._shared[: self._budget.bulk_left()]
            self._release_sharers()
            if train:
                yield Send(self._slot.channel(0), 0, train, "trains")
        elif self.appointments:
            part = self.appointments.pop(0)
            peer = self._contact(part.sender)
            yield from self.hear_train(peer, peer.slot.channel(0), part)

    def _release_sharers(self) -> None:
        self._shared = []
        for peer in self.contacts.values():
            if peer.is_held:
                peer.is_held = peer.is_planned = False
                peer.invitation = None
                self._calling[peer.mote] = peer

    def may_go_on(self, channel: int) -> bool:
        return super().may_go_on(channel) and self._next_train_at() > self.now + _CLEAR // 8

    # Calling

    def _next_callee(self) -> Contact | None:
        first: Contact | None = None
        for peer in list(self._calling.values()):
            if not peer.has_frames and not peer.wants_call:
                del self._calling[peer.mote]
                peer.attempts = 0
                continue
            if not peer.is_planned or peer.call_from - _LEAD < self.now - 1:
                self._plan(peer)
            if first is None or peer.call_from < first.call_from:
                first = peer
        return first

    def _plan(self, peer: Contact) -> None:
        """Each failure makes it likelier that the peer samples more slowly, or keeps another time."""
        attempts = peer.attempts
        level = peer.level
        is_missing = not peer.is_in_round and not peer.is_optional and (attempts >= 3 or peer.failures > 0)
        may_have_decision = not self._is_in_round and peer.failures > 0 and attempts % 2 == 1
        if is_missing or may_have_decision:
            level = STANDBY
        elif peer.is_in_round and peer.is_optional:  # not a peer in the tree, so it may have slowed since
            level = max(level, schedule.SLOWEST)
        elif level < schedule.SLOWEST:
            level += attempts // 3
        earliest = max(self.now + _LEAD, peer.not_before)
        offset, guard = self._aim(peer, earliest + period_of(level))
        is_blind = self.time.is_lost and peer.heard_at == -FOREVER  # then it is for a search to find the peer
        can_afford = self._vain_calls.tokens(self.now) > 0 and 3 * self._budget.bulk_left() > BULK_BUDGET
        wide = max(_WIDER * guard, _WIDE_GUARD, 2 * self.time.error_since(self._sealed_at, earliest))
        if is_missing and can_afford and peer.failures < _SILENT_CALLS:
            guard = wide  # it may have missed some rounds
        elif is_missing and peer.failures >= _SILENT_FAILURES and attempts % 2:
            offset += self._rng.uniform(-1, 1) * min(wide, _GUARD_MAX)  # many narrow calls cover that too
        elif attempts >= 3:
            guard *= 2
        guard = min(guard, _BLIND_GUARD if is_blind else _GUARD_MAX)
        instant = self._instant(peer, level, offset, earliest + int(guard) + _CONTENTION)
        if peer.is_in_round and attempts + peer.failures >= 2:  # it may have left the round
            standby = self._instant(peer, STANDBY, offset, earliest + int(guard) + _CONTENTION)
            if standby < instant + period_of(level):
                level, instant = STANDBY, standby
        peer.channel = peer.slot.channel(level)
        peer.call_from = int(instant - guard) - self._rng.randrange(_CONTENTION)
        peer.call_until = min(int(instant + guard), peer.call_from + period_of(level)) + SAMPLE_TICKS
        peer.is_planned = True

    def _aim(self, peer: Contact, tick: int) -> tuple[float, float]:
        """The peer's likely offset at that tick, and by how much it may differ."""
        shared = _BOTH_ERRORS * self.time.error(tick)
        if peer.heard_at == -FOREVER:
            return 0.0, shared
        if peer.drift is not None and peer.attempts < _ATTEMPTS - 1:
            age = tick - peer.heard_at
            return peer.offset + peer.drift * age, _GUARD_MIN + 2 * RATE_ERROR * age
        rates = RATE_ERROR if self.time.knows_rate else CRYSTAL_ERROR
        guard = _GUARD_MIN + (rates + (RATE_ERROR if peer.knows_rate else CRYSTAL_ERROR)) * (
            tick - peer.heard_at
        )
        may_have_stepped = not (self._is_in_round and peer.is_in_round) and abs(peer.offset) > guard
        if may_have_stepped and peer.attempts % 2:
            return 0.0, shared
        if self._keeps_other_time(peer) and peer.failures < _SILENT_FAILURES:  # and so another rate
            return peer.offset, max(guard, _GUARD_MIN + CRYSTAL_ERROR * (tick - peer.heard_at))
        return peer.offset, min(
            guard, shared + max(peer.error - self.time.error(peer.heard_at), 0)
        ) if peer.knows_rate else guard

    def _instant(self, peer: Contact, level: int, offset: float, earliest: int) -> float:
        return self.time.next_tick(peer.slot.phase(level) - offset, period_of(level), earliest)

    def _attempt(self, peer: Contact) -> Steps:
        purpose = "calling" if peer.is_in_round else "waking"
        peer.is_planned = False
        began = self.now
        frames_left = self._budget.frames_left()
        result = yield Listen(peer.channel, SAMPLE_TICKS, SAMPLE_TICKS, purpose)
        self.was_busy = result.sensed >= 0
        if not self.was_busy and (yield from self.call(peer, purpose)):
            self._after_exchange(peer)
            return
        if not peer.is_in_round:
            self._vain_calls.spend(self.now, self.now - began)
        if peer.failures >= (1 if peer.is_in_round else _SILENT_CALLS):
            self._vain_frames.spend(self.now, frames_left - self._budget.frames_left())
        # Two callers that cannot sense each other would meet at every sample, unless one lets some pass.
        # Once bad luck is an unlikely reason for the silence, it lets more and more pass.
        doubt = max(peer.failures - self._neighbours.tries_before_search(peer.mote) // 2, 0)
        skipped = self._rng.randrange(
            min((3 if peer.attempts else 2) << doubt, _SKIPPED_MAX) if peer.is_in_round else 2
        )
        peer.not_before = peer.call_until + min(skipped * period_of(peer.level), STANDBY_PERIOD)
        if self.was_busy and self._rng.randrange(4):
            return
        peer.attempts += 1
        is_spent = not self._budget.bulk_left()  # its last frames are for answers, or it is taken for dead
        is_brief = peer.is_optional or ((peer.failures > 0 or is_spent) and not peer.is_in_round)
        if peer.attempts >= (_BRIEF_ATTEMPTS if is_brief else _ATTEMPTS):
            peer.failures += 1
            peer.attempts = 0
            peer.wants_call = False
            peer.invitation = None
            peer.short = []
            peer.long = []

    def _after_exchange(self, peer: Contact) -> None:
        peer.is_in_round = self._is_in_round and peer.level < STANDBY
        if not peer.is_in_round and not peer.has_frames:
            peer.level = STANDBY  # it may be about to sleep
        peer.wants_call = peer.mote == self._reference and not self.time.knows_rate
        if peer.wants_call and not peer.has_frames:
            self._call_later(peer, _RATE_CALL)
        if not self._is_in_round and self._keeps_other_time(peer):
            self.on_other_group(peer.mote)

    def _call_later(self, peer: Contact, delay: int) -> None:
        peer.wants_call = True
        self._calling[peer.mote] = peer
        if not peer.has_frames:
            peer.not_before = self.now + delay
            peer.is_planned = False

    # Being called

    def _await_call(self, channel: int) -> Steps:
        for _ in range(_OTHERS_MAX):
            result = yield Listen(channel, _CALL_QUIET, _CALL_WAIT, "woken")
            sender, frame = result.sender, result.frame
            if sender < 0 or not is_header(frame):
                return
            if (header := open_header(self._mesh_key, sender, self._mote, frame)) and not header.turn:
                peer = self._contact(sender)
                yield from self.answer(peer, channel, header)
                self._after_exchange(peer)
                return
            if header := open_header(self._mesh_key, sender, ANYONE, frame):
                yield from self._hear_search(self._contact(sender), header)
                return

    # Time

    def _is_in_step(self, peer: Contact) -> bool:
        return not peer.is_lost and abs(peer.offset) < _WIDER * self.time.error(self.now)

    def _keeps_other_time(self, peer: Contact) -> bool:
        return abs(peer.offset) > _OTHER_TIME and not self.time.is_lost and not peer.is_lost

    def wants_time_of(self, peer: Contact, header: LinkHeader) -> bool:
        """Between rounds a mote takes the time of a neighbour that is far surer of it."""
        if self._is_in_round or header.error_bits == LOST_BITS:
            return False
        if self._searches.is_cut_off and not self.time.is_lost and abs(peer.offset) > _WIDE_GUARD:
            return False  # it would leave its group behind, whereas a round brings them all over
        if self.time.knows_rate or not header.knows_rate:
            return header.error_bits + 2 < self.time.error_bits(self.now)
        return peer.mote == self._reference or self._reference < 0 or self.failures(self._reference) > 0

    def take_time_of(self, peer: Contact, header: LinkHeader) -> None:
        """Two neighbours' times differ a little, so a rate must be measured against one of them."""
        is_reference = peer.mote == self._reference
        if not is_reference and not self.time.knows_rate:
            self.time.is_lost = True
        self._reference = peer.mote if header.knows_rate else -1
        knew_rate = self.time.knows_rate
        self._step(peer.offset, peer.error, is_reference)
        has_learnt_rate = self.time.knows_rate and not knew_rate
        for other in self.contacts.values():
            if other.is_lost or (has_learnt_rate and not other.knows_rate and not other.failures):
                self._call_later(other, self._rng.randrange(_CALL_BACK))

    def _step(self, step: float, error: float, is_reference: bool = False) -> None:
        is_far = abs(step) > _WIDE_GUARD
        self.time.step(self.now, step, error, is_reference or self._has_agreed_start)
        self._has_agreed_start = False
        self._samplings = ()
        for peer in self.contacts.values():
            peer.is_planned = False
            peer.drift = None
            if is_far:  # so it may have been this mote's time that was wrong
                peer.failures = min(peer.failures, 1)
            if peer.heard_at > -FOREVER:
                peer.offset -= step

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
        self._sealed_at = self.now
        self._searches.lose_time(self.now, has_jumped=True)
        for peer in self.contacts.values():
            peer.forget_time()
            peer.is_planned = False
            peer.not_before = -FOREVER
        for mote in self._neighbours.best(0 if was_lost else 2):
            self._call_later(self._contact(mote), 0)

    # Searching

    def _search(self) -> Steps:
        searches = self._searches
        silent = self._silent()
        length = searches.length(self.now, self.time.is_lost, len(silent) if self._neighbours.usable() else 1)
        if not length or self._budget.bulk_left() < self._budget.backbone_frames / 2:
            searches.done(self.now, 0)
            return
        if not self._is_booting and length < STANDBY_PERIOD:
            earliest = self.now + _LEAD
            if silent and searches.is_aimed:  # where one of them would be, had its time only drifted
                phase = self.contacts[self._rng.choice(silent)].slot.phase(STANDBY) - length // 2
            else:
                phase = searches.covered
            starts = int(self.time.next_tick(phase, STANDBY_PERIOD, earliest)) - _LEAD
            while 0 < starts - self.now <= STANDBY_PERIOD:
                yield from self._sleep(starts, True)
                if abs(self.now - self.drone_sampled_at) >= DRONE_DUE:
                    break
        result = yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "discovery")
        self.drone_sampled_at = self.now
        if result.sensed >= 0:
            searches.defer(self.now)
            return
        copies = ANNOUNCEMENT_COPIES if self._is_booting else SEARCH_COPIES
        report = self._report() if searches.is_reporting else []
        ends = self.now + length
        searches.done(self.now, length)
        self._update_level()
        while 0 < (left := ends - self.now) <= length and self._budget.frames_left() >= copies:
            yield self._call_anyone(min(left, SEARCH_TONE), copies, report)
            yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "discovery")
            self.drone_sampled_at = self.now

    def _report(self) -> list[bytes]:
        links, is_all = self._neighbours.links_to_tell()
        return [pack_frame(self._mesh_key, b"", self._mote, 0, Hello(HELLO_ALL if is_all else 0, 0, links))]

    def _call_anyone(self, tone: int, copies: int, report: list[bytes]) -> Send:
        frames = []
        for copy in range(copies):
            header = LinkHeader()
            header.train_frames = copies
            each = air_s(header.size) * TICKS_PER_S
            header.train_ticks = int((copies - copy - 1) * each) + sum([air_ticks(len(f)) for f in report])
            self.stamp(header, tone + copy * each)
            frames.append(header.pack(self._mesh_key, self._mote, ANYONE))
        return Send(DRONE_CHANNEL, tone, frames + report, "discovery")

    def _hear_search(self, peer: Contact, header: LinkHeader) -> Steps:
        """Call it back, unless the two are in touch already, or it will hear this mote's announcements."""
        was_silent = peer.failures > 0 or not self._neighbours[peer.mote].reported
        self.note_header(peer, header)
        is_out_of_step = not self._is_in_step(peer)
        if header.train_frames >= ANNOUNCEMENT_COPIES:
            yield from self._count_copies(peer, header)
        link = self._neighbours[peer.mote]
        is_faint = link.sent > ANNOUNCEMENT_COPIES and max(link.prr_in, link.best) < _WORTH_CALLING_BACK
        if (was_silent or is_out_of_step or not header.knows_rate) and not is_faint and not self._is_booting:
            self._call_later(peer, STANDBY_PERIOD + self._rng.randrange(_CALL_BACK))

    def _count_copies(self, peer: Contact, header: LinkHeader) -> Steps:
        heard = 1
        ends = self.now + min(header.train_ticks, _CALL_WAIT) + 1
        while 4 < ends - self.now <= _CALL_WAIT + 1:
            result = yield Listen(DRONE_CHANNEL, FOREVER, ends - self.now, "discovery")
            if result.sender != peer.mote:
                break
            if is_header(result.frame):
                heard += 1
            elif opened := open_frame(self._mesh_key, b"", peer.mote, result.frame):
                self._neighbours.take_early_report(peer.mote, opened[0])
        if link := self._neighbours.table.get(peer.mote):
            link.note_burst(min(heard, ANNOUNCEMENT_COPIES), ANNOUNCEMENT_COPIES)
