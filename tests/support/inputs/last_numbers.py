"""Series of numbers, in the forms in which loggers write them."""

from itertools import accumulate
from random import Random

PADDING = {form: f"{{:{form}}}".format for form in (".1f", ".2f", ".3f", ".3E")}
FORMS = PADDING | {
    "no zeros": lambda value: f"{round(value, 2):g}",
    "Python's": lambda value: str(round(value, 2)),
    "four digits": lambda value: f"{value:#.4g}" if abs(value) >= 1 else f"{value:.3f}",
    "sixteenths": lambda value: f"{round(value * 16) / 16:g}",
    "halves": lambda value: f"{round(value * 2) / 2:g}",
    "whole": "{:.0f}".format,
}


def walk(rng: Random, rows: int, first: float, step: float) -> list[float]:
    return list(accumulate((rng.gauss(0, step) for _ in range(rows - 1)), initial=first))
