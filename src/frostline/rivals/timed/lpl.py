"""A baseline link layer: low-power listening (`lpl`), rewritten so that the radio keeps the timing by itself.

Its queue, its knowledge of neighbours' timing and its choice of calls are those of `lpl`. There a call is
repeated until the neighbour wakes, which needs the mote's code between the copies. Here short *wake-up
frames* go instead. They name the tick at which the call follows, and the radio acknowledges the call with the
callee's time.

Then the two take *steps*, a fixed gap apart. A step is a *link frame*, which carries short messages and which
the radio acknowledges, after any long frames that the step before announced. A mote goes on while it has
more, and then listens once.
"""

from collections.abc import Generator
from typing import Final

from frostline.formats.cc2420 import BYTE_S, DRONE_CHANNEL
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link.layer import LinkContext
from frostline.mote.link.orders import (
    FOREVER,
    TURN_TICKS,
    WAKE_TICKS,
    Order,
    Result,
    Sampling,
    air_ticks,
    ticks,
)
from frostline.mote.link.timed_orders import ANYONE, WAKE_UP_TICKS, Heard, Outcome, Transmit
from frostline.rivals.duty_cycled import Steps
from frostline.rivals.polling.backlog import TRAIN_FRAMES, Entry
from frostline.rivals.polling.frame import NOBODY, PollFrame, is_poll_frame, open_poll_frame
from frostline.rivals.polling.lpl import PERIOD, LowPowerListening
from frostline.rivals.polling.schedule_time import CYCLE
from frostline.rivals.polling.turns import HELLOS, LEAD
from frostline.rivals.timed.clock import ORDER, SteadyClock, only

_GAP: Final = ticks(15e-3)  # between steps: the processor, a dozen writes to flash, and waking
_GUARD: Final = 6  # ticks either side of a step or a call: rounding, and a period's drift
_LONG_FRAME: Final = air_ticks(FRAME_BYTES) + TURN_TICKS
_UNSENSED_FRAMES: Final = 5  # of a train, after which it is given up
_EXCHANGE_MAX: Final = ticks(2)  # well within the drone's call
_SPARE_WAKE_UPS: Final = 2  # a sample senses one, and hears the next
_PAUSE: Final = (ORDER + WAKE_TICKS + _GUARD) // WAKE_UP_TICKS + 1  # from the last wake-up frame to the call


class Step:
    """One step of an exchange: a link frame, the short frames in it, and the long ones that it announces."""

    def __init__(self, frame: PollFrame, short: list[Entry], train: list[Entry]) -> None:
        self.frame = frame
        self.short = short
        self.train = train


