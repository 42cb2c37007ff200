"""A round is no slower than its motes make necessary, and no faster than they can follow."""

import pytest

from frostline.mote.link.rtt import RttEstimator, stretch_of
from frostline.mote.time.timers import STEP_S

BRISKEST = stretch_of(0)


def test_a_mote_that_has_just_booted_calls_a_brisk_round() -> None:
    assert stretch_of(RttEstimator().eighths) == BRISKEST


def test_a_few_slow_answers_and_a_late_waking_do_not_slow_a_round() -> None:
    """As on a busy machine."""
    tempo = RttEstimator()
    tempo.note_lateness(2.0)
    for seconds in [0.02, 0.1, 1.2, 0.1, 0.1, 0.1, 0.5, 0.1, 0.1, 0.5]:
        tempo.note_round_trip(seconds)
    assert stretch_of(tempo.eighths) == BRISKEST


@pytest.mark.parametrize("seconds", [1.0, 1.5, 3.0])
def test_a_step_grows_to_outlast_the_usual_answer(seconds: float) -> None:
    tempo, neighbour = RttEstimator(), RttEstimator()
    for _ in range(16):
        tempo.note_round_trip(seconds)
        neighbour.hear_of(tempo.measured)
    assert STEP_S * stretch_of(tempo.eighths) == STEP_S * stretch_of(neighbour.eighths) == seconds


def test_a_stall_slows_rounds_for_a_while_and_a_freeze_not_at_all() -> None:
    tempo = RttEstimator()
    tempo.note_lateness(180)
    assert stretch_of(tempo.eighths) == BRISKEST
    tempo.note_lateness(20)
    assert stretch_of(tempo.eighths) == 1
    for _ in range(500):
        tempo.note_lateness(0)
    assert stretch_of(tempo.eighths) == BRISKEST
