"""What is to be planned, from a scenario or from an outline or layout with the command's options."""

from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.formats.survey import DEFAULT_HOLDERS, DEFAULT_WINDOW_HOURS
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import check_settings
from frostline.plan.site import Site
from frostline.testbed.scenario.outlines import load_outline
from frostline.testbed.scenario.resolve import load_scenario, make_basin
from frostline.testbed.scenario.resolved import Basin, GradeName, ResolvedScenario, choose_link_layer
from frostline.testbed.scenario.schema import BasinTable, RadioTable, read_scenario

_USUAL_NEIGHBOURS = 10
_USUAL_LOSS = 0.1
_USUAL_GRADE: GradeName = "rough"
_OF_DISCS = "range_m", "neighbours", "loss"  # any of these makes links all alike within a range


class Options(NamedTuple):
    """None where the command was not given it."""

    motes: int | None = None
    readings_per_hour: int | None = None
    range_m: float | None = None
    neighbours: float | None = None
    loss: float | None = None
    links: Path | None = None
    battery_j: float | None = None
    seed: int | None = None
    shadowing: GradeName | None = None
    quorum: int | None = None
    window_hours: int | None = None
    holders: int | None = None


@dataclass(frozen=True)
class Proposal:
    """`scenario` is calm: no fault and no flight. `origin` is known only from an outline."""

    scenario: ResolvedScenario
    site: Site
    origin: Origin | None


def read_proposal(
    path: Path, options: Options, radio: str | None = None, link_layer: str | None = None
) -> Proposal:
    """It is on the cc2420 radio, unless the command or the scenario names another."""
    usual = DEFAULT_SLEEPING
    if path.suffix == ".toml":
        _refuse(options, Options._fields, "the scenario settles that")
        scenario = load_scenario(path)
        written = read_scenario(path)
        named = written.basin.outline
        usual = scenario.link_layer if written.radio.model or written.radio.link_layer else usual
        scenario = replace(scenario, faults=[], flights=[])
        outline = path.parent / named if named else None
    else:
        if options.readings_per_hour is None:
            raise UserError("-k is missing; give the readings an hour that the survey is sized for")
        outline = None if path.suffix == ".csv" else path
        seed = 1 if options.seed is None else options.seed
        scenario = ResolvedScenario(
            path.stem,
            seed,
            0,
            options.readings_per_hour,
            _basin(path, outline, seed, options),
            window_hours=options.window_hours or DEFAULT_WINDOW_HOURS,
            chosen_quorum=options.quorum,
            holders=options.holders or DEFAULT_HOLDERS,
        )
        check_settings(scenario.survey(DEFAULT_PROTOCOL, b""))
    scenario = replace(scenario, link_layer=choose_link_layer(radio, link_layer, usual))
    ground = load_outline(outline).ground if outline else None
    site = replace(Site.of(scenario.basin, ground, options.range_m), link_layer=scenario.link_layer)
    return Proposal(scenario, site, load_outline(outline).origin if outline else None)


def _basin(path: Path, outline: Path | None, seed: int, options: Options) -> Basin:
    """Without --range-m, an outline gets the very layout that a scenario of this seed would."""
    if outline:
        _refuse(options, ("links",), "links need a layout, not an outline")
        if options.motes is None:
            raise UserError("--motes is missing; say how many are to be scattered inside the outline")
        table = BasinTable(motes=options.motes, outline=str(outline))
    else:
        _refuse(options, ("motes",), "the layout settles that")
        table = BasinTable(layout=str(path))
    basin = make_basin(table, _radio(options), seed, None, options.range_m or 0)
    return replace(basin, batteries_j=[options.battery_j] * len(basin)) if options.battery_j else basin


def _radio(options: Options) -> RadioTable:
    if options.range_m:
        _refuse(options, ("neighbours",), "--range-m settles that")
    if options.shadowing:
        _refuse(options, (*_OF_DISCS, "links"), "--shadowing settles that")
    if options.links:
        _refuse(options, _OF_DISCS, "--links settles that")
        return RadioTable(links=str(options.links))
    if all(getattr(options, name) is None for name in _OF_DISCS):
        return RadioTable(shadowing=options.shadowing or _USUAL_GRADE)
    loss = _USUAL_LOSS if options.loss is None else options.loss
    return RadioTable(neighbours=options.neighbours or _USUAL_NEIGHBOURS, loss=loss)


def _refuse(options: Options, names: tuple[str, ...], reason: str) -> None:
    for name in names:
        if getattr(options, name) is not None:
            raise UserError(f"--{name.replace('_', '-')} is given, but {reason}; leave it out")
