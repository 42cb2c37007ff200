"""From a seed to a plain scenario: a quiet start, a period of faults, a roll call and a healed phase.

A scenario longer than the window has a period of faults at each end. Ground and deaths are drawn again until
the survivors hold together, so that sealing is owed again after the last roll call.
"""

import math
import random
from pathlib import Path
from typing import NamedTuple

from frostline.audit.promises.p7_liveness import PACED_MOTES
from frostline.audit.torture.fault_schedule import FaultSchedule, Table
from frostline.audit.torture.lost_blocks import with_lost_blocks
from frostline.audit.torture.radio import as_lasting, radio_table
from frostline.audit.torture.settings import draw_settings
from frostline.audit.torture.terrain import GROUNDS, Terrain, draw_shadowed_terrain, draw_terrain
from frostline.audit.torture.traffic import TRAFFIC, draw_traffic
from frostline.audit.torture.wear import with_wear
from frostline.csv_files import write_rows
from frostline.formats.board import Board
from frostline.formats.survey import DIRECT, quorum_of
from frostline.inputs.layouts import DEFAULT_BATTERY_J
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.resolved import GradeName

USUAL_MOTES = 300
_LONG_EVERY = 25
_QUIET_START_HOURS = 1.2
_HEALED_HOURS = 6.4  # long enough for a backlog to fall due
_SHORT_HEALED_HOURS = 3.6  # long enough for the slower tier to
_FAULTY_HOURS = 5
_CALM_HOURS = 0.1  # between the last of the wear and the roll call
_FLIGHT_EVERY_HOURS = 12
_SEAL_FLIGHTS = 2


class DrawnScenario(NamedTuple):
    """A scenario as the tables of its file, and what the torture adds to it."""

    table: Table
    seal_flights: list[float]  # after each of these hours, a flight is to follow the next seal at once
    healed_at: float


def draw(
    seed: int,
    folder: Path,
    fewest_motes: int = USUAL_MOTES,
    shadowed: bool = False,
    draws_settings: bool = False,
    link_layer: str = DIRECT,
    loses_blocks: bool = False,
    board: Board | None = None,
    wears: bool = False,
    protocol: str = DEFAULT_PROTOCOL,
) -> DrawnScenario:
    """Writes the scenario's layout, links and readings in `folder`. Shadowed links also fade."""
    rng = stream(seed, "torture")
    motes = fewest_motes * rng.choice((20, 20, 21, 22)) // 20
    motes = min(motes, max(fewest_motes, PACED_MOTES))  # promise 7 sets no pace beyond
    k = 4 * motes // 15
    settings = draw_settings(seed, motes, k, protocol=protocol) if draws_settings else {}
    quorum = settings.get("quorum", quorum_of(k))
    ground = rng.choice(GROUNDS)
    grey = rng.random() < 0.4
    traffic = rng.choice(TRAFFIC)
    grade: GradeName = "harsh" if grey else "rough"
    radio = grade if shadowed else "grey" if grey else "lossy"
    ground = "square" if shadowed and ground == "camps" else ground
    is_long = seed % _LONG_EVERY == 0
    hours = round(rng.uniform(60, 64) if is_long else rng.uniform(8, 14), 2)
    healed_at = round(hours - (_HEALED_HOURS if hours > 10 else _SHORT_HEALED_HOURS) + rng.random() / 100, 5)
    while True:
        if shadowed:
            terrain = draw_shadowed_terrain(ground, grade, motes, rng)
        else:
            terrain = draw_terrain(ground, grey, motes, rng)
        frail = set(rng.sample(range(motes), rng.randint(0, 3)))
        schedule = _draw_schedule(
            FaultSchedule(terrain.positions_m, frail, rng, shadowed), healed_at, is_long, rng
        )
        if 6 * max(terrain.stranded(set()), terrain.stranded(schedule.dead)) <= quorum:
            break
    schedule.fly(healed_at)
    schedule.fly(hours - rng.uniform(0.001, 0.01))
    batteries_j = {mote: round(rng.uniform(0.6, 2), 2) for mote in sorted(frail)}
    write_terrain(folder, terrain, {})
    write_rows(
        folder / "readings.csv", "at,mote,payload", draw_traffic(traffic, terrain.positions_m, k, hours, rng)
    )
    table = {
        "name": f"{ground}-{radio}-{traffic}",
        "seed": seed,
        "hours": hours,
        "readings_per_hour": k,
        **settings,
        "basin": {"layout": "motes.csv"},
        "radio": radio_table(link_layer, board),
        "traffic": {"readings": "readings.csv"},
        "fault": sorted(schedule.faults, key=lambda fault: fault["at"]),
        "flight": sorted(schedule.flights, key=lambda flight: flight["at"]),
    }
    scenario = resolve_scenario(table, folder / "scenario.toml", protocol)
    write_terrain(folder, terrain, as_lasting(batteries_j, scenario))
    if loses_blocks:
        table = with_lost_blocks(table, schedule, stream(seed, "lost blocks"))
    if wears:
        table = with_wear(table, terrain.positions_m, healed_at - _CALM_HOURS, folder, stream(seed, "wear"))
    return DrawnScenario(
        table, sorted(round(rng.uniform(0.5, healed_at), 5) for _ in range(_SEAL_FLIGHTS)), healed_at
    )


def _draw_schedule(
    schedule: FaultSchedule, healed_at: float, is_long: bool, rng: random.Random
) -> FaultSchedule:
    calm_at = round(healed_at - rng.uniform(0.01, 0.3), 5)
    if not is_long:
        schedule.add_faults(_QUIET_START_HOURS, calm_at)
        return schedule
    schedule.add_faults(_QUIET_START_HOURS, _FAULTY_HOURS)
    if rng.random() < 0.5:
        schedule.add_long_partition()
    for hour in range(_FLIGHT_EVERY_HOURS, math.floor(calm_at - _FAULTY_HOURS), _FLIGHT_EVERY_HOURS):
        schedule.fly(hour + rng.random())
    schedule.add_faults(calm_at - _FAULTY_HOURS, calm_at)
    return schedule


def write_terrain(folder: Path, terrain: Terrain, batteries_j: dict[int, float]) -> None:
    places = enumerate(terrain.positions_m.tolist())
    layout = ((mote, *place, batteries_j.get(mote, DEFAULT_BATTERY_J)) for mote, place in places)
    write_rows(folder / "motes.csv", "id,x,y,battery_j", layout)
    write_rows(
        folder / "links.csv",
        "src,dst,delivery",
        sorted((*link, share) for link, share in terrain.deliveries.items()),
    )
