"""Deciding whether the last value on a line of a logger's file is whole, or was cut short.

A cut number still looks like a number. It shows by having fewer decimals than its logger always writes. If
the logger drops the zeros at a number's end, a short number is in doubt only where something else suggests a
cut: a gap or a restart after it, or a spike that the lacking digits would explain. A number that
begins an error code beside it is in doubt too, unless the measurements around it bear it out.
"""

import re
from bisect import bisect_left
from collections import Counter
from collections.abc import Container, Sequence
from decimal import Decimal
from functools import cached_property
from itertools import pairwise
from math import gcd

from frostline.formats.probe import is_error_code
from frostline.inputs.loggers.channels import Channel
from frostline.inputs.loggers.columns import value_in
from frostline.inputs.loggers.cuts import RARE_ROWS
from frostline.inputs.loggers.description import Told
from frostline.inputs.loggers.table import Table
from frostline.inputs.loggers.units import celsius
from frostline.inputs.tables import Record

IF_WHOLE = "if it is whole, end its line with an empty cell"  # ends the fault of a row that is only in doubt

_SAMPLED_ROWS = 200
_VALUES_MIN = 8  # that show a logger's decimals. Fewer are often typed
_PARTS = 10**6  # of a unit, in which values are compared
_NEAR_ROWS = 10  # on each side of a value, which show how fast its series changes
_SPIKE = 4  # times the largest step among those
_PADDED = re.compile(r"[.,]\d*0([eE].*|-?)$")


