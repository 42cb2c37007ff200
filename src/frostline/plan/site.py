"""A survey's site: its motes, their links, and the ground that they are to cover."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
import shapely

from frostline.audit.record import Points
from frostline.errors import UserError
from frostline.formats.survey import DIRECT
from frostline.geo.geography import Point
from frostline.plan.load_model import LinkGraph
from frostline.report.basin_map import ground_under
from frostline.sim.scenario.placement import range_for
from frostline.sim.scenario.resolved import Basin

_NEAR_M = 10_000


@dataclass(frozen=True)
class Site:
    """A mote can be counted on to reach `range_m`. `delivery` is that of the median good link."""

    basin: Basin
    ground: shapely.Geometry
    range_m: float
    delivery: float
    link_layer: str = DIRECT

    @classmethod
    def of(cls, basin: Basin, ground: shapely.Geometry | None, range_m: float | None = None) -> "Site":
        """What is not given is read off the motes: the ground that they cover, and their good links."""
        good = LinkGraph(basin.links).good
        points = np.array(basin.positions_m)
        if not good.nnz:
            raise UserError("no link delivers half both ways; give more motes, more range or less loss")
        range_m = range_m or max(range_for(points, (good.nnz - 1) / len(basin)), 1)
        return cls(basin, ground or ground_under(points, range_m), range_m, float(np.median(good.data)))

    @cached_property
    def points(self) -> Points:
        return np.array(self.basin.positions_m)

    @cached_property
    def graph(self) -> LinkGraph:
        return LinkGraph(self.basin.links, self.link_layer)

    @cached_property
    def covered(self) -> float:
        """The share of the ground within range of a joined mote. Thin arms may be left empty."""
        reached = shapely.buffer(
            shapely.points(self.points[self.graph.largest_part()]), self.range_m, quad_segs=4
        )
        ground = shapely.make_valid(self.ground)
        return float(shapely.union_all(reached).intersection(ground).area / ground.area)

    def is_near(self, place_m: Point) -> bool:
        """Within a short flight or its own breadth, which a place with its two numbers exchanged is not."""
        west, south, east, north = self.ground.bounds
        return bool(self.ground.distance(shapely.Point(place_m)) <= max(east - west, north - south, _NEAR_M))
