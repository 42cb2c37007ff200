"""Scheduled channel polling, after SCP-MAC (Ye, Silva and Heidemann, 2006).

All motes poll at the same instants, so a *call* needs only a tone as long as the clocks' error.
*Common* polls are on the drone's channel. They are fast while a round is due or its tree grows, and slow
otherwise. Beacons and first Joins go there, and all neighbours hear them.
In a round each mote also polls its *own* channel, where the rest of its calls come and wake few others.

A frame that the neighbours do not expect follows a bare tone at a slow poll, which makes them poll fast.
A mote that has lost the time *sweeps*: it calls for a whole slow period, and its neighbours then tell it.

It keeps broadcasts, so that frames are overheard. It is not the default because at 3,000 motes it runs out of
frames, and seals late (journal/link-layer-peers.md). Use it to compare, on the cc2420.
"""

from collections.abc import Sequence
from math import sqrt
from typing import Final

from frostline.formats import frames
from frostline.formats.cc2420 import DRONE_CHANNEL, TICKS_PER_S
from frostline.mote.link.layer import LinkContext, Steps
from frostline.mote.link.orders import (
    FOREVER,
    SAMPLE_TICKS,
    TURN_TICKS,
    Listen,
    Sampling,
    Send,
    Sleep,
    ticks,
)
from frostline.rivals.polling.backlog import Entry
from frostline.rivals.polling.frame import NOBODY, PollFrame, open_poll_frame
from frostline.rivals.polling.schedule_time import CYCLE
from frostline.rivals.polling.sharing import CLEAR, Sharer
from frostline.rivals.polling.turns import (
    ANSWER_QUIET,
    CONTENTION,
    COPIES,
    HELLOS,
    LEAD,
    channel_of,
)

SLOW_PERIOD: Final = CYCLE // 16  # short of the drone's call
FAST_POLLS = 32  # in a slow period
OWN_POLLS = 16
BOOT_POLLS = 64  # while every mote sends Hellos

_OWN_PHASE: Final = SLOW_PERIOD // 128  # after a common poll

_GOOD_PRR: Final = 0.8
_TONE_MAX = ticks(7e-3)  # a longer call is strobed, so that no listener waits long
_ATTEMPTS = 5
_LATENCY_POLLS = 4  # that a call and its repeats may take
_ATTEMPTS_BEFORE_WAKING: Final = 3
_ALERT: Final = ticks(6)  # of fast polls, after any sign of traffic
_GROWING = ticks(20)  # of them, after entering a round or sending a beacon
_JOIN_SPREAD = 4  # polls, since one beacon brings several Joins
_LATE_DECISION_S: Final = 20.0  # a root rounds its wait so that the cycle begins this much before its end
_SECOND_ROUND_S: Final = 25 * 60.0
_WAIT_MIN_S: Final = 70.0
_ROOT_DELAY_S: Final = 0.5  # so that its neighbours are polling already
_SWEEP_TONE: Final = ticks(50e-3)
_SWEEP_ANSWERS: Final = ticks(2)  # are spread over so long
_SWEEP_SPREAD: Final = ticks(60)  # so that motes which boot together seldom sweep at once
_UNSEALED_MAX: Final = ticks(2 * 3_600)  # after so long without a seal, it may be out of step
_SWEEP_GAP_MAX: Final = ticks(12 * 3_600)
_STAMPS_MAX: Final = 16

# What a mote's time is worth
_LOST: Final = 0
_UNPROVEN: Final = 1
_SEALING: Final = 2


