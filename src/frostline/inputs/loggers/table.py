"""A logger's file as a table: its header, any rows of units below that, and its rows.

Titles above the header and remarks among the rows are kept apart, as text. Every other line is a row, or is
named as `broken`.

The *description* is what the user has said of the logger. HOBOware, TOA5 and FG2 are kinds of logger's file.
"""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import chain, islice, takewhile
from pathlib import Path
from statistics import mode

from frostline.errors import UserError
from frostline.inputs.loggers import rbr
from frostline.inputs.loggers.columns import is_missing, is_of_notes, value_in
from frostline.inputs.loggers.cuts import without_open_quotes, without_run_ons, without_zeros
from frostline.inputs.loggers.description import bare, named
from frostline.inputs.loggers.times import begins_as_a_date
from frostline.inputs.loggers.units import has_degrees, is_a_unit
from frostline.inputs.tables import TITLE_ROWS_MAX, Record, grouping_mark, number_in, records_of, separator_of
from frostline.inputs.text import read_lines

HEADER = "`time` and then depths in metres, each deeper than the last, such as time,0,0.2,0.5"
OF_TIME = re.compile(r"time(?!.?zone)|(?<![a-z])date|stamp|zeit|datum|heure|fecha|дата|время", re.IGNORECASE)

_ENDS_AS_A_TIME = re.compile(rf"({OF_TIME.pattern})\w*\W*([(\[].*|UTC.*|GMT.*)?$", re.IGNORECASE)
_RUNS_ON = re.compile(r"[-\d][-\d.,:/ T]*\"*[^\W\d]{2,}")  # a cut cell, and then a heading
_LINES_MAX = 600_000  # a survey's ten years, at a row every ten minutes
_EXCERPT_LINES = 2 * TITLE_ROWS_MAX
_SAMPLED_LINES = 100
_REMARK = re.compile(r"<.*>|\(.*\)|Delta Time.*|#(?![\d,]).*")  # as GeoPrecision's put between their rows


