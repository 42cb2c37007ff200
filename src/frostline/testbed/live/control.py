"""The control socket of a live mesh. A request and its reply are plain data: MessagePack, after its length.

Each end asks the kernel whose process the other is, and deals only with its own user. Questions do not come
this way: a client answers them from the log and the checkpoint, so they can be asked of a mesh that is down.

The *daemon* is the background program that runs the mesh. The *survey state* is what the drone remembers of
rosters, keys, clocks and devices.
"""

import os
import resource
import select
import socket
import struct
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec import Raw, Struct, msgpack

from frostline.drone.state import SurveyState
from frostline.drone.state.stored import flattened, unflattened
from frostline.errors import UserError

_TAKEN_WITHIN_WALL_S = 5.0
_SILENCE_WALL_S_MAX = 60.0  # of a client, such as a drone that holds the clock
_OWN_DESCRIPTORS = 32  # that no client may take, for the log, the checkpoint and flights
_FULL_WALL_S = 0.02  # between looks for a free one
_LENGTH = struct.Struct(">I")
_MESSAGE_BYTES_MAX = 1 << 24  # a record of rosters takes some tens of bytes a mote
_CREDENTIALS = struct.Struct("iII")  # process, user, group


class _Request(Struct, tag=True):
    """The base of all requests to the daemon. A request's class says what is asked."""


class Submit(_Request):
    """A request to give a mote a reading. The reply is a `Receipt`."""

    mote: int
    payload: bytes


class Inject(_Request):
    """A request to begin a fault. `table` is a scenario's [[fault]] without times. The reply is a
    `FaultBegan`.
    """

    table: dict[str, Any]
    for_hours: float | None


class Snapshot(_Request):
    """A request to save every mote's flash. The reply is the snapshot's hour."""


class Retire(_Request):
    """A request to retire `motes`, on the operator's word that they will never speak again."""

    motes: list[int]


class TakeOff(_Request):
    """A request to begin a flight. The reply is the time and the survey state.

    `Exchange` and `KeepRosters` requests follow, until the client hangs up.
    """


class Exchange(_Request):
    """A request to hand a mote one frame from the drone. The reply is the mote's frames, if it gives any."""

    mote: int
    frame: bytes


class KeepRosters(_Request):
    """A request to save the drone's survey state, which is on the disk when the reply comes."""

    rosters: SurveyState


class Stop(_Request):
    """A request to stop the mesh. The daemon replies, finishes the run's folder and exits."""


Request = Submit | Inject | Snapshot | Retire | TakeOff | Exchange | KeepRosters | Stop
_REQUESTS = msgpack.Decoder(Request, dec_hook=unflattened)


class Command(NamedTuple):
    """What a client asks, and the connection on which it awaits the reply."""

    request: Request
    link: socket.socket

    def reply(self, result: object, last: bool = True) -> None:
        _reply(self.link, result)
        if last:
            self.link.close()


