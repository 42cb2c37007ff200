"""Real daemons on UDP. Each trouble must get a clear message, and lose nothing."""

import json
import resource
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from frostline.device.radio import DRONE, open_radio
from frostline.device.sensor import NoDaemon, NotAccepted
from frostline.errors import UserError
from frostline.formats.exchange import Exchange
from frostline.formats.survey_file import read_survey
from frostline.formats.version import FORMAT
from frostline.formats.visit import OpenRequest
from tests.support.bench import PATIENCE_S, Bench, wait_until
from tests.support.commands import assert_one_line, frostline, program

pytestmark = pytest.mark.slow


@pytest.fixture
def bench(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Bench]:
    with Bench(tmp_path_factory.mktemp("bench")) as made:  # a short name, since a socket's path is limited
        yield made


@pytest.mark.tour
def test_a_bench_of_six_seals_and_a_fate_outlasts_restarts(bench: Bench) -> None:
    bench.start(2)
    readings = {2: bench.sensor(2).submit(b"before a crash")}
    bench.kill(2)
    with pytest.raises(NoDaemon):
        bench.sensor(2).fate(readings[2])
    bench.start(2)
    assert bench.sensor(2).fate(readings[2]) == "pending"
    bench.start(0, 1, 3, 4, 5)
    readings |= {mote: bench.sensor(mote).submit(bytes([mote])) for mote in (0, 1, 3, 4, 5)}
    assert program("sensor", "submit", bench.folder(4), "frost", "--timeout", PATIENCE_S).returncode == 0
    assert {bench.sensor(mote).wait(reading, PATIENCE_S) for mote, reading in readings.items()} == {"sealed"}
    bench.kill(*range(6))
    (bench.folder(2) / "fates.txt").unlink()  # as if it had died between the seal and that file
    bench.start(2)
    assert frostline("sensor", "fate", bench.folder(2), readings[2]).stdout == f"{readings[2]} sealed\n"
    assert bench.sensor(2).fate(readings[3]) == "unknown"


def test_a_second_daemon_is_refused_and_the_first_runs_on(bench: Bench) -> None:
    bench.start(0)
    reading = bench.sensor(0).submit(b"kept")
    first = bench.folder(0)
    for folder, *options in [
        [first],
        [first, "--flash", first / "another"],
        [bench.folder(1), "--flash", first / "flash"],
        [bench.folder(1), "--socket", first / "sensor.sock"],
    ]:
        done = program("mote", folder, "--radio", bench.radio, *options, timeout=PATIENCE_S)
        assert_one_line(done, "is in use by another daemon")
    assert (bench.folder(1) / "first-flash.img").exists()
    assert bench.sensor(0).fate(reading) == "pending"
    bench.kill(0)
    bench.start(0)
    assert bench.sensor(0).fate(reading) == "pending"


def test_a_flash_under_the_wrong_key_is_left_as_it_is(bench: Bench, tmp_path: Path) -> None:
    bench.start(0)
    reading = bench.sensor(0).submit(b"kept")
    bench.kill(0)
    flash = bench.folder(0) / "flash"
    before = flash.read_bytes()
    for folder, whose in (
        (Bench(tmp_path).folder(0), "mote 0 under another key"),
        (bench.folder(1), "mote 0,"),
    ):
        options = "--radio", bench.radio, "--flash", flash, "--socket", flash.with_name("other.sock")
        done = program("mote", folder, *options, timeout=PATIENCE_S)
        assert_one_line(done, f"wrong key: the flash {flash} belongs to {whose}")
    assert flash.read_bytes() == before
    bench.start(0)
    assert bench.sensor(0).fate(reading) == "pending"


def test_a_wiped_flash_becomes_the_motes_own_but_not_a_new_one(bench: Bench) -> None:
    (bench.folder(0) / "first-flash.img").unlink()
    bench.start(0)
    bench.wait_for_log(0, "the flash is blank, so this mote is behind")
    bench.kill(0)
    options = "--radio", bench.radio, "--flash", bench.folder(0) / "flash"
    assert_one_line(program("mote", bench.folder(1), *options, timeout=PATIENCE_S), "belongs to mote 0")


def test_a_first_image_that_comes_back_does_not_replace_a_used_flash(bench: Bench, tmp_path: Path) -> None:
    image = bench.folder(0) / "first-flash.img"
    copy = shutil.copy(image, tmp_path)
    bench.start(0)
    assert not image.exists()
    reading = bench.sensor(0).submit(b"kept")
    bench.kill(0)
    shutil.copy(copy, image)
    bench.start(0)
    bench.wait_for_log(0, "its first image is deleted and its flash is kept")
    assert not image.exists()
    assert bench.sensor(0).fate(reading) == "pending"


@pytest.mark.long
def test_a_mote_among_another_surveys_says_so(bench: Bench, tmp_path_factory: pytest.TempPathFactory) -> None:
    with Bench(tmp_path_factory.mktemp("other"), radio=bench.radio) as other:
        other.start(5)
        reading = other.sensor(5).submit(b"stray")
        bench.start(*range(5))
        other.wait_for_log(5, "wrong key: this mote hears others, but none that has its mesh key")
        assert frostline("sensor", "status", other.folder(5)).exit_code == 1
        assert bench.sensor(0).wait(bench.sensor(0).submit(b"unharmed"), PATIENCE_S) == "sealed"
        assert not bench.sensor(0).status()["troubles"]
        assert other.sensor(5).fate(reading) == "pending"


