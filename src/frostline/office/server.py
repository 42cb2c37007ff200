"""The office's HTTP server. Its one route takes an upload (gateway/client.py has the other end).

A stranger or an upload that is too long is refused by its headers, before its body is read. A gateway has one
request at a time, so a captured one cannot hold up the others.

A *stranger* is a connection that has shown no credential yet. Only so many are kept, so that they cannot use
up the office's files. One more pushes out the oldest stranger of the address that has the most.
"""

import asyncio
import logging
import resource
import socket
import ssl
from collections import defaultdict
from contextlib import suppress
from http import HTTPStatus
from ipaddress import ip_address
from typing import Any

from tornado.httpserver import HTTPServer
from tornado.iostream import IOStream
from tornado.web import Application, RequestHandler, stream_request_body

from frostline.errors import UserError
from frostline.formats.uplink import HEARTBEAT_S, UPLOAD_BYTES_MAX
from frostline.gateway.client import LAST_NUMBER, PATH, PROOF, proof_of
from frostline.office.core import Refused, Replayed, Throttled
from frostline.office.credentials import Gatekeeper
from frostline.office.service import NotSaved, Service, Withdrawn

STRANGER_S = 20 * 60  # until a stranger is closed. The slowest uplink that suffices needs half of that
_STRANGERS_MAX = 2_000  # or half of the files that the office may open
_IDLE_S = HEARTBEAT_S + 600  # so that a gateway needs no new handshake for each call
_HEADER_BYTES_MAX = 4_096

_log = logging.getLogger("frostline.office")


class Strangers:
    """The connections that have shown no credential. It closes each that is too old, or is one too many."""

    def __init__(self, most: int) -> None:
        self._most = most
        self._by_host: dict[object, dict[IOStream, asyncio.TimerHandle]] = {}  # the oldest first
        self._hosts: dict[IOStream, object] = {}

    def add(self, stream: IOStream, address: str) -> None:
        if len(self._hosts) >= self._most:
            busiest = max(self._by_host.values(), key=len)
            self._close(next(iter(busiest)))
        parsed = ip_address(address)
        host = self._hosts[stream] = parsed.packed[:8]  # since one host of IPv6 has all of such a network
        timer = asyncio.get_running_loop().call_later(STRANGER_S, self._close, stream)
        self._by_host.setdefault(host, {})[stream] = timer

    def discard(self, stream: IOStream) -> None:
        if (host := self._hosts.pop(stream, None)) is not None:
            self._by_host[host].pop(stream).cancel()
            if not self._by_host[host]:
                del self._by_host[host]

    def _close(self, stream: IOStream) -> None:
        self.discard(stream)
        stream.close()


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
        self.refusals: dict[int, HTTPStatus] = {}  # by gateway: of its last upload, if that was refused
        self.strangers = Strangers(min(resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2, _STRANGERS_MAX))
        routes: Any = [(".*", _UploadHandler, {"server": self})]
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
        self.strangers.add(stream, address[0])
        super().handle_stream(stream, address)

    def on_close(self, connection: Any) -> None:
        self.strangers.discard(connection.stream)
        super().on_close(connection)


@stream_request_body
class _UploadHandler(RequestHandler):
    SUPPORTED_METHODS = ("POST",)

    def initialize(self, server: Server) -> None:
        self._server = server
        self._gateway, self._token = -1, ""
        self._pieces: list[bytes] = []

    def set_default_headers(self) -> None:
        self.clear_header("Server")
        self.clear_header("Date")
        self.set_header("Content-Type", "text/plain")

    def prepare(self) -> None:
        headers, server = self.request.headers, self._server
        token = self._token = headers.get("Authorization", "").removeprefix("Bearer ")
        try:
            gateway = server.gatekeeper.gateway_of(token)
        except (UserError, OSError):  # which the office's clock thread logs, once
            self._refuse(HTTPStatus.SERVICE_UNAVAILABLE, "the office cannot read its list of gateways")
            return
        if gateway is None:
            self._refuse_as_unknown()
            return
        self._gateway, length = gateway, headers.get("Content-Length", "")
        proof = proof_of(server.service.office.survey.key_of(gateway), token)
        if headers.get(PROOF, proof) != proof:  # a gateway of release 0.6.0 sends none
            why = "this credential is for another survey's mote; give the gateway its own"
            self._refuse(HTTPStatus.FORBIDDEN, why)
            return
        if self.request.path != PATH:
            self._refuse(HTTPStatus.NOT_FOUND, f"uploads go to {PATH}")
            return
        if not (length.isascii() and length.isdecimal() and int(length) <= UPLOAD_BYTES_MAX):
            why = f"an upload needs a Content-Length of at most {UPLOAD_BYTES_MAX} bytes"
            self._refuse(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, why)
            return
        stream = self.request.connection.stream  # type: ignore[union-attr]
        if (earlier := self._server.streams.get(gateway, stream)) is not stream:
            earlier.close()
        self._server.streams[gateway] = stream
        self._server.strangers.discard(stream)

    def data_received(self, chunk: bytes) -> None:
        self._pieces.append(chunk)

    def on_connection_close(self) -> None:
        self._pieces.clear()
        super().on_connection_close()

    async def post(self) -> None:
        gateway, service = self._gateway, self._server.service
        try:
            async with self._server.turns[gateway]:
                new = await asyncio.to_thread(
                    service.take, gateway, b"".join(self._pieces), self._is_admitted
                )
        except Withdrawn:
            self._refuse_as_unknown()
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
            self._server.refusals.pop(gateway, None)
            self.set_status(HTTPStatus.NO_CONTENT)

    def _is_admitted(self) -> bool:
        with suppress(UserError, OSError):
            return self._server.gatekeeper.gateway_of(self._token) == self._gateway
        return False

    def _refuse_as_unknown(self) -> None:
        self.set_header("WWW-Authenticate", "Bearer")
        self._refuse(HTTPStatus.UNAUTHORIZED, "this credential is unknown here, or has been withdrawn")

    def _refuse(self, status: HTTPStatus, why: str) -> None:
        gateway, refusals = self._gateway, self._server.refusals
        if gateway >= 0 and refusals.get(gateway) != status:  # or a stranger or a thief could fill the log
            refusals[gateway] = status
            _log.warning("gateway %d: refused an upload: %s", gateway, why)
        self.set_status(status)
        self.finish(why)
