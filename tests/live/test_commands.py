"""A live mesh's commands, as a person or a script meets them."""

import re
import stat
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import pytest

from frostline.errors import UserError
from frostline.formats.probe import ProbeLayout
from frostline.record.run_folder import home_of
from frostline.testbed.live import LiveMesh, control
from tests.support.commands import assert_one_line, frostline, program, told_in_json
from tests.support.live_mesh import live_mesh
from tests.support.stub_motes import rows, write_toy

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def mesh(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LiveMesh]:
    folder = tmp_path_factory.mktemp("live") / ("deeper than a socket's path may be " * 4)
    folder.mkdir()
    with live_mesh(folder, hour_seconds=60) as mesh:
        yield mesh


@pytest.mark.parametrize(
    ("words", "mend"),
    [
        ("submit 4 x", "from 0 to 3"),
        (f"submit 0 {'x' * 65}", "holds 64"),
        ("submit 0 xyz --hex", "leave --hex out"),
        ("reading 0-1", "that `submit` gave"),
        ("fault destroy", "one of --motes"),
        ("fault crash --all", "give --for"),
        ("fault crash --all --for nan", "give --for"),
        ("fault destroy --all --for 1", "remove --for"),
        ("fault corrupt --all", "needs `bits`"),
        ("fault destroy --fraction 2", "from 0 to 1"),
        ("fault destroy --fraction 0", "widen"),
        ("fault rollback --all --for 1", "frostline snapshot"),
        ("up --scenario other.toml", "choose another folder"),
        ("up --hour-seconds 5", "frostline down"),
    ],
)
def test_what_a_person_can_mend_gets_one_line_and_changes_nothing(
    mesh: LiveMesh, words: str, mend: str
) -> None:
    command, *rest = words.split()
    with pytest.raises(UserError, match=rf"\A.*{mend}.*\Z"):
        frostline(command, mesh.run, *rest)
    status = mesh.status()
    assert (status.motes_up, status.faults, sum(status.readings.values())) == (4, [], 0)


def test_only_the_owner_can_reach_the_socket_and_the_keys(mesh: LiveMesh) -> None:
    assert [stat.S_IMODE(folder.stat().st_mode) for folder in (mesh.run, home_of(mesh.run))] == [0o700] * 2


def test_a_silent_or_senseless_client_holds_nobody_up(mesh: LiveMesh) -> None:
    with control.connect(home_of(mesh.run)) as silent, control.connect(home_of(mesh.run)) as senseless:
        silent.sendall(control.pack(control.Stop())[:-3])
        senseless.sendall(b"\xff\n\xff\n")
        assert b"does not understand" in senseless.recv(1_000)
        mesh.wait_until(mesh.status().hour + 0.01)


@pytest.mark.parametrize("command", ["status", "down", "snapshot", "up"])
def test_another_folder_is_left_alone(tmp_path: Path, command: str) -> None:
    (tmp_path / "notes.txt").touch()
    with pytest.raises(UserError, match="live mesh"):
        frostline(command, tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]


@pytest.mark.tour
def test_every_kind_of_fault_strikes_and_is_recorded(tmp_path: Path) -> None:
    def fault(words: str) -> dict[str, object]:
        return told_in_json("fault", mesh.run, *words.split())

    def flash(mote: int) -> bytes:
        return (mesh.run / f"flash/{mote}.bin").read_bytes()

    with live_mesh(tmp_path, hour_seconds=10) as mesh:
        for mote in 0, 1:
            mesh.submit(mote, b"older")
        to = frostline("snapshot", mesh.run).stdout.split()[-1]
        newer = told_in_json("submit", mesh.run, 0, b"newer".hex(), "--hex")
        fault(f"rollback --motes 0 --for 0.01 --to {to}")
        fault("wipe --motes 1 --for 99")
        assert (b"older" in flash(0), b"newer" in flash(0), b"older" in flash(1)) == (True, False, False)
        assert frostline("submit", mesh.run, 1, "x").exit_code == 1
        fault("crash --motes 2,3 --for 0")
        fault("freeze --motes 2 --for 0.01")
        fault("corrupt --all --bits 3")
        fault("partition --disc 0 0 0.5 --for 1")
        fault("loss --fraction 0.5 --for 1 --loss 0.5")
        fault("echo --all --for 1 --chance 0.5 --delay 0.1")
        fault("skew --motes 3 --hours -2")
        assert frostline("reading", mesh.run, newer["id"], "--timeout", 0).exit_code == 1
        assert fault("destroy --motes 0")["motes"] == [0]
        assert "cannot seal" in frostline("reading", mesh.run, newer["id"], "--wait").stdout
        assert frostline("status", mesh.run).exit_code == frostline("down", mesh.run).exit_code == 0
        assert frostline("status", mesh.run).exit_code == 1
        refused = frostline("submit", mesh.run, 2, "x")
        assert refused.exit_code == 1 and "frostline up" in refused.output
    assert len({row["kind"] for row in rows(tmp_path, "faults.csv")}) == 10
    assert frostline("check", mesh.run, "--jobs", 1).exit_code == 0


