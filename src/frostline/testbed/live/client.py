"""The Python interface to a live mesh, for sensors' clients and operators. The commands only call it.

A *live mesh* is a rehearsal in which each mote is a process that keeps running. A background program, its
*daemon*, runs them.
"""

import fcntl
import math
import os
import secrets
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from os import PathLike
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any, cast

from frostline.device.sensor import GRACE_S
from frostline.errors import UserError, writing
from frostline.formats.probe import ProbeLayout
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES, Survey
from frostline.formats.survey_file import read_survey
from frostline.record.events import FaultBegan, GatewayRow, RunEvent
from frostline.record.log import EVENTS, LOCK, LogReader, require_no_hole
from frostline.record.run_folder import home_of, is_live, require_whole
from frostline.record.state import RunState
from frostline.sim.backend import Receipt
from frostline.testbed.live import control
from frostline.testbed.live.folder import (
    Checkpoint,
    noted_failure,
    read_checkpoint,
    require_own,
    save_checkpoint,
)
from frostline.testbed.live.status import Injected, Reading, State, Status, injected

if TYPE_CHECKING:
    from frostline.testbed.live.transport import LiveTransport

DEFAULT_SCENARIO = Path(__file__).with_name("default.toml")
DEFAULT_HOUR_SECONDS = 60.0  # a seal takes about half a minute, and the window lasts 48

_POLL_WALL_S = 0.05
_OVERDUE_WINDOWS = 2  # a source that is down, damaged or set back may never tell of an expiry
_OWNER_ONLY = 0o700


class NotAccepted(Exception):
    """The error for a reading that a mote did not accept.

    Unless the mote `refused` the reading, it went down before it answered, and may have kept it.
    """

    def __init__(self, mote: int, refusal: str) -> None:
        why = (
            f"refused the reading: {refusal}" if refusal else "may have kept the reading, but gave no answer"
        )
        super().__init__(f"mote {mote} {why}")
        self.refused = bool(refusal)


class UnknownReading(UserError):
    """No mote of the mesh accepted the reading that was asked for."""


class MeshIsDown(UserError):
    """No daemon runs the mesh."""


def _is_still_on_flash(mote: int, at_s: float, faults: Iterable[FaultBegan]) -> bool:
    """Whether the mote still has what it wrote at `at_s`. A rollback may bring back what a wipe took."""
    as_of_s = math.inf
    for fault in sorted(faults, key=lambda one: -one.at_s):
        if mote in fault.motes and at_s <= fault.at_s < as_of_s:
            if fault.kind == "wipe":
                return False
            if fault.kind == "rollback":
                as_of_s = fault.keys["to"] * HOUR_S
    return at_s <= as_of_s or math.isclose(at_s, as_of_s)


def _was_damaged(mote: int, at_s: float, faults: Iterable[FaultBegan]) -> bool:
    kinds = {one.kind for one in faults if mote in one.motes and at_s <= one.at_s} - {"wipe", "rollback"}
    if not kinds:
        return False
    from frostline.sim.faults import KINDS

    return any(KINDS[kind].loses_data for kind in kinds if kind in KINDS)


