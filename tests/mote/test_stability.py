"""Failures must not raise the load, and a faded link must not end a round (journal/tree-round.md)."""

from collections import Counter
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from random import Random

import pytest

from frostline.formats.frames import (
    BATCHES_MAX,
    STARVED_AT_A_NECK,
    Ack,
    Assignment,
    Coded,
    Decision,
    Detour,
    Hello,
    Join,
    Outcome,
    Phase,
    Probe,
    RankReport,
    SubtreeReport,
    TreeBeacon,
    pack_inner,
)
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S
from frostline.mote.disseminate.disseminator import Disseminator, Peers
from frostline.mote.disseminate.rows import Branch
from frostline.mote.events import DeferReason
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.round.detour import DetourHelper, Router
from frostline.mote.round.relay_cost import RelayCost
from frostline.mote.round.root import Root
from frostline.mote.round.tree import Tree
from frostline.mote.sizes import shape_of
from frostline.mote.time.timers import Timers
from tests.support.mote_host import MoteHost, blank
from tests.support.roots import decide, plan_of, plan_with, root_of
from tests.support.small_mesh import FULL_SIZE, breaches, play_mesh
from tests.support.stored import pages_on, pending_on


def root_without(missing: int, last: Decision, **sums: int) -> Root:
    report = blank(SubtreeReport, motes=3_000 - missing, members=3_000 - missing, **sums)
    return root_of(FULL_SIZE, 3_000, report, last)


def test_a_failure_does_not_send_the_next_round_to_full_rank() -> None:
    assignment = root_without(300, Decision(Outcome.SEALED, passed=0)).assignment()
    assert assignment.can_seal
    assert plan_of(assignment, FULL_SIZE).motes_per_row


def test_a_sudden_need_of_far_more_rank_is_counted_twice_before_it_is_paid_for() -> None:
    sealed = Decision(Outcome.SEALED, passed=1, motes_per_row=plan_with(23))
    root = root_without(500, sealed)
    assert root.assignment() is None
    for last in root.abort(), sealed._replace(motes_per_row=plan_with(8)):
        assignment = root_without(500, last).assignment()
        assert assignment.can_seal
        assert 2 * assignment.motes_per_row < sealed.motes_per_row  # more than twice the rank is sent


def test_the_rank_to_send_rises_by_steps_as_motes_fall_silent() -> None:
    """Two thirds of a quorum is the most that promise 7 allows."""
    shape = shape_of(FULL_SIZE)
    rows_each = []
    for missing in range(0, 614, 17):
        assignment = root_without(missing, Decision(Outcome.SEALED, passed=1)).assignment()
        assert assignment.can_seal
        rows_each.append(plan_of(assignment, FULL_SIZE).coding.rows_each)
    assert rows_each[0] == 1 < rows_each[-1] < shape.generation_size
    assert max(after - before for before, after in pairwise(rows_each)) <= 4


@pytest.mark.parametrize(("batch_budget", "starved"), [(5, STARVED_AT_A_NECK), (9, 0)])
def test_a_second_starved_round_in_a_row_says_that_calling_is_useless(
    batch_budget: int, starved: int
) -> None:
    last = Decision(Outcome.SEALED, passed=1, starved=1)
    root = root_without(0, last, batches=9, batch_budget=batch_budget)
    assert decide(root, 3_000).starved == starved


def test_a_mote_starts_no_round_beyond_its_rate_limit(host: MoteHost) -> None:
    host.wait(24 * 60)
    for _ in range(9):
        host.mote.rounds.election._rate_limit.draw()
    host.wait(14 * 60)
    assert not host.said(TreeBeacon)
    assert host.mote.events[-1].reason == DeferReason.RATE_LIMIT
    host.wait(10 * 60)
    assert host.said(TreeBeacon)


def test_harsh_ground_takes_about_one_round_an_hour(tmp_path: Path) -> None:
    simulator = play_mesh(tmp_path, motes=600, k=160, radio={"shadowing": "harsh"}, hours=4)
    rounds = Counter(len(pages_on(core)) for core in simulator.mesh.cores.values())
    assert rounds.most_common(1)[0][0] <= 5
    assert all(entry.sealed_at_s for entry in simulator.ledger if entry.offer.at_s < 2.5 * HOUR_S)


