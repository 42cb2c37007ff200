"""Histories that one guard of the round keeps from ending in a false seal (journal/guards.md).

Each test plays the frames that one real mote hears, and judges only the frames and notices that it gives.
"""

from dataclasses import replace
from zlib import crc32

import pytest

from frostline.coding import outer
from frostline.coding.basis import combine
from frostline.formats.frames import (
    Ack,
    Coded,
    Decision,
    Fragment,
    FragmentRequest,
    Outcome,
    Phase,
    Reject,
    SubtreeReport,
    TreeBeacon,
    Vote,
)
from frostline.formats.reading import sign_reading
from frostline.mote.ports import ReadingEvent
from frostline.mote.round.commit import passed_for
from tests.support.mote_host import PAYLOAD, MoteHost, blank
from tests.support.scripted_round import CHILD, PARENT, ask_to_join, assign, joined, wait_for
from tests.support.small_mesh import SURVEY

COUSIN = 3  # a neighbour in another branch of the tree
FIRST_BOOT, SECOND_BOOT = 77, 78  # the child's join nonces
# What each of those boots forwards. The first reading went with the child's flash, which was wiped.
FIRST_READING, SECOND_READING = (sign_reading(SURVEY.key_of(CHILD), CHILD, n, 0, PAYLOAD) for n in (1, 2))


def _sealing(join_nonce: int, has_passed: bool = True) -> Decision:
    """A batch has sealed, with or without the readings of the child that has this nonce."""
    return Decision(Outcome.SEALED, passed=1, children=(2 * join_nonce + has_passed,))


# The mote as the root, and the source of a reading


@pytest.mark.parametrize("is_one_short", [False, True])
@pytest.mark.parametrize(
    ("settings", "fewest"),
    [
        ({"holders": 40}, 41),
        ({"holders": 10, "chosen_quorum": 60}, 33),
        ({"holders": 10, "chosen_quorum": 3, "readings_per_hour": 1}, 62),
    ],
    ids=["40 holders besides the source", "most of 64", "no quorum of 3 is left without a codeword"],
)
def test_a_reading_does_not_seal_one_vote_short_of_a_promise(
    settings: dict[str, int], fewest: int, is_one_short: bool
) -> None:
    """`fewest` follows from the promises' wording. So many report, and one of them may then fail to vote."""
    host = MoteHost(config=replace(SURVEY, **settings).config_of(0))
    reading = host.offer()
    host.wait(20 * 60)  # it hears of no round, and starts one some minutes later
    wait_for(host, lambda: host.said(TreeBeacon))
    others = fewest - 1
    ask_to_join(host, CHILD, FIRST_BOOT)
    host.hear(
        CHILD, blank(SubtreeReport, join_nonce=FIRST_BOOT, motes=others, members=others, batch_budget=1)
    )
    # A vote that came before the root had its own codeword would end the round early, two short.
    wait_for(host, lambda: host.said(Coded))
    host.hear(CHILD, Vote(FIRST_BOOT, backed=others - is_one_short))
    wait_for(host, lambda: host.said(Decision))
    assert host.notices == ([] if is_one_short else [ReadingEvent(reading, "sealed")])


# The mote as a source and a leaf


@pytest.mark.parametrize("has_passed", [False, True])
def test_a_source_does_not_seal_on_a_decision_for_a_cousin_that_drew_its_nonce(has_passed: bool) -> None:
    """A parent keeps nonces unique only among its own children."""
    host = MoteHost()
    reading = host.offer()
    wait_for(joined(host), lambda: host.said(SubtreeReport))
    assign(host, batches=1)
    join_nonce = host.said(SubtreeReport)[-1].join_nonce
    host.hear(COUSIN, _sealing(join_nonce))
    host.hear(PARENT, _sealing(join_nonce, has_passed))
    assert host.notices == ([ReadingEvent(reading, "sealed")] if has_passed else [])


# The mote as a relay, whose child reboots in mid-round


