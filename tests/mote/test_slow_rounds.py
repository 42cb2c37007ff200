"""Where links fade, a round waits for no mote that it can spare, and is not cut up by the next."""

from collections.abc import Callable

import pytest

from frostline.formats.frames import (
    Ack,
    Assignment,
    Decision,
    Hello,
    Join,
    Outcome,
    Phase,
    RankReport,
    SubtreeReport,
    TreeBeacon,
    Vote,
)
from frostline.formats.reading import TICK_S
from frostline.mote.round.tree import child_key
from tests.support.mote_host import MoteHost, blank
from tests.support.roots import plan_with, root_of
from tests.support.small_mesh import FULL_SIZE

PARENT, CHILD, OTHER = 1, 2, 3
CHILD_NONCE = 77
NEVER_S = 1_500


def _seconds_until(host: MoteHost, is_met: Callable[[], object], answering: tuple[int, ...]) -> int:
    for seconds in range(NEVER_S):
        if is_met():
            return seconds
        for peer in answering:
            host.hear(peer, RankReport(0, 0, ()))
        host.wait(1)
    return NEVER_S


def _joined(is_fading: int) -> MoteHost:
    host = MoteHost(config=FULL_SIZE)
    host.hear(CHILD, Hello(0, 0, ()))
    host.hear(PARENT, TreeBeacon(0, 7, 0, 8, is_fading))
    _seconds_until(host, lambda: host.said(Join), ())
    host.hear(PARENT, Ack(Phase.JOIN, 0, (host.said(Join)[-1].join_nonce,)))
    _seconds_until(host, lambda: host.said(TreeBeacon), (PARENT,))
    return host


def _assign(host: MoteHost, is_fading: int) -> None:
    _seconds_until(host, lambda: host.said(SubtreeReport), (PARENT,))
    key = child_key(0, host.said(SubtreeReport)[-1].join_nonce)
    assignment = blank(
        Assignment, can_seal=1, indexed=3_000, motes_per_row=plan_with(23), is_fading=is_fading
    )
    host.hear(PARENT, assignment._replace(children=(key, 10, 0)))


def _seconds_to_vote_without(motes: int, is_fading: int) -> int:
    """The child answers every probe, and never votes."""
    host = _joined(is_fading)
    host.hear(CHILD, blank(Join, join_nonce=CHILD_NONCE, prr_in=90, prr_out=1))
    host.hear(CHILD, blank(SubtreeReport, join_nonce=CHILD_NONCE, motes=motes, members=motes))
    _assign(host, is_fading)
    host.hear(CHILD, Ack(Phase.ASSIGNMENT))
    return _seconds_until(host, lambda: host.said(Vote), (PARENT, CHILD))


def test_a_straggler_is_awaited_the_longer_the_more_motes_it_has() -> None:
    leaf, twig, branch = (_seconds_to_vote_without(motes, is_fading=1) for motes in (1, 20, 100))
    assert 60 <= leaf < 70
    assert 3 * leaf < twig < branch == NEVER_S
    assert _seconds_to_vote_without(1, is_fading=0) == NEVER_S


@pytest.mark.parametrize(("prr_out", "answers", "is_awaited"), [(90, 0, True), (5, 1, True), (5, 0, False)])
def test_a_fade_is_not_waited_out_for_a_child_that_never_answered_over_a_poor_link(
    prr_out: int, answers: int, is_awaited: bool
) -> None:
    def seconds_to_report(is_fading: int) -> int:
        host = _joined(is_fading)
        for _ in range(20):
            host.hear(CHILD, Hello(0, 0, (0, prr_out)))
        host.hear(CHILD, blank(Join, join_nonce=CHILD_NONCE, prr_in=prr_out, prr_out=1))
        for _ in range(answers):
            host.hear(CHILD, RankReport(0, 0, ()))
        return _seconds_until(host, lambda: host.said(SubtreeReport), (PARENT,))

    assert (seconds_to_report(1) - seconds_to_report(0) > 5 * 60) == is_awaited


@pytest.mark.parametrize("is_fading", [0, 1])
def test_an_idle_leaf_stays_in_its_round_as_a_helper_until_that_is_known_to_be_over(is_fading: int) -> None:
    host = _joined(is_fading)
    _assign(host, is_fading)
    _seconds_until(host, lambda: host.said(Vote), (PARENT,))
    first = host.mote.rounds.election.round
    assert first.is_idle
    host.hear(OTHER, TreeBeacon(50, 8, 0, 8))
    assert (host.mote.rounds.election.round is first) == is_fading
    host.hear(OTHER, TreeBeacon(60, 9, 0, 8, follows=first.name.tag))
    assert host.mote.rounds.election.round is not first


@pytest.mark.parametrize("is_fading", [0, 1])
def test_a_beacon_names_the_round_that_is_over(is_fading: int) -> None:
    host = _joined(is_fading)
    first = host.mote.rounds.election.round
    host.hear(PARENT, Decision(Outcome.ABORTED, children=(2 * first.tree.join_nonce,)))
    host.mote.rounds.election._take_turn()
    host.call("handle_timer")
    assert host.said(TreeBeacon)[-1].follows == is_fading * first.name.tag


def test_a_retry_leaves_time_for_the_abort_to_go_round_dead_links() -> None:
    def wait_s(faded: int) -> int:
        report = blank(SubtreeReport, motes=3_000, members=3_000, faded=faded)
        return root_of(FULL_SIZE, 3_000, report, Decision(Outcome.SEALED)).abort().due_ticks * TICK_S

    assert wait_s(0) <= 90 < 200 < wait_s(300)
