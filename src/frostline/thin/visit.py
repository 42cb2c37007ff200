"""The side of a visit that reads the store: the drone gets a stream's entries as they lie on flash.

The mote judges nothing. It does not even know what it has lost, which the drone sees from the items.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from random import Random

from frostline.errors import Malformed
from frostline.formats import numbers, page_log, visit
from frostline.formats.answer import SourceReading
from frostline.formats.frames import RosterPart, RoundName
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
from frostline.mote.time.clock import LAST_S
from frostline.mote.visit import NO_TIME_S, View, VisitServer
from frostline.thin.source import Source
from frostline.thin.state import State


class PageView(View):
    """A `StoreView` that has no codewords. A flash that fails does not stop it giving what it can read."""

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

    def report(self) -> OpenReply:
        return self._report(self._state.store.page_room_bytes(self._state.now_s), self._state.owner)

    def health(self) -> bytes:
        return self._health(self._state.store.blocks_written, self._state.booted_s)

    def refusals(self) -> list[tuple[int, int, int]]:
        return self._source.refusals

    def freshness(self) -> FreshnessReport:
        """It tells of no loss and claims nothing of rosters, which the drone judges by its own record."""
        state, source = self._state, self._source
        return FreshnessReport(
            roster_version=self._roster.version,
            lost_s=0,
            missed_s=LAST_S,
            in_round_s=0,
            open_tick=0,
            open_nonce=0,
            pending=source.pending_count,
            visited_s=self._visited_s,
            run_salt=numbers.salt_of(source.first_number, False),
            marks=IS_TWIN * state.is_disowned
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
                state.save_state()
                # A page may have been stored since the opening, and that is all that the drone has dated.
                state.pages.note_visit(sync.latest_s + int(self.open_for_s()) + 1, state.now_s)
        if sync.newest:
            self._roster.end_doubt(sync.newest - 1)

    def take_ids(self, ids: int) -> None:
        with suppress(OSError):  # the next visit tells it again
            self._state.take_ids(ids)

    def take_archived(self, position: int) -> None:
        readings = self._state.store.readings
        readings.fetched = min(position, readings.stream.end)
        with suppress(OSError):
            self._state.store.save_marks()

    def items(self, stream: int, start: int) -> Iterator[bytes]:
        if stream == page_log.PAGES:
            entries, skipped = self._state.pages.entries(start), 0
        elif stream == page_log.READINGS:
            entries, skipped = self._state.store.readings.stream.entries(start, -1, True), MINUTE_BYTES
        else:
            raise Malformed("there is no such stream")
        size = 0
        for one in entries:
            item = page_log.pack_item(one.record[skipped:], one.marks)
            size += len(item)
            yield item
            if size >= PAGE_BYTES or not one.record:
                yield one.position.to_bytes(POSITION_BYTES)
                return

    def index(self) -> Iterator[IndexEntry]:
        return iter(())

    def last_rounds(self) -> list[int]:
        return []

    def rows(self, name: RoundName, number: int) -> tuple[bytes, ...]:
        return ()

    def readings(self, sealed_too: bool) -> Iterator[SourceReading]:
        raise Malformed("the request is for a mote with another store")


class PageServer(VisitServer):
    def __init__(self, own_key: bytes, view: PageView, rng: Random) -> None:
        super().__init__(own_key, view, rng)
        self._pages = view

    def _reply(self, request: visit.Request) -> Iterator[bytes]:
        if isinstance(request, visit.LogRequest):
            return visit.pack_data(self._pages.items(request.stream, request.start))
        if isinstance(request, visit.ArchivedNotice):
            self._pages.take_archived(request.position)
            return visit.pack_data(())
        return super()._reply(request)
