"""The observer's requests to a host, and their replies, over TCP.

Each end first sends a fresh nonce. Both nonces and the host's index go into the connection's key, which is
hashed again for every message, so nothing can be forged, replayed or sent to the wrong host. A length has a
MAC of its own, so a stranger cannot make a host wait for a large message. Nothing is encrypted.

A *host* is one machine of a run on many machines, and the *observer* collects the hosts' events.
"""

import secrets
import socket
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from threading import Thread
from typing import TypeVar

import msgspec

from frostline.drone.state.stored import flattened, unflattened
from frostline.errors import Malformed, UserError
from frostline.formats.envelope import add_mac, strip_mac
from frostline.formats.survey import mac
from frostline.testbed.process.wire import Address

_NONCE_BYTES = 16
_LENGTH_BYTES = 4
_HEAD_BYTES = len(add_mac(b"", b"", bytes(_LENGTH_BYTES)))
_IDLE_WALL_S = 120  # an observer that lost its power does not close its connections
_BROKEN = OSError, Malformed  # a time-out is an OSError, and an early end fails its MAC

_Reply = TypeVar("_Reply")


class FetchEvents(msgspec.Struct, tag=True):
    """A request for the events in the host's outbox. If there are none, the host waits
    `wait_wall_s` for one.
    """

    stored: list[tuple[int, int]]  # the ids of events that are now on the observer's disk
    wait_wall_s: float
    observer: str = ""  # its machine and folder. If another is at work, the reply is that one's


class VisitMotes(msgspec.Struct, tag=True):
    """Carries the drone's request to each of some motes. The reply has the answers that came."""

    requests: dict[int, bytes]


HostRequest = FetchEvents | VisitMotes


class Unreachable(Exception):
    """No authentic reply came in time. The request may have been carried out all the same."""


class _Connection:
    """One end of an authenticated connection."""

    def __init__(self, link: socket.socket, hosts_key: bytes, host: int, is_client: bool) -> None:
        self._link = link
        self._is_client = is_client
        own = secrets.token_bytes(_NONCE_BYTES)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.sendall(own)
        theirs = self._read(_NONCE_BYTES)
        nonces = own + theirs if is_client else theirs + own
        self._key = mac(hosts_key, b"rpc", host.to_bytes(4) + nonces, 32)

    def send(self, message: object) -> None:
        key = self._next_key(self._is_client)
        body = add_mac(key, b"body", msgspec.msgpack.encode(message, enc_hook=flattened))
        self._link.sendall(add_mac(key, b"length", len(body).to_bytes(_LENGTH_BYTES)) + body)

    def receive(self) -> bytes:
        key = self._next_key(not self._is_client)
        length = int.from_bytes(strip_mac(key, b"length", self._read(_HEAD_BYTES)))
        return strip_mac(key, b"body", self._read(length))

    def _read(self, size: int) -> bytes:
        """Read `size` bytes, or fewer if the other end has closed."""
        received = bytearray()
        while len(received) < size and (more := self._link.recv(size - len(received))):
            received += more
        return bytes(received)

    def _next_key(self, from_client: bool) -> bytes:
        self._key = mac(self._key, b"next", bytes([from_client]), 32)
        return self._key


class RpcChannel:
    """The observer's connection to one host. It connects when it has to, and carries one request
    at a time.
    """

    def __init__(self, hosts_key: bytes, host: int, address: Address, patience_wall_s: float) -> None:
        self._hosts_key = hosts_key
        self._host = host
        self._address = address
        self._patience_wall_s = patience_wall_s
        self._opened = ExitStack()
        self._connection: _Connection | None = None

    def connect(self) -> None:
        with self._connected():
            pass

    def ask(self, request: HostRequest, reply: type[_Reply]) -> _Reply:
        with self._connected() as connection:
            connection.send(request)
            return msgspec.msgpack.decode(connection.receive(), type=reply, dec_hook=unflattened)

    def close(self) -> None:
        self._opened.close()
        self._connection = None

    @contextmanager
    def _connected(self) -> Iterator[_Connection]:
        try:
            if not self._connection:
                link = socket.create_connection(self._address, self._patience_wall_s)
                self._opened.enter_context(link)
                self._connection = _Connection(link, self._hosts_key, self._host, is_client=True)
            yield self._connection
        except _BROKEN as error:
            self.close()
            raise Unreachable(self._host) from error


def listen(interface: str, port: int) -> socket.socket:
    try:
        return socket.create_server((interface, port))
    except OSError as error:
        raise UserError(f"cannot use TCP port {port}: {error.strerror}; choose another --port") from error


def serve(
    listener: socket.socket, hosts_key: bytes, host: int, answer: Callable[[HostRequest], object]
) -> None:
    """Answer requests from now on, with a thread for each connection."""

    def converse(link: socket.socket) -> None:
        with link, suppress(*_BROKEN):
            link.settimeout(_IDLE_WALL_S)
            connection = _Connection(link, hosts_key, host, is_client=False)
            while True:
                connection.send(answer(msgspec.msgpack.decode(connection.receive(), type=HostRequest)))

    def accept() -> None:
        while listener.fileno() >= 0:
            with suppress(OSError):
                Thread(target=converse, args=[listener.accept()[0]], daemon=True).start()

    Thread(target=accept, daemon=True).start()
