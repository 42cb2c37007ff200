"""The drone's side of a visit (formats/visit.py): a request is repeated until its whole burst is in."""

from contextlib import suppress
from typing import Protocol, TypeVar

from frostline.errors import Malformed
from frostline.formats.answer import CHALLENGE_BYTES
from frostline.formats.visit import Exchange, Goods, Hail, Lines, Report, Request

# With a third of all frames lost, this takes a living mote for silent once in ten thousand times.
_FRUITLESS_TRIES = 16
_MOST_SPOILT_BURSTS = 3

_Reply = TypeVar("_Reply", Report, Lines, Goods)


class Link(Protocol):
    """All that the drone knows of the world."""

    def now_s(self) -> float:
        """True survey time."""

    def ask(self, mote: int, frame: bytes) -> list[bytes]:
        """Send one frame, and return those that came back."""


class Lost(Exception):
    """The mote does not answer, or answers nonsense."""


class Talk:
    """Hails the mote on creation. That and every `ask` may raise `Lost`."""

    def __init__(self, link: Link, mote: int, own_key: bytes, nonce: bytes, expected: bytes = b"") -> None:
        self.mote = mote
        self._link, self._own_key = link, own_key
        self._challenge = b""
        self.report = self.ask(Hail(nonce + expected), Report)
        rest = self.report.challenge_and_outline
        self._challenge, self.outline = rest[:CHALLENGE_BYTES], rest[CHALLENGE_BYTES:]

    def ask(self, request: Request, kind: type[_Reply]) -> _Reply:
        exchange = Exchange(self._own_key, self._challenge, request)
        for _ in range(_MOST_SPOILT_BURSTS):
            with suppress(Malformed):
                if isinstance(reply := self._gather(exchange), kind):
                    return reply
        raise Lost

    def _gather(self, exchange: Exchange) -> object:
        parts: dict[int, bytes] = {}
        fruitless = 0
        while (reply := exchange.join(parts)) is None:
            had = sum(1 << place for place in parts)
            fruitless += 1
            if fruitless > _FRUITLESS_TRIES:
                raise Lost
            for frame in self._link.ask(self.mote, exchange.request_frame(had)):
                with suppress(Malformed):
                    place, part = exchange.open_frame(frame)
                    if place not in parts:
                        parts[place], fruitless = part, 0
        return reply
