"""Plays a season on a `MotePool` by the wall clock, and writes the run's folder.

The conductor is the sensors' client, the drone and the hand of fate. It keeps the simulator's queue, so
things happen in the same order however late they are. The clock is held until every mote has booted, at each
flight, and at the end; everything else happens while it runs.
"""

import random
import secrets
from collections.abc import Callable
from itertools import chain
from pathlib import Path

from frostline.drone.dump import Drone
from frostline.errors import writing
from frostline.formats.survey import FLASH_BYTES, HOUR_S, Survey
from frostline.mote.ports import MoteFactory
from frostline.testbed.event_queue import Priority
from frostline.testbed.fault_plan import plan_faults
from frostline.testbed.meter import Meter
from frostline.testbed.pcap import Sniffer
from frostline.testbed.process import machine
from frostline.testbed.process.channel_shard import ChannelShard
from frostline.testbed.process.lag import Lag
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.open_ledger import SLOT_BYTES, OpenLedger
from frostline.testbed.process.sensors import Sensors
from frostline.testbed.process.stage import LOOK_S, Stage
from frostline.testbed.process.time_scale import TimeScale
from frostline.testbed.run_folder import RunFolder
from frostline.testbed.scenario.resolved import FlightPlan, ResolvedScenario


def conduct(
    season: ResolvedScenario,
    out: Path,
    protocol: str,
    factory: MoteFactory,
    hour_seconds: float | None = None,
    hours: float | None = None,
    first_port: int | None = None,
    on_progress: Callable[[float], None] = lambda hour: None,
    sniff: Sniffer | None = None,
) -> Lag:
    """Run to the end. After Ctrl-C or an error, the folder holds the run so far."""
    end_s = season.last_hour(hours) * HOUR_S
    survey = season.survey(protocol, secrets.token_bytes(32))
    readings = sum(map(len, season.traffic.values())) if season.traffic else 0
    readings = readings or int(end_s / HOUR_S + 1) * season.readings_per_hour
    ledger_bytes = SLOT_BYTES * (readings + len(season.basin)) + (1 << 16)
    machine.require_disk(out, len(season.basin) * FLASH_BYTES + 2 * ledger_bytes)
    pace = TimeScale(hour_seconds)
    with MotePool(season.basin, out / "flash", pace.top_rate, first_port) as pool:
        folder = RunFolder(out, season, survey)
        conductor = Conductor(season, survey, pool, folder, end_s, on_progress, sniff)
        reserve = out / "ledger.reserve"  # so that a disk that fills up cannot take the ledger with it
        try:
            with writing(out):
                reserve.write_bytes(bytes(ledger_bytes))
                pool.start(survey, factory)
            conductor.play(pace)
        finally:
            reserve.unlink(missing_ok=True)
            conductor.finish(hour_seconds)
    return conductor.lag


class Conductor(Stage):
    def __init__(
        self,
        season: ResolvedScenario,
        survey: Survey,
        pool: MotePool,
        folder: RunFolder,
        end_s: float,
        on_progress: Callable[[float], None],
        sniff: Sniffer | None,
    ) -> None:
        self._season, self._end_s, self._on_progress, self._sniff = season, end_s, on_progress, sniff
        self._ledger = OpenLedger(folder.path / "ledger.csv")
        self._sensors = Sensors(pool, self._ledger)
        self._drone = Drone(survey, random.SystemRandom())
        self._frail: set[int] = set()
        super().__init__(pool, folder, Meter(season.basin.batteries_j), self._sensors.rpc, season.seed)

    def play(self, pace: TimeScale) -> None:
        queue, faults = self._queue, self._faults
        queue.add(0.0, Priority.HOUR, self._open_hour)
        queue.add(LOOK_S, Priority.MOTE, self._look)
        for flight in self._season.flights:
            queue.add(flight.at_s, Priority.FLIGHT, self._fly, flight)
        plan_faults(queue, self._season, faults.take_snapshots, faults.arm, faults.begin, faults.end)
        self._pass_on_frames()
        self._settle()
        stops_s = {0.0, self._end_s, *(flight.at_s for flight in self._season.flights)}
        for stop_s in sorted(stop_s for stop_s in stops_s if stop_s <= self._end_s):
            while not self._step(stop_s, pace):
                pass
        self._settle()
        self._pass_on_frames()

    def finish(self, hour_seconds: float | None) -> None:
        self._finish(self._ledger, "processes", hour_seconds)

    def _look(self) -> None:
        if self._frail - self._faults.dead:
            super()._look()
        else:
            self._watch()  # reading the meters holds the clock and every relay up
        self._pass_on_frames()
        now_s = self._shared.now_s()
        self._on_progress(now_s / HOUR_S)
        self._queue.add(now_s + LOOK_S, Priority.MOTE, self._look)

    def _pass_on_frames(self) -> None:
        if self._sniff:
            for sent in sorted(chain.from_iterable(self._pool.ask_shards(ChannelShard.overheard))):
                self._sniff(*sent)

    def _open_hour(self) -> None:
        hour, self._frail = self._meter.hour, self._meter.frail(self._queue.now_s)
        for offer in self._season.offers_in(hour, self._faults.dead):
            self._queue.add(offer.at_s, Priority.OFFER, self._sensors.offer, offer)
        self._queue.add(float((hour + 1) * HOUR_S), Priority.HOUR, self._close_hour)

    def _close_hour(self) -> None:
        super()._close_hour()
        self._open_hour()

    def _fly(self, flight: FlightPlan) -> None:
        self._folder.fly(flight, self._drone, self)
