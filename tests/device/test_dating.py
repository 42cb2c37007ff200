"""A reading is dated when it is offered, whatever has become of the daemon or of its co-processor."""

import json
import select
import signal
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from threading import Thread
from typing import Any

import pytest

from frostline.device import clock_setting, daemon, sensor_server
from frostline.device.clock import SurveyClock, uptime_s
from frostline.device.coprocessor.drone import CoprocessorDrone
from frostline.device.coprocessor.line import Line, line_opener
from frostline.device.coprocessor.messages import Hello, Report
from frostline.device.coprocessor.port import LINK_LAYER, CoprocessorPort
from frostline.device.flash import open_flash
from frostline.device.folder import MoteFolder
from frostline.device.host import Host
from frostline.device.radio import DRONE, RadioDown, radio_opener
from frostline.device.sensor import Sensor
from frostline.device.settings_file import MoteSettings
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.formats.exchange import Exchange
from frostline.formats.reading import TICK_S, is_marked_in_doubt
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from frostline.formats.version import FORMAT
from frostline.formats.visit import OpenRequest
from frostline.mote.mote import Mote
from frostline.mote.time.clock import LAST_S
from frostline.sim.flash import MemoryFlash, deployed
from tests.support.bench import PATIENCE_S, SPEED, Bench, free_radio
from tests.support.device.adapters import CONFIG
from tests.support.emulated_radios import HandHost, emulated_radios
from tests.support.sleeping_bench import SleepingBench
from tests.support.small_mesh import fail

pytestmark = pytest.mark.slow

SUBMIT = json.dumps({"do": "submit", "payload": "00"}).encode() + b"\n"


def dated_s(reading: str) -> int:
    return int(reading.split("-")[1], 16) * TICK_S


def set_clock(mote: Mote, true_s: int) -> None:
    mote.clock.synchronise(mote.clock.sample(), true_s, true_s)
    mote.state.save_setting()


def connect(sensor: Sensor) -> socket.socket:
    link = socket.socket(socket.AF_UNIX)
    link.settimeout(PATIENCE_S)
    link.connect(str(sensor.socket))
    return link


def test_a_daemon_that_was_paused_does_not_date_a_reading_by_an_old_report(tmp_path: Path) -> None:
    with SleepingBench(tmp_path) as bench:
        bench.start(0, 1)
        with connect(bench.sensor(0)) as link:
            bench.hour(0)  # so it has accepted that connection
            bench.wait_hours(0.1, mote=1)  # and has ended the turn in which it did
            bench.daemons[0].send_signal(signal.SIGSTOP)
            bench.wait_hours(1, mote=1)
            offered_s = bench.hour(1) * HOUR_S
            link.sendall(json.dumps(json.loads(SUBMIT) | {"uptime_s": uptime_s()}).encode() + b"\n")
            bench.daemons[0].send_signal(signal.SIGCONT)
            reading = json.loads(link.recv(1_000))["reading"]
        assert offered_s - 60 <= dated_s(reading) <= bench.hour(1) * HOUR_S + 60


def test_nor_by_the_end_of_the_pause_if_the_sensor_says_when_it_asked(tmp_path: Path) -> None:
    with SleepingBench(tmp_path) as bench:
        clock = SurveyClock.of(read_survey(bench.survey))
        bench.start(0, 1)
        with connect(bench.sensor(0)) as link:
            before_s = bench.hour(0) * HOUR_S
            bench.daemons[0].send_signal(signal.SIGSTOP)
            link.sendall(
                json.dumps({"do": "submit", "payload": "00", "uptime_s": uptime_s()}).encode() + b"\n"
            )
            offered_s = clock.now_s()
            while bench.hour(1) * HOUR_S < offered_s + 600:
                bench.wait_hours(0.05, mote=1)
            bench.daemons[0].send_signal(signal.SIGCONT)
            reply = json.loads(link.recv(1_000))
        assert reply.get("held_up") or before_s - 60 <= dated_s(reply["reading"]) <= offered_s + 60


