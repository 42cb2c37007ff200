"""`frostline export` on a small archive, read back by the tools that it is meant for."""

import json
import math
import random
import shutil
import subprocess
import sys
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pytest
import shapely

from frostline.cli.main import main
from frostline.csv_files import rows_of
from frostline.drone.archive import Archive, Health, HealthRow, open_archive
from frostline.drone.coverage import Cover
from frostline.drone.decode import Recovered
from frostline.exports.folder import write_exports
from frostline.exports.metadata import SurveyMetadata
from frostline.formats.health import Battery, Vitals
from frostline.formats.origin import Origin
from frostline.formats.probe import ProbeLayout
from frostline.formats.reading import TICK_S, reading_id, sign_reading, tick_of
from frostline.geo.geography import Geography
from frostline.inputs.outlines import load_outline
from tests.support.drone.synthetic import SURVEY
from tests.support.small_mesh import contents

PROBE = ProbeLayout([-0.5, 0, 0.0625, 12])
START = datetime(2024, 2, 28, 22, tzinfo=UTC)
PLACES_M = [(0.0, 0.0), (1000.0, 0.0), (0.0, 1000.0)]
DECLARED = ["--start", "2024-02-28T13:00-09:00", "--depths", "-0.5,0,0.0625,12", "--origin", "-145.5,65"]
RNG = random.Random(1)
TEMPERATURES_C = [[round(RNG.uniform(-30, 10), 3) for _ in PROBE.depths_m] for _ in range(30)]
TEMPERATURES_C[3][1] = math.nan
TIMES = [START + timedelta(hours=hour, seconds=7) for hour in range(len(TEMPERATURES_C))]


def reading(mote: int, at_s: float, payload: bytes) -> Recovered:
    return Recovered(f"{mote}-{at_s}", mote, at_s, payload, "sealed", "batch")


def add(*readings: Recovered) -> None:
    with open_archive(Path("archive"), create=True) as archive, archive.saving():
        archive.add_readings(readings)


@pytest.fixture(autouse=True)
def _archive(tmp_path, monkeypatch) -> None:
    """Mote 0's sensor tells the time, and its stamps run backwards. Mote 1's does not."""
    monkeypatch.chdir(tmp_path)
    with open_archive(Path("archive"), create=True) as archive, archive.saving():
        archive.begin_flight(replace(SURVEY, name="Å = b\nc"), PLACES_M, 5400.0)
        for number, (temperatures_c, time) in enumerate(zip(TEMPERATURES_C, TIMES, strict=True)):
            archive.add_readings([reading(0, 3000 - 20 * number, PROBE.pack(temperatures_c, time))])
        archive.add_readings([reading(1, 3620, PROBE.pack([1, 2, 3, None]))])
        archive.note_mote(0, "current", Health(5400.0, 2, 700, 4096, 9, -1.5, 1))
        archive.note_mote(1, "silent", None)
        archive.end_flight(Cover(5400.0, since_s=3600), [], 0, tried_all=False)


@pytest.fixture
def export(monkeypatch, capsys):
    def run(*options: str, status: int = 0, archive: str = "archive") -> str:
        monkeypatch.setattr(sys, "argv", ["frostline", "export", archive, "--out", "out", *options])
        with pytest.raises(SystemExit) as ended:
            main()
        printed = capsys.readouterr()
        assert ended.value.code == status, printed.err
        return printed.err if status else printed.out

    return run


def rows(name: str) -> list[dict[str, str]]:
    return list(rows_of(Path("out", name)))


def features() -> list[dict]:
    return json.loads(Path("out/motes.geojson").read_text())["features"]


def test_survey_hours_become_utc_times(export):
    export(*DECLARED)
    assert len(rows("readings.csv")) == 31
    last = ["1-3620", "1", "1.00556", PROBE.pack([1, 2, 3, None]).hex(), "sealed", "batch"]
    assert list(rows("readings.csv")[-1].values()) == [
        *last,
        "2024-02-28T23:00:20Z",
        "stamped",
        "1.00556",
        *4 * [""],
    ]
    assert [list(row.values()) for row in rows("hours.csv")] == [
        ["0", "unconfirmed", "30", "0", "2024-02-28T22:00:00Z", "", "", "0", "0", "2", "0"],
        ["1", "complete", "1", "0", "2024-02-28T23:00:00Z", "0", "1.5", "0", "0", "2", "0"],
    ]
    assert Path("out/boreholes/mote-1.csv").read_text().endswith("\n2024-02-28T23:00:20Z,1.0,2.0,3.0,\n")


def test_what_is_not_declared_is_not_invented(export):
    export()
    assert sorted(contents(Path("out"))) == [
        ".frostline-export",
        "hours.csv",
        "motes.geojson",
        "readings.csv",
    ]
    assert {row["time"] for row in rows("readings.csv")} == {""}
    assert [tuple(feature["geometry"]["coordinates"]) for feature in features()] == PLACES_M


