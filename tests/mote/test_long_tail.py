"""A quiet round does not wait out the tolls of worn motes, and a mote that this leaves out joins the next."""

from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import pytest

from frostline.formats.marks import CHUNK_PLACES
from frostline.mote.link_layers.csl.channels import AWAKE
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.flood import Flood
from frostline.mote.pages.meetings import add_meetings
from frostline.mote.pages.owner import Owner
from tests.support.small_mesh import breaches, small_mesh

TOLL_S = 80  # which a quiet flood halves


def play_with_tolls(out: Path, motes: int, hours: int, is_worn: Any) -> list[tuple[int, set[int]]]:
    """For each quiet round, the seconds until its page closed, and the motes that the leader had heard."""
    radio = {"neighbours": 8, "loss": 0.1, "model": "board"}
    simulator, closes, close = small_mesh(out, motes=motes, hours=hours, radio=radio), [], Branch.close

    def note_close(branch: Branch, *arguments: Any) -> None:
        if branch.flood.is_quiet:
            heard = {
                one
                for one in range(motes)
                if branch.marks.known[one // CHUNK_PLACES] >> one % CHUNK_PLACES & 1
            }
            closes.append((branch._mote.now_s() - branch.joined_s, heard))
        close(branch, *arguments)

    def toll_ms(flood: Flood, wave: Any) -> int:
        return (
            1_000
            * TOLL_S
            * bool(flood.is_quiet and wave.depth and is_worn(simulator, flood._mote.config.mote))
        )

    with patch.object(Branch, "close", note_close), patch.object(Flood, "_wear_toll_ms", toll_ms):
        simulator.run()
    assert len(closes) >= 3
    assert not breaches(out)
    return closes


@pytest.mark.long
def test_a_page_closes_while_worn_motes_still_pay_their_tolls(tmp_path: Path) -> None:
    closes = play_with_tolls(tmp_path / "run", 64, 3, lambda _, mote: mote % 16 < 2)
    assert all(len(heard) == 64 for _, heard in closes)
    assert min(seconds for seconds, _ in closes) < TOLL_S // 2


@pytest.mark.long
def test_a_mote_whose_neighbours_are_all_worn_never_misses_two_pages_in_a_row(tmp_path: Path) -> None:
    """Among 120 motes the leader may close a page without one."""

    def is_its_neighbour(simulator: Any, mote: int) -> bool:
        return mote in dict(simulator.scenario.basin.links[0])

    closes = play_with_tolls(tmp_path / "run", 120, 4, is_its_neighbour)
    assert any(0 not in heard for _, heard in closes)
    assert all(0 in one | other for (_, one), (_, other) in pairwise(closes))


@pytest.mark.parametrize("told", [1, 2, 5, 9, 10, 15, 50, 2_000])
@pytest.mark.parametrize("has_terms", [False, True])
@pytest.mark.parametrize("is_late", [False, True])
def test_both_ends_of_a_link_agree_though_the_branch_has_grown(
    told: int, has_terms: bool, is_late: bool
) -> None:
    def end(parent: int, children: list[Any], is_busy: bool) -> tuple[dict[int, float], dict[int, float]]:
        branch: Any = SimpleNamespace(
            parent=parent, told_motes=told, terms=has_terms or None, is_busy=is_busy
        )
        branch.children, branch.motes, branch.is_late = lambda: children, lambda: told + 500, lambda: is_late
        branch.is_over, branch.is_being_served, branch.awaits_offer = bool, lambda: has_terms, lambda: True
        branch.is_reporting = branch.has_source = bool
        awaited: dict[int, float] = {}
        partners: dict[int, float] = {}
        add_meetings(branch, 0, awaited, partners)
        return awaited, partners

    child = SimpleNamespace(id=2, motes=lambda: told, has_terms=lambda: has_terms, is_being_served=has_terms)
    child.next_look_s, child.awaits_offer = lambda _: int(not is_late), lambda: True
    (parent_listens, parent_calls), (child_listens, child_calls) = end(0, [child], True), end(1, [], False)
    assert parent_listens.get(2) == child_calls.get(1)
    assert parent_calls[2] == child_listens[1]


@pytest.mark.long
def test_the_way_to_the_next_leader_listens_for_the_outcome_though_it_has_no_readings(tmp_path: Path) -> None:
    """Otherwise it may never hear over a link that is poor on standby, and the next round starts early."""
    radio = {"neighbours": 8, "loss": 0.1, "model": "board"}
    simulator, decide, listened = small_mesh(tmp_path / "run", hours=3, k=8, radio=radio), Owner._decide, []

    def note_decision(owner: Owner, root: Branch, *arguments: Any) -> None:
        cores: Any = simulator.mesh.cores
        mote = root.terms.heirs[0] if root.terms and root.flood.is_quiet else root.parent
        while mote != root.parent:
            branch = cores[mote].rounds._branches[-1]
            listened.append(branch.parent in cores[mote].radio.layer.station.awaited)
            mote = branch.parent
        decide(owner, root, *arguments)

    with patch.object(Owner, "_decide", note_decision):
        simulator.run()
    assert len(listened) > 3 and all(listened)


@pytest.mark.long
def test_a_worn_mote_that_has_reported_still_answers_the_flood(tmp_path: Path) -> None:
    """Unanswered calls are how a round learns of bad weather."""
    levels, call = [], Flood._call_next

    def note_call(flood: Flood) -> None:
        if flood.is_quiet and flood._waiting and not flood.is_busy:
            levels.append(flood._mote.radio.layer.station.sampler.level)
        call(flood)

    with patch.object(Flood, "_call_next", note_call):
        play_with_tolls(tmp_path / "run", 64, 3, lambda _, mote: mote % 16 < 2)
    assert levels and max(levels) <= AWAKE
