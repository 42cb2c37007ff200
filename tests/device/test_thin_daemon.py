"""A lone daemon with thin shares, in the histories that gave the other store a wrong fate or time."""

import errno
import os
import shutil
import time

import pytest

from frostline.device import fates
from frostline.device.first_image import first_image
from frostline.device.flash import FileFlash
from frostline.device.settings_file import MoteSettings
from frostline.drone.corrections import correction_of
from frostline.drone.decode import Recovered
from frostline.drone.rosters import Rosters
from frostline.drone.visit_client import VisitContext, run_dialogue, visit_mote
from frostline.formats import numbers
from frostline.formats.limits import BLOCK_BYTES, DEFAULT_PROTOCOL, HOUR_S
from frostline.formats.reading import is_marked_in_doubt, salt_of, stamp_s_of
from frostline.formats.survey import Survey
from frostline.mote.state import OwnReading
from tests.device.test_fates import Board
from tests.support.known import known_bug, promised
from tests.support.mote_host import _OneKey
from tests.support.small_mesh import fail

CONFIG = Survey("bench", 4, 4, DEFAULT_PROTOCOL, bytes(32), 48, 3, 2).config_of(0)
FULL = "ab" * 64  # a payload with no zeros to leave out


class ThinBoard(Board):
    settings = MoteSettings("bench", DEFAULT_PROTOCOL, 0, 1, CONFIG)

    def ask(self, **request):
        reply = self.daemon._answer_sensor(request)
        self.daemon._host._pass_on(self.daemon)
        return reply

    def submit(self, **more):
        return self.ask(do="submit", payload=FULL, uptime_s=self.up_s, **more)

    def offer(self):
        return self.submit()["reading"]

    def seal(self):
        pending = self.mote.state.store.readings.pending()
        self.mote.source.seal([OwnReading(b"", 0, one.position) for one in pending])
        self.wait(1)

    def fill(self):
        """Return what it took before it refused one."""
        readings = []
        while reading := self.submit(will_retry=True).get("reading"):
            readings.append(reading)
        return readings

    def visit(self, true_s):
        def business(client):
            yield from client.synchronise()
            return client.freshness

        context = VisitContext(_OneKey(CONFIG), Rosters.at_deployment(CONFIG.deployed), lambda: true_s, 0, 1)
        dialogue = visit_mote(context, CONFIG.mote, business)
        told = run_dialogue(dialogue, lambda frame: list(self.mote.handle_request(frame, time.time())))
        return correction_of(told, round(true_s), round(true_s), False)

    def lose_side_files(self):
        for path in self.folder.fates, self.folder.clock_setting:
            path.unlink(missing_ok=True)


@pytest.fixture
def board(tmp_path, monkeypatch):
    monkeypatch.setattr("os.fdatasync", lambda _: None)
    (tmp_path / "flash").write_bytes(first_image(CONFIG))
    board = ThinBoard(tmp_path, monkeypatch)
    with board.stack:
        yield board


def dated_s(reading, correction):
    at_s = stamp_s_of(reading)
    found = Recovered(**dict.fromkeys(Recovered._fields) | {"reading": reading, "at_s": at_s})
    return at_s + correction.step_s if correction and correction.covers(found) else at_s


# Fates


@pytest.mark.parametrize(("rate", "step_s"), [(1, 540), (1.7, 200), (3, 0)])
def test_no_clock_and_no_restart_expires_a_reading(board, rate, step_s):
    board.rate, reading = rate, board.offer()
    for _ in range(8):
        board.wait(CONFIG.window_s / 4)
        board._clock_s += step_s
        board.restart()
    assert board.fate(reading) == "pending"


