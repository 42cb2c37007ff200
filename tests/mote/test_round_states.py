"""The round goes through its table of transitions, and says in events what it did and why."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from frostline.formats.frames import Ack, Join, Phase, Reject, RosterRequest, SubtreeReport, TreeBeacon
from frostline.formats.survey import FRAMES_PER_HOUR
from frostline.mote import events
from frostline.mote.events import DropReason, LeaveReason, Obstacle
from frostline.mote.round.states import TRANSITIONS, RoundState
from frostline.mote.state_machine import IllegalTransition, mermaid
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import play_mesh, storing_nothing


@pytest.mark.parametrize(("table", "page"), [(TRANSITIONS, "tree-round.md")])
def test_the_diagram_in_the_docs_is_drawn_from_the_table(table: Any, page: str) -> None:
    assert mermaid(table) in (Path(__file__).parents[2] / "journal" / page).read_text()


def child_of_mote_1() -> MoteHost:
    host = MoteHost()
    host.hear(1, TreeBeacon(0, 7, 0, 8))
    while not host.said(Join):
        host.wait(1)
    host.hear(1, Ack(Phase.JOIN, 0, (host.said(Join)[-1].join_nonce,)))
    while not host.said(SubtreeReport):
        host.wait(1)
    return host


def test_a_transition_that_is_not_in_the_table_is_refused() -> None:
    current = child_of_mote_1().mote.rounds.election.round
    with pytest.raises(IllegalTransition, match="STARTED_AS_ROOT cannot occur in REPORTED"):
        current.lead()
    assert current.state is RoundState.REPORTED


@pytest.mark.parametrize(
    ("upset", "dropped", "reason"),
    [
        (partial(MoteHost.wait, seconds=900), [DropReason.SILENT], LeaveReason.PARENT_LOST),
        (partial(MoteHost.hear, sender=1, message=TreeBeacon(0, 8, 0, 8)), [], LeaveReason.OTHER_ROUND),
    ],
)
def test_a_mote_says_why_it_left_a_round(
    upset: Callable[[MoteHost], None], dropped: list[DropReason], reason: LeaveReason
) -> None:
    host = child_of_mote_1()
    upset(host)
    drops = [events.LinkDropped(1, True, why) for why in dropped]
    expected = [events.RoundJoined(7, 1), *drops, events.RoundLeft(7, "REPORTED", reason)]
    assert list(host.mote.events)[: len(expected)] == expected


def test_a_mote_says_why_it_dropped_a_link() -> None:
    host = child_of_mote_1()
    host.hear(1, Reject(0))
    assert events.LinkDropped(1, True, DropReason.REJECTED) in host.mote.events


def test_a_mote_says_once_that_its_budget_binds() -> None:
    mote = MoteHost().mote
    for _ in range(2 * FRAMES_PER_HOUR):
        mote.radio.send(RosterRequest(1))
    assert list(mote.events) == [events.BudgetExhausted(is_bulk_only=False)]


@pytest.mark.parametrize(
    ("scenario", "obstacle"),
    [
        ({}, Obstacle.NONE),
        ({"fault": [{"at": 0, "kind": "destroy", "motes": list(range(30))}]}, Obstacle.TOO_FEW_MOTES),
        ({"fault": [{"at": 0, "kind": "wipe", "until": 0.01, "fraction": 0.6}]}, Obstacle.ROSTER_IN_DOUBT),
        ({"motes": 120, "factory": storing_nothing(range(60))}, Obstacle.TOO_FEW_VOTES),
    ],
)
def test_the_root_says_why_a_round_sealed_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, scenario: dict[str, Any], obstacle: Obstacle
) -> None:
    reported: list[events.MoteEvent] = []
    monkeypatch.setattr(events.Telemetry, "report", lambda _, event: reported.append(event))
    simulator = play_mesh(tmp_path, hours=1, **scenario)
    decided = [event for event in reported if isinstance(event, events.RoundDecided) and event.batches]
    assert {event.obstacle for event in decided} == {obstacle}
    sealed = sum(event.sealed for event in reported if isinstance(event, events.RoundEnded))
    assert sealed == sum(entry.sealed_at_s is not None for entry in simulator.ledger)
    assert bool(sealed) == (obstacle == Obstacle.NONE)
