"""The layout of a *batch*: a group of readings that are coded together, as one generation of the network
code.

A batch has a name, and never changes. It is cut into `generation_size` equal *symbols*, and motes store
weighted sums of those.

Its content is a count, the readings without their signatures (MACs), a short check of those MACs (syndromes),
a keyed digest of the name and all that, and then zeros up to a multiple of the generation size. A byte that
is the same in every reading, such as the top of its time, is written once. So a symbol is as short as the
content allows, and differs in length between batches.

A *trimmed* batch also leaves out the zeros at the end of each payload. docs/formats.md has the bytes.
"""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple

from frostline.formats.limits import HOUR_S, PAYLOAD_BYTES, mac
from frostline.formats.malformed import Malformed
from frostline.formats.named import named
from frostline.formats.reading import BODY_BYTES, READING_BYTES, TICK_S
from frostline.formats.syndromes import syndrome_bytes, syndromes_of

NAME_BYTES = 9
AGE_HOURS_MAX = 255  # a byte of the name. It stands for any greater age too
LATEST_READING_S = 30 * 60  # after its round began
_MASK_BYTES = -(-BODY_BYTES // 8)  # a bit for each byte of a reading: set if all readings share it
_HEAD_BYTES = 1 + _MASK_BYTES
_TRIMMED = 4  # the least second byte of a trimmed batch. There, a plain one has the top two bits of its mask
_SHORTEST = BODY_BYTES - PAYLOAD_BYTES  # of a trimmed reading
DIGEST_BYTES = 8
_READINGS_MAX = 255  # the count is a byte
_MASKS_KEPT = 16  # the batches of a survey share much the same bytes


@named("start_tick nonce number max_age_hours")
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
    """How many readings fit in a batch of `generation_size` symbols of this size."""
    room = generation_size * symbol_bytes - _HEAD_BYTES - DIGEST_BYTES
    counts = range(min(room // BODY_BYTES, _READINGS_MAX), 0, -1)
    return next((count for count in counts if count * BODY_BYTES + syndrome_bytes(count) <= room), 0)


def trimmed_capacity(generation_size: int, symbol_bytes: int, record_bytes: int) -> int:
    """How many readings a batch holds, if their payloads' mean length without trailing zeros is given."""
    room = generation_size * symbol_bytes - _HEAD_BYTES - 1 - syndrome_bytes(_READINGS_MAX) - DIGEST_BYTES
    count = min(room // (1 + _SHORTEST + record_bytes), _READINGS_MAX)
    return max(count, batch_capacity(generation_size, symbol_bytes))


def trimmed_bytes(readings: int, record_bytes: int) -> int:
    """The most bytes that a batch of so many `readings` takes, if their payloads average `record_bytes`.

    Trailing zeros of a payload are not counted.
    """
    each_bytes = 1 + _SHORTEST + record_bytes
    return _HEAD_BYTES + 1 + readings * each_bytes + syndrome_bytes(readings) + DIGEST_BYTES


def fill_batches(bodies: Iterable[bytes], generation_size: int, symbol_bytes: int) -> list[int]:
    """Divide readings among batches in order, and return how many go in each.

    `bodies` are the readings without their MACs, and perhaps without their trailing zeros.
    """
    room = generation_size * symbol_bytes - _HEAD_BYTES - 1 - DIGEST_BYTES
    least, counts = batch_capacity(generation_size, symbol_bytes), [0]
    first = differences = longest = total = 0
    for body in bodies:
        head, length = int.from_bytes(body[:_SHORTEST]), max(len(body.rstrip(b"\0")), _SHORTEST)
        count, differences = counts[-1] + 1, differences | head ^ first
        longest, total = max(longest, length), total + length
        shared = differences.to_bytes(_SHORTEST).count(b"\0")
        size = min(count * longest, total + count) - (count - 1) * shared + syndrome_bytes(count)
        if count > least and (size > room or count > _READINGS_MAX):
            counts.append(0)
        counts[-1] += 1
        if counts[-1] == 1:
            first, differences, longest, total = head, 0, length, length
    return counts if counts[0] else []


def pack_batch(mesh_key: bytes, name: BatchName, readings: Sequence[bytes], generation_size: int) -> bytes:
    """The content of a batch of these readings.

    The batch is trimmed only if that makes it shorter, so `batch_capacity` holds either way.
    """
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
    content = body + digest_of(mesh_key, name, body)
    return content + bytes(-len(content) % generation_size)


def _share_columns(bodies: list[bytes]) -> tuple[int, bytes]:
    """Compress readings by writing only once each byte that is the same in all of them.

    Return a bit mask of those bytes' offsets, and the data: the common bytes, and then each reading's own.
    """
    longest = max(bodies, key=len, default=b"")
    differences = 0
    for body in bodies:
        differences |= int.from_bytes(body, "little") ^ int.from_bytes(longest[: len(body)], "little")
    shared = tuple([at for at, bits in enumerate(differences.to_bytes(len(longest), "little")) if not bits])
    own = [(start, end) for is_shared, start, end in _stretches(shared) if not is_shared]
    rest = b"".join([body[start:end] for body in bodies for start, end in own])
    return sum([1 << at for at in shared]), bytes([longest[at] for at in shared]) + rest


def _trimmed(bodies: list[bytes]) -> bytes:
    lengths = bytes(map(len, bodies))
    longest, are_unequal = max(lengths), min(lengths) < max(lengths)
    mask, rest = _share_columns(bodies)
    head = bytes((_TRIMMED + 2 * (longest - _SHORTEST) + are_unequal,)) + lengths * are_unequal
    return head + (mask.to_bytes(-(-longest // 8)) if len(bodies) > 1 else b"") + rest


class Layout:
    """The offsets and lengths of the parts of a packed batch, as its header gives them. Nothing
    is verified.
    """

    def __init__(self, content: bytes) -> None:
        count, form = int.from_bytes(content[:1]), int.from_bytes(content[1:2]) - _TRIMMED
        longest = BODY_BYTES if form < 0 else min(_SHORTEST + form // 2, BODY_BYTES)
        lengths, start = bytes((longest,)) * count, 1 if form < 0 else 2
        if form >= 0 and form % 2:
            lengths = bytes([min(length, longest) for length in content[start : start + count]])
            start += count
        if form >= 0 and count == 1:
            shared = tuple(range(longest))
        else:
            mask = content[start : (start := start + -(-longest // 8))]
            shared = _set_bits(int.from_bytes(mask) % (1 << longest))
        self._content = content
        self._shared = shared
        self.lengths = lengths  # of each reading as it is written, without its MAC
        self.shared_start = start
        self.starts = starts = [start + len(shared)]  # of each reading's own bytes, and then of the syndromes
        for length in lengths:
            starts.append(starts[-1] + length - bisect_left(shared, length))

    def own_bytes(self, body: bytes) -> bytes:
        """The bytes that the batch stores for one reading: `body` without those that all readings have in
        common.
        """
        return b"".join(
            [body[start:end] for is_shared, start, end in _stretches(self._shared) if not is_shared]
        )

    def bodies(self) -> list[bytes]:
        content, lengths, shared_at, own_at = self._content, self.lengths, self.shared_start, 0
        columns = []  # each is one stretch of every reading, which runs on past a trimmed one's end
        for is_shared, start, end in _stretches(self._shared):
            size = end - start
            if is_shared:
                columns.append([content[shared_at : shared_at + size]] * len(lengths))
                shared_at += size
            else:
                columns.append([content[at + own_at : at + own_at + size] for at in self.starts[:-1]])
                own_at += size
        bodies = list(map(b"".join, zip(*columns)))
        if min(lengths, default=BODY_BYTES) == BODY_BYTES:
            return bodies
        return [(body[:length] + bytes(BODY_BYTES))[:BODY_BYTES] for body, length in zip(bodies, lengths)]


def bodies_of(content: bytes) -> list[bytes]:
    """The batch's readings without their MACs. Nothing is verified."""
    return Layout(content).bodies()


@lru_cache(maxsize=_MASKS_KEPT)
def _set_bits(mask: int) -> tuple[int, ...]:
    return tuple(at for at in range(BODY_BYTES) if mask >> at & 1)


@lru_cache(maxsize=_MASKS_KEPT)
def _stretches(shared: tuple[int, ...]) -> list[tuple[bool, int, int]]:
    """Cut a reading's bytes into spans that are common to the batch or not: (is shared, start,
    end) for each.
    """
    edges = sorted(set(shared) ^ {at + 1 for at in shared} | {0, BODY_BYTES})
    return [(start in shared, start, end) for start, end in zip(edges, edges[1:])]


def digest_of(mesh_key: bytes, name: BatchName, body: bytes) -> bytes:
    return mac(mesh_key, b"batch", name.pack() + body, DIGEST_BYTES)