def test_a_drone_with_the_wrong_key_is_told_of_and_the_right_one_answered(bench: Bench) -> None:
    opening = OpenRequest(FORMAT, b"a nonce.")
    bench.start(0)
    with closing(open_radio(bench.radio, DRONE)) as drone:

        def is_in_trouble_after(key: bytes) -> bool:
            drone.send(Exchange(key, b"", opening).request_frame(0), 0)
            return bool(bench.sensor(0).status()["troubles"])

        wait_until(lambda: is_in_trouble_after(b"another key"), "it notices")
        bench.wait_for_log(0, "wrong key: a drone calls this mote with the file of another survey")
        wait_until(lambda: not is_in_trouble_after(read_survey(bench.survey).key_of(0)), "it is content")


def test_a_full_flash_refuses_aloud_and_keeps_what_it_took(bench: Bench) -> None:
    bench.start(0)
    sensor = bench.sensor(0)
    accepted = []
    with pytest.raises(NotAccepted, match="the flash has no room until pending readings seal"):
        for number in range(10_000):
            try:
                accepted.append(sensor.submit(number.to_bytes(2)))
            except NotAccepted as refusal:
                if "upload" not in str(refusal):
                    raise
                time.sleep(0.05)  # the last quarter of the room is for readings that come more slowly
    for _ in range(7):  # an upload leaves room for an hour's six readings, which come as slowly as these may
        if (more := program("sensor", "submit", bench.folder(0), "one more")).returncode:
            break
        accepted.append(more.stdout.split()[0])
    assert more.returncode == 1
    bench.wait_for_log(0, "WARNING: hour")
    bench.kill(0)
    bench.start(0)
    assert sensor.status()["pending"] == len(set(accepted)) > 900
    assert sensor.fate(accepted[0]) == sensor.fate(accepted[-1]) == "pending"


@pytest.mark.long
def test_a_failing_flash_refuses_aloud_and_seals_once_it_works(bench: Bench) -> None:
    bench.start(0)
    sensor = bench.sensor(0)
    before = sensor.submit(b"before")
    daemon = bench.daemons[0].pid
    limits = resource.prlimit(daemon, resource.RLIMIT_FSIZE)
    resource.prlimit(daemon, resource.RLIMIT_FSIZE, (0, limits[1]))  # the kernel now fails its every write
    with pytest.raises(NotAccepted, match="the flash failed"):
        sensor.submit(b"during")
    bench.wait_for_log(0, f"the flash is failing: cannot write {bench.folder(0) / 'flash'}: File too large")
    assert "cannot write" in frostline("sensor", "status", bench.folder(0)).stdout
    wait_until(lambda: "the flash is failing" in sensor.status()["troubles"][0], "it has stepped out")
    resource.prlimit(daemon, resource.RLIMIT_FSIZE, limits)
    wait_until(lambda: "the flash has failed" in sensor.status()["troubles"][0], "it is back")
    after = sensor.submit(b"after")
    bench.kill(0)
    bench.start(*range(6))
    assert sensor.wait(before, PATIENCE_S) == sensor.wait(after, PATIENCE_S) == "sealed"


@pytest.mark.long
def test_readings_wait_for_an_interface_that_is_down(bench: Bench) -> None:
    """The daemons share a network namespace, whose loopback interface the test takes down."""
    isolate = ["unshare", "--map-root-user", "--net"]
    if not shutil.which("ip") or subprocess.run([*isolate, "true"]).returncode:
        pytest.skip("it needs `ip`, and leave to make a network namespace")
    with subprocess.Popen([*isolate, "sh", "-c", "echo; cat"], stdin=-1, stdout=-1) as keeper:
        assert keeper.stdout and keeper.stdout.readline()
        bench.launcher = ["nsenter", f"--target={keeper.pid}", "--user", "--net", "--preserve-credentials"]

        def set_interface(state: str) -> None:
            subprocess.run([*bench.launcher, "ip", "link", "set", "lo", state], check=True)

        set_interface("up")
        bench.start(*range(5))
        set_interface("down")
        bench.start(5)  # which has never had a radio
        readings = {mote: bench.sensor(mote).submit(b"meanwhile") for mote in (0, 5)}
        for mote in readings:
            bench.wait_for_log(mote, "the radio is down: cannot use UDP port")
            assert bench.sensor(mote).status()["troubles"]
        set_interface("up")
        for mote, reading in readings.items():
            assert bench.sensor(mote).wait(reading, PATIENCE_S) == "sealed"
            assert "the radio is up again" in bench.log(mote)
            assert not bench.sensor(mote).status()["troubles"]


def test_no_client_can_stop_the_daemon(bench: Bench) -> None:
    bench.start(0)
    sensor = bench.sensor(0)
    with ExitStack() as stack:

        def connect() -> socket.socket:
            link = stack.enter_context(socket.socket(socket.AF_UNIX))
            link.connect(str(sensor.socket))
            return link

        for _ in range(100):
            connect().sendall(b'{"do": "never fini')
        for junk in b"\xff\0", b"[" * 1_000, b"7", b'{"do": "submit", "payload": 7}', b'{"do": ["status"]}':
            link = connect()
            link.sendall(junk + b"\n")
            assert "error" in json.loads(link.recv(1_000))
        with pytest.raises(UserError, match="64 bytes at most"):
            sensor.submit(bytes(65))
        assert sensor.fate(sensor.submit(b"still here")) == "pending"


def test_a_daemon_stops_cleanly_when_told(bench: Bench) -> None:
    bench.start(0)
    bench.daemons[0].terminate()
    assert bench.daemons[0].wait() == 0
    assert not bench.sensor(0).socket.exists()
    assert program("sensor", "submit", bench.folder(0), "nobody there").returncode == 1
