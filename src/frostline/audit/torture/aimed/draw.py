"""From a seed to a plain scenario: a small basin, a few large faults, and more than a window of flights."""

import math
import random
from pathlib import Path

from frostline.audit.record import Points
from frostline.audit.torture.aimed.assumptions import keeps_the_assumptions
from frostline.audit.torture.aimed.clocks import draw_clocks
from frostline.audit.torture.aimed.faults import AimedFaults
from frostline.audit.torture.aimed.flights import draw_flights, draw_roll_calls
from frostline.audit.torture.aimed.steps import hour_of_a_step
from frostline.audit.torture.aimed.upkeep import draw_upkeep
from frostline.audit.torture.draw import DrawnScenario, write_terrain
from frostline.audit.torture.fault_schedule import Table
from frostline.audit.torture.lost_blocks import with_aimed_lost_blocks
from frostline.audit.torture.radio import radio_table
from frostline.audit.torture.settings import draw_settings
from frostline.audit.torture.terrain import Terrain, draw_shadowed_terrain, draw_terrain
from frostline.audit.torture.traffic import draw_traffic
from frostline.audit.torture.wear import season_of, with_wear
from frostline.csv_files import write_rows
from frostline.formats.board import Board
from frostline.formats.survey import DEFAULT_WINDOW_HOURS, DIRECT, PAYLOAD_BYTES, quorum_of
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolved import GradeName

# Motes, and k. Under half of them are a quorum, and a batch has more than one symbol, as in a real basin.
_SIZES = ((90, 30), (90, 32), (96, 32), (100, 32), (100, 36), (110, 36), (120, 40), (150, 45))
_WINDOWS_HOURS = (6, 8, 8, 12)
_GROUNDS = ("square", "square", "square", "holes", "strip", "camps")
_GRADES: tuple[GradeName, ...] = ("rough", "rough", "harsh")
_WHOLE_WINDOW_EVERY = 12  # seeds, and likewise:
_LOADED_EVERY = 30
_LOAD = 7  # times k,
_LOADED_HOURS = 24  # for so long
_TURNS_CHANCE = 0.4
_STEP_CHANCE = 0.35

Offers = list[tuple[float, int, str]]


def draw(
    seed: int,
    folder: Path,
    protocol: str = DEFAULT_PROTOCOL,
    window_hours: int | None = None,
    shadowed: bool = False,
    draws_settings: bool = False,
    link_layer: str = DIRECT,
    with_upkeep: bool = False,
    with_clocks: bool = False,
    loses_blocks: bool = False,
    board: Board | None = None,
    wears: bool = False,
) -> DrawnScenario:
    """Writes the scenario's layout, links and readings in `folder`. Shadowed links may also fade."""
    rng = stream(seed, "aimed")
    season = season_of(seed) if wears and not (window_hours or draws_settings) else None
    is_loaded = seed % _LOADED_EVERY == 0 and not (window_hours or season)
    motes, k = _SIZES[0] if is_loaded else rng.choice(_SIZES)
    short = _WINDOWS_HOURS[0] if is_loaded else rng.choice(_WINDOWS_HOURS)
    window = window_hours or (DEFAULT_WINDOW_HOURS if seed % _WHOLE_WINDOW_EVERY == 1 else short)
    settings = draw_settings(seed, motes, k, window, protocol) if draws_settings else {}
    least_hours, offered = (_LOADED_HOURS, _LOAD * k) if is_loaded else (0, k)
    if season:
        motes, k, least_hours, offered = season.motes, season.k, season.least_hours, season.offers_an_hour
        window = rng.choice(season.windows_hours)
        settings = {"quorum": season.quorum, "holders": season.holders}
    quorum = settings.get("quorum", quorum_of(k))
    ground, terrain = _draw_ground(motes, quorum, shadowed, rng)
    write_terrain(folder, terrain, {})
    roll_calls = draw_roll_calls(window, least_hours, rng)
    hours = round(roll_calls[-1] + rng.uniform(0.01, 0.5), 2)
    table = {
        "name": f"{ground}-{motes}-w{window}" + (f"-{season.name}" if season else "-loaded" * is_loaded),
        "seed": seed,
        "hours": hours,
        "readings_per_hour": k,
        "window_hours": window,
        **settings,
        "basin": {"layout": "motes.csv"},
        "radio": radio_table(link_layer, board),
        "traffic": {"readings": "readings.csv"},
    }
    by_turns = rng.random() < _TURNS_CHANCE
    while True:
        schedule = AimedFaults(terrain.positions_m, quorum, roll_calls, window, hours, rng)
        if by_turns:
            schedule.add_turns()
        for _ in range(rng.randint(0, 3) if by_turns else rng.randint(3, 7)):
            schedule.add_fault(may_fade=shadowed)
        table |= {"fault": schedule.faults, "flight": draw_flights(schedule, roll_calls, hours, rng)}
        if keeps_the_assumptions(table, folder):
            break
    offers = _draw_offers(terrain.positions_m, schedule, offered, hours, rng)
    if with_upkeep and (upkeep := draw_upkeep(table, schedule, motes, folder, stream(seed, "upkeep"))):
        table = upkeep.table | {"name": f"{table['name']}-upkeep"}
        offers = [(at, upkeep.source_for(mote, at), payload) for at, mote, payload in offers]
    write_rows(folder / "readings.csv", "at,mote,payload", offers)
    if rng.random() < _STEP_CHANCE and not (is_loaded or season):
        aimed = _with_a_fault_at_a_step(table, schedule, folder, protocol, rng)
        table = aimed if keeps_the_assumptions(aimed, folder) else table
    if with_clocks:
        table = draw_clocks(table, schedule, folder, stream(seed, "clocks"))
    if loses_blocks:
        table = with_aimed_lost_blocks(table, schedule, folder, stream(seed, "lost blocks"))
    if wears:
        table = with_wear(table, terrain.positions_m, hours, folder, stream(seed, "wear"))
    return DrawnScenario(table, [], 0)


