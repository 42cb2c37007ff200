"""A lone daemon whose flash fails refuses aloud, and loses nothing that it took."""

import errno
import os
import shutil
import time

import pytest

from frostline.device.flash import FileFlash
from frostline.formats.limits import FLASH_BYTES
from frostline.formats.survey import BLOCK_BYTES, HOUR_S
from frostline.mote.ports import Refused
from frostline.mote.store.chip import _TRIES
from frostline.sim.flash import MemoryFlash, deployed
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import FailingFlash, fail
from tests.support.store.misreads import WRONG
from tests.support.upgrade.misreads import misreading


@pytest.mark.slow
@pytest.mark.parametrize("call", ["fdatasync", "pwrite", "pread"])
def test_a_failing_flash_refuses_aloud_and_keeps_nothing_that_it_refused(board, monkeypatch, call):
    def broken(*_):
        raise OSError(errno.EIO, "Input/output error")

    kept = board.offer()
    with monkeypatch.context() as failing:
        failing.setattr(os, call, broken)
        assert "the flash failed" in board.submit()["refused"]
        board.wait(HOUR_S)
        assert "does not work yet" in board.submit()["refused"]
        assert "the flash is failing" in board.ask(do="status")["troubles"][0]
        assert board.ask(do="fate", reading=kept).get("state", "pending") == "pending"
    board.wait(300)
    later = board.offer()
    board.restart()
    assert board.ask(do="status")["pending"] == 2
    assert board.fate(kept) == board.fate(later) == "pending"
    assert sum(count for _, _, count in board.mote.source.refusals) == 2


@pytest.mark.slow
@pytest.mark.parametrize("how", ["replaced", "copied over"])
def test_no_reading_goes_into_a_flash_that_was_swapped(board, how):
    path, old = board.folder.flash, board.folder.flash.read_bytes()
    board.offer()
    other = path.read_bytes()
    board.restart(old)
    board.offer()
    if how == "replaced":
        shutil.copy(path, path.with_name("copy")).replace(path)
    else:
        path.write_bytes(other)
        os.utime(path, ns=(1, 1))
    before = path.read_bytes()
    assert "refused" in board.submit() and how in board.ask(do="status")["troubles"][0]
    assert path.read_bytes() == before


def restart_without(board, block, patch):
    def read(descriptor, size, offset):
        return fail() if offset // BLOCK_BYTES == block else pread(descriptor, size, offset)

    def check_first(flash, *arguments):
        make(flash, *arguments)
        flash.skip_bad_blocks()

    pread, make = os.pread, FileFlash.__init__
    patch.setattr(os, "pread", read)
    patch.setattr(FileFlash, "__init__", check_first)
    board.restart()


@pytest.mark.slow
@pytest.mark.parametrize("which", ["registers", "pages", "oldest", "middle", "newest", "next free", "free"])
def test_no_bad_block_stops_it_and_what_that_holds_comes_back_with_it(board, monkeypatch, which):
    board.visit(time.time())
    readings = [board.offer() for _ in range(100)]
    store = board.mote.state.store
    oldest, middle, newest = [one.place for one in store.readings.stream.segments]
    blocks = {"oldest": oldest, "middle": middle, "newest": newest, "pages": store.pages.segments[0].place}
    blocks |= {"registers": store.registers._stream.segments[-1].place, "next free": store.chip.free[0]}
    with monkeypatch.context() as bad:
        restart_without(board, blocks.get(which, 40), bad)
        readings += [board.offer() for _ in range(100)]
        board.wait(HOUR_S)
    board.restart()
    assert {board.fate(one) for one in readings} == {"pending"}


@pytest.mark.slow
def test_it_logs_on_once_its_only_block_of_registers_has_stayed_unreadable(board, monkeypatch):
    readings = [board.offer() for _ in range(3)]
    older, newer = (one.place for one in board.mote.state.store.registers._stream.segments)
    board.daemon._flash.erase(older)
    board.daemon._flash.sync()
    with monkeypatch.context() as bad:
        restart_without(board, newer, bad)
        board.wait(3 * HOUR_S)
        readings.append(board.offer())
        board.restart()
        readings.append(board.offer())
    board.restart()
    assert {board.fate(one) for one in readings} == {"pending"}


