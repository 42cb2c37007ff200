"""A basin that has grown by half seals through all the deaths that it was promised to."""

from dataclasses import replace
from pathlib import Path

import pytest

from frostline.formats.survey_file import pack_survey, read_survey
from frostline.mote.seal_bound import most_silent
from frostline.mote.settings import is_enough
from tests.support.desk import Desk

pytestmark = pytest.mark.slow

THIRTY = "--motes", 30, "--readings-per-hour", 30


@pytest.mark.parametrize("added", [6, 15])
def test_a_survey_that_has_grown_seals_through_those_deaths(tmp_path: Path, monkeypatch, added: int) -> None:
    desk = Desk(tmp_path, monkeypatch, THIRTY)
    desk.provision()
    desk.provision("--add", added)
    desk.start(*range(30 + added))
    desk.seal(0)
    assert desk.facts("--trust-clock", "--roll-call")["roster"]["motes"] == 30 + added
    desk.kill(*range(10, 20))  # two thirds of the quorum
    reading = desk.seal(0)
    desk.fly(route=range(20, 35))
    assert reading in desk.export()[0]


@pytest.mark.parametrize(("motes", "k"), [(100, 40), (300, 40), (300, 80), (3_000, 200), (3_000, 800)])
def test_the_batches_of_larger_surveys_leave_room_too(tmp_path: Path, monkeypatch, motes: int, k: int):
    survey = read_survey(Desk(tmp_path, monkeypatch, ("--motes", motes, "--readings-per-hour", k)).survey)
    grown = motes * 3 // 2
    assert is_enough(survey, grown, grown - most_silent(survey.quorum))


def test_an_earlier_survey_keeps_its_shape_and_is_told_its_limit(tmp_path: Path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch, THIRTY)
    desk.survey.write_bytes(pack_survey(replace(read_survey(desk.survey), shape=None)))
    desk.provision()
    desk.provision("--add", 16)
    desk.start(*range(46))
    reading = desk.seal(0)
    assert "sealing may stop" in desk.fly("--trust-clock", "--roll-call").stdout
    assert reading in desk.export()[0]
