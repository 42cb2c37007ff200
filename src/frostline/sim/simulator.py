"""The deterministic simulator: a `Runner` that plays a scenario on a `Mesh`.

The same scenario, protocol and code give the same bytes. Here alone the survey's keys come from the seed.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from frostline.drone.dump import Drone
from frostline.formats.survey import DIRECT, HOUR_S
from frostline.gateway.disk import Disk
from frostline.mote.mote import Mote
from frostline.mote.ports import MoteFactory
from frostline.sim.channel import Tap
from frostline.sim.event_queue import EventQueue
from frostline.sim.gateways import RecordedOffice, Uplinks, with_gateways
from frostline.sim.mesh import Mesh
from frostline.sim.meter import Meter
from frostline.sim.on_time_meter import OnTimeMeter
from frostline.sim.random_streams import stream
from frostline.sim.runner import Runner
from frostline.sim.scenario.resolved import FlightPlan, ResolvedScenario
from frostline.sim.script import Script, fly_planned, new_run_folder
from frostline.sim.sleeping_mesh import SleepingMesh

_PROGRESS_HOURS = 0.02


class Inspector(Protocol):
    """Something that looks into the mesh while it runs, and changes nothing."""

    def next_look(self) -> float:
        """The hour at which the simulator is to stop and call `look`."""

    def look(self) -> None:
        """Inspect the mesh. It is called at each hour that `next_look` gives, and just before each flight."""

    def see_flight(self) -> None:
        """Inspect the mesh just after a flight."""


class Simulator:
    """One simulated run. Step it with `run_until`, and end it with `finish`.

    Between steps, a test may look into `mesh.cores`, `mesh.flashes` and `ledger`.
    """

    def __init__(
        self,
        scenario: ResolvedScenario,
        out: Path,
        protocol: str,
        mote_factory: MoteFactory | None = None,
        tap: Tap | None = None,
    ) -> None:
        keys = stream(scenario.seed, "keys", scenario.name, len(scenario.basin), scenario.readings_per_hour)
        queue = EventQueue()
        self.scenario = scenario
        self.inspector: Inspector | None = None
        self.survey = scenario.survey(protocol, keys.randbytes(32))
        self.drone = Drone(self.survey, stream(scenario.seed, "drone"))
        self.folder = new_run_folder(out, scenario, self.survey, "sim")
        self.ledger = self.folder.state.ledger
        self.disks = {gateway.mote: Disk() for gateway in scenario.gateways}
        batteries_j = scenario.basin.batteries_j
        factory = with_gateways(mote_factory or Mote, self.disks, lambda: queue.now_s)
        if scenario.link_layer == DIRECT:
            self.meter = meter = Meter(batteries_j)
            self.mesh = Mesh(scenario, self.survey, queue, meter, self.folder, factory, tap)
        else:
            self.meter = meter = on_time_meter = OnTimeMeter(batteries_j, scenario.board)
            self.mesh = SleepingMesh(scenario, self.survey, queue, on_time_meter, self.folder, factory, tap)
        self.runner = Runner(self.mesh, queue, meter, self.folder, scenario.seed)
        if scenario.gateways:
            office = RecordedOffice(self.survey, self.folder)
            Uplinks(self.runner, self.folder, scenario.gateways, self.disks, office).start()
        self.mesh.start(range(len(scenario.basin)))
        Script(scenario, self.runner).schedule(self.fly)

    @property
    def hour(self) -> float:
        return self.mesh.now_s() / HOUR_S

    def run_until(self, hour: float) -> None:
        """Play all up to and at this hour, or to the scenario's end if that comes first."""
        end = self.scenario.last_hour(hour)
        while self.inspector and (stop := self.inspector.next_look()) <= end:
            self.runner.run_until(stop * HOUR_S)
            self.inspector.look()
        self.runner.run_until(end * HOUR_S)

    def fly(self, flight: FlightPlan) -> None:
        """Make an extra flight now. The scenario's own flights need no call."""
        if self.inspector:
            self.inspector.look()
        fly_planned(flight, self.survey, self.drone, self.mesh, self.folder)
        if self.inspector:
            self.inspector.see_flight()

    def finish(self) -> None:
        self.folder.finish(self.mesh.now_s())

    def run(self, hours: float | None = None, on_progress: Callable[[float], None] | None = None) -> None:
        """Play to the end and finish. After Ctrl-C or an error, the folder holds the run so far."""
        end = self.scenario.last_hour(hours)
        try:
            while self.mesh.now_s() < end * HOUR_S:
                self.run_until(min(self.hour + _PROGRESS_HOURS, end))
                if on_progress:
                    on_progress(self.hour)
        finally:
            self.finish()
