"""Plays a scenario with one process a mote.

On the ideal radio the clock stands still until every mote has booted, during each flight, and at the end.
Everything else happens while it runs. On a radio that sleeps the motes run in lock step with the radio layer.
"""

import random
import secrets
from collections.abc import Callable
from pathlib import Path

from frostline.drone.dump import Drone
from frostline.errors import writing
from frostline.formats.survey import DIRECT, HOUR_S
from frostline.mote.ports import MoteFactory
from frostline.sim.event_queue import EventQueue
from frostline.sim.gateways import RecordedOffice, Uplinks
from frostline.sim.meter import Meter
from frostline.sim.on_time_meter import OnTimeMeter
from frostline.sim.runner import Runner
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.script import Script, fly_planned, new_run_folder
from frostline.testbed.pcap import Sniffer
from frostline.testbed.process import machine
from frostline.testbed.process.backend import ProcessBackend
from frostline.testbed.process.lag import Lag
from frostline.testbed.process.lock_step import LockStepBackend
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.time_scale import TimeScale

_READING_BYTES_MAX = 768  # its events, its row of ledger.csv, and its part of the other files


def run_on_processes(
    scenario: ResolvedScenario,
    out: Path,
    protocol: str,
    factory: MoteFactory,
    hour_seconds: float | None = None,
    hours: float | None = None,
    first_port: int | None = None,
    on_progress: Callable[[float], None] = lambda hour: None,
    sniff: Sniffer | None = None,
    make_way: Callable[[], None] = lambda: None,
) -> Lag:
    """Play `scenario` to its end with one process a mote. After Ctrl-C or an error, `out` holds the run so
    far.
    """
    end_s = scenario.last_hour(hours) * HOUR_S
    survey = scenario.survey(protocol, secrets.token_bytes(32))
    drone = Drone(survey, random.SystemRandom())
    time_scale = TimeScale(hour_seconds)
    in_lock_step = scenario.link_layer != DIRECT
    machine.require_disk(
        out, len(scenario.basin) * scenario.flash_bytes + _READING_BYTES_MAX * _readings(scenario, end_s)
    )
    with MotePool(
        scenario.basin, out / "flash", time_scale.top_rate, first_port, in_lock_step=in_lock_step
    ) as pool:
        folder = new_run_folder(out, scenario, survey, "processes", make_way=make_way)
        queue = EventQueue()
        backend: ProcessBackend | LockStepBackend
        meter: Meter
        if in_lock_step:
            meter = OnTimeMeter(scenario.basin.batteries_j, scenario.board)
            backend = LockStepBackend(pool, scenario, survey, queue, meter, folder, hour_seconds, sniff)
        else:
            meter = Meter(scenario.basin.batteries_j)
            backend = ProcessBackend(pool, meter, folder, time_scale, sniff)
        runner = Runner(backend, queue, meter, folder, scenario.seed)
        disks = {gateway.mote: pool.make_gateway(gateway.mote) for gateway in scenario.gateways}
        Uplinks(runner, folder, scenario.gateways, disks, RecordedOffice(survey, folder)).start()
        script = Script(scenario, runner)
        script.schedule(lambda flight: fly_planned(flight, survey, drone, backend, folder))
        script.report_progress(on_progress)
        try:
            with writing(out):
                pool.start(survey, factory)
            backend.settle()
            runner.run_until(end_s)
            backend.settle()
        finally:
            folder.finish(backend.now_s(), hour_seconds=hour_seconds, **backend.finish())
    return backend.lag


def _readings(scenario: ResolvedScenario, end_s: float) -> int:
    listed = sum(map(len, scenario.traffic.values())) if scenario.traffic else 0
    return listed or int(end_s / HOUR_S + 1) * scenario.readings_per_hour