def _draw_ground(motes: int, quorum: int, shadowed: bool, rng: random.Random) -> tuple[str, Terrain]:
    ground = rng.choice(_GROUNDS)
    grey = rng.random() < 0.15
    if shadowed:
        ground = "square" if ground == "camps" else ground
        grade = rng.choice(_GRADES)
        return f"{ground}-{grade}", draw_shadowed_terrain(ground, grade, motes, rng)
    while True:
        terrain = draw_terrain(ground, grey, motes, rng)
        if 12 * terrain.stranded(set()) <= quorum:
            return ground, terrain


def _draw_offers(
    positions_m: Points, schedule: AimedFaults, k: int, hours: float, rng: random.Random
) -> Offers:
    """One mote may take a large share of them. Sensors may be stuck, and give one payload for ever."""
    offers = draw_traffic(rng.choice(("even", "even", "instant", "lull")), positions_m, k, hours, rng)
    busy = schedule.single_mote
    share = rng.choice((0, 0.05, 0.2))
    stuck = bytes(PAYLOAD_BYTES).hex() if rng.random() < 0.2 else None
    return [(at, busy if rng.random() < share else mote, stuck or payload) for at, mote, payload in offers]


def _with_a_fault_at_a_step(
    table: Table, schedule: AimedFaults, folder: Path, protocol: str, rng: random.Random
) -> Table:
    """One more fault, or a roll call. It comes last in the file, so that all before it plays as it did."""
    after, until = min(schedule.when(), schedule.when())
    at = min(hour_of_a_step(table, folder, protocol, after, rng), math.floor(table["hours"]))
    kind = rng.choice(("roll call", "roll call", "crash", "freeze", "partition", "wipe", "rollback"))
    motes = schedule.whom()
    if kind == "roll call":
        flight = (
            {"at": at} | rng.choice(({}, {"briefs": motes})) | ({"new_key": True} if "add" in table else {})
        )
        return table | {"flight": [*table["flight"], flight]}
    fault = {"at": at, "kind": kind, "until": round(at + until - after, 6), "motes": motes}
    if kind == "rollback":
        fault["to"] = round(max(at - rng.choice((0.001, 0.02, 1.2)), 0), 6)
    return table | {"fault": [*table["fault"], fault]}