@dataclass
class Table:
    """A file's cells. Nothing here depends on what a column is said to hold."""

    path: Path
    headings: list[str]
    below: list[list[str]]  # the rows of units, each as wide as the header
    beside: list[list[str]]  # the lines next to the header that are as wide as it, such as a row of depths
    date: int  # the first column in which the rows have dates
    rows: list[Record]
    unended: int  # the number of a last line that has no line break, or 0
    broken: dict[int, str]  # why each other line is no row
    titles: dict[int, list[str]]  # of each download that the file holds, by the line of its header
    remarks: list[str]
    lines: list[str]  # as the file has them
    separator: str
    is_toa5: bool = False
    grouping: Callable[[], str] = lambda: ","  # finds the mark that may set off thousands
    names: list[str] = field(init=False)  # the headings, with a number after those that occur twice
    sample: list[list[str]] = field(init=False)  # the cells of the first rows, which show what columns hold

    def __post_init__(self) -> None:
        counts, seen = Counter(map(bare, self.headings)), Counter[str]()
        self.names = []
        for heading in self.headings:
            seen[key := bare(heading)] += 1
            self.names.append(f"{heading} [{seen[key]}]" if key and counts[key] > 1 else heading)
        whole = (cells for line, cells in self.rows if line != self.unended and len(cells) > self.date)
        dated = (cells for cells in whole if begins_as_a_date(cells[self.date]))
        self.sample = list(islice(dated, TITLE_ROWS_MAX)) or [one.cells for one in self.rows[:1]]

    def column(self, at: int) -> list[str]:
        """The cells of column `at` in the first rows, without the empty ones."""
        return [cell for cells in self.sample for cell in cells[at : at + 1] if cell]

    def other_text(self) -> list[str]:
        """The titles and remarks, each once."""
        return list(dict.fromkeys(chain(*self.titles.values(), self.remarks)))

    def mostly(self, at: int, holds: Callable[[str], object]) -> bool:
        return 2 * sum(map(bool, map(holds, self.column(at)))) >= max(len(self.sample), 1)

    def place_of(self, name: str, given_as: str) -> int:
        if bare(name) not in (known := list(map(bare, self.names))):
            raise UserError(
                f"{self.path} has no column headed `{name:.60}`, among {named(self.names)}; check the file,"
                f" or mend {given_as}"
            )
        return known.index(bare(name))

    def least_width(self) -> int:
        """The fewest cells that a whole row has.

        A row that lacks one cell has all its later values in the wrong columns. So a row may end early only
        before columns from which no number can have moved: notes that most rows leave empty. GeoPrecision's
        loggers also write their housekeeping in only one row of each day.
        """
        width = len(self.headings)
        if self.is_toa5 or all(len(cells) >= width for _, cells in self.rows):
            return width
        while width > 1 and self._may_be_absent(width - 1):
            width -= 1
        return width

    def _may_be_absent(self, at: int) -> bool:
        cells = [cell for _, row in self.rows for cell in row[at : at + 1] if cell]
        if self.is_daily(at):
            return 3 * len(cells) <= 2 * len(self.rows)
        has_words = any(not is_missing(cell) for cell in cells)
        has_numbers = any(value_in(cell) is not None for cell in cells)
        is_a_note = is_of_notes(self.headings[at]) or (has_words and 2 * len(cells) < len(self.rows))
        return is_a_note and not has_numbers

    def seems_shifted(self, cells: list[str]) -> bool:
        """Whether a row that ends early has its note, or its empty last cell, in the place of a number."""
        if (last := cells[-1]) and (len(cells) >= len(self.headings) or value_in(last) is not None):
            return False
        if last:
            return not is_missing(last) and len(cells) - 1 in self._of_numbers
        return len(cells) < self._padded_width

    @cached_property
    def _of_numbers(self) -> set[int]:
        return {
            at for at in range(len(self.headings)) if self.mostly(at, lambda one: value_in(one) is not None)
        }

    @cached_property
    def _padded_width(self) -> int:
        """How many cells a row has if the logger writes its empty last cells, or else 0."""
        counts = Counter(len(cells) for _, cells in self.rows if not cells[-1])
        least = max(len(self.rows) / 5, 2)  # since a row that ran on into another is longer too
        return max((width for width, count in counts.items() if count >= least), default=0)

    def is_daily(self, at: int) -> bool:
        """Whether a column is of GeoPrecision's housekeeping, of which a row has all or none."""
        return bool(re.match("#?HK-", self.headings[at], re.IGNORECASE))

    def has_numbers(self, at: int) -> bool:
        return any(value_in(cell) is not None for _, row in self.rows for cell in row[at : at + 1])

    def require_one_header(self, lines: Iterable[int]) -> None:
        """Raise `UserError` if another header has run on from a cut row, in one of these faulty lines."""
        own = self._cells_in(self.headings[self.date])[-1]
        known = self._cells_in(self.separator.join(self.headings[self.date + 1 :]))
        for line in lines:
            text = self.lines[line - 1].replace("\0", "")
            cells = self._cells_in(text)
            if not re.match(r"\W*\d", text) and not any(map(begins_as_a_date, cells)):
                continue  # a message, which `_rows` has judged
            tail = cells[-len(known) :]
            has_words = len(cells) > len(self.headings) and all(one and value_in(one) is None for one in tail)
            is_worded = has_words and (
                any(map(_RUNS_ON.match, cells[-len(self.headings) :])) or any(map(has_degrees, tail))
            )
            starts = (
                at
                for at, one in enumerate(cells)
                if (own and one.endswith(own)) or _ENDS_AS_A_TIME.search(one)
            )
            is_headed = any(len(cells) - at > len(known) for at in starts)
            is_the_same = cells[-len(known) :] == known and "".join(cells[: -len(known)]).endswith(own)
            if (is_headed or (is_worded and known[1:])) and not is_the_same:
                raise _another_header(self.path, line)

    def _cells_in(self, text: str) -> list[str]:
        """A line's cells without regard to quotes, since a cut may have left one open."""
        return [cell.strip(' "') for cell in text.rstrip(f' "{self.separator}').split(self.separator)]


def lines_in(path: Path, opened: int | None = None) -> list[str]:
    """Read a logger's file as lines, with any bytes that are not UTF-8 replaced.

    Such bytes can only be in a title or a degree sign, or else spoil a number, which is then reported.
    """
    lines = read_lines(path, "", _LINES_MAX, "replace", opened)
    return [line.removeprefix("\N{BYTE ORDER MARK}") for line in lines]  # as in joined downloads