@pytest.mark.parametrize(("suffix", "reader"), [("csv", "read_tsp"), ("nc", "read_netcdf")])
@pytest.mark.filterwarnings("error::UserWarning:tsp.readers", "ignore:Missing pyRSKtools")
def test_tsp_reads_back_what_the_sensor_gave(export, suffix, reader):
    import tsp  # slow to load, and under the GPL, so only this test uses it

    export(*DECLARED, "--netcdf")
    read = getattr(tsp, reader)(f"out/boreholes/mote-0.{suffix}")
    np.testing.assert_array_equal(np.ma.filled(read.values, math.nan), TEMPERATURES_C)
    assert tuple(read.depths) == PROBE.depths_m
    assert [time.replace(tzinfo=time.tzinfo or UTC) for time in read.times] == TIMES


def test_what_no_series_can_hold_is_counted_and_stays_in_the_readings(export):
    again, clashing = PROBE.pack(TEMPERATURES_C[0], TIMES[0]), PROBE.pack([0] * 4, TIMES[0])
    export(*DECLARED)
    series = Path("out/boreholes/mote-0.csv").read_text()
    add(reading(0, 4000, again), reading(0, 4020, clashing), reading(2, 0, bytes(64)))
    counts = json.loads(export(*DECLARED, "--json"))
    keys = ("readings", "boreholes", "profiles", "other_payloads", "clashing")
    assert [counts[key] for key in keys] == [34, 2, 31, 1, 1]
    marked = series.replace("\ntimestamp,", "\n# times_in_conflict=2024-02-28T22:00:07Z\ntimestamp,")
    assert Path("out/boreholes/mote-0.csv").read_text() == marked
    assert len(rows("readings.csv")) == 34


def test_a_flight_that_saves_meanwhile_is_in_none_of_the_files():
    def interrupted(_doing):
        add(reading(2, 0, PROBE.pack([0] * 4)))

    with open_archive(Path("archive")) as archive:
        exported = write_exports(archive, SurveyMetadata(START, None, PROBE), Path("out"), say=interrupted)
    assert (exported.profiles, len(rows("readings.csv"))) == (31, 31)


def test_motes_have_their_health_and_their_place_on_the_earth(export):
    export(*DECLARED)
    heard, silent, unvisited = (feature["properties"] for feature in features())
    told = {"state": "current", "readings": 30, "heard_time": "2024-02-28T23:30:00Z", "neighbours": 9}
    assert heard.items() >= told.items()
    assert (silent["state"], unvisited["state"], unvisited["neighbours"]) == ("silent", "unvisited", None)
    # On WGS 84 at 65°, a degree is 47,176 m of longitude and 111,493 m of latitude.
    expected = [(-145.5, 65), (-145.5 + 1000 / 47_176, 65), (-145.5, 65 + 1000 / 111_493)]
    places = [feature["geometry"]["coordinates"] for feature in features()]
    np.testing.assert_allclose(places, expected, rtol=0, atol=1e-6)
    assert Origin.at(179.999, 0).locate(1000, 0)[0] == pytest.approx(-179.992, abs=1e-3)


def test_an_outline_puts_motes_back_where_it_lies(export):
    Path("outline").write_text(shapely.to_geojson(shapely.box(10.7, 46.8, 10.8, 46.9)))
    _, _, width_m, height_m = load_outline(Path("outline")).ground.bounds
    export("--outline", "outline")
    expected = [(10.7, 46.8), (10.7 + 100 / width_m, 46.8), (10.7, 46.8 + 100 / height_m)]
    places = [feature["geometry"]["coordinates"] for feature in features()]
    np.testing.assert_allclose(places, expected, rtol=0, atol=1e-7)


def test_an_outline_that_the_motes_do_not_fit_is_refused(export):
    Path("outline").write_text(shapely.to_geojson(shapely.box(10.7, 46.8, 10.8, 46.805)))
    assert "1 of 3 motes lie outside outline; give the one" in export("--outline", "outline", status=2)
    assert not Path("out").exists()


def test_an_archive_that_knows_its_origin_needs_none_and_takes_no_other(export):
    known = Origin.at(-145.5, 65)
    with open_archive(Path("archive"), create=True) as archive, archive.saving():
        archive.keep_geography(Geography(known))
    Path("around").write_text(shapely.to_geojson(shapely.box(-146, 64, -145, 66)))
    Path("alps").write_text(shapely.to_geojson(shapely.box(10.7, 46.8, 10.8, 46.9)))
    for options in [], ["--origin", "-145.5,65"], ["--outline", "around"]:
        export(*options)
        places = [tuple(feature["geometry"]["coordinates"]) for feature in features()]
        assert places == [known.locate(*place_m) for place_m in PLACES_M]
    assert "3 of 3 motes lie outside alps; leave it out" in export("--outline", "alps", status=2)
    assert "known to be at -145.50000,65.00000" in export("--origin", "-145.5,65.001", status=2)


