"""`frostline fly`, as a whole process, over a finished run."""

import json
import os
import pty
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from frostline.drone.archive import open_archive
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.testbed.figures import rows_of
from tests.mote.camp import camp

PROGRAM = Path(sys.executable).with_name("frostline")
# The program itself, which is killed inside the transaction of its hundredth codeword.
DOOMED = """
import itertools, os, signal
from frostline.cli.main import main
from frostline.drone.archive import Archive
add, calls = Archive.add_codeword, itertools.count(1)
Archive.add_codeword = lambda *given: add(*given) or next(calls) < 100 or os.kill(os.getpid(), signal.SIGKILL)
main()
"""


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The first flight's roll call writes some motes off."""
    folder = tmp_path_factory.mktemp("fly") / "run"
    faults = [{"at": 0.1, "kind": "destroy", "motes": [1, 2, 3]}]
    camp(folder, DEFAULT_PROTOCOL, hours=5, fault=faults, flight=[{"at": 3.0}, {"at": 4.9}]).run()
    return folder


def fly(run: Path, out: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [PROGRAM, "fly", run, "--out", out, *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def facts(run: Path, out: Path, *arguments: str) -> dict[str, Any]:
    result = fly(run, out, "--json", *arguments)
    assert result.stderr == ""
    told = json.loads(result.stdout)
    assert result.returncode == (0 if told["complete"] else 1)
    return told


def assert_has_all_that_sealed(run: Path, out: Path) -> None:
    with open_archive(out / "archive.sqlite") as archive:
        found = {(reading.reading, reading.payload.hex()) for reading in archive.readings()}
    ledger = {(row["reading"], row["payload"]): row["sealed_at"] for row in rows_of(run / "ledger.csv")}
    assert {key for key, at in ledger.items() if at and float(at) <= 4.9} <= found <= ledger.keys()


def test_two_flights_fill_one_archive_and_leave_their_visits(run: Path, tmp_path: Path) -> None:
    first = facts(run, tmp_path, "--flight", "0", "--roll-call")
    second = facts(run, tmp_path, "--route", "lawnmower")
    assert first["complete"] and first["motes"] == {"current": 61, "behind": 0, "silent": 3}
    assert first["roster"] == {"version": 1, "motes": 61, "called": True}
    assert (
        second["complete"] and second["flown_m"] and [h["hour"] for h in second["hours"]] == [0, 1, 2, 3, 4]
    )
    assert_has_all_that_sealed(run, tmp_path)
    visits = list(rows_of(tmp_path / "visits.csv"))
    for told in first, second:
        own = [visit for visit in visits if int(visit["flight"]) == told["flight"]]
        assert sum(int(visit["received_bytes"]) for visit in own) == told["received_bytes"]


def test_it_says_what_is_missing_and_flying_there_mends_it(run: Path, tmp_path: Path) -> None:
    (tmp_path / "path.csv").write_text("x,y\n0,0\n40,40\n")
    result = fly(run, tmp_path, "--route", str(tmp_path / "path.csv"), "--reach", "50")
    assert result.returncode == 1 and "5 undecodable" in result.stdout and "0 lacks " in result.stdout
    assert f"--route {tmp_path / 'next.csv'}" in result.stdout
    mended = facts(run, tmp_path, "--route", str(tmp_path / "next.csv"), "--reach", "10")
    assert {hour["verdict"] for hour in mended["hours"]} == {"unconfirmed"}
    assert_has_all_that_sealed(run, tmp_path)
    assert not (tmp_path / "next.csv").exists()


def test_a_killed_flight_loses_nothing(run: Path, tmp_path: Path) -> None:
    killed = subprocess.run([sys.executable, "-c", DOOMED, "fly", run, "--out", tmp_path], check=False)
    assert killed.returncode == -signal.SIGKILL
    resumed, whole = facts(run, tmp_path), facts(run, tmp_path / "whole")
    assert resumed["complete"] and resumed["flight"] == 1 and resumed["hours"] == whole["hours"]
    assert resumed["received_bytes"] < whole["received_bytes"] - 90 * 64
    assert_has_all_that_sealed(run, tmp_path)


def test_a_terminal_shows_the_hours_filling(run: Path, tmp_path: Path) -> None:
    screen, terminal = pty.openpty()
    command = [PROGRAM, "fly", run, "--out", tmp_path]
    subprocess.run(command, stderr=terminal, env=os.environ | {"TERM": "xterm"}, check=True)
    assert "hour 0 █████ 4" in os.read(screen, 1 << 16).decode(errors="replace")
    os.close(screen)
    os.close(terminal)


@pytest.mark.parametrize(
    ("arguments", "said"),
    [
        (["--flight", "2"], "from 0 to 1"),
        (["--loss", "1"], "less than 1"),
        (["--reach", "nan"], "a metre or more"),
        (["--route", "spiral"], "use random, lawnmower or"),
        (["--route", "far.csv"], "of no mote"),
        (["--route", "bad.csv"], "line 2"),
        (["--route", "near.csv", "--roll-call"], "must cover the basin"),
    ],
)
def test_misuse_gets_one_line(
    run: Path, tmp_path: Path, monkeypatch, arguments: list[str], said: str
) -> None:
    monkeypatch.chdir(tmp_path)
    for name, place in {"far": "1e6,1e6", "bad": "north,0", "near": "0,0"}.items():
        Path(f"{name}.csv").write_text(f"x,y\n{place}\n")
    result = fly(run, tmp_path / "out", *arguments)
    assert result.returncode == 2 and said in result.stderr and result.stderr.count("\n") == 1
    assert not (tmp_path / "out").exists()


def test_damaged_answers_are_silent_motes_and_a_damaged_run_is_refused(run: Path, tmp_path: Path) -> None:
    copy = Path(shutil.copytree(run, tmp_path / "copy"))
    (copy / "flights/1/0.bin").write_bytes(b"junk")
    shutil.copy(copy / "flights/1/5.bin", copy / "flights/1/4.bin")
    assert facts(copy, tmp_path, "--roll-call")["motes"] == {"current": 59, "behind": 0, "silent": 5}
    (copy / "flights.csv").write_text("flight,at,roll_call\n0,noon,1\n")
    result = fly(copy, tmp_path)
    assert result.returncode == 2 and "is damaged" in result.stderr
