"""Plays a season on a `Fleet` by the wall clock, and writes the run's folder.

The conductor is the sensors' client, the drone and the hand of fate. It keeps the simulator's agenda, so
things happen in the same order however late they are. The clock is held until every mote has booted, at each
flight, and at the end; everything else happens while it runs.
"""

import random
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from frostline.drone.flight import Drone
from frostline.formats.survey import FLASH_BYTES, HOUR_S, Survey
from frostline.testbed.agenda import Agenda, Rank
from frostline.testbed.fault_plan import plan_faults
from frostline.testbed.meter import Meter
from frostline.testbed.processes import machine, wire
from frostline.testbed.processes.faults import Faults
from frostline.testbed.processes.fleet import Fleet
from frostline.testbed.processes.lag import Lag
from frostline.testbed.processes.mote_process import MoteFactory
from frostline.testbed.processes.open_ledger import SLOT_BYTES, OpenLedger
from frostline.testbed.processes.pace import LOOK_WALL_S, Pace
from frostline.testbed.processes.relay import Relay
from frostline.testbed.processes.sensors import Sensors
from frostline.testbed.run_folder import RunFolder, writing
from frostline.testbed.season import Flight, Season

_LOOK_S = 60.0  # between looks at batteries and the motes' health


def conduct(
    season: Season,
    out: Path,
    protocol: str,
    factory: MoteFactory,
    hour_seconds: float | None = None,
    hours: float | None = None,
    first_port: int | None = None,
    on_progress: Callable[[float], None] = lambda hour: None,
) -> Lag:
    """Run to the end. After Ctrl-C or an error, the folder holds the run so far."""
    end_s = season.last_hour(hours) * HOUR_S
    survey = Survey(
        season.name, len(season.basin), season.readings_per_hour, protocol, secrets.token_bytes(32)
    )
    readings = sum(map(len, season.traffic.values())) if season.traffic else 0
    readings = readings or int(end_s / HOUR_S + 1) * season.readings_per_hour
    ledger_bytes = SLOT_BYTES * (readings + len(season.basin)) + (1 << 16)
    machine.require_disk(out, len(season.basin) * FLASH_BYTES + 2 * ledger_bytes)
    pace = Pace(hour_seconds)
    with Fleet(season.basin, out / "flash", pace.top_rate, first_port) as fleet:
        conductor = Conductor(season, survey, fleet, RunFolder(out, season, survey), end_s, on_progress)
        reserve = out / "ledger.reserve"  # so that a disk that fills up cannot take the ledger with it
        try:
            with writing(out):
                reserve.write_bytes(bytes(ledger_bytes))
                fleet.start(survey, factory)
            conductor.play(pace)
        finally:
            reserve.unlink(missing_ok=True)
            conductor.finish(hour_seconds)
    return conductor.lag


class Conductor:
    """Also the drone's `Link`."""

    def __init__(
        self,
        season: Season,
        survey: Survey,
        fleet: Fleet,
        folder: RunFolder,
        end_s: float,
        on_progress: Callable[[float], None],
    ) -> None:
        self.lag = Lag()
        self._began_wall_s = time.monotonic()
        self._season, self._fleet, self._board, self._folder = season, fleet, fleet.board, folder
        self._end_s, self._on_progress = end_s, on_progress
        self._agenda, self._meter = Agenda(), Meter(season.basin.batteries_j)
        self._ledger = OpenLedger(folder.path / "ledger.csv")
        self._faults = Faults(fleet, self._meter, folder, season.seed)
        self._sensors = Sensors(fleet, self._ledger)
        self._caller = self._sensors.caller
        self._drone = Drone(survey, random.SystemRandom())

    def now_s(self) -> float:
        return self._board.now_s()

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        for mote, reply in self._caller.call_each(motes, wire.SERVE, request_for, self._fleet.watch):
            if reply.granted:
                yield mote, reply.body

    def play(self, pace: Pace) -> None:
        agenda, faults = self._agenda, self._faults
        agenda.add(0.0, Rank.HOUR, self._open_hour)
        agenda.add(_LOOK_S, Rank.MOTE, self._look)
        for flight in self._season.flights:
            agenda.add(flight.at_s, Rank.FLIGHT, self._fly, flight)
        plan_faults(agenda, self._season, faults.take_snapshots, faults.arm, faults.begin, faults.end)
        self._settle()
        stops_s = {0.0, self._end_s, *(flight.at_s for flight in self._season.flights)}
        for stop_s in sorted(stop_s for stop_s in stops_s if stop_s <= self._end_s):
            self._play_to(stop_s, pace)
        self._settle()

    def finish(self, hour_seconds: float | None) -> None:
        end_s, lag = self._board.now_s(), self.lag
        self._caller.hang_up()
        self._faults.write_unended()
        lag.dropped = self._fleet.dropped()
        more = {
            "hour_seconds": hour_seconds,
            "wall_s": round(time.monotonic() - self._began_wall_s, 1),
            "lagged": lag.spells(),
            "dropped_datagrams": lag.dropped,
        }
        self._folder.finish(self._ledger, end_s, "processes", round(lag.worst_s, 1), **more)

    def _play_to(self, stop_s: float, pace: Pace) -> None:
        agenda, board = self._agenda, self._board
        while True:
            late_s = board.take_lateness_s()
            pace.tick(board, late_s, stop_s)
            self._caller.listen(min(board.wall_s_until(min(agenda.next_s, stop_s)), LOOK_WALL_S))
            now_s = board.now_s()
            self.lag.note(now_s, max(late_s, now_s - agenda.next_s))
            agenda.run_until(now_s)
            if now_s == stop_s:
                return

    def _settle(self) -> None:
        """Wait until every mote that is up has booted, answered its offers and had its notices taken."""
        unsettled: Sequence[int] = range(len(self._season.basin))
        while unsettled or self._caller.awaits_reply():
            replies = self._caller.call_each(unsettled, wire.PING, lambda _: b"", self._fleet.watch)
            unsettled = [mote for mote, reply in replies if not reply.granted]
            self._caller.listen(0.01)
            self._fleet.watch()

    def _look(self) -> None:
        self._fleet.watch()
        self._read_meters()
        self._faults.drain_batteries()
        now_s = self._board.now_s()
        self._on_progress(now_s / HOUR_S)
        self._agenda.add(now_s + _LOOK_S, Rank.MOTE, self._look)

    def _read_meters(self) -> None:
        for tally in self._fleet.ask_relays(Relay.hand_over):
            self._meter.tally.add(tally)

    def _open_hour(self) -> None:
        hour = self._meter.hour
        for offer in self._season.offers_in(hour, self._faults.dead):
            self._agenda.add(offer.at_s, Rank.OFFER, self._sensors.offer, offer)
        self._agenda.add(float((hour + 1) * HOUR_S), Rank.HOUR, self._close_hour)

    def _close_hour(self) -> None:
        self._read_meters()
        self._folder.add_kinds(self._meter.kinds())
        self._folder.add_radio(self._meter.close_hour(lambda mote: int(self._board.flash_bytes[mote])))
        self._open_hour()

    def _fly(self, flight: Flight) -> None:
        self._folder.add_flight(flight, self._drone.fly(flight.motes, self, flight.roll_call))
