"""A logger's rows as values by depth or field, and as profiles at the survey's depths.

Each row is given back, or is named as left out. A time, unit or depth that is open is asked for.
"""

import re
import shlex
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from datetime import UTC, datetime, tzinfo
from functools import cache, partial
from math import log10
from pathlib import Path
from sys import float_info
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.probe import (
    DEGREES_MAX,
    DEPTHS_MAX,
    STEPS_PER_DEGREE,
    ProbeLayout,
    is_error_code,
    name_depths,
    probe_at,
)
from frostline.inputs.loggers import columns as headed
from frostline.inputs.loggers.columns import Column
from frostline.inputs.loggers.cuts import cut_times, name_lines
from frostline.inputs.loggers.last_numbers import Habits, LastNumbers
from frostline.inputs.loggers.long_form import is_of_a_long_table, widened
from frostline.inputs.loggers.table import (
    HEADER,
    OF_A_LATER_PART,
    Table,
    bare,
    named,
    place_headed,
    read_table,
)
from frostline.inputs.loggers.time_columns import (
    CLOCK,
    OF_AN_EXTREME,
    Rivals,
    is_past_midnight,
    may_be_its_half,
    passed_over,
    time_in,
)
from frostline.inputs.loggers.times import (
    ShownOrder,
    UnclearDates,
    Written,
    came_twice,
    in_zone,
    interval_among,
    read_times,
)
from frostline.inputs.loggers.units import (
    TEMPERATURES,
    UnitCells,
    doubt_of_a_field,
    said_of,
    temperature_units,
    unit_spelt,
    without_units,
)
from frostline.inputs.loggers.zones import ZONE_EXAMPLES, abbreviation_against, against, stated_in
from frostline.inputs.tables import Record, doubt_of_thousands, number_in

_UNIT_NAMES: dict[str | None, str] = {"C": "°C", "F": "°F", "K": "kelvin"}
_QUOTED_MAX = 200  # characters of a line, in a message
_ROWS_ALIKE = 3  # that show how a file's rows usually end
_HOUR = re.compile(r"|([01]?\d|2[0-4])([0-5]\d|[.,](0|[03]0|5))?")
_KELVIN = 200, 340  # of any ground
_DELTA_TIME = re.compile(r"Delta Time\W*(?![0-5]?\d sec)\d.*")  # GeoPrecision's, of a minute or more


class Told(NamedTuple):
    """What the user says of a file, where it does not say so itself."""

    zone: tzinfo | None = None
    dates: str | None = None  # their order, such as dmy
    depths: Sequence[float | None] | None = None  # of its columns in turn; None leaves one out
    unit: str | None = None  # C, F or K
    by_heading: Mapping[str, float | str] | None = None  # or the depth or field of just these columns
    depths_option: str = "--depths"  # what a message calls those
    field_units: Mapping[str, str] | None = None  # that a site file declares
    trust_units: bool = False  # that the columns are in those, where the file leaves a doubt
    shown: ShownOrder | None = None  # of dates, by the earlier files of a logger that is followed
    with_events: bool = False  # as rows of missing values, for one who needs their times
    habits: Habits | None = None
    codes: Mapping[float | str, Collection[float]] | None = None  # of errors, by depth or field
    time_column: str | None = None  # its heading
    ignored: Sequence[str] = ()  # whole remarks that name no zone of the rows, and headings of unread columns
    is_taken: Callable[[bytes], object] | None = None  # a payload, by the mote


UNTOLD = Told()


class LoggedRow(NamedTuple):
    """One profile of the file."""

    time: datetime  # in the zone that the file gave
    payload: bytes
    further: Sequence[bytes] = ()  # parts, of a record that one payload cannot hold

    @property
    def payloads(self) -> list[bytes]:
        return [self.payload, *self.further]


class Values(NamedTuple):
    """All of a file, before it is packed. The texts are as in `Logged`."""

    channels: list[float | str]  # the depth or field of each column
    rows: list[tuple[datetime, int, list[float | None]]]  # each with its line. Temperatures are in °C
    faults: list[str]
    cut: str
    notes: list[str]
    units: list[str | None]  # in which each column of temperatures was written
    events: list[int]  # the lines that have no value in these columns


