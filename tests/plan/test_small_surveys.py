"""Surveys that are too small for the default quorum and holders."""

from pathlib import Path

import pytest

from frostline.csv_files import rows_of, write_rows
from frostline.formats.survey import Survey
from frostline.formats.survey_file import read_survey
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import check_settings
from frostline.plan.landslides import can_seal
from frostline.plan.proposal import Options, read_proposal
from frostline.plan.sizing import settled, survivors_of
from tests.support.commands import frostline, told_in_json

pytestmark = pytest.mark.slow

CIRQUE = Path(__file__).parents[2] / "scenarios" / "cirque.geojson"
TWELVE_PLACES = [(n, 30 * (n % 4), 30 * (n // 4)) for n in range(12)]
QUICKLY = "-k", 12, "--range-m", 150, "--radio", "ideal", "--hours", 2, "--jobs", 1
TWELVE = (
    "So this survey has --quorum 6 --holders 4.",
    "Any 6 of the 12 motes give back every sealed reading of the last 48 hours, so 6 may be destroyed.",
    "New readings go on sealing with up to 4 dead or cut off.",
)


def new(folder: Path, motes: int, k: int, *options: object) -> tuple[Survey, str]:
    said = frostline("survey", "new", folder, "--motes", motes, "--readings-per-hour", k, *options).output
    return read_survey(folder / "survey.toml"), said


def test_twelve_boreholes_get_the_same_settings_from_plan_and_survey_new(tmp_path: Path) -> None:
    write_rows(tmp_path / "site.csv", "id,x,y", TWELVE_PLACES)
    planned = frostline("plan", tmp_path / "site.csv", *QUICKLY, "--out", tmp_path / "plan")
    survey, said = new(tmp_path / "survey", 12, 12)
    assert planned.exit_code == 0 and (survey.quorum, survey.holders) == (6, 4)
    for text in planned.output, (tmp_path / "plan/plan.html").read_text(), said:
        assert all(words in text for words in TWELVE)


def test_a_survey_takes_the_fitted_settings_and_the_depths_from_its_plan(tmp_path: Path) -> None:
    write_rows(tmp_path / "site.csv", "id,x,y", TWELVE_PLACES)
    frostline("plan", tmp_path / "site.csv", *QUICKLY, "--depths", "0,2", "--out", tmp_path / "plan")
    options = "--scenario", tmp_path / "plan/scenario.toml", "--radio", "coprocessor"
    said = frostline("survey", "new", tmp_path / "survey", *options).output
    survey = read_survey(tmp_path / "survey/survey.toml")
    assert (survey.deployed, survey.quorum, survey.holders, survey.depths_m) == (12, 6, 4, (0, 2))
    assert [words in said for words in TWELVE] == [False, True, True]  # the plan chose them, and said why


def test_twelve_survive_the_loss_that_they_are_said_to(tmp_path: Path) -> None:
    """Four die, and no roll call comes. Two more die just before the flight."""
    faults = "".join(
        f'[[fault]]\nat = {at}\nkind = "destroy"\nmotes = {motes}\n'
        for at, motes in [(1.2, [0, 3, 6, 9]), (4.8, [1, 2])]
    )
    (tmp_path / "twelve.toml").write_text(
        'name = "twelve"\nseed = 1\nhours = 5\nreadings_per_hour = 12\nquorum = 6\nholders = 4\n'
        f"[basin]\nmotes = 12\n[radio]\nneighbours = 11\nloss = 0.1\n{faults}[[flight]]\nat = 4.9\n"
    )
    frostline("sim", tmp_path / "twelve.toml", "--out", tmp_path / "run")
    later = [row for row in rows_of(tmp_path / "run/ledger.csv") if 2 <= float(row["at"]) <= 3.3]
    assert later and all(row["sealed_at"] for row in later)
    flight = told_in_json("fly", tmp_path / "run")
    assert flight["motes"]["current"] == 6 and flight["complete"]


@pytest.mark.parametrize("motes", [2, 3, 4, 5, 6, 7, 12, 13, 20, 40, 41, 73, 100, 300])
def test_a_reading_an_hour_from_each_mote_gets_settings_that_outlast_the_loss(motes: int) -> None:
    survey = settled(Survey("small", motes, motes, DEFAULT_PROTOCOL, bytes(32)), None, None)
    check_settings(survey)
    assert can_seal(survey, survivors_of(motes))


def test_a_setting_that_is_given_is_kept(tmp_path: Path) -> None:
    one, other = new(tmp_path / "a", 12, 12, "--quorum", 3)[0], new(tmp_path / "b", 12, 12, "--holders", 5)[0]
    assert (one.quorum, one.holders, other.quorum, other.holders) == (3, 4, 6, 5)


def test_defaults_that_can_seal_are_kept_and_better_ones_named(tmp_path: Path) -> None:
    survey, said = new(tmp_path / "usual", 60, 5)
    assert (survey.chosen_quorum, survey.holders) == (None, 40)
    assert "Sealing would stop after a loss of 40%. With --quorum 30 --holders 20 it could resume." in said
    assert "would stop" not in new(tmp_path / "better", 60, 5, "--quorum", 30, "--holders", 20)[1]


def test_an_outline_is_not_said_to_need_more_motes_than_cover_it() -> None:
    assert read_proposal(CIRQUE, Options(12, 12, 600)).motes_needed <= 12
