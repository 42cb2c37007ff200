"""The rendezvous link layer: its main loop, and what it makes of each round.

Each class adds one duty to the one before it:

exchange.py    the frames of one meeting
timekeeper.py  whose time to take
caller.py      whom to call, and when
listener.py    how often to sample, and being called
searcher.py    calling out to anyone who may be there
resumer.py     going on after a reboot

They go by these:

schedule.py    when each mote samples, in mesh time
mesh_time.py   that time, and how far it can be trusted
contact.py     what waits for each neighbour
search.py      when a search is due
jumps.py       doing without mesh time, while a clock keeps jumping
"""

from collections.abc import Sequence
from math import sqrt
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL, TICKS_PER_S
from frostline.formats.frames import Decision, SubtreeReport, is_of_a_round
from frostline.formats.records import to_signed, to_unsigned
from frostline.formats.survey import MOTES_MAX
from frostline.mote.link.layer import LinkContext, Steps
from frostline.mote.link.orders import (
    FOREVER,
    SAMPLE_TICKS,
    WAKE_TICKS,
    Listen,
    Order,
    Send,
    Sleep,
    ticks,
)
from frostline.rivals.rendezvous import schedule
from frostline.rivals.rendezvous.caller import (
    CLEAR,
    GUARD_MIN,
    LEAD,
    SILENT_FAILURES,
)
from frostline.rivals.rendezvous.contact import RELAYED_FRAMES_MAX, SUBTREES_MAX, Contact
from frostline.rivals.rendezvous.exchange import DRONE_DUE
from frostline.rivals.rendezvous.header import (
    RATE_UNIT,
    Note,
    RateShift,
    SearchShare,
    SubtreeTime,
    is_header,
    pack_note,
    read_header,
)
from frostline.rivals.rendezvous.mesh_time import (
    CYCLE,
    RATE_ERROR,
    Consensus,
    TimeHint,
    signed,
)
from frostline.rivals.rendezvous.resumer import Resumer
from frostline.rivals.rendezvous.schedule import STANDBY, STANDBY_PERIOD, period_of
from frostline.rivals.rendezvous.search import share_of
from frostline.rivals.rendezvous.timekeeper import CALL_BACK, OTHER_TIME

_POOR_ROUND_TRIP: Final = 0.5  # a chance, below which a call mostly takes more than one sample
_LINGER_PERIODS: Final = 6  # of sampling after a round, which is enough for one more series of calls
_MET_LATELY: Final = ticks(10 * 60)  # after longer, another group's time has drifted beyond the guard
_APART: Final = ticks(90 * 60)  # from the majority, which means that it has missed a round
_LATE_DECISION_S: Final = 20.0  # a root rounds its wait so that the cycle begins this much before its end
_WAVE_MAX_S: Final = 900.0  # of sampling for a round that is due, however long the last one took
_WAIT_MIN_S: Final = 70.0  # for the next round, since motes take no shorter wait than a minute from a root
_RETRY_CROSSINGS: Final = 3  # of the basin by standby samples, by when a failing round has mostly ended
_RETRY_CYCLES_MIN: Final = 2  # so that motes sleep between retry times
_RETRY_CYCLES_MAX: Final = 10  # so that a reading can wait for a period and a retry, and be in time
_ROOT_DELAY_S: Final = 0.5  # so that its neighbours are sampling already

# Promise 6 limits the radio's time. Each frame of the budget pays for some, and time beyond that is charged
# as frames, so one count on flash serves both limits.
_ON_S_PER_FRAME: Final = 0.040
_CREDIT_MAX_S: Final = 2.0  # that is paid for and unused; it must fit in what 1,500 frames leave of the 72 s


