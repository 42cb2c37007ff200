"""A logger's file as a table: its titles, its header with any rows of units, and its rows.

Each line is empty, a title, a heading, a row, or `broken`. One with a value is never a remark.
"""

import re
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from itertools import chain, islice, takewhile
from math import inf
from pathlib import Path
from statistics import median_high, median_low
from typing import NamedTuple

from frostline.errors import UserError
from frostline.inputs.loggers import rbr
from frostline.inputs.loggers.columns import depth_in, is_missing, value_in
from frostline.inputs.loggers.cuts import without_open_quotes, without_zeros
from frostline.inputs.loggers.time_columns import CLOCK, OF_TIME, time_columns
from frostline.inputs.loggers.times import begins_as_a_date
from frostline.inputs.loggers.units import (
    LENGTHS,
    TEMPERATURES,
    has_another_unit,
    is_a_unit,
    said_of,
    unit_spelt,
)
from frostline.inputs.loggers.zones import is_of_another_season, stated_in, zone_named
from frostline.inputs.tables import TITLE_ROWS_MAX, Record, grouping_mark, number_in, records_of, separator_of
from frostline.inputs.text import read_lines, read_text

HEADER = "`time` and then depths in metres, each deeper than the last, such as time,0,0.2,0.5"
OF_A_LATER_PART = ", as a later part's time zone"

_LINES_MAX = 600_000  # a survey's ten years, at a row every ten minutes
_EXCERPT_LINES = 2 * TITLE_ROWS_MAX
_SAMPLED_LINES = 100
_DIGITS = re.compile(r"\d")
_NO_TIME = re.compile(r"(invalid|bad|unknown) (date|time)\w*|time ?out|(date|time) error", re.IGNORECASE)
_REMARK = re.compile(r"<.*>|\(.*\)|Delta Time.*|#(?![\d,]).*")  # as GeoPrecision's put between their rows
_OF_A_BOREHOLE = re.compile(
    r"((bore)?hole|site|station|dataset|location)([ _]?(id|name|code|no|nr|number))?", re.IGNORECASE
)
_OF_CHANNELS = re.compile(
    r"(ch|channel|kanal|sensor|thermistor|node|port|serial)s?[\W_]*(id|n[or]|number)?\W*", re.IGNORECASE
)
_OF_UNITS_OR_ZONE = re.compile(r"(\w+[ _])?units?|zone", re.IGNORECASE)
_OF_AN_OFFSET = re.compile(r"(utc|gmt|tz)[ _]?offset|time[ _]?zone|tz", re.IGNORECASE)
_OF_THE_VALUES_UNIT = re.compile(r"((temp(erature)?|value)[ _]?)?units?", re.IGNORECASE)


class Table(NamedTuple):
    """`rows` may be read once. `unended` is the number of a last line with no line break, or 0."""

    titles: list[str]  # and the remarks among the rows, once those are read
    headings: list[str]
    below: list[list[str]]  # the rows of units, each as wide as the header
    time_columns: tuple[int, ...]  # the date and the time of day may be apart
    rows: Iterator[Record]
    unended: int
    of_the_whole: list[int]  # the columns that name the borehole, a unit or the zone
    units: list[list[str]]  # by column: what a row or a column of units has for it
    broken: dict[int, str]  # why each line that is no row is none, once the rows are read
    is_toa5: bool = False
    grouping: Callable[[], str] = lambda: ","  # finds the mark that may set off thousands
    lengths: tuple[int, ...] = ()  # of its first rows, in cells
    filled: float = inf  # most of the full ones have nothing beyond so many cells
    ends_in_times: bool = False  # as its lines did, before a long table was widened
    no_depths: str = ""  # words by which the numbers in the header may be no depths
    may_be_mixed: frozenset[int] = frozenset()  # the lines of widened rows, if their times came twice


def lines_in(path: Path, opened: int | None = None) -> list[str]:
    """Bytes that are not UTF-8 can only be in a title or a degree sign, or else spoil a number aloud."""
    lines = read_lines(path, "", _LINES_MAX, "replace", opened)
    return [line.removeprefix("\N{BYTE ORDER MARK}") for line in lines]  # as in joined downloads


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


