"""Shipped examples, `--overwrite`, a run's folder in place of its archive, and negative payloads."""

import re
import zipfile
from pathlib import Path

import click
import pytest

from frostline.cli import live, main, sensor
from frostline.cli.run_claim import claimed
from frostline.errors import UserError
from tests.support.commands import frostline, told_in_json
from tests.support.small_mesh import contents
from tests.support.stub_motes import write_toy
from tests.support.wheel import build_wheel


def test_an_example_runs_where_there_is_no_clone(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    shipped = frostline("sim", "scenarios/bench.toml", "--hours", 0.1, "--out", "shipped")
    assert "this is the example in" in shipped.stderr
    Path("scenarios").mkdir()
    write_toy(Path("scenarios")).rename("scenarios/bench.toml")
    assert frostline("sim", "scenarios/bench.toml", "--hours", 0.1, "--out", "own").stderr == ""
    assert [len(Path(run, "motes.csv").read_text().split()) - 1 for run in ("shipped", "own")] == [6, 4]
    with pytest.raises(UserError, match=r"elsewhere/bench\.toml"):
        frostline("sim", "elsewhere/bench.toml", "--out", "none")


@pytest.mark.slow
def test_a_wheel_has_every_file_that_the_help_names(tmp_path: Path) -> None:
    names = main.frostline.list_commands(click.Context(main.frostline))
    named = {path for name in names for path in re.findall(r"scenarios/\S+", frostline(name, "-h").stdout)}
    with zipfile.ZipFile(build_wheel(tmp_path)) as wheel:
        assert set() < {f"frostline/{path}" for path in named} <= set(wheel.namelist())


def test_an_interrupted_run_is_overwritten_on_request(tmp_path: Path) -> None:
    run = tmp_path / "run"
    frostline("sim", write_toy(tmp_path, hours=1, flight=[{"at": 0.5}, {"at": 0.9}]), "--out", run)
    frostline("fly", run)
    frostline("report", run, "--quick")
    (run / "run.json").unlink()
    (run / "notes.txt").write_text("mine")
    again = "sim", write_toy(tmp_path, hours=1, seed=2, flight=[{"at": 0.7}]), "--out"
    before = contents(run)
    with pytest.raises(UserError, match="add --overwrite"):
        frostline(*again, run)
    with claimed(tmp_path / "busy", False), pytest.raises(UserError, match="going on"):
        frostline(*again, tmp_path / "busy", "--overwrite")
    assert contents(run) == before
    frostline(*again, run, "--overwrite")
    frostline(*again, tmp_path / "fresh")
    assert contents(run) == contents(tmp_path / "fresh") | {"notes.txt": b"mine"}


@pytest.mark.parametrize("files", [["survey.toml"], ["survey.toml", "events.jsonl", "live/checkpoint"]])
def test_a_real_survey_and_a_live_mesh_are_never_overwritten(tmp_path: Path, files: list[str]) -> None:
    run = tmp_path / "run"
    for name in files:
        (run / name).parent.mkdir(exist_ok=True)
        (run / name).write_text("precious")
    with pytest.raises(UserError, match="choose another --out"):
        frostline("sim", write_toy(tmp_path), "--out", run, "--overwrite")
    assert contents(run) == dict.fromkeys(files, b"precious")


def test_export_takes_the_run_or_the_drones_folder(tmp_path: Path) -> None:
    run = tmp_path / "run"
    frostline("sim", write_toy(tmp_path, hours=1, flight=[{"at": 0.9}]), "--out", run)
    with pytest.raises(UserError, match="`frostline fly` makes one"):
        frostline("export", run, "--out", tmp_path / "early")
    assert told_in_json("fly", run)["next_flight"]["due_at"] == 48  # four motes are no quorum
    for number, given in enumerate([run / "drone" / "archive.sqlite", run / "drone", run]):
        frostline("export", given, "--out", tmp_path / str(number))
        assert (tmp_path / str(number) / "readings.csv").read_text().count("\n") > 1
        assert (tmp_path / str(number) / "readings.csv").read_text() == (
            tmp_path / "0/readings.csv"
        ).read_text()


@pytest.mark.parametrize("payload", ["-3.2", "-.5", "-3.2 C at the hut"])
def test_a_payload_may_be_a_negative_number(payload: str) -> None:
    for command, before in (live.submit, ["run", "7"]), (sensor.submit, ["motes/7"]):
        for words in [*before, payload, "--timeout", "5"], ["--timeout", "5", *before, "--", payload]:
            parsed = command.make_context("submit", words).params
            assert (parsed["payload"], parsed["timeout"]) == (payload, 5)
        with pytest.raises(click.NoSuchOption):
            command.make_context("submit", [*before, "--wiat"])
