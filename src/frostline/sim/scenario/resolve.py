"""From a scenario file to a `ResolvedScenario`: read its other files, place the motes, pick who is hit.

All that can be wrong with a scenario is found here or in `schema`, before anything starts.
"""

import math
import random
from bisect import bisect_right
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import astuple

from frostline.drone.resizing import resized
from frostline.errors import UserError
from frostline.formats.dates import checked_start
from frostline.formats.marks import PLACES_MAX
from frostline.formats.probe import probe_at
from frostline.formats.survey import HOUR_S, ids_max
from frostline.formats.visit import Sizing
from frostline.geo.geography import UNKNOWN, Geography
from frostline.inputs.layouts import DEFAULT_BATTERY_J, load_layout
from frostline.inputs.links import read_links
from frostline.inputs.outlines import load_outline
from frostline.inputs.tables import mote_id
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import check_settings
from frostline.record.events import GatewayRow
from frostline.sim.faults import KINDS, Fault, Wipe, refuse_vast_skew
from frostline.sim.random_streams import stream
from frostline.sim.scenario import csv_inputs, placement
from frostline.sim.scenario.reference import reference_basin
from frostline.sim.scenario.resolved import Basin, FlightPlan, ResolvedScenario
from frostline.sim.scenario.schema import (
    BasinTable,
    FaultTable,
    RadioTable,
    Scenario,
    Selection,
    fault_from,
    read_scenario,
    scenario_from,
)
from frostline.sim.scenario.shadowing import shadowed_basin, shadowed_links

_MOTES_MAX = PLACES_MAX - ids_max(0)  # as the settings require, which are checked only once a basin is built


def load_scenario(
    path: Path, protocol: str = DEFAULT_PROTOCOL, radio: str | None = None, link_layer: str | None = None
) -> ResolvedScenario:
    """Read a scenario's file and resolve it.

    Its settings must suit `protocol`, and the `radio` and `link_layer` if those are to replace the file's.
    """
    return _resolve(read_scenario(path), path, protocol, radio, link_layer)


def resolve_scenario(
    table: Mapping[str, Any], path: Path = Path("scenario.toml"), protocol: str = DEFAULT_PROTOCOL
) -> ResolvedScenario:
    """Resolve a scenario made in memory, as if it were the file at `path`."""
    return _resolve(scenario_from(table, path), path, protocol)


def lone_fault(
    table: Mapping[str, Any], basin: Basin, seed: int, number: int, destroyed: Iterable[int]
) -> Fault:
    """Resolve one more fault, given as a scenario's `table`, for a run that is under way."""
    selector = _Selector(basin, Path())
    for mote in destroyed:
        selector.destroyed_at[mote] = 0.0
    return _fault(fault_from(table), number, seed, selector, "")


def _resolve(
    scenario: Scenario, path: Path, protocol: str, radio: str | None = None, link_layer: str | None = None
) -> ResolvedScenario:
    basin = _basin(scenario.basin, scenario.radio, scenario.seed, path)
    selector = _Selector(basin, path.parent)
    _add_motes(scenario, basin, selector, path)
    traffic = None
    if scenario.traffic and scenario.traffic.readings:
        readings = path.parent / scenario.traffic.readings
        traffic = csv_inputs.read_traffic(readings, f"{path}: traffic: `readings`: ", len(basin))
    faults = _absences(scenario, selector) + _faults(scenario, selector, path)
    flights = _flights(scenario, selector, path)
    resolved = ResolvedScenario(
        scenario.name,
        scenario.seed,
        scenario.hours,
        scenario.readings_per_hour,
        basin,
        faults,
        flights,
        traffic,
        scenario.window_hours,
        scenario.quorum,
        scenario.holders,
        added_at_s=tuple(at * HOUR_S for at in selector.added_at),
        depths_m=_depths(scenario, path),
        may_grow=scenario.may_grow,
        flash_bytes=scenario.flash_bytes,
        record_bytes=scenario.record_bytes,
        start_unix_s=_start(scenario, path),
        board=scenario.radio.board,
    ).on_radio(scenario.radio.model, scenario.radio.link_layer, f"{path}: ")
    resolved = resolved.on_radio(radio, link_layer)
    gateways = (GatewayRow(one.mote, one.uplink_bytes_per_hour) for one in scenario.gateway)
    resolved = resolved.with_gateways(gateways, f"{path}: gateway: ")
    check_settings(survey := resolved.survey(protocol, b""), f"{path}: ", is_trial=True)
    for change in (flight.change for flight in flights if flight.change):
        try:
            survey = resized(survey, change)
        except UserError as error:
            raise UserError(f"{path}: flight: `change`: {error}") from error
    return resolved


