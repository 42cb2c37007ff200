"""After an upset, rounds must end, and fresh readings must not queue behind old ones."""

from dataclasses import replace

import pytest

from frostline.formats.frames import OVERLOADED, Decision, Hello, Outcome, SubtreeReport, TreeBeacon
from frostline.formats.reading import TICK_S
from frostline.formats.survey import DIRECT
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from tests.support.mote_host import MoteHost, blank
from tests.support.roots import decide, root_of
from tests.support.small_mesh import FULL_SIZE, MOTES
from tests.support.stored import pending_on

MINUTE_S = 60


def decision_on(link_layer: str = DIRECT, **sums: int) -> Decision:
    report = blank(SubtreeReport, motes=3_000, members=3_000, **sums)
    config = replace(FULL_SIZE, link_layer=link_layer)
    return decide(root_of(config, 3_000, report, Decision(Outcome.SEALED, passed=1)), 3_000)


@pytest.mark.parametrize("faded", [0, 300])
def test_a_root_that_turns_hours_of_readings_away_says_so(faded: int) -> None:
    assert decision_on(batches=20, batch_budget=14, faded=faded).starved != OVERLOADED
    decision = decision_on(batches=48, batch_budget=14, faded=faded)
    assert (decision.starved, decision.age_min_s, decision.backlog_share) == (OVERLOADED, 0, 0)


@pytest.mark.parametrize(("starved", "chosen"), [(1, 2), (OVERLOADED, 1)])
def test_after_an_overload_the_older_readings_are_backlog(host: MoteHost, starved: int, chosen: int) -> None:
    for minutes in 50, 10:
        host.offer()
        host.wait(minutes * MINUTE_S)
    host.mote.source.note_decision(pending_on(host.mote))
    overloaded = host.mote.rounds.election._enter(TreeBeacon(0, 1, 0, 2))
    overloaded.lead()
    overloaded._decide(Decision(Outcome.SEALED, starved=starved))
    readings, backlog = host.mote.source.choose(can_seal=True, backlog_share=0)
    assert (len(readings), backlog) == (chosen, 2 - chosen)
    assert host.mote.clock.age_s(readings[-1].created) < 11 * MINUTE_S


def test_rounds_come_closer_while_there_is_a_backlog() -> None:
    sums = {"batches": 10, "batch_budget": 14}
    assert decision_on(backlog=2_000, **sums).due_ticks * TICK_S <= 25 * MINUTE_S
    assert decision_on(**sums).due_ticks * TICK_S > 30 * MINUTE_S


@pytest.mark.parametrize(("passed", "starved", "hurries"), [(0, 0, True), (1, 0, False), (0, 2, False)])
def test_what_a_retry_turns_away_goes_at_once_but_not_at_a_neck(
    passed: int, starved: int, hurries: bool
) -> None:
    report = blank(SubtreeReport, motes=3_000, members=3_000, batches=16, batch_budget=13)
    root = root_of(FULL_SIZE, 3_000, report, Decision(Outcome.SEALED, passed, starved=starved))
    assert (decide(root, 3_000).due_ticks * TICK_S < 10 * MINUTE_S) == hurries


@pytest.mark.parametrize(("link_layer", "budget"), [(DIRECT, 42), (DEFAULT_SLEEPING, 28)])
def test_the_backlog_gets_only_the_room_that_a_round_has_while_links_fade(
    link_layer: str, budget: int
) -> None:
    sums = {"batches": 6, "batch_budget": budget, "backlog": 2_000}
    fading, calm = (decision_on(link_layer, faded=faded, **sums) for faded in (300, 0))
    assert 2 * fading.backlog_share < calm.backlog_share


def test_a_mote_that_gave_up_one_round_stays_longer_in_the_next(host: MoteHost) -> None:
    election = host.mote.rounds.election
    stays = []
    for nonce in 1, 2:
        election._enter(TreeBeacon(0, nonce, 0, 2)).lead()
        election.round.participant.joined_s -= 20 * MINUTE_S
        stays.append(election._is_busy)
    assert stays == [False, True]


@pytest.mark.parametrize(("members", "starts"), [(MOTES // 2, False), (MOTES // 2 + 1, True)])
def test_a_lost_branch_with_most_of_the_roster_starts_the_next_round(
    host: MoteHost, members: int, starts: bool
) -> None:
    lost = host.mote.rounds.election._enter(TreeBeacon(0, 1, 0, 2))
    lost.report = blank(SubtreeReport, motes=members, members=members)
    lost._decide(Decision(Outcome.PARENT_LOST))
    host.wait(5 * MINUTE_S)
    assert bool(host.said(TreeBeacon)) == starts


def hear_frames(neighbours: NeighbourTable, motes: range, sequences: range) -> None:
    for sequence in sequences:
        for mote in motes:
            neighbours.note_frame(mote, sequence)


@pytest.mark.parametrize(("improved", "tells"), [(1, False), (6, True)])
def test_a_mote_tells_at_once_when_all_its_links_improve(host: MoteHost, improved: int, tells: bool) -> None:
    host.wait(15 * MINUTE_S)
    neighbours = host.mote.radio.neighbours
    hear_frames(neighbours, range(1, 7), range(1, 100, 3))
    neighbours.links_to_tell()
    hear_frames(neighbours, range(1, 1 + improved), range(100, 115))
    host.sent.clear()
    host.wait(3 * MINUTE_S)
    assert any(hello.links for hello in host.said(Hello)) == tells
