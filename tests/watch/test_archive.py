"""What `watch` says of a real survey, of which it has only the drone's archive."""

import csv
import re
import time
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from itertools import groupby, pairwise
from pathlib import Path
from statistics import fmean

import pytest

from frostline.analysis import load
from frostline.csv_files import rows_of
from frostline.drone.archive import Health, open_archive, open_for_flight
from frostline.drone.decode import Recovered
from frostline.drone.state import SurveyState
from frostline.formats.health import Battery
from frostline.formats.origin import Origin
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import pack_survey
from frostline.geo.geography import Geography
from tests.support.commands import frostline, told_in_json
from tests.support.states import with_fields
from tests.support.watch.watching import PROBE, SURVEY, Watched, real_survey, record_flight, report

PLACES_M = [(100.0 * mote, 0.0) for mote in range(6)]
GEOGRAPHY = Geography(Origin.at(10.75, 46.8), ("HEF-1", "<script>"))
FULL = Battery(3_600, 100)
HEALTHY = {mote: report(mote, FULL) for mote in range(6)}


@pytest.fixture
def path(tmp_path: Path) -> Path:
    return tmp_path / "drone" / "archive.sqlite"


def test_each_kind_of_defect_puts_a_mote_on_the_list_until_it_is_retired(path: Path) -> None:
    record_flight(path, SURVEY, 0, HEALTHY, places_m=PLACES_M)
    later = {
        0: report(0, Battery(3_600, 80)),  # 20% in 10 days leaves 40 days
        1: report(1, Battery(3_000, 100)),
        2: report(2, FULL, flash_errors=1),
        3: report(3, FULL, link_percent=20),
        4: report(4, Battery(3_600, 96)),  # 4% leaves 240 days
    }
    record_flight(path, SURVEY, 240, later, geography=GEOGRAPHY)
    watched = Watched(path, low_mv=3_100)
    listed = list(csv.DictReader(watched.client.get("/replace.csv").text.splitlines()))
    assert [(row["mote"], row["reason"]) for row in listed] == [
        ("5", "did not answer"),
        ("0", "battery low"),
        ("1", "battery low"),
        ("2", "flash failing"),
        ("3", "no good link"),
    ]
    assert [listed[1][key] for key in ("name", "longitude", "latitude")] == ["HEF-1", "10.75", "46.8"]
    assert "0 (HEF-1) battery low 46.80000° N, 10.75000° E 80% 3,600 mV 40.0 days" in watched.words("replace")
    left_s = watched.metric("battery_left_seconds", by="mote")
    assert left_s == pytest.approx({"0": 40 * 24 * HOUR_S, "4": 240 * 24 * HOUR_S})

    with open_archive(path, create=True) as archive:
        archive.keep_rosters(with_fields(SurveyState.at_deployment(6), retired={5}))
    assert watched.metric("motes_to_replace", by="reason")["did not answer"] == 0


def test_another_defect_does_not_hide_that_a_mote_has_no_link(path: Path) -> None:
    record_flight(path, SURVEY, 0, HEALTHY | {3: report(3, Battery(3_000, 9), link_percent=20)})
    header = Watched(path).words("header")
    assert "The readings of 1 mote" in header and "1 mote had no good link" in header


def test_a_new_battery_does_not_inherit_the_rate_of_the_old_one(path: Path) -> None:
    for day, percent in (0, 60), (1, 30), (2, 100), (12, 95):
        record_flight(path, SURVEY, 24 * day, {0: report(0, Battery(None, percent))})
    assert Watched(path).metric("battery_left_seconds", by="mote") == pytest.approx({"0": 190 * 24 * HOUR_S})


def test_a_gap_is_named_and_what_an_archive_cannot_know_is_left_out(path: Path) -> None:
    record_flight(path, SURVEY, 10, HEALTHY)
    watched = Watched(path)
    assert "Gap" not in watched.words("header") and watched.metric("gap_epochs") == 0
    record_flight(path, SURVEY, 70.5, HEALTHY, since=22)
    with open_archive(path) as archive:
        [(first, last)] = archive.gaps()
    assert f"Gap: hours {first} to {last} may lack sealed readings" in watched.words("header")
    assert watched.words("hours").count("lack nothing that sealed before the flight at hour 10.00") == 1
    assert watched.metric("gap_epochs") == last - first + 1 >= 12
    assert watched.metric("next_flight_due_seconds") is watched.metric("rounds_under_way") is None
    assert watched.state()["figures"]["map"] is None and "There is no map" in watched.words("map")