def excerpts(before: list[str], now: list[str]) -> tuple[list[str], list[str]] | None:
    """Two short stand-ins for a long file that has only grown: one without its new lines, and one with them.

    They save reading the whole file again. Returns None for any other file.

    Both keep the file's head, some rows of every season (which show the order of day and month), and the
    latest rows. The other lines are left empty, so that each line keeps its number.
    """
    whole = len(before) - 1
    if whole < 3 * _EXCERPT_LINES or now[:whole] != before[:whole]:
        return None
    old = [""] * whole
    for kept in (
        slice(_EXCERPT_LINES),
        slice(0, whole, whole // _SAMPLED_LINES),
        slice(whole - _EXCERPT_LINES, whole),
    ):
        old[kept] = before[kept]
    return [*old, ""], old + now[whole:]


def head_of(path: Path, lines: list[str]) -> list[str]:
    """The lines above a file's first row: its titles, its header and any units."""
    table = read_table(path, [*lines[:_EXCERPT_LINES], ""])
    return lines[: min((one.line for one in table.rows), default=len(lines)) - 1]


def begins_with_a_row(lines: list[str]) -> bool:
    """Whether a file's first line is a row, or its second is, since the first may be the end of one."""
    firsts = islice(filter(None, (line.lstrip("\0") for line in lines)), 2)
    return any(is_a_date(cell.strip(' "')) for line in firsts for cell in re.split("[,;\t]", line))


def read_table(path: Path, lines: list[str] | None = None, time_headings: Sequence[str] = ()) -> Table:
    """Split a logger's file into its header, units, rows and other text.

    `time_headings` are the description's, by which a file with no row yet shows its header.
    """
    written = lines = lines or lines_in(path)
    if lines[0].count("\0") > 1:
        raise UserError(f"{path}: not UTF-8 text; save or export it as such")
    broken: dict[int, str] = {}
    lines = without_zeros(lines, broken)
    if lines[0].startswith("RBR"):
        lines = rbr.as_csv(lines, path)
    lines = without_open_quotes(lines, separator := _separator_in(lines), broken)
    records = records_of(lines, separator, path)
    head = list(islice(records, 2 * TITLE_ROWS_MAX))
    at, date = _header_in(head, time_headings, path)
    headings = _trimmed(head[at].cells)
    is_toa5 = at > 0 and head[at - 1].cells[0] == "TOA5"
    after = [one for one in head[at + 1 :] if not _is_remark(one.cells)]
    below = [one.cells for one in takewhile(lambda one: _is_of_units(one.cells, date), after)]
    below = below[:2] if is_toa5 else below  # its units, and how each value was processed
    titles, remarks = {head[at].line: [_text_of(one.cells) for one in head[:at]]}, list[str]()
    body = _rows(
        chain((one for one in head[at + 1 :] if one not in after[: len(below)]), records),
        titles,
        remarks,
        [headings, *below],
        date,
        path,
    )
    if headings[-1].startswith("End Of File"):
        body = _without_details(body, len(headings))
    beside = [one.cells for one in (*head[:at][-1:], *after[: len(below) + 1])]
    return Table(
        path,
        headings,
        [(cells + [""] * len(headings))[: len(headings)] for cells in below],
        [cells for cells in beside if len(_trimmed(cells)) == len(headings)],
        date,
        without_run_ons(list(body), date, len(headings), broken),
        len(lines) if lines[-1] else 0,
        broken,
        titles,
        remarks,
        written,
        separator,
        is_toa5,
        lambda: grouping_mark(records_of(lines, separator, path), separator),
    )


def _separator_in(lines: list[str]) -> str:
    """The character that separates the cells: a comma, a semicolon or a tab.

    Commas are taken for decimal marks if another character sets the dates apart, and leaves every comma
    within a number.
    """
    if (sniffed := separator_of(lines)) != ",":
        return sniffed
    votes = dict.fromkeys(",;\t", 0)
    for line in islice(filter(None, reversed(lines)), _SAMPLED_LINES):
        for mark in votes:
            cells = [cell.strip(' "') for cell in line.split(mark)]
            votes[mark] += (
                "," in line
                and any(begins_as_a_date(cell) and not re.search("[;\t]", cell) for cell in cells)
                and all(value_in(cell) is not None for cell in cells if "," in cell)
            )
    return max(votes, key=votes.__getitem__)


def _header_in(head: list[Record], time_headings: Sequence[str], path: Path) -> tuple[int, int]:
    """The index of the header among the first lines, and the column of dates.

    The rows are found first, by their dates, and the header stands above the first. A file with no row yet
    has only its words to go by.
    """
    lines = [one.cells for one in head]
    dates = [next((at for at, cell in enumerate(cells) if is_a_date(cell)), None) for cells in lines]
    heads = [at for at, cells in enumerate(lines) if dates[at] is None and len(_trimmed(cells)) > 1]
    heads = [at for at in heads if not lines[at][0].startswith("<")]
    if toa5 := [at for at in heads if at and lines[at - 1][0] == "TOA5"]:
        return toa5[0], 0
    rows = {at: date for at, date in enumerate(dates) if date is not None and _is_a_row(lines[at])}
    date = mode(reversed(rows.values())) if rows else -1
    widths = {at: len(_trimmed(lines[at])) for at in rows if rows[at] == date}
    width = mode(widths.values() or [0])
    for row in widths:  # the first that has a header, since a title may look like a row
        above = [at for at in reversed(heads) if at < row and _may_head(lines[at], date)]
        if not above:
            continue
        # Of the nearest lines that are as wide as the rows, one with a word for a time wins.
        wide = [at for at in above if len(_trimmed(lines[at])) >= width] or above[:1]
        block = takewhile(lambda at: len(lines[at]) >= width, above)
        at = next((at for at in block if at in wide and date in _worded_as_times(lines[at])), wide[0])
        if early := [one for one in widths if one < at and _is_like(lines[one], lines[row], date)]:
            raise _row_above(path, head[early[0]].line)
        return at, date
    told = {at: [place for place, cell in enumerate(lines[at]) if cell in time_headings] for at in heads}
    if worded := {at: own[0] for at in reversed(heads) if (own := told[at] or _worded_as_times(lines[at]))}:
        at = max(worded, key=lambda at: len(_trimmed(lines[at])))
        if not any(row < at and date == worded[at] and _has_no_label(lines[row], date) for row in widths):
            return at, worded[at]
        raise _row_above(path, head[min(widths)].line)
    widest = max(lines, key=len, default=[])
    raise UserError(f"{path}: the header is {','.join(widest)!r:.60}; make it {HEADER}")


def _is_like(cells: list[str], row: list[str], date: int) -> bool:
    """Whether a line with a date and a value begins as `row` does. A title begins with a label of its own."""
    return _has_no_label(cells, date) or cells[:date] == row[:date]


def _has_no_label(cells: list[str], date: int) -> bool:
    return all(not cell or value_in(cell) is not None for cell in cells[:date])


def _row_above(path: Path, line: int) -> UserError:
    return UserError(f"{path}: line {line} is a row above the header; put the header first")


def is_a_date(cell: str) -> bool:
    """Whether a cell begins with a date.

    Eight digits alone do not count, being as likely an id, as GTN-P's are.
    """
    return begins_as_a_date(cell) and not cell.isdecimal()


def _is_a_row(cells: list[str]) -> bool:
    """Whether a line that has a date also has a value, or a mark for a missing one."""
    has_a_value = any(value_in(cell) is not None or is_missing(cell) for cell in cells if cell)
    return has_a_value and not cells[0].startswith(("#", "<"))


def _worded_as_times(cells: list[str]) -> list[int]:
    no_time = r"(invalid|bad|unknown|no) |time ?out|(date|time) error"
    return [at for at, one in enumerate(cells) if OF_TIME.search(one) and not re.match(no_time, one, re.I)]


def _may_head(cells: list[str], date: int) -> bool:
    """Whether a line may be a header: it is no row of units, and has no spoilt date such as #VALUE!."""
    if len(cells) <= date or date in _worded_as_times(cells):
        return len(cells) > date
    return not (re.search(r"\d|^#.*[#!?A]$", re.split("UTC|GMT", cells[date])[0]) or _has_units(cells, date))


def _has_units(cells: list[str], date: int) -> bool:
    others = [cell for at, cell in enumerate(cells) if cell and at != date]
    return 2 * sum(map(is_a_unit, others)) > len(others)


def _rows(
    records: Iterator[Record],
    titles: dict[int, list[str]],
    remarks: list[str],
    header: list[list[str]],
    date: int,
    path: Path,
) -> Iterator[Record]:
    """Yield the lines that are meant as rows. `header` has the headings and the rows of units.

    Downloads that were joined repeat their header, and may have other titles above it. Under any other
    header the columns may mean something else, so that refuses the file. Their titles are added to `titles`.
    """
    header, known = list(map(_trimmed, header)), set(chain(*titles.values()))
    between: list[Record] = []  # the lines since the last row
    for record in chain(records, [None]):
        if record and not _has_a_date(record.cells, date):
            between.append(record)
            continue
        texts = [_trimmed(one.cells) for one in between]
        again = max((at for at, cells in enumerate(texts) if cells == header[0]), default=-1)
        if record and again >= 0:
            below = [cells for cells in texts[again:] if cells == header[0] or not _is_remark(cells)]
            if list(takewhile(lambda cells: _is_of_units(cells, date), below[1:])) != header[1:]:
                raise _another_header(path, between[again].line)
            titles[between[again].line] = [_text_of(cells) for cells in texts[:again] if cells not in header]
        for at, (one, cells) in enumerate(zip(between, texts, strict=True)):
            if cells in header or _text_of(cells) in known or (at < again and not cells[0][:1].isdecimal()):
                continue
            if record and _is_a_header(cells, header, date, len(_trimmed(record.cells))):
                raise _another_header(path, one.line)
            if _is_remark(cells):
                remarks.append(_text_of(cells))
            else:
                yield one
        between = []
        if record:
            yield record


def _has_a_date(cells: list[str], date: int) -> bool:
    return len(cells) > date and begins_as_a_date(cells[date]) and not cells[0].startswith("<")


def _is_a_header(cells: list[str], header: list[list[str]], date: int, width: int) -> bool:
    """Whether a line among the rows is a second header.

    It is if it repeats the heading of the dates, or has words or units for all columns. `width` is the next
    row's number of cells.
    """
    text = ",".join(cells)
    is_narrow = len(cells) < min(width, len(header[0]))
    if len(cells) <= max(date, 1) or (is_narrow and any(",".join(one).startswith(text) for one in header)):
        return False  # it is a message, or a header that was cut
    if cells[date] == header[0][date] or _has_units(cells, date):
        return True
    has_values = any(value_in(cell) is not None or is_missing(cell) for cell in cells)
    if _is_remark(cells) or not _may_head(cells, date):
        return False
    if date in _worded_as_times(cells) and has_values:
        return True
    return len(cells) == len(header[0]) and not has_values and not cells[0][:1].isdecimal()


def _another_header(path: Path, line: int) -> UserError:
    return UserError(f"{path}: line {line} is another header; give each part as a file")


def _without_details(rows: Iterator[Record], width: int) -> Iterator[Record]:
    """The rows, cut to `width` cells, since HOBOware may list the logger's details to the right.

    A row with a second date is left whole, since it shows that two rows ran together.
    """
    for line, cells in rows:
        if len(cells) > width and sum(map(begins_as_a_date, cells[:width])) > 1:
            yield Record(line, cells)
        elif any(cells[:width]):
            yield Record(line, cells[:width])


def _is_remark(cells: list[str]) -> bool:
    """Whether a line is a remark among the rows.

    A line with a value or a unit after its first cell never is, except for FG2's lines in <brackets>.
    """
    if not _REMARK.fullmatch(text := _text_of(cells)):
        return False
    later = list(filter(None, cells))[1:]
    is_a_row = _numbers_in(later) or any(map(is_missing, later))
    return text.startswith("<") or not (is_a_row or (later and all(map(is_a_unit, later))))


def _text_of(cells: list[str]) -> str:
    return ", ".join(filter(None, cells))


def _trimmed(cells: list[str]) -> list[str]:
    return cells[: max(place for place, cell in enumerate(cells) if cell) + 1]


def _numbers_in(cells: list[str]) -> int:
    return sum(number_in(cell) is not None for cell in cells)


def _is_of_units(cells: list[str], time: int) -> bool:
    """Whether a line is a row of units.

    A unit may have digits or be 1, and `TS` is the unit of TOA5's times.
    """
    when = "".join(cells[time : time + 1])
    if re.match(r"\d|#.*[#!?A]$", when) or cells[0][:1].isdecimal() or any(map(begins_as_a_date, cells)):
        return False
    return when == "TS" or _numbers_in(cells) <= sum(map(is_a_unit, cells))