class Rendezvous(Resumer):
    """Receiver-based preamble sampling on a shared time, with a channel for each receiver."""

    shares_bursts = True
    relayed_frames_max = RELAYED_FRAMES_MAX
    hint_fields = len(TimeHint._fields)

    @staticmethod
    def messages_in(frame: bytes) -> list[bytes]:
        return read_header(frame).inner if is_header(frame) else [frame]

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        context.budget.allow_for_calls()
        self._wave_ticks = ticks(60 + 4 * sqrt(context.config.deployed))  # for a beacon to cross the basin
        self._mean = Consensus(0, 0.0)  # of its subtree's time
        self._shift: float | None = None  # of its rate, if its parent has sent one in this round
        self._deployed = context.config.deployed
        self._members = context.members
        self._stripes = context.config.stripes
        self._tree_lost_links = 0
        self._credit_s = 0.0

    # How the round is going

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
            peer.notes = []
            peer.ignored = 0
            peer.joined_at = -FOREVER
            peer.is_planned = False
        self._shift = None
        self._last_step = 0.0
        self._awake_until = self._awake_from
        self._round_until = FOREVER
        self._set_round_level(schedule.AWAITING)

    def note_child(self, mote: int) -> None:
        peer = self.contacts.get(mote)
        if peer and 0 <= self.now - peer.heard_at < TICKS_PER_S and not self._has_agreed_start:
            peer.joined_at, peer.joined_offset = peer.heard_at, peer.offset

    def note_subtree(self, motes: int, parent: int | None) -> None:
        """Over a poor link a call takes several samples, and the whole round waits for the slowest leaf."""
        level = schedule.level_for(motes if parent is not None else MOTES_MAX)
        if parent is not None and self._neighbours[parent].prr_round_trip < _POOR_ROUND_TRIP:
            level = min(level, schedule.AWAITING)
        self._set_round_level(level)
        # On lossy links two failures are common, and such links would take the allowance from true ones.
        failures = SILENT_FAILURES if self._searches.is_cut_off else SILENT_FAILURES + 1
        lost_links = self._searches.lost_links = len(self._silent(failures))
        # An island must keep the rate of the rest, and not that of its own few crystals.
        pull = self.time.pull(self.now) if abs(self.now - self._sealed_at) < _APART else 0.0
        mean = Consensus(int(not self.time.is_lost), pull)
        for peer in self.contacts.values():
            if below := peer.subtree:
                rate = to_signed(below.rate) * RATE_UNIT
                rate += (peer.rate_in_round() or 0.0) if peer.has_other_rate() else 0.0
                theirs = Consensus(below.motes, signed(peer.offset + to_signed(below.offset)), rate)
                mean = mean.joined(theirs, self.time.knows_rate)
                lost_links += below.lost_links
        self._mean = mean
        self._tree_motes = motes if parent is None else 0
        self._tree_lost_links = lost_links
        self._searches.forget_share()
        if parent is not None:
            offset = to_unsigned(round(signed(mean.offset)))
            note = SubtreeTime(mean.motes, lost_links, offset, to_unsigned(round(mean.rate / RATE_UNIT)))
            self._contact(parent).notes.append((SubtreeReport, pack_note(note)))

    def measure(self, neighbour: int) -> None:
        peer = self._contact(neighbour)
        if not peer.has_frames and peer.failures < SILENT_FAILURES:
            peer.is_optional = True
            self._call_later(peer, CALL_BACK + self._rng.randrange(CALL_BACK))

    def note_helping(self) -> None:
        if self._is_in_round:
            self._set_round_level(schedule.level_for(MOTES_MAX))

    def note_distant_step(self, parent: int, step: int) -> None:
        """Without it the whole branch would keep its old time, and be missed by the next round's calls."""
        peer = self._contact(parent)
        peer.offset = signed(peer.offset + step)
        peer.heard_at = self.now if peer.heard_at == -FOREVER else peer.heard_at

    def last_step(self) -> int:
        return round(self._last_step)

    def linger(self, seconds: float) -> None:
        self._round_until = max(self._round_until, self.now + ticks(seconds))

    def take_note(self, peer: Contact, note: Note) -> None:
        if isinstance(note, SubtreeTime):
            if peer.subtree or sum([bool(other.subtree) for other in self.contacts.values()]) < SUBTREES_MAX:
                peer.subtree = note
        elif isinstance(note, RateShift):
            self._shift = to_signed(note.shift) * RATE_UNIT
        elif isinstance(note, SearchShare):
            self._searches.share = note.share

    def leave_round(self, source: int | None, children: Sequence[int], has_sealed: bool) -> None:
        """Every mote of the tree now takes the mean time, so only its children are known to differ."""
        parent = self.contacts.get(source) if source is not None else None
        for peer in self.contacts.values():
            if peer.mote not in children and peer is not parent:
                if source is not None and self._is_in_step(peer):
                    peer.forget_time()
                peer.leave_round()
        if parent and parent.heard_at > -FOREVER and not parent.is_lost:
            self._pass_time_on(parent.offset, self._shift, children)
            parent.leave_round()
            self._reference = -1
        elif (source == self._mote and children) or (parent and parent.is_lost and not self.time.is_lost):
            step = signed(self._mean.offset)
            is_new = self.time.is_surprised_by(self.now, step) or abs(self._mean.rate) > RATE_ERROR
            is_measured = any(self._contact(mote).rate_in_round() is not None for mote in children)
            self._pass_time_on(step, self._mean.rate if is_new and is_measured else None, children)
        if has_sealed:
            if abs(self.now - self._sealed_at) > _APART:  # those that it could not reach may be back
                for peer in self.contacts.values():
                    peer.failures = min(peer.failures, SILENT_FAILURES)
            self._sealed_at = self.now
        if source is not None:
            self._share_out_searches(source == self._mote, children, has_sealed)
        self._searches.note_round(self.now, has_sealed)
        for peer in self.contacts.values():  # one that was busy with its own group's round may be free by now
            is_fresh = self.now - peer.heard_at < _MET_LATELY and peer.mote not in children
            if is_fresh and not has_sealed and self._keeps_other_time(peer):
                self.on_other_group(peer.mote)
        # The parent will call again if it has missed the acknowledgement.
        self._round_until = self.now + _LINGER_PERIODS * period_of(self._round_level)
        self.has_news = True

    def _pass_time_on(self, step: float, shift: float | None, children: Sequence[int]) -> None:
        """Take a step. A child that could not learn the same rate from its own step is told that rate."""
        peers = [self._contact(mote) for mote in children]
        rates = [peer.rate_in_round() for peer in peers]
        are_strange = [
            peer.has_other_rate() or peer.is_lost or not peer.knows_rate or abs(peer.offset) > OTHER_TIME
            for peer in peers
        ]
        before = self.time.rate
        self._step(step, 0.0, shift=shift)
        if self.time.is_lost or not self.time.knows_rate:
            return
        for peer, rate, is_strange in zip(peers, rates, are_strange, strict=True):
            if rate is not None if is_strange else shift is not None:
                note = RateShift(to_unsigned(round((self.time.rate - before - (rate or 0.0)) / RATE_UNIT)))
                peer.notes.append((Decision, pack_note(note)))

    def _share_out_searches(self, is_root: bool, children: Sequence[int], has_sealed: bool) -> None:
        """Only the branches that have lost links need to be told."""
        if is_root and self._tree_lost_links:
            missing = self._members() - self._tree_motes
            self._searches.share = share_of(self._tree_motes, missing, self._tree_lost_links, has_sealed)
        for peer in map(self._contact, children if self._searches.share else ()):
            if peer.subtree and peer.subtree.lost_links:
                peer.notes.append((Decision, pack_note(SearchShare(self._searches.share))))
        # Those that are back must not dilute the next share. An island can afford to try only twice.
        for mote in self._silent() if self._searches.share else ():
            if has_sealed or self.failures(mote) < SILENT_FAILURES + 2:
                self._call_later(self.contacts[mote], CALL_BACK + self._rng.randrange(CALL_BACK))

    def opening_round_s(self) -> float:
        """Crystals drift apart until a decision has let each measure its rate."""
        is_opening = self._is_booting and not self.time.is_lost
        return self.expect_round(CYCLE / TICKS_PER_S + 1) if is_opening else 0.0

    def retry_every_s(self) -> float:
        """Whole cycles, since rounds begin with one. With stripes, rounds follow each other more closely."""
        crossing = sqrt(self._deployed) * STANDBY_PERIOD
        cycles = min(round(_RETRY_CROSSINGS * crossing / CYCLE), _RETRY_CYCLES_MAX) // self._stripes
        return max(cycles, _RETRY_CYCLES_MIN) * CYCLE / TICKS_PER_S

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

    # The main loop

    def run(self) -> Steps:
        self._boot()
        while True:
            if self.has_jumped:
                self._lose_time()
            self.jumps.note_no_jump(self.now)
            self._update_level()
            if abs(self.now - self.drone_sampled_at) >= DRONE_DUE:
                yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "standby")
                self.drone_sampled_at = self.now
            has_frames = self._budget.frames_left() > 0
            peer = self._next_callee() if has_frames else None
            if self._next_train_at() <= self.now + CLEAR:
                yield from self._keep_appointment()
            elif peer and peer.call_from - LEAD <= self.now:
                yield from self._attempt(peer)
            elif has_frames and self.jumps.request_at <= self.now:
                yield from self._ask_for_dense_sampling()
            elif has_frames and self._searches.next_at <= self.now:
                yield from self._search()
            else:
                yield from self._sleep(peer.call_from - LEAD if peer else FOREVER, has_frames)

    def _keep_appointment(self) -> Steps:
        """It has kept clear of exchanges meanwhile, since any may bring a train of its own."""
        at = self._next_train_at()
        is_mine = bool(self._shared) and at == self._shared_at
        result = yield Sleep((), at - WAKE_TICKS - (0 if is_mine else GUARD_MIN))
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

    def _give(self, order: Order) -> None:
        super()._give(order)
        if isinstance(order, Send):
            self._credit_s = min(self._credit_s + len(order.frames) * _ON_S_PER_FRAME, _CREDIT_MAX_S)

    def note_on_time(self, seconds: float) -> None:
        self._credit_s -= seconds
        # A debt waits until the budget has room, or it would take the frames that are kept for the drone.
        while self._credit_s < 0 and self._budget.frames_left():
            self._credit_s += _ON_S_PER_FRAME
            self._budget.charge()
