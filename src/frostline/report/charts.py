"""Line charts as plain numbers, which templates/parts.html lays out.

All places are percentages of the plot. The lines stretch with the page while the labels are ordinary text, so
one chart suits a phone, a desk and paper, with no script.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

BLUE, ORANGE, TEAL, RED, PURPLE = "#2468b4", "#dd7f0b", "#12897b", "#c8322f", "#8a4fbf"
GREY, PALE = "#7b8794", "#a9b7c6"

_STEPS_MAX = 7
_GRAIN = 0.2  # percent: points closer than this are one


class Axis(NamedTuple):
    """From 0 to `top`, or on a log scale from 1."""

    label: str
    top: float
    log: bool = False
    suffix: str = ""

    @classmethod
    def holding(cls, label: str, most: float) -> "Axis":
        """The shortest that ends on a tick and has room above `most`."""
        most = 1.02 * most or 1
        return cls(label, math.ceil(most / _step(most)) * _step(most))

    def percent(self, values: ArrayLike) -> NDArray[np.float64]:
        numbers = np.asarray(values, dtype=np.float64)
        shares = np.log(np.maximum(numbers, 1)) / math.log(self.top) if self.log else numbers / self.top
        return (100 * shares).round(2)

    def ticks(self) -> list[tuple[float, str]]:
        if self.log:
            values = [10.0**power for power in range(int(math.log10(self.top)) + 1)]
        else:
            values = [_step(self.top) * count for count in range(int(self.top / _step(self.top) + 1e-9) + 1)]
        return [(float(self.percent(value)), f"{value:,g}{self.suffix}") for value in values]


SHARE = Axis("", 100, suffix="%")


def hours_axis(hours: float) -> Axis:
    return Axis("survey hour", hours or 1)


class Curve(NamedTuple):
    """It breaks where y is nan."""

    label: str
    colour: str
    x: ArrayLike
    y: ArrayLike


class Limit(NamedTuple):
    """A labelled line across a chart."""

    label: str
    value: float


@dataclass(frozen=True)
class Chart:
    """Some curves on a pair of axes."""

    title: str
    x: Axis
    y: Axis
    lines: Sequence[Curve]
    x_limit: Limit | None = None
    y_limit: Limit | None = None

    def path(self, line: Curve) -> str:
        """SVG path data. A lone point is drawn as a dot."""
        steps = []
        last = (math.nan, math.nan)
        points = list(zip(self.x.percent(line.x).tolist(), self.y.percent(line.y).tolist(), strict=True))
        for number, (x, y) in enumerate(points, 1):
            if math.isnan(y):
                last = x, y
            elif not math.dist(last, (x, y)) < _GRAIN or number == len(points):
                place = f"{x:g} {100 - y:.4g}"
                steps.append(f"M{place}h0" if math.isnan(last[1]) else f"L{place}")
                last = x, y
        return "".join(steps)


def _step(span: float) -> float:
    power: float = 10.0 ** math.floor(math.log10(span / _STEPS_MAX))
    return next(power * factor for factor in (1, 2, 5, 10) if span / (power * factor) <= _STEPS_MAX + 1e-9)
