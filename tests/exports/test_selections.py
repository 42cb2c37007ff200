"""Exports of some times or boreholes, as Parquet, and into an earlier export."""

import json
import random
from collections import Counter
from datetime import UTC, datetime

import numpy as np
import pandas as pd
import pytest

from frostline.analysis import load
from frostline.csv_files import rows_of
from frostline.drone.archive import Readings, open_for_flight, queries
from frostline.drone.clock_errors import Correction, Doubt
from frostline.drone.merging.merge import merge_archives
from frostline.errors import UserError
from frostline.exports import bulk, cells, drafts, profiles
from frostline.exports.boreholes import measurements_of
from frostline.exports.metadata import SurveyMetadata
from frostline.formats.reading import IN_DOUBT
from tests.support.commands import frostline, told_in_json
from tests.support.drone.archives import PROBE, SURVEY, add_flight, close_early, reading, season
from tests.support.exports.selections import at, export, files_in


@pytest.fixture
def path(tmp_path, monkeypatch):
    close_early(monkeypatch)
    monkeypatch.setattr(queries, "_READINGS_AT_ONCE", 50)
    return season(tmp_path / "drone" / "archive.sqlite")


@pytest.mark.parametrize("times", [("10", "30"), ("2026-01-01T10:00", "2026-01-02T08:00+02:00")])
def test_a_selection_has_just_those_rows_of_the_whole_export(path, times):
    whole = export(path, "whole")
    part = export(path, "part", "--from", times[0], "--until", times[1], "--borehole", 4, "--borehole", 1)
    for name, count in ("readings.csv", 40), ("health.csv", 4):
        rows = [row for row in rows_of(whole / name) if row["mote"] in "14" and 10 <= float(row["at"]) < 30]
        assert rows_of(part / name) == rows and len(rows) == count
    assert rows_of(part / "hours.csv") == rows_of(whole / "hours.csv")[10:30]
    assert sorted(files_in(part / "boreholes")) == ["mote-1.csv", "mote-4.csv"]
    lines = (whole / "boreholes/mote-4.csv").read_text().splitlines()
    assert (part / "boreholes/mote-4.csv").read_text().splitlines() == lines[:3] + lines[13:33]
    assert lines[13] == "2026-01-01T10:10:00Z,1.25,-4.0,"


@pytest.mark.parametrize(
    ("since", "until", "hours"),
    [(2025, 2026, 0), (2026, 2027, 48), ("2025-12", "2026-02", 48), ("40h", "2026h", 8)],
)
def test_a_time_may_be_a_year_a_month_or_a_survey_hour(path, since, until, hours):
    assert len(rows_of(export(path, "part", "--from", since, "--until", until) / "readings.csv")) == 6 * hours


def test_a_profile_is_chosen_by_when_it_was_measured(path):
    add_flight(path, 60, [reading(0, 48, payload=PROBE.pack([7, 7, 7], at(10.5)))])
    part = export(path, "part", "--from", 10, "--until", 11)
    assert (part / "boreholes/mote-0.csv").read_text().endswith("10:30:00Z,7.0,7.0,7.0\n")


@pytest.mark.parametrize(
    ("options", "said"),
    [
        (("--borehole", "TH-9"), "none is called 'TH-9'"),
        (("--borehole", 6), "none is called '6'"),
        (("--from", "1 May"), "--from is '1 May'"),
        (("--from", 5, "--until", 5), "not before"),
    ],
)
def test_a_selection_that_means_nothing_is_refused(path, options, said):
    with pytest.raises(UserError, match=said):
        export(path, "part", *options)


def test_a_time_without_readings_gives_empty_tables(path):
    out = export(path, "part", "--from", "2030-01-01", "--parquet")
    assert not rows_of(out / "readings.csv") and pd.read_parquet(out / "readings.parquet").empty


