"""Requests and replies between two hosts, over TCP: the sensors' records, and the drone's traffic.

Each end first sends a fresh nonce. Both nonces and the called host's index go into the line's key, and every
message is tagged with its direction and number, so nothing can be forged, replayed or sent astray. A length
has a tag of its own, so a stranger cannot make a host wait for a large message. Nothing is encrypted.
"""

import asyncio
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from typing import Any, TypeVar

import msgspec

from frostline.errors import Malformed
from frostline.formats.envelope import add_mac, strip_mac
from frostline.formats.survey import mac
from frostline.testbed.process.wire import Address

_NONCE_BYTES = 16
_LENGTH_BYTES = 4
_HEAD_BYTES = len(add_mac(b"", b"", bytes(_LENGTH_BYTES)))
_IDLE_WALL_S = 120  # a rpc that died says nothing
_BROKEN = OSError, EOFError, Malformed  # a time-out is an OSError

_Reply = TypeVar("_Reply")


class Request(msgspec.Struct, array_like=True, tag=True):
    """Each kind lives beside the code that answers it."""


class Unreachable(Exception):
    """No authentic reply came in time. The request may have been carried out all the same."""


class _End:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, calling: bool) -> None:
        self._reader, self._writer, self._calling = reader, writer, calling
        self._key = b""

    async def greet(self, hosts_key: bytes, called: int) -> None:
        own = secrets.token_bytes(_NONCE_BYTES)
        self._writer.write(own)
        theirs = await self._reader.readexactly(_NONCE_BYTES)
        nonces = own + theirs if self._calling else theirs + own
        self._key = mac(hosts_key, b"line", called.to_bytes(4) + nonces, 32)

    async def send(self, message: object) -> None:
        key = self._next_key(self._calling)
        body = add_mac(key, b"body", msgspec.msgpack.encode(message))
        self._writer.write(add_mac(key, b"length", len(body).to_bytes(_LENGTH_BYTES)) + body)
        await self._writer.drain()

    async def receive(self) -> bytes:
        key = self._next_key(not self._calling)
        length = int.from_bytes(strip_mac(key, b"length", await self._reader.readexactly(_HEAD_BYTES)))
        return strip_mac(key, b"body", await self._reader.readexactly(length))

    def close(self) -> None:
        self._writer.transport.abort()

    def _next_key(self, from_caller: bool) -> bytes:
        self._key = mac(self._key, b"next", bytes([from_caller]), 32)
        return self._key


class Line:
    """The calling end. It dials when it has to, and takes one request at a time."""

    def __init__(self, hosts_key: bytes, host: int, address: Address, patience_wall_s: float) -> None:
        self._hosts_key, self._host, self._address = hosts_key, host, address
        self._patience_wall_s = patience_wall_s
        self._end: _End | None = None

    async def dial(self) -> None:
        async with self._connected():
            pass

    async def ask(self, request: Request, reply: type[_Reply]) -> _Reply:
        async with self._connected() as end:
            await end.send(request)
            return msgspec.msgpack.decode(await end.receive(), type=reply)

    def close(self) -> None:
        if self._end:
            self._end.close()
        self._end = None

    @asynccontextmanager
    async def _connected(self) -> AsyncIterator[_End]:
        try:
            async with asyncio.timeout(self._patience_wall_s):
                if not self._end:
                    self._end = _End(*await asyncio.open_connection(*self._address), calling=True)
                    await self._end.greet(self._hosts_key, self._host)
                yield self._end
        except _BROKEN as error:
            self.close()
            raise Unreachable(self._host) from error


async def answer_calls(
    hosts_key: bytes,
    host: int,
    handlers: dict[type[Request], Callable[[Any], Awaitable[object]]],
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    """Serve one line until it breaks."""
    end, kinds = _End(reader, writer, calling=False), {kind.__name__: kind for kind in handlers}
    with suppress(*_BROKEN, asyncio.CancelledError):
        async with asyncio.timeout(_IDLE_WALL_S) as idle:
            await end.greet(hosts_key, host)
            while True:
                fields = msgspec.msgpack.decode(await end.receive())
                request = msgspec.convert(fields, kinds[fields[0]])
                await end.send(await handlers[type(request)](request))
                idle.reschedule(asyncio.get_running_loop().time() + _IDLE_WALL_S)
    end.close()