def _depths(scenario: Scenario, path: Path) -> tuple[float, ...]:
    try:
        probe = probe_at(scenario.depths_m or ())
    except ValueError as error:
        raise UserError(f"{path}: `depths_m`: {error}; write them as in [0, 0.2, 0.5]") from error
    return probe.depths_m if probe else ()


def _start(scenario: Scenario, path: Path) -> int | None:
    if scenario.start is None:
        return None
    return int(checked_start(scenario.start, f"{path}: `start`").timestamp())


def _basin(basin: BasinTable, radio: RadioTable, seed: int, path: Path) -> Basin:
    """Build the motes' positions, batteries and links from the [basin] and [radio] of the
    scenario at `path`.
    """

    def file_of(table: str, key: str, name: str) -> tuple[Path, str]:
        return path.parent / name, f"{path}: {table}: `{key}`: "

    range_m = 0.0
    rng = np.random.default_rng(stream(seed, "layout").getrandbits(128))
    if basin.motes:
        if basin.motes > _MOTES_MAX:
            raise UserError(f"{path}: basin: `motes` is {basin.motes:,}; make it {_MOTES_MAX:,} or less")
        batteries_j = [DEFAULT_BATTERY_J] * basin.motes
        ground = placement.square(basin.motes)
        geography = UNKNOWN
        if basin.outline:
            ground, origin = load_outline(*file_of("basin", "outline", basin.outline))
            geography = Geography(origin)
        if radio.shadowing:
            points, links = (
                reference_basin(basin.motes, radio.shadowing, seed)
                if basin.shape
                else shadowed_basin(ground, basin.motes, radio.shadowing, rng)
            )
            return Basin([(x, y) for x, y in points.tolist()], batteries_j, links, geography)
        points = placement.scatter(ground, basin.motes, rng)
        if radio.neighbours:
            points, range_m = placement.join_up(points, ground, radio.neighbours, rng)
    else:
        layout_file = file_of("basin", "layout", str(basin.layout))
        layout_m, batteries_j, geography = load_layout(*layout_file)
        points = np.array(layout_m)
        range_m = placement.range_for(points, radio.neighbours or 0)
    if radio.links:
        links = read_links(*file_of("radio", "links", radio.links), len(points))
    elif radio.shadowing:
        links = shadowed_links(points, radio.shadowing, rng)
    else:
        links = placement.links_within(points, range_m, radio.loss or 0.0)
    return Basin([(x, y) for x, y in points.tolist()], batteries_j, links, geography)


class _Selector:
    """Picks the motes that a scenario's fault or flight names, knowing when each was added or destroyed."""

    def __init__(self, basin: Basin, folder: Path) -> None:
        self._positions_m = basin.positions_m
        self._folder = folder
        self.deployed = len(basin)
        self.added_at: list[float] = []  # of each later mote
        self.destroyed_at = [math.inf] * len(basin)

    def _placed_by(self, at: float) -> int:
        return self.deployed + bisect_right(self.added_at, at)

    def select(self, event: Selection, where: str, rng: random.Random) -> list[int]:
        motes = self._placed_by(event.at)
        chosen = list(range(motes))
        if event.motes is not None:
            chosen = list(self.named(event.motes, f"{where}`motes`: "))
        elif event.motes_file is not None:
            file = self._folder / event.motes_file
            chosen = csv_inputs.read_ids(file, f"{where}`motes_file`: ", len(self._positions_m))
        elif event.fraction is not None:
            standing = self.standing(chosen, event.at)
            chosen = rng.sample(standing, min(round(event.fraction * motes), len(standing)))
        elif event.disc is not None:
            centre_m = event.disc.x, event.disc.y
            chosen.sort(key=lambda mote: math.dist(self._positions_m[mote], centre_m))
            del chosen[round(event.disc.fraction * motes) :]
        return sorted(set(chosen))

    def named(self, motes: list[int], where: str) -> tuple[int, ...]:
        return tuple(sorted({mote_id(mote, len(self._positions_m), where) for mote in motes}))

    def standing(self, motes: list[int], at: float) -> list[int]:
        placed = self._placed_by(at)
        return [mote for mote in motes if mote < placed and self.destroyed_at[mote] > at]


