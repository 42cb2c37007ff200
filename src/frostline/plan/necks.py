"""Finds a site's bottlenecks (*necks*): places whose traffic cannot be shared out, and what each cuts off."""

from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import maximum_flow

from frostline.assessment.wording import counted
from frostline.audit.necks import vertex_network
from frostline.audit.record import Mask
from frostline.audit.subsets import distances_m
from frostline.plan.load_model import estimate_load
from frostline.plan.site import Site

_NECKS_MAX = 5
_LOAD_MIN = 2  # times the mean. On open ground the highest is about 1.6
_RADII = 2, 4, 6  # in radio ranges: a neck's own motes, and then wider looks for its two sides


class BusyNeck(NamedTuple):
    """One bottleneck, where the death of `width` motes would cut off `beyond` others.

    Both are None if no small patch of motes here would.
    """

    place_m: list[float]
    motes: Mask
    width: int | None
    beyond: int | None

    @property
    def stake(self) -> str:
        if self.width is None:
            return "crowded, but it is broad or has a way round"
        return f"losing {counted(self.width, 'mote')} here would cut off {self.beyond:,} or more"


def find_necks(site: Site, quorum: int) -> list[BusyNeck]:
    """The site's bottlenecks, the most loaded first."""
    load = estimate_load(site.graph, quorum)
    joined = site.graph.largest_part()
    unclaimed = joined & (load >= _LOAD_MIN * load[joined].mean())
    necks: list[BusyNeck] = []
    while unclaimed.any() and len(necks) < _NECKS_MAX:
        place_m = site.points[(load * unclaimed).argmax()]
        ranges = distances_m(site.points, place_m) / site.range_m
        cuts = (_cut(site, joined & (ranges <= radius), joined, quorum) for radius in _RADII)
        width, beyond = next(filter(None, cuts), (None, None))
        necks.append(BusyNeck(place_m.tolist(), joined & (ranges <= _RADII[0]), width, beyond))
        unclaimed &= ranges > _RADII[-1]
    return necks


def _cut(site: Site, inside: Mask, joined: Mask, quorum: int) -> tuple[int, int] | None:
    """The fewest motes among `inside` whose loss would split the mesh, and how many motes that would cut off.

    Returns None if so few would be cut off that sealing would not slow down (promise 7).
    """
    graph = site.graph
    near = graph.largest_part(joined & ~inside)
    far = graph.largest_part(joined & ~inside & ~near)
    if 6 * far.sum() <= quorum:
        return None
    motes = len(joined)
    network = vertex_network(graph.good, np.where(inside, 1, motes))
    return int(maximum_flow(network, motes + near.argmax(), far.argmax()).flow_value), int(far.sum())
