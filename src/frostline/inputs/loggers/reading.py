"""Checks a logger's file against its description, and reads its rows.

Each row is given back or is named as left out, and so is each column. If anything is open, no row is given
back, and one message asks every question.
"""

import re
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime, tzinfo
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

from frostline.formats.probe import DEPTHS_MAX, is_error_code
from frostline.inputs.loggers import columns
from frostline.inputs.loggers.changes import clock_set_back, lines_before_gaps, too_close, unit_changed
from frostline.inputs.loggers.channels import check_fields, chosen, offered, other_values, temperature_units
from frostline.inputs.loggers.cuts import cut_times
from frostline.inputs.loggers.description import OPEN, Told, Undescribed, named, quoted
from frostline.inputs.loggers.labels import Labels, is_a_label
from frostline.inputs.loggers.last_values import LastValues
from frostline.inputs.loggers.long_form import Line, depths_offered, gathered, long_form, with_depths
from frostline.inputs.loggers.statements import serials_of, units_stated, zones_stated
from frostline.inputs.loggers.table import Table, read_table
from frostline.inputs.loggers.time_columns import CLOCK, ask_about_hours, time_columns, time_in, timelike
from frostline.inputs.loggers.times import (
    ShownOrder,
    UnclearDates,
    Written,
    came_twice,
    in_zone,
    interval_among,
    is_never_a_time,
    names_a_zone,
    read_times,
)
from frostline.inputs.loggers.titles import ask_about_parts
from frostline.inputs.loggers.units import CONVERTED_DECIMALS, celsius, has_degrees, without_degrees
from frostline.inputs.loggers.zones import contradicts, is_in, may_be_offset, mentioned_in, stated_in
from frostline.inputs.tables import Record, doubt_of_thousands, number_in
from frostline.inputs.text import read_text

_DAYS_MAX = 100_000  # that a spreadsheet counts, from 1900
_FRACTION = re.compile(r"(?<=:\d\d:\d\d)[.,]\d+")
_RECENT_PROFILES = 100  # after so many without a depth, its sensor is no longer waited for
_UNIT_NAMES: dict[str | None, str] = {"C": "°C", "F": "°F", "K": "kelvin"}
_HOW_ZONED = (
    "the offset that the logger's clock keeps all year, such as UTC or UTC-9, or as a place if it follows"
    " summer time, such as America/Anchorage"
)


class Values(NamedTuple):
    """A whole file's values before they are packed, with its faults and notes. Each text names the file."""

    channels: list[float | str]  # the depth or field of each column
    rows: list[tuple[datetime, int, list[float | None]]]  # each with its line. Temperatures are in °C
    faults: list[str]  # of the rows that cannot be read
    cut: str  # of a last line that was left out, since it may not be whole
    notes: list[str]
    units: list[str | None]  # in which each column of temperatures was written
    events: list[int]  # the lines that have no value in these columns
    serials: list[set[str]]  # the serial numbers that the columns' headings state, and that other text does
    unfinished: datetime | None  # the time of a long table's last profile, if further depths may follow


def read_values(path: Path, told: Told, text: list[str] | None = None) -> Values:
    """Read a logger's file by its description. Raises `Undescribed` if the file leaves questions open.

    An error code stays as it was written.

    `text` is the file's lines, if they have been read.
    """
    return _Reader(read_table(path, text, told.time_columns), told).values()


