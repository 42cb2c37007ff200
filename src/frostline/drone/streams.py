"""Reading a mote's logs (*streams*) over the radio: a whole log, or its index and then chosen entries.

An *index* has the *heads* of the records, which describe them without their contents. An *outline* is shorter
still: it has a digest for each *section* of the index, so sections that motes share are fetched once.

Every dialogue raises `Malformed` at nonsense, and `VisitFailed` if the stream changes under it.

A *listing* is the part of a log or an index that comes in one reply. A page is *finished* once the drone
needs nothing more of it.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import islice
from typing import NamedTuple

from frostline.drone.visit_client import Dialogue, VisitClient, VisitFailed
from frostline.errors import Malformed
from frostline.formats import own_index, page_log
from frostline.formats.page_log import (
    BEFORE_BITS,
    FLAGGED,
    HEADS,
    KIND_BITS,
    LATE_VOTE,
    OUTLINE,
    PAGES,
    ROWS,
    SECTION,
    SUMS,
    WHOLE,
)
from frostline.formats.visit import POSITION_BYTES, LogRequest, OwnIndexRequest
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.stream import LOSS

_REPLY_STANDS_FOR_BYTES_MIN = 2_048  # of flash, so that a captured mote cannot keep the drone for ever

Item = tuple[bytes, int]  # a record or its head, and the marks
_Span = tuple[int, int, int]  # of an outline: its first item, the one after its last, and a form


class Listing(NamedTuple):
    """Entries that follow each other, and the request that begins with the first of them."""

    origin: LogRequest
    heads: list[Item]


class Index(NamedTuple):
    """The index of a mote's log of pages, from some position to its end."""

    items: bytes  # heads. Those that are in no listing may have another mote's rows, and have no flags
    listings: list[Listing]
    sections: dict[bytes, list[Item]]  # by digest: the heads of those in the listings


def pack_items(items: Iterable[Item]) -> bytes:
    return b"".join([page_log.pack_item(*item) for item in items])


def _ask(client: VisitClient, request: LogRequest | OwnIndexRequest) -> Dialogue[tuple[list[Item], int]]:
    """Send one request for entries. Return the items, and the position of the last."""
    raw = (yield from client.fetch(request)).raw
    return list(page_log.parse_items(raw[:-POSITION_BYTES])), int.from_bytes(raw[-POSITION_BYTES:])


class KnownReadings(NamedTuple):
    """A run of a mote's sealed readings that the archive has: their heads, with serial numbers from `first`
    on.
    """

    first: int
    heads: list[bytes]


def _ask_abridged(
    client: VisitClient, request: LogRequest, known: KnownReadings
) -> Dialogue[tuple[list[Item], int]]:
    """Request the index of a mote's own readings, leaving out those `known`. Return the items and last
    position.

    If the mote's summary does not match what the drone has, it asks for the whole index.
    """
    abridged = OwnIndexRequest(request.start, request.since_tick, known.first, len(known.heads))
    given, position = yield from _ask(client, abridged)
    items = []
    for record, marks in given:
        heads = own_index.heads_of(record, known.heads) if len(record) == own_index.RUN_BYTES else [record]
        items += [(head, marks) for head in heads]
        if not heads or len(items) > page_log.ENTRIES_MAX:
            return (yield from _ask(client, request))
    return items, position


