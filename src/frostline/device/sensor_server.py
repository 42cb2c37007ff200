"""The daemon's end of the sensor's socket (sensor.py has the client). No client can make it wait."""

import json
import os
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from frostline.device.host import Host
from frostline.errors import UserError

Answer = Callable[[dict[str, Any]], dict[str, Any]]

_CLIENTS_MAX = 32  # that have yet to finish their request; the oldest is dropped for one more
_REQUEST_BYTES_MAX = 1_024
_OWNER_AND_GROUP = 0o660


def listen_at(path: Path) -> socket.socket:
    """A socket that a dead daemon left there is replaced."""
    if path.is_socket():
        with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as probe:
            try:
                probe.connect(os.fspath(path))
            except ConnectionRefusedError:
                path.unlink()
            except BlockingIOError:
                pass
        if path.exists():
            raise UserError(f"{path} is in use by another daemon; stop that one, or give another --socket")
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    try:
        listener.bind(os.fspath(path))
        path.chmod(_OWNER_AND_GROUP)  # nobody can connect before `listen`
        listener.listen()
    except OSError as error:
        listener.close()
        raise UserError(
            f"cannot listen at {path}: {error.strerror or error}; give another --socket"
        ) from error
    return listener


class SensorServer:
    """Reads one request from each connection, and replies with what `answer` makes of it."""

    def __init__(self, host: Host[Any], listener: socket.socket, answer: Answer) -> None:
        self._host = host
        self._listener = listener
        self._answer = answer
        self._received: dict[socket.socket, bytes] = {}
        host.watch(listener.fileno(), self._accept)

    def _accept(self) -> None:
        try:
            client, _ = self._listener.accept()
        except OSError:
            return
        if len(self._received) >= _CLIENTS_MAX:
            self._drop(next(iter(self._received)))
        client.setblocking(False)
        self._received[client] = b""
        self._host.watch(client.fileno(), partial(self._read, client))

    def _read(self, client: socket.socket) -> None:
        try:
            more = client.recv(_REQUEST_BYTES_MAX)
        except BlockingIOError:
            return
        except OSError:
            more = b""
        self._received[client] += more
        line, newline, _ = self._received[client].partition(b"\n")
        if newline:
            reply = json.dumps(self._reply_to(line)).encode() + b"\n"
            with suppress(OSError):  # it has gone. Any reply fits an empty socket's buffer
                client.send(reply)
        if newline or not more or len(line) > _REQUEST_BYTES_MAX:
            self._drop(client)

    def _reply_to(self, line: bytes) -> dict[str, Any]:
        try:
            request = json.loads(line)
        except (ValueError, RecursionError):
            request = None
        return self._answer(request) if isinstance(request, dict) else {"error": "that is no JSON object"}

    def _drop(self, client: socket.socket) -> None:
        self._host.unwatch(client.fileno())
        del self._received[client]
        client.close()
