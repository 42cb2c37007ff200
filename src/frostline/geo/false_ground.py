"""What in a raster is not the ground. A drone follows these heights, so what is in doubt counts as unknown.

`why_not_terrain` judges the values as a whole, and `false_cells` finds the voids, pits and spikes among true
heights. Steepness alone condemns nothing, since cliffs are real. journal/false-ground.md has the trials.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

Cells = NDArray[np.float32]  # in metres, and nan where there is no value
Mask = NDArray[np.bool_]

LOWEST_M = -500  # of all land
# West, south, east and north in degrees, and a height above all land there. The first that fits counts.
_SUMMITS = (
    (-30, 36, 35, 57, 4_900),  # the Alps
    (-75, 57, 180, 90, 3_800),  # Greenland, Scandinavia and Siberia, whose volcanoes lie further south
    (65, 25, 105, 45, 9_000),  # High Asia
    (-180, -90, 180, 90, 7_000),  # the Andes
)

_DERIVED = -1, 360  # the values of a hillshade, a slope, an aspect, an index or a mask
_SLOPE_MAX_DEGREES = 90
_MASK_VALUES_MAX = 2
_CLASSES_MAX, _CLASSES_APART = 44, 20  # as of land cover. Heights in whole metres or tens lie closer
_SEA_SHARE_MIN = 0.01  # of a raster's cells
_LOWLAND_GRADE = 0.1  # of the mean cell
_GRADE_MAX = 1.5  # of the median cell. No site is mostly steeper than 56°
_FAR_CELLS = 4
# Cells so far apart differ by 4 times as much as neighbours on a plane, and by no more in noise.
_SMOOTHNESS_MIN = 2.8

_BANK_M = 10  # a shore so low may be a step, and hides less than a flight's clearance if it is a void's rim
_WALL_M = 25  # a step that the slopes on either side do not explain, or half a cell if that is more
_SHEER_GRADE = 8  # no shore is so steep in a model
_CLIFF_MAX_M = 1_000  # from one cell to the next
_SPIKE_MAX_M2, _SPIKE_MAX_CELLS = 2_500, 16  # what is larger than both may be a real tower


class FalseCells(NamedTuple):
    """The two kinds of cell whose values are no heights."""

    enclosed: Mask  # true ground lies all round them
    open: Mask  # they reach the raster's edge, and may be the sea under a cliff


def highest_m(longitude: float, latitude: float) -> int:
    """It tells feet from metres in most mountains."""
    boxes = (one for one in _SUMMITS if one[0] <= longitude <= one[2] and one[1] <= latitude <= one[3])
    return next(boxes)[-1]


def why_not_terrain(cells_m: Cells, whole_m: Cells, cell_m: float) -> str | None:
    """`cells_m` are those round the site, and `whole_m` is a sample of the whole file."""
    steps_m, values = _steps_m(cells_m, 1), np.concatenate([cells_m, whole_m], axis=None)
    values = values[~np.isnan(values)]
    if not steps_m.size:
        return None  # it has no height to give
    if np.median(steps_m) > _GRADE_MAX * cell_m:
        return f"most cells are over {_GRADE_MAX * cell_m:,.0f} m above or below the next, as in an image"
    low, high = float(values.min()), float(values.max())
    span, kinds = f"its values are from {low:.4g} to {high:.4g}", len(np.unique(values))
    if _MASK_VALUES_MAX < kinds <= min(_CLASSES_MAX, (high - low) / _CLASSES_APART):
        return f"{span}, and it has only {kinds}, as a map of classes has"
    if low < _DERIVED[0] and 0 < high <= _SLOPE_MAX_DEGREES:
        return f"{span}, as in a map of changes in height"
    if low < _DERIVED[0] or high > _DERIVED[1]:
        return None
    if high <= 1 or kinds <= _MASK_VALUES_MAX:
        return f"{span}, as in a mask or an index"
    far_m = _steps_m(cells_m, _FAR_CELLS)
    is_smooth = far_m.size and far_m.mean() >= _SMOOTHNESS_MIN * steps_m.mean()
    is_lowland = high > _SLOPE_MAX_DEGREES and steps_m.mean() <= _LOWLAND_GRADE * cell_m
    if is_smooth and (is_lowland or _has_sea(whole_m)):
        return None
    return f"{span}, as in a hillshade or a map of slopes"


def _steps_m(cells_m: Cells, apart: int) -> Cells:
    steps_m = [abs(grid[apart:] - grid[:-apart]) for grid in (cells_m, cells_m.T)]
    known_m: Cells = np.concatenate([one[~np.isnan(one)] for one in steps_m])
    return known_m


def _has_sea(cells_m: Cells) -> bool:
    patches, _ = ndimage.label(cells_m <= 0)
    sizes = np.bincount(patches.ravel())[np.setdiff1d(_on_the_edge(patches), [0])]
    return bool(sizes.max(initial=0) >= _SEA_SHARE_MIN * cells_m.size)


def _on_the_edge(labels: NDArray[np.int32]) -> NDArray[np.int32]:
    return np.unique(np.concatenate([labels[0], labels[-1], labels[:, 0], labels[:, -1]]))


def false_cells(cells_m: Cells, is_zero: Mask, cell_m: float) -> FalseCells:
    """`is_zero` marks the cells that hold 0 or less, before or after the file's scale and offset."""
    zeros, walled = _false_seas(cells_m, is_zero, cell_m), _walled_in(cells_m, cell_m)
    return FalseCells(zeros.enclosed | walled.enclosed, zeros.open | walled.open)


