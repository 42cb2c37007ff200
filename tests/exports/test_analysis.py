"""`frostline.analysis`, held against what the sensors gave."""

import math
import sys
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from importlib import import_module
from pathlib import Path
from zoneinfo import ZoneInfo

import numpy as np
import pandas as pd
import pytest

from frostline import analysis
from frostline.analysis import SurveyWarning, load
from frostline.drone.archive import HealthRow, MissingBatch, open_archive
from frostline.drone.coverage import Cover
from frostline.errors import UserError
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.health import Battery
from frostline.formats.origin import Origin
from frostline.formats.survey import HOUR_S, Survey
from frostline.geo.geography import Geography
from tests.support.watch.watching import PROBE, record_flight, report

START = datetime(2026, 8, 1, 6, tzinfo=UTC)
BARE = Survey("basin", 3, 10, "guided", bytes(32))
SURVEY = replace(BARE, start_unix_s=int(START.timestamp()), depths_m=PROBE.depths_m)
ORIGIN = Origin.at(10.75, 46.8)
PLACES_M = [(0.0, 0.0), (300.0, 400.0), (50.0, 0.0)]


def after(hours: float) -> datetime:
    return START + timedelta(hours=hours)


READINGS = [
    (0.5, 0, PROBE.pack([4, 1, -2], after(0.25))),
    (2.5, 0, PROBE.pack([6, None, -2.5], after(2.25))),
    (2.75, 0, PROBE.pack([8, 3, -1.5], after(2.5))),
    (1.5, 1, PROBE.pack([-1, -2, -3])),  # its sensor has no clock
]


def heard_at(hour: int) -> dict:
    """The reports of the two motes that have readings. Both have been up since hour 0."""
    return {mote: report(mote, Battery(), up_s=hour * HOUR_S) for mote in (0, 1)}


def flown(folder: Path, survey: Survey = SURVEY, since: float = 0, readings: list = READINGS) -> Path:
    geography = Geography(ORIGIN, ("HEF-1",))
    path = folder / "drone" / "archive.sqlite"
    record_flight(
        path, survey, 3, heard_at(3), since=since, readings=readings, places_m=PLACES_M, geography=geography
    )
    return folder


@pytest.mark.filterwarnings("error::UserWarning")
def test_values_come_with_their_dates_verdicts_and_places(tmp_path: Path) -> None:
    with pytest.warns(SurveyWarning, match="SILENT: motes 2 gave the last flight no report"):
        data = load(flown(tmp_path))
    borehole = data.borehole("HEF-1")
    assert list(borehole.index) == [after(0.25), after(2.25), after(2.5)]
    assert list(borehole.columns) == [0, 0.5, 2]
    np.testing.assert_array_equal(borehole, [[4, 1, -2], [6, math.nan, -2.5], [8, 3, -1.5]])
    assert data.borehole(2).empty

    table = data.temperatures
    assert len(table) == 12 and table.index.is_monotonic_increasing
    longitude, latitude = ORIGIN.locate(300, 400)
    assert table[table.depth_m == 0.5].loc[after(1.5)].to_dict() == {
        "mote": 1, "name": "mote-1", "depth_m": 0.5, "temperature_c": -2, "state": "sealed", "hour": 1,
        "verdict": "complete", "longitude": longitude, "latitude": latitude, "x": 300, "y": 400,
        "time_in_doubt": False, "earliest": pd.NaT, "latest": pd.NaT, "flag": "",
    }  # fmt: skip
    assert list(data.readings.payload.items()) == [(after(at), raw) for at, _, raw in sorted(READINGS)]
    assert list(data.hours.time) == list(map(after, range(4))) and list(data.hours.readings) == [1, 1, 2, 0]
    assert list(data.motes.state) == ["current", "current", "silent"] and data.motes.heard[0] == after(3)


def test_a_gap_is_said_aloud_and_marks_its_values(tmp_path: Path) -> None:
    early = (9.5, 0, PROBE.pack([0, 0, 0]))  # by a clock that is ahead of the last flight
    with pytest.warns(SurveyWarning, match=r"GAP: 2026-08-01 06:00 to 2026-08-01 08:00 UTC \(hours 0 to 1\)"):
        data = load(flown(tmp_path, since=2, readings=[*READINGS, early]))
    assert list(data.readings.verdict) == ["unconfirmed"] * 2 + ["complete"] * 2 + ["unconfirmed"]
    dataset = data.to_xarray()
    assert list(dataset.complete.sel(mote=0)) == [False, False, True, True, False]
    assert list(dataset.verdict) == ["unconfirmed"] * 2 + ["complete"] * 2 and "hours 0 to 1" in dataset.gaps