def test_pending_readings_have_the_cause_that_the_drone_can_tell(path: Path) -> None:
    record_flight(path, SURVEY, 1, {0: report(0, FULL, pending=7)})
    reports = {1: report(1, FULL, pending=3, link_percent=10), 2: report(2, FULL, pending=1, rounds_left=2)}
    record_flight(path, SURVEY, 2, reports)
    watched = Watched(path)
    assert watched.metric("pending_readings", by="cause") == {
        "Its source did not answer": 7,
        "Its source has no good link": 3,
        "Too few motes are left": 0,
        "Too many motes are silent": 0,
        "Its source has waited over 3 hours": 0,
        "No round had sealed it yet": 1,
    }
    assert "For 1, the source says that it has left a round early" in watched.words("pending")


def test_a_survey_file_tells_the_time_and_so_the_next_flight(path: Path, tmp_path: Path) -> None:
    survey = replace(SURVEY, start_unix_s=round(time.time()) - 60 * HOUR_S)
    (tmp_path / "survey.toml").write_bytes(pack_survey(survey))
    watched = Watched(tmp_path / "survey.toml")
    start = datetime.fromtimestamp(survey.start_unix_s, UTC)
    assert f"Next flight: OVERDUE since {start + timedelta(hours=48):%F %R} UTC (hour 48)" in watched.words(
        "header"
    )
    assert watched.metric("next_flight_due_seconds") == pytest.approx(-12 * HOUR_S, abs=HOUR_S)
    record_flight(path, survey, 40, HEALTHY)
    assert f"Next flight: by {start + timedelta(hours=88):%F %R} UTC (hour 88)" in watched.words("header")
    assert watched.metric("next_flight_due_seconds") == pytest.approx(28 * HOUR_S, abs=HOUR_S)
    hours, end = watched.words("hours"), f"{start + timedelta(hours=41):%F %R}"
    assert f"{start:%F %R} to {end} UTC (hours 0 to 40): complete" in hours
    assert re.search(rf" 0 0 6 {end} to \S+ \S+ UTC \(hours 41 to ", hours)


def test_temperatures_are_shown_by_depth_and_time_and_no_line_bridges_a_gap(path: Path) -> None:
    start = datetime(2026, 9, 20, tzinfo=UTC)
    profiles = {0: [4, 1, -2], 1: [6, None, -2], 2: [2, 0.5, -2], 6: [-4, 0, -2.5]}
    readings = [(hour, 0, PROBE.pack(one, start + timedelta(hours=hour))) for hour, one in profiles.items()]
    readings += [(3, 0, b"another instrument".ljust(64, b"\0")), (5, 2, PROBE.pack([1, 2, 3]))]
    record_flight(path, SURVEY, 7, HEALTHY, readings=readings, places_m=PLACES_M, geography=GEOGRAPHY)
    watched = Watched(path, PROBE)

    traces = watched.traces("temperatures", mote="HEF-1")
    assert [(ms / 1_000 - start.timestamp()) / HOUR_S for ms in traces["0 m"]["x"]] == [0, 1, 2, 3, 5, 6]
    assert traces["0 m"]["y"] == [4, 6, 2, None, None, -4]
    assert traces["heatmap"]["z"][1] == traces["0.5 m"]["y"] == [1, None, 0.5, None, None, 0]
    envelope = {name: trace["x"] for name, trace in watched.traces("envelope", mote=0).items()}
    assert envelope == {
        "least": [-4, 0, -2.5], "mean": [2, 0.5, -2.125], "most": [6, 1, -2], "latest": [-4, 0, -2.5]
    }  # fmt: skip
    assert "Not plotted: 1 payload" in watched.words("mote") and "another instrument" in watched.words(
        "readings"
    )

    on_the_map = watched.traces("map", layer="Temperature", depth=2)["latest temperature 2"]
    assert (on_the_map["customdata"], on_the_map["marker"]["color"]) == ([0, 2], [-2.5, 3])
    assert watched.metric("ground_temperature_age_seconds", by="mote") == {"0": HOUR_S, "2": 2 * HOUR_S}
    text = watched.client.get("/metrics").text
    assert 'frostline_ground_temperature_celsius{depth_m="2",mote="0",name="HEF-1"} -2.5\n' in text