class Logged(NamedTuple):
    """All of a file. Each text names the file, and the line if it is of one."""

    rows: list[LoggedRow]
    faults: list[str]  # of the rows that cannot be read
    cut: str  # of a last line that was left out, since it may not be whole
    notes: list[str]
    elsewhere: str = ""  # of rows that are for another mote
    probe: ProbeLayout | None = None

    def require_rows(self, path: Path) -> None:
        if not self.rows:
            nothing = f"{path}: there are no temperatures; give a row for each time"
            raise UserError(next(iter(self.faults), self.cut or self.elsewhere or nothing))


def read_profiles(
    path: Path, depths_m: Sequence[float] = (), told: Told = UNTOLD
) -> tuple[ProbeLayout, list[bytes]]:
    """The survey's probe, or without its `depths_m` the header's, and a payload for each row."""
    logged = read_logged(path, depths_m, told)
    if fault := next(iter(logged.faults), logged.cut):
        raise UserError(fault)
    logged.require_rows(path)
    assert logged.probe
    return logged.probe, [row.payload for row in logged.rows]


def read_logged(
    path: Path, depths_m: Sequence[float], told: Told = UNTOLD, text: list[str] | None = None
) -> Logged:
    """Raises `UserError` if the file as a whole is unclear, and names all the options that it needs.

    `text` is its lines, if they have been read.
    """
    return _Reader(path, depths_m, told, text).logged()


def read_values(path: Path, told: Told, text: list[str] | None = None) -> Values:
    """Likewise. An error code stays as it was written."""
    return _Reader(path, (), told, text).values()


class _Line(NamedTuple):
    number: int
    time: str
    values: list[float | None]


