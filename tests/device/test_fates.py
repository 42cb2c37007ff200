"""What a sensor is told of its reading is true, whatever the clock, the flash and the disk have done."""

import resource
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest
from frostline.mote.storage.index import READINGS_MAX

from frostline.device import fates, sensor_server
from frostline.device.clock import Pace
from frostline.device.daemon import Daemon
from frostline.device.flash import open_flash
from frostline.device.folder import MoteFolder
from frostline.device.radio import DRONE, radio_opener
from frostline.device.sensor import Sensor
from frostline.device.settings_file import MoteSettings
from frostline.drone.corrections import correction_of
from frostline.drone.rosters import Rosters
from frostline.drone.visit_client import VisitClient, VisitContext, run_dialogue, visit_mote
from frostline.formats.call import pack_call
from frostline.formats.frames import Hello, pack_frame
from frostline.formats.reading import is_marked_in_doubt
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import ReadingEvent, Refused
from frostline.testbed.flash import MemoryFlash, deployed
from tests.device.test_adapters import CONFIG
from tests.device.test_dating import dated_s
from tests.support.bench import free_radio
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost, _OneKey, blank
from tests.support.small_mesh import FailingFlash, fail


class Board:
    """A lone daemon, whose timers are rung by hand. Its system's clock runs at `rate`."""

    settings = MoteSettings("bench", "guided", 0, 1, CONFIG)

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch) -> None:
        self.folder = MoteFolder(folder)
        self.rate = 1.0
        self.up_s = self._clock_s = 100.0
        self.stack = ExitStack()
        patch.setattr(time, "time", lambda: self._clock_s)
        patch.setattr(time, "clock_gettime", lambda _: self.up_s)
        self.restart()

    def restart(self, image: bytes = b"") -> None:
        self.stack.close()
        if image:
            self.folder.flash.write_bytes(image)
        settings = self.settings
        flash = open_flash(self.folder.flash, settings.config.flash_bytes)
        self.stack.callback(flash.close)
        listener = self.stack.enter_context(sensor_server.listen_at(self.folder.socket))
        radio = self.stack.enter_context(closing(radio_opener(free_radio(), CONFIG.mote)()))
        self.daemon = Daemon(settings, flash, lambda: radio, listener, self.folder)
        self.mote = self.daemon._mote
        self.wait(1)

    def pause(self, seconds: float) -> None:
        self.up_s += seconds
        self._clock_s += seconds * self.rate

    def wait(self, seconds: float) -> None:
        for _ in range(round(seconds / 60) or 1):
            self.pause(60)
            self.daemon._host._wake_if_due(self.daemon)
            self.daemon._host._pass_on(self.daemon)

    def offer(self) -> str:
        return self.mote.submit_reading(bytes(64), self._clock_s)

    def expire(self) -> None:
        """A window passes, and a new reading needs the place of the one that is pending."""
        self.wait(CONFIG.window_s + HOUR_S)
        self.mote.source._pending_max = 1
        self.offer()
        self.wait(1)

    def fate_for_room(self, reading: str) -> str:
        """Once a new reading has found no place beside those that are pending."""
        self.mote.source._pending_max = len(self.mote.store.pending)
        with suppress(Refused):
            self.offer()
        self.wait(1)
        return self.fate(reading)

    def seal(self) -> None:
        self.mote.source.seal(list(self.mote.store.pending.values()))
        self.wait(1)

    def fate(self, reading: str) -> str:
        return self.daemon._answer_sensor({"do": "fate", "reading": reading})["state"]


@pytest.fixture
def board(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Board]:
    monkeypatch.setattr("os.fdatasync", lambda _: None)
    board = Board(tmp_path, monkeypatch)
    with board.stack:
        yield board


@pytest.mark.parametrize("rate", [1, 1.7])
def test_a_fast_system_clock_expires_no_reading_early(board: Board, rate: float) -> None:
    board.rate, reading = rate, board.offer()
    board.wait(CONFIG.window_s / 2)
    board.restart()
    board.wait(CONFIG.window_s / 2 - 120)
    assert board.fate_for_room(reading) == "pending"


@pytest.mark.parametrize(
    ("step_s", "restarts"),
    [(step_s, restarts) for restarts in (False, True) for step_s in (130, 200, 540)],
)
def test_steps_of_the_clock_expire_no_reading_early(board: Board, step_s: int, restarts: bool) -> None:
    reading, ends_s = board.offer(), board.up_s + CONFIG.window_s
    for _ in range(20):
        board.wait(240)
        board.pause(30)
        board.offer()
        board._clock_s += step_s
        if restarts:
            board.restart()
    board.wait(ends_s - board.up_s - 60)
    assert board.fate_for_room(reading) == "pending"


