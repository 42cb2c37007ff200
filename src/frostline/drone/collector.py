"""What a `Flight` fetches from the motes, and what it can then conclude (docs/design.md).

A visit reads the mote's *index*, which lists its shares without their contents. It then fetches each share
that adds an independent equation, so a mote that has ended its visit has nothing more to give.

- A mote's *horizon* is the time since which it has lost nothing.
- A flight's *cover* is the span of time for which it fetched all that sealed, and its *frontier* is the last
  page that it accounts for (page_cover.py).
- A *batch* is a group of a page's readings that are coded together.
- A *late vote* is for a page that was stored in an earlier round. It is *void* if the mote has since lost the
  share (late_votes.py).
- The *survey state* is what the drone remembers of rosters, keys, clocks and devices.
"""

import zlib
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import cache, partial
from itertools import groupby
from math import inf
from typing import NamedTuple

import msgspec

from frostline.drone.archive import Archive, MissingBatch
from frostline.drone.coverage import Cover, date_of
from frostline.drone.decode import Recovered
from frostline.drone.erased import ErasedReadings
from frostline.drone.haul import Haul
from frostline.drone.held_pages import HeldPages
from frostline.drone.next_flight import unfetched_since_s
from frostline.drone.notices import NoticeGate
from frostline.drone.page_cover import (
    Starts,
    assigned_after_s,
    certain_coverages,
    coverages,
    earlier_frontiers,
    frontier_pages,
    needed_s,
    recorded_by_s,
    stored_after_s,
    undated_s,
)
from frostline.drone.runs import Coverage, Frontier, MoteLog
from frostline.drone.state import SurveyState
from frostline.drone.state.deadline import Debt
from frostline.drone.state.visit_names import VisitName
from frostline.drone.streams import Item, KnownReadings, Sections, read_listings, read_records, read_stream
from frostline.drone.verdicts import hours_affected, hours_in_window, window_start_s
from frostline.drone.visit_client import Dialogue, VisitClient
from frostline.formats import page_log
from frostline.formats.batch import BatchName
from frostline.formats.frames import RoundName
from frostline.formats.limits import PAYLOAD_BYTES
from frostline.formats.numbers import number_in
from frostline.formats.own_index import NUMBERS_MAX
from frostline.formats.page_log import BEFORE_BITS, COPIES, FLAGGED, HEADS, READINGS, WHOLE
from frostline.formats.reading import TICK_S, describe_reading, is_authentic, raw_of, salt_of, source_of
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.visit import (
    DOUBTS_NOTICE,
    HAS_COPIES,
    HAS_ERASED,
    IS_FIRST_BOOT,
    ArchivedNotice,
    LogRequest,
)

_JUDGED_AGAIN_AFTER = 1 / 16  # of the motes heard: so many more, since a judgement reads every index
_ROUND_ENDS_WITHIN_S = 3 * HOUR_S  # a round that began longer before the take-off had sealed by then
_COPIED_WITHIN_S = 50 * HOUR_S  # of its name, so the last visit had the copies of any older page
_OPENING_S_MAX = 20
_SWITCHED_ON_WITHIN_S = HOUR_S // 2  # of hour 0, which leaves no time to seal and then be set up again
_WITNESSES_OF_A_STOP = 5  # so that a few motes that are cut off do not speak for the site
_UNKNOWN = None, b""  # of a reading that the archive lacks
_ABRIDGED_MIN = 4  # readings, whose heads are longer than the request for a run and the run
_SINCE_THE_NOTICE = 1  # any tick will do


class VisitEnd(NamedTuple):
    """From when one mote can count towards a quorum, going by the drone's records at the end of its visit."""

    horizon_s: float
    claimed_horizon_s: float  # as in a `VisitClient`


class HeardSoFar(NamedTuple):
    """What a collector must remember from one sortie to the next."""

    ends: dict[int, VisitEnd | None]
    suspects: set[int]
    indexes: bytes
    stopped: frozenset[int] = frozenset()  # the motes whose last rounds have sealed nothing


