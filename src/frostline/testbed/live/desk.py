"""The warden's end of the socket. A thread for each client does the waiting, so that a slow or silent one
cannot hold the mesh up. The threads only pass orders on; the warden carries them out.
"""

import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue
from socket import SOMAXCONN
from socketserver import StreamRequestHandler, ThreadingUnixStreamServer
from typing import Any, TypeVar

import msgspec

from frostline.errors import UserError
from frostline.testbed.live.orders import (
    LONGEST_LINE_BYTES,
    FlightOrder,
    Order,
    Response,
    Submit,
    TakeOff,
    socket_address,
)

Answer = Future[Any]
_Order = TypeVar("_Order")

_CLOSING_WALL_S = 0.05
_PATIENCE_WALL_S = 60.0  # with a silent client, such as a drone that holds the clock


class Desk(ThreadingUnixStreamServer):
    daemon_threads = True
    request_queue_size = SOMAXCONN

    def __init__(self, home: Path) -> None:
        """The caller holds the mesh's lock, so a socket that is already there is a dead warden's."""
        self.submissions: deque[tuple[Submit, Answer]] = deque()
        self.orders: deque[tuple[Order, Answer]] = deque()
        self.airborne: SimpleQueue[tuple[FlightOrder | None, Answer]] = SimpleQueue()  # None: it has landed
        (home / "socket").unlink(missing_ok=True)
        with socket_address(home) as address:
            super().__init__(address, _Clerk)
        threading.Thread(target=self.serve_forever, args=[_CLOSING_WALL_S], daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()


class _Clerk(StreamRequestHandler):
    server: Desk
    timeout = _PATIENCE_WALL_S

    def handle(self) -> None:
        with suppress(OSError):
            match self._read(Order):
                case None:
                    pass
                case Submit() as submit:
                    self._pass_on(submit, self.server.submissions.append)
                case TakeOff() as take_off:
                    self._attend_flight(take_off)
                case order:
                    self._pass_on(order, self.server.orders.append)

    def _attend_flight(self, take_off: TakeOff) -> None:
        """However the drone goes, its flight ends."""
        try:
            self._pass_on(take_off, self.server.orders.append)
            while order := self._read(FlightOrder):
                self._pass_on(order, self.server.airborne.put)
        finally:
            self._pass_on(None, self.server.airborne.put)

    def _read(self, kinds: Any) -> Any:
        """None if there is no more, or it is nonsense."""
        line = self.rfile.readline(LONGEST_LINE_BYTES)
        try:
            return msgspec.json.decode(line, type=kinds) if line else None
        except (msgspec.DecodeError, UnicodeError) as error:
            self._write(Response(error=f"the mesh does not understand that order: {error}"))
            return None

    def _pass_on(self, order: _Order, put: Callable[[tuple[_Order, Answer]], None]) -> None:
        answer: Answer = Future()
        put((order, answer))
        try:
            self._write(Response(answer.result()))
        except UserError as error:
            self._write(Response(error=str(error)))

    def _write(self, response: Response) -> None:
        self.wfile.write(msgspec.json.encode(response) + b"\n")
