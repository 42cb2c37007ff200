"""The bytes by which a source asks the drone whether the archive has the unsealed readings that it has
erased.

- A *span* is a run of consecutive serial numbers (numbers.py): the first in five bytes, and their count in
  two.
- A *listing* is the source's question. It has the position at which the next listing starts, or 0 after the
  last, and then some spans, each after the name of the page that has those readings.
- A daemon also knows of erased readings whose pages the mote has forgotten. Its listings start from
  `OF_HOST`. Their spans are of numbers, each after the earliest and latest of those readings' times.
- A *notice* is the drone's answer, and has spans alone.
"""

from typing import Final

from frostline.formats.malformed import Malformed
from frostline.formats.page_log import PAGE_NAME_BYTES
from frostline.formats.reading import TICK_S, tick_of
from frostline.formats.visit import POSITION_BYTES, in_pieces

_SERIAL_BYTES: Final = 5
_SPAN_BYTES: Final = _SERIAL_BYTES + 2
SPAN_READINGS_MAX: Final = 0xFFFF
NOTICE_BYTES_MAX: Final = 12 * _SPAN_BYTES  # which fit a request
OF_HOST: Final = 1 << 8 * POSITION_BYTES - 1  # beyond any position in a log
UNREAD: Final = 2 * OF_HOST - 1  # in place of the next listing's start, if the mote's flash has failed


def pack_times(earliest_s: float, latest_s: float) -> bytes:
    """Two stamps of readings, in as many bytes as a page's name."""
    return b"\xff" + tick_of(earliest_s).to_bytes(3, "big") + tick_of(latest_s).to_bytes(3, "big")


def parse_times(raw: bytes) -> tuple[int, int]:
    return int.from_bytes(raw[1:4], "big") * TICK_S, int.from_bytes(raw[4:], "big") * TICK_S


def pack_span(start: int, end: int) -> bytes:
    return start.to_bytes(_SERIAL_BYTES, "big") + (end - start).to_bytes(2, "big")


def parse_spans(raw: bytes) -> list[tuple[int, int]]:
    if len(raw) % _SPAN_BYTES:
        raise Malformed("a span is cut short")
    numbers = [divmod(int.from_bytes(one, "big"), 1 << 16) for one in in_pieces(raw, _SPAN_BYTES)]
    return [(start, start + count) for start, count in numbers if count]


def pack_listing(following: int, spans: list[tuple[bytes, int, int]]) -> bytes:
    items = [name + pack_span(start, end) for name, start, end in spans]
    return following.to_bytes(POSITION_BYTES, "big") + b"".join(items)


def parse_listing(raw: bytes) -> tuple[int, list[tuple[bytes, int, int]]]:
    items = in_pieces(raw[POSITION_BYTES:], PAGE_NAME_BYTES + _SPAN_BYTES)
    spans = [(one[:PAGE_NAME_BYTES], span) for one in items for span in parse_spans(one[PAGE_NAME_BYTES:])]
    return int.from_bytes(raw[:POSITION_BYTES], "big"), [(name, span[0], span[1]) for name, span in spans]