def read_table(path: Path, lines: list[str] | None = None, time_column: str | None = None) -> Table:
    lines = lines or lines_in(path)
    if lines[0].count("\0") > 1:
        raise UserError(f"{path}: not UTF-8 text; save or export it as such")
    broken: dict[int, str] = {}
    lines = without_zeros(lines, broken)
    if lines[0].startswith("RBR"):
        lines = rbr.as_csv(lines, path)
    lines = without_open_quotes(lines, separator := _separator_in(lines), broken)
    records = records_of(lines, separator, path)
    head = list(islice(records, TITLE_ROWS_MAX))
    at, time = _header_in(head, path)
    headings = _trimmed(head[at].cells)
    for line, cells in head[:at]:
        if len(cells) >= len(headings) and begins_as_a_date(cells[time]) and _numbers_in(cells):
            raise UserError(f"{path}: line {line} is a row above the header; put the header first")
    is_toa5 = at > 0 and head[at - 1].cells[0] == "TOA5"
    after = [one for one in head[at + 1 :] if not _is_remark(one.cells)]
    below = [one.cells for one in takewhile(lambda one: _is_of_units(one.cells, time), after)]
    below = below[:2] if is_toa5 else below  # its units, and how each value was processed
    firsts = [one.cells for one in after[len(below) :]]
    first = next((cells for cells in firsts if len(cells) >= len(headings)), firsts[0] if firsts else [])
    titles = [_text_of(one.cells) for one in head[:at]]
    titles += [_text_of(one.cells) for one in head[at + 1 :] if _is_remark(one.cells)]
    titles += _zone_beside(path)
    above = [*(one.cells for one in head[: at + 1]), *below]
    of_units = after[: len(below)]
    rows = _rows(
        chain((one for one in head[at + 1 :] if one not in of_units), records), above, at, time, titles, path
    )
    told = (
        None if time_column is None else place_headed(time_column, headings, path, "the time column's name")
    )
    times = time_columns(
        headings, [cells for cells in firsts if not any(cells[len(headings) :])] or firsts, time, told
    )
    if not times:
        raise UserError(
            f"{path}: several columns could go with `{time_column:.60}`; head the date's and the time's"
            " alike, as `Measured date` and `Measured time`"
        )
    if headings[-1].startswith("End Of File"):
        rows = _without_details(rows, len(headings))
    unended = len(lines) if lines[-1] else 0
    rows = _without_run_ons(rows, times[0], len(headings), firsts, broken)
    if any(_OF_UNITS_OR_ZONE.fullmatch(one) or _OF_AN_OFFSET.fullmatch(one) for one in headings):
        rows = iter(every := list(rows))  # since a row with no value may have no unit
        whole = [first, *(cells for _, cells in every if len(cells) >= len(headings))]
        first = [
            next((one for cells in whole for one in cells[at : at + 1] if one), "")
            for at in range(len(headings))
        ]
    of_the_whole = [
        place
        for place, heading in enumerate(headings)
        if _is_of_the_whole(heading, "".join(first[place : place + 1]))
    ]
    for place in of_the_whole:
        if not _OF_A_BOREHOLE.fullmatch(headings[place]) and any(first[place : place + 1]):
            titles.append(f"{'Time zone' if _is_a_zone(first[place]) else headings[place]}: {first[place]}")
    below = [(cells + [""] * len(headings))[: len(headings)] for cells in below]
    of_all = [
        cell for name, cell in zip(headings, first, strict=False) if _OF_THE_VALUES_UNIT.fullmatch(name)
    ]
    units = [
        [*(row[place] for row in below[: 1 if is_toa5 else None]), *of_all] for place in range(len(headings))
    ]
    return Table(
        titles,
        headings,
        below,
        times,
        _alike(
            rows, {place: headings[place] for place in of_the_whole}, len(headings), unended, broken, path
        ),
        unended,
        of_the_whole,
        units,
        broken,
        is_toa5,
        lambda: grouping_mark(records_of(lines, separator, path), separator),
        tuple(map(len, firsts)),
        median_high(
            [len(_trimmed(cells)) for cells in firsts if len(cells) >= len(headings)] or [len(headings)]
        ),
        no_depths=_against_depths(headings, times[0], [one.cells for one in head]),
    )


