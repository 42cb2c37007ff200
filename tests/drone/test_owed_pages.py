"""The deadline passes no held page that an earlier flight found to be owed (A120 to A122)."""

import pytest

from frostline.formats.survey import HOUR_S
from tests.support.obeying import Operator

pytestmark = pytest.mark.slow

HOLDERS, OTHERS = range(7), range(7, 13)


def due_s(facts) -> float:
    return facts["next_flight"]["due_at"] * HOUR_S


@pytest.fixture
def field(tmp_path, monkeypatch) -> Operator:
    """The holders are apart, and mote 0 has erased readings that only they hold."""
    field = Operator(tmp_path, monkeypatch, 0)
    field.log(3, 0)
    field.obey(field.all)
    field.apart = set(HOLDERS)
    field.log(1)
    field.hold_and_erase(0, [])
    field.log(3.5)
    return field


def heal(field: Operator) -> None:
    field.apart = set()
    field.log(3, 0)


def test_a_later_seal_does_not_end_what_a_quiet_time_left_owed(field: Operator):
    assert due_s(field.facts("--trust-clock", route=OTHERS)) <= field.due_s
    heal(field)
    facts = field.facts("--trust-clock", route=OTHERS)
    assert due_s(facts) <= field.due_s


def test_meeting_too_few_holders_to_decode_does_not_move_the_deadline(field: Operator):
    heal(field)
    assert due_s(field.facts("--trust-clock", route=OTHERS)) <= field.due_s
    field.kill(6)
    field.wipe(6)
    field.start(6)
    facts = field.facts("--trust-clock", route=[5, 6, *OTHERS])
    assert facts["may_hold"]
    assert due_s(facts) <= field.due_s


def test_a_flight_with_a_fast_clock_forgets_nothing_that_is_owed(field: Operator):
    heal(field)
    assert field.facts("--trust-clock", route=OTHERS)["may_hold"]
    assert not field.facts(route=OTHERS[:4], lead_hours=48)["is_dated"]
    facts = field.facts("--trust-clock", route=OTHERS)
    assert due_s(facts) <= field.due_s
