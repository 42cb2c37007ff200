"""A seeded fuzzer for answer files.

A case is one hostile file. Most bear valid tags, as those made from a captured mote's replies would. The
file is decoded among an honest quorum, whose readings and verdicts it must leave as they were.
"""

import random
from collections import Counter
from dataclasses import replace

from frostline.drone.decode import decode
from frostline.formats.answer import (
    BatchState,
    SourceReading,
    pack_answer,
    parse_answer,
)
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.reading import READING_BYTES
from tests.support.drone.synthetic import (
    SURVEY,
    Batch,
    Held,
    answer_file,
    close_batch,
    draw_batch,
    honest_files,
    scramble,
)
from tests.support.hostile import mutate
from tests.support.stored import MANY_BATCHES

_HOUR = 3.5
_LIAR = SURVEY.deployed - 1
_CASES_PER_QUORUM = 100


def run(seed: int, cases: int) -> Counter[str]:
    """Raise on a crash or a wrong value. Return how far the cases got, lest all be refused unread."""
    rng, reached = random.Random(seed), Counter[str]()
    for case in range(cases):
        if case % _CASES_PER_QUORUM == 0:
            batches = [draw_batch(rng, hour + rng.random(), rng.randint(1, 8)) for hour in range(2)]
            honest = honest_files(rng, range(SURVEY.quorum), _HOUR, batches)
            truth = decode(SURVEY, honest)
            assert truth.complete
        files = honest.copy()
        files.insert(rng.choice([0, 1, len(files)]), _hostile_file(rng, batches))
        decoded = decode(SURVEY, files)
        where = f"seed {seed}, case {case}"
        assert [found[:5] for found in decoded.readings] == [found[:5] for found in truth.readings], where
        assert decoded.hours == truth.hours, where
        assert {suspect.mote for suspect in decoded.suspects} <= {_LIAR}, where
        reached["ignored" if decoded.ignored else "named" if decoded.suspects else "harmless"] += 1
    return reached


def _hostile_file(rng: random.Random, batches: list[Batch]) -> bytes:
    codewords = [
        held for _ in range(rng.randrange(5)) for held in _hostile_codewords(rng, rng.choice(batches))
    ]
    own = [
        SourceReading(_forged_reading(rng, rng.choice(batches)), rng.random() < 0.5)
        for _ in range(rng.randrange(2))
    ]
    raw = answer_file(_LIAR, _HOUR, codewords, own, current=rng.random() < 0.8)
    kind = rng.random()
    if kind < 0.1:
        return mutate(rng, raw)
    if kind < 0.5:
        file = parse_answer(SURVEY, raw)
        field = rng.choice(["page_items", "page_items", "reading_items"])
        return pack_answer(SURVEY, replace(file, **{field: mutate(rng, getattr(file, field))}))
    return raw


def _forged_reading(rng: random.Random, batch: Batch) -> bytes:
    real, at = rng.choice(batch.readings), rng.randrange(READING_BYTES)
    return real[:at] + bytes([real[at] ^ rng.randint(1, 255)]) + real[at + 1 :]


def _hostile_codewords(rng: random.Random, batch: Batch) -> list[Held]:
    state = rng.choice(list(BatchState))
    stray = BatchName.unpack(rng.randbytes(NAME_BYTES))._replace(number=rng.randrange(MANY_BATCHES))
    name = rng.choice([batch.name, batch.name._replace(number=1), stray])
    count = rng.choice([1, 1, batch.generation_size + 1])
    match rng.randrange(4):
        case 0:
            return [scramble(replace(batch, name=name).mix(rng, state), rng) for _ in range(count)]
        case 1:
            size = rng.choice([1, batch.generation_size, 38])
            content = rng.choice([rng.randbytes, bytes])(size * rng.choice([1, 75, 200]))
            noise = Batch(name, size, [], content)
            return [noise.mix(rng, state) for _ in range(count)]
        case 2:
            readings = [rng.choice([real, _forged_reading(rng, batch)]) for real in batch.readings]
            forged = close_batch(name, readings[rng.randrange(2) :], batch.generation_size)
            return [forged.mix(rng, state) for _ in range(count)]
        case _:
            return [batch.mix(rng, state)]
