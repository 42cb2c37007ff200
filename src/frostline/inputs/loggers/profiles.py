"""A logger's rows as values by depth or field, and as profiles at the survey's depths."""

import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from datetime import UTC, datetime, tzinfo
from functools import cache
from pathlib import Path
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.probe import DEGREES_MAX, DEPTHS_MAX, ProbeLayout, is_error_code, name_depths, probe_at
from frostline.inputs.loggers import columns as headed
from frostline.inputs.loggers.columns import Column
from frostline.inputs.loggers.long_form import widened
from frostline.inputs.loggers.table import HEADER, Table, read_table
from frostline.inputs.loggers.times import UnclearDates, Written, in_zone, read_times
from frostline.inputs.loggers.units import other_unit
from frostline.inputs.loggers.zones import ZONE_EXAMPLES, stated_in
from frostline.inputs.tables import doubt_of_thousands, number_in

_UNIT_NAMES: dict[str | None, str] = {"C": "°C", "F": "°F", "K": "kelvin"}
_KELVIN = 200, 340  # of any ground


class Told(NamedTuple):
    """What the user says of a file, where it does not say so itself."""

    zone: tzinfo | None = None
    dates: str | None = None  # their order, such as dmy
    depths: Sequence[float | None] | None = None  # of its columns in turn; None leaves one out
    unit: str | None = None  # C, F or K
    by_heading: Mapping[str, float | str] | None = None  # or the depth or field of just these columns
    depths_option: str = "--depths"  # what a message calls those
    field_units: Mapping[str, str] | None = None  # that a site file declares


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


