"""What a detour may cost in frames, and what a round where links fade must still deliver."""

from random import Random
from zlib import crc32

import pytest

from frostline.coding import outer
from frostline.coding.basis import combine
from frostline.formats.frames import (
    DETOUR_BYTES,
    Ack,
    Assignment,
    Coded,
    Decision,
    Detour,
    Fragment,
    FragmentRequest,
    Join,
    Message,
    Outcome,
    Phase,
    Probe,
    RankReport,
    SubtreeReport,
    TreeBeacon,
    pack_inner,
)
from frostline.formats.reading import READING_BYTES, TICK_S
from frostline.mote.disseminate.disseminator import Disseminator, Peers
from frostline.mote.disseminate.rows import Branch
from frostline.mote.link.estimator import LinkEstimator
from frostline.mote.round.collect import _cut
from frostline.mote.round.detour import DetourHelper, Router
from frostline.mote.sizes import shape_of
from frostline.mote.time.timers import Timers
from tests.mote.test_links import known
from tests.mote.test_slow_rounds import CHILD, CHILD_NONCE, PARENT, _assign, _joined, _seconds_until
from tests.mote.test_stability import _ignore
from tests.support.mote_host import MoteHost, blank
from tests.support.roots import plan_with, root_of
from tests.support.small_mesh import FULL_SIZE

SHAPE = shape_of(FULL_SIZE)
CONTENT = bytes(SHAPE.generation_size * SHAPE.symbol_bytes)


def _estimate(prr: float, dead_share: float) -> float:
    """The mean, for a link that is dead for that share of every 30 frames."""
    link, rng = LinkEstimator(0), Random(1)
    estimates = []
    for sequence in range(1, 6_000):
        if sequence % 30 >= 30 * dead_share and rng.random() < prr:
            link.note_sequence(sequence % 256, may_fade=True)
        estimates.append(link.prr_in)
    return sum(estimates[1_000:]) / len(estimates[1_000:])


@pytest.mark.parametrize("dead_share", [0, 0.4])
@pytest.mark.parametrize("prr", [0.3, 0.6, 0.9])
def test_where_links_fade_the_estimate_is_of_the_link_while_it_is_alive(
    prr: float, dead_share: float
) -> None:
    assert _estimate(prr, dead_share) == pytest.approx(prr, abs=0.07)


@pytest.mark.parametrize(("ring", "fits"), [(0, True), (256, False)])
def test_a_helper_forwards_no_detour_that_would_overfill_a_frame(
    host: MoteHost, ring: int, fits: bool
) -> None:
    """The frames fuzzer found it: a full body, behind a head that is a byte longer than any sound one."""
    detour = Detour.along(1, 195_140, ring, (1, host.config.mote), b"")
    detour = detour._replace(body=detour.body.ljust(DETOUR_BYTES, b"\xff"))
    known(host.mote.radio.neighbours, detour.target, 0.9, 0.9)
    DetourHelper(host.mote.radio, Timers(host.mote.clock)).on_detour(1, detour)
    host.call("handle_timer")
    assert host.said(Detour) == [detour] * fits


def test_a_helper_leaves_alone_the_codewords_that_are_for_other_peers(host: MoteHost) -> None:
    helper = DetourHelper(host.mote.radio, Timers(host.mote.clock))
    helper.on_detour(1, Detour.along(1, 2, 0, (1, host.config.mote), pack_inner(RankReport(0, 0, ()))))
    marked = Coded(0, b"for the detour", is_repeated=True)
    for coded in Coded(0, b"for another"), marked:
        helper.on_coded(2, coded)
    host.call("handle_timer")
    assert host.said(Coded) == [marked]


@pytest.mark.parametrize(
    ("message", "prr", "copies"), [(Probe((2,)), 0.8, 1), (Probe((2,)), 0.4, 3), (Fragment(1, b"x"), 0.4, 1)]
)
def test_only_a_question_over_a_poor_hop_goes_in_copies(
    host: MoteHost, message: Message, prr: float, copies: int
) -> None:
    known(host.mote.radio.neighbours, 1, prr, prr)
    router = Router(host.mote.radio, Timers(host.mote.clock))
    router.note_heard(2, (1,))
    router.send(message, 2)
    host.call("handle_timer")
    assert len(host.said(Detour)) == copies


@pytest.mark.parametrize(("ring", "helps"), [(2, False), (3, True)])
def test_a_search_takes_a_middling_link_only_once_it_has_widened(
    host: MoteHost, ring: int, helps: bool
) -> None:
    known(host.mote.radio.neighbours, 1, 0.5, 0.5)
    helper = DetourHelper(host.mote.radio, Timers(host.mote.clock, host.mote.rounds.parts.timers))
    helper.on_detour(1, Detour.along(1, 2, ring, (1,), pack_inner(Probe((2,)))))
    host.wait(5)
    assert bool(host.said(Detour)) == helps


class _Relay:
    """A disseminator whose one peer is beyond a detour."""

    def __init__(self, branch: Branch) -> None:
        self.host = host = MoteHost(config=FULL_SIZE)
        self.probes: list[int] = []
        self.said: list[Message] = []
        assignment = blank(
            Assignment, indexed=3_000, batches=3, motes_per_row=plan_with(23), slot_steps=5, is_fading=1
        )

        def say(message: Message, peer: int) -> None:
            self.said.append(message)

        def probe(peer: int, delay_s: float) -> None:
            self.probes.append(peer)

        peers = Peers({1: branch}, False, probe, _ignore, say, say, {1}, int)
        timers = Timers(host.mote.clock, host.mote.rounds.parts.timers)
        self.disseminator = Disseminator(SHAPE, Random(1), host.mote.radio, timers, assignment, peers)


