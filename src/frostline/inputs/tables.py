"""A table as people type it or a spreadsheet saves it. An error names the file, the line and the column.

It may have any of three separators, decimal commas, title rows, and empty rows and columns.
"""

import csv
import logging
import math
import re
from collections.abc import Callable, Iterator, Sequence
from functools import cache
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from frostline.csv_files import from_text
from frostline.errors import UserError
from frostline.inputs.text import read_lines

TITLE_ROWS_MAX = 200
_LINES_MAX = 200_000
_SAMPLE_LINES = 40
_SAMPLE_LENGTH = 20_000
_GROUPED = re.compile(r"[-+]?[1-9]\d{0,2}([.,])\d{3}")  # its mark may set off thousands
_IN_GROUPS = re.compile(r"[-+]?\d{1,3}((?:[\s'’]\d{3})+([.,]\d+)?|(?:[.,]\d{3})+[.,]\d+)")
_WITH_A_COMMA = re.compile(r"[-+]?\d+,\d+")
_TOTALS = "total", "totals", "sum", "mean", "average"


class Record(NamedTuple):
    """A row that is not empty. Its cells have no spaces round them."""

    line: int
    cells: list[str]


def separator_of(lines: Sequence[str]) -> str:
    """By the last lines, where no title is."""
    sample = "\n".join(islice((line for line in reversed(lines) if line.strip()), _SAMPLE_LINES))
    if ";" not in sample and "\t" not in sample:
        return ","
    from clevercsv import Sniffer

    dialect = Sniffer().sniff(sample[:_SAMPLE_LENGTH].replace("\0", ""), [",", ";", "\t"])
    return (dialect and dialect.delimiter) or ","


def records_of(lines: Sequence[str], separator: str, path: Path) -> Iterator[Record]:
    spaced = (line and f"{line} " for line in lines)  # or the lines of one cell would run together
    reader, last = csv.reader(spaced, delimiter=separator, skipinitialspace=True), 0
    try:
        for cells in reader:
            first, last = last + 1, reader.line_num
            if not cells:
                continue
            # A note in quotes may have several lines, but two ditto marks would swallow the rows between.
            if last > first and any(line.count(separator) >= len(cells) - 1 for line in lines[first:last]):
                raise UserError(
                    f'{path}: line {first}: a " makes the next rows part of one cell; take it out, or put'
                    " that cell on one line"
                )
            cells = [cell.strip() for cell in cells]
            if any(cells) and not cells[0].startswith("```"):
                yield Record(last, cells)
    except csv.Error as error:
        raise UserError(f"{path}: line {reader.line_num}: not CSV; mend this: {error}") from error


def number_in(cell: str) -> float | None:
    """With a decimal point or a decimal comma."""
    try:
        number = float(cell.replace(",", ".").replace("\N{MINUS SIGN}", "-"))
    except ValueError:
        return None
    return number if math.isfinite(number) and "_" not in cell else None


def mote_id(value: str | int, motes: int, where: str) -> int:
    try:
        if 0 <= int(value) < motes:
            return int(value)
    except ValueError:
        pass
    raise UserError(f"{where}unknown mote {value!r:.20}; use an id from 0 to {motes - 1}")


class Row:
    """One line of a file, whose cells are checked as they are taken.

    `grouping` is the mark that may set off thousands in this table. `cut` is a column whose cell may be cut.
    """

    __slots__ = "_cut", "_grouping", "cells", "where"

    def __init__(
        self, cells: dict[str, str], where: str, grouping: str = ",", cut: str | None = None
    ) -> None:
        self._cut = cut
        self.cells = cells
        self.where = where
        self._grouping = grouping

    def text(self, column: str) -> str:
        """Empty if there is no such column."""
        return from_text(self.cells.get(column, "").strip())

    def mote(self, column: str, motes: int) -> int:
        self._require_whole(column)
        return mote_id(self.cells[column], motes, f"{self.where}`{column}`: ")

    def number(self, column: str, mend: str, fits: Callable[[float], bool] = math.isfinite) -> float:
        self._require_whole(column)
        number = number_in(cell := self.cells[column])
        if number is None or not fits(number):
            grouped = ", with no separator of thousands" if _IN_GROUPS.fullmatch(cell) else ""
            raise UserError(f"{self.where}`{column}` is {cell!r:.20}; make it {mend}{grouped}")
        if (doubt := doubt_of_thousands(cell, number, self._grouping)) and fits(1_000 * number):
            raise UserError(f"{self.where}`{column}` {doubt}")
        return number

    def _require_whole(self, column: str) -> None:
        if column == self._cut:
            raise UserError(
                f"{self.where}it has no line break, so the file may be cut within its last `{column}`,"
                f" {self.cells[column]!r:.40}; if that is whole, end the line, and if not, copy the file"
                " again"
            )