def test_the_flash_alone_gives_the_fates_of_all_that_it_holds(board, monkeypatch):
    with monkeypatch.context() as broken:
        broken.setattr(fates.Fates, "_append", fail)
        readings = []
        for _ in range(10):
            readings += [board.offer() for _ in range(200)]
            board.seal()
        pending = board.offer()
        board.wait(HOUR_S)
    board.lose_side_files()
    board.restart()
    assert {board.fate(reading) for reading in readings[::97]} == {"sealed"}
    assert (board.fate(pending), board.fate("0-000000-0")) == ("pending", "unknown")


def erased_for_room(board):
    first = board.offer()
    for _ in range(15):
        board.seal()
        for _ in range(200):
            board.offer()
    assert not board.mote.source.is_sealed(first)
    return first


def test_a_fate_outlasts_its_readings_erasure(board):
    first = erased_for_room(board)
    board.restart()
    assert board.fate(first) == "sealed"


def test_a_reading_expires_only_for_room_and_may_seal_after_a_rollback(board):
    first, *_, last = board.fill()
    board.wait(CONFIG.window_s + 3 * HOUR_S)
    image = board.folder.flash.read_bytes()
    assert board.fate(first) == "pending"
    assert len(board.fill()) > 2_000
    assert (board.fate(first), board.fate(last)) == ("expired", "pending")
    board.restart()
    assert board.fate(first) == "expired"
    board.restart(image)
    assert board.fate(first) == "pending"
    board.seal()
    assert board.fate(first) == "sealed"


def test_a_fast_clock_expires_no_reading_within_its_window(board):
    board.rate = 1.7
    first, *_ = board.fill()
    board.wait(31 * HOUR_S)
    board.fill()
    assert board.fate(first) == "pending"


@known_bug("M15")
def test_the_fate_of_an_erased_reading_outlasts_a_disk_that_takes_no_writes(board, monkeypatch):
    with monkeypatch.context() as broken:
        broken.setattr(fates.Fates, "_append", fail)
        first = erased_for_room(board)
    board.restart()
    with promised():
        assert board.fate(first) == "sealed"


def test_a_refusal_is_counted_across_boots_unless_the_sensor_will_retry(board):
    taken = board.fill()
    assert "no room" in board.submit(will_retry=True)["refused"] and not board.mote.source.refusals
    assert "no room" in board.submit()["refused"]
    assert board.ask(do="status")["pending"] == len(taken) > 2_000
    board.seal()
    assert numbers.follows_refusal(salt_of(board.offer()))
    board.restart()
    assert [count for _, _, count in board.mote.source.refusals] == [1]


# A flash that fails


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


@pytest.mark.parametrize("which", ["registers", "pages", "oldest", "middle", "newest", "next free", "free"])
def test_only_a_bad_block_that_may_be_in_use_stops_it(board, monkeypatch, which):
    board.visit(time.time())
    for _ in range(100):
        board.offer()
    store = board.mote.state.store
    oldest, middle, newest = [one.place for one in store.readings.stream.segments]
    blocks = {"oldest": oldest, "middle": middle, "newest": newest, "pages": store.pages.segments[0].place}
    blocks |= {"registers": store.registers._stream.segments[-1].place, "next free": store.chip.free[0]}
    restart_without(board, blocks.get(which, 40), monkeypatch)
    assert ("refused" in board.submit()) == ("free" not in which)


def test_with_a_block_that_cannot_be_read_it_boots_and_writes_nothing(board, monkeypatch):
    readings = [board.offer() for _ in range(100)]
    before = board.folder.flash.read_bytes()
    with monkeypatch.context() as bad:
        block = board.mote.state.store.readings.stream.segments[0].place
        restart_without(board, block, bad)
        board.wait(HOUR_S)
        assert f"block {block} cannot be read" in board.submit()["refused"]
        assert "error" in board.ask(do="fate", reading=readings[0]) and board.fate(readings[-1]) == "pending"
        assert board.folder.flash.read_bytes() == before
    board.restart()
    assert board.ask(do="status")["pending"] == 100


# Clocks


