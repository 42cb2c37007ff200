"""What every command owes a new user and a script."""

from pathlib import Path

import click
import pytest

from frostline.cli import main
from tests.support.commands import frostline, told_in_json
from tests.support.stub_motes import write_toy


@pytest.mark.parametrize("name", main.frostline.list_commands(click.Context(main.frostline)))
def test_a_command_is_listed_in_full_and_its_help_has_an_example(name: str) -> None:
    [line] = (line for line in frostline("--help-all").stdout.splitlines() if line.startswith(f"  {name} "))
    assert not line.endswith("...")
    _, _, example = " ".join(frostline(name, "--help").stdout.lower().split()).partition("example")
    assert f"frostline {name} " in example


def test_the_short_help_has_a_survey_teams_commands_and_points_to_the_rest() -> None:
    shown = frostline("--help").stdout
    listed = {line.split()[0] for line in shown.splitlines() if line.startswith("  ")}
    assert {"demo", "survey", "provision", "mote", "sensor", "fly", "export", "--help-all"} <= listed
    assert not {"sim", "torture", "fault", "host"} & listed


def test_sim_and_decode_print_json(tmp_path: Path) -> None:
    run = tmp_path / "run"
    figures = told_in_json("sim", write_toy(tmp_path, hours=0.9, flight=[{"at": 0.9}]), "--out", run)
    assert figures["mean_mj"] is None  # no whole hour was metered
    answers = run.glob("flights/0/*.bin")
    decoded = told_in_json("decode", "--survey", run / "survey.toml", "--out", tmp_path, *answers)
    assert (decoded["answers"], decoded["complete"]) == (4, False)
    assert decoded["readings"] == decoded["pending"] == figures["accepted"] > 0
