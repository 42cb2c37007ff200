"""The records of a mote's pages and copies, and the *items* in which the drone gets any stream's entries.

A record's first byte has its kind and its marks. The same bytes are on flash, on the air and in a file.

    share      the page's name, and a share of some of its batches (share.py). Its flag says that they sealed
    outcome    the page's name, and the bitmap of its batches that sealed, where a flag cannot say that
    copy       the page's name, another mote's id, and that mote's share. It is no vote
    visit      the latest true time of the drone's visit. The first boot after a deployment writes time 0
    late vote  the name of a round with a list, the name of the first listed page in the stream, and a CRC-32
               of the names in all sure share records from that page's first on. So any later loss shows

An *open* page is one that could not seal in its own round. When a list seals it, the flags of its share are
set (journal/late-seal.md). Two more kinds of record serve only the mote, and the drone gets neither:

    bound      the number with which a leader lists the open pages that follow it in its block
    receipt    which of the mote's own readings a held page has (mote/store/receipts.py)

An item is a byte of marks, a length, and the record. The drone may ask for less than the records:

    heads      a share has the length of its sums in place of those, and a reading only its MAC and some time
    outline    each *section* of shares and outcomes is its position, its length and a digest of its heads
    rows       a share's row, and a byte for any other record
    sums       a check byte of a share's head, and its sums. They are for a drone that has the head

Most motes have the same sections, so the drone seldom needs their heads, and rows only while it lacks rank.
"""

from collections.abc import Iterator

from frostline.coding.primitives import blake2s, crc32
from frostline.formats.limits import PAYLOAD_BYTES
from frostline.formats.malformed import Malformed
from frostline.formats.share import parse_share, row_place

SHARE, OUTCOME, VISIT, SECTION = range(4)  # the last is only in an outline
COPY, LATE_VOTE, RECEIPT, BOUND = range(4, 8)
FATES_MARK = BOUND | 0x08  # the first byte of a daemon's private record (device/flash_fates.py)
DATE_MARK = BOUND | 0x10  # that of the date of some receipts (mote/store/receipt_dates.py)
KIND_BITS = 0x07
AWAITS_LATE_VOTE = 0x08  # the page's round had a list, so the share is only a part of the mote's vote
OPENS_SHARE = (
    0x10  # a mote's share of a page is the records from the one that opens it to the one that closes
)
CLOSES_SHARE = 0x20
CANNOT_SEAL = 0x40  # in its own round, which only stored it. A list may seal it later
AFTER_BOOT = 0x80  # it is the first record of its boot
PAGE_NAME_BYTES = 7
NAMED_BYTES = 1 + PAGE_NAME_BYTES
COPY_HEAD_BYTES = NAMED_BYTES + 3
_TIME_BYTES = 4
_OUTCOME_BYTES = 16

# The streams that the drone may read.
PAGES = 0
READINGS = 1
COPIES = 2

WHOLE, HEADS, OUTLINE, ROWS, SUMS = range(5)
ENTRIES_MAX = 512  # that one reply stands for, so that a bitmap of them fits a request
SECTION_ENTRIES_MAX = 64
_SECTION_PAGES = 32  # on average. Names decide where one ends, so a page that a mote lacks changes no other
_POSITION_BYTES = 5
_DIGEST_BYTES = 8
_SECTION_BYTES = 2 + _POSITION_BYTES + _DIGEST_BYTES
_SHORT_ID_BYTES = 6
_CRC_BYTES = 4
LATE_VOTE_BYTES = NAMED_BYTES + PAGE_NAME_BYTES + _CRC_BYTES

_READING_HEAD_BYTES = 10  # before its payload (reading.py)
_PAYLOAD_START = _READING_HEAD_BYTES + 4  # once the MAC has been moved before it
CUT_READING_BYTES_MAX = _PAYLOAD_START + PAYLOAD_BYTES

# The marks of an item. The lowest bits say what stands before its entry, as in mote/store/stream.py.
BEFORE_BITS = 0x03
FLAGGED = 0x04
UNSURE = 0x08  # its bytes may be of use, but it vouches for nothing


def share_record(name: bytes, share: bytes, marks: int) -> bytes:
    return bytes((SHARE | marks,)) + name + share


def copy_record(mote: int, record: bytes) -> bytes:
    """The record in which a copy of that mote's share is stored."""
    marks = record[0] & (OPENS_SHARE | CLOSES_SHARE)
    owner = mote.to_bytes(COPY_HEAD_BYTES - NAMED_BYTES, "big")
    return bytes((COPY | marks,)) + name_in(record) + owner + record[NAMED_BYTES:]


def is_copy(record: bytes) -> bool:
    return len(record) > COPY_HEAD_BYTES and record[0] & KIND_BITS == COPY


def parse_copy(copy: bytes) -> tuple[int, bytes]:
    """Split a copy's record into the mote whose share it is, and the share's own record."""
    marks = copy[0] & (OPENS_SHARE | CLOSES_SHARE)
    mote = int.from_bytes(copy[NAMED_BYTES:COPY_HEAD_BYTES], "big")
    return mote, share_record(name_in(copy), copy[COPY_HEAD_BYTES:], marks)


def outcome_record(name: bytes, sealed: int) -> bytes:
    return bytes((OUTCOME,)) + name + sealed.to_bytes(_OUTCOME_BYTES, "little").rstrip(b"\0")


def visit_record(latest_s: int) -> bytes:
    return bytes((VISIT,)) + latest_s.to_bytes(_TIME_BYTES, "big")


def late_vote_record(name: bytes, first: bytes, digest: int) -> bytes:
    return bytes((LATE_VOTE,)) + name + first + digest.to_bytes(_CRC_BYTES, "big")


