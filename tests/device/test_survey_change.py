"""`survey change`: a flight hands a higher rate and a longer window to running motes (docs/drone.md)."""

import json
import shutil
from pathlib import Path

import pytest

from frostline.device.folder import MoteFolder
from frostline.device.settings_file import read_settings
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.small_mesh import fail

pytestmark = pytest.mark.slow

ALL = list(range(6))
FIRST, CHANGED = (6, 48), (12, 100)  # readings an hour, and the window


@pytest.fixture
def desk(tmp_path: Path, monkeypatch) -> Desk:
    """Six motes that have sealed a reading, and been flown over at hour 2."""
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.start(*ALL)
    desk.seal(0)
    desk.until(2)
    desk.fly("--trust-clock", out=None)
    return desk


def change(desk: Desk, k: int = CHANGED[0], window_hours: int = CHANGED[1]) -> str:
    return frostline("survey", "change", desk.survey, "-k", k, "--window-hours", window_hours).stdout


def settings_of(desk: Desk) -> list[tuple[int, int]]:
    configs = (desk.hosts[mote].mote.config for mote in sorted(desk.hosts))
    return [(one.readings_per_hour, one.window_s // HOUR_S) for one in configs]


def status_of(desk: Desk) -> dict:
    return json.loads(frostline("status", desk.survey.parent, "--json").stdout)


def window_of(facts: dict) -> int:
    """The hours from this flight to the deadline that it sets."""
    return round(facts["next_flight"]["due_at"] - facts["at"])


def test_one_flight_changes_every_mote_with_no_restart_and_no_lost_verdict(desk: Desk) -> None:
    boots = [host.mote for host in desk.hosts.values()]
    assert "no mote restarts" in change(desk)
    assert status_of(desk)["change"]["motes_without"] == ALL
    assert status_of(desk)["next_flight"]["due_at"] == 2 + 48
    desk.until(5)
    assert window_of(desk.facts(out=None)) == 100
    assert settings_of(desk) == [CHANGED] * 6
    assert "settings: all 6 motes have 12 readings an hour" in frostline("status", desk.survey.parent).stdout
    for mote in ALL:
        desk.seal(mote)
    desk.until(12)
    assert desk.fly(out=None).exit_code == 0
    assert desk.verdicts("survey/drone") == {"complete"}
    assert set(desk.sealed) <= desk.export("survey/drone")[0]
    assert boots == [host.mote for host in desk.hosts.values()]


def test_the_window_waits_for_a_mote_that_was_missed_and_both_kinds_seal_together(desk: Desk) -> None:
    change(desk)
    facts = desk.facts(out=None, route=[0, 1, 2, 3])
    assert (facts["change"]["motes_without"], window_of(facts)) == ([4, 5], 48)
    assert settings_of(desk) == [CHANGED] * 4 + [FIRST] * 2
    assert "fly over motes 4, 5" in frostline("status", desk.survey.parent).stdout
    for mote in ALL:
        desk.seal(mote)
    assert window_of(desk.facts(out=None, route=[0, 1, 2, 4])) == 48
    desk.kill(5)
    desk.wait(60)
    assert window_of(desk.facts("--roll-call", out=None)) == 100


def test_a_longer_window_reaches_back_no_further_than_the_old_one_did(desk: Desk) -> None:
    desk.until(60)
    change(desk)
    desk.fly(out=None)
    for hour, first in (61, 12), (110, 12):
        desk.until(hour + 0.5)
        assert desk.facts(out=None)["hours"][0]["hour"] == first


def test_a_change_outlasts_a_reboot_and_is_given_again_after_a_wipe_or_a_rollback(desk: Desk) -> None:
    earlier = bytes(desk.hosts[1].flash.image)
    change(desk)
    desk.wait(HOUR_S)
    desk.fly(out=None)
    desk.kill(0, 1, 2)
    MoteFolder(desk.folder / "motes/1").flash.write_bytes(earlier)
    desk.wipe(2)
    desk.start(0, 1, 2)
    assert settings_of(desk)[:3] == [CHANGED, FIRST, FIRST]
    desk.seal(3)
    assert desk.facts(out=None)["change"]["motes_without"] == []
    assert settings_of(desk) == [CHANGED] * 6


def test_a_mote_that_cannot_store_the_change_ends_the_longer_window_until_it_can(desk: Desk) -> None:
    change(desk)
    desk.fly(out=None)
    desk.kill(2)
    desk.wipe(2)
    desk.start(2)
    desk.until(60)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(desk.hosts[2].flash, "program", fail)
        facts = desk.facts(out=None)
    assert (facts["change"]["motes_without"], facts["hours"][0]["hour"], window_of(facts)) == ([2], 0, 48)
    desk.until(70)
    assert window_of(desk.facts(out=None)) == 100
    desk.until(80)
    assert desk.facts(out=None)["hours"][0]["hour"] == 70 - 48


def test_a_file_that_is_put_back_undoes_nothing_and_the_next_change_builds_on_the_last(desk: Desk) -> None:
    backup = desk.survey.read_bytes()
    change(desk)
    desk.fly(out=None)
    desk.survey.write_bytes(backup)
    desk.kill(2)
    desk.wipe(2)
    desk.start(2)
    desk.wait(HOUR_S)
    assert window_of(desk.facts(out=None)) == 100
    assert settings_of(desk) == [CHANGED] * 6
    frostline("survey", "change", desk.survey, "-k", 13)
    assert read_survey(desk.survey).window_hours == 100


def test_a_drone_with_an_old_file_and_no_archive_learns_the_change_from_the_motes(desk: Desk) -> None:
    backup = desk.survey.read_bytes()
    change(desk)
    desk.fly(out=None, route=[0, 1, 2])
    desk.survey.write_bytes(backup)
    shutil.rmtree(desk.survey.with_name("drone"))
    desk.forget_archives()
    desk.wait(HOUR_S)
    desk.fly("--recover", "0-5", "--trust-clock", out=None)
    assert settings_of(desk) == [CHANGED] * 6


def fly_two_teams(desk: Desk, ours: tuple[int, int], theirs: tuple[int, int]) -> dict:
    """Each changes its own copy of the file, and meets half of the motes. Then they merge, and fly again."""
    shutil.copytree(desk.survey.parent, other := desk.folder / "other")
    change(desk, *ours)
    desk.fly(out=None, route=[0, 1, 2])
    desk.survey, own = other / "survey.toml", desk.survey
    change(desk, *theirs)
    desk.wait(60)
    desk.fly(out=None, route=[3, 4, 5])
    desk.survey = own
    frostline("archive", "merge", own.parent, other / "drone/archive.sqlite")
    assert len(set(settings_of(desk))) == 2
    desk.wait(HOUR_S)
    return desk.facts(out=None)


def test_two_teams_changes_are_put_together(desk: Desk) -> None:
    facts = fly_two_teams(desk, (12, 48), (6, 100))
    assert (settings_of(desk), window_of(facts)) == ([CHANGED] * 6, 100)


def test_two_teams_changes_that_do_not_fit_together_leave_the_shorter_window(desk: Desk) -> None:
    facts = fly_two_teams(desk, (6, 200), (30, 48))
    assert (settings_of(desk), window_of(facts)) == ([(6, 200)] * 3 + [(30, 48)] * 3, 48)
    assert "does not fit" in frostline("status", desk.survey.parent).stdout
    desk.seal(0)


def test_a_mote_that_is_added_later_gets_the_window_from_the_drone(desk: Desk) -> None:
    change(desk)
    desk.fly(out=None)
    desk.provision("--add", 1)
    assert read_settings(desk.folder / "motes/6/mote.toml").config.window_s == 48 * HOUR_S
    desk.start(6)
    desk.wait(HOUR_S)
    facts = desk.facts("--roll-call", out=None)
    assert (facts["change"]["motes_with"], settings_of(desk)) == ([*ALL, 6], [CHANGED] * 7)


@pytest.mark.parametrize(
    ("words", "refusal"),
    [
        ((), "say what is to change"),
        (("--quorum", 4), "--quorum cannot change"),
        (("--flash-bytes", 524288), "--flash-bytes cannot change"),
        (("--window-hours", 24), "cannot be shortened"),
        (("--visited", "yearly"), r"holds only \S+; make --window-hours \d+ or less"),
    ],
)
def test_what_may_not_change_is_refused(tmp_path: Path, monkeypatch, words: tuple, refusal: str) -> None:
    survey = Desk(tmp_path, monkeypatch).survey
    before = survey.read_bytes()
    with pytest.raises(UserError, match=refusal):
        frostline("survey", "change", survey, *words)
    assert survey.read_bytes() == before
