"""Failures must not raise the load, and a faded link must not end a round (docs/stability.md)."""

from collections import Counter
from pathlib import Path

import pytest

from frostline.formats.frames import STARVED_AT_A_NECK, Decision, Outcome, SubtreeReport, TreeBeacon
from frostline.formats.survey import HOUR_S, Survey
from frostline.mote.events import DeferReason
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.round.root import Root
from tests.support.mote_host import MoteHost, blank
from tests.support.roots import decide, root_of
from tests.support.small_mesh import breaches, small_mesh

FULL_SIZE = Survey("full", 3_000, 800, DEFAULT_PROTOCOL, bytes(32)).config_of(0)


def root_without(missing: int, last: Decision, **sums: int) -> Root:
    report = blank(SubtreeReport, motes=3_000 - missing, members=3_000 - missing, **sums)
    return root_of(FULL_SIZE, 3_000, report, last)


def test_a_failure_does_not_send_the_next_round_to_full_rank() -> None:
    assignment = root_without(300, Decision(Outcome.SEALED, passed=0)).assignment()
    assert assignment.can_seal
    assert assignment.motes_per_row


def test_a_sudden_need_of_full_rank_is_counted_twice_before_it_is_paid_for() -> None:
    sealed = Decision(Outcome.SEALED, passed=1, is_partial_rank=1)
    root = root_without(500, sealed)
    assert root.assignment() is None
    for last in root.abort(), sealed._replace(is_partial_rank=0):
        assignment = root_without(500, last).assignment()
        assert assignment.can_seal
        assert not assignment.motes_per_row


@pytest.mark.parametrize(("batch_budget", "starved"), [(5, STARVED_AT_A_NECK), (9, 0)])
def test_a_second_starved_round_in_a_row_says_that_calling_is_useless(
    batch_budget: int, starved: int
) -> None:
    last = Decision(Outcome.SEALED, passed=1, starved=1)
    root = root_without(0, last, batches=9, batch_budget=batch_budget)
    assert decide(root, 3_000, witnesses=3_000).starved == starved


def test_a_mote_starts_no_round_beyond_its_rate_limit() -> None:
    host = MoteHost()
    host.wait(24 * 60)
    for _ in range(9):
        host.mote.election._rate_limit.draw()
    host.wait(14 * 60)
    assert not host.said(TreeBeacon)
    assert host.mote.events[-1].reason == DeferReason.RATE_LIMIT
    host.wait(10 * 60)
    assert host.said(TreeBeacon)


def test_harsh_ground_takes_about_one_round_an_hour(tmp_path: Path) -> None:
    ground = {"basin": {"motes": 600}, "radio": {"shadowing": "harsh"}, "readings_per_hour": 160}
    simulator = small_mesh(tmp_path, **ground, hours=4)
    simulator.run()
    rounds = Counter(len(core.store.rounds) for core in simulator.mesh.cores.values())
    assert rounds.most_common(1)[0][0] <= 5
    assert all(entry.sealed_at_s for entry in simulator.ledger if entry.offer.at_s < 2.5 * HOUR_S)


def test_sealing_goes_on_while_links_fade(tmp_path: Path) -> None:
    """Every round loses several links of its tree."""
    fade = {"at": 0.3, "until": 6, "kind": "fade", "chance": 0.2, "minutes": 5}
    ground = {"basin": {"motes": 300}, "radio": {"neighbours": 14, "loss": 0.1}, "readings_per_hour": 80}
    small_mesh(tmp_path, **ground, hours=6, fault=[fade], flight=[{"at": 5.9}]).run()
    assert not breaches(tmp_path)
