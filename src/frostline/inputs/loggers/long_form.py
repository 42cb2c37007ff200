"""A table with a row for each time and depth, as GTN-P and `tsp` may write it, gathered into profiles."""

import re
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from frostline.errors import UserError
from frostline.inputs.loggers.channels import Channel, channel_headed
from frostline.inputs.loggers.columns import depth_in, steps_of_depths
from frostline.inputs.loggers.cuts import RARE_ROWS
from frostline.inputs.loggers.description import Told, bare
from frostline.inputs.loggers.table import Table
from frostline.inputs.loggers.time_columns import time_in
from frostline.inputs.tables import Record, number_in

_DEPTHS_MAX = 200
_DEPTH = re.compile(r"(depth|tiefe)[ _(\[]*(m|cm|mm|ft|in|inches)?[)\]]?", re.IGNORECASE)
_TEMPERATURE = re.compile(r"((ground|soil)[ _])?temp|value$", re.IGNORECASE)


class Line(NamedTuple):
    """A row whose values have been read, and whose time has not."""

    number: int
    time: str
    values: list[float | None]
    may_be_mixed: bool = False  # whether its values could be of two passings of an hour that came twice


class LongForm(NamedTuple):
    """The indexes of the depth and temperature columns, in a table with a row for each time and depth."""

    depth: int
    value: int


def long_form(table: Table, told: Told) -> LongForm | None:
    """Find the depth and temperature columns of a table that has a row for each time and depth.

    Returns None for the usual table, which has a column for each depth, even if it logs the depth of snow.
    """
    depths, values = (
        [at for at, heading in enumerate(table.headings) if is_one(heading) and not told.ignores(heading)]
        for is_one in (_DEPTH.fullmatch, _TEMPERATURE.match)
    )
    has_own = any(depth_in(heading) is not None for heading in table.headings)
    has_own |= not set(map(bare, told.by_heading or ())).isdisjoint(map(bare, table.names))
    if not depths or table.is_toa5 or has_own or told.field_units:
        return None
    if len(depths) == len(values) == 1:
        return LongForm(*depths, *values)
    if len(set(dates := table.column(table.date))) == len(dates) or told.depths is not None:
        return None
    raise UserError(
        f"{table.path}: it has a row for each time and depth, so it needs just one `depth` and one"
        f" `temperature`; head those so, and leave any others out with {told.option('ignore')}"
    )


def with_depths(table: Table, rows: list[Record], form: LongForm, times: Sequence[int]) -> list[Record]:
    """The rows whose depth is a number that is not cut. The others join the table's broken lines."""
    for line, cells in rows:
        if number_in(cells[form.depth]) is None:
            table.broken[line] = f"its depth is {cells[form.depth]!r:.20}; make it a number"
    if form.depth == len(table.headings) - 1:
        table.broken |= _cut_depths(rows, form.depth, times)
    return [one for one in rows if one.line not in table.broken]


def depths_offered(
    table: Table, rows: list[Record], form: LongForm, times: Sequence[int], lengths: Sequence[str], told: Told
) -> list[Channel]:
    """For a table with a row for each depth: one channel for each depth that occurs.

    `lengths` are the units of length that the table's columns of units name.
    """
    written = list(dict.fromkeys(_depth_of(cells, form) for _, cells in rows))
    if len(written) > _DEPTHS_MAX:
        raise UserError(f"{table.path}: over {_DEPTHS_MAX} depths, which is the limit; give one borehole's")
    profiles: dict[str, list[float]] = {}
    for _, cells in rows:
        profiles.setdefault(time_in(cells, times), []).append(_depth_of(cells, form))
    fullest = max(profiles.values(), key=len, default=[])
    are_falling = len(set(fullest)) > 1 and fullest == sorted(fullest, reverse=True)
    has_an_order = min(written, default=0) >= 0 and not are_falling
    steps = steps_of_depths(table.headings[form.depth], [*(row[form.depth] for row in table.below), *lengths])
    channels = [
        channel_headed(f"{one:.12g}", form.value, steps)._replace(has_an_order=has_an_order)
        for one in sorted(written)
    ]
    present = {one.name for one in channels}  # a depth that is declared may have no row in this file
    lacking = [name for name in told.by_heading or () if name not in present and number_in(name) is not None]
    return channels + [Channel(name, form.value) for name in lacking]


def gathered(lines: list[Line], rows: list[Record], form: LongForm, channels: list[Channel]) -> list[Line]:
    """Gather rows of single values into one line for each profile.

    If a time and depth come twice, the second begins another profile.
    """
    depths = {line: f"{_depth_of(cells, form):.12g}" for line, cells in rows}
    places = {one.name: at for at, one in enumerate(channels)}
    profiles: list[Line] = []
    of_time: dict[str, list[int]] = {}  # the places of each time's profiles
    numbers: dict[str, list[int]] = {}  # the lines of each time
    seen: dict[str, Counter[str]] = {}  # how often each time has had each depth
    reached: dict[str, int] = {}  # the last profile of each depth
    is_in_order = True
    for line in lines:
        depth, its = depths[line.number], of_time.setdefault(line.time, [])
        if (turn := seen.setdefault(line.time, Counter())[depth]) == len(its):
            its.append(len(profiles))
            profiles.append(line._replace(values=[None] * len(channels)))
        if depth in places:
            profiles[its[turn]].values[places[depth]] = line.values[0]
        is_in_order &= its[turn] >= reached.get(depth, 0)
        reached[depth] = its[turn]
        seen[line.time][depth] += 1
        numbers.setdefault(line.time, []).append(line.number)

    def may_be_mixed(time: str) -> bool:
        """Whether the values with this time may belong to two profiles, as when clocks go back and an hour
        repeats.

        They may if its depths differ in their number of values, or one profile is gathered from lines far
        apart.
        """
        counts, its = set(seen[time].values()), numbers[time]
        return not is_in_order or len(counts) > 1 or (counts == {1} and its[-1] - its[0] >= len(its))

    return [one._replace(may_be_mixed=may_be_mixed(one.time)) for one in profiles]


def _depth_of(cells: list[str], form: LongForm) -> float:
    return (number_in(cells[form.depth]) or 0) + 0.0


def _cut_depths(rows: list[Record], depth: int, times: Sequence[int]) -> dict[int, str]:
    """Find the depths that end their lines and seem cut, and return a message for each by its line.

    Such a depth is the start of a longer one that its time lacks, as 1 is of 1.5. It must also be rare in the
    file, or be the only depth that its time has twice.
    """
    ends = {line: (cells[depth], tuple(cells[at] for at in times)) for line, cells in rows}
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