@pytest.mark.parametrize(("down_s", "step_s"), [(30, 0), (30, 300), (900, 0), (900, 300)])
@pytest.mark.parametrize("is_the_systems", [False, True])
def test_restarts_expire_no_reading_early(
    board: Board, down_s: int, step_s: int, is_the_systems: bool
) -> None:
    reading, ends_s = board.offer(), board._clock_s + CONFIG.window_s + 20 * step_s
    for _ in range(20):
        board.wait(240)
        board.daemon._tend()
        board.pause(down_s)
        board._clock_s += step_s
        board.up_s = 20.0 if is_the_systems else board.up_s
        board.restart()
    board.wait(ends_s - board._clock_s - 60)
    assert board.fate_for_room(reading) == "pending"


@pytest.mark.parametrize("rate", [1, 1.7])
@pytest.mark.parametrize("step_s", [0, 200, 540])
def test_no_clock_and_no_restart_expires_a_reading(board: Board, rate: float, step_s: int) -> None:
    board.rate, reading = rate, board.offer()
    for _ in range(8):
        board.wait(CONFIG.window_s / 4)
        board._clock_s += step_s
        board.restart()
    assert board.fate(reading) == "pending"
    assert {path.name for path in board.folder.path.iterdir()} == {
        "flash",
        "fates.txt",
        "ages.txt",
        "sensor.sock",
    }


@pytest.mark.parametrize("slip_s", [0, -HOUR_S, 200], ids=["steady", "stops", "steps"])
def test_a_visit_corrects_no_reading_across_a_slip_of_the_clock(board: Board, slip_s: int) -> None:
    board.daemon._sensors._request_s = board.up_s
    board.daemon._answer_sensor({"do": "submit", "payload": "00"})
    board.wait(HOUR_S)
    board.up_s -= slip_s * (slip_s < 0)
    board._clock_s += slip_s * (slip_s > 0)
    board.daemon._take_frame(DRONE, pack_call([]))
    _, readings, _ = board.mote.source.stamps.run_at(board.mote.clock.sample())
    assert readings == (slip_s == 0)


@pytest.mark.parametrize("step_s", [0, 100, -100])
def test_nor_after_days_of_uptime(board: Board, step_s: int) -> None:
    for hours in 0, 144:
        board.pause(hours * HOUR_S)
        board.daemon._sensors._request_s = board.up_s
        board.daemon._answer_sensor({"do": "submit", "payload": "00"})
    board.pause(120)
    board._clock_s += step_s
    board.daemon._take_frame(DRONE, pack_call([]))
    _, readings, _ = board.mote.source.stamps.run_at(board.mote.clock.sample())
    assert readings == (step_s == 0)


@pytest.mark.parametrize("drift", [-150e-6, 0, 150e-6])
@pytest.mark.parametrize("step_s", [20, -20])
def test_a_second_crystal_may_drift_for_days_and_a_step_still_shows(board, drift: float, step_s: int) -> None:
    board.rate, pace = 1 + drift, Pace(1, has_own_crystal=True)
    pace.read(time.time)
    for _ in range(300):
        board.pause(HOUR_S)
        assert pace.read(time.time)[1]
    board._clock_s += step_s
    assert not pace.read(time.time)[1]


def test_a_reading_that_seals_after_a_rollback_is_not_called_expired(board: Board) -> None:
    reading, image = board.offer(), board.folder.flash.read_bytes()
    board.expire()
    assert board.fate(reading) == "expired"
    board.restart(image)
    assert board.fate(reading) == "pending"
    board.seal()
    assert board.fate(reading) == "sealed"
    board.restart(image)
    board.expire()
    assert board.fate(reading) == "sealed"


def test_a_fate_outlasts_a_disk_that_is_still_full_when_the_daemon_stops(board: Board, monkeypatch) -> None:
    with monkeypatch.context() as full:
        full.setattr(fates.Fates, "_append", fail)
        reading = board.offer()
        board.seal()
        board.wait(CONFIG.window_s + 3 * HOUR_S)
        board.mote.store.save_state()  # so that the boot knows its age
        board.restart()
        board.wait(HOUR_S)
    board.restart()
    board.wait(HOUR_S)
    assert board.fate(reading) == "sealed" == fates.Fates(board.folder.fates).state_of(reading)