def _against_depths(headings: list[str], time: int, head: list[list[str]]) -> str:
    """A label such as `Channel`, or that of another row which has other depths for those numbers."""
    if _OF_CHANNELS.fullmatch(headings[time]):
        return headings[time]
    own = {at: number for at, one in enumerate(headings) if (number := number_in(one)) is not None}
    for cells in head if len(own) > 1 or 1 in own.values() else ():
        if cells != headings and re.search("depth|tiefe|profondeur", cells[0], re.IGNORECASE):
            its = [(depth_in(cell), own[at]) for at, cell in enumerate(cells) if at in own and cell]
            if len(its) >= min(len(own), 2) and any(depth not in (None, number) for depth, number in its):
                return _text_of(cells)
    return ""


def _separator_in(lines: list[str]) -> str:
    """A comma is none if another mark sets the dates apart, and leaves every comma within a number."""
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


def place_headed(heading: str, headings: Sequence[str], path: Path, given_as: str) -> int:
    known = list(map(bare, headings))
    if (count := known.count(bare(heading))) != 1:
        raise UserError(
            f"{path} has {count or 'no'} columns headed `{heading:.60}`, among {named(headings)}; check the"
            f" file, or mend {given_as}"
        )
    return known.index(bare(heading))


def bare(heading: str) -> str:
    """Windows' degree sign is not read as one."""
    return re.sub(r"[\s°º˚\ufffd]", "", heading).casefold()


def named(headings: Sequence[str]) -> str:
    return ", ".join(f"`{heading:.60}`" for heading in headings[:30])


def _without_details(rows: Iterator[Record], width: int) -> Iterator[Record]:
    """HOBOware may list the logger's to the right. But a second date shows that two rows ran together."""
    for line, cells in rows:
        if len(cells) > width and sum(map(begins_as_a_date, cells[:width])) > 1:
            yield Record(line, cells)
        elif any(cells[:width]):
            yield Record(line, cells[:width])


def _without_run_ons(
    rows: Iterator[Record], date: int, width: int, firsts: list[list[str]], broken: dict[int, str]
) -> Iterator[Record]:
    """A row that follows a cut one on its line ends a cell with its date, where most rows have none.

    That, or any other cell too many, also moves the later ones to the right.
    """
    dated = Counter(at for cells in firsts for at, cell in enumerate(cells) if begins_as_a_date(cell))
    usual = median_low(map(len, firsts or [[]]))
    ends_empty = 2 * sum(any(cells[width - 1 :]) for cells in firsts) < len(firsts)
    for line, cells in rows:
        form = _form_of(_DIGITS.sub("0", "".join(cells[date : date + 1])))
        if (
            form
            and form.search("\n".join(cells[date + 1 :]))
            and any(
                (found := form.search(cell))
                and (len(cells) > usual or " " not in cell[: found.start()])
                and _numbers_in(cells[at + 1 :])  # or it is a note
                and 2 * dated[at] <= len(firsts)
                for at, cell in enumerate(cells[date + 1 :], date + 1)
            )
        ):
            broken[line] = "it has a second time, so a row was cut and the next ran on; part them"
        elif ends_empty and len(cells) > max(usual, width) and cells[width - 1] and not any(cells[width:]):
            broken[line] = f"{len(cells)} cells, where the others have {usual}, so its values may be shifted"
        else:
            yield Record(line, cells)


@lru_cache(maxsize=256)
def _form_of(date: str) -> re.Pattern[str] | None:
    """It finds a text that ends in a date which is written like this one, whose digits are zeros."""
    if not begins_as_a_date(date):
        return None
    parts = re.findall(r"0+|[A-Za-z]+|.", date)
    figures = {"0": r"\d\d?", "00": r"\d\d?"}
    form = (
        "[A-Za-z]+" if one.isalpha() else figures.get(one) or re.escape(one).replace("0", r"\d")
        for one in parts
    )
    return re.compile("(?=(19|20)..[01].[0-3])" * date.isdecimal() + "".join(form) + "$", re.MULTILINE)


def is_cut_from(first: str, cell: str, ends_its_line: bool) -> bool:
    """Whether a cell that should repeat the `first` is a part of it, perhaps with the next row's after it."""
    return (ends_its_line or cell.endswith(first)) and first.startswith(cell.removesuffix(first))


def _is_a_zone(cell: str) -> bool:
    return len(cell) > 1 and number_in(cell) is None and zone_named(cell) is not None