class _Reader:
    """Works the file out when it is made."""

    def __init__(self, path: Path, depths_m: Sequence[float], told: Told, text: list[str] | None) -> None:
        self._path, self._depths_m, self._told = path, depths_m, told
        self._needs: list[str] = []
        self._notes: list[str] = []
        self._faults: dict[int, str] = {}
        self._events: list[int] = []
        self._beside_dates: dict[str, bool] = {}  # with no time of day: whether each may have hours
        self._cut = ""
        self._last_times: dict[int, str] = {}  # by line, if nothing that is read follows them
        self._open_times: set[int] = set()  # the lines of those that a cut may have shortened
        self._habits = {} if told.habits is None else told.habits
        self._open_depths = ""  # why a bare number is no depth
        self._ignored = set(map(_without_separators, told.ignored)) - {""}
        table = read_table(path, text, told.time_column)
        headings = table.headings
        self._require_heeded(headings[at] for at in (*table.time_columns, *table.of_the_whole))
        if told.by_heading is None:
            table = table._replace(rows=self._with_whole_times(table))
            codes = {code for its in (told.codes or {}).values() for code in its}
            table = widened(
                table, path, told.depths, self._notes, codes, self._habits, told.unit, self._ignores
            )
            if table.headings is not headings:
                self._require_heeded(filter(is_of_a_long_table, headings))
            columns = self._with_depths(self._columns_of(table), depths_m)
        else:
            table = table._replace(rows=self._with_whole_times(table))
            columns = self._columns_headed(table, told.by_heading)
        self._require_heeded(one.heading for one in columns)
        final = max(columns, key=lambda one: one.place)
        numbers = LastNumbers(not final.field, (told.codes or {}).get(final.field or _depth_of(final), ()))
        lines = self._lines_of(table, columns, numbers)
        self._faults |= table.broken
        self._name_what_may_be_hours(lines, columns)
        columns = self._with_units(columns, table)
        unit = max(columns, key=lambda one: one.place).unit or unit_spelt(
            (told.field_units or {})[final.field]
        )
        self._faults |= numbers.faults(self._habits, table.headings[final.place], unit, str(lines[:1]))
        if not columns[0].field:
            self._refuse_kelvin(lines, columns)
        self._columns, self._lines = columns, self._timed(lines, table)
        for title in dict.fromkeys(filter(_DELTA_TIME.fullmatch, table.titles)):
            self._notes.append(f"it says {title!r:.50}, so check its clock; its times are taken as written")
        if self._needs:
            raise UserError(f"{path}: {'. Also, '.join(self._needs)}")
        if columns[0].field:
            return
        if twice := [depth for depth, count in Counter(map(_depth_of, columns)).items() if count > 1]:
            raise UserError(
                f"{path} has two columns for {twice[0]:g} m; give {told.depths_option}, with - for one"
            )
        if any(one.unit != "C" or number_in(one.heading) != one.depth_m for one in columns):
            read_as = (
                f"`{one.heading:.60}` as {_UNIT_NAMES[one.unit]} at {one.depth_m:g} m" for one in columns
            )
            self._notes.append(f"it is read with {_abridged(list(read_as))}")

    def logged(self) -> Logged:
        probe = self._probe_for(self._columns, self._depths_m)
        self._notes += note_of_events(self._events)
        return Logged(list(self._packed(probe)), *self._texts(), probe=probe)

    def values(self) -> Values:
        channels = [one.field or _depth_of(one) for one in self._columns]
        return Values(
            channels, list(self._rows()), *self._texts(), [one.unit for one in self._columns], self._events
        )

    def _texts(self) -> tuple[list[str], str, list[str]]:
        faults = [f"{self._path}: line {line}: {self._faults[line]}" for line in sorted(self._faults)]
        return faults, self._cut, [f"{self._path}: {note}" for note in self._notes]

    def _ignores(self, text: str) -> bool:
        return _without_separators(text) in self._ignored

    def _require_heeded(self, headings: Iterable[str]) -> None:
        for heading in filter(self._ignores, headings):
            self._needs.append(f"`{heading:.50}` cannot be ignored while it is read")

    def _columns_headed(self, table: Table, wanted: Mapping[str, float | str]) -> list[Column]:
        columns = []
        for heading, channel in wanted.items():
            place = place_headed(heading, table.headings, self._path, self._told.depths_option)
            if isinstance(channel, str):
                columns.append(Column(place, heading, None, None, channel))
            else:
                columns.append(Column(place, heading, channel, None))
        return columns

    def _columns_of(self, table: Table) -> list[Column]:
        titles = (one.removesuffix(", ".join(["", *table.headings[1:]])) for one in table.titles)
        metres, words = headed.metres_of_a_bare_depth(_heading_of_times(table), titles)
        self._open_depths = "" if metres else f"{words!r:.80} leaves the unit of its depths open"
        if table.no_depths:
            metres, self._open_depths = None, f"by {table.no_depths!r:.80}, its headings may be no depths"
        has_units = any(unit_spelt(cell) in TEMPERATURES for row in table.below[:1] for cell in row)
        columns, others = [], []
        for place, heading in enumerate(table.headings):
            if place in table.time_columns or not heading:
                continue
            column = headed.column_headed(place, heading, [row[place] for row in table.below], metres)
            if place in table.of_the_whole:
                column = None
            [said] = said_of([(heading, table.units[place])])
            is_another_quantity = has_units and table.below[0][place] and TEMPERATURES.isdisjoint(said.stated)
            if column and (column.depth_m is not None or not is_another_quantity):
                columns.append(column)
            else:
                others.append(heading)
        if not columns:
            raise UserError(f"{self._path}: no column has temperatures; make its header {HEADER}")
        if others:
            self._notes.append(f"these columns are no ground temperatures, and are left out: {named(others)}")
        return columns

    def _with_depths(self, columns: list[Column], depths_m: Sequence[float]) -> list[Column]:
        """Their number or order is no proof, since a string may be numbered from either end."""
        names, option = named([one.heading for one in columns]), self._told.depths_option
        if (told := self._told.depths) is not None:
            if len(told) != len(columns):
                raise UserError(
                    f"{self._path}: {option} has {len(told)} entries for its {len(columns)} columns, {names};"
                    " give a depth for each, or - to leave it out"
                )
            given = zip(columns, told, strict=True)
            return [column._replace(depth_m=depth) for column, depth in given if depth is not None]
        if unknown := [one.heading for one in columns if one.depth_m is None]:
            if len(depths_m) == len(columns):
                example = f"as in --depths {name_depths(depths_m)}"
            else:
                example = "or head them with it, such as time,0,0.2,0.5"
            cause = f"{unknown[0]!r:.50} names no depth"
            if headed.depth_in(without_units(unknown[0])) is not None:
                cause = self._open_depths or f"{unknown[0]!r:.80} leaves the unit of its depths open"
            self._needs.append(
                f"{cause}, so give {option} with the metres of {names} in turn (- leaves one out), {example}"
            )
        return columns

    def _with_units(self, columns: list[Column], table: Table) -> list[Column]:
        told, headings = self._told, [table.headings[one.place] for one in columns]
        cells = [table.units[one.place] for one in columns]
        said = said_of(
            list(zip(headings, cells, strict=True)),
            [*table.titles, _heading_of_times(table), *self._unit_cells.found()],
        )
        if not columns[0].field:
            units, needs = temperature_units(headings, said, told.unit)
            self._needs += needs
            return [one._replace(unit=unit) for one, unit in zip(columns, units, strict=True)]
        for one, its_own in zip(columns, said, strict=True):
            unit = unit_spelt(declared := (told.field_units or {})[one.field])
            is_trusted = told.trust_units or told.unit == unit
            if told.unit and unit in TEMPERATURES - {told.unit}:
                self._needs.append(
                    f"`{one.field}` is in {declared} and is never converted, so leave out --unit"
                )
            elif doubt := doubt_of_a_field(one.heading, its_own, one.field, declared, is_trusted):
                self._needs.append(doubt)
        return columns

    def _with_whole_times(self, table: Table) -> Iterator[Record]:
        """Its rows. If none has a time of day, no other column may look like one. TOA5's times are whole."""
        wanted = set(map(bare, self._told.by_heading or ()))
        read = {*table.time_columns, *table.of_the_whole}
        read |= {
            place
            for place, heading in enumerate(table.headings)
            if bare(heading) in wanted or OF_AN_EXTREME.search(heading) or self._ignores(heading)
        }
        are_whole, need = table.is_toa5, ""
        may_be_hours = {place: True for place in range(len(table.headings)) if place not in read}
        halves, has_rows = set(may_be_hours), False
        is_settled = table.is_toa5 or self._told.time_column is not None
        rivals = Rivals(table.headings, () if is_settled else may_be_hours)
        self._unit_cells = UnitCells([] if table.is_toa5 else list(may_be_hours))
        for row in table.rows:
            if len(row.cells) > max(table.time_columns) and row.line != table.unended:
                cells = row.cells + [""] * (len(table.headings) - len(row.cells))
                rivals.note(cells, time_in(cells, table.time_columns))
                self._unit_cells.note(cells)
            if halves and len(row.cells) >= len(table.headings) and row.line != table.unended:
                time = time_in(row.cells, table.time_columns)
                halves, has_rows = {at for at in halves if may_be_its_half(row.cells[at], time)}, True
            if not are_whole and len(row.cells) > max(table.time_columns):
                time = time_in(row.cells, table.time_columns)
                are_whole = is_past_midnight(time)
                for at in may_be_hours:
                    may_be_hours[at] &= all(map(_HOUR.fullmatch, row.cells[at : at + 1]))
                if not need and (place := passed_over(table.headings, row.cells, time, read)) is not None:
                    need = (
                        f"`{table.headings[place]:.50}` may hold the time of day, as"
                        f" {row.cells[place]!r:.30} in"
                        f" line {row.line}, so write each time as 2026-08-01T14:00, or if it does not, take"
                        f" that column out with {_to_ignore(table.headings[place])}"
                    )
            yield row
        if halves and has_rows:
            self._needs.append(
                f"`{table.headings[min(halves)]:.50}` may hold the half of the day, so head it AM/PM, or"
                " take it out"
            )
        for at in self._unit_cells.mixed():
            self._needs.append(
                f"`{table.headings[at]:.50}` has several units, so give each a file of its own, or if"
                f" they are flags, add {_to_ignore(table.headings[at])}"
            )
        if others := rivals.found():
            self._needs.append(
                f"each of {named([table.headings[at] for at in (table.time_columns[0], *others)])} may hold"
                " the rows' times, so give --time-column with the heading of the one that does"
            )
        if need and not are_whole:
            self._needs.append(need)
        elif not are_whole:
            self._beside_dates = {
                table.headings[at]: may for at, may in may_be_hours.items() if table.headings[at]
            }

    def _name_what_may_be_hours(self, lines: list[_Line], columns: list[Column]) -> None:
        """Under a heading in any language. Rows that share a date must differ in something."""
        wanted = {bare(one.heading) for one in columns}
        others = [
            one
            for one, may in self._beside_dates.items()
            if may and bare(one) not in wanted and not is_of_a_long_table(one)
        ]
        if not (others and lines):
            return
        if len({line.time for line in lines}) < len({(line.time, *line.values) for line in lines}):
            self._needs.append(
                f"rows share a date, and {named(others)} may hold the time of day, so write each time as"
                " 2026-08-01T14:00"
            )
        else:
            self._notes.append(
                f"each row counts as of 00:00; if {named(others)} has its hour, add that to its date"
            )

    def _lines_of(self, table: Table, columns: list[Column], numbers: LastNumbers) -> list[_Line]:
        lines = []
        times, width = table.time_columns, len(table.headings)
        places = [one.place for one in columns]
        needed = max(*times, *places) + 1
        last = places.index(needed - 1) if needed - 1 in places else None
        may_end = cache(partial(_may_end, table, needed))
        unheaded = [at for at in range(times[0], width) if not table.headings[at] and at not in times]
        grouping = table.grouping() if columns[0].field else ""  # no temperature has thousands
        for line, cells in table.rows:
            own = [cells[place] for place in places] if len(cells) >= needed else []
            is_open = len(cells) <= needed and not (own and last is not None and numbers.is_whole(cells[-1]))
            is_short = len(cells) < width and not may_end(len(cells), is_open)
            if line == table.unended and (is_open or is_short or _may_lack_its_unit(table, cells)):
                self._cut = (
                    f"{self._path}: line {line}: the file may be cut within this line, so it is left out; if"
                    " the line is whole, end it with a line break"
                )
            elif (
                not own
                or is_short
                or any(cells[width:])
                or any(cells[at] for at in unheaded if at < len(cells))
            ):
                self._faults[line] = f"{len(cells)} values; give one for each of {named(table.headings)}"
            elif (
                not any(own) and any(cells[needed:]) and not self._told.with_events
            ):  # as HOBO notes an event
                self._events.append(line)
            elif times[1:] and not all(cells[at] for at in times[1:]):
                self._faults[line] = "its time of day is lacking; write it as 14:00"
            elif times[1:] and cells[times[1]][0].isdecimal() and not CLOCK.match(cells[times[1]]):
                self._faults[line] = (
                    f"`{table.headings[times[1]]:.50}` is {cells[times[1]]!r:.20}; write it as 14:00"
                )
            else:
                values = headed.values_in(own)
                if table.ends_in_times or needed - 1 in times:
                    self._last_times[line] = cells[max(times)]
                    # A cut spoils one line, which of a long table is one value.
                    if sum(map(bool, own)) <= 1 if table.ends_in_times else len(cells) == needed:
                        self._open_times.add(line)
                if last is not None:
                    numbers.note(line * (len(cells) == needed), own, values, last)
                if grouping and self._may_have_thousands(line, own, values, columns, grouping):
                    continue
                if None not in values or self._are_marks(line, own, values, columns):
                    lines.append(_Line(line, time_in(cells, times), values))
        return lines

    def _may_have_thousands(
        self, line: int, cells: list[str], values: list[float | None], columns: list[Column], grouping: str
    ) -> bool:
        for cell, value, column in zip(cells, values, columns, strict=True):
            if value and (doubt := doubt_of_thousands(cell, value, grouping)):
                self._faults[line] = f"`{column.heading:.50}` {doubt}"
        return line in self._faults

    def _are_marks(
        self, line: int, cells: list[str], values: list[float | None], columns: list[Column]
    ) -> bool:
        """Of missing values, where the cells are no numbers."""
        for cell, value, column in zip(cells, values, columns, strict=True):
            if value is None and not headed.is_missing(cell):
                mend = f"make it a {'number' if column.field else 'temperature'}, or leave it empty"
                self._faults[line] = f"`{column.heading:.50}` is {cell!r:.20}; {mend}"
                return False
        return True

    def _refuse_kelvin(self, lines: list[_Line], columns: list[Column]) -> None:
        """They would all be error codes."""
        values = [value for line in lines[:100] for value in line.values if value is not None]
        are_kelvin = 2 * sum(_KELVIN[0] < value < _KELVIN[1] for value in values) > len(values)
        if are_kelvin and not self._told.unit and all(one.unit == "C" for one in columns):
            self._needs.append("its values look like kelvin, so give --unit K, or else --unit C")

    def _timed(self, lines: list[_Line], table: Table) -> list[tuple[datetime, _Line]]:
        if interval := interval_among([line.time for line in lines], self._told.zone):
            self._needs.append(
                f"{interval!r:.40} may be an interval, so give each row one time, such as its end"
            )
            return []
        try:
            times = read_times([line.time for line in lines], self._told.dates, self._told.shown)
        except UnclearDates as error:
            self._needs.append(str(error))
            if not all(_names_a_zone(line.time) for line in lines):
                self._zone_of(table)
            return []
        read: list[tuple[Written, _Line]] = []
        which = (
            f"`{table.headings[table.time_columns[0]]:.50}`" if table.time_columns[0] else "the first column"
        )
        for time, line in zip(times, lines, strict=True):
            if time:
                read.append((time, line))
            else:
                cause = ", which may be a spreadsheet's count of days" if number_in(line.time) else ""
                self._faults[line.number] = (
                    f"{which} is no time, but {line.time!r:.40}{cause}; write it as 2026-08-01T14:00"
                )
        cut = cut_times(self._last_times, {line.number: time for time, line in read})
        self._faults |= {line: cut[line] for line in cut.keys() & self._open_times}
        zoneless = [
            (time.time, line.number) for time, line in read if not time.time.tzinfo and not time.zone_word
        ]
        zone = self._told.zone or UTC
        if zoneless:
            zone = self._zone_of(
                table, [time for time, _ in zoneless], zoneless[0][1] if len(zoneless) < len(read) else 0
            )
        timed = []
        for placed, (written, line) in zip(in_zone([time for time, _ in read], zone), read, strict=True):
            if isinstance(placed, str):
                self._faults[line.number] = placed
            elif line.number in table.may_be_mixed and came_twice(written, zone):
                self._faults[line.number] = (
                    f"{written.time} came twice in {zone}, and not every depth has both; add the offsets"
                )
            elif line.number not in self._faults:
                timed.append((placed, line))
        return timed

    def _zone_of(self, table: Table, times: Sequence[datetime] = (), line: int = 0) -> tzinfo:
        """Of the `times` that have none of their own. `line` is the first such, if others have one."""
        told = self._told.zone
        heading = without_units(_heading_of_times(table))
        titles = [one for one in dict.fromkeys(table.titles) if not self._ignores(one)]
        stated, unclear = stated_in(heading, titles)
        give = f"give --zone, such as {ZONE_EXAMPLES}"
        if told and stated and told != stated:
            self._needs.append(f"it says that its times are in {stated}, so leave out --zone, or mend that")
        elif told and unclear and (words := against(told, heading, titles, times)):
            self._needs.append(
                f"it says {words!r:.80}, which is not {told}, so give that zone instead, or mend the file"
            )
            if words != heading and not words.endswith(OF_A_LATER_PART):
                self._needs[-1] += f"; if that line is not about the rows' times, add {_to_ignore(words)}"
        elif told and (word := abbreviation_against(unclear, (one.replace(tzinfo=told) for one in times))):
            self._needs.append(
                f"it says {word}, which {told} does not keep at all of its times, so give --zone with the"
                f" clock's offset, such as UTC-9, or take {word} out if the clock follows summer time"
            )
        elif not told and unclear:
            self._needs.append(f"{unclear!r:.80} may name a time zone, which is not understood, so {give}")
        elif not told and not stated:
            self._needs.append(
                f"{f'the time in line {line} names' if line else 'its times name'} no zone, so give --zone"
                " UTC,"
                " or whichever the logger's clock keeps, such as UTC-9 or America/Anchorage"
            )
        return told or stated or UTC

    def _probe_for(self, columns: list[Column], depths_m: Sequence[float]) -> ProbeLayout:
        own = list(map(_depth_of, columns))
        try:
            probe = probe_at(depths_m) or ProbeLayout(own)
        except ValueError as error:
            raise UserError(f"{self._path}: {error}; make its header {HEADER}") from error
        if others := [depth for depth in own if depth not in probe.depths_m]:
            raise UserError(
                f"{self._path} has a column for {others[0]:g} m, and the survey's depths are"
                f" {name_depths(probe.depths_m)}; give --depths with each column's metres in turn, or - to"
                " leave it out"
            )
        return probe

    def _packed(self, probe: ProbeLayout) -> Iterator[LoggedRow]:
        """An error code is kept for an export to flag, as the nearest number that a payload holds."""
        places = [probe.depths_m.index(_depth_of(one)) for one in self._columns]
        rows = list(self._rows())
        self._notes += note_of_rounding(rows, round(log10(STEPS_PER_DEGREE)))
        for time, line, values_c in rows:
            temperatures_c: list[float | None] = [None] * len(probe.depths_m)
            for place, value_c in zip(places, values_c, strict=True):
                if value_c is not None:
                    temperatures_c[place] = max(-DEGREES_MAX, min(value_c, DEGREES_MAX))
            try:
                yield LoggedRow(time, self._payload_of(probe, temperatures_c, time))
            except ValueError as error:
                self._faults[line] = f"{error}; mend its date"

    def _payload_of(self, probe: ProbeLayout, values_c: list[float | None], time: datetime) -> bytes:
        """Release 0.4.0 left such codes out, and a row that it gave is not given again."""
        if self._told.is_taken and (DEGREES_MAX in values_c or -DEGREES_MAX in values_c):
            earlier = probe.pack([None if abs(one or 0) == DEGREES_MAX else one for one in values_c], time)
            if self._told.is_taken(earlier):
                return earlier
        return probe.pack(values_c, time)

    def _rows(self) -> Iterator[tuple[datetime, int, list[float | None]]]:
        units = [(place, one.unit) for place, one in enumerate(self._columns) if one.unit]
        codes, is_in_celsius = [], all(unit == "C" for _, unit in units)
        for time, line in self._lines:
            if is_in_celsius and not is_error_code(max(map(abs, filter(None, line.values)), default=0)):
                yield time, line.number, line.values
                continue
            values = list(line.values)
            for place, unit in units:
                if (value := values[place]) is None:
                    continue
                value_c = headed.celsius(value, unit)
                if value_c is None or is_error_code(value_c):
                    codes.append((value, line.number))
                if value_c is not None and unit != "C":
                    values[place] = round(value_c, headed.CONVERTED_DECIMALS)
            yield time, line.number, values
        if codes:
            self._notes.append(
                f"error codes count as missing, such as {codes[0][0]:g} in line {codes[0][1]} ({len(codes):,}"
                " in all)"
            )


