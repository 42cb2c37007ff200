"""The simulated radios as they carry out timed orders (mote/link/timed_orders.py), on the cc2420 or the
board.

A *timed order* has the radio take brief listens (*samples*), and then do one *action*, which is to send or
receive at a given tick. It ends with an *outcome*.

As in air.py, samples are counted by arithmetic, and one is looked at only if a neighbour is sending then. A
sequence of wake-up frames is one `Emission`, whose frames are looked at only while a neighbour listens. An
action's ticks are turned into true time as it begins, so no jump of the clock can lengthen it.
"""

import math
from typing import Final

from frostline.formats.board import Board
from frostline.formats.cc2420 import (
    DRONE_CALL_S,
    DRONE_CHANNEL,
    PEEK_BYTES,
    SAMPLE_S,
    TICKS_PER_S,
    TURN_S,
    WAKE_S,
    air_s,
)
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link.orders import (
    FOREVER,
    LATE,
    SAMPLE_TICKS,
    TURN_TICKS,
    WAKE_TICKS,
    Order,
    Sampling,
    ticks,
)
from frostline.mote.link.timed_orders import (
    ACK_BYTES_MAX,
    ANYONE,
    HOP_TICKS,
    WAKE_UP_TICKS,
    WOKEN_QUIET_TICKS,
    Action,
    Heard,
    Outcome,
    Receive,
    TimedOrder,
    Transmit,
)
from frostline.sim.air import ROUNDING_S, ImpossibleOrder, Radio
from frostline.sim.board_air import BoardAir
from frostline.sim.channel import Channel, OutLinks, Tap
from frostline.sim.crystal import Crystal
from frostline.sim.event_queue import EventQueue, Priority
from frostline.sim.on_time_meter import OnTimeMeter
from frostline.sim.timed_radio import (
    ASSESSING,
    AWAITING_ACK,
    OFF,
    RECEIVING,
    SAMPLING,
    SENDING,
    WOKEN,
    CopiedOrder,
    Emission,
    TimedRadio,
    checked_copy,
)

_ADDRESS_S: Final = air_s(PEEK_BYTES)  # a frame for another is given up no sooner than on the plain cc2420
_WOKEN_QUIET_S: Final = WOKEN_QUIET_TICKS / TICKS_PER_S
_WOKEN_S_MAX: Final = 2 * (air_s(FRAME_BYTES) + TURN_S)
_ACK_WAIT_S: Final = air_s(ACK_BYTES_MAX) + 1 / TICKS_PER_S
_WOKEN: Final = "woken"
_WAKING: Final = "waking"  # wake-up frames for one mote. Those for anyone are a search's own cost


def _first_tick(action: Action) -> int:
    """The tick at which `action` first sends or listens, not counting its check for a clear channel."""
    if isinstance(action, Transmit) and action.wake_ups:
        return action.at - action.lead * WAKE_UP_TICKS
    return action.at


def _assesses(action: Action) -> bool:
    return isinstance(action, Transmit) and action.assess


def _are_alike(one: Sampling, other: Sampling) -> bool:
    return (
        one.first == other.first
        and one.period == other.period
        and one.channels == other.channels
        and one.slots == other.slots
        and one.window_s == other.window_s
        and one.purpose == other.purpose
    )