class ControlServer:
    """Listens on the control socket, and queues the clients' commands.

    Each client has a thread, so that a silent one holds nobody up. Clients beyond the limit on file
    descriptors wait at the socket.
    """

    def __init__(self, home: Path) -> None:
        """Open the socket in `home`. The caller holds the mesh's lock, so any old socket there is a dead
        daemon's.
        """
        self.submissions: deque[Command] = deque()
        self.commands: deque[Command] = deque()
        free = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - len(list(Path("/proc/self/fd").iterdir()))
        self._clients_max = max(free - _OWN_DESCRIPTORS, free // 4, 2)
        self._listener = socket.socket(socket.AF_UNIX)
        (home / "socket").unlink(missing_ok=True)
        with socket_address(home) as address:
            self._listener.bind(address)
        self._listener.listen(socket.SOMAXCONN)
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        links: list[socket.socket] = []
        while self._listener.fileno() >= 0:
            links = [one for one in links if one.fileno() >= 0]
            if len(links) >= self._clients_max:
                time.sleep(_FULL_WALL_S)
                continue
            with suppress(OSError):  # it was closed
                links.append(self._listener.accept()[0])
                threading.Thread(target=self._admit, args=links[-1:], daemon=True).start()

    def _admit(self, link: socket.socket) -> None:
        link.settimeout(_SILENCE_WALL_S_MAX)
        if is_own_user(link) and (command := receive(link)) and not _is_given_up(command):
            (self.submissions if isinstance(command.request, Submit) else self.commands).append(command)
        else:
            link.close()


def _is_given_up(command: Command) -> bool:
    """Whether the command submits a reading, and its client has hung up, and so will offer that reading
    again.
    """
    poll = select.poll()
    poll.register(command.link, select.POLLHUP)
    return isinstance(command.request, Submit) and bool(poll.poll(0))


def is_own_user(link: socket.socket) -> bool:
    """Whether the process at the other end of `link` belongs to the same user as this one."""
    credentials = link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    return bool(_CREDENTIALS.unpack(credentials)[1] == os.geteuid())


def receive(link: socket.socket) -> Command | None:
    """Read a client's next command. Return None if it has gone, is silent for too long, or sends nonsense."""
    try:
        return Command(_REQUESTS.decode(_read(link)), link)
    except OSError:
        return None
    except msgspec.DecodeError as error:
        _reply(link, UserError(f"the mesh does not understand that command: {error}"))
        return None


def call(link: socket.socket, request: Request, returns: Any = None) -> Any:
    """Send `request` to the daemon, and return its reply, which is of the type `returns`.

    Raises `ConnectionError` if the daemon goes before it replies.
    """
    try:
        link.sendall(pack(request))
    except (OverflowError, TypeError, UnicodeError) as error:
        raise UserError(f"no mesh takes such a value ({error}); give an ordinary number") from error
    try:
        refusal, result = msgpack.decode(_read(link), type=tuple[bytes, Raw])
        if refusal:
            raise UserError(os.fsdecode(refusal))
        return msgpack.decode(result, type=returns, dec_hook=unflattened)
    except msgspec.DecodeError as error:
        raise ConnectionResetError from error


def pack(message: object) -> bytes:
    packed = msgpack.encode(message, enc_hook=_plain)
    return _LENGTH.pack(len(packed)) + packed


def _plain(value: Any) -> object:
    """Convert a value that msgspec cannot encode by itself, such as a numpy number, to plain data."""
    if isinstance(value, SurveyState):
        return flattened(value)
    return int(value) if hasattr(value, "__index__") else float(value)


def _reply(link: socket.socket, result: object) -> None:
    """Send `result` to a client, which raises it if it is a `UserError`. A client that has gone
    is ignored.
    """
    with suppress(OSError):
        link.sendall(
            pack((os.fsencode(str(result)), None) if isinstance(result, UserError) else (b"", result))
        )


def _read(link: socket.socket) -> bytes:
    [length] = _LENGTH.unpack(_read_exactly(link, _LENGTH.size))
    if length > _MESSAGE_BYTES_MAX:
        raise msgspec.DecodeError("it is too long")
    return _read_exactly(link, length)


def _read_exactly(link: socket.socket, size: int) -> bytes:
    received = bytearray()
    while len(received) < size:
        if not (more := link.recv(size - len(received))):
            raise ConnectionResetError
        received += more
    return bytes(received)


@contextmanager
def socket_address(home: Path) -> Iterator[str]:
    """Yield a short path to the socket in `home`, through a file descriptor. A socket's path has 107 bytes at
    most.
    """
    descriptor = os.open(home, os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/socket"
    finally:
        os.close(descriptor)


def connect(home: Path) -> socket.socket | None:
    """Connect to the daemon's socket in `home`, or return None if no daemon is listening."""
    link = socket.socket(socket.AF_UNIX)
    try:
        with socket_address(home) as address:
            link.connect(address)
    except (FileNotFoundError, ConnectionError):
        link.close()
        return None
    return link


def is_attended(home: Path, within_wall_s: float = _TAKEN_WITHIN_WALL_S) -> bool:
    """Whether a living daemon serves the socket in `home`.

    A killed daemon's socket listens until its last thread has gone, so a connection alone proves nothing.
    """
    if not (link := connect(home)):
        return False
    with link, suppress(TimeoutError):  # one that is only slow, or stopped, is still there
        try:
            link.settimeout(within_wall_s)
            link.shutdown(socket.SHUT_WR)
            link.recv(1)
        except ConnectionError:
            return False
    return True
