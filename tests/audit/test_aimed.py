"""A few aimed seeds, and that the aimed torture draws, shrinks and traces as it says."""

import tomllib
from functools import partial
from pathlib import Path

import pytest

from frostline.audit.torture.aimed import draw as aimed
from frostline.audit.torture.aimed.assumptions import keeps_the_assumptions
from frostline.audit.torture.branches import Arcs, never_taken, tracing
from frostline.audit.torture.campaign import Method, try_seed
from frostline.audit.torture.draw import DrawnScenario
from frostline.audit.torture.play import as_written
from frostline.audit.torture.shrink import fewest_faults
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.time.clock import Clock
from frostline.sim.scenario.resolve import load_scenario
from tests.support.audit.planted_bugs import BUGS
from tests.support.stub_motes import scenario

pytestmark = pytest.mark.slow

PLAY = partial(as_written, protocol=DEFAULT_PROTOCOL)
SMALL = scenario(name="small", hours=1.3, motes=90, k=32, neighbours=9, loss=0.1, flight=[{"at": 1.29}])


@pytest.mark.long
@pytest.mark.parametrize("seed", range(2, 5))
def test_a_seed_keeps_every_promise(seed: int, tmp_path: Path) -> None:
    outcome = try_seed(Method(PLAY, aimed.draw), tmp_path, False, seed)
    assert outcome.failures == []
    assert outcome.findings["M"].verdict == outcome.findings["A"].verdict == "kept"


def test_the_seeds_have_every_ingredient(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(aimed, "hour_of_a_step", lambda table, folder, protocol, after, rng: after)
    tables = [aimed.draw(seed, tmp_path).table for seed in range(1, 41)]
    kinds = {fault["kind"] for table in tables for fault in table["fault"]}
    assert kinds >= {"destroy", "crash", "freeze", "wipe", "rollback", "corrupt", "partition", "skew"}
    assert {key for table in tables for flight in table["flight"] for key in flight} >= {"retire", "briefs"}
    assert all(table["hours"] > table["window_hours"] for table in tables)
    assert 48 in {table["window_hours"] for table in tables}


def test_only_shadowed_ground_has_uneven_links_that_fade(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(aimed, "hour_of_a_step", lambda table, folder, protocol, after, rng: after)
    for shadowed in False, True:
        tables = [aimed.draw(seed, tmp_path, shadowed=shadowed).table for seed in range(2, 10)]
        assert any(fault["kind"] == "fade" for table in tables for fault in table["fault"]) == shadowed
        assert all(("rough" in table["name"] or "harsh" in table["name"]) == shadowed for table in tables)


def test_clocks_are_laid_over_a_seed_and_change_nothing_else(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(aimed, "hour_of_a_step", lambda table, folder, protocol, after, rng: after)
    plain, overlaid = (aimed.draw(2, tmp_path, with_clocks=flag).table for flag in (False, True))
    assert all(overlaid[key][: len(plain[key])] == plain[key] for key in ("fault", "flight"))
    assert {fault["kind"] for fault in overlaid["fault"][len(plain["fault"]) :]} >= {"skew", "wipe"}


def test_seasons_that_break_an_assumption_are_known(tmp_path: Path) -> None:
    asleep = {"at": 0.4, "kind": "freeze", "until": 0.6, "motes": [0]}
    table = SMALL | {"fault": [asleep], "flight": [{"at": 0.5}]}
    assert keeps_the_assumptions(table, tmp_path)
    assert not keeps_the_assumptions(table | {"flight": [{"at": 0.5, "retire": [0]}]}, tmp_path)
    wipe = {"at": 1, "kind": "wipe", "until": 1.1}
    assert not keeps_the_assumptions(table | {"fault": [asleep, wipe]}, tmp_path)
    assert keeps_the_assumptions(table | {"fault": [asleep, wipe | {"fraction": 0.9}]}, tmp_path)


def test_a_long_run_of_like_faults_shrinks_to_the_one_that_matters() -> None:
    faults = [{"at": at, "kind": kind} for kind in ("skew", "crash", "wipe") for at in range(500)]
    needed = [faults[123], faults[1_400]]
    assert fewest_faults(faults, lambda some: all(fault in some for fault in needed)) == needed


@pytest.mark.long
def test_a_failing_seed_leaves_its_fewest_faults(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(*BUGS["call_a_wiped_mote_current"])
    wipe = {"at": 1.27, "kind": "wipe", "until": 1.28, "fraction": 0.5}
    others = [
        {"at": 1.1, "kind": "skew", "hours": 2, "motes": [1]},
        {"at": 1.2, "kind": "crash", "until": 1.21},
    ]
    drawn = DrawnScenario(SMALL | {"fault": [others[0], wipe, others[1]]}, [], 0)
    outcome = try_seed(Method(PLAY, lambda seed, folder: drawn, shrinks=True), tmp_path, False, 1)
    assert outcome.fewest_faults == 1
    assert tomllib.loads((outcome.folder / "shrunk.toml").read_text())["fault"] == [wipe]
    assert load_scenario(outcome.folder / "shrunk.toml").faults


def test_a_branch_is_listed_until_some_seed_goes_its_other_way() -> None:
    def listed_after(hardware_s: float) -> bool:
        with tracing(arcs):
            Clock(0, 0).advance(hardware_s)
        return any("step_s < GAP_S" in line for line in never_taken(arcs))

    arcs = Arcs()
    assert listed_after(1)
    assert not listed_after(1e6)
