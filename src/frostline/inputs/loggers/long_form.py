"""A table with a row for each time and depth, as GTN-P and `tsp` may write it, made into the usual one."""

import re
import shlex
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from math import isclose
from pathlib import Path

from frostline.errors import UserError
from frostline.inputs.loggers.columns import depth_in, is_missing, is_optional, value_in
from frostline.inputs.loggers.cuts import RARE_ROWS
from frostline.inputs.loggers.last_numbers import Habits, LastNumbers
from frostline.inputs.loggers.table import Table, is_cut_from
from frostline.inputs.loggers.times import begins_as_a_date
from frostline.inputs.loggers.units import LENGTHS, said_of, temperature_units, unit_spelt, without_units
from frostline.inputs.tables import Record, number_in

_DEPTHS_MAX = 200
_DEPTH = re.compile(r"(depth|tiefe)[ _(\[]*(m|cm|mm|ft|in|inches)?[)\]]?", re.IGNORECASE)
OF_QUALITY = re.compile(r"qual|q[ac]|status|^(uu)?id$", re.IGNORECASE)
_OF_A_NAME = re.compile(
    r"(?!code$|number$)(well|bh|bohrloch|bohrung|forage|plot|profile|string|logger)?"
    r"[ _]?(id|name|code|n[or]\.?|number)?",
    re.IGNORECASE,
)
_TEMPERATURE = re.compile(r"((ground|soil)[ _])?temp|value$", re.IGNORECASE)


def is_of_a_long_table(heading: str) -> bool:
    return bool(_DEPTH.fullmatch(heading) or _TEMPERATURE.match(heading))


def widened(
    table: Table,
    path: Path,
    told_depths: Sequence[float | None] | None,
    notes: list[str],
    codes: Collection[float],
    habits: Habits,
    told_unit: str | None,
    is_ignored: Callable[[str], bool],
) -> Table:
    """Any other is given back as it is, though it may log the depth of snow."""
    depth, value = (
        [place for place, heading in enumerate(table.headings) if is_one(heading)]
        for is_one in (_DEPTH.fullmatch, _TEMPERATURE.match)
    )
    has_own = any(depth_in(without_units(heading)) is not None for heading in table.headings)
    if not depth or table.is_toa5 or has_own or (told_depths is not None and len(value) != 1):
        return table
    if len(depth) != 1 or len(value) != 1:
        raise UserError(
            f"{path}: beside its column of depths it needs just one `temperature`; mend the header"
        )
    times = table.time_columns
    read = *times, *depth, *value, *table.of_the_whole
    if others := {at: heading for at, heading in enumerate(table.headings) if heading and at not in read}:
        notes.append(
            f"these columns are left out: {', '.join(f'`{one:.60}`' for one in others.values()):.600}"
        )
    others = {at: heading for at, heading in others.items() if not is_ignored(heading)}
    every = list(_of_one_series(table, depth[0], others, path))
    for at, heading in others.items():
        if _OF_A_NAME.fullmatch(heading) and _parts_the_rows(table, every, depth[0], at):
            raise UserError(
                f"{path}: `{heading}` may tell several boreholes apart; give each a file of its own, or if"
                f" all are one's, add --ignore {shlex.quote(heading)}"
            )
    table = table._replace(rows=iter(every))
    [said] = said_of([(table.headings[value[0]], table.units[value[0]])])
    [unit], _ = temperature_units([table.headings[value[0]]], [said], told_unit)
    table = _uncut(table, depth[0], value[0], LastNumbers(True, codes), habits, unit)
    rows, unended, may_be_mixed = _by_time(table, depth[0], value[0])
    depths = sorted({one for _, _, by_depth in rows for one in by_depth})
    if len(depths) > _DEPTHS_MAX:
        raise UserError(f"{path}: over {_DEPTHS_MAX} depths, which is the limit; give one borehole's")
    if told_depths and len(told_depths) == len(depths):
        fullest = max(rows, key=lambda one: len(one[2]))[2]
        depths = _in_turn(list(fullest), depths, told_depths, path)
    units = [row[depth[0]] for row in table.below[:1] if re.search(r"[^\W\d_]", row[depth[0]])]
    units = [one for one in units if not is_missing(one)]
    units += (one for one in table.units[depth[0]] if unit_spelt(one) in LENGTHS)
    table.titles[:0] = table.headings[depth[0]], *(f"depth unit: {one}" for one in units)
    table.titles.extend(f"{heading}, perhaps in {unit}" for unit, heading in said.hints_against("C").items())
    return Table(
        table.titles,
        [
            *(" ".join(row[place] for row in (table.headings, *table.below)) for place in times),
            *map(str, depths),
        ],
        [],
        tuple(range(len(times))),
        # The last cell says that no number is left to judge.
        (
            Record(line, [*time, *(by_depth.get(one, "") for one in depths), ""])
            for line, time, by_depth in rows
        ),
        unended,
        [],
        [[]] * len(times) + [list(said.stated.values())] * len(depths),
        table.broken,
        ends_in_times=len(table.headings) - 1 in times,
        may_be_mixed=may_be_mixed,
    )