def _false_seas(cells_m: Cells, is_zero: Mask, cell_m: float) -> FalseCells:
    """Zero is the usual value of an undeclared void. The sea differs in that land runs down to it."""
    is_land = ~is_zero & ~np.isnan(cells_m)
    if not is_zero.any():
        return FalseCells(is_zero, is_zero)
    if not is_land.any():
        return FalseCells(np.zeros_like(is_zero), is_zero & (np.nanmin(cells_m) == np.nanmax(cells_m)))
    land_m = np.where(is_land, cells_m, -np.inf)
    away, nearest = ndimage.distance_transform_edt(~is_land, return_indices=True)
    shore_m = land_m[tuple(nearest)]
    bank_m, rise_m = shore_m - cells_m, ndimage.maximum_filter(land_m, 3)[tuple(nearest)] - shore_m
    is_abrupt = bank_m > _BANK_M + np.minimum(2 * rise_m, _SHEER_GRADE * cell_m)

    patches, count = ndimage.label(is_zero)
    is_open = np.isin(np.arange(count + 1), _on_the_edge(patches))
    is_rim = is_zero & (away <= 1)

    def share_of_rim(having: Mask) -> NDArray[np.float64]:
        rims = np.bincount(patches[is_rim], minlength=count + 1)
        return np.bincount(patches[is_rim & having], minlength=count + 1) / np.maximum(rims, 1)

    is_void = share_of_rim(is_abrupt) > 3 / 4
    is_void |= ~is_open & (share_of_rim(bank_m > _WALL_M) == 1)  # a lagoon has a low shore somewhere
    # A clipped coast has both, in one patch.
    voids = is_zero & (is_void[patches] | (is_abrupt & (bank_m > max(_WALL_M, 2 * cell_m))))
    return FalseCells(voids & ~is_open[patches], voids & is_open[patches])


def _walled_in(cells_m: Cells, cell_m: float) -> FalseCells:
    """A cliff ends somewhere, or has ground above and below it. A pit's or a spike's wall goes all round."""
    wall_m = max(_WALL_M, cell_m / 2)
    down_m, across_m = _unexplained_m(cells_m), _unexplained_m(cells_m.T).T
    if not ((abs(down_m) > wall_m).any() or (abs(across_m) > wall_m).any()):
        return FalseCells(*np.zeros((2, *cells_m.shape), np.bool_))
    # Between each two cells goes another, which joins them unless there is a wall.
    grid = np.zeros((2 * cells_m.shape[0] - 1, 2 * cells_m.shape[1] - 1), np.bool_)
    grid[::2, ::2] = ~np.isnan(cells_m)
    grid[1::2, ::2], grid[::2, 1::2] = abs(down_m) <= wall_m, abs(across_m) <= wall_m
    labels, count = ndimage.label(grid)
    parts = labels[::2, ::2]
    above_m, below_m = np.zeros((2, count + 1))  # the most by which each part is, of a part beside it
    for before, after, steps_m in (parts[:-1], parts[1:], down_m), (parts[:, :-1], parts[:, 1:], across_m):
        walls = (abs(steps_m) > wall_m) & (before != after)
        for part, up_m in (after[walls], steps_m[walls]), (before[walls], -steps_m[walls]):
            np.maximum.at(above_m, part, up_m)
            np.maximum.at(below_m, part, -up_m)
    sizes = np.bincount(parts.ravel(), minlength=count + 1)
    is_open = np.isin(np.arange(count + 1), _on_the_edge(parts))
    is_small = sizes <= max(_SPIKE_MAX_CELLS, _SPIKE_MAX_M2 / cell_m**2)
    is_pit, is_spike = (below_m > 0) & (above_m == 0), (above_m > 0) & (below_m == 0)
    # A seam between two tiles runs from edge to edge, and is too narrow for any gorge.
    is_inner = ndimage.minimum_filter(parts, 3) == ndimage.maximum_filter(parts, 3)
    is_seam = np.bincount(parts[is_inner], minlength=count + 1) == 0
    is_false = (is_pit & (is_small | is_seam | ~is_open)) | (is_spike & is_small)
    # Of two sides that no cliff could join, the lesser is taken to be false.
    is_lesser = np.arange(count + 1) != 1 + sizes[1:].argmax()
    is_false |= is_lesser & (np.maximum(above_m, below_m) > _CLIFF_MAX_M)
    return FalseCells((is_false & ~is_open)[parts], (is_false & is_open)[parts])


def _unexplained_m(cells_m: Cells) -> Cells:
    """Of each step to the next row: how far it is from the usual one among the five in line with it."""
    steps_m = np.diff(cells_m, axis=0)
    rest_m: Cells = steps_m - ndimage.median_filter(np.nan_to_num(steps_m), (5, 1), mode="mirror")
    return rest_m
