"""The board's processor, and its effects on the orders of mote/link/orders.py (benchmarks/radio.md).

Those orders need the mote's code between any two, so on the board each comes late. Meanwhile the radio stays
on, and is paid for. With no `board` this is the cc2420, and changes nothing.
"""

import math

from frostline.formats.board import NO_EFFECTS, Board
from frostline.formats.cc2420 import SAMPLE_S, TURN_S
from frostline.mote.link.orders import FOREVER, LATE, Listen, Order, Result, Send, Sleep
from frostline.sim.air import Air, ImpossibleOrder, Radio, Signal
from frostline.sim.channel import Channel, OutLinks, Tap
from frostline.sim.crystal import Crystal
from frostline.sim.event_queue import EventQueue, Priority
from frostline.sim.link_draws import LinkDraws
from frostline.sim.on_time_meter import OnTimeMeter
from frostline.sim.random_streams import stream


class Processor:
    """One mote's. Its code runs in no survey time, so all of its delay is put on the order that it leaves."""

    def __init__(self) -> None:
        self.free_s = 0.0  # when it has done all that it has been given
        self.next_order: Order | None = None  # on its way to the radio
        self.awaited_since_s = math.inf  # by a radio that has stayed on


class BoardAir(Air):
    """`seed` is the scenario's."""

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
        super().__init__(links, crystals, channel, queue, meter, tap)
        effects = board or NO_EFFECTS
        self.processors = [Processor() for _ in crystals]
        self._is_board = board is not None
        self._reply_s: float = effects.reply_ms / 1_000
        self._write_s: float = effects.write_ms / 1_000
        self._erase_s: float = effects.erase_ms / 1_000
        self._noise = float(effects.noise)
        self._noise_random = stream(seed, "noise").random
        self._draws = LinkDraws(links, effects, seed)

    # The processor

    def use_flash(self, mote: int, writes: int, erases: int) -> None:
        """The processor hands on no order until these are done."""
        self.keep_busy(mote, writes * self._write_s + erases * self._erase_s)

    def keep_busy(self, mote: int, busy_s: float) -> None:
        processor = self.processors[mote]
        processor.free_s = max(processor.free_s, self._queue.now_s) + busy_s

    def carry_out(self, mote: int, order: Order) -> None:
        if self._is_board and isinstance(order, Send) and order.tone:
            raise ImpossibleOrder(f"mote {mote} ordered a tone, which the board cannot send")
        self.processors[mote].next_order = order
        self._hand_on(mote, order)

    def _hand_on(self, mote: int, order: Order) -> None:
        processor = self.processors[mote]
        if processor.next_order is not order:
            return
        if processor.free_s > self._queue.now_s:
            self._queue.add(processor.free_s, Priority.MOTE, self._hand_on, mote, order)
        elif not self._is_busy(mote):
            processor.next_order = None
            self._take(mote, order)

    def _is_busy(self, mote: int) -> bool:
        """Whether the radio can take no order just now."""
        return False

    def _take(self, mote: int, order: Order) -> None:
        radio = self.radios[mote]
        if self._end_wait(radio):
            radio.is_on = True
        if self._meter.boards:
            self._meter.boards[mote].took_order(self._queue.now_s, False)
        super().carry_out(mote, order)

    def _report(self, radio: Radio, result: Result) -> None:
        """A result voids any order that the mote gave before it learned of it."""
        processor = self.processors[radio.mote]
        processor.next_order = None
        processor.free_s = max(processor.free_s, self._queue.now_s + self._reply_s)
        super()._report(radio, result)
        if radio.is_on:
            self._begin_wait(radio, processor)

    def _begin_wait(self, radio: Radio, processor: Processor) -> None:
        """If an order is on its way, the radio stays on for it."""
        if not processor.next_order:
            return
        processor.awaited_since_s = now_s = self._queue.now_s
        if radio.was_sending:  # it turns round by itself
            radio.was_sending = False
            radio.ready_s = now_s + TURN_S

    def _end_wait(self, radio: Radio) -> bool:
        """Return whether the radio was on, waiting for an order."""
        self._charge_wait(radio)
        processor = self.processors[radio.mote]
        was_waiting = processor.awaited_since_s < math.inf
        processor.awaited_since_s = math.inf
        return was_waiting

    def _charge_wait(self, radio: Radio) -> None:
        now_s = self._queue.now_s
        processor = self.processors[radio.mote]
        if processor.awaited_since_s < now_s:
            self._meter.listened(radio.mote, "processor", now_s, now_s - processor.awaited_since_s)
            processor.awaited_since_s = now_s

    def read_meter(self, radio: Radio) -> None:
        super().read_meter(radio)
        self._charge_wait(radio)

    def resume(self, mote: int) -> None:
        """After a pause, in which the radio was off."""
        self._report(self.radios[mote], LATE)

    def switch_off(self, mote: int) -> None:
        self._end_wait(self.radios[mote])
        self.processors[mote].next_order = None
        super().switch_off(mote)

    # Noise

    def _is_noisy(self) -> bool:
        return self._noise > 0 and bool(self._noise_random() < self._noise)

    def _draw_samples_to_noise(self) -> int:
        """So many are free of it before the next that is not."""
        if not self._noise:
            return FOREVER
        return int(math.log(1 - self._noise_random()) / math.log(1 - self._noise))

    def _sleep(self, radio: Radio, order: Sleep) -> None:
        super()._sleep(radio, order)
        for sampling in order.samplings if self._noise else ():
            number = sampling.number_from(radio.earliest_tick) + self._draw_samples_to_noise()
            if sampling.tick_of(number) < order.until:
                start_s = radio.true_s(sampling.tick_of(number), self._queue.now_s)
                channel = sampling.channels[number % len(sampling.channels)]
                noise = Signal(radio.mote, channel, start_s, start_s + SAMPLE_S, None, [])
                self._queue.add(
                    noise.end_s, Priority.MOTE, self._sense, radio, radio.serial, noise, sampling, start_s
                )

    def _listen(self, radio: Radio, order: Listen) -> None:
        super()._listen(radio, order)
        radio.has_sensed |= self._is_noisy()

    # Frames

    def _draw(self, sender: int, links: OutLinks, channel: int) -> list[int]:
        if not self._is_board:
            return super()._draw(sender, links, channel)
        now_s = self._queue.now_s
        return [to for to, delivery in links if self._draws.passes(sender, to, delivery, channel, now_s)]

    def _send_next(self, radio: Radio, serial: int, place: int) -> None:
        """On the board a turnaround lies between any two frames, and is paid as listening."""
        order, ended = radio.send, radio.signal
        if not (self._is_board and radio.serial == serial and order and ended and place < len(order.frames)):
            super()._send_next(radio, serial, place)
            return
        now_s = self._queue.now_s
        radio.signal = None
        self._deliver(ended, order.frames[place - 1])
        self.read_meter(radio)
        self._meter.charge(radio.mote, order.purpose, now_s, 0.0, TURN_S, 0)
        radio.metered_s = now_s + TURN_S
        self._queue.add(radio.metered_s, Priority.MOTE, self._send_next, radio, serial, place)