def first_of_more_than_the_index_holds(board: Board) -> str:
    first = board.offer()
    for _ in range(READINGS_MAX // 40 + 1):
        board.seal()
        for _ in range(40):
            board.offer()
    return first


def test_more_fates_than_the_index_holds_outlast_a_full_disk(board: Board, monkeypatch) -> None:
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
    first = first_of_more_than_the_index_holds(board)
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


@known_bug("M15")
def test_more_fates_than_the_index_holds_outlast_a_disk_that_takes_no_writes(
    board: Board, monkeypatch
) -> None:
    with monkeypatch.context() as broken:
        broken.setattr(fates.Fates, "_append", fail)
        first = first_of_more_than_the_index_holds(board)
    board.restart()
    with promised():
        assert board.fate(first) == "sealed"


def test_a_damaged_file_of_the_setting_puts_the_clock_in_doubt(board: Board) -> None:
    board.mote.clock.is_in_doubt = False
    board.mote.store.save_setting()
    board.folder.clock_setting.write_bytes(b"damaged")
    for _ in range(2):
        board.restart()
        assert board.mote.clock.is_in_doubt


@pytest.mark.parametrize(
    ("first_s", "next_s", "is_in_doubt"),
    [(-1e9, -1e9, True), (-1e9, -1e9 + 9_000, True), (9e4, -1e9, True), (9e4, 9e4, True), (9e4, 1e5, False)],
    ids=["1970", "1970 and slow to start", "1970 at last", "a saved time", "sound"],
)
def test_a_clock_that_starts_again_at_a_reboot_is_in_doubt_and_its_readings_are_corrected(
    board: Board, first_s: float, next_s: float, is_in_doubt: bool
) -> None:
    """The board's clock shows those times at two boots, which are at 90,000 s and 100,000 s."""

    def visit(true_s: float):
        def ask(client: VisitClient):
            yield from client.synchronise()
            return client.freshness

        context = VisitContext(_OneKey(CONFIG), Rosters.at_deployment(CONFIG.deployed), lambda: true_s, 0, 1)
        dialogue = visit_mote(context, CONFIG.mote, ask)
        return run_dialogue(dialogue, lambda frame: list(board.mote.handle_request(frame, time.time())))

    board._clock_s = first_s
    board.restart()
    board.wait(HOUR_S)
    visit(9e4 + 60 + HOUR_S)
    assert not board.mote.clock.is_in_doubt
    board._clock_s, board.up_s = next_s, 20.0
    board.restart()
    reading = board.offer()
    assert is_marked_in_doubt(reading) == is_in_doubt
    board.wait(HOUR_S)
    true_s = round(1e5 + 60 + HOUR_S)
    correction = correction_of(visit(true_s), true_s, true_s, False)
    assert dated_s(reading) + (correction.step_s if correction else 0) == pytest.approx(1e5 + 60, abs=30)


def test_the_status_says_what_a_wipe_has_left_in_doubt(board: Board) -> None:
    clock, roster = board.daemon._answer_sensor({"do": "status"})["doubts"]
    assert "clock" in clock and "roster" in roster


def test_a_reading_that_waits_out_a_short_pause_is_dated_by_its_offer(board: Board, monkeypatch) -> None:
    def ask_late(_sensor: Sensor, request: dict[str, object], *_: object) -> dict[str, object]:
        board.pause(45)
        return board.daemon._answer_sensor(request)

    monkeypatch.setattr(Sensor, "_ask", ask_late)
    board.daemon._sensors._request_s = offered_s = board.up_s
    assert dated_s(Sensor(board.folder.socket).submit(b"")) == offered_s


@pytest.mark.parametrize("failed", [1, 2])
@pytest.mark.parametrize("lasts", [False, True])
def test_a_reading_that_was_refused_is_not_pending_after_a_boot(failed: int, lasts: bool) -> None:
    """The first or the second sync of its write fails, once or until the test mends it."""

    def sync() -> None:
        syncs.append(None)
        (fail if len(syncs) == failed or (lasts and len(syncs) > failed) else chip.sync)()

    chip, syncs = MemoryFlash(deployed()), []
    host = MoteHost(FailingFlash(chip, "nothing"))
    host.flash.sync = sync
    with pytest.raises(Refused) as refusal:
        host.offer()
    assert ("may have kept" in str(refusal.value)) == lasts
    for _ in range(3 * lasts):
        with pytest.raises(Refused, match="does not work yet"):
            host.offer()
    host.flash.sync = chip.sync
    host.wait(lasts * 300)
    chip.sync()
    rebooted = MoteHost(chip, host.clock_s + 1)
    assert not rebooted.mote.store.readings and not rebooted.notices


@pytest.mark.parametrize("rate", [0, 0.01, 0.05, 0.1, 0.35, 0.5])
def test_a_mote_whose_clock_stands_still_is_to_the_mesh_as_a_dead_one(board: Board, rate: float) -> None:
    def takes_part() -> tuple[bool, bool]:
        opened, sent = board.mote.radio.opened, []
        board.daemon._radio.send = sent.append
        board.daemon._take_frame(
            1, pack_frame(CONFIG.mesh_key, board.mote.radio.round_name, 1, 0, blank(Hello))
        )
        board.daemon.broadcast([b"frame"])
        return board.mote.radio.opened > opened, bool(sent)

    assert takes_part() == (True, True)
    board.rate = rate
    board.pause(60)
    assert takes_part() == (rate >= 0.1, rate >= 0.1)
    assert bool(board.daemon._status()["troubles"]) == (rate < 0.1) and board.offer()
    board.rate = 1
    board.pause(60)
    assert takes_part() == (True, True)