def test_a_dataset_has_every_value_or_the_means_on_a_grid_and_can_be_saved(tmp_path: Path) -> None:
    import xarray

    data = load(flown(tmp_path))
    data.to_xarray().to_netcdf(tmp_path / "survey.nc")
    exact = xarray.load_dataset(tmp_path / "survey.nc")
    np.testing.assert_array_equal(
        exact.temperature_c.sel(depth_m=0), [[4, math.nan, 6, 8], [math.nan, -1] + [math.nan] * 2]
    )
    assert exact.time[1] == np.datetime64("2026-08-01T07:30") and list(exact["name"]) == ["HEF-1", "mote-1"]
    assert (exact.longitude[1], exact.latitude[1]) == ORIGIN.locate(300, 400)

    hourly = load(tmp_path, motes=["HEF-1"]).to_xarray(every="1h")
    np.testing.assert_array_equal(hourly.temperature_c, [[[4, 1, -2], [math.nan] * 3, [7, 3, -2]]])
    assert hourly.time[1] == np.datetime64("2026-08-01T07:00")


def test_a_period_is_complete_only_if_all_its_hours_are(tmp_path: Path) -> None:
    """Hours 0 and 1 are a gap, and the flight is in hour 3. Periods are counted from midnight."""
    readings = [(at, 0, PROBE.pack([at] * 3)) for at in (2.5, 3.0)]
    with pytest.warns(SurveyWarning, match="GAP"):
        data = load(flown(tmp_path, since=2, readings=readings))
    assert data.to_xarray("1h").complete.values.tolist() == [[True, False]]  # the second has only begun
    assert data.to_xarray("2h").complete.values.tolist() == [[False]]
    assert data.to_xarray("1D").complete.values.tolist() == [[False]]
    # The first lacks two hours, and no flight has fetched the end of the second.
    assert data.to_xarray("3h").complete.values.tolist() == [[False, False]]
    record_flight(tmp_path / "drone/archive.sqlite", SURVEY, 4, heard_at(4), since=2)
    with pytest.warns(SurveyWarning, match="GAP"):
        data = load(tmp_path)
    assert data.to_xarray("1h").complete.values.tolist() == [[True, True]]
    assert data.to_xarray("2h").complete.values.tolist() == [[True]]


@pytest.mark.filterwarnings("ignore:GAP")
@pytest.mark.parametrize("survey", [SURVEY, replace(SURVEY, start_unix_s=None)])
@pytest.mark.parametrize("since", [0, 2])
def test_a_gap_may_hide_rows_of_a_loggers_old_file(tmp_path: Path, survey: Survey, since: int) -> None:
    data = load(flown(tmp_path, survey, since, [(2.5, 0, PROBE.pack([10] * 3, after(-100)))]))
    assert data.to_xarray("1D").complete.values.tolist() == [[since == 0]]


@pytest.mark.filterwarnings("ignore:only in `readings`", "ignore:CONFLICT")
@pytest.mark.parametrize(("at", "own_time"), [(0, None), (0.6, after(0.25))], ids=["undated", "clashing"])
def test_no_period_is_complete_that_may_lack_a_profile_that_was_left_out(tmp_path, at, own_time) -> None:
    data = load(flown(tmp_path, readings=[*READINGS, (at, 0, PROBE.pack([9, 9, 9], own_time))]))
    assert data.to_xarray("1h").complete.values.tolist() == [[False] * 3, [False, True, False]]


@pytest.mark.filterwarnings("ignore:ERROR CODE")
@pytest.mark.parametrize("lacking", [[2, None, 2], [2, -127, 2], [85] * 3, [None] * 3])
def test_nor_is_a_period_whose_mean_lacks_a_value(tmp_path: Path, lacking: list) -> None:
    rows = {0.5: [1] * 3, 1.25: [1] * 3, 1.5: lacking}
    data = load(flown(tmp_path, readings=[(at, 0, PROBE.pack(row)) for at, row in rows.items()]))
    hourly = data.to_xarray("1h").sel(mote=0, depth_m=0.5)
    assert list(hourly.temperature_c) == list(hourly.samples) == [1, 1]
    assert list(hourly.complete) == [True, False]


def test_a_mote_without_a_name_is_not_given_that_of_another(tmp_path: Path) -> None:
    geography = Geography(None, ("mote-1",))
    record_flight(tmp_path / "archive.sqlite", SURVEY, 3, {}, readings=READINGS, geography=geography)
    assert load(tmp_path).motes["name"].is_unique


