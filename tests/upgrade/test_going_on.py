"""A survey that release 0.4.0 or 0.5.0 made and ran goes on, from its own files."""

import tomllib
from dataclasses import replace

import pytest

from frostline.device.settings_file import read_settings
from frostline.drone.resizing import resized
from frostline.formats.survey_file import read_survey
from frostline.formats.visit import Sizing
from frostline.mote.settings import is_accepted, last_that
from tests.support.commands import frostline
from tests.support.upgrade.seasons import UpgradedDesk, unpack

RUNNING = range(14)
pytestmark = pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])


def test_each_survey_keeps_its_window_and_provisions_the_same_settings(release, tmp_path):
    homes = sorted(unpack(f"{release}-surveys", tmp_path).iterdir())
    assert {home.name for home in homes} >= {"6-28-3", "3000-800-0", "3000-1600-0"}
    for home in homes:
        path = home / "survey.toml"
        assert read_survey(path).window_hours == tomllib.loads(path.read_text())["window_hours"]
        frostline("provision", path, "--motes", 1, "--again", "--out", home / "now")
        assert read_settings(home / "now/1/mote.toml") == read_settings(home / "1/mote.toml")


@pytest.mark.slow
def test_a_bare_quorum_gives_back_every_sealed_reading(release, tmp_path, monkeypatch):
    desk = UpgradedDesk(f"{release}-coded", tmp_path, monkeypatch)
    assert set(desk.states()) == desk.fetched and desk.that_were("sealed") - desk.fetched
    desk.start(*range(3, 13))
    desk.fly("--trust-clock")
    assert {one for one, state in desk.states().items() if state == "sealed"} >= desk.that_were("sealed")


@pytest.mark.slow
def test_pending_readings_seal_verdicts_last_and_a_first_image_still_starts(release, tmp_path, monkeypatch):
    desk = UpgradedDesk(f"{release}-coded", tmp_path, monkeypatch)
    complete = {hour for hour, verdict in desk.former_verdicts.items() if verdict == "complete"}
    desk.start(*RUNNING, 15)
    assert abs(desk.hosts[2].mote.clock.wall_s - desk.now_s) < 60
    desk.fly("--trust-clock", "--roll-call", "--give-key", "13,15")
    desk.offer(15)
    desk.until(20)
    desk.fly("--trust-clock")
    assert desk.states() == dict.fromkeys(desk.payloads, "sealed")
    assert complete and {desk.export()[1][hour] for hour in complete} == {"complete"}


@pytest.mark.slow
def test_its_rate_and_its_window_can_be_raised_by_a_flight(release, tmp_path, monkeypatch):
    desk = UpgradedDesk(f"{release}-coded", tmp_path, monkeypatch)
    before = read_survey(desk.survey)
    k, hours = 2 * before.readings_per_hour, before.window_hours + 6
    frostline("survey", "change", desk.survey, "-k", k, "--window-hours", hours)
    desk.start(*RUNNING, 15)
    change = desk.facts("--trust-clock", "--roll-call", "--give-key", "13,15")["change"]
    assert (change["motes_without"], change["promised_window_hours"]) == ([], hours)
    assert {host.mote.config.readings_per_hour for host in desk.hosts.values()} == {k}
    desk.offer(3)
    desk.until(20)
    desk.fly("--trust-clock")
    assert desk.states() == dict.fromkeys(desk.payloads, "sealed")


def test_a_survey_of_3000_may_be_raised_to_any_rate_that_a_new_one_may_have(release, tmp_path):
    survey = read_survey(unpack(f"{release}-surveys", tmp_path) / "3000-800-0/survey.toml")
    fixed = replace(survey, chosen_quorum=survey.quorum)
    most = last_that(800, 20_000, lambda k: is_accepted(replace(fixed, readings_per_hour=k)))
    assert resized(survey, Sizing(0, most, 0)).readings_per_hour == most >= 2_100
