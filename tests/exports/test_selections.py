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
from frostline.drone.archive.merge import merge_archives
from frostline.drone.corrections import Correction
from frostline.drone.exports import profiles
from frostline.drone.exports.boreholes import measurements_of
from frostline.drone.exports.metadata import SurveyMetadata
from frostline.errors import UserError
from frostline.formats.reading import IN_DOUBT
from tests.drone.archives import PROBE, START_S, SURVEY, add_flight, close_early, reading, season
from tests.support.commands import frostline


@pytest.fixture
def path(tmp_path, monkeypatch):
    close_early(monkeypatch)
    monkeypatch.setattr(queries, "_READINGS_AT_ONCE", 50)
    return season(tmp_path / "drone" / "archive.sqlite")


def export(path, name, *options):
    out = path.parents[1] / name
    frostline("export", path, "--out", out, *options)
    return out


def files_in(out, what=lambda file: file.read_bytes()):
    return {str(file.relative_to(out)): what(file) for file in out.rglob("[!.]*") if file.is_file()}


def at(hour):
    return datetime.fromtimestamp(START_S + hour * 3600, UTC)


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
        rosters.note_correction(5, Correction(512, 3, 120, 100_000))
        archive.keep_rosters(rosters)
    assert "readings.csv" in written()
    assert "health.csv" in written("--start", "2026-01-02")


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
            rows.append((*reading(0, hour, salt=rarely(hour, IN_DOUBT), payload=payload), 0))
        readings, left_out = Readings(*zip(*rows, strict=True)), Counter()
        found = measurements_of(readings.rows(), metadata, PROBE, left_out)
        if quick := profiles._if_plain(readings, metadata, PROBE):
            plain += 1
            assert not left_out and not any(one.flags or one.is_in_doubt or one.merged for one in found)
            assert list(quick.times_s) == [one.time.timestamp() for one in found]
            assert [readings.reading[place] for place in quick.readings] == [one.reading[0] for one in found]
            values_c = np.array([one.temperatures_c for one in found], float)
            assert np.array_equal(quick.values_c, values_c, equal_nan=True)
    assert 50 < plain < 250
