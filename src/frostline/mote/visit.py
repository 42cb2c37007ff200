"""The mote's side of a visit (formats/visit.py).

Every reply is worked out afresh from what the mote has in `StoreView`, and is read from flash as its frames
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
from frostline.formats.answer import SourceReading
from frostline.formats.frames import RosterPart, RoundName, batches_in
from frostline.formats.packing import pack_integers
from frostline.formats.records import ReadingState
from frostline.formats.visit import (
    CHALLENGE_BYTES,
    SHORT_ID_BYTES,
    FreshnessReport,
    IndexEntry,
    OpenReply,
    TimeSync,
)
from frostline.mote.link.discovery import Discovery
from frostline.mote.parts import Parts
from frostline.mote.time.clock import LAST_S


class StoreView(Protocol):
    """What a mote has to give the drone, and what it takes from it."""

    def begin_visit(self) -> None:
        """Note the instant, and look for damage."""

    def report(self) -> OpenReply:
        """Without the challenge."""

    def freshness(self) -> FreshnessReport:
        """Without the outline."""

    def index(self) -> Iterator[IndexEntry]:
        """In the order of the rounds' names."""

    def rows(self, name: RoundName, number: int) -> tuple[bytes, ...]: ...
    def readings(self, sealed_too: bool) -> Iterator[SourceReading]: ...
    def take_time_sync(self, brief: TimeSync) -> None: ...
    def take_roster_part(self, part: RosterPart) -> None: ...


class VisitServer:
    """Answers the drone's frames from a `StoreView`."""

    def __init__(self, own_key: bytes, stock: StoreView, rng: Random) -> None:
        self._own_key, self._stock, self._rng = own_key, stock, rng
        self._nonce = self._challenge = b""

    def serve(self, frame: bytes) -> Iterator[bytes]:
        """The frames that answer this one. Raises `Malformed` if it deserves none."""
        exchange, had = visit.parse_request_frame(self._own_key, self._challenge, frame)
        return exchange.fragments(self._reply(exchange.request), had)

    def _reply(self, request: visit.Request) -> Iterator[bytes]:
        match request:
            case visit.OpenRequest(nonce):
                return visit.pack_reply(self._report(nonce))
            case RosterPart():
                self._stock.take_roster_part(request)
                return visit.pack_data(())
            case TimeSync():
                return visit.pack_reply(self._take_time_sync(request))
            case visit.FreshnessRequest():
                return visit.pack_reply(self._stock.freshness())
            case visit.IndexRequest():
                return visit.pack_data(visit.page_of(self._lines(request)))
            case visit.FetchRequest():
                return visit.pack_data(self._fetched(request))
            case visit.DumpRequest():
                return visit.pack_data(visit.page_of(self._swept(request)))
            case visit.ShortIdsRequest(sealed_too):
                return visit.pack_data(
                    raw[-SHORT_ID_BYTES:] for raw, _ in self._stock.readings(sealed_too > 0)
                )
            case visit.ReadingsRequest(marks):
                return visit.pack_data(self._readings(marks))

    def _report(self, nonce: bytes) -> OpenReply:
        if nonce != self._nonce or not self._challenge:  # a repeat must not undo the reply that got through
            self._challenge = b""  # a challenge stands for one instant, even if the flash now fails
            self._stock.begin_visit()
            self._nonce, self._challenge = nonce, self._rng.randbytes(CHALLENGE_BYTES)
        return self._stock.report()._replace(challenge=self._challenge)

    def _take_time_sync(self, brief: TimeSync) -> FreshnessReport:
        if not brief.earliest_s <= brief.latest_s < LAST_S:
            raise Malformed("the drone's time is not a time")
        self._stock.take_time_sync(brief)
        digests = visit.index_digests(self._stock.index())
        is_expected = visit.root_digest(digests) == brief.expected
        return self._stock.freshness()._replace(digests=b"" if is_expected else digests)

    def _lines(self, want: visit.IndexRequest) -> Iterator[bytes]:
        for line in self._stock.index():
            if want.buckets >> line.bucket & 1 and line[:2] >= (want.start_tick, want.nonce):
                yield pack_integers(line)

    def _fetched(self, fetch: visit.FetchRequest) -> Iterator[bytes]:
        numbers = batches_in(fetch.numbers)[: visit.FETCHED_MAX]
        generation_size = len(fetch.null_vectors) // max(len(numbers), 1)
        for place, number in enumerate(numbers):
            check = fetch.null_vectors[place * generation_size : (place + 1) * generation_size]
            rows = self._stock.rows(RoundName(fetch.start_tick, fetch.nonce), number)
            if not check or any(
                len(row) > generation_size and any(combine(check, row[:generation_size])) for row in rows
            ):
                yield from (visit.pack_fetched(number, row) for row in rows)

    def _swept(self, first: visit.DumpRequest) -> Iterator[bytes]:
        """The rows of one codeword are one item, so that no page ends between them."""
        for line in self._stock.index():
            name = RoundName(line.start_tick, line.nonce)
            for number in batches_in(line.held) if name >= first[:2] else ():
                if (*name, number) >= first:
                    rows = self._stock.rows(name, number)
                    yield b"".join([visit.pack_codeword(*name, number, row) for row in rows])

    def _readings(self, marks: bytes) -> Iterator[bytes]:
        wanted = visit.in_pieces(marks, SHORT_ID_BYTES)
        return (
            visit.pack_reading(own)
            for own in self._stock.readings(True)
            if own.raw[-SHORT_ID_BYTES:] in wanted
        )


