"""Seeded fuzzers for a mote's streams after a long season: its boot, the drone's requests, and its refill.

It must boot, take a reading or refuse it aloud, answer the drone, and keep that reading through a reboot.
"""

import random
from collections import Counter
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from frostline.device.flash_contents import owner_of
from frostline.drone.decode import decode
from frostline.drone.dump import take_all
from frostline.drone.state import SurveyState
from frostline.drone.visit_client import VisitContext, run_dialogue, visit_mote
from frostline.formats import visit
from frostline.formats.answer import NONCE_BYTES, FlightId, pack_answer
from frostline.formats.exchange import Exchange
from frostline.formats.frames import (
    Copy,
    CopyRequest,
    NoCopy,
    open_frame,
    pack_frame,
)
from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, HOUR_S
from frostline.formats.packing import pack_integers
from frostline.formats.page_log import is_copy
from frostline.formats.reading import TICK_S, reading_id, sign_reading
from frostline.formats.survey import FRAME_BYTES, Survey
from frostline.formats.version import FORMAT
from frostline.mote.mote import Mote
from frostline.mote.ports import Refused
from frostline.mote.sizes import room_of
from frostline.mote.store.chip import Chip, Header
from frostline.mote.store.entry import RECORD_BYTES_MAX
from frostline.mote.store.holdings import Holdings
from frostline.mote.store.readings import record_of
from frostline.mote.store.store import NoRoom, Store
from frostline.sim.eavesdropping import kind_of
from frostline.sim.flash import BLANK, MemoryFlash, Snapshot
from tests.fuzz.flash import _lost_blocks, _mutated, _random, _truncated
from tests.support.hostile import bend, integer, integers_in, invent, mutate, run_cases
from tests.support.mote_host import MoteHost, fetch_from
from tests.support.store.thin_mote import files_of, played

_CASES_PER_SIEGE = 100
_FLOWN_HOUR = 40


class Season(NamedTuple):
    survey: Survey
    images: list[Snapshot]  # by mote
    other_images: list[Snapshot]
    files: list[bytes]
    offered: set[tuple[int, bytes]]


@cache
def season() -> Season:
    """Long enough for several blocks of each stream, with boots, a roll call and pending readings."""
    faults = [
        {"at": 5, "kind": "crash", "fraction": 0.3, "until": 5.2},
        {"at": 9, "kind": "destroy", "motes": [14]},
        {"at": 36, "kind": "partition", "motes": [0, 1], "until": 50},
    ]
    with TemporaryDirectory() as folder:
        keys = {"k": 24, "fault": faults, "window_hours": 48}
        other_run = played(Path(folder) / "other_run", hours=_FLOWN_HOUR, **keys, flight=[{"at": 12}])
        run = played(
            Path(folder) / "run", hours=_FLOWN_HOUR, **keys, flight=[{"at": 10}, {"at": _FLOWN_HOUR}]
        )
        files = list(files_of(run).values())
    offered = {(entry.offer.mote, entry.offer.payload) for one in (other_run, run) for entry in one.ledger}
    images, others = ([flash.snapshot() for flash in one.mesh.flashes[:14]] for one in (run, other_run))
    return Season(run.survey, images, others, files, offered)


def run_on_images(seed: int, cases: int) -> Counter[str]:
    """Raise on a crash, a wrong value or a lost reading. Return how far the cases got."""
    return run_cases(_try_image, seed, range(cases))


def run_on_full_images(seed: int, cases: int) -> Counter[str]:
    """Likewise, from a flash that has copies and no room, so that the mote must erase among the damage."""
    return run_cases(_try_full_image, seed, range(cases))


def run_on_requests(seed: int, cases: int) -> Counter[str]:
    """Raise on a crash, a long reply or a lost reading."""
    return run_cases(_besiege, seed, range(0, cases, _CASES_PER_SIEGE))


