"""A logger's file as a table: its titles, its header with any rows of units, and its rows."""

import re
from collections.abc import Callable, Iterator
from itertools import chain, islice, takewhile
from pathlib import Path
from typing import NamedTuple

from frostline.errors import UserError
from frostline.inputs.loggers import rbr
from frostline.inputs.loggers.columns import depth_in
from frostline.inputs.loggers.times import begins_as_a_date
from frostline.inputs.tables import TITLE_ROWS_MAX, Record, grouping_mark, number_in, records_of, separator_of
from frostline.inputs.text import read_lines, read_text

HEADER = "`time` and then depths in metres, each deeper than the last, such as time,0,0.2,0.5"

_LINES_MAX = 600_000  # a survey's ten years, at a row every ten minutes
_EXCERPT_LINES = 2 * TITLE_ROWS_MAX
_SAMPLED_LINES = 100
_OF_TIME = re.compile("time|date|zeit|datum|heure|fecha|дата|время", re.IGNORECASE)
_REMARK = re.compile(r"<.*>|\(.*\)|Delta Time.*|#(?![\d,]).*")  # as GeoPrecision's put between their rows
_OF_A_BOREHOLE = re.compile(r"(borehole|site|station|dataset)([ _]?(id|name))?", re.IGNORECASE)
_OF_UNITS_OR_ZONE = re.compile(r"(\w+[ _])?units?|zone", re.IGNORECASE)
_OF_AN_OFFSET = re.compile(r"(utc|gmt|tz)[ _]?offset|time[ _]?zone|tz", re.IGNORECASE)
_CLOCK = re.compile(r"\d\d?:\d\d")


class Table(NamedTuple):
    """`rows` may be read once. `unended` is the number of a last line with no line break, or 0."""

    titles: list[str]  # and the remarks among the rows, once those are read
    headings: list[str]
    below: list[list[str]]  # the rows of units, each as wide as the header
    time_columns: range  # the date and the time of day may be apart
    rows: Iterator[Record]
    unended: int
    of_the_whole: list[int]  # the columns that name the borehole, a unit or the zone
    grouping: Callable[[], str] = lambda: ","  # finds the mark that may set off thousands


def lines_in(path: Path) -> list[str]:
    """Bytes that are not UTF-8 can only be in a title or a degree sign, or else spoil a number aloud."""
    return read_lines(path, "", _LINES_MAX, errors="replace")