class LastValues:
    """Judges whether values in a file's last column were cut short, by how many decimals the logger should
    write.
    """

    def __init__(
        self, table: Table, rows: list[Record], channels: list[Channel], units: list[str | None], told: Told
    ) -> None:
        places = {one.place for one in channels}
        last = max(places, default=0)
        own = [(one, unit) for one, unit in zip(channels, units, strict=True) if one.place == last]
        channel, self._unit = own[0] if own else (Channel("", last), None)
        self._told, self._is_a_field = told, bool(channel.field)
        self._codes = (told.codes or {}).get(channel.field or channel.depth_m or 0.0, ())
        ended = [cells for line, cells in rows if line != table.unended]
        numbers = [cells[last] for cells in ended if self._is_measured(cells[last])]
        counts = Counter(map(_decimals_in, numbers))
        shown = _fixed_decimals(numbers)
        self._starts = {one[:end] for one in set(numbers) for end in range(len(one))}
        # A short column, or one in which no value happens to end in a zero, is judged with the others.
        if len(numbers) < _VALUES_MIN or (not shown and max(counts.values()) >= len(numbers) - 1):
            others = (cells[at] for cells in ended[:_SAMPLED_ROWS] for at in places - {last})
            shown = _fixed_decimals(numbers := numbers + list(filter(self._is_measured, others)))
        are_alike = len(counts) == 1 and 0 not in counts  # so none is cut, though none is seen to be padded
        # The description's decimals, or those that enough numbers show. None if too little is known.
        self.decimals = told.decimals
        if told.decimals is None and len(numbers) >= _VALUES_MIN and (shown or not are_alike):
            self.decimals = shown or "any"
        likely = shown if self.decimals is None else self.decimals
        self._fixed = likely if isinstance(likely, int) else 0
        ending = sum(len(cells) == last + 1 for cells in ended)
        is_mostly_codes = self.decimals is None and ending >= _VALUES_MIN and bool(counts)
        self.are_unchecked = (
            bool(ending) and (self.decimals in ("any", 0) or is_mostly_codes) and not are_alike
        )
        self._last, self._unended = last, table.unended
        self._usual_decimals = max(counts, key=lambda one: (counts[one], one), default=0)
        self._column = Counter(cells[last] for cells in ended)
        self._others = places - {last}
        is_of_gtnp = table.headings[table.date] == "Date/Depth"  # whose tables no power cut has ended
        self._is_unpadded = self.decimals in ("any", 0) and not is_of_gtnp
        self._ends_early = ending == 1 and last + 1 < len(table.headings) and len(ended) > RARE_ROWS
        self._has_signs_last = any(cells[at][1:].endswith("-") for cells in ended for at in places)

    @cached_property
    def _resolution(self) -> int:
        return gcd(*_in_parts(list(filter(self._is_measured, self._column))))

    def may_grow(self, cell: str) -> bool:
        """Whether the value at the very end of a file may be incomplete."""
        least = 1 if self._told.decimals else 2  # many programs write 1.0, and 1.25 too
        is_full = least <= self._fixed <= _decimals_in(cell) and self._is_measured(cell)
        return not is_full or (self._has_signs_last and not cell.endswith("-"))

    def fault_of(self, cell: str) -> str:
        """Why the value at the end of a finished line may be cut, or an empty string if it is not
        in doubt.
        """
        is_short = _decimals_in(cell) < self._fixed
        if is_short and self.decimals and (cell == "-" or self._is_measured(cell)):
            return (
                f"{cell!r:.20} has fewer decimals than {self._fixed}, so it may be cut; if it is whole, add"
                f" zeros, or make {self._told.option('decimals')} any"
            )
        if self._ends_early and (is_short or not self._fixed):
            return "it ends before the other rows do, so it may be cut; if it is whole, add its empty cells"
        return ""

    def faults_before(self, breaks: Container[int], rows: list[Record]) -> dict[int, str]:
        """Why each line among `breaks`, which a gap or a restart follows, may be cut."""
        return {
            one.line: self._doubt_of(one.cells[-1], "a gap or a restart follows it")
            for one in rows
            if one.line in breaks and self._may_be_short(one)
        }

    def spikes(self, rows: list[Record], depth: int | None) -> dict[int, str]:
        """Why each temperature may be cut that is only the start of a neighbour's, and is far from both.

        `depth` is the column of depths, in a table with a row for each.
        """
        if self._is_a_field or not any(map(self._may_be_short, rows)):
            return {}
        series: dict[str, list[Record]] = {}
        for one in rows:
            if self._is_measured(one.cells[self._last]):
                series.setdefault("" if depth is None else one.cells[depth], []).append(one)
        return {
            one.line: self._doubt_of(one.cells[-1], "it is only the start of its neighbour, and far from it")
            for its in series.values()
            for cells in [[one.cells[self._last] for one in its]]
            for at, one in enumerate(its)
            if self._may_be_short(one) and _is_a_spike(cells, at)
        }

    def cut_codes(self, rows: list[Record], depth: int | None) -> dict[int, str]:
        """Why each number may be cut that is the start of an error code beside it, and fits no measurement.

        `depth` is the column of depths, in a table with a row for each.
        """
        codes = {one for one in self._column if value_in(one) is not None and not self._is_measured(one)}
        starts = set(filter(self._is_measured, {one[:end] for one in codes for end in range(1, len(one))}))
        if starts.isdisjoint(self._column):
            return {}
        series: dict[str, list[Record]] = {}
        for one in rows:
            if value_in(one.cells[self._last]) is not None:
                series.setdefault("" if depth is None else one.cells[depth], []).append(one)
        return {
            one.line: self._doubt_of(one.cells[-1], "it is the start of the error code beside it")
            for its in series.values()
            for cells in [[one.cells[self._last] for one in its]]
            for measured in [[at for at, cell in enumerate(cells) if cell not in codes]]
            for at, one in enumerate(its)
            if cells[at] in starts and len(one.cells) == self._last + 1 and one.line != self._unended
            if _is_a_cut_code(cells, at, measured, codes)
        }

    def _may_be_short(self, row: Record) -> bool:
        """Whether a row ends in a number that is shorter than most of a column without fixed decimals.

        It is not if the row's many other numbers are all as short, as in a day's mean of few values.
        """
        if not self._is_unpadded or len(row.cells) != self._last + 1 or row.line == self._unended:
            return False
        cell, usual = row.cells[-1], self._usual_decimals
        if cell == "-":
            return cell in self._starts and self._column[cell] <= RARE_ROWS  # or it marks missing values
        is_short = _decimals_in(cell) < usual if usual else cell in self._starts
        if not (is_short and self._is_measured(cell)):
            return False
        if _decimals_in(cell) and self._resolution >= _PARTS / 10 ** _decimals_in(cell):
            return False  # no value of this column begins so, as none begins with 7.5 among quarters
        others = [_decimals_in(row.cells[at]) for at in self._others]
        return not usual or len(others) <= RARE_ROWS or max(others) > _decimals_in(cell)

    def _doubt_of(self, cell: str, cause: str) -> str:
        return f"{cell!r:.20} may be cut, since {cause}; {IF_WHOLE}"

    def _is_measured(self, cell: str) -> bool:
        """Whether a cell is a measured number. An error code is not, since it may have fewer decimals."""
        if (value := value_in(cell)) is None or value in self._codes:
            return False
        if not is_error_code(value) or (self._is_a_field and value > 0):
            return True
        value_c = celsius(value, self._unit or "C")
        return value_c is not None and not is_error_code(value_c)


