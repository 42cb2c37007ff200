"""The daemon's end of the sensor's socket (sensor.py has the client). No client can make it wait."""

import json
import os
import select
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from frostline.device.clock import uptime_s
from frostline.device.host import Host
from frostline.errors import UserError

Answer = Callable[[dict[str, Any]], dict[str, Any]]

_CLIENTS_MAX = 32  # that have yet to finish their request; the oldest is dropped for one more
_BURST_REAL_S = 1.0  # but not until so long after they first were that many
_REQUEST_BYTES_MAX = 1_024
_NO_LINE = {"error": f"a request is one line of up to {_REQUEST_BYTES_MAX} bytes, with its newline"}
_OWNER_AND_GROUP = 0o660
_LOOK_EVERY_REAL_S = 10.0
_WAIT_S_MAX = 50.0  # a reading's time must be right to a minute
_LATE_S_MAX = 40.0  # since a visit leaves a clock 20 s ahead. What may have waited longer is dated back
_ROUNDING_S = 1.0  # by which a sensor's uptime may be ahead
_LOOKS_PER_WAIT = 5
_LOOK_EVERY_REAL_S_MIN = 0.005  # however fast a bench is


class Undatable(Exception):
    """Nothing tells when the request in hand was made, but it was up to `real_s` ago."""

    def __init__(self, why: str, real_s: float) -> None:
        super().__init__(why)
        self.real_s = real_s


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
        listener.listen(socket.SOMAXCONN)
    except OSError as error:
        listener.close()
        raise UserError(
            f"cannot listen at {path}: {error.strerror or error}; give another --socket"
        ) from error
    return listener


class SensorServer:
    """Reads one request from each connection, and replies with what `answer` makes of it."""

    def __init__(
        self, host: Host[Any], listener: socket.socket, answer: Answer, listening_s: float, speed: float = 1.0
    ) -> None:
        self._host = host
        self._listener = listener
        self._answer = answer
        self._wait_real_s_max = _WAIT_S_MAX / speed
        self._received: dict[socket.socket, bytes] = {}
        self._read_s: dict[socket.socket, float] = {}  # when the last part of an unended request came
        # Nothing tells when a request was written, but it was after its socket was last found idle.
        self._idle_s = {listener: listening_s}
        self._request_s = listening_s  # that time, for the request in hand
        self._burst_until_s: float | None = None
        self._is_accepting = False
        self._accept_again()
        host.later(0, self._look)

    def waited_real_s(self, told_uptime_s: float | None) -> float:
        """Of the request in hand. One that says when it was made is dated by that, or is `Undatable`.

        An old uptime dates nothing, since it may be from before the system last started.
        """
        now_s = uptime_s()
        blind_s = now_s - self._request_s  # the longest that it can have lain at the socket
        if told_uptime_s is None:
            if blind_s <= self._wait_real_s_max:
                return max(blind_s - self._wait_real_s_max * _LATE_S_MAX / _WAIT_S_MAX, 0.0)
        elif now_s - _WAIT_S_MAX <= told_uptime_s <= now_s + _ROUNDING_S:
            return max(now_s - told_uptime_s, 0.0)
        elif not self._request_s - _ROUNDING_S <= told_uptime_s <= now_s:
            why = f"its uptime_s is not of the last {_WAIT_S_MAX:.0f} seconds, so it dates nothing"
            raise Undatable(why, now_s - told_uptime_s if 0 <= told_uptime_s <= now_s else now_s)
        raise Undatable("the daemon was held up, and cannot tell when this was offered", blind_s)

    def _look(self) -> None:
        every_s = max(self._wait_real_s_max / _LOOKS_PER_WAIT, _LOOK_EVERY_REAL_S_MIN)
        self._host.later(min(every_s, _LOOK_EVERY_REAL_S), self._look)
        now_s = uptime_s()
        ready = select.select(self._idle_s, (), (), 0)[0]
        self._idle_s |= {one: now_s for one in self._idle_s if one not in ready}
        for client, read_s in list(self._read_s.items()):
            if client not in ready and now_s > read_s + _LOOK_EVERY_REAL_S:
                self._drop(client, _NO_LINE)

    def _accept(self) -> None:
        """Several at once, so that a busy listener is still found idle."""
        if len(self._received) >= _CLIENTS_MAX:
            if self._burst_until_s is None:
                self._burst_until_s = uptime_s() + _BURST_REAL_S
            if (left_s := self._burst_until_s - uptime_s()) > 0:
                self._is_accepting = False
                self._host.unwatch(self._listener.fileno())
                self._host.later(left_s, self._accept_again)
                return
            self._read(next(iter(self._received)))
        self._accept_one()
        while len(self._received) < _CLIENTS_MAX // 2 and self._accept_one():
            pass
        self._look()

    def _accept_again(self) -> None:
        if not self._is_accepting:
            self._is_accepting = True
            self._host.watch(self._listener.fileno(), self._accept)

    def _accept_one(self) -> bool:
        try:
            client, _ = self._listener.accept()
        except OSError:
            return False
        if len(self._received) >= _CLIENTS_MAX:
            self._drop(next(iter(self._received)), _NO_LINE)
        client.setblocking(False)
        self._received[client] = b""
        self._idle_s[client] = self._idle_s[self._listener]
        self._host.watch(client.fileno(), partial(self._read, client))
        return True

    def _read(self, client: socket.socket) -> None:
        try:
            more = client.recv(_REQUEST_BYTES_MAX)
        except BlockingIOError:
            return
        except OSError:
            more = b""
        self._received[client] += more
        self._read_s[client] = uptime_s()
        line, newline, _ = self._received[client].partition(b"\n")
        if newline:
            self._request_s = self._idle_s[client]
            self._drop(client, self._reply_to(line))
        elif not more or len(line) > _REQUEST_BYTES_MAX:
            self._drop(client, _NO_LINE)

    def _reply_to(self, line: bytes) -> dict[str, Any]:
        try:
            request = json.loads(line)
        except (ValueError, RecursionError):
            request = None
        return self._answer(request) if isinstance(request, dict) else {"error": "that is no JSON object"}

    def _drop(self, client: socket.socket, reply: dict[str, Any]) -> None:
        self._host.unwatch(client.fileno())
        del self._received[client], self._idle_s[client]
        self._read_s.pop(client, None)
        self._burst_until_s = self._burst_until_s if len(self._received) >= _CLIENTS_MAX // 2 else None
        self._accept_again()
        with client, suppress(OSError):  # it has gone. Any reply fits an empty socket's buffer
            client.send(json.dumps(reply).encode() + b"\n")
