"""The mote's side of the drone's visit (formats/visit.py).

Every reply is worked out afresh from a `StoreView`, and is read from flash as its frames leave. A visit
begins with an *opening*, to which the mote replies with a random *challenge*. Each later request includes
that challenge and a *stamp*, the time until which it is valid. The mote remembers little else, so the drone
can vanish at any frame.

Frames to the drone are outside the transmit budget only if the real drone is known to be asking. A request
shows that by the challenge and by a new stamp that has not passed, so a visit is over when the drone stops
sending. An opening, or a *probe* for motes in reach, may be a recording. So the reply to one is *unproven*,
and comes out of the budget.

For the same reason an opening ends no visit. It *waits* until its first request proves it, and only that ends
those that were opened before it. One that waits gives way only to a later one of its own rank (openings.py).
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import islice
from typing import Protocol

from frostline.coding.primitives import Random
from frostline.formats import own_index, page_log, visit
from frostline.formats.frames import RosterPart
from frostline.formats.health import LINKS_PER_REPLY, Link
from frostline.formats.limits import FORMAT, HOUR_S
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers
from frostline.formats.page_log import BEFORE_BITS, ENTRIES_MAX, HEADS, KIND_BITS, OUTLINE, ROWS, WHOLE
from frostline.formats.refusals import pack_spells
from frostline.formats.visit import (
    CHALLENGE_BYTES,
    PAGE_BYTES,
    POSITION_BYTES,
    STAMP_S,
    FreshnessReport,
    KeyGrant,
    KeyReport,
    OpenReply,
    TimeSync,
)
from frostline.mote.openings import LATEST, OLD, Nonces
from frostline.mote.store.stream import Entry
from frostline.mote.time.clock import LAST_S, ClockSample

NO_TIME_S = 0, LAST_S - 1  # the `TimeSync` of a drone that doubts its own clock
# What is given of each record, by stream and form.
_PARTS: dict[tuple[int, int], Callable[[bytes], bytes]] = {
    (page_log.PAGES, WHOLE): bytes,
    (page_log.PAGES, HEADS): page_log.head_of,
    (page_log.PAGES, OUTLINE): page_log.head_of,
    (page_log.PAGES, ROWS): page_log.row_in,
    (page_log.PAGES, page_log.SUMS): page_log.sums_in,
    (page_log.COPIES, WHOLE): bytes,
    (page_log.READINGS, WHOLE): bytes,
    (page_log.READINGS, HEADS): page_log.short_id_in,
}


class Visit:
    """What the mote remembers of one visit of the drone."""

    def __init__(self, nonce: bytes, rank: int, challenge: bytes) -> None:
        self.nonce = nonce
        self.rank = rank
        self.challenge = challenge
        self.stamp = 0  # of its last request, or 0 while it waits
        self.unproven = 0  # replies to its opening
        self.opened = ClockSample(0, 0)
        self.roster_digest = b""  # as the opening found it


class StoreView(Protocol):
    """What a mote has to give the drone, and what it takes from it."""

    def note_opening(self, one: Visit) -> None:
        """Record the mote's time and roster at the opening of the visit `one`.

        The opening may be a recording, so nothing else changes.
        """

    def begin_visit(self, one: Visit) -> None:
        """Make `one` the current visit, to which all further requests belong."""

    def open_for_s(self, one: Visit) -> float:
        """The seconds since the visit `one` was opened."""

    def take_unproven(self, is_new: bool, is_probe: bool, is_latest: bool, is_due: bool) -> bool:
        """Whether the reply to an opening or a probe may go. If so, it is counted."""

    def refund_unproven(self, frames: int) -> None:
        """Give back to the budget so many `frames`, which have proved to be replies to the real drone."""

    def report(self) -> OpenReply:
        """The mote's reply to an opening, except for its challenge, which the server fills in."""

    def entries(self, stream: int, start: int) -> Iterator[Entry]:
        """Yield the entries of this `stream` from position `start` on, and then an entry that
        marks the end.
        """

    def start_since(self, stream: int, tick: int) -> int:
        """The position in `stream` at which to start for a `LogRequest` whose `since_tick` is `tick`."""

    def may_have_withheld(self) -> bool:
        """Whether a failure of the flash, or damage to it, may have hidden data from this visit."""

    def has_failed(self) -> bool:
        """Whether the flash has raised an error in this visit. Damaged data alone does not count."""

    def erased(self, start: int) -> bytes:
        """The packed list of unsealed readings that the mote has erased, from position `start` on, for an
        `ErasedRequest`.
        """

    def take_erased(self, notice: visit.ErasedNotice) -> None: ...
    def take_archived(self, notice: visit.ArchivedNotice) -> None: ...
    def freshness(self) -> FreshnessReport: ...
    def boot_report(self) -> visit.BootReport: ...

    def health(self) -> bytes:
        """The mote's health, as `pack_health` packs it. The drone asks for it only if the mote
        `has_health`.
        """

    def links(self) -> list[Link]: ...
    def refusals(self) -> list[tuple[int, int, int]]: ...
    def note_refusal(self, drone_format: int) -> None: ...
    def take_time_sync(self, sync: TimeSync) -> None: ...
    def take_roster_part(self, part: RosterPart) -> None: ...
    def take_key_grant(self, grant: KeyGrant) -> KeyReport: ...
    def take_ids(self, ids: int) -> None: ...


