"""Batches and answer files made by hand, so that the decoder is tried without a mesh.

A symbol is one slice here, so any shares of so many different rows as a batch has symbols decode it.
"""

import random
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import count, groupby
from math import inf
from typing import NamedTuple

from frostline.coding.share_system import Encoder
from frostline.coding.shares import Coding, weights_of
from frostline.formats import page_log
from frostline.formats.answer import NONCE_BYTES, Answer, BatchState, FlightId, SourceReading, pack_answer
from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.page_log import CANNOT_SEAL, CLOSES_SHARE, FLAGGED, OPENS_SHARE
from frostline.formats.reading import SALT_BITS, sign_reading, tick_of
from frostline.formats.share import pack_share
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES, Survey

SURVEY = Survey(
    "synthetic", deployed=3000, readings_per_hour=20, protocol="none", master_key=bytes(range(32))
)
ROWS = 255
END = page_log.pack_item(b"", 0)


@dataclass
class Batch:
    name: BatchName
    generation_size: int
    readings: list[bytes]
    content: bytes
    mixed: Iterator[int] = field(default_factory=count)

    def at_row(self, row: int, state: BatchState = BatchState.SEALED) -> "Held":
        return Held(self, row, state)

    def mix(self, _rng: random.Random, state: BatchState = BatchState.SEALED) -> "Held":
        """The next row. The first `generation_size` are left for `at_row`."""
        size = self.generation_size
        return Held(self, size + next(self.mixed) % (ROWS - size), state)


class Held(NamedTuple):
    """A share, but for its weights, which follow from its mote."""

    batch: Batch
    row: int
    state: BatchState
    falsify: Callable[[bytes], bytes] = bytes

    @property
    def page(self) -> bytes:
        return self.batch.name.pack()[: page_log.PAGE_NAME_BYTES]

    def share(self, mote: int) -> bytes:
        name, coding = self.batch.name, Coding(self.batch.generation_size, 1, 1, 1)
        (weights,) = weights_of(SURVEY.mesh_key, self.page, mote, coding)
        parts = [b""] * name.number + [Encoder(coding, self.batch.content).sum_of(self.row, weights)]
        return self.falsify(pack_share(coding, self.row, name.max_age_hours, parts))


def take_reading(rng: random.Random, source: int, hour: float) -> bytes:
    salt, payload = rng.getrandbits(SALT_BITS), rng.randbytes(PAYLOAD_BYTES)
    return sign_reading(SURVEY.key_of(source), source, salt, hour * HOUR_S, payload)


def close_batch(name: BatchName, readings: list[bytes], generation_size: int) -> Batch:
    return Batch(
        name, generation_size, readings, pack_batch(SURVEY.mesh_key, name, readings, generation_size)
    )


def draw_batch(rng: random.Random, hour: float, generation_size: int = 8, max_age_hours: int = 0) -> Batch:
    name = BatchName(tick_of(hour * HOUR_S), rng.getrandbits(32), 0, max_age_hours)
    readings = [take_reading(rng, rng.randrange(SURVEY.deployed), hour) for _ in range(generation_size)]
    return close_batch(name, readings, generation_size)


def pollute(held: Held, error: bytes) -> Held:
    """Add `error` to the end of the share's data."""
    return held._replace(falsify=lambda raw: (int.from_bytes(raw) ^ int.from_bytes(error)).to_bytes(len(raw)))


def scramble(held: Held, rng: random.Random) -> Held:
    return pollute(held, rng.randbytes(len(held.batch.content) // held.batch.generation_size))


def page_items(mote: int, shares: Iterable[Held], since_s: float = 0) -> bytes:
    """A stream of one run, which begins with a visit."""
    items = [page_log.pack_item(page_log.visit_record(int(since_s)), 0)]
    for page, (*some,) in groupby(shares, lambda held: held.page):
        for place, held in enumerate(some):
            marks = OPENS_SHARE * (place == 0) | CLOSES_SHARE * (place == len(some) - 1)
            marks |= CANNOT_SEAL * (held.state is BatchState.UNSEALED)
            record = page_log.share_record(page, held.share(mote), marks)
            items.append(page_log.pack_item(record, FLAGGED * (held.state is BatchState.SEALED)))
    return b"".join(items) + END


def answer_file(
    mote: int,
    hour: float,
    codewords: Iterable[Held] = (),
    own: Iterable[SourceReading] = (),
    current: bool = True,
    horizon_hour: float = 0.0,
) -> bytes:
    flight, since_s = FlightId(hour * HOUR_S, bytes(NONCE_BYTES)), horizon_hour * HOUR_S
    readings = b"".join(
        page_log.pack_item(page_log.cut_reading(raw), FLAGGED * sealed) for raw, sealed in own
    )
    items = page_items(mote, codewords, since_s), readings + END
    return pack_answer(
        SURVEY, Answer(flight, current, since_s if current else inf, mote, 0, int(flight.at_s), *items)
    )


def honest_files(
    rng: random.Random, motes: Iterable[int], hour: float, batches: Sequence[Batch]
) -> list[bytes]:
    return [answer_file(mote, hour, [batch.mix(rng) for batch in batches]) for mote in motes]
