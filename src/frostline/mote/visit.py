"""The mote's side of a visit (formats/visit.py).

Every reply is worked out afresh from a `StoreView`, and is read from flash as its frames leave. All that a
mote remembers of a visit is its nonce, its challenge, its last stamp and the instant of its opening, so the
drone can vanish at any frame.

Frames to the drone are outside the transmit budget only if the real drone is known to be asking. A request
shows that by the challenge and by a new stamp that has not passed, so a visit is over when the drone stops
sending. A call or an opening cannot show it, so the reply to one is *unproven* and comes out of the budget.
"""

from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import Protocol

from frostline.coding.primitives import Random
from frostline.formats import page_log, visit
from frostline.formats.frames import RosterPart
from frostline.formats.health import LINKS_PER_REPLY, Link
from frostline.formats.limits import FORMAT, HOUR_S
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers
from frostline.formats.page_log import BEFORE_BITS, HEADS, KIND_BITS, OUTLINE, ROWS, WHOLE
from frostline.formats.refusals import pack_spells
from frostline.formats.visit import (
    CHALLENGE_BYTES,
    NONCE_TIME_BYTES,
    PAGE_BYTES,
    POSITION_BYTES,
    STAMP_S,
    FreshnessReport,
    KeyGrant,
    KeyReport,
    OpenReply,
    TimeSync,
)
from frostline.mote.store.stream import Entry
from frostline.mote.time.clock import LAST_S

NO_TIME_S = 0, LAST_S - 1  # the `TimeSync` of a drone that doubts its own clock
# A visit *goes on* for a while after each frame. A drone whose clock was set back outlasts that by its tries.
_GOES_ON_S = 1.0  # after its opening
_GOES_ON_SHARE = 0.2  # of the time for which a request is valid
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


class StoreView(Protocol):
    """What a mote has to give the drone, and what it takes from it."""

    def begin_visit(self) -> None:
        """Note the instant, and look for damage."""

    def open_for_s(self) -> float:
        """How long ago the visit began."""

    def take_unproven(self, is_new: bool, is_probe: bool) -> bool:
        """Whether the reply to an opening or a probe may go. If so, it is counted."""

    def refund_unproven(self, frames: int) -> None:
        """So many of those went to the real drone after all."""

    def report(self) -> OpenReply:
        """The server fills in the challenge."""

    def entries(self, stream: int, start: int) -> Iterator[Entry]:
        """From that position on, and then the end."""

    def start_since(self, stream: int, tick: int) -> int:
        """As a `LogRequest` says."""

    def take_archived(self, position: int) -> None: ...
    def freshness(self) -> FreshnessReport: ...

    def health(self) -> bytes:
        """As `pack_health` makes it. The drone asks for this and the links only if `has_health`."""

    def links(self) -> list[Link]: ...
    def refusals(self) -> list[tuple[int, int, int]]: ...
    def note_refusal(self, drone_format: int) -> None: ...
    def take_time_sync(self, sync: TimeSync) -> None: ...
    def take_roster_part(self, part: RosterPart) -> None: ...
    def take_key_grant(self, grant: KeyGrant) -> KeyReport: ...
    def take_ids(self, ids: int) -> None: ...