@pytest.mark.long
def test_status_names_the_next_flight_and_a_fault_can_be_near_a_point(tmp_path: Path) -> None:
    with live_mesh(tmp_path, hour_seconds=5, readings_per_hour=2, quorum=2, holders=2) as mesh:
        due = datetime.fromtimestamp(mesh.survey().hour_0_unix_s + 48 * 3_600, UTC)
        assert abs(due.timestamp() - 48 * 3_600 - time.time()) < 3_600  # its hour 0 is when it was started
        assert f"next flight: by {due:%F %R} UTC (hour 48), in 4" in frostline("status", mesh.run).stdout
        mesh.wait_until(0.3)
        flown = told_in_json("fly", mesh.run)
        assert 48 < flown["next_flight"]["due_at"] <= flown["at"] + 48
        assert told_in_json("status", mesh.run)["next_flight"]["due_at"] == flown["next_flight"]["due_at"]
        moved = (mesh.run / "drone").rename(tmp_path / "moved")
        assert_one_line(program("status", mesh.run), "is there no longer")
        assert told_in_json("status", mesh.run, "--archive", moved)["next_flight"]["due_at"] > 48
        for mote in rows(tmp_path, "motes.csv"):
            near = "--fraction", 0.25, "--near", mote["x"], mote["y"]
            assert told_in_json("fault", mesh.run, "freeze", "--for", 0, *near)["motes"] == [int(mote["id"])]
        with pytest.raises(UserError, match="--near needs --fraction"):
            frostline("fault", mesh.run, "destroy", "--near", 0, 0)


def test_a_live_meshs_report_takes_what_came_home_from_the_archive(tmp_path: Path) -> None:
    with live_mesh(tmp_path, hour_seconds=60) as mesh:
        for mote in range(4):
            frostline("submit", mesh.run, mote, "-3.2")
        place = rows(tmp_path, "motes.csv")[0]
        (tmp_path / "route.csv").write_text(f"x,y\n{place['x']},{place['y']}\n")
        flown = told_in_json("fly", mesh.run, "--route", tmp_path / "route.csv", "--reach", 1)
        mesh.down()
    assert flown["new_readings"] == 1
    assert told_in_json("report", mesh.run, "--jobs", 1)["readings"] == {"home": 1, "pending": 3}
    page = (mesh.run / "report.html").read_text()
    assert re.findall(r'data-head="(pulled|could answer|answered)">(\d+)', page) == [
        ("pulled", "1"),
        ("could answer", str(len(rows(tmp_path, "motes.csv")))),
    ]


