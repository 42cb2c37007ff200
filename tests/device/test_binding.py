"""An id runs on one radio only, until the operator says that it has moved."""

import re
import shutil
import struct
import subprocess
import tarfile
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.device import binding, daemon, radio
from frostline.device.clock import uptime_s
from frostline.device.eui64 import parse_eui64
from frostline.device.radio import RadioDown
from frostline.device.settings_file import read_settings
from frostline.errors import UserError
from frostline.formats.visit import EMPTIED
from tests.support.bench import PATIENCE_S, SIX, Bench, free_radio, wait_until
from tests.support.commands import PROGRAM, frostline
from tests.support.sleeping_bench import SleepingBench
from tests.support.small_mesh import fail

FIRST, SECOND = "00:12:4b:00:00:00:00:01", "00:12:4b:00:00:00:00:02"
EARLIER = Path(__file__).with_name("earlier")


class Booted(Exception):
    """The daemon has booted, and would now run."""


@pytest.fixture
def start(monkeypatch: pytest.MonkeyPatch):
    """Returns what a start of the daemon is refused with, or nothing."""

    def run(made: daemon.Daemon) -> None:
        raise Booted

    def start(folder: Path, spec: str, *options: str) -> str:
        with pytest.raises((Booted, UserError)) as end:
            daemon.run_daemon(folder, spec, None, None, None, *options)
        return str(end.value)

    monkeypatch.setattr(daemon.Daemon, "run", run)
    monkeypatch.setattr("signal.signal", lambda *_: None)
    return start


def on(eui64: str) -> str:
    return f"{free_radio()}@{eui64}"


def contents(folder: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in folder.iterdir() if path.is_file()}


def bound(folder: Path) -> str:
    return read_settings(folder / "mote.toml").eui64


def test_a_copy_on_another_board_stores_nothing_until_it_is_said_to_have_moved(tmp_path: Path) -> None:
    with Bench(tmp_path, radio=on(FIRST)) as bench:
        bench.start(0)
        reading = bench.sensor(0).submit(b"before the move")
        bench.kill(0)
        before, bench.radio = contents(bench.folder(0)), on(SECOND)
        command = [PROGRAM, "mote", bench.folder(0), "--radio", bench.radio]
        for options in [], ["--moved-to", FIRST]:
            done = subprocess.run([*command, *options], capture_output=True, text=True, timeout=PATIENCE_S)
            assert done.returncode == 2 and f"bound to the radio {FIRST}" in done.stderr
            assert f"--moved-to {SECOND}" in done.stderr and contents(bench.folder(0)) == before
        with subprocess.Popen([*command, "--moved-to", SECOND.upper()]) as moved:
            try:
                wait_until(lambda: bound(bench.folder(0)) == SECOND, "it is bound anew")
            finally:
                moved.kill()
        bench.start(0)
        assert bench.sensor(0).fate(reading) == "pending"


def test_a_wipe_does_not_free_the_id_and_nor_does_a_radio_with_no_address(tmp_path: Path, start) -> None:
    folder = Bench(tmp_path).folder(0)
    assert not start(folder, on(FIRST))
    (folder / "flash").unlink()
    assert "another board" in start(folder, on(SECOND)) and "has no EUI-64" in start(folder, free_radio())
    assert not (folder / "flash").exists() and not start(folder, on(FIRST))


def test_the_old_board_is_another_once_the_mote_has_moved(tmp_path: Path, start) -> None:
    folder = Bench(tmp_path).folder(0)
    assert not start(folder, on(FIRST)) and not start(folder, on(SECOND), SECOND)
    assert "another board" in start(folder, on(FIRST), SECOND)


def provision(folder: Path, table: str, *options: object):
    if not (folder / "survey").exists():
        frostline("survey", "new", folder / "survey", *SIX)
    (folder / "radios.csv").write_text(table)
    return frostline(
        "provision", folder / "survey", "--eui64s", folder / "radios.csv", "--out", folder / "m", *options
    )


