"""A survey keeps the settings that it was made with, though `survey new` might now refuse them."""

import tomllib
from dataclasses import astuple, replace
from pathlib import Path

import pytest

from frostline.device.settings_file import read_settings
from frostline.errors import UserError
from frostline.formats.survey_file import read_survey, write_survey
from frostline.mote.sizes import room_of
from frostline.mote.store.room import DATA_SEGMENTS, READING_SEGMENTS_MIN
from frostline.upgrade.shape import former_shape
from tests.support.commands import frostline
from tests.support.upgrade.seasons import each_release, unpack


@pytest.mark.slow
@each_release
def test_motes_of_either_release_are_alike_and_each_longest_window_fits(tmp_path: Path, release) -> None:
    homes = sorted(unpack(f"{release}-surveys", tmp_path).iterdir())
    assert {home.name for home in homes} >= {"6-28-3", "3000-1190-0", "3000-1600-0", "10000-2666-0"}
    for home in homes:
        check_survey(home)


def check_survey(home: Path) -> None:
    survey, written = read_survey(path := home / "survey.toml"), tomllib.loads(path.read_text())
    assert (survey.window_hours, survey.stripes) == (written["window_hours"], written.get("stripes", 1))
    write_survey(path, survey)
    assert read_survey(path) == survey
    frostline("provision", path, "--motes", 1, "--again", "--out", home / "now")
    config = read_settings(home / "1" / "mote.toml").config
    assert read_settings(home / "now" / "1" / "mote.toml").config == config
    former = tomllib.loads((home / "1" / "mote.toml").read_text())["config"]
    assert [*astuple(former_shape(survey)), config.stripe] == [*former["shape"], former["stripe"]]
    room = room_of(config)
    page_segments = DATA_SEGMENTS - READING_SEGMENTS_MIN - 1  # the oldest is partly from before the window
    assert room.kept_s / 3600 * room.hour_bytes <= page_segments * room.segment_bytes


def test_to_drop_the_mark_of_a_former_survey_is_an_edit(tmp_path: Path) -> None:
    path = unpack("0.3.0-surveys", tmp_path) / "15-30-10" / "survey.toml"
    write_survey(path, replace(read_survey(path), added=1))
    path.write_text(path.read_text().replace("is_former = true\n", ""))
    with pytest.raises(UserError, match="does not match its mac"):
        read_survey(path)


def test_the_rate_of_a_former_survey_is_not_raised(tmp_path: Path) -> None:
    home = unpack("0.3.0-surveys", tmp_path) / "300-80-0"
    before = (home / "survey.toml").read_bytes()
    with pytest.raises(UserError, match="an earlier release made cannot be raised"):
        frostline("survey", "change", home, "--readings-per-hour", 90)
    assert (home / "survey.toml").read_bytes() == before
