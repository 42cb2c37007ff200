"""Which columns make up a row's time. One that may hold the time of day is read, or the file is refused."""

import re
from collections.abc import Callable, Collection, Sequence
from itertools import islice

from frostline.inputs.loggers.times import begins_as_a_date

OF_TIME = re.compile("time|date|zeit|datum|heure|fecha|дата|время", re.IGNORECASE)
CLOCK = re.compile(r"\d\d?:\d\d")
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
_MIDNIGHT = re.compile(r"[Tt _](0?0:?00(:?00)?(?![:\d])|12:00(:00)?\s*[Aa])")


def time_columns(headings: Sequence[str], rows: Sequence[list[str]], first: int) -> tuple[int, ...]:
    """The date's, and any with the time of day and with AM or PM. `first` is the first to be headed so."""

    def having(is_one: Callable[[str], object]) -> list[int]:
        return sorted(
            {at for cells in rows for at, cell in enumerate(cells[: len(headings)]) if is_one(cell)}
        )

    def column(at: int) -> list[str]:
        return [cell for cells in rows for cell in cells[at : at + 1] if cell]

    dated = having(begins_as_a_date)
    date = next((at for at in dated if at == first or OF_TIME.search(headings[at])), first)
    clocks = [at for at in having(CLOCK.match) if at != date]
    clocks = [at for at in clocks if _IS_OF_THE_DAY.fullmatch(headings[at])] or [
        at for at in clocks if at == date + 1
    ]
    if date + 1 in clocks:
        clocks = [date + 1]
    if len(clocks) > 1 or date in having(_HAS_A_CLOCK.search):
        clocks = []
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
