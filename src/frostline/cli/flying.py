"""A flight as its pilot sees it: the route, progress by hour, the files left behind, and what to do next."""

import random
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import astuple
from pathlib import Path
from typing import Any, NamedTuple

from rich.console import Console
from rich.live import Live
from rich.text import Text

from frostline.csv_files import append_rows, write_rows
from frostline.drone.archive import open_archive
from frostline.drone.coverage import name_spans
from frostline.drone.flight import Flight, FlightSetup
from frostline.drone.routes import Point, lawnmower, met_along, where_next
from frostline.errors import UserError, writing
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES
from frostline.testbed.drone_link import DroneLink
from frostline.testbed.scenario.csv_inputs import read_waypoints

_VISITS = "flight,at,order,mote,x,y,state,codewords,useful,received_bytes,sent_bytes,energy_mj"
_BARS = "·▁▂▃▄▅▆▇█"
_SPARE_WAYPOINTS = 3
_SHOWN_MAX = 8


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
    with open_archive(out / "archive.sqlite", create=True) as archive:
        flight = Flight(setup, link, archive)
        if retire:
            flight.retire(retire)
        _fly(setup, flight, route, roll_call)
        outcome = flight.land()
        new_readings = archive.flights()[flight.number].new_readings
        hours = archive.hours()
    _add_visits(out / "visits.csv", setup, flight, link)
    visits = flight.visits
    bill = link.total()
    roster = flight.rosters.standing
    states = Counter(visit.state for visit in visits.values())
    tried = [mote for mote, visit in visits.items() if visit.state != "silent"]
    untried = [mote for mote in range(setup.survey.motes) if mote in roster and mote not in visits]
    places = outcome.motes_wanted and outcome.motes_wanted + _SPARE_WAYPOINTS
    waypoints = where_next(setup.positions_m, tried, untried, places) if untried and places else []
    if waypoints:
        write_rows(out / "next.csv", "x,y", waypoints)
    else:
        (out / "next.csv").unlink(missing_ok=True)
    return {
        "flight": flight.number,
        "at": round(flight.at_s / HOUR_S, 6),
        "complete": not outcome.gaps,
        "gaps": outcome.gaps,
        "new_readings": new_readings,
        "hours": [
            hour._asdict() | {"missing_rank": outcome.missing_rank.get(hour.hour, 0)}
            for hour in hours[flight.hours.start :]
        ],
        "motes": {state: states[state] for state in ("current", "behind", "silent")},
        "motes_pulled": sum(visit.useful > 0 for visit in visits.values()),
        "quorum": setup.survey.quorum,
        "suspects": sorted(flight.decoder.suspects),
        "received_bytes": bill.received_bytes,
        "sent_bytes": bill.sent_bytes,
        "air_s": round(bill.air_s, 3),
        "energy_mj": round(bill.energy_mj, 3),
        "busiest_mote_mj": round(max(each.energy_mj for each in link.bills.values()), 3),
        "flown_m": round(max(route.flown_m[mote] for mote in visits)) if route.flown_m else None,
        "roster": {"version": roster.version, "motes": roster.size, "called": roll_call},
        "roll_call": flight.roll_call and flight.roll_call._asdict(),
        "retired": len(flight.rosters.retired),
        "next_waypoints": waypoints,
        "folder": str(out),
    }


