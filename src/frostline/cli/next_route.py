"""Where to fly next, after a flight that left an hour undecodable: as a CSV, as a mission and in words."""

from collections.abc import Collection, Mapping
from hashlib import sha256
from pathlib import Path
from typing import Any

from frostline.atomic_write import in_the_way
from frostline.cli.flight_report import some
from frostline.csv_files import write_rows
from frostline.drone.flight import Flight, FlightResult, FlightSetup
from frostline.drone.missions import SUFFIX, VISIT_S, Mission, write_mission
from frostline.drone.routes import where_next
from frostline.geo.geography import Geography

NEXT_CSV = "next.csv"
NEXT_MISSION = f"next{SUFFIX}"
NEXT_DIGESTS = ".next-digests"  # of those two as a flight wrote them, since a team's own look the same
_SPARE_WAYPOINTS = 3
_HOLD_S = 3 * VISIT_S  # over each waypoint, so that a visit that breaks off can be begun afresh


def require_own_next_route(folder: Path) -> None:
    known = (folder / NEXT_DIGESTS).read_bytes() if (folder / NEXT_DIGESTS).exists() else b""
    for path, digest in _digests(folder).items():
        if digest not in known:
            raise in_the_way(path)


def _digests(folder: Path) -> dict[Path, bytes]:
    paths = filter(Path.is_file, (folder / NEXT_CSV, folder / NEXT_MISSION))
    return {path: sha256(path.read_bytes()).hexdigest().encode() for path in paths}


def write_next_route(
    folder: Path, setup: FlightSetup, flight: Flight, outcome: FlightResult, passed: Collection[int]
) -> dict[str, Any]:
    """Returns its facts. It leads to members that are not among `passed`, and whose places are known."""
    placed = setup.placed
    heard = [mote for mote, visit in flight.visits.items() if visit.state != "silent" and mote in placed]
    untried = [mote for mote in placed if mote in flight.rosters.standing and mote not in passed]
    places = outcome.motes_wanted and outcome.motes_wanted + _SPARE_WAYPOINTS
    waypoints = where_next(placed, heard, untried, places) if untried and places else []
    for name in NEXT_CSV, NEXT_MISSION, NEXT_DIGESTS:
        (folder / name).unlink(missing_ok=True)
    origin, figures = setup.geography.origin, None
    if waypoints and origin:
        rows = [(*place_m, *origin.locate(*place_m)) for place_m in waypoints]
        write_rows(folder / NEXT_CSV, "x,y,longitude,latitude", rows)
        mission = Mission(waypoints, hold_s=_HOLD_S)
        write_mission(folder / NEXT_MISSION, mission, origin)
        figures = mission.figures()
    elif waypoints:
        write_rows(folder / NEXT_CSV, "x,y", waypoints)
    if waypoints:
        (folder / NEXT_DIGESTS).write_bytes(b"\n".join(_digests(folder).values()))
    return {"next_waypoints": waypoints, "next_mission": figures}


def advice_of(facts: Mapping[str, Any], geography: Geography, how: str = "") -> str | None:
    """`how` follows the places."""
    if not (waypoints := facts["next_waypoints"]):
        return None
    words = [geography.place_text(*place_m) for place_m in waypoints]
    if not facts["next_mission"]:
        return f"fly over {some(words)}{how}"
    mission = f"{Path(facts['folder']) / NEXT_MISSION}, {Mission(waypoints, hold_s=_HOLD_S).describe()}"
    return f"fly over {some([f'({place})' for place in words])}{how}\nas a mission: {mission}"
