"""Which columns make up a row's time: a date, and perhaps a time of day and an AM or PM of their own."""

import re
from collections.abc import Sequence

from frostline.inputs.loggers.columns import is_housekeeping, is_of_flags
from frostline.inputs.loggers.description import Told, bare, named, quoted
from frostline.inputs.loggers.table import OF_TIME, Table, is_a_date
from frostline.inputs.loggers.times import begins_as_a_date

CLOCK = re.compile(r"\d\d?:\d\d")
_HALF = re.compile(r"[ap]\.?m\.?$", re.IGNORECASE)
_HEADS_THE_CLOCK = re.compile(r"(local.)?(time|(uhr)?zeit|heure|hora|tid|hh\W?mm)(?![a-z]| of m)", re.I)
_HEADS_THE_HALF = re.compile(r"|a\.?m\W*_?p\.?m\.?", re.IGNORECASE)
_HAS_A_CLOCK = re.compile(r"\d:\d\d|\d[Tt]\d\d|^\d{4}-?\d\d-?\d\d[ _]\d\d")
_FROM_THE_CLOCK = re.compile(r"[Tt ,_]+\d\d?:\d\d.*")
_MIDNIGHT = re.compile(r"[Tt _](0?0:?00(:?00)?(?![:\d])|12:00(:00)?\s*[Aa])")
_MAY_BE_AN_HOUR = re.compile(
    r"([01]?\d|2[0-4])([0-5]\d|[.,][03]0?|[:h]\d.*|\.\d\d\.\d\d| ?[ap]\.?m\.?)?$", re.I
)


def timelike(table: Table) -> list[int]:
    """The columns that could be a part of the rows' times. They never count as columns of temperatures.

    The user's options do not affect this, so that no option changes which columns `--depths` refers to.
    """
    return [
        at
        for at, name in enumerate(table.names)
        if at == table.date
        or (OF_TIME.search(name) and not table.is_toa5)
        or table.mostly(at, is_a_date)
        or table.mostly(at, CLOCK.match)
        or (table.mostly(at, _HALF.match) and not is_housekeeping(name))
    ]


def time_columns(table: Table, told: Told, questions: list[str]) -> list[int]:
    """The columns that are read as a row's time, the date first. If others could be, the user is asked."""
    wanted = set(map(bare, told.by_heading or ()))
    rivals = [at for at in timelike(table) if not told.ignores(table.names[at])]
    rivals = [at for at in rivals if bare(table.names[at]) not in wanted] or [table.date]
    if told.time_columns:
        own = [table.place_of(one, told.option("time-column")) for one in told.time_columns]
    else:
        own = [table.date] if table.is_toa5 else [at for at in rivals if _is_dated(table, at)][:1]
    dated = [at for at in rivals if _is_dated(table, at)]
    partners = [at for at in dated if own and _goes_with(table, own[0], at)]
    dates = [at for at in own if _is_dated(table, at)] or partners or dated or [table.date]
    clocks = [at for at in own if at not in dates and not table.mostly(at, _HALF.match)]
    halves = [at for at in own if at not in dates + clocks]
    if not clocks and not table.mostly(dates[0], _HAS_A_CLOCK.search):
        clocks = [at for at in rivals if table.mostly(at, CLOCK.match) and _goes_with(table, at, dates[0])]
    halves = halves or [
        at for at in rivals if table.mostly(at, _HALF.match) and _HEADS_THE_HALF.fullmatch(table.headings[at])
    ]
    read = [*dates[:1], *clocks[:1], *halves[:1]]
    others = [at for at in rivals if at not in read]
    # Once the date's column is named, only a time of day or an AM or PM that it lacks can still matter.
    lacks_its_clock = not clocks and not table.mostly(dates[0], _HAS_A_CLOCK.search)
    lacking = [at for at in others if table.mostly(at, _HALF.match) or (lacks_its_clock and at not in dated)]
    is_open = dates[1:] or clocks[1:] or (lacking if told.time_columns else others and not table.is_toa5)
    if is_open and table.sample:
        names = [table.names[at] for at in sorted({*read, *others})]
        questions.append(
            f"each of {named(names)} may hold a part of the rows' times, so give {told.option('time-column')}"
            " once for each that does, which is the date and any time of day and AM or PM, and leave the"
            f" others out with {told.option('ignore')}. A time of day must be written as 14:00"
        )
    return read


def ask_about_hours(
    table: Table, times: list[str], unread: list[int], is_long: bool, questions: list[str]
) -> None:
    """If no row has a time of day, ask the user whether an unread column of small whole numbers holds the
    hour.

    Its heading may be in any language, so only its values count. A known counter or flag is suspected only if
    some rows share a date, since those must differ in something.
    """
    if table.is_toa5 or any(_HAS_A_CLOCK.search(one) and not _MIDNIGHT.search(one) for one in times):
        return
    if is_long or len(set(times)) == len(times):
        unread = [at for at in unread if not (is_housekeeping(one := table.headings[at]) or is_of_flags(one))]
    hours = [table.names[at] for at in unread if table.mostly(at, _MAY_BE_AN_HOUR.match)]
    if hours:
        questions.append(
            f"its rows have no time of day, and {named(hours)} may hold it; if so, write each time as"
            f" 2026-08-01T14:00, and if not, add {quoted('ignore', hours)}"
        )


def time_in(cells: Sequence[str], times: Sequence[int]) -> str:
    """A row's time as one text. A column with the time of day outranks any that the date's cell has."""
    date, *rest = (cells[at] for at in times)
    return " ".join([_FROM_THE_CLOCK.sub("", date) if rest and CLOCK.match(rest[0]) else date, *rest])


def _is_dated(table: Table, at: int) -> bool:
    return at == table.date or table.mostly(at, begins_as_a_date)


def _goes_with(table: Table, clock: int, date: int) -> bool:
    """Whether the column `clock` has the time of day for the column `date`, going by their headings.

    It does if it is headed `Time`, or like the date, as `Read time` is for `Read date`.
    """
    own, its = (table.headings[at].lower() for at in (clock, date))
    is_plain = _HEADS_THE_CLOCK.match(own) and (not its or its.startswith(("dat", "fecha")))
    return bool(is_plain) or own == its.replace("date", "time")
