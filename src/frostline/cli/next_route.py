"""Where to fly next, after a flight that left readings behind: as a CSV, as a mission and in words."""

from collections.abc import Collection, Mapping, Sequence
from hashlib import sha256
from pathlib import Path
from typing import Any

import click

from frostline.atomic_write import atomic_writes, in_the_way, sync
from frostline.cli.flight_report import some
from frostline.csv_files import write_rows
from frostline.drone.flight import Flight, FlightResult, FlightSetup
from frostline.errors import UserError, writing
from frostline.geo.geography import Geography, Point
from frostline.plan.visits import longest_visit_s
from frostline.routes.mission_files import PLAN, TEXT
from frostline.routes.missions import Mission, mission_text
from frostline.routes.paths import where_next

NEXT_CSV = "next.csv"
NEXT_MISSIONS = f"next{TEXT}", f"next{PLAN}"
NEXT_DIGESTS = ".next-digests"  # of those as a flight wrote them, since a team's own look the same
_SPARE_WAYPOINTS = 3
_WAYPOINTS_MAX = 50  # of a route over every mote that may have held readings. More need the usual flight
_VISITS_HELD = 3  # over each waypoint, so that a visit that breaks off can be begun afresh
_HOLD_MIN_S = 42  # for the calls that wake its motes, however little those hold


def require_own_next_route(folder: Path) -> None:
    if foreign := _foreign_files(folder):
        raise in_the_way(foreign[0])


def _foreign_files(folder: Path) -> list[Path]:
    known = (folder / NEXT_DIGESTS).read_bytes() if (folder / NEXT_DIGESTS).exists() else b""
    paths = filter(Path.is_file, (folder / name for name in (NEXT_CSV, *NEXT_MISSIONS)))
    return [path for path in paths if _digest_of(path) not in known]


def _digest_of(path: Path) -> bytes:
    return sha256(path.read_bytes()).hexdigest().encode()


def write_next_route(
    folder: Path, setup: FlightSetup, flight: Flight, outcome: FlightResult, passed: Collection[int]
) -> dict[str, Any]:
    """Write a route that would fill the archive's gaps, and return its facts for the flight's report.

    It leads to the roster's motes that this flight has not `passed`, if their positions are known.
    """
    placed = setup.placed
    heard = [mote for mote, visit in flight.visits.items() if visit.state != "silent" and mote in placed]
    untried = [mote for mote in placed if mote in flight.rosters.members.standing and mote not in passed]
    places = outcome.motes_wanted and outcome.motes_wanted + _SPARE_WAYPOINTS
    if not places and len(outcome.may_hold) <= _WAYPOINTS_MAX:
        untried = [mote for mote in outcome.may_hold if mote in placed and mote not in passed]
        places = len(untried)
    waypoints = where_next(placed, heard, untried, places) if untried and places else []
    foreign = _foreign_files(folder)  # which were saved there during the flight
    for name in NEXT_CSV, *NEXT_MISSIONS, NEXT_DIGESTS:
        if folder / name not in foreign:
            (folder / name).unlink(missing_ok=True)
    figures = None
    if waypoints and foreign:
        click.echo(f"frostline: {foreign[0]} is not this drone's, so no route was written", err=True)
    elif waypoints:
        try:
            figures = _write_route(folder, waypoints, setup)
        except UserError as error:  # the flight's verdicts and warnings must still be told
            click.echo(f"frostline: {error}; no route was written, but the archive has all", err=True)
    return {"next_waypoints": waypoints, "next_mission": figures}


def _write_route(folder: Path, waypoints: Sequence[Point], setup: FlightSetup) -> dict[str, Any] | None:
    """Write `waypoints` as a CSV file and as mission files, and return the mission's length and time.

    No file gets its final name until its digest is on disk.
    """
    hold_s = max(round(_VISITS_HELD * longest_visit_s(setup.survey)), _HOLD_MIN_S)
    mission, origin = Mission(waypoints, hold_s=hold_s), setup.geography.origin
    with writing(folder), atomic_writes() as draft:
        drafts = [draft(folder / NEXT_CSV)]
        if origin:
            rows = [(*place_m, *origin.locate(*place_m)) for place_m in waypoints]
            write_rows(drafts[0], "x,y,longitude,latitude", rows)
            for name in NEXT_MISSIONS:
                drafts.append(draft(folder / name))
                drafts[-1].write_text(mission_text(Path(name).suffix, mission, origin))
        else:
            write_rows(drafts[0], "x,y", waypoints)
        (folder / NEXT_DIGESTS).write_bytes(b"\n".join(map(_digest_of, drafts)))
        for path in *drafts, folder / NEXT_DIGESTS, folder:
            sync(path)
    return mission.figures() | {"hold_s": hold_s} if origin else None


def advice_of(facts: Mapping[str, Any], geography: Geography) -> str | None:
    if not (waypoints := facts.get("next_waypoints")):
        return None
    is_rehearsal = "flown_m" in facts
    how = f", with --route {Path(facts['folder']) / NEXT_CSV}" if is_rehearsal else ""
    words = [geography.place_text(*place_m) for place_m in waypoints]
    if not facts["next_mission"]:
        return f"fly over {some(words)}{how}"
    text, plan = NEXT_MISSIONS
    flown = Mission(waypoints, hold_s=facts["next_mission"]["hold_s"]).describe()
    return (
        f"fly over {some([f'({place})' for place in words])}{how}\n"
        f"as a mission from the first of them: {Path(facts['folder']) / text}, {flown}"
        f" ({plan} for QGroundControl)"
    )
