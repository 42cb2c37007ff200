"""The side of a visit that reads the store: the drone gets a stream's entries as they lie on flash.

The mote judges nothing. It does not even know what it has lost, which the drone sees from the items.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import islice
from random import Random
from typing import Protocol

from frostline.errors import Malformed
from frostline.formats import page_log, visit
from frostline.formats.answer import SourceReading
from frostline.formats.frames import RosterPart, RoundName
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.page_log import BEFORE_BITS, HEADS, KIND_BITS, OPENS_SHARE, OUTLINE, ROWS, WHOLE
from frostline.formats.visit import (
    HAS_REFUSED,
    IS_SET_IN_RAM,
    IS_TWIN,
    PAGE_BYTES,
    POSITION_BYTES,
    FreshnessReport,
    IndexEntry,
    OpenReply,
    TimeSync,
)
from frostline.mote.batch_shape import BatchShape
from frostline.mote.events import ClockSet, Telemetry
from frostline.mote.keys import MeshKeys
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.storage.roster import RosterStore
from frostline.mote.store.readings import MINUTE_BYTES
from frostline.mote.store.store import NoRoom
from frostline.mote.store.stream import Entry
from frostline.mote.time.clock import LAST_S
from frostline.mote.visit import NO_TIME_S, StoreView, View, VisitServer
from frostline.thin.source import Source
from frostline.thin.state import State

# What is given of each record, by stream and form.
_PARTS: dict[tuple[int, int], Callable[[bytes], bytes]] = {
    (page_log.PAGES, WHOLE): bytes,
    (page_log.PAGES, HEADS): page_log.head_of,
    (page_log.PAGES, OUTLINE): page_log.head_of,
    (page_log.PAGES, ROWS): page_log.row_in,
    (page_log.READINGS, WHOLE): bytes,
    (page_log.READINGS, HEADS): page_log.short_id_in,
}


class LogView(StoreView, Protocol):
    """What a mote with thin shares has to give the drone."""

    def entries(self, stream: int, start: int) -> Iterator[Entry]:
        """From that position on, and then the end."""

    def start_since(self, stream: int, tick: int) -> int:
        """As a `LogRequest` says."""

    def take_archived(self, position: int) -> None: ...


class PageView(View):
    """The `LogView` of a real mote. A flash that fails does not stop it giving what it can read."""

    def __init__(
        self,
        shape: BatchShape,
        state: State,
        roster: RosterStore,
        source: Source,
        keys: MeshKeys,
        radio: Transceiver,
        take_roster_part: Callable[[RosterPart], None],
        telemetry: Telemetry,
    ) -> None:
        super().__init__(shape, state.clock, roster, keys, radio, take_roster_part, telemetry)
        self._state = state
        self._source = source
        self._failures_before = 0  # this visit

    def begin_visit(self) -> None:
        super().begin_visit()
        self._failures_before = self._state.store.chip.failures

    def report(self) -> OpenReply:
        return self._report(self._state.room_bytes(), self._state.owner)

    def health(self) -> bytes:
        return self._health(self._state.store.blocks_written, self._state.booted_s)

    def refusals(self) -> list[tuple[int, int, int]]:
        return self._source.refusals

    def freshness(self) -> FreshnessReport:
        """The drone finds its losses in its stream, and judges its rosters by its own record."""
        state, source = self._state, self._source
        run_salt, run_readings, run_stamp_s = source.stamps.run_at(self._opened)
        return FreshnessReport(
            roster_version=self._roster.version,
            lost_s=LAST_S * state.is_disowned,
            missed_s=LAST_S,
            in_round_s=0,
            open_tick=0,
            open_nonce=0,
            pending=source.pending_count,
            visited_s=self._visited_s,
            run_salt=run_salt,
            run_readings=run_readings,
            run_stamp_s=run_stamp_s,
            marks=IS_TWIN * state.is_disowned
            + visit.IS_FIRST_BOOT * state.is_first_boot
            + HAS_REFUSED * bool(source.refusals)
            + IS_SET_IN_RAM * (state.saved_correction_s != state.clock.correction_s),
        )

    def take_time_sync(self, sync: TimeSync) -> None:
        state, clock = self._state, self._clock
        if (sync.earliest_s, sync.latest_s) != NO_TIME_S:
            self._told_s, correction_s = sync.earliest_s, clock.correction_s
            clock.synchronise(self._opened, sync.earliest_s, sync.latest_s)
            del clock.visits[:-1]
            if step_s := clock.correction_s - correction_s:
                self._telemetry.report(ClockSet(step_s))
            with suppress(OSError, NoRoom):
                state.save_setting()
                # A page may have been stored since the opening, and that is all that the drone has dated.
                state.pages.note_visit(sync.latest_s + int(self.open_for_s()) + 1, state.now_s)
        if sync.newest:
            self._roster.end_doubt(sync.newest - 1)

    def take_ids(self, ids: int) -> None:
        with suppress(OSError):  # the next visit tells it again
            self._state.take_ids(ids)

    def take_archived(self, position: int) -> None:
        """Not after a failure, which may have kept some of them from the drone."""
        store = self._state.store
        if store.chip.failures == self._failures_before:
            store.readings.fetched = min(position, store.readings.stream.end)
            with suppress(OSError):
                store.save_marks()

    def entries(self, stream: int, start: int) -> Iterator[Entry]:
        if stream == page_log.PAGES:
            return self._state.pages.entries(start)
        return _cut(
            self._state.store.readings.stream.entries(start, -1, True), lambda raw: raw[MINUTE_BYTES:]
        )

    def start_since(self, stream: int, tick: int) -> int:
        store = self._state.store
        if stream == page_log.READINGS:
            return store.readings.fetched
        first = store.pages.start_of(store.pages.segments[0]) if store.pages.segments else store.pages.end
        for start in reversed(range(first, store.pages.end, BLOCK_BYTES)):
            if found := last_page_by(store.pages.entries(start, start + BLOCK_BYTES, True), tick):
                return found
        return 0

    def index(self) -> Iterator[IndexEntry]:
        return iter(())

    def last_rounds(self) -> list[int]:
        return []

    def rows(self, name: RoundName, number: int) -> tuple[bytes, ...]:
        return ()

    def readings(self, sealed_too: bool) -> Iterator[SourceReading]:
        raise Malformed("the request is for a mote with another store")


def last_page_by(entries: Iterable[Entry], tick: int) -> int:
    """The position of the last share whose page is named for that tick or an earlier one, or 0."""
    position = 0
    for one in entries:
        is_first = one.record and one.record[0] & (KIND_BITS | OPENS_SHARE) == page_log.SHARE | OPENS_SHARE
        if is_first and page_log.tick_in(page_log.name_in(one.record)) <= tick:
            position = one.position
    return position


class PageServer(VisitServer):
    def __init__(self, own_key: bytes, view: LogView, rng: Random) -> None:
        super().__init__(own_key, view, rng)
        self._log = view

    def _reply(self, request: visit.Request) -> Iterator[bytes]:
        if isinstance(request, visit.LogRequest):
            if (request.stream, request.form) not in _PARTS:
                raise Malformed("there is no such stream, or it has no such form")
            return visit.pack_data(self._page(request))
        if isinstance(request, visit.ArchivedNotice):
            self._log.take_archived(request.position)
            return visit.pack_data(())
        return super()._reply(request)

    def _page(self, request: visit.LogRequest) -> Iterator[bytes]:
        stream, start, form, since_tick, picked = request
        entries = self._log.entries(
            stream, self._log.start_since(stream, since_tick) if since_tick else start
        )
        entries = _picked(entries, picked) if picked else islice(entries, page_log.ENTRIES_MAX)
        entries = _cut(entries, _PARTS[stream, form])
        size = position = 0
        for one in _outline(entries) if form == OUTLINE else entries:
            item = page_log.pack_item(one.record, one.marks)
            size, position = size + len(item), one.position
            yield item
            if size >= PAGE_BYTES:
                break
        yield position.to_bytes(POSITION_BYTES)


def _picked(entries: Iterator[Entry], bitmap: bytes) -> Iterator[Entry]:
    for place, one in enumerate(islice(entries, 8 * len(bitmap))):
        if bitmap[place >> 3] >> (place & 7) & 1:
            yield one


def _cut(entries: Iterator[Entry], part_of: Callable[[bytes], bytes]) -> Iterator[Entry]:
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