class VisitServer:
    """Answers the drone's frames from a `StoreView`."""

    def __init__(self, own_key: bytes, view: StoreView, rng: Random, visited_s: int = 0) -> None:
        self._own_key = own_key
        self._view = view
        self._rng = rng
        self._nonces = Nonces(min(visited_s, LAST_S - 1))
        self._visits: list[Visit] = []  # in the order of their openings. Only the first can be proven
        self._challenge = b""  # for the reply to the last opening
        self._mark = b""  # of this boot: the start of a challenge that has been used
        self.answer_for_board: Callable[[bytes], bytes] = lambda _: b""  # only a real device has one
        self.take_sizing: Callable[[visit.Sizing], bytes] = lambda _: b""

    def serve(self, frame: bytes) -> Iterator[bytes]:
        """Yield the reply to one frame from the drone. Raises `Malformed` if that is forged, replayed or
        late.
        """
        one, exchange, had, stamp = self._parse(frame)
        if isinstance(exchange.request, visit.OpenRequest):
            self._open(exchange.request)
        elif one is None or stamp <= one.stamp or self._view.open_for_s(one) > stamp * STAMP_S:
            raise Malformed("a request is a replay, or was held back")
        else:
            self._prove(one, stamp)
        return exchange.fragments(self._reply(exchange.request), had)

    def _parse(self, frame: bytes) -> "tuple[Visit | None, visit.Answering, int, int]":
        for one in self._visits:
            with suppress(Malformed):
                exchange, had, stamp = visit.parse_request_frame(self._own_key, one.challenge, frame)
                return one, exchange, had, stamp
        exchange, had, stamp = visit.parse_request_frame(self._own_key, b"", frame)
        return None, exchange, had, stamp

    def _open(self, request: visit.OpenRequest) -> None:
        view, is_probe = self._view, request.is_probe
        rank, is_first_of_its_second = self._nonces.hear(request.nonce)
        is_due = is_first_of_its_second or not is_probe
        # A repeat must not undo the reply that got through.
        same = [one for one in self._visits if one.nonce == request.nonce]
        if (same and same[0].stamp) or not view.take_unproven(rank != OLD, is_probe, rank == LATEST, is_due):
            raise Malformed("an opening is a replay, or one too many")
        if request.format > FORMAT:
            view.note_refusal(request.format)
        elif not is_probe:
            opened = same[0] if same else self._let_wait(request.nonce, rank)
            opened.unproven += 1
            self._challenge = opened.challenge

    def _let_wait(self, nonce: bytes, rank: int) -> Visit:
        self._visits = [one for one in self._visits if one.stamp or one.rank != rank]
        opened = Visit(nonce, rank, self._rng.randbytes(CHALLENGE_BYTES))
        self._view.note_opening(opened)
        self._visits.append(opened)
        return opened

    def _prove(self, one: Visit, stamp: int) -> None:
        view = self._view
        if not one.stamp:
            del self._visits[: self._visits.index(one)]
            self._nonces.prove(one.nonce)
            view.begin_visit(one)
        view.refund_unproven(one.unproven if view.open_for_s(one) < HOUR_S else 0)  # or they count no more
        one.stamp, one.unproven = stamp, 0

    def _reply(self, request: visit.Request) -> Iterator[bytes]:
        view = self._view
        if isinstance(request, visit.OpenRequest):
            opens = request.format <= FORMAT and not request.is_probe
            return visit.pack_reply(view.report()._replace(challenge=self._challenge if opens else b""))
        if isinstance(request, KeyGrant):
            return visit.pack_reply(view.take_key_grant(request))
        if isinstance(request, TimeSync):
            return visit.pack_reply(self._take_time_sync(request))
        if isinstance(request, visit.FreshnessRequest):
            return visit.pack_reply(view.freshness())
        if isinstance(request, visit.BootRequest):
            return visit.pack_reply(view.boot_report())
        return visit.pack_data(self._data(request))

    def _data(self, request: visit.Request) -> Iterable[bytes]:
        view = self._view
        if isinstance(request, visit.LogRequest) and (request.stream, request.form) in _PARTS:
            return self._page(request)
        if isinstance(request, visit.OwnIndexRequest):
            entries = islice(self._entries(page_log.READINGS, request.start, request.since_tick), ENTRIES_MAX)
            return _packed(_abridged(entries, request.first, min(request.numbers, own_index.NUMBERS_MAX)))
        if isinstance(request, visit.RefusalsRequest):
            return [pack_spells(view.refusals())]
        if isinstance(request, visit.BoardRequest):
            return self._board(request.eui64)
        if isinstance(request, visit.Sizing):
            return [self.take_sizing(request)]
        if isinstance(request, visit.HealthRequest):
            return [view.health()]
        if isinstance(request, visit.LinksRequest):
            return self._links(request.neighbour)
        if isinstance(request, visit.ErasedRequest):
            return [view.erased(request.start)]
        if isinstance(request, visit.JointRequest):
            return [visit.join_replies(map(self._reply, visit.requests_in(request)))]
        if isinstance(request, RosterPart):
            view.take_roster_part(request)
        elif isinstance(request, visit.IdsNotice):
            view.take_ids(request.ids)
        elif isinstance(request, visit.ArchivedNotice):
            view.take_archived(request)
        elif isinstance(request, visit.ErasedNotice):
            view.take_erased(request)
        else:
            raise Malformed("there is no such stream, or it has no such form")
        return ()

    def _board(self, word: bytes) -> list[bytes]:
        if word == visit.WHICH_BOARD:
            self._mark = self._mark or self._visits[0].challenge[: visit.MARK_BYTES]
            return [self._mark + self.answer_for_board(word)]
        if word == visit.EMPTIED_AGAIN:
            return [] if self._view.has_failed() else [self.answer_for_board(visit.EMPTIED)]
        stays = word == visit.EMPTIED and self._view.may_have_withheld()
        return [] if stays else [self.answer_for_board(word)]

    def _links(self, first: int) -> list[bytes]:
        links = sorted([link for link in self._view.links() if link.neighbour >= first])
        return [pack_integers(link) for link in links[:LINKS_PER_REPLY]]

    def _take_time_sync(self, sync: TimeSync) -> FreshnessReport:
        if not sync.earliest_s <= sync.latest_s < LAST_S:
            raise Malformed("the drone's time is not a time")
        if len(sync.name) > visit.VISIT_NAME_BYTES_MAX:
            raise Malformed("the visit's name is too long")
        self._view.take_time_sync(sync)
        return self._view.freshness()

    def _entries(self, stream: int, start: int, since_tick: int) -> Iterator[Entry]:
        return self._view.entries(stream, self._view.start_since(stream, since_tick) if since_tick else start)

    def _page(self, request: visit.LogRequest) -> Iterator[bytes]:
        stream, start, form, since_tick, picked = request
        entries = self._entries(stream, start, since_tick)
        entries = _picked(entries, picked) if picked else islice(entries, ENTRIES_MAX)
        entries = cut_entries(entries, _PARTS[stream, form])
        return _packed(_outline(entries) if form == OUTLINE else entries)


