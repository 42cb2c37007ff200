"""Catching up: a mote that missed sealed batches copies its neighbours' codewords of them.

It reads the list of sealed rounds a page at a time, from each neighbour in turn, and fetches what it lacks.
A mote that gained something says so, which sets off any neighbour still short, so a region refills from its
rim inwards. Copies help the drone, but no count includes them: see freshness.py. A neighbour of another
stripe serves as a go-between (errands.py).
"""

from collections.abc import Callable
from zlib import crc32

from frostline.formats.batch import AGE_HOURS_MAX, BatchName
from frostline.formats.frames import (
    BATCHES_MAX,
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
from frostline.formats.survey import HOUR_S
from frostline.mote.parts import Parts
from frostline.mote.repair.proxy import RepairProxy
from frostline.mote.time.timers import STEP_S, Retransmitter, RetryPolicy

_ENTRIES_PER_PAGE = 4
_COPIES_PER_REQUEST = 10
_REQUEST_GAP_S = 24  # a whole window in about an hour
_PAGE_PATIENCE = RetryPolicy(8)
_COPY_PATIENCE = RetryPolicy(16, 2 * STEP_S)
_RESERVE_FRAMES = 100
_OPEN_S = 30 * 60  # a round with no verdict is listed only once it must be over
_DONORS = 6  # that take turns; the other neighbours stand by in case these do not answer
_DONORS_ON_RETRY = 4
_MOST_SHORT_DONORS = 2  # passed over in one pass
_MOST_FRUITLESS_PASSES = 2  # that reach the end of the list; silence is no reason to give up
_PASS_GAP_S = 5 * 60
_IDLE_GAP_S = 40 * 60  # after a pass that brought nothing; news from a neighbour cuts it short
_RESERVE_BATCHES = 60  # flash that copies leave to the rounds to come


class AntiEntropy:
    def __init__(self, parts: Parts, gained: Callable[[], None]) -> None:
        self.whole = True  # it knows of no sealed batch that it lacks
        self._parts, self._tell_gained = parts, gained
        self._nag, self._errands = Retransmitter(parts.timers), RepairProxy(parts)
        self._running = self._again = False
        self._was_asked = False  # while short, by a neighbour who will want to know when that changes
        self._fruitless = self._donor = self._asked = 0
        self._cursor = RoundName(0, 0)
        self._donors: list[int] = []
        self._short = 0  # donors passed over in this pass
        self._all_there = self._gained = self._was_cut_short = False  # in this pass
        self._page: list[SummaryEntry] | None = None
        self._halves: dict[int, Copy] = {}

    def start(self, delay_s: float) -> None:
        self.whole = False
        self._fruitless = 0
        if self._running:
            self._again = True
        else:
            self._was_cut_short = False
            self._parts.timers.within(delay_s, self._begin_pass)

    def hear_neighbour_gained(self) -> None:
        if not self.whole:
            self.start(_PASS_GAP_S / 3)  # others nearby may be about to finish too

    def _begin_pass(self) -> None:
        self._running, self._again = True, False
        # After a pass in vain the donors are known to be short, and one that gains will say so.
        self._cursor, self._short = RoundName(0, 0), _MOST_SHORT_DONORS if self._fruitless else 0
        is_retry = self._was_cut_short and not self._gained
        self._all_there, self._gained, self._was_cut_short = True, False, False
        config, neighbours = self._parts.config, self._parts.neighbours
        self._donors = sorted(
            neighbours.usable() or neighbours.table,
            key=lambda mote: (
                not neighbours[mote].frames,
                config.stripe_of(mote) != config.stripe,
                neighbours.penalty(mote) + self._parts.rng.random(),
            ),
        )
        if is_retry:  # it may go on for as long as this mote is cut off, so it must cost little
            self._donors = [mote for mote in self._donors if neighbours[mote].frames][:_DONORS_ON_RETRY]
        self._next_page()

    def _next_page(self) -> None:
        if not self._donors or not self._can_spare():
            self._was_cut_short = True
            self._all_there = False
            self._end_pass()
            return
        self._donor, self._page = self._donors.pop(0), None
        self._donors.insert(_DONORS - 1, self._donor)
        want = SummaryRequest(self._donor, self._parts.config.stripe, *self._cursor)
        self._nag.start(lambda: self._parts.radio.send(want), _PAGE_PATIENCE, self._drop_donor)

    def _drop_donor(self) -> None:
        self._donors.remove(self._donor)
        self._next_page()

    def hear_summary(self, sender: int, summary: Summary) -> None:
        if summary.to != self._parts.config.mote:
            return
        if summary.stripe != self._parts.config.stripe:
            self._errands.bring_shelves(sender, summary)
            return
        if not self._running or sender != self._donor:
            return
        if summary.stock == PeerState.BUSY:
            self._was_cut_short = True
            self._parts.timers.cancel(self._fetch)
            self._drop_donor()
        elif self._page is None and summary.after_tick == self._cursor.start_tick:
            if (
                summary.stock != PeerState.COMPLETE
                and len(self._donors) > 1
                and self._short < _MOST_SHORT_DONORS
            ):
                self._short += 1
                self._drop_donor()  # another may know more
            else:
                self._read_page(summary)

    def _read_page(self, summary: Summary) -> None:
        self._nag.stop()
        self._all_there &= summary.stock == PeerState.COMPLETE
        entries = (SummaryEntry(*entry) for entry in in_groups(summary.entries, len(SummaryEntry._fields)))
        self._page = [
            e
            for e in entries
            if _name(e).is_valid() and _name(e) > self._cursor and e.reach_hours <= AGE_HOURS_MAX
        ]
        if self._page:
            self._fetch()
        else:
            self._end_pass()

    def _lacking(self, entry: SummaryEntry) -> list[int]:
        index = self._parts.store.rounds.get(_name(entry))
        wanted = entry.sealed or entry.held
        if index:
            wanted = (wanted if index.sealed is None else index.sealed) & ~index.held
        self._all_there &= not wanted & ~entry.held
        return batches_in(wanted & entry.held)

    def _is_known_sealed(self, entry: SummaryEntry) -> bool:
        """Only such a gain is news. If a root dies all lack part of its round, and would stir one another."""
        index = self._parts.store.rounds.get(_name(entry))
        return bool(entry.sealed or (index and index.sealed))

    def _fetch(self) -> None:
        parts = self._parts
        while self._page:
            entry = self._page[0]
            if lacking := self._lacking(entry):
                if parts.store.room_bytes() < _RESERVE_BATCHES * parts.shape.footprint:
                    self._all_there = False
                else:
                    self._asked = sum(1 << number for number in lacking[:_COPIES_PER_REQUEST])
                    self._halves.clear()
                    self._nag.start(self._request, _COPY_PATIENCE, self._drop_donor)
                    return
            self._cursor = _name(self._page.pop(0))
            if entry.sealed:
                parts.store.set_outcome(self._cursor, entry.sealed)
        self._next_page()

    def _request(self) -> None:
        assert self._page
        self._parts.radio.send(CopyRequest(self._donor, *_name(self._page[0]), self._asked))

    def hear_copy(self, sender: int, copy: Copy) -> None:
        if self._can_spare():
            self._errands.bring_copy(sender, copy)
        if not self._page or sender != self._donor or copy.nonce != self._page[0].nonce:
            return
        if copy.number not in batches_in(self._asked):
            return
        other = self._halves.setdefault(copy.number, copy)
        row = other.data + copy.data if copy.half else copy.data + other.data
        parts, entry = self._parts, self._page[0]
        if other.half == copy.half or crc32(row) != copy.checksum:
            self._halves[copy.number] = copy
            return
        name = BatchName(*_name(entry), copy.number, entry.reach_hours)
        fits = parts.shape.coefficient_bytes < len(row) <= parts.shape.row_bytes
        created = parts.clock.timestamp(entry.age_ticks * TICK_S)
        # A copy must never take the place of a backed codeword that has arrived meanwhile.
        if copy.number not in self._lacking(entry) or (fits and parts.store.add_codeword(name, created, row)):
            self._gained |= self._is_known_sealed(entry)
            self._asked ^= 1 << copy.number
            if not self._asked:
                self._nag.stop()
                parts.timers.after(_REQUEST_GAP_S, self._fetch)

    def _end_pass(self) -> None:
        parts = self._parts
        self._running, self._page = False, None
        self._nag.stop()
        parts.timers.cancel(self._fetch)
        self._fruitless = 0 if self._gained or self._again else self._fruitless + (not self._was_cut_short)
        self.whole = self._all_there and not self._again
        if not self.whole and self._fruitless < _MOST_FRUITLESS_PASSES:
            parts.timers.within(_PASS_GAP_S if self._gained or self._again else _IDLE_GAP_S, self._begin_pass)
        if self._gained or (self.whole and self._was_asked):
            self._was_asked = False
            self._tell_gained()
            parts.store.sync()

    def _can_spare(self) -> bool:
        """Rounds come first."""
        radio = self._parts.radio
        return radio.bulk_left() > radio.trunk_frames / 2 + _RESERVE_FRAMES

    # As a donor

    def _will_serve(self, asker: int, to: int, stripe: int) -> bool:
        if to != self._parts.config.mote:
            return False
        if not self._can_spare():
            self._parts.radio.send(Summary(asker, stripe, 0, PeerState.BUSY, ()))
        return self._can_spare()

    def hear_summary_request(self, sender: int, want: SummaryRequest) -> None:
        config = self._parts.config
        is_valid = RoundName(want.after_tick, want.after_nonce).is_valid() and want.stripe < config.stripes
        if not is_valid or not self._will_serve(sender, want.to, want.stripe):
            return
        if want.stripe != config.stripe:
            self._errands.ask_for_shelves(sender, want)
            return
        self._was_asked |= not self.whole
        entries: list[int] = []
        for name, index in sorted(self._parts.store.rounds.items()):
            age_s = max(self._parts.clock.age_s(index.created), 0)
            may_be_sealed = age_s > _OPEN_S if index.sealed is None else index.sealed
            if (
                name > (want.after_tick, want.after_nonce)
                and may_be_sealed
                and age_s < config.window_s + HOUR_S
            ):
                # A false verdict must not overfill a frame.
                sealed = (index.sealed or 0) % (1 << BATCHES_MAX)
                entries += SummaryEntry(*name, index.reach_hours, int(age_s // TICK_S), sealed, index.held)
                if len(entries) == _ENTRIES_PER_PAGE * len(SummaryEntry._fields):
                    break
        stock = PeerState.COMPLETE if self.whole else PeerState.INCOMPLETE
        self._parts.radio.send(Summary(sender, config.stripe, want.after_tick, stock, tuple(entries)))

    def hear_copy_request(self, sender: int, want: CopyRequest) -> None:
        config, store = self._parts.config, self._parts.store
        if not self._will_serve(sender, want.to, stripe := want.nonce % config.stripes):
            return
        if stripe != config.stripe:
            self._errands.ask_for_copies(sender, want)
        if not (index := store.rounds.get(RoundName(want.start_tick, want.nonce))):
            return
        for number in batches_in(want.batches & index.held)[:_COPIES_PER_REQUEST]:
            if row := store.row_of(index, number):
                middle = len(row) // 2
                for half, data in enumerate((row[:middle], row[middle:])):
                    self._parts.radio.send(Copy(want.nonce, number, crc32(row), half, data))


def _name(entry: SummaryEntry) -> RoundName:
    return RoundName(entry.start_tick, entry.nonce)
