"""The bytes by which a round seals pages that earlier rounds stored but could not seal
(journal/late-seal.md).

- A *list* names up to 256 such pages, the newest first. Each name is its time in ticks, as the step down from
  the one before, and then its four random bytes.
- *Counts* give a number for each page of a list, in runs of equal numbers. A run is twice the number, plus 1
  if the length of the run follows. Zeros at the end are left out.
- A *claim* is a source's request for a list: a byte of priority and a page's name. The highest claim of a
  round is served.
"""

from collections.abc import Callable
from typing import Final

from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, split_integers, unpack_integers
from frostline.formats.page_log import PAGE_NAME_BYTES, tick_in

LISTED_MAX: Final = 256
CLAIM_BYTES: Final = 1 + PAGE_NAME_BYTES
COUNT_MAX: Final = 1 << 16  # as many as a wave has places, so a count that is cut to this still bars a seal
_TICK_BYTES: Final = 3
_RANDOM_BYTES: Final = PAGE_NAME_BYTES - _TICK_BYTES
_TICKS: Final = 1 << 8 * _TICK_BYTES


def pack_list(names: list[bytes]) -> bytes:
    """Pack the names of a list's pages, which must be in descending order."""
    parts, tick = [], _TICKS - 1
    for name in names:
        parts.append(pack_integers([tick - tick_in(name)]) + name[_TICK_BYTES:])
        tick = tick_in(name)
    return b"".join(parts)


def parse_list(raw: bytes) -> list[bytes]:
    names: list[bytes] = []
    tick = _TICKS - 1
    while raw:
        steps, raw = split_integers(raw, 1)
        tick -= steps[0]
        if tick < 0 or len(raw) < _RANDOM_BYTES or len(names) == LISTED_MAX:
            raise Malformed("no list has these bytes")
        names.append(tick.to_bytes(_TICK_BYTES, "big") + raw[:_RANDOM_BYTES])
        raw = raw[_RANDOM_BYTES:]
    return names


def pack_counts(counts: list[int]) -> bytes:
    fields: list[int] = []
    start = 0
    for end in range(1, len(counts) + 1):
        if end == len(counts) or counts[end] != counts[start]:
            count = min(counts[start], COUNT_MAX)
            if count or end < len(counts):
                fields += [2 * count + 1, end - start] if end - start > 1 else [2 * count]
            start = end
    return pack_integers(fields)


def parse_counts(raw: bytes) -> list[int]:
    """Unpack the counts, and pad them with zeros to the length of the longest list."""
    counts: list[int] = []
    fields, at = unpack_integers(raw), 0
    while at < len(fields):
        has_length = fields[at] & 1
        length = fields[at + 1] if has_length and at + 1 < len(fields) else 1 - has_length
        if not 0 < length <= LISTED_MAX - len(counts):
            raise Malformed("no list has these counts")
        counts += [fields[at] >> 1] * length
        at += 1 + has_length
    return counts + [0] * (LISTED_MAX - len(counts))


def _merged(first: bytes, second: bytes, merge: Callable[[int, int], int]) -> bytes:
    if not (first and second):
        return first or second
    return pack_counts([merge(one, other) for one, other in zip(parse_counts(first), parse_counts(second))])


def sum_of_counts(first: bytes, second: bytes) -> bytes:
    return _merged(first, second, lambda one, other: one + other)


def highest_counts(first: bytes, second: bytes) -> bytes:
    return _merged(first, second, lambda one, other: max(one, other))