@pytest.mark.parametrize(
    ("radio", "chance", "minutes"),
    [({"neighbours": 14, "loss": 0.1}, 0.2, 5), ({"shadowing": "rough"}, 0.3, 1)],
    ids=["discs", "rough"],
)
def test_sealing_goes_on_while_links_fade(tmp_path: Path, radio: dict, chance: float, minutes: float) -> None:
    """Every round loses several links of its tree. On rough ground some have no short way round."""
    fade = {"at": 0.3, "until": 6, "kind": "fade", "chance": chance, "minutes": minutes}
    play_mesh(tmp_path, motes=300, k=80, radio=radio, hours=6, fault=[fade], flight=[{"at": 5.9}])
    assert not breaches(tmp_path)


def _ignore(*arguments: object) -> None:
    pass


def test_a_relay_whose_peer_has_faded_takes_only_the_batches_that_it_has_room_for() -> None:
    """Batches 0 to 2 come from mote 1, and the rest are its own. Nobody acknowledges any."""
    host, shape = MoteHost(config=FULL_SIZE), shape_of(FULL_SIZE)
    assignment = blank(
        Assignment, indexed=3_000, batches=7, motes_per_row=plan_with(23), slot_steps=5, is_fading=1
    )
    branches = {1: Branch(1, 1_500, 1_500, 0b111), 2: Branch(1_501, 1_499, 1_499, 0)}
    peers = Peers(branches, False, _ignore, _ignore, _ignore, _ignore, (), int)
    relay = Disseminator(shape, Random(1), host.mote.radio, Timers(host.mote.clock), assignment, peers)
    refusals = []
    for number in range(3, 7):
        relay.launch(number, bytes(shape.generation_size * shape.symbol_bytes))
        refusals.append(relay.rank_report().refused & 0b111)
    assert refusals == [0, 0, 0b110, 0b111]
    relay.on_rank_report(1, RankReport(0b1111000, 0, ()))
    relay.on_rank_report(2, RankReport(0b0011000, 0, ()))
    assert not relay.rank_report().refused


def test_helpers_whose_trails_cross_pass_each_codeword_on_once(host: MoteHost) -> None:
    """Each takes the other's repeats, so they used to echo one burst until their frames ran out."""
    helper = DetourHelper(host.mote.radio, Timers(host.mote.clock))
    request = pack_inner(RankReport(0, 0, (0, 3)))
    helper.on_detour(1, Detour.along(1, 3, 0, (1, host.config.mote, 2), request))
    burst = [Coded(0, bytes([seed]) * 40, is_repeated=True) for seed in range(3)]
    for coded in 4 * burst:
        helper.on_coded(2, coded)
    host.call("handle_timer")
    assert host.said(Coded) == burst


def test_a_detour_that_loses_most_of_a_burst_gets_no_more_for_a_while() -> None:
    host, shape = MoteHost(config=FULL_SIZE), shape_of(FULL_SIZE)
    assignment = blank(
        Assignment, indexed=3_000, batches=3, motes_per_row=plan_with(23), slot_steps=5, is_fading=1
    )
    send = Router(host.mote.radio, host.mote._timers).send_codeword
    peers = Peers({1: Branch(1, 2_999, 2_999, 0)}, False, _ignore, _ignore, _ignore, send, {1}, int)
    relay = Disseminator(shape, Random(1), host.mote.radio, Timers(host.mote.clock), assignment, peers)
    for number in range(3):
        relay.launch(number, bytes(shape.generation_size * shape.symbol_bytes))

    def batches_sent(wait_s: float, missing: int) -> set[int]:
        host.sent.clear()
        host.jump(wait_s)
        relay.on_rank_report(1, RankReport(0, 0, (0, missing)))
        host.call("handle_timer")
        return {coded.number for coded in host.said(Coded)}

    assert batches_sent(0, 37) == {0}
    assert not batches_sent(2, 33)
    assert batches_sent(90, 33) == {0}
    assert batches_sent(2, 3) == {0, 1}


