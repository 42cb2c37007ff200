"""Frames between the drone and the motes of a bench, by the rules of docs/porting.md.

As in the rest of the testbed they collide with nothing, and are metered apart. Each takes its air time and
may be lost. A mote hears a call only if its own orders had it listen in that time.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass

from frostline.device.coprocessor.credit import CREDIT_LOW_S
from frostline.device.coprocessor.messages import ALERT_PERIOD_S, ALERT_S, CREDIT_MAX_S, Burst
from frostline.device.radio import DRONE
from frostline.formats.cc2420 import DRONE_CALL_S, SAMPLE_S, TICKS_PER_S, TURN_S, air_s
from frostline.formats.survey import HOUR_S
from frostline.mote.link.timed_orders import ANYONE, WAKE_UP_TICKS
from frostline.sim.event_queue import Priority
from frostline.testbed.emulator.radios import Radios

_WOKEN_S = 2 * WAKE_UP_TICKS / TICKS_PER_S  # the longest that it takes to hear a whole wake-up frame
_ALERT_SHARE = SAMPLE_S / ALERT_PERIOD_S
_SPARING_S = 0.6
_SPARING_ALERT_S = 3.0
_KEPT_S = 0.05  # of the credit, from the samples, for the frames that they find


@dataclass(slots=True)
class _Alert:
    reckoned_s: float  # when time was last added to the credit
    credit_s: float = CREDIT_LOW_S
    until_s: float = 0.0
    was_addressed: bool = False  # since the last call


class Visits:
    """`deliver` takes a receiver, a sender and a frame, and `on_low` a mote whose credit has become so."""

    def __init__(
        self,
        radios: Radios,
        loss: float,
        rng: random.Random,
        deliver: Callable[[int, int, bytes], None],
        on_low: Callable[[int], None],
    ) -> None:
        self._radios = radios
        self._queue = radios.queue
        self._loss = loss
        self._rng = rng
        self._deliver = deliver
        self._on_low = on_low
        self._alerts = [_Alert(radios.queue.now_s) for _ in radios.usages]

    def send(self, sender: int, burst: Burst) -> None:
        at_s = self._queue.now_s
        for frame in burst.frames:
            frame_s = TURN_S + air_s(len(frame))
            if sender != DRONE:
                at_s += frame_s
                self._radios.usages[sender].visits_s += frame_s
                self._queue.add(at_s, Priority.MOTE, self._pass, DRONE, sender, frame)
            else:
                at_s += DRONE_CALL_S if burst.to == ANYONE else ALERT_PERIOD_S
                self._queue.add(at_s, Priority.MOTE, self._end_train, burst.to, frame)
                at_s += frame_s

    def _end_train(self, to: int, frame: bytes) -> None:
        """The drone's wake-up frames are over, and the frame begins."""
        now_s = self._queue.now_s
        frame_s = TURN_S + air_s(len(frame))
        for mote, alert in enumerate(self._alerts):
            is_reached = alert.until_s > now_s or (to == ANYONE and self._radios.air.heard_drone(mote))
            if not is_reached:
                continue
            was_low, is_for_it = self.is_low(mote), to in (mote, ANYONE)
            if is_heard := alert.credit_s > 0:
                self._spend(mote, _WOKEN_S + frame_s * is_for_it)
            if is_heard and is_for_it:
                self._queue.add(now_s + frame_s, Priority.MOTE, self._pass, mote, DRONE, frame)
            if is_for_it:
                alert.was_addressed = to == mote
            left_s = max(alert.until_s - now_s, 0.0)
            affordable_s = max(left_s + (alert.credit_s - _KEPT_S) / _ALERT_SHARE, 0.0)
            for_s = min(ALERT_S, affordable_s)
            if alert.credit_s < _SPARING_S and not alert.was_addressed:  # it keeps the rest for its own turn
                for_s = min(for_s, _SPARING_ALERT_S) if is_for_it else 0.0
            alert.until_s = now_s + for_s
            self._spend(mote, (for_s - left_s) * _ALERT_SHARE)
            if self.is_low(mote) and not (was_low or is_for_it):  # a frame's own report will say so
                self._on_low(mote)

    def is_low(self, mote: int) -> bool:
        alert, now_s = self._alerts[mote], self._queue.now_s
        self.add_credit(mote, (now_s - alert.reckoned_s) * CREDIT_MAX_S / HOUR_S)
        alert.reckoned_s = now_s
        return alert.credit_s < CREDIT_LOW_S

    def add_credit(self, mote: int, seconds: float) -> None:
        alert = self._alerts[mote]
        alert.credit_s = min(alert.credit_s + seconds, CREDIT_MAX_S)

    def _spend(self, mote: int, seconds: float) -> None:
        """The samples of an alert are paid for as it begins, and given back if it ends early."""
        self._alerts[mote].credit_s -= seconds
        self._radios.usages[mote].visits_s += seconds

    def _pass(self, receiver: int, sender: int, frame: bytes) -> None:
        if self._rng.random() >= self._loss:
            self._deliver(receiver, sender, frame)