def test_a_bench_keeps_its_speed_while_the_coprocessors_are_down(tmp_path: Path) -> None:
    with SleepingBench(tmp_path) as bench:
        clock = SurveyClock.of(read_survey(bench.survey))
        bench.start(0)
        bench.kill_radios()
        bench.wait_for_log(0, "the radio is down")
        before_s = bench.hour(0) * HOUR_S
        began_s = clock.now_s()
        time.sleep(1)
        passed_s = clock.now_s() - began_s
        reading = bench.sensor(0).submit(b"no radio")
        assert before_s + passed_s - 60 <= dated_s(reading) <= clock.now_s() + 60


class Pauses:
    """The system's clocks, which the test can move on as a pause of the process would."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.total_s = 0.0
        real = time.clock_gettime
        monkeypatch.setattr(time, "clock_gettime", lambda clock: real(clock) + self.total_s)


def test_the_time_without_a_coprocessor_does_not_run_on_from_an_old_report(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    near, far = socket.socketpair()
    with far:
        pauses, line = Pauses(monkeypatch), Line(far.dup().detach(), "to the host")
        monkeypatch.setattr("secrets.randbits", lambda _: 7)
        line.send(Report(7, 1, 1_000 * TICKS_PER_S, None, None))
        port = CoprocessorPort(lambda: Line(near.detach(), "test"), 0, SurveyClock(0))
        assert port._session
        port._session.reply(0)
        line.send(Report(7, 2, 1_001 * TICKS_PER_S, None, None))
        pauses.total_s += HOUR_S
        assert port.now_s() == 1_001
        port._session.reply(0)
        line.close()
    assert 1_000 + HOUR_S - 5 < port.now_s() < 1_000 + HOUR_S + PATIENCE_S and port.trouble


@contextmanager
def firmware(pauses: Pauses, pause_s: float, lead_s: int = 0) -> Iterator[Callable[[], Line]]:
    """A co-processor that was reset, and reads its first `Hello` so much later. It answers nothing else."""

    def answer() -> None:
        late_s, sessions = iter([pause_s]), set()
        with closing(Line(far.detach(), "to the host")) as line, suppress(RadioDown):
            while select.select([line], (), (), PATIENCE_S)[0]:
                for hello in line.receive():
                    if isinstance(hello, Hello) and hello.session not in sessions:
                        sessions.add(hello.session)
                        pauses.total_s += next(late_s, 0)
                        line.send(Report(hello.session, 1, hello.tick + lead_s * TICKS_PER_S, None, None))

    near, far = socket.socketpair()
    thread = Thread(target=answer)
    thread.start()
    with closing(Line(near.detach(), "test")) as host_end:
        yield lambda: host_end
    thread.join()


@pytest.mark.parametrize("pause_s", [0, HOUR_S])
def test_a_hello_that_waited_out_a_pause_puts_the_motes_clock_in_doubt(monkeypatch, pause_s: int) -> None:
    with firmware(Pauses(monkeypatch), pause_s) as open_line:
        port = CoprocessorPort(open_line, 0, SurveyClock(int(time.time()) - HOUR_S))
        config, flash = replace(CONFIG, link_layer=LINK_LAYER), MemoryFlash(deployed())
        host = Host(Mote, config, "guided", flash, port)
        port.attach(host, lambda *_: None)
        port._tell_mote()
        for mote in host.mote, Host(Mote, config, "guided", flash, port).mote:
            assert is_marked_in_doubt(mote.submit_reading(bytes(64), port.now_s())) == bool(pause_s)


@pytest.mark.parametrize("fails", [False, True], ids=["sound", "after one whose flash took no writes"])
@pytest.mark.parametrize("is_kept", [True, False], ids=["kept", "lost"])
@pytest.mark.parametrize("wrong", ["neither", "coprocessor", "system", "system, unflown"])
@pytest.mark.parametrize("is_down", [True, False], ids=["down", "reset"])
def test_a_boot_without_the_coprocessors_clock_misdates_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_down: bool, is_kept: bool, wrong: str, fails: bool
) -> None:
    """One clock was half an hour out. If that was the system's, it has been set since."""

    def boot(open_line: Callable[[], Line]) -> daemon.Daemon:
        return daemon.Daemon(settings, flash, open_line, listener, MoteFolder(tmp_path))

    config = replace(CONFIG, link_layer=LINK_LAYER)
    settings, pauses = (
        MoteSettings("bench", "guided", int(time.time()) - HOUR_S, 1, config),
        Pauses(monkeypatch),
    )
    with (
        closing(open_flash(tmp_path / "flash")) as flash,
        sensor_server.listen_at(tmp_path / "s") as listener,
    ):
        lead_s, real = 0 if wrong == "neither" else 1_800, time.time
        with firmware(pauses, 0, lead_s) as open_line, monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda: real() - lead_s * wrong.startswith("system"))
            mote = boot(open_line)._mote
            mote.clock.is_in_doubt = False
            mote.state.save_setting()
            if wrong != "system, unflown":
                true_s = round(real() - settings.start_unix_s)
                set_clock(mote, true_s)
        if not is_kept:
            (tmp_path / "radio-lead.txt").write_bytes(b"damaged")
        with firmware(pauses, 0) as open_line:
            if fails:
                with monkeypatch.context() as patch:
                    patch.setattr(flash, "program", fail)
                    boot(line_opener(f"socket:{tmp_path}/none"))
            booted = boot(line_opener(f"socket:{tmp_path}/none") if is_down else open_line)
            reading = booted._mote.submit_reading(bytes(64), booted._clock.now_s())
    is_known = wrong == ("neither" if is_kept else "system, unflown")
    assert is_marked_in_doubt(reading) != is_known
    jump_s = lead_s if wrong == "coprocessor" else 0  # from its time to the system's
    assert settings.clock.now_s() - dated_s(reading) == pytest.approx(jump_s / 2, abs=jump_s / 2 + 60)


