"""The benchmark that replays one page."""

import pytest
from click.testing import CliRunner

from benchmarks import page_replay
from benchmarks.page_replay import Replay, cells_of, replays
from benchmarks.weathers.seasons import Site, write_season
from frostline.errors import UserError
from frostline.mote.events import Obstacle, RoundDecided
from frostline.mote.pages.stakes import number_of
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.mote_events import read_mote_events
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.simulator import Simulator

SITE = Site(50, 20, quorum=30)


def destroy_all_but_the_leader(simulator):
    simulator.runner.faults.destroy([mote for mote, core in simulator.mesh.cores.items() if not leads(core)])


def leads(core):
    return core.rounds._owner and not core.rounds._owner.is_over()


@pytest.mark.long
def test_a_draw_always_ends_alike_and_draw_0_as_the_season_does(tmp_path):
    scenario = write_season(tmp_path, "fair", SITE, "rough", 1, {"model": "board"}, hours=3)
    trials = [(1, None), (0, destroy_all_but_the_leader), (0, None), (2, None), (1, None)]
    pages, (first, bereft, own, second, first_again) = zip(*replays(scenario, 0, trials, 2), strict=True)
    [page] = set(pages)
    assert first == first_again and own != first != second != own
    assert own.decision.sealed and SITE.motes / 2 < len(own.voted_s) <= len(page.motes) <= SITE.motes
    assert page.closed_s - page.started_s <= own.voted_s[0] < own.decided_s
    assert len(bereft.voted_s) <= 1 and not (bereft.decision and bereft.decision.sealed)

    Simulator(load_scenario(scenario), tmp_path / "run", DEFAULT_PROTOCOL).run(page.closed_s / 3_600 + 0.1)
    [(hour, leader, decision)] = [
        one
        for one in read_mote_events(tmp_path / "run")
        if isinstance(one[2], RoundDecided) and one[2].round == number_of(page.name)
    ]
    assert (hour * 3_600 - page.started_s, leader, decision) == (own.decided_s, page.leader, own.decision)


def test_shares_are_of_all_the_motes_and_not_only_of_those_that_voted():
    sealed = RoundDecided(1, "SEALED", Obstacle.NONE, 2, 2, 10, 8, 7)
    failed = RoundDecided(1, "STORED_UNSEALED", Obstacle.TOO_FEW_VOTES, 2, 0, 10, 5, 7)
    voted_s = [10, 20, 30, 40, 50, 60, 70, 80, 90, 100]
    assert cells_of(Replay(sealed, 85, voted_s), 10) == ["yes", "50", "90", "100", "85", "10 of 10", "8 of 7"]
    assert cells_of(Replay(failed, 900, voted_s[:6]), 10)[:4] == ["no: too_few_votes", "50", "-", "60"]
    assert cells_of(Replay(None, None, []), 10) == ["undecided", "-", "-", "-", "-", "0 of 10", "-"]


@pytest.mark.slow
def test_the_command_prints_a_row_for_each_draw_and_variant(monkeypatch):
    monkeypatch.setattr(page_replay, "SMALL", SITE)
    words = "fair --small --grade rough --hour 0 --replays 2 --variant builtins:id"
    result = CliRunner().invoke(page_replay.page_replay, words, catch_exceptions=False)
    rows = [line.strip("| ").split(" | ") for line in result.output.splitlines()[4:]]
    assert [row[:2] for row in rows] == [[draw, arm] for draw in "01" for arm in ("unchanged", "builtins:id")]
    assert rows[0][2:] == rows[1][2:] != rows[2][2:] == rows[3][2:]  # that variant changes nothing


@pytest.mark.parametrize(
    ("words", "said"),
    [
        ("hail --hour 1", "no season"),
        ("kill-owner --hour 1", "another season"),
        ("fair --hour 14", "earlier --hour"),
        ("fair --hour 1 --variant builtins:nothing", "MODULE:FUNCTION"),
    ],
)
def test_a_bad_order_is_refused_before_anything_is_played(words, said):
    with pytest.raises(UserError, match=said):
        CliRunner().invoke(page_replay.page_replay, words, catch_exceptions=False)
