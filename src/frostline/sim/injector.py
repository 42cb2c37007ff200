"""Applies faults to a backend and records them. It knows no kind of fault by name."""

import logging
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Collection

from frostline.formats.survey import HOUR_S
from frostline.record.events import Drained, FaultEnded
from frostline.record.state import Recorder
from frostline.sim.backend import Backend
from frostline.sim.event_queue import EventQueue, Priority
from frostline.sim.faults import Fault
from frostline.sim.meter import Meter
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolved import ResolvedScenario

_log = logging.getLogger(__name__)


class FaultInjector:
    """Begins and ends faults, and logs each step before taking it. A mote runs when no fault holds it down.

    When a run is resumed, set `flash_as_of_s`. Faults before that time have already changed the flash, and do
    not change it again.
    """

    def __init__(
        self, backend: Backend, queue: EventQueue, meter: Meter, record: Recorder, seed: int
    ) -> None:
        self.dead: set[int] = set()
        self.flash_as_of_s = -math.inf
        self.watchers: list[Callable[[Fault, bool], None]] = []  # told of each fault, and whether it is over
        self._backend = backend
        self._queue = queue
        self._meter = meter
        self._record = record
        self._seed = seed
        self._holds: Counter[int] = Counter()

    def schedule(self, scenario: ResolvedScenario) -> None:
        instants_s = {0.0, *(flight.at_s for flight in scenario.flights)}
        instants_s.update(at_s for fault in scenario.faults for at_s in (fault.at_s, fault.until_s) if at_s)
        in_order_s = sorted(instants_s)
        for fault in scenario.faults:
            self._queue.add(fault.at_s, Priority.FAULT, self.inject, fault)
            when = fault.preparation(quiet_since_s=in_order_s[bisect_left(in_order_s, fault.at_s) - 1])
            if when and when[0] > self.flash_as_of_s:
                self._queue.add(*when, fault.prepare, self._backend, self._seed)

    def inject(self, fault: Fault) -> None:
        """Begin a fault now. It ends by itself."""
        self._record.add(fault.began(self._backend.now_s()))
        _log.info("hour %.4f: %s of %d motes", fault.at_s / HOUR_S, fault.kind, len(fault.motes))
        self.replay(fault)

    def replay(self, fault: Fault) -> None:
        """Put in force a fault that is already in the record, and schedule its end."""
        rng = stream(self._seed, "damage", fault.number)
        if fault.is_fatal:
            self.destroy(fault.motes)
        elif fault.takes_down:
            self.hold(fault.motes)
        fault.apply(self._backend, rng)
        for watcher in self.watchers:
            watcher(fault, False)
        if fault.at_s > self.flash_as_of_s:
            fault.damage_flash(self._backend, rng)
        if fault.until_s is not None:
            self._queue.add(fault.until_s, Priority.FAULT_END, self.end, fault)

    def drain(self, mote: int) -> None:
        self._record.add(Drained(self._backend.now_s(), mote))
        self.destroy([mote])

    def destroy(self, motes: Collection[int]) -> None:
        self.dead.update(motes)
        self.hold(motes)
        self._backend.destroy(motes)

    def is_held(self, mote: int) -> bool:
        return self._holds[mote] > 0

    def hold(self, motes: Collection[int]) -> None:
        for mote in motes:
            self._holds[mote] += 1
            self._meter.set_up(mote, False, self._backend.now_s())
        self._backend.stop(motes)

    def release(self, motes: Collection[int]) -> None:
        """Undo one `hold` on each of `motes`, and start those that no other fault holds down."""
        self._holds.subtract(motes)
        freed = [mote for mote in motes if not self._holds[mote]]
        for mote in freed:
            self._meter.set_up(mote, True, self._backend.now_s())
        self._backend.start(freed)

    def end(self, fault: Fault) -> None:
        self._record.add(FaultEnded(self._backend.now_s(), fault.number))
        _log.info("hour %.4f: the %s ends", self._backend.now_s() / HOUR_S, fault.kind)
        fault.lift(self._backend)
        for watcher in self.watchers:
            watcher(fault, True)
        if fault.takes_down:
            self.release(fault.motes)
