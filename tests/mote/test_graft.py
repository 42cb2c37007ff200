"""A round outlives a relay, and a graft counts nobody twice and seals no reading that was lost."""

from collections.abc import Callable
from pathlib import Path
from typing import Any
from zlib import crc32

import pytest

from frostline.formats.frames import (
    Ack,
    Decision,
    Detour,
    Graft,
    Hello,
    Outcome,
    Phase,
    Probe,
    RankReport,
    SubtreeReport,
    TreeBeacon,
    Vacancy,
    Vote,
    pack_inner,
    unpack_inner,
)
from frostline.formats.survey import DIRECT, HOUR_S
from frostline.mote.events import DropReason, Grafted, RoundDecided
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.round.commit import passed_for
from frostline.mote.round.graft import graft_nonce
from frostline.mote.round.round import Round
from frostline.mote.round.states import RoundState
from frostline.record.mote_events import read_mote_events
from tests.support.mote_host import MoteHost, blank
from tests.support.scripted_round import CHILD, PARENT, ask_to_join, assign, joined, wait_for
from tests.support.small_mesh import breaches, play_mesh, small_mesh

# In a whole mesh

MESH: dict[str, Any] = {"motes": 200, "k": 54}
BRANCH_MOTES = 30  # far more than a round of that mesh can afford to lose


def _below(current: Round) -> int:
    return sum(child.report.motes for child in current.tree.children.values() if child.report)


def _is_collecting(current: Round) -> bool:
    return current.state is RoundState.COLLECTING


def _has_passed_on_the_assignment(current: Round) -> bool:
    is_known = not any(map(current._broadcast.awaits, current.tree.children))
    return current.state is RoundState.DISSEMINATING and is_known and not current.ranges.own_batches


def _has_voted(current: Round) -> bool:
    return current.state is RoundState.VOTED


def _find_relay(out: Path, mesh: dict[str, Any], is_ripe: Callable[[Round], bool]) -> tuple[float, int, int]:
    """The first hour at which a relay of a large branch is ripe, that relay, and its round."""
    simulator = small_mesh(out, **mesh | {"hours": 2.5})  # the first tree may happen to have none
    for tenths in range(int(0.3 * HOUR_S * 10), int(2.2 * HOUR_S * 10)):
        hour = tenths / 10 / HOUR_S
        simulator.run_until(hour)
        for mote, core in simulator.mesh.cores.items():
            current = core.rounds.election.running
            is_relay = current and current.tree.parent is not None and _below(current) >= BRANCH_MOTES
            if is_relay and is_ripe(current):
                return hour, mote, current.name.nonce
    raise AssertionError("no relay was ever ripe")


@pytest.mark.parametrize(
    ("link_layer", "is_ripe"),
    [
        (DIRECT, _is_collecting),
        (DIRECT, _has_passed_on_the_assignment),
        (DIRECT, _has_voted),
        (DEFAULT_SLEEPING, _is_collecting),
        (DEFAULT_SLEEPING, _has_passed_on_the_assignment),
    ],
)
def test_a_round_outlives_a_relay(tmp_path: Path, link_layer: str, is_ripe: Callable[[Round], bool]) -> None:
    hours, flight_at = (1.2, 1.1) if link_layer == DIRECT else (1.5, 1.4)
    mesh = MESH | {"hours": hours, "radio": {"neighbours": 12, "loss": 0.1, "link_layer": link_layer}}
    hour, relay, nonce = _find_relay(tmp_path / "calm", mesh, is_ripe)
    out = tmp_path / "upset"
    later = int(hour >= 1.2)
    destroy = {"at": hour, "kind": "destroy", "motes": [relay]}
    play_mesh(out, fault=[destroy], flight=[{"at": flight_at + later}], **mesh | {"hours": hours + later})
    events = [event for _, _, event in read_mote_events(out)]
    assert any(isinstance(event, Grafted) and event.lost == relay for event in events)
    decided = next(event for event in events if isinstance(event, RoundDecided) and event.round == nonce)
    assert decided.sealed == decided.batches > 0
    assert not breaches(out)


# One mote, which is 0. Its parent is 1, and its child 2 has a branch of 20 motes with indices from 11.

LOST, ORPHAN, OTHER = CHILD, 3, 4
LOST_NONCE = 77


def _calls(host: MoteHost) -> list[Vacancy]:
    inner = (unpack_inner(detour.opened()[1]) for detour in host.said(Detour))
    return [message for message in inner if isinstance(message, Vacancy)]


