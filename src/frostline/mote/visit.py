"""The mote's side of a visit (formats/visit.py).

Every reply is worked out afresh from what the mote has in `Stock`, and is read from flash as its frames
leave. All that a mote remembers of a visit is its nonce, its challenge and the instant of the hail, so
the drone can vanish at any frame and a replay finds nothing new to do.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from random import Random
from typing import Protocol

from frostline.coding.basis import combine
from frostline.errors import Malformed
from frostline.formats import visit
from frostline.formats.answer import Own
from frostline.formats.frames import RosterPart, RoundName, batches_in
from frostline.formats.packing import pack_integers
from frostline.formats.records import Fate
from frostline.formats.visit import CHALLENGE_BYTES, MARK_BYTES, Brief, Line, Report, Standing
from frostline.mote.link.discovery import Discovery
from frostline.mote.parts import Parts
from frostline.mote.time.clock import LAST_S


class Stock(Protocol):
    """What a mote has to give the drone, and what it takes from it."""

    def begin_visit(self) -> None:
        """Note the instant, and look for damage."""

    def report(self) -> Report:
        """Without the challenge."""

    def standing(self) -> Standing:
        """Without the outline."""

    def catalogue(self) -> Iterator[Line]:
        """In the order of the rounds' names."""

    def rows(self, name: RoundName, number: int) -> tuple[bytes, ...]: ...
    def readings(self, sealed_too: bool) -> Iterator[Own]: ...
    def take_brief(self, brief: Brief) -> None: ...
    def take_roster_part(self, part: RosterPart) -> None: ...


class Serving:
    """Answers the drone's frames from a `Stock`."""

    def __init__(self, own_key: bytes, stock: Stock, rng: Random) -> None:
        self._own_key, self._stock, self._rng = own_key, stock, rng
        self._nonce = self._challenge = b""

    def serve(self, frame: bytes) -> Iterator[bytes]:
        """The frames that answer this one. Raises `Malformed` if it deserves none."""
        exchange, had = visit.parse_request_frame(self._own_key, self._challenge, frame)
        return exchange.burst(self._reply(exchange.request), had)

    def _reply(self, request: visit.Request) -> Iterator[bytes]:
        match request:
            case visit.Hail(nonce):
                return visit.pack_reply(self._report(nonce))
            case RosterPart():
                self._stock.take_roster_part(request)
                return visit.pack_goods(())
            case Brief():
                return visit.pack_reply(self._take_brief(request))
            case visit.WantStanding():
                return visit.pack_reply(self._stock.standing())
            case visit.WantLines():
                return visit.pack_goods(visit.page_of(self._lines(request)))
            case visit.Fetch():
                return visit.pack_goods(self._fetched(request))
            case visit.Sweep():
                return visit.pack_goods(visit.page_of(self._swept(request)))
            case visit.WantMarks(sealed_too):
                return visit.pack_goods(raw[-MARK_BYTES:] for raw, _ in self._stock.readings(sealed_too > 0))
            case visit.FetchReadings(marks):
                return visit.pack_goods(self._readings(marks))

    def _report(self, nonce: bytes) -> Report:
        if nonce != self._nonce or not self._challenge:  # a repeat must not undo the reply that got through
            self._challenge = b""  # a challenge stands for one instant, even if the flash now fails
            self._stock.begin_visit()
            self._nonce, self._challenge = nonce, self._rng.randbytes(CHALLENGE_BYTES)
        return self._stock.report()._replace(challenge=self._challenge)

    def _take_brief(self, brief: Brief) -> Standing:
        if not brief.earliest_s <= brief.latest_s < LAST_S:
            raise Malformed("the drone's time is not a time")
        self._stock.take_brief(brief)
        outline = visit.outline_of(self._stock.catalogue())
        is_expected = visit.outline_digest(outline) == brief.expected
        return self._stock.standing()._replace(outline=b"" if is_expected else outline)

    def _lines(self, want: visit.WantLines) -> Iterator[bytes]:
        for line in self._stock.catalogue():
            if want.slices >> line.slice & 1 and line[:2] >= (want.start_tick, want.nonce):
                yield pack_integers(line)

    def _fetched(self, fetch: visit.Fetch) -> Iterator[bytes]:
        numbers = batches_in(fetch.numbers)[: visit.MOST_FETCHED]
        width = len(fetch.checks) // max(len(numbers), 1)
        for place, number in enumerate(numbers):
            check = fetch.checks[place * width : (place + 1) * width]
            rows = self._stock.rows(RoundName(fetch.start_tick, fetch.nonce), number)
            if not check or any(len(row) > width and any(combine(check, row[:width])) for row in rows):
                yield from (visit.pack_fetched(number, row) for row in rows)

    def _swept(self, first: visit.Sweep) -> Iterator[bytes]:
        """The rows of one codeword are one item, so that no page ends between them."""
        for line in self._stock.catalogue():
            name = RoundName(line.start_tick, line.nonce)
            for number in batches_in(line.held) if name >= first[:2] else ():
                if (*name, number) >= first:
                    rows = self._stock.rows(name, number)
                    yield b"".join([visit.pack_codeword(*name, number, row) for row in rows])

    def _readings(self, marks: bytes) -> Iterator[bytes]:
        wanted = visit.in_pieces(marks, MARK_BYTES)
        return (visit.pack_own(own) for own in self._stock.readings(True) if own.raw[-MARK_BYTES:] in wanted)