def _add_motes(scenario: Scenario, basin: Basin, selector: _Selector, path: Path) -> None:
    """Add the scenario's later motes to the basin.

    They take the next ids, in order of time and then of the motes that they stand beside.
    """
    for place, table in sorted(enumerate(scenario.add), key=lambda entry: entry[1].at):
        where = f"{path}: add {place + 1}: "
        for old in selector.select(table, where, stream(scenario.seed, "add", place)):
            basin.add_beside(old, DEFAULT_BATTERY_J)
            selector.added_at.append(table.at)
            selector.destroyed_at.append(math.inf)
        if len(basin) > ids_max(selector.deployed):
            raise UserError(f"{where}this survey has ids for {ids_max(selector.deployed):,} motes; add fewer")


def _absences(scenario: Scenario, selector: _Selector) -> list[Fault]:
    """The faults that keep each mote that is added later out of the run until then.

    Such a mote is down from hour 0 and then boots on blank flash, so the fault is a wipe.
    """
    by_hour: dict[float, list[int]] = {}
    for mote, at in enumerate(selector.added_at, selector.deployed):
        by_hour.setdefault(at, []).append(mote)
    return [
        Wipe(number=number, at_s=0.0, motes=tuple(motes), until_s=at * HOUR_S)
        for number, (at, motes) in enumerate(by_hour.items(), len(scenario.fault))
    ]


def _faults(scenario: Scenario, selector: _Selector, path: Path) -> list[Fault]:
    faults: list[Fault] = []
    for number, table in sorted(enumerate(scenario.fault), key=lambda entry: entry[1].at):
        where = f"{path}: fault {number + 1}: "
        fault = _fault(table, number, scenario.seed, selector, where)
        refuse_vast_skew(fault, faults, where)
        faults.append(fault)
    return faults


def _fault(table: FaultTable, number: int, seed: int, selector: _Selector, where: str) -> Fault:
    motes = selector.standing(selector.select(table, where, stream(seed, "fault", number)), table.at)
    kind = KINDS[table.kind]
    if kind.is_fatal:
        for mote in motes:
            selector.destroyed_at[mote] = table.at
    keys: dict[str, Any] = table.keys
    if "seed" in kind.columns():
        keys["seed"] = stream(seed, table.kind, number).getrandbits(48)
    until_s = None if table.until is None else table.until * HOUR_S
    return kind(number=number, at_s=table.at * HOUR_S, motes=tuple(motes), until_s=until_s, **keys)


def _flights(scenario: Scenario, selector: _Selector, path: Path) -> list[FlightPlan]:
    flights: list[FlightPlan] = []
    for place, table in sorted(enumerate(scenario.flight), key=lambda entry: entry[1].at):
        where = f"{path}: flight {place + 1}: "
        motes = selector.select(table, where, stream(scenario.seed, "flight", place))
        retire = selector.named(table.retire or [], f"{where}`retire`: ")
        briefs = None if table.briefs is None else selector.named(table.briefs, f"{where}`briefs`: ")
        roll_call = not table.selections
        change = Sizing(*astuple(table.change)) if table.change else None
        upkeep = retire, briefs, bool(table.new_key), change
        flights.append(FlightPlan(len(flights), table.at * HOUR_S, tuple(motes), roll_call, *upkeep))
    return flights