def test_a_small_branch_beyond_a_detour_gets_all_its_batches_for_one_request() -> None:
    relay = _Relay(Branch(1, 5, 5, 0))
    for number in range(3):
        assert not relay.probes
        relay.disseminator.launch(number, CONTENT)
    assert relay.probes == [1]
    relay.disseminator.on_rank_report(1, RankReport(0, 0, ()))
    assert {coded.number for coded in relay.said} == {0, 1, 2}


def test_a_batch_that_came_over_a_detour_is_acknowledged_unasked_and_once() -> None:
    sender, receiver = _Relay(Branch(2_000, 1_000, 1_000, 0)), _Relay(Branch(0, 2_000, 2_000, 1))
    sender.disseminator.launch(0, CONTENT)
    sender.disseminator.on_rank_report(1, RankReport(0, 0, ()))
    for coded in sender.said:
        receiver.disseminator.on_coded(1, coded._replace(is_repeated=True))
    receiver.host.wait(30)
    assert receiver.said == [RankReport(1, 0, ())]


def test_many_readings_wait_for_the_parent_to_ask_where_links_fade() -> None:
    host = _joined(is_fading=1)
    for _ in range(20):
        host.offer()
    _seconds_until(host, lambda: host.said(SubtreeReport), (PARENT,))
    assert not host.said(Fragment)
    host.hear(PARENT, FragmentRequest(host.said(SubtreeReport)[-1].join_nonce, 9))
    assert len(host.said(Fragment)) >= 9


def _send_readings(host: MoteHost, readings: int) -> None:
    """The child's link lets only one fragment through for each request."""
    stream = Random(1).randbytes(readings * READING_BYTES)
    symbols, symbol_bytes = _cut(readings)
    report = blank(
        SubtreeReport,
        join_nonce=CHILD_NONCE,
        motes=1,
        members=1,
        readings=readings,
        readings_crc=crc32(stream),
    )
    host.hear(CHILD, blank(Join, join_nonce=CHILD_NONCE, prr_in=90, prr_out=1))
    for number in range(symbols):
        host.hear(CHILD, report)
        content = stream.ljust(symbols * symbol_bytes, b"\0")
        host.hear(CHILD, Fragment(number, combine(outer.row(number, symbols), content)))
    host.hear(CHILD, report)


def test_readings_that_keep_coming_are_not_left_out_for_coming_slowly() -> None:
    host = _joined(is_fading=1)
    known(host.mote.radio.neighbours, CHILD, 1.0, 1.0)
    _send_readings(host, 48)
    _seconds_until(host, lambda: host.said(SubtreeReport), (PARENT,))
    assert host.said(SubtreeReport)[-1].readings == 48


@pytest.mark.parametrize("readings", [0, 1])
def test_a_fade_is_waited_out_for_a_leaf_that_needs_the_decision(readings: int) -> None:
    host = _joined(is_fading=1)
    _send_readings(host, readings)
    _assign(host, is_fading=1)
    host.hear(CHILD, Ack(Phase.ASSIGNMENT))
    _seconds_until(host, lambda: host.clock_s > 600, (PARENT,))
    assert host.mote.rounds.election.round.tree.is_living_child(CHILD) == bool(readings)


def test_a_root_that_has_lost_a_branch_reckons_what_waits_by_the_time_since_the_last_round() -> None:
    last = Decision(Outcome.SEALED, passed=1, due_ticks=57 * 60 // TICK_S, motes_per_row=plan_with(23))
    report = blank(SubtreeReport, motes=600, members=600, faded=60, batches=3, batch_budget=15)
    assert 15 * 60 < root_of(FULL_SIZE, 3_000, report, last).abort().age_min_s < 35 * 60


def test_peers_that_ask_together_at_a_fork_share_one_burst(host: MoteHost) -> None:
    radio = host.mote.radio
    assignment = blank(
        Assignment, indexed=3_000, batches=1, motes_per_row=plan_with(17), slot_steps=5, is_fading=1
    )
    branches = {1: Branch(1, 400, 400, 0), 2: Branch(401, 500, 500, 0), 3: Branch(901, 2_099, 2_099, 0)}
    for peer in branches:
        known(radio.neighbours, peer, 1.0, 1.0)
    timers = Timers(host.mote.clock, host.mote.rounds.parts.timers)
    send = Router(radio, timers).send_codeword
    peers = Peers(branches, False, _ignore, _ignore, _ignore, send, {1}, int)
    relay = Disseminator(SHAPE, Random(1), radio, timers, assignment, peers)
    relay.launch(0, CONTENT)
    for peer in branches:
        relay.on_rank_report(peer, RankReport(0, 0, ()))
    host.call("handle_timer")
    host.wait(1)
    assert len(host.said(Coded)) == SHAPE.generation_size
    assert sum(coded.is_repeated for coded in host.said(Coded)) == 24  # the rows of the peer on a detour


@pytest.mark.parametrize(("is_fading", "sent"), [(0, 2), (1, 1)])
def test_a_mote_that_missed_the_onset_of_fading_sends_only_its_older_readings(
    host: MoteHost, is_fading: int, sent: int
) -> None:
    for wait_s in 30 * 60, 10 * 60:
        host.offer()
        host.wait(wait_s)
    host.mote.rounds.election._last = Decision(Outcome.SEALED, passed=1, due_ticks=57 * 60 // TICK_S)
    host.hear(PARENT, TreeBeacon(0, 7, 0, 8, is_fading))
    assert len(host.mote.rounds.election.round.participant.choose_readings()[0]) == sent
