"""`frostline fly`, as a whole process, over a finished run."""

import json
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest

from checks.exits import says_to_come_back
from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive
from frostline.drone.flight import Flight
from frostline.sim.replayed_motes import fly_all_again
from tests.support.commands import assert_one_line, frostline, program, shown_on_a_terminal
from tests.support.drone.overflight import Killed
from tests.support.small_mesh import breaches, play_mesh

pytestmark = pytest.mark.slow

# The program itself, which is killed inside a transaction, once its shares amount to a hundred payloads.
DOOMED = """
import os, signal
from frostline.cli.main import main
from frostline.drone.archive import Archive
add, sizes = Archive.add_codeword, []
def add_and_die(*given):
    add(*given)
    sizes.append(len(given[-1]))
    if sum(sizes) >= 100 * 64:
        os.kill(os.getpid(), signal.SIGKILL)
Archive.add_codeword = add_and_die
main()
"""


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The first flight's roll call writes some motes off."""
    folder = tmp_path_factory.mktemp("fly") / "run"
    faults = [{"at": 0.1, "kind": "destroy", "motes": [1, 2, 3]}]
    play_mesh(folder, hours=5, fault=faults, flight=[{"at": 3.0}, {"at": 4.9}])
    return folder


def fly(run: Path, out: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    return program("fly", run, "--out", out, *arguments)


def facts(run: Path, out: Path, *arguments: str) -> dict[str, Any]:
    result = fly(run, out, "--json", *arguments)
    assert result.stderr == ""
    told = json.loads(result.stdout)
    assert result.returncode == (0 if told["complete"] and not says_to_come_back(told) else 1)
    return told


def assert_has_all_that_sealed(run: Path, out: Path) -> None:
    with open_archive(out / "archive.sqlite") as archive:
        found = {(reading.reading, reading.payload.hex()) for reading in archive.readings()}
    ledger = {(row["reading"], row["payload"]): row["sealed_at"] for row in rows_of(run / "ledger.csv")}
    assert {key for key, at in ledger.items() if at and float(at) <= 4.9} <= found <= ledger.keys()


@pytest.mark.tour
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
    assert mended["motes"]["current"] >= mended["quorum"]
    assert {hour["verdict"] for hour in mended["hours"]} == {"complete"}
    assert_has_all_that_sealed(run, tmp_path)
    assert not (tmp_path / "next.csv").exists()


def fly_short(run: Path, folder: Path) -> None:
    """In this process, and so that it has a route to advise."""
    (folder / "path.csv").write_text("x,y\n0,0\n40,40\n")
    frostline("fly", run, "--out", folder, "--route", folder / "path.csv", "--reach", 50)


def test_a_route_that_is_saved_during_a_flight_is_kept(run: Path, tmp_path: Path, monkeypatch) -> None:
    land, own = Flight.land, tmp_path / "next.csv"
    monkeypatch.setattr(Flight, "land", lambda flight: own.write_text("x,y\n1,2\n") and land(flight))
    fly_short(run, tmp_path)
    assert own.read_text() == "x,y\n1,2\n"


def test_a_kill_as_the_next_route_is_written_grounds_no_flight(run: Path, tmp_path: Path) -> None:
    with pytest.MonkeyPatch.context() as patch, pytest.raises(Killed):
        patch.setattr(Path, "write_bytes", Mock(side_effect=Killed))
        fly_short(run, tmp_path)
    fly_short(run, tmp_path)
    assert (tmp_path / "next.csv").exists()


def test_a_roll_call_that_falls_short_says_so_and_stands_once_the_dead_are_retired(tmp_path: Path) -> None:
    run, dead = tmp_path / "run", list(range(50))
    faults = [{"at": 0.1, "kind": "destroy", "motes": dead}]
    flights = [{"at": 0.5}, {"at": 0.6, "retire": dead, "briefs": [60]}, {"at": 3.0}]
    play_mesh(run, hours=3, motes=100, fault=faults, flight=flights)
    assert "fell short, and wrote nobody off" in fly(run, tmp_path, "--flight", "0", "--roll-call").stdout
    told = facts(run, tmp_path, "--flight", "0", "--roll-call", "--retire", "0-48,49")
    assert told["roll_call"]["stands"] and (told["roster"]["motes"], told["retired"]) == (50, 50)
    for flight, version in ("1", 0), ("2", 1):
        told = facts(run, tmp_path, "--flight", flight)
        assert told["complete"] and (told["roster"]["version"], told["retired"]) == (version, 50)


@pytest.mark.long
@pytest.mark.parametrize("is_dated", [False, True], ids=["wipe undated", "wipe dated by a visit"])
def test_a_gap_is_said_aloud_by_the_flight_the_export_and_the_report(tmp_path: Path, is_dated: bool) -> None:
    """Every mote is wiped between two flights that are more than a window apart."""
    run, archive = tmp_path / "run", tmp_path / "archive.sqlite"
    faults = [{"at": 3.5, "kind": "wipe", "until": 3.6}]
    flights = [{"at": 1.5}, *is_dated * [{"at": 3.8}], {"at": 7.5}]
    play_mesh(run, hours=7.5, window_hours=3, fault=faults, flight=flights)
    assert fly(run, tmp_path, "--flight", "0").returncode == 0
    last, window = (3, ("complete", "1")) if is_dated else (7, ("unconfirmed", ""))
    late, said = fly(run, tmp_path), f"hours 0 to {last} "
    assert late.returncode == 1 and f"window's hours: 4 {window[0]}" in late.stdout and said in late.stdout
    assert said in program("export", archive, "--out", tmp_path, check=True).stdout
    hours = [(row["verdict"], row["complete_until_flight"]) for row in rows_of(tmp_path / "hours.csv")]
    assert hours == 2 * [("unconfirmed", "0")] + 2 * [("unconfirmed", "")] + 4 * [window]
    assert said in program("report", run, "--quick", check=True).stdout
    # With no visit since the wipe, every mote doubts its roster, so readings wait and are reported as late.
    assert breaches(run).keys() == (set() if is_dated else {"7"})
    page = (run / "report.html").read_text()
    assert (
        'id="gaps"' in page
        and ("Needs attention: Hours may be missing" if is_dated else "1 check breached") in page
    )
    gaps = [outcome.gaps for outcome in fly_all_again(run, tmp_path / "again.sqlite")]
    assert gaps == [[], *is_dated * [[(0, 3)]], [(0, last)]]


def test_a_late_flight_takes_what_the_motes_hold_from_before_the_window(tmp_path: Path) -> None:
    run = tmp_path / "run"
    play_mesh(run, hours=5, window_hours=2, flight=[{"at": 0.5}, {"at": 4.9}])
    assert facts(run, tmp_path, "--flight", "0")["complete"] and facts(run, tmp_path)["complete"]
    assert_has_all_that_sealed(run, tmp_path)


def test_a_killed_flight_loses_nothing(run: Path, tmp_path: Path) -> None:
    killed = subprocess.run([sys.executable, "-c", DOOMED, "fly", run, "--out", tmp_path], check=False)
    assert killed.returncode == -signal.SIGKILL
    resumed, whole = facts(run, tmp_path), facts(run, tmp_path / "whole")
    assert resumed["complete"] and resumed["flight"] == 1 and resumed["hours"] == whole["hours"]
    assert resumed["received_bytes"] < whole["received_bytes"] - 90 * 64
    assert_has_all_that_sealed(run, tmp_path)


def test_a_terminal_shows_the_hours_filling(run: Path, tmp_path: Path) -> None:
    assert "hour 0 █████ 4" in shown_on_a_terminal("fly", run, "--out", tmp_path)


@pytest.mark.parametrize(
    ("arguments", "said"),
    [
        (["--flight", "2"], "from 0 to 1"),
        (["--retire", "3,64"], "an id from 0 to 63"),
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
    assert_one_line(fly(run, tmp_path / "out", *arguments), said)
    assert not (tmp_path / "out").exists()


def test_damaged_answers_are_silent_motes_and_a_damaged_run_is_refused(run: Path, tmp_path: Path) -> None:
    copy = Path(shutil.copytree(run, tmp_path / "copy"))
    (copy / "flights/1/0.bin").write_bytes(b"junk")
    shutil.copy(copy / "flights/1/5.bin", copy / "flights/1/4.bin")
    assert facts(copy, tmp_path, "--roll-call")["motes"] == {"current": 59, "behind": 0, "silent": 5}
    (copy / "flights.csv").write_text("flight,at,roll_call\n0,noon,1\n1,noon,1\n")
    result = fly(copy, tmp_path)
    assert result.returncode == 2 and "is damaged" in result.stderr


def test_the_help_begins_with_the_everyday_options_and_sets_the_others_apart() -> None:
    _, everyday, mending, rehearsal = re.split(r"(?m)^Options.*:$", frostline("fly", "--help-all").stdout)
    assert frostline("fly", "-h").stdout.rstrip().endswith(everyday.rstrip())
    named = [" ".join(re.findall(r"(?m)^  --(\S+)", text)) for text in (everyday, mending, rehearsal)]
    assert named == [
        "radio wait sortie trust-clock roll-call retire new-key out json help-all",
        "start-over reinstate give-key new-key-for recover trust-layout",
        "flight route reach loss seed",
    ]
