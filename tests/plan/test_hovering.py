"""A month of readings takes minutes to fetch from each mote, which no drone can do in passing."""

import math
from dataclasses import replace
from pathlib import Path

import pytest
from pymavlink import mavutil, mavwp

from frostline.formats.origin import Origin
from frostline.formats.survey import DIRECT
from frostline.plan.flights import Drone, Flights
from frostline.plan.proposal import Options, read_proposal
from frostline.plan.sampling import Logger, Sampling
from frostline.plan.visits import longest_visit_s
from frostline.routes.missions import write_mission
from tests.support.plan.made_up_terrain import ridge, write_model

pytestmark = pytest.mark.slow

HERE = Origin.at(10.76, 46.8)


def boreholes(folder: Path, apart_m: float, **more):
    rows = (f"{n},{n % 4 * apart_m},{n // 4 * apart_m}\n" for n in range(12))
    (layout := folder / "layout.csv").write_text("id,x,y\n" + "".join(rows))
    settings = {"quorum": 6, "holders": 4, "window_hours": 890, "flash_bytes": 8 << 20}
    return read_proposal(layout, Options(readings_per_hour=72, range_m=300, **settings, **more), origin=HERE)


def hovering_of(sortie, folder: Path) -> list[tuple[tuple[float, float], float]]:
    """From its file alone."""
    write_mission(path := folder / "sortie.waypoints", sortie, HERE)
    (mission := mavwp.MAVWPLoader()).load(str(path))
    waypoints = (one for one in mission.wpoints if one.command == mavutil.mavlink.MAV_CMD_NAV_WAYPOINT)
    return [(HERE.metres(one.y, one.x), one.param1) for one in waypoints if one.param1]


@pytest.mark.parametrize("apart_m", [20, 100, 280])
def test_a_drone_of_25_minutes_hovers_for_as_long_as_the_visits_take(apart_m: int, tmp_path: Path) -> None:
    proposal = boreholes(tmp_path, apart_m)
    visit_s = longest_visit_s(proposal.scenario.survey("guided", b""))
    flights = Flights(proposal, Drone(endurance_s=25 * 60))
    roll_call = flights.all[-1]
    assert visit_s > 300 and roll_call.motes == 12 and not flights.caution
    assert all(one.speed_m_s == 10 and one.time_s <= 25 * 60 for one in roll_call.sorties)
    stops = [stop for sortie in roll_call.sorties for stop in hovering_of(sortie, tmp_path)]
    # At best the radio carries 20,000 bytes a second. A reading may come from its source and in shares too.
    readings_s = 72 * 890 * (64 + 14) / 20_000
    assert 2 * readings_s < sum(hover_s for _, hover_s in stops) < roll_call.time_s
    for mote_m in proposal.site.basin.positions_m:
        near_s = sum(hover_s for place_m, hover_s in stops if math.dist(place_m, mote_m) < 250)
        assert near_s >= 2 * readings_s / 12


def test_the_first_motes_that_may_be_alive_are_given_time_for_their_shares(tmp_path: Path) -> None:
    """Six may be dead, and the drone then wants the shares of three others. Each is half of all readings."""
    [sortie] = Flights(boreholes(tmp_path, 280), Drone()).all[-1].sorties
    stops_s = [hover_s for _, hover_s in hovering_of(sortie, tmp_path)]
    assert len(stops_s) == 12 and min(stops_s[: 6 + 3]) > 72 * 890 * (64 + 14) / 20_000 > stops_s[-1]


def test_a_plan_that_knows_no_endurance_says_that_few_drones_last(tmp_path: Path) -> None:
    assert "few drones stay up for over 45" in Flights(boreholes(tmp_path, 280), Drone()).caution
    assert not Flights(boreholes(tmp_path, 20), Drone()).caution


def test_it_stops_on_both_sides_of_a_ridge(tmp_path: Path) -> None:
    def stops(**more) -> list[float]:
        [sortie] = Flights(boreholes(tmp_path, 70, **more), Drone()).all[-1].sorties
        return sorted(place_m[0] for place_m, _ in hovering_of(sortie, tmp_path))

    assert len(stops()) == 1
    west_m, *_, east_m = stops(terrain=write_model(tmp_path / "dem.tif", HERE, ridge(105, 30, 45), 900))
    assert west_m < 105 < east_m


def stops_s_of(proposal) -> float:
    return sum(stop.hover_s for sortie in Flights(proposal, Drone()).all[-1].sorties for stop in sortie.stops)


def test_radios_that_sleep_are_given_the_time_of_half_the_speed(tmp_path: Path) -> None:
    """Through a co-processor a visit moved 8,500 bytes a second, and 17,000 on a radio that is always on."""
    asleep = boreholes(tmp_path, 20)
    awake = replace(asleep, scenario=replace(asleep.scenario, link_layer=DIRECT))
    assert stops_s_of(asleep) > 1.95 * stops_s_of(awake)


@pytest.mark.parametrize("busy", [0, 5, 11, None])
def test_a_busy_mote_is_given_time_for_all_its_readings(tmp_path: Path, busy: int | None) -> None:
    """It takes all of the survey's readings, and may have been cut off. With None, it may be any mote."""
    proposal = boreholes(tmp_path, 280)
    sampling = Sampling(72, 64, 72, loggers=(Logger(busy, 6, 300),))
    proposal = replace(proposal, options=proposal.options._replace(every=lambda _: sampling))
    [sortie] = Flights(proposal, Drone()).all[-1].sorties
    for mote in range(12) if busy is None else [busy]:
        place_m = proposal.site.basin.positions_m[mote]
        near_s = sum(stop.hover_s for stop in sortie.stops if math.dist(stop.place_m, place_m) < 250)
        assert near_s > 72 * 890 * (64 + 24) / 8_500
