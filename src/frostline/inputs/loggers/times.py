"""A column of times: the order of its day, month and year, and the hours that summer time changes."""

import re
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime, timedelta, tzinfo
from itertools import pairwise
from typing import NamedTuple

from frostline.formats.dates import parse_time
from frostline.inputs.loggers.zones import may_mean, zone_named

_ORDERS = "ymd", "dmy", "mdy"
_SLIPS_MAX = 2  # rows of a file that may be mistyped, and so rule no order out

_OFFSETS = timedelta(hours=-12), timedelta(hours=14)  # of any zone
_INTERVAL = re.compile(r"(?<![\d:.])(\d\d?):?(\d\d)(?::\d\d)? ?[-−–] ?(\d\d?):?(\d\d)(?::\d\d)?$")
_DAY = r"(\d{1,4}|[A-Za-z]{3,9})[-/. ]+(\d{1,2}|[A-Za-z]{3,9})[-/., ]+(\d{1,4})"
_BEGINS_AS_A_DATE = re.compile(
    rf"(?=\d|[A-Za-z]{{3,9}}[-/. ]+\d+[-/., ]+\d\d){_DAY}|\d{{8}}(T|$)|\d{{4}}-?W\d"
)
_WRITTEN = re.compile(
    rf"(?P<day>{_DAY})(?:[T ,_]+(?P<hour>\d\d?):(?P<minute>[0-5]\d)(?::(?P<second>[0-5]\d)(?:[.,]\d+)?)?"
    r"\s*(?:(?P<half>[AaPp])\.?[Mm]\.?(?![A-Za-z]))? ?(?P<zone>[-+−A-Za-z].*)?)?"
)


class Written(NamedTuple):
    """A time as its cell has it."""

    time: datetime  # with no zone, unless the cell has one that is understood
    zone_word: str = ""  # such as AKDT


class UnclearDates(Exception):
    """The error for dates that fit several orders of day, month and year, or not the order that was given."""


class ShownOrder:
    """The order of day, month and year that one logger's dates were last seen to have."""

    order: str | None = None


def begins_as_a_date(cell: str) -> bool:
    return bool(_BEGINS_AS_A_DATE.match(cell))


def is_never_a_time(cell: str) -> bool:
    """Whether the text after the cell's date cannot be a time of day, whatever the order of that date."""
    return bool((found := _WRITTEN.fullmatch(cell)) and not _time_on(datetime(2000, 1, 1), found))


def names_a_zone(cell: str) -> bool:
    return bool(re.search(r":\d\d.*([-+−]\d|UTC|GMT|Z)", cell))


def read_times(
    cells: Sequence[str], order: str | None, shown: ShownOrder | None = None
) -> list[Written | None]:
    """Parse each cell as a time, or give None. All of a file's dates have one order, which some may show."""
    times: list[Written | None] = []
    others: dict[int, re.Match[str]] = {}
    for row, cell in enumerate(cells):
        try:
            times.append(Written(parse_time(cell)))
        except ValueError:
            times.append(None)
            if found := _WRITTEN.fullmatch(cell):
                others[row] = found
    days = _days_of(Counter(found["day"] for found in others.values()), order, shown or ShownOrder())
    for row, found in others.items():
        if day := days.get(found["day"]):
            times[row] = _time_on(day, found)
    return [
        one if one and _OFFSETS[0] <= (one.time.utcoffset() or timedelta()) <= _OFFSETS[1] else None
        for one in times
    ]


def interval_among(cells: Sequence[str], zone: tzinfo | None) -> str:
    """Find out whether the cells are intervals such as 06:00-07:00, and not times with a zone's offset.

    Returns one such cell, or "". They are intervals if most of their ends change as no offset does, or
    contradict the `zone` that the user gave.
    """
    found = [one for one in map(_INTERVAL.search, cells) if one and _has_like_ends(one[0])]
    if 2 * len(found) <= len(cells):
        return ""
    spans = [[timedelta(hours=int(one[at]), minutes=int(one[at + 1])) for at in (1, 3)] for one in found]
    ends, first = {-end for _, end in spans}, found[0].string
    [(_, alike)] = Counter((end - start).seconds for start, end in spans).most_common(1)
    is_regular = len(ends) > 1 and 2 * alike > len(spans) and len({start for start, _ in spans}) > 1
    is_regular &= len(spans) == 2 or max(ends) - min(ends) != timedelta(hours=1)  # as summer time makes
    told = {datetime(2020, month, 1, tzinfo=zone).utcoffset() for month in (1, 7)}
    contradicts = zone and "T" not in first and not ends <= told
    is_irregular = len(ends) > 2 and sum(end <= start for start, end in spans) <= len(spans) // 4
    return first if is_regular or is_irregular or contradicts else ""


def _has_like_ends(interval: str) -> bool:
    start, end = re.split(" ?[-−–] ?", interval)
    return start.count(":") == end.count(":")


