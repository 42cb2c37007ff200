"""Calling: whom to call next, how widely, what the call carries, and when to give a neighbour up.

An *exchange* is a call, its acknowledgement, and perhaps a train of bulk frames. A caller that wants a reply
then samples twice for one, which is an exchange of its own. A call that is not acknowledged is tried again at
a later sample, since loss comes in bursts.
"""

from collections.abc import Callable, Sequence
from math import inf
from typing import Final

from frostline.formats.csl import Call, Train, open_ack, pack_call
from frostline.mote.link.mac import Parcel
from frostline.mote.link.orders import ticks
from frostline.mote.link.timed_orders import ANYONE, WAKE_UP_TICKS, Action, Outcome, Transmit
from frostline.mote.link_layers.csl.agenda import NOTICE, Step
from frostline.mote.link_layers.csl.aim import PREAMBLE_GUARD, Aim, aim_at, wake_ups_for
from frostline.mote.link_layers.csl.callee import Callee
from frostline.mote.link_layers.csl.jumps import UNSTEADY_LEVEL
from frostline.mote.link_layers.csl.keep_alive import GUARD_FREE, KeepAlive
from frostline.mote.link_layers.csl.outbox import TRAIN_FRAMES, Outbox, Queue
from frostline.mote.link_layers.csl.peers import Peer
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import (
    CALL_TICKS,
    FOLLOW_UP,
    FOLLOW_UP_SAMPLES,
    GAP,
    REBOOT_ERROR,
    REPLY_WAITS,
    SLOW,
    STANDBY,
    level_for,
    period_of,
    train_ticks,
)

_TRIES: Final = 6  # to a failure, of which the last is at a standby sample
_GOOD_ROUND_TRIP: Final = 0.81  # the chance of an acknowledgement, for which those tries are meant
_REPEATS_MAX: Final = 3  # of each try on a poor link, which is enough where half of all frames are lost
_BRIEF_TRIES: Final = 2  # where it matters little, or has failed before
_UNSTEADY_FAILURES: Final = 3  # in a row, until which a keep-alive also tries whether that is the reason
_FRESH_TIMED_TRIES: Final = 4  # where clocks keep jumping, but the neighbour has just been heard
_BUSY_TRIES: Final = 4  # that find the channel busy count as one, or jamming would hold frames for ever
_FOLLOWED_FAILURES: Final = 2  # in a row, after which a collision is an unlikely reason for silence
_UNTIMED_SPREAD: Final = 8  # periods, so that calls which need no aim seldom overlap
_GUARD_ERRORS: Final = 2.0  # standard deviations of a sample's time that a first try spans, either way
_PREAMBLE_STRETCH: Final = 1.4  # a first try spans less by so much, if that spares it the wake-up frames
# After so many tries more, a clock is taken to have strayed as it may through a reboot.
_DOUBTS: Final = 3
_DOUBTED_RATE: Final = 0.6e-6
# A try that follows a miss goes to one of so many samples at random, but to few that are later than this.
_BACK_OFF_SAMPLES: Final = 4
_BACK_OFF: Final = ticks(4)
# After a blackout all motes call at once, with windows that would fill the channel. So a wide one first waits
# for a random time, of up to so many times its guard. It then seldom collides, and is not followed up.
_WIDE_GUARD: Final = ticks(0.02)
_WIDE_BACK_OFF: Final = 1_000
_WIDE_BACK_OFF_MAX: Final = ticks(120)
_NOTICE_PERIODS: Final = 6  # of sampling, for each neighbour to be told of a shared train
_NOTICE_MAX: Final = ticks(3)
_SCATTERED_LOSS: Final = 0.22
_REPEATED_FRAMES: Final = 16
_COPIES_MAX: Final = 4
_TICKS_PER_CAR: Final = 6  # for the callee's processor to take one in, before it replies
_FOLLOW_UP_PERIOD: Final = period_of(FOLLOW_UP)


