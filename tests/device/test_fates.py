"""What a sensor is told of its reading is true, whatever the clock, the flash and the disk have done."""

import re
import resource

import pytest

from frostline.device import fates
from frostline.device.fate_runs import RUNS_MAX
from frostline.formats import numbers
from frostline.formats.reading import reading_id, sign_reading
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import ReadingEvent
from frostline.mote.store.registers import FATES
from tests.support.device.board import CONFIG, Board
from tests.support.device.fates import erased_for_room
from tests.support.small_mesh import fail
from tests.support.stored import pending_on

pytestmark = pytest.mark.slow


def test_a_reading_that_seals_after_a_rollback_is_not_called_erased(board: Board) -> None:
    reading, image = board.first_reading(), board.folder.flash.read_bytes()
    board.fetch()
    assert board.fate_for_room(reading) == "erased"
    board.restart(image)
    assert board.fate(reading) == "fetched"
    board.seal()
    assert board.fate(reading) == "sealed"
    board.restart(image)
    board.fetch()
    assert board.fate_for_room(reading) == "sealed"


def test_what_an_earlier_release_erased_stays_expired(board: Board) -> None:
    kept = board.offer()
    board.folder.fates.write_text(f"\n0-000000-0 expired\n{kept} expired")
    board.restart()
    assert (board.fate("0-000000-0"), board.fate(kept)) == ("expired", "pending")


def test_without_its_file_of_fates_a_daemon_says_unknown_of_what_it_has_erased(board: Board) -> None:
    """A flash of fixed size cannot name every reading that it has ever had."""
    reading = board.first_reading()
    board.fetch()
    assert board.fate_for_room(reading) == "erased"
    board.folder.fates.unlink()
    board.restart()
    assert board.fate(reading) == "unknown"


def test_a_fate_outlasts_a_disk_that_is_still_full_when_the_daemon_stops(board: Board, monkeypatch) -> None:
    with monkeypatch.context() as full:
        full.setattr(fates.Fates, "_append", fail)
        reading = board.offer()
        board.seal()
        board.wait(CONFIG.window_s + 3 * HOUR_S)
        board.mote.state.save_state()  # so that the boot knows its age
        board.restart()
        board.wait(HOUR_S)
    board.restart()
    board.wait(HOUR_S)
    assert board.fate(reading) == "sealed" == fates.Fates(board.folder.fates).state_of(reading)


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


def test_a_fate_outlasts_its_readings_erasure(board):
    first = erased_for_room(board)
    board.restart()
    assert board.fate(first) == "sealed"


def test_a_full_mote_refuses_aloud_until_its_readings_are_fetched(board):
    first, *_, last = readings = board.fill()
    assert any("its flash is full" in one for one in board.ask(do="status")["troubles"])
    board.wait(CONFIG.window_s + 3 * HOUR_S)
    readings += board.fill()  # an upload has left room for the usual readings
    assert board.fate(first) == "pending" and "no room" in board.submit()["refused"]
    assert any("its flash is full" in one for one in board.ask(do="status")["troubles"])
    assert board.mote._view.report().room_bytes == 0
    board.fetch()
    status = board.ask(do="status")
    assert status["fetched"] == status["pending"] == len(readings) and "full" not in str(status["troubles"])
    later = [board.offer() for _ in range(1_000)]
    for _ in range(2):
        assert [board.fate(one) for one in (first, last, later[0])] == ["erased", "fetched", "pending"]
        board.restart()


def test_more_fates_than_the_flash_holds_outlast_a_full_disk(board: Board, monkeypatch) -> None:
    """No file of fates can grow, and no other can be made."""
    size = board.folder.fates.stat().st_size if board.folder.fates.exists() else 0
    append = fates.Fates._append

    def append_within_the_size(self: fates.Fates, lines: bytes) -> None:
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, (size, limits[1]))
        try:
            append(self, lines)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)

    monkeypatch.setattr(fates.Fates, "_append", append_within_the_size)
    monkeypatch.setattr("frostline.device.files.writing", fail)
    first = erased_for_room(board)
    board.restart()
    assert board.fate(first) == "sealed"


@pytest.mark.parametrize("state", ["sealed", "expired"])
def test_no_fate_is_forgotten_for_those_that_came_after_it(board: Board, state: str) -> None:
    for at in range(0, 8 * fates.KEPT, 1_000):
        board.daemon.notify([ReadingEvent(f"0-000000-{at + one:016x}", state) for one in range(1_000)])
    for _ in range(2):
        assert {board.fate(f"0-000000-{at:016x}") for at in range(0, 8 * fates.KEPT, 999)} == {state}
        assert board.fate("0-000000-0") == "unknown" and len(board.daemon._fates.states) < 3 * fates.KEPT
        board.restart()


def test_the_status_says_when_it_counts_only_the_latest_fates(board: Board) -> None:
    for told in range(3_000, 4 * fates.KEPT, 3_000):
        board.daemon.notify([ReadingEvent(f"0-000000-{told + one:016x}", "sealed") for one in range(3_000)])
        status = board.ask(do="status")
        assert status["sealed"] == (status.get("of_latest") or told)