def _reported_with_a_child() -> MoteHost:
    host = joined()
    wait_for(host, lambda: host.said(TreeBeacon))
    ask_to_join(host, LOST, LOST_NONCE)
    report = blank(SubtreeReport, join_nonce=LOST_NONCE, motes=20, members=20, readings_crc=crc32(b""))
    host.hear(LOST, report)
    wait_for(host, lambda: host.said(SubtreeReport))
    return host


def _calling_for_orphans(has_voted: bool = False) -> MoteHost:
    host = _reported_with_a_child()
    assign(host)
    host.hear(LOST, Ack(Phase.ASSIGNMENT))
    if has_voted:
        host.hear(LOST, Vote(LOST_NONCE, backed=20))
        _decide(host)
    wait_for(host, lambda: _calls(host))
    assert _calls(host) == [Vacancy(first_index=11, indexed=20, motes=20)]
    return host


def _decide(host: MoteHost) -> None:
    entry = 2 * host.mote.rounds.election.round.tree.join_nonce + 1
    host.hear(PARENT, Decision(Outcome.SEALED, passed=1, children=(entry,)))


def _graft(host: MoteHost, mote: int, first_index: int, motes: int, is_carried: int = 0) -> None:
    host.hear(mote, Graft(LOST, graft_nonce(mote), is_carried, first_index, motes=motes, members=motes))


def _counted(host: MoteHost) -> int:
    """With no batches, a vote counts only `non_voting`. The mote itself is none of those."""
    wait_for(host, lambda: host.said(Vote))
    return host.said(Vote)[-1].non_voting


@pytest.mark.parametrize(
    ("first_index", "motes", "counted"),
    [(20, 11, 19), (19, 11, 8), (12, 8, 8), (13, 2, 8), (21, 11, 8), (10, 1, 8)],
    ids=["beside", "overlapping", "the same", "inside", "beyond the lost branch", "the adopter's own"],
)
def test_no_index_is_counted_twice(first_index: int, motes: int, counted: int) -> None:
    host = _calling_for_orphans()
    for mote, first, size in (ORPHAN, 12, 8), (OTHER, first_index, motes):
        _graft(host, mote, first, size)
        host.hear(mote, Vote(graft_nonce(mote), non_voting=size))
    assert _counted(host) == counted


@pytest.mark.parametrize(
    ("first_index", "motes", "counted"),
    [(20, 11, 19), (19, 11, 8), (12, 8, 8), (13, 2, 8)],
    ids=["beside", "overlapping", "the same", "inside"],
)
def test_no_index_is_counted_twice_if_both_orphans_ask_before_either_votes(
    first_index: int, motes: int, counted: int
) -> None:
    """As when a mote has lost its link to the first orphan, which has already counted it."""
    host = _calling_for_orphans()
    _graft(host, ORPHAN, 12, 8)
    _graft(host, OTHER, first_index, motes)
    host.hear(ORPHAN, Vote(graft_nonce(ORPHAN), non_voting=8))
    host.hear(OTHER, Vote(graft_nonce(OTHER), non_voting=motes))
    assert _counted(host) == counted


def test_a_lost_relay_that_speaks_again_is_not_counted_beside_its_orphans() -> None:
    host = _calling_for_orphans()
    _graft(host, ORPHAN, 12, 8)
    host.hear(LOST, Vote(LOST_NONCE, non_voting=20))
    host.hear(ORPHAN, Vote(graft_nonce(ORPHAN), non_voting=8))
    assert _counted(host) == 8


@pytest.mark.parametrize(("has_lost_an_orphan", "counted"), [(False, 20), (True, 8)])
def test_where_helpers_sleep_a_lost_relay_is_taken_back_until_there_is_a_graft(
    has_lost_an_orphan: bool, counted: int
) -> None:
    host = _calling_for_orphans()
    host.mote.radio.overhears = False
    if has_lost_an_orphan:
        _graft(host, ORPHAN, 12, 8)
    host.hear(LOST, Vote(LOST_NONCE, non_voting=20))
    _graft(host, ORPHAN, 12, 8)
    host.hear(ORPHAN, Vote(graft_nonce(ORPHAN), non_voting=8))
    assert _counted(host) == counted