def test_without_declared_depths_no_payload_is_taken_for_temperatures(path: Path) -> None:
    record_flight(path, SURVEY, 2, HEALTHY, readings=[(1, 0, PROBE.pack([1, 2, 3]))], places_m=PLACES_M)
    watched = Watched(path)
    assert (
        watched.state()["figures"]["temperatures"] is None and "Temperature" not in watched.state()["layers"]
    )
    assert PROBE.pack([1, 2, 3]).hex() in watched.words("readings")
    assert watched.metric("ground_temperature_celsius", by="mote") == {}


def test_names_and_payloads_are_never_html(path: Path) -> None:
    readings = [(1, 1, b"<script>".ljust(64, b"\0"))]
    record_flight(path, SURVEY, 2, HEALTHY, readings=readings, places_m=PLACES_M, geography=GEOGRAPHY)
    watched = Watched(path)
    assert "<script>" not in str(watched.state(mote=1))
    assert "<script>" in watched.words("mote", mote=1) and "<script>" in watched.words("readings", mote=1)


def test_the_latest_profile_is_the_latest_measured_though_a_whole_file_came_at_once(path: Path) -> None:
    record_flight(path, SURVEY, 2, HEALTHY)
    with open_archive(path, create=True) as archive, archive.saving():
        for name, hour in zip("abc", (7, 9, 8), strict=True):
            payload = PROBE.pack([hour] * 3, datetime(2026, 8, 1, hour, tzinfo=UTC))
            archive.add_readings([Recovered(name, 0, 20, payload, "sealed", "")])
    watched = Watched(path, PROBE)
    assert re.findall(r"(\d\d):00 UTC", watched.words("readings")) == ["09", "08", "07"]
    assert watched.metric("ground_temperature_celsius", by="depth_m")["0"] == 9


def test_the_page_opens_on_what_came_home_what_is_at_risk_and_when_to_fly(path: Path, tmp_path: Path) -> None:
    survey = replace(SURVEY, chosen_quorum=3, start_unix_s=round(time.time()) - 20 * HOUR_S)
    (tmp_path / "survey.toml").write_bytes(pack_survey(survey))
    watched = Watched(tmp_path)
    assert "come home Nothing yet" in watched.words("header") and "Not known until" in watched.words("header")

    record_flight(
        path, survey, 10, HEALTHY | {5: report(5, FULL, pending=7)}, readings=[(1, 0, b""), (2, 4, b"")]
    )
    header = watched.words("header")
    assert "come home 2 readings from 2 motes" in header and "11 of 11 hours" in header
    assert "at risk Nothing is known since" in header and "the loss of 3 of the 6 motes" in header
    assert re.search(r"fly next Within 3[78]\.\d hours", header)

    record_flight(path, survey, 11, {mote: HEALTHY[mote] for mote in range(5)})
    assert "at risk The readings of 1 mote 1 mote did not answer" in watched.words("header")
    record_flight(path, survey, 12, {mote: HEALTHY[mote] for mote in range(3)})
    assert "at risk Sealing may have stopped" in watched.words("header")
    with open_archive(path, create=True) as archive:
        archive.keep_rosters(SurveyState.at_deployment(3))
    assert "at risk No mote to spare" in watched.words("header")
    record_flight(path, survey, 13, {mote: HEALTHY[mote] for mote in range(2)})
    assert "at risk Too few motes Only 2 motes answered" in watched.words("header")


