"""A handful of torture seeds, and that torture itself can be trusted."""

import random
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from frostline.audit.torture.campaign import Method, torture, try_seed
from frostline.audit.torture.draw import DrawnScenario, draw
from frostline.audit.torture.play import in_simulator
from frostline.audit.torture.terrain import grey_pair
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.faults import KINDS
from frostline.sim.scenario.resolve import load_scenario, resolve_scenario
from frostline.sim.simulator import Simulator
from tests.support.small_mesh import contents
from tests.support.stub_motes import Doomed

pytestmark = pytest.mark.slow

PLAY = partial(in_simulator, protocol=DEFAULT_PROTOCOL)
WEAR = {"unreadable", "unwritable"}


@pytest.mark.long
@pytest.mark.parametrize("seed", range(1, 6))
def test_a_seed_keeps_every_promise(seed: int, tmp_path: Path) -> None:
    outcome = try_seed(Method(PLAY), tmp_path, False, seed)
    assert outcome.failures == []
    assert outcome.counts
    assert not outcome.folder.exists()


@pytest.mark.long
def test_the_scenario_left_behind_replays_the_run_with_its_ambushes(tmp_path: Path) -> None:
    drawn = draw(3, tmp_path)
    PLAY(drawn, tmp_path)
    season = load_scenario(tmp_path / "scenario.toml")
    assert len(season.flights) > len(drawn.table["flight"])
    Simulator(season, tmp_path / "again", DEFAULT_PROTOCOL).run()
    assert contents(tmp_path / "run").items() <= contents(tmp_path / "again").items()


@pytest.mark.parametrize("seed", range(20, 32))
@pytest.mark.parametrize("shadowed", [False, True])
def test_a_storm_has_every_fault_and_kills_no_more_than_is_promised(
    seed: int, shadowed: bool, tmp_path: Path
) -> None:
    drawn = draw(seed, tmp_path, shadowed=shadowed)
    season = resolve_scenario(drawn.table, tmp_path / "scenario.toml")
    assert {fault.kind for fault in season.faults} == set(KINDS) - WEAR - {"uplink"} - (
        set() if shadowed else {"fade"}
    )
    assert sum(len(fault.motes) for fault in season.faults if fault.kind == "destroy") <= 0.4 * len(
        season.basin
    )
    assert all(
        fault.get("until", fault["at"]) < drawn.healed_at for fault in drawn.table["fault"] if seed != 25
    )
    assert (season.hours > 48) == (seed == 25)


def test_settings_are_drawn_only_when_asked_for_and_are_never_refused(tmp_path: Path) -> None:
    assert not {"quorum", "holders", "window_hours"} & draw(1, tmp_path).table.keys()
    seasons = [
        resolve_scenario(draw(seed, tmp_path, draws_settings=True).table, tmp_path / "scenario.toml")
        for seed in range(1, 13)
    ]
    assert {season.quorum < season.readings_per_hour for season in seasons} == {False, True}
    assert {season.holders < 40 for season in seasons} == {False, True}
    assert {season.window_hours < 48 for season in seasons} == {False, True}


def test_a_mote_that_raises_is_a_failure_with_its_scenario_kept(tmp_path: Path) -> None:
    outcome = try_seed(Method(partial(PLAY, mote_factory=Doomed)), tmp_path, False, 1)
    assert "a bug in the mote" in outcome.failures[0]
    assert load_scenario(outcome.folder / "scenario.toml").seed == 1


def all_dead_from_the_start(drawn: DrawnScenario, folder: Path) -> None:
    table: dict[str, Any] = drawn.table | {"fault": [{"at": 0, "kind": "destroy"}]}
    PLAY(DrawnScenario(table, [], drawn.healed_at), folder)


@pytest.mark.long
def test_a_seed_that_shows_nothing_does_not_count_and_others_are_drawn(tmp_path: Path) -> None:
    outcomes = list(torture(range(1, 2), Method(all_dead_from_the_start), tmp_path, keep=False, jobs=1))
    assert [outcome.seed for outcome in outcomes] == list(range(1, 12))
    assert not any(outcome.counts for outcome in outcomes)
    assert not list(tmp_path.iterdir())


def test_grey_links_are_like_the_grenoble_trace() -> None:
    rng = random.Random(1)
    pairs = [grey_pair(rng.random(), rng) for _ in range(20_000)]
    links = [delivery for pair in pairs for delivery in pair if delivery]
    assert sum(delivery > 0.9 for delivery in links) / len(links) == pytest.approx(0.75, abs=0.03)
    assert sum(delivery < 0.1 for delivery in links) / len(links) == pytest.approx(0.085, abs=0.02)
    assert sum(0 in pair for pair in pairs) / len(pairs) == pytest.approx(0.06, abs=0.01)
    assert sum(abs(one - other) > 0.2 for one, other in pairs) / len(pairs) == pytest.approx(0.14, abs=0.02)
