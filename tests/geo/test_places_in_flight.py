"""Names and degrees follow a layout through a flight, into the pilot's files and the exports."""

import json
from pathlib import Path

import pytest
from pymavlink import mavutil, mavwp

from frostline.csv_files import rows_of, write_rows
from frostline.drone.mission_path import path_of
from frostline.errors import UserError
from tests.support.bench import SIX
from tests.support.commands import frostline, told_in_json
from tests.support.desk import Desk
from tests.support.small_mesh import MOTES, play_mesh

PLACES = [(round(10.75 + 0.0004 * (n % 8), 4), round(46.8 + 0.0003 * (n // 8), 4)) for n in range(MOTES)]


def layout(folder: Path, motes: int) -> Path:
    rows = [(f"HEF-{mote + 1}", *place) for mote, place in enumerate(PLACES[:motes])]
    write_rows(folder / "site.csv", "name,longitude,latitude", rows)
    return folder / "site.csv"


def assert_exported(archive: Path, out: Path, motes: int) -> None:
    frostline("export", archive, "--out", out)
    features = json.loads((out / "motes.geojson").read_text())["features"]
    assert [one["properties"]["name"] for one in features] == [f"HEF-{n + 1}" for n in range(motes)]
    for feature, place in zip(features, PLACES, strict=False):
        assert feature["geometry"]["coordinates"] == pytest.approx(place, abs=3e-7)


@pytest.mark.slow
def test_a_flight_that_falls_short_leaves_a_mission_that_mends_it(tmp_path: Path) -> None:
    run, drone = tmp_path / "run", tmp_path / "run" / "drone"
    play_mesh(run, basin={"layout": str(layout(tmp_path, MOTES))}, flight=[{"at": 1.9}])
    write_rows(tmp_path / "corner.csv", "longitude,latitude", PLACES[:1])
    said = frostline("fly", run, "--route", tmp_path / "corner.csv", "--reach", 10).output
    assert "undecodable" in said and "fly over (46.80210° N, 10.75280° E)" in said
    assert f"{drone / 'next.waypoints'}, " in said and " km in " in said
    (visit,) = rows_of(drone / "visits.csv")
    assert (visit["name"], visit["longitude"], visit["latitude"]) == ("HEF-1", "10.75", "46.8")

    mission = mavwp.MAVWPLoader()
    mission.load(str(drone / "next.waypoints"))
    listed = [(float(row["latitude"]), float(row["longitude"])) for row in rows_of(drone / "next.csv")]
    _, _, first, _speed, *others, _, _ = mission.wpoints
    assert [(one.x, one.y) for one in (first, *others)] == listed
    assert mission.wpoints[-1].command == mavutil.mavlink.MAV_CMD_NAV_RETURN_TO_LAUNCH
    assert path_of(drone / "next.plan") == path_of(drone / "next.waypoints")

    mended = told_in_json("fly", run, "--route", drone / "next.waypoints", "--reach", 10)
    assert mended["new_readings"] and "undecodable" not in {hour["verdict"] for hour in mended["hours"]}
    assert not list(drone.glob("next.*"))
    assert_exported(run, tmp_path / "out", MOTES)


def test_a_real_survey_made_from_a_layout_gives_the_drone_its_places(tmp_path: Path, monkeypatch) -> None:
    survey = tmp_path / "survey"
    with pytest.raises(UserError, match="give one of --motes"):
        frostline("survey", "new", survey, "--layout", layout(tmp_path, 6), *SIX)
    desk = Desk(tmp_path, monkeypatch, ["--layout", layout(tmp_path, 6), *SIX[2:]])
    desk.provision()
    desk.start(1)
    desk.fly(out="survey/drone")
    assert frostline("health", survey).stdout.splitlines()[1].split() == [
        "0",
        "HEF-1",
        "10.75",
        "46.8",
        "silent",
    ]
    assert_exported(survey, tmp_path / "out", 6)


@pytest.mark.long
def test_a_real_flight_that_falls_short_is_sent_to_motes_that_it_missed(tmp_path: Path, monkeypatch) -> None:
    """One mote has too little rank of these batches."""
    desk = Desk(tmp_path, monkeypatch, ["--layout", layout(tmp_path, 30), "--readings-per-hour", 30])
    desk.provision()
    desk.start(*range(30))
    desk.seal(1)
    assert "next.waypoints, " in desk.fly(route=[0]).output
    rows = rows_of(tmp_path / "drone/next.csv")
    places = {(round(float(row["longitude"]), 6), round(float(row["latitude"]), 6)) for row in rows}
    assert places and places <= set(PLACES[1:30])


@pytest.mark.slow
def test_a_runs_edited_layout_does_not_replace_the_archives_unasked(tmp_path: Path) -> None:
    run = tmp_path / "run"
    play_mesh(run, basin={"layout": str(layout(tmp_path, MOTES))}, hours=1, flight=[{"at": 0.9}])
    frostline("fly", run)
    (run / "motes.csv").write_text((run / "motes.csv").read_text().replace("HEF-4,", "other,"))
    with pytest.raises(UserError, match=r"it calls mote 3 \(HEF-4\) 'other'.*--trust-layout"):
        frostline("fly", run)
    assert_exported(run, tmp_path / "out", MOTES)
    frostline("fly", run, "--trust-layout")
    assert told_in_json("health", run)[3]["name"] == "other"
