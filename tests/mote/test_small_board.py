"""What keeps a mote within a small board's means (docs/small-board.md). Work is counted, and never timed."""

import random
import tracemalloc
from dataclasses import replace
from math import lgamma, log
from pathlib import Path

import pytest

from frostline.coding import gf65536
from frostline.coding.basis import combine
from frostline.device.folder import MoteFolder
from frostline.device.provision import provision_motes
from frostline.device.settings_file import read_settings
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.frames import RoundName
from frostline.formats.records import (
    RECORDS,
    CodewordRecord,
    CopyRecord,
    FlashRecord,
    OutcomeRecord,
    SyncRecord,
)
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES, HOUR_S, Survey
from frostline.formats.survey_file import write_survey
from frostline.mote import seal_bound
from frostline.mote.disseminate.guided import Guided
from frostline.mote.events import Telemetry
from frostline.mote.protocols import PROTOCOLS, with_shape
from frostline.mote.seal_bound import blind_at_full_rank, blind_with_rows, log_choose, log_hyperplanes
from frostline.mote.storage.index import EXTRA_ROUNDS_AT_BOOT
from frostline.mote.storage.log import BLOCKS, FlashLog
from frostline.mote.storage.retention import ROUNDS_MAX
from frostline.mote.storage.store import Store
from frostline.testbed.flash import MemoryFlash
from tests.support.bench import SIX
from tests.support.mote_host import MoteHost
from tests.support.seasons_on_a_desk import offer_steadily, started
from tests.support.small_mesh import FULL_SIZE, SURVEY

RETENTION = Guided.shape(FULL_SIZE).retention(FULL_SIZE)


def flash_of(records: list[FlashRecord]) -> MemoryFlash:
    flash = MemoryFlash()
    log = FlashLog(flash)
    for record in records:
        log.append(RECORDS.pack(record))
    log.sync()
    return flash


# The boot


class CopyingFlash(MemoryFlash):
    """Gives out new bytes at each read, as a chip does. `MemoryFlash` shares its blocks with a reader."""

    def read(self, offset: int, size: int) -> bytes:
        return bytes(bytearray(super().read(offset, size)))


def test_a_boot_holds_only_a_few_blocks_of_a_full_log() -> None:
    flash = CopyingFlash(flash_of([SyncRecord((1,) * 180)] * 1_300).snapshot())
    assert flash.used_bytes() > 0.95 * FLASH_BYTES
    tracemalloc.start()
    try:
        Store(flash, 0.0, RETENTION, Telemetry())
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 12 * BLOCK_BYTES


@pytest.mark.parametrize("seed", range(3))
def test_a_boot_keeps_the_best_of_thousands_of_rounds_and_never_holds_them_all(seed: int) -> None:
    """The records are in any order, as compaction may leave them. A third of the rounds sealed nothing."""
    rng = random.Random(seed)
    sealed = {tick: rng.choice([0, 1, None]) for tick in range(1, 3_000)}
    records: list[FlashRecord] = [
        OutcomeRecord(tick, 0, bits) for tick, bits in sealed.items() if bits is not None
    ]
    records += [CodewordRecord(tick, BatchName(tick, 0, 0, 0).pack() + bytes(20)) for tick in sealed]
    rng.shuffle(records)
    sizes = []

    class Watched(Store):
        def _enter(self, address: int, record: FlashRecord) -> None:
            super()._enter(address, record)
            sizes.append(len(self.rounds))

    store = Watched(flash_of(records), 0.0, RETENTION, Telemetry())
    wanted = [tick for tick, bits in sealed.items() if bits != 0]
    kept = {RoundName(tick, 0): sealed[tick] for tick in wanted[-ROUNDS_MAX:]}
    assert {name: index.sealed for name, index in store.rounds.items()} == kept
    assert [(name.start_tick, index.sealed) for name, index in store.all_rounds()] == [
        (tick, sealed[tick]) for tick in wanted
    ]
    assert store.lost_until == 0
    assert max(sizes) <= ROUNDS_MAX + EXTRA_ROUNDS_AT_BOOT


def test_damage_after_a_boot_is_found_by_the_first_scrub() -> None:
    flash = flash_of([CodewordRecord(7, BatchName(1, 0, 0, 0).pack() + bytes(range(1, 100)))])
    store = Store(flash, 0.0, RETENTION, Telemetry())
    flash.program(40, bytes(20))
    store.scrub()
    assert store.found_damage and store.lost_until == 7


