"""Estimating a link in both directions, and choosing a parent by it."""

import random

import pytest

from frostline.formats.frames import Ack, Join, Phase, Reject, TreeBeacon
from frostline.mote.link.estimator import LinkEstimator
from frostline.mote.link.neighbours import NeighbourTable
from tests.support.mote_host import MoteHost, blank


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


def test_unanswered_tries_count_against_a_report_until_they_are_old() -> None:
    link = LinkEstimator(0)
    link.take_report(0.9)
    link.note_tries(8, was_answered=False)
    assert link.prr_out < 0.5
    for _ in range(5):
        link.age()
    assert link.prr_out > 0.85


def test_a_parent_that_hears_the_child_is_chosen_over_an_earlier_one_that_is_only_heard() -> None:
    host, deaf, sound = MoteHost(), 1, 2
    known(host.mote.radio.neighbours, deaf, 1, 0.2)
    known(host.mote.radio.neighbours, sound, 0.8, 0.8)
    host.hear(deaf, TreeBeacon(0, 1, 0, 8))
    host.wait(30)
    host.hear(sound, TreeBeacon(0, 1, 0, 8))
    host.wait(5)
    assert {join.to for join in host.said(Join)} == {sound}


def test_a_grey_link_is_taken_when_no_other_invites() -> None:
    """A good link can look grey after a fog, and it may be the only way."""
    host, good, grey = MoteHost(), 1, 2
    known(host.mote.radio.neighbours, good, 1, 1)
    known(host.mote.radio.neighbours, grey, 1 / 6, 1 / 6)
    host.hear(grey, TreeBeacon(0, 1, 0, 8))
    host.wait(55)
    assert not host.said(Join)
    host.wait(10)
    assert {join.to for join in host.said(Join)} == {grey}


def test_a_parent_corrects_a_child_that_overrates_the_link_and_then_takes_it(host: MoteHost) -> None:
    known(host.mote.radio.neighbours, 1, 0.25, 0.9)
    known(host.mote.radio.neighbours, 2, 1, 1)
    while not host.said(TreeBeacon):
        host.wait(1)
    host.hear(1, blank(Join, join_nonce=7, prr_in=90, prr_out=80))
    host.wait(1)
    (correction,) = host.said(Reject)
    assert correction.prr_in == pytest.approx(25, abs=5)
    assert not host.said(Ack)
    host.hear(1, blank(Join, join_nonce=7, prr_in=90, prr_out=correction.prr_in))
    host.wait(1)
    assert host.said(Ack) == [Ack(Phase.JOIN, 0, (7,))]


def test_a_corrected_child_turns_to_a_better_parent(host: MoteHost) -> None:
    for parent in 1, 2:
        known(host.mote.radio.neighbours, parent, 1, 1.1 - parent / 10)
        host.hear(parent, TreeBeacon(0, 1, 0, 8))
    host.wait(1)
    host.hear(1, Reject(0, 20))
    host.wait(1)
    assert [join.to for join in host.said(Join)] == [1, 2]