def test_an_orphan_whose_lost_parent_had_voted_is_not_counted_again() -> None:
    """A second child keeps the mote from voting meanwhile."""
    host = joined()
    wait_for(host, lambda: host.said(TreeBeacon))
    for child, nonce, motes in (LOST, LOST_NONCE, 20), (OTHER, 78, 1):
        ask_to_join(host, child, nonce)
        host.hear(child, blank(SubtreeReport, join_nonce=nonce, motes=motes, members=motes))
    wait_for(host, lambda: host.said(SubtreeReport))
    assign(host)
    host.hear(LOST, Vote(LOST_NONCE, non_voting=20))
    host.hear(ORPHAN, Detour.along(1, LOST, 1, (ORPHAN,), pack_inner(Probe((LOST,)))))
    wait_for(host, lambda: host.hear(OTHER, RankReport(1, 0, ())) or _calls(host))
    _graft(host, ORPHAN, 12, 19)
    assert host.mote.rounds.election.round.tree.is_living_child(ORPHAN)
    host.hear(ORPHAN, Vote(graft_nonce(ORPHAN), non_voting=19))
    host.hear(OTHER, Vote(78))
    assert _counted(host) == 20


@pytest.mark.parametrize("is_carried", [0, 1])
def test_an_orphan_s_readings_pass_only_if_the_lost_relay_forwarded_them(is_carried: int) -> None:
    host = _calling_for_orphans(has_voted=True)
    _graft(host, ORPHAN, 12, 8, is_carried)
    assert passed_for(graft_nonce(ORPHAN), host.said(Decision)[-1]) == bool(is_carried)


def test_a_relay_that_is_lost_between_its_report_and_its_assignment_is_not_replaced() -> None:
    host = _reported_with_a_child()
    assign(host)
    assert _counted(host) == 0
    assert not _calls(host)


def test_a_child_whose_readings_were_collected_is_not_adopted_again_as_an_orphan() -> None:
    """After a reboot it has other readings, and could be told that those passed when the first ones did."""
    host = joined()
    wait_for(host, lambda: host.said(TreeBeacon))
    for child, nonce in (LOST, LOST_NONCE), (OTHER, 78):
        ask_to_join(host, child, nonce)
    host.hear(LOST, blank(SubtreeReport, join_nonce=LOST_NONCE, motes=20, members=20))
    tree, adopter = host.mote.rounds.election.round.tree, host.mote.rounds.election.round._adopter
    tree.drop(LOST, DropReason.SILENT)
    wait_for(host, lambda: host.hear(OTHER, RankReport(0, 0, ())) or not adopter.is_calling)
    tree.drop(OTHER, DropReason.SILENT)
    for mote in LOST, ORPHAN:
        host.hear(mote, Graft(OTHER, join_nonce=100 * mote))
    assert [mote for mote, _ in tree.living_children()] == [ORPHAN]


# The same mote as an orphan, whom mote 4 calls.


def _hear_call(host: MoteHost, lost: int, vacancy: Vacancy) -> list[Graft]:
    for _ in range(20):
        host.hear(OTHER, Hello(0, 0, (0, 90)))
    host.hear(OTHER, Detour.along(len(host.sent) % 128, lost, 4, (OTHER,), pack_inner(vacancy)))
    host.wait(5)
    return host.said(Graft)


@pytest.mark.parametrize("forwards_all", [0, 1])
def test_an_orphan_keeps_its_indices_and_votes_under_a_nonce_that_is_its_alone(forwards_all: int) -> None:
    host = joined()
    wait_for(host, lambda: host.said(SubtreeReport))
    assign(host, forwards_all=forwards_all)
    assert not _hear_call(host, PARENT, Vacancy(11, 20, 20))
    graft = _hear_call(host, PARENT, Vacancy(9, 20, 20))[-1]
    assert (graft.first_index, graft.is_carried) == (10, forwards_all)
    host.hear(OTHER, Probe((0,)))
    assert host.said(Vote)[-1].join_nonce == graft.join_nonce == graft_nonce(0)


def test_an_orphan_without_indices_asks_only_if_its_parent_is_silent_and_under_a_fresh_nonce() -> None:
    host = joined()
    wait_for(host, lambda: host.said(SubtreeReport))
    first = host.said(SubtreeReport)[-1]
    host.hear(PARENT, Ack(Phase.REPORT, 0, (first.join_nonce,)))
    assert not _hear_call(host, PARENT, Vacancy())
    host.wait(70)
    graft = _hear_call(host, PARENT, Vacancy())[-1]
    host.hear(OTHER, Probe((0,)))
    assert graft.join_nonce != first.join_nonce
    assert host.said(SubtreeReport)[-1] == first._replace(join_nonce=graft.join_nonce)
