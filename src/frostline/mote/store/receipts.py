"""A source's *receipts*: records of which of its readings are in which held page (journal/held-readings.md).

A page is *held* if a quorum has stored it but it has not sealed. Receipts lie in the log of pages, and
count until the page leaves the window (receipt_dates.py). They name readings by their serial numbers
(formats/numbers.py), and so outlast the readings. A record is a byte of marks, and then:

- the page's name, which is left out if that is the page of the last share;
- `fits`, a number that the round keeps with the page, which is left out if the last receipt has the same;
- the serials, as pairs of a gap and a count. The first gap is from the last receipt's end, or else from 0.

"The last" is always of the same block, with no unreadable bytes between. A busy source needs 3 bytes a page.

A record with the mark `_SETTLES` has no name, and gives its readings a *fate* in place of `fits`: they have
sealed, or the drone has fetched them since they were erased. The flag of any other record says that its
readings have all sealed. No checksum covers a flag, so it only saves work.
"""

from collections.abc import Callable, Iterator

from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.formats.page_log import KIND_BITS, NAMED_BYTES, RECEIPT, SHARE, name_in
from frostline.formats.records import to_signed, to_unsigned
from frostline.mote.store.ranges import Ranges
from frostline.mote.store.readings import serial_in
from frostline.mote.store.registers import RECEIPTS, Registers
from frostline.mote.store.stream import Entry, Stream

_SETTLES = 0x08
_HAS_NAME = 0x10
_HAS_FITS = 0x20
_FROM_ZERO = 0x40
PAIRS_MAX = 24  # in one record
SEALED, FETCHED = 0, 1  # the fates


class Receipt:
    """One receipt record: some readings are in the page `name`, or have met a fate if `name` is empty.

    `pairs` has the start and the end of each range of their serials.
    """

    def __init__(self, name: bytes, fits: int, pairs: list[tuple[int, int]]) -> None:
        self.name = name
        self.fits = fits
        self.pairs = pairs
        self.position = 0
        self.is_open = name != b""  # and it has no flag

    def pack(self, last_named: bytes = b"", last: "Receipt | None" = None) -> bytes:
        name = b"" if self.name == last_named else self.name
        fields = [] if last and last.fits == self.fits else [self.fits]
        marks = _SETTLES * (not self.name) | _HAS_NAME * (name != b"") | _HAS_FITS * len(fields)
        before = last.pairs[-1][1] if last else 0
        for start, end in self.pairs:
            fields, before = fields + [to_unsigned(start - before), end - start], end
        return bytes((RECEIPT | marks | _FROM_ZERO * (not last),)) + name + pack_integers(fields)


def _parse(record: bytes, last_named: bytes, last: Receipt | None) -> Receipt | None:
    """Parse a receipt record. Returns None if it relies on an earlier record that is not known."""
    marks = record[0]
    name = name_in(record) if marks & _HAS_NAME else b"" if marks & _SETTLES else last_named
    if not (name or marks & _SETTLES) or not (last or marks & _FROM_ZERO):
        return None
    fields = list(unpack_integers(record[NAMED_BYTES if marks & _HAS_NAME else 1 :]))
    fits = last.fits if last and not marks & _HAS_FITS else fields.pop(0)
    pairs, before = [], last.pairs[-1][1] if last and not marks & _FROM_ZERO else 0
    for at in range(0, len(fields), 2):
        start = before + to_signed(fields[at])
        before = start + fields[at + 1]
        pairs.append((start, before))
    return Receipt(name, fits, pairs)


def first_receipt(saved: Registers) -> int:
    """The position in the log from which to look for receipts, from its `saved` form, or -1 if there are
    none.
    """
    if saved.may_be_stale(RECEIPTS):
        return 0
    return int.from_bytes(saved.get(RECEIPTS), "big") if saved.get(RECEIPTS) else -1


def receipts_in(pages: Stream, start: int) -> Iterator[Receipt]:
    """Yield the receipts from position `start` on, oldest first, or none if that is -1."""
    last, last_named, block = None, b"", -1
    for one in pages.entries(start - start % BLOCK_BYTES, skips_unread=True) if start >= 0 else ():
        if one.before or one.position // BLOCK_BYTES != block:
            last, last_named, block = None, b"", one.position // BLOCK_BYTES
        kind = one.record[0] & KIND_BITS if one.record and one.is_sure else -1
        if kind == SHARE:
            last_named = name_in(one.record)
        elif kind == RECEIPT and (last := _parse(one.record, last_named, last)):
            last.position, last.is_open = one.position, last.is_open and not one.is_flagged
            if one.position >= start:
                yield last


def proof_for(entries: Iterator[Entry], pages: Stream, saved: Registers) -> Callable[[Entry], bool]:
    """Read the receipts afresh, and return a function that says whether one of these readings is held or
    sealed.
    """
    asked, unproven, start = Ranges(), Ranges(), first_receipt(saved)
    for one in entries if start >= 0 else ():
        asked.put(serial_in(one.record), serial_in(one.record) + 1)
    unproven.edges = list(asked.edges)
    for receipt in receipts_in(pages, start):
        if receipt.name or receipt.fits == SEALED:
            unproven.put_all(receipt.pairs, False)
    return lambda one: asked.has(serial_in(one.record)) and not unproven.has(serial_in(one.record))
