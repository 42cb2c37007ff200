"""Batches and answer files made by hand, so that the decoder is tried without a mesh."""

import random
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from math import inf

from frostline.coding.basis import combine
from frostline.formats.answer import (
    NONCE_BYTES,
    Answer,
    AnswerBody,
    AnswerFile,
    BatchState,
    FlightId,
    SourceReading,
    StoredCodeword,
    pack_answer_file,
    pack_body,
)
from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.reading import SALT_BITS, sign_reading, tick_of
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES, Survey

SURVEY = Survey(
    "synthetic", deployed=3000, readings_per_hour=20, protocol="none", master_key=bytes(range(32))
)


@dataclass
class Batch:
    name: BatchName
    generation_size: int
    readings: list[bytes]
    content: bytes

    def codeword(self, coefficients: bytes, state: BatchState = BatchState.SEALED) -> StoredCodeword:
        return StoredCodeword(
            self.name, self.generation_size, coefficients + combine(coefficients, self.content), state
        )

    def mix(self, rng: random.Random, state: BatchState = BatchState.SEALED) -> StoredCodeword:
        return self.codeword(rng.randbytes(self.generation_size), state)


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


def pollute(held: StoredCodeword, error: bytes) -> StoredCodeword:
    """Add `error` to the end of the codeword's data."""
    row = (int.from_bytes(held.row) ^ int.from_bytes(error)).to_bytes(len(held.row))
    return held._replace(row=row)


def scramble(held: StoredCodeword, rng: random.Random) -> StoredCodeword:
    return pollute(held, rng.randbytes(len(held.row) - held.generation_size))


def answer_file(
    mote: int,
    hour: float,
    codewords: Iterable[StoredCodeword] = (),
    own: Iterable[SourceReading] = (),
    current: bool = True,
    horizon_hour: float = 0.0,
) -> bytes:
    answer = Answer(mote, 0, list(codewords), list(own))
    flight = FlightId(hour * HOUR_S, bytes(NONCE_BYTES))
    return pack_answer_file(
        SURVEY,
        AnswerFile(flight, current, AnswerBody(pack_body(answer)), horizon_hour * HOUR_S if current else inf),
    )


def honest_files(
    rng: random.Random, motes: Iterable[int], hour: float, batches: Sequence[Batch]
) -> list[bytes]:
    return [answer_file(mote, hour, [batch.mix(rng) for batch in batches]) for mote in motes]