def test_boreholes_are_compared_at_one_depth_and_by_their_means_over_a_shared_time(path: Path) -> None:
    readings = [(hour, 0, PROBE.pack([hour, 1, -2])) for hour in (1, 2, 3, 4)]
    readings += [(hour, 1, PROBE.pack([-hour, None, -5])) for hour in (3, 4, 5)]
    record_flight(path, SURVEY, 6, HEALTHY, readings=readings, geography=GEOGRAPHY)
    watched = Watched(path, PROBE)
    assert watched.state()["figures"]["comparison"] is None
    assert "Compare all 2 boreholes" in watched.words("compare")

    chosen = {"mote": 1, "compare": "HEF-1, 2,nowhere", "depth": 2}
    lines = [(one["x"], one["y"]) for one in watched.traces("comparison", **chosen).values()]
    assert lines == [([3, 4, 5], [-5] * 3), ([1, 2, 3, 4], [-2] * 4)]
    means = [(one["y"], one["x"]) for one in watched.traces("means", **chosen).values()]
    assert means == [([0, 2], [-3.5, -5]), ([0, 0.5, 2], [3.5, 1, -2])]
    words = watched.words("compare", **chosen)
    assert "id or name nowhere" in words and "Not plotted: 1 mote" in words
    assert "<script>" not in str(watched.state(**chosen | {"compare": "0,<script>x"}))


def test_an_id_never_opens_the_mote_that_has_it_for_a_name(path: Path) -> None:
    readings = [(1, mote, PROBE.pack([mote] * 3)) for mote in range(6)]
    record_flight(path, SURVEY, 2, HEALTHY, readings=readings, geography=Geography(None, tuple("123456")))
    watched = Watched(path, PROBE)
    assert [watched.traces("temperatures", mote=mote)["0 m"]["y"] for mote in range(6)] == [
        [n] for n in range(6)
    ]
    assert len(watched.traces("comparison", compare="0,1,2,3,4,5")) == 6
    assert "The one that is named 3 is mote 2 (3)" in watched.words("mote", mote=3)
    assert watched.state(mote=6, compare="6, 1")["ids"] == {"mote": "5", "compare": "5,1"}


def test_the_latest_profile_and_its_age_go_by_the_time_of_the_measurement(path: Path) -> None:
    start = datetime(2026, 8, 1, tzinfo=UTC)
    survey = replace(SURVEY, start_unix_s=int(start.timestamp()), depths_m=PROBE.depths_m)
    latest = PROBE.pack([6] * 3, start - timedelta(hours=10))
    readings = [(1, mote, latest) for mote in range(4)] + [
        (2, 0, PROBE.pack([-12] * 3, start - timedelta(days=200))),
        (2, 1, b"cable checked".ljust(64, b"\0")),
        (2, 2, PROBE.pack([9] * 3, start - timedelta(hours=10))),  # the first of one time stays
        (2, 3, PROBE.pack([7] * 3)),
    ]
    record_flight(path, survey, 3, HEALTHY, readings=readings, places_m=PLACES_M)
    watched = Watched(path)
    assert watched.metric("ground_temperature_celsius", by="mote") == {"0": 6, "1": 6, "2": 6, "3": 7}
    ages_s = watched.metric("ground_temperature_age_seconds", by="mote")
    assert ages_s == dict.fromkeys("012", 13 * HOUR_S) | {"3": HOUR_S}
    assert watched.traces("map", layer="Temperature")["latest temperature 4"]["marker"]["color"] == [
        6,
        6,
        6,
        7,
    ]
    assert [watched.traces("envelope", mote=mote)["latest"]["x"][0] for mote in range(4)] == [6, 6, 6, 7]
    assert re.findall(r"(\S+) °C", watched.words("readings", mote=0)) == ["6", "-12"]


@pytest.mark.parametrize("figure", ["temperatures", "comparison"])
def test_every_profile_is_on_a_line_or_has_a_marker_when_a_logger_changes_its_interval(
    path: Path, figure
) -> None:
    hours = [*range(1, 401), *range(406, 526, 6), 600, *range(700, 720)]
    record_flight(path, SURVEY, 720, HEALTHY, readings=[(at, 0, PROBE.pack([at / 16] * 3)) for at in hours])
    curve = Watched(path, PROBE).state(mote=0, compare=1)["figures"][figure]["data"][0]
    curve["y"] = [one and 16 * one for one in curve["y"]]
    lines = [list(line) for is_gap, line in groupby(curve["y"], lambda one: one is None) if not is_gap]
    assert lines == [hours[:420], [600], hours[-20:]]
    assert "markers" in curve["mode"]
    assert [one for one, size in zip(curve["y"], curve["marker"]["size"], strict=True) if size] == [600]