def _days_of(written: Counter[str], order: str | None, shown: ShownOrder) -> dict[str, datetime]:
    """The day that each written date means. Raises `UnclearDates` if the order of day, month and year is in
    doubt.

    An order is ruled out only if more than a few dates do not fit it, since some may be typing errors. A date
    such as 31 September always counts as such an error.
    """
    ways = {way: {text: day for text in written if (day := _day_in(text, way))} for way in _ORDERS}
    rows = {text: written[text] for days in ways.values() for text in days}

    unfits = {
        way: sum(count for text, count in rows.items() if text not in days and not _day_in(text, way, True))
        for way, days in ways.items()
    }

    def may_be(way: str) -> bool:
        is_outvoted = 2 * unfits[way] >= sum(rows.values()) and len(rows) in map(len, ways.values())
        return not unfits[way] or (unfits[way] <= _SLIPS_MAX and (way == shown.order or not is_outvoted))

    rivals = {way: days for way, days in ways.items() if may_be(way)}
    if order:
        if rivals and order not in rivals:
            unfit = next(text for text in rows if text not in ways[order])
            raise UnclearDates(f"{unfit} is no date in the order {order}, so mend --dates")
        return ways[order]
    if len(rivals) == 1 and all(unfits[way] > 1 for way in ways.keys() - rivals):
        [shown.order] = rivals
    if shown.order in rivals:
        return rivals[shown.order]
    rivals = rivals or {way: days for way, days in ways.items() if days}
    best = max(rivals.values(), key=len)
    for text in best:
        if len({days[text] for days in rivals.values() if text in days}) > 1:
            meanings = (f"{way} for {days[text]:%-d %B %Y}" for way, days in rivals.items() if text in days)
            raise UnclearDates(f"{text} has several meanings, so give --dates {' or '.join(meanings)}")
    if any(days != best for days in rivals.values()):
        raise UnclearDates(f"its dates may have several orders, so give --dates {' or '.join(rivals)}")
    return best


def _day_in(text: str, order: str, in_any_month: bool = False) -> datetime | None:
    parts = re.split("[-/., ]+", text)
    if len(parts[0]) == 4 and parts[0].isdecimal():
        order = "ymd"
    elif len(parts[2]) == 4 and any(part.isalpha() for part in parts):
        order = "mdy" if parts[0].isalpha() else "dmy"
    year, month, day = (parts[order.index(part)] for part in "ymd")
    day = "28" if in_any_month and day in ("29", "30", "31") else day
    form = f"{'%Y' if len(year) == 4 else '%y'} {'%m' if month.isdecimal() else '%b'} %d"
    with suppress(ValueError):
        return datetime.strptime(f"{year} {month[:3]} {day}", form)
    return None


def _time_on(day: datetime, found: re.Match[str]) -> Written | None:
    hour, minute, second = (int(found[part] or 0) for part in ("hour", "minute", "second"))
    if found["half"]:
        if not 1 <= hour <= 12:
            return None
        hour = hour % 12 + 12 * (found["half"] in "Pp")
    if (hour, minute, second) > (24, 0, 0) or day.year == datetime.max.year:
        return None
    time = day + timedelta(hours=hour, minutes=minute, seconds=second)
    if not found["zone"]:
        return Written(time)
    zone = zone_named(found["zone"])
    if zone and zone.utcoffset(None) is not None:
        return Written(time.replace(tzinfo=zone))
    return Written(time, found["zone"]) if found["zone"].isalpha() else None


def in_zone(times: Sequence[Written], zone: tzinfo) -> list[datetime | str]:
    """Each time with its zone, or else a message on why it has none.

    In an hour that repeats when the clocks go back, the order of the rows tells which passing is meant.
    """
    placed = [_in_zone(written, zone) for written in times]
    repeated: dict[object, list[int]] = {}
    for row, written in enumerate(times):
        if placed[row] is None:
            repeated.setdefault((written.time.year, written.time.month), []).append(row)
    if repeated:
        steps = {b > a for a, b in pairwise(one for one in placed if isinstance(one, datetime)) if a != b}
        for rows in repeated.values() if len(steps) <= 1 else ():
            rows = rows[::-1] if steps == {False} else rows
            back = [at for at in range(1, len(rows)) if times[rows[at]].time <= times[rows[at - 1]].time]
            for at, row in enumerate(rows if len(back) == 1 else ()):
                placed[row] = times[row].time.replace(tzinfo=zone, fold=at >= back[0])
    return [
        one or f"{written.time} came twice in {zone}, and the rows do not show which this is; add its offset"
        for one, written in zip(placed, times, strict=True)
    ]


def came_twice(written: Written, zone: tzinfo) -> bool:
    return _in_zone(written, zone) is None


def _in_zone(written: Written, zone: tzinfo) -> datetime | str | None:
    """The time with its zone, or a message on why it has none, or None in an hour that came twice."""
    time, word = written
    if time.tzinfo:
        return time
    first, second = time.replace(tzinfo=zone), time.replace(tzinfo=zone, fold=1)
    if word:
        return next(
            (one for one in (first, second) if may_mean(word, one)),
            f"the zone {word!r:.20} is not understood; give --zone with its place, such as America/Anchorage",
        )
    before, after = first.utcoffset() or timedelta(), second.utcoffset() or timedelta()
    if before < after:
        return (
            f"{zone} skipped {time} for summer time; if the logger keeps one offset all year,"
            " give that as --zone, such as UTC+1"
        )
    return first if before == after else None
