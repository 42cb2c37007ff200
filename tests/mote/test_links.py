"""Estimating a link in both directions."""

import random

import pytest

from frostline.formats.waves import Report
from frostline.mote.link.estimator import LinkEstimator
from frostline.mote.link.neighbours import NeighbourTable
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import tell, told, wave
from tests.support.stages import branch_of


def known(neighbours: NeighbourTable, mote: int, prr_in: float, prr_out: float) -> None:
    for frame in range(1, 41):
        neighbours.note_frame(mote, round(frame / prr_in) % 256)
    neighbours[mote].take_report(prr_out)


def test_the_frames_missed_before_the_first_count() -> None:
    neighbours = NeighbourTable(0)
    known(neighbours, 1, 1, 1)
    neighbours.note_frame(2, 1)
    neighbours.note_frame(3, 12)
    assert neighbours[3].prr_in < 0.1 < 0.3 < neighbours[2].prr_in


def test_a_mote_that_has_just_booted_missed_nothing() -> None:
    neighbours = NeighbourTable(0)
    for sequence in range(100, 108):
        neighbours.note_frame(1, sequence)
    assert neighbours[1].prr_in > 0.8


def test_a_report_is_believed_and_a_replayed_one_is_not() -> None:
    neighbours = NeighbourTable(0)
    known(neighbours, 1, 0.5, 0.5)
    for sequence, percent in (81, 30), (20, 90):
        neighbours.note_frame(1, sequence)
        neighbours.take_report(1, (0, percent), lists_all=True)
    assert neighbours[1].prr_out == pytest.approx(0.3)


def test_replays_of_any_age_do_not_make_a_good_link_look_grey() -> None:
    link, rng = LinkEstimator(0), random.Random(1)
    estimates = []
    for sequence in range(1, 2_000):
        link.note_sequence(sequence % 256)
        if rng.random() < 0.1:
            link.note_sequence(rng.randrange(256))
        estimates.append(link.prr_in)
    assert min(estimates[50:]) > 0.55


@pytest.mark.parametrize("resumes_at", [1, 170], ids=["a reboot", "a long fade"])
def test_the_count_is_taken_up_again_and_little_is_held_against_the_link(resumes_at: int) -> None:
    link = LinkEstimator(0)
    for sequence in *range(1, 100), *range(resumes_at, resumes_at + 3):
        link.note_sequence(sequence)
    assert link.is_in_step
    assert link.prr_in > 0.85


def test_a_grey_link_is_taken_when_no_other_invites() -> None:
    """A good link can look grey after a fog, and it may be the only way."""
    host, good, grey = MoteHost(), 1, 2
    known(host.mote.radio.neighbours, good, 1, 1)
    known(host.mote.radio.neighbours, grey, 1 / 6, 1 / 6)
    tell(host, grey, wave())
    host.wait(65)
    assert branch_of(host.mote).parent == grey and told(host, Report)
