"""The round says in events what it did and why."""

from pathlib import Path
from typing import Any

import pytest

from frostline.formats.frames import RosterRequest
from frostline.formats.limits import HOUR_S
from frostline.formats.survey import FRAMES_PER_HOUR
from frostline.mote import events
from frostline.mote.events import DropReason, LeaveReason, Obstacle
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import PARENT, joined, report_of, tell, wave
from tests.support.small_mesh import play_mesh, storing_nothing


def test_a_mote_says_once_that_its_budget_binds() -> None:
    mote = MoteHost().mote
    for _ in range(2 * FRAMES_PER_HOUR):
        mote.radio.send(RosterRequest(1))
    assert list(mote.events) == [events.BudgetExhausted(is_bulk_only=False)]


@pytest.mark.slow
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


@pytest.mark.parametrize(
    ("upset", "dropped", "reason"),
    [
        (lambda host: host.wait(HOUR_S / 2), [DropReason.SILENT], LeaveReason.PARENT_LOST),
        (lambda host: report_of(host) and tell(host, 2, wave(8, turn=7)), [], LeaveReason.OTHER_ROUND),
    ],
    ids=["its parent is silent", "a rival wins"],
)
def test_a_mote_says_why_it_left_a_round(upset, dropped: list[DropReason], reason: LeaveReason) -> None:
    upset(host := joined())
    drops = [events.LinkDropped(PARENT, True, why) for why in dropped]
    about_it = [event for event in host.mote.events if event in drops or getattr(event, "round", 0) == 7]
    assert about_it == [events.RoundJoined(7, PARENT), *drops, events.RoundLeft(7, "GATHERING", reason)]
