"""The client for a sensor's program. It needs only Python's standard library.

    sensor = Sensor("/run/frostline/sensor.sock")
    reading = sensor.submit(b"frost at 0.4 m")  # it is on the mote's flash now
    sensor.wait(reading)                        # "sealed", an hour or so later

A request is one line of JSON on a new connection to the daemon's Unix socket, and so is its reply.
docs/deploy.md lists them, for programs in other languages.
"""

import json
import os
import socket
import time
from math import inf
from pathlib import Path
from typing import Any, Literal, cast

from frostline.device.clock import uptime_s
from frostline.device.folder import MoteFolder
from frostline.errors import UserError

# A reading is "unknown" if this mote never took it, or has lost its flash or its file of fates since.
# So is an erased reading whose shares have left the window, until a drone says that it has fetched it.
Fate = Literal["pending", "sealed", "fetched", "expired", "unknown"]

_REPLY_WITHIN_S = 60.0
_POLL_S = 0.5
_KNOCK_EVERY_S = 0.05
GRACE_S = 2.0  # for a reply, however little of a timeout is left


class NotAccepted(UserError):
    """The mote did not take the reading, and the message says why. The sensor should offer it again."""


class NoDaemon(NotAccepted):
    """No daemon listens on the socket, so nothing was sent."""


class Busy(NotAccepted):
    """A daemon listens, but its queue of callers stayed full until the timeout. Nothing was sent."""


class NoReply(UserError):
    """The daemon stopped or hung before it answered. If a reading was sent, it may have been accepted."""


class Untold(UserError):
    """The daemon answered with an error, as when the flash will not give a reading's fate."""


class Sensor:
    """Speaks to the daemon of one mote, given its socket or its folder. It outlasts the daemon's restarts."""

    def __init__(self, path: str | os.PathLike[str], reply_within_s: float = _REPLY_WITHIN_S) -> None:
        is_folder = os.path.isdir(path)  # noqa: PTH112 (`Path.is_dir` raises if it may not look)
        self.socket = MoteFolder(Path(path)).socket if is_folder else Path(path)
        self._reply_within_s = reply_within_s

    def submit(
        self, payload: bytes, timeout_s: float = inf, will_retry: bool = False, urgent: bool = False
    ) -> str:
        """Return the reading's id once it is on flash. Zeros fill the payload up to 64 bytes.

        The drone is told of a refusal. If the caller `will_retry`, it is forgiven once this reading is taken,
        unless another was taken first. An `urgent` reading starts a round, and goes before others.
        """
        request = {"do": "submit", "payload": payload.hex(), "uptime_s": uptime_s(), "will_retry": will_retry}
        reply = self._ask(request | {"urgent": True} if urgent else request, timeout_s)
        if "refused" in reply:
            raise NotAccepted(f"the mote refused the reading: {reply['refused']}")
        return str(reply["reading"])

    def fate(self, reading: str, timeout_s: float = inf) -> Fate:
        """What has become of the reading.

        The fate is `fetched` if a drone has archived the reading, and a full mote has erased it unsealed.
        """
        reply = self._ask({"do": "fate", "reading": reading}, timeout_s)
        if reply.get("erased") and not reply.get("held"):
            return "fetched" if reply.get("fetched") else "unknown"
        return cast(Fate, reply["state"])

    def wait(self, reading: str, timeout_s: float = inf) -> Fate:
        """Wait until the reading is no longer pending, or for `timeout_s` real seconds, and
        return its fate.
        """
        deadline_s = time.monotonic() + timeout_s
        while True:
            left_s = deadline_s - time.monotonic()
            try:
                if (fate := self.fate(reading, left_s)) != "pending" or left_s <= 0:
                    return fate
            except (NoDaemon, Busy, NoReply):
                if time.monotonic() >= deadline_s:
                    raise
            time.sleep(_POLL_S)

    def status(self, timeout_s: float = inf) -> dict[str, Any]:
        return self._ask({"do": "status"}, timeout_s)

    def list_row(self, line: str, timeout_s: float = inf) -> None:
        """Add a line to the daemon's list of submitted rows, which `sensor submit --site` keeps there."""
        self._ask({"do": "list_row", "row": line}, timeout_s)

    def listed_rows(self, first_byte: int, timeout_s: float = inf) -> tuple[list[str], int]:
        """Some lines of that list, and the byte at which the next begin."""
        reply = self._ask({"do": "listed_rows", "from": first_byte}, timeout_s)
        return reply["rows"], reply["next"]

    def _ask(self, request: dict[str, Any], timeout_s: float = inf) -> dict[str, Any]:
        with socket.socket(socket.AF_UNIX) as link:
            within_s = min(self._reply_within_s, max(timeout_s, GRACE_S))
            link.settimeout(within_s)
            try:
                _connect(link, self.socket, time.monotonic() + within_s)
            except BlockingIOError as error:
                raise Busy(f"the mote at {self.socket} is busy or paused, so nothing was sent") from error
            except PermissionError as error:
                raise UserError(f"{self.socket} is for the daemon's user and group; join it") from error
            except OSError as error:
                raise NoDaemon(f"no mote listens at {self.socket}; start `frostline mote`") from error
            try:
                link.sendall(json.dumps(request).encode() + b"\n")
                with link.makefile("rb") as lines:
                    reply: dict[str, Any] = json.loads(lines.readline())
            except (OSError, ValueError) as error:
                raise NoReply(
                    f"the mote at {self.socket} did not answer, so it may or may not have acted on this"
                ) from error
        if "error" in reply:
            raise Untold(reply["error"])
        return reply


def _connect(link: socket.socket, path: Path, until_s: float) -> None:
    """Connect to the socket, trying until `until_s` while its queue is full.

    A socket that has a timeout does not itself wait for a place in that queue.
    """
    while True:
        try:
            return link.connect(os.fspath(path))
        except BlockingIOError:
            if time.monotonic() >= until_s:
                raise
        time.sleep(_KNOCK_EVERY_S)
