"""What is to be planned, from a scenario or from an outline or layout with the command's options."""

from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
import shapely

from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.plan.site import Site
from frostline.testbed.scenario import csv_inputs, placement
from frostline.testbed.scenario.resolve import layout_rng, load_scenario
from frostline.testbed.scenario.resolved import Basin, GradeName, Links, ResolvedScenario
from frostline.testbed.scenario.schema import read_scenario
from frostline.testbed.scenario.shadowing import shadowed_basin, shadowed_links

_USUAL_NEIGHBOURS = 10
_USUAL_LOSS = 0.1
_USUAL_GRADE: GradeName = "rough"
_OF_DISCS = "range_m", "neighbours", "loss"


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

    @property
    def wants_discs(self) -> bool:
        """Whether links are to be all alike within a range, and not shadowed."""
        return any(getattr(self, name) is not None for name in _OF_DISCS)


@dataclass(frozen=True)
class Proposal:
    """`scenario` is calm: no fault and no flight. `origin` is known only from an outline."""

    scenario: ResolvedScenario
    site: Site
    origin: Origin | None


def read_proposal(path: Path, options: Options) -> Proposal:
    if path.suffix == ".toml":
        _refuse(options, Options._fields, "the scenario settles that")
        scenario = load_scenario(path)
        named = read_scenario(path).basin.outline
        scenario = replace(scenario, faults=[], flights=[])
        outline = path.parent / named if named else None
    else:
        if options.readings_per_hour is None:
            raise UserError("-k is missing; give the readings an hour that the survey is sized for")
        outline = None if path.suffix == ".csv" else path
        seed = 1 if options.seed is None else options.seed
        scenario = ResolvedScenario(
            path.stem, seed, 0, options.readings_per_hour, _basin(path, outline, seed, options)
        )
    if outline is None:
        return Proposal(scenario, Site.of(scenario.basin, None, options.range_m), None)
    site = Site.of(scenario.basin, placement.read_outline(outline, ""), options.range_m)
    return Proposal(scenario, site, placement.locate_outline(outline, "")[1])


def _basin(path: Path, outline: Path | None, seed: int, options: Options) -> Basin:
    """Without --range-m, an outline gets the very layout that a scenario of this seed would."""
    rng = layout_rng(seed)
    if options.range_m:
        _refuse(options, ("neighbours",), "--range-m settles that")
    if options.shadowing:
        _refuse(options, (*_OF_DISCS, "links"), "--shadowing settles that")
    if outline:
        _refuse(options, ("links",), "links need a layout, not an outline")
        points, links = _scatter(placement.read_outline(outline, ""), options, rng)
        batteries_j = [csv_inputs.DEFAULT_BATTERY_J] * len(points)
    else:
        _refuse(options, ("motes",), "the layout settles that")
        layout_m, batteries_j = csv_inputs.read_layout(path, "")
        points = np.array(layout_m)
        links = _links(points, options, rng)
    if options.battery_j:
        batteries_j = [options.battery_j] * len(points)
    return Basin([(x, y) for x, y in points.tolist()], batteries_j, links)


def _scatter(
    ground: shapely.Geometry, options: Options, rng: np.random.Generator
) -> tuple[placement.Points, Links]:
    if options.motes is None:
        raise UserError("--motes is missing; say how many are to be scattered inside the outline")
    if not options.wants_discs:
        return shadowed_basin(ground, options.motes, options.shadowing or _USUAL_GRADE, rng)
    points = placement.scatter(ground, options.motes, rng)
    if not options.range_m:
        points, _ = placement.join_up(points, ground, options.neighbours or _USUAL_NEIGHBOURS, rng)
    return points, _links(points, options, rng)


def _links(points: placement.Points, options: Options, rng: np.random.Generator) -> Links:
    if options.links:
        _refuse(options, _OF_DISCS, "--links settles that")
        return csv_inputs.read_links(options.links, "", len(points))
    if not options.wants_discs:
        return shadowed_links(points, options.shadowing or _USUAL_GRADE, rng)
    range_m = options.range_m or placement.range_for(points, options.neighbours or _USUAL_NEIGHBOURS)
    return placement.links_within(points, range_m, _USUAL_LOSS if options.loss is None else options.loss)


def _refuse(options: Options, names: tuple[str, ...], reason: str) -> None:
    for name in names:
        if getattr(options, name) is not None:
            raise UserError(f"--{name.replace('_', '-')} is given, but {reason}; leave it out")
