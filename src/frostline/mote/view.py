"""Gives the drone's visit access to the mote's flash. The drone gets each log's entries just as they are
stored.

The mote judges nothing. It does not even know what it has lost, which the drone works out from the entries. A
reading is *fetched* once the drone has archived it.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from math import ceil

from frostline.formats import numbers, page_log, visit
from frostline.formats.erased import UNREAD, pack_listing, parse_spans
from frostline.formats.frames import RosterPart
from frostline.formats.health import Link, Vitals, pack_health
from frostline.formats.limits import BLOCK_BYTES, FORMAT
from frostline.formats.page_log import KIND_BITS, OPENS_SHARE
from frostline.formats.records import SETTING_STEPPED
from frostline.formats.visit import (
    HAS_REFUSED,
    IS_SET_IN_RAM,
    IS_TWIN,
    FreshnessReport,
    KeyGrant,
    KeyReport,
    OpenReply,
    TimeSync,
)
from frostline.mote import events
from frostline.mote.events import ClockSet, Telemetry
from frostline.mote.keys import MeshKeys
from frostline.mote.link.neighbours import percent
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.roster import RosterStore
from frostline.mote.source import Source
from frostline.mote.state import SHORT_OUTAGE_S, State
from frostline.mote.store.readings import MINUTE_BYTES
from frostline.mote.store.registers import SIZING, VISITS
from frostline.mote.store.store import NoRoom
from frostline.mote.store.stream import Entry
from frostline.mote.time.clock import LAST_S, ClockSample
from frostline.mote.visit import NO_TIME_S, Visit, cut_entries


class MoteView:
    """The `StoreView` of a real mote. If the flash fails in part, it still gives whatever it can read."""

    def __init__(
        self,
        state: State,
        roster: RosterStore,
        source: Source,
        keys: MeshKeys,
        radio: Transceiver,
        take_roster_part: Callable[[RosterPart], None],
        telemetry: Telemetry,
    ) -> None:
        self.attachment = b""  # the host's, which goes into the health report unread
        self.uptime_s: Callable[[], int] = lambda: 0  # since the boot, if the host has a second clock
        self._telemetry = telemetry
        self._clock = state.clock
        self._roster = roster
        self._keys = keys
        self._neighbours = radio.neighbours
        self._take_roster_part = take_roster_part
        self._budget = radio.budget
        self._opened = state.clock.sample()
        self._held_stored = self._held_read = -1  # `HeldNews.stored` at the opening, and once pages are read
        self._had_stepped = False  # its clock, as this visit found it
        self._setting = self._righted_s = 0  # likewise
        self._visited_s = 0  # the earliest true time of the last visit, as this one found it
        self._visit_name = b""  # of that visit
        self._has_unsaved_visit = False
        self._state = state
        self._source = source
        self._failures_before = 0  # this visit
        self._has_passed_damage = False  # among its own readings, in this visit
        self._was_told_time = False  # in this visit
        self._doubts_notice = True  # blocks may have come back at the boot, and the last notice be unsaved

    def note_opening(self, one: Visit) -> None:
        one.opened, one.roster_digest = self._clock.sample(), self._roster.digest

    def begin_visit(self, one: Visit) -> None:
        self._opened = one.opened
        self._visited_s, self._visit_name = self._clock.visited_s, self._state.visit_name
        self._had_stepped = self._clock.has_stepped
        self._setting, self._righted_s = self._clock.setting % SETTING_STEPPED, self._clock.righted_s
        self._roster.is_as_visit_found_it = one.roster_digest == self._roster.digest
        self._failures_before = self._state.store.chip.failures
        self._has_passed_damage = self._was_told_time = False
        self._held_stored, self._held_read = self._state.held_news.stored, -1

    def open_for_s(self, one: Visit) -> float:
        return self._since_s(one.opened)

    def _since_s(self, opened: ClockSample) -> float:
        clock = self._clock
        return max(clock.monotonic_s - opened.monotonic_s, clock.hardware_s - opened.hardware_s)

    def take_unproven(self, is_new: bool, is_probe: bool, is_latest: bool, is_due: bool) -> bool:
        return self._budget.take_unproven(is_new, is_probe, is_latest, is_due)

    def refund_unproven(self, frames: int) -> None:
        self._budget.refund_unproven(frames)

    def report(self) -> OpenReply:
        owner = self._state.owner
        return OpenReply(
            format=FORMAT,
            roster_version=self._roster.version,
            has_health=True,
            wall_s=int(min(max(self._clock.wall_s, 0), LAST_S)),
            room_bytes=self._state.room_bytes(),
            neighbours=len(self._neighbours.heard_lately()),
            life=owner.life if owner else 0,
            challenge=b"",
        )

    def note_refusal(self, drone_format: int) -> None:
        self._telemetry.report(events.VisitRefused(drone_format, FORMAT))

    def health(self) -> bytes:
        self._state.tell_of_damage()
        if self._state.store.marks.is_damage_untold:
            self._state.store.marks.is_damage_untold = False
            with suppress(OSError):
                self._state.store.save_marks()
        count = self._telemetry.count
        up_s = int(self._clock.monotonic_s - self._state.booted_s)
        held_s = self.uptime_s()  # only a second clock can tell a stall from a step
        if held_s and (held_s < up_s or count(events.ClockGap)):
            up_s = held_s
        vitals = Vitals(
            blocks_written=self._state.store.blocks_written,
            up_s=up_s,
            rounds_started=count(events.RoundStarted),
            rounds_joined=count(events.RoundJoined),
            rounds_left=count(events.RoundLeft),
            links_dropped=count(events.LinkDropped),
            budget_exhausted=count(events.BudgetExhausted),
            flash_errors=count(events.FlashFailed),
            damage_found=count(events.DamageFound),
            clock_gaps=count(events.ClockGap),
            readings_refused=count(events.ReadingRefused),
            repairs=count(events.RepairStarted),
        )
        return pack_health(vitals, self.attachment)

    def links(self) -> list[Link]:
        table = self._neighbours.heard_lately()
        return [Link(mote, percent(link.prr_in), percent(link.prr_out)) for mote, link in table.items()]

    def take_roster_part(self, part: RosterPart) -> None:
        with suppress(OSError):
            self._take_roster_part(part)

    def take_key_grant(self, grant: KeyGrant) -> KeyReport:
        return self._keys.take_grant(grant)

    def refusals(self) -> list[tuple[int, int, int]]:
        return self._source.refusals

    def freshness(self) -> FreshnessReport:
        """Build the mote's `FreshnessReport`.

        It says nothing of losses, which the drone finds in the mote's log, nor whether its roster is the
        newest.
        """
        state, source = self._state, self._source
        run_salt, run_readings, run_stamp_s = source.stamps.run_at(self._opened)
        return FreshnessReport(
            roster_version=self._roster.version,
            pending=source.pending_count + source.erased_count,
            visited_s=self._visited_s,
            run_salt=run_salt,
            run_readings=run_readings,
            run_stamp_s=run_stamp_s,
            marks=visit.TELLS_OF_BOOT
            + IS_TWIN * state.is_disowned
            + visit.DOUBTS_NOTICE * (self._doubts_notice or state.store.readings.lacks_a_proof())
            + visit.IS_FIRST_BOOT * state.is_first_boot
            + visit.HAS_COPIES * bool(state.store.copies.segments)
            + visit.HAS_UNSAVED_VISIT * self._has_unsaved_visit
            + visit.HAS_STEPPED * self._had_stepped
            + visit.WAS_OVERLOADED * state.was_overloaded(state.store.room.kept_s)
            + visit.IS_RESIZED * bool(state.store.registers.get(SIZING))
            + visit.HAS_ERASED * source.has_erased
            + HAS_REFUSED * bool(source.refusals)
            + IS_SET_IN_RAM * (state.saved_correction_s != state.clock.correction_s),
            next_salt=numbers.salt_of(source.next_number, False),
            visit_name=self._visit_name,
        )

    def boot_report(self) -> visit.BootReport:
        opened_s = self._opened.monotonic_s
        up_s, ran_s = opened_s - self._state.booted_s, opened_s - SHORT_OUTAGE_S  # at which that time begins
        heard_s = self._state.held_news.heard_s
        held_ago_s = 1 + max(int(opened_s) - heard_s, 0) if heard_s else 0
        return visit.BootReport(
            self._source.first_number, int(up_s), int(ran_s), self._setting, self._righted_s, held_ago_s
        )

    def take_time_sync(self, sync: TimeSync) -> None:
        state, clock = self._state, self._clock
        if (sync.earliest_s, sync.latest_s) != NO_TIME_S:
            correction_s = clock.correction_s
            clock.synchronise(self._opened, sync.earliest_s, sync.latest_s)
            if step_s := clock.correction_s - correction_s:
                self._telemetry.report(ClockSet(step_s))
            state.visit_name, self._has_unsaved_visit, self._was_told_time = sync.name, True, True
            with suppress(OSError, NoRoom):
                state.save_setting()
                self._has_unsaved_visit = False
                # A page may have been stored since the opening, and that is all that the drone has dated.
                latest_s = sync.latest_s + ceil(self._since_s(self._opened))
                state.last_visit = sync.earliest_s, state.now_s - latest_s + sync.earliest_s
                state.store.note_visit(sync.earliest_s, latest_s, int(clock.hardware_s), state.now_s)
                state.pages.note_visit(latest_s, state.now_s)
        if sync.newest:
            self._roster.end_doubt(sync.newest - 1)
            self._keys.end_doubt()

    def take_ids(self, ids: int) -> None:
        with suppress(OSError):  # the next visit tells it again
            self._state.take_ids(ids)

    def may_have_withheld(self) -> bool:
        return self.has_failed() or self._has_passed_damage

    def has_failed(self) -> bool:
        chip = self._state.store.chip
        return chip.failures != self._failures_before or bool(chip.unread)

    def take_archived(self, notice: visit.ArchivedNotice) -> None:
        """Handle the drone's notice that the archive has this mote's readings, and mark them as fetched.

        If this visit may have missed some, or did not set the mote's clock, the next visit lists all readings
        again.
        """
        readings = self._state.store.readings
        start = readings.fetched.until if notice.is_recent else 0
        self._doubts_notice = True
        with suppress(OSError):
            is_repeated = start == notice.position
            if is_repeated or readings.note_fetched(start, notice.position, notice.digest):
                self._source.late.note_fetched(start)
                self._doubts_notice = self.may_have_withheld() or not self._was_told_time

    def erased(self, start: int) -> bytes:
        """A listing of the erased readings. If the flash fails, it says that they could not be read."""
        with suppress(OSError):
            return pack_listing(*self._source.held.erased(start))
        return pack_listing(UNREAD, [])

    def take_erased(self, notice: visit.ErasedNotice) -> None:
        with suppress(OSError):
            self._source.held.note_fetched(parse_spans(notice.spans), self._state.now_s)

    def entries(self, stream: int, start: int) -> Iterator[Entry]:
        if not self._state.store.ages.knows_window:  # a drone hands over any longer one before it fetches
            self._state.store.ages.knows_window = True
            with suppress(OSError):
                self._state.store.registers.update(VISITS, self._state.store.ages.pack())
        if stream == page_log.PAGES:
            self._held_read = self._held_stored
            return self._state.pages.entries(start)
        if stream == page_log.COPIES:
            return self._state.store.copies.entries(start, -1, True)
        if not self.has_failed():
            with suppress(OSError):  # a drone fetches the shares before it asks for the readings
                self._state.held_news.note_told(self._held_read)
        self._doubts_notice |= not start  # this drone may have another archive, and may send no notice
        return cut_entries(self._own_entries(start), lambda raw: raw[MINUTE_BYTES:])

    def _own_entries(self, start: int) -> Iterator[Entry]:
        """Yield the entries of the mote's own readings from position `start` on, and note any damage among
        them.

        The chip's own note of damage will not do, since it lasts for the whole boot and covers every log.
        Reading begins at the start of the block, so that a loss between it and the next block can be noticed.
        """
        store = self._state.store
        chip, entries = store.chip, store.readings.stream.entries(start - start % BLOCK_BYTES, -1, True)
        while True:
            was_damaged, chip.is_damaged = chip.is_damaged, False
            try:
                one = next(entries)
            finally:
                self._has_passed_damage |= chip.is_damaged
                chip.is_damaged |= was_damaged
            if one.position >= start or not one.record:
                yield one
            if not one.record:
                return

    def start_since(self, stream: int, tick: int) -> int:
        store = self._state.store
        if stream == page_log.READINGS:
            return store.readings.fetched.until
        if stream == page_log.COPIES:
            return first_copy_since(self.entries(stream, 0), tick)
        first = store.pages.start_of(store.pages.segments[0]) if store.pages.segments else store.pages.end
        for start in reversed(range(first, store.pages.end, BLOCK_BYTES)):
            if found := last_page_by(store.pages.entries(start, start + BLOCK_BYTES, True), tick):
                return found
        return 0


def first_copy_since(entries: Iterable[Entry], tick: int) -> int:
    """The position of the first of `entries` whose page began at `tick` or later, or else of their end."""
    for one in entries:
        if not one.record or page_log.tick_in(page_log.name_in(one.record)) >= tick:
            return one.position
    return 0


def last_page_by(entries: Iterable[Entry], tick: int) -> int:
    """The position of the last share in `entries` whose page began at the time `tick` or earlier, or 0."""
    position = 0
    for one in entries:
        is_first = one.record and one.record[0] & (KIND_BITS | OPENS_SHARE) == page_log.SHARE | OPENS_SHARE
        if is_first and page_log.tick_in(page_log.name_in(one.record)) <= tick:
            position = one.position
    return position
