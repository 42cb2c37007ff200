"""A frame counts against the budget for little more than an hour, unless the clock may have jumped."""

import pytest

from frostline.formats.limits import FRAMES_PER_HOUR, HOUR_S
from tests.support.csl_field import Field, line


def spent_at_once() -> Field:
    """Mote 0 spends its budget in minute 10, and it is now minute 11."""
    field = Field(line(2)).switch_on(0, 1).wait(600)
    budget = field.call(0).budget
    budget.charge(budget.frames_left())
    return field.wait(60)


def test_frames_come_back_two_minutes_after_the_hour() -> None:
    field = spent_at_once().wait(59 * 60 + 30)
    assert field.call(0).budget.frames_left() < 300
    assert field.call(0).budget.freed_within(120) > 1_000
    assert field.wait(120).call(0).budget.frames_left() > 1_300
    assert field.call(0).budget.freed_within(240) == 0


@pytest.mark.parametrize("upset", ["jump", "reboot"])
def test_they_count_for_65_minutes_if_the_clock_may_have_jumped(upset: str) -> None:
    field = spent_at_once().wait(600)
    if upset == "jump":
        field.air.skew(0, 30)
    else:
        field.reboot(0, 5, has_hint=False)
    assert field.wait(52 * 60).call(0).budget.frames_left() < 300


@pytest.mark.parametrize("jump_s", [0, 7, 50, 115, 230])
@pytest.mark.parametrize("at_minute", [20, 66])
def test_no_jump_lets_a_busy_mote_send_too_many_frames_in_an_hour(jump_s: int, at_minute: int) -> None:
    field, sent_s = Field(line(2)).switch_on(0, 1).wait(600), []
    for second in range(600, 80 * 60, 10):
        if second == 60 * at_minute:
            field.air.skew(0, jump_s)
        budget = field.wait(10).call(0).budget
        sent_s += [field.now_s] * budget.frames_left()
        budget.charge(budget.frames_left())
    assert len(sent_s) > FRAMES_PER_HOUR
    assert all(at_s - sent_s[first] > HOUR_S for first, at_s in enumerate(sent_s[FRAMES_PER_HOUR:]))
