"""Anti-entropy: a mote that may lack sealed batches copies its neighbours' codewords of them.

A repair ends when the mote holds all that each of a few peers holds. It reads a peer's summary a page at a
time, newest rounds first, until a digest shows that the two agree on all the rest. No mote claims to be
complete, since none can know that. A mote that has gained something says so, and its neighbours then compare
themselves with it, so a region refills from its edge inwards. Copies help the drone, but no seal counts them.
The states are in states.py, the peer's side is in server.py, and docs/repair.md describes the whole.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from random import Random
from zlib import crc32

from frostline.formats.batch import AGE_HOURS_MAX, BatchName
from frostline.formats.frames import (
    Copy,
    CopyRequest,
    RoundName,
    Summary,
    SummaryEntry,
    SummaryRequest,
    batches_in,
    in_groups,
)
from frostline.formats.reading import LAST_TICK, TICK_S
from frostline.formats.survey import MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.events import RepairEnded, RepairStarted, Telemetry
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.link.retransmit import Retransmitter, RetryPolicy
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.repair.proxy import RepairProxy
from frostline.mote.repair.server import COPIES_PER_REQUEST, RepairServer, has_frames_to_spare
from frostline.mote.repair.states import TRANSITIONS, RepairState, RepairTrigger
from frostline.mote.state_machine import StateMachine
from frostline.mote.storage.store import Store
from frostline.mote.time.clock import NEVER
from frostline.mote.time.timers import STEP_S, Timers

_REQUEST_GAP_S = 24  # so that a whole window is copied in about an hour
_SUMMARY_RETRIES = RetryPolicy(8)
_COPY_RETRIES = RetryPolicy(16, 2 * STEP_S)
_PEERS_MIN = 3  # so that a neighbour which lacks the same hides nothing
_PEERS_MAX = 6  # that take turns while there is something to copy
_PEERS_ON_RETRY = 4
_NEWS_DELAY_S = 100  # others nearby may be about to finish too
_POSTPONE_S = 5 * 60
_RETRY_S = 40 * 60  # news from a neighbour cuts it short
_OUT_OF_FRAMES_S = 10 * 60  # since it costs none to look whether some have come back
_RESERVE_BATCHES = 60  # flash that copies leave to the rounds to come
_BEFORE_ALL_ROUNDS = RoundName(0, 0)
_AFTER_ALL_ROUNDS = RoundName(LAST_TICK, (1 << 32) - 1)


@dataclass(slots=True)
class _Plan:
    """Whom the next repair will ask."""

    named: list[int] = field(default_factory=list)  # peers that have, or may have, something to give
    peers_min: int = 0
    is_retry: bool = False


class AntiEntropy:
    """Repairs this mote, and helps its neighbours to repair theirs. `announce` tells them of a gain."""

    def __init__(
        self,
        config: MoteConfig,
        shape: BatchShape,
        rng: Random,
        timers: Timers,
        radio: Transceiver,
        neighbours: NeighbourTable,
        store: Store,
        telemetry: Telemetry,
        announce: Callable[[], None],
    ) -> None:
        self._config = config
        self._shape = shape
        self._rng = rng
        self._timers = timers
        self._radio = radio
        self._neighbours = neighbours
        self._store = store
        self._telemetry = telemetry
        self._announce = announce
        self._machine = StateMachine(TRANSITIONS)
        self._retransmitter = Retransmitter(timers)
        self._proxy = RepairProxy(config, rng, radio, neighbours)
        self._server = RepairServer(config, radio, store, self._proxy)
        self._plan = _Plan()
        self._cursors: dict[int, RoundName] = {}  # by peer, in turn: the last round that it has listed
        self._standbys: list[int] = []
        self._copies = 0  # stored in this repair, of batches that are known to have sealed
        self._peer = 0
        self._frontier: RoundName | None = None  # while pages bring copies, any peer goes on from here
        self._before = _AFTER_ALL_ROUNDS  # the page is of the rounds before this,
        self._next_page: RoundName | None = None  # and the next of those before this, if there are any
        self._has_gained = False  # from this page
        self._heeds_news_until_s = 0.0  # in monotonic time
        self._page: list[SummaryEntry] = []  # what is left of it to compare
        self._requested = 0  # a bitmap of the batches of the page's first round
        self._created = NEVER  # the timestamp of their copies
        self._halves: dict[int, Copy] = {}  # by batch number

    def start(self, delay_s: float) -> None:
        """The mote may lack something, so a repair must begin after this instant."""
        self._plan.peers_min = _PEERS_MIN
        self._plan.is_retry = False
        self._heeds_news_until_s = self._store.clock.monotonic_s + self._store.retention.period_s
        self._timers.within(delay_s, self._begin)

    def on_neighbour_gained(self, sender: int) -> None:
        """It is no news to a mote that has had no sign of missing anything for a window."""
        if self._store.clock.monotonic_s < self._heeds_news_until_s:
            self._name_peer(sender)
            self._timers.within(_NEWS_DELAY_S, self._begin)

    def on_summary_request(self, sender: int, request: SummaryRequest) -> None:
        self._server.send_summary(sender, request)

    def on_copy_request(self, sender: int, request: CopyRequest) -> None:
        self._server.send_copies(sender, request)

    def _name_peer(self, peer: int) -> None:
        if peer not in self._plan.named:
            self._plan.named = [peer, *self._plan.named][:_PEERS_MIN]

    def _retry_later(self) -> None:
        """Silence is no reason to give up."""
        if not self._plan.peers_min:
            self._plan.peers_min = _PEERS_MIN
            self._plan.is_retry = True
        self._timers.within(_RETRY_S, self._begin)

    def _begin(self) -> None:
        if self._machine.state is not RepairState.IDLE:
            self._timers.after(_POSTPONE_S, self._begin)
            return
        # Copies would cost the neighbours frames, and be lost.
        if self._store.is_on_another_board or not self._store.works():
            self._timers.after(_POSTPONE_S, self._begin)
            return
        self._machine.fire(RepairTrigger.REPAIR_DUE)
        plan = self._plan
        self._plan = _Plan()
        self._telemetry.report(RepairStarted(plan.is_retry))
        peers = sorted(self._neighbours.usable() or self._neighbours.table, key=self._peer_cost)
        peers.sort(key=lambda mote: mote not in plan.named)
        # A retry that brings nothing may go on for as long as this mote is cut off, so it must cost little.
        if plan.is_retry and not self._copies:
            peers = [mote for mote in peers if self._neighbours[mote].frames][:_PEERS_ON_RETRY]
        self._standbys = peers
        self._cursors = {}
        while self._standbys and len(self._cursors) < max(plan.peers_min, len(plan.named)):
            self._add_peer()
        if not self._cursors:
            self._retry_later()
        self._copies = 0
        self._request_page()

    def _add_peer(self) -> None:
        self._cursors[self._standbys.pop(0)] = _AFTER_ALL_ROUNDS

    def _peer_cost(self, mote: int) -> tuple[bool, bool, float]:
        is_silent = not self._neighbours[mote].frames or self._radio.layer.failures(mote) > 0
        needs_proxy = self._config.stripe_of(mote) != self._config.stripe
        return is_silent, needs_proxy, self._neighbours.link_cost(mote) + self._rng.random()

    # Listing

    def _request_page(self) -> None:
        if not self._cursors:
            self._end(RepairTrigger.NO_PEER_LEFT)
        elif not has_frames_to_spare(self._radio, is_asking=True):
            for peer in self._cursors:
                self._name_peer(peer)
            self._retry_later()
            self._timers.within(_OUT_OF_FRAMES_S, self._begin)
            self._end(RepairTrigger.OUT_OF_FRAMES)
        else:
            self._peer = next(iter(self._cursors))
            self._before = self._frontier or self._cursors[self._peer]
            request = SummaryRequest(self._peer, self._config.stripe, *self._before)
            ask = partial(self._radio.send, request, (self._peer,))
            self._retransmitter.start(ask, self._radio.paced(_SUMMARY_RETRIES, self._peer), self._drop_peer)

    def _drop_peer(self) -> None:
        self._machine.fire(RepairTrigger.PEER_DROPPED)
        del self._cursors[self._peer]
        if self._standbys:
            self._add_peer()
        else:
            self._retry_later()
        self._request_page()

    def _defer_peer(self) -> None:
        """The peer is alive but has not given all that it has, and its standby may have less."""
        self._name_peer(self._peer)
        self._retry_later()
        self._drop_peer()

    def on_summary(self, sender: int, summary: Summary) -> None:
        if summary.to != self._config.mote:
            return
        if summary.stripe != self._config.stripe:
            self._proxy.return_summary(sender, summary)
            return
        state = self._machine.state
        if state not in (RepairState.LISTING, RepairState.COPYING) or sender != self._peer:
            return
        if summary.is_busy:
            self._defer_peer()
        elif state is RepairState.LISTING and summary.before_tick == self._before.start_tick:
            self._read_page(summary)

    def _read_page(self, summary: Summary) -> None:
        self._machine.fire(RepairTrigger.PAGE_RECEIVED)
        self._retransmitter.stop()
        self._store.note_outdated(RoundName(summary.outdated_tick, summary.outdated_nonce))
        self._store.note_outdated_s(summary.outdated_s)
        cursor = self._cursors.pop(self._peer)
        entries = (SummaryEntry(*entry) for entry in in_groups(summary.entries, len(SummaryEntry._fields)))
        self._page = [entry for entry in entries if _is_valid(entry) and _name(entry) < self._before]
        is_last = not self._page or summary.older in (0, self._server.digest(_name(self._page[-1])))
        self._next_page = None if is_last else _name(self._page[-1])
        self._has_gained = False
        has_skipped = self._before != cursor  # then it lists the rest once the copying is done
        self._cursors[self._peer] = cursor if has_skipped else self._next_page or _BEFORE_ALL_ROUNDS
        if self._standbys and len(self._cursors) < _PEERS_MAX and any(map(self._lacking, self._page)):
            self._add_peer()  # to share the cost
        self._compare()

    # Comparing

    def _compare(self) -> None:
        while self._page:
            entry = self._page[0]
            lacking = self._lacking(entry)
            if lacking and self._finds_place_for(entry):
                self._request_copies()
                return
            del self._page[0]
            if entry.sealed:
                with suppress(OSError):  # nothing else would resume the repair
                    self._store.set_outcome(_name(entry), entry.sealed, entry.serial)
        self._machine.fire(RepairTrigger.PAGE_DONE)
        self._frontier = self._next_page if self._has_gained else None
        if self._cursors[self._peer] == _BEFORE_ALL_ROUNDS:
            del self._cursors[self._peer]
        self._request_page()

    def _finds_place_for(self, entry: SummaryEntry) -> bool:
        store = self._store
        if store.room_for_copies_bytes() < _RESERVE_BATCHES * self._shape.footprint:
            return False
        index = store.rounds.get(_name(entry))
        place = index.created if index else store.place_for_copy(entry.serial, entry.age_ticks * TICK_S)
        self._created = place or NEVER
        return place is not None

    def _lacking(self, entry: SummaryEntry) -> list[int]:
        """The batches of that round which this mote lacks and the peer holds."""
        wanted = entry.sealed or entry.held
        if index := self._store.rounds.get(_name(entry)):
            wanted = (wanted if index.sealed is None else index.sealed) & ~index.held
        elif self._store.may_have_in_overflow(_name(entry)):
            return []
        return batches_in(wanted & entry.held)

    # Copying

    def _request_copies(self) -> None:
        self._machine.fire(RepairTrigger.COPIES_REQUESTED)
        self._halves.clear()
        policy = self._radio.paced(_COPY_RETRIES, self._peer)
        self._retransmitter.start(self._send_copy_request, policy, self._defer_peer)

    def _send_copy_request(self) -> None:
        """Each try asks for the halves that are missing, and for further batches in place of the rest."""
        entry = self._page[0]
        numbers = self._lacking(entry)[:COPIES_PER_REQUEST] or batches_in(self._requested)
        self._requested = sum(1 << number for number in numbers)
        self._halves = {number: self._halves[number] for number in numbers if number in self._halves}
        wanted = [self._requested, self._requested]
        for number, copy in self._halves.items():
            wanted[copy.half > 0] ^= 1 << number
        self._radio.send(CopyRequest(self._peer, *_name(entry), *wanted), (self._peer,))

    def on_copy(self, sender: int, copy: Copy) -> None:
        if has_frames_to_spare(self._radio):
            self._proxy.return_copy(sender, copy)
        if self._machine.state is not RepairState.COPYING or sender != self._peer:
            return
        entry = self._page[0]
        if copy.nonce != entry.nonce or copy.number not in batches_in(self._requested):
            return
        row = self._reassemble(copy)
        if row is None:
            return
        del self._halves[copy.number]
        if not self._store_copy(entry, copy.number, row):
            if not self._store.works():
                self._stop_for_flash()
            return
        self._requested ^= 1 << copy.number
        self._retransmitter.renew()
        self._has_gained = True
        if self._is_known_sealed(entry):
            self._copies += 1
        if not self._requested:
            self._machine.fire(RepairTrigger.COPIES_STORED)
            self._retransmitter.stop()
            self._timers.after(_REQUEST_GAP_S, self._compare)

    def _stop_for_flash(self) -> None:
        self._standbys = []
        self._cursors = {self._peer: _BEFORE_ALL_ROUNDS}
        self._defer_peer()

    def _reassemble(self, copy: Copy) -> bytes | None:
        """The codeword, once both its halves have come."""
        if 2 * len(copy.data) > self._shape.row_bytes + 1:
            return None
        other = self._halves.setdefault(copy.number, copy)
        row = other.data + copy.data if copy.half else copy.data + other.data
        if other.half != copy.half and crc32(row) == copy.checksum:
            return row
        self._halves[copy.number] = copy
        return None

    def _store_copy(self, entry: SummaryEntry, number: int, row: bytes) -> bool:
        if number not in self._lacking(entry):
            return True  # a copy must never replace a backed codeword that has arrived meanwhile
        name = BatchName(*_name(entry), number, entry.max_age_hours)
        fits = self._shape.coefficient_bytes < len(row) <= self._shape.row_bytes
        return fits and not self._store.is_on_another_board and self._store.add_copy(name, self._created, row)

    def _is_known_sealed(self, entry: SummaryEntry) -> bool:
        """Only such a gain is news. If a root dies all lack part of its round, and would wake one another."""
        index = self._store.rounds.get(_name(entry))
        return bool(entry.sealed or (index and index.sealed))

    def _end(self, trigger: RepairTrigger) -> None:
        self._machine.fire(trigger)
        self._retransmitter.stop()
        self._telemetry.report(RepairEnded(self._copies, will_retry=self._plan.is_retry))
        if self._copies:
            if self._plan.is_retry:  # its peers were short of frames
                self._timers.within(_OUT_OF_FRAMES_S, self._begin)
            self._announce()
            self._store.sync()


def _name(entry: SummaryEntry) -> RoundName:
    return RoundName(entry.start_tick, entry.nonce)


def _is_valid(entry: SummaryEntry) -> bool:
    return _name(entry).is_valid() and entry.max_age_hours <= AGE_HOURS_MAX
