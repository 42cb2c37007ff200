"""The simulated CC2420 radios (benchmarks/radio.md), with collisions and a meter of energy.

A mote gives its radio one *order* at a time: to sleep, listen or send. Nothing else turns a radio on. A
sleeping radio listens in brief *samples*. Those are not events of the simulation. They are counted by
arithmetic, and one is looked at only if a neighbour is sending at that instant.
"""

import math
from collections.abc import Callable
from typing import Final

from frostline.formats.cc2420 import (
    BYTE_S,
    CHANNELS,
    DRONE_CALL_S,
    DRONE_CHANNEL,
    OVERHEAD_BYTES,
    PEEK_BYTES,
    SAMPLE_S,
    TICKS_PER_S,
    TURN_S,
    WAKE_S,
)
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link.orders import (
    FOREVER,
    LAP_SLOTS,
    LATE,
    NOTHING,
    WAKE_TICKS,
    Listen,
    Order,
    Result,
    Sampling,
    Send,
    Sleep,
    ticks,
)
from frostline.sim.channel import Channel, OutLinks, OversizedFrame, Tap
from frostline.sim.crystal import Crystal
from frostline.sim.event_queue import EventQueue, Priority
from frostline.sim.on_time_meter import OnTimeMeter

ROUNDING_S: Final = 1e-7  # two ways of reckoning one instant differ by less
_ROUNDING_TICKS: Final = 0.01
_PEEK_S: Final = (OVERHEAD_BYTES + PEEK_BYTES) * BYTE_S


class ImpossibleOrder(Exception):
    """A mote asked for what no radio can do. That is a bug in the mote, so the run stops."""


class Signal:
    """A frame or a tone on the air. `reached` lists the motes to which its links happened to carry it."""

    def __init__(
        self, sender: int, channel: int, start_s: float, end_s: float, frame: bytes | None, reached: list[int]
    ) -> None:
        self.sender = sender
        self.channel = channel
        self.start_s = start_s
        self.end_s = end_s
        self.frame = frame
        self.reached = reached


class Radio:
    """One mote's radio. At most one of `sleep`, `listen` and `send` is the order in force."""

    def __init__(self, mote: int, crystal: Crystal) -> None:
        self.mote = mote
        self.crystal = crystal
        self.interferers: list[Radio] = []  # all that have a link to it, however faint
        self.sleep: Sleep | None = None
        self.listen: Listen | None = None
        self.send: Send | None = None
        self.serial = 0  # of the order, so that the events of an earlier one are ignored
        self.is_on = False
        self.was_sending = False
        self.channel = 0
        self.ready_s = 0.0  # since when it has been able to do what it does, without a break
        self.metered_s = 0.0
        self.drone_heard_s = -math.inf  # the last instant at which it would have heard the drone
        # While it sleeps
        self.sampled_channels = 0  # a bitmap
        self.earliest_tick = 0  # of a sample, since waking takes time
        self.unmetered: list[int] = []  # by sampling, the number of a sample
        # While it listens
        self.has_sensed = False
        self.quiet_since_s = 0.0
        self.quiet_s = 0.0
        self.last_s = 0.0
        self.received_s = -math.inf  # the end of the last frame, since it takes in one at a time
        # While it sends
        self.signal: Signal | None = None
        self.links: OutLinks = []
        self.sent_until_s = [-math.inf] * CHANNELS

    def tick_at(self, true_s: float) -> int:
        return math.floor(self.crystal.clock_s(true_s) * TICKS_PER_S + _ROUNDING_TICKS)

    def true_s(self, tick: int, near_s: float) -> float:
        return self.crystal.true_s(tick / TICKS_PER_S, near_s)

    def tick_s(self, true_s: float) -> float:
        """The true length of one tick of this mote's crystal, in seconds.

        Orders are timed in these ticks, since one that was timed exactly would tell a mote its crystal's
        error.
        """
        return 1 / (TICKS_PER_S * self.crystal.rate(true_s))

    def has_listened_since(self, channel: int, start_s: float) -> bool:
        """Whether the radio has listened on `channel` since `start_s`, without a break or receiving any
        frame.
        """
        since_s = max(self.ready_s, self.received_s)
        return self.listen is not None and self.channel == channel and since_s <= start_s + ROUNDING_S


