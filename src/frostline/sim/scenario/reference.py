"""The reference basins, on which the project quotes its energy: shadowed links, twice as long as wide.

The model is that of `shadowing`. What sets these basins apart is that a seed names one for good, so that
figures of different versions can be compared. Every constant here, and the order of the draws, is part of
that name. tests/testbed/test_shadowing.py holds the digests.
"""

import math

import numpy as np
from scipy.spatial import KDTree

from frostline.sim.scenario.placement import AREA_PER_MOTE_M2, Points, graph_of
from frostline.sim.scenario.resolved import GOOD_DELIVERY, GradeName, Links
from frostline.sim.scenario.shadowing import (
    DB_PER_DECADE,
    GRADES,
    SPARE_SHARE,
    deliveries_at,
    joined_motes,
    links_among,
)

_LENGTH_PER_WIDTH = 2
_REACH_M = 260  # about three ranges, past which no link is heard
_RANGES_M = np.arange(50, 130, 0.5)  # tried in turn. At its range, the median link has no margin


def reference_basin(
    motes: int, grade_name: GradeName, seed: int, length_per_width: float = _LENGTH_PER_WIDTH
) -> tuple[Points, Links]:
    """Motes joined by usable links, with ids in no order of place. Places are to the decimetre."""
    grade, rng = GRADES[grade_name], np.random.default_rng(seed)
    scattered = int(motes * (1 + SPARE_SHARE))
    area_m2 = scattered * AREA_PER_MOTE_M2
    sides_m = math.sqrt(area_m2 * length_per_width), math.sqrt(area_m2 / length_per_width)
    points = rng.random((scattered, 2)) * sides_m
    pairs = np.unique(KDTree(points).query_pairs(_REACH_M, output_type="ndarray"), axis=0)
    ends = pairs.T
    sending_db, noise_db = rng.normal(0, grade.radio_db, (2, scattered))
    gain_db = rng.normal(0, grade.shadow_db, len(pairs)) + sending_db[ends] - noise_db[ends[::-1]]
    metres = np.hypot(*(points[ends[0]] - points[ends[1]]).T)
    for range_m in _RANGES_M:
        deliveries = deliveries_at(gain_db - DB_PER_DECADE * np.log10(metres / range_m), grade.best_delivery)
        usable = pairs[deliveries.min(axis=0) >= GOOD_DELIVERY]
        joined = joined_motes(graph_of(np.concatenate([usable, usable[:, ::-1]]), scattered))
        if 2 * len(usable) >= grade.usable_neighbours * scattered and len(joined) >= motes:
            break
    kept = rng.permutation(joined[:motes]).tolist()
    return points[kept].round(1), links_among(kept, ends, deliveries)