def test_a_mote_that_is_off_the_roster_is_not_counted_as_spare(path: Path, tmp_path: Path) -> None:
    survey = replace(SURVEY, chosen_quorum=3, start_unix_s=round(time.time()) - 20 * HOUR_S)
    (tmp_path / "survey.toml").write_bytes(pack_survey(survey))
    record_flight(path, survey, 10, HEALTHY)
    with open_archive(path, create=True) as archive:
        archive.keep_rosters(SurveyState.at_deployment(4))
    assert "the loss of 1 of the 4 motes" in Watched(tmp_path).words("header")


@pytest.mark.slow
@pytest.mark.parametrize(
    "hours",
    [
        [*range(1, 13), *(72 * day + hour for day in range(1, 6) for hour in (0, 1))],
        [hour for hour in range(1, 30) if hour % 3],
        [1, 2, 3, 4, 5, 9, 13, 17, 18, 19],  # three long steps are not yet an interval
    ],
)
def test_no_line_bridges_the_gaps_of_a_logger_that_works_in_fits(path: Path, hours: list[int]) -> None:
    record_flight(path, SURVEY, 400, HEALTHY, readings=[(at, 0, PROBE.pack([at / 16] * 3)) for at in hours])
    curve = Watched(path, PROBE).traces("temperatures", mote=0)["0 m"]["y"]
    joined = [(16 * pair[0], 16 * pair[1]) for pair in pairwise(curve) if None not in pair]
    assert joined == [(earlier, later) for earlier, later in pairwise(hours) if later == earlier + 1]


def test_a_profile_dated_after_its_mote_took_it_is_the_latest_only_if_all_are(path: Path) -> None:
    start = datetime(2026, 8, 1, tzinfo=UTC)
    survey = replace(SURVEY, start_unix_s=int(start.timestamp()), depths_m=PROBE.depths_m)
    readings = [(1, mote, PROBE.pack([-12] * 3, start.replace(year=2036))) for mote in (0, 1)]
    readings += [
        (2, 0, PROBE.pack([5] * 3, start)),
        (2, 2, PROBE.pack([7] * 3, start + timedelta(hours=14))),  # a logger on New Zealand's time
    ]
    record_flight(path, survey, 3, HEALTHY, readings=readings)
    watched = Watched(path)
    assert watched.metric("ground_temperature_celsius", by="mote") == {"0": 5, "1": -12, "2": 7}
    ages_s = watched.metric("ground_temperature_age_seconds", by="mote")
    assert ages_s == {"0": 3 * HOUR_S, "1": 2 * HOUR_S, "2": 0}
    assert watched.traces("envelope", mote=0)["latest"]["x"] == [5] * 3


def test_a_profile_from_a_clock_before_hour_0_is_on_no_curve(path: Path) -> None:
    readings = [(0, 0, PROBE.pack([-9] * 3)), (2, 0, PROBE.pack([4] * 3)), (0, 1, PROBE.pack([-9] * 3))]
    record_flight(path, SURVEY, 3, HEALTHY, readings=readings)
    watched = Watched(path, PROBE)
    assert watched.traces("temperatures", mote=0)["0 m"]["y"] == [4]
    assert "Not plotted: 1 profile with no known time" in watched.words("mote", mote=1)
    assert watched.metric("ground_temperature_age_seconds", by="mote") == {"0": HOUR_S}


@pytest.mark.parametrize(("fails_at", "until", "sensors"), [(60, 100, 2), (90, 89, 3)])
def test_compared_means_are_of_the_same_instants(path: Path, fails_at: int, until: int, sensors: int) -> None:
    """The ground is the same everywhere. One logger is out for a time, one slows, and a sensor fails."""
    profiles = {hour: [hour, hour, hour] for hour in range(1, 101)}
    loggers = [
        {hour: [hour, hour if hour < fails_at else None, hour] for hour in profiles},
        {hour: one for hour, one in profiles.items() if not 10 < hour < 40},
        {hour + 0.5: [hour + 0.5] * 3 for hour in profiles if hour < 50 or hour % 5 == 0},
    ]
    readings = [
        (at, mote, PROBE.pack([value and value - 50 for value in one]))
        for mote, of in enumerate(loggers)
        for at, one in of.items()
    ]
    record_flight(path, SURVEY, 101, HEALTHY, readings=readings)
    first, *others = (one["x"] for one in Watched(path, PROBE).traces("means", compare="0,1,2").values())
    shared = [at for at in loggers[2] if at < 10 or 40 < at < until]
    hours_each = [1 if at < 50 else 3 if at == 50.5 else 5 for at in shared]
    assert first == pytest.approx(
        [fmean(shared, hours_each) - 50] * sensors, abs=1e-4
    )  # none if it lacks over 30%
    assert others == [[first[0]] * 3] * 2


