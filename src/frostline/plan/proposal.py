"""The *proposal* that `frostline plan` tests: a site, its motes and their settings.

It is read from a scenario, or from an outline or layout together with the command's options.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from frostline.device.radio import DRONE
from frostline.errors import UserError
from frostline.formats.cc2420 import POWER_DBM
from frostline.formats.origin import Origin
from frostline.formats.survey import DEFAULT_WINDOW_HOURS, FLASH_BYTES, MOTES_MAX
from frostline.geo.geography import Geography
from frostline.geo.terrain import Terrain, bounds_around, load_terrain
from frostline.inputs.layouts import DEFAULT_BATTERY_J, load_layout
from frostline.inputs.links import read_links
from frostline.inputs.outlines import is_outline, load_outline
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import check_settings, needs_differing_channels
from frostline.plan.diffraction import ANTENNA_M
from frostline.plan.grid import PLANNED_MAX, motes_needed, spread
from frostline.plan.landslides import BURIED_PERCENT
from frostline.plan.load_model import LinkGraph
from frostline.plan.radio import Radio, gain_needed_db, range_of
from frostline.plan.sampling import Sampling, describe_shortfalls, describe_size, sized
from frostline.plan.site import Site
from frostline.plan.sizing import describe_settings, settled, survivors_of
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.scenario.resolved import Basin, GradeName, ResolvedScenario
from frostline.sim.scenario.schema import read_scenario

_USUAL_GRADE: GradeName = "rough"
OF_A_LINK_BUDGET = "power_dbm", "sensitivity_dbm", "antenna_dbi"
_NOT_IN_A_SCENARIO = "terrain", "antenna_m", "buried_percent"
_MARGIN_SHARE = 0.25  # of the site's breadth: so much terrain is read around it, to fill the map


class Options(NamedTuple):
    """The options of `frostline plan`. Each is None if the command was not given it."""

    motes: int | None = None
    readings_per_hour: int | None = None
    range_m: float | None = None
    power_dbm: float | None = None
    sensitivity_dbm: float | None = None
    loss: float | None = None
    links: Path | None = None
    battery_j: float | None = None
    seed: int | None = None
    shadowing: GradeName | None = None
    quorum: int | None = None
    window_hours: int | None = None
    holders: int | None = None
    antenna_dbi: float | None = None
    depths: tuple[float, ...] | None = None
    terrain: Path | None = None
    terrain_in_metres: bool | None = None
    antenna_m: float | None = None
    buried_percent: int | None = None
    flash_bytes: int | None = None
    every: Callable[[int], Sampling] | None = None  # for so many motes, if a team's own words say it


@dataclass(frozen=True)
class Proposal:
    """A site and its settings, ready to be simulated.

    Its `scenario` has no fault and no flight. `radio` is None if the links were given as a table.
    """

    scenario: ResolvedScenario
    site: Site
    options: Options
    terrain: Terrain | None
    radio: Radio | None = None
    motes_needed: int | None = None  # by an outline
    is_outline: bool = False
    is_scenario: bool = False

    @property
    def range_m(self) -> float:
        return self.radio.range_m if self.radio else self.site.range_m

    @cached_property
    def sampling(self) -> Sampling | None:
        """What the site logs, if the team has said more of that than a rate."""
        return self.options.every(self.scenario.deployed) if self.options.every else None

    @property
    def antenna_m(self) -> float:
        return self.options.antenna_m or ANTENNA_M

    @property
    def buried_percent(self) -> int:
        return self.options.buried_percent or BURIED_PERCENT

    def describe_motes_needed(self) -> str | None:
        if self.motes_needed is None:
            return None
        motes, least = len(self.site.basin), self.motes_needed
        keeps_a_quorum = survivors_of(least) >= self.scenario.quorum  # a fitted one is left out
        does = f"cover the outline in one piece with this radio{' on this terrain' if self.terrain else ''}"
        if keeps_a_quorum:
            does += ", and keep a quorum after losing 40%"
        if least < motes:
            return (
                f"Only these {motes:,} motes were held against the budgets. {least:,} would {does},"
                " but may fail them."
            )
        return f"It takes {'at least ' if least > PLANNED_MAX else ''}{least:,} motes to {does}."

    def describe_settings(self) -> list[str]:
        survey = self.scenario.survey(DEFAULT_PROTOCOL, b"")
        given = survey if self.is_scenario else self.options
        shortfalls = describe_shortfalls(survey, self.sampling) if self.sampling else []
        return [*describe_size(survey), *shortfalls, *describe_settings(survey, given.quorum, given.holders)]

    def describe_ground(self) -> str:
        if not self.terrain:
            return (
                "Flat ground was assumed, so no ridge weakens a link or stands in the drone's way;"
                " --terrain takes an elevation model."
            )
        model = f"The terrain is from {self.terrain.path.name}, in cells of {self.terrain.cell_m:,.3g} m."
        if not self.radio:
            return f"{model} It shapes the missions and the map. The links are as they were given."
        return f"{model} It weakens links by knife-edge diffraction, with antennas {self.antenna_m:g} m up."

    def describe_radio(self) -> str:
        if self.radio:
            return self.radio.describe()
        return f"no radio was named; one must reach about {self.range_m:,.0f} m to give these links"

    def describe_power(self) -> str:
        """A sentence on how much more gain the given range needs than the CC2420 has, whose energy the plan
        assumes.
        """
        priced = f"Energy is priced for a CC2420 at {POWER_DBM} dBm."
        if (lacking_db := round(gain_needed_db(self.range_m))) <= 0:
            return priced
        return (
            f"{priced} This range takes about {lacking_db} dB more, from antennas or clear ground;"
            " an amplifier's energy is not counted."
        )


def read_proposal(
    path: Path,
    options: Options,
    radio: str | None = None,
    link_layer: str | None = None,
    origin: Origin | None = None,
    say: Callable[[str], None] = lambda _: None,
) -> Proposal:
    """Read what is to be planned from the file at `path`: a scenario, an outline or a layout.

    The simulated radio is the cc2420, unless the command or the scenario names another, or the rate needs the
    board's.
    """
    if not options.terrain:
        _refuse(options, ("antenna_m", "terrain_in_metres"), "it counts only with --terrain")
    _require_few_enough(options.motes or 0, "--motes asks for")
    say(f"reading {path}")
    if path.suffix == ".toml":
        proposal = _of_scenario(path, options, origin)
    elif is_outline(path, options.motes is not None):
        proposal = _of_outline(path, options, origin, say)
    else:
        proposal = _of_layout(path, options, origin)
    if proposal.terrain:
        proposal.terrain.require_sound(proposal.site.ground)
    basin = proposal.site.basin
    if options.battery_j:
        basin = replace(basin, batteries_j=[options.battery_j] * len(basin))
    scenario = replace(proposal.scenario, basin=basin, may_grow=True)
    if not (radio or link_layer) and needs_differing_channels(scenario.survey(DEFAULT_PROTOCOL, b"")):
        radio = "board"
    scenario = scenario.on_radio(radio, link_layer)
    check_settings(scenario.survey(DEFAULT_PROTOCOL, b""))
    return replace(
        proposal, scenario=scenario, site=replace(proposal.site, basin=basin, link_layer=scenario.link_layer)
    )


def _of_scenario(path: Path, options: Options, origin: Origin | None) -> Proposal:
    settled_by_it = tuple(name for name in Options._fields if name not in _NOT_IN_A_SCENARIO)
    _refuse(options, settled_by_it, "the scenario settles that")
    scenario = replace(load_scenario(path), faults=[], flights=[], added_at_s=())
    basin = replace(scenario.basin, geography=_placed(scenario.basin.geography, origin, path))
    written = read_scenario(path)
    if not (written.radio.model or written.radio.link_layer):
        scenario = replace(scenario, link_layer=DEFAULT_SLEEPING)
    ground = load_outline(path.parent / written.basin.outline).ground if written.basin.outline else None
    terrain = _terrain(options, basin.geography, basin.positions_m)
    return Proposal(scenario, Site.of(basin, ground), options, terrain, is_scenario=True)


def _of_outline(path: Path, options: Options, origin: Origin | None, say: Callable[[str], None]) -> Proposal:
    _refuse(options, ("links",), "links need a layout, not an outline")
    ground, its_origin = load_outline(path)
    geography = _placed(Geography(its_origin), origin, path)
    scenario = _scenario(path, options, options.motes)
    terrain = _terrain(options, geography, np.reshape(ground.bounds, (2, 2)))
    radio = _radio(options, terrain)
    # Settings that were fitted to the number of motes cannot call for more.
    is_fitted = options.every or scenario != _scenario(path, options, None)
    needed = motes_needed(
        ground, radio, None if is_fitted else scenario.survey(DEFAULT_PROTOCOL, b""), scenario.seed, say
    )
    motes = options.motes or needed
    if motes is None and terrain:
        raise UserError(
            f"{path}: on this terrain no grid of motes joins up the outline; raise --antenna-m, or give"
            " --motes to see where it parts, or plan a layout that has motes on the crests"
        )
    if motes is None:
        raise UserError(
            f"{path}: this radio cannot join up the outline, which is in pieces or very thin;"
            " plan each piece by itself, or give --motes to fill the largest"
        )
    need = f"{path} needs {needed:,} motes at a range of {radio.range_m:,.0f} m" if needed else str(path)
    _require_few_enough(motes, f"at a range of {radio.range_m:,.0f} m, {path} needs at least")
    points = spread(ground, motes)
    links = radio.links(points, scenario.seed)
    if not LinkGraph(links).good.nnz:
        raise UserError(
            f"{need}, and with {motes:,} no link delivers half both ways; give more, or more range"
        )
    basin = Basin([(x, y) for x, y in points.tolist()], [DEFAULT_BATTERY_J] * motes, links, geography)
    return Proposal(
        scenario, Site.of(basin, ground, radio.sure_range_m), options, terrain, radio, needed, is_outline=True
    )


def _of_layout(path: Path, options: Options, origin: Origin | None) -> Proposal:
    _refuse(options, ("motes",), "the layout settles that")
    positions_m, batteries_j, geography = load_layout(path)
    _require_few_enough(len(positions_m), f"{path} has")
    geography = _placed(geography, origin, path)
    scenario = _scenario(path, options, len(positions_m))
    terrain = _terrain(options, geography, positions_m)
    if options.links:
        _refuse(options, ("range_m", *OF_A_LINK_BUDGET, "loss", "shadowing"), "--links settles that")
        radio = None
        links = read_links(options.links, "--links: ", len(positions_m))
    else:
        radio = _radio(options, terrain)
        links = radio.links(np.array(positions_m), scenario.seed)
    basin = Basin(positions_m, batteries_j, links, geography)
    site = Site.of(basin, None, radio.sure_range_m if radio else None)
    return Proposal(scenario, site, options, terrain, radio)


def _require_few_enough(motes: int, what: str) -> None:
    if motes > PLANNED_MAX:
        raise UserError(
            f"{what} {motes:,} motes, but a survey has {DRONE:,} at most, and a plan takes {PLANNED_MAX:,};"
            " take a part, or more range"
        )


def _placed(geography: Geography, origin: Origin | None, path: Path) -> Geography:
    if origin and geography.origin:
        raise UserError(f"--origin is given, but {path} says where it is; leave it out")
    return geography._replace(origin=geography.origin or origin)


def _terrain(options: Options, geography: Geography, places_m: ArrayLike) -> Terrain | None:
    if not options.terrain:
        return None
    if not geography.origin:
        raise UserError("--terrain is given, but the site is in metres; give --origin LON,LAT too")
    breadth_m = max(float(np.ptp(places_m, axis=0).max()), 1)
    bounds_m = bounds_around(places_m, _MARGIN_SHARE * breadth_m)
    return load_terrain(options.terrain, geography.origin, bounds_m, bool(options.terrain_in_metres))


def _scenario(path: Path, options: Options, motes: int | None) -> ResolvedScenario:
    """Build a scenario with the settings that the `options` call for, and no motes yet.

    The settings are sized for so many `motes`, or else for as many as they need.
    """
    if not (options.readings_per_hour or options.every):
        raise UserError("-k is missing; give the readings an hour that the survey is sized for, or --every")
    if options.every and not motes:
        raise UserError("--motes is missing; an outline that is not sized by -k alone needs their number")
    scenario = ResolvedScenario(
        path.stem,
        1 if options.seed is None else options.seed,
        0,
        options.readings_per_hour or 1,
        Basin([], [], []),
        window_hours=options.window_hours or DEFAULT_WINDOW_HOURS,
        link_layer=DEFAULT_SLEEPING,
        depths_m=options.depths or (),
        flash_bytes=options.flash_bytes or FLASH_BYTES,
    )
    survey = replace(scenario.survey(DEFAULT_PROTOCOL, b""), deployed=motes or MOTES_MAX)
    if options.every:
        sampling = options.every(survey.deployed)
        survey = sized(survey, sampling, options.quorum, options.holders, options.flash_bytes)
    else:
        survey = settled(survey, options.quorum, options.holders)
    return replace(
        scenario,
        readings_per_hour=survey.readings_per_hour,
        record_bytes=survey.record_bytes,
        flash_bytes=survey.flash_bytes,
        chosen_quorum=survey.chosen_quorum,
        holders=survey.holders,
    )


def _radio(options: Options, terrain: Terrain | None) -> Radio:
    if options.shadowing:
        _refuse(options, ("loss",), "--shadowing settles that")
    if options.range_m:
        _refuse(options, OF_A_LINK_BUDGET, "--range-m settles that")
        range_m, source = options.range_m, "as given"
    elif options.power_dbm is not None and options.sensitivity_dbm is not None:
        range_m, source = range_of(options.power_dbm, options.sensitivity_dbm, options.antenna_dbi or 0)
    else:
        raise UserError(
            "the radio's range is missing; give --range-m as measured on such ground, or --power-dbm and"
            " --sensitivity-dbm from its data sheet, or a layout's measured --links"
        )
    return Radio(
        range_m,
        options.shadowing or _USUAL_GRADE,
        options.loss,
        source,
        terrain,
        options.antenna_m or ANTENNA_M,
    )


def _refuse(options: Options, names: tuple[str, ...], reason: str) -> None:
    for name in names:
        if getattr(options, name) is not None:
            raise UserError(f"--{name.replace('_', '-')} is given, but {reason}; leave it out")
