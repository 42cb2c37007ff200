"""The altitudes at which a route keeps its height above the ground, between its waypoints too."""

from collections.abc import Sequence
from itertools import pairwise
from math import ceil, dist

import numpy as np
from scipy.ndimage import maximum_filter1d

from frostline.geo.geography import Point
from frostline.geo.terrain import Floats, Terrain

SLACK_M = 10.0  # so much higher than its clearance a leg may go. Less takes more waypoints

_STEP_M = 1.0  # between the places at which a leg is held against the ground
_HIDDEN_M = 1.0  # a crest may rise so far between two of them, if its sides are no steeper than 63°


def _places_along(path_m: Sequence[Point]) -> tuple[Floats, list[int]]:
    """Points about a metre apart along the path, and the indexes of those that are the path's own."""
    legs = [np.linspace(*leg, ceil(dist(*leg) / _STEP_M) + 1) for leg in pairwise(path_m) if dist(*leg)]
    corners = np.cumsum([0, *(len(leg) - 1 for leg in legs)]).tolist()
    return np.concatenate([[path_m[0]], *(leg[1:] for leg in legs)]), corners


def is_ground_known(path_m: Sequence[Point], terrain: Terrain) -> bool:
    return not np.isnan(terrain.known_heights_m(_places_along(path_m)[0])).any()


def follow_ground(path_m: Sequence[Point], terrain: Terrain, height_m: float) -> Floats:
    """Rows of x, y and altitude: the path's own points, and as many between them as the ground calls for."""
    places_m, corners = _places_along(path_m)
    lowest_m = maximum_filter1d(terrain.heights_m(places_m), 3) + height_m + _HIDDEN_M
    tolerance_m = (SLACK_M - _HIDDEN_M) / 2
    kept = set(corners)
    # Douglas and Peucker's simplification, with the error measured straight up.
    spans = list(pairwise(corners))
    while spans:
        first, last = spans.pop()
        line_m = np.linspace(lowest_m[first], lowest_m[last], last - first + 1)
        errors_m = abs(lowest_m[first : last + 1] - line_m)
        if errors_m.max() > tolerance_m:
            kept.add(worst := first + int(errors_m.argmax()))
            spans += (first, worst), (worst, last)
    return np.column_stack([places_m, lowest_m + tolerance_m])[sorted(kept)]
