"""Calls to motes over a socket that may lose any datagram: the client's half of `wire`.

A call is repeated until its reply has come, or the boot that it was meant for is gone.
"""

import select
import socket
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass

from frostline.testbed.process import wire
from frostline.testbed.process.shared_state import SharedState
from frostline.testbed.process.wire import Address, Call, Notice, Reply
from frostline.testbed.process.worker import RunFailed

_HUNG_WALL_S = 120.0
_PAUSED_WALL_S = 10.0
_CALLS_MAX = 64


@dataclass(slots=True)
class _Open:
    """A call that has had no reply yet."""

    mote: int
    call: Call
    done: Callable[[Reply | None], None]
    sent_wall_s: float = 0.0


class RpcClient:
    """`noticed` is given each notice, perhaps more than once, before the mote gets its receipt.

    `rouse` is given the motes that have long held up `call_each`, as one does that was paused from outside.
    """

    def __init__(
        self,
        link: socket.socket,
        shared: SharedState,
        addresses: Mapping[int, Address],
        noticed: Callable[[Notice], None],
        rouse: Callable[[Iterable[int]], None] = lambda motes: None,
    ) -> None:
        self._link = link
        self._shared = shared
        self._addresses = addresses
        self._noticed = noticed
        self._rouse = rouse
        self._trusted = frozenset(addresses.values())
        self._poll = select.poll()
        self._poll.register(link, select.POLLIN)
        self._calls = 0
        self._open: dict[int, _Open] = {}
        room = link.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // (2 * wire.DATAGRAM_BYTES)
        self._at_once = max(1, min(room, _CALLS_MAX))

    def call(self, mote: int, verb: int, body: bytes, done: Callable[[Reply | None], None]) -> None:
        """`done` gets the reply during a later `listen`, or None once there can be none."""
        self._calls += 1
        call = Call(self._calls, int(self._shared.boot[mote]), verb, body)
        self._open[call.number] = _Open(mote, call, done)
        self._send(self._open[call.number])

    def listen(self, wall_s: float) -> None:
        """Wait this long at most for something to come, and deal with all that has."""
        # Judged before reading, because a mote may reply and then die.
        orphans = [
            number for number, one in self._open.items() if self._shared.boot[one.mote] != one.call.boot
        ]
        self._poll.poll(0 if orphans else 1_000 * min(wall_s, wire.REPEAT_WALL_S))
        self._receive()
        self._give_up(orphans)
        for one in self._open.values():
            if time.monotonic() - one.sent_wall_s > wire.REPEAT_WALL_S and self._shared.is_up(one.mote):
                self._send(one)

    def call_each(
        self, motes: Iterable[int], verb: int, body_for: Callable[[int], bytes], watch: Callable[[], None]
    ) -> Iterator[tuple[int, Reply]]:
        """Call those that are up, many at once, and yield the replies. `watch` runs whenever none comes."""
        uncalled = filter(self._shared.is_up, motes)
        called: set[int] = set()
        finished: list[tuple[int, Reply | None]] = []

        def begin(mote: int) -> None:
            called.add(mote)
            self.call(mote, verb, body_for(mote), lambda reply: finished.append((mote, reply)))

        progress_wall_s = time.monotonic()
        while True:
            while len(called) < self._at_once and (mote := next(uncalled, None)) is not None:
                begin(mote)
            if not called:
                return
            self.listen(wire.REPEAT_WALL_S)
            if not finished:
                watch()
                if time.monotonic() - progress_wall_s > _PAUSED_WALL_S:
                    self._rouse(called)
                if time.monotonic() - progress_wall_s > _HUNG_WALL_S:
                    raise RunFailed(f"mote {min(called)} hangs: it has not replied for {_HUNG_WALL_S:g} s")
            while finished:
                mote, reply = finished.pop()
                called.remove(mote)
                if reply is not None:
                    yield mote, reply
                progress_wall_s = time.monotonic()

    def awaits_reply(self) -> bool:
        """Whether a mote that is up has yet to answer."""
        return any(self._shared.is_up(one.mote) for one in self._open.values())

    def hang_up(self) -> None:
        self._receive()
        self._give_up(list(self._open))

    def _give_up(self, numbers: Iterable[int]) -> None:
        for number in numbers:
            if one := self._open.pop(number, None):
                one.done(None)

    def _send(self, one: _Open) -> None:
        one.sent_wall_s = time.monotonic()
        self._link.sendto(wire.pack(wire.CALL, one.call), self._addresses[one.mote])

    def _receive(self) -> None:
        while True:
            try:
                datagram, source = self._link.recvfrom(wire.DATAGRAM_BYTES, socket.MSG_DONTWAIT)
            except BlockingIOError:
                return
            if source not in self._trusted:
                continue
            if datagram[:1] == wire.NOTICE:
                self._noticed(wire.unpack(datagram, Notice))
                self._link.sendto(wire.RECEIPT + datagram[1:], source)
            elif datagram[:1] == wire.REPLY:
                reply = wire.unpack(datagram, Reply)
                if one := self._open.pop(reply.number, None):
                    one.done(reply)
