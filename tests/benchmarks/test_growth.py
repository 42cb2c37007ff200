"""The scale benchmark, on a survey small enough for a test."""

from pathlib import Path

import pytest

from benchmarks.scale.chart import draw_chart, rim_frames
from benchmarks.scale.trial import Size, run_trial
from frostline.record.figures import figures_of


@pytest.mark.slow
def test_a_row_agrees_with_the_runs_own_figures_and_can_be_charted(tmp_path: Path) -> None:
    size = Size(100, 60, 2)
    row, figures = run_trial(size, tmp_path / "run"), figures_of(tmp_path / "run")
    assert row.energy_mj[:2] == pytest.approx([figures.mean_mj, figures.busiest_mj])
    assert row.frames[0] == pytest.approx(figures.frames_per_mote_hour)
    assert (row.in_time_percent, row.sealed_per_hour) == (100, figures.sealed / 2)
    draw_chart({"one": [size], "other": [size]}, {size: row}, tmp_path / "chart.png")
    assert (tmp_path / "chart.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.slow
def test_the_bound_grows_as_the_root_of_a_survey_in_proportion() -> None:
    assert rim_frames(Size(12_000, 3_200, 1)) == pytest.approx(2 * rim_frames(Size(3_000, 800, 1)))