def excerpts(before: list[str], now: list[str]) -> tuple[list[str], list[str]] | None:
    """Of a long file that has only grown: enough old lines to read others by, without and with the new.

    Those are its head, some rows of every season for the order of its dates, and the latest. The rest are
    left empty, so that each keeps its number.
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


def read_table(path: Path, lines: list[str] | None = None) -> Table:
    lines = lines or lines_in(path)
    if lines[0].count("\0") > 1:
        raise UserError(f"{path}: not UTF-8 text; save or export it as such")
    lines = [line.strip("\0") for line in lines]  # as a power cut leaves them on a card
    if lines[0].startswith("RBR"):
        lines = rbr.as_csv(lines, path)
    records = records_of(lines, separator := separator_of(lines), path)
    head = list(islice(records, TITLE_ROWS_MAX))
    at, time = _header_in(head, path)
    headings = head[at].cells[: max(place for place, cell in enumerate(head[at].cells) if cell) + 1]
    for line, cells in head[:at]:
        if len(cells) >= len(headings) and begins_as_a_date(cells[time]) and number_in(cells[-1]) is not None:
            raise UserError(f"{path}: line {line} is a row above the header; put the header first")
    after = [one for one in head[at + 1 :] if not _is_remark(one.cells)]
    below = [one.cells for one in takewhile(lambda one: _is_words(one.cells), after)]
    first = after[len(below)].cells if len(after) > len(below) else []
    is_apart = bool(_CLOCK.match("".join(first[time + 1 : time + 2])))
    titles = [_text_of(one.cells) for one in head[:at]]
    titles += [_text_of(one.cells) for one in head[at + 1 :] if _is_remark(one.cells)]
    titles += _zone_beside(path)
    above = [*(one.cells for one in head[: at + 1]), *below]
    rows = _rows(chain(after[len(below) :], records), above, titles, path)
    if headings[-1].startswith("End Of File"):  # HOBOware may list the logger's details to the right of that
        rows = (Record(line, cells[: len(headings)]) for line, cells in rows if any(cells[: len(headings)]))
    unended = len(lines) if lines[-1] else 0
    of_the_whole = [
        place
        for place, heading in enumerate(headings)
        if _is_of_the_whole(heading, "".join(first[place : place + 1]))
    ]
    for place in of_the_whole:
        if not _OF_A_BOREHOLE.fullmatch(headings[place]) and any(first[place : place + 1]):
            titles.append(f"{headings[place]}: {first[place]}")
    return Table(
        titles,
        headings,
        [(cells + [""] * len(headings))[: len(headings)] for cells in below],
        range(time, time + 1 + is_apart),
        _alike(rows, {place: headings[place] for place in of_the_whole}, unended, path),
        unended,
        of_the_whole,
        lambda: grouping_mark(records_of(lines, separator, path), separator),
    )


def _is_of_the_whole(heading: str, cell: str) -> bool:
    is_a_name = _OF_UNITS_OR_ZONE.fullmatch(heading) and number_in(cell) is None
    return bool(is_a_name or _OF_AN_OFFSET.fullmatch(heading) or _OF_A_BOREHOLE.fullmatch(heading))


def _alike(rows: Iterator[Record], headings: dict[int, str], unended: int, path: Path) -> Iterator[Record]:
    """A file has one borehole, one zone and one unit of each kind, also if every row names them."""
    firsts: dict[int, str] = {}
    for line, cells in rows:
        whole = cells[: -1 if line == unended else None]
        for place, heading in headings.items():
            if (cell := "".join(whole[place : place + 1])) and firsts.setdefault(place, cell) != cell:
                what = "borehole" if _OF_A_BOREHOLE.fullmatch(heading) else f"`{heading:.50}`"
                raise UserError(f"{path}: line {line} is of another {what}; give each a file of its own")
        yield Record(line, cells)


def _zone_beside(path: Path) -> list[str]:
    """GTN-P's download has the zone in a second file."""
    borehole, dataset, _ = path.name.partition("-Dataset_")
    if not dataset or not (beside := path.with_name(f"{borehole}.metadata.txt")).is_file():
        return []
    return [line for line in read_text(beside, errors="replace").split("\n") if line.startswith("Timezone:")]


def _header_in(head: list[Record], path: Path) -> tuple[int, int]:
    """The last row that may be one before the first date, and its column of times."""
    named: tuple[int, int] | None = None
    unnamed: tuple[int, int] | None = None
    for at, (_, cells) in enumerate(head):
        if (found := named or unnamed) and begins_as_a_date("".join(cells[found[1] : found[1] + 1])):
            break
        if (time := _time_heading_in(cells)) is not None:
            named = at, time
        elif not re.search(r"\d", cells[0]) and {depth_in(one) is None for one in cells[1:] if one} == {
            False
        }:
            unnamed = at, 0
    if not (found := named or unnamed):
        widest = max((one.cells for one in head), key=len, default=[])
        raise UserError(f"{path}: the header is {','.join(widest)!r:.60}; make it {HEADER}")
    return found


def _time_heading_in(cells: list[str]) -> int | None:
    if sum(map(bool, cells)) < 2 or any(map(begins_as_a_date, cells)) or cells[0].startswith("<"):
        return None
    return next((place for place, cell in enumerate(cells) if _OF_TIME.search(cell)), None)


def _rows(
    records: Iterator[Record], above: list[list[str]], remarks: list[str], path: Path
) -> Iterator[Record]:
    """Downloads that were joined repeat their header. Under another one, columns may mean something else."""
    for record in records:
        if (cells := record.cells)[0][:1].isdecimal():
            yield record
        elif _is_remark(cells):
            remarks.append(_text_of(cells))
        elif cells not in above:
            if _time_heading_in(cells) is not None:
                raise UserError(f"{path}: line {record.line} is another header; give each part as a file")
            yield record


def _is_remark(cells: list[str]) -> bool:
    return bool(_REMARK.fullmatch(_text_of(cells)))


def _text_of(cells: list[str]) -> str:
    return ", ".join(filter(None, cells))


def _is_words(cells: list[str]) -> bool:
    return not any(number_in(cell) is not None or re.search(r"\d\d", cell) for cell in cells)