def _packed(entries: Iterator[Entry]) -> Iterator[bytes]:
    """Pack `entries` into one reply: an item for each, and then the position of the last."""
    size = position = 0
    for one in entries:
        item = page_log.pack_item(one.record, one.marks)
        size, position = size + len(item), one.position
        yield item
        if size >= PAGE_BYTES:
            break
    yield position.to_bytes(POSITION_BYTES)


def _abridged(readings: Iterator[Entry], first: int, numbers: int) -> Iterator[Entry]:
    """Yield a short description of each of `readings`, but only a summary of the sealed ones that the drone
    has.

    The drone has so many serial `numbers`, from the `first` on.
    """
    run = None
    for one in cut_entries(readings, bytes):
        offset, head = own_index.number_of(one.record) - first, page_log.short_id_in(one.record)
        is_known = bool(head) and one.marks == page_log.FLAGGED and 0 <= offset < numbers
        if run and not (is_known and offset == run.end):
            yield Entry(run.position, run.record(), True, 0)
            run = None
        if is_known:
            run = run or own_index.Run(offset)
            run.add(head, one.position)
        else:
            one.record = head
            yield one
    if run:
        yield Entry(run.position, run.record(), True, 0)


def _picked(entries: Iterator[Entry], bitmap: bytes) -> Iterator[Entry]:
    for place, one in enumerate(islice(entries, 8 * len(bitmap))):
        if bitmap[place >> 3] >> (place & 7) & 1:
            yield one


def cut_entries(entries: Iterator[Entry], part_of: Callable[[bytes], bytes]) -> Iterator[Entry]:
    """Yield a copy of each entry, with its record shortened by the function `part_of`.

    The entries themselves must not change, since the log's reader still needs them to check the next block.
    """
    for one in entries:
        cut = Entry(one.position, part_of(one.record), one.is_flagged, one.before)
        cut.is_sure = one.is_sure
        yield cut


def _outline(heads: Iterator[Entry]) -> Iterator[Entry]:
    """Shorten a list of shares' descriptions (`heads`) to one checksum for each section of it.

    Records of visits and of late votes differ from mote to mote, so they are given in full. So is the end of
    the log.
    """
    section = None
    for one in heads:
        is_alone = not one.record or one.record[0] & KIND_BITS in (page_log.VISIT, page_log.LATE_VOTE)
        if section and (section.is_full or is_alone or one.before):
            yield Entry(section.position, section.record(), False, section.marks & BEFORE_BITS)
            section = None
        if is_alone:
            yield one
        else:
            section = section or page_log.Section(one.position, one.marks)
            section.add(one.record, one.marks)
    if section:
        yield Entry(section.position, section.record(), False, section.marks & BEFORE_BITS)
