"""Which columns make up a row's time. If any other could give it another, the user is asked."""

import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from datetime import UTC
from itertools import islice

from frostline.formats.dates import parse_time
from frostline.inputs.loggers.times import begins_as_a_date

OF_TIME = re.compile("time|date|zeit|datum|heure|fecha|дата|время", re.IGNORECASE)
CLOCK = re.compile(r"\d\d?:\d\d")
OF_AN_EXTREME = re.compile(r"(?<![a-z])(max(imum)?|minimum|of.min|tm[xn])(?![a-z])", re.IGNORECASE)
_IN_FIGURES = re.compile(
    r"\d{9,}(\.\d*)?|[45]\d{4}\.\d{2,}"
)  # since 1970, without marks, or a spreadsheet's days
_A_VERSION = re.compile(r"\d\d?\.\d+\.\d|\d+(\.\d+){3}")  # or a network address
_WORDS = (
    r"time|(uhr)?zeit|uhr|stunde|heures?|h?ora|hours?|hrs?|hh\W?mm(\W?ss)?|hh|h(ou)?r\W?min|minutes?|clock|tod"
    r"|tid|kl(okken|ockan)?|(kellon)?aika|tijd|czas|godzina|utc|gmt|lst|время|час|时间"
)
_IS_OF_THE_DAY = re.compile(
    rf"(local.|logger.)?({_WORDS}|h)(.?of.?day)?(\W*[,(\[].*|.(utc|gmt|local).*)?", re.I
)
_MAY_BE_OF_THE_DAY = re.compile(rf"time|(?<![^\W\d_])({_WORDS})(?![^\W\d_])|^h$", re.IGNORECASE)
_MAY_BE_A_CLOCK = re.compile(r"\d\d?([:h]\d\d.*|\.\d\d\.\d\d|([.:]\d\d)? ?[ap]\.?m\.?)", re.IGNORECASE)
_HALF = re.compile(r"[ap]\.?m\.?", re.IGNORECASE)
_IS_OF_THE_HALF = re.compile(r"|a\.?m\W*_?p\.?m\.?|meridi\w+|half|period|tt", re.IGNORECASE)
_HAS_A_CLOCK = re.compile(r"\d:\d\d|\d[Tt]\d\d|^\d{4}-?\d\d-?\d\d[ _]\d\d")
_FROM_THE_CLOCK = re.compile(r"[Tt ,_]+\d\d?:\d\d.*")
_FIGURE = re.compile(r"\d\d?(?=(?:\d\d)*(?!\d))")
_ROWS_TO_SHOW = 200  # a column with no time in so many is no longer looked at
_MIDNIGHT = re.compile(r"[Tt _](0?0:?00(:?00)?(?![:\d])|12:00(:00)?\s*[Aa])")


def time_columns(
    headings: Sequence[str], rows: Sequence[list[str]], first: int, told: int | None = None
) -> tuple[int, ...]:
    """The date's, and any with the time of day and with AM or PM. `first` is the first to be headed so.

    The user may have `told` the date's, or that of the time of day. There are none if its partner is open.
    """

    def having(is_one: Callable[[str], object]) -> list[int]:
        return sorted(
            {at for cells in rows for at, cell in enumerate(cells[: len(headings)]) if is_one(cell)}
        )

    def column(at: int) -> list[str]:
        return [cell for cells in rows for cell in cells[at : at + 1] if cell]

    dated = having(begins_as_a_date)
    date = next((at for at in dated if at == first or OF_TIME.search(headings[at])), first)
    clocks = [at for at in having(CLOCK.match) if not OF_AN_EXTREME.search(headings[at])]
    if told is not None and told in clocks:
        dates, clocks = _partners(headings, told, dated), [told]
    elif told is not None:
        dates, clocks = (
            [told],
            [] if told in having(_HAS_A_CLOCK.search) else _partners(headings, told, clocks),
        )
    else:
        dates, clocks = [date], [at for at in clocks if at != date]
        clocks = [at for at in clocks if _IS_OF_THE_DAY.fullmatch(headings[at])] or [
            at for at in clocks if at == date + 1
        ]
        if date + 1 in clocks:
            clocks = [date + 1]
        if len(clocks) > 1 or date in having(_HAS_A_CLOCK.search):
            clocks = []
    if len(dates) != 1 or len(clocks) > 1:
        return ()
    [date] = dates
    if told == date and clocks and _words_in(headings[date]) != _words_in(headings[clocks[0]]):
        clocks = []  # and so it is asked about
    if told is not None and clocks and _partners(headings, clocks[0], dated) != dates:
        return ()
    hours = {
        int(hour) for cell in column((clocks or [date])[0]) for hour in re.findall(r"(\d\d?):", cell)[:1]
    }
    halves = (
        at
        for at in having(_HALF.fullmatch)
        if _IS_OF_THE_HALF.fullmatch(headings[at])
        or (
            hours <= set(range(1, 13))
            and {one.replace(".", "").lower() for one in column(at)} == {"am", "pm"}
        )
    )
    return date, *clocks, *islice(halves, 1)  # any other PM may be a station's name, or initials


def _words_in(heading: str) -> list[str]:
    return re.findall(r"[^\W_]+", OF_TIME.sub(" ", heading.lower()))


