"""Calling: what waits for each neighbour, when and how widely to strobe for it, and when to give up."""

from collections.abc import Sequence
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL, TICKS_PER_S
from frostline.formats.frames import Assignment, Decision, Detour, Join, Probe, SubtreeReport, Vote
from frostline.mote.link.budget import BULK_BUDGET
from frostline.mote.link.layer import LinkContext, Steps
from frostline.mote.link.orders import (
    FOREVER,
    SAMPLE_TICKS,
    TURN_TICKS,
    WAKE_TICKS,
    Listen,
    ticks,
)
from frostline.mote.link.token_bucket import TokenBucket
from frostline.rivals.rendezvous import schedule
from frostline.rivals.rendezvous.contact import (
    RELAYED_FRAMES_MAX,
    TRAIN_FRAMES,
    Contact,
    is_long,
    is_relayed,
)
from frostline.rivals.rendezvous.header import (
    DELAY_MAX,
)
from frostline.rivals.rendezvous.mesh_time import (
    CRYSTAL_ERROR,
    RATE_ERROR,
)
from frostline.rivals.rendezvous.schedule import STANDBY, STANDBY_PERIOD, period_of
from frostline.rivals.rendezvous.shared_train import parts_of
from frostline.rivals.rendezvous.timekeeper import OTHER_TIME, WIDE_GUARD, WIDER, Timekeeper

# Frames that wait, for all neighbours together. These are what the mote's RAM has room for.
SHORT_FRAMES_MAX: Final = 28
LONG_FRAMES_MAX: Final = 128

# Aiming a call
LEAD: Final = WAKE_TICKS + SAMPLE_TICKS + TURN_TICKS  # to wake and assess the channel before a call
GUARD_MIN: Final = 4  # ticks, for rounding at both ends
_CONTENTION: Final = 24  # ticks of random head start, so that one of two callers senses the other
_BOTH_ERRORS: Final = 1.3  # times one mote's bound, since two seldom err fully and in opposite ways
_BLIND_GUARD: Final = ticks(0.012)  # of a mote that has lost the time, for which no guard would be enough
_GUARD_MAX: Final = ticks(0.3)  # beyond this a search is the better buy, since any neighbour may hear it
_JUMPLESS: Final = ticks(30)  # so soon after a header, even an unsteady clock has probably not jumped

# Giving up
SILENT_FAILURES: Final = 2  # in a row, before a neighbour is searched for
_SILENT_CALLS: Final = 3  # after so many failures in a row, a neighbour is called ever more seldom
_ATTEMPTS: Final = 5  # calls to a failure, of which the last two allow for a slower or a drifted neighbour
_BRIEF_ATTEMPTS: Final = 2  # calls, where it matters little or has failed before
# A neighbour that has gone over to another round takes this one's questions, but cannot open them.
_QUESTIONS: Final[frozenset[type]] = frozenset((Assignment, Decision, Join, Probe, SubtreeReport, Vote))
_IGNORED_MAX: Final = 4  # of those, before that is the likely reason for its silence
_IGNORED_PART: Final = 8  # it is then sent only one in so many, in case its answers were lost after all
# Two token buckets keep silent neighbours from using up the battery or the frame budget.
_VAIN_TICKS_MAX: Final = ticks(0.8)  # of unanswered calls
_VAIN_SHARE: Final = 0.1 / 3_600  # of the time, in the long run, which is a tenth of the usual energy
_VAIN_FRAMES_MAX: Final = 200  # to silent neighbours
_VAIN_FRAMES_PER_TICK: Final = 200 / 3_600 / TICKS_PER_S

_RATE_CALL: Final = ticks(65)  # after taking a neighbour's time, to measure its rate
_LATENCY_MIN_S = 1.5  # a relay that samples often is busy for about so long with a batch
_NOTICE_PERIODS: Final = 3  # of sampling, for each neighbour to be told of a shared train
CLEAR: Final = ticks(0.2)  # of other exchanges, before one


