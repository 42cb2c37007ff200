"""Low-power listening, after ContikiMAC (Dunkels, 2011).

Every mote samples the drone's channel on a fixed period of its own clock, and all frames go on that channel.
A broadcast is *strobed* for a whole period. A call to one neighbour is strobed until it answers, and a burst
may follow. Calls and answers tell when their sender samples, so later calls are *phase-locked*: they cover
only the doubt about that instant, with the neighbour's drift measured and allowed for.

The copies of a strobe have tones between them, so that one sample does what takes ContikiMAC two.

It needs no common time and no word from the round. It is not the default because it costs twice as much, and
passes the frame budget (journal/link-layer-peers.md). Use it to compare, on the cc2420.
"""

from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL, TICKS_PER_S
from frostline.mote.link.layer import LinkContext
from frostline.mote.link.neighbours import NEIGHBOURS_MAX
from frostline.mote.link.orders import FOREVER, SAMPLE_TICKS, Listen, Order, Sampling, Send, Sleep, ticks
from frostline.rivals.duty_cycled import Steps
from frostline.rivals.polling.backlog import Entry
from frostline.rivals.polling.frame import NOBODY, PollFrame
from frostline.rivals.polling.schedule_time import CYCLE, ScheduleTime
from frostline.rivals.polling.turns import ANSWER_QUIET, CONTENTION, HELLOS, LEAD, TurnTaker

PERIOD = CYCLE // 128  # it divides the cycle of the stamps
_OPENING_PERIOD: Final = CYCLE // 1024  # while a survey begins, or all its Hellos would fill the channel
_TONE_MIN: Final = ticks(5e-3)  # between two copies: a listener waits for half of it
_TONE_MAX: Final = ticks(25e-3)
_TONES: Final = 8  # in one strobe, within those bounds
_BUSY: Final = ticks(50e-3)  # the least wait after the channel was busy
_ATTEMPTS = 5
_LOCKED_ATTEMPTS = 4  # after so many, the neighbour's phase is taken to have changed
_LAST_COPIES: Final = 2  # of a call, for a callee that has sensed it but lost the frame
_LATENCY_PERIODS = 3  # that a call and its repeats may take


class LowPowerListening(TurnTaker):
    """The link layer `lpl`. It is only for comparison, so it ignores promise 6 and charges no frame to the
    budget.
    """

    is_addressed = True

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.time.reset(0, context.rng.randrange(CYCLE))
        self._is_first_boot = context.is_first_boot
        self._lead = LEAD  # from choosing a call until it can begin
        self._locks: dict[int, ScheduleTime] = {}  # by neighbour
        self._not_before: dict[int, int] = {}  # by the peer of a waiting frame

    def _give(self, order: Order) -> None:
        self.order = self._given = order
        self._given_at = self.now

    def latency_s(self, neighbour: int) -> float:
        return _LATENCY_PERIODS * PERIOD / TICKS_PER_S

    def turn_channel(self, caller: int) -> int:
        return DRONE_CHANNEL

    def run(self) -> Steps:
        while True:
            if not (spans := self._spans()):
                yield from self._sleep(FOREVER)
                continue
            begins, ends, peer = min(spans)
            yield from self._sleep(begins - LEAD)
            if self.now == begins - LEAD and (first := self.backlog.first(peer)):
                yield from self._attempt(first, ends)

    def _period(self, until: int) -> int:
        return _OPENING_PERIOD if self._is_first_boot and 0 <= self.now < until else PERIOD

    def _spans(self) -> list[tuple[int, int, int]]:
        peers = sorted({entry.peer for entry in self.backlog.entries})
        self._not_before = {peer: self._not_before.get(peer, 0) for peer in peers}
        return [self._span(peer) for peer in peers]

    def _span(self, peer: int) -> tuple[int, int, int]:
        """The ticks at which the next call to `peer` must begin and end, followed by `peer` itself."""
        earliest = max(self.now, min(self._not_before[peer], self.now + _ATTEMPTS * PERIOD)) + self._lead
        head_start = self._rng.randrange(CONTENTION)
        lock = self._locks.get(peer)
        first = self.backlog.first(peer)
        if lock and first and first.attempts < _LOCKED_ATTEMPTS:
            guard = 2 * lock.latest.error(earliest + PERIOD)
            if 2 * guard < PERIOD:
                sample = lock.next_tick(PERIOD, 0, earliest + int(guard) + CONTENTION + 1)
                return int(sample - guard) - head_start, int(sample + guard) + SAMPLE_TICKS, peer
        begins = earliest + head_start
        return begins, begins + self._period(HELLOS - PERIOD) + SAMPLE_TICKS, peer

    def _sleep(self, until: int) -> Steps:
        self.is_idle = True
        period = self._period(HELLOS)
        purpose = "sampling" if period == PERIOD else "discovery"
        samples = Sampling((DRONE_CHANNEL,), self.time.next_tick(period, 0, self.now), period, purpose)
        result = yield Sleep((samples,), until if period == PERIOD else min(until, HELLOS))
        if result.is_late:
            self._locks.clear()
        elif result.sensed >= 0:
            yield from self._hear_call()

    def _attempt(self, first: Entry, ends: int) -> Steps:
        peer = first.peer
        result = yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "calling")
        if result.sensed >= 0:
            self._defer(peer)
            return
        call, sent = self.call_for(peer)
        call.stamp = 0
        usual = min(max((ends - self.now) // _TONES, _TONE_MIN), _TONE_MAX)
        if peer == NOBODY:
            yield from self.strobe(call, DRONE_CHANNEL, ends, usual, "broadcasts")
            return
        copies_left = _LAST_COPIES
        while copies_left:
            left = min(max(ends - self.now, 0), PERIOD)
            tone = left if left < 3 * usual // 2 else usual
            copies_left -= int(tone == left)
            yield Send(DRONE_CHANNEL, tone, self.copies(call, 1, tone), "calling")
            if (yield from self.lead(peer, sent, ANSWER_QUIET if tone == left else SAMPLE_TICKS)):
                return
            if not self.now - ends + 2 * PERIOD >= 0:  # the clock has jumped
                break
        self._note_unanswered(first)

    def _defer(self, peer: int) -> None:
        """Put off the call to `peer` by a random time, because the channel is busy."""
        self._not_before[peer] = self.now + self._rng.randrange(PERIOD) + _BUSY

    def _note_unanswered(self, first: Entry) -> None:
        self.note_failure(first.peer, _ATTEMPTS)
        self._not_before[first.peer] = self.now + self._rng.randrange(first.attempts + 1) * PERIOD

    def _hear_call(self) -> Steps:
        sender, call = yield from self.hear_call(DRONE_CHANNEL, _TONE_MAX)
        if call and call.peer == self._mote:
            yield from self.answer(sender, call, True)
        elif call:
            for frame in call.inner:
                self.deliver(sender, frame)

    def note_stamp(self, sender: int, frame: PollFrame) -> None:
        if lock := self._locks.pop(sender, None):
            offset = lock.offset(self.now, frame.stamp)
            if lock.latest.knows_rate:
                lock.follow(self.now, offset)
                lock.settle()
            else:
                lock.calibrate(self.now, offset)
        else:
            lock = ScheduleTime()
            lock.reset(self.now, frame.stamp - lock.at(self.now))
        self._locks[sender] = lock
        if len(self._locks) > NEIGHBOURS_MAX:
            del self._locks[next(iter(self._locks))]