@pytest.mark.skipif(not shutil.which("ogrinfo"), reason="GDAL's ogrinfo is not installed")
@pytest.mark.parametrize(
    ("options", "expected"),
    [(DECLARED, ['"WGS 84"', "heard_time: DateTime"]), ([], ['ENGCRS["basin"', "POINT (1000 0)"])],
)
def test_gdal_reads_the_layer(export, options, expected):
    export(*options)
    told = subprocess.run(["ogrinfo", "-al", "out/motes.geojson"], capture_output=True, text=True, check=True)
    assert not told.stderr
    for part in ["Feature Count: 3", "neighbours: Integer", *expected]:
        assert part in told.stdout


@pytest.mark.parametrize(
    ("options", "mend"),
    [
        (["--start", "yesterday"], "make it a time"),
        (["--start", "9999-12-31T23:59"], "make it a time"),
        (["--origin", "65,-145"], "longitude then latitude"),
        (["--origin", "nan,1"], "longitude then latitude"),
        (["--origin", "1,1", "--outline", "archive"], "give one"),
        (["--outline", "nowhere"], "mend the path"),
        (["--depths", "1,0"], "each deeper"),
        (["--depths", "0,1"], "give the sensors' own"),
        (["--depths", DECLARED[3]], "give --start"),
        (["--netcdf"], "give --depths"),
        ([*DECLARED, "--netcdf"], "pip install"),
    ],
)
def test_misuse_gets_one_line_and_leaves_the_last_export_alone(export, monkeypatch, options, mend):
    monkeypatch.setitem(sys.modules, "netCDF4", None)
    monkeypatch.delitem(sys.modules, "frostline.exports.netcdf", raising=False)
    export(*DECLARED)
    before = contents(Path("out"))
    (line,) = export(*options, status=2).splitlines()
    assert mend in line
    assert contents(Path("out")) == before


def test_a_file_that_is_no_archive_is_refused(export):
    Path("junk").write_bytes(random.Random(1).randbytes(5000))
    assert "junk" in export(status=2, archive="junk")
    assert "frostline fly" in export(status=2, archive="nowhere")
    assert not Path("out").exists()


def test_names_that_differ_only_in_punctuation_get_different_site_ids(export):
    add(reading(2, 3620, PROBE.pack([1, 2, 3, 4])))
    with open_archive(Path("archive"), create=True) as archive, archive.saving():
        archive.keep_geography(Geography(None, ("T1+50", "T1-50", "T1=50")))
    export(*DECLARED)
    lines = [Path(f"out/boreholes/mote-{mote}.csv").read_text().splitlines()[1] for mote in range(3)]
    assert [line.split("-T1")[1] for line in lines] == ["%2B50", "-50", "%3D50"]


@pytest.mark.parametrize("clock_s", [-1.7e9, 1e12])
def test_profiles_from_a_clock_outside_the_survey_get_no_date_and_are_counted(export, clock_s):
    at_s = tick_of(clock_s) * TICK_S
    payloads = [*(PROBE.pack([degrees] * 4) for degrees in (-1, -1, -2)), PROBE.pack([5] * 4, START)]
    add(*(reading(2, at_s, one)._replace(reading=f"2-{n}") for n, one in enumerate(payloads)))
    assert "only in readings.csv: 3 profiles with no time of their own" in export(*DECLARED)
    series = Path("out/boreholes/mote-2.csv").read_text().split("12.0\n")[1]
    assert series == "2024-02-28T22:00:00Z,5.0,5.0,5.0,5.0\n"
    assert sum(row["mote"] == "2" for row in rows("readings.csv")) == 4


def test_a_second_export_into_a_folder_is_refused_until_the_first_has_ended(export):
    refusals = []

    def overlap(_: str) -> None:
        refusals.append(export(*DECLARED, status=2))

    with open_archive(Path("archive")) as archive:
        write_exports(archive, SurveyMetadata(START, probe=PROBE), Path("out"), say=overlap)
    assert refusals and all("another command is writing into out; wait" in one for one in refusals)
    first = sorted(contents(Path("out")))
    export(*DECLARED)
    assert sorted(contents(Path("out"))) == first
    assert list(Path("out").glob(".*")) == [Path("out/.frostline-export")]