class LiveMesh:
    """A client of the live mesh in one folder, whether that mesh is up or down.

    It keeps no connection, so threads may share it and it outlasts a restart. Times are survey hours. A
    mistake that the user can fix raises `UserError`.
    """

    def __init__(self, run: str | PathLike[str]) -> None:
        self.run = Path(run)
        self._read = RunState(), LogReader(self.run / EVENTS)  # the log so far, and where it goes on
        self._survey_read = b""  # whose key is that mesh's alone
        self._reading_log = threading.Lock()

    # The operator

    def up(
        self,
        scenario: str | PathLike[str] | None = None,
        *,
        hour_seconds: float | None = None,
        protocol: str | None = None,
        radio: str | None = None,
        depths_m: Sequence[float] = (),
        wipe_lost: bool = False,
        gateways: Sequence[int] = (),
    ) -> Status:
        """Start a new mesh with the scenario's motes and radio, or resume the one that is here.

        With `wipe_lost`, a mote whose flash file is missing or cut short starts on blank flash, and is not
        waited for.
        """
        if hour_seconds is not None and not 1 <= hour_seconds <= HOUR_S:
            raise UserError(f"--hour-seconds is {hour_seconds:g}; make it a number from 1 to {HOUR_S}")
        if not is_live(self.run):
            self._deploy(Path(scenario or DEFAULT_SCENARIO), protocol, radio, tuple(depths_m), gateways)
        elif scenario or protocol or radio or depths_m or gateways:
            raise UserError(
                f"{self.run} already holds a mesh; resume it with `frostline up {self.run}` alone,"
                " or choose another folder"
            )
        if link := self._reach():
            link.close()
        while not self._is_running():
            with self._lock() as lock:
                if lock:
                    require_whole(self.run, EVENTS, "links.csv")
                    if not wipe_lost:
                        self._require_flash()
                    self._start_daemon(lock, "same" if hour_seconds is None else str(hour_seconds))
                    break
            time.sleep(_POLL_WALL_S)
        status = self.status()
        if hour_seconds not in (None, status.hour_seconds):
            raise UserError(
                f"{self.run} is already up at another pace; first run `frostline down {self.run}`"
            )
        return status

    def down(self) -> Status:
        """Stop every process and finish the run's folder, also after they were killed."""
        while True:
            if link := self._reach():
                with link, suppress(ConnectionError):
                    control.call(link, control.Stop())
            with self._lock() as lock:
                if lock:
                    if read_checkpoint(self.run).process is not None:
                        require_whole(self.run, EVENTS)
                        self._require_flash()
                        self._start_daemon(lock, "none")
                    return self.status()
            time.sleep(_POLL_WALL_S)

    def status(self) -> Status:
        running = self._is_running()
        saved = read_checkpoint(self.run)
        survey = read_survey(self.run / "survey.toml")
        with self._state() as state:
            counts = Counter(entry.state for entry in state.ledger)
            faults = [injected(fault) for fault in state.faults_unended if fault.until_s is not None]
            if not running:
                saved.catch_up_with(state.last_s)
        was_killed = saved.process is not None and not running
        return Status(
            name=survey.name,
            running=running,
            process=saved.process if running else None,
            hour=saved.now_s / HOUR_S,
            hour_seconds=saved.hour_seconds,
            motes=survey.deployed,
            motes_up=saved.motes_up if running else 0,
            motes_destroyed=len(saved.dead),
            roster=state.rosters.members.standing.size if state.rosters else survey.deployed,
            retired=len(state.rosters.members.retired) if state.rosters else 0,
            quorum=survey.quorum,
            readings={word: counts[word] for word in ("sealed", "pending", "expired", "refused", "unknown")},
            faults=faults,
            snapshots=[at_s / HOUR_S for at_s in state.snapshots_s],
            flights=len(state.flights),
            failure=noted_failure(self.run)
            or saved.failure
            or ("it was killed, or is still starting or stopping" if was_killed else ""),
        )

    def survey(self) -> Survey:
        read_checkpoint(self.run)  # for its plainer word on a folder that is no live mesh
        return read_survey(self.run / "survey.toml")

    def inject(
        self,
        kind: str,
        *,
        motes: Iterable[int] | None = None,
        fraction: float | None = None,
        disc: tuple[float, float, float] | None = None,
        for_hours: float | None = None,
        **keys: float,
    ) -> Injected:
        """Begin a fault now. `disc` is x, y and a fraction; with no selection, every mote is hit.
        `keys` are the kind's own, as in a scenario."""
        selection = {
            "motes": None if motes is None else list(motes),
            "fraction": fraction,
            "disc": disc and dict(zip(("x", "y", "fraction"), disc, strict=True)),
        }
        table = {"kind": kind, **keys} | {key: given for key, given in selection.items() if given is not None}
        return injected(self._operate(control.Inject(table, for_hours), FaultBegan))

    def snapshot(self) -> float:
        """Save a copy of every mote's flash, and return the hour to give as a later rollback's `to`."""
        return float(self._operate(control.Snapshot(), float))

    def retire(self, motes: Iterable[int]) -> None:
        """Declare that `motes` will never speak again, so that roll calls do not count them."""
        self._operate(control.Retire(list(map(int, motes))))

    def wait_until(self, hour: float) -> None:
        while read_checkpoint(self.run).now_s < hour * HOUR_S:
            self._pause()

    # A sensor

    def submit(self, mote: int, payload: bytes, timeout_s: float = math.inf) -> Reading:
        """Give `mote` a reading, padded with zeros. Return it once it is on flash, or raise `NotAccepted`."""
        request = control.Submit(int(mote), bytes(payload).ljust(PAYLOAD_BYTES, b"\0"))
        if is_live(self.run):
            with self._state():  # a damaged log is refused before a mote has the reading, not after
                pass
        try:
            receipt = self._call(request, Receipt, max(timeout_s, GRACE_S))
        except (ConnectionError, TimeoutError) as error:
            raise NotAccepted(mote, "") from error
        if not receipt.reading:
            raise NotAccepted(mote, receipt.refusal)
        try:
            return self.reading(receipt.reading)
        except UserError as error:
            raise UserError(f"mote {mote} has accepted reading {receipt.reading}, but {error}") from error

    def reading(self, reading_id: str) -> Reading:
        dead = read_checkpoint(self.run).dead
        with self._state() as state:
            found, faults = state.ledger.find(reading_id), state.faults_begun
        if found is None:
            raise UnknownReading(
                f"no mote of {self.run} accepted {reading_id!r}; give an id that `submit` gave"
            )
        at_s, mote, _ = found.offer
        settled_s = found.expired_at_s if found.sealed_at_s is None else found.sealed_at_s
        settled_at = None if settled_s is None else settled_s / HOUR_S
        fate, is_wiped = cast(State, found.state), not _is_still_on_flash(mote, at_s, faults)
        return Reading(
            reading_id,
            mote,
            at_s / HOUR_S,
            fate,
            settled_at,
            mote in dead,
            is_wiped,
            fate == "pending" and _was_damaged(mote, at_s, faults) and not self._flash_has(mote, reading_id),
        )

    def _flash_has(self, mote: int, reading_id: str) -> bool:
        from frostline.testbed.live.kept import readings_on
        from frostline.testbed.process.flash_file import image_in

        with suppress(OSError):
            image = image_in(self.run / "flash" / f"{mote}.bin", self.survey().flash_bytes)
            return reading_id in readings_on(image)
        return False

    def wait(self, reading_id: str, timeout_s: float = math.inf) -> Reading:
        """Wait for a reading to seal, and return its state.

        The wait also ends if the reading expires, is lost by its source or is two windows old, or after
        `timeout_s` real seconds.
        """
        give_up_s = time.monotonic() + timeout_s
        overdue_s = _OVERDUE_WINDOWS * self.survey().window_s
        while True:
            oldest_s = read_checkpoint(self.run).now_s - overdue_s
            reading = self.reading(reading_id)
            is_lost = reading.source_destroyed or reading.source_wiped or reading.source_damaged
            is_hopeless = is_lost or reading.at * HOUR_S < oldest_s
            if reading.state != "pending" or is_hopeless or time.monotonic() >= give_up_s:
                return reading
            self._pause()

    # The drone

    @contextmanager
    def take_off(self) -> Iterator["LiveTransport"]:
        """Yield a link for one flight, which `frostline fly` uses.

        The mesh's clock is held, and other commands wait, until the flight ends.
        """
        from frostline.testbed.live.transport import LiveTransport

        with self._connect() as link:
            transport = LiveTransport(self.run, link)
            yield transport
            transport.land()

    def _deploy(
        self,
        scenario_path: Path,
        protocol: str | None,
        radio: str | None,
        depths_m: tuple[float, ...],
        gateways: Sequence[int],
    ) -> None:
        """Make the folder of a mesh that has yet to boot."""
        from frostline.mote.protocols import DEFAULT_PROTOCOL, check_protocol
        from frostline.sim.scenario.resolve import load_scenario
        from frostline.sim.script import new_run_folder
        from frostline.testbed.process.machine import require_disk

        run = self.run
        if protocol is not None:
            check_protocol(protocol)
        scenario = load_scenario(scenario_path, protocol or DEFAULT_PROTOCOL, radio)
        scenario.require_no_upkeep("a live mesh")
        scenario = scenario.with_gateways(map(GatewayRow, gateways), "--gateway: ")
        scenario = replace(
            scenario,
            depths_m=ProbeLayout(depths_m).depths_m if depths_m else scenario.depths_m,
            start_unix_s=int(time.time()) if scenario.start_unix_s is None else scenario.start_unix_s,
        )
        if run.is_file():
            raise UserError(
                f"{run} is a file; name a folder for the mesh, and give a scenario with --scenario"
            )
        if run.exists() and any(run.iterdir()):
            raise UserError(f"{run} is neither empty nor a live mesh; choose another folder")
        require_disk(run, len(scenario.basin) * scenario.flash_bytes)
        with writing(run):
            run.mkdir(_OWNER_ONLY, parents=True, exist_ok=True)
            if run.stat().st_uid == os.geteuid():
                run.chmod(_OWNER_ONLY)  # for the keys in survey.toml
            require_own(run)
            home_of(run).mkdir(_OWNER_ONLY)
        survey = scenario.survey(protocol or DEFAULT_PROTOCOL, secrets.token_bytes(32))
        new_run_folder(run, scenario, survey, "live", durable=True)
        save_checkpoint(run, Checkpoint(DEFAULT_HOUR_SECONDS))

    @contextmanager
    def _state(self) -> Iterator[RunState]:
        """Yield the run's state as of now, after reading the log's new events."""
        with self._reading_log:
            survey = (self.run / "survey.toml").read_bytes()
            if survey != self._survey_read or self._read[1].is_outdated():  # a new mesh is here, or a backup
                self._read, self._survey_read = (RunState(), LogReader(self.run / EVENTS)), survey
            state, log = self._read
            require_no_hole(log.path, log.offset)
            for event in log.new_events(RunEvent):
                state.apply(event)
            yield state

    @contextmanager
    def _lock(self) -> Iterator[IO[bytes] | None]:
        """Take the mesh's lock and yield it, or yield None if a daemon has it."""
        with (home_of(self.run) / LOCK).open("ab") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                yield None
            else:
                yield lock

    def _require_flash(self) -> None:
        """Refuse to start if the flash file of a living mote is missing.

        A daemon would boot that mote on blank flash, though its file may be on a disk that is not mounted.
        """
        from frostline.sim.faults import KINDS
        from frostline.testbed.process.flash_file import is_image

        with self._state() as state:
            if not (read_checkpoint(self.run).horizon_s or state.last_s):  # it has yet to be deployed
                return
            fatal = (fault.motes for fault in state.faults_begun if KINDS[fault.kind].is_fatal)
            dead = set(state.drained).union(*fatal)
        paths = (
            self.run / "flash" / f"{mote}.bin" for mote in range(self.survey().deployed) if mote not in dead
        )
        flash_bytes = self.survey().flash_bytes
        if away := [path for path in paths if not is_image(path, flash_bytes)]:
            raise UserError(
                f"the flash of {len(away):,} of the motes is missing or cut short, as {away[0]} is; put it"
                f" back. If it is lost, `frostline up {self.run} --wipe-lost` boots them on blank flash"
            )

    def _start_daemon(self, lock: IO[bytes], pace: str) -> None:
        """Start the mesh's daemon, and return once it listens or has finished its work."""
        log = home_of(self.run) / "daemon.log"
        # Without -P it would import modules from the working folder, which may be a mesh that somebody sent.
        command = [
            sys.executable,
            "-P",
            "-m",
            "frostline.testbed.live.daemon",
            str(self.run.absolute()),
            pace,
        ]
        with log.open("ab") as output:
            daemon = subprocess.Popen(
                command, stdin=lock, stdout=output, stderr=output, start_new_session=True
            )
        threading.Thread(target=daemon.wait, daemon=True).start()  # so that it leaves no zombie
        while daemon.returncode is None and not self._is_running():
            time.sleep(_POLL_WALL_S)
        if daemon.returncode:
            why = noted_failure(self.run) or read_checkpoint(self.run).failure or f"see {log}"
            raise UserError(f"the mesh did not start: {why}")

    def _is_running(self) -> bool:
        return control.is_attended(home_of(self.run))

    def _pause(self) -> None:
        if not control.is_attended(home_of(self.run), _POLL_WALL_S):  # one that is paused must not hold it up
            raise self._is_down()
        time.sleep(_POLL_WALL_S)

    def _reach(self) -> socket.socket | None:
        """Connect to the mesh's daemon, as every command does.

        Returns None if the mesh is down, and raises an error if it belongs to another user.
        """
        read_checkpoint(self.run)
        require_own(self.run, home_of(self.run))
        if not (link := control.connect(home_of(self.run))):
            return None
        with ExitStack() as refused:
            refused.enter_context(link)
            if not control.is_own_user(link):
                raise UserError(f"another user's process listens in {self.run}; have them stop it")
            if not (saved := read_checkpoint(self.run)).format:  # a daemon saves one before it listens
                raise UserError(
                    f"an earlier release is running the mesh in {self.run}; stop it with"
                    f" `kill {saved.process}`, which loses nothing, and then `frostline up {self.run}`"
                )
            refused.pop_all()
        return link

    def _connect(self) -> socket.socket:
        link = self._reach()
        if link is None:
            raise self._is_down()
        return link

    def _call(self, request: control.Request, returns: Any = None, timeout_s: float = math.inf) -> Any:
        with self._connect() as link:
            link.settimeout(timeout_s if timeout_s < threading.TIMEOUT_MAX else None)
            return control.call(link, request, returns)

    def _operate(self, request: control.Request, returns: Any = None) -> Any:
        try:
            return self._call(request, returns)
        except ConnectionError as error:
            raise UserError(
                f"the mesh stopped before it answered; see `frostline status {self.run}`"
            ) from error

    def _is_down(self) -> MeshIsDown:
        return MeshIsDown(f"the mesh in {self.run} is down; resume it with `frostline up {self.run}`")
