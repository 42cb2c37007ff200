"""The runs behind journal/cliffs.md, journal/keeping-time.md and journal/csl.md are what those pages say."""

from pathlib import Path

import pytest
from msgspec.structs import asdict

from benchmarks import reference_run
from benchmarks.cliffs import BOARDS, draw_chart, table
from benchmarks.csl_parts import PATCHES, without_part
from benchmarks.keeping_time import TRIALS, run_of
from benchmarks.reference_run import Run, measure_all
from frostline.formats.board import Board
from frostline.sim.scenario.resolve import resolve_scenario

pytestmark = pytest.mark.slow


def on_board(name: str) -> Run:
    return Run(64, 1, 2, {"model": "board", "board": BOARDS[name]})


def test_every_effect_of_the_board_is_made_worse_in_some_run() -> None:
    usual = asdict(Board())
    boards = [asdict(resolve_scenario(on_board(name).scenario()).board or Board()) for name in BOARDS]
    assert {key for board in boards for key in usual if board[key] != usual[key]} == set(usual)


@pytest.mark.parametrize("trial", TRIALS)
def test_both_ways_of_keeping_time_meet_the_same_faults(trial: str) -> None:
    pair, mesh = (
        resolve_scenario(run_of(trial, "board", way, 60, 1).scenario()) for way in ("csl", "csl-mesh")
    )
    assert (pair.link_layer, mesh.link_layer) == ("csl", "csl-mesh")
    assert pair.faults == mesh.faults
    assert bool(pair.faults) == (trial != "fair")


@pytest.mark.long
def test_a_run_is_played_once_and_can_be_charted(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    runs, out = [on_board("the board")], tmp_path / "results.jsonl"
    [measured] = measure_all(runs, out, 1)
    assert measured.in_time == 1
    assert sum(measured.mean_mj_by_purpose.values()) == pytest.approx(measured.mean_mj, rel=0.02)
    monkeypatch.setattr(reference_run, "measure", None)
    assert measure_all(runs, out, 1) == [measured]
    results = {name: [measured] for name in BOARDS}
    assert f"| sun doubled | {measured.busiest_mj:.0f} | 100.0 |" in table(results)
    draw_chart(results, tmp_path / "chart.png")
    assert (tmp_path / "chart.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize("part", PATCHES)
def test_each_part_that_is_taken_out_still_exists(part: str) -> None:
    with without_part(part):
        pass
