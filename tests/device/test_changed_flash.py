"""A flash file that others replace, overwrite or can read, and files that fail to be read."""

import errno
import fcntl
import os
import shutil
import stat
import struct
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import pytest

from frostline.device.fates import Fates
from frostline.device.flash import ERASED, MtdFlash, open_flash
from frostline.device.sensor import NotAccepted
from frostline.errors import UserError
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.ports import ReadingEvent
from tests.support.bench import PATIENCE_S, Bench
from tests.support.commands import assert_one_line, frostline, program

pytestmark = pytest.mark.slow


@pytest.fixture
def bench(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Bench]:
    with Bench(tmp_path_factory.mktemp("bench"), speed=1) as made:
        yield made


def refused(bench: Bench, why: str) -> None:
    status = frostline("sensor", "status", bench.folder(0))
    assert status.exit_code == 1 and "the flash is failing" in status.stdout and why in status.stdout
    with pytest.raises(NotAccepted, match=why):
        bench.sensor(0).submit(b"refused")


def are_pending_after_a_restart(bench: Bench, *readings: str) -> bool:
    bench.kill(0)
    bench.start(0)
    return {bench.sensor(0).fate(reading) for reading in readings} == {"pending"}


def test_a_daemon_whose_flash_was_replaced_refuses_readings_until_it_is_restarted(bench: Bench) -> None:
    bench.start(0)
    before, flash = bench.sensor(0).submit(b"before"), bench.folder(0) / "flash"
    Path(shutil.copy(flash, flash.with_name("restored"))).replace(flash)
    refused(bench, "it has been replaced or removed; put it back, or restart the daemon")
    assert are_pending_after_a_restart(bench, before)
    assert are_pending_after_a_restart(bench, before, bench.sensor(0).submit(b"after"))


def test_a_daemon_whose_flash_was_moved_away_goes_on_once_it_is_put_back(bench: Bench) -> None:
    bench.start(0)
    before, flash = bench.sensor(0).submit(b"before"), bench.folder(0) / "flash"
    moved = flash.rename(flash.with_name("moved"))
    refused(bench, "replaced or removed")
    moved.rename(flash)
    assert are_pending_after_a_restart(bench, before, bench.sensor(0).submit(b"after"))


def test_a_backup_that_is_copied_in_place_costs_no_later_reading(bench: Bench) -> None:
    bench.start(0)
    flash = bench.folder(0) / "flash"
    first, older = bench.sensor(0).submit(b"first"), flash.read_bytes()
    second, newer = bench.sensor(0).submit(b"second"), flash.read_bytes()
    flash.write_bytes(older)
    assert are_pending_after_a_restart(bench, first, bench.sensor(0).submit(b"after the older"))
    flash.write_bytes(newer)
    refused(bench, "another flash has been copied over it; restart the daemon")
    assert are_pending_after_a_restart(bench, first, second)


def test_a_flash_file_that_is_cut_short_takes_no_more(tmp_path: Path) -> None:
    with closing(open_flash(tmp_path / "flash")) as flash:
        os.truncate(flash.path, BLOCK_BYTES)
        flash.program(0, b"lost")
        with pytest.raises(OSError, match="its size has been changed"):
            flash.sync()


def test_a_flash_file_is_made_private_before_the_mote_boots_and_before_each_write(bench: Bench) -> None:
    flash = bench.folder(0) / "flash"
    flash.touch()
    uses: list[Callable[[], object]] = [lambda: bench.start(0), lambda: bench.sensor(0).submit(b"frost")]
    for use in uses:
        flash.chmod(0o644)
        use()
        assert stat.S_IMODE(flash.stat().st_mode) == 0o600
    bench.wait_for_log(0, "is now private")


def test_nothing_is_written_to_an_open_file_of_another_user(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def deny(*_: object) -> None:
        raise PermissionError(errno.EPERM, "Operation not permitted")

    monkeypatch.setattr(os, "fchmod", deny)
    with closing(open_flash(tmp_path / "flash")) as flash:
        flash.path.chmod(0o666)
        flash.program(0, b"key")
        with pytest.raises(OSError, match="give it to the daemon's user, with mode 600"):
            flash.sync()
        assert b"key" not in flash.path.read_bytes()
        flash.path.chmod(0o600)
        flash.sync()
        assert b"key" in flash.path.read_bytes()


def test_a_chip_that_every_user_may_read_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    nor = struct.pack("BIIIIIQ", 3, 0xC00, FLASH_BYTES, BLOCK_BYTES, 1, 0, 0)
    monkeypatch.setattr(fcntl, "ioctl", lambda *_: nor)
    path = tmp_path / "chip"
    path.write_bytes(ERASED * FLASH_BYTES)
    path.chmod(0o664)
    with path.open("r+b") as chip:
        with pytest.raises(UserError, match="run `chmod o= "):
            MtdFlash(path, chip.fileno())
        path.chmod(0o660)
        MtdFlash(path, chip.fileno())


def test_fates_that_could_not_be_read_are_not_written_over(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail(*_: object, **__: object) -> None:
        raise OSError(errno.EIO, "Input/output error")

    path = tmp_path / "fates.txt"
    Fates(path).add([ReadingEvent("old", "expired")])
    with monkeypatch.context() as failing:
        failing.setattr(Path, "open", fail)
        failing.setattr(os, "fsync", fail)
        fates = Fates(path)
        fates.add([ReadingEvent("new", "sealed")])
    fates.add([])
    assert fates.states == Fates(path).states == {"old": "expired", "new": "sealed"}


def test_a_daemon_that_cannot_read_its_fates_calls_none_unknown(bench: Bench) -> None:
    path = bench.folder(0) / "fates.txt"
    path.mkdir()
    bench.start(0)
    assert bench.sensor(0).fate(bench.sensor(0).submit(b"frost")) == "pending"
    with pytest.raises(UserError, match=r"fates\.txt cannot be read"):
        bench.sensor(0).fate("0-000000-0")
    assert "fates.txt cannot be read" in bench.sensor(0).status()["troubles"][0]


def test_the_first_image_is_not_taken_for_the_flash(bench: Bench) -> None:
    image = bench.folder(0) / "first-flash.img"
    before = image.read_bytes()
    done = program("mote", bench.folder(0), "--radio", bench.radio, "--flash", image, timeout=PATIENCE_S)
    assert_one_line(done, "cannot be the flash, as the daemon deletes that file; leave --flash out")
    assert image.read_bytes() == before
    bench.start(0)
    assert are_pending_after_a_restart(bench, bench.sensor(0).submit(b"frost"))
