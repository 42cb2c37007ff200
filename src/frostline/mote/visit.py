"""The mote's side of a visit (formats/visit.py).

Every reply is worked out afresh from a `StoreView`, and is read from flash as its frames leave. All that a
mote remembers of a visit is its nonce, its challenge, its last stamp and the instant of its opening, so the
drone can vanish at any frame.

Frames to the drone are outside the transmit budget only if the real drone is known to be asking. A request
shows that by the challenge and by a new stamp that has not passed, so a visit is over when the drone stops
sending. A call or an opening cannot show it, so the reply to one is *unproven* and comes out of the budget.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from heapq import merge
from itertools import groupby
from random import Random
from typing import Protocol

from frostline.coding.basis import combine
from frostline.errors import Malformed
from frostline.formats import visit
from frostline.formats.answer import SourceReading
from frostline.formats.frames import BATCHES_MAX, RosterPart, RoundName, batches_in
from frostline.formats.health import LINKS_PER_REPLY, Link, Vitals, pack_health
from frostline.formats.packing import pack_integers
from frostline.formats.records import IdsRecord, OwnerRecord, ReadingState, parse_setting
from frostline.formats.refusals import pack_spells
from frostline.formats.survey import HOUR_S
from frostline.formats.version import FORMAT
from frostline.formats.visit import (
    CHALLENGE_BYTES,
    HAS_LOST_NOTHING,
    HAS_REFUSED,
    IS_SET_IN_RAM,
    IS_TWIN,
    NONCE_TIME_BYTES,
    SHORT_ID_BYTES,
    STAMP_S,
    FreshnessReport,
    IndexEntry,
    KeyGrant,
    KeyReport,
    OpenReply,
    TimeSync,
)
from frostline.mote import events
from frostline.mote.batch_shape import BatchShape
from frostline.mote.events import Telemetry
from frostline.mote.keys import MeshKeys
from frostline.mote.link.neighbours import percent
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.repair.freshness import Freshness
from frostline.mote.round.election import RootElection
from frostline.mote.storage.flash import retried
from frostline.mote.storage.roster import RosterStore
from frostline.mote.storage.round_index import RoundIndex
from frostline.mote.storage.store import Store
from frostline.mote.time.clock import LAST_S, NEVER, Clock
from frostline.mote.time.stamps import Stamps

NO_TIME_S = 0, LAST_S - 1  # the `TimeSync` of a drone that doubts its own clock
# A visit *goes on* for a while after each frame. A drone whose clock was set back outlasts that by its tries.
_GOES_ON_S = 1.0  # after its opening
_GOES_ON_SHARE = 0.2  # of the time for which a request is valid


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

    def freshness(self) -> FreshnessReport:
        """The server fills in the digests."""

    def index(self) -> Iterator[IndexEntry]:
        """The entries come in the order of the rounds' names."""

    def health(self) -> bytes:
        """As `pack_health` makes it. The drone asks for this and the links only if `has_health`."""

    def links(self) -> list[Link]: ...
    def last_rounds(self) -> list[int]: ...
    def refusals(self) -> list[tuple[int, int, int]]: ...
    def note_refusal(self, drone_format: int) -> None: ...
    def rows(self, name: RoundName, number: int) -> tuple[bytes, ...]: ...
    def readings(self, sealed_too: bool) -> Iterator[SourceReading]: ...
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
        match request:
            case visit.OpenRequest():
                return visit.pack_reply(self._open(request))
            case RosterPart():
                self._view.take_roster_part(request)
                return visit.pack_data(())
            case KeyGrant():
                return visit.pack_reply(self._view.take_key_grant(request))
            case visit.IdsNotice(ids):
                self._view.take_ids(ids)
                return visit.pack_data(())
            case TimeSync():
                return visit.pack_reply(self._take_time_sync(request))
            case visit.FreshnessRequest():
                return visit.pack_reply(self._view.freshness())
            case visit.IndexRequest():
                return visit.pack_data(visit.page_of(self._entries(request)))
            case visit.FetchRequest():
                return visit.pack_data(self._fetched(request))
            case visit.DumpRequest():
                return visit.pack_data(visit.page_of(self._dumped(request)))
            case visit.ShortIdsRequest(sealed_too):
                readings = self._view.readings(sealed_too > 0)
                return visit.pack_data(reading.short_id for reading in readings)
            case visit.ReadingsRequest(short_ids):
                return visit.pack_data(self._readings(short_ids))
            case visit.LastRoundsRequest():
                return visit.pack_data([pack_integers(self._view.last_rounds())])
            case visit.RefusalsRequest():
                return visit.pack_data([pack_spells(self._view.refusals())])
            case visit.BoardRequest(eui64):
                return visit.pack_data([self.answer_for_board(eui64)])
            case visit.HealthRequest():
                return visit.pack_data([self._view.health()])
            case visit.LinksRequest():
                return visit.pack_data(self._links(request.neighbour))
            case _:
                raise Malformed("the request is for a mote with another store")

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
        digests = visit.index_digests(self._view.index())
        is_expected = visit.root_digest(digests) == sync.expected
        return self._view.freshness()._replace(digests=b"" if is_expected else digests)

    def _entries(self, request: visit.IndexRequest) -> Iterator[bytes]:
        for entry in self._view.index():
            if request.buckets >> entry.bucket & 1 and entry[:2] >= (request.start_tick, request.nonce):
                yield pack_integers(entry)

    def _fetched(self, fetch: visit.FetchRequest) -> Iterator[bytes]:
        numbers = batches_in(fetch.numbers)[: visit.FETCHED_MAX]
        size = len(fetch.null_vectors) // max(len(numbers), 1)
        for place, number in enumerate(numbers):
            vector = fetch.null_vectors[place * size : (place + 1) * size]
            rows = self._view.rows(RoundName(fetch.start_tick, fetch.nonce), number)
            if not vector or any(len(row) > size and any(combine(vector, row[:size])) for row in rows):
                yield from (visit.pack_fetched(number, row) for row in rows)

    def _dumped(self, first: visit.DumpRequest) -> Iterator[bytes]:
        """The rows of one codeword are one item, so that no page ends between them."""
        for entry in self._view.index():
            name = RoundName(entry.start_tick, entry.nonce)
            for number in batches_in(entry.held) if name >= first[:2] else ():
                if (*name, number) >= first:
                    rows = self._view.rows(name, number)
                    yield b"".join([visit.pack_codeword(*name, number, row) for row in rows])

    def _readings(self, short_ids: bytes) -> Iterator[bytes]:
        wanted = visit.in_pieces(short_ids, SHORT_ID_BYTES)
        readings = self._view.readings(True)
        return (visit.pack_reading(reading) for reading in readings if reading.short_id in wanted)


