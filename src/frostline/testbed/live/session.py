"""Runs a live mesh and takes its clients' commands, in segments of at most a survey minute.

Between two segments the clock stands still. Then one command is carried out, and a checkpoint is saved that
names the next segment's end, the horizon. So however the daemon dies, the next one knows a time that no mote
has passed, and goes on from there. To the motes, and in faults.csv, the gap is a crash of them all.

Readings are submitted while the clock runs. A flight is one command, and so one instant.
"""

import math
import random
from collections.abc import Iterable
from typing import Any

from msgspec import DecodeError, Raw, msgpack
from msgspec.structs import replace

from frostline.drone.dump import Drone
from frostline.drone.state import SurveyState
from frostline.errors import UserError, writing
from frostline.formats.roster import Roster
from frostline.formats.survey import DIRECT, HOUR_S, PAYLOAD_BYTES, Survey
from frostline.inputs.tables import mote_id
from frostline.mote.mote import Mote
from frostline.record.events import FaultBegan, Flown, HourClosed, RostersKept, RunEvent, SnapshotTaken
from frostline.record.log import EVENTS, read_events
from frostline.record.run_folder import RunFolder, home_of
from frostline.sim.event_queue import EventQueue
from frostline.sim.faults import (
    KINDS,
    Crash,
    Destroy,
    Fault,
    Rollback,
    Skew,
    Wipe,
    refuse_vast_skew,
    vast_skews,
)
from frostline.sim.gateways import Uplinks
from frostline.sim.meter import Meter, SavedMeter
from frostline.sim.on_time_meter import OnTimeMeter, SavedOnTimes
from frostline.sim.runner import Runner
from frostline.sim.scenario.resolve import lone_fault
from frostline.sim.scenario.resolved import Basin, ResolvedScenario
from frostline.testbed.live import control
from frostline.testbed.live.control import Command, ControlServer, receive
from frostline.testbed.live.folder import NO_METER, Checkpoint, save_checkpoint
from frostline.testbed.live.office_lines import OfficeLines
from frostline.testbed.process.backend import POLL_S, ProcessBackend
from frostline.testbed.process.flash_file import is_image
from frostline.testbed.process.lock_step import LockStepBackend
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.time_scale import TimeScale

_SEGMENT_WALL_S_MAX = 0.5  # at the quickest pace; a command waits for a segment's end
_SUBMISSIONS_A_STEP_MAX = 16  # each waits for the disk
_FAULT_HOURS_MAX = 1e6
_ROUNDING_S = HOUR_S / 2_000  # a snapshot's hour is printed with three decimals


