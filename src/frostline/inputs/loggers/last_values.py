"""Deciding whether the last value on a line of a logger's file is whole, or was cut short.

A cut number still looks like a number. It shows only by having fewer decimals than its logger always writes.
"""

import re
from collections import Counter
from collections.abc import Sequence

from frostline.formats.probe import is_error_code
from frostline.inputs.loggers.channels import Channel
from frostline.inputs.loggers.columns import value_in
from frostline.inputs.loggers.cuts import RARE_ROWS
from frostline.inputs.loggers.description import Told
from frostline.inputs.loggers.table import Table
from frostline.inputs.loggers.units import celsius
from frostline.inputs.tables import Record

_SAMPLED_ROWS = 200
_VALUES_MIN = 8  # that show a logger's decimals. Fewer are often typed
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
        self._ends_early = ending == 1 and last + 1 < len(table.headings) and len(ended) > RARE_ROWS
        self._has_signs_last = any(cells[at][1:].endswith("-") for cells in ended for at in places)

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

    def _is_measured(self, cell: str) -> bool:
        """Whether a cell is a measured number. An error code is not, since it may have fewer decimals."""
        if (value := value_in(cell)) is None or value in self._codes:
            return False
        if not is_error_code(value) or (self._is_a_field and value > 0):
            return True
        value_c = celsius(value, self._unit or "C")
        return value_c is not None and not is_error_code(value_c)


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
