"""The one run loop (CONTRIBUTING.md), for the simulator, real processes, a live mesh and many hosts.

The `Backend` hosts the motes and lets time pass. The runner does what falls due meanwhile: it closes the
meter's hours, drains batteries and ends faults. Offers, faults and flights come from a source of commands.
A `Script` puts those of a scenario in the queue beforehand, and a live mesh is polled for its clients'.

The *meter* counts each mote's frames and energy by the hour.
"""

import math
from collections.abc import Callable
from heapq import heappop, heappush

from frostline.formats.survey import HOUR_S
from frostline.record.events import HourClosed, OfferAnswered, OfferMade
from frostline.record.state import Recorder
from frostline.sim.backend import Backend, Receipt
from frostline.sim.event_queue import EventQueue, Priority
from frostline.sim.injector import FaultInjector
from frostline.sim.meter import Meter


class Runner:
    """Plays a queue of events on a backend, from the hour that the meter has reached.

    Events happen in the queue's order, however late they are.
    """

    def __init__(
        self, backend: Backend, queue: EventQueue, meter: Meter, record: Recorder, seed: int
    ) -> None:
        self.backend = backend
        self.queue = queue
        self.faults = FaultInjector(backend, queue, meter, record, seed)
        self._meter = meter
        self._record = record
        self._pauses_s = [math.inf]  # a heap
        queue.add(float(meter.hour * HOUR_S), Priority.HOUR, self._open_hour)

    def run_until(self, end_s: float, poll: Callable[[], bool] = lambda: True) -> None:
        """Run everything that is due up to and at `end_s`.

        `poll` is called between steps, and ends the loop by returning False.
        """
        while self.step(end_s) < end_s and poll():
            pass

    def step(self, end_s: float) -> float:
        """Let some time pass, do what has fallen due, and return the time."""
        now_s = self.backend.advance(min(end_s, self._pauses_s[0]), self.queue.next_s)
        self.queue.run_until(now_s)
        while self._pauses_s[0] <= now_s:
            heappop(self._pauses_s)
        return now_s

    def pause_at(self, at_s: float) -> None:
        """Make a step end exactly at `at_s`. The clock stands still from then until the next step."""
        heappush(self._pauses_s, at_s)

    def offer(
        self,
        mote: int,
        payload: bytes,
        done: Callable[[Receipt], None] = lambda receipt: None,
        is_urgent: bool = False,
    ) -> None:
        """Offer a reading to `mote`, as its sensor would, and call `done` with the answer.

        The offer is logged before the mote sees it, and the answer before `done` does.
        """
        number = len(self._record.state.ledger)
        self._record.add(OfferMade(self.backend.now_s(), number, mote, payload))

        def answered(receipt: Receipt) -> None:
            if receipt.outcome != "unknown":
                self._record.add(OfferAnswered(receipt.at_s, number, receipt.outcome, receipt.reading))
            done(receipt)

        self.backend.submit(mote, payload, answered, is_urgent)

    def _open_hour(self) -> None:
        low_motes = self._meter.low_batteries(self.backend.now_s()) - self.faults.dead
        self.backend.open_hour(low_motes, self._check_battery)
        for mote in sorted(low_motes):
            self._check_battery(mote)
        self.queue.add(float((self._meter.hour + 1) * HOUR_S), Priority.HOUR, self._close_hour)

    def _close_hour(self) -> None:
        self.backend.read_meters()
        hour = self._meter.hour
        kinds = self._meter.kinds()
        radio = self._meter.close_hour(self.backend.flash_bytes)
        more = self._meter.on_times, self._meter.board_rows
        self._record.add(HourClosed(self.backend.now_s(), hour, radio, kinds, *more))
        self._open_hour()

    def _check_battery(self, mote: int) -> None:
        if mote in self.faults.dead:
            return
        spent_at_s = self._meter.spent_at_s(mote)
        if spent_at_s <= self.backend.now_s():
            self.faults.drain(mote)
        elif spent_at_s < (self._meter.hour + 1) * HOUR_S:
            self.queue.add(spent_at_s, Priority.FAULT, self._check_battery, mote)