@pytest.mark.parametrize("fails", ["nothing", "the flash", "the whole disk"])
def test_a_doubt_outlasts_a_restart_by_which_the_systems_clock_is_right_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, fails: str
) -> None:
    """The co-processor still has the wrong time that the system gave it after its reset."""

    def boot(open_line: Callable[[], Line]) -> daemon.Daemon:
        return daemon.Daemon(settings, flash, open_line, listener, MoteFolder(tmp_path))

    real, pauses = time.time, Pauses(monkeypatch)
    config = replace(CONFIG, link_layer=LINK_LAYER)
    settings = MoteSettings("bench", "guided", int(real()) - HOUR_S, 1, config)
    with (
        closing(open_flash(tmp_path / "flash")) as flash,
        sensor_server.listen_at(tmp_path / "s") as listener,
    ):
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda: real() - 1_800)
            with firmware(pauses, 0, 1_800) as open_line:
                mote = boot(open_line)._mote
                mote.clock.is_in_doubt = False
                mote.state.save_setting()
            if fails != "nothing":
                patch.setattr(flash, "program", fail)
            if fails == "the whole disk":
                patch.setattr(clock_setting, "write_private", fail)
                patch.setattr("frostline.device.coprocessor.port.jot", lambda *_: None)
            with firmware(pauses, 0) as open_line:
                boot(open_line)
        with firmware(pauses, 0, -1_800) as open_line:
            booted = boot(open_line)
            reading = booted._mote.submit_reading(bytes(64), booted._clock.now_s())
    assert settings.clock.now_s() - dated_s(reading) > 1_000
    assert is_marked_in_doubt(reading)