class ScheduledPolling(Sharer):
    """It is not held to promise 6's limit on the radio's time, though it stays far below it."""

    is_slow_to_wake = True

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self._is_first_boot = context.is_first_boot
        self._wave = ticks(60 + 6 * sqrt(context.config.deployed))  # for a beacon to cross the basin
        self._is_in_round = False
        self._has_round_time = False
        self._beacons = 0  # sent in this round
        self._stamps: dict[int, tuple[int, int]] = {}  # by sender of a beacon: when, and its stamp
        self._due_from = self._due_until = 0  # the next round
        self._booting_until = 0
        self._alert_until = 0
        self._awake_until = 0  # the neighbours poll fast until then, even if they are in no round
        self._wants_waking = False
        self._not_before = 0  # for the next call
        self._is_lost = True
        self._sealed_at = -FOREVER
        self._sweep_at = FOREVER
        self._sweep_gap = _UNSEALED_MAX
        self._tell_time_at = FOREVER
        self._reference = NOBODY  # the neighbour against which it is measuring its rate

    # What the mote asks of it

    def send(self, frame: bytes, kind: type, to: Sequence[int]) -> None:
        super().send(frame, kind, to)
        if kind is frames.TreeBeacon:
            self._note_beacon()
        elif kind is frames.Join:
            self._back_off(_JOIN_SPREAD)
            self._alert_until = self.now + _GROWING
            if not self._has_round_time:
                self._follow(to[0])

    def _note_beacon(self) -> None:
        """A beacon is repeated for a neighbour that is missing, which may not have known of the round."""
        if not self._has_round_time:
            self.time.lead(self.now)
            self._has_round_time = True
        self._beacons += 1
        self._alert_until = self.now + _GROWING
        self._wants_waking |= self._beacons == 3

    def copies_for(self, peer: int) -> int:
        """Every copy counts against the budget of frames, which binds at a fork of the backbone."""
        is_good = peer != NOBODY and self._neighbours[peer].prr_out >= _GOOD_PRR
        return 1 if is_good else COPIES

    def latency_s(self, neighbour: int) -> float:
        return _LATENCY_POLLS * SLOW_PERIOD / OWN_POLLS / TICKS_PER_S

    def enter_round(self) -> None:
        self.forget_appointments()
        super().enter_round()
        if self._due_from <= self.now < self._due_until:
            self._awake_until = self.now + self._wave
        self._alert_until = self.now + _GROWING
        self._due_until = self._due_from
        self._booting_until = min(self._booting_until, self.now)
        self._is_in_round = True
        self._has_round_time = False
        self._beacons = 0
        for sender, (heard_at, _) in self._stamps.items():
            if heard_at == self.now:
                self._follow(sender)
        self.has_news = True

    def _follow(self, sender: int) -> None:
        if sender in self._stamps:
            heard_at, stamp = self._stamps[sender]
            self.time.follow(self.now, self.time.offset(heard_at, stamp))
            self._has_round_time = True
            self._is_lost = False

    def leave_round(self, source: int | None, children: Sequence[int], has_sealed: bool) -> None:
        self._is_in_round = False
        self._alert_until = self.now + _ALERT
        self._awake_until = self.now
        if source is not None:
            self.time.settle()
        if has_sealed:
            self._sealed_at = self.now
            self._sweep_gap = _UNSEALED_MAX
            self._plan_sweep()
        self.has_news = True

    def opening_round_s(self) -> float:
        """While clocks still agree within a fast period, and as soon as the links are measured."""
        if not self._is_opening():
            return 0.0
        self._due_from = HELLOS
        self._due_until = HELLOS + self._wave
        return HELLOS / TICKS_PER_S + _ROOT_DELAY_S

    def _is_opening(self) -> bool:
        return self._is_first_boot and 0 <= self.now < TICKS_PER_S

    def period_s(self, longest_s: float) -> float:
        """Rounds begin with the cycle, so motes agree however late the decision reaches each."""
        if self.now < 2 * HELLOS + self._wave:  # the next round shares a budget with the Hellos and this one
            longest_s = min(longest_s, _SECOND_ROUND_S)
        wait_s = longest_s - (self._phase_s(longest_s) - _LATE_DECISION_S) % (CYCLE / TICKS_PER_S)
        return wait_s if wait_s >= _WAIT_MIN_S else wait_s + CYCLE / TICKS_PER_S

    def expect_round(self, in_s: float, took_s: float = 0.0) -> float:
        in_s = max(in_s - self._phase_s(in_s), 0.0)
        self._due_from = self.now + ticks(in_s)
        self._due_until = self._due_from + self._wave
        self.has_news = True
        return in_s + _ROOT_DELAY_S

    def _phase_s(self, in_s: float) -> float:
        return self.time.at(self.now + ticks(in_s)) % CYCLE / TICKS_PER_S

    # The main loop

    def run(self) -> Steps:
        self._booting_until = self.now + HELLOS
        if self._is_opening():
            self._is_lost = False
            self._awake_until = HELLOS
            self._plan_sweep()
        else:
            self._lose_time()
        while True:
            if self._budget.frames_left() < SLOW_PERIOD // _SWEEP_TONE + 2 and self._sweep_at <= self.now:
                self._sweep_at = self.now + CYCLE
            if self.appointments and self.appointments[0].begins - CLEAR <= self.now:
                yield from self.keep_appointment()
            elif self._sweep_at <= self.now:
                yield from self._sweep()
            elif self._is_lost or not self._budget.frames_left():
                yield from self._sleep(self.now + CYCLE // 2)
            elif self._tell_time_at <= self.now:
                yield from self._tell_time()
            else:
                yield from self._serve_backlog()

    def _serve_backlog(self) -> Steps:
        """A waking tone goes at the next slow poll, and until then the frames that need none."""
        ready = self._first_ready()
        wants_waking = self._wants_waking or (bool(self.backlog.entries) and not ready)
        if not ready and not wants_waking:
            yield from self._sleep(FOREVER)
            return
        channel = DRONE_CHANNEL
        span = waking = self._span(SLOW_PERIOD, 0, self._guard_to_all(), self.now)
        if ready:
            earliest = max(self.now, self._not_before)
            if _is_common(ready):
                span = self._span(self._fast_period(), 0, self._guard(ready), earliest)
            else:
                channel = channel_of(ready.peer)
                span = self._span(SLOW_PERIOD // OWN_POLLS, _OWN_PHASE, self._guard(ready), earliest)
            if wants_waking and waking[0] < span[1] + self._fast_period():
                ready, span, channel = None, waking, DRONE_CHANNEL
        yield from self._sleep(span[0] - LEAD)
        if self.now != span[0] - LEAD:
            return
        result = yield Listen(channel, SAMPLE_TICKS, SAMPLE_TICKS, "calling" if ready else "waking")
        if channel == DRONE_CHANNEL or not self._is_in_round:
            self._stay_alert()
        if not ready:
            yield Send(channel, max(span[1] - self.now - TURN_TICKS, 1), [], "waking")
            self._wants_waking = False
            self._awake_until = max(self._awake_until, self.now + _ALERT * 3 // 4)
            self._back_off(4)
        elif result.sensed < 0:
            yield from self._call(ready, channel, span[1])
        else:
            self._back_off(2)
            if channel in (DRONE_CHANNEL, channel_of(self._mote)):
                yield from self._hear_call(channel, _TONE_MAX)

    def _first_ready(self) -> Entry | None:
        """The first frame whose receivers should be polling."""
        are_awake = self.now < self._awake_until
        for entry in self.backlog.entries:
            if entry.kind is frames.TreeBeacon:
                is_expected = self._beacons > 1
            else:
                is_expected = entry.peer != NOBODY and frames.is_of_a_round(entry.kind)
            if are_awake or is_expected:
                return entry
        return None

    def _stay_alert(self) -> None:
        self._alert_until = max(self._alert_until, self.now + _ALERT)

    def _fast_period(self) -> int:
        is_opening = self._is_first_boot and self.now < self._booting_until
        return SLOW_PERIOD // (BOOT_POLLS if is_opening else FAST_POLLS)

    def _guard_to_all(self) -> float:
        return 2 * self.time.settled.error(self.now)

    def _guard(self, entry: Entry) -> float:
        """The motes of a round share its time. The others have only that of the last."""
        if entry.kind is frames.TreeBeacon:
            return self._guard_to_all() if self._beacons != 8 else SLOW_PERIOD
        if not frames.is_of_a_round(entry.kind):
            return self._guard_to_all()
        return 2 * self.time.latest.error(self.now) * (1 + entry.attempts // 2)

    def _span(self, period: int, phase: int, guard: float, earliest: int) -> tuple[int, int]:
        """When a call must begin and end, to cover the next of those polls."""
        guard = min(guard, self._fast_period() / 2)
        poll = self.time.next_tick(period, phase, earliest + LEAD + int(guard) + CONTENTION + 1)
        return int(poll - guard) - self._rng.randrange(CONTENTION), int(poll + guard) + SAMPLE_TICKS

    def _back_off(self, polls: int) -> None:
        """Two callers that cannot sense each other would meet at every poll, unless one lets some pass."""
        self._not_before = self.now + self._rng.randrange(polls) * self._fast_period()

    def _polls(self, channel: int, period: int, phase: int, purpose: str) -> Sampling:
        first = self.time.next_tick(period, phase, self.now)
        return Sampling((channel,), first, period / (1 + self.time.rate), purpose)

    def _sleep(self, until: int) -> Steps:
        now = self.now
        is_alert = now < self._alert_until
        if now < self._booting_until:
            purpose = "discovery"
        elif self._due_from <= now < self._due_until:
            purpose = "awaiting"
        else:
            purpose = "common polls" if is_alert else "standby"
        is_slow = purpose == "standby"
        polls = [self._polls(DRONE_CHANNEL, SLOW_PERIOD if is_slow else self._fast_period(), 0, purpose)]
        if self._is_in_round or is_alert:
            polls.append(
                self._polls(channel_of(self._mote), SLOW_PERIOD // OWN_POLLS, _OWN_PHASE, "own polls")
            )
        ends = self._due_from, self._due_until, self._booting_until, self._alert_until
        booked = self.appointments[0].begins - CLEAR if self.appointments else FOREVER
        for deadline in *ends, self._sweep_at, self._tell_time_at, booked:
            if now < deadline < until:
                until = deadline
        self.is_idle = True
        result = yield Sleep(tuple(polls), until)
        if result.is_late:
            self._lose_time()
        elif result.sensed == DRONE_CHANNEL and is_slow:
            self._stay_alert()
            yield from self._hear_call(DRONE_CHANNEL, _SWEEP_TONE)
        elif result.sensed >= 0:
            yield from self._hear_call(result.sensed, _TONE_MAX)

    # Calling

    def _call(self, first: Entry, channel: int, ends: int) -> Steps:
        peer = first.peer
        call, sent = self.call_for(peer)
        call.is_private &= not (first.kind is frames.Join and channel == DRONE_CHANNEL)
        if not frames.is_of_a_round(first.kind) or any(entry.kind is frames.TreeBeacon for entry in sent):
            call.stamp = 0
            call.trust = self._trust()
        if peer == NOBODY:
            purpose = "beacons" if first.kind is frames.TreeBeacon else "broadcasts"
            yield from self.strobe(call, channel, ends, _TONE_MAX, purpose)
            return
        yield from self.strobe(call, channel, ends, _TONE_MAX, "calling")
        if not (yield from self.lead(peer, sent, ANSWER_QUIET)):
            self._wants_waking |= first.attempts == _ATTEMPTS_BEFORE_WAKING
            self.note_failure(peer, _ATTEMPTS)
            self._back_off(1 + first.attempts)

    def _hear_call(self, channel: int, tone_max: int) -> Steps:
        sender, call = yield from self.hear_call(channel, tone_max)
        if not call:
            return
        if call.is_sweep:
            self._note_sweep(call)
        elif call.peer == self._mote:
            if channel == DRONE_CHANNEL:
                self._stay_alert()
            yield from self.wait_out(channel, call.wait, "listening")
            yield from self.answer(sender, call, False)
        else:
            for frame in call.inner:
                if call.peer == NOBODY or frames.kind_of(frame) is frames.Join:
                    self.deliver(sender, frame)

    # Keeping step

    def _trust(self) -> int:
        if self._is_lost:
            return _LOST
        return _SEALING if self.now - self._sealed_at < _UNSEALED_MAX else _UNPROVEN

    def note_stamp(self, sender: int, call: PollFrame) -> None:
        if call.is_sweep:
            return
        self._stamps.pop(sender, None)
        self._stamps[sender] = self.now, call.stamp
        if len(self._stamps) > _STAMPS_MAX:
            del self._stamps[next(iter(self._stamps))]
        if self._is_in_round or self.now >= self._booting_until:
            return
        if sender == self._reference:
            self.time.calibrate(self.now, self.time.offset(self.now, call.stamp))
        elif self.now < HELLOS and self._is_first_boot:
            self.time.blend(self.now, self.time.offset(self.now, call.stamp))

    def _lose_time(self) -> None:
        """The mote has booted or been paused, or its clock has jumped."""
        self.forget_appointments()
        self._is_lost = True
        self._sealed_at = -FOREVER
        self._sweep_at = self.now + self._rng.randrange(_SWEEP_SPREAD)
        self._sweep_gap = _SWEEP_SPREAD
        self._tell_time_at = FOREVER
        self._booting_until = min(self._booting_until, self.now + HELLOS)
        self._due_from = self._due_until = self._alert_until = self._awake_until = self._not_before = self.now

    def _plan_sweep(self) -> None:
        self._sweep_at = self.now + self._sweep_gap + self._rng.randrange(self._sweep_gap)
        self._sweep_gap = min(4 * self._sweep_gap, _SWEEP_GAP_MAX)

    def _sweep(self) -> Steps:
        result = yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "sweeps")
        if result.sensed >= 0 or (self._is_in_round and not self._is_lost):
            self._sweep_at = self.now + self._rng.randrange(_SWEEP_SPREAD)
            return
        self._plan_sweep()
        sweep = PollFrame(NOBODY, [])
        sweep.is_sweep = True
        sweep.stamp = 0
        sweep.trust = self._trust()
        yield from self.strobe(
            sweep, DRONE_CHANNEL, self.now + SLOW_PERIOD + SAMPLE_TICKS, _SWEEP_TONE, "sweeps"
        )
        ends = self.now + _SWEEP_ANSWERS
        while 0 < ends - self.now <= _SWEEP_ANSWERS:
            result = yield Listen(DRONE_CHANNEL, FOREVER, ends - self.now, "sweeps")
            told = open_poll_frame(self.mesh_key, result.sender, result.frame) if result.sender >= 0 else None
            if told and told.stamp >= 0 and not told.is_sweep and told.trust > self._trust():
                self.time.reset(self.now, self.time.offset(self.now, told.stamp))
                self._reference = result.sender
                self._sweep_gap = _UNSEALED_MAX
                self._plan_sweep()
                break
        if self._is_lost and self._reference == NOBODY:
            self.time.reset(self.now, 0.0)
        self._is_lost = False

    def _note_sweep(self, sweep: PollFrame) -> None:
        if self._trust() > sweep.trust:
            self._tell_time_at = self.now + sweep.wait + self._rng.randrange(_SWEEP_ANSWERS * 9 // 10)

    def _tell_time(self) -> Steps:
        """Whoever swept is listening without a break."""
        self._tell_time_at = FOREVER
        result = yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "sweeps")
        if result.sensed < 0:
            told = PollFrame(NOBODY, [])
            told.stamp = 0
            told.trust = self._trust()
            yield from self.strobe(told, DRONE_CHANNEL, self.now, _TONE_MAX, "sweeps")


def _is_common(entry: Entry) -> bool:
    """Whether it goes at a common poll. A first Join does, to tell all that its sender is in the round."""
    if entry.kind is frames.Join:
        return not entry.attempts
    return entry.peer == NOBODY or not frames.is_of_a_round(entry.kind)
