"""What `survey new`, `survey change` and `plan` say holds for the declared schedule, and for every mote."""

import re

import pytest

from frostline.errors import UserError
from frostline.formats.survey_file import read_survey
from frostline.mote.sizes import room_of
from tests.support.commands import frostline

pytestmark = pytest.mark.slow

SITE = "--thermistors", 5, "--every", "10min"


@pytest.mark.parametrize(
    ("boreholes", "visited"), [(3, "6months"), (6, "6months"), (6, "yearly"), (12, "monthly")]
)
def test_a_mote_that_is_cut_off_holds_its_window_or_the_team_is_told_how_much(tmp_path, boreholes, visited):
    made = frostline("survey", "new", tmp_path, "--boreholes", boreholes, *SITE, "--visited", visited)
    survey = read_survey(tmp_path / "survey.toml")
    said = re.search(r"cut off refuses readings after ([\d,]+) hours", made.stdout)
    hours = int(said[1].replace(",", "")) if said else survey.window_hours
    assert 6 * hours <= room_of(survey.config_of(0)).pending_max


def test_the_flash_that_is_named_in_place_of_one_too_small_would_do(tmp_path):
    site = "--motes", 12, "--boreholes", 1, "--thermistors", 5, "--every", "1min", "--visited", "monthly"
    said = frostline("survey", "new", tmp_path / "small", *site, "--flash-bytes", 4 << 20).stdout
    assert "cut off refuses" in said and "8 MB would do" in said
    assert (
        "would do"
        not in frostline("survey", "new", tmp_path / "ample", *site, "--flash-bytes", 8 << 20).stdout
    )


def test_a_change_of_rate_overlooks_no_added_mote(tmp_path):
    survey = tmp_path / "survey"
    frostline("survey", "new", survey, "--boreholes", 12, *SITE, "--visited", "monthly")
    frostline("provision", survey, "--out", tmp_path / "motes")
    frostline("provision", survey, "--add", 2, "--first-id", 20, "--out", tmp_path / "motes")
    with pytest.raises(UserError, match="give --boreholes"):
        frostline("survey", "change", survey, *SITE)
    frostline("survey", "change", survey, *SITE, "--boreholes", 14)
    assert read_survey(survey / "survey.toml").readings_per_hour == 84
    frostline("provision", survey, "--again", "--out", tmp_path / "new")
    assert {int(path.parent.name) for path in tmp_path.glob("new/*/mote.toml")} == {*range(12), 20, 21}


def test_a_change_of_rate_that_uses_up_the_spare_hours_says_so(tmp_path):
    made = frostline("survey", "new", tmp_path, "--motes", 6, "--quorum", 3, "--holders", 3, "-k", 6)
    most = re.search(r"raise the rate to (\d+)", made.stdout)[1]
    assert "to spare" not in frostline("survey", "change", tmp_path, "-k", 12).output
    assert "to spare" in frostline("survey", "change", tmp_path, "-k", most).output


def test_a_plan_does_not_pass_a_loss_that_it_could_not_try(tmp_path):
    (tmp_path / "places.csv").write_text("longitude,latitude\n-145.58,65.41\n-145.579,65.41\n")
    options = *SITE, "--visited", "monthly", "--range-m", 300, "--jobs", 1, "--tries", 0
    planned = frostline("plan", tmp_path / "places.csv", *options, "--out", tmp_path / "plan")
    assert planned.exit_code == 1 and "not tried" in planned.output


def test_a_rate_alone_is_not_silently_spread_over_all_motes(tmp_path) -> None:
    logs = "--boreholes", 1, "--every", "1h", "--thermistors", 4, "--visited", "monthly"
    frostline("survey", "new", tmp_path / "s", "--motes", 30, *logs)
    said = frostline("survey", "change", tmp_path / "s", "-k", 12, "--thermistors", 4).stdout
    assert "give --boreholes" in said and "cut off refuses readings after" in said