def test_of_two_boards_from_one_first_image_only_the_provisioned_one_runs(tmp_path: Path, start) -> None:
    provision(tmp_path, "EUI64;Mote\n00-12-4B-00-00-00-00-01;0\n00124b0000000002;6\n", "--motes", 0)
    copy = shutil.copytree(tmp_path / "m/0", tmp_path / "copy")
    assert "another board" in start(copy, on(SECOND)) and contents(copy) == contents(tmp_path / "m/0")
    assert not start(tmp_path / "m/0", on(FIRST))
    provision(tmp_path, (tmp_path / "radios.csv").read_text(), "--add", 1)
    assert bound(tmp_path / "m/6") == SECOND


@pytest.mark.parametrize(
    ("rows", "cause"),
    [
        (f"0,{FIRST}\n", "no row for mote 1"),
        (f"0,{FIRST}\n1,{FIRST}\n", "line 3: an earlier row"),
        (f"0,{FIRST}\n0,{SECOND}\n", "line 3: an earlier row"),
        (f"0,{FIRST}\n1,1.24E+13\n", "line 3: '1.24E+13' is no EUI-64"),
    ],
)
def test_a_bad_table_provisions_nothing(tmp_path: Path, rows: str, cause: str) -> None:
    with pytest.raises(UserError, match=re.escape(cause)):
        provision(tmp_path, f"mote,eui64\n{rows}", "--motes", "0-1")
    assert not (tmp_path / "m").exists()


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_a_mote_of_an_earlier_release_is_bound_at_its_first_start(tmp_path_factory, start, release) -> None:
    with tarfile.open(EARLIER / f"{release}{'-mote' * (release == '0.3.0')}.tar.gz") as kept:
        kept.extractall(site := tmp_path_factory.mktemp("up"), filter="tar")
    folder = site / "motes/0"
    before = read_settings(folder / "mote.toml")
    assert not start(folder, on(FIRST))
    assert read_settings(folder / "mote.toml") == replace(before, eui64=FIRST)
    assert "another board" in start(folder, on(SECOND))


def test_a_disk_that_will_not_take_the_binding_stops_no_mote(
    tmp_path: Path, start, monkeypatch, caplog
) -> None:
    folder = Bench(tmp_path).folder(0)
    monkeypatch.setattr(binding, "write_settings", fail)
    assert not start(folder, on(FIRST)) and "a copy of it could run" in caplog.text


class Kernel:
    """Stands for one whose only interface is wpan0, which is down."""

    def __init__(self, patch: pytest.MonkeyPatch, eui64: str) -> None:
        self.eui64 = eui64
        patch.setattr(radio, "_ask_interface", self._ask)
        patch.setattr(radio, "WpanRadio", self._open)

    def _ask(self, _link: object, _interface: str, request: int) -> bytes:
        if not self.eui64:
            raise OSError("No such device")
        assert request == 0x8927
        return struct.pack("H22s", 804, bytes.fromhex(self.eui64.replace(":", "")))

    def _open(self, *_: object) -> None:
        raise RadioDown("wpan0 is down")


def test_a_kernels_radio_is_known_even_while_it_is_down(tmp_path: Path, start, monkeypatch) -> None:
    folder, kernel = Bench(tmp_path).folder(0), Kernel(monkeypatch, FIRST)
    assert not start(folder, "wpan:wpan0") and bound(folder) == FIRST
    kernel.eui64 = SECOND
    assert "another board" in start(folder, "wpan:wpan0")


def test_one_that_is_missing_at_the_start_is_checked_when_it_comes(
    tmp_path: Path, start, monkeypatch
) -> None:
    def run(made: daemon.Daemon) -> None:
        assert "no interface wpan0" in made._status()["troubles"][0]
        kernel.eui64 = SECOND
        made._radio._check()

    folder, kernel = Bench(tmp_path).folder(0), Kernel(monkeypatch, FIRST)
    start(folder, "wpan:wpan0")
    kernel.eui64 = ""
    monkeypatch.setattr(daemon.Daemon, "run", run)
    assert "another board" in start(folder, "wpan:wpan0")