class _Read(NamedTuple):
    """One mote's index, as a visit has read it."""

    items: bytes
    at_s: int
    is_from_birth: bool  # it is all that the mote has written, and the mote has booted only once
    is_partial: bool = False  # it begins a little before the mote's last visit
    met_s: float = inf  # when its present boot was met, by a visit that left no time on its flash
    offered: bytes = b""  # as `Starts.offered_by` gave it before this visit
    current_s: float = -inf  # its last visit before this flight, if that found it current
    held_s: float = inf  # when a round last told it of held pages. A mote of release 0.6.0 cannot say


class Collector:
    """Fetches shares and readings in each visit of a `Flight`, and works out what the visits
    prove together.
    """

    def __init__(
        self,
        survey: Survey,
        rosters: SurveyState,
        archive: Archive,
        flight: int,
        at_s: float,
        gate: NoticeGate,
    ) -> None:
        self.heard: dict[int, VisitEnd | None] = {}  # by mote that was asked for its index, as it ended
        self.reaching: set[int] = set()  # the motes that the rosters let count for all that is needed
        self.window_start_s = window_start_s(survey, at_s)
        self.certain_frontier: list[bytes] = []  # as of `certain_since_s`
        self.untold_boots: dict[int, tuple[bytes, int]] = {}  # for the record, once the clock is trusted
        self.joins_from_s = inf  # as in a `CoverChain`, and as of `cover`
        self._survey = survey
        self._rosters = rosters
        self._archive = archive
        self._gate = gate
        self._flight = flight
        self._at_s = at_s
        self._haul = Haul(survey, archive, self._hours_of, rosters.deadline.note_sealed_late)
        self.suspects = self._haul.suspects
        self.erased = ErasedReadings(archive, self._haul.is_decoded, gate)
        self._sections = Sections(survey.flash_bytes, self._haul.is_finished)
        self._indexes: dict[int, _Read] = {}
        self._logs: dict[int, MoteLog] = {}
        self._left: dict[int, set[bytes]] = {}  # by mote: short ids of sealed readings that were not fetched
        self._whole: set[int] = set()  # of `reaching`: those whose last run reaches that far by itself
        self._listed_since_s: dict[int, float] = {}  # by mote: from when it last listed its own readings
        self._stopped: set[int] = set()  # the motes whose last rounds have sealed nothing
        self._is_stalled = False  # at some point, those were most of the motes that had been met
        self._judged_at = 0  # so many motes that reach
        self._frontier: list[bytes] = []
        self._were_current = {row.mote for row in archive.motes() if row.state == "current"}
        self.plan()
        fetched_s = unfetched_since_s(survey, archive.chain_if_upheld(), {})
        self._held = HeldPages(survey, archive, self._haul, self._logs, fetched_s, at_s)

    def plan(self) -> None:
        """Work out how far back this flight must read the motes' logs.

        Call it again if an earlier flight's clock proves wrong.
        """
        archive, flight = self._archive, self._flight
        self.needed_s = needed_s(archive, flight)
        self._starts = Starts(self._survey, archive, flight, self._rosters.devices)
        earlier = self._earlier = earlier_frontiers(archive, flight)
        self._joining = {page for one in earlier if one.horizon_s <= self.needed_s for page in one.pages}

    # A visit

    def pull_shares(self, client: VisitClient, counts: bool = True) -> Dialogue[tuple[int, int]]:
        """Read the mote's index and fetch its useful shares. Return how many it listed, and how many were
        fetched.

        If the visit `counts`, this index replaces any earlier one under the mote's id.
        """
        mote, haul, archive = client.mote, self._haul, self._archive
        if counts:
            self.heard[mote] = None
            self.reaching.discard(mote)
            self._whole.discard(mote)
        offered, is_retired = self._starts.offered_by(mote), mote in self._rosters.members.retired
        for tick in self._starts.tick_for(mote), 0:
            index = yield from self._sections.read_index(client, tick)
            read_s = date_of(client.now_s())
            log = MoteLog.of(index.items, read_s, self.window_start_s, is_retired, offered)
            pages = [page for series in log.series for page in series]
            if self._starts.is_far_enough(mote, tick, log):
                break
        is_from_birth = bool(client.freshness.marks & IS_FIRST_BOOT) and not (
            tick or index.items[0] & BEFORE_BITS
        )
        if counts:
            mark, met_s = self._rosters.devices.untold_boots.get(mote, (None, inf))
            met_s = met_s if mark == client.mark else inf
            current_s = self._current_s(mote)
            read = _Read(index.items, read_s, is_from_birth, bool(tick), met_s, offered, current_s)
            read = read._replace(held_s=client.heard_of_held_s())
            self._indexes[mote], self._logs[mote] = read, log
            has_stored_the_time = client.was_told_time and log.runs[-1].has_visit
            if client.mark not in (b"", mark) and not has_stored_the_time and log.runs[-1].since_s >= read_s:
                self.untold_boots[mote] = client.mark, read_s
            self._date_birth(mote)
            members = self._rosters.members
            if client.report.roster_version == members.standing.version and log.has_stopped_sealing(
                members.called_s if members.standing.version else 0, read_s
            ):
                self._note_stopped({mote})
        wanted: list[list[int]] = []
        if index.listings:
            with archive.saving():
                haul.note(mote, (head for one in index.listings for head in one.heads), read_s)
                wanted = haul.wanted(mote, (one.heads for one in index.listings))
        self._sections.remember(index)
        for listing, places in zip(index.listings, wanted, strict=True):
            yield from read_records(client, listing, places, partial(self._take_shares, mote))
        if counts and not client.is_another_board:
            self._starts.note_offered(mote, log, read_s)
        if client.freshness.marks & HAS_COPIES:
            request = LogRequest(COPIES, 0, WHOLE, max(tick - _COPIED_WITHIN_S // TICK_S, 0))
            copies = yield from read_stream(client, request, self._survey.flash_bytes)
            with archive.saving():
                haul.note(mote, [one for one in copies if page_log.is_copy(one[0])], read_s)
        return len(pages), sum(map(len, wanted))

    def _note_stopped(self, motes: Iterable[int]) -> None:
        self._stopped.update(motes)
        witnesses = min(_WITNESSES_OF_A_STOP, self._survey.quorum // 2 + 1)
        self._is_stalled |= len(self._stopped) >= max(witnesses, len(self._logs) // 2 + 1)

    def _current_s(self, mote: int) -> float:
        """The time of the mote's last visit if it was then found `current`, or else -inf.

        Once this flight has visited the mote, it is taken from that visit's index, since the archive's row
        has been overwritten.
        """
        if mote in self._indexes:
            return self._indexes[mote].current_s
        return self._starts.visited_s.get(mote, -inf) if mote in self._were_current else -inf

    def _date_birth(self, mote: int) -> None:
        """Fill in, from the drone's own records, the times by which the mote's first and last boots had
        happened.

        Its log may lack them, since a flight tells motes no time until it trusts its own clock.
        """
        self._logs[mote].date_boot(self._indexes[mote].met_s)
        if (index := self._indexes[mote]).is_from_birth:
            self._logs[mote].date_birth(index.items, self._rosters.devices.replaced_s.get(mote, inf))

    def _take_shares(self, mote: int, items: list[Item]) -> None:
        with self._archive.saving():
            for record, _ in items:
                self._haul.take(mote, record)

    def pull_own(self, client: VisitClient, sealed_too: bool) -> Dialogue[None]:
        """Fetch the mote's own readings that the archive lacks, or does not know to have sealed."""
        mote, known = client.mote, self._known_readings(client.mote)
        for is_recent in self._sent_its_last_notice(client), False:
            request = LogRequest(READINGS, 0, HEADS, _SINCE_THE_NOTICE * is_recent)
            listings, end = yield from read_listings(client, request, self._survey.flash_bytes, known)
            new = sum(bool(head) and not marks & FLAGGED for one in listings for head, marks in one.heads)
            if not (is_recent and self._knows_of_older_seals(client, new)):
                break
        # One with an earlier stamp is at worst fetched again.
        self._listed_since_s[mote] = self._starts.visited_s[mote] - HOUR_S if is_recent else -inf
        listed = Counter(short_id for listing in listings for short_id, _ in listing.heads if short_id)
        archived = self._own_in_archive(mote) if listed else {}
        left, cuts = set(), list[bytes]()
        for listing in listings:
            places = []
            for place, (short_id, marks) in enumerate(listing.heads):
                is_sealed = bool(marks & FLAGGED)
                # Two readings may share a short id. So all but a plain match is fetched.
                if short_id and (listed[short_id] > 1 or archived.get(short_id, _UNKNOWN)[0] != is_sealed):
                    if is_sealed and not sealed_too:
                        left.add(short_id)
                    else:
                        places.append(place)
            given: list[bytes] = []
            yield from read_records(client, listing, places, partial(self._take_own, mote, given))
            by_place = dict(zip(places, given, strict=True))
            cuts[-1:] = [  # a listing begins with the last entry of the one before
                by_place.get(place) or archived.get(short_id, _UNKNOWN)[1]
                for place, (short_id, _) in enumerate(listing.heads)
                if short_id
            ]
        self._left[mote] = left
        if listed and not left and self._gate.may_tell(mote):
            yield from client.fetch(ArchivedNotice(end, is_recent, zlib.crc32(b"".join(cuts))))

    def _known_readings(self, mote: int) -> KnownReadings | None:
        """The longest run of consecutively numbered sealed readings that the archive has lately got from this
        mote.

        The mote need not list those. Returns None if the run is too short to be worth naming.
        """
        sealed = (
            one.reading for one in self._archive.recent_readings_of(mote).rows() if one.state == "sealed"
        )
        ids = {number_in(salt_of(one)): one for one in sealed}
        runs = [list(run) for _, run in groupby(enumerate(sorted(ids)), lambda pair: pair[1] - pair[0])]
        longest = [number for _, number in max(runs, key=len, default=[])[-NUMBERS_MAX:]]
        if len(longest) < _ABRIDGED_MIN:
            return None
        cuts = (page_log.cut_reading(raw_of(ids[number], bytes(PAYLOAD_BYTES))) for number in longest)
        return KnownReadings(longest[0], list(map(page_log.short_id_in, cuts)))

    def _sent_its_last_notice(self, client: VisitClient) -> bool:
        """Whether the mote's last visit was a recent and complete one by this archive.

        The mote then need list only the readings that it has taken since. Its pages show which older ones
        have sealed.
        """
        visited_s = self._starts.visited_s.get(client.mote, -inf)
        is_recent = visited_s >= self._at_s - self._survey.windows.at(self._at_s) and client.was_told_time
        if not is_recent or client.freshness.marks & DOUBTS_NOTICE:
            return False
        if (name := VisitName.unpack(client.freshness.visit_name)) and not self._archive.has_made_visit(name):
            return False  # another team's, however close in time
        return 0 <= date_of(visited_s) - client.freshness.visited_s <= _OPENING_S_MAX

    def _knows_of_older_seals(self, client: VisitClient, new: int) -> bool:
        """Whether some of the mote's older readings have sealed without the archive knowing.

        That shows if the mote, apart from its `new` readings, has fewer pending than the archive has for it.
        Its count of pending readings includes erased ones, and then proves nothing.
        """
        flights = self._archive.pending_or_since(client.mote, inf).flight
        has_waited = any(flight < self._flight - 1 for flight in flights)  # so no page of the last one told
        has_erased = bool(client.freshness.marks & HAS_ERASED)
        return has_waited and (has_erased or client.freshness.pending - new < len(flights))

    def _own_in_archive(self, mote: int) -> dict[bytes, tuple[bool, bytes]]:
        """The archive's copies of the readings that the mote may list, by short id: whether each sealed, and
        its bytes.

        Readings that an earlier flight told the mote it had archived are left out. The mote no longer lists
        those, so a reading with the same short id is a different one.
        """
        found = self._archive.recent_readings_of(mote, since_s := self._listed_since_s[mote])
        readings = [
            (one.state == "sealed", page_log.cut_reading(raw_of(one.reading, one.payload)))
            for one, flight in zip(found.rows(), found.flight, strict=True)
            if since_s == -inf or one.batch or flight == self._flight
        ]
        return {page_log.short_id_in(cut): (is_sealed, cut) for is_sealed, cut in readings}

    def _take_own(self, mote: int, given: list[bytes], items: list[Item]) -> None:
        given += [cut for cut, _ in items]
        readings = ((page_log.whole_reading(cut), marks & FLAGGED) for cut, marks in items)
        with self._archive.saving():
            self._archive.add_readings(
                Recovered(*describe_reading(raw), "sealed" if is_sealed else "pending", "")
                for raw, is_sealed in readings
                if source_of(raw) == mote and is_authentic(self._survey, raw)
            )

    def with_readings_left(self) -> list[int]:
        """The motes that have sealed readings of their own which the drone has not decoded from any page."""
        return [
            mote for mote, left in self._left.items() if left and not left <= self._sealed_in_archive(mote)
        ]

    def _sealed_in_archive(self, mote: int) -> set[bytes]:
        return {short_id for short_id, (is_sealed, _) in self._own_in_archive(mote).items() if is_sealed}

    def end_visit(self, mote: int, end: VisitEnd) -> None:
        self.heard[mote] = end
        if end.horizon_s <= self.needed_s:
            self.reaching.add(mote)
            run = self._logs[mote].runs[-1]
            if run.since_s <= self.needed_s or not self._joining.isdisjoint(run.pages):
                self._whole.add(mote)

    def is_unbroken(self, mote: int) -> bool:
        """Whether the mote's own log shows that it has lost nothing, so that it is `current` without more
        evidence.
        """
        *earlier, _ = self._logs[mote].runs
        has_lost_earlier = self._rosters.devices.behind_s.get(mote, 0) > self.window_start_s
        has_lost_earlier |= any(one.since_s > self.window_start_s for one in self._logs[mote].void)
        return not (has_lost_earlier or any(run.pages for run in earlier))

    def finish_decoding(self) -> None:
        with self._archive.saving():
            self._haul.finish()

    # Between sorties

    def heard_so_far(self) -> HeardSoFar:
        indexes = zlib.compress(msgspec.msgpack.encode(self._indexes))
        return HeardSoFar(self.heard, self.suspects, indexes, frozenset(self._stopped))

    def recall(self, heard: HeardSoFar) -> None:
        self.suspects |= heard.suspects
        self.heard |= heard.ends
        self._indexes = msgspec.msgpack.decode(zlib.decompress(heard.indexes), type=dict[int, _Read])
        with_shares = self._haul.pages_with_shares()  # some of whose batches may be decoded

        def is_wanted(page: bytes) -> bool:
            return page in with_shares or not self._haul.is_finished(page)

        with self._archive.saving():
            for mote, (items, read_s, *_, offered, _, _) in self._indexes.items():
                is_retired = mote in self._rosters.members.retired
                self._logs[mote] = MoteLog.of(items, read_s, self.window_start_s, is_retired, offered)
                self._date_birth(mote)
                heads = page_log.parse_items(items)
                self._haul.note(mote, [one for one in heads if is_wanted(page_log.name_in(one[0]))], read_s)
                if end := heard.ends[mote]:
                    self.end_visit(mote, end)
        self._note_stopped(heard.stopped)

    # What it can say

    def count_short(self) -> int:
        return self._haul.count_short()

    def stalled(self) -> set[int]:
        """The motes whose last rounds, under the present roster, sealed nothing.

        It is empty until they are most of the motes that have been met. The pilot is then told at once.
        """
        return self._stopped if self._is_stalled else set()

    def emptied(self) -> set[int]:
        """The motes that have given this flight all that they hold."""
        return {mote for mote, end in self.heard.items() if end}

    def held_debts(self, is_dated: bool = True) -> tuple[list[Debt], list[int]]:
        """What is owed of held readings if the flight lands now, and the motes that it should still meet."""
        met = {mote: self._indexes[mote].held_s for mote in self.emptied()}
        debts = self._held.debts(self._rosters, met, self.erased.lacking_pages(), is_dated)
        return debts, self._held.awaited(debts)

    def ranks(self) -> dict[int, tuple[int, int]]:
        return self._haul.ranks()

    def is_sure(self, route: Collection[int] = ()) -> bool:
        """Whether the flight has all that the archive needs: its cover is long enough, every sealed batch
        decodes, and no held readings are owed.

        A mesh that is only quiet keeps it flying if the landing would ask for motes, and the `route` has
        enough of them.
        """
        is_due = len(self.reaching) >= self._judged_at + int(_JUDGED_AGAIN_AFTER * self._judged_at)
        is_due |= self._survey.is_quorum(self._whole)
        if not is_due or not self._survey.is_quorum(self.reaching) or self._haul.lacks_a_sealed_batch():
            return False
        is_sure = max(self.cover().since_s, self.joins_from_s) <= self.needed_s
        is_sure = is_sure and not self._held.calls_for_more(self.held_debts()[0], route)
        self._judged_at = 0 if is_sure else len(self.reaching)
        return is_sure

    def cover(self) -> Cover:
        """The span of time for which this flight has fetched all that sealed."""
        ends = {mote: end for mote, end in self.heard.items() if end}
        on_rosters_s = {mote: end.horizon_s for mote, end in ends.items()}
        stripes, since_s = self._judge(self._logs_for_the_archive(), on_rosters_s, self._frontiers())
        by_stripe = [frontier_pages(one) if since_s < inf else [] for one in stripes]
        self.joins_from_s = max(since_s, self._joins_from_s(on_rosters_s, by_stripe))
        self._frontier = [page for pages in by_stripe for page in pages]
        visited_s = self._starts.visited_s
        until_s = min(
            assigned_after_s(pages[-1], self._logs, visited_s) if pages else 0 for pages in by_stripe
        )
        return Cover(self._at_s, since_s, max(date_of(self._at_s) - until_s, 0))

    def _frontiers(self) -> list[Frontier]:
        earlier = earlier_frontiers(self._archive, self._flight)
        return [Frontier(page, one.since_s) for one in earlier for page in one.pages]

    def _logs_for_the_archive(self, to_join: bool = False) -> dict[int, MoteLog]:
        return {mote: log.for_the_archive(to_join) for mote, log in self._logs.items()}

    def _joins_from_s(self, on_rosters_s: dict[int, float], by_stripe: Sequence[list[bytes]]) -> float:
        """The time from which this flight also has every old page that sealed late, or 0 if that sets no
        limit.

        It can differ from the start of the cover only if some mote has a void late vote. `by_stripe` has the
        pages of the frontier.
        """
        logs, earlier = self._logs_for_the_archive(True), earlier_frontiers(self._archive, self._flight)
        if not any(log.void for log in logs.values()) and all(
            one.since_s == one.horizon_s for one in earlier
        ):
            return 0
        frontiers = [Frontier(page, one.horizon_s) for one in earlier for page in one.pages]
        stripes, since_s = self._judge(logs, on_rosters_s, frontiers)
        ends = ((one, pages[-1]) for one, pages in zip(stripes, by_stripe, strict=True) if pages)
        voted_s = max((one.horizon_up_to_s(page) for one, page in ends), default=0)
        now_s = max((one.at_s for one in self._indexes.values()), default=0)
        return max(since_s, undated_s(min(voted_s, now_s), self._rosters.clocks.slow_clocks))

    def _judge(
        self, logs: dict[int, MoteLog], on_rosters_s: dict[int, float], frontiers: Sequence[Frontier]
    ) -> tuple[list[Coverage], float]:
        now_s = max((self._indexes[mote].at_s for mote in on_rosters_s), default=0)
        logs = {mote: logs[mote] for mote in on_rosters_s}
        rosters = self._rosters  # the survey's file may be an old one
        ids = max(
            self._survey.motes,
            rosters.staleness.known_ids,
            rosters.deadline.certain_ids,
            max(rosters.members.added, default=0) + 1,
        )
        stripes = coverages(self._survey, logs, on_rosters_s, now_s, frontiers, ids)
        if not self._survey.is_quorum([mote for mote, since_s in on_rosters_s.items() if since_s < inf]):
            return stripes, inf
        return stripes, undated_s(max(one.horizon_s for one in stripes), self._rosters.clocks.slow_clocks)

    def certain_since_s(self, survey: Survey) -> float:
        """How far back the flight has fetched everything, even if some roster existed that the drone does not
        know.

        `survey` must include any ids that the flight has learnt of.
        """
        if any(self._haul.short_batches()):
            return inf
        on_rosters_s = {mote: end.horizon_s for mote, end in self.heard.items() if end}
        now_s = max((self._indexes[mote].at_s for mote in on_rosters_s), default=0)
        certain_s = dict(
            self._rosters.deadline.certain_frontiers
            if survey.motes <= self._rosters.deadline.certain_ids
            else ()
        )
        frontiers = [
            Frontier(page, max(certain_s[page], one.horizon_s))
            for one in earlier_frontiers(self._archive, self._flight)
            for page in one.pages
            if page in certain_s
        ]
        stripes = certain_coverages(survey, self._logs_for_the_archive(True), on_rosters_s, now_s, frontiers)
        self.certain_frontier = [page for one in stripes for page in frontier_pages(one)]
        return undated_s(
            max((one.horizon_s for one in stripes), default=inf), self._rosters.clocks.slow_clocks
        )

    def current(self) -> set[int]:
        """The motes that are `current`: they have lost nothing of the window, and so count towards a quorum.

        Each is judged by its own log, with what earlier flights found of the part that was not read again.
        The other motes' horizons are saved, since the next flight may not read back as far as their losses.
        """
        kept, clocks = self._rosters.devices.behind_s, self._rosters.clocks.slow_clocks
        on_rosters_s = {mote: end.horizon_s for mote, end in self.heard.items() if end}
        logs = {mote: self._log_with_its_past(mote) for mote in on_rosters_s}
        by_losses, _ = self._judge(logs, dict.fromkeys(logs, 0.0), ())
        for mote, at_s in (pair for one in by_losses for pair in one.horizons_s().items()):
            is_behind = (at_s := undated_s(at_s, clocks)) > self.window_start_s
            horizon_s = date_of(min(at_s, self._indexes[mote].at_s)) if is_behind else None
            self._rosters.devices.note_behind(mote, horizon_s)
        with_rosters, _ = self._judge(logs, on_rosters_s, self._frontiers())
        return {
            mote
            for one in with_rosters
            for mote, at_s in one.horizons_s(True).items()
            if undated_s(max(at_s, self._rosters.vouches_from_s(mote)), clocks) <= self.window_start_s
            and mote not in kept
        }

    def _log_with_its_past(self, mote: int) -> MoteLog:
        log = self._logs[mote]
        if not self._indexes[mote].is_partial:
            return log.cleared_up_to(self._cleared_pages(mote))
        first, *later = log.runs
        if later and not first.pages:  # a break before its first page was judged at an earlier visit
            first, *later = later
        since_s = min(first.since_s, self._rosters.devices.behind_s.get(mote, 0))
        return replace(log, runs=[replace(first, since_s=since_s), *later])

    def _cleared_pages(self, mote: int) -> set[bytes]:
        """The earlier flights' frontier pages up to which the mote is already known to lack nothing."""
        visited_s = min(self._indexes[mote].current_s, self._starts.visited_s.get(mote, -inf))
        if visited_s == -inf:
            return set()
        dates_s, by_s = self._logs[mote].dates_s, recorded_by_s(visited_s)
        pages = {page for one in self._earlier if one.at_s <= visited_s for page in one.pages}
        if self._indexes[mote].met_s <= by_s:  # that visit left no date, but the mote has not booted since
            return pages
        return {page for page in pages if dates_s.get(page, inf) <= by_s}

    def claimed_since_s(self) -> float:
        """How far back the flight has fetched everything, if the motes are believed about when they first
        booted.

        This is used only for the next flight's deadline, since no verdict may rely on a mote's clock.
        """
        archive, survey = self._archive, self._survey
        fetched_s = unfetched_since_s(survey, archive.chain_if_upheld(), archive.damaged_hours())
        frontiers = [
            Frontier(page, 0 if one.at_s <= fetched_s else one.horizon_s)
            for one in earlier_frontiers(archive, self._flight)
            for page in one.pages
        ]
        claimed_s = {mote: end.claimed_horizon_s for mote, end in self.heard.items() if end}
        booted_s = {mote: one.booted_s for mote, one in archive.last_health().items() if one.is_dated}
        logs = {mote: self._log_as_claimed(mote, booted_s.get(mote, 0)) for mote in claimed_s}
        return self._judge(logs, claimed_s, frontiers)[1]

    def _log_as_claimed(self, mote: int, booted_s: float) -> MoteLog:
        """The mote's log, with the time of its first boot taken on trust.

        The board may have been set up afresh, so it still does not count for any earlier time in which a page
        could seal.
        """
        log = self._logs[mote].for_the_archive()
        if not self._indexes[mote].is_from_birth or len(log.runs) < 2:
            return log
        _, first, *later = log.runs  # the boot's first record opens the second
        if not any(map(self._haul.has_sealed, first.pages)):
            return log
        since_s = 0 if booted_s < _SWITCHED_ON_WITHIN_S else min(first.since_s, date_of(booted_s))
        return replace(log, runs=[replace(first, since_s=since_s), *later])

    def frontier(self) -> list[RoundName]:
        """The last pages that this flight accounts for, as the latest call of `cover` found them."""
        return [RoundName(page_log.tick_in(page), int.from_bytes(page[3:])) for page in self._frontier]

    def missing(self, cover: Cover) -> list[MissingBatch]:
        """The batches that failed to decode, with the hours that they may have held.

        A batch that nobody knows to have sealed stays on this list, from flight to flight, until it surely
        never sealed. That is so once a quorum that has finished voting on it, and has lost nothing since,
        cannot decode it. After a restart of all motes, any quorum that was on its rosters will do. Dropping
        such a batch does not by itself make an hour `complete`.
        """
        frontier_s = min(map(page_log.tick_in, self._frontier[-1:]), default=-1) * TICK_S
        earlier = [one for one in self._archive.maybe_sealed() if not self._haul.has_heard_of(one.name)]
        return [
            one
            for one in (*earlier, *self._short(cover))
            if one.spoils
            or one.due_in_flights is not None
            or not (cover.since_s <= one.name.start_tick * TICK_S < frontier_s or self._is_dead(one.name))
        ]

    def _is_dead(self, name: BatchName) -> bool:
        """Whether the batch `name` surely never sealed, since a quorum that would hold it has been met and
        lacks it.
        """
        began_s = name.start_tick * TICK_S
        is_held = self._haul.has_heard_of(name) or began_s >= self.window_start_s
        if not is_held or began_s >= self._at_s - _ROUND_ENDS_WITHIN_S or self._haul.is_called_sealed(name):
            return False
        return self._survey.is_quorum(
            [mote for mote, end in self.heard.items() if end and end.horizon_s <= began_s]
        )

    def _hours_of(self, name: BatchName) -> range:
        """The hours whose readings this batch may hold.

        Usually its name says so. If the motes stored it long after the time in its name, its leader's clock
        was slow, and the hours are worked out from the drone's last visits before that.
        """
        page = name.pack()[: page_log.PAGE_NAME_BYTES]
        began_s = stored_after_s(page, self._logs, self._starts.visited_s) - _ROUND_ENDS_WITHIN_S
        if name.start_tick * TICK_S >= began_s:
            return name.hours()
        return range(began_s // HOUR_S, max(one.at_s for one in self._indexes.values()) // HOUR_S + 1)

    def _was_owed(self, sealed_by_s: float) -> bool:
        """Whether a batch that sealed by `sealed_by_s` must decode, since a quorum met after that has lost
        nothing.
        """
        ends = {
            mote: end for mote, end in self.heard.items() if end and self._indexes[mote].at_s >= sealed_by_s
        }
        return self._judge(self._logs, {mote: end.horizon_s for mote, end in ends.items()}, ())[1] == 0

    def _short(self, cover: Cover) -> Iterator[MissingBatch]:
        window = hours_in_window(self._survey, self._at_s)
        was_owed = cache(self._was_owed)
        for name, rank, sealed_by_s, is_polluted in self._haul.short_batches():
            hours = self._hours_of(name)
            # The quorum's failure then shows neither that it did not seal, nor that it is old.
            if (is_polluted and cover.since_s < inf) or (cover.since_s == 0 and was_owed(sealed_by_s)):
                affected = hours_affected(name, window)
                yield MissingBatch(name, min(hours.start, affected.start), affected.stop - 1, True, rank)
            elif sealed_by_s < inf:
                is_old = name.start_tick * TICK_S < self._at_s - _ROUND_ENDS_WITHIN_S
                due_in_flights = 0 if is_old or sealed_by_s <= date_of(self._at_s) else 1
                last = min(hours.stop - 1, window.stop)
                yield MissingBatch(name, hours.start, last, False, rank, due_in_flights)
            else:
                yield MissingBatch(name, hours.start, hours.stop - 1, False, rank)