class VisitServer:
    """Answers the drone's frames from a `StoreView`."""

    def __init__(self, own_key: bytes, view: StoreView, rng: Random) -> None:
        self._own_key = own_key
        self._view = view
        self._rng = rng
        self._nonce = b""
        self._greatest_nonce = b""
        self._challenge = b""
        self._stamp = 0  # of the last request of this visit
        self._goes_on_until_s = 0.0  # from its opening
        self._unproven = 0  # replies to its opening
        self.answer_for_board: Callable[[bytes], bytes] = lambda _: b""  # only a real device has one

    def serve(self, frame: bytes) -> Iterator[bytes]:
        """The frames that answer this one. Raises `Malformed` if it deserves none."""
        exchange, had, stamp = visit.parse_request_frame(self._own_key, self._challenge, frame)
        if isinstance(exchange.request, visit.OpenRequest):
            nonce, is_probe = exchange.request.nonce, exchange.request.is_probe
            is_new = nonce > self._greatest_nonce  # which a recording can be only once
            self._greatest_nonce = max(nonce, self._greatest_nonce)
            is_replay = not is_probe and self._would_break_off(nonce)
            if is_replay or not self._view.take_unproven(is_new, is_probe):
                raise Malformed("an opening is a replay, or one too many")
        elif stamp <= self._stamp or self._view.open_for_s() > stamp * STAMP_S:
            raise Malformed("a request is a replay, or was held back")
        else:
            self._view.refund_unproven(self._unproven)
            # The real drone is asking, so a nonce that is far later than its own was of a wrong clock.
            if _time_of(self._greatest_nonce) > _time_of(self._nonce) + HOUR_S:
                self._greatest_nonce = self._nonce
            self._stamp, self._unproven = stamp, 0
            now_s = self._view.open_for_s()
            self._goes_on_until_s = now_s + (stamp * STAMP_S - now_s) * _GOES_ON_SHARE
        return exchange.fragments(self._reply(exchange.request), had)

    def _would_break_off(self, nonce: bytes) -> bool:
        """Whether it is this visit's own opening over again, or an earlier one while the visit goes on."""
        if nonce == self._nonce:
            return self._stamp > 0
        is_earlier = _time_of(nonce) < _time_of(self._nonce)
        return is_earlier and self._view.open_for_s() < self._goes_on_until_s

    def _reply(self, request: visit.Request) -> Iterator[bytes]:
        view = self._view
        if isinstance(request, visit.OpenRequest):
            return visit.pack_reply(self._open(request))
        if isinstance(request, KeyGrant):
            return visit.pack_reply(view.take_key_grant(request))
        if isinstance(request, TimeSync):
            return visit.pack_reply(self._take_time_sync(request))
        if isinstance(request, visit.FreshnessRequest):
            return visit.pack_reply(view.freshness())
        return visit.pack_data(self._data(request))

    def _data(self, request: visit.Request) -> Iterable[bytes]:
        view = self._view
        if isinstance(request, visit.LogRequest) and (request.stream, request.form) in _PARTS:
            return self._page(request)
        if isinstance(request, visit.RefusalsRequest):
            return [pack_spells(view.refusals())]
        if isinstance(request, visit.BoardRequest):
            return [self.answer_for_board(request.eui64)]
        if isinstance(request, visit.HealthRequest):
            return [view.health()]
        if isinstance(request, visit.LinksRequest):
            return self._links(request.neighbour)
        if isinstance(request, visit.JointRequest):
            return [visit.join_replies(map(self._reply, visit.requests_in(request)))]
        if isinstance(request, RosterPart):
            view.take_roster_part(request)
        elif isinstance(request, visit.IdsNotice):
            view.take_ids(request.ids)
        elif isinstance(request, visit.ArchivedNotice):
            view.take_archived(request.position)
        else:
            raise Malformed("there is no such stream, or it has no such form")
        return ()

    def _links(self, first: int) -> list[bytes]:
        links = sorted([link for link in self._view.links() if link.neighbour >= first])
        return [pack_integers(link) for link in links[:LINKS_PER_REPLY]]

    def _open(self, request: visit.OpenRequest) -> OpenReply:
        if request.format > FORMAT:
            self._view.note_refusal(request.format)
        if request.format > FORMAT or request.is_probe:
            return self._view.report()
        nonce = request.nonce
        if nonce != self._nonce or not self._challenge:  # a repeat must not undo the reply that got through
            self._challenge = b""  # a challenge stands for one instant, even if the flash now fails
            self._stamp = self._unproven = 0
            self._view.begin_visit()
            self._nonce, self._goes_on_until_s = nonce, _GOES_ON_S
            self._challenge = self._rng.randbytes(CHALLENGE_BYTES)
        self._unproven += 1
        return self._view.report()._replace(challenge=self._challenge)

    def _take_time_sync(self, sync: TimeSync) -> FreshnessReport:
        if not sync.earliest_s <= sync.latest_s < LAST_S:
            raise Malformed("the drone's time is not a time")
        self._view.take_time_sync(sync)
        return self._view.freshness()

    def _page(self, request: visit.LogRequest) -> Iterator[bytes]:
        stream, start, form, since_tick, picked = request
        entries = self._view.entries(
            stream, self._view.start_since(stream, since_tick) if since_tick else start
        )
        entries = _picked(entries, picked) if picked else islice(entries, page_log.ENTRIES_MAX)
        entries = cut_entries(entries, _PARTS[stream, form])
        size = position = 0
        for one in _outline(entries) if form == OUTLINE else entries:
            item = page_log.pack_item(one.record, one.marks)
            size, position = size + len(item), one.position
            yield item
            if size >= PAGE_BYTES:
                break
        yield position.to_bytes(POSITION_BYTES)


def _time_of(nonce: bytes) -> int:
    return int.from_bytes((nonce + bytes(NONCE_TIME_BYTES))[:NONCE_TIME_BYTES])


def _picked(entries: Iterator[Entry], bitmap: bytes) -> Iterator[Entry]:
    for place, one in enumerate(islice(entries, 8 * len(bitmap))):
        if bitmap[place >> 3] >> (place & 7) & 1:
            yield one


def cut_entries(entries: Iterator[Entry], part_of: Callable[[bytes], bytes]) -> Iterator[Entry]:
    """Copies, since a stream reads each entry again to check the next block's link."""
    for one in entries:
        cut = Entry(one.position, part_of(one.record), one.is_flagged, one.before)
        cut.is_sure = one.is_sure
        yield cut


def _outline(heads: Iterator[Entry]) -> Iterator[Entry]:
    """Visits, which differ from mote to mote, are given as they are. So is the end."""
    section = None
    for one in heads:
        is_alone = not one.record or one.record[0] & KIND_BITS == page_log.VISIT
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