def _time_of(nonce: bytes) -> int:
    return int.from_bytes(nonce[:NONCE_TIME_BYTES].ljust(NONCE_TIME_BYTES, b"\0"))


def _entry_of(name: RoundName, index: RoundIndex) -> IndexEntry:
    outcome = 0 if index.sealed is None else 1 + index.sealed % (1 << BATCHES_MAX)
    return IndexEntry(*name, index.max_age_hours, index.held, outcome)


class View:
    """The part of a `StoreView` that is the same on either store."""

    def __init__(
        self,
        shape: BatchShape,
        clock: Clock,
        roster: RosterStore,
        keys: MeshKeys,
        radio: Transceiver,
        take_roster_part: Callable[[RosterPart], None],
        telemetry: Telemetry,
    ) -> None:
        self.attachment = b""  # the host's, which goes into the health report unread
        self._telemetry = telemetry
        self._shape = shape
        self._clock = clock
        self._roster = roster
        self._keys = keys
        self._neighbours = radio.neighbours
        self._take_roster_part = take_roster_part
        self._budget = radio.budget
        self._opened = clock.sample()
        self._visited_s = 0  # the earliest true time of the last visit, as this one found it
        self._told_s = 0  # at the last visit of this boot, which a clock that stands still cannot record

    def begin_visit(self) -> None:
        self._opened = self._clock.sample()
        self._visited_s = self._told_s or self._clock.visited_s
        self._roster.is_as_visit_found_it = True

    def open_for_s(self) -> float:
        clock = self._clock
        return max(clock.monotonic_s - self._opened.monotonic_s, clock.hardware_s - self._opened.hardware_s)

    def take_unproven(self, is_new: bool, is_probe: bool) -> bool:
        return self._budget.take_unproven(is_new, is_probe)

    def refund_unproven(self, frames: int) -> None:
        self._budget.refund_unproven(frames)

    def _report(self, room_bytes: int, owner: OwnerRecord | None) -> OpenReply:
        return OpenReply(
            format=FORMAT,
            roster_version=self._roster.version,
            generation_size=self._shape.coefficient_bytes,
            has_health=True,
            wall_s=int(min(max(self._clock.wall_s, 0), LAST_S)),
            room_bytes=max(room_bytes, 0),
            neighbours=len(self._neighbours.heard_lately()),
            life=owner.life if owner else 0,
            challenge=b"",
        )

    def note_refusal(self, drone_format: int) -> None:
        self._telemetry.report(events.VisitRefused(drone_format, FORMAT))

    def _health(self, blocks_written: int, booted_s: float) -> bytes:
        count = self._telemetry.count
        vitals = Vitals(
            blocks_written=blocks_written,
            up_s=int(self._clock.monotonic_s - booted_s),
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


class MoteView(View):
    """The `StoreView` of a real mote. A flash that fails does not stop it giving what it can read."""

    def __init__(
        self,
        shape: BatchShape,
        store: Store,
        freshness: Freshness,
        keys: MeshKeys,
        radio: Transceiver,
        stamps: Stamps,
        take_roster_part: Callable[[RosterPart], None],
        election: RootElection,
        telemetry: Telemetry,
    ) -> None:
        super().__init__(shape, store.clock, freshness.roster, keys, radio, take_roster_part, telemetry)
        self._store = store
        self._freshness = freshness
        self._stamps = stamps
        self._election = election
        self._opened_by_s = LAST_S  # in true time

    def begin_visit(self) -> None:
        super().begin_visit()
        self._opened_by_s = LAST_S
        self._store.scrub()

    def report(self) -> OpenReply:
        return self._report(self._store.room_bytes(), self._store.owner)

    def health(self) -> bytes:
        return self._health(self._store.blocks_written, self._store.booted_s)

    def last_rounds(self) -> list[int]:
        return self._freshness.last_rounds()

    def refusals(self) -> list[tuple[int, int, int]]:
        return self._store.refusals

    def freshness(self) -> FreshnessReport:
        name, since_s = self._election.open_round() or (RoundName(0, 0), LAST_S)
        run_salt, run_readings, run_stamp_s = self._stamps.run_at(self._opened)
        store = self._store
        kept_s, _ = parse_setting(store.state.setting if store.state else 0)
        return FreshnessReport(
            roster_version=self._freshness.roster.version,
            lost_s=self._freshness.lost_s(),
            missed_s=self._freshness.missed_s(),
            in_round_s=max(self._opened_by_s - since_s, 0),
            open_tick=name.start_tick,
            open_nonce=name.nonce,
            pending=sum(reading.state != ReadingState.SEALED for reading in store.readings.values()),
            visited_s=self._visited_s,
            run_salt=run_salt,
            run_readings=run_readings,
            run_stamp_s=run_stamp_s,
            last_vote=store.last_vote if self._freshness.has_voted else 0,
            marks=IS_TWIN * store.is_disowned
            + HAS_LOST_NOTHING * (store.lost_until == NEVER)
            + HAS_REFUSED * bool(store.refusals)
            + IS_SET_IN_RAM * (kept_s != store.clock.correction_s),
        )

    def index(self) -> Iterator[IndexEntry]:
        entries = merge(
            (_entry_of(name, index) for name, index in self._store.all_rounds() if index.held),
            (IndexEntry(*name, 0, 0, 1) for name in sorted(self._freshness.empty_rounds)),
            key=lambda entry: entry[:2],
        )
        for _, alike in groupby(entries, lambda entry: entry[:2]):
            yield next(alike)

    def rows(self, name: RoundName, number: int) -> tuple[bytes, ...]:
        index = self._store.find(name)
        if not index or number not in index.addresses or self._store.is_unread(index.addresses[number]):
            return ()
        row = retried(partial(self._store.row_of, index, number))
        return self._shape.gf256_rows(row) if row else ()

    def readings(self, sealed_too: bool) -> Iterator[SourceReading]:
        for reading in self._store.readings.values():
            is_asked_for = sealed_too or reading.state != ReadingState.SEALED
            is_given = is_asked_for and not self._store.is_unread(reading.address)
            if is_given and (raw := retried(partial(self._store.raw_of, reading))):
                yield SourceReading(raw, reading.state == ReadingState.SEALED)

    def take_time_sync(self, sync: TimeSync) -> None:
        self._opened_by_s = sync.latest_s
        self._election.abstain(sync.abstain_from)
        if (sync.earliest_s, sync.latest_s) != NO_TIME_S:
            self._told_s = sync.earliest_s
            earlier = self._store.before_joining(sync.earlier_round), sync.take_off_s
            with suppress(OSError):
                self._freshness.synchronise(self._opened, sync.earliest_s, sync.latest_s, earlier)
        if sync.newest:
            self._freshness.roster.end_doubt(sync.newest - 1)
        if sync.admitted:
            self._freshness.admit(sync.admitted - 1)

    def take_ids(self, ids: int) -> None:
        if ids > self._store.ids:
            with suppress(OSError):  # the next visit tells it again
                self._store.write(IdsRecord(ids), sync=True)
