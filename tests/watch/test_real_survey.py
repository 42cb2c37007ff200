"""`status` and `report` of a survey of real devices."""

import json
import time
from dataclasses import replace

import pytest

from frostline.errors import UserError
from frostline.formats.survey_file import pack_survey
from tests.support.commands import frostline
from tests.support.drone.archives import SURVEY, add_flight, reading, season, spoil


def at_hour(home, hour):
    survey = replace(SURVEY, start_unix_s=round(time.time()) - hour * 3600, chosen_quorum=3, holders=3)
    (home / "survey.toml").write_bytes(pack_survey(survey))
    return home / "drone" / "archive.sqlite"


def test_before_the_first_flight_it_says_when_that_is_due(tmp_path):
    at_hour(tmp_path, 10)
    shown = frostline("status", tmp_path)
    assert shown.exit_code == 0 and "no flight yet" in shown.stdout and "(hour 48)" in shown.stdout
    assert frostline("report", tmp_path).exit_code == 0 and (tmp_path / "report.html").exists()


def test_a_sound_survey_is_told_alike_however_it_is_named(tmp_path):
    path = season(at_hour(tmp_path, 50))
    for given in tmp_path, tmp_path / "survey.toml", path.parent, path:
        shown = frostline("status", given, "--json")
        facts = json.loads(shown.stdout)
        assert facts["troubles"] == [] and shown.exit_code == 0 and facts["hours"]["complete"] == 49
        assert (facts["readings"], facts["flights"], facts["motes"]) == (288, 4, {"current": 6})


@pytest.mark.slow
@pytest.mark.parametrize("trouble", ["OVERDUE", "GAP", "DAMAGED"])
def test_trouble_fails_the_status_and_heads_the_report(tmp_path, trouble):
    path = season(at_hour(tmp_path, 120 if trouble == "OVERDUE" else 62))
    add_flight(path, 60, since=55 if trouble == "GAP" else 0)
    if trouble == "DAMAGED":
        spoil(path, reading(1, 59).payload)
    shown = frostline("status", tmp_path)
    assert shown.exit_code == 1 and f"\n{trouble}: " in shown.stdout
    assert frostline("report", tmp_path).exit_code == 0
    page = (tmp_path / "report.html").read_text()
    assert f'"alert">{trouble}: ' in page and "Flight 4" in page and SURVEY.master_key.hex() not in page


def test_a_teams_own_report_is_not_replaced(tmp_path):
    season(at_hour(tmp_path, 50), 1)
    (tmp_path / "report.html").write_text("ours")
    with pytest.raises(UserError, match="in the way"):
        frostline("report", tmp_path)
