"""The signs that a line was cut, as by a power cut. Such a line is named, and costs no other line."""

import csv
import re
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import cache
from itertools import groupby

from frostline.formats.probe import is_error_code
from frostline.inputs.loggers.times import begins_as_a_date

_CELL_LINES_MAX = 50
_ROWS_FOR_A_HABIT = 8
_RUN_OF_A_HABIT = 3
_SHARE_OF_A_HABIT = 0.8
_WHOLE_START = re.compile(
    r"\D|\d{4}|\d\d\W\w+\W\d{4}|\d+[,;\t]"
)  # where 1.8.2026 may be the end of 21.8.2026


def name_lines(numbers: Iterable[int]) -> str:
    runs = [
        [one for _, one in run] for _, run in groupby(enumerate(sorted(numbers)), lambda at: at[1] - at[0])
    ]
    named = ", ".join(f"{run[0]} to {run[-1]}" if run[1:] else str(run[0]) for run in runs)
    return f"line {named}" if named.isdecimal() else f"lines {named}"


def without_zeros(lines: Sequence[str], broken: dict[int, str]) -> list[str]:
    """A card has zero bytes where it lost what was written. Lines that they may have cut join `broken`."""
    kept = list(lines)
    for at, line in enumerate(lines):
        if "\0" in line:
            kept[at] = rest = line.lstrip("\0")
            if rest and ("\0" in rest or not _WHOLE_START.match(rest)):
                text, kept[at] = re.sub("\0+", " ", rest).strip(), ""
                broken[at + 1] = (
                    f"zero bytes show that {text!r:.80} may be cut; if it is whole, take them out"
                )
    return kept


def without_open_quotes(lines: Sequence[str], separator: str, broken: dict[int, str]) -> list[str]:
    """Likewise lines that end within quotes, unless a note or heading goes on in the next."""
    kept, at = list(lines), 0
    while at < len(lines) - 1:
        count = (
            _lines_of_a_row(lines[at : at + _CELL_LINES_MAX], separator) if lines[at].count('"') % 2 else 1
        )
        if not count:
            broken[at + 1] = f'{lines[at]!r:.80} has a " that is not closed, so it may be cut; mend it'
            kept[at] = ""
        at += count or 1
    return kept


def _lines_of_a_row(lines: Sequence[str], separator: str) -> int:
    """Of the first. It is 0 if its quotes would swallow another row."""
    reader = csv.reader([*lines, ""], delimiter=separator, skipinitialspace=True)
    with suppress(csv.Error):
        cells = next(reader)
        later = [line.replace('"', "").split(separator) for line in lines[1 : reader.line_num]]
        has_rows = any(len(one) >= len(cells) or any(map(begins_as_a_date, one)) for one in later)
        return 0 if has_rows or reader.line_num > len(lines) else reader.line_num
    return 0


class Decimals:
    """Whether a logger is seen to write each value with the same decimals. A cut one would have fewer."""

    def __init__(self, are_temperatures: bool) -> None:
        self._is_a_code: Callable[[float], bool] = is_error_code if are_temperatures else _may_be_a_code
        self._counts: set[int] = set()  # of all values
        self._within: set[int] = set()  # of those that do not end their line
        self._lasts: dict[int, str] = {}  # the others, by line
        self._pads = False

    def note(self, line: int, cells: list[str], values: list[float | None], last: int | None) -> None:
        """`last` is the one that ends the line. An error code has decimals of its own."""
        if last is not None and (value := values[last]) is not None and not self._is_a_code(value):
            self._lasts[line] = cells[last]
        is_settled = self._pads and len(self._counts) == 1
        if len(self._within) > 1 or (is_settled and _alike(*self._counts).fullmatch(" ".join([*cells, ""]))):
            return
        for place, (cell, value) in enumerate(zip(cells, values, strict=True)):
            if value is not None and not self._is_a_code(value):
                self._counts.add(decimals := _decimals_of(cell))
                self._within |= {decimals} if place != last else set()
                self._pads |= cell.endswith("0") and decimals > 1

    def habit(self, known: int = 0) -> int:
        """The decimals that each line's last value should have, or 0. An earlier file's may be `known`.

        A logger that drops zeros has a tenth of its values one decimal short, and none padded.
        """
        if not (counts := Counter(map(_decimals_of, self._lasts.values()))):
            return known
        [(usual, rows)] = counts.most_common(1)
        if rows < _ROWS_FOR_A_HABIT:
            return known
        short = sum(count for decimals, count in counts.items() if decimals < usual)
        padded = sum(cell.endswith("0") and _decimals_of(cell) == usual for cell in self._lasts.values())
        others_pad = self._pads and self._within == {usual} and not counts[usual - 1]
        is_shown = padded > max(short - 1, 1) or others_pad or (usual == known and short < _RUN_OF_A_HABIT)
        return usual if is_shown and rows >= _SHARE_OF_A_HABIT * counts.total() else 0

    def short_ones(self, usual: int) -> dict[int, str]:
        """By line. Three in a row are another habit, and so is a fixed count of digits."""
        decimals = {line: _decimals_of(cell) for line, cell in self._lasts.items()} if usual else {}
        if min(decimals.values(), default=usual) >= usual:
            return {}
        digits = {_digits_of(cell) for line, cell in self._lasts.items() if decimals[line] == usual}
        runs = (
            list(run) for is_short, run in groupby(decimals, lambda line: decimals[line] < usual) if is_short
        )
        short = {line: self._lasts[line] for run in runs if len(run) < _RUN_OF_A_HABIT for line in run}
        return {line: cell for line, cell in short.items() if digits != {_digits_of(cell)}}

    def fit(self, cell: str) -> bool:
        return self._pads and self._counts == {_decimals_of(cell)}


@cache
def _alike(decimals: int) -> re.Pattern[str]:
    return re.compile(rf"(?:-?\d+[.,]\d{{{decimals}}} )*")


def _decimals_of(cell: str) -> int:
    found = re.search(r"[.,](\d+)-?$", cell)
    return len(found[1]) if found else 0


def _digits_of(cell: str) -> int:
    return sum(map(str.isdecimal, cell))


def _may_be_a_code(value: float) -> bool:
    """Of a sensor whose true values may be as large as any."""
    return value < 0 and is_error_code(value)
