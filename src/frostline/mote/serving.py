"""The mote's side of a visit (formats/visit.py).

Every reply is worked out afresh from what the mote has in `Stock`. All that it remembers of a visit is its
nonce, its challenge and when it began, so the drone can vanish at any frame and a replay finds nothing to do.
"""

from collections.abc import Iterator
from random import Random
from typing import Protocol

from frostline.coding.basis import combine
from frostline.errors import Malformed
from frostline.formats import visit
from frostline.formats.answer import CHALLENGE_BYTES
from frostline.formats.frames import RosterPart, RoundName, batches_in
from frostline.formats.visit import DIGEST_BYTES, MARK_BYTES, Goods, Line, Reply, Report, in_pieces
from frostline.mote.clock import LAST_S
from frostline.mote.greeting import Greeting
from frostline.mote.parts import Parts

VISIT_S = 20 * 60  # a request later than this may have been held back
_DRONE_WITHIN_S = 20


class Stock(Protocol):
    """What a mote has to give the drone, and what it takes from it."""

    def stamp_s(self) -> float: ...

    def take_stock(self) -> None:
        """Find out what has expired or been damaged, before a visit."""

    def report(self) -> Report:
        """Without challenge or outline."""

    def catalogue(self) -> list[Line]: ...
    def rows(self, name: RoundName, number: int) -> tuple[bytes, ...]: ...
    def pending(self) -> list[bytes]: ...
    def take_time(self, now_s: float) -> None: ...
    def take_roster_part(self, part: RosterPart) -> None: ...


class Serving:
    def __init__(self, own_key: bytes, stock: Stock, rng: Random) -> None:
        self._own_key, self._stock, self._rng = own_key, stock, rng
        self._nonce = self._challenge = b""
        self._began_s = 0.0

    def serve(self, frame: bytes) -> bytes:
        """The burst that answers this frame. Raises `Malformed` if it deserves none."""
        if abs(self._stock.stamp_s() - self._began_s) >= VISIT_S:
            self._challenge = b""
        exchange, had = visit.parse_request_frame(self._own_key, self._challenge, frame)
        return exchange.burst(self._reply(exchange.request), had)

    def _reply(self, request: visit.Request) -> Reply:
        stock = self._stock
        match request:
            case visit.Hail(raw):
                return self._report(raw[:CHALLENGE_BYTES], expected=raw[CHALLENGE_BYTES:])
            case visit.WantLines(slices):
                return visit.pack_lines(line for line in stock.catalogue() if slices >> line.slice & 1)
            case visit.Fetch():
                return visit.pack_codewords(self._codewords(request))
            case visit.WantMarks():
                return Goods(b"".join(raw[-MARK_BYTES:] for raw in stock.pending()))
            case visit.FetchReadings(marks):
                wanted = in_pieces(marks, MARK_BYTES)
                return Goods(b"".join(raw for raw in stock.pending() if raw[-MARK_BYTES:] in wanted))
            case visit.SetTime(now_s):
                if now_s > LAST_S:
                    raise Malformed("the drone's time is past the end of time")
                self._challenge = b""
                stock.take_time(now_s)
            case RosterPart():
                stock.take_roster_part(request)
        return Goods(b"")

    def _report(self, nonce: bytes, expected: bytes) -> Report:
        stock = self._stock
        if nonce != self._nonce or not self._challenge:  # a repeat must not undo the reply that got through
            stock.take_stock()
            self._nonce, self._challenge = nonce, self._rng.randbytes(CHALLENGE_BYTES)
            self._began_s = stock.stamp_s()
        outline = b"".join(map(visit.slice_digest, visit.in_slices(stock.catalogue())))
        if len(expected) == DIGEST_BYTES and visit.outline_digest(outline) == expected:
            outline = b""
        return stock.report()._replace(challenge_and_outline=self._challenge + outline)

    def _codewords(self, fetch: visit.Fetch) -> Iterator[tuple[int, bytes]]:
        numbers = batches_in(fetch.numbers)[: visit.MOST_FETCHED]
        width = len(fetch.checks) // max(len(numbers), 1)
        for place, number in enumerate(numbers):
            check = fetch.checks[place * width : (place + 1) * width]
            rows = self._stock.rows(RoundName(fetch.start_tick, fetch.nonce), number)
            if not check or any(len(row) > width and any(combine(check, row[:width])) for row in rows):
                yield from ((number, row) for row in rows)


def is_current(parts: Parts) -> bool:
    lost = max(parts.store.lost, parts.store.doubt, parts.standing._booted)
    return parts.standing.roster.is_member and parts.clock.age_s(lost) > parts.store.keep_s


class MoteStock:
    """The `Stock` of a real mote."""

    def __init__(self, parts: Parts, greeting: Greeting) -> None:
        self._parts, self._greeting = parts, greeting

    def stamp_s(self) -> float:
        return self._parts.clock.stamp_s

    def take_stock(self) -> None:
        self._parts.store.scrub()

    def report(self) -> Report:
        parts = self._parts
        current = is_current(parts)
        return Report(
            flags=visit.GAUGED | visit.CURRENT * current,
            roster_version=parts.standing.roster.version,
            pending=len(parts.store.pending),
            stamp_s=int(min(max(parts.clock.stamp_s, 0), LAST_S)),
            room_bytes=max(parts.store.room_bytes(), 0),
            neighbours=len(parts.neighbours.table),
            challenge_and_outline=b"",
        )

    def catalogue(self) -> list[Line]:
        return [
            Line(*name, shelf.reach_hours, held, 0 if shelf.sealed is None else 1 + (shelf.sealed & held))
            for name, shelf in self._parts.store.shelves.items()
            if (held := shelf.held)
        ]

    def rows(self, name: RoundName, number: int) -> tuple[bytes, ...]:
        store = self._parts.store
        shelf = store.shelves.get(name)
        row = store.row_of(shelf, number) if shelf and number in shelf.addresses else None
        return self._parts.shape.plain_rows(row) if row else ()

    def pending(self) -> list[bytes]:
        store = self._parts.store
        return [raw for reading in store.pending.values() if (raw := store.raw_of(reading))]

    def take_time(self, now_s: float) -> None:
        parts = self._parts
        parts.standing.hear_time(parts.clock.mark(), now_s, now_s)

    def take_roster_part(self, part: RosterPart) -> None:
        self._greeting.hear_roster_part(self._parts.rom.mote, part)