@pytest.mark.long
def test_the_fate_of_an_erased_reading_outlasts_a_disk_that_takes_no_writes(board, monkeypatch):
    with monkeypatch.context() as broken:
        broken.setattr(fates.Fates, "_append", fail)
        sealed = erased_for_room(board)
        board.seal()
        fetched, *_ = board.fill()
        for _ in range(3):
            board.fetch()
            board.fill()
        board.restart()
        assert (board.fate(sealed), board.fate(fetched)) == ("sealed", "erased")
    for _ in range(2):
        board.restart()
        assert (board.fate(sealed), board.fate(fetched)) == ("sealed", "erased")
    assert not board.mote.state.store.registers.get(FATES)


@pytest.mark.parametrize("boots", [RUNS_MAX - 1, RUNS_MAX, 3 * RUNS_MAX])
def test_and_restarts_while_it_takes_none(board, monkeypatch, boots):
    monkeypatch.setattr(fates.Fates, "_append", fail)
    readings = []
    for _ in range(boots):
        readings.append(board.offer())
        board.seal()
        board.wait(HOUR_S)
        board.restart()
    erased_for_room(board)
    board.restart()
    assert set(map(board.fate, readings)) == {"sealed"}


def test_and_one_restart_among_seals_that_are_out_of_order(board, monkeypatch):
    monkeypatch.setattr(fates.Fates, "_append", fail)
    readings = [board.offer() for _ in range(4 * RUNS_MAX)]
    board.mote.source.seal(pending_on(board.mote)[::2])
    board.wait(HOUR_S)
    del board.mote.state.store.chip.free[3:]
    board.fill()
    board.restart()
    assert set(map(board.fate, readings[::2])) == {"sealed"}


def test_and_the_erasure_of_the_pages_among_which_they_lay(board, monkeypatch):
    monkeypatch.setattr(fates.Fates, "_append", fail)
    readings = [f"0-000000-{1 << 50 | number << 35:x}" for number in range(3 * RUNS_MAX)]
    board.daemon.notify([ReadingEvent(one, "sealed") for one in readings])
    pages = board.mote.state.store.pages
    pages.open_block(0)
    pages.drop(pages.segments[0])
    board.daemon.notify([])
    board.restart()
    assert set(map(board.fate, readings)) == {"sealed"}


def test_a_start_saves_every_seal_that_a_kill_left_untold_before_it_takes_a_call(board, monkeypatch):
    readings = [board.offer() for _ in range(1_500)]
    board.mote.source.seal(pending_on(board.mote))
    monkeypatch.setattr(Board, "wait", lambda one, _: one.daemon._host._pass_on(one.daemon))
    board.restart()
    assert fates.Fates(board.folder.fates).states == dict.fromkeys(readings, "sealed")


def test_a_run_gives_its_fate_to_no_other_reading(tmp_path):
    def reading(number, at_s=0):
        return reading_id(sign_reading(CONFIG.own_key, 0, numbers.salt_of(number, False), at_s, bytes(64)))

    path, kept = tmp_path / "missing" / "fates.txt", []
    told = {
        reading(number): {4: "fetched", 5: "expired"}.get(number) or "sealed" for number in (4, 0, 1, 3, 5)
    }
    fates.Fates(path, b"", kept.append).add(told.items())
    path.parent.mkdir()
    fates.Fates(path, kept[-1])
    right, sound = (
        told | dict.fromkeys([reading(2), reading(6), reading(1, HOUR_S)]),
        path.read_bytes().rstrip(),
    )
    assert {one: fates.Fates(path).state_of(one) for one in right} == right
    for bit in range(8 * len(sound)):
        path.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        mended = fates.Fates(path)
        assert all(mended.state_of(one) in (state, None) for one, state in right.items())


def refused_in_doubt(board, monkeypatch):
    """The id of a reading whose write fails, and cannot be struck out at once."""
    board.offer()  # so that no other write is due first
    with monkeypatch.context() as broken:
        broken.setattr("os.fdatasync", fail)
        return re.search(r"even so, as ([0-9a-f-]+)", board.submit()["refused"])[1]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_reading_that_was_struck_out_never_gets_the_fate_of_another(board, monkeypatch, restarts):
    monkeypatch.setattr(fates.Fates, "_append", fail)
    struck = refused_in_doubt(board, monkeypatch)
    board.wait(300)
    later = [board.offer() for _ in range(2)]
    if restarts:
        board.restart()
    board.seal()
    for _ in range(2):
        assert [*map(board.fate, [struck, *later])] == ["unknown", "sealed", "sealed"]
        board.restart()


def test_writes_that_were_struck_out_cost_no_segment(board, monkeypatch):
    for _ in range(3):
        refused_in_doubt(board, monkeypatch)
        board.wait(300)
        board.first_reading()
    for _ in range(3):
        board.restart()
        assert not board.mote.state.store.bad_segments()


def test_a_question_does_not_read_the_file_and_a_repeated_notice_does_not_lengthen_it(board, monkeypatch):
    monkeypatch.setattr(fates, "KEPT", 10)
    readings = [board.offer() for _ in range(100)]
    board.fetch()
    written = board.folder.fates.read_bytes().split()
    board.restart()
    monkeypatch.setattr(fates.Fates, "_file_lines", fail)
    assert set(map(board.fate, readings)) == {"fetched"}
    assert board.folder.fates.read_bytes().split() == written