def _in_turn(
    written: list[float], rising: list[float], told: Sequence[float | None], path: Path
) -> list[float]:
    """The depths in the order of those `told`. If they fall, or are negative, only their ratios show it."""
    is_falling = len(written) > 1 and written == sorted(written, reverse=True)
    if written == rising or not (is_falling or (len(rising) > 1 and -rising[0] > rising[-1])):
        return rising

    def fits(depths: list[float]) -> bool:
        pairs = [(abs(one), abs(its)) for one, its in zip(depths, told, strict=True) if its is not None]
        most, its_most = max(pairs, default=(0, 0))
        return bool(most) == bool(its_most) and all(
            isclose(one * its_most, its * most, rel_tol=0.1) for one, its in pairs
        )

    if len(fitting := list(filter(fits, (rising, rising[::-1])))) != 1:
        raise UserError(
            f"{path}: its depths fall from {rising[-1]:g} to {rising[0]:g}, so those that you give could"
            " be in either order; write each in its column as metres below the surface"
        )
    return fitting[0]


def _of_one_series(table: Table, depth: int, others: dict[int, str], path: Path) -> Iterator[Record]:
    """Words that change at one depth, and are no flag or note, may tell boreholes or quantities apart."""
    firsts: dict[tuple[int, str], str] = {}
    telling = [
        at for at, heading in others.items() if not (is_optional(heading) or OF_QUALITY.search(heading))
    ]
    for line, cells in table.rows:
        for at in telling if len(cells) >= len(table.headings) else ():
            if is_missing(cell := cells[at]) or number_in(cell) is not None or begins_as_a_date(cell):
                continue
            first = firsts.setdefault((at, cells[depth]), cell)
            if cell != first and not (
                any(cells[len(table.headings) :]) or is_cut_from(first, cell, at == len(cells) - 1)
            ):
                raise UserError(
                    f"{path}: line {line} has another `{others[at]:.50}`, {cell!r:.30}; give each a file of"
                    " its own,"
                    " or if all are one borehole's temperatures, take that column out"
                )
        yield Record(line, cells)


def _parts_the_rows(table: Table, rows: list[Record], depth: int, at: int) -> bool:
    """A row's or a profile's id has one time. Sensors' ids have a depth each, and times in common."""
    times: dict[str, set[tuple[str, ...]]] = {}
    depths: dict[str, set[str]] = {}
    for _, cells in rows:
        if len(cells) >= len(table.headings) and not is_missing(name := cells[at]):
            times.setdefault(name, set()).add(tuple(cells[place] for place in table.time_columns))
            depths.setdefault(name, set()).add(cells[depth])
    names = [name for name, its in times.items() if len(its) > 1]
    every, most = [one for name in names for one in depths[name]], max(times.values(), key=len, default=set())
    return len(set(every)) < len(every) or any(times[name].isdisjoint(most) for name in names)