class MoteView:
    """The `StoreView` of a real mote. A flash that cannot be written does not stop it giving what it has."""

    def __init__(self, parts: Parts, discovery: Discovery, in_round_s: Callable[[], int]) -> None:
        self._parts, self._discovery, self._in_round_s = parts, discovery, in_round_s
        self._hailed = parts.clock.sample()

    def begin_visit(self) -> None:
        self._hailed = self._parts.clock.sample()
        self._parts.store.scrub()

    def report(self) -> OpenReply:
        parts = self._parts
        return OpenReply(
            roster_version=parts.freshness.roster.version,
            generation_size=parts.shape.coefficient_bytes,
            has_health=True,
            wall_s=int(min(max(parts.clock.wall_s, 0), LAST_S)),
            room_bytes=max(parts.store.room_bytes(), 0),
            neighbours=len(parts.neighbours.table),
            challenge=b"",
        )

    def freshness(self) -> FreshnessReport:
        freshness = self._parts.freshness
        return FreshnessReport(
            roster_version=freshness.roster.version,
            lost_s=freshness.lost_s(),
            missed_s=freshness.missed_s(),
            in_round_s=self._in_round_s(),
            pending=len(self._parts.store.pending),
            digests=b"",
        )

    def index(self) -> Iterator[IndexEntry]:
        rounds = self._parts.store.rounds
        for name in sorted(rounds):
            if (index := rounds.get(name)) and index.held:
                outcome = 0 if index.sealed is None else 1 + (index.sealed & index.held)
                yield IndexEntry(*name, index.reach_hours, index.held, outcome)

    def rows(self, name: RoundName, number: int) -> tuple[bytes, ...]:
        store = self._parts.store
        index = store.rounds.get(name)
        row = store.row_of(index, number) if index and number in index.addresses else None
        return self._parts.shape.gf256_rows(row) if row else ()

    def readings(self, sealed_too: bool) -> Iterator[SourceReading]:
        store = self._parts.store
        for reading in (store.readings if sealed_too else store.pending).values():
            if reading.state != ReadingState.EXPIRED and (raw := store.raw_of(reading)):
                yield SourceReading(raw, reading.state == ReadingState.SEALED)

    def take_time_sync(self, brief: TimeSync) -> None:
        freshness = self._parts.freshness
        with suppress(OSError):
            freshness.synchronise(self._hailed, brief.earliest_s, brief.latest_s)
        if brief.admitted:
            freshness.admit(brief.admitted - 1)

    def take_roster_part(self, part: RosterPart) -> None:
        with suppress(OSError):
            self._discovery.hear_roster_part(self._parts.config.mote, part)