# The batch's shape


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_a_provisioned_mote_never_searches_for_its_shape(
    protocol: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    strategy = PROTOCOLS[protocol]
    shape, config = strategy.shape(FULL_SIZE), with_shape(FULL_SIZE, protocol)
    for each in PROTOCOLS.values():
        monkeypatch.setattr(each, "choose_shape", None)
    host = MoteHost(config=config, protocol=protocol)
    host.offer()
    host.wait(2 * HOUR_S)
    assert host.mote.shape == shape
    assert strategy.rows_for(100, config) > 0


def test_provisioning_writes_the_shape(tmp_path: Path) -> None:
    survey = replace(SURVEY, start_unix_s=0)
    write_survey(tmp_path / "survey.toml", survey)
    provision_motes(tmp_path / "survey.toml", [3], tmp_path / "motes", again=True)
    config = read_settings(MoteFolder(tmp_path / "motes" / "3").settings).config
    assert config.shape and Guided.shape(config) == Guided.choose_shape(survey.config_of(3))


# The seal's bound


def plain_most_by_chance(motes: int, log_planes: float, size: int, degree: int) -> int:
    """docs/seal.md's union bound, tried for one number of motes after another."""
    log_odds = degree * log(256) + (log(1 - size / 256**degree) if seal_bound.is_dense(size, degree) else 0)
    for caught in range((motes >> 8 * degree) + 1, motes + 1):
        if log_planes + log_choose(motes, caught) - caught * log_odds < -32 * log(2):
            return caught - 1
    return motes


def plain_blind_with_rows(motes: int, size: int, group: int, rows_each: int, degree: int) -> int:
    rows, cases = -(-motes // group), []
    for held in range(min(size - 1, rows) + 1):
        log_planes = log_choose(rows, held) + log_hyperplanes(size - held, degree) + log(size)
        groups = held if held == rows else max(held - rows_each + 1, 0)
        others = max(motes - (groups - 1) * group, 0)
        cases.append(groups * group + plain_most_by_chance(others, log_planes, size, degree))
    return max(cases)


def test_the_short_search_gives_the_very_bound_of_the_plain_computation_for_any_roster() -> None:
    rng = random.Random(1)
    for _ in range(1_500):
        motes = rng.randint(0, rng.choice([10, 100, 3_000, 30_000]))
        size, degree = rng.randint(2, 38), rng.choice([1, 2])
        case = motes, size, rng.randint(1, 40), rng.choice([1, rng.randint(1, size)]), degree
        assert blind_with_rows(*case) == plain_blind_with_rows(*case), case
        full_rank = plain_most_by_chance(motes, log_hyperplanes(size, degree), size, degree)
        assert blind_at_full_rank(motes, size, degree) == full_rank, case


@pytest.mark.parametrize("motes", [1_500, 3_000, 30_000, 1_000_000])
def test_one_bound_takes_a_few_hundred_logarithms(motes: int, monkeypatch: pytest.MonkeyPatch) -> None:
    """The plain computation takes over 10,000 at 3,000 motes."""
    shape = Guided.shape(Survey("", motes, 800, "", b"").config_of(0))
    calls = []
    monkeypatch.setattr(seal_bound, "lgamma", lambda x: calls.append(x) or lgamma(x))
    for motes_per_row in range(26):
        blind_with_rows.cache_clear()
        blind_at_full_rank.cache_clear()
        calls.clear()
        Guided.blind_max(motes, shape, motes_per_row)
        assert 0 < len(calls) < 700, motes_per_row


# The outer code


@pytest.mark.parametrize("x", [0, 1, 2, 77, 255, 256, 257, 40_000, 65_535])
def test_a_row_of_the_outer_code_holds_each_power_in_turn(x: int) -> None:
    powers = [b"\1\0"]
    while len(powers) < 38:
        powers.append(combine(x.to_bytes(2, "little"), powers[-1] + gf65536.times_y(powers[-1])))
    for count in range(len(powers) + 1):
        both = b"".join(powers[:count])
        assert gf65536.powers(x, count) == both[::2] + both[1::2]


def test_a_codewords_block_and_name_are_all_that_its_address_says(tmp_path, monkeypatch) -> None:
    """The sum of 64 KB counts six bits for it. The flash here turns over, and one mote refills."""
    desk = started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", 28, "--window-hours", 24)
    for hour in range(1, 81, 4):
        offer_steadily(desk, 28, range(hour, hour + 4), flies_every=12)
        if hour == 13:
            desk.kill(5)
            desk.wipe(5)
            desk.start(5)
        for host in desk.hosts[0], desk.hosts[5]:
            last_in_block = {
                (address // BLOCK_BYTES, record.name_and_row[:NAME_BYTES]): address
                for address, raw in FlashLog(host.flash).records()
                if isinstance(record := RECORDS.unpack(raw), CodewordRecord | CopyRecord)
            }
            for name, index in host.mote.store.rounds.items():
                for number, address in index.addresses.items():
                    batch = BatchName(*name, number, index.max_age_hours)
                    assert last_in_block[address // BLOCK_BYTES, batch.pack()] == address
    assert desk.hosts[0].mote.store.blocks_written > BLOCKS