def _is_of_the_whole(heading: str, cell: str) -> bool:
    is_a_name = _OF_UNITS_OR_ZONE.fullmatch(heading) and number_in(cell) is None
    is_a_name = is_a_name or ("depth" in heading.lower() and unit_spelt(cell) in LENGTHS)
    return bool(
        _is_a_zone(cell) or is_a_name or _OF_AN_OFFSET.fullmatch(heading) or _OF_A_BOREHOLE.fullmatch(heading)
    )


def _alike(
    rows: Iterator[Record],
    headings: dict[int, str],
    width: int,
    unended: int,
    broken: dict[int, str],
    path: Path,
) -> Iterator[Record]:
    """A file has one borehole, one zone and one unit of each kind, also if every row names them."""
    firsts: dict[int, str] = {}
    for line, cells in rows:
        whole = cells[: -1 if line == unended else None]
        for place, heading in headings.items():
            if not (cell := "".join(whole[place : place + 1])) or firsts.setdefault(place, cell) == cell:
                continue
            if not (any(cells[width:]) or is_cut_from(firsts[place], cell, place == len(cells) - 1)):
                what = "borehole" if _OF_A_BOREHOLE.fullmatch(heading) else f"`{heading:.50}`"
                raise UserError(f"{path}: line {line} is of another {what}; give each a file of its own")
            broken[line] = f"`{heading:.50}` is {cell!r:.30}, and not {firsts[place]!r:.30}; mend it"
        if line not in broken:
            yield Record(line, cells)


def _zone_beside(path: Path) -> list[str]:
    """GTN-P's download has the zone in a second file, and so has an export for it."""
    borehole = path.stem.partition("-Dataset_")[0]
    if not (beside := path.with_name(f"{borehole}.metadata.txt")).is_file():
        return []
    return [line for line in read_text(beside, errors="replace").split("\n") if line.startswith("Timezone:")]


def _header_in(head: list[Record], path: Path) -> tuple[int, int]:
    """The last row that may be one before the first date, and its column of times."""
    named: tuple[int, int] | None = None
    unnamed: tuple[int, int] | None = None
    for at, (_, cells) in enumerate(head):
        if (found := named or unnamed) and begins_as_a_date("".join(cells[found[1] : found[1] + 1])):
            break
        if named and named[0] and head[named[0] - 1].cells[0] == "TOA5":  # whatever words its units have
            break
        if (time := _time_heading_in(cells)) is not None:
            if named and _is_a_row_of(head[named[0]].cells, cells, time):
                break
            named = at, time
        elif not re.search(r"\d|^#.*[#!?A]$", cells[0]) and {
            depth_in(one) is None for one in cells[1:] if one
        } == {False}:
            unnamed = at, 0
    if not (found := named or unnamed):
        widest = max((one.cells for one in head), key=len, default=[])
        raise UserError(f"{path}: the header is {','.join(widest)!r:.60}; make it {HEADER}")
    return found


def _is_a_row_of(header: list[str], cells: list[str], time: int) -> bool:
    """One with `no time` for its time looks like a header of depths. But titles are seldom just as wide."""
    is_a_heading = re.match(rf"({OF_TIME.pattern}|stamp)+(?![a-z])", cells[time], re.IGNORECASE)
    return len(_trimmed(header)) == len(_trimmed(cells)) and _numbers_in(cells) > 0 and not is_a_heading


def _time_heading_in(cells: list[str]) -> int | None:
    if sum(map(bool, cells)) < 2 or any(map(begins_as_a_date, cells)) or cells[0].startswith("<"):
        return None
    headed = (
        place for place, cell in enumerate(cells) if OF_TIME.search(cell) and not _NO_TIME.fullmatch(cell)
    )
    return next(headed, None)


