"""A round is no slower than its motes make necessary, and no faster than they can follow."""

import pytest

from frostline.mote.link.rtt import RttEstimator, timeout_scale
from frostline.mote.time.timers import STEP_S

SMALLEST = timeout_scale(0)


def test_a_mote_that_has_just_booted_calls_a_brisk_round() -> None:
    assert timeout_scale(RttEstimator().timeout_eighths) == SMALLEST


def test_a_few_slow_answers_and_a_late_waking_do_not_slow_a_round() -> None:
    """As on a busy machine."""
    rtt = RttEstimator()
    rtt.note_lateness(2.0)
    for seconds in [0.02, 0.1, 1.2, 0.1, 0.1, 0.1, 0.5, 0.1, 0.1, 0.5]:
        rtt.note_round_trip(seconds)
    assert timeout_scale(rtt.timeout_eighths) == SMALLEST


@pytest.mark.parametrize("seconds", [1.0, 1.5, 3.0])
def test_a_step_grows_to_outlast_the_usual_answer(seconds: float) -> None:
    rtt, neighbour = RttEstimator(), RttEstimator()
    for _ in range(16):
        rtt.note_round_trip(seconds)
        neighbour.note_measurement(rtt.measured_eighths)
    assert (
        STEP_S * timeout_scale(rtt.timeout_eighths)
        == STEP_S * timeout_scale(neighbour.timeout_eighths)
        == seconds
    )


def test_a_stall_slows_rounds_for_a_while_and_a_freeze_not_at_all() -> None:
    rtt = RttEstimator()
    rtt.note_lateness(180)
    assert timeout_scale(rtt.timeout_eighths) == SMALLEST
    rtt.note_lateness(20)
    assert timeout_scale(rtt.timeout_eighths) == 1
    for _ in range(500):
        rtt.note_lateness(0)
    assert timeout_scale(rtt.timeout_eighths) == SMALLEST
