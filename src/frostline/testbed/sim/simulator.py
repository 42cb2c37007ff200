"""The deterministic simulator: plays a season on a `Mesh` and writes the run's folder.

The same season, protocol and code give the same bytes. Here alone the survey's keys come from the seed.
A mote that browns out (`fault_plan`) sticks in its write until the crash, so an offer to it gets no reply.
"""

import random
from collections.abc import Callable
from pathlib import Path

from frostline.drone.dump import Drone
from frostline.formats.survey import HOUR_S
from frostline.mote.mote import Mote
from frostline.mote.ports import MoteFactory
from frostline.testbed.channel import RADIO_FAULTS
from frostline.testbed.event_queue import EventQueue, Priority
from frostline.testbed.fault_plan import plan_faults
from frostline.testbed.flash import BLANK, Snapshot
from frostline.testbed.run_folder import RunFolder
from frostline.testbed.scenario.resolved import Fault, FlightPlan, ResolvedScenario, stream
from frostline.testbed.sim.huge_pages import gather_into_huge_pages
from frostline.testbed.sim.mesh import Mesh, Tap

PROGRESS_STEP_HOURS = 0.02
_MOTES_FOR_HUGE_PAGES = 1_000  # fewer stay within the processor's reach anyway


class Simulator:
    """Step it with `run_until`, look into `mesh.cores`, `mesh.flashes` and `mesh.ledger`, then `finish`."""

    def __init__(
        self,
        season: ResolvedScenario,
        out: Path,
        protocol: str,
        mote_factory: MoteFactory | None = None,
        tap: Tap | None = None,
    ) -> None:
        master_key = stream(
            season.seed, "keys", season.name, len(season.basin), season.readings_per_hour
        ).randbytes(32)
        self.season = season
        self.survey = season.survey(protocol, master_key)
        self.drone = Drone(self.survey, stream(season.seed, "drone"))
        self._folder = RunFolder(out, season, self.survey)
        self._queue = EventQueue()
        self._snapshots: dict[tuple[int, int], Snapshot] = {}  # by fault and mote
        self.mesh = Mesh(
            season, self.survey, self._queue, mote_factory or Mote, tap, self._folder.add_drained
        )
        for mote in range(len(season.basin)):
            self.mesh.start(mote)
        self._plan()

    @property
    def hour(self) -> float:
        return self._queue.now_s / HOUR_S

    def run_until(self, hour: float) -> None:
        """Play all up to and at this hour, or to the season's end if that comes first."""
        self._queue.run_until(self.season.last_hour(hour) * HOUR_S)

    def fly(self, flight: FlightPlan) -> None:
        """Fly now. The season's own flights need no call."""
        self._folder.fly(flight, self.drone, self.mesh)

    def finish(self) -> None:
        self._folder.finish(self.mesh.ledger, self._queue.now_s, "sim")

    def run(self, hours: float | None = None, on_progress: Callable[[float], None] | None = None) -> None:
        """Play to the end and finish. After Ctrl-C or an error, the folder holds the run so far."""
        end = self.season.last_hour(hours)
        try:
            while self._queue.now_s < end * HOUR_S:
                self.run_until(min(self.hour + PROGRESS_STEP_HOURS, end))
                if on_progress:
                    on_progress(self.hour)
        finally:
            self.finish()

    def _plan(self) -> None:
        add, season = self._queue.add, self.season
        add(0.0, Priority.HOUR, self._open_hour)
        for flight in season.flights:
            add(flight.at_s, Priority.FLIGHT, self.fly, flight)
        plan_faults(self._queue, season, self._take_snapshots, self._arm, self._begin, self._end)

    def _open_hour(self) -> None:
        hour = self.mesh.meter.hour
        if len(self.season.basin) >= _MOTES_FOR_HUGE_PAGES:
            gather_into_huge_pages()
        self.mesh.watch_batteries()
        for offer in self.season.offers_in(hour, self.mesh.dead):
            self._queue.add(offer.at_s, Priority.OFFER, self.mesh.offer, offer)
        self._queue.add(float((hour + 1) * HOUR_S), Priority.HOUR, self._close_hour)

    def _close_hour(self) -> None:
        self._folder.add_kinds(self.mesh.meter.kinds())
        self._folder.add_radio(self.mesh.meter.close_hour(lambda mote: self.mesh.flashes[mote].used_bytes()))
        self._open_hour()

    def _take_snapshots(self, fault: Fault) -> None:
        for mote in fault.motes:
            self._snapshots[fault.number, mote] = self.mesh.flashes[mote].snapshot()

    def _arm(self, mote: int, operations: int, rng: random.Random) -> None:
        self.mesh.flashes[mote].arm(operations, rng)

    def _begin(self, fault: Fault) -> None:
        mesh = self.mesh
        self._folder.add_fault(fault)
        if fault.kind in RADIO_FAULTS:
            mesh.air.begin(fault)
            return
        rng = stream(self.season.seed, "damage", fault.number)
        for mote in fault.motes:
            flash = mesh.flashes[mote]
            if fault.until_s is not None:
                mesh.hold(mote)
            match fault.kind:
                case "destroy":
                    mesh.kill(mote)
                case "crash":
                    mesh.lose_core(mote)
                    flash.cut_power(rng)
                case "wipe" | "rollback":
                    mesh.lose_core(mote)
                    flash.restore(self._snapshots.pop((fault.number, mote), BLANK))
                case "corrupt":
                    flash.flip_bits(fault.bits, rng)
                case "skew":
                    mesh.skew(mote, fault.skew_s)

    def _end(self, fault: Fault) -> None:
        if fault.kind in RADIO_FAULTS:
            self.mesh.air.end(fault)
            return
        for mote in fault.motes:
            self.mesh.release(mote)