class Caller(Timekeeper):
    """Queues frames by neighbour, and calls each at its next sample."""

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self._shared: list[bytes] = []  # the train for which it has made appointments
        self._shared_at = 0
        self._vain_frames = TokenBucket(_VAIN_FRAMES_MAX, _VAIN_FRAMES_PER_TICK)
        self._vain_calls = TokenBucket(_VAIN_TICKS_MAX, _VAIN_SHARE)

    # What the mote asks of it

    def send(self, frame: bytes, kind: type, to: Sequence[int]) -> None:
        for mote in to or self._neighbours.worth_calling():
            peer = self._contact(mote)
            is_new = not peer.has_frames
            if is_new and peer.failures and not self._may_try_again(peer):
                continue
            if peer.ignored >= _IGNORED_MAX and kind in _QUESTIONS and self._rng.randrange(_IGNORED_PART):
                continue
            for other, note in peer.notes:
                if other is kind and self._has_room(note, kind):
                    peer.add(kind, note)
            if self._has_room(frame, kind):
                peer.add(kind, frame)
            elif not peer.has_frames:
                continue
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
        long = [entry for peer in waiting for entry in peer.long + peer.unreceipted]
        if is_relayed(kind, frame):
            return sum([is_relayed(*entry) for entry in long]) < RELAYED_FRAMES_MAX
        return len(long) < LONG_FRAMES_MAX

    def _may_try_again(self, peer: Contact) -> bool:
        """A silent neighbour is called ever more seldom, and a peer only while that costs few frames."""
        if not self._budget.bulk_left() and peer.failures >= SILENT_FAILURES:
            return False
        if peer.is_in_round:
            return self._vain_frames.tokens(self.now) > 0
        # Others may take only half of those frames, since a peer that is given up costs the round a branch.
        has_tokens = self._vain_calls.tokens(self.now) > 0
        has_tokens &= 2 * self._vain_frames.tokens(self.now) > _VAIN_FRAMES_MAX
        return peer.failures < _SILENT_CALLS or (
            has_tokens and self._rng.random() * peer.failures < _SILENT_CALLS
        )

    def note_in_round(self, mote: int) -> None:
        if peer := self.contacts.get(mote):
            peer.ignored = 0

    def latency_s(self, neighbour: int) -> float:
        peer = self.contacts.get(neighbour)
        is_awake = peer is not None and (peer.is_in_round or 0 <= self.now - peer.heard_at < TICKS_PER_S)
        # One sample in three is let pass, after a call that has failed.
        period_s = 1.5 * period_of(peer.level if peer and is_awake else STANDBY) / TICKS_PER_S
        return max(period_s, _LATENCY_MIN_S)

    def is_sending(self, kind: type) -> bool:
        return any(peer.holds(kind) for peer in self._calling.values())

    def cancel(self, kind: type, neighbour: int) -> None:
        if peer := self._calling.get(neighbour):
            peer.discard(kind)

    def try_briefly(self, neighbour: int) -> None:
        if peer := self._calling.get(neighbour):
            peer.is_optional = len(peer.short) == 1 and not peer.long

    # Shared trains

    def can_share(self) -> bool:
        return not self._shared

    def share(self, burst: list[tuple[bytes, Sequence[int]]]) -> None:
        burst = burst[:TRAIN_FRAMES]
        peers = [self._contact(mote) for mote in sorted({mote for _, to in burst for mote in to})]
        if not peers:
            return
        notice = _NOTICE_PERIODS * max([period_of(peer.level) for peer in peers]) + CLEAR
        at = self.now + min(notice, DELAY_MAX - CLEAR)
        for other in self.appointments:
            if abs(other.at - at) < CLEAR:
                at = other.at + CLEAR
        self._shared = [frame for frame, _ in burst]
        self._shared_at = at
        for mote, part in parts_of(burst, at, self._mote).items():
            peer = self._calling[mote] = self.contacts[mote]
            peer.invitation = part
            peer.is_held = True
        self.has_news = True

    def _next_train_at(self) -> int:
        at = self._shared_at if self._shared else FOREVER
        return min(at, self.appointments[0].at) if self.appointments else at

    def _release_sharers(self) -> None:
        self._shared = []
        for peer in self.contacts.values():
            if peer.is_held:
                peer.is_held = peer.is_planned = False
                peer.invitation = None
                self._calling[peer.mote] = peer

    def may_go_on(self, channel: int) -> bool:
        return super().may_go_on(channel) and self._next_train_at() > self.now + CLEAR // 8

    # Calling

    def _next_callee(self) -> Contact | None:
        first: Contact | None = None
        for peer in list(self._calling.values()):
            if not peer.has_frames and not peer.wants_call:
                del self._calling[peer.mote]
                peer.attempts = 0
                continue
            if not peer.is_planned or peer.call_from - LEAD < self.now - 1:
                self._plan(peer)
            if first is None or peer.call_from < first.call_from:
                first = peer
        return first

    def _plan(self, peer: Contact) -> None:
        """Each failure makes it likelier that the peer samples more slowly, or keeps another time."""
        if self._is_worth_a_strobe(peer):
            self._plan_strobe(peer)
            return
        attempts = peer.attempts
        level = peer.level
        is_missing = not peer.is_in_round and not peer.is_optional and (attempts >= 3 or peer.failures > 0)
        may_have_decision = not self._is_in_round and peer.failures > 0 and attempts % 2 == 1
        if is_missing or may_have_decision:
            level = STANDBY
        elif peer.holds(Detour) and not peer.is_in_round and self.now < self._round_until:
            level = STANDBY if attempts % 2 else schedule.SLOWEST  # it is in the round, or lingers, or sleeps
        elif peer.is_optional and (peer.is_in_round or attempts):
            # It is not a peer in the tree, so it may have slowed since.
            level = max(level, schedule.SLOWEST)
        elif level < schedule.SLOWEST:
            level += attempts // 3
        earliest = max(self.now + LEAD, peer.not_before)
        offset, guard = self._aim(peer, earliest + period_of(level))
        if peer.holds(Detour) and not peer.is_in_round:  # it may not have taken the decision's step yet
            guard += min(abs(self._last_step), OTHER_TIME)
        can_afford = self._vain_calls.tokens(self.now) > 0 and 3 * self._budget.bulk_left() > BULK_BUDGET
        wide = max(WIDER * guard, WIDE_GUARD, 2 * self.time.error_since(self._sealed_at, earliest))
        if is_missing and can_afford and peer.failures < _SILENT_CALLS:
            guard = wide  # it may have missed some rounds
        elif is_missing and peer.failures >= SILENT_FAILURES and attempts % 2:
            offset += self._rng.uniform(-1, 1) * min(wide, _GUARD_MAX)  # many narrow calls cover that too
        elif attempts >= 3:
            guard *= 2
        if guard > WIDE_GUARD and attempts + peer.failures and 2 * self._budget.bulk_left() < BULK_BUDGET:
            # A long strobe counts as many frames, and a mote that runs out of them is lost to the round.
            offset += self._rng.uniform(-1, 1) * (min(guard, _GUARD_MAX) - WIDE_GUARD) / 2
            guard = float(WIDE_GUARD)
        guard = min(guard, _BLIND_GUARD if self._is_blind_to(peer) else _GUARD_MAX)
        instant = self._instant(peer, level, offset, earliest + int(guard) + _CONTENTION)
        if peer.is_in_round and attempts + peer.failures >= 2:  # it may have left the round
            standby = self._instant(peer, STANDBY, offset, earliest + int(guard) + _CONTENTION)
            if standby < instant + period_of(level):
                level, instant = STANDBY, standby
        peer.channel = peer.slot.channel(level)
        peer.call_from = int(instant - guard) - self._rng.randrange(_CONTENTION)
        peer.call_until = min(int(instant + guard), peer.call_from + period_of(level)) + SAMPLE_TICKS
        peer.is_planned = True

    def _is_blind_to(self, peer: Contact) -> bool:
        """Then a call succeeds only if the mote was merely paused. Otherwise a search must find the peer."""
        return self.time.is_lost and peer.heard_at == -FOREVER and not self.jumps.is_dense

    def _is_worth_a_strobe(self, peer: Contact) -> bool:
        """Whether the peer may sample densely, and a strobe of a whole period is the way to reach it."""
        is_dense = self.jumps.is_unsteady or (self.jumps.is_dense and peer.is_dense and not peer.failures)
        if is_dense and (self.time.is_lost or peer.is_lost):
            return peer.attempts > 0 or self.now - peer.heard_at > _JUMPLESS
        # Its clock may have begun to jump, and it cannot tell this mote so but by a sweep.
        is_missed = 0 < peer.failures < _SILENT_CALLS and not peer.is_in_round and not peer.is_optional
        can_afford = self._neighbours.is_sound(peer.mote) and self._vain_calls.tokens(self.now) > 0
        return is_missed and can_afford and peer.attempts == _BRIEF_ATTEMPTS - 1

    def _plan_strobe(self, peer: Contact) -> None:
        period = period_of(schedule.DENSE)
        peer.channel = peer.slot.channel(schedule.DENSE)
        peer.call_from = max(self.now + LEAD, peer.not_before) + self._rng.randrange(
            period << min(peer.attempts, 3)
        )
        peer.call_until = peer.call_from + period + 2 * SAMPLE_TICKS
        peer.is_planned = True

    def _aim(self, peer: Contact, tick: int) -> tuple[float, float]:
        """The peer's likely offset at that tick, and by how much it may differ."""
        shared = _BOTH_ERRORS * self.time.error(tick)
        if peer.heard_at == -FOREVER:
            return 0.0, shared
        if peer.drift is not None and peer.attempts < _ATTEMPTS - 1:
            age = tick - peer.heard_at
            return peer.offset + peer.drift * age, GUARD_MIN + 2 * RATE_ERROR * age
        rates = RATE_ERROR if self.time.knows_rate else CRYSTAL_ERROR
        guard = GUARD_MIN + (rates + (RATE_ERROR if peer.knows_rate else CRYSTAL_ERROR)) * (
            tick - peer.heard_at
        )
        may_have_stepped = not (self._is_in_round and peer.is_in_round) and abs(peer.offset) > guard
        if may_have_stepped and peer.attempts % 2:
            return 0.0, shared
        if self._keeps_other_time(peer) and peer.failures < SILENT_FAILURES:  # and so another rate
            return peer.offset, max(guard, GUARD_MIN + CRYSTAL_ERROR * (tick - peer.heard_at))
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
        ignored = peer.ignored
        if any(kind in _QUESTIONS for kind, _ in peer.short):  # an answer within the exchange undoes this
            peer.ignored = min(ignored + 1, _IGNORED_MAX)
        if not self.was_busy and (yield from self.call(peer, purpose)):
            self._after_exchange(peer)
            return
        peer.ignored = min(peer.ignored, ignored)
        if not peer.is_in_round:
            self._vain_calls.spend(self.now, self.now - began)
        if peer.failures >= (1 if peer.is_in_round else _SILENT_CALLS):
            self._vain_frames.spend(self.now, frames_left - self._budget.frames_left())
        # Two callers that cannot sense each other would meet at every sample, unless one lets some pass.
        skipped = self._rng.randrange(3 if peer.attempts and peer.is_in_round else 2)
        level = STANDBY if peer.channel == DRONE_CHANNEL and not peer.is_in_round else peer.level
        peer.not_before = peer.call_until + min(skipped * period_of(level), STANDBY_PERIOD)
        if peer.is_in_round and self.seems_gone(peer):
            peer.not_before = peer.call_until + self._rng.randrange(STANDBY_PERIOD // 2, STANDBY_PERIOD)
        if self.was_busy and self._rng.randrange(4):
            return
        peer.attempts += 1
        is_spent = not self._budget.bulk_left()  # its last frames are for answers, or it is taken for dead
        is_unlikely = peer.failures > 0 or is_spent or self._is_blind_to(peer)
        is_brief = peer.is_optional or (is_unlikely and not peer.is_in_round)
        if peer.attempts >= (_BRIEF_ATTEMPTS if is_brief else _ATTEMPTS):
            if not peer.failures:
                peer.failed_at = self.now
            peer.failures += 1
            peer.attempts = 0
            peer.wants_call = False
            peer.invitation = None
            peer.short = []
            peer.long = []

    def _after_exchange(self, peer: Contact) -> None:
        peer.unreceipted, peer.tags = [], []
        peer.is_in_round = self._is_in_round and peer.level < STANDBY
        if not peer.is_in_round and not peer.has_frames:
            peer.level = STANDBY  # it may be about to sleep
        peer.wants_call = peer.mote == self._reference and not self.time.knows_rate
        if peer.wants_call and not peer.has_frames:
            self._call_later(peer, _RATE_CALL)
        if not self._is_in_round and self._keeps_other_time(peer):
            self.on_other_group(peer.mote)