def _lead_for(station: Station, frames: Sequence[bytes]) -> int:
    """A train is ordered so much earlier: for the line, and as long again for the processor to pack it."""
    return 2 * station.line_ticks(frames)


def _with_repeats(station: Station, peer: Peer, cars: Sequence[bytes]) -> Sequence[bytes]:
    """Where frames are lost one by one, asking again takes a dozen. So a short train is repeated."""
    if station.acks_lost < _SCATTERED_LOSS or station.links[peer.mote].prr_out > 1 - _SCATTERED_LOSS:
        return cars
    return list(cars) * min(max(_REPEATED_FRAMES // len(cars), 1), _COPIES_MAX)


class SharedTrain:
    """Frames that go once at `start` for several neighbours. Each is told by a call when its part comes."""

    def __init__(self, burst: list[tuple[bytes, Sequence[int]]], start: float, lead: int = 0) -> None:
        self.lead = lead
        self.frames = [frame for frame, _ in burst]
        self.start = start
        self.end = start + train_ticks(self.frames)
        self.parts: dict[
            int, tuple[int, int]
        ] = {}  # by neighbour: the places of its first frame and its last
        for place, (_, to) in enumerate(burst):
            for mote in to:
                self.parts[mote] = self.parts.get(mote, (place, place))[0], place
        self.untold = sorted(self.parts)

    def can_tell(self, mote: int, aim: Aim) -> bool:
        """What waits for one who shares it goes with the call that tells it so, or after the train."""
        return mote in self.untold and aim.call_at + CALL_TICKS + GAP <= self.start - self.lead

    def part_for(self, mote: int, call_at: float) -> Train:
        """The neighbours reply in turn, each after the last has had time for its repairs."""
        first, last = self.parts[mote]
        before, own = train_ticks(self.frames[:first]), train_ticks(self.frames[first : last + 1])
        turn = sorted(self.parts).index(mote) * 3 * (CALL_TICKS + GAP)
        wait = max(round(self.end - self.start) - before - own, 0) + turn + self.lead
        return Train(last + 1 - first, round(self.start + before - call_at), own, wait)


class Caller:
    """Plans a call for each queue of the outbox, and gives the radio the first."""

    def __init__(
        self, station: Station, keep_alive: KeepAlive, outbox: Outbox, train_room: Callable[[int], int]
    ) -> None:
        self.station = station
        self.outbox = outbox
        self.shared: SharedTrain | None = None
        self.callee = Callee(station, self._on_reply, train_room)
        self._keep_alive = keep_alive

    def share(self, burst: list[tuple[bytes, Sequence[int]]]) -> None:
        station = self.station
        known = station.peers.table
        burst = [(frame, [mote for mote in to if mote in known]) for frame, to in burst[:TRAIN_FRAMES]]
        periods = [period_of(station.sampler.level_of(known[mote])) for _, to in burst for mote in to]
        if not periods:
            return
        start = station.clock.now + min(_NOTICE_PERIODS * max(periods) + 4 * GAP, _NOTICE_MAX)
        frames = [frame for frame, _ in burst]
        lead = _lead_for(station, frames)
        length = lead + train_ticks(frames)
        while (free := station.agenda.clash(start, start + length)) is not None:
            start = free + 1
        self.shared = shared = SharedTrain(burst, start + lead, lead)
        station.agenda.add(SendTrain(self, ANYONE, shared.frames, shared.start))
        for mote in shared.untold:
            self.outbox.queue_for(mote)

    # Planning

    def next_call(self, before: float) -> "SendCall | None":
        """The first, if it begins before then. Only that one is fitted to the agenda."""
        station = self.station
        earliest = station.clock.now + NOTICE
        while True:
            first: tuple[Peer, Queue, Aim] | None = None
            start = before
            for mote, queue in list(self.outbox.queues.items()):
                peer = station.peers.table.get(mote)
                is_due = queue.messages or queue.sent or queue.train or queue.is_keep_alive
                shared = self.shared if self.shared and mote in self.shared.parts else None
                if peer is None or not (is_due or (shared and mote in shared.untold)):
                    self.outbox.give_up(mote)
                    continue
                while peer.reply_times and peer.reply_times[0] < earliest:
                    peer.reply_times.pop(0)
                aim = Aim(peer.reply_times[0], 0) if peer.reply_times else queue.aim
                if aim is None or aim.start < earliest:
                    aim = queue.aim = self._aim(peer, queue, max(station.clock.now + GAP, queue.not_before))
                if aim.start < start and (not shared or shared.can_tell(mote, aim)):
                    first, start = (peer, queue, aim), aim.start
            if first is None:
                return None
            peer, queue, aim = first
            call = SendCall(self, peer, queue, aim)
            if (free := station.agenda.clash(start, call.done_at)) is None:
                return call
            if aim is queue.aim:
                queue.aim = self._aim(peer, queue, max(free, start) + 1)
            else:
                peer.reply_times.pop(0)

    def _aim(self, peer: Peer, queue: Queue, earliest: float) -> Aim:
        """Each try makes it likelier that the neighbour samples more slowly, or that its clock strays."""
        station = self.station
        tries, is_last = 0, False
        if queue.tries or peer.failures:
            tries = queue.tries // self._repeats(peer)
            is_last = queue.tries + 1 >= self._tries_for(peer, queue)
            if self._may_be_unsteady(peer, queue, tries, is_last):
                period = period_of(UNSTEADY_LEVEL)
                queue.is_slow = False
                return Aim(earliest + _UNTIMED_SPREAD * period * station.rng.random(), wake_ups_for(period))
        first = queue.first()
        level = level_for(first.period_s) if first and first.period_s else station.sampler.level_of(peer)
        if (queue.is_keep_alive and queue.is_empty) or (
            is_last and not (queue.is_brief or (first and first.tries))
        ):
            level = STANDBY
        elif tries:
            is_told = first is not None and first.period_s > 0
            is_known = (is_told or station.sampler.knows_level(peer)) and not peer.failures
            level = min(level + (tries // 2 if is_known else 2 * tries), STANDBY)
        left = 0  # of the follow-up samples
        if queue.slow_try_at > -inf:
            left = int((queue.slow_try_at - earliest) // _FOLLOW_UP_PERIOD) + FOLLOW_UP_SAMPLES
        queue.is_slow = left <= 0 and level >= SLOW
        if left > 0:
            period = _FOLLOW_UP_PERIOD
            earliest += period * station.rng.randrange(left)
        else:
            period = period_of(level)
            if queue.misses or peer.failures:  # or two callers would meet at every sample
                samples = min(_BACK_OFF // period, _BACK_OFF_SAMPLES)
                earliest += period * station.rng.randrange(max(samples, 2))
        error = peer.clock.error_at(earliest + period)
        guard, shift = error * _GUARD_ERRORS, 0.0
        if tries or peer.failures:
            doubt = min(tries - 1 + _DOUBTS * peer.failures, _DOUBTS) / _DOUBTS
            error = max(error, doubt * _DOUBTED_RATE * (earliest - peer.clock.at))
            guard = error * _GUARD_ERRORS * (1 + tries / 3 + peer.failures / 2)
            guard = max(guard, REBOOT_ERROR) if is_last and peer.failures <= 1 else guard
        elif guard < _PREAMBLE_STRETCH * PREAMBLE_GUARD:
            guard = min(guard, PREAMBLE_GUARD)
        if guard > GUARD_FREE or peer.failures:
            most = self._keep_alive.widest_guard(peer)
            shift = station.rng.gauss(0, 1.5 * error) if guard > most else 0.0
            guard = min(guard, most, period / 2)
            if left <= 0 and guard > _WIDE_GUARD:
                earliest += min(_WIDE_BACK_OFF * guard, _WIDE_BACK_OFF_MAX) * station.rng.random()
                queue.is_slow = False
        return aim_at(peer.clock, period, earliest, guard, shift)

    def _may_be_unsteady(self, peer: Peer, queue: Queue, tries: int, is_last: bool) -> bool:
        jumps = self.station.jumps
        if is_last and queue.is_keep_alive and 0 < peer.failures <= _UNSTEADY_FAILURES:
            return True
        if not (jumps.is_unsteady or peer.is_unsteady):
            return False
        return peer.failures > 0 or tries >= (_FRESH_TIMED_TRIES if jumps.is_fresh(peer.heard_at) else 1)

    def _tries_for(self, peer: Peer, queue: Queue) -> int:
        is_spent = not self.station.budget.bulk_left()  # its last frames are for answers
        return _BRIEF_TRIES if queue.is_brief or peer.failures or is_spent else _TRIES * self._repeats(peer)

    def _repeats(self, peer: Peer) -> int:
        """On a poor link silence is mostly loss, so a try is repeated before it says anything of the aim."""
        if peer.failures:
            return 1
        repeats = round(_GOOD_ROUND_TRIP / self.station.links[peer.mote].prr_round_trip)
        return min(max(repeats, 1), _REPEATS_MAX)

    # What came of a call

    def _on_reply(self, peer: Peer) -> None:
        queue = self.outbox.queues.get(peer.mote)
        if queue and queue.sent:
            queue.note_acknowledged()

    def on_unanswered(self, peer: Peer, queue: Queue, aim: Aim, was_sent: bool) -> None:
        follows_up = (
            aim is queue.aim and queue.is_slow and (peer.failures < _FOLLOWED_FAILURES or not was_sent)
        )
        queue.aim = None
        queue.misses += 1
        if was_sent:
            self._keep_alive.note_unanswered(peer, aim.wake_ups * WAKE_UP_TICKS)
            queue.slow_try_at = -inf
        if follows_up:  # which is part of the same try
            queue.slow_try_at = aim.start
            return
        if was_sent or not self.station.rng.randrange(_BUSY_TRIES):
            queue.tries += 1
        if (first := queue.first()) and 0 < first.tries <= queue.tries // self._repeats(peer):
            queue.withdraw(first)
            first.end(False)
            return
        if queue.tries < self._tries_for(peer, queue):
            return
        if peer.failures or not queue.is_brief:  # a brief try may only have guessed its level wrongly
            self._keep_alive.note_failure(peer)
        self.outbox.give_up(peer.mote)
        if self.shared and peer.mote in self.shared.untold:
            self.shared.untold.remove(peer.mote)


class SendCall(Step):
    """One try. It changes nothing until the radio has made it, so it may be planned afresh at any time."""

    def __init__(self, caller: Caller, peer: Peer, queue: Queue, aim: Aim) -> None:
        super().__init__(aim.start, aim.call_at + CALL_TICKS)
        station = caller.station
        self.done_at = self.end  # with its own train
        self._aim = aim
        self._caller = caller
        self._peer = peer
        self._queue = queue
        self._announced: Train | None = None
        self._frames: Sequence[bytes] = ()
        self._bulk: Sequence[Parcel] = ()
        self._shared = shared = caller.shared if caller.shared and peer.mote in caller.shared.parts else None
        if queue.train and not shared and not (queue.sent and queue.sent[-1].cars):
            self._bulk = queue.train[: min(TRAIN_FRAMES, station.budget.bulk_left())]
            self._frames = [parcel.frame for parcel in self._bulk]
            if not self._bulk:
                queue.train = []
        self._messages = messages = queue.next_messages(len(self._bulk))
        self._sequence = peer.sequence_out if queue.sent else (peer.sequence_out + 1) & 0xFF
        self._wants_reply = False
        if shared:
            self._announced = shared.part_for(peer.mote, aim.call_at)
        elif messages and messages[-1].cars:
            self._frames = _with_repeats(station, peer, messages[-1].cars)[: station.budget.bulk_left()]
        if frames := self._frames:
            line, length = station.line_ticks(frames), train_ticks(frames)
            delay = CALL_TICKS + GAP + 2 * line
            self._announced = Train(len(frames), delay, length, line + _TICKS_PER_CAR * len(frames))
            self.done_at = aim.call_at + delay + length
            self.frames += len(frames)

    def action(self) -> Action:
        station = self._caller.station
        peer, aim = self._peer, self._aim
        messages = []
        for parcel in self._messages:
            messages.append(parcel.frame)
            self._wants_reply |= parcel.wants_reply
        at = station.clock.tick(aim.call_at)
        call = Call(
            station.sampler.level,
            station.jumps.is_unsteady,
            station.clock.stamp(at),
            self._sequence,
            station.report_on(peer.mote),
            self._announced,
            messages,
            not self._wants_reply,
        )
        frame = pack_call(station.key, station.mote, peer.mote, call)
        purpose = "calling" if messages or self._announced else "keep-alive"
        return Transmit(at, peer.mote, [frame], purpose, True, True, aim.wake_ups, aim.lead)

    def finish(self, outcome: Outcome) -> None:
        caller, peer, queue, aim = self._caller, self._peer, self._queue, self._aim
        if outcome.was_busy:
            caller.on_unanswered(peer, queue, aim, was_sent=False)
            return
        station = caller.station
        action = outcome.order.action
        assert action
        peer.called_at = called_at = station.clock.at(action.at)
        peer.sequence_out = self._sequence
        queue.note_sent(self._messages)
        train = self._announced
        ends = called_at + (train.delay + train.ticks + train.reply_wait if train else CALL_TICKS)
        ack = open_ack(station.key, peer.mote, outcome.heard[0].frame) if outcome.heard else None
        if ack is None:
            if self._wants_reply and not train:  # it may have arrived
                caller.callee.await_reply(peer.mote, [ends + REPLY_WAITS[0]], called_at)
            caller.on_unanswered(peer, queue, aim, was_sent=True)
            return
        stamp = ack.stamp if aim.wake_ups > 1 else None
        if stamp is not None and station.meet(peer.mote, called_at, stamp, ack.is_unsteady):
            station.take_report(peer.mote, ack.percent_in)
        station.peers.note_heard(peer, called_at)
        peer.level = ack.level
        peer.reply_times = []
        queue.note_acknowledged(ack.note)
        if self._shared:
            if peer.mote in self._shared.untold:
                self._shared.untold.remove(peer.mote)
        elif train:
            if self._bulk:
                queue.train = [parcel for parcel in queue.train if parcel not in self._bulk]
            station.agenda.add(SendTrain(caller, peer.mote, self._frames, called_at + train.delay))
        if self._wants_reply:
            caller.callee.await_reply(peer.mote, [ends + wait for wait in REPLY_WAITS], called_at)

    def miss(self) -> None:
        self._peer.reply_times = [at for at in self._peer.reply_times if at > self.start]
        self._queue.aim = None


class SendTrain(Step):
    """It is not acknowledged. The protocol above asks again for what it lacks."""

    def __init__(self, caller: Caller, to: int, frames: Sequence[bytes], at: float) -> None:
        super().__init__(at - _lead_for(caller.station, frames), at + train_ticks(frames))
        self.frames = len(frames)
        self._at = at
        self._caller = caller
        self._to = to
        self._frames = frames

    def action(self) -> Action | None:
        station = self._caller.station
        frames = list(self._frames[: station.budget.bulk_left()])
        return Transmit(station.clock.tick(self._at), self._to, frames, "trains") if frames else None

    def finish(self, outcome: Outcome) -> None:
        self.miss()

    def miss(self) -> None:
        if self._to == ANYONE:
            self._caller.shared = None