class _Reader:
    """Reads one table. Making the reader settles what each column holds, and `values` then reads the rows."""

    def __init__(self, table: Table, told: Told) -> None:
        self._table, self._told, self._faults = table, told, table.broken
        self._questions: list[str] = []
        self._notes: list[str] = []
        self._events: list[int] = []
        self._keys: dict[str, object] = {}  # of the description that is proposed
        self._unread: list[int] = []  # the headed columns that are neither times nor values
        self._is_cut = False  # whether the last line is left out, since the file may end within it
        of_times: list[str] = []
        self._times = time_columns(table, told, of_times)
        self._long = form = long_form(table, told)
        self._is_time_open = bool(of_times)
        if form:
            self._places = [form.value]
            rows = with_depths(table, self._whole_rows(*form), form, self._times)
            self._labels = self._labels_in(rows, form)
            offers = depths_offered(table, self._sound(rows), form, self._times, self._labels.lengths, told)
            self._channels = chosen(table, offers, told, self._questions) if offers else []
        else:
            offers = offered(table, told)
            self._channels = chosen(table, offers, told, self._questions)
            self._places = [one.place for one in self._channels]
            self._labels = self._labels_in(rows := self._whole_rows(*self._places), self._places)
        self._rows = self._sound(rows)
        self._questions += self._labels.questions + of_times
        self._units: list[str | None] = [None] * len(self._channels)
        if told.field_units:
            check_fields(table, self._channels, self._labels, told, self._questions)
        else:
            self._units = temperature_units(table, self._channels, self._labels, told, self._questions)
        taken = {one.name for one in self._channels}
        names = [one.name for one in offers if not one.has_words] + other_values(table, offers)
        self._left_out = [name for name in names if name not in taken]
        self._ends = LastValues(table, self._rows, self._channels, self._units, told)

    def values(self) -> Values:
        table, lines = self._table, self._lines()
        self._faults |= self._ends.cut_codes(self._sound(self._rows), self._long and self._long.depth)
        self._faults |= self._ends.spikes(self._sound(self._rows), self._long and self._long.depth)
        if self._long:  # in which a missing value may have no row, so that a gap is no sign of a cut
            timed = self._timed(gathered(self._sound_lines(lines), self._rows, self._long, self._channels))
        else:
            timed = self._timed(lines)
            self._faults |= self._ends.faults_before(lines_before_gaps(table, timed), self._sound(self._rows))
        self._faults |= too_close(timed)
        timed = [(time, line) for time, line in timed if line.number not in self._faults]
        table.require_one_header(self._faults)
        self._check_the_titles(timed)
        # One column is too little to doubt a unit that the file states.
        is_stated = bool(table.below) or any(has_degrees(table.headings[at]) for at in self._places)
        of_the_unit = unit_changed(timed, 1 + is_stated) if any(self._units) else ""
        self._questions += filter(None, ["" if self._long else clock_set_back(timed), of_the_unit])
        faults = [f"{table.path}: line {line}: {self._faults[line]}" for line in sorted(self._faults)]
        if self._questions:
            fault = next(iter(faults), "").removeprefix(f"{table.path}: ")
            has_rows = any(line.number not in self._faults for line in lines)
            raise Undescribed(table.path, self._questions, self._proposal(), fault, has_rows)
        if table.rows:
            self._note_the_columns()
        rows = self._in_celsius(timed)
        cut = (
            f"{table.path}: line {table.unended}: the file may be cut within this line, so it is left out; if"
            " the line is whole, end it with a line break"
        )
        return Values(
            [one.field or one.depth_m or 0.0 for one in self._channels],
            rows,
            faults,
            cut * self._is_cut,
            [f"{table.path}: {note}" for note in self._notes],
            self._units,
            self._events,
            serials_of(table, self._places, self._faults),
            timed[-1][0] if timed and self._may_go_on(timed[-1][1]) else None,
        )

    def _may_go_on(self, last: Line) -> bool:
        """Whether a long table ends in a profile with fewer rows than a recent one, or than its depths."""
        if not self._long:
            return False
        rows = (cells for line, cells in self._rows if not (self._is_cut and line == self._table.unended))
        times = [self._time_in(cells) for cells in rows]
        sizes = [len(list(its)) for _, its in groupby(times)]
        expected = max(sizes[-_RECENT_PROFILES:-1], default=len(self._told.by_heading or self._told.depths_m))
        return times[-1] == last.time and times.count(last.time) == sizes[-1] < expected

    def _time_in(self, cells: list[str]) -> str:
        """A row's time as text. The rows of a long table's profile may differ by fractions of a second."""
        time = time_in(cells, self._times)
        return _FRACTION.sub("", time) if self._long else time

    def _sound_lines(self, lines: list[Line]) -> list[Line]:
        return [one for one in lines if one.number not in self._faults]

    def _check_the_titles(self, timed: list[tuple[datetime, Line]]) -> None:
        """Add a question for a title or remark that states another zone or unit than the rows are read in."""
        texts = [*self._table.other_text(), *(self._table.lines[line - 1] for line in self._faults)]
        mend = "so correct the description, or that line if it is wrong"
        for text, words in zones_stated(dict.fromkeys(texts)):
            for zone, times in _by_zone(time for time, _ in timed).items():
                if contradicts(words, zone, times, is_all_year=False):
                    self._questions.append(f"{text!r:.80} states another zone than {zone}, {mend}")
        for text, unit in units_stated(texts):
            if others := set(self._units) - {unit, None} if unit not in self._units else None:
                self._questions.append(f"{text!r:.80} states another unit than {others.pop()}, {mend}")

    def _sound(self, rows: list[Record]) -> list[Record]:
        return [one for one in rows if one.line not in self._faults]

    def _whole_rows(self, *places: int) -> list[Record]:
        """The rows that have the right number of cells.

        A last line with no line break is left out if it ends in a time, a depth or a label, since a cut there
        would not show.
        """
        table, rows = self._table, []
        width, needed = len(table.headings), max(*places, *self._times) + 1
        labels = [at + 1 for at in range(width) if is_a_label(table, at)]
        least = max(table.least_width(), needed, *labels)
        open_ends = {*labels, max(self._times) + 1, *([self._long.depth + 1] if self._long else [])}
        unheaded = [
            at for at in range(self._times[0], width) if not table.headings[at] and at not in self._times
        ]
        for line, cells in table.rows:
            if line == table.unended and (len(cells) < least or len(cells) in open_ends):
                self._is_cut = True
            elif (
                len(cells) < least
                or (len(cells) < width and table.is_daily(len(cells) - 1))
                or any(cells[width:])
                or (line != table.unended and table.seems_shifted(cells))
                or any(any(cells[at : at + 1]) for at in unheaded)
            ):
                self._faults[line] = f"{len(cells)} values; give one for each of {named(table.names):.600}"
            else:
                rows.append(Record(line, cells))
        return rows

    def _labels_in(self, rows: list[Record], places: Sequence[int]) -> Labels:
        table, told = self._table, self._told
        self._unread = [
            at
            for at, name in enumerate(table.names)
            if (name or at < self._times[0]) and at not in (*self._times, *places)
        ]
        for at in self._times:
            if told.ignores(table.names[at]):
                self._questions.append(f"`{table.names[at]:.60}` cannot be ignored while it is read")
        heeded = [at for at in self._unread if not told.ignores(table.names[at])]
        if not self._is_time_open:
            unknown = [
                at
                for at in heeded
                if table.names[at] and not (is_a_label(table, at) or table.names[at] in told.of_others)
            ]
            times = [time_in(cells, self._times) for _, cells in rows]
            ask_about_hours(table, times, unknown, bool(self._long), self._questions)
        return Labels(table, rows, heeded, self._times, bool(self._long))

    def _lines(self) -> list[Line]:
        """The values of each row. A faulty row is kept too, since its time may raise a question."""
        table, times, lines = self._table, self._times, []
        last = max(self._places)
        ends = self._ends
        self._keys["decimals"] = ends.decimals
        if ends.are_unchecked:
            name = table.names[last]
            self._notes.append(
                f"`{name:.60}` has no fixed decimals, so a cut in it shows only before a gap or as a spike"
            )
        grouping = table.grouping() if self._told.field_units else ""  # no temperature has thousands
        for line, cells in self._rows:
            own = [cells[at] for at in self._places]
            values = columns.values_in(own)
            if len(cells) == last + 1 and line == table.unended and ends.may_grow(cells[last]):
                self._is_cut = True
                continue
            if len(cells) == last + 1 and line != table.unended and (fault := ends.fault_of(cells[last])):
                self._faults[line] = fault
                continue
            if (
                not any(own)
                and any(cells[max(last, *times) + 1 :])
                and not (self._told.with_events or self._long)
            ):
                self._events.append(line)  # as HOBO notes an event
                continue
            if not all(cells[at] for at in times[1:]):
                self._faults[line] = "its time of day is lacking; write it as 14:00"
            elif times[1:] and cells[times[1]][0].isdecimal() and not CLOCK.match(cells[times[1]]):
                self._faults[line] = (
                    f"`{table.names[times[1]]:.50}` is {cells[times[1]]!r:.20}; write it as 14:00"
                )
            for at, cell, value in (
                zip(self._places, own, values, strict=True) if grouping or None in values else ()
            ):
                if value is None and not columns.is_missing(cell):
                    mend = f"make it a {'number' if grouping else 'temperature'}, or leave it empty"
                    self._faults.setdefault(line, f"`{table.names[at]:.50}` is {cell!r:.20}; {mend}")
                elif grouping and value and (doubt := doubt_of_thousands(cell, value, grouping)):
                    self._faults[line] = f"`{table.names[at]:.50}` {doubt}"
            if not (self._long and line in self._faults):
                lines.append(Line(line, self._time_in(cells), values))
        return lines

    def _timed(self, lines: list[Line]) -> list[tuple[datetime, Line]]:
        table, times = self._table, self._times
        for at in timelike(table) if self._is_time_open else ():  # so that no answer leads to a new question
            if at not in times and table.mostly(at, lambda cell: not CLOCK.match(cell)):
                self._written(table.column(at), [at])
        written, zone = self._written([line.time for line in lines], times)
        which = f"`{table.names[times[0]]:.50}`" if times[0] else "the first column"
        read = [(time, line) for time, line in zip(written, lines, strict=False) if time]
        for at, line in enumerate(lines):
            if not written[at] if written else is_never_a_time(line.time):
                is_a_count = 0 < (number_in(line.time) or 0) < _DAYS_MAX
                cause = ", which may be a spreadsheet's count of days" * is_a_count
                fault = f"{which} is no time, but {line.time!r:.40}{cause}; write it as 2026-08-01T14:00"
                self._faults.setdefault(line.number, fault)
        if max(times) > max(self._places):
            self._name_cut_times(read)
        if not zone:
            return []
        timed = []
        for placed, (time, line) in zip(in_zone([time for time, _ in read], zone), read, strict=True):
            if isinstance(placed, str):
                self._faults.setdefault(line.number, placed)
            elif line.may_be_mixed and came_twice(time, zone):
                self._faults[line.number] = (
                    f"{time.time} came twice in {zone}, and not every depth has both; add the offsets"
                )
            elif line.number not in self._faults:
                timed.append((placed, line))
        return timed

    def _name_cut_times(self, read: list[tuple[Written, Line]]) -> None:
        """Report each line whose time seems to have been cut short.

        In a table with a row for each depth, that costs only one value of the profile.
        """
        last, rows = max(self._times), dict(self._rows)
        cut = cut_times(
            {one.number: rows[one.number][last] for _, one in read}, {one.number: time for time, one in read}
        )
        for _, (line, _, values, _) in read:
            if (
                line in cut
                and len(rows[line]) == last + 1
                and not (self._long and len(values) - values.count(None) > 1)
            ):
                self._faults[line] = cut[line]

    def _written(self, cells: list[str], places: Sequence[int]) -> tuple[list[Written | None], tzinfo | None]:
        """Parse each time as it is written, and find the zone of those that name none.

        If the user must be asked about either, that result is left empty.
        """
        told, written = self._told, list[Written | None]()
        shown = told.shown or ShownOrder()
        if interval := interval_among(cells, told.zone):
            self._questions.append(
                f"{interval!r:.40} may be an interval, so give each row one time, such as its end"
            )
            return [], None
        try:
            written = read_times(cells, told.dates, shown)
            self._keys.setdefault("dates", told.dates or shown.order)
            zoneless = [one for one in written if one and not one.time.tzinfo]
            # A rare word after a time is that row's fault, and no reason to ask.
            zoneless = [one for one in zoneless if not one.zone_word or 2 * len(zoneless) > len(written)]
            needs_a_zone = bool(zoneless)
        except UnclearDates as error:
            self._questions.append(str(error).replace("--dates", told.option("dates")))
            self._keys["dates"] = OPEN
            zoneless, needs_a_zone = [], not all(map(names_a_zone, cells))
        self._check_the_offsets(places, [one.time for one in written if one and one.time.tzinfo])
        if not needs_a_zone:
            return written, told.zone or UTC
        return written, self._zone_of(places, [one.time for one in zoneless if not one.zone_word])

    def _words_of_the_zone(self, places: Sequence[int]) -> str:
        """All that the times' headings, any column of zones and a file of metadata say."""
        table = self._table
        cells = (row[at] for row in (table.headings, *table.below) for at in places)
        return without_degrees(
            " ".join(filter(None, [*cells, *self._labels.zones, *_zone_beside(table.path)]))
        )

    def _check_the_offsets(self, places: Sequence[int], times: Sequence[datetime]) -> None:
        """Add a question if the offsets that these times were written with contradict any other zone."""
        told, words = self._told, self._words_of_the_zone(places)
        for offset, its in _by_zone(times).items():
            mend = "If the times' own offsets are wrong, take them out"
            if told.zone and (other := next((one for one in its if not is_in(one, told.zone)), None)):
                self._questions.append(
                    f"{other.isoformat()} is in {offset}, which is not {told.zone}. {mend}, and if not,"
                    f" leave out {told.option('zone')}"
                )
            elif contradicts(words, offset, its, is_all_year=False) or not all(
                may_be_offset(number, offset, its[:1]) for number in self._labels.offsets.values()
            ):
                self._questions.append(
                    f"its times are headed {words!r:.80}, but {its[0].isoformat()} is in {offset}. {mend},"
                    f" and if not, correct the heading or leave its column of zones out with"
                    f" {told.option('ignore')}"
                )
            else:
                continue
            return

    def _zone_of(self, places: Sequence[int], times: Sequence[datetime]) -> tzinfo | None:
        table, told, words = self._table, self._told, self._words_of_the_zone(places)
        stated, option = stated_in(words), told.option("zone")
        zone = told.zone or stated
        if not stated:
            ask_about_parts(table.titles, mentioned_in, "zone", self._questions)
        if told.zone and contradicts(words, told.zone, times):
            mend = f"leave out {option}" if stated else f"give {option} the zone that it means"
            self._questions.append(
                f"its times are headed {words!r:.80}, which is not {told.zone}, so {mend}"
                + f", as {_HOW_ZONED}" * (not stated)
            )
            zone = None
        elif not zone:
            self._questions.append(
                f"its times state no zone in a known form, so give {option}, as {_HOW_ZONED}"
            )
        for name, number in self._labels.offsets.items():
            if zone and not may_be_offset(number, zone, times):
                self._questions.append(
                    f"`{name:.60}` is {number:g}, which is not {zone}, so give {option} the zone that it"
                    f" means, or if it is not the offset of these times, add {quoted('ignore', [name])}"
                )
        self._keys["zone"] = str(zone or stated or OPEN)
        return zone

    def _in_celsius(
        self, timed: list[tuple[datetime, Line]]
    ) -> list[tuple[datetime, int, list[float | None]]]:
        units = [(place, unit) for place, unit in enumerate(self._units) if unit]
        codes, is_in_celsius = [], all(unit == "C" for _, unit in units)
        for _, (number, _, values, _) in timed:
            if is_in_celsius and not is_error_code(max(map(abs, filter(None, values)), default=0)):
                continue
            for place, unit in units:
                if (value := values[place]) is None:
                    continue
                value_c = celsius(value, unit)
                if value_c is None or is_error_code(value_c):
                    codes.append((value, number))
                if value_c is not None and unit != "C":
                    values[place] = round(value_c, CONVERTED_DECIMALS)
        if codes:
            self._notes.append(
                f"error codes count as missing, such as {codes[0][0]:g} in line {codes[0][1]} ({len(codes):,}"
                " in all)"
            )
        return [(time, line.number, line.values) for time, line in timed]

    def _note_the_columns(self) -> None:
        """Add a note for the user on how each column is read, unless the file or its description makes that
        obvious.
        """
        told, notes = self._told, []
        names = [self._table.names[at] for at in self._unread] + self._left_out * bool(self._long)
        if others := [one for one in names if one and not told.ignores(one) and one not in told.of_others]:
            notes.append(f"these columns are left out: {named(others)}")
        both = list(zip(self._channels, self._units, strict=True))
        if any(unit and (unit != "C" or number_in(one.name) != one.depth_m) for one, unit in both):
            words = [f"`{one.name:.60}` as {_UNIT_NAMES[unit]} at {one.depth_m:g} m" for one, unit in both]
            words = words if len(words) <= DEPTHS_MAX else [*words[:3], "and so on", words[-1]]
            notes.append(f"it is read with {', '.join(words)}")
        self._notes[:0] = notes

    def _proposal(self) -> dict[str, object]:
        """A proposed description of this file for the site file, with all that the file and the user have
        settled.
        """
        table, told, units = self._table, self._told, set(self._units)
        rivals = [table.names[at] for at in timelike(table) if at in self._unread and not self._is_time_open]
        unit = OPEN if None in units else told.unit or (units.pop() if len(units) == 1 else None)
        # A column that the description lacks may be a new sensor, so it is not proposed as ignored.
        lacking = [
            one
            for one in self._left_out
            if told.by_heading and not told.ignores(one) and one not in told.of_others
        ]
        ignored = [one for one in (*(told.ignored or ()), *self._left_out, *rivals) if one not in lacking]
        return {
            "columns": {
                one.name: one.field or (OPEN if one.depth_m is None else one.depth_m)
                for one in self._channels
            }
            | dict.fromkeys(lacking, OPEN),
            "ignore": list(dict.fromkeys(ignored)),
            "time_column": [OPEN] if self._is_time_open else [table.names[at] for at in self._times],
            "unit": None if told.field_units else unit,
        } | self._keys


def _by_zone(times: Iterable[datetime]) -> dict[tzinfo, list[datetime]]:
    found: dict[tzinfo, list[datetime]] = {}
    for time in times:
        found.setdefault(time.tzinfo or UTC, []).append(time)
    return found


def _zone_beside(path: Path) -> list[str]:
    """The `Timezone:` lines of the metadata file that lies beside a GTN-P download or export, if there is
    one.
    """
    borehole = path.stem.partition("-Dataset_")[0]
    if not (beside := path.with_name(f"{borehole}.metadata.txt")).is_file():
        return []
    return [line for line in read_text(beside, errors="replace").split("\n") if line.startswith("Timezone:")]
