"""A seeded fuzzer for flash images. A case is one hostile image.

A mote must boot from it, take a reading or refuse it aloud, and answer the drone. Some then live on among
real neighbours, and boot again to show that they kept what they accepted.
"""

import random
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import get_args

from frostline.formats.reading import reading_id
from frostline.formats.records import RECORDS, FlashRecord
from frostline.formats.roster import Roster
from frostline.formats.survey import BLOCK_BYTES, HOUR_S
from frostline.mote.ports import Refused
from frostline.mote.protocols import protocol_names
from frostline.mote.roster import parts_of
from frostline.mote.sizes import room_of
from frostline.mote.store import registers
from frostline.mote.store.entry import RECORD_BYTES_MAX
from frostline.mote.store.store import Store
from frostline.sim.flash import BLANK, BLOCKS, MemoryFlash, Snapshot
from tests.support.hostile import (
    assert_no_wrong_value,
    bend,
    integers_in,
    invent,
    mutate,
    recording,
    run_cases,
)
from tests.support.mote_host import MoteHost
from tests.support.ram_tables import assert_within_caps
from tests.support.small_mesh import SURVEY

_LIVES_ON = 0.03
_FILLS_THE_CHIP = 0.002  # rare, because such a case costs a hundred others

_Way = Callable[[random.Random, Snapshot], Snapshot]


def run(seed: int, cases: int) -> Counter[str]:
    """Raise on a crash, a hang, a long frame, a table past its cap, a wrong value or a lost reading. Return
    how far the cases got."""
    return run_cases(_try_image, seed, range(cases))


def run_with_lost_blocks(seed: int, cases: int) -> Counter[str]:
    """As `run`, on real images that have lost blocks. Raise too if the mote is then current."""
    return run_cases(partial(_try_image, ways=[_lost_blocks]), seed, range(cases))


def _try_image(rng: random.Random, reached: Counter[str], ways: Sequence[_Way] = ()) -> None:
    protocol = rng.choice(protocol_names())
    recorded = recording(protocol)
    mote = rng.randrange(len(recorded.images))
    way = rng.choice(ways or [_random, _truncated, _mutated, _nonsense, _nonsense])
    flash = MemoryFlash(way(rng, recorded.images[mote]))
    host = MoteHost(
        flash, rng.choice([0.0, 2.6 * HOUR_S, 1e9]), recorded.survey.config_of(mote), protocol, rng
    )
    assert_within_caps(host.mote)
    reached[way.__name__.strip("_")] += 1
    accepted = None
    payload = min((payload for source, payload in recorded.offered if source == mote), default=None)
    if payload:
        with suppress(Refused):
            accepted = host.offer(payload)
    host.wait(1)
    assert_no_wrong_value(host, recorded, 0, rng)
    assert way is not _lost_blocks or host.visit().horizon_s > 0
    if rng.random() < _LIVES_ON:
        reached["lived on"] += 1
        heard = [event for event in recorded.traces[mote].events if event.method == "receive_frame"]
        booted_s = host.clock_s
        host.play(event._replace(clock_s=event.clock_s + booted_s) for event in heard)
        host = host.reboot()
        assert not accepted or accepted in [reading_id(own.raw) for own in host.pull().readings]
        assert_no_wrong_value(host, recorded, 10, rng)


def _random(rng: random.Random, real: Snapshot) -> Snapshot:
    blocks = list(BLANK)
    for block in rng.sample(range(BLOCKS), BLOCKS if rng.random() < _FILLS_THE_CHIP else rng.randint(1, 3)):
        blocks[block] = rng.choice([rng.randbytes, bytes])(rng.choice([1, 100, BLOCK_BYTES]))
    return tuple(blocks)


def _truncated(rng: random.Random, real: Snapshot) -> Snapshot:
    block = rng.choice([block for block, held in enumerate(real) if held])
    kept = (*real[:block], real[block][: rng.randrange(BLOCK_BYTES)])
    return kept + rng.choice([BLANK, real])[block + 1 :]


def _mutated(rng: random.Random, real: Snapshot) -> Snapshot:
    blocks = list(real)
    block = rng.choice([block for block, held in enumerate(real) if held])
    match rng.randrange(3):
        case 0:
            flash = MemoryFlash(real)
            flash.flip_bits(rng.choice([1, 2, 10, 100]), rng)
            return flash.snapshot()
        case 1:
            at = rng.randrange(BLOCK_BYTES)
            blocks[block] = (real[block][:at] + mutate(rng, real[block][at:]))[:BLOCK_BYTES]
        case _:
            other = rng.choice([block + 1, block - 1, rng.randrange(BLOCKS)]) % BLOCKS
            blocks[other], blocks[block] = real[block], rng.choice([real[block], real[other]])
    return tuple(blocks)


def _lost_blocks(rng: random.Random, real: Snapshot) -> Snapshot:
    blocks = list(real)
    written = [block for block, held in enumerate(blocks) if held]
    count = rng.choice([1, 1, rng.randint(1, len(written))])
    for block in rng.choice([written[:count], written[-count:], rng.sample(written, count)]):
        blocks[block] = rng.choice([b"", b"", b"", bytes(BLOCK_BYTES)])
    return tuple(blocks)


def _nonsense(rng: random.Random, real: Snapshot) -> Snapshot:
    """Sound entries that hold unsound rosters, hints, keys and owners."""
    flash = MemoryFlash(rng.choice([real, BLANK]))
    store = Store(flash, room_of(SURVEY.config_of(0)), print)
    parts = [RECORDS.unpack(one.record) for one in store.roster.entries() if one.record]
    for _ in range(5_000 if rng.random() < _FILLS_THE_CHIP else rng.randint(1, 8)):
        part = rng.choice([*parts, *parts_of(Roster.of(1, range(9), SURVEY.deployed))])
        likely = [0, *integers_in(part)]
        raw = RECORDS.pack(
            rng.choice([bend(rng, part, likely), invent(rng, rng.choice(get_args(FlashRecord)), likely)])
        )
        raw = rng.choice([raw, raw, mutate(rng, raw)])[: RECORD_BYTES_MAX - 1] or b"\0"
        if rng.random() < 0.5:
            store.registers.put(rng.choice([registers.HINT, registers.KEYS, registers.OWNER]), raw)
        elif store.chip.free:
            store.roster.append(raw, 0)
    return flash.snapshot()
