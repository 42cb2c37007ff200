"""Drawn files in which nothing is cut, of many habits at once. Each is taken whole, with the right values.

A new sign of a cut must pass here. A habit belongs here unless a cut file could well have the same bytes.
"""

import re
from datetime import UTC, datetime, timedelta
from random import Random

import pytest

from frostline.inputs.loggers.profiles import Told
from tests.support.inputs.drawn_files import read
from tests.support.inputs.last_numbers import FORMS, walk

NUMBERS = FORMS | {"minus last": lambda value: f"{abs(value):.2f}{'-' * (value < 0)}"}
TIMES = {
    "ISO": "{:%FT%TZ}".format,
    "minutes": "{:%F %R}".format,
    "German": "{:%d.%m.%Y %T}".format,
    "American": lambda at: f"{at.month}/{at.day}/{at.year} {(at.hour - 1) % 12 + 1}:{at:%M %p}",
    "midnights as dates": lambda at: f"{at:%F %T}".removesuffix(" 00:00:00"),
    "American midnights": lambda at: f"{at:%m/%d/%Y %I:%M:%S %p}".removesuffix(" 12:00:00 AM"),
    "fractions": lambda at: f"{at:%F %T}{'.000' * (at.hour != 12)}",
}
ORDERS = {"German": "dmy", "American": "mdy", "American midnights": "mdy"}
CODES = ["-9999", "-999", "-6999", "-127", "-888.88", "-999.9", "-999.00", "-9999.0"]
MARKS = ["", "NaN", "NAN", "NA"]
DEPTHS = [0, 0.1, 0.15, 0.5, 1, 1.5, 2, 10, 15, 20]
UNITS = {"C": (1, 0), "F": (1.8, 32), "K": (1, 273.15)}
SHAPES = ["time first", "time last", "value last", "depth last", "long, time last", "fields"]


class Whole:
    """A logger's cells by time and depth, and the °C that each stands for, or None."""

    def __init__(self, rng: Random, shape: str) -> None:
        self.rng, self.shape = rng, shape
        self.unit = "C" if shape == "fields" else rng.choice("CCFK")
        self.number, self.time = NUMBERS[rng.choice(list(NUMBERS))], rng.choice(list(TIMES))
        self.depths = sorted(rng.sample(DEPTHS, rng.randint(1, 4)))
        first = datetime(2025, rng.randint(1, 12), rng.randint(1, 28), rng.choice([0, 12]), tzinfo=UTC)
        every = timedelta(hours=rng.choice([1, 4, 6, 24]))
        self.times = [first + row * every for row in range(rng.choice([2, 6, 12, 18, 40, 150]))]
        self.times = self.times[:: rng.choice([1, 1, 1, -1])]
        self.cells: dict[tuple[datetime, float], str] = {}
        self.true: dict[tuple[datetime, float], float] = {}
        for depth in self.depths:
            self._log(depth)

    def _log(self, depth: float) -> None:
        rng, rows, (scale, zero) = self.rng, len(self.times), UNITS[self.unit]
        values = walk(rng, rows, rng.uniform(-14, 27), rng.choice([0.002, 0.03, 0.5]))
        code, start = rng.choice(rng.choice([CODES, MARKS, ["-127"]])), rng.randrange(rows)
        coded = rng.choice(
            [(), [start], [start], range(start, start + 5), range(start, rows), range(2, rows)]
        )
        wild = rng.sample(range(rows), rng.choice([0, 1, rows // 4]))
        for row, (time, value) in enumerate(zip(self.times, values, strict=True)):
            cell = self.number((rng.uniform(-140, -80) if row in wild else value) * scale + zero)
            is_coded = row in coded or code.startswith(cell)  # a whole -9 beside -999 has a cut one's bytes
            self.cells[time, depth] = code if is_coded else cell
            if not is_coded and row not in wild:
                self.true[time, depth] = (
                    (-float(cell[:-1]) if cell[-1] == "-" else float(cell)) - zero
                ) / scale

    def rows(self) -> list[list[str]]:
        when, unit = TIMES[self.time], f" ({'°' * (self.unit != 'K')}{self.unit})"
        if self.shape in ("time first", "time last", "fields"):
            rows = [["time", *(f"{depth}{unit}" for depth in self.depths)]]
            rows += ([when(time), *(self.cells[time, one] for one in self.depths)] for time in self.times)
            return [[*row[1:], row[0]] for row in rows] if self.shape == "time last" else rows
        rows = [["time", "depth", f"temperature{unit}"]]
        keys = [(time, depth) for time in self.times for depth in self.depths]
        keys = self.rng.choice([keys, list(self.cells)])
        rows += ([when(key[0]), str(key[1]), self.cells[key]] for key in keys if self.cells[key])
        order = {"value last": (0, 1, 2), "depth last": (0, 2, 1), "long, time last": (1, 2, 0)}[self.shape]
        return [[row[at] for at in order] for row in rows]

    def read(self, folder):
        separator, ends = self.rng.choice(",,;\t"), self.rng.random() < 0.15
        told = Told(UTC, ORDERS.get(self.time))
        if self.shape == "fields":
            names = {f"{depth} (°C)": str(depth) for depth in self.depths}
            told = told._replace(by_heading=names, field_units=dict.fromkeys(names.values(), "°C"))
        rows = self.rows()
        if separator != "," and self.shape != "fields" and self.rng.random() < 0.5:  # those have thousands
            rows = [[re.sub(r"^(-?\d+)\.(?=[^.]*$)", r"\1,", cell) for cell in row] for row in rows]
        return read(folder, "".join(separator.join(row + [""] * ends) + "\n" for row in rows), told)


@pytest.mark.slow
@pytest.mark.parametrize("shape", SHAPES)
def test_a_whole_file_is_taken_with_the_right_values(tmp_path, shape) -> None:
    for seed in *range(400), 433, 522:  # the last two have as many decimal commas as separators
        if not (whole := Whole(Random(seed), shape)).true:
            continue
        found = whole.read(tmp_path)
        assert not found.faults and not found.cut, seed
        measured = {
            (time, float(channel)): value
            for time, _, values in found.rows
            for channel, value in zip(found.channels, values, strict=True)
            if value is not None and abs(value) <= 75
        }
        assert measured == pytest.approx(whole.true, abs=0.001), seed


HOURS = [f"2025-08-{1 + row // 24:02} {row % 24:02}:00:00" for row in range(72)]
FAILING = {10: "-127", 30: "-88.20", 31: "-93.45", 32: "-97.10", 33: "-104.20"}
FILES = {
    "a failing thermistor": [
        "time,0",
        *(f"{HOURS[row]},{FAILING.get(row) or format(-12.1 - row / 20, '.2f')}" for row in range(40)),
    ],
    "a rare depth": [
        "time,temperature,depth",
        *(f"{HOURS[row]},-1.25,{m}" for row in range(12) for m in (0.5, 1, 10) if m != 1 or row < 3),
    ],
    "midnights": ["0,time", *(f"-1.25,{time.removesuffix(' 00:00:00')}" for time in HOURS[::4])],
}


@pytest.mark.slow
@pytest.mark.parametrize("kind", FILES)
def test_a_whole_file_has_no_fault(tmp_path, kind):
    found = read(tmp_path, "\n".join(FILES[kind]) + "\n")
    assert not found.faults