def covered_by(late_vote: bytes) -> tuple[bytes, int]:
    """Read from a late vote's record the first page that it covers, and the digest of the pages' names."""
    return late_vote[NAMED_BYTES:-_CRC_BYTES], int.from_bytes(late_vote[-_CRC_BYTES:], "big")


def name_in(record: bytes) -> bytes:
    return record[1:NAMED_BYTES]


def sealed_in(outcome: bytes) -> int:
    return int.from_bytes(outcome[NAMED_BYTES:], "little")


def time_in(visit: bytes) -> int:
    return int.from_bytes(visit[1:], "big")


def tick_in(name: bytes) -> int:
    """The tick at which the round of the page with this `name` began, by its leader's clock."""
    return int.from_bytes(name[:3], "big")


def head_of(record: bytes) -> bytes:
    """A record of the pages stream without a share's sums, for which their length stands."""
    if not record or record[0] & KIND_BITS != SHARE:
        return record
    try:
        size = len(parse_share(record[NAMED_BYTES:]).data)
    except Malformed:
        return record[:NAMED_BYTES] + b"\0"
    return record[:NAMED_BYTES] + bytes((size,)) + record[NAMED_BYTES:-size]


def blank_share(head: bytes) -> bytes:
    """Rebuild a share from its `head` alone, with zeros in place of its sums."""
    return head[NAMED_BYTES + 1 :] + bytes(sum(head[NAMED_BYTES : NAMED_BYTES + 1]))


def sums_in(record: bytes) -> bytes:
    head = head_of(record)
    size = sum(head[NAMED_BYTES : NAMED_BYTES + 1]) if head != record else 0
    return record and bytes((crc32(head) & 0xFF,)) + record[len(record) - size :]


def with_sums(head: bytes, sums: bytes) -> bytes:
    """Rebuild a share's record from its `head` and its `sums`. Check the result with `sums_in`."""
    return head[:NAMED_BYTES] + head[NAMED_BYTES + 1 :] + sums[1:]


def row_in(record: bytes) -> bytes:
    if not record or record[0] & KIND_BITS != SHARE:
        return record[:1]
    start, end = row_place(record[NAMED_BYTES:])
    return record[NAMED_BYTES + start : NAMED_BYTES + end] or record[:1]


def with_row(head: bytes, row: bytes) -> bytes:
    """A share's `head` with its row replaced by `row`.

    With an empty row, the head is the same on all motes that stored the page.
    """
    if head[0] & KIND_BITS != SHARE or len(head) <= NAMED_BYTES + 1:
        return head
    start, end = row_place(head[NAMED_BYTES + 1 :])
    return head[: NAMED_BYTES + 1 + start] + row + head[NAMED_BYTES + 1 + end :]


def short_id_in(cut: bytes) -> bytes:
    """The few bytes of a reading in short form that tell it from its source's other readings."""
    return cut[_PAYLOAD_START - _SHORT_ID_BYTES : _PAYLOAD_START]


class Section:
    """A run of consecutive log entries, summed up by their count and a digest. It has its first entry's
    marks.
    """

    def __init__(self, position: int, marks: int) -> None:
        self.position = position
        self.marks = marks
        self.entries = 0
        self.is_full = False
        self._digest = blake2s(b"", person=b"section")

    def add(self, head: bytes, marks: int) -> None:
        self._digest.update(pack_item(with_row(head, b""), marks & UNSURE))
        self.entries += 1
        ends_page = head[0] & CLOSES_SHARE and sum(head[NAMED_BYTES - 1 : NAMED_BYTES]) % _SECTION_PAGES == 0
        self.is_full = bool(ends_page) or self.entries == SECTION_ENTRIES_MAX

    def digest(self) -> bytes:
        return self._digest.digest()[:_DIGEST_BYTES]

    def record(self) -> bytes:
        return bytes((SECTION, self.entries)) + self.position.to_bytes(_POSITION_BYTES, "big") + self.digest()


def parse_section(record: bytes) -> tuple[int, int, bytes]:
    """A section's position, its number of entries and its digest."""
    if len(record) != _SECTION_BYTES or not 0 < record[1] <= SECTION_ENTRIES_MAX:
        raise Malformed("a section has the wrong size")
    return int.from_bytes(record[2 : 2 + _POSITION_BYTES], "big"), record[1], record[-_DIGEST_BYTES:]


def cut_reading(raw: bytes) -> bytes:
    """A reading in its short form: its head and its MAC, and then its payload without trailing zeros."""
    payload_end = _READING_HEAD_BYTES + PAYLOAD_BYTES
    return raw[:_READING_HEAD_BYTES] + raw[payload_end:] + raw[_READING_HEAD_BYTES:payload_end].rstrip(b"\0")


def whole_reading(cut: bytes) -> bytes:
    """Undo `cut_reading`. The result has a reading's size, whatever `cut` is."""
    cut = (cut + bytes(CUT_READING_BYTES_MAX))[:CUT_READING_BYTES_MAX]
    return cut[:_READING_HEAD_BYTES] + cut[_PAYLOAD_START:] + cut[_READING_HEAD_BYTES:_PAYLOAD_START]


def pack_item(record: bytes, marks: int) -> bytes:
    """Pack a log record and its marks as an item for the drone. An item with no record ends a stream."""
    return bytes((marks, len(record))) + record


def parse_items(raw: bytes) -> Iterator[tuple[bytes, int]]:
    """Yield the record and the marks of each item in `raw`. Raises `Malformed` if an item is cut short."""
    at, size = 0, len(raw)
    while at < size:
        start = at + 2
        if start > size or (end := start + raw[at + 1]) > size:
            raise Malformed("an item is cut short")
        yield raw[start:end], raw[at]
        at = end
