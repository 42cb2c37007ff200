"""A daemon whose file has a bad spot, or is read-only (M35, M43)."""

import errno
import os
from contextlib import closing, suppress

import pytest

from frostline.device.first_image import prepare_flash
from frostline.device.flash import open_flash
from frostline.device.settings_file import read_settings
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.reading import reading_id
from frostline.upgrade.former_mote import PENDING, FormerMote
from tests.support.device.worn_flash import fail_at
from tests.support.mote_host import MoteHost, pull
from tests.support.stored import held
from tests.support.upgrade.power_cuts import mote_of


def for_the_drone(board):
    return {reading_id(own.raw) for own in pull(board.mote, board.mote.config, board._clock_s).readings}


@pytest.mark.slow
@pytest.mark.parametrize("block", range(7))
def test_it_logs_and_seals_past_a_block_that_takes_no_writes(board, monkeypatch, block):
    readings = [board.offer() for _ in range(10)]
    fail_at(monkeypatch, "pwrite", block * BLOCK_BYTES)
    for _ in range(2):
        readings += [board.offer() for _ in range(150)]
        board.seal()
        board.restart()
    assert for_the_drone(board) == set(readings) and not board.mote.source.pending_count


def test_a_write_does_not_make_a_passing_misread_last(board, monkeypatch):
    def misread(descriptor, size, offset, real=os.pread):
        data = real(descriptor, size, offset)
        return bytes(byte ^ 0x55 * (at in wrong) for at, byte in enumerate(data, offset))

    readings = {board.offer() for _ in range(30)}
    start = board.mote.state.store.readings.stream.segments[0].place * BLOCK_BYTES
    wrong = range(start + 512, start + 1024)
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", misread)
        readings.add(board.offer())
    assert for_the_drone(board) == readings


def test_or_that_fails_only_at_the_sync(board, monkeypatch):
    def write(descriptor, data, offset, real=os.pwrite):
        lost.append(offset // BLOCK_BYTES == bad)
        return len(data) if lost[-1] else real(descriptor, data, offset)

    def sync(_):
        has_lost, lost[:] = any(lost), []
        if has_lost:
            raise OSError(errno.EIO, "Input/output error")

    lost, bad = [], board.mote.state.store.chip.free[1]
    monkeypatch.setattr(os, "pwrite", write)
    monkeypatch.setattr(os, "fdatasync", sync)
    readings = {board.offer() for _ in range(150)}
    board.restart()
    assert for_the_drone(board) == readings


def test_a_block_that_comes_back_is_noticed_beside_one_that_stays_bad(board, monkeypatch):
    flash = board.daemon._flash
    fail_at(monkeypatch, "pread", 40 * BLOCK_BYTES)
    with monkeypatch.context() as passing:
        fail_at(passing, "pread", 30 * BLOCK_BYTES)
        flash.skip_bad_blocks()
        assert not flash.is_whole_again()
    assert flash.is_whole_again()


@pytest.mark.slow
def test_an_unreadable_byte_hides_two_readings_at_most(board, monkeypatch):
    readings = {board.offer() for _ in range(40)}
    fail_at(
        monkeypatch, "pread", board.mote.state.store.readings.stream.segments[0].place * BLOCK_BYTES + 400
    )
    for _ in range(2):
        readings.add(board.offer())
        assert 1 <= len(readings - for_the_drone(board)) <= 2
        board.restart()


@pytest.mark.slow
@pytest.mark.parametrize("block", range(12))
def test_a_block_that_cannot_be_read_only_during_an_upgrade_loses_no_reading(tmp_path, monkeypatch, block):
    folder = mote_of("0.3.0-coded", 3, tmp_path)
    config, former = read_settings(folder.settings).config, FormerMote(folder.flash.read_bytes())
    with closing(open_flash(folder.flash)) as flash, monkeypatch.context() as bad, suppress(OSError):
        for at in range(0, BLOCK_BYTES, 64):
            fail_at(bad, "pread", block * BLOCK_BYTES + at)
        flash.skip_bad_blocks()
        prepare_flash(flash, config, folder.first_image)
    with closing(open_flash(folder.flash)) as flash:
        prepare_flash(flash, config, folder.first_image)
        kept = held(MoteHost(flash, 100_000, config)).keys()
    assert kept == {reading_id(one.raw) for one in former.readings.values()}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("call", "block"), [("pread", 2), ("pread", 40), *(("pwrite", one) for one in (0, 1, 2, 40))]
)
def test_a_bad_byte_stops_no_upgrade(tmp_path, monkeypatch, block, call):
    folder = mote_of("0.3.0-coded", 3, tmp_path)
    config, former = read_settings(folder.settings).config, FormerMote(folder.flash.read_bytes())
    pending = {reading_id(one.raw) for one in former.readings.values() if one.fate == PENDING}
    fail_at(monkeypatch, call, block * BLOCK_BYTES + 20)
    with closing(open_flash(folder.flash)) as flash:
        flash.skip_bad_blocks()
        prepare_flash(flash, config, folder.first_image)
        host = MoteHost(flash, 100_000, config)
        assert pending and pending | {host.offer() for _ in range(100)} <= held(host).keys()


@pytest.mark.slow
@pytest.mark.parametrize("code", [errno.EROFS, errno.EACCES])
def test_on_a_read_only_disk_it_answers_the_drone_and_sees_when_that_ends(board, monkeypatch, code):
    def refusing(path, flags, *more, real=os.open):
        if flags & os.O_ACCMODE != os.O_RDONLY:
            raise OSError(code, os.strerror(code))
        return real(path, flags, *more)

    reading = board.offer()
    with monkeypatch.context() as read_only:
        read_only.setattr(os, "open", refusing)
        board.restart()
        assert "Read-only" in board.submit()["refused"] and for_the_drone(board) == {reading}
        assert not board.daemon._flash.is_whole_again()
    assert board.daemon._flash.is_whole_again()