def read_listings(
    client: VisitClient, request: LogRequest, flash_bytes: int, known: KnownReadings | None = None
) -> Dialogue[tuple[list[Listing], int]]:
    """Read a stream up to its end. Return one listing for each reply, and the position of the end."""
    listings = []
    for _ in range(flash_bytes // _REPLY_STANDS_FOR_BYTES_MIN):
        items, position = yield from _ask_abridged(client, request, known) if known else _ask(client, request)
        if not items:
            raise Malformed("a stream has no end")
        listings.append(Listing(request, items))
        if not items[-1][0]:
            return listings, position
        request = request._replace(start=position, since_tick=0)
    raise VisitFailed


def read_stream(client: VisitClient, request: LogRequest, flash_bytes: int) -> Dialogue[list[Item]]:
    """Read all of a stream's items, including the empty item that stands for its end."""
    listings, _ = yield from read_listings(client, request, flash_bytes)
    return joined(listings)


def joined(listings: list[Listing]) -> list[Item]:
    """The items of listings that follow each other, each once."""
    request, items = listings[0]
    for _, ((first, marks), *others) in listings[1:]:
        last, last_marks = items[-1]
        if request.form == OUTLINE and _is_section(first) and _is_section(last):
            is_again = page_log.parse_section(first)[0] == page_log.parse_section(last)[0]  # and is longer
        else:
            is_again = first == last
        if is_again:
            items[-1] = first, last_marks
        else:  # it was erased or damaged meanwhile
            items.append((first, marks & ~BEFORE_BITS | LOSS))
        items += others
    return items


def read_picked(
    client: VisitClient,
    origin: LogRequest,
    places: Sequence[int],
    take: Callable[[Sequence[int], list[Item]], None],
) -> Dialogue[None]:
    """Fetch some entries of a listing. `places` are their indexes, counted from where the request `origin`
    starts.

    `take` gets each reply before the next is asked for.
    """
    first = 0
    while places:
        bitmap = sum(1 << place - first for place in places)
        picked = bitmap.to_bytes(-(-bitmap.bit_length() // 8), "little")
        items, position = yield from _ask(client, origin._replace(picked=picked))
        if not 0 < len(items) <= len(places):
            raise VisitFailed
        take(places[: len(items)], items)
        first, places = places[len(items) - 1], places[len(items) :]
        origin = origin._replace(start=position, since_tick=0)


def read_records(
    client: VisitClient, listing: Listing, places: Sequence[int], take: Callable[[list[Item]], None]
) -> Dialogue[None]:
    """Fetch the records whose heads are at these places of the listing, check them, and give them
    to `take`.
    """
    is_of_pages = listing.origin.stream == PAGES

    def check(some: Sequence[int], items: list[Item]) -> None:
        heads = [listing.heads[place][0] for place in some]
        record_of = _share_of if is_of_pages else _reading_of
        take([(record_of(head, given), marks) for head, (given, marks) in zip(heads, items, strict=True)])

    if len(listing.heads) > page_log.ENTRIES_MAX:
        raise Malformed("an index has too many entries")
    yield from read_picked(
        client, listing.origin._replace(form=SUMS if is_of_pages else WHOLE), places, check
    )


def _share_of(head: bytes, sums: bytes) -> bytes:
    record = page_log.with_sums(head, sums)
    if page_log.head_of(record) != head or page_log.sums_in(record) != sums:
        raise VisitFailed
    return record


def _reading_of(short_id: bytes, cut: bytes) -> bytes:
    if page_log.short_id_in(cut) != short_id:
        raise VisitFailed
    return cut


class _Known(NamedTuple):
    """A section of an index that some mote has already given: its heads, and the names of its pages."""

    heads: list[Item]
    pages: set[bytes]


class Sections:
    """Reads motes' indexes, and remembers their sections so that later motes need not send the same again.

    `is_finished` says whether the drone needs nothing more of a page.
    """

    def __init__(self, flash_bytes: int, is_finished: Callable[[bytes, bool], bool]) -> None:
        self._flash_bytes = flash_bytes
        self._is_finished = is_finished
        self._known: dict[bytes, _Known] = {}

    def read_index(self, client: VisitClient, since_tick: int) -> Dialogue[Index]:
        outline = yield from read_stream(client, LogRequest(PAGES, 0, OUTLINE, since_tick), self._flash_bytes)
        counts = (page_log.parse_section(record)[1] for record, _ in outline if _is_section(record))
        if sum(counts) > self._flash_bytes // OVERHEAD_BYTES:
            raise Malformed("an outline has more entries than a flash")
        has_voted_late = any(record and record[0] & KIND_BITS == LATE_VOTE for record, _ in outline)
        parts = [self._heads_if_finished(*item, has_voted_late) for item in outline]
        listings, listed = [], {}
        for first, stop, form in self._spans_to_list(outline, parts):
            sections = [page_log.parse_section(record) for record, _ in outline[first:stop]]
            origin, given = LogRequest(PAGES, sections[0][0], form), list[Item]()
            places = range(sum(entries for _, entries, _ in sections))
            yield from read_picked(client, origin, places, partial(_extend, given))
            left = iter(given)
            for at, (_, entries, digest) in enumerate(sections, first):
                parts[at] = listed[digest] = self._heads_of(list(islice(left, entries)), form, digest)
            listings.append(Listing(origin, [item for part in parts[first:stop] for item in part]))
        # Only the outline has seen what stands before a section.
        items = [
            item
            for (_, marks), ((first_head, own), *others) in zip(outline, parts, strict=True)
            for item in ((first_head, own & ~BEFORE_BITS | marks & BEFORE_BITS), *others)
        ]
        return Index(pack_items(items), listings, listed)

    def remember(self, index: Index) -> None:
        """Remember the sections of this index, for later motes.

        Call this only once the decoder has seen its listings, or a page might seem finished while a part of
        it is unknown.
        """
        for digest in index.sections.keys() - self._known.keys():
            heads = [(head, marks & ~FLAGGED) for head, marks in index.sections[digest]]
            self._known[digest] = _Known(heads, {page_log.name_in(head) for head, _ in heads})

    def _heads_if_finished(self, record: bytes, marks: int, has_voted_late: bool) -> list[Item]:
        """The heads for one item of an outline, if the drone knows them and needs nothing more of their
        pages.

        Otherwise the list is empty, and the mote must be asked for them.
        """
        if not _is_section(record):
            return [(record, marks)]
        known = self._known.get(page_log.parse_section(record)[2])
        return (
            known.heads
            if known and all(self._is_finished(one, has_voted_late) for one in known.pages)
            else []
        )

    def _spans_to_list(self, outline: Sequence[Item], parts: Sequence[list[Item]]) -> list[_Span]:
        """Group the sections whose heads must be asked for, putting as many together as one request can
        fetch.
        """
        spans: list[_Span] = []
        total = 0
        for at, (record, _) in enumerate(outline):
            if not parts[at]:
                _, entries, digest = page_log.parse_section(record)
                form = ROWS if digest in self._known else HEADS
                if spans and spans[-1][1:] == (at, form) and total + entries <= page_log.ENTRIES_MAX:
                    spans[-1], total = (spans[-1][0], at + 1, form), total + entries
                else:
                    spans.append((at, at + 1, form))
                    total = entries
        return spans

    def _heads_of(self, heads: list[Item], form: int, digest: bytes) -> list[Item]:
        """Rebuild a section's heads from the shortened form in which the mote gave them.

        Raises `VisitFailed` unless the result has this digest.
        """
        if not all(head for head, _ in heads) or any(marks & BEFORE_BITS for _, marks in heads[1:]):
            raise VisitFailed
        if form == ROWS:
            pairs = zip(self._known[digest].heads, heads, strict=False)
            heads = [(page_log.with_row(head, row), marks) for (head, _), (row, marks) in pairs]
        section = page_log.Section(0, 0)
        for item in heads:
            section.add(*item)
        if section.digest() != digest:
            raise VisitFailed
        return heads


def _extend(heads: list[Item], _places: Sequence[int], items: list[Item]) -> None:
    heads += items


def _is_section(record: bytes) -> bool:
    return bool(record) and record[0] & KIND_BITS == SECTION