@pytest.mark.parametrize("found", [FIRST, SECOND])
@pytest.mark.parametrize("comes", ["while it runs", "before a restart"])
def test_a_mote_logs_with_no_radio_and_no_radio_strands_what_it_took(
    tmp_path: Path, start, monkeypatch, found: str, comes: str
) -> None:
    def submit(made: daemon.Daemon) -> dict[str, str]:
        return made._answer_sensor({"do": "submit", "payload": "00", "uptime_s": uptime_s()})

    def log(made: daemon.Daemon) -> None:
        taken.append(submit(made)["reading"])
        raise Booted

    def find_radio(made: daemon.Daemon) -> None:
        kernel.eui64 = found
        made._radio._check()
        assert [made._fate(one)["state"] for one in taken] == ["pending"] * 2
        assert made._mote.state.is_disowned == ("refused" in submit(made)) == (found == SECOND)
        assert not made._binding.may_leave
        made._binding.answer_drone(EMPTIED)
        assert made._binding.may_leave == (found == SECOND)
        raise Booted

    folder, kernel, taken = Bench(tmp_path).folder(0), Kernel(monkeypatch, FIRST), []
    start(folder, "wpan:wpan0")
    kernel.eui64 = ""
    monkeypatch.setattr(daemon.Daemon, "run", log)
    assert not start(folder, "wpan:wpan0") and not start(folder, "wpan:wpan0")
    kernel.eui64 = "" if comes == "while it runs" else found
    monkeypatch.setattr(daemon.Daemon, "run", find_radio)
    assert not start(folder, "wpan:wpan0")


def test_a_radio_that_fails_once_it_has_been_seen_stops_no_reading(tmp_path, start, monkeypatch) -> None:
    def run(made: daemon.Daemon) -> None:
        for kernel.eui64 in FIRST, "":
            made._radio._check()
        submit = {"do": "submit", "payload": "00", "uptime_s": uptime_s()}
        assert "reading" in made._answer_sensor(submit)
        raise Booted

    folder, kernel = Bench(tmp_path).folder(0), Kernel(monkeypatch, FIRST)
    start(folder, "wpan:wpan0")
    kernel.eui64 = ""
    monkeypatch.setattr(daemon.Daemon, "run", run)
    assert not start(folder, "wpan:wpan0")


def test_an_address_that_the_kernel_draws_at_each_boot_binds_nothing(
    tmp_path, start, monkeypatch, caplog
) -> None:
    folder, kernel = Bench(tmp_path).folder(0), Kernel(monkeypatch, "")
    for kernel.eui64 in "6a:01:02:03:04:05:06:07", "de:11:12:13:14:15:16:17":
        assert not start(folder, "wpan:wpan0")
    assert not bound(folder) and "a copy of it could run" in caplog.text


def test_an_interface_of_another_kind_gives_no_address() -> None:
    with pytest.raises(RadioDown, match=r"lo is no 802\.15\.4 interface"):
        radio.eui64_of("wpan:lo")


def test_a_daemon_stops_when_its_coprocessor_is_another(tmp_path: Path) -> None:
    with SleepingBench(tmp_path) as bench:
        bench.start(2)
        assert bound(bench.folder(2)) == parse_eui64("0000000100000002")
        bench.kill_radios()
        bench.start_radios("--batch", "2")
        assert bench.daemons[2].wait(PATIENCE_S) == 2
        bench.wait_for_log(2, "--moved-to 00:00:00:02:00:00:00:02")
        flash = (bench.folder(2) / "flash").read_bytes()
        command = [PROGRAM, "mote", bench.folder(2), "--radio", bench.radio]
        assert "another board" in subprocess.run(command, capture_output=True, text=True, timeout=60).stderr
        assert (bench.folder(2) / "flash").read_bytes() == flash