def test_a_fresh_tree_takes_no_more_batches_than_a_helper_has_frames_for() -> None:
    sums = {"batches": 14, "batch_budget": 28}
    sealed = Decision(Outcome.SEALED, passed=1)
    assert root_without(0, sealed, **sums).assignment().batches == 14
    assert root_without(0, sealed, faded=300, **sums).assignment().batches == 12
    report = blank(SubtreeReport, motes=3_000, members=3_000, faded=300, **sums)
    asleep = replace(FULL_SIZE, link_layer=DEFAULT_SLEEPING)
    assert root_of(asleep, 3_000, report, sealed).assignment().batches == 8


def test_the_root_does_not_allow_a_second_time_for_fading_that_the_relays_have_allowed_for() -> None:
    root = root_without(0, Decision(Outcome.SEALED, passed=1), faded=300, batches=14, batch_budget=7)
    assert root.assignment().batches == 7


def test_while_links_fade_young_readings_wait_until_the_rounds_have_caught_up() -> None:
    last = Decision(Outcome.SEALED, passed=1)
    minutes = []
    for batches in 20, 8, 5:
        last = decide(root_without(0, last, faded=300, batches=batches, batch_budget=8), 3_000)
        minutes.append(last.age_min_s / 60)
    assert minutes[0] > minutes[1] > minutes[2] == 0
    assert last.due_ticks * TICK_S < 10 * 60  # since those that waited are now due


def test_a_root_learns_of_fading_from_the_beacons_of_those_below(host: MoteHost) -> None:
    host.wait(24 * 60)
    while not host.said(TreeBeacon):
        host.wait(1)
    tree = host.mote.rounds.election.round.tree
    assert not tree.is_fading
    host.hear(1, host.said(TreeBeacon)[0]._replace(is_fading=1))
    assert tree.is_fading


def test_a_mote_that_was_told_of_fading_says_so_in_the_round_of_a_root_that_was_not(host: MoteHost) -> None:
    host.hear(1, TreeBeacon(0, 1, 0, 2))
    election = host.mote.rounds.election
    assert not election.round.tree.is_fading
    election.round._decide(Decision(Outcome.PARENT_LOST, is_fading=1))
    host.hear(2, TreeBeacon(0, 2, 0, 2))
    assert election.round.name.nonce == 2
    assert election.round.tree.is_fading


def test_while_links_fade_a_silent_relay_is_probed_seldom_and_a_leaf_as_usual(host: MoteHost) -> None:
    mote = host.mote
    tree = Tree(mote.radio, Timers(mote.clock, mote.rounds.parts.timers), mote.telemetry, 0, is_fading=True)
    for child, motes in (1, 1), (2, 50):
        tree.adopt(child, child)
        tree.children[child].report = blank(SubtreeReport, motes=motes)
    tree.start(tree.yet_to_vote, _ignore, _ignore)
    for wait_s, probed in (170, {1}), (120, {1, 2}):
        host.wait(wait_s)
        assert {child for probe in host.said(Probe) for child in probe.motes} == probed


def spend(host: MoteHost, frames: int) -> None:
    for _ in range(frames):
        host.mote.radio.budget.charge()


def seconds_to_beacon(spent: int) -> int:
    """How long a mote waits to invite children, once it has a parent in a round whose links fade."""
    host = MoteHost(config=FULL_SIZE)
    spend(host, spent)
    host.hear(2, Probe(()))
    host.mote.rounds.election.expect(2)
    host.hear(1, TreeBeacon(0, 1, 0, 2, is_fading=1))
    while not host.said(Join):
        host.wait(0.1)
    host.hear(1, Ack(Phase.JOIN, 0, (host.said(Join)[0].join_nonce,)))
    seconds = 0
    while not host.said(TreeBeacon) and seconds < 300:
        host.wait(1)
        seconds += 1
    return seconds


def test_while_links_fade_a_spent_mote_invites_children_long_after_one_that_has_spent_half() -> None:
    fresh, half_spent, spent = map(seconds_to_beacon, (0, 700, 1_350))
    assert half_spent - fresh < 10
    assert spent - half_spent > 60