def _uncut(table: Table, depth: int, value: int, numbers: LastNumbers, habits: Habits, unit: str) -> Table:
    """Every depth's numbers may end lines. They are judged as one column, a depth after another."""
    rows = list(table.rows)
    ending = (
        one for one in rows if _ends_at(one.cells, value) and value > depth and one.line != table.unended
    )
    for line, cells in sorted(ending, key=lambda one: one.cells[depth]):
        numbers.note(
            line * (len(cells) == value + 1), cells[value:], [value_in(cells[value])], 0, cells[depth]
        )
    cut = numbers.faults(habits, table.headings[value], unit, str(rows[:1])) | _cut_depths(
        rows, depth, table.time_columns
    )
    table.broken.update(cut)
    is_whole = any(
        len(cells) == value + 1 > depth and numbers.is_whole(cells[value]) for _, cells in rows[-1:]
    )
    uncut = (one for one in rows if one.line not in cut)
    return table._replace(rows=uncut, unended=0 if is_whole else table.unended)


def _ends_at(cells: list[str], place: int) -> bool:
    """But for separators. Rows that have those are whole, and show how the others should be."""
    return len(cells) > place and not any(cells[place + 1 :])


def _cut_depths(rows: list[Record], depth: int, times: tuple[int, ...]) -> dict[int, str]:
    """By line. Such a one ends its line, and is the start of a common one that its time lacks.

    It is out of place too: rare, or the only one that its time has twice.
    """
    ends = {
        line: (cells[depth], tuple(cells[at] for at in times))
        for line, cells in rows
        if _ends_at(cells, depth) and depth > max(times)
    }
    counts, present = Counter(cell for cell, _ in ends.values()), Counter(ends.values())
    repeats = Counter(time for (_, time), count in present.items() if count > 1)
    may_be_cut = {line for line, cells in rows if len(cells) == depth + 1}
    common = counts.most_common(_DEPTHS_MAX)
    return {
        line: f"the depth {cell!r:.20} is only the start of another, so it may be cut; mend it"
        for line, (cell, time) in ends.items()
        if line in may_be_cut
        and ((is_twice := present[cell, time] > 1 == repeats[time]) or counts[cell] <= RARE_ROWS)
        and any(
            one.startswith(cell)
            and (one, time) not in present
            and (is_twice or count > RARE_ROWS * counts[cell])
            for one, count in common
        )
    }


_Profile = tuple[int, tuple[str, ...], dict[float, str]]  # its first line, its time, and a cell by depth


def _by_time(table: Table, depth: int, value: int) -> tuple[list[_Profile], int, frozenset[int]]:
    """A cell that may be wrong gets a row of its own, with its own line. So does a depth's second value.

    A time's rows may be mixed if its depths differ in number of values, or one row is gathered from afar.
    All may, if the rows do not keep each depth's order.
    """
    rows: list[_Profile] = []
    profiles: dict[tuple[str, ...], list[int]] = {}  # their places among the rows
    reached: dict[float, int] = {}  # the last such place of each depth
    is_in_order = True
    seen: Counter[tuple[tuple[str, ...], float]] = Counter()
    lines: dict[tuple[str, ...], dict[int, float]] = {}  # each with its depth
    named, unended = table.of_the_whole, 0
    for line, cells in table.rows:
        if line == table.unended and len(cells) <= max(depth, value, *table.time_columns, *named) + 1:
            rows.append((unended := line, (), {}))
            continue
        width = len(table.headings)
        if len(cells) < width or any(cells[width:]) or (depth_m := number_in(cells[depth])) is None:
            table.broken[line] = "give a value for each column, and a number for the depth"
            continue
        time = tuple(cells[place] for place in table.time_columns)
        if value_in(cells[value]) is None and not is_missing(cells[value]):
            rows.append((line, time, {depth_m: cells[value]}))
            continue
        if (turn := seen[time, depth_m]) == len(profiles.setdefault(time, [])):
            profiles[time].append(len(rows))
            rows.append((line, time, {}))
        rows[at := profiles[time][turn]][2][depth_m] = cells[value]
        is_in_order &= at >= reached.get(depth_m, 0)
        reached[depth_m] = at
        seen[time, depth_m] += 1
        lines.setdefault(time, {})[line] = depth_m
    mixed = (
        its
        for its in lines.values()
        if not is_in_order
        or len(counts := set(Counter(its.values()).values())) > 1
        or (counts == {1} and max(its) - min(its) >= len(its))
    )
    return rows, unended, frozenset(line for its in mixed for line in its)