def read_profiles(path: Path, depths_m: Sequence[float] = ()) -> tuple[ProbeLayout, list[bytes]]:
    """The survey's probe, or without its `depths_m` the header's, and a payload for each row."""
    logged = read_logged(path, depths_m)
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
        self._cut = ""
        if told.by_heading is None:
            table = widened(read_table(path, text), path)
            found = self._columns_of(table)
            columns, is_plain = self._with_depths(found, depths_m), _is_plain(table, found)
        else:
            table = read_table(path, text)
            columns, is_plain = self._columns_headed(table, told.by_heading), False
        lines = list(self._lines_of(table, columns))
        if not columns[0].field:
            columns = self._with_units(columns, table)
            self._refuse_kelvin(lines, columns)
        self._columns, self._lines = columns, self._timed(lines, table, is_plain)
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
        return Logged(list(self._packed(probe)), *self._texts(), probe=probe)

    def values(self) -> Values:
        channels = [one.field or _depth_of(one) for one in self._columns]
        return Values(channels, list(self._rows()), *self._texts(), [one.unit for one in self._columns])

    def _texts(self) -> tuple[list[str], str, list[str]]:
        faults = [f"{self._path}: line {line}: {self._faults[line]}" for line in sorted(self._faults)]
        return faults, self._cut, [f"{self._path}: {note}" for note in self._notes]

    def _columns_headed(self, table: Table, wanted: Mapping[str, float | str]) -> list[Column]:
        headings, columns = list(map(_bare, table.headings)), []
        for heading, channel in wanted.items():
            if (count := headings.count(_bare(heading))) != 1:
                raise UserError(
                    f"{self._path} has {count or 'no'} columns headed `{heading:.60}`, among"
                    f" {_named(table.headings)}; check the file, or mend {self._told.depths_option}"
                )
            place = headings.index(_bare(heading))
            if isinstance(channel, str):
                declared = (self._told.field_units or {}).get(channel, "")
                if other := other_unit(declared, table.headings[place], [row[place] for row in table.below]):
                    self._needs.append(
                        f"`{heading:.60}` is in {other:.30}, and the site file has `{channel}` in {declared},"
                        " so give this column a field in its own unit"
                    )
                columns.append(Column(place, heading, None, None, channel))
            else:
                units = headed.units_in(
                    " ".join(row[place] for row in (table.headings, *table.below)).strip()
                )
                columns.append(Column(place, heading, channel, next(iter(units), None)))
        return columns

    def _columns_of(self, table: Table) -> list[Column]:
        metres = headed.metres_of_a_bare_depth([_heading_of_times(table), *table.titles])
        units = table.below[0] if table.below else [""] * len(table.headings)
        has_units = any(headed.units_in(f" {unit}") for unit in units)
        columns, others = [], []
        for place, heading in enumerate(table.headings):
            if place in table.time_columns or not heading:
                continue
            column = headed.column_headed(place, heading, " ".join(row[place] for row in table.below), metres)
            if place in table.of_the_whole:
                column = None
            if column and (column.unit or column.depth_m is not None or not (has_units and units[place])):
                columns.append(column)
            else:
                others.append(heading)
        if not columns:
            raise UserError(f"{self._path}: no column has temperatures; make its header {HEADER}")
        if others:
            self._notes.append(
                f"these columns are no ground temperatures, and are left out: {_named(others)}"
            )
        return columns

    def _with_depths(self, columns: list[Column], depths_m: Sequence[float]) -> list[Column]:
        """Their number or order is no proof, since a string may be numbered from either end."""
        names, option = _named([one.heading for one in columns]), self._told.depths_option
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
            self._needs.append(
                f"{unknown[0]!r:.50} names no depth, so give {option} with the metres of {names} in turn"
                f" (- leaves one out), {example}"
            )
        return columns

    def _with_units(self, columns: list[Column], table: Table) -> list[Column]:
        told = self._told.unit
        titled = {unit for title in table.titles for unit in headed.units_in(title, is_a_title=True)}
        titled.update(headed.units_in(_heading_of_times(table)))
        if told and (other := next((one for one in columns if one.unit not in (None, told)), None)):
            self._needs.append(f"{other.heading!r:.50} is in {other.unit}, so leave out --unit {told}")
        # A column without a unit may be in that of the others.
        stated = (titled | {one.unit for one in columns if one.unit}) or {"C"}
        if len(stated) > 1 and not told and not all(one.unit for one in columns):
            self._needs.append(f"it names the units {' and '.join(sorted(stated))}, so give --unit")
        return [one._replace(unit=one.unit or told or min(stated)) for one in columns]

    def _lines_of(self, table: Table, columns: list[Column]) -> Iterator[_Line]:
        times, width = table.time_columns, len(table.headings)
        needed = max(times[-1], *(one.place for one in columns)) + 1
        unheaded = [place for place in range(times.stop, width) if not table.headings[place]]
        decimals, places = _Decimals(), [one.place for one in columns]
        grouping = table.grouping() if columns[0].field else ""  # no temperature has thousands
        for line, cells in table.rows:
            own = [cells[place] for place in places] if len(cells) >= needed else []
            if line == table.unended and len(cells) <= needed and not (own and decimals.fit(cells[-1])):
                self._cut = (
                    f"{self._path}: line {line}: the file may be cut within this line, so it is left out; if"
                    " the line is whole, end it with a line break"
                )
            elif not own or any(cells[width:]) or any(cells[at] for at in unheaded if at < len(cells)):
                self._faults[line] = f"{len(cells)} values; give one for each of {_named(table.headings)}"
            elif any(own) or not any(cells[needed:]):  # or it notes an event, as HOBO's do
                values = headed.values_in(own)
                if table.unended:
                    decimals.note(own, values)
                if grouping and self._may_have_thousands(line, own, values, columns, grouping):
                    continue
                if None not in values or self._are_marks(line, own, values, columns):
                    yield _Line(line, " ".join(cells[times.start : times.stop]), values)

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

    def _timed(self, lines: list[_Line], table: Table, is_plain: bool) -> list[tuple[datetime, _Line]]:
        try:
            times = read_times([line.time for line in lines], self._told.dates)
        except UnclearDates as error:
            self._needs.append(str(error))
            self._zone_of(table, is_plain)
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
        has_none = any(not time.time.tzinfo and not time.zone_word for time, _ in read)
        zone = self._zone_of(table, is_plain) if has_none else self._told.zone or UTC
        timed = []
        for placed, (_, line) in zip(in_zone([time for time, _ in read], zone), read, strict=True):
            if isinstance(placed, str):
                self._faults[line.number] = placed
            else:
                timed.append((placed, line))
        return timed

    def _zone_of(self, table: Table, is_plain: bool) -> tzinfo:
        """A plain table that says nothing is in UTC. A maker's has whatever its clock was set to."""
        told = self._told.zone
        stated, unclear = stated_in(headed.without_units(_heading_of_times(table)), table.titles)
        give = f"give --zone, such as {ZONE_EXAMPLES}"
        if told and stated and told != stated:
            self._needs.append(f"it says that its times are in {stated}, so leave out --zone, or mend that")
        elif not told and unclear:
            self._needs.append(f"{unclear!r:.80} may name a time zone, which is not understood, so {give}")
        elif not told and not stated:
            if is_plain:
                self._notes.append("its times name no zone, so they count as UTC; --zone gives another")
            else:
                self._needs.append(f"its times name no zone, so {give}")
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
        """An error code is kept where a payload can hold it, so that an export can flag it."""
        places = [probe.depths_m.index(_depth_of(one)) for one in self._columns]
        for time, line, values_c in self._rows():
            temperatures_c: list[float | None] = [None] * len(probe.depths_m)
            for place, value_c in zip(places, values_c, strict=True):
                if value_c is not None and abs(value_c) <= DEGREES_MAX:
                    temperatures_c[place] = value_c
            try:
                yield LoggedRow(time, probe.pack(temperatures_c, time))
            except ValueError as error:
                self._faults[line] = f"{error}; mend its date"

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