def test_repeats_count_once_and_what_no_series_can_hold_is_named(tmp_path: Path) -> None:
    others = [(0.6, 0, READINGS[0][2]), (0.7, 0, PROBE.pack([9, 9, 9], after(0.25))), (1, 2, bytes(64))]
    data = load(flown(tmp_path, readings=READINGS + others))
    with pytest.warns(SurveyWarning) as said:
        assert list(data.borehole(0)[0]) == [4, 6, 8]
    *left_out, conflict = (str(one.message) for one in said)
    assert [words.split()[3:5] for words in left_out] == [["1", "payloads"], ["1", "profiles"]]
    assert conflict.startswith("CONFLICT: mote 0 at 2026-08-01T06:15")
    assert len(data.readings) == 7


def test_what_a_survey_does_not_declare_is_asked_for_and_never_invented(tmp_path: Path) -> None:
    bare = load(flown(tmp_path, BARE))
    assert bare.readings.index.isna().all() and bare.hours.time.isna().all()
    with pytest.raises(UserError, match="depths="):
        bare.borehole(0)
    with pytest.raises(UserError, match="`start`"):
        load(tmp_path, depths=[0, 0.5, 2]).borehole(1)
    told = load(tmp_path, depths=np.array([0, 0.5, 2]), start="2026-08-01T08:00+02:00")
    assert list(told.borehole(1).index) == [after(1.5)]


def test_an_archive_with_no_reading_gives_empty_tables(tmp_path: Path) -> None:
    data = load(flown(tmp_path, readings=[]))
    assert data.temperatures.empty and data.readings.empty
    assert data.to_xarray().temperature_c.shape == data.to_xarray("1D").temperature_c.shape == (0, 0, 3)


def test_misuse_says_how_to_mend_it(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    data = load(flown(tmp_path), motes=[0])
    for mote, mend in (1, "add it to `motes`"), (3, "no mote 3"), ("HEF-2", "no mote 'HEF-2'"):
        with pytest.raises(UserError, match=mend):
            data.borehole(mote)
    monkeypatch.setattr(analysis, "CELLS_MAX", 8)
    with pytest.raises(UserError, match="longer `every`"):
        data.to_xarray()
    monkeypatch.setitem(sys.modules, "pandas", None)
    monkeypatch.delitem(sys.modules, analysis.__name__)
    with pytest.raises(UserError, match=r"-m pip install 'frostline\[analysis\]'$"):
        import_module(analysis.__name__)


@pytest.mark.filterwarnings("ignore:GAP")
def test_a_later_gap_may_hide_the_only_profiles_that_came_late(tmp_path: Path) -> None:
    """The one profile that came home came at once. Hour 2 lacks a batch, which may hold a logger's file."""
    path = tmp_path / "archive.sqlite"
    record_flight(path, SURVEY, 1, heard_at(1), readings=[(0.5, 0, PROBE.pack([4] * 3, after(0.5)))])
    assert load(path).to_xarray("1h").complete.values.tolist() == [[True]]
    with open_archive(path, create=True) as archive, archive.saving():
        archive.begin_flight(SURVEY, [], 4 * HOUR_S)
        vitals = heard_at(4)[0][2]
        archive.note_health(HealthRow(0, 1, 4 * HOUR_S, Battery(), vitals), [])
        name = BatchName.unpack(bytes(NAME_BYTES))
        archive.end_flight(Cover(4 * HOUR_S, 0), [MissingBatch(name, 2, 2, True, 1)], 0, True)
    data = load(path)
    assert list(data.hours.verdict[:3]) == ["complete", "complete", "undecodable"]
    assert data.to_xarray("1h").complete.values.tolist() == [[False]]


def test_a_start_in_a_zone_with_summer_time_shifts_no_profile(tmp_path: Path) -> None:
    start = datetime(2026, 10, 25, 2, 30, tzinfo=ZoneInfo("Europe/Vienna"))  # the clocks go back at 3
    data = load(flown(tmp_path), start=start)
    assert list(data.borehole(1).index) == [datetime(2026, 10, 25, 2, tzinfo=UTC)]


@pytest.mark.parametrize("every", ["1W", "1MS", "soon"])
def test_a_period_of_no_fixed_length_is_refused(tmp_path: Path, every: str) -> None:
    with pytest.raises(UserError, match="no fixed length of time"):
        load(flown(tmp_path)).to_xarray(every)


def test_one_name_is_not_read_letter_by_letter(tmp_path: Path) -> None:
    path = flown(tmp_path)
    assert load(path, motes="HEF-1").readings.equals(load(path, motes=[0]).readings)
    assert load(path, motes=0).readings.equals(load(path, motes=[0]).readings)
    with pytest.raises(UserError, match="no mote '010'"):
        load(path, motes="010")
