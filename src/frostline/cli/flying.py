"""`frostline fly` over the testbed's motes: the route, the metered link, and where to fly next."""

import random
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from frostline.cli.flight_report import (
    add_visits,
    facts_of,
    lines_of,
    show_progress,
    some,
    traffic_line,
)
from frostline.csv_files import write_rows
from frostline.drone.archive import ARCHIVE, open_for_flight
from frostline.drone.flight import Flight, FlightResult, FlightSetup
from frostline.drone.routes import lawnmower, met_along, where_next
from frostline.errors import UserError, writing
from frostline.geo.geography import Point
from frostline.testbed.drone_link import DroneLink
from frostline.testbed.scenario.csv_inputs import read_waypoints

_SPARE_WAYPOINTS = 3


class FlightRoute(NamedTuple):
    """The motes that a flight will meet."""

    motes: list[int]  # in the order of meeting
    flown_m: Mapping[int, float]  # by then. Empty for a random order, which is no path


def plan_route(name: str, positions_m: Sequence[Point], reach_m: float, rng: random.Random) -> FlightRoute:
    if name == "random":
        return FlightRoute(rng.sample(range(len(positions_m)), len(positions_m)), {})
    if name != "lawnmower" and not Path(name).exists():
        raise UserError(f"unknown --route {name!r}; use random, lawnmower or a CSV file of waypoints")
    path = lawnmower(positions_m, reach_m) if name == "lawnmower" else read_waypoints(Path(name), "--route ")
    if not (flown_m := met_along(path, positions_m, reach_m)):
        raise UserError(f"{name} passes within {reach_m:g} m of no mote; use the metres of motes.csv")
    return FlightRoute(list(flown_m), flown_m)


def fly_and_file(
    setup: FlightSetup, link: DroneLink, route: FlightRoute, roll_call: bool, retire: Sequence[int], out: Path
) -> dict[str, Any]:
    """Fly, leave the drone's files in `out`, and return the facts of the flight."""
    if roll_call and (
        left_out := len(setup.rosters.in_service(setup.survey).difference(route.motes, retire))
    ):
        raise UserError(f"a roll call must cover the basin, but this route leaves out {left_out:,} motes")
    with writing(out):
        out.mkdir(parents=True, exist_ok=True)
    quorum = setup.survey.quorum
    with open_for_flight(out / ARCHIVE) as archive:
        flight = Flight(setup, link, archive)
        if retire:
            flight.retire(retire)
        visits = flight.fly(route.motes, to_the_end=roll_call)
        show_progress(flight, quorum, visits, flight.call_roll() if roll_call else ())
        outcome = flight.land()
        facts = facts_of(flight, outcome, archive, setup.survey, link.now_s())

    def costs_of(mote: int) -> tuple[int, int, float]:
        bill = link.bills[mote]
        return bill.received_bytes, bill.sent_bytes, round(bill.energy_mj, 3)

    add_visits(out, flight, setup.positions_m, costs_of)
    total = link.total()
    return facts | {
        "received_bytes": total.received_bytes,
        "sent_bytes": total.sent_bytes,
        "air_s": round(total.air_s, 3),
        "energy_mj": round(total.energy_mj, 3),
        "busiest_mote_mj": round(max(each.energy_mj for each in link.bills.values()), 3),
        "flown_m": round(max(route.flown_m[mote] for mote in flight.visits)) if route.flown_m else None,
        "next_waypoints": _write_next(out / "next.csv", setup, flight, outcome),
    }


def _write_next(path: Path, setup: FlightSetup, flight: Flight, outcome: FlightResult) -> list[Point]:
    visits = flight.visits
    roster = flight.rosters.standing
    tried = [mote for mote, visit in visits.items() if visit.state != "silent"]
    untried = [mote for mote in range(setup.survey.motes) if mote in roster and mote not in visits]
    places = outcome.motes_wanted and outcome.motes_wanted + _SPARE_WAYPOINTS
    waypoints = where_next(setup.positions_m, tried, untried, places) if untried and places else []
    if waypoints:
        write_rows(path, "x,y", waypoints)
    else:
        path.unlink(missing_ok=True)
    return waypoints


def testbed_lines(facts: Mapping[str, Any]) -> Iterator[str]:
    of_the_link = [
        f"{traffic_line(facts)}, {facts['air_s']:.1f} s on the air",
        f"energy: {facts['energy_mj']:,.0f} mJ in all, {facts['busiest_mote_mj']:.0f} at the busiest mote",
    ]
    places = some([f"({x:.0f}, {y:.0f})" for x, y in facts["next_waypoints"]])
    advice = places and f"fly over {places}, with --route {Path(facts['folder']) / 'next.csv'}"
    return lines_of(facts, of_the_link, advice)
