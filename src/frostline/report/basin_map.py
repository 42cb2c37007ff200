"""What the map shows, packed for templates/map.js, which knows nothing of motes' lives.

A map is a list of *moments*, which a slider picks among, and of *layers*. A layer has *planes*, each a 16-bit
number for every mote, and says which plane goes with each moment.
"""

import math
import zlib
from base64 import b64encode
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np
import shapely
from numpy.typing import ArrayLike, NDArray

from frostline.geo.geography import UNKNOWN, Geography, Point
from frostline.report.relief import Relief

_ABSENT = 0xFFFF


class Style(NamedTuple):
    """How one class of motes is drawn. Shape as well as colour tells those in trouble apart."""

    label: str
    colour: str
    shape: Literal["dot", "speck", "ring", "cross", "diamond"] = "dot"


class Ramp(NamedTuple):
    """Colours for amounts from `low` to `high`, dark where attention is due. `step` is the precision."""

    unit: str
    low: float
    high: float
    step: float = 1
    is_high_dark: bool = True


class Layer(NamedTuple):
    """With styles, a plane holds each mote's index among them. With a ramp: amounts, nan if absent."""

    name: str
    note: str
    paint: Sequence[Style] | Ramp
    planes: ArrayLike
    plane_of_moment: Sequence[int] = (0,)
    absent: Style = Style("not up", "#9aa5b1", "cross")
    routes_m: Sequence[
        Sequence[Point]
    ] = ()  # lines under the motes, each from a take-off and in its own colour


class Pin(NamedTuple):
    """A label on the map, shown at some moments."""

    label: str
    place_m: Sequence[float]
    moments: Sequence[int] = (0,)


class Moment(NamedTuple):
    """A stop of the map's slider."""

    hour: float
    caption: str
    date: str = ""  # in UTC, if the survey has dates


@dataclass(frozen=True)
class BasinMap:
    """The motes' places, the ground under them, and all that can be painted on them."""

    positions_m: NDArray[np.float64]
    ground: shapely.Geometry
    layers: Sequence[Layer]
    pins: Sequence[Pin] = ()
    moments: Sequence[Moment] = (Moment(0, ""),)
    geography: Geography = UNKNOWN
    relief: Relief | None = None

    def packed(self) -> dict[str, object]:
        rings = shapely.get_rings(shapely.get_parts(self.ground))
        origin = self.geography.origin
        return {
            "positions": _deflate(self.positions_m.astype("<f8").tobytes()),
            "spacing_m": math.sqrt(self.ground.area / len(self.positions_m)),
            "rings": [shapely.get_coordinates(ring).round(1).tolist() for ring in rings],
            "layers": [_pack_layer(layer) for layer in self.layers],
            "pins": [pin._asdict() for pin in self.pins],
            "moments": [moment._asdict() for moment in self.moments],
            "origin": origin and origin._asdict(),
            "names": self.geography.names,
            "relief": self.relief and _pack_relief(self.relief),
        }


def ground_under(positions_m: NDArray[np.float64], range_m: float) -> shapely.Geometry:
    """The ground that motes cover, with the gaps that two more of them could bridge."""
    range_m = max(range_m, 1)
    covered = shapely.union_all(shapely.buffer(shapely.points(positions_m), 1.5 * range_m, quad_segs=3))
    return covered.buffer(-1.3 * range_m).buffer(0.3 * range_m).simplify(range_m / 30)


def _pack_layer(layer: Layer) -> dict[str, object]:
    paint = layer.paint
    numbers = np.asarray(layer.planes, dtype=np.float64) / (paint.step if isinstance(paint, Ramp) else 1)
    numbers = np.nan_to_num(numbers.round().clip(0, _ABSENT - 1), nan=_ABSENT)
    return {
        "name": layer.name,
        "note": layer.note,
        "ramp": paint._asdict() if isinstance(paint, Ramp) else None,
        "styles": None if isinstance(paint, Ramp) else [style._asdict() for style in paint],
        "absent": layer.absent._asdict(),
        "planes": _deflate(numbers.astype("<u2").tobytes()),
        "plane_of_moment": list(layer.plane_of_moment),
        "routes_m": layer.routes_m,
    }


def _pack_relief(relief: Relief) -> dict[str, object]:
    return relief._asdict() | {"greys": _deflate(relief.greys.tobytes()), "width": relief.greys.shape[1]}


def _deflate(raw: bytes) -> str:
    return b64encode(zlib.compress(raw)).decode()