def test_a_sensor_that_failed_early_changes_no_other_mean(path: Path) -> None:
    readings = [(at, 0, PROBE.pack([at] * 3)) for at in range(1, 20)]
    readings += [(at, 1, PROBE.pack([at, at if at < 4 else None, at])) for at in range(1, 20)]
    record_flight(path, SURVEY, 20, HEALTHY, readings=readings)
    means = [(one["y"], one["x"]) for one in Watched(path, PROBE).traces("means", compare="0,1").values()]
    assert means == [([0, 0.5, 2], [10] * 3), ([0, 2], [10] * 2)]


def test_sensors_that_fail_in_turn_change_no_mean_of_a_whole_borehole(path: Path) -> None:
    readings = [(at, 0, PROBE.pack([at] * 3)) for at in range(1, 22)]
    for at in range(1, 22):
        readings.append((at, 1, PROBE.pack([None if (at - 1) // 7 == one else at for one in range(3)])))
    record_flight(path, SURVEY, 22, HEALTHY, readings=readings)
    means = [one["x"] for one in Watched(path, PROBE).traces("means", compare="0,1").values()]
    assert means[0] == [11] * 3


def test_a_batterys_life_counts_down_between_flights(path: Path, tmp_path: Path) -> None:
    survey = real_survey(tmp_path, hours_ago=30)
    for hour, percents in (10, (60, 60)), (20, (40, 20)):
        record_flight(
            path, survey, hour, {n: report(n, Battery(None, one)) for n, one in enumerate(percents)}
        )
    left_s = Watched(tmp_path).metric("battery_left_seconds", by="mote")
    assert left_s == pytest.approx({"0": 10 * HOUR_S, "1": 0}, abs=HOUR_S)


def test_readings_that_wait_for_silent_motes_call_for_a_roll_call(path: Path, tmp_path: Path) -> None:
    survey = real_survey(tmp_path, hours_ago=20)
    record_flight(path, survey, 10, {mote: report(mote, FULL, pending=1) for mote in range(4)})
    watched = Watched(tmp_path)
    assert "roll call" not in watched.words("header")
    record_flight(path, survey, 13, {mote: report(mote, FULL, pending=1) for mote in range(3)})
    header = watched.words("header")
    assert "at risk Sealing may have stopped" in header and "Fly a roll call" in header
    assert "A healthy mesh" not in watched.words("pending")
    with open_archive(path, create=True) as archive:
        archive.keep_rosters(SurveyState.at_deployment(3))
    assert "roll call" not in watched.words("header")


@pytest.mark.parametrize("answered", [4, 5])
def test_the_page_says_when_too_few_answer_to_hold_a_seal(path: Path, tmp_path: Path, answered: int) -> None:
    survey = real_survey(tmp_path, hours_ago=20, holders=4)
    record_flight(path, survey, 10, {mote: report(mote, FULL, pending=1) for mote in range(answered)})
    watched = Watched(tmp_path)
    assert ("Sealing may be held up. Too few motes" in watched.words("header")) == (answered == 4)
    assert ("A healthy mesh" in watched.words("pending")) == (answered == 5)


def test_readings_from_hours_after_the_take_off_are_counted(path: Path, tmp_path: Path) -> None:
    """The last sortie was in hour 5. One mote's clock is far ahead."""
    readings = [(at, 0, b"") for at in (1, 4.5, 900)]
    record_flight(path, real_survey(tmp_path, hours_ago=8), 2.5, HEALTHY, readings=readings)
    with open_archive(path, create=True) as archive, archive.saving():
        archive.note_mote(0, "current", Health(5 * HOUR_S, 0, 0, 4_096, 1, 0, 0))
    assert "GAP" not in frostline("export", path, "--out", tmp_path / "out").output
    hours = [(row["verdict"], int(row["readings"])) for row in rows_of(tmp_path / "out/hours.csv")]
    assert hours[1:] == [("complete", 1), ("complete", 0), ("unconfirmed", 0), ("unconfirmed", 1)]
    assert list(load(path).hours.readings) == [0, 1, 0, 0, 1]
    for source in path, tmp_path:
        assert Watched(source).traces("hours")["in the archive"]["y"][:5] == [0, 1, 0, 0, 1]


@pytest.mark.parametrize("has_own_time", [False, True])
def test_a_profile_from_a_clock_that_was_ahead_is_not_the_latest(path: Path, has_own_time: bool) -> None:
    start = datetime(2026, 8, 1, tzinfo=UTC)
    survey = replace(SURVEY, depths_m=PROBE.depths_m, testbed_start_unix_s=int(start.timestamp()))

    def taken(hour: float, mote: int, celsius: float) -> tuple[float, int, bytes]:
        return hour, mote, PROBE.pack([celsius] * 3, start + timedelta(hours=hour) if has_own_time else None)

    record_flight(path, survey, 3, HEALTHY, readings=[taken(720, 0, -12), taken(2, 0, 6), taken(720, 1, -9)])
    watched = Watched(path)
    assert watched.metric("ground_temperature_celsius", by="mote") == {"0": 6, "1": -9}
    assert watched.metric("ground_temperature_age_seconds", by="mote") == {"0": HOUR_S}
    assert list(watched.traces("envelope", mote=0)["latest"]["x"]) == [6] * 3
    assert "reached its mote at 2026-08-01 02:00" in watched.words("header")


@pytest.mark.parametrize("is_dated", [True, False])
def test_nor_does_a_later_flight_make_it_the_latest(path: Path, is_dated: bool) -> None:
    survey = replace(SURVEY, depths_m=PROBE.depths_m)
    record_flight(path, survey, 14, HEALTHY, readings=[(28.5, 0, PROBE.pack([-12] * 3))])
    record_flight(path, survey, 28, HEALTHY, readings=[(27, 0, PROBE.pack([6] * 3))])
    if not is_dated:
        with open_archive(path, create=True) as archive, archive.saving():
            archive.undate_flight(1)
    watched = Watched(path)
    assert watched.metric("ground_temperature_celsius", by="mote") == {"0": 6}
    assert list(watched.traces("envelope", mote=0)["latest"]["x"]) == [6] * 3


@pytest.mark.slow
@pytest.mark.parametrize(("lead", "waited"), [(-5, 0.1), (-5, 4), (5, 0.1), (5, 4)])
def test_a_wait_for_a_seal_is_by_the_motes_own_clock(path: Path, lead: int, waited: float) -> None:
    record_flight(path, SURVEY, 16, HEALTHY)
    with open_archive(path, create=True) as archive, archive.saving():
        archive.note_mote(0, "current", Health(16 * HOUR_S, 1, 0, 4096, 5, lead * HOUR_S, 0))
        archive.add_readings([Recovered("0-1", 0, (16 + lead - waited) * HOUR_S, bytes(64), "pending", "")])
    assert ("Sealing is late" in Watched(path).words("header")) == (waited > 3)


@pytest.mark.slow
@pytest.mark.parametrize(("lead", "waited"), [(-5, 0.1), (-5, 4), (5, 0.1), (5, 4)])
def test_a_clock_may_have_stepped_after_the_stamp(path: Path, lead: int, waited: float) -> None:
    record_flight(path, SURVEY, 16, HEALTHY)
    with open_archive(path, create=True) as archive, archive.saving():
        archive.note_mote(0, "current", Health(16 * HOUR_S, 1, 0, 4096, 5, lead * HOUR_S, 0))
        archive.add_readings([Recovered("0-1", 0, (16 - waited) * HOUR_S, bytes(64), "pending", "")])
    assert ("Sealing is late" in Watched(path).words("header")) == (waited > 3)


def test_before_the_first_flight_no_figure_says_that_nothing_waits(tmp_path: Path) -> None:
    frostline("survey", "new", tmp_path / "survey", "--motes", 300, "--readings-per-hour", 80)
    watched = Watched(tmp_path / "survey")
    assert (
        watched.metric("pending_readings", by="cause")
        == watched.metric("motes_to_replace", by="reason")
        == {}
    )


@pytest.mark.parametrize(("pending", "is_late"), [(1, False), (2, True)])
def test_readings_that_have_waited_long_are_a_sign_of_trouble(
    path: Path, pending: int, is_late: bool
) -> None:
    """With one pending, the older of its two has expired."""
    record_flight(path, SURVEY, 16, HEALTHY | {0: report(0, FULL, pending=pending)})
    with open_archive(path, create=True) as archive, archive.saving():
        archive.add_readings(Recovered(f"0-{at}", 0, at * HOUR_S, bytes(64), "pending", "") for at in (1, 15))
    assert ("Sealing is late" if is_late else "No sign of trouble") in Watched(path).words("header")


def test_an_undated_flights_reports_have_no_time_and_shorten_no_battery(path: Path, tmp_path: Path) -> None:
    for hour, percent in (0, 100), (40, 90), (200, 50):
        record_flight(path, SURVEY, hour, {0: report(0, Battery(3_600, percent))})
    with open_archive(path, create=True) as archive, archive.saving():
        archive.undate_flight(2)
    assert Watched(path).metric("battery_left_seconds", by="mote")["0"] == pytest.approx(360 * HOUR_S)
    frostline("export", path, "--out", tmp_path / "out")
    assert [row["at"] for row in rows_of(tmp_path / "out/health.csv")] == ["0.00000", "40.00000", ""]
    assert told_in_json("health", path)[0]["heard_at"] is None
    assert frostline("health", path).exit_code == 0


def test_damage_brings_the_next_flight_forward_until_one_has_mended_it(path: Path, tmp_path: Path) -> None:
    survey = replace(SURVEY, start_unix_s=round(time.time()) - 43 * HOUR_S)
    (tmp_path / "survey.toml").write_bytes(pack_survey(survey))
    readings = [(1.5, 0, b"the one that is damaged".ljust(64))]
    record_flight(path, survey, 42, HEALTHY, readings=readings)

    def hours_left() -> float:
        return Watched(tmp_path / "survey.toml").metric("next_flight_due_seconds") / HOUR_S

    assert hours_left() == pytest.approx(47, abs=0.3)
    path.write_bytes(path.read_bytes().replace(b"is damaged", b"is dameged"))
    assert hours_left() == pytest.approx(6, abs=0.3)
    with open_for_flight(path, survey):
        pass
    record_flight(path, survey, 42.5, HEALTHY, since=20)
    assert hours_left() == pytest.approx(6, abs=0.3)
    record_flight(path, survey, 43, HEALTHY, readings=readings)
    assert hours_left() == pytest.approx(48, abs=0.3)


def test_a_mean_is_over_time_however_often_a_logger_measured(path: Path) -> None:
    """Ten days at 8 °C in hourly rows, and then sixty at -5 °C in daily ones."""
    hours = [*range(1, 240), *range(240, 1_680, 24)]
    readings = [(at, mote, PROBE.pack([8 if at < 240 else -5] * 3)) for at in hours for mote in (0, 1)]
    record_flight(path, SURVEY, 1_680, HEALTHY, readings=readings)
    watched = Watched(path, PROBE)
    means = [*watched.traces("means", compare="0,1").values(), watched.traces("envelope", mote=0)["mean"]]
    assert [one["x"] for one in means] == [pytest.approx([-3.14] * 3, abs=0.05)] * 3


@pytest.mark.parametrize(("up_s", "listed"), [(81, 0), (15 * 60, 1)])
def test_a_mote_that_has_only_just_booted_has_not_measured_its_links(path: Path, up_s: int, listed: int):
    record_flight(path, SURVEY, 0, HEALTHY | {3: report(3, FULL, link_percent=24, up_s=up_s)})
    assert Watched(path).metric("motes_to_replace", by="reason")["no good link"] == listed
