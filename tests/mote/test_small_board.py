"""What keeps a mote within a small board's means (docs/porting.md). Work is counted, and never timed."""

import random
import tracemalloc
from contextlib import suppress
from dataclasses import replace
from math import lgamma, log
from pathlib import Path

import pytest

from frostline.coding import gf65536
from frostline.coding.basis import combine
from frostline.device.folder import MoteFolder
from frostline.device.provision import provision_motes
from frostline.device.settings_file import read_settings
from frostline.formats.frames import RoundName
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES, HOUR_S, Survey
from frostline.formats.survey_file import write_survey
from frostline.mote import seal_bound, sizes
from frostline.mote.events import Telemetry
from frostline.mote.ports import Refused
from frostline.mote.protocols import protocol_names, with_shape
from frostline.mote.seal_bound import log_choose
from frostline.mote.shape_search import blind_at_full_rank, blind_with_rows, is_dense, log_hyperplanes
from frostline.mote.sizes import room_of, shape_of
from frostline.mote.state import State
from frostline.mote.thin_bound import Plan, _number
from frostline.sim.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import FULL_SIZE, SURVEY
from tests.support.stored import store_page

# The boot


class CopyingFlash(MemoryFlash):
    """Gives out new bytes at each read, as a chip does. `MemoryFlash` shares its blocks with a reader."""

    def read(self, offset: int, size: int) -> bytes:
        return bytes(bytearray(super().read(offset, size)))


def test_a_boot_holds_only_a_few_blocks_of_a_full_log() -> None:
    host = MoteHost(config=FULL_SIZE)
    for nonce in range(700):
        store_page(host.mote, RoundName(0, nonce))
    with suppress(Refused):
        while True:
            host.offer()
    flash, room = CopyingFlash(host.flash.snapshot()), room_of(FULL_SIZE)
    assert flash.used_bytes() > 0.95 * FLASH_BYTES
    tracemalloc.start()
    try:
        State(FULL_SIZE, flash, room, 0.0, Telemetry())
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 12 * BLOCK_BYTES


# The batch's shape


@pytest.mark.parametrize("protocol", protocol_names())
def test_a_provisioned_mote_never_searches_for_its_shape(
    protocol: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    shape, config = shape_of(FULL_SIZE), with_shape(FULL_SIZE)
    monkeypatch.setattr(sizes, "search_shape", None)
    host = MoteHost(config=config, protocol=protocol)
    host.offer()
    host.wait(2 * HOUR_S)
    assert host.mote.shape == shape


def test_provisioning_writes_the_shape(tmp_path: Path) -> None:
    survey = replace(SURVEY, start_unix_s=0)
    write_survey(tmp_path / "survey.toml", survey)
    provision_motes(tmp_path / "survey.toml", [3], tmp_path / "motes", again=True)
    config = read_settings(MoteFolder(tmp_path / "motes" / "3").settings).config
    assert config.shape and shape_of(config) == shape_of(survey.config_of(3))


# The seal's bound


def plain_most_by_chance(motes: int, log_planes: float, size: int, degree: int) -> int:
    """docs/seal.md's union bound, tried for one number of motes after another."""
    log_odds = degree * log(256) + (log(1 - size / 256**degree) if is_dense(size, degree) else 0)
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


@pytest.mark.slow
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
@pytest.mark.parametrize("is_whole", [False, True])
def test_one_bound_takes_a_few_hundred_logarithms(
    motes: int, is_whole: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The plain computation takes over 10,000 at 3,000 motes."""
    shape = shape_of(Survey("", motes, 800, "", b"").config_of(0))
    calls = []
    monkeypatch.setattr(seal_bound, "lgamma", lambda x: calls.append(x) or lgamma(x))
    for motes_per_row in range(26):
        calls.clear()
        plan = Plan(motes, shape, _number(motes_per_row, 1, 1, 1))
        plan.blind_max() if is_whole else plan.keeps_within(900)
        assert is_whole <= len(calls) < 700, motes_per_row


# The outer code


@pytest.mark.parametrize("x", [0, 1, 2, 77, 255, 256, 257, 40_000, 65_535])
def test_a_row_of_the_outer_code_holds_each_power_in_turn(x: int) -> None:
    powers = [b"\1\0"]
    while len(powers) < 38:
        powers.append(combine(x.to_bytes(2, "little"), powers[-1] + gf65536.times_y(powers[-1])))
    for count in range(len(powers) + 1):
        both = b"".join(powers[:count])
        assert gf65536.powers(x, count) == both[::2] + both[1::2]