@pytest.mark.filterwarnings("ignore::frostline.analysis.SurveyWarning")
def test_parquet_has_what_load_gives(path):
    add_flight(path, 60, [reading(0, 48, "pending", payload=PROBE.pack([-99.99, 1, 2], at(48)))])
    out, data = export(path, "out", "--parquet"), load(path)
    readings = pd.read_parquet(out / "readings.parquet")
    for key in "reading", "mote", "payload", "state":
        assert list(readings[key]) == list(data.readings[key])
    assert list(readings["time"]) == list(data.readings.index)
    table = pd.read_parquet(out / "temperatures.parquet").sort_values(["time", "mote", "depth_m"])
    assert np.array_equal(table["temperature_c"], data.temperatures["temperature_c"], equal_nan=True)
    assert list(table["flag"].fillna("")) == list(data.temperatures["flag"]) and table["flag"].count() == 1
    assert list(pd.read_parquet(out / "hours.parquet")["verdict"]) == list(data.hours["verdict"])
    assert len(pd.read_parquet(out / "health.parquet")) == 30
    assert not list(export(path, "out").glob("*.parquet"))


def test_a_teams_own_parquet_is_neither_replaced_nor_removed(path, tmp_path):
    own = export(path, "out") / "readings.parquet"
    pd.DataFrame({"mine": [1]}).to_parquet(own)
    export(path, "out")
    with pytest.raises(UserError, match="in the way"):
        export(path, "out", "--parquet")
    assert list(pd.read_parquet(own)) == ["mine"]


@pytest.mark.slow
def test_an_export_into_an_earlier_one_writes_only_the_files_that_change(path):
    def written(*options):
        def stamps():
            return files_in(out, lambda file: (file.stat().st_ino, file.stat().st_mtime_ns))

        before = stamps()
        export(path, "out", "--parquet", *options)
        assert files_in(out) == files_in(export(path, f"fresh-{random.random()}", "--parquet", *options))
        return {name for name, stamp in stamps().items() if stamp != before.get(name)}

    out = export(path, "out", "--parquet")
    assert not written()
    add_flight(path, 60, [reading(2, 48)])
    assert {name for name in written() if "mote-" in name} == {"boreholes/mote-2.csv"}
    (edited := out / "boreholes/mote-3.csv").write_text(edited.read_text().replace("-3.0", "3"))
    assert written() == {"boreholes/mote-3.csv"}
    with open_for_flight(path) as archive:
        rosters = archive.rosters()
        rosters.clocks.note_correction(5, Correction(512, 3, 120, 100_000))
        archive.keep_rosters(rosters)
    assert "readings.csv" in written()
    assert "health.csv" in written("--start", "2026-01-02")


@pytest.mark.slow
def test_an_export_after_a_flight_works_out_only_the_last_days_rows(path, monkeypatch):
    for hour in range(60, 241, 12):
        add_flight(path, hour)
    out, written, text_of = export(path, "out"), [], bulk.text_of
    monkeypatch.setattr(bulk, "text_of", lambda lines: written.extend(lines) or text_of(lines))
    export(add_flight(path, 252), "out")
    readings, reports = 6 * (252 - 192), 6
    assert len(written) == 2 * readings + reports
    assert files_in(out) == files_in(export(path, "fresh"))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
def test_whatever_flights_bring_an_export_into_an_earlier_one_is_as_a_fresh_one(path, monkeypatch, seed):
    monkeypatch.setattr(drafts, "_OPEN_HOURS", 6)
    rng, pending = random.Random(seed), []
    events = ["late", "pending", "sealed", "old row", "other", "corrected", "doubted", "killed", "undated"]
    for hour, event in zip(range(60, 300, 12), rng.sample([*events, "again", *10 * [""]], 20), strict=True):
        mote, then = rng.randrange(6), rng.randrange(hour - 40, hour)
        brought = [reading(one, at) for one in rng.sample(range(6), 4) for at in range(hour - 12, hour)]
        if event in ("late", "pending"):
            pending.append(reading(mote, then + 0.5, "pending", salt=1 << 20))
            brought += pending
        elif event == "again":
            brought.append(reading(brought[0].mote, hour - 11.5, salt=1 << 22, payload=brought[0].payload))
        elif event == "sealed":
            brought += [one._replace(state="sealed") for one in pending]
        elif event in ("old row", "other"):
            payload = bytes(64) if event == "other" else PROBE.pack([1, 2, 3], at(then + 0.3))
            brought.append(reading(mote, hour - 1, salt=1 << 21, payload=payload))
        with open_for_flight(add_flight(path, hour, brought)) as archive:
            rosters = archive.rosters()
            if event == "corrected":
                step_s = rng.choice([-50_000, 100])
                rosters.clocks.note_correction(mote, Correction(512 + 2 * then, 8, step_s, hour * 3600))
            elif event == "doubted":
                rosters.clocks.doubts[mote] = [Doubt(then * 3600, (then + 3) * 3600)]
            archive.keep_rosters(rosters)
            with archive.saving():
                if event == "killed":
                    archive.begin_flight(SURVEY, (), (hour + 1) * 3600)
                elif event == "undated":
                    archive.undate_flight(len(archive.flights()) - 1)
        said = [told_in_json("export", path, "--out", path.parents[1] / one) for one in ("out", str(hour))]
        assert said[0] | {"unchanged": 0, "removed": []} == said[1], event
        assert files_in(path.parents[1] / "out") == files_in(path.parents[1] / str(hour)), event