def check_channel(radio: Radio, channel: int) -> None:
    if not 0 <= channel < CHANNELS:
        raise ImpossibleOrder(f"mote {radio.mote} asked for channel {channel}")


def check_sampling(radio: Radio, sampling: Sampling) -> None:
    closest = sampling.period
    if slots := sampling.slots:
        if len(slots) != len(sampling.channels) or slots[0] < 0 or slots[-1] >= LAP_SLOTS:
            raise ImpossibleOrder(f"mote {radio.mote} asked for slots that do not fit a lap of its channels")
        apart = LAP_SLOTS + slots[0] - slots[-1]
        for place in range(1, len(slots)):
            apart = min(apart, slots[place] - slots[place - 1])
        closest *= apart * len(slots) / LAP_SLOTS
    if sampling.window_s < SAMPLE_S or closest < (WAKE_S + sampling.window_s) * TICKS_PER_S:
        raise ImpossibleOrder(f"mote {radio.mote} asked for samples that are too short or too close")
    for channel in sampling.channels:
        check_channel(radio, channel)


def _is_taken(order: Sleep, sampling: Sampling, began: int) -> bool:
    """Whether the sample that `began` at this tick is really taken.

    It is not if it overlaps one from a series that comes earlier in the order.
    """
    for earlier in order.samplings:
        if earlier is sampling:
            break
        number = earlier.number_from(began + 1 - ticks(earlier.window_s + WAKE_S))
        if earlier.tick_of(number) < began + ticks(sampling.window_s + WAKE_S):
            return False
    return True


