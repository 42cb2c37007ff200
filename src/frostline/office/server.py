"""The office's HTTP server. Its one route takes an upload (gateway/client.py has the other end).

A stranger or an upload that is too long is refused by its headers, before its body is read. A gateway has one
request at a time, so a captured one cannot hold up the others.
"""

import asyncio
import logging
import socket
import ssl
from collections import defaultdict
from http import HTTPStatus
from typing import Any
from weakref import WeakSet

from tornado.httpserver import HTTPServer
from tornado.iostream import IOStream
from tornado.web import Application, RequestHandler, stream_request_body

from frostline.formats.uplink import HEARTBEAT_S, UPLOAD_BYTES_MAX
from frostline.gateway.client import LAST_NUMBER, PATH
from frostline.office.core import Refused, Replayed, Throttled
from frostline.office.credentials import Gatekeeper
from frostline.office.service import NotSaved, Service

STRANGER_S = 60  # a connection that has shown no credential by then is closed
_IDLE_S = HEARTBEAT_S + 600  # so that a gateway needs no new handshake for each call
_HEADER_BYTES_MAX = 4_096

_log = logging.getLogger("frostline.office")


class Server(HTTPServer):
    """The server that takes gateways' uploads. Construct it inside the running event loop."""

    def initialize(  # type: ignore[override]
        self,
        service: Service,
        gatekeeper: Gatekeeper,
        sockets: list[socket.socket],
        tls: ssl.SSLContext | None,
    ) -> None:
        self.service, self.gatekeeper = service, gatekeeper
        self.streams: dict[int, IOStream] = {}  # by gateway: its latest connection
        self.turns: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self.known: WeakSet[IOStream] = WeakSet()
        routes: Any = [(PATH, _UploadHandler, {"server": self})]
        super().initialize(
            Application(routes, log_function=lambda _: None),
            ssl_options=tls,
            max_header_size=_HEADER_BYTES_MAX,
            max_body_size=UPLOAD_BYTES_MAX,
            max_buffer_size=2 * UPLOAD_BYTES_MAX,
            idle_connection_timeout=_IDLE_S,
        )
        self.add_sockets(sockets)

    def handle_stream(self, stream: IOStream, address: tuple[Any, ...]) -> None:
        asyncio.get_running_loop().call_later(STRANGER_S, self._close_if_strange, stream)
        super().handle_stream(stream, address)

    def _close_if_strange(self, stream: IOStream) -> None:
        if stream not in self.known:
            stream.close()


@stream_request_body
class _UploadHandler(RequestHandler):
    SUPPORTED_METHODS = ("POST",)

    def initialize(self, server: Server) -> None:
        self._server = server
        self._gateway = -1
        self._pieces: list[bytes] = []

    def set_default_headers(self) -> None:
        self.clear_header("Server")
        self.clear_header("Date")
        self.set_header("Content-Type", "text/plain")

    def prepare(self) -> None:
        token = self.request.headers.get("Authorization", "").removeprefix("Bearer ")
        if (gateway := self._server.gatekeeper.gateway_of(token)) is None:
            self.set_header("WWW-Authenticate", "Bearer")
            self._refuse(HTTPStatus.UNAUTHORIZED, "this credential is unknown here, or has been withdrawn")
            return
        self._gateway, length = gateway, self.request.headers.get("Content-Length", "")
        if not (length.isascii() and length.isdecimal() and int(length) <= UPLOAD_BYTES_MAX):
            why = f"an upload needs a Content-Length of at most {UPLOAD_BYTES_MAX} bytes"
            self._refuse(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, why)
            return
        stream = self.request.connection.stream  # type: ignore[union-attr]
        if (earlier := self._server.streams.get(gateway, stream)) is not stream:
            earlier.close()
        self._server.streams[gateway] = stream
        self._server.known.add(stream)

    def data_received(self, chunk: bytes) -> None:
        self._pieces.append(chunk)

    def on_connection_close(self) -> None:
        self._pieces.clear()
        super().on_connection_close()

    async def post(self) -> None:
        gateway, service = self._gateway, self._server.service
        try:
            async with self._server.turns[gateway]:
                new = await asyncio.to_thread(service.take, gateway, b"".join(self._pieces))
        except Replayed as error:
            self.set_header(LAST_NUMBER, error.last_number)
            self._refuse(HTTPStatus.CONFLICT, str(error))
        except Throttled as error:
            self._refuse(HTTPStatus.TOO_MANY_REQUESTS, str(error))
        except Refused as error:
            self._refuse(HTTPStatus.BAD_REQUEST, str(error))
        except NotSaved:
            self._refuse(HTTPStatus.INSUFFICIENT_STORAGE, "the office's disk is full, or has failed")
        else:
            _log.log(logging.INFO if new else logging.DEBUG, "gateway %d: %d new readings", gateway, new)
            self.set_status(HTTPStatus.NO_CONTENT)

    def _refuse(self, status: HTTPStatus, why: str) -> None:
        if self._gateway >= 0:  # strangers could fill the log
            _log.warning("gateway %d: refused an upload: %s", self._gateway, why)
        self.set_status(status)
        self.finish(why)
