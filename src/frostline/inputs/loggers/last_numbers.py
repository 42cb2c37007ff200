"""Which numbers at the ends of lines may have been cut, though a line break follows them.

A cut number is a whole one too, so only the others of its column can tell. They do so in two ways:
- It is *unpadded*. A needless zero, as in -12.70, shows that the logger writes nothing shorter, and a shorter
  number shows that it does. The nearest of both kinds vote.
- It is *stunted*: the start of the number beside it, and far from where a steady column runs.
  Error codes never hide that: they are passed over, unless it is the start of one.
"""

import re
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from functools import lru_cache
from itertools import pairwise, product
from math import inf
from statistics import median_low
from typing import NamedTuple

from frostline.formats.probe import MEASURED_C_MAX, is_error_code
from frostline.inputs.loggers.columns import celsius
from frostline.inputs.loggers.units import TEMPERATURES

_VOTERS = 9  # with the number that is judged
_HEARSAY_VOTES = 3  # of the logger's earlier file, or of its other columns
_VALUES_MIN = 8  # in a table. Fewer show no habit, and are often typed
_CODES_MAX = 3  # that differ, in a column that is not of temperatures
_SAMPLED_ROWS = 200
_STEADY_ROWS = 4  # on either side
_LEAP_STEPS = 10
_LEAP_MIN = 0.5  # the step of the coarsest thermometers
_CODE_LEAP_MIN = 2  # for the start of a code, since a true -9 may stand among -10
_NUMBER = re.compile(r"\W*?(?P<digits>\d*(?P<decimals>[.,]\d*)?)(?P<exponent>[eE][-+]?\d+)?-?")
_PADDED = re.compile(r"[.,]\d*0([eE].*|-?)$|[eE][-+]?0*[0-2]$")


class Length(NamedTuple):
    """A logger keeps either of these, so a number is short only if it lacks both."""

    tail: int  # characters, from the decimal mark on
    digits: int  # significant ones, and the exponent's characters

    def is_under(self, other: "Length") -> bool:
        return self.tail < other.tail and self.digits < other.digits


class Habit(NamedTuple):
    """To which the earlier files of a followed logger were padded. Each that has not kept it costs a vote."""

    length: Length | None = None
    broken_by: frozenset[str] = frozenset()  # the first rows of those files


Habits = dict[str, Habit]  # by heading


class _Number(NamedTuple):
    line: int  # or 0 if it does not end its line
    cell: str
    value: float
    depth: str  # in a long table, whose depths follow each other as one column


