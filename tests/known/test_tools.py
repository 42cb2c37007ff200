"""Open bugs of `plan`, `check` and the clients."""

import socket
import time
from contextlib import suppress
from pathlib import Path

from frostline.device.sensor import NoReply, Sensor
from tests.support.commands import program
from tests.support.known import known_bug, promised
from tests.support.small_mesh import play_mesh


@known_bug("T6")
def test_degrees_are_not_taken_for_metres(tmp_path: Path) -> None:
    """Forty boreholes in Svalbard, 206 m apart, with radios that reach 140 m."""
    rows = [f"{11.8 + 0.0095 * mote:.5f},{78.9 + 0.0003 * (mote % 2):.5f},{mote}\n" for mote in range(40)]
    (tmp_path / "boreholes.csv").write_text("".join(["X,Y,id\n", *rows]))
    options = "-k", 10, "--range-m", 140, "--hours", 3, "--tries", 0, "--radio", "ideal"
    done = program("plan", "boreholes.csv", *options, cwd=tmp_path)
    with promised():
        assert done.returncode != 0


@known_bug("T7")
def test_check_names_a_file_of_the_run_that_was_cut_short(tmp_path: Path) -> None:
    play_mesh(tmp_path / "run")
    lines = (tmp_path / "run/ledger.csv").read_text().splitlines(keepends=True)
    (tmp_path / "run/ledger.csv").write_text("".join(lines[: len(lines) // 2]))
    done = program("check", tmp_path / "run")
    with promised():
        assert "ledger.csv" in done.stdout + done.stderr


@known_bug("T9")
def test_a_sensor_keeps_its_timeout_while_the_daemon_is_paused(tmp_path: Path) -> None:
    reply_within_s = 3
    with socket.create_server(str(tmp_path / "s"), family=socket.AF_UNIX):
        began_s = time.monotonic()
        with suppress(NoReply):
            Sensor(tmp_path / "s", reply_within_s).wait("0-0-0", timeout_s=0.1)
    with promised():
        assert time.monotonic() - began_s < reply_within_s