def run_on_refills(seed: int, cases: int) -> Counter[str]:
    """A mote refills from a neighbour, and frames both ways are bent. Raise on a crash or a wrong value."""
    return run_cases(_mislead_a_refill, seed, range(0, cases, _CASES_PER_SIEGE))


def _mislead_a_refill(rng: random.Random, reached: Counter[str]) -> None:
    real, clock_s = season(), _FLOWN_HOUR * HOUR_S
    images = BLANK, real.images[3]
    motes = [Mote(real.survey.config_of(2 + n), MemoryFlash(images[n]), rng, clock_s) for n in (0, 1)]
    key, kinds = real.survey.mesh_key, (NoCopy, CopyRequest, Copy)
    chance, left, until_s = rng.choice([0.02, 0.3]), _CASES_PER_SIEGE, clock_s + 2 * HOUR_S
    while left > 0 and clock_s < until_s:
        for sender, hearer in motes, motes[::-1]:
            sent, sender.outbox[:] = sender.outbox[:], []
            for frame in sent:
                if kind_of(frame) in kinds and rng.random() < chance:
                    message, _ = open_frame(key, sender.config.mote, frame)
                    likely = [0, *integers_in(message)]
                    message = rng.choice([bend(rng, message, likely), invent(rng, rng.choice(kinds), likely)])
                    with suppress(ValueError):  # it is too long
                        frame = pack_frame(key, sender.config.mote, 0, message)
                    reached[type(message).__name__] += 1
                    left -= 1
                hearer.receive_frame(sender.config.mote, frame, clock_s)
        if not any(mote.outbox for mote in motes):
            clock_s = max(min(mote.wake_at_s for mote in motes), clock_s) + 1e-6
            for mote in motes:
                mote.handle_timer(clock_s)
    reached["copied"] += any(is_copy(one.record) for one in motes[0].state.store.copies.entries())
    _assert_no_wrong_value(motes[0], clock_s, rng)


def _try_image(rng: random.Random, reached: Counter[str]) -> None:
    real = season()
    number = rng.randrange(len(real.images))
    other = partial(_spliced, rng.choice([real.other_images[number], rng.choice(real.images)]))
    ways = {way.__name__[1:]: way for way in (_random, _truncated, _mutated, _nonsense, _headers)}
    name, way = rng.choice([*ways.items(), ("nonsense", _nonsense), ("spliced", other)])
    flash, config = MemoryFlash(way(rng, real.images[number])), real.survey.config_of(number)
    reached[name] += 1
    owner_of(flash.read(0, FLASH_BYTES))
    clock_s = rng.choice([0.0, _FLOWN_HOUR * HOUR_S, 1e9, -1e9])
    mote, accepted = Mote(config, flash, rng, clock_s), None
    with suppress(Refused):
        accepted = mote.submit_reading(_payload_of(number), clock_s)
    clock_s = _wait(mote, clock_s, rng.choice([1, 1, 300, HOUR_S]))
    _assert_no_wrong_value(mote, clock_s, rng)
    if accepted:
        reached["accepted"] += 1
        assert Mote(config, flash, rng, clock_s + 1).source.is_pending(accepted)


@cache
def _full_image(number: int, copied: int, sealed_share: float) -> Snapshot:
    """That mote's, with copies of so many others' shares, and then readings until it is full."""
    real, rng = season(), random.Random(number)
    flash, clock_s = MemoryFlash(real.images[number]), _FLOWN_HOUR * HOUR_S
    mote = Mote(real.survey.config_of(number), flash, rng, clock_s)
    store, readings = mote.state.store, mote.state.store.readings.stream
    for other in range(copied):
        theirs = Holdings(Store(MemoryFlash(real.images[other]), store.room, print), other)
        for item in (item for held in theirs.since(0) for item in theirs.items_of(held)):
            with suppress(NoRoom):
                mote.state.holdings.add_copy(item[2:], mote.state.now_s)
    while len(store.chip.free) > 1:
        raw = sign_reading(mote.config.own_key, number, 0, clock_s := clock_s - TICK_S, _payload_of(number))
        position = readings.append(record_of(raw, mote.state.now_s), mote.state.now_s)
        if rng.random() < sealed_share:
            readings.set_flag(position)
    return flash.snapshot()