def _with_a_child(join_nonce: int) -> MoteHost:
    host = joined()
    wait_for(host, lambda: host.said(TreeBeacon))
    ask_to_join(host, CHILD, join_nonce)
    return host


def _fragment(reading: bytes, number: int = 1) -> Fragment:
    """One reading is one symbol, so any one fragment carries it."""
    return Fragment(number, combine(outer.row(number, 1), reading))


def _report(join_nonce: int, reading: bytes) -> SubtreeReport:
    return blank(
        SubtreeReport, join_nonce=join_nonce, motes=1, members=1, readings=1, readings_crc=crc32(reading)
    )


def _is_told_of_a_seal(host: MoteHost, join_nonce: int) -> bool:
    """All that the relay forwards is sealed. Return whether that boot of its child is told so of its own."""
    wait_for(host, lambda: host.said(SubtreeReport))
    assign(host, batches=1)
    host.hear(PARENT, _sealing(host.said(SubtreeReport)[-1].join_nonce))
    return any(passed_for(join_nonce, decision) for decision in host.said(Decision))


def _has_forwarded(host: MoteHost, reading: bytes) -> bool:
    return any(sent == _fragment(reading, sent.number) for sent in host.said(Fragment))


def test_a_replayed_fragment_does_not_stand_in_for_the_reading_of_a_later_boot() -> None:
    """The first boot had another parent. The second boot's fragment is lost, and sent again if asked for."""
    host = _with_a_child(SECOND_BOOT)
    host.hear(CHILD, _fragment(FIRST_READING))
    host.hear(CHILD, _report(SECOND_BOOT, SECOND_READING))
    if host.said(FragmentRequest):
        host.hear(CHILD, _fragment(SECOND_READING, 2))
        host.hear(CHILD, _report(SECOND_BOOT, SECOND_READING))
    assert _is_told_of_a_seal(host, SECOND_BOOT)
    assert _has_forwarded(host, SECOND_READING)


@pytest.mark.parametrize(("join_nonce", "counted"), [(FIRST_BOOT, 1), (SECOND_BOOT, 0)])
def test_a_vote_that_a_rebooted_child_casts_through_another_parent_is_not_counted_here_too(
    join_nonce: int, counted: int
) -> None:
    """A vote names no parent, and both hear it. With no batches, only `non_voting` is counted."""
    host = _with_a_child(FIRST_BOOT)
    host.hear(CHILD, blank(SubtreeReport, join_nonce=FIRST_BOOT, motes=1, members=1))
    wait_for(host, lambda: host.said(SubtreeReport))
    assign(host)
    host.hear(CHILD, Vote(join_nonce, backed=1, non_voting=1))
    wait_for(host, lambda: host.said(Vote))
    assert host.said(Vote)[-1].non_voting == counted


def _after_a_second_boot_has_asked_to_join() -> MoteHost:
    host = _with_a_child(FIRST_BOOT)
    host.hear(CHILD, _fragment(FIRST_READING))
    host.hear(CHILD, _report(FIRST_BOOT, FIRST_READING))
    host.wait(2)
    assert Ack(Phase.REPORT, 0, (FIRST_BOOT,)) in host.said(Ack)
    ask_to_join(host, CHILD, SECOND_BOOT)
    return host


def test_a_second_boot_of_a_child_is_not_told_of_the_seal_of_the_first_one_s_reading() -> None:
    """The second boot's reports come through, but none of its fragments."""
    host = _after_a_second_boot_has_asked_to_join()
    for _ in range(100):
        host.hear(CHILD, _report(SECOND_BOOT, SECOND_READING))
    assert not _is_told_of_a_seal(host, SECOND_BOOT)
    assert _has_forwarded(host, FIRST_READING)


def test_a_second_boot_of_a_child_is_refused_at_once() -> None:
    """Otherwise it would spend all its tries here before it asked another neighbour."""
    assert _after_a_second_boot_has_asked_to_join().said(Reject) == [Reject(CHILD, 0, (78,))]