class MoteStock:
    """The `Stock` of a real mote. A flash that cannot be written does not stop it giving what it has."""

    def __init__(self, parts: Parts, discovery: Discovery, in_round_s: Callable[[], int]) -> None:
        self._parts, self._discovery, self._in_round_s = parts, discovery, in_round_s
        self._hailed = parts.clock.mark()

    def begin_visit(self) -> None:
        self._hailed = self._parts.clock.mark()
        self._parts.store.scrub()

    def report(self) -> Report:
        parts = self._parts
        return Report(
            roster_version=parts.standing.roster.version,
            width=parts.shape.coefficient_bytes,
            gauged=True,
            stamp_s=int(min(max(parts.clock.stamp_s, 0), LAST_S)),
            room_bytes=max(parts.store.room_bytes(), 0),
            neighbours=len(parts.neighbours.table),
            challenge=b"",
        )

    def standing(self) -> Standing:
        standing = self._parts.standing
        return Standing(
            roster_version=standing.roster.version,
            lost_s=standing.lost_s(),
            missed_s=standing.missed_s(),
            in_round_s=self._in_round_s(),
            pending=len(self._parts.store.pending),
            outline=b"",
        )

    def catalogue(self) -> Iterator[Line]:
        shelves = self._parts.store.shelves
        for name in sorted(shelves):
            if (shelf := shelves.get(name)) and shelf.held:
                outcome = 0 if shelf.sealed is None else 1 + (shelf.sealed & shelf.held)
                yield Line(*name, shelf.reach_hours, shelf.held, outcome)

    def rows(self, name: RoundName, number: int) -> tuple[bytes, ...]:
        store = self._parts.store
        shelf = store.shelves.get(name)
        row = store.row_of(shelf, number) if shelf and number in shelf.addresses else None
        return self._parts.shape.plain_rows(row) if row else ()

    def readings(self, sealed_too: bool) -> Iterator[Own]:
        store = self._parts.store
        for reading in (store.readings if sealed_too else store.pending).values():
            if reading.fate != Fate.EXPIRED and (raw := store.raw_of(reading)):
                yield Own(raw, reading.fate == Fate.SEALED)

    def take_brief(self, brief: Brief) -> None:
        standing = self._parts.standing
        with suppress(OSError):
            standing.hear_time(self._hailed, brief.earliest_s, brief.latest_s)
        if brief.admitted:
            standing.admit(brief.admitted - 1)

    def take_roster_part(self, part: RosterPart) -> None:
        with suppress(OSError):
            self._discovery.hear_roster_part(self._parts.rom.mote, part)
