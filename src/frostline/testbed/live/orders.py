"""What a client asks of the warden, and how: a line of JSON each way on a Unix socket.

The socket is in a folder that only its owner can enter, which is all the access control there is. Questions
do not come this way: a client answers them from the logbook, so they can be asked of a mesh that is down.
"""

import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from frostline.drone.rosters import Rosters
from frostline.errors import UserError

LONGEST_LINE_BYTES = 16 << 20
_TAKEN_WITHIN_WALL_S = 5.0


class Submit(Struct, tag=True):
    mote: int
    payload: bytes


class Inject(Struct, tag=True):
    keys: dict[str, Any]  # a scenario's [[fault]] table, without its times
    for_hours: float | None


class Snapshot(Struct, tag=True):
    pass


class Retire(Struct, tag=True):
    motes: list[int]


class Stop(Struct, tag=True):
    pass


class TakeOff(Struct, tag=True):
    """The clock is then held, and the connection takes `Serve` and `KeepRosters` until it closes."""


class Serve(Struct, tag=True):
    mote: int
    request: bytes


class KeepRosters(Struct, tag=True):
    rosters: Rosters


Order = Submit | Inject | Snapshot | Retire | Stop | TakeOff
FlightOrder = Serve | KeepRosters


class Clearance(Struct):
    """The answer to a `TakeOff`."""

    now_s: float
    rosters: Rosters


class Receipt(Struct):
    """The answer to a `Submit`: a reading's id, or else why there is none."""

    reading: str = ""
    refusal: str = ""


class Response(Struct):
    result: Any = None
    error: str = ""


@contextmanager
def socket_address(home: Path) -> Iterator[str]:
    """By way of a descriptor, since a socket's path may have only 107 bytes."""
    descriptor = os.open(home, os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/socket"
    finally:
        os.close(descriptor)


def connect(home: Path) -> socket.socket | None:
    """None if no warden is listening."""
    link = socket.socket(socket.AF_UNIX)
    try:
        with socket_address(home) as address:
            link.connect(address)
    except (FileNotFoundError, ConnectionError):
        link.close()
        return None
    return link


def is_attended(home: Path) -> bool:
    """A killed warden's socket listens until its last thread has gone, so a call must also be taken."""
    if not (link := connect(home)):
        return False
    with link, suppress(TimeoutError):  # one that is only slow, or stopped, is still there
        try:
            link.settimeout(_TAKEN_WITHIN_WALL_S)
            link.shutdown(socket.SHUT_WR)
            link.recv(1)
        except ConnectionError:
            return False
    return True


def send(link: socket.socket, order: Order | FlightOrder) -> Any:
    """Raises `ConnectionError` if the warden goes before it answers."""
    link.sendall(msgspec.json.encode(order) + b"\n")
    with link.makefile("rb") as lines:
        line = lines.readline()
    if not line.endswith(b"\n"):
        raise ConnectionResetError
    response = msgspec.json.decode(line, type=Response)
    if response.error:
        raise UserError(response.error)
    return response.result