@pytest.mark.parametrize(
    ("first_s", "next_s", "is_in_doubt"),
    [(-1e9, -1e9, True), (-1e9, -1e9 + 9_000, True), (9e4, -1e9, True), (9e4, 9e4, True), (9e4, 1e5, False)],
    ids=["1970", "1970 and slow to start", "1970 at last", "a saved time", "sound"],
)
def test_a_clock_that_starts_again_at_a_reboot_costs_no_reading_its_time(board, first_s, next_s, is_in_doubt):
    """The board's clock shows those times at two boots, which are at 90,000 s and 100,000 s."""
    board._clock_s = first_s
    board.restart()
    board.wait(HOUR_S)
    board.visit(9e4 + 60 + HOUR_S)
    board._clock_s, board.up_s = next_s, 20.0
    board.restart()
    taken_s = {}
    for hour in range(3):
        taken_s[board.offer()] = 1e5 + 60 + hour * HOUR_S
        board.wait(HOUR_S)
    assert set(map(is_marked_in_doubt, taken_s)) == {is_in_doubt}
    correction = board.visit(1e5 + 60 + 3 * HOUR_S)
    taken_s[board.offer()] = 1e5 + 60 + 3 * HOUR_S
    assert {one: dated_s(one, correction) for one in taken_s} == pytest.approx(taken_s, abs=30)


def test_nor_does_a_first_boot_at_1970_with_a_flight_after_the_window(board):
    board._clock_s = -1e9
    board.restart(first_image(CONFIG))
    reading = board.offer()
    board.wait(2 * CONFIG.window_s)
    for later_s in 0, HOUR_S:  # in case the first flight is killed
        board.wait(later_s)
        assert dated_s(reading, board.visit(time.time() + 1e9 + 5_000)) == pytest.approx(5_060, abs=30)


def test_the_number_of_a_reading_that_found_no_room_is_not_in_the_corrected_run(board):
    board._clock_s = -1e9
    board.restart()
    board.fill()
    correction = board.visit(5_000)
    board.seal()
    assert dated_s(board.offer(), correction) == pytest.approx(5_060, abs=30)
    assert board.visit(5_060).readings == correction.readings


def test_a_visit_corrects_no_reading_across_a_slip_of_the_clock(board):
    board._clock_s = -1e9
    board.restart()
    board.offer()
    board._clock_s += 200
    board.daemon._checked_s(time.time)
    assert board.visit(5_000) is None


@pytest.mark.parametrize("lost", range(4))
def test_a_lost_block_leaves_the_clock_right_or_in_doubt(board, lost):
    board.visit(time.time() + 5 * HOUR_S)
    for _ in range(2):
        board.wait(2 * HOUR_S)
        for _ in range(100):
            board.mote.state.save_state()
    board.visit(time.time() + 9 * HOUR_S)
    image = bytearray(board.folder.flash.read_bytes())
    image[lost * BLOCK_BYTES : (lost + 1) * BLOCK_BYTES] = b"\xff" * BLOCK_BYTES
    board.restart(bytes(image))
    reading = board.offer()
    assert is_marked_in_doubt(reading) or abs(stamp_s_of(reading) - time.time() - 9 * HOUR_S) < 30


def test_a_setting_that_the_flash_would_not_take_outlasts_a_restart(board, monkeypatch):
    with monkeypatch.context() as failing:
        failing.setattr(os, "pwrite", fail)
        board.visit(time.time() + 5 * HOUR_S)
        board.daemon._setting.note()
    board.restart()
    assert stamp_s_of(board.offer()) == pytest.approx(time.time() + 5 * HOUR_S, abs=30)
    assert not board.folder.clock_setting.exists()


def test_the_status_says_what_a_wipe_has_left_in_doubt(board):
    assert board.ask(do="status")["doubts"] == []
    board.folder.flash.unlink()
    board.restart()
    clock, roster = board.ask(do="status")["doubts"]
    assert "clock" in clock and "roster" in roster
