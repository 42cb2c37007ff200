"""Anti-entropy: a mote that may lack sealed batches copies its neighbours' codewords of them.

In a *sweep* it reads the summary of sealed rounds a page at a time, from each peer in turn, and fetches what
it lacks. A mote that has gained something announces that, which starts a sweep at each neighbour that is
still incomplete, so a region refills from its edge inwards. Copies help the drone, but no seal counts them.
The states are in states.py, the peer's side is in server.py, and docs/repair.md describes the whole.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from random import Random
from zlib import crc32

from frostline.formats.batch import AGE_HOURS_MAX, BatchName
from frostline.formats.frames import (
    Copy,
    CopyRequest,
    PeerState,
    RoundName,
    Summary,
    SummaryEntry,
    SummaryRequest,
    batches_in,
    in_groups,
)
from frostline.formats.reading import TICK_S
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
from frostline.mote.time.timers import STEP_S, Timers

_REQUEST_GAP_S = 24  # so that a whole window is copied in about an hour
_SUMMARY_RETRIES = RetryPolicy(8)
_COPY_RETRIES = RetryPolicy(16, 2 * STEP_S)
_PEERS_IN_TURN = 6  # the other neighbours stand by in case these do not answer
_PEERS_ON_RETRY = 4
_SKIPS_MAX = 2  # incomplete peers that one sweep passes over
_IDLE_SWEEPS_MAX = 2  # that reach the end of the summary; silence is no reason to give up
_SWEEP_GAP_S = 5 * 60
_IDLE_GAP_S = 40 * 60  # after a sweep that brought nothing; news from a neighbour cuts it short
_RESERVE_BATCHES = 60  # flash that copies leave to the rounds to come
_SWEEPING = RepairState.LISTING, RepairState.COMPARING, RepairState.COPYING
_BEFORE_ALL_ROUNDS = RoundName(0, 0)


@dataclass(slots=True)
class _Sweep:
    """How far one pass through the summary has come, and what it has found."""

    peers: list[int]
    skips_left: int
    cursor: RoundName = _BEFORE_ALL_ROUNDS  # the last round that was compared
    copies: int = 0  # stored, of batches that are known to have sealed
    found_all: bool = True
    was_cut_short: bool = False  # by silent or busy peers, or for want of frames
    is_outdated: bool = False  # a new gap was suspected after it began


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
        self._sweep = _Sweep([], 0)  # the current one, or else the last
        self._idle_sweeps = 0
        self._peer = 0
        self._page: list[SummaryEntry] = []  # what is left of it to compare
        self._requested = 0  # a bitmap of the batches of its first round
        self._halves: dict[int, Copy] = {}  # by batch number

    @property
    def is_complete(self) -> bool:
        return self._machine.state is RepairState.COMPLETE

    def start(self, delay_s: float) -> None:
        """The mote may lack something, so a sweep must begin after this moment."""
        self._machine.fire(RepairTrigger.GAP_SUSPECTED)
        self._idle_sweeps = 0
        if self._machine.state is RepairState.WAITING:
            self._sweep.was_cut_short = False  # so that the next is no mere retry
            self._timers.within(delay_s, self._begin_sweep)
        else:
            self._sweep.is_outdated = True

    def on_neighbour_gained(self) -> None:
        if not self.is_complete:
            self.start(_SWEEP_GAP_S / 3)  # others nearby may be about to finish too

    def on_summary_request(self, sender: int, request: SummaryRequest) -> None:
        self._server.send_summary(sender, request, self.is_complete)

    def on_copy_request(self, sender: int, request: CopyRequest) -> None:
        self._server.send_copies(sender, request)

    def _begin_sweep(self) -> None:
        self._machine.fire(RepairTrigger.SWEEP_DUE)
        self._telemetry.report(RepairStarted(self._idle_sweeps))
        peers = sorted(self._neighbours.usable() or self._neighbours.table, key=self._peer_cost)
        if self._sweep.was_cut_short and not self._sweep.copies:
            # Retries may go on for as long as this mote is cut off, so they must cost little.
            peers = [mote for mote in peers if self._neighbours[mote].frames][:_PEERS_ON_RETRY]
        # After an idle sweep the peers are known to be incomplete, and one that gains will say so.
        self._sweep = _Sweep(peers, 0 if self._idle_sweeps else _SKIPS_MAX)
        self._request_page()

    def _peer_cost(self, mote: int) -> tuple[bool, bool, float]:
        is_silent = not self._neighbours[mote].frames
        needs_proxy = self._config.stripe_of(mote) != self._config.stripe
        return is_silent, needs_proxy, self._neighbours.link_cost(mote) + self._rng.random()

    # Listing

    def _request_page(self) -> None:
        sweep = self._sweep
        if not sweep.peers or not has_frames_to_spare(self._radio):
            sweep.was_cut_short = True
            sweep.found_all = False
            self._end_sweep()
            return
        self._peer = sweep.peers.pop(0)
        sweep.peers.insert(_PEERS_IN_TURN - 1, self._peer)
        request = SummaryRequest(self._peer, self._config.stripe, *sweep.cursor)
        self._retransmitter.start(lambda: self._radio.send(request), _SUMMARY_RETRIES, self._drop_peer)

    def _drop_peer(self) -> None:
        self._machine.fire(RepairTrigger.PEER_DROPPED)
        self._timers.cancel(self._compare)
        self._sweep.peers.remove(self._peer)
        self._request_page()

    def on_summary(self, sender: int, summary: Summary) -> None:
        if summary.to != self._config.mote:
            return
        if summary.stripe != self._config.stripe:
            self._proxy.return_summary(sender, summary)
            return
        if self._machine.state not in _SWEEPING or sender != self._peer:
            return
        sweep = self._sweep
        if summary.peer_state == PeerState.BUSY:
            sweep.was_cut_short = True
            self._drop_peer()
        elif self._machine.state is RepairState.LISTING and summary.after_tick == sweep.cursor.start_tick:
            if summary.peer_state != PeerState.COMPLETE and len(sweep.peers) > 1 and sweep.skips_left:
                sweep.skips_left -= 1
                self._drop_peer()  # another may know more
            else:
                self._read_page(summary)

    def _read_page(self, summary: Summary) -> None:
        self._retransmitter.stop()
        self._sweep.found_all &= summary.peer_state == PeerState.COMPLETE
        entries = (SummaryEntry(*entry) for entry in in_groups(summary.entries, len(SummaryEntry._fields)))
        self._page = [entry for entry in entries if _is_valid(entry) and _name(entry) > self._sweep.cursor]
        if self._page:
            self._machine.fire(RepairTrigger.PAGE_RECEIVED)
            self._compare()
        else:
            self._end_sweep()

    # Comparing

    def _compare(self) -> None:
        while self._page:
            entry = self._page[0]
            if lacking := self._lacking(entry):
                if self._store.room_bytes() >= _RESERVE_BATCHES * self._shape.footprint:
                    self._request_copies(entry, lacking)
                    return
                self._sweep.found_all = False
            self._sweep.cursor = _name(self._page.pop(0))
            if entry.sealed:
                with suppress(OSError):  # nothing else would resume the sweep
                    self._store.set_outcome(_name(entry), entry.sealed)
        self._machine.fire(RepairTrigger.PAGE_DONE)
        self._request_page()

    def _lacking(self, entry: SummaryEntry) -> list[int]:
        """The batches of that round which this mote lacks and the peer holds."""
        wanted = entry.sealed or entry.held
        if index := self._store.rounds.get(_name(entry)):
            wanted = (wanted if index.sealed is None else index.sealed) & ~index.held
        self._sweep.found_all &= not wanted & ~entry.held
        return batches_in(wanted & entry.held)

    # Copying

    def _request_copies(self, entry: SummaryEntry, numbers: list[int]) -> None:
        self._machine.fire(RepairTrigger.COPIES_REQUESTED)
        self._requested = sum(1 << number for number in numbers[:COPIES_PER_REQUEST])
        self._halves.clear()
        self._retransmitter.start(self._send_copy_request, _COPY_RETRIES, self._drop_peer)

    def _send_copy_request(self) -> None:
        self._radio.send(CopyRequest(self._peer, *_name(self._page[0]), self._requested))

    def on_copy(self, sender: int, copy: Copy) -> None:
        if has_frames_to_spare(self._radio):
            self._proxy.return_copy(sender, copy)
        if self._machine.state is not RepairState.COPYING or sender != self._peer:
            return
        entry = self._page[0]
        if copy.nonce != entry.nonce or copy.number not in batches_in(self._requested):
            return
        row = self._reassemble(copy)
        if row is None or not self._store_copy(entry, copy.number, row):
            return
        self._requested ^= 1 << copy.number
        if self._is_known_sealed(entry):
            self._sweep.copies += 1
        if not self._requested:
            self._machine.fire(RepairTrigger.COPIES_STORED)
            self._retransmitter.stop()
            self._timers.after(_REQUEST_GAP_S, self._compare)

    def _reassemble(self, copy: Copy) -> bytes | None:
        """The codeword, once both its halves have come."""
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
        created = self._store.clock.timestamp(entry.age_ticks * TICK_S)
        fits = self._shape.coefficient_bytes < len(row) <= self._shape.row_bytes
        return fits and self._store.add_codeword(name, created, row)

    def _is_known_sealed(self, entry: SummaryEntry) -> bool:
        """Only such a gain is news. If a root dies all lack part of its round, and would wake one another."""
        index = self._store.rounds.get(_name(entry))
        return bool(entry.sealed or (index and index.sealed))

    # The end of a sweep

    def _end_sweep(self) -> None:
        sweep = self._sweep
        self._retransmitter.stop()
        is_idle = not sweep.copies and not sweep.is_outdated
        if not is_idle:
            self._idle_sweeps = 0
        elif not sweep.was_cut_short:
            self._idle_sweeps += 1
        if sweep.found_all and not sweep.is_outdated:
            self._machine.fire(RepairTrigger.NOTHING_MISSING)
        elif self._idle_sweeps < _IDLE_SWEEPS_MAX:
            self._machine.fire(RepairTrigger.STILL_MISSING)
            self._timers.within(_IDLE_GAP_S if is_idle else _SWEEP_GAP_S, self._begin_sweep)
        else:
            self._machine.fire(RepairTrigger.GAVE_UP)
        self._telemetry.report(RepairEnded(self._machine.state.name, sweep.copies))
        if sweep.copies or (self.is_complete and self._server.owes_news):
            self._server.owes_news = False
            self._announce()
            self._store.sync()


def _name(entry: SummaryEntry) -> RoundName:
    return RoundName(entry.start_tick, entry.nonce)


def _is_valid(entry: SummaryEntry) -> bool:
    return _name(entry).is_valid() and entry.max_age_hours <= AGE_HOURS_MAX