@pytest.mark.parametrize(
    ("text", "mend"),
    [
        ("time,deep\n2026-08-01,1\n", "`deep` names no depth"),
        ("time UTC,1,0.5\n2026-08-01,1,2\n", "each deeper"),
        ("time,0\n", "no temperatures"),
        ("2026-02-01T00:00,-8.5,-5.1\n2026-02-01T01:00,-8.4,-5.1\n", "each deeper"),
        ("2026-02-01T00:00Z,-8.5,-5.1\n2026-02-01T01:00Z,-8.4,-5.1\n", "each deeper"),
        ("2026-02-01T24:00,-8.5,-5.1\n2026-02-01T01:00,-8.4,-5.1\n", "each deeper"),
        ("2026-02-01Z,-8.5,-5.1\n2026-02-01T01:00,-8.4,-5.1\n", "each deeper"),
        ("2026-02-30T00:00,-8.5,-5.1\n2026-02-01T01:00,-8.4,-5.1\n", "each deeper"),
        ("20260801T2400,-8.5,-5.1\n2026-02-01T01:00,-8.4,-5.1\n", "each deeper"),
        ("2026/08/01 00:00,-8.5,-5.1\n2026-08-01T01:00,-8.4,-5.1\n", "each deeper"),
        ("1 Aug 26,-8.5,-5.1\n2026-08-01T01:00,-8.4,-5.1\n", "each deeper"),
        ("#2026-08-01T00:00,-8.5,-5.1\n2026-08-01T01:00,-8.4,-5.1\n", "each deeper"),
        ("2026-08-01 local time,-8.5,-5.1\n2026-08-01T01:00,-8.4,-5.1\n", "each deeper"),
        ("01/08/2026 0:00 Local Time,-8.5,-5.1\n2026-08-01T01:00,-8.4,-5.1\n", "each deeper"),
        ("1-Aug,-8.5,-5.1\n2026-08-02,-8.4,-5.1\n", "each deeper"),
        ("Aug 1,-8.5,-5.1\n2026-08-02,-8.4,-5.1\n", "each deeper"),
        ("20230815_time,0 (°C)\n", "no temperatures"),
        ("Date GMT-09:00,0 (°C)\n", "no temperatures"),
        ("Zeit (UTC+1),0 (°C)\n", "no temperatures"),
        ("time UTC,0\n2026-08-01,1\nMonday,2\n", "line 3: the first column is no time"),
        ("time UTC,0\n2026-08-01,1\n2026-08-02,warm\n", "line 3: `0` is 'warm'"),
        ("time UTC,0\n2026-08-01,1\n2026-02-30,1\n", "line 3: the first column is no time"),
    ],
)
def test_no_row_of_a_bad_loggers_file_is_submitted(
    mesh: LiveMesh, tmp_path: Path, text: str, mend: str
) -> None:
    (tmp_path / "logger.csv").write_text(text)
    before = mesh.status().readings
    with pytest.raises(UserError, match=mend):
        frostline("submit", mesh.run, 0, "--csv", tmp_path / "logger.csv")
    assert mesh.status().readings == before


def test_a_live_mesh_keeps_its_depths_and_goes_on_with_the_archive_that_it_was_given(tmp_path: Path) -> None:
    (tmp_path / "logger.csv").write_text("time,0.5\n2026-08-01T14:00Z,1.5\n")
    run = tmp_path / "run"
    frostline("up", run, "--scenario", write_toy(tmp_path), "--depths", "0,0.5")
    try:
        frostline("submit", run, 0, "--csv", tmp_path / "logger.csv")
        frostline("fly", run, "--out", tmp_path / "card")
        assert told_in_json("fly", run)["flight"] == 1 and not (run / "drone").exists()
    finally:
        frostline("down", run)
    frostline("export", run, "--out", tmp_path / "out")
    assert (
        (tmp_path / "out/boreholes/mote-0.csv").read_text().endswith("0.0,0.5\n2026-08-01T14:00:00Z,,1.5\n")
    )


def test_a_loggers_rows_keep_their_zone_and_gaps_and_are_not_called_sealed_early(tmp_path: Path) -> None:
    path = tmp_path / "logger.csv"
    path.write_text("Time,0,0.5\n2026-08-01T14:00Z,1.5,\n2026-08-01T17:00+02:00,-2,0.25\n")
    with live_mesh(tmp_path, hour_seconds=60) as mesh:  # too few motes to seal
        done = frostline("submit", mesh.run, 0, "--csv", path, "--timeout", 0)
        assert (done.exit_code, done.stdout) == (1, "mote 0 took every row of logger.csv: 2 pending\n")
        mesh.down()
    probe = ProbeLayout([0, 0.5])
    assert [probe.unpack(bytes.fromhex(row["payload"])) for row in rows(tmp_path, "ledger.csv")] == [
        ((1.5, None), datetime(2026, 8, 1, 14, tzinfo=UTC)),
        ((-2, 0.25), datetime(2026, 8, 1, 15, tzinfo=UTC)),
    ]