class LiveSession:
    """A live mesh from one start of its daemon to the next stop: `boot`, `serve`, then `finish`."""

    def __init__(
        self,
        folder: RunFolder,
        survey: Survey,
        basin: Basin,
        saved: Checkpoint,
        pool: MotePool,
        time_scale: TimeScale,
    ) -> None:
        self._folder = folder
        self._state = folder.state
        self._survey = survey
        self._basin = basin
        self._saved = saved
        saved.catch_up_with(folder.state.last_s)
        self._pool = pool
        self._rosters = folder.state.rosters or SurveyState.at_deployment(survey.deployed)
        self._meter = self._new_meter()
        self._restore_meter()
        queue = EventQueue()
        self._backend = self._new_backend(queue, time_scale)
        self._backend.lag.worst_s = saved.lag_s
        self._runner = Runner(self._backend, queue, self._meter, folder, folder.started.seed)
        self._faults = self._runner.faults
        gateways = folder.started.gateways
        disks = {gateway.mote: pool.make_gateway(gateway.mote) for gateway in gateways}
        self._uplinks = Uplinks(self._runner, folder, gateways, disks, OfficeLines(folder.path))
        self._segment_s = min(POLL_S, _SEGMENT_WALL_S_MAX * time_scale.top_rate)
        self._is_stopping = False
        self._killed: list[int] = []
        pool.on_killed = self._killed.append

    def _new_meter(self) -> Meter:
        if self._survey.link_layer == DIRECT:
            return Meter(self._basin.batteries_j)
        return OnTimeMeter(self._basin.batteries_j, self._folder.started.board)

    def _restore_meter(self) -> None:
        """Restore the counts of each mote's frames and energy from the checkpoint.

        If that has none, the batteries are worked out from the log's finished hours, and the unfinished hour
        is lost.
        """
        meter = self._meter
        if self._saved.meter == NO_METER:
            for event in read_events(self._folder.path / EVENTS, RunEvent)[0]:
                if isinstance(event, HourClosed) and event.hour >= meter.hour:
                    meter.hour = event.hour + 1
                    for row in event.radio:
                        meter.drain(row.mote, row.energy_mj)
            return
        try:
            counts, on_times = msgpack.decode(self._saved.meter, type=tuple[SavedMeter, SavedOnTimes | None])
        except DecodeError as error:
            raise UserError(f"the meter in its checkpoint is damaged ({error}); restore that") from error
        meter.restore(counts)
        if on_times and isinstance(meter, OnTimeMeter):
            meter.restore_on_times(on_times)

    def _new_backend(self, queue: EventQueue, time_scale: TimeScale) -> ProcessBackend | LockStepBackend:
        survey, meter, folder = self._survey, self._meter, self._folder
        if not isinstance(meter, OnTimeMeter):
            return ProcessBackend(self._pool, meter, folder, time_scale)
        started = folder.started
        site = ResolvedScenario(
            started.name,
            started.seed,
            math.inf,
            survey.readings_per_hour,
            self._basin,
            link_layer=survey.link_layer,
            board=started.board,
        )
        return LockStepBackend(self._pool, site, survey, queue, meter, folder, self._saved.hour_seconds)

    def boot(self) -> None:
        if self._saved.horizon_s:
            self._pool.prepare(self._survey, Mote, self._pool.shard_of)
            self._resume()
        else:
            self._pool.start(self._survey, Mote)
        self._backend.settle()

    def serve(self) -> None:
        """Run the mesh until `stop`. Clients are let in once there is a checkpoint for them to read."""
        self._uplinks.start()
        self._begin_segment()
        server = ControlServer(home_of(self._folder.path))
        try:
            self._runner.run_until(math.inf, lambda: self._poll(server))
        finally:
            server.close()

    def stop(self) -> None:
        self._is_stopping = True

    def finish(self) -> None:
        self._backend.settle()
        self._save()
        self._folder.finish(
            self._saved.now_s, hour_seconds=self._saved.hour_seconds, **self._backend.finish()
        )
        self._saved.process = None
        save_checkpoint(self._folder.path, self._saved)

    def _resume(self) -> None:
        """Put back the faults in force, with no mote running, and boot the motes at the horizon."""
        self._backend.set_clock(max(self._saved.now_s, self._state.last_s))
        self._faults.flash_as_of_s = self._saved.now_s
        self._faults.destroy(self._state.drained)
        for fault in self._faults_in_force():
            self._faults.replay(fault)
        if self._survey.link_layer != DIRECT:  # an earlier release accepted these, and the mesh then stopped
            for mote, hours in vast_skews(self._faults_in_force()).items():
                self._faults.inject(self._new_fault(Skew, [mote], None, hours=-hours))
        # The operator has given their word that these files are lost, or the client would not have gone on.
        if lost := [
            mote
            for mote in self._living()
            if not is_image(self._pool.flash_of(mote), self._survey.flash_bytes)
        ]:
            self._faults.inject(self._new_fault(Wipe, lost, self._saved.horizon_s))
        self._faults.inject(self._new_fault(Crash, self._living(), self._saved.horizon_s))
        self._backend.set_clock(self._saved.horizon_s)
        self._runner.queue.run_until(self._saved.horizon_s)

    def _poll(self, server: ControlServer) -> bool:
        """Carry out waiting commands between two steps of the run. Return False once the mesh is to stop."""
        if self._runner.queue.now_s < self._saved.horizon_s:
            for _ in range(min(len(server.submissions), _SUBMISSIONS_A_STEP_MAX)):
                self._submit(server.submissions.popleft())
            return True
        self._reboot_the_killed()
        # One command at an instant, because the run's files do not tell the order of things within one.
        command = server.commands.popleft() if server.commands else None
        result = self._carry_out(command) if command else None
        is_going_on = not self._is_stopping
        if is_going_on:
            self._begin_segment()
        if command:
            command.reply(result)
        return is_going_on

    def _begin_segment(self) -> None:
        self._saved.horizon_s = self._backend.now_s() + self._segment_s
        self._runner.pause_at(self._saved.horizon_s)
        self._save()

    def _save(self) -> None:
        self._backend.read_meters()
        saved = self._saved
        saved.now_s = self._backend.now_s()
        saved.motes_up = sum(map(self._pool.shared.is_up, self._pool.addresses))
        saved.dead = self._faults.dead
        saved.lag_s = self._backend.lag.worst_s
        on_times = self._meter.saved_on_times() if isinstance(self._meter, OnTimeMeter) else None
        saved.meter = Raw(msgpack.encode((self._meter.saved(), on_times)))
        save_checkpoint(self._folder.path, saved)

    def _submit(self, command: Command) -> None:
        assert isinstance(command.request, control.Submit)
        mote, payload = command.request.mote, command.request.payload
        try:
            mote_id(mote, self._survey.deployed, "")
            if len(payload) != PAYLOAD_BYTES:
                raise UserError(f"the payload has {len(payload)} bytes; a reading holds {PAYLOAD_BYTES}")
        except UserError as error:
            command.reply(error)
        else:
            self._runner.offer(mote, payload, command.reply)

    def _carry_out(self, command: Command) -> object:
        self._backend.settle()
        fault = None
        try:
            match command.request:
                case control.Inject(table, for_hours):
                    fault = self._plan_fault(table, for_hours)
                case control.Snapshot():
                    return self._take_snapshot()
                case control.Retire(motes):
                    self._rosters.retire(self._survey, motes, self._backend.now_s())
                    self._keep_rosters(self._rosters)
                case control.TakeOff():
                    self._attend_flight(command)
                case control.Stop():
                    self.stop()
                case _:
                    raise UserError("the mesh takes that command only from a drone that has taken off")
        except UserError as error:
            return error
        # A failure from here on would leave a fault half done, so it stops the mesh.
        return self._inject(fault) if fault else None

    # Faults

    def _plan_fault(self, table: dict[str, Any], for_hours: float | None) -> Fault:
        """The fault that a command asks for. `table` is a scenario's [[fault]] without its times."""
        now_s = self._backend.now_s()
        kind = KINDS.get(table["kind"], Destroy)  # `lone_fault` refuses one that is unknown
        table["at"] = now_s / HOUR_S
        if kind.lasts:
            if for_hours is None or not 0 <= for_hours <= _FAULT_HOURS_MAX:
                raise UserError(
                    f"say how long the {table['kind']} lasts: give --for with 0 or more survey hours"
                )
            table["until"] = table["at"] + for_hours
        if kind is Rollback or ("to" in table and "to" in kind.columns()):
            table["to"] = self._snapshot_by(table.get("to", table["at"]))
        fault = lone_fault(
            table, self._basin, self._folder.started.seed, self._next_number(), self._faults.dead
        )
        if for_hours is not None and not kind.lasts:
            raise UserError(f"a fault of kind {fault.kind} has no end; remove --for")
        if not fault.motes:
            raise UserError("that selects no living mote; widen the selection")
        refuse_vast_skew(fault, self._faults_in_force(), "")
        return replace(fault, at_s=now_s, until_s=None if for_hours is None else now_s + for_hours * HOUR_S)

    def _inject(self, fault: Fault) -> FaultBegan:
        self._faults.inject(fault)
        self._runner.queue.run_until(fault.at_s)  # it may end at once
        return fault.began(fault.at_s)

    def _reboot_the_killed(self) -> None:
        self._backend.watch()
        while self._killed:
            self._reboot(self._killed.pop(0))

    def _reboot(self, mote: int) -> None:
        """Record and play a crash of a mote whose process was killed from outside.

        If its flash went too, that is a wipe besides.
        """
        if mote not in self._faults.dead:
            for kind in (
                [Crash] if is_image(self._pool.flash_of(mote), self._survey.flash_bytes) else [Wipe, Crash]
            ):
                self._inject(self._new_fault(kind, [mote], self._backend.now_s()))

    def _faults_in_force(self) -> list[Fault]:
        return list(map(Fault.of, self._state.faults_unended))

    def _new_fault(
        self, kind: type[Fault], motes: Iterable[int], until_s: float | None, **keys: Any
    ) -> Fault:
        now_s = self._backend.now_s()
        return kind(number=self._next_number(), at_s=now_s, motes=tuple(motes), until_s=until_s, **keys)

    def _next_number(self) -> int:
        return len(self._state.faults_begun)

    def _living(self) -> list[int]:
        return [mote for mote in self._pool.addresses if mote not in self._faults.dead]

    def _take_snapshot(self) -> float:
        """Save every mote's flash for later rollbacks, and return the hour."""
        now_s = self._backend.now_s()
        with writing(self._folder.path / "flash"):
            self._backend.save_flash(self._living(), str(now_s / HOUR_S))
        self._folder.add(SnapshotTaken(now_s))
        return now_s / HOUR_S

    def _snapshot_by(self, hour: float) -> float:
        older_s = [at_s for at_s in self._state.snapshots_s if at_s <= hour * HOUR_S + _ROUNDING_S]
        if not older_s:
            raise UserError("no snapshot is that old; take one with `frostline snapshot`, then roll back")
        return older_s[-1] / HOUR_S

    # Flights

    def _attend_flight(self, take_off: Command) -> None:
        """Relay the drone's frames to and from the motes, until the flight ends.

        The flight is recorded when it lands, or earlier if it makes a new roster.
        """
        flights = len(self._state.flights)
        has_met_motes = False
        take_off.reply((self._backend.now_s(), self._rosters), last=False)
        while command := receive(take_off.link):
            match command.request:
                case control.Exchange(mote, frame):
                    has_met_motes = True
                    command.reply(self._exchange(mote, frame), last=False)
                case control.KeepRosters(rosters):
                    if rosters.members.standing != self._rosters.members.standing:
                        self._record_flight(rosters.members.standing)
                    self._keep_rosters(rosters)
                    command.reply(None, last=False)
                case _:
                    break
        if has_met_motes and len(self._state.flights) == flights:
            self._record_flight(None)

    def _exchange(self, mote: int, request: bytes) -> bytes | None:
        return dict(self._backend.exchange([mote], lambda _: request)).get(mote)

    def _keep_rosters(self, rosters: SurveyState) -> None:
        self._folder.add(RostersKept(self._backend.now_s(), rosters))
        self._rosters = rosters

    def _record_flight(self, called: Roster | None) -> None:
        """Log a flight, with all that each mote holds, so that the checker can judge it.

        `called` is the roster of its roll call, if it made one. The extra visits that read the motes do not
        tell them of it.
        """
        self._reboot_the_killed()  # or the record would have them up, and silent
        self._backend.settle()
        motes = [mote for mote in self._pool.addresses if called is None or mote in called]
        flights = self._state.flights
        retired = self._rosters.members.retired.difference(*(flight.retire for flight in flights))
        flown = Flown(self._backend.now_s(), len(flights), called is not None, tuple(sorted(retired)))
        drone = Drone(self._survey, random.SystemRandom(), self._rosters)
        self._folder.add_flight(flown, self._rosters, drone.pull(motes, self._backend))
        if self._survey.link_layer != DIRECT and called is None:  # only a mote that sleeps can miss the drone
            self._folder.add_coverage(flown, motes)
        self._keep_rosters(self._rosters)  # the visits may have shown that an older roster is closed
