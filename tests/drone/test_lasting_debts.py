"""Once a flight has ended the holders' news, its debt must last until their pages are home."""

import shutil

import pytest

from tests.support import obeying
from tests.support.commands import frostline
from tests.support.obeying import WINDOW_HOURS, Operator, puts_the_deadline_off_too_far
from tests.support.statements import killed_after_reports

pytestmark = pytest.mark.slow

FAR, NEAR = range(11), range(11, 21)
EMPTIED = FAR[-3:]  # too few to decode a held page, and enough for the near side to seal


@pytest.fixture
def field(tmp_path, monkeypatch):
    """The far motes are cut off, and have the only shares of some erased readings."""
    options = "--motes", 21, "-k", 40, "--quorum", 10, "--holders", 3, "--window-hours", WINDOW_HOURS
    monkeypatch.setattr(obeying, "SURVEY", options)
    field = Operator(tmp_path, monkeypatch, 0)
    field.apart = set(FAR)
    field.log(2, 0)
    field.hold_and_erase(0, [])
    return field


def require_the_debt_after_a_seal(field):
    field.apart = set(FAR).difference(EMPTIED)
    field.log(3)
    field.log(4, NEAR[0])
    assert not puts_the_deadline_off_too_far(field, NEAR)


def test_a_debt_stays_though_a_drone_with_a_slow_clock_found_it(field):
    field.fly(route=EMPTIED, lead_hours=-24)
    require_the_debt_after_a_seal(field)


def test_pages_are_owed_though_a_killed_sortie_has_emptied_some_holders(field):
    field.fly("--trust-clock", "--sortie", "1/2", route=NEAR[:5])
    with killed_after_reports(EMPTIED):
        field.fly("--trust-clock", "--sortie", "2/2", route=EMPTIED)
    assert "FLY AGAIN" in field.fly("--trust-clock", "--sortie", "2/2", route=NEAR[5:]).stdout
    require_the_debt_after_a_seal(field)


def test_a_killed_flights_pages_are_owed_after_a_merge_with_a_later_flight(field, tmp_path):
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    with killed_after_reports(EMPTIED):
        field.fly("--trust-clock", route=EMPTIED)
    field.log(0.5)
    assert not field.fly_with_the_backup("--trust-clock", route=NEAR).exit_code
    assert not frostline("archive", "merge", field.survey, tmp_path / "backup/archive.sqlite").exit_code
    require_the_debt_after_a_seal(field)