def _is_a_spike(cells: list[str], at: int) -> bool:
    beside = [*cells[max(at - 1, 0) : at], *cells[at + 1 : at + 2]]
    if not any(one != cells[at] and one.startswith(cells[at]) for one in beside):
        return False
    before = _in_parts(cells[max(at - _NEAR_ROWS, 0) : at])
    own, *after = _in_parts(cells[at : at + 1 + _NEAR_ROWS])
    steps = [abs(b - a) for a, b in pairwise(before + after)]
    resolution = gcd(own, *before, *after)  # as of a sensor that counts in sixteenths
    jump = min(abs(one - own) for one in _in_parts(beside))
    return len(steps) >= _VALUES_MIN - 2 and jump > _SPIKE * max(resolution, *steps)


def _is_a_cut_code(cells: list[str], at: int, measured: list[int], codes: set[str]) -> bool:
    """Whether `cells[at]` begins a code beside it, and is far from the nearest of the `measured` cells."""

    def is_suspect(row: int) -> bool:
        beside = cells[max(row - 1, 0) : row + 2]
        return any(one in codes and one.startswith(cells[row]) for one in beside)

    if not is_suspect(at):
        return False
    place = bisect_left(measured, at)
    near = measured[max(place - _NEAR_ROWS, 0) : place + 1 + _NEAR_ROWS]
    if sum(cells[row] == cells[at] for row in near) > RARE_ROWS:
        return False
    others = [row for row in near if not is_suspect(row)]  # so that two cuts do not vouch for each other
    own, *values = _in_parts([cells[row] for row in (at, *others)])
    steps = [abs(b - a) for a, b in pairwise(values)]
    allowed = _SPIKE * max([gcd(_PARTS, *values), *steps])
    return all(abs(one - own) > allowed for one in values)


def _in_parts(cells: list[str]) -> list[int]:
    return [round(Decimal(value_in(one) or 0) * _PARTS) for one in cells]


def _decimals_in(cell: str) -> int:
    """How many characters follow a number's decimal mark.

    An exponent counts, so that a cut in it shows too.
    """
    return len(re.sub(r"^[^.,]*[.,]?|-$", "", cell))


def _fixed_decimals(cells: Sequence[str]) -> int | None:
    """The count of decimals to which these numbers are padded, or None if they show no such count.

    They show one if a number ends in a needless zero, none has more decimals, and nearly all have as many. A
    logger that keeps a count of digits instead, as in -9.990 and -10.01, has no fixed decimals.
    """
    counts = Counter(map(_decimals_in, cells))
    most = max(counts, default=0)
    full = {one for one in cells if _decimals_in(one) == most}
    if not any(map(_PADDED.search, full)) or counts[most] < RARE_ROWS * (len(cells) - counts[most]):
        return None
    digits = max(len(one.strip("+-")) for one in full)
    return (
        None
        if any(len(one.strip("+-")) >= digits for one in set(cells) - full if _decimals_in(one))
        else most
    )