class TimedAir(BoardAir):
    """The simulated radios, extended to carry out timed orders.

    Immediate orders are left to the base classes. `board` is None on the cc2420.
    """

    def __init__(
        self,
        links: list[OutLinks],
        crystals: list[Crystal],
        channel: Channel,
        queue: EventQueue,
        meter: OnTimeMeter,
        tap: Tap | None,
        board: Board | None,
        seed: int,
    ) -> None:
        super().__init__(links, crystals, channel, queue, meter, tap, board, seed)
        self.timed = [TimedRadio(radio) for radio in self.radios]
        for sender, out in enumerate(links):
            for receiver, _ in out:
                self.timed[sender].hearers.append(self.timed[receiver])
                self.timed[receiver].interferers.append(self.timed[sender])
        for timed in self.timed:
            timed.samples_to_noise = self._draw_samples_to_noise()

    # Orders and outcomes

    def carry_out(self, mote: int, order: Order) -> None:
        """Give `order` to the mote's radio.

        The radio keeps a copy, so that the mote cannot change an order later and bypass the processor's
        delay.
        """
        if isinstance(order, TimedOrder):
            order = checked_copy(self.radios[mote], order)
        super().carry_out(mote, order)

    def _is_busy(self, mote: int) -> bool:
        """Whether the radio is in the middle of an action, so that a new order must wait.

        The radio takes the order afterwards, unless the old one has ended with an outcome by then, which
        cancels it.
        """
        timed = self.timed[mote]
        return timed.order is not None and timed.state != SAMPLING

    def _take(self, mote: int, order: Order) -> None:
        timed = self.timed[mote]
        radio = timed.radio
        if not isinstance(order, CopiedOrder):
            self._drop_order(timed)
            super()._take(mote, order)
            return
        if not timed.order:
            if radio.send:
                raise ImpossibleOrder(f"mote {mote} gave its radio an order while it was sending")
            self._end_wait(radio)
            self._end_order(radio)
            radio.is_on = False
        if self._meter.boards:
            action = order.action
            allows_ack = order.ack is not None or (isinstance(action, Receive) and action.ack is not None)
            self._meter.boards[mote].took_order(self._queue.now_s, allows_ack)
        timed.order = order
        old, new = timed.sampling, order.sampling
        if old and new and _are_alike(old, new) and self._samples_begun(timed, old) <= timed.end_sample:
            self._plan(timed, order)  # so that a sample which is under way is not lost
        else:
            self._sample(timed, order)

    def _end(self, timed: TimedRadio, was_missed: bool = False, was_busy: bool = False) -> None:
        order = timed.order
        assert order
        if timed.has_acted and order.action and order.action.hops > 0 and self._hop(timed, order.action):
            return
        outcome = Outcome(order.original)
        outcome.has_acted = timed.has_acted
        outcome.was_missed = was_missed
        outcome.was_busy = was_busy
        outcome.heard = timed.heard
        self._drop_order(timed)
        outcome.frames_sent = timed.frames_sent
        outcome.on_s = timed.on_s
        outcome.celsius = timed.radio.crystal.celsius(self._queue.now_s)
        timed.frames_sent = 0
        timed.on_s = 0.0
        self._report(timed.radio, outcome)

    def _hop(self, timed: TimedRadio, action: Action) -> bool:
        """Move the radio's action on to its next channel, for a repeat. Return whether that can begin in
        time.
        """
        action.at, action.channel, action.hops = action.at + HOP_TICKS, action.channel + 1, action.hops - 1
        if isinstance(action, Receive):
            action.give_up, action.until = action.give_up + HOP_TICKS, action.until + HOP_TICKS
        due_s = self._wake_s(timed, action)
        if not 0 <= due_s - self._queue.now_s < HOP_TICKS / TICKS_PER_S:
            return False
        self._enter(timed, OFF)
        self._queue.add(due_s, Priority.MOTE, self._end_samples, timed, timed.serial, timed.plan, False)
        return True

    def _drop_order(self, timed: TimedRadio) -> None:
        """Abandon the radio's order and switch it off. Any transmission is cut short."""
        if not timed.order:
            return
        if emission := timed.emission:
            emission.end_s = min(emission.end_s, self._queue.now_s)
            timed.radio.sent_until_s[emission.channel] = emission.end_s
        self._enter(timed, OFF)
        timed.order = None
        timed.has_acted = False
        timed.heard = []

    def _enter(self, timed: TimedRadio, state: int) -> None:
        self._charge_so_far(timed)
        timed.state = state
        timed.serial += 1
        timed.metered_s = self._queue.now_s
        timed.sampling = timed.emission = None

    # Faults

    def boot(self, mote: int) -> None:
        """Reset the radio's counts when its mote boots, so that nothing of an earlier boot is reported."""
        timed = self.timed[mote]
        timed.frames_sent = 0
        timed.on_s = 0.0

    def switch_off(self, mote: int) -> None:
        self._drop_order(self.timed[mote])
        super().switch_off(mote)

    def skew(self, mote: int, jump_s: float) -> None:
        """Make a mote's clock jump by `jump_s`. A jump of more than one sampling period ends its order."""
        timed = self.timed[mote]
        order = timed.order or self.processors[mote].next_order
        if not isinstance(order, TimedOrder):
            super().skew(mote, jump_s)
            return
        period_s = order.sampling.period / TICKS_PER_S if order.sampling else DRONE_CALL_S
        was_sampling = timed.state == SAMPLING
        if was_sampling:
            self._enter(timed, OFF)
        timed.radio.crystal.skew_s += jump_s
        is_between_hops = timed.state == OFF and timed.has_acted and isinstance(order.action, Receive)
        if abs(jump_s) > period_s or is_between_hops:
            self._drop_order(timed)
            self._report(timed.radio, LATE)
        elif was_sampling:
            self._sample(timed, order)

    # Metering

    def read_meter(self, radio: Radio) -> None:
        super().read_meter(radio)
        self._charge_so_far(self.timed[radio.mote])

    def _charge(
        self, timed: TimedRadio, purpose: str, tx_s: float, rx_s: float, wakes: int, over_s: float = 0.0
    ) -> None:
        timed.on_s += tx_s + rx_s
        self._meter.charge(timed.mote, purpose, self._queue.now_s, tx_s, rx_s, wakes, over_s)

    def _charge_so_far(self, timed: TimedRadio) -> None:
        """Charge the radio's energy up to now.

        A radio that is on and not sending pays for listening, even between two frames of its own.
        """
        now_s = self._queue.now_s
        over_s = now_s - timed.metered_s
        if timed.state == OFF or over_s <= 0:
            return
        if sampling := timed.sampling:
            self._charge_samples(timed, sampling, over_s)
        elif timed.state == SENDING:
            tx_s = self._count_sending(timed, timed.emission) if timed.emission else 0.0
            self._charge(timed, timed.purpose, tx_s, max(over_s - tx_s, 0.0), 0, over_s)
        elif timed.state >= WOKEN:
            timed.on_s += over_s
            self._meter.listened(timed.mote, timed.purpose, now_s, over_s)
            if timed.channel == DRONE_CHANNEL and now_s - timed.ready_s >= SAMPLE_S - ROUNDING_S:
                timed.radio.drone_heard_s = now_s
        timed.metered_s = now_s

    def _count_sending(self, timed: TimedRadio, emission: Emission) -> float:
        """Return the seconds that `emission` has been on the air since the last charge, and count its frames.

        A wake-up frame counts once it has begun.
        """
        now_s = self._queue.now_s
        if emission.frame is None and self._meter.boards:
            first = emission.begun_by(timed.metered_s)
            if count := emission.begun_by(now_s) - first:
                self._meter.boards[timed.mote].sent_wake_ups(
                    emission.start_of(first), count, emission.period_s
                )
        return emission.air_s_by(now_s) - emission.air_s_by(timed.metered_s)

    def _samples_begun(self, timed: TimedRadio, sampling: Sampling) -> int:
        """The number of the first sample for which the radio has not yet begun to wake."""
        return sampling.number_from(timed.radio.tick_at(self._queue.now_s) + WAKE_TICKS)

    def _charge_samples(self, timed: TimedRadio, sampling: Sampling, over_s: float) -> None:
        """Charge the mote for the samples taken so far. Each is paid in full once the radio begins to wake
        for it.
        """
        now_s = self._queue.now_s
        radio = timed.radio
        tick = radio.tick_at(now_s)
        count = min(sampling.number_from(tick + WAKE_TICKS), timed.end_sample) - timed.unmetered
        if count > 0:
            timed.unmetered += count
            timed.samples_to_noise -= count
            self._charge(timed, sampling.purpose, 0.0, count * sampling.window_s, count, over_s)
        channels = sampling.channels
        last = min(sampling.number_from(tick + 1), timed.end_sample) - 1
        for number in range(last, max(last - len(channels), timed.first_sample - 1), -1):
            if channels[number % len(channels)] == DRONE_CHANNEL:
                heard_s = min(radio.true_s(sampling.tick_of(number), now_s) + sampling.window_s, now_s)
                radio.drone_heard_s = max(radio.drone_heard_s, heard_s)
                return

    # Sampling

    def _sample(self, timed: TimedRadio, order: TimedOrder) -> None:
        self._enter(timed, SAMPLING)
        timed.sampling = sampling = order.sampling
        if sampling:
            timed.first_sample = timed.unmetered = self._samples_begun(timed, sampling)
            timed.next_sample = timed.first_sample
            timed.next_sample_s = -math.inf
            if timed.samples_to_noise < 0:
                timed.samples_to_noise = self._draw_samples_to_noise()
            for other in timed.interferers:
                if other.emission:
                    self._watch_samples(timed, sampling, other.emission, timed.first_sample)
        self._plan(timed, order)

    def _plan(self, timed: TimedRadio, order: TimedOrder) -> None:
        """Schedule the end of the order's samples, and any sample among them that noise will wake the radio
        at.
        """
        now_s = self._queue.now_s
        timed.plan += 1
        if action := order.action:
            end = _first_tick(action) - WAKE_TICKS - (SAMPLE_TICKS + TURN_TICKS if _assesses(action) else 0)
            due_s = self._wake_s(timed, action)
        else:
            end = order.until
            due_s = timed.radio.true_s(end, now_s) if end < FOREVER else math.inf
        if due_s < math.inf:
            is_past = due_s < now_s - ROUNDING_S
            self._queue.add(
                max(due_s, now_s), Priority.MOTE, self._end_samples, timed, timed.serial, timed.plan, is_past
            )
        if sampling := timed.sampling:
            timed.end_sample = sampling.number_from(end - ticks(sampling.window_s) + 1)
            noisy = timed.unmetered + timed.samples_to_noise
            if self._noise and timed.first_sample <= noisy < timed.end_sample:
                start_s = timed.radio.true_s(sampling.tick_of(noisy), now_s)
                at_s = max(start_s + SAMPLE_S, now_s)
                self._queue.add(at_s, Priority.MOTE, self._sense_noise, timed, timed.serial, noisy, start_s)

    def _wake_s(self, timed: TimedRadio, action: Action) -> float:
        ahead_s = WAKE_S + (SAMPLE_S + TURN_S if _assesses(action) else 0.0)
        return timed.radio.true_s(_first_tick(action), self._queue.now_s) - ahead_s

    def _end_samples(self, timed: TimedRadio, serial: int, plan: int, is_past: bool) -> None:
        order = timed.order
        if timed.serial != serial or timed.plan != plan or not order:
            return
        action = order.action
        if not action or is_past:
            self._end(timed, was_missed=action is not None)
            return
        timed.has_acted = True
        if isinstance(action, Receive):
            self._receive(timed, action)
        elif isinstance(action, Transmit):
            self._transmit(timed, action)

    def _sense_noise(self, timed: TimedRadio, serial: int, number: int, start_s: float) -> None:
        sampling = timed.sampling
        if timed.serial == serial and sampling and number < timed.end_sample:
            self._wake(timed, sampling, number, start_s, self._queue.now_s)

    def _watch_samples(self, timed: TimedRadio, sampling: Sampling, emission: Emission, number: int) -> None:
        """Find the first sample, from this `number` on, that `emission` overlaps, and schedule a
        look at it.
        """
        now_s = self._queue.now_s
        radio = timed.radio
        if timed.next_sample_s + sampling.window_s <= now_s:
            open_since = radio.tick_at(now_s) - int(sampling.window_s * TICKS_PER_S)
            timed.next_sample = max(sampling.number_from(open_since), timed.first_sample)
            timed.next_sample_s = radio.true_s(sampling.tick_of(timed.next_sample), now_s)
        if emission.end_s <= timed.next_sample_s:
            return
        channels = sampling.channels
        number = max(number, timed.next_sample)
        while (start_s := radio.true_s(sampling.tick_of(number), now_s)) < emission.end_s:
            end_s = start_s + sampling.window_s
            if channels[number % len(channels)] == emission.channel and end_s > now_s + ROUNDING_S:
                at_s = min(end_s, max(start_s, now_s) + SAMPLE_S)
                self._queue.add(
                    at_s, Priority.MOTE, self._sense_in, timed, timed.serial, emission, number, start_s
                )
                return
            number += 1

    def _sense_in(
        self, timed: TimedRadio, serial: int, emission: Emission, number: int, start_s: float
    ) -> None:
        """Decide whether sample `number`, which has listened since `start_s`, senses `emission`, and wake if
        so.
        """
        sampling = timed.sampling
        if timed.serial != serial or not sampling:
            return
        now_s = self._queue.now_s
        place = emission.number_at(max(start_s, now_s - SAMPLE_S))
        while (
            number < timed.end_sample and emission.start_of(place) < min(now_s, emission.end_s) - ROUNDING_S
        ):
            if emission.end_s > start_s and self._reaches(emission, place, timed):
                self._wake(timed, sampling, number, start_s, emission.start_of(place) + emission.frame_s)
                return
            place += 1
        if emission.end_s > now_s:
            self._watch_samples(timed, sampling, emission, number)

    def _wake(
        self, timed: TimedRadio, sampling: Sampling, number: int, start_s: float, busy_to_s: float
    ) -> None:
        now_s = self._queue.now_s
        self._enter(timed, WOKEN)
        self._charge(timed, sampling.purpose, 0.0, now_s - start_s - sampling.window_s, 0)
        timed.purpose = _WOKEN
        timed.channel = sampling.channels[number % len(sampling.channels)]
        timed.quiet_since_s = busy_to_s
        self._listen_from(timed, max(start_s, now_s - SAMPLE_S), math.inf, now_s + _WOKEN_S_MAX)

    def _sleep_again(self, timed: TimedRadio) -> None:
        """Go back to sampling, since the signal that woke the radio was not for it."""
        order = timed.order
        assert order
        if order.tells_busy:
            self._end_reception(timed, was_busy=True)
            return
        self._sample(timed, order)
        if waiting := self.processors[timed.mote].next_order:
            self._hand_on(timed.mote, waiting)

    # Listening

    def _receive(self, timed: TimedRadio, action: Receive) -> None:
        now_s = self._queue.now_s
        self._power_up(timed, RECEIVING, action.purpose, action.channel)
        radio = timed.radio
        last_s = radio.true_s(action.until, now_s) if action.until < FOREVER else math.inf
        give_up_s = radio.true_s(action.give_up, now_s) if action.give_up < action.until else last_s
        self._listen_from(timed, now_s + WAKE_S, last_s if self._is_noisy() else give_up_s, last_s)

    def _power_up(self, timed: TimedRadio, state: int, purpose: str, channel: int) -> None:
        self._enter(timed, state)
        self._charge(timed, purpose, 0.0, 0.0, 1)
        timed.purpose = purpose
        timed.channel = channel
        timed.metered_s += WAKE_S

    def _listen_from(self, timed: TimedRadio, ready_s: float, give_up_s: float, last_s: float) -> None:
        """Start listening at `ready_s`, for at least one sample, which it takes to sense anything."""
        timed.ready_s = ready_s
        timed.has_sensed = False
        timed.give_up_s = max(give_up_s, ready_s + SAMPLE_S)
        timed.last_s = max(last_s, ready_s + SAMPLE_S)
        for other in timed.interferers:
            emission = other.emission
            if emission and emission.channel == timed.channel:
                self._follow(timed, timed.serial, emission, emission.number_at(ready_s))
        self._listen_on(timed)

    def _listening_ends_s(self, timed: TimedRadio) -> float:
        if timed.state == WOKEN:
            return min(timed.quiet_since_s + _WOKEN_QUIET_S, timed.last_s)
        return timed.last_s if timed.has_sensed else timed.give_up_s

    def _listen_on(self, timed: TimedRadio) -> None:
        due_s = max(self._listening_ends_s(timed), self._queue.now_s)
        if due_s < math.inf:
            self._queue.add(due_s, Priority.MOTE, self._end_listening, timed, timed.serial)

    def _end_listening(self, timed: TimedRadio, serial: int) -> None:
        if timed.serial != serial:
            return
        if self._listening_ends_s(timed) > self._queue.now_s:
            self._listen_on(timed)
        elif timed.state == WOKEN:
            self._sleep_again(timed)
        elif timed.state != ASSESSING:
            self._end(timed)
        elif timed.has_sensed or self._is_noisy():
            self._end(timed, was_busy=True)
        else:
            self._enter(timed, SENDING)
            self._queue.add(self._queue.now_s + TURN_S, Priority.MOTE, self._send_first, timed, timed.serial)

    def _follow(self, timed: TimedRadio, serial: int, emission: Emission, number: int) -> None:
        """Present each frame of `emission`, from `number` on, to a listening radio as that frame begins."""
        now_s = self._queue.now_s
        while timed.serial == serial and (start_s := emission.start_of(number)) < emission.end_s - ROUNDING_S:
            if start_s > now_s + ROUNDING_S:
                self._queue.add(start_s, Priority.MOTE, self._follow, timed, serial, emission, number)
                return
            end_s = start_s + emission.frame_s
            if end_s > timed.ready_s + ROUNDING_S and self._reaches(emission, number, timed):
                timed.has_sensed = True
                timed.quiet_since_s = max(timed.quiet_since_s, end_s)
                if timed.ready_s <= start_s + ROUNDING_S:
                    self._take_in(timed, emission, number)
            if timed.has_sensed and timed.state != WOKEN:
                return  # no other state has a use for wake-up frames
            number += 1

    def _take_in(self, timed: TimedRadio, emission: Emission, number: int) -> None:
        is_wanted = self._wants(timed, emission)
        if is_wanted and emission.frame is not None:
            emission.takers.append((timed, timed.serial))
        elif timed.state == WOKEN:
            read_s = emission.start_of(number) + min(emission.frame_s, _ADDRESS_S)
            self._queue.add(read_s, Priority.MOTE, self._read_address, timed, timed.serial, emission, number)

    def _wants(self, timed: TimedRadio, emission: Emission) -> bool:
        if emission.to not in (timed.mote, ANYONE) or emission.is_ack != (timed.state == AWAITING_ACK):
            return False
        if timed.state == WOKEN:
            return True
        action = timed.order.action if timed.order else None
        if isinstance(action, Receive):
            return emission.frame is not None and action.sender in (emission.sender, ANYONE)
        return emission.is_ack and isinstance(action, Transmit) and action.to == emission.sender

    def _read_address(self, timed: TimedRadio, serial: int, emission: Emission, number: int) -> None:
        """Act on a frame whose address has been heard: go back to sleep if it is for another mote.

        A wake-up frame has come whole by then, so one for this mote ends the order.
        """
        now_s = self._queue.now_s
        start_s = emission.start_of(number)
        is_cut_short = emission.end_s < now_s - ROUNDING_S
        if (
            timed.serial != serial
            or is_cut_short
            or self._collides(timed.radio, emission.sender, timed.channel, start_s)
        ):
            return
        if not self._wants(timed, emission):
            self._sleep_again(timed)
            return
        self._charge_so_far(timed)
        self._meter.received_wake_up(timed.mote, now_s)
        tick = timed.radio.tick_at(start_s)
        rendezvous = tick + (emission.lead - number) * WAKE_UP_TICKS
        timed.heard.append(Heard(emission.sender, emission.to, b"", tick, rendezvous))
        self._end_reception(timed)

    def _end_reception(self, timed: TimedRadio, was_busy: bool = False) -> None:
        action = timed.order.action if timed.order and not timed.has_acted else None
        self._end(
            timed,
            was_missed=action is not None and self._wake_s(timed, action) < self._queue.now_s,
            was_busy=was_busy,
        )

    def _reaches(self, emission: Emission, number: int, listener: TimedRadio) -> bool:
        key = number * len(self.timed) + listener.mote
        reaches = emission.reached.get(key)
        if reaches is None:
            sender = self.radios[emission.sender]
            if emission.count > 1:  # a fault may begin or end during a long sequence
                sender.links = self._channel.links(sender.mote, self._queue.now_s)
            reaches = False
            for receiver, delivery in sender.links:
                if receiver == listener.mote:
                    at_s = emission.start_of(number)
                    reaches = self._draws.passes(sender.mote, receiver, delivery, emission.channel, at_s)
                    break
            emission.reached[key] = reaches
        return reaches

    def _arrive(self, emission: Emission, frame: bytes, receivers: list[TimedRadio]) -> None:
        now_s = self._queue.now_s
        for timed in receivers:
            self._charge_so_far(timed)
        self._meter.received([timed.mote for timed in receivers], frame, now_s)
        for timed in receivers:
            order = timed.order
            assert order
            timed.received_s = now_s
            tick = timed.radio.tick_at(now_s - emission.frame_s)
            timed.heard.append(Heard(emission.sender, emission.to, frame, tick))
            action = order.action if timed.state == RECEIVING else None
            ack = action.ack if isinstance(action, Receive) else order.ack
            if ack is not None and emission.wants_ack and emission.to == timed.mote:
                self._enter(timed, SENDING)
                self._queue.add(
                    now_s + TURN_S, Priority.MOTE, self._send_ack, timed, timed.serial, emission.sender, ack
                )
            elif not isinstance(action, Receive) or len(timed.heard) >= action.count:
                self._end_reception(timed)

    def _echo_emission(self, emission: Emission, frame: bytes) -> None:
        """Deliver a delayed repeat of `frame`, for the fault `echo`.

        It reaches only radios that are listening, and collides with nothing.
        """
        now_s = self._queue.now_s
        began_s = now_s - emission.frame_s
        receivers = []
        for mote, delivery in self._channel.links(emission.sender, now_s):
            timed = self.timed[mote]
            if (
                timed.state >= WOKEN
                and timed.channel == emission.channel
                and max(timed.ready_s, timed.received_s) <= began_s + ROUNDING_S
                and self._wants(timed, emission)
                and self._draws.passes(emission.sender, mote, delivery, emission.channel, began_s)
            ):
                receivers.append(timed)
        self._arrive(emission, frame, receivers)

    # Sending

    def _transmit(self, timed: TimedRadio, action: Transmit) -> None:
        now_s = self._queue.now_s
        timed.frames_at_s = timed.radio.true_s(action.at, now_s)
        self._power_up(timed, ASSESSING if action.assess else SENDING, action.purpose, action.channel)
        if action.assess:
            self._listen_from(timed, now_s + WAKE_S, now_s, now_s)
        else:
            self._queue.add(now_s + WAKE_S, Priority.MOTE, self._send_first, timed, timed.serial)

    def _transmit_of(self, timed: TimedRadio) -> Transmit:
        action = timed.order.action if timed.order else None
        assert isinstance(action, Transmit)
        return action

    def _send_first(self, timed: TimedRadio, serial: int) -> None:
        if timed.serial != serial:
            return
        action = self._transmit_of(timed)
        if not action.wake_ups:
            self._send_frame(timed, serial, 0)
            return
        now_s = self._queue.now_s
        emission = Emission(timed.mote, action.to, timed.channel, None, now_s)
        emission.count = action.wake_ups
        emission.lead = action.lead
        emission.period_s = (timed.frames_at_s - now_s) / action.lead
        emission.end_s = emission.start_of(action.wake_ups - 1) + emission.frame_s
        self._emit(timed, emission, action.purpose if action.to == ANYONE else _WAKING)
        self._queue.add(emission.end_s, Priority.MOTE, self._end_wake_ups, timed, timed.serial)

    def _end_wake_ups(self, timed: TimedRadio, serial: int) -> None:
        if timed.serial != serial:
            return
        wake_s = timed.frames_at_s - WAKE_S
        if not self._transmit_of(timed).frames:
            self._end(timed)
        elif wake_s > self._queue.now_s:
            self._enter(timed, OFF)
            self._queue.add(wake_s, Priority.MOTE, self._wake_for_frames, timed, timed.serial)
        else:
            self._enter(timed, SENDING)
            self._queue.add(timed.frames_at_s, Priority.MOTE, self._send_frame, timed, timed.serial, 0)

    def _wake_for_frames(self, timed: TimedRadio, serial: int) -> None:
        if timed.serial == serial:
            self._power_up(timed, SENDING, self._transmit_of(timed).purpose, timed.channel)
            self._queue.add(timed.frames_at_s, Priority.MOTE, self._send_frame, timed, timed.serial, 0)

    def _send_frame(self, timed: TimedRadio, serial: int, place: int) -> None:
        if timed.serial != serial:
            return
        action = self._transmit_of(timed)
        emission = Emission(timed.mote, action.to, timed.channel, action.frames[place], self._queue.now_s)
        emission.wants_ack = action.wants_ack and place == len(action.frames) - 1
        self._emit(timed, emission, action.purpose)
        self._queue.add(emission.end_s, Priority.MOTE, self._end_frame, timed, timed.serial, place + 1)

    def _send_ack(self, timed: TimedRadio, serial: int, to: int, ack: bytes) -> None:
        if timed.serial != serial:
            return
        emission = Emission(timed.mote, to, timed.channel, ack, self._queue.now_s)
        emission.is_ack = True
        if self._meter.boards:
            self._meter.boards[timed.mote].sent_ack(len(ack))
        self._emit(timed, emission, timed.purpose)
        self._queue.add(emission.end_s, Priority.MOTE, self._end_frame, timed, timed.serial, 0)

    def _emit(self, timed: TimedRadio, emission: Emission, purpose: str) -> None:
        now_s = self._queue.now_s
        self._enter(timed, SENDING)
        timed.purpose = purpose
        timed.emission = emission
        timed.radio.links = self._channel.links(timed.mote, now_s)
        timed.radio.sent_until_s[emission.channel] = emission.end_s
        if emission.frame is not None:
            timed.frames_sent += 1
            timed.frames_by_channel[emission.channel] += 1
            self._meter.sent(timed.mote, purpose, emission.frame, now_s)
        for other in timed.hearers:
            if sampling := other.sampling:
                self._watch_samples(other, sampling, emission, other.first_sample)
            elif other.state >= WOKEN and other.channel == emission.channel:
                self._follow(other, other.serial, emission, 0)

    def _end_frame(self, timed: TimedRadio, serial: int, next_place: int) -> None:
        emission = timed.emission
        if timed.serial != serial or not emission or emission.frame is None:
            return
        now_s = self._queue.now_s
        self._enter(timed, AWAITING_ACK if emission.wants_ack else SENDING)
        self._deliver_emission(emission, emission.frame)
        if emission.is_ack:
            self._end_reception(timed)
        elif emission.wants_ack:
            self._listen_from(
                timed, now_s + TURN_S, now_s + TURN_S + _ACK_WAIT_S, now_s + TURN_S + _ACK_WAIT_S
            )
        elif next_place < len(self._transmit_of(timed).frames):
            self._queue.add(now_s + TURN_S, Priority.MOTE, self._send_frame, timed, timed.serial, next_place)
        else:
            self._end(timed)

    def _deliver_emission(self, emission: Emission, frame: bytes) -> None:
        now_s = self._queue.now_s
        receivers = [
            timed
            for timed, serial in emission.takers
            if timed.serial == serial
            and timed.received_s <= emission.start_s + ROUNDING_S
            and not self._collides(timed.radio, emission.sender, emission.channel, emission.start_s)
        ]
        for delay_s in self._channel.duplicate_delays_s(emission.sender):
            self._queue.add(now_s + delay_s, Priority.MOTE, self._echo_emission, emission, frame)
        if self._tap:
            self._tap(now_s, emission.sender, frame, [timed.mote for timed in receivers])
        self._arrive(emission, frame, receivers)