@pytest.fixture
def boot(tmp_path: Path) -> Iterator[Callable[..., daemon.Daemon]]:
    """Boots a daemon on a co-processor. Its flash has a clock that the drone has set."""

    def boot(open_line: Callable[[], Line], speed: float = 1) -> daemon.Daemon:
        settings = MoteSettings("bench", "guided", start_s, speed, replace(CONFIG, link_layer=LINK_LAYER))
        made = daemon.Daemon(settings, flash, open_line, listener, MoteFolder(tmp_path))
        if not (clock := made._mote.clock).visited_s:
            set_clock(made._mote, round(clock.wall_s))
        return made

    start_s = int(time.time()) - 2 * HOUR_S
    with (
        closing(open_flash(tmp_path / "flash")) as flash,
        sensor_server.listen_at(tmp_path / "s") as listener,
    ):
        yield boot


@pytest.mark.parametrize(
    ("speed", "leads_s"), [(1, (1_800, 1_800)), (1, (0, 1_800)), (1, (0, -1_800)), (900, (-1_800, -3_600))]
)
def test_a_restart_on_the_coprocessors_own_clock_raises_no_doubt(boot, monkeypatch, speed, leads_s) -> None:
    """Though the system's was wrong all along, or has gone wrong meanwhile, or an emulator lags."""
    pauses, real = Pauses(monkeypatch), time.time
    for lead_s in leads_s:
        if speed == 1:  # it is the system's clock that has moved
            monkeypatch.setattr(time, "time", lambda step_s=leads_s[0] - lead_s: real() + step_s)
        with firmware(pauses, 0, lead_s) as open_line:
            assert not boot(open_line, speed)._mote.clock.is_in_doubt


def test_the_doubt_of_a_hello_that_waited_outlasts_a_flash_that_takes_no_writes(boot, monkeypatch) -> None:
    pauses = Pauses(monkeypatch)
    with firmware(pauses, 0) as open_line:
        flash = boot(open_line)._flash
    with firmware(pauses, HOUR_S) as open_line, monkeypatch.context() as patch:
        patch.setattr(flash, "program", fail)
        boot(open_line)._clock._tell_mote()
    with firmware(pauses, 0, -HOUR_S) as open_line:
        assert boot(open_line)._mote.clock.is_in_doubt


@pytest.mark.parametrize("step_s", [0, 180])
def test_a_coprocessor_that_returns_ahead_ends_the_run_of_stamps(boot, monkeypatch, step_s: int) -> None:
    """On a bench, where its clock is not held against the uptime."""
    monkeypatch.setattr("frostline.device.coprocessor.port.uptime_s", lambda: 0.0)
    made = boot(line_opener("socket:none"), 200)
    port, mote = made._clock, made._mote
    mote.submit_reading(bytes(64), port.now_s())
    with firmware(Pauses(monkeypatch), 0, step_s) as port._open_line:
        port._reconnect()
        assert select.select([port._session.line], (), (), PATIENCE_S)[0]
        port._receive()
        port._tell_mote()
    assert mote.source.stamps.run_at(mote.clock.sample())[1] == (0 if step_s else 1)


def test_a_hello_that_waited_does_not_put_the_drones_behind(monkeypatch: pytest.MonkeyPatch) -> None:
    with firmware(Pauses(monkeypatch), HOUR_S) as open_line:
        drone = CoprocessorDrone(open_line, SurveyClock(int(time.time())))
        drone.take_off(bool, 0)
        assert drone._link_s() >= HOUR_S


@pytest.mark.parametrize("lead_s", [-200, 0, 200])
def test_a_new_emulator_of_an_old_survey_takes_its_clocks_from_their_hosts(lead_s: int) -> None:
    with emulated_radios(start_s=60 * 24 * HOUR_S) as rig:
        for mote in range(3):
            host = HandHost(rig, mote, rig.now_s + lead_s)
            assert host.next_report().tick / TICKS_PER_S == pytest.approx(rig.now_s + lead_s, abs=0.01)


class _Stop(Exception):
    """Ends the daemon's loop."""


@contextmanager
def running(made: daemon.Daemon) -> Iterator[None]:
    def stop() -> None:
        raise _Stop

    def run() -> None:
        with pytest.raises(_Stop):
            made.run()

    near, far = socket.socketpair()
    made._host.watch(near.fileno(), stop)
    thread = Thread(target=run)
    thread.start()
    with near, far:
        try:
            yield
        finally:
            far.send(b"!")
            thread.join()