class Air:
    """All the motes' radios and what passes between them. `tell` hands a mote the result of its order."""

    def __init__(
        self,
        links: list[OutLinks],
        crystals: list[Crystal],
        channel: Channel,
        queue: EventQueue,
        meter: OnTimeMeter,
        tap: Tap | None,
    ) -> None:
        self.radios = [Radio(mote, crystal) for mote, crystal in enumerate(crystals)]
        for sender, out in enumerate(links):
            for receiver, _ in out:
                self.radios[receiver].interferers.append(self.radios[sender])
        self.collisions = 0  # receptions lost to them
        self._channel = channel
        self._queue = queue
        self._meter = meter
        self._tap = tap

    def start(self, tell: Callable[[int, Result], None]) -> None:
        self._tell = tell

    def carry_out(self, mote: int, order: Order) -> None:
        radio = self.radios[mote]
        if radio.send:
            raise ImpossibleOrder(f"mote {mote} gave its radio an order while it was sending")
        self._end_order(radio)
        if isinstance(order, Sleep):
            self._sleep(radio, order)
        elif isinstance(order, Listen):
            self._listen(radio, order)
        elif isinstance(order, Send):
            self._send(radio, order)

    def switch_off(self, mote: int) -> None:
        """Switch off the radio of a mote that has stopped. Any transmission is cut short."""
        radio = self.radios[mote]
        if signal := radio.signal:
            signal.end_s = radio.sent_until_s[signal.channel] = self._queue.now_s
        self._end_order(radio)
        radio.is_on = False
        radio.drone_heard_s = -math.inf

    def skew(self, mote: int, jump_s: float) -> None:
        """Make a mote's clock jump by `jump_s`.

        If that is more than one period between samples, the radio's sleep ends and is reported as late, as it
        would be by real firmware.
        """
        radio = self.radios[mote]
        sleep = radio.sleep
        if sleep:
            self._end_order(radio)
        radio.crystal.skew_s += jump_s
        if not sleep:
            return
        if any(abs(jump_s) * TICKS_PER_S > sampling.period for sampling in sleep.samplings):
            self._finish(radio, LATE)
        else:
            self._sleep(radio, sleep)

    def heard_drone(self, mote: int) -> bool:
        """Whether the mote sampled or listened on the drone's channel during the call that ends now."""
        radio = self.radios[mote]
        self.read_meter(radio)
        return radio.drone_heard_s >= self._queue.now_s - DRONE_CALL_S

    def _end_order(self, radio: Radio) -> None:
        self.read_meter(radio)
        radio.sleep = radio.listen = radio.send = radio.signal = None
        radio.sampled_channels = 0
        radio.serial += 1

    def _finish(self, radio: Radio, result: Result) -> None:
        self._end_order(radio)
        serial = radio.serial
        self._report(radio, result)
        if radio.serial == serial:  # no order followed
            radio.is_on = False

    def _report(self, radio: Radio, result: Result) -> None:
        self._tell(radio.mote, result)

    def _prepare(self, radio: Radio, channel: int, is_sending: bool, purpose: str) -> None:
        """Wake the radio, or switch its channel or direction, if need be, and charge the time that this
        takes.
        """
        check_channel(radio, channel)
        radio.metered_s = now_s = self._queue.now_s
        if not radio.is_on:
            radio.metered_s = radio.ready_s = now_s + WAKE_S
            self._meter.charge(radio.mote, purpose, now_s, 0.0, 0.0, 1)
        elif channel != radio.channel or is_sending != radio.was_sending:
            radio.metered_s = radio.ready_s = max(now_s, radio.ready_s) + TURN_S
            self._meter.charge(radio.mote, purpose, now_s, 0.0, TURN_S, 0)
        elif radio.ready_s > now_s:
            radio.metered_s = radio.ready_s
        radio.is_on = True
        radio.channel = channel
        radio.was_sending = is_sending

    # Metering

    def read_meter(self, radio: Radio) -> None:
        """Charge the mote for all that its order has cost so far."""
        now_s = self._queue.now_s
        on_s = now_s - radio.metered_s
        if sleep := radio.sleep:
            self._meter_samples(radio, sleep)
        elif on_s > 0 and (listen := radio.listen):
            self._meter.listened(radio.mote, listen.purpose, now_s, on_s)
            radio.metered_s = now_s
            if listen.channel == DRONE_CHANNEL and now_s - radio.ready_s >= SAMPLE_S - ROUNDING_S:
                radio.drone_heard_s = now_s
        elif on_s > 0 and (send := radio.send):
            self._meter.charge(radio.mote, send.purpose, now_s, on_s, 0.0, 0, on_s)
            radio.metered_s = now_s

    def _meter_samples(self, radio: Radio, sleep: Sleep) -> None:
        """Charge the mote for the samples taken so far. Each is paid in full once the radio begins to wake
        for it.
        """
        now_s = self._queue.now_s
        tick = radio.tick_at(now_s)
        over_s = now_s - radio.metered_s
        radio.metered_s = now_s
        for place, sampling in enumerate(sleep.samplings):
            begun = sampling.number_from(tick + WAKE_TICKS)
            count = begun - radio.unmetered[place]
            if count > 0:
                radio.unmetered[place] = begun
                rx_s = count * sampling.window_s
                self._meter.charge(radio.mote, sampling.purpose, now_s, 0.0, rx_s, count, over_s)
            if DRONE_CHANNEL in sampling.channels:
                self._note_drone_sample(radio, sleep, sampling, tick)

    def _note_drone_sample(self, radio: Radio, sleep: Sleep, sampling: Sampling, tick: int) -> None:
        """Record when the radio last sampled the drone's channel, if that is recent enough to hear a call."""
        now_s = self._queue.now_s
        channels = sampling.channels
        earliest = max(radio.earliest_tick, tick - ticks(2 * DRONE_CALL_S + sampling.window_s))
        number = sampling.number_from(tick + 1) - 1
        while (began := sampling.tick_of(number)) >= earliest:
            if channels[number % len(channels)] == DRONE_CHANNEL and _is_taken(sleep, sampling, began):
                heard_s = min(radio.true_s(began, now_s) + sampling.window_s, now_s)
                radio.drone_heard_s = max(radio.drone_heard_s, heard_s)
                return
            number -= 1

    # Sleeping

    def _sleep(self, radio: Radio, order: Sleep) -> None:
        now_s = self._queue.now_s
        radio.sleep = order
        radio.is_on = False
        radio.metered_s = now_s
        radio.earliest_tick = earliest = radio.tick_at(now_s) + WAKE_TICKS
        radio.unmetered = [sampling.number_from(earliest) for sampling in order.samplings]
        for sampling in order.samplings:
            check_sampling(radio, sampling)
            for channel in sampling.channels:
                radio.sampled_channels |= 1 << channel
        if order.until < FOREVER:
            due_s = max(radio.true_s(order.until, now_s), now_s)
            self._queue.add(due_s, Priority.MOTE, self._end_sleep, radio, radio.serial)
        for other in radio.interferers:
            signal = other.signal
            if signal and radio.sampled_channels >> signal.channel & 1 and radio.mote in signal.reached:
                self._await_sample(radio, order, signal)

    def _end_sleep(self, radio: Radio, serial: int) -> None:
        if radio.serial == serial:
            self._finish(radio, NOTHING)

    def _await_sample(self, radio: Radio, order: Sleep, signal: Signal) -> None:
        """Find the first sample of each of this radio's series that `signal` overlaps, and schedule a look at
        it.
        """
        now_s = self._queue.now_s
        tick = radio.tick_at(now_s)
        last = tick + int((signal.end_s - now_s) * TICKS_PER_S * 1.001) + 2
        for sampling in order.samplings:
            channels = sampling.channels
            number = sampling.number_from(
                max(tick - int(sampling.window_s * TICKS_PER_S), radio.earliest_tick)
            )
            while (began := sampling.tick_of(number)) <= last:
                if channels[number % len(channels)] == signal.channel and _is_taken(order, sampling, began):
                    start_s = radio.true_s(began, now_s)
                    end_s = start_s + sampling.window_s
                    if start_s < signal.end_s and end_s > now_s:
                        at_s = min(end_s, max(start_s, now_s) + SAMPLE_S)
                        self._queue.add(
                            at_s, Priority.MOTE, self._sense, radio, radio.serial, signal, sampling, start_s
                        )
                        break
                number += 1

    def _sense(self, radio: Radio, serial: int, signal: Signal, sampling: Sampling, start_s: float) -> None:
        if radio.serial != serial or signal.end_s <= start_s:
            return
        now_s = self._queue.now_s
        self.read_meter(radio)
        unused_s = start_s + sampling.window_s - now_s
        self._meter.charge(radio.mote, sampling.purpose, now_s, 0.0, -unused_s, 0)
        radio.is_on = True
        radio.was_sending = False
        radio.channel = signal.channel
        radio.ready_s = start_s
        self._finish(radio, Result(signal.channel))

    # Listening

    def _listen(self, radio: Radio, order: Listen) -> None:
        self._prepare(radio, order.channel, False, order.purpose)
        radio.listen = order
        radio.has_sensed = False
        radio.quiet_since_s = radio.metered_s
        tick_s = radio.tick_s(radio.metered_s)
        radio.quiet_s = order.quiet * tick_s
        radio.last_s = radio.metered_s + order.most * tick_s
        for other in radio.interferers:
            signal = other.signal
            if signal and signal.channel == order.channel and radio.mote in signal.reached:
                self._notice(radio, order, signal)
        if min(order.quiet, order.most) < FOREVER:
            self._queue.add(self._due_s(radio), Priority.MOTE, self._end_listen, radio, radio.serial)

    def _due_s(self, radio: Radio) -> float:
        """When the radio's present listening is to end. It lasts at least one sample, which it takes to sense
        anything.
        """
        due_s = min(radio.quiet_since_s + radio.quiet_s, radio.last_s)
        return max(due_s, radio.ready_s + SAMPLE_S, self._queue.now_s)

    def _notice(self, radio: Radio, order: Listen, signal: Signal) -> None:
        if signal.end_s <= max(radio.ready_s, self._queue.now_s):
            return
        radio.has_sensed = True
        radio.quiet_since_s = max(radio.quiet_since_s, signal.end_s)
        if order.peek and signal.frame and self._queue.now_s < signal.start_s + _PEEK_S < signal.end_s:
            self._queue.add(signal.start_s + _PEEK_S, Priority.MOTE, self._peek, radio, radio.serial, signal)

    def _end_listen(self, radio: Radio, serial: int) -> None:
        order = radio.listen
        if radio.serial != serial or not order:
            return
        due_s = self._due_s(radio)
        if due_s > self._queue.now_s:
            self._queue.add(due_s, Priority.MOTE, self._end_listen, radio, serial)
        else:
            self._finish(radio, Result(order.channel) if radio.has_sensed else NOTHING)

    def _peek(self, radio: Radio, serial: int, signal: Signal) -> None:
        is_cut_short = signal.end_s < self._queue.now_s
        if radio.serial == serial and signal.frame and not is_cut_short and self._is_arriving(radio, signal):
            self._finish(radio, Result(signal.channel, signal.sender, signal.frame[:PEEK_BYTES], True))

    def _is_arriving(self, radio: Radio, signal: Signal) -> bool:
        """Whether the radio has listened to all of the signal so far, and nobody else has sent meanwhile."""
        has_listened = radio.has_listened_since(signal.channel, signal.start_s)
        return has_listened and not self._collides(radio, signal.sender, signal.channel, signal.start_s)

    def _collides(self, radio: Radio, sender: int, channel: int, start_s: float) -> bool:
        for other in radio.interferers:
            overlaps = other.sent_until_s[channel] > start_s + ROUNDING_S
            if overlaps and other.mote != sender and any(to == radio.mote for to, _ in other.links):
                self.collisions += 1
                return True
        return False

    # Sending

    def _send(self, radio: Radio, order: Send) -> None:
        for frame in order.frames:
            if len(frame) > FRAME_BYTES:
                raise OversizedFrame(radio.mote, len(frame))
        self._prepare(radio, order.channel, True, order.purpose)
        radio.send = order
        place = -1 if order.tone > 0 else 0
        self._queue.add(radio.metered_s, Priority.MOTE, self._send_next, radio, radio.serial, place)

    def _send_next(self, radio: Radio, serial: int, place: int) -> None:
        """End the signal that this radio has on the air, and begin its next frame, which has the index
        `place`.

        A tone before the frames has the index -1.
        """
        order = radio.send
        if radio.serial != serial or not order:
            return
        ended = radio.signal
        radio.signal = None
        if ended and ended.frame is not None:
            self._deliver(ended, ended.frame)
        if place == len(order.frames):
            self._finish(radio, NOTHING)
            return
        now_s = self._queue.now_s
        frame = order.frames[place] if place >= 0 else None
        end_s = now_s + (
            order.tone * radio.tick_s(now_s) if frame is None else (len(frame) + OVERHEAD_BYTES) * BYTE_S
        )
        radio.links = links = self._channel.links(radio.mote, now_s)
        reached = self._draw(radio.mote, links, order.channel)
        radio.signal = signal = Signal(radio.mote, order.channel, now_s, end_s, frame, reached)
        radio.sent_until_s[order.channel] = end_s
        if frame is not None:
            self._meter.sent(radio.mote, order.purpose, frame, now_s)
        for mote in signal.reached:
            other = self.radios[mote]
            if other.sampled_channels >> order.channel & 1 and other.sleep:
                self._await_sample(other, other.sleep, signal)
            elif other.listen and other.channel == order.channel:
                self._notice(other, other.listen, signal)
        self._queue.add(end_s, Priority.MOTE, self._send_next, radio, serial, place + 1)

    def _draw(self, sender: int, links: OutLinks, channel: int) -> list[int]:
        return self._channel.draw(links)

    def _deliver(self, signal: Signal, frame: bytes) -> None:
        now_s = self._queue.now_s
        receivers = [mote for mote in signal.reached if self._is_arriving(self.radios[mote], signal)]
        for delay_s in self._channel.duplicate_delays_s(signal.sender):
            self._queue.add(now_s + delay_s, Priority.MOTE, self._echo, signal, frame)
        if self._tap:
            self._tap(now_s, signal.sender, frame, receivers)
        self._hand_over(signal, frame, receivers)

    def _echo(self, signal: Signal, frame: bytes) -> None:
        """Deliver a delayed repeat of `frame`, for the fault `echo`.

        It reaches only radios that are listening, and collides with nothing.
        """
        now_s = self._queue.now_s
        began_s = now_s - (signal.end_s - signal.start_s)
        reached = self._draw(signal.sender, self._channel.links(signal.sender, now_s), signal.channel)
        receivers = [
            mote for mote in reached if self.radios[mote].has_listened_since(signal.channel, began_s)
        ]
        self._hand_over(signal, frame, receivers)

    def _hand_over(self, signal: Signal, frame: bytes, receivers: list[int]) -> None:
        for mote in receivers:
            self.read_meter(self.radios[mote])
        self._meter.received(receivers, frame, self._queue.now_s)
        result = Result(signal.channel, signal.sender, frame)
        for mote in receivers:
            radio = self.radios[mote]
            radio.received_s = self._queue.now_s
            self._finish(radio, result)