def lines_of(facts: Mapping[str, Any]) -> Iterator[str]:
    motes = facts["motes"]
    new = facts["new_readings"]
    folder = Path(facts["folder"])
    verdicts = Counter(hour["verdict"] for hour in facts["hours"])
    tally = ", ".join(f"{count} {verdict}" for verdict, count in sorted(verdicts.items()))
    yield f"flight {facts['flight']} at hour {facts['at']:g}: {new:,} new readings; window's hours: {tally}"
    flown = "" if facts["flown_m"] is None else f", in {facts['flown_m'] / 1_000:.1f} km"
    yield (
        f"motes: {motes['current']:,} current (a quorum is {facts['quorum']:,}), {motes['behind']:,} behind,"
        f" {motes['silent']:,} silent; {facts['motes_pulled']:,} added rank{flown}"
    )
    ratio = f" ({facts['received_bytes'] / (new * PAYLOAD_BYTES):.2f} times the readings)" if new else ""
    yield (
        f"radio: {facts['received_bytes']:,} bytes received{ratio}, {facts['sent_bytes']:,} sent,"
        f" {facts['air_s']:.1f} s on the air"
    )
    yield f"energy: {facts['energy_mj']:,.0f} mJ in all, {facts['busiest_mote_mj']:.0f} at the busiest mote"
    if facts["roll_call"]:
        yield _roll_call_line(facts)
    if facts["suspects"]:
        yield f"dropped false codewords from motes {_some([str(mote) for mote in facts['suspects']])}"
    yield f"archive: {folder / 'archive.sqlite'}"
    if facts["gaps"]:
        yield f"GAP: {name_spans(facts['gaps'])} of the archive may lack sealed readings"
    if short := [f"{h['hour']} lacks {h['missing_rank']}" for h in facts["hours"] if h["missing_rank"]]:
        yield f"rank missing, by hour: {_some(short)}"
    if facts["next_waypoints"]:
        places = _some([f"({x:.0f}, {y:.0f})" for x, y in facts["next_waypoints"]])
        yield f"fly over {places}, with --route {folder / 'next.csv'}"
    elif short or not motes["current"] + motes["behind"]:
        yield "fly again later, or elsewhere: no mote on this route that answered has what is missing"
    elif set(verdicts) != {"complete"}:
        yield f"all that is known of is rebuilt; to be sure, one flight must hear {facts['quorum']:,} current"
    elif facts["gaps"]:
        yield f"no {facts['quorum']:,} motes on this route still hold all that sealed since those hours"


def _roll_call_line(facts: Mapping[str, Any]) -> str:
    roster = facts["roster"]
    call = facts["roll_call"]
    if call["stands"]:
        return f"roll call: the roster is version {roster['version']}, of {roster['motes']:,} motes"
    return (
        f"roll call: it fell short, and wrote nobody off. It heard {call['members_heard']:,} of the roster's"
        f" {call['members']:,} and {call['heard']:,} in all, and needs more than half and"
        f" {facts['quorum']:,}; --retire the motes that are gone for good"
    )


def _some(items: Sequence[str]) -> str:
    more = len(items) - _SHOWN_MAX
    return ", ".join(items[:_SHOWN_MAX]) + (f" and {more} more" if more > 0 else "")


def _fly(setup: FlightSetup, flight: Flight, route: FlightRoute, roll_call: bool) -> None:
    """On a terminal, each hour is a bar that fills with its rank."""
    console = Console(stderr=True)
    with Live(console=console, transient=True) as live:
        for _ in flight.fly(route.motes, to_the_end=roll_call):
            if console.is_terminal:
                live.update(Text(progress_of(flight, setup.survey.quorum)))
        for told, _ in enumerate(flight.call_roll() if roll_call else (), 1):
            live.update(f"handing out the roster: {told:,} motes")


def progress_of(flight: Flight, quorum: int) -> str:
    ranks = flight.decoder.ranks()
    hours = flight.hours
    bars = (_BARS[(len(_BARS) - 1) * have // need] for have, need in (ranks.get(h, (0, 1)) for h in hours))
    return (
        f"hour {hours.start} {''.join(bars)} {hours.stop - 1}\n{len(flight.decoder.partial):,} batches short"
        f" of rank; heard {len(flight.decoder.reaching):,} motes that count, of a quorum of {quorum:,}"
    )


def _add_visits(path: Path, setup: FlightSetup, flight: Flight, link: DroneLink) -> None:
    when = flight.number, round(flight.at_s / HOUR_S, 6)
    rows = []
    for order, (mote, *visit) in enumerate(map(astuple, flight.visits.values())):
        bill = link.bills[mote]
        costs = bill.received_bytes, bill.sent_bytes, round(bill.energy_mj, 3)
        rows.append((*when, order, mote, *setup.positions_m[mote], *visit, *costs))
    append_rows(path, rows if path.exists() else [_VISITS.split(","), *rows])
