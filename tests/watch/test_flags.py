"""Error codes, two loggers' depths and conflicts, on the page and in `load`."""

import math
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pytest

from frostline.analysis import SurveyWarning, load
from tests.support.watch.watching import PROBE, SURVEY, Watched, record_flight

START = datetime(2026, 8, 1, tzinfo=UTC)
ROWS = [  # the sensor's hour, and its values, in the order in which the mote took them
    (1, [4, -127, -2]),
    (2, [5, 1, -2]),
    (2, [5.5, 1, -2]),
    (3, [6, 2, None]),
    (3, [None, None, -3]),
    (36 * 8_766, [30, 30, 30]),
]


@pytest.fixture
def path(tmp_path: Path) -> Path:
    survey = replace(SURVEY, start_unix_s=int(START.timestamp()), depths_m=PROBE.depths_m)
    payloads = (PROBE.pack(values, START + timedelta(hours=hour)) for hour, values in ROWS)
    readings = [(4 + number / 10, 0, payload) for number, payload in enumerate(payloads)]
    record_flight(tmp_path / "archive.sqlite", survey, 5, {}, readings=readings)
    return tmp_path / "archive.sqlite"


def test_the_page_draws_no_error_code_merges_depths_and_names_a_conflict(path: Path) -> None:
    watched = Watched(path)
    assert watched.traces("temperatures", mote=0)["heatmap"]["z"] == [[4, 5, 6], [None, 1, 2], [-2, -2, -3]]
    envelope = watched.traces("envelope", mote=0)
    assert [envelope[name]["x"] for name in ("least", "most", "latest")] == [
        [4, 1, -3],
        [6, 2, -2],
        [6, 2, -3],
    ]
    assert watched.metric("ground_temperature_celsius", by="depth_m") == {"0": 6, "0.5": 2, "2": -3}
    words = watched.words("mote", mote=0)
    for flag in "ERROR CODE: mote 0 at 2026-08-01T01", "CONFLICT: mote 0 at 2026-08-01T02", "IMPOSSIBLE TIME":
        assert flag in words


@pytest.mark.filterwarnings("ignore::frostline.analysis.SurveyWarning")
def test_load_has_them_as_flags_and_in_no_mean(path: Path) -> None:
    data = load(path)
    with pytest.warns(SurveyWarning, match="CONFLICT: mote 0 at 2026-08-01T02.*`flags`"):
        flags = data.flags
    assert list(flags.flag) == ["error_code", "conflict", "conflict", *["impossible_time"] * 4]
    np.testing.assert_array_equal(flags.value_c, [-127, 5, 5.5, math.nan, 30, 30, 30])
    assert data.borehole(0).max().max() == 6
    flagged = ["", "error_code", "", "conflict", *[""] * 5, *["impossible_time"] * 3]
    assert list(data.temperatures.flag) == flagged
    assert data.to_xarray("1D").temperature_c.values.tolist() == [[[5, 1.5, -7 / 3]]]