@pytest.fixture
def idle_daemon(tmp_path: Path) -> Iterator[daemon.Daemon]:
    settings = MoteSettings("bench", "guided", int(time.time()), 1.0, CONFIG)
    radio = radio_opener(free_radio(), CONFIG.mote)
    with (
        closing(open_flash(tmp_path / "flash")) as flash,
        sensor_server.listen_at(tmp_path / "s") as listener,
    ):
        yield daemon.Daemon(settings, flash, radio, listener, MoteFolder(tmp_path))


def test_a_reading_that_may_have_waited_out_a_long_pause_is_refused_and_a_new_one_is_not(
    idle_daemon: daemon.Daemon, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    sensor, pauses = Sensor(tmp_path / "s"), Pauses(monkeypatch)
    links = [connect(sensor) for _ in range(3)]
    for link in links:
        link.sendall(SUBMIT)
        link.shutdown(socket.SHUT_WR)
    pauses.total_s += HOUR_S
    with running(idle_daemon):
        for link in links:
            with link:
                reply: dict[str, Any] = json.loads(link.recv(1_000))
                assert "offer it again" in reply.get("refused", "")
        first = sensor.submit(b"again")
        pauses.total_s += HOUR_S
        second = sensor.submit(b"as the daemon wakes")
        assert (sensor.fate(first), sensor.fate(second), sensor.status()["pending"]) == (
            "pending",
            "pending",
            2,
        )


def reply_after_a_hold(folder: Path, hold_s: float) -> tuple[dict[str, Any], float, daemon.Daemon]:
    """On a bench, to a request that does not say when it was made. And the time at which it was."""
    settings = MoteSettings("bench", "guided", int(time.time()), SPEED, CONFIG)
    radio = radio_opener(free_radio(), CONFIG.mote)
    with closing(open_flash(folder / "flash")) as flash, sensor_server.listen_at(folder / "s") as listener:
        held = daemon.Daemon(settings, flash, radio, listener, MoteFolder(folder))
        with connect(Sensor(folder / "s")) as link:
            link.sendall(SUBMIT)
            offered_s = settings.clock.now_s()
            time.sleep(hold_s)
            with running(held):
                return json.loads(link.recv(1_000)), offered_s, held


def test_on_a_bench_a_reading_that_waits_out_a_short_hold_is_refused_and_counted(tmp_path: Path) -> None:
    reply, offered_s, held = reply_after_a_hold(tmp_path, 2)
    ((first_s, last_s, count),) = held._mote.source.refusals
    assert reply["held_up"] and count == 1 and first_s - 20 <= offered_s <= last_s


@pytest.mark.parametrize(("speed", "hold_s"), [(120, 0.6), (900, 0.1), (3_600, 0.05)])
def test_and_so_is_one_behind_a_daemon_that_is_busy_for_under_a_second(tmp_path, monkeypatch, speed, hold_s):
    monkeypatch.setattr("tests.device.test_dating.SPEED", speed)
    assert reply_after_a_hold(tmp_path, hold_s)[0]["held_up"]


@pytest.mark.parametrize("says_when", [False, True])
def test_and_so_is_one_that_waits_out_the_shortest_pause(tmp_path: Path, says_when: bool) -> None:
    with Bench(tmp_path, speed=900) as bench:
        clock = SurveyClock.of(read_survey(bench.survey))
        bench.start(0)
        bench.daemons[0].send_signal(signal.SIGSTOP)
        with connect(bench.sensor(0)) as link:
            before_s, told, offered_s = clock.now_s(), {"uptime_s": uptime_s()}, clock.now_s()
            link.sendall(json.dumps(json.loads(SUBMIT) | (told if says_when else {})).encode() + b"\n")
            time.sleep(0.3)
            bench.daemons[0].send_signal(signal.SIGCONT)
            reply = json.loads(link.recv(1_000))
    assert before_s - 60 <= dated_s(reply["reading"]) <= offered_s + 60 if says_when else reply["held_up"]


def test_a_clock_before_the_surveys_start_is_a_trouble(
    idle_daemon: daemon.Daemon, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with running(idle_daemon):
        assert not Sensor(tmp_path / "s").status()["troubles"]
        monkeypatch.setattr(time, "time", lambda: 0.0)
        assert "before the survey's start" in Sensor(tmp_path / "s").status()["troubles"][0]


def test_readings_that_wait_behind_slow_ones_are_refused_once_they_are_too_old(
    idle_daemon: daemon.Daemon, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def submit_slowly(*_: object) -> str:
        pauses.total_s += 30
        return "an id"

    pauses = Pauses(monkeypatch)
    monkeypatch.setattr(idle_daemon._mote, "submit_reading", submit_slowly)
    with ExitStack() as stack:
        links = [stack.enter_context(connect(Sensor(tmp_path / "s"))) for _ in range(6)]
        for link in links:
            link.sendall(SUBMIT)
        with running(idle_daemon):
            assert 1 <= sum("reading" in json.loads(link.recv(1_000)) for link in links) <= 2


def test_a_reading_that_waited_out_a_long_boot_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def boot_slowly(*_: object) -> None:
        links.append(connect(bench.sensor(0)))
        links[0].sendall(SUBMIT)
        pauses.total_s += HOUR_S

    def run(made: daemon.Daemon) -> None:
        monkeypatch.undo()
        monkeypatch.setattr(time, "clock_gettime", paused)
        with running(made), links[0] as link:
            assert "refused" in json.loads(link.recv(1_000))

    bench, pauses, links = Bench(tmp_path), Pauses(monkeypatch), list[socket.socket]()
    paused = time.clock_gettime
    monkeypatch.setattr(daemon, "prepare_flash", boot_slowly)
    monkeypatch.setattr(daemon.Daemon, "run", run)
    daemon.run_daemon(bench.folder(0), bench.radio, None, None)


def test_an_emulator_that_was_paused_for_long_goes_on_from_the_surveys_clock(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    pauses = Pauses(monkeypatch)
    with emulated_radios() as rig:
        rig.host(0)  # whose report is unanswered
        pauses.total_s += 20
        rig.clock.at_s += HOUR_S
        assert rig.host(1).next_report().tick / TICKS_PER_S == pytest.approx(rig.clock.at_s, abs=1)


@pytest.mark.parametrize("fault", ["long", "closed", "unended"])
def test_a_request_that_is_no_line_gets_an_error(
    idle_daemon, tmp_path: Path, monkeypatch, fault: str
) -> None:
    monkeypatch.setattr(sensor_server, "_LOOK_EVERY_REAL_S", 0.1)
    with running(idle_daemon), connect(Sensor(tmp_path / "s")) as link:
        link.sendall(b" " * 4_000 + SUBMIT if fault == "long" else SUBMIT.strip())
        if fault == "closed":
            link.shutdown(socket.SHUT_WR)
        assert "one line" in json.loads(link.recv(1_000))["error"]
        assert not Sensor(tmp_path / "s").status()["pending"]


def test_false_openings_are_a_trouble_for_an_hour(idle_daemon: daemon.Daemon, monkeypatch) -> None:
    pauses = Pauses(monkeypatch)
    for _ in range(5):
        idle_daemon._take_frame(
            DRONE, Exchange(bytes(32), b"", OpenRequest(FORMAT, bytes(8))).request_frame(0)
        )
    assert "wrong key" in idle_daemon._status()["troubles"][0]
    pauses.total_s += HOUR_S + 1
    assert not idle_daemon._status()["troubles"]


def test_a_clock_past_the_surveys_ten_years_is_a_trouble(idle_daemon: daemon.Daemon, monkeypatch) -> None:
    monkeypatch.setattr(time, "time", partial(float, time.time() + LAST_S))
    assert "ten years" in idle_daemon._status()["troubles"][0]