class _Decimals:
    """Whether a logger is seen to write each value with the same decimals. A cut one would have fewer."""

    def __init__(self) -> None:
        self._counts: set[int] = set()
        self._pads = False

    def note(self, cells: list[str], values: list[float | None]) -> None:
        if len(self._counts) > 1 or (self._pads and _alike(*self._counts).fullmatch(" ".join([*cells, ""]))):
            return
        for cell, value in zip(cells, values, strict=True):
            if value is not None:
                self._counts.add(_decimals_of(cell))
                self._pads |= cell.endswith("0") and _decimals_of(cell) > 1

    def fit(self, cell: str) -> bool:
        return self._pads and self._counts == {_decimals_of(cell)}


@cache
def _alike(decimals: int) -> re.Pattern[str]:
    return re.compile(rf"(?:-?\d+[.,]\d{{{decimals}}} )*")


def _decimals_of(cell: str) -> int:
    found = re.search(r"[.,](\d+)$", cell)
    return len(found[1]) if found else 0


def _is_plain(table: Table, columns: list[Column]) -> bool:
    """Times and depths, as people and data centres write them. A logger adds a counter or rows of units."""
    if all(number_in(one.heading) is not None for one in columns):
        return True
    has_no_more = len(table.time_columns) + len(columns) == len(table.headings) and len(table.below) < 2
    return has_no_more and all(one.depth_m is not None for one in columns)


def _heading_of_times(table: Table) -> str:
    cells = (row[place] for row in (table.headings, *table.below) for place in table.time_columns)
    return " ".join(filter(None, cells))


def _depth_of(column: Column) -> float:
    return round(column.depth_m or 0, 4)


def _bare(heading: str) -> str:
    """Windows' degree sign is not read as one."""
    return re.sub(r"[\s°º˚\ufffd]", "", heading).casefold()


def _abridged(words: Sequence[str]) -> str:
    return ", ".join(words if len(words) <= DEPTHS_MAX else [*words[:3], "and so on", words[-1]])


def _named(headings: Sequence[str]) -> str:
    return ", ".join(f"`{heading:.60}`" for heading in headings[:30])
