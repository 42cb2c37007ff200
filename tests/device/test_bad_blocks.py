"""A real daemon, one block of whose flash cannot be read."""

import sys
from collections.abc import Iterator
from contextlib import suppress

import pytest

from frostline.csv_files import rows_of
from frostline.device.clock import SurveyClock
from frostline.device.sensor import NoDaemon, NoReply
from frostline.errors import UserError
from frostline.formats.survey import BLOCK_BYTES, HOUR_S
from frostline.formats.survey_file import read_survey
from tests.support.bench import Bench, blocks_of_stream, wait_until
from tests.support.commands import frostline

pytestmark = pytest.mark.slow

# Runs the program. Reads that touch the block whose number is in the first argument's file fail.
WITH_A_BAD_BLOCK = f"""
import os, pathlib, runpy, sys
from frostline.device import daemon
bad, pread = pathlib.Path(sys.argv[1]), os.pread
def read(descriptor, size, offset):
    if (block := bad.read_text()) and -size < offset - int(block) * {BLOCK_BYTES} < {BLOCK_BYTES}:
        raise OSError(5, "Input/output error")
    return pread(descriptor, size, offset)
os.pread, daemon._TEND_EVERY_REAL_S, sys.argv = read, 0.2, sys.argv[2:]
runpy.run_path(sys.argv[0], run_name="__main__")
"""


class BadBench(Bench):
    """Mote 0 runs alone. It has a reading in the block `older`, and another in `newer`."""

    def __enter__(self) -> "BadBench":
        self.bad = self.motes / "bad"
        self.bad.touch()
        self.flash = self.folder(0) / "flash"
        self.launcher = [sys.executable, "-c", WITH_A_BAD_BLOCK, str(self.bad)]
        self.start(0)
        self.first = self.sensor(0).submit(b"first")
        while len(blocks := blocks_of_stream(self.flash.read_bytes(), "readings")) < 2:
            self.sensor(0).submit(b"filler")
        self.last = self.sensor(0).submit(b"last")
        self.older, self.newer = blocks
        return self

    def restart(self) -> None:
        self.kill(0)
        self.start(0)

    def flown_home(self) -> set[str]:
        frostline("fly", self.survey, "--radio", self.radio, "--wait", 5, "--trust-clock")
        frostline("export", self.survey.parent, "--out", self.motes / "exports")
        return {row["reading"] for row in rows_of(self.motes / "exports/readings.csv")}


@pytest.fixture
def bench(tmp_path_factory: pytest.TempPathFactory) -> Iterator[BadBench]:
    with BadBench(tmp_path_factory.mktemp("bench"), speed=1) as made:
        yield made


def test_a_bad_block_outside_the_log_does_not_stop_a_boot(bench: BadBench) -> None:
    bench.bad.write_text("40")
    bench.restart()
    later = bench.sensor(0).submit(b"later")
    bench.restart()
    assert {bench.sensor(0).fate(one) for one in (bench.first, bench.last, later)} == {"pending"}


def test_a_daemon_gives_the_rest_of_its_log_and_drops_nothing_of_a_block_that_may_come_back(
    bench: BadBench,
) -> None:
    def is_back() -> bool:
        with suppress(NoDaemon, NoReply):
            return not bench.sensor(0).status()["troubles"]
        return False

    bench.bad.write_text(str(bench.older))
    bench.restart()
    before = bench.flash.read_bytes()[bench.older * BLOCK_BYTES :][:BLOCK_BYTES]
    later = bench.sensor(0).submit(b"later")
    with pytest.raises(UserError, match="cannot read"):
        bench.sensor(0).fate(bench.first)
    assert {bench.last, later} <= bench.flown_home() and before in bench.flash.read_bytes()
    bench.bad.write_text("")
    wait_until(is_back, "the daemon has started anew")
    assert bench.sensor(0).fate(bench.first) == "pending"
    assert "DamageFound" not in bench.log(0).partition("starts anew")[2]


def test_a_mote_goes_on_with_a_copy_that_lacks_the_bad_block(bench: BadBench) -> None:
    bench.bad.write_text(str(bench.older))
    bench.restart()
    assert "cannot read" in bench.sensor(0).status()["troubles"][0]
    bench.kill(0)
    copy = bench.flash.with_name("copy")
    image, at = bench.flash.read_bytes(), bench.older * BLOCK_BYTES
    copy.write_bytes(image[:at] + bytes(BLOCK_BYTES) + image[at + BLOCK_BYTES :])  # as that makes it
    copy.replace(bench.flash)
    bench.bad.write_text("")
    bench.start(0)
    assert {bench.sensor(0).fate(one) for one in (bench.last, bench.sensor(0).submit(b"on"))} == {"pending"}


def test_old_damage_does_not_make_a_blank_bad_block_a_part_of_the_log(bench: BadBench) -> None:
    bench.kill(0)
    bench.flash.write_bytes(bench.flash.read_bytes().replace(b"first", bytes(5)))
    bench.bad.write_text("40")
    bench.start(0)
    assert bench.sensor(0).fate(bench.sensor(0).submit(b"later")) == "pending"


def test_a_clock_that_is_set_while_the_flash_takes_nothing_stays_set(bench: BadBench) -> None:
    def is_right() -> bool:
        return abs(bench.sensor(0).status()["hour"] * HOUR_S - clock.now_s()) < HOUR_S

    clock, sound = SurveyClock.of(read_survey(bench.survey)), bench.launcher[2]
    bench.launcher[2] = "import time; now = time.time; time.time = lambda: now() + 18_000" + sound
    bench.bad.write_text(str(bench.newer))
    bench.restart()
    assert not is_right()
    bench.flown_home()
    bench.kill(0)
    bench.bad.write_text("")
    for _ in range(2):
        bench.start(0)
        assert is_right() and not (bench.folder(0) / "clock.txt").exists()
        bench.kill(0)
