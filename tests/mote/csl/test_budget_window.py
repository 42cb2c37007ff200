"""A frame counts against the budget for little more than an hour, unless the clock may have jumped."""

from random import Random

import pytest

from frostline.formats.limits import FRAMES_PER_HOUR, HOUR_S
from frostline.sim.flash import MemoryFlash, deployed
from tests.support.csl_field import Field, Node, line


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


@pytest.mark.parametrize("has_jumped", [False, True])
@pytest.mark.parametrize("seed", range(25))
def test_a_restart_neither_forgets_frames_nor_silences_the_mote(seed: int, has_jumped: bool) -> None:
    """It restarts just as its first frames have ceased to count, and it has sent others for them (S101)."""
    rng, flash, minutes = Random(seed), MemoryFlash(deployed()), []
    node = Node(0, flash, rng, 0)
    wanted = {10: rng.randrange(30, 400), 25: 2_000, 72: rng.randrange(10, 400), 82: 2_000, 96: 2_000}
    for minute in range(100):
        node.state.clock.advance(60 * minute)
        if minute == 73:
            if has_jumped:
                node.budget.watch_clock(may_have_jumped=True)
                node.budget._save()
            node = Node(0, flash, rng, 60 * minute)
        for _ in range(min(wanted.get(minute, 0), node.budget.frames_left())):
            node.budget.charge()
            node.budget.reserve()
            minutes.append(minute)
    assert max(len([one for one in minutes if at <= one <= at + 60]) for at in wanted) <= FRAMES_PER_HOUR
    assert minutes.count(96) > 1_000