def _without_separators(line: str) -> str:
    return re.sub('[,;"]', "", bare(line))


def _to_ignore(text: str) -> str:
    return f"--ignore {shlex.quote(text) if text.isprintable() and len(text) <= _QUOTED_MAX else 'TEXT'}"


def _may_lack_its_unit(table: Table, cells: list[str]) -> bool:
    """Or its zone. Only a file's first row can, while its last cells are yet to be written."""
    rest = table.headings[len(cells) - (not cells[-1]) :]
    return len(table.lengths) == 1 and not all(map(headed.is_optional, rest))


def _may_end(table: Table, needed: int, length: int, is_open: bool) -> bool:
    """Whether a row may have so few cells, and yet be neither cut nor lacking one in its middle."""
    alike = table.lengths.count(length)
    if table.is_toa5 or length < needed:
        return False
    if length >= table.filled or all(map(headed.is_optional, table.headings[length:])):
        return not is_open or alike > 1 or len(table.lengths) - alike <= _ROWS_ALIKE
    return alike >= _ROWS_ALIKE and alike == max(Counter(table.lengths).values())


def note_of_events(lines: Sequence[int]) -> list[str]:
    return [f"{name_lines(lines)}: no value is in the columns that are read, so left out"] if lines else []


def line_of(fault: str, path: Path) -> int:
    return int(fault.removeprefix(f"{path}: line ").partition(":")[0])


def note_of_rounding(rows: Iterable[tuple[datetime, int, list[float | None]]], decimals: int) -> list[str]:
    """Names the first value that has more decimals than are kept, if any has."""
    for _, line, values in rows:
        for value in filter(None, values):
            if round(value, decimals) != value or (
                decimals >= float_info.dig and float(f"{value:.{decimals}g}") != value
            ):
                return [
                    f"values are rounded to {decimals} decimals at most, such as {value!r} in line {line}"
                ]
    return []


def _names_a_zone(time: str) -> bool:
    return bool(re.search(r":\d\d.*([-+−]\d|[A-Z]{3}|Z)", time))


def _heading_of_times(table: Table) -> str:
    cells = (row[place] for row in (table.headings, *table.below) for place in table.time_columns)
    return " ".join(filter(None, cells))


def _depth_of(column: Column) -> float:
    return round(column.depth_m or 0, 4)


def _abridged(words: Sequence[str]) -> str:
    return ", ".join(words if len(words) <= DEPTHS_MAX else [*words[:3], "and so on", words[-1]])