def _try_full_image(rng: random.Random, reached: Counter[str]) -> None:
    number, way = rng.choice([0, 5]), rng.choice([_mutated, _nonsense, _nonsense, _headers, _lost_blocks])
    flash = MemoryFlash(way(rng, _full_image(number, rng.choice([1, 1, 8]), rng.choice([0, 0.9]))))
    config, clock_s = season().survey.config_of(number), (_FLOWN_HOUR + 1) * HOUR_S
    mote, accepted = Mote(config, flash, rng, clock_s), []
    store = mote.state.store
    streams = {"pages": store.pages, "readings": store.readings.stream, "copies": store.copies}
    before = {name: stream.segments[:] for name, stream in streams.items()}
    for held in mote.state.holdings.since(0, is_for_others=True):
        reached["served a copy"] += (
            any(list(mote.state.holdings.items_of(held))) and held.stream is store.copies
        )
    clock_s = _wait(mote, clock_s, waited_s := rng.choice([1, HOUR_S, 60 * HOUR_S]))
    store.note_fresh(waited_s * config.readings_per_hour // HOUR_S, mote.state.now_s)  # which ages its pages
    if waited_s > config.window_s:  # or it would refuse new readings for its pending ones, and erase nothing
        fetch_from(partial(_frames_of, mote, clock_s), config, clock_s)
    for _ in range(rng.choice([50, 900])):
        with suppress(Refused):
            accepted.append(mote.submit_reading(_payload_of(number), clock_s := _wait(mote, clock_s, 1)))
    for name, stream in streams.items():
        reached[f"erased {name}"] += any(one not in stream.segments for one in before[name])
    _assert_no_wrong_value(mote, clock_s, rng)
    given = MoteHost(flash, clock_s + 1, config).pull().readings
    assert {reading_id(one.raw) for one in given}.issuperset(accepted)


def _frames_of(mote: Mote, clock_s: float, request: bytes) -> list[bytes]:
    return list(mote.handle_request(request, clock_s))


@cache
def _payload_of(number: int) -> bytes:
    return min(payload for source, payload in season().offered if source == number)


def _wait(mote: Mote, clock_s: float, seconds: float) -> float:
    for _ in range(10_000):
        if mote.wake_at_s > clock_s + seconds:
            return clock_s + seconds
        mote.handle_timer(max(mote.wake_at_s, clock_s) + 1e-6)
        mote.notices.clear()
        mote.outbox.clear()
    raise AssertionError("its alarm rings for ever")


def _assert_no_wrong_value(mote: Mote, clock_s: float, rng: random.Random) -> None:
    real, now_s = season(), _FLOWN_HOUR * HOUR_S
    context = VisitContext(real.survey, SurveyState.at_deployment(real.survey.deployed), lambda: now_s, 0, 1)
    take = partial(take_all, FlightId(now_s, bytes(NONCE_BYTES)), context)
    dialogue = visit_mote(context, mote.config.mote, take)
    answer = run_dialogue(dialogue, lambda frame: list(mote.handle_request(frame, clock_s)))
    assert answer, "the mote did not answer the drone"
    files = [pack_answer(real.survey, answer), *rng.sample(real.files, rng.choice([0, 0, 0, 6]))]
    assert {(one.mote, one.payload) for one in decode(real.survey, files).readings} <= real.offered


def _spliced(other: Snapshot, rng: random.Random, real: Snapshot) -> Snapshot:
    """Some blocks are blank, or are of another history or another mote."""
    chance = rng.choice([0.1, 0.5])
    return tuple(
        rng.choice([b"", theirs]) if rng.random() < chance else own
        for own, theirs in zip(real, other, strict=True)
    )


def _nonsense(rng: random.Random, real: Snapshot) -> Snapshot:
    """Sound entries that hold unsound records."""
    flash = MemoryFlash(rng.choice([real, real, BLANK]))
    room = room_of(season().survey.config_of(0))
    store, true = (Store(one, room, print) for one in (flash, MemoryFlash(real)))
    for _ in range(rng.randint(1, 8)):
        kind = rng.choice([0, 0, 1, 2, 3, 4])
        records = [one.record for one in true._streams[kind].entries() if one.record] or [b"\0"]
        latest = list({record[0]: record for record in records}.values())
        raw, likely = rng.choice(rng.choice([records, latest])), [0, store._streams[2].end]
        numbers = pack_integers([integer(rng, likely) for _ in range(rng.choice([1, 3, 6, 7, 9, 20]))])
        raw = rng.choice([mutate(rng, raw), mutate(rng, raw), bytes([rng.randrange(10)]) + numbers])
        if not store.chip.free:
            break
        position = store._streams[kind].append(raw[:RECORD_BYTES_MAX] or b"\0", integer(rng, [0]) % 2**32)
        if rng.random() < 0.5:
            store._streams[kind].set_flag(position)
    return flash.snapshot()


def _headers(rng: random.Random, real: Snapshot) -> Snapshot:
    """Sound headers that make unsound claims."""
    flash = MemoryFlash(real)
    chip = Chip(flash, FLASH_BYTES, print)
    for block in rng.sample(range(len(real)), rng.choice([1, 1, 3, 3, 60, len(real)])):
        number, stamp_s, note = (integer(rng, [0, 3]) % 2**31 for _ in range(3))
        flash.erase(block)
        chip.open_block(block * BLOCK_BYTES, Header(rng.randrange(5), number, bytes(4), stamp_s, note))
    return flash.snapshot()


def _besiege(rng: random.Random, reached: Counter[str]) -> None:
    real, clock_s = season(), _FLOWN_HOUR * HOUR_S
    number = rng.randrange(len(real.images))
    flash, config = MemoryFlash(real.images[number]), real.survey.config_of(number)
    mote = Mote(config, flash, rng, clock_s)
    store, key = mote.state.store, config.own_key
    likely = [0, 1, 2, *(one.position for stream in store._streams for one in list(stream.entries())[::20])]
    pending = mote.source.pending_count
    for case in range(_CASES_PER_SIEGE):
        # Later than the last, as a drone's openings are, or it would be taken for a replay.
        opening = visit.OpenRequest(FORMAT, case.to_bytes(visit.NONCE_PART_BYTES) + rng.randbytes(8))
        assert list(mote.handle_request(Exchange(key, b"", opening).request_frame(0), clock_s))
        kind = rng.choice([visit.LogRequest, rng.choice(visit.Request.__args__)])
        request = invent(rng, kind, likely)
        if kind is visit.LogRequest and rng.random() < 0.8:
            request = request._replace(
                stream=rng.randrange(2), form=rng.randrange(4), picked=request.picked[:64]
            )
            request = request._replace(
                **rng.choice([{}, {"since_tick": 0}, {"since_tick": 0, "picked": b""}])
            )
        frame = Exchange(key, mote._visit_server._challenge, request).request_frame(0)
        if burst := list(mote.handle_request(rng.choices([frame, mutate(rng, frame)], [9, 1])[0], clock_s)):
            assert len(burst) <= 64 and max(map(len, burst)) <= FRAME_BYTES
            reached[kind.__name__] += 1
        clock_s = _wait(mote, clock_s, rng.choice([0, 0, 1]))
    rebooted = Mote(config, flash, rng, clock_s + 1)
    assert rebooted.source.pending_count == pending
    _assert_no_wrong_value(rebooted, clock_s + 1, rng)