@pytest.mark.slow
def test_with_a_block_that_cannot_be_read_it_boots_and_leaves_that_alone(board, monkeypatch):
    readings = [board.offer() for _ in range(100)]
    before = board.folder.flash.read_bytes()
    with monkeypatch.context() as bad:
        block = board.mote.state.store.readings.stream.segments[0].place
        restart_without(board, block, bad)
        board.wait(HOUR_S)
        assert "cannot read" in board.ask(do="status")["troubles"][0]
        assert "error" in board.ask(do="fate", reading=readings[0]) and board.fate(readings[-1]) == "pending"
        board.seal()
        board.wait(HOUR_S)
        assert before[block * BLOCK_BYTES :][:BLOCK_BYTES] in board.folder.flash.read_bytes()
    board.restart()
    assert [board.fate(one) for one in readings] == ["pending"] * 46 + ["sealed"] * 54


_AFTER_THE_READING = 3  # syncs that may fail: of its flag, and of the marks of a boot's first reading


@pytest.mark.parametrize("before", range(6))
@pytest.mark.parametrize("lasts", [False, True])
def test_a_reading_that_was_refused_is_not_pending_after_a_boot(before: int, lasts: bool) -> None:
    """A sync fails at every try, or until the test mends it. It is so many `before` the reading's own."""

    def sync() -> None:
        syncs.append(None)
        (fail if 0 <= len(syncs) - failed < _TRIES or (lasts and len(syncs) > failed) else chip.sync)()

    sound, syncs = MoteHost(FailingFlash(MemoryFlash(deployed()), "nothing")), []
    sound.flash.sync = lambda: syncs.append(None)
    sound.offer()
    chip, failed, syncs = MemoryFlash(deployed()), len(syncs) - _AFTER_THE_READING - before, []
    host = MoteHost(FailingFlash(chip, "nothing"))
    host.flash.sync = sync
    with pytest.raises(Refused) as refusal:
        host.offer()
    assert ("may have kept" in str(refusal.value)) == (lasts and not before)
    for _ in range(3 * lasts):
        with pytest.raises(Refused, match="does not work yet"):
            host.offer()
    host.flash.sync = chip.sync
    host.wait(lasts * 300)
    chip.sync()
    rebooted = MoteHost(chip, host.clock_s + 1)
    assert not rebooted.mote.source.pending_count and not rebooted.notices


@pytest.mark.parametrize("after", range(_AFTER_THE_READING))
@pytest.mark.parametrize("lasts", [False, True])
def test_a_sync_that_fails_after_the_readings_own_leaves_it_accepted(after: int, lasts: bool) -> None:
    def sync() -> None:
        syncs.append(None)
        (fail if 0 <= len(syncs) - failed < _TRIES or (lasts and len(syncs) > failed) else chip.sync)()

    sound, syncs = MoteHost(FailingFlash(MemoryFlash(deployed()), "nothing")), []
    sound.flash.sync = lambda: syncs.append(None)
    sound.offer()
    chip, failed, syncs = MemoryFlash(deployed()), len(syncs) - after, []
    host = MoteHost(FailingFlash(chip, "nothing"))
    host.flash.sync = sync
    reading = host.offer()
    assert len(syncs) >= failed
    assert MoteHost(MemoryFlash(chip.snapshot()), host.clock_s + 1).pending() == [reading]


@pytest.mark.slow
@pytest.mark.parametrize("wrong", WRONG)
def test_a_boot_that_misreads_all_of_a_file_loses_nothing_and_logs_again_once_that_passes(board, wrong):
    readings = [board.offer() for _ in range(100)]
    with misreading([0], FLASH_BYTES, wrong):
        board.restart()
        assert "refused" in board.submit() and board.ask(do="status")["troubles"]
    board.wait(1.2 * HOUR_S)
    board.mote.state.store.note_fresh(1, board.mote.state.now_s)
    readings += [board.offer() for _ in range(100)]
    for _ in range(2):
        assert {board.fate(one) for one in readings} == {"pending"}
        board.restart()
