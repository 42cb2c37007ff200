"""A flight that leaves erased readings on other motes must not put the next flight off."""

import pytest

from tests.support.known import known_bug, promised
from tests.support.obeying import Operator, puts_the_deadline_off_too_far, run_as_0_6_0

pytestmark = pytest.mark.slow


@known_bug("A130")
def test_pages_are_owed_by_living_motes_that_a_roll_call_has_missed(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.apart = set(range(6))
    field.facts("--trust-clock", "--roll-call", route=range(6, 13))
    field.log(2, 0, 12)
    field.hold_and_erase(0, [12])
    field.log(4, 12)
    is_too_far = puts_the_deadline_off_too_far(field, range(6, 13))
    with promised():
        assert not is_too_far


@known_bug("A132")
def test_pages_are_owed_after_a_short_split_of_motes_that_tell_no_news(tmp_path, monkeypatch):
    run_as_0_6_0(monkeypatch, set(range(7)))
    field = Operator(tmp_path, monkeypatch, 0)
    field.log(2, 0, 12)
    field.apart = set(range(7))
    field.hold_and_erase(0, [], 1)
    field.apart = {0}
    field.log(4, 12)
    is_too_far = puts_the_deadline_off_too_far(field, range(7, 13))
    with promised():
        assert not is_too_far
