"""The records of a mote's pages stream, and the *items* in which the drone gets any stream's entries.

A record's first byte has its kind and its marks. The same bytes are on flash, on the air and in a file.

    share      the page's name, and a share of some of its batches (share.py). Its flag says that they sealed
    outcome    the page's name, and the bitmap of its batches that sealed, where a flag cannot say that
    visit      the latest true time of the drone's visit. The first boot after a deployment writes time 0

An item is a byte of marks, a length, and the record.
"""

from collections.abc import Iterator

from frostline.formats.limits import PAYLOAD_BYTES
from frostline.formats.malformed import Malformed

SHARE, OUTCOME, VISIT = range(3)
KIND_BITS = 0x03
OPENS_SHARE = (
    0x10  # a mote's share of a page is the records from the one that opens it to the one that closes
)
CLOSES_SHARE = 0x20
CANNOT_SEAL = 0x40  # the page's round only stored
AFTER_BOOT = 0x80  # it is the first record of its boot
PAGE_NAME_BYTES = 7
NAMED_BYTES = 1 + PAGE_NAME_BYTES
_TIME_BYTES = 4
_OUTCOME_BYTES = 16

# The streams that the drone may read.
PAGES = 0
READINGS = 1

_READING_HEAD_BYTES = 10  # before its payload (reading.py)
_PAYLOAD_START = _READING_HEAD_BYTES + 4  # once the MAC has been moved before it
CUT_READING_BYTES_MAX = _PAYLOAD_START + PAYLOAD_BYTES

# The marks of an item. The lowest bits say what stands before its entry, as in mote/store/stream.py.
BEFORE_BITS = 0x03
FLAGGED = 0x04
UNSURE = 0x08  # its bytes may be of use, but it vouches for nothing


def share_record(name: bytes, share: bytes, marks: int) -> bytes:
    return bytes((SHARE | marks,)) + name + share


def outcome_record(name: bytes, sealed: int) -> bytes:
    return bytes((OUTCOME,)) + name + sealed.to_bytes(_OUTCOME_BYTES, "little").rstrip(b"\0")


def visit_record(latest_s: int) -> bytes:
    return bytes((VISIT,)) + latest_s.to_bytes(_TIME_BYTES, "big")


def name_in(record: bytes) -> bytes:
    return record[1:NAMED_BYTES]


def sealed_in(outcome: bytes) -> int:
    return int.from_bytes(outcome[NAMED_BYTES:], "little")


def time_in(visit: bytes) -> int:
    return int.from_bytes(visit[1:], "big")


def cut_reading(raw: bytes) -> bytes:
    """Its head and its MAC, and then its payload without trailing zeros."""
    payload_end = _READING_HEAD_BYTES + PAYLOAD_BYTES
    return raw[:_READING_HEAD_BYTES] + raw[payload_end:] + raw[_READING_HEAD_BYTES:payload_end].rstrip(b"\0")


def whole_reading(cut: bytes) -> bytes:
    payload = (cut[_PAYLOAD_START:] + bytes(PAYLOAD_BYTES))[:PAYLOAD_BYTES]
    return cut[:_READING_HEAD_BYTES] + payload + cut[_READING_HEAD_BYTES:_PAYLOAD_START]


def pack_item(record: bytes, marks: int) -> bytes:
    """An item with no record ends a stream."""
    return bytes((marks, len(record))) + record


def parse_items(raw: bytes) -> Iterator[tuple[bytes, int]]:
    """What `pack_item` was given."""
    at = 0
    while at < len(raw):
        if at + 2 > len(raw) or at + 2 + raw[at + 1] > len(raw):
            raise Malformed("an item is cut short")
        end = at + 2 + raw[at + 1]
        yield raw[at + 2 : end], raw[at]
        at = end