def doubt_of_thousands(cell: str, number: float, grouping: str) -> str:
    if grouping not in cell or not _GROUPED.fullmatch(cell):
        return ""
    return (
        f"is {cell!r}, which may be {number:g} or {1_000 * number:g};"
        " write it with no separator of thousands, or with a fourth decimal"
    )


def read_rows(
    path: Path,
    named_by: str,
    header: str,
    fits: Callable[[Sequence[str]], object],
    lines_max: int = _LINES_MAX,
) -> Iterator[Row]:
    """The header is the first row that `fits`, in lower case. `header` is what to suggest if none does."""
    lines = read_lines(path, named_by, lines_max)
    separator = separator_of(lines)
    records = records_of(lines, separator, path)
    columns = _columns_in(records, path, header, fits)
    grouping = grouping_mark(records_of(lines, separator, path), separator)
    earlier: list[str] = []  # the cells of the last column
    for line, cells in records:
        where = f"{path}: line {line}: "
        if len(cells) < len(columns) or any(cells[len(columns) :]):
            raise UserError(f"{where}{len(cells)} values; give one for each of {','.join(columns)}")
        if cells[0].lower().rstrip(":") in _TOTALS:
            raise UserError(f"{where}{cells[0]!r} looks like a row of totals; take it out, or rename it")
        is_open = line == len(lines) and len(cells) == len(columns)
        is_cut = is_open and not _has_all_decimals(cells[-1], earlier)
        earlier.append(cells[len(columns) - 1])
        if (
            is_open
            and (not is_cut or number_in(cells[-1]) is None or columns[-1] in ("name", "id"))
            and any(earlier)
        ):
            _tell_once(
                f"{where}it has no line break, so the file may be cut. Its last `{columns[-1]}` is taken as"
                f" {cells[-1][-40:]!r}; if that is whole, end the line, and if not, copy the file again"
            )
        yield Row(dict(zip(columns, cells, strict=False)), where, grouping, columns[-1] if is_cut else None)


def _has_all_decimals(cell: str, earlier: Sequence[str]) -> bool:
    """Then a cut has taken no digit that any earlier row has. Of a whole number, nothing tells."""
    *others, own = (
        len(found[1]) if (found := re.search(r"[.,](\d+)$", one)) else 0 for one in (*earlier, cell)
    )
    return len(others) > 1 and min(others) > 0 and own >= max(others)


def _columns_in(
    records: Iterator[Record], path: Path, header: str, fits: Callable[[Sequence[str]], object]
) -> list[str]:
    titles: list[Record] = []
    for record in islice(records, TITLE_ROWS_MAX):
        columns = [cell.lower() for cell in record.cells]
        while not columns[-1]:
            columns.pop()
        if not fits(columns):
            titles.append(record)
            continue
        for line, cells in titles:  # as when a sheet was sorted with its header
            if len(cells) >= len(columns) and sum(number_in(cell) is not None for cell in cells) > 1:
                raise UserError(f"{path}: line {line} is a row above the header; put the header first")
        return columns
    widest = max((record.cells for record in titles), key=len, default=[])
    raise UserError(f"{path}: the header is {','.join(widest).lower()!r:.60}; make it {header}")


def grouping_mark(records: Iterator[Record], separator: str) -> str:
    """The point, if the table is seen to have decimal commas. Spreadsheets use semicolons for those."""
    if separator == ",":
        return ","
    with_commas = (cell for _, cells in records for cell in cells if _WITH_A_COMMA.fullmatch(cell))
    return "." if any(separator == ";" or not _GROUPED.fullmatch(cell) for cell in with_commas) else ","


@cache
def _tell_once(words: str) -> None:
    """A command may read a file twice. A typed table and a cut one can be the same bytes, so it is told."""
    logging.getLogger("frostline").warning("frostline: %s", words)


def read_columns(path: Path, named_by: str, header: str, lines_max: int = _LINES_MAX) -> Iterator[Row]:
    """Of a table that has each of these once, in any order, and perhaps others."""
    wanted = header.split(",")
    return read_rows(path, named_by, header, lambda found: set(map(found.count, wanted)) == {1}, lines_max)
