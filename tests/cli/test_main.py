"""What every command owes a new user and a script."""

import json
from pathlib import Path

import click
import pytest

from frostline.cli import main
from frostline.testbed.scenario.schema import write_scenario
from tests.support.commands import frostline
from tests.support.stub_motes import scenario


def say(*words: object) -> str:
    return frostline(*words).stdout


@pytest.mark.parametrize("name", main.frostline.list_commands(click.Context(main.frostline)))
def test_a_command_is_listed_in_full_and_its_help_has_an_example(name: str) -> None:
    [line] = (line for line in say("--help").splitlines() if line.startswith(f"  {name} "))
    assert not line.endswith("...")
    _, _, example = " ".join(say(name, "--help").lower().split()).partition("example")
    assert f"frostline {name} " in example


def test_sim_and_decode_print_json(tmp_path: Path) -> None:
    write_scenario(tmp_path / "toy.toml", scenario(hours=0.9, flight=[{"at": 0.9}]))
    run = tmp_path / "run"
    figures = json.loads(say("sim", tmp_path / "toy.toml", "--out", run, "--json"))
    assert figures["mean_mj"] is None  # no whole hour was metered
    answers = run.glob("flights/0/*.bin")
    decoded = json.loads(
        say("decode", "--survey", run / "survey.toml", "--out", tmp_path, "--json", *answers)
    )
    assert (decoded["answers"], decoded["complete"]) == (4, False)
    assert decoded["readings"] == decoded["pending"] == figures["accepted"] > 0
