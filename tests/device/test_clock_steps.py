"""A daemon notices each step of its system's clock, and forgets none before a visit has measured it."""

import time

import pytest

from frostline.drone.state import SurveyState
from frostline.drone.visit_client import VisitContext, run_dialogue, visit_mote
from frostline.formats.reading import is_marked_in_doubt
from frostline.formats.survey import HOUR_S
from frostline.formats.visit import HAS_STEPPED
from tests.support.device.board import CONFIG
from tests.support.mote_host import _OneKey

STEPS_S = HOUR_S, -HOUR_S, 100, -100


def visit(board, true_s: float, after_opening=lambda: None) -> int:
    """Set the clock, and return the marks that the mote reported."""

    def business(client):
        after_opening()
        yield from client.synchronise()
        return client.freshness.marks

    def ask(frame: bytes) -> list[bytes]:
        return list(board.mote.handle_request(frame, board.daemon._checked_s(time.time)))

    context = VisitContext(_OneKey(CONFIG), SurveyState.at_deployment(CONFIG.deployed), lambda: true_s, 0, 1)
    marks = run_dialogue(visit_mote(context, CONFIG.mote, business), ask)
    board.daemon._tend()
    return marks


@pytest.fixture
def running(board):
    board.pause(2 * HOUR_S)
    board.restart()
    return board


@pytest.mark.parametrize("step_s", STEPS_S)
def test_a_step_before_the_first_reading_of_a_start_marks_it(running, step_s):
    visit(running, time.time())
    running.restart()
    running._clock_s += step_s
    assert is_marked_in_doubt(running.offer())


@pytest.mark.parametrize("step_s", STEPS_S)
@pytest.mark.parametrize("when", ["before a reading", "while it is idle", "while it is stopped"])
def test_a_step_that_puts_the_clock_right_is_reported_after_a_restart(running, step_s, when):
    running.offer()
    running._clock_s += step_s
    if when == "before a reading":
        running.offer()
    if when == "while it is idle":
        running.daemon._tend()
        running.folder.system_clock.unlink()  # as if the system had rebooted
    running.restart()
    assert visit(running, time.time()) & HAS_STEPPED
    running.restart()
    assert not visit(running, time.time()) & HAS_STEPPED


def test_a_clock_that_is_set_before_any_reading_while_the_daemon_is_stopped_is_believed(running):
    running._clock_s += HOUR_S
    running.restart()
    assert not is_marked_in_doubt(running.offer())


@pytest.mark.parametrize("step_s", [-HOUR_S, -100])
def test_a_visit_does_not_clear_a_step_that_came_after_its_opening(running, step_s):
    def step() -> None:
        running._clock_s += step_s

    running.offer()
    visit(running, true_s := time.time(), step)
    assert is_marked_in_doubt(running.offer())
    running.wait(60)
    assert visit(running, true_s + 60) & HAS_STEPPED
    assert not is_marked_in_doubt(running.offer())
