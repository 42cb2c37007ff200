"""While rounds turn batches away on the radio that sleeps (journal/tree-round.md)."""

from dataclasses import replace
from pathlib import Path

import pytest

from frostline.formats.frames import OVERLOADED, Decision, Outcome, SubtreeReport
from frostline.formats.reading import TICK_S
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.round.root import Root
from tests.support.mote_host import blank
from tests.support.roots import decide, plan_of, root_of
from tests.support.small_mesh import FULL_SIZE, small_mesh

ASLEEP = replace(FULL_SIZE, link_layer=DEFAULT_SLEEPING)
CALM = Decision(Outcome.SEALED, passed=0xFF, due_ticks=36 * 60 // TICK_S)


def root_after(last: Decision, missing: int = 0, **sums: int) -> Root:
    report = blank(SubtreeReport, motes=3_000 - missing, members=3_000 - missing, **sums)
    return root_of(ASLEEP, 3_000, report, last._replace(absent=missing))


def decision_after(last: Decision, missing: int = 0, **sums: int) -> Decision:
    return decide(root_after(last, missing, **sums), 3_000 - missing)


@pytest.mark.parametrize("missing", [200, 250, 300])
def test_a_failure_does_not_make_every_leaf_due_several_rows(missing: int) -> None:
    assignment = root_after(CALM._replace(passed=0), missing).assignment()
    assert assignment.motes_per_row < root_after(CALM, missing).assignment().motes_per_row
    assert plan_of(assignment, ASLEEP).coding.rows_each == 1


def test_young_readings_wait_for_those_that_were_turned_away_and_the_queue_then_drains() -> None:
    assert not decision_after(CALM, batches=10, batch_budget=9).age_min_s
    decision = decision_after(CALM, batches=15, batch_budget=6)
    assert 0 < decision.age_min_s <= 25 * 60
    for _ in range(2):
        decision = decision_after(decision, batches=8, batch_budget=8)
    assert not decision.age_min_s


def test_a_burst_is_not_hidden_in_the_queue() -> None:
    assert not decision_after(CALM, batches=25, batch_budget=10).age_min_s


@pytest.mark.parametrize(("missing", "is_overloaded"), [(0, True), (300, False)])
def test_a_queue_that_outlasts_the_deadline_is_an_overload(missing: int, is_overloaded: bool) -> None:
    decision = decision_after(CALM._replace(starved=60), missing, batches=12, batch_budget=5)
    assert (decision.starved == OVERLOADED) == is_overloaded


@pytest.mark.parametrize(("batch_budget", "minutes"), [(8, 19), (3, 25)])
def test_rounds_that_lag_come_closer_unless_a_relay_is_spent(batch_budget: int, minutes: int) -> None:
    decision = decision_after(CALM._replace(starved=1), batches=10, batch_budget=batch_budget)
    assert decision.due_ticks * TICK_S == pytest.approx(60 * minutes, abs=TICK_S)


@pytest.mark.parametrize("sign", ["starved", "absent"])
def test_a_bridge_that_was_misjudged_is_measured_again(tmp_path: Path, sign: str) -> None:
    simulator = small_mesh(tmp_path, radio={"neighbours": 8, "loss": 0.1, "model": "cc2420"})
    simulator.run_until(0.5)
    mote = simulator.mesh.cores[5]
    neighbours = mote.radio.neighbours
    [other] = neighbours.best(1)
    neighbours[other].recall(0.7, 17, 0.3)
    neighbours[other].shared = 0
    assert not neighbours.is_sound(other)
    mote.rounds.election._after_votes(
        mote.rounds.election.round, mote.rounds.election.last_decision._replace(**{sign: 1})
    )
    simulator.run_until(0.53)
    assert neighbours.is_good(other)
