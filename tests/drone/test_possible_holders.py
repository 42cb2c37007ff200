"""The deadline moves only on evidence that covers every mote which may hold a page (A130 to A132)."""

import pytest

from tests.support import obeying
from tests.support.obeying import WINDOW_HOURS, Operator, puts_the_deadline_off_too_far, run_as_0_6_0
from tests.support.statements import killed_after_reports

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("were_met", [True, False])
def test_pages_that_added_motes_hold_are_owed(tmp_path, monkeypatch, were_met):
    field = Operator(tmp_path, monkeypatch, 0)
    field.provision("--add", 6)
    field.start(*range(13, 19))
    field.log(1, 0, 13)
    field.obey(range(19 if were_met else 13))
    field.apart = set(range(12, 19))
    field.log(2, 0, 13)
    field.hold_and_erase(13, [0])
    field.log(4, 0)
    assert not puts_the_deadline_off_too_far(field, range(12))


def test_pages_are_owed_by_motes_that_were_written_off_and_met_again(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.facts("--trust-clock", "--roll-call", route=range(5, 13))
    field.log(1, 12)
    field.facts("--trust-clock", route=field.all)
    field.apart = set(range(6))
    field.log(2, 5, 12)
    field.hold_and_erase(5, [12])
    field.log(4, 12)
    assert not puts_the_deadline_off_too_far(field, range(6, 13))


def test_spare_motes_are_not_owed_once_a_roll_call_has_missed_them(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.provision("--add", 6)
    field.facts("--trust-clock", "--roll-call", route=field.all)
    field.log(WINDOW_HOURS - 4)
    assert not field.facts("--trust-clock", route=field.all)["may_hold"]


def test_pages_are_owed_though_a_killed_flight_has_emptied_some_holders(tmp_path, monkeypatch):
    options = "--motes", 21, "-k", 40, "--quorum", 10, "--holders", 3, "--window-hours", WINDOW_HOURS
    monkeypatch.setattr(obeying, "SURVEY", options)
    field = Operator(tmp_path, monkeypatch, 0)
    far, near = range(11), range(11, 21)
    field.apart = set(far)
    field.log(2, 0)
    field.hold_and_erase(0, [])
    with killed_after_reports(far[-3:]):
        field.fly("--trust-clock", route=far[-3:])
    field.apart = set(far[:-3])
    field.log(3)
    field.log(4, near[0])
    assert not puts_the_deadline_off_too_far(field, near)


@pytest.mark.parametrize("flies_in_the_pause", [False, True])
@pytest.mark.parametrize("old", ["holders", "others"])
def test_a_seal_settles_no_long_pause_from_before_all_were_upgraded(
    tmp_path, monkeypatch, old, flies_in_the_pause
):
    """If the others are the old ones, they miss the news, and are upgraded one by one before the flight."""
    far, near = range(7), range(7, 13)
    run_as_0_6_0(monkeypatch, motes := set(far if old == "holders" else near))
    field = Operator(tmp_path, monkeypatch, 0)
    field.apart = set(far)
    field.log(2, 0)
    field.hold_and_erase(0, [], 4)
    if flies_in_the_pause:
        field.facts("--trust-clock", route=near)
    field.apart = {0}
    field.log(3)
    field.log(3, 12)
    for mote in sorted(motes.intersection(near)):
        motes.remove(mote)
        field.restart(mote)
        field.log(0.5, 12)
    assert not puts_the_deadline_off_too_far(field, near)