def _rows(
    records: Iterator[Record], above: list[list[str]], header: int, time: int, remarks: list[str], path: Path
) -> Iterator[Record]:
    """Downloads that were joined repeat their header. Under another one, columns may mean something else.

    So any line that could be a header refuses the file, unless the next row shows that it is none.
    """
    last: list[str] = []
    doubtful: list[Record] = []  # since the last row or header
    headings, titles = above[header], {_key_of(cells) for cells in above[:header]}
    zone = stated_in("", map(_text_of, above[:header])).zone
    needs_units = any(is_a_unit(one) and unit_spelt(one) != "C" for row in above[header + 1 :] for one in row)
    for record in _with_titles_alike(records, above, header, remarks, path):
        cells = record.cells
        if (doubtful or last == headings) and any(map(begins_as_a_date, cells)) and _numbers_in(cells):
            if last == headings and needs_units:
                raise _another_header(path, record.line - 1)
            for line, its in doubtful:
                if _may_head(its, cells, above, header):
                    raise _another_header(path, line)
            doubtful = []
        if cells[0][:1].isdecimal():
            yield record
        elif cells in above:
            doubtful = [] if cells == headings else doubtful
        elif _is_remark(cells) and not (
            headings[0][:1] == cells[0][:1]
            and (len(cells) >= len(headings) or cells[0] == headings[0])
            and _time_heading_in(cells) is not None
        ):
            if zone and stated_in("", [_text_of(cells)]).zone not in (None, zone):
                raise _another_header(path, record.line)
            remarks.append(_text_of(cells))
        else:
            has_units = any(cells[1:]) and (last == headings or any(map(is_a_unit, cells[1:])))
            has_units &= _is_of_units(cells, time) and (last == headings or not _numbers_in(cells))
            is_a_title = bool(cells[0]) and _key_of(cells) in titles
            has_a_zone = is_a_title and stated_in("", [_text_of(cells)]).zone
            if (has_units or has_a_zone) and not _is_cut_from_any(cells, above):
                raise _another_header(path, record.line)
            if is_a_title:
                remarks.append(_text_of(cells))
            if _time_heading_in(cells) is not None or (cells[0] == headings[0] and not time):
                doubtful.append(record)
            yield record
        last = cells


def _with_titles_alike(
    records: Iterator[Record], above: list[list[str]], header: int, remarks: list[str], path: Path
) -> Iterator[Record]:
    """A later part's titles are those that begin with a word for units, or stand above its header."""
    firsts, since, has_begun = above[:header], list[Record](), False
    columns = [
        (one, [cell for row in above[header + 1 :] for cell in row[at : at + 1]])
        for at, one in enumerate(above[header])
    ]
    states_units = any(TEMPERATURES & one.stated.keys() for one in said_of(columns))
    for record in records:
        cells, later = record.cells, []
        if cells[0][:1].isdecimal() or (any(map(begins_as_a_date, cells)) and _numbers_in(cells)):
            since, has_begun = [], True
        elif not has_begun:
            firsts.append(cells)
        elif cells == above[header]:
            later = since
        elif _OF_THE_VALUES_UNIT.fullmatch(_key_of(cells).strip("#<( ")):
            later = [record]
        else:
            since.append(record)
        for line, its in later:
            title, titles = _text_of(its), list(map(_text_of, firsts[:TITLE_ROWS_MAX]))
            if title in titles:
                continue
            if (not states_units and has_another_unit(title, titles)) or is_of_another_season(title, titles):
                raise _another_header(path, line)
            if any(
                stated_in("", [title])
            ):  # which leaves the zone of the first part open, if that names none
                remarks.append(title if any(stated_in("", titles)) else title + OF_A_LATER_PART)
        yield record


def _key_of(title: list[str]) -> str:
    return re.split("[:=]", title[0])[0]


def _is_cut_from_any(cells: list[str], above: list[list[str]]) -> bool:
    return any(_text_of(one).startswith(_text_of(cells)) for one in above)


def _may_head(line: list[str], row: list[str], above: list[list[str]], header: int) -> bool:
    """Not if the row has no time under its word for one. Nor if it is too narrow, and is cut or a message."""
    at = _time_heading_in(line) or 0
    when = "".join(row[at : at + 1])
    is_narrow = len(_trimmed(line)) < min(len(_trimmed(row)), len(_trimmed(above[header])))
    has_facts = any(depth_in(one) is not None or zone_named(one) for one in line)
    is_a_message = not (has_facts or set(filter(None, line)) & set(above[header]))
    is_none = is_narrow and (is_a_message or _is_cut_from_any(line, above))
    return bool(begins_as_a_date(when) or CLOCK.match(when)) and not is_none


def _another_header(path: Path, line: int) -> UserError:
    return UserError(f"{path}: line {line} is another header; give each part as a file")


def _is_remark(cells: list[str]) -> bool:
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
    """A unit may have digits, or be 1. `TS` is that of TOA5's times."""
    when = "".join(cells[time : time + 1])
    if re.match(r"\d|#.*[#!?A]$", when) or any(map(begins_as_a_date, cells)):
        return False
    return when == "TS" or _numbers_in(cells) <= sum(map(is_a_unit, cells))
