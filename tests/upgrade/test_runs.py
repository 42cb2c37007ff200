"""The testbed's folders of earlier releases: simulations with their dumps, and live meshes."""

from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from frostline.drone.decode import decode
from frostline.formats.survey_file import read_survey
from frostline.testbed.live import LiveMesh
from tests.support.commands import frostline, program
from tests.support.live_mesh import kill
from tests.support.upgrade.seasons import every_release, payload_of, unpack

each_field = pytest.mark.parametrize(("name", "quorum"), [("gf65536", 10), ("gf256", 28)])


def lines_of(path: Path) -> list[str]:
    return sorted(path.read_text().splitlines())


@every_release
@each_field
def test_a_dump_gives_the_same_lines_as_under_its_own_release(tmp_path: Path, release, name, quorum) -> None:
    run = unpack(f"{release}-runs", tmp_path) / name
    answers = [run / "flights" / "1" / f"{mote}.bin" for mote in range(quorum)]
    assert (
        frostline("decode", "--survey", run / "survey.toml", *answers, "--out", tmp_path / "now").exit_code
        == 0
    )
    assert len(rows_of(tmp_path / "now" / "readings.csv")) > 40
    for table in "readings.csv", "hours.csv", "suspects.csv":
        assert lines_of(tmp_path / "now" / table) == lines_of(tmp_path / f"{name}-decoded" / table)
    said = frostline("inspect", "--survey", run / "survey.toml", answers[3]).stdout
    assert said and sorted(said.splitlines()) == lines_of(tmp_path / f"{name}-decoded" / "3.jsonl")


def test_a_damaged_answer_is_left_out(tmp_path: Path) -> None:
    run = unpack("0.3.0-runs", tmp_path) / "gf256"
    raw = (run / "flights/1/0.bin").read_bytes()
    decoded = decode(read_survey(run / "survey.toml"), [raw[:-1], raw[:9], raw[:60] + bytes(9) + raw[69:]])
    assert len(decoded.ignored) == 3 and not decoded.readings


@pytest.mark.slow
@every_release
@each_field
def test_a_run_is_flown_again(tmp_path: Path, release, name, quorum) -> None:
    run = unpack(f"{release}-runs", tmp_path) / name
    for flight in 0, 1:
        assert frostline("fly", run, "--flight", flight, "--out", tmp_path / "drone").exit_code == 0
    frostline("export", tmp_path / "drone" / "archive.sqlite", "--out", tmp_path / "now")

    def sealed(folder: Path) -> set[tuple[str, str]]:
        rows = rows_of(folder / "readings.csv")
        return {(row["reading"], row["payload"]) for row in rows if row["state"] == "sealed"}

    assert sealed(tmp_path / "now") == sealed(tmp_path / f"{name}-decoded")
    assert [row["verdict"] for row in rows_of(tmp_path / "now" / "hours.csv")] == ["complete"] * 3


@pytest.mark.slow
@pytest.mark.parametrize(("release", "name"), [("0.2.0", "gf65536"), ("0.3.0", "gf256"), ("0.4.0", "gf256")])
def test_a_run_is_checked_and_lost_answers_show(tmp_path: Path, release, name) -> None:
    run = unpack(f"{release}-runs", tmp_path) / name
    assert frostline("check", run).exit_code == 0
    for answer in sorted((run / "flights" / "1").glob("*.bin"))[1:]:
        answer.write_bytes((run / "flights" / "0" / answer.name).read_bytes())
    assert frostline("check", run).exit_code == 1


@pytest.mark.long
@every_release
def test_a_live_mesh_comes_up_with_every_reading(tmp_path_factory, release) -> None:
    folder = unpack(f"{release}-live", tmp_path_factory.mktemp("up"))  # a socket's path must be short
    mesh = LiveMesh(folder / "run")
    ledger = rows_of(mesh.run / "ledger.csv")
    before = mesh.status().readings
    assert (before["sealed"], before["pending"]) == (18, 14)
    try:
        mesh.up(hour_seconds=4)
        assert {mesh.wait(row["reading"], 240).state for row in ledger} == {"sealed"}
        mesh.inject("rollback", motes=[0], for_hours=0)  # to the earlier release's snapshot
        mesh.inject("destroy", motes=[11, 12, 13])
        assert program("fly", mesh.run, "--out", folder / "drone").returncode in (0, 1)
        mesh.down()
    finally:
        kill(mesh)
    frostline("export", folder / "drone" / "archive.sqlite", "--out", folder / "now")
    rows = rows_of(folder / "now" / "readings.csv")
    assert {row["payload"]: row["state"] for row in rows} == {
        payload_of(n).hex(): "sealed" for n in range(32)
    }
