"""`frostline fly` over the testbed's motes: the route, the metered link, and where to fly next."""

import random
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from frostline.cli.drone_folder import keep_note, keep_site_file, make_drone_folder
from frostline.cli.flight_report import (
    add_visits,
    facts_of,
    lines_of,
    show_progress,
    traffic_line,
)
from frostline.cli.next_route import write_next_route
from frostline.drone.archive import ARCHIVE, open_for_flight
from frostline.drone.flight import Flight, FlightSetup
from frostline.errors import UserError
from frostline.geo.geography import Geography, Point
from frostline.geo.places import Places, add_layout
from frostline.inputs.layouts import load_route
from frostline.routes.paths import lawnmower, length_of, met_along
from frostline.sim.drone_link import DroneLink


class FlightRoute(NamedTuple):
    """The motes that a flight will meet."""

    motes: list[int]  # in the order of meeting
    flown_m: Mapping[int, float]  # by then. Empty for a random order, which is no path


def plan_route(names: Sequence[str], setup: FlightSetup, reach_m: float, rng: random.Random) -> FlightRoute:
    """The order in which the drone meets the motes, given the name of each sortie's route.

    No mote is met on the way from one sortie's end to the next one's start.
    """
    positions_m = list(setup.placed.values())  # the testbed knows all
    if list(names) == ["random"]:
        return FlightRoute(rng.sample(range(len(positions_m)), len(positions_m)), {})
    flown_m: dict[int, float] = {}
    before_m = 0.0
    for name in names:
        path = _path_of(name, setup, reach_m)
        if not (met_m := met_along(path, positions_m, reach_m)):
            raise UserError(f"{name} passes within {reach_m:g} m of no mote; use the places of motes.csv")
        for mote, along_m in met_m.items():
            flown_m.setdefault(mote, before_m + along_m)
        before_m += length_of(path)
    return FlightRoute(list(flown_m), flown_m)


def _path_of(name: str, setup: FlightSetup, reach_m: float) -> list[Point]:
    if name == "lawnmower":
        return lawnmower(list(setup.placed.values()), reach_m)
    if not Path(name).exists():
        raise UserError(f"unknown --route {name!r}; use random, lawnmower or a file of waypoints")
    return load_route(Path(name), setup.geography.origin)


def fly_and_file(
    setup: FlightSetup,
    link: DroneLink,
    route: FlightRoute,
    roll_call: bool,
    retire: Sequence[int],
    out: Path,
    home: Path | None,
    layout: Path,
    trust_layout: bool,
) -> dict[str, Any]:
    """Fly, leave the drone's files in `out`, and return the facts of the flight.

    The run's folder, `home`, gets a note of where those files are.
    """
    if roll_call and (
        left_out := len(setup.rosters.members.in_service(setup.survey).difference(route.motes, retire))
    ):
        raise UserError(f"a roll call must cover the basin, but this route leaves out {left_out:,} motes")
    make_drone_folder(out)
    quorum = setup.survey.quorum
    with open_for_flight(out / ARCHIVE, setup.survey) as archive:
        archive.require_of(setup.survey)
        keep_site_file(home or out, archive)
        told = Places(setup.positions_m, setup.geography)
        positions_m, geography = add_layout(archive.places(), told, layout, trust_layout)
        setup = setup._replace(positions_m=positions_m, geography=geography)
        flight = Flight(setup, link, archive)
        if home:
            keep_note(home, setup.survey, out)
        flight.retire(retire)
        visits = flight.fly(route.motes, to_the_end=roll_call)
        is_live = home is not None  # or else the run is over, and no advice can help it
        briefings = flight.call_roll() if roll_call else ()
        show_progress(flight, quorum, visits, briefings, may_advise=is_live and not roll_call)
        outcome = flight.land()
        facts = facts_of(flight, outcome, archive, setup.survey, link.now_s())

    def costs_of(mote: int) -> tuple[int, int, float]:
        bill = link.bills[mote]
        return bill.received_bytes, bill.sent_bytes, round(bill.energy_mj, 3)

    add_visits(out, flight, setup, costs_of)
    total = link.total()
    return facts | {
        "received_bytes": total.received_bytes,
        "sent_bytes": total.sent_bytes,
        "air_s": round(total.air_s, 3),
        "energy_mj": round(total.energy_mj, 3),
        "busiest_mote_mj": round(max(each.energy_mj for each in link.bills.values()), 3),
        "flown_m": round(max(route.flown_m[mote] for mote in flight.visits)) if route.flown_m else None,
        **write_next_route(out, setup, flight, outcome, passed=flight.visits),
    }


def testbed_lines(facts: Mapping[str, Any], geography: Geography) -> Iterator[str]:
    of_the_link = [
        f"{traffic_line(facts)}, {facts['air_s']:.1f} s on the air",
        f"energy: {facts['energy_mj']:,.0f} mJ in all, {facts['busiest_mote_mj']:.0f} at the busiest mote",
    ]
    return lines_of(facts, of_the_link, geography)