def _partners(headings: Sequence[str], told: int, places: list[int]) -> list[int]:
    """Those that are headed as it is, but for the word for date or time. If none is, all could be."""
    words = list(map(_words_in, headings))
    return [at for at in places if words[at] == words[told]] or places


def time_in(cells: Sequence[str], times: Sequence[int]) -> str:
    """A column with the time of day outranks any that the date's cell has."""
    date, *rest = (cells[at] for at in times)
    return " ".join([_FROM_THE_CLOCK.sub("", date) if rest and CLOCK.match(rest[0]) else date, *rest])


class Rivals:
    """The columns that are not read, though they could be the rows' times.

    Such a one has a date or a time of day in most rows, differs from the time that is read, and changes
    unless that does not. One row shows none of this in a longer file, since it may be cut.
    """

    def __init__(self, headings: Sequence[str], places: Iterable[int]) -> None:
        self._of_the_day = {at: bool(_IS_OF_THE_DAY.fullmatch(headings[at])) for at in places}
        self._of_time = {at for at in self._of_the_day if OF_TIME.search(headings[at])}
        self._differing: Counter[int] = Counter()  # rows
        self._others: Counter[int] = Counter()  # rows with no time there
        self._cells: dict[int, set[str]] = {at: set() for at in self._of_the_day}  # up to two
        self._times: set[str] = set()  # likewise
        self._clocks: set[str] = set()  # likewise
        self._rows = 0

    def note(self, cells: Sequence[str], time: str) -> None:
        if not self._cells:
            return
        self._rows += 1
        _add_one_of_two(self._times, time)
        _add_one_of_two(self._clocks, "".join(CLOCK.findall(time)))
        for at in list(self._cells):
            is_an_hour = self._of_the_day[at] and len(self._clocks) == 1 and any(self._clocks)
            cell = cells[at]
            is_an_id = cell.isdecimal() and at not in self._of_time  # GTN-P's have eight digits
            if not (
                (begins_as_a_date(cell) and not (is_an_id or _A_VERSION.fullmatch(cell)))
                or (at in self._of_time and _IN_FIGURES.fullmatch(cell))
                or _MAY_BE_A_CLOCK.fullmatch(cell)
                or (is_an_hour and cell.isdecimal())
            ):
                self._others[at] += 1
                if self._others[at] == self._rows == _ROWS_TO_SHOW:
                    del self._cells[at]
            elif not _is_part_of(cell, time):
                self._differing[at] += 1
                _add_one_of_two(self._cells[at], cell)

    def found(self) -> list[int]:
        return [
            at
            for at, cells in self._cells.items()
            if 2 * self._others[at] < self._rows
            and self._differing[at] >= min(self._rows, 2)
            and len(cells) >= len(self._clocks if self._of_the_day[at] else self._times)
        ]


def _add_one_of_two(seen: set[str], text: str) -> None:
    if len(seen) < 2:
        seen.add(text)


def _is_part_of(cell: str, time: str) -> bool:
    """Whether it only repeats the date, the time of day or both, in whatever order of day and month."""
    with suppress(ValueError):
        its = parse_time(time)
        since_1970_s = its.replace(tzinfo=its.tzinfo or UTC).timestamp()
        if cell in (
            f"{since_1970_s:.0f}",
            f"{1_000 * since_1970_s:.0f}",
            f"{its:%Y%m%d%H%M}",
        ) or its == parse_time(cell):
            return True
    (day, clock), (its_day, its_clock) = _figures_in(cell), _figures_in(time)
    return set(day) <= set(its_day) and clock == [*its_clock, 0, 0, 0][: len(clock)]


def _figures_in(time: str) -> list[list[int]]:
    """Of its date and of the rest. Each has up to two digits, so 1830 is as 18:30, and 2026 has 26."""
    day = _FROM_THE_CLOCK.sub("", time) if begins_as_a_date(time) else ""
    return [list(map(int, _FIGURE.findall(part))) for part in (day, time[len(day) :])]


def passed_over(headings: Sequence[str], cells: list[str], time: str, read: Collection[int]) -> int | None:
    """A column that may have the time of day which this row's `time` lacks. Spreadsheets add a 00:00."""
    has_a_clock = _HAS_A_CLOCK.search(time)
    if has_a_clock and not _MIDNIGHT.search(time):
        return None
    for place, (heading, cell) in enumerate(zip(headings, cells, strict=False)):
        if place in read or not re.search("[1-9]" if has_a_clock else r"\d", cell):
            continue
        if has_a_clock:
            is_headed_so = _IS_OF_THE_DAY.fullmatch(heading) and not begins_as_a_date(cell)
        else:
            is_headed_so = bool(_MAY_BE_OF_THE_DAY.search(heading))
        if is_headed_so or _MAY_BE_A_CLOCK.fullmatch(cell):
            return place
    return None


def is_past_midnight(time: str) -> bool:
    return bool(_HAS_A_CLOCK.search(time)) and not _MIDNIGHT.search(time)


def may_be_its_half(cell: str, time: str) -> bool:
    hour = re.search(r"(\d\d?):", time)
    return bool(_HALF.fullmatch(cell) and hour and 1 <= int(hour[1]) <= 12)
