"""A source's held readings: recording them, counting them, and sealing them when a list seals their pages.

The receipts on flash are the truth (receipts.py). RAM has a count, and in `Readings.held` some ranges of
positions. Those only choose what to send and which segment to try, and no erasure or seal rests on them.
Any call may raise `OSError`, and `add` may raise `NoRoom`.

A reading is *held* once a quorum of other motes have stored it, while nothing can seal. Its *receipt* says
which page it is in, and names it by a *serial* number. A *list* is a later round's vote on such pages.

A *segment* is the part of the flash that is erased at one time.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import islice

from frostline.formats import numbers
from frostline.formats.erased import OF_HOST
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.reading import reading_id
from frostline.mote.store.pages import Pages
from frostline.mote.store.ranges import Ranges
from frostline.mote.store.readings import reading_in, serial_in
from frostline.mote.store.receipt_dates import ReceiptDates
from frostline.mote.store.receipts import FETCHED, PAIRS_MAX, SEALED, Receipt, first_receipt, receipts_in
from frostline.mote.store.registers import RECEIPTS
from frostline.mote.store.store import NoRoom, Store
from frostline.mote.store.stream import POSITION_BYTES, Entry

_AT_ONCE = 256  # readings or receipts whose positions are in RAM, and whose notices the host must take
_LISTED_MAX = 128  # receipts in one reply to the drone
_BOOT_NUMBERS = 1 << 24  # more than a boot gives in a window


class HeldReadings:
    """The held readings of one source, as the receipts on its flash record them.

    `mark` seals the readings at some positions, and `tell` gives the sensor a range of serials, and says
    whether they have sealed or were only fetched. `is_true` says whether an entry is as it was written.
    """

    def __init__(
        self,
        store: Store,
        pages: Pages,
        dates: ReceiptDates,
        mark: Callable[[list[int]], None],
        tell: Callable[[int, int, bool], None],
        is_true: Callable[[Entry], bool],
    ) -> None:
        self.count = (
            0  # of the held readings, erased ones too, but for those that the drone has since fetched
        )
        self.fetched_count = 0  # of the erased ones that the drone has fetched, and a list may yet seal
        self.version = 0  # which changes whenever `serials` may have, but for an erasure of pages
        # A host with a disk remembers erased readings for longer than the receipts last.
        self.erased_of_host: Callable[[], list[tuple[bytes, int, int]]] = list
        self._dates = dates
        self._store = store
        self._pages = pages
        self._readings = store.readings
        self._mark = mark
        self._tell = tell
        self._is_true = is_true
        self._start = first_receipt(store.registers)
        self._open_from = -1  # the position of the first open receipt, if there is one
        self._last: Receipt | None = None  # that this boot has written
        self._is_stale = self._start >= 0  # the count and the positions, until the next `refresh`
        self._has_untold_seals = self._start >= 0  # to the sensor
        self._has_unmarked_seals = False  # in the readings' own entries

    def _receipts(self) -> Iterator[Receipt]:
        return receipts_in(self._store.pages, self._start)

    def _settled(self, fate: int) -> Iterator[Ranges]:
        """Yield the serials of the readings that are recorded as having met `fate`, a few ranges
        at a time.
        """
        table = Ranges()
        for receipt in self._receipts():
            table.put_all([] if receipt.name or receipt.fits != fate else receipt.pairs)
            if table.is_full():
                yield table
                table = Ranges()
        if table.edges:
            yield table

    def serials(self) -> Ranges:
        """The serials in all the receipts. Only a host with RAM to spare may ask."""
        table = Ranges()
        for receipt in self._receipts():
            table.put_all(receipt.pairs if receipt.name else [])
        return table

    def lapse(self) -> None:
        """Forget the receipts whose pages have left the window. Call this before a reading may be erased."""
        if self._start >= 0 and (start := self._dates.lasting_from(self._start)) != self._start:
            if self._has_untold_seals or self._has_unmarked_seals:
                self._finish_seals()
            try:
                self._store.registers.put(RECEIPTS, start.to_bytes(POSITION_BYTES, "big"))
            except OSError:
                self._dates.look_again()
                raise
            self._start, self._is_stale, self.version = start, True, self.version + 1
            self.refresh()

    def note_doubt(self) -> None:
        self._dates.note_doubt()

    def is_in_doubt(self) -> bool:
        """Whether a receipt may have lapsed unseen. No reading is then called held, or erased as such."""
        return self._dates.is_in_doubt(self._start if self._is_stale else self._open_from)

    def are_free(self, first: int) -> bool:
        """Whether this boot may number its readings from `first` on, without reusing a pending or held
        reading's number.
        """
        for one in self._readings.pending():
            if (serial_in(one.record) - first) % numbers.NUMBERS < _BOOT_NUMBERS:
                return False
        for receipt in self._receipts():
            for start, end in receipt.pairs:
                if (end - first) % numbers.NUMBERS < _BOOT_NUMBERS + end - start:
                    return False
        return True

    # Writing

    def add(self, name: bytes, fits: int, positions: list[int], now_s: int) -> list[str]:
        """Write a receipt that puts the readings at `positions` in the held page `name`.

        Returns the ids of those readings that are pending.
        """
        readings, table, new = self._readings, Ranges(), 0
        ids = []
        for one in self._entries_at(positions):
            if not one.is_flagged:
                table.put(serial_in(one.record), serial_in(one.record) + 1)
                new += not readings.held.has(one.position)
                ids.append(reading_id(reading_in(one.record)))
        if ids:
            self.lapse()
            self._dates.write()
            self._dates.note_receipt()
            self.version += 1
            self._write(name, fits, table, now_s)
            self.count += min(new, table.size())  # a move that was cut short leaves two of some
            readings.note_held(table, min(positions) - BLOCK_BYTES)
        return ids

    def _entries_at(self, positions: list[int]) -> Iterator[Entry]:
        for position in positions:
            if (one := self._readings.stream.entry_at(position)) and one.is_sure:
                yield one

    def _write(self, name: bytes, fits: int, table: Ranges, now_s: int) -> None:
        pages, pairs = self._pages, table.pairs()
        end = self._store.pages.end
        if not self._store.registers.get(RECEIPTS) or self._start > end:
            start = end if self._start < 0 else min(self._start, end)
            self._store.registers.put(RECEIPTS, start.to_bytes(POSITION_BYTES, "big"))
            self._start = start
        for at in range(0, len(pairs), PAIRS_MAX):
            receipt, stretch = Receipt(name, fits, pairs[at : at + PAIRS_MAX]), pages.stretch
            last, self._last = self._last, None
            short = receipt.pack(pages.last_named, last if last and last.position >= stretch else None)
            receipt.position = pages.add_private(short, now_s)
            if pages.stretch != stretch and short != receipt.pack():  # so a reader cannot complete it
                receipt.position = pages.add_private(receipt.pack(), now_s)
            self._last, receipt.pairs = receipt, receipt.pairs[-1:]
            if name and self._open_from < 0:
                self._open_from = receipt.position

    # Seals

    def open_receipts(self) -> Iterator[tuple[bytes, int]]:
        """Yield each held page that has an unsealed reading of this mote, oldest first.

        Each comes as its name, and the number (`fits`) that was given to `add` with it.
        """
        for receipt in receipts_in(self._store.pages, self._open_from):
            if receipt.is_open:
                yield receipt.name, receipt.fits

    def seal_pages(self, names: list[bytes], now_s: int) -> None:
        """Seal every reading that a receipt puts in one of these pages."""
        after = -1
        while self._open_from >= 0:
            table, positions = Ranges(), []
            for receipt in receipts_in(self._store.pages, max(self._open_from, after)):
                if receipt.is_open and receipt.position > after and receipt.name in names:
                    table.put_all(receipt.pairs)
                    positions.append(receipt.position)
                    if table.is_full() or len(positions) == _AT_ONCE:
                        break
            if not positions:
                break
            marked = self._mark_some(table)  # first, since that may make room
            self._settle(SEALED, table, now_s)
            if marked < table.size():
                self._tell_of(table)
            self._pages.watch.set_flags(positions)
            after = positions[-1]

    def note_sealed_at(self, positions: list[int], now_s: int) -> None:
        """Note that the readings at `positions` have sealed in a new page, so that their held pages need not
        seal.
        """
        table = Ranges()
        for one in self._entries_at([at for at in positions if self._readings.held.has(at)]):
            table.put(serial_in(one.record), serial_in(one.record) + 1)
        if table.edges:
            self._settle(SEALED, table, now_s)
            self.refresh()

    def _settle(self, fate: int, table: Ranges, now_s: int) -> None:
        self._is_stale = True
        with suppress(NoRoom):  # then the flags record a seal, and no boot tells the sensor of it again
            self._write(b"", fate, table, now_s)

    def _mark_some(self, table: Ranges) -> int:
        """Mark as sealed the first few pending readings whose serials are in `table`. Return how many there
        were.
        """
        wanted = (
            one for one in self._readings.pending() if table.has(serial_in(one.record)) and self._is_true(one)
        )
        positions = [one.position for one in islice(wanted, _AT_ONCE)]
        self._has_unmarked_seals |= bool(positions)  # until a search finds none
        self._mark(positions)
        return len(positions)

    def _tell_of(self, table: Ranges, fate: int = SEALED) -> None:
        for start, end in table.pairs():
            self._tell(start, end, fate == SEALED)

    # The drone's word

    def erased(self, start: int) -> tuple[int, list[tuple[bytes, int, int]]]:
        """One listing of the erased readings (formats/erased.py): first the receipts', then the host's."""
        if start < OF_HOST:
            following, spans = self._erased_in_receipts(start)
            return following or OF_HOST * bool(self.erased_of_host()), spans
        rest = self.erased_of_host()[start - OF_HOST :]
        return (start + _LISTED_MAX) * (len(rest) > _LISTED_MAX), rest[:_LISTED_MAX]

    def _erased_in_receipts(self, start: int) -> tuple[int, list[tuple[bytes, int, int]]]:
        """List some of the held readings that were erased, and are neither sealed nor known to be in the
        archive.

        It reads the receipts from position `start` on. Returns the start for the next call, or 0 at the end,
        and the readings as ranges of serials, each with its page's name.
        """
        receipts = receipts_in(self._store.pages, max(self._open_from, self._start, start))
        found = list(islice((one for one in receipts if one.is_open and one.position >= start), _LISTED_MAX))
        others = Ranges()
        others.put(0, 2 * numbers.NUMBERS)
        for receipt in found:
            others.put_all(receipt.pairs, False)
        for receipt in self._receipts():
            others.put_all([] if receipt.name else receipt.pairs)
        for one in self._readings.pending():
            others.put(serial_in(one.record), serial_in(one.record) + 1)
        spans: list[tuple[bytes, int, int]] = []
        for receipt in found:
            if len(spans) >= _LISTED_MAX:
                return receipt.position, spans[: 2 * _LISTED_MAX]
            rest = Ranges()
            rest.put_all(receipt.pairs)
            rest.put_all(others.pairs(), False)
            spans += [(receipt.name, first, end) for first, end in rest.pairs()]
        return (found[-1].position + 1) * (len(found) == _LISTED_MAX) if found else 0, spans[
            : 2 * _LISTED_MAX
        ]

    def note_fetched(self, spans: list[tuple[int, int]], now_s: int) -> None:
        """Record that the drone's archive has these erased readings. A list may still seal them."""
        table = Ranges()
        table.put_all(spans)
        self._settle(FETCHED, table, now_s)
        self._tell_of(table, FETCHED)
        self.refresh()

    # Counting

    def refresh(self) -> None:
        """Count the held readings again if the flash has changed, and flag the receipts whose readings have
        all sealed.
        """
        if not self._is_stale:
            return
        readings, sealed, table = self._readings, Ranges(), Ranges()
        done: list[int] = []
        readings.forget_held()
        for sealed in self._settled(SEALED):
            readings.note_held(sealed, 0)  # they must not go again while they wait for their marks
        self.count, self.fetched_count, self._open_from, fetched = 0, 0, -1, Ranges()
        for some in self._settled(FETCHED):
            fetched.put_all(some.pairs())
            fetched.trim()
        for receipt in (one for one in self._receipts() if one.is_open):
            rest = Ranges()
            rest.put_all(receipt.pairs)
            rest.put_all(sealed.pairs(), False)
            if rest.edges and self._open_from < 0:
                self._open_from = receipt.position
            elif not rest.edges and len(done) < _AT_ONCE:
                done.append(receipt.position)
            unsealed = rest.size()
            rest.put_all(fetched.pairs(), False)
            self.fetched_count += unsealed - rest.size()
            table.put_all(rest.pairs())
            if table.is_full():
                self._count(table)
        self._count(table)
        self._is_stale = False
        self._pages.watch.set_flags(done)

    def _count(self, table: Ranges) -> None:
        if table.edges:
            self._readings.note_held(table, 0)
        self.count, table.edges = self.count + table.size(), []

    def tidy(self) -> None:
        """Finish recording and reporting seals, and forget the receipts once all their readings have sealed.

        Call this now and then, when every earlier notice has been passed to the sensor.
        """
        store = self._store
        if self._has_untold_seals or self._has_unmarked_seals:
            self._finish_seals()
        elif self._start >= 0 > self._open_from and not (self._is_stale or store.chip.is_damaged):
            store.registers.put(RECEIPTS, b"")
            self._start = -1
            self._dates.forget()
        self.lapse()
        with suppress(NoRoom):
            self._dates.write()
        segments = store.pages.segments
        self._is_stale |= bool(segments) and 0 <= self._open_from < store.pages.start_of(segments[0])
        self.refresh()

    def _finish_seals(self) -> None:
        self._has_unmarked_seals = False
        for table in self._settled(SEALED):
            self._mark_some(table)
            if self._has_untold_seals:
                self._tell_of(table)
        for table in self._settled(FETCHED) if self._has_untold_seals else ():
            self._tell_of(table, FETCHED)
        self._has_untold_seals = False

    def look_again(self) -> None:
        """Try again to read the receipts and readings that seemed damaged. Call this now and then."""
        if self._start >= 0 and self._store.chip.is_damaged:
            self._is_stale = self._has_untold_seals = True
            self._dates.look_again()
            self.version += 1