def test_while_links_fade_a_spent_relay_limits_the_round_only_if_its_branch_is_needed() -> None:
    host = MoteHost(config=FULL_SIZE)
    cost = RelayCost(FULL_SIZE, host.mote.shape, Random(1), host.mote.radio, 1, None)

    def batches(motes: int, is_fading: bool) -> int:
        report = blank(SubtreeReport, motes=motes, batches=1, faded=5 * is_fading)
        return cost.batch_budget(report, [], is_fading)

    assert 8 < batches(1_000, True) < 0.6 * batches(1_000, False)
    spend(host, 1_400)
    assert batches(30, True) == BATCHES_MAX
    assert batches(30, False) == batches(300, True) == 0


@pytest.mark.parametrize(("spent", "helps"), [(900, True), (1_200, False)])
def test_a_helper_keeps_the_last_of_its_frames_for_itself(host: MoteHost, spent: int, helps: bool) -> None:
    spend(host, spent)
    helper = DetourHelper(host.mote.radio, Timers(host.mote.clock))
    helper.on_detour(1, Detour.along(1, 2, 0, (1, host.config.mote), pack_inner(Probe((2,)))))
    host.call("handle_timer")
    assert bool(host.said(Detour)) == helps


def test_a_helper_s_ration_of_searches_comes_back_with_time(host: MoteHost) -> None:
    helper = DetourHelper(host.mote.radio, Timers(host.mote.clock, host.mote.rounds.parts.timers))
    for _ in range(20):
        host.hear(1, Hello(0, 0, (host.config.mote, 90)))

    def passed_on(origins: range) -> int:
        host.sent.clear()
        for origin in origins:
            helper.on_detour(1, Detour.along(1, 2, 6, (origin, 1), pack_inner(Probe((2,)))))
            host.wait(0.08)
            host.call("handle_timer")  # since only eight may wait at once
        host.wait(92)
        return len(host.said(Detour))

    assert passed_on(range(100, 200)) == 64 + 1  # that of the first ten seconds
    assert passed_on(range(200, 300)) == 10


@pytest.mark.parametrize(("spent", "leads"), [(0, True), (1_200, False)])
def test_while_links_fade_a_spent_mote_starts_no_round(host: MoteHost, spent: int, leads: bool) -> None:
    host.hear(1, TreeBeacon(0, 1, 0, 2))
    left = host.mote.rounds.election.round
    left._decide(Decision(Outcome.PARENT_LOST, is_fading=1))
    spend(host, spent)
    host.wait(50 * 60)
    assert (host.mote.rounds.election.round is not left) == leads


def test_while_links_fade_the_oldest_readings_go_first_after_an_abort(host: MoteHost) -> None:
    aborted = root_without(300, Decision(Outcome.SEALED, passed=0), faded=300, batches=15).abort()
    assert 20 * 60 < aborted.age_min_s < 50 * 60
    host.offer()
    (old,) = pending_on(host.mote)
    host.mote.source.note_decision([old])
    host.wait(50 * 60)
    host.offer()
    later = host.mote.rounds.new_round(TreeBeacon(0, 1, 0, 2), aborted, ())
    chosen, backlog = later.participant.choose_readings()
    assert ([one.address for one in chosen], backlog) == ([old.address], 0)


@pytest.mark.parametrize(("detoured", "nacks"), [(set(), 6), ({1}, 2)])
def test_a_request_is_repeated_less_often_over_a_detour(detoured: set[int], nacks: int) -> None:
    host, shape = MoteHost(config=FULL_SIZE), shape_of(FULL_SIZE)
    assignment = blank(
        Assignment, indexed=3_000, batches=1, motes_per_row=plan_with(23), slot_steps=5, is_fading=1
    )
    branches = {1: Branch(1, 1_500, 1_500, 1), 2: Branch(1_501, 1_499, 1_499, 0)}
    sent = []
    peers = Peers(
        branches, False, _ignore, _ignore, lambda message, peer: sent.append(peer), _ignore, detoured, int
    )
    timers = Timers(host.mote.clock, host.mote.rounds.parts.timers)
    relay = Disseminator(shape, Random(1), host.mote.radio, timers, assignment, peers)
    relay.on_coded(1, Coded(0, bytes(3) + bytes(shape.symbol_bytes), is_repeated=bool(detoured)))
    host.wait(30)
    assert sent == nacks * [1]