def test_an_exports_own_points_are_taken_as_a_layout(export):
    add(reading(3, 3620, bytes(64)))  # it has no place
    export(*DECLARED)
    before = features()
    with open_archive(Path("archive"), create=True) as archive, archive.saving():
        archive.keep_geography(Geography(Origin.at(-145.5, 65)))
    export("--places", str(shutil.copy("out/motes.geojson", ".")), *DECLARED[:2])
    assert features() == before


def test_a_flight_that_moves_the_origin_as_an_export_begins_moves_no_mote(export, monkeypatch):
    def place(origin: Origin, west_m: float) -> None:
        with open_archive(Path("archive"), create=True) as archive, archive.saving():
            archive.resume_flight([(x_m + west_m, y_m) for x_m, y_m in PLACES_M])
            archive.keep_geography(Geography(origin))

    def then_fly(archive: Archive) -> Geography:
        monkeypatch.setattr(Archive, "geography", read)
        found = read(archive)
        place(Origin.at(*origin.locate(-1_500, 0)), 1_500)
        return found

    origin, read = Origin.at(10.76, 46.8), Archive.geography
    place(origin, 0)
    monkeypatch.setattr(Archive, "geography", then_fly)
    export()
    assert features()[0]["geometry"]["coordinates"] == pytest.approx([10.76, 46.8], abs=1e-6)


@pytest.mark.parametrize("salt", [0xF, 0xFF])
def test_of_two_rows_with_one_time_and_stamp_the_first_stays(export, salt):
    for later in 0, 1:
        payload = PROBE.pack([later] * 4, START)
        name = reading_id(sign_reading(bytes(32), 2, salt + later, 100, payload))
        add(reading(2, 100, payload)._replace(reading=name))
    export(*DECLARED)
    assert Path("out/boreholes/mote-2.csv").read_text().endswith("Z,0.0,0.0,0.0,0.0\n")


def test_no_file_of_an_earlier_export_stays_beside_a_newer_one(export):
    export(*DECLARED, "--netcdf")
    shutil.copy("out/boreholes/mote-0.nc", "out/boreholes/mote-0-june.nc")
    Path("out/boreholes/mote-2.csv").write_text("the team's own\n")
    assert "removed 2 of an earlier export's files" in export(*DECLARED)
    kept = ["mote-0-june.nc", "mote-2.csv"]
    assert sorted(contents(Path("out/boreholes"))) == sorted(["mote-0.csv", "mote-1.csv", *kept])
    assert json.loads(export("--json"))["removed"] == ["boreholes/mote-0.csv", "boreholes/mote-1.csv"]
    assert sorted(contents(Path("out/boreholes"))) == kept


def hear(at_s: float, is_a_new_flight: bool = True) -> None:
    with open_archive(Path("archive"), create=True) as archive, archive.saving():
        flight = archive.begin_flight(SURVEY, (), at_s) if is_a_new_flight else archive.resume_flight(())
        vitals = Vitals(*[0] * len(Vitals._fields))
        archive.note_health(HealthRow(0, flight, at_s, Battery(3_600, 100), vitals), [])


@pytest.mark.slow
@pytest.mark.parametrize("has_flown", [False, True])
def test_a_restored_archive_replaces_no_health_reports(export, has_flown):
    shutil.copy("archive", "backup")
    hear(6_000)
    export()
    before = contents(Path("out"))
    shutil.copy("backup", "archive")
    if has_flown:
        hear(7_000)
    assert "lacks 1 health reports that" in export(status=2) and contents(Path("out")) == before
    export("--out", "another")


@pytest.mark.slow
def test_a_report_that_its_flight_replaced_or_that_lost_its_date_is_no_loss(export):
    hear(6_001)
    export()
    hear(7_000, is_a_new_flight=False)
    export()
    with open_archive(Path("archive"), create=True) as archive, archive.saving():
        archive.undate_flight(1)
    export()
    export()


def test_a_correction_that_the_archive_has_withdrawn_does_not_stay_in_the_export(export):
    export()
    earlier = Path("out/readings.csv")
    earlier.write_text(earlier.read_text().replace(",stamped,", ",corrected,", 1))
    export()
    assert ",corrected," not in earlier.read_text()


def test_an_export_that_was_cut_short_within_an_id_is_renewed(export):
    export()
    earlier = Path("out/readings.csv")
    whole = earlier.read_text()
    earlier.write_text(whole[: whole.rindex("\n1-") + 4])
    export()
    assert earlier.read_text() == whole


def test_an_archive_that_was_restored_replaces_no_export_that_has_more(export):
    shutil.copy("archive", "backup")
    add(reading(2, 100, PROBE.pack([0] * 4, START)))
    export(*DECLARED)
    before = contents(Path("out"))
    assert "lacks 1 readings that" in export(*DECLARED, archive="backup", status=2)
    assert contents(Path("out")) == before
    export(*DECLARED, "--out", "another", archive="backup")