class LastNumbers:
    """Of one table. An error code has a length of its own, so it is never judged, and has no vote."""

    def __init__(self, are_temperatures: bool, codes: Collection[float] = ()) -> None:
        self._are_temperatures, self._codes = are_temperatures, codes
        self._column: list[_Number] = []
        self._others: list[str] = []  # some cells of the other columns
        self._tails: set[int] = set()  # of all those numbers
        self._pads = self._signs_last = False

    def note(
        self, line: int, cells: Sequence[str], values: Sequence[float | None], last: int, depth: str = ""
    ) -> None:
        """Of a row, in order. `line` is 0 if anything follows its `last`."""
        if (value := values[last]) is None:
            return
        self._column.append(_Number(0 if value in self._codes else line, cells[last], value, depth))
        self._signs_last = self._signs_last or (value < 0 and cells[last].endswith("-"))
        if self._is_a_code(value):
            return
        others = [
            cells[place]
            for place, other in enumerate(values if len(self._column) <= _SAMPLED_ROWS else ())
            if place != last and other is not None and not self._is_a_code(other)
        ]
        self._others += others
        for cell in cells[last], *others:
            self._tails.add(_length_of(cell).tail)
            self._pads = self._pads or bool(_PADDED.search(cell))
            self._signs_last = self._signs_last or cell.endswith("-")

    def _is_a_code(self, value: float) -> bool:
        """A sensor's true values may be as large as any."""
        return value in self._codes or ((self._are_temperatures or value < 0) and is_error_code(value))

    def is_whole(self, cell: str) -> bool:
        """Though nothing follows it. So it is if all before it have its decimals, and some are padded."""
        if self._signs_last and not cell.endswith("-"):
            return False
        return self._pads and self._tails == {tail := _length_of(cell).tail} and tail > len(".0")

    def faults(self, habits: Habits, heading: str, unit: str | None, first_row: str) -> dict[int, str]:
        """By line. This also brings the column's habit up to date."""
        every, codes = self._column, self._codes_in(unit)
        self._column = [one for one in every if one.value not in codes]
        lengths = [_length_of(one.cell) for one in self._column]
        why = dict.fromkeys(self._stunted(every, codes), "is only the start of the number beside it")
        for row in self._unpadded(lengths, habits, heading, first_row):
            why[self._column[row]] = "has fewer decimals than the others"
        return {
            one.line: f"{one.cell!r:.20} {words}, so it may be cut; if it is whole, add zeros"
            for one, words in why.items()
            if one.line
        }

    def _codes_in(self, unit: str | None) -> set[float]:
        """A temperature's unit says which they are. In other units, many large values are measurements."""
        large = {one.value for one in self._column if self._is_a_code(one.value)}
        if unit and unit in TEMPERATURES:
            in_c = {one: None if one in self._codes else celsius(one, unit) for one in large}
            return {one for one, value_c in in_c.items() if value_c is None or is_error_code(value_c)}
        usual = median_low(large) if len(large) > _CODES_MAX else inf
        return {one for one in large if abs(one - usual) > MEASURED_C_MAX}

    @property
    def _is_large(self) -> bool:
        return len(self._column) + len(self._others) >= _VALUES_MIN

    def _unpadded(self, lengths: list[Length], habits: Habits, heading: str, first_row: str) -> Iterator[int]:
        is_large = self._is_large
        padded = {row for row, one in enumerate(self._column) if is_large and _PADDED.search(one.cell)}
        habit = habits.pop(heading, Habit())
        if len(self._others) > len(lengths) and len(self._tails) == 1 and min(self._tails) > len("."):
            habit = (
                habit if habit.length and habit.length.tail in self._tails else Habit()
            )  # no cut is in every column
        heard = Counter({habit.length: _HEARSAY_VOTES - len(habit.broken_by - {first_row})})
        heard[self._habit_of_the_others(lengths) if is_large else None] = _HEARSAY_VOTES
        for length in sorted(filter(None, heard.keys() | {lengths[row] for row in padded})):
            voters = [(-1, False)] * heard[length]  # each row, and whether it is short
            voters += (
                (row, its != length)
                for row, its in enumerate(lengths)
                if its.is_under(length) or (its == length and row in padded)
            )
            for place, (row, is_short) in enumerate(voters):
                first = max(min(place - _VOTERS // 2, len(voters) - _VOTERS), 0)
                if is_short and _are_mostly_padded(voters[first : first + _VOTERS]):
                    yield row
            if length == habit.length and all(one.is_under(length) for one in lengths):
                if _are_mostly_padded(voters):
                    habits[heading] = Habit(length, habit.broken_by | {first_row}) if lengths else habit
            elif _are_mostly_padded([*voters[1 - _VOTERS :], (-1, True)]):
                habits[heading] = Habit(length)

    def _habit_of_the_others(self, lengths: list[Length]) -> Length | None:
        """If all are written as most of this column's are."""
        usual = [tail for tail, _ in Counter(one.tail for one in lengths).most_common(1)]
        if {_length_of(cell).tail for cell in self._others} != set(usual):
            return None
        own = (one for one in lengths if one.tail in usual)
        return max(own) if any(map(_PADDED.search, self._others)) else None

    def _stunted(self, every: list[_Number], codes: set[float]) -> Iterator[_Number]:
        if len(every) + len(self._others) < _VALUES_MIN:
            return
        rows = (row for row, one in enumerate(every) if one.value not in codes)
        for place, row in enumerate(rows):
            own, near = every[row], _around(every, row)
            beside = _around(self._column, place, 1) + [one for one in near if one.value in codes]
            wholes = {one for one in beside if one.cell.startswith(own.cell) and one.value != own.value}
            if not wholes:
                continue
            runs = [  # the ground may have changed during a run of codes, or not
                [one for one in run if one.value not in codes and one.depth == own.depth]
                for run in (near, _around(self._column, place))
            ]
            kinds = list(product(runs, {one.value in codes for one in wholes}))
            # A run of the codes that it begins is steady too.
            kinds += ((near, one.value in codes) for one in _around(every, row, 1) if one in wholes)
            if own.cell[-1] in ".," or any(self._is_a_spike(own, *kind) for kind in kinds):
                yield own

    def _is_a_spike(self, own: _Number, near: list[_Number], begins_a_code: bool) -> bool:
        """What is left of a code may be as long as the true values."""
        far = _CODE_LEAP_MIN if begins_a_code else inf
        values = [
            one.value for one in near if len(one.cell) > len(own.cell) or abs(one.value - own.value) > far
        ]
        if not own.value or len(values) < max(_STEADY_ROWS, len(near) - 1):
            return False
        step = max(abs(one - other) for one, other in pairwise(values))
        turns = (0,) if self._are_temperatures else (0, 360)  # a direction wraps round
        leap = min(abs(one - own.value - turn) for one in values for turn in turns)
        return leap > max(_LEAP_STEPS * step, _CODE_LEAP_MIN if begins_a_code else _LEAP_MIN)


def _around(column: list[_Number], row: int, rows: int = _STEADY_ROWS) -> list[_Number]:
    return column[max(row - rows, 0) : row] + column[row + 1 : row + 1 + rows]


def _are_mostly_padded(voters: Sequence[tuple[int, bool]]) -> bool:
    return 2 * sum(is_short for _, is_short in voters) < len(voters)


@lru_cache(maxsize=1 << 14)
def _length_of(cell: str) -> Length:
    if not (found := _NUMBER.fullmatch(cell)):
        return Length(len(cell), len(cell))
    digits, decimals, exponent = found.groups("")
    digits = digits.replace(".", "").replace(",", "")
    return Length(len(decimals + exponent), len((digits.lstrip("0") or digits) + exponent))