@pytest.mark.slow
@pytest.mark.parametrize("has_its_note", [True, False])
def test_another_teams_archive_replaces_the_export_only_once_they_are_merged(path, has_its_note):
    (other := path.with_name("other")).write_bytes(path.read_bytes())
    out = export(add_flight(path, 72), "out")
    if not has_its_note:
        (out / ".frostline-export").unlink()
    with pytest.raises(UserError, match="lacks 72 readings"):
        export(add_flight(other, 60), "out")
    merge_archives(other, [path], SURVEY)
    assert json.loads(frostline("export", other, "--out", out, "--json").stdout)["readings"] == 6 * 72


def test_payloads_that_are_unpacked_at_once_give_what_the_rules_do():
    rng, metadata, plain = random.Random(3), SurveyMetadata(at(0), probe=PROBE), 0

    def rarely(usual, *others):
        return rng.choice(others) if rng.random() < 0.03 else usual

    for _ in range(300):
        rows = []
        for hour in range(6):
            values = [rarely(round(rng.uniform(-75, 75), 4), None, 75, -75.0001, 85) for _ in range(3)]
            payload = rarely(
                PROBE.pack(values, rarely(at(5 - hour), None, at(1), at(60), at(-2e5))), bytes(64)
            )
            one = reading(0, hour, salt=rarely(hour, IN_DOUBT), payload=payload)
            rows.append((*one._replace(between_s=(0, 9_000) if one.is_in_doubt else None), 0))
        readings, left_out = Readings(*zip(*rows, strict=True)), Counter()
        found = measurements_of(readings.rows(), metadata, PROBE, left_out)
        quick = profiles.profiles_of(readings, metadata, PROBE, its_left_out := Counter())
        plain += len(profiles.plain_profiles(readings, metadata, PROBE).readings) == len(rows)
        unusual = {row: one for row, one in enumerate(found) if one.flags or one.is_in_doubt or one.merged}
        assert its_left_out == left_out and quick.unusual == unusual
        assert list(quick.times_s) == [one.time.timestamp() for one in found]
        assert [readings.reading[place] for place in quick.readings] == [one.reading[0] for one in found]
        values_c = np.array([one.temperatures_c for one in found], float)
        assert np.array_equal(quick.values_c, values_c, equal_nan=True)
    assert 50 < plain < 250


def test_cells_that_are_made_at_once_are_as_python_writes_each():
    rng = np.random.default_rng(1)
    steps = np.append([0, -1, 1, -10_000, 750_000, -750_000, -5_000], rng.integers(-750_000, 750_000, 4_993))
    values_c, times_s = steps / 10_000, rng.uniform(-1e9, 4e9, len(steps)).round(3)
    for hours in rng.uniform(0, 3e8, len(steps)).round(3) / 3600, rng.uniform(-1, 1e6, len(steps)):
        temperatures = cells.temperatures(np.column_stack([values_c, np.nan * values_c]))
        lines = cells.lines_of(cells.with_five_decimals(hours), cells.in_iso(times_s), *temperatures)
        assert bytes(cells.text_of(lines)).decode().splitlines() == [
            f"{hour:.5f},{datetime.fromtimestamp(time_s, UTC):%Y-%m-%dT%H:%M:%SZ},{value_c},"
            for hour, time_s, value_c in zip(hours, times_s, values_c.tolist(), strict=True)
        ]
    counts = [7, 7, 7], [0, 99_999, 5], [100_000, 0, 2**32 - 1], [None, -1, 2], [0.5, 1.0, 2.25], 3 * [None]
    text = cells.text_of(cells.lines_of(*map(cells.numbers, counts)))
    assert text == b"7,0,100000,,0.5,\n7,99999,0,-1,1.0,\n7,5,4294967295,2,2.25,\n"
