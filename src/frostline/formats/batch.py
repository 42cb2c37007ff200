"""A batch: readings closed under a name, never to change. It is one generation of the network code.

Its content is a count, the readings without their MACs, the syndromes of those MACs, a keyed digest of the
name and all that, then zeros up to a multiple of the generation size. A byte that is the same in every
reading, such as the top of its time, is written once. So a symbol is as short as the content allows, and
differs in length between batches.

A *trimmed* batch also leaves out the zeros at the end of each payload. docs/formats.md has the bytes.
"""

from bisect import bisect_left
from collections.abc import Sequence
from functools import lru_cache
from hmac import compare_digest
from itertools import accumulate, groupby, pairwise
from operator import add
from typing import NamedTuple

from frostline.errors import Malformed
from frostline.formats.reading import BODY_BYTES, READING_BYTES, TICK_S, true_mac
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES, Survey, mac
from frostline.formats.syndromes import false_places, syndrome_bytes, syndromes_of

NAME_BYTES = 9
AGE_HOURS_MAX = 255  # a byte of the name. It stands for any greater age too
LATEST_READING_S = 30 * 60  # after its round began
_MASK_BYTES = -(-BODY_BYTES // 8)  # a bit for each byte of a reading: set if all readings share it
_HEAD_BYTES = 1 + _MASK_BYTES
_TRIMMED = 4  # the least second byte of a trimmed batch. There, a plain one has the top two bits of its mask
_SHORTEST = BODY_BYTES - PAYLOAD_BYTES  # of a trimmed reading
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


def trimmed_bytes(readings: int, record_bytes: int) -> int:
    """The most content of a batch whose payloads have that mean length without their trailing zeros."""
    each_bytes = 1 + _SHORTEST + record_bytes
    return _HEAD_BYTES + 1 + readings * each_bytes + syndrome_bytes(readings) + _DIGEST_BYTES


def pack_batch(mesh_key: bytes, name: BatchName, readings: Sequence[bytes], generation_size: int) -> bytes:
    """It is trimmed only if that makes it shorter, so `batch_capacity` holds either way."""
    if any(len(reading) != READING_BYTES for reading in readings):
        raise ValueError(f"a reading has {READING_BYTES} bytes")
    bodies = [reading[:BODY_BYTES] for reading in readings]
    mask, rest = _share_columns(bodies)
    forms = [mask.to_bytes(_MASK_BYTES) + rest]
    if bodies:
        cut = [body[:_SHORTEST] + body[_SHORTEST:].rstrip(b"\0") for body in bodies]
        longest = max(map(len, cut))
        forms += [_trimmed([body[:longest] for body in bodies]), _trimmed(cut)]
    body = bytes((len(readings),)) + min(forms, key=len)
    body += syndromes_of([reading[BODY_BYTES:] for reading in readings])
    content = body + _digest(mesh_key, name, body)
    return content + bytes(-len(content) % generation_size)


def _share_columns(bodies: list[bytes]) -> tuple[int, bytes]:
    """The mask of the places at which all that are so long agree. Then those bytes, and each one's own."""
    longest = max(map(len, bodies), default=0)
    columns = [[body[at] for body in bodies if at < len(body)] for at in range(longest)]
    shared = [at for at, column in enumerate(columns) if min(column) == max(column)]
    own = [at for at, column in enumerate(columns) if min(column) < max(column)]
    rest = bytes([body[at] for body in bodies for at in own if at < len(body)])
    return sum(1 << at for at in shared), bytes([columns[at][0] for at in shared]) + rest


def _trimmed(bodies: list[bytes]) -> bytes:
    lengths = bytes(map(len, bodies))
    longest, are_unequal = max(lengths), min(lengths) < max(lengths)
    mask, rest = _share_columns(bodies)
    head = bytes((_TRIMMED + 2 * (longest - _SHORTEST) + are_unequal,)) + lengths * are_unequal
    return head + (mask.to_bytes(-(-longest // 8)) if len(bodies) > 1 else b"") + rest


class _Layout(NamedTuple):
    """Where a content's parts lie, by its own word."""

    lengths: bytes  # of each reading as it is written, without its MAC
    shared: tuple[int, ...]
    shared_start: int
    starts: Sequence[int]  # of each reading's own bytes, and then of the syndromes


def _layout_of(content: bytes) -> _Layout:
    count, form = int.from_bytes(content[:1]), int.from_bytes(content[1:2]) - _TRIMMED
    longest = BODY_BYTES if form < 0 else min(_SHORTEST + form // 2, BODY_BYTES)
    lengths, start = bytes((longest,)) * count, 1 if form < 0 else 2
    if form >= 0 and form % 2:
        lengths, start = (
            bytes(min(length, longest) for length in content[start : start + count]),
            start + count,
        )
    if form >= 0 and count == 1:
        shared = tuple(range(longest))
    else:
        mask = content[start : (start := start + -(-longest // 8))]
        shared = _set_bits(int.from_bytes(mask) % (1 << longest))
    sizes = {length: length - bisect_left(shared, length) for length in sorted(set(lengths))}
    return _Layout(
        lengths, shared, start, list(accumulate(map(sizes.__getitem__, lengths), initial=start + len(shared)))
    )


def unpack_batch(survey: Survey, name: BatchName, content: bytes) -> list[bytes | None]:
    """Its readings, each verified by its source's MAC, with None in the place of a forgery."""
    layout = _layout_of(content)
    macs_start = layout.starts[-1]
    end = macs_start + syndrome_bytes(len(layout.lengths))
    digest = content[end : end + _DIGEST_BYTES]
    padding = content[end + _DIGEST_BYTES :]
    if any(padding) or not compare_digest(digest, _digest(survey.mesh_key, name, content[:end])):
        raise Malformed("a batch does not match its digest")
    bodies = _bodies_in(content, layout)
    macs = [true_mac(survey, body) for body in bodies]
    readings: list[bytes | None] = list(map(add, bodies, macs))
    for place in false_places(macs, content[macs_start:end]):
        readings[place] = None
    return readings


def bodies_of(content: bytes) -> list[bytes]:
    """Its readings without their MACs, by its own word."""
    return _bodies_in(content, _layout_of(content))


def _bodies_in(content: bytes, layout: _Layout) -> list[bytes]:
    lengths, shared, shared_start, starts = layout
    own_start = 0
    columns = []  # each is one stretch of every reading, which runs on into others past a trimmed one's end
    for is_shared, size in _stretches(shared):
        if is_shared:
            columns.append([content[shared_start : shared_start + size]] * len(lengths))
            shared_start += size
        else:
            columns.append([content[at + own_start : at + own_start + size] for at in starts[:-1]])
            own_start += size
    bodies = list(map(b"".join, zip(*columns, strict=True)))
    if min(lengths, default=BODY_BYTES) == BODY_BYTES:
        return bodies
    return [body[:length].ljust(BODY_BYTES, b"\0") for body, length in zip(bodies, lengths, strict=True)]


def places_in(content: bytes) -> list[range]:
    """Where each reading's own bytes lie in a batch's content or, if it has none, the shared ones."""
    _, _, shared_start, starts = _layout_of(content)
    return [range(start, end) or range(shared_start, starts[0]) for start, end in pairwise(starts)]


@lru_cache(maxsize=_MASKS_KEPT)
def _set_bits(mask: int) -> tuple[int, ...]:
    return tuple(at for at in range(BODY_BYTES) if mask >> at & 1)


@lru_cache(maxsize=_MASKS_KEPT)
def _stretches(shared: tuple[int, ...]) -> list[tuple[bool, int]]:
    return [(key, len(list(same))) for key, same in groupby(range(BODY_BYTES), shared.__contains__)]


def _digest(mesh_key: bytes, name: BatchName, body: bytes) -> bytes:
    return mac(mesh_key, b"batch", name.pack() + body, _DIGEST_BYTES)
