"""A batch: readings closed under a name, never to change. It is one generation of the network code.

Its content is a count, the readings without their MACs, the syndromes of those MACs, a keyed digest of the
name and all that, then zeros up to a multiple of the generation size. A byte that is the same in every
reading, such as the top of its time, is written once. So a symbol is as short as the content allows, and
differs in length between batches.
"""

from collections.abc import Sequence
from functools import lru_cache
from hmac import compare_digest
from itertools import groupby
from operator import add
from typing import NamedTuple

from frostline.errors import Malformed
from frostline.formats.reading import BODY_BYTES, READING_BYTES, TICK_S, true_mac
from frostline.formats.survey import HOUR_S, Survey, mac
from frostline.formats.syndromes import false_places, syndrome_bytes, syndromes_of

NAME_BYTES = 9
AGE_HOURS_MAX = 255  # a byte of the name. It stands for any greater age too
LATEST_READING_S = 30 * 60  # after its round began
_MASK_BYTES = -(-BODY_BYTES // 8)  # a bit for each byte of a reading: set if all readings share it
_HEAD_BYTES = 1 + _MASK_BYTES
_DIGEST_BYTES = 8
_READINGS_MAX = 255  # the count is a byte
_MASKS_KEPT = 16  # the batches of a survey share much the same bytes


class BatchName(NamedTuple):
    """Names a batch for all time: its round, and its number in that round."""

    start_tick: int  # when its round began by the root's own clock, which may be wrong
    nonce: int
    number: int
    max_age_hours: int  # no reading in it was accepted longer than this before the round began

    def pack(self) -> bytes:
        return self.start_tick.to_bytes(3) + self.nonce.to_bytes(4) + bytes((self.number, self.max_age_hours))

    @classmethod
    def unpack(cls, raw: bytes) -> "BatchName":
        if len(raw) != NAME_BYTES:
            raise Malformed(f"a batch's name has {NAME_BYTES} bytes, not {len(raw)}")
        return cls(int.from_bytes(raw[:3]), int.from_bytes(raw[3:7]), raw[7], raw[8])

    def hours(self) -> range:
        """The survey hours whose readings it may hold."""
        start_s = self.start_tick * TICK_S
        last_s = start_s + TICK_S + LATEST_READING_S
        first = 0 if self.max_age_hours == AGE_HOURS_MAX else start_s // HOUR_S - self.max_age_hours
        return range(max(first, 0), last_s // HOUR_S + 1)

    def __str__(self) -> str:
        return f"{self.start_tick}-{self.nonce:08x}-{self.number}-{self.max_age_hours}"


def batch_capacity(generation_size: int, symbol_bytes: int) -> int:
    """How many readings fit in `generation_size` symbols of this size."""
    room = generation_size * symbol_bytes - _HEAD_BYTES - _DIGEST_BYTES
    counts = range(min(room // BODY_BYTES, _READINGS_MAX), 0, -1)
    return next((count for count in counts if count * BODY_BYTES + syndrome_bytes(count) <= room), 0)


def pack_batch(mesh_key: bytes, name: BatchName, readings: Sequence[bytes], generation_size: int) -> bytes:
    if any(len(reading) != READING_BYTES for reading in readings):
        raise ValueError(f"a reading has {READING_BYTES} bytes")
    columns = [bytes(column) for column in zip(*readings, strict=True)][:BODY_BYTES]
    shared = [at for at, column in enumerate(columns) if len(set(column)) == 1]
    own = [column for at, column in enumerate(columns) if at not in shared]
    head = bytes((len(readings),)) + sum(1 << at for at in shared).to_bytes(_MASK_BYTES)
    body = head + bytes(columns[at][0] for at in shared) + b"".join(map(bytes, zip(*own, strict=True)))
    body += syndromes_of([reading[BODY_BYTES:] for reading in readings])
    content = body + _digest(mesh_key, name, body)
    return content + bytes(-len(content) % generation_size)


def unpack_batch(survey: Survey, name: BatchName, content: bytes) -> list[bytes | None]:
    """Its readings, each verified by its source's MAC, with None in the place of a forgery."""
    count = int.from_bytes(content[:1])
    shared = _shared_in(content)
    macs_start = _HEAD_BYTES + len(shared) + count * (BODY_BYTES - len(shared))
    end = macs_start + syndrome_bytes(count)
    digest = content[end : end + _DIGEST_BYTES]
    padding = content[end + _DIGEST_BYTES :]
    if any(padding) or not compare_digest(digest, _digest(survey.mesh_key, name, content[:end])):
        raise Malformed("a batch does not match its digest")
    bodies = _bodies_in(content, count, shared, macs_start)
    macs = [true_mac(survey, body) for body in bodies]
    readings: list[bytes | None] = list(map(add, bodies, macs))
    for place in false_places(macs, content[macs_start:end]):
        readings[place] = None
    return readings


def _bodies_in(content: bytes, count: int, shared: tuple[int, ...], end: int) -> list[bytes]:
    start = _HEAD_BYTES + len(shared)
    shared_start = _HEAD_BYTES
    own_bytes = BODY_BYTES - len(shared)
    columns = []  # each is one stretch of every reading
    for is_shared, size in _stretches(shared):
        if is_shared:
            columns.append([content[shared_start : shared_start + size]] * count)
            shared_start += size
        else:
            columns.append([content[at : at + size] for at in range(start, end, own_bytes)])
            start += size
    return list(map(b"".join, zip(*columns, strict=True)))


def place_of(content: bytes, reading: int) -> range:
    """Where that reading's own bytes lie in a batch's content or, if it has none, the shared ones."""
    shared = len(_shared_in(content))
    start = _HEAD_BYTES + shared + reading * (BODY_BYTES - shared)
    return range(start, start + BODY_BYTES - shared) or range(_HEAD_BYTES, start)


def _shared_in(content: bytes) -> tuple[int, ...]:
    return _set_bits(int.from_bytes(content[1:_HEAD_BYTES]))


@lru_cache(maxsize=_MASKS_KEPT)
def _set_bits(mask: int) -> tuple[int, ...]:
    return tuple(at for at in range(BODY_BYTES) if mask >> at & 1)


@lru_cache(maxsize=_MASKS_KEPT)
def _stretches(shared: tuple[int, ...]) -> list[tuple[bool, int]]:
    return [(key, len(list(same))) for key, same in groupby(range(BODY_BYTES), shared.__contains__)]


def _digest(mesh_key: bytes, name: BatchName, body: bytes) -> bytes:
    return mac(mesh_key, b"batch", name.pack() + body, _DIGEST_BYTES)
