"""The Python face of a live mesh, for sensors' clients and operators. The commands only call it."""

import fcntl
import math
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from os import PathLike
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any

import msgspec

from frostline.errors import UserError
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES
from frostline.formats.survey_file import read_survey
from frostline.testbed.live import orders
from frostline.testbed.live.logbook import Checkpoint, home_of, is_live, open_logbook
from frostline.testbed.live.status import Injected, Reading, Status, injected
from frostline.testbed.scenario.resolved import FaultKind

if TYPE_CHECKING:
    from frostline.testbed.live.transport import LiveTransport

DEFAULT_SCENARIO = Path(__file__).with_name("default.toml")
DEFAULT_HOUR_SECONDS = 60.0  # a seal takes about half a minute, and the window lasts 48

_POLL_WALL_S = 0.05


class NotAccepted(Exception):
    """A mote gave no id for a reading. Unless it `refused`, it went down first, and may have kept it."""

    def __init__(self, mote: int, refusal: str) -> None:
        why = (
            f"refused the reading: {refusal}" if refusal else "may have kept the reading, but gave no answer"
        )
        super().__init__(f"mote {mote} {why}")
        self.refused = bool(refusal)


class LiveMesh:
    """The mesh in one folder, up or down. It keeps no connection, so threads may share it and it outlasts a
    restart. Times are survey hours. What a person can mend raises `UserError`."""

    def __init__(self, run: str | PathLike[str]) -> None:
        self.run = Path(run)

    # The operator

    def up(
        self,
        scenario: str | PathLike[str] | None = None,
        *,
        hour_seconds: float | None = None,
        protocol: str | None = None,
    ) -> Status:
        """Start a new mesh on the scenario's basin and radio, or resume the one that is here."""
        if hour_seconds is not None and not 1 <= hour_seconds <= HOUR_S:
            raise UserError(f"--hour-seconds is {hour_seconds:g}; make it a number from 1 to {HOUR_S}")
        if not is_live(self.run):
            self._deploy(Path(scenario or DEFAULT_SCENARIO), protocol)
        elif scenario or protocol:
            raise UserError(
                f"{self.run} already holds a mesh; resume it with `frostline up {self.run}` alone,"
                " or choose another folder"
            )
        while not self._is_running():
            with self._lock() as lock:
                if lock:
                    self._start_warden(lock, "same" if hour_seconds is None else str(hour_seconds))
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
        self._checkpoint()
        while True:
            if link := orders.connect(home_of(self.run)):
                with link, suppress(ConnectionError):
                    orders.send(link, orders.Stop())
            with self._lock() as lock:
                if lock:
                    if self._checkpoint().process is not None:
                        self._start_warden(lock, "none")
                    return self.status()
            time.sleep(_POLL_WALL_S)

    def status(self) -> Status:
        with open_logbook(self.run) as logbook:
            saved, readings = logbook.checkpoint(), logbook.counts()
        survey, running = read_survey(self.run / "survey.toml"), self._is_running()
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
            roster=saved.rosters.standing.size,
            retired=len(saved.rosters.retired),
            quorum=survey.quorum,
            readings=readings,
            faults=[injected(fault) for fault in saved.in_force],
            snapshots=[at_s / HOUR_S for at_s in saved.snapshots_s],
            flights=saved.flights,
            failure=saved.failure
            or ("it was killed, or is still starting or stopping" if was_killed else ""),
        )

    def inject(
        self,
        kind: FaultKind,
        *,
        motes: Iterable[int] | None = None,
        fraction: float | None = None,
        disc: tuple[float, float, float] | None = None,
        for_hours: float | None = None,
        **keys: float,
    ) -> Injected:
        """Strike now. `disc` is x, y and a fraction; with no selection, every mote is hit. `keys` are the
        kind's own, as in a scenario: `to`, `bits`, `loss`, `chance`, `minutes`, `delay` or `hours`."""
        selection = {
            "motes": None if motes is None else list(motes),
            "fraction": fraction,
            "disc": disc and dict(zip(("x", "y", "fraction"), disc, strict=True)),
        }
        table = {"kind": kind, **keys} | {key: given for key, given in selection.items() if given is not None}
        return msgspec.convert(self._operate(orders.Inject(table, for_hours)), Injected)

    def snapshot(self) -> float:
        """Keep a copy of all flash, and return the hour `to` which a rollback can then go."""
        return float(self._operate(orders.Snapshot()))

    def retire(self, motes: Iterable[int]) -> None:
        """Give your word that these will never speak again. Roll calls then do not count them."""
        self._operate(orders.Retire(list(motes)))

    def wait_until(self, hour: float) -> None:
        while self._checkpoint().now_s < hour * HOUR_S:
            self._pause()

    # A sensor

    def submit(self, mote: int, payload: bytes) -> Reading:
        """Returns once the reading is on the mote's flash, or raises `NotAccepted`. Zeros pad it."""
        try:
            result = self._order(orders.Submit(mote, payload.ljust(PAYLOAD_BYTES, b"\0")))
        except ConnectionError as error:
            raise NotAccepted(mote, "") from error
        receipt = msgspec.convert(result, orders.Receipt)
        if not receipt.reading:
            raise NotAccepted(mote, receipt.refusal)
        return self.reading(receipt.reading)

    def reading(self, reading_id: str) -> Reading:
        with open_logbook(self.run) as logbook:
            found, dead = logbook.find(reading_id), logbook.checkpoint().dead
        if found is None:
            raise UserError(f"no mote of {self.run} accepted {reading_id!r}; give an id that `submit` gave")
        mote, at_s, state, settled_s = found
        settled_at = None if settled_s is None else settled_s / HOUR_S
        return Reading(reading_id, mote, at_s / HOUR_S, state, settled_at, mote in dead)

    def wait(self, reading_id: str, timeout_s: float = math.inf) -> Reading:
        """Until it seals or expires, its source is destroyed, or that many real seconds have passed."""
        give_up_s = time.monotonic() + timeout_s
        while True:
            reading = self.reading(reading_id)
            if reading.state != "pending" or reading.source_destroyed or time.monotonic() >= give_up_s:
                return reading
            self._pause()

    # The drone

    @contextmanager
    def take_off(self) -> Iterator["LiveTransport"]:
        """The mesh's clock is held, and other orders wait, until this ends. `frostline fly` uses it."""
        from frostline.testbed.live.transport import LiveTransport

        with self._connect() as link:
            airspace = LiveTransport(self.run, link)
            yield airspace
            airspace.land()

    def _deploy(self, scenario: Path, protocol: str | None) -> None:
        from frostline.mote.protocols import DEFAULT_PROTOCOL, PROTOCOLS
        from frostline.testbed.live.folder import deploy
        from frostline.testbed.scenario.resolve import load_scenario

        if protocol not in (None, *PROTOCOLS):
            raise UserError(f"unknown --protocol {protocol!r}; use one of {', '.join(PROTOCOLS)}")
        deploy(self.run, load_scenario(scenario), protocol or DEFAULT_PROTOCOL, DEFAULT_HOUR_SECONDS)

    @contextmanager
    def _lock(self) -> Iterator[IO[bytes] | None]:
        """None if a warden has it."""
        with (home_of(self.run) / "lock").open("ab") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                yield None
            else:
                yield lock

    def _start_warden(self, lock: IO[bytes], pace: str) -> None:
        """Returns once it listens, or has done its work."""
        log = home_of(self.run) / "warden.log"
        command = [sys.executable, "-m", "frostline.testbed.live.daemon", str(self.run.absolute()), pace]
        with log.open("ab") as output:
            warden = subprocess.Popen(
                command, stdin=lock, stdout=output, stderr=output, start_new_session=True
            )
        threading.Thread(target=warden.wait, daemon=True).start()  # so that it leaves no zombie
        while warden.returncode is None and not self._is_running():
            time.sleep(_POLL_WALL_S)
        if warden.returncode:
            raise UserError(f"the mesh did not start: {self._checkpoint().failure or f'see {log}'}")

    def _checkpoint(self) -> Checkpoint:
        with open_logbook(self.run) as logbook:
            return logbook.checkpoint()

    def _is_running(self) -> bool:
        return orders.is_attended(home_of(self.run))

    def _pause(self) -> None:
        if not self._is_running():
            raise self._is_down()
        time.sleep(_POLL_WALL_S)

    def _connect(self) -> socket.socket:
        link = orders.connect(home_of(self.run))
        if link is None:
            self._checkpoint()
            raise self._is_down()
        return link

    def _order(self, order: orders.Order) -> Any:
        with self._connect() as link:
            return orders.send(link, order)

    def _operate(self, order: orders.Order) -> Any:
        try:
            return self._order(order)
        except ConnectionError as error:
            raise UserError(
                f"the mesh stopped before it answered; see `frostline status {self.run}`"
            ) from error

    def _is_down(self) -> UserError:
        return UserError(f"the mesh in {self.run} is down; resume it with `frostline up {self.run}`")
