"""Checking the *labels* in a logger's file: columns that hold no values, but name each row's borehole, unit
or zone.

A file must hold one borehole in one zone and unit. So such a column must not change, unless the user ignores
it.
"""

import re
from collections.abc import Sequence
from itertools import groupby

from frostline.inputs.loggers.columns import is_missing, is_of_flags, is_of_notes, value_in
from frostline.inputs.loggers.cuts import is_cut_from
from frostline.inputs.loggers.description import quoted
from frostline.inputs.loggers.table import Table
from frostline.inputs.loggers.time_columns import CLOCK
from frostline.inputs.loggers.times import begins_as_a_date
from frostline.inputs.loggers.units import LENGTHS, TEMPERATURES, unit_spelt
from frostline.inputs.loggers.zones import zone_named
from frostline.inputs.tables import Record

_OF_A_BOREHOLE = re.compile(r"((bore)?hole|site|station|dataset|location)([ _]?(id|name|code|no|nr|number))?")
_OF_A_NAME = re.compile(
    r"(well|bh|bohrloch|bohrung|forage|plot|profile|string|logger)([ _]?(id|name|n[or]))?|name"
)
_OF_UNITS = re.compile(r"(\w+[ _])?units?")
_OF_THE_VALUES_UNIT = re.compile(r"((temp(erature)?|value)[ _]?)?units?")
_OF_A_STATE = re.compile(
    r"ok(ay)?|good|normal|valid|pass(ed)?|on|off|true|false|yes|no|low|full|charging|idle|winter",
    re.IGNORECASE,
)
_OF_A_ZONE = re.compile(r"(utc|gmt|tz)[ _]?offset|time[ _]?zone|tz")


def is_a_label(table: Table, at: int) -> bool:
    """Whether the column is headed as a borehole's name, a unit or a zone, or holds a zone."""
    heading, first = table.headings[at].lower(), next(iter(table.column(at)), "")
    is_of_units = (_OF_UNITS.fullmatch(heading) or heading == "zone") and value_in(first) is None
    is_of_units = is_of_units or ("depth" in heading and unit_spelt(first) in LENGTHS)
    return bool(is_of_units or _OF_A_BOREHOLE.fullmatch(heading) or _is_of_a_zone(heading, first))


def has_words(table: Table, at: int) -> bool:
    return table.mostly(at, lambda cell: value_in(cell) is None and not is_missing(cell))


class Labels:
    """Finds what the `unread` columns say of the borehole, the unit and the zone, and checks that they do not
    change.

    A row whose label was cut short is reported as broken. In a table with a row for each depth, any changing
    column might mean a second borehole. In the usual table only a label or a name might, or words that most
    rows have. Flags, a row's own id, and notes that most rows leave empty never do.
    """

    def __init__(
        self, table: Table, rows: list[Record], unread: Sequence[int], times: Sequence[int], is_long: bool
    ) -> None:
        self.questions: list[str] = []
        self.zones: list[str] = []  # the words of each column of zones
        self.offsets: dict[str, float] = {}  # the number in each column of zones that has one
        self.units: list[str] = []  # the words of each column that is headed as the values' unit
        self.lengths: list[str] = []  # the units of length in any column
        self.hints: list[str] = []  # the headings of other columns that hold a unit of temperature but °C
        shares_times = len({tuple(cells[at] for at in times) for _, cells in rows}) < len(rows)
        for at in unread:
            heading = table.headings[at].lower()
            cells = {line: row[at] for line, row in rows if row[at:] and not is_missing(row[at])}
            first, units = next(iter(cells.values()), ""), set(map(unit_spelt, set(cells.values())))
            is_a_note = is_of_flags(heading) or (is_of_notes(heading) and 2 * len(cells) <= len(rows))
            is_of_units = units <= TEMPERATURES and (2 * len(cells) > len(rows) or len(first) > 1)
            is_a_row_id = (
                heading in ("id", "") and first.isdecimal() and len(set(cells.values())) == len(cells)
            )
            has_names = has_words(table, at) and (shares_times or _are_names(list(cells.values())))
            may_part = is_long or _OF_A_NAME.fullmatch(heading) or has_names
            if first and (
                is_a_label(table, at) or is_of_units or (may_part and not (is_a_note or is_a_row_id))
            ):
                self._require_alike(table, rows, at, cells)
            if _is_of_a_zone(heading, first) and first:
                self.zones.append(
                    f"offset {first.removesuffix('.0')}" if value_in(first) is not None else first
                )
                if (offset := value_in(first)) is not None:
                    self.offsets[table.names[at]] = offset
            elif first and units <= LENGTHS:
                self.lengths.append(first)
            elif first and _OF_THE_VALUES_UNIT.fullmatch(heading):
                self.units.append(first)
            elif is_of_units and units - {"C"}:
                self.hints.append(table.names[at])

    def _require_alike(self, table: Table, rows: list[Record], at: int, cells: dict[int, str]) -> None:
        first, name = next(iter(cells.values())), table.names[at]
        which = f"`{name:.60}`" if name else "the column with no heading"
        for line, row in rows:
            if cells.get(line, first) == first:
                continue
            if not is_cut_from(first, row[at], at == len(row) - 1):
                self.questions.append(
                    f"{which} is {first!r:.30}, but {row[at]!r:.30} in line {line}, so that may be of"
                    " another borehole, unit or zone; give each a file of its own, or if the column means"
                    f" none of those, add {quoted('ignore', [name])}"
                )
                return
            table.broken[line] = f"{which} is {row[at]!r:.30}, and not {first!r:.30}; mend it"


def _are_names(cells: list[str]) -> bool:
    """Whether these words may name boreholes: they repeat, and are no states or single letters."""
    names = set(cells)
    is_in_blocks = len(list(groupby(cells))) == len(names)
    is_dated = any(begins_as_a_date(one) or CLOCK.match(one) for one in cells[:1])
    are_states = any(map(_OF_A_STATE.fullmatch, names))
    may_be_names = is_in_blocks or max(map(len, names)) > 1
    return len(names) < len(cells) and may_be_names and not (is_dated or are_states)


def _is_of_a_zone(heading: str, cell: str) -> bool:
    return bool(
        _OF_A_ZONE.fullmatch(heading) or (len(cell) > 1 and value_in(cell) is None and zone_named(cell))
    )