class TimedLowPowerListening(LowPowerListening):
    """The link layer `lpl` on timed orders. A link frame's `wait` here counts the long frames
    that follow it.
    """

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self._clock = SteadyClock()
        self._lead = LEAD + 2 * ORDER  # one order ends the samples, and the next makes the call

    def read_clock(self, clock_s: float) -> None:
        self.now = self._clock.read(clock_s)

    def resume(self, result: Result) -> None:
        self._clock.note(result)
        if isinstance(result, Outcome):
            self.air_bytes += result.on_s / BYTE_S
        elif result.is_late:
            self._locks.clear()
        super().resume(result)

    def _account(self, elapsed: int) -> None:
        """Do nothing, since the radio's own report on each action already says how long it was on."""

    def run(self) -> Steps:
        while True:
            spans = self._spans()
            begins, ends, peer = min(spans) if spans else (FOREVER, FOREVER, NOBODY)
            if (yield from self._sample_until(begins - LEAD - ORDER)) and (first := self.backlog.first(peer)):
                yield from self._call(first, begins, ends)

    def _sample_until(self, tick: int) -> Generator[Order, Result, bool]:
        """Sample the channel until `tick`. Return whether that tick came with nothing happening before it."""
        period = self._period(HELLOS)
        purpose = "sampling" if period == PERIOD else "discovery"
        samples = Sampling((DRONE_CHANNEL,), self.time.next_tick(period, 0, self.now), period, purpose)
        until = min(tick, self._clock.next_reading(), FOREVER if period == PERIOD else HELLOS + 1)
        order = self._clock.sample(samples, None, None, until)
        self.is_idle = True
        result = yield order
        if not isinstance(result, Outcome):
            return False
        if result.heard:
            yield from self._answer(result.heard[0])
            return False
        return result.order is order and until == tick

    def _step_for(self, peer: int) -> Step:
        short = self.backlog.short(peer)
        train = [entry for entry in self.backlog.entries if entry.peer == peer and entry.is_long][
            :TRAIN_FRAMES
        ]
        frame = PollFrame(NOBODY, [entry.frame for entry in short])
        frame.wait = len(train)
        frame.more = peer != NOBODY and self.backlog.count(peer) > len(short)
        return Step(frame, short, train)

    def _stamped(self, frame: PollFrame, tick: int) -> bytes:
        frame.stamp = round(self.time.at(tick)) % CYCLE
        return frame.pack(self.mesh_key, self._mote)

    def _opened(self, heard: Heard, tick: int) -> PollFrame | None:
        """Parse a received link frame, and note its sender's time, which is as of `tick`. Return None if
        forged.
        """
        frame = open_poll_frame(self.mesh_key, heard.sender, heard.frame)
        if frame and frame.stamp >= 0:
            frame.stamp = (frame.stamp + self.now - tick) % CYCLE
            self.note_stamp(heard.sender, frame)
        return frame

    def _call(self, first: Entry, begins: int, ends: int) -> Steps:
        peer = first.peer
        wake_ups = (ends - begins) // WAKE_UP_TICKS + _SPARE_WAKE_UPS
        lead = wake_ups + _PAUSE
        at = begins + lead * WAKE_UP_TICKS
        step = self._step_for(peer)
        to, purpose = (ANYONE, "broadcasts") if peer == NOBODY else (peer, "calling")
        frames = [self._stamped(step.frame, at)]
        result = yield only(
            Transmit(self._clock.crystal(at), to, frames, purpose, True, peer != NOBODY, wake_ups, lead)
        )
        if not isinstance(result, Outcome) or result.was_missed:
            return
        if result.was_busy:
            self._defer(peer)
        elif peer == NOBODY:
            self.backlog.remove(step.short)
        elif self._was_taken(step, result) and self._opened(result.heard[0], at):
            yield from self._take_steps(peer, step, None)
        else:
            self._note_unanswered(first)

    def _was_taken(self, step: Step, result: Outcome) -> bool:
        self.backlog.remove(step.short if result.heard else [])
        return bool(result.heard)

    def _answer(self, wake_up: Heard) -> Steps:
        if wake_up.rendezvous is None:
            return
        at = round(self._clock.steady(wake_up.rendezvous))
        ack = self._stamped(PollFrame(NOBODY, []), at)
        result = yield only(self._clock.receive(at, _GUARD, _LONG_FRAME, wake_up.sender, "listening", ack))
        if not isinstance(result, Outcome) or not result.heard:
            return
        heard = result.heard[0]
        if not (call := self._opened(heard, round(self._clock.steady(heard.tick)))):
            return
        for frame in call.inner:
            self.deliver(heard.sender, frame)
        if result.frames_sent:
            yield from self._take_steps(heard.sender, None, call)

    def _take_steps(self, peer: int, mine: Step | None, theirs: PollFrame | None) -> Steps:
        """Exchange steps with `peer` until neither side has more to send, or the time is up.

        The exchange goes on from a step that was just acknowledged, which is either `mine` or `theirs`.
        """
        self._failures.pop(peer, None)
        began = self.now
        while (mine or theirs) and 0 <= self.now - began < _EXCHANGE_MAX:
            if (mine and mine.frame.more) or (theirs and not theirs.more):
                mine, theirs = (yield from self._send_step(peer, mine.train if mine else [])), None
            else:
                mine, theirs = None, (yield from self._hear_step(peer, theirs.wait if theirs else 0))

    def _send_step(self, peer: int, announced: list[Entry]) -> Generator[Order, Result, Step | None]:
        if not self.backlog.holds(peer):
            return None
        train = [entry.frame for entry in announced if entry in self.backlog.entries]
        self.backlog.remove(announced)
        step = self._step_for(peer)
        frames = [*train, step.frame.pack(self.mesh_key, self._mote)]
        result = yield only(
            self._clock.transmit(self.now + _GAP, peer, frames, "trains" if train else "turns", True)
        )
        is_taken = isinstance(result, Outcome) and result.has_acted and self._was_taken(step, result)
        return step if is_taken else None

    def _hear_step(self, peer: int, announced: int) -> Generator[Order, Result, PollFrame | None]:
        purpose = "trains" if announced else "turns"
        action = self._clock.receive(
            self.now + _GAP, _GUARD, (announced + 1) * _LONG_FRAME, peer, purpose, b""
        )
        action.count = announced + 1
        action.give_up += min(announced, _UNSENSED_FRAMES) * _LONG_FRAME
        result = yield only(action)
        theirs = None
        for heard in result.heard if isinstance(result, Outcome) else []:
            if not is_poll_frame(heard.frame):
                self.deliver(peer, heard.frame)
            elif theirs := self._opened(heard, self.now):
                for frame in theirs.inner:
                    self.deliver(peer, frame)
        return theirs
