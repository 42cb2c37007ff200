"""The keeper's end of the socket. A thread for each client does the waiting, so that a slow or silent one
cannot hold the mesh up. The threads only pass orders on; the keeper carries them out.
"""

import threading
from collections import deque
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from socket import SOMAXCONN
from socketserver import StreamRequestHandler, ThreadingUnixStreamServer
from typing import Any

import msgspec

from frostline.errors import UserError
from frostline.live.orders import LONGEST_LINE_BYTES, Order, Response, Submit, socket_address

Answer = Future[Any]

_CLOSING_WALL_S = 0.05


class Desk(ThreadingUnixStreamServer):
    daemon_threads = True
    request_queue_size = SOMAXCONN

    def __init__(self, home: Path) -> None:
        """The caller holds the mesh's lock, so a socket that is already there is a dead keeper's."""
        self.submissions: deque[tuple[Submit, Answer]] = deque()
        self.orders: deque[tuple[Order, Answer]] = deque()
        (home / "socket").unlink(missing_ok=True)
        with socket_address(home) as address:
            super().__init__(address, _Clerk)
        threading.Thread(target=self.serve_forever, args=[_CLOSING_WALL_S], daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    def respond(self, line: bytes) -> Response:
        answer: Answer = Future()
        try:
            order = msgspec.json.decode(line, type=Order)
            if isinstance(order, Submit):
                self.submissions.append((order, answer))
            else:
                self.orders.append((order, answer))
            return Response(answer.result())
        except (msgspec.DecodeError, UnicodeError) as error:
            return Response(error=f"the mesh does not understand that order: {error}")
        except UserError as error:
            return Response(error=str(error))


class _Clerk(StreamRequestHandler):
    server: Desk

    def handle(self) -> None:
        with suppress(ConnectionError):
            if line := self.rfile.readline(LONGEST_LINE_BYTES):
                self.wfile.write(msgspec.json.encode(self.server.respond(line)) + b"\n")
