"""Choosing which columns of a logger's file are read, at which depth or as which field, and in which unit.

A *channel* is one such column. Each answer comes from the user's *description* of the logger (`told`), or
else from a heading in an exact form. Anything else becomes a *question* for the user.
"""

import re
from collections import Counter
from collections.abc import Collection, Sequence
from itertools import pairwise
from statistics import median
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.probe import MEASURED_C_MAX, name_depths
from frostline.inputs.loggers.columns import (
    depth_in,
    is_housekeeping,
    is_of_the_logger,
    may_be_a_height,
    steps_of_depths,
    value_in,
)
from frostline.inputs.loggers.description import Told, bare, named, quoted
from frostline.inputs.loggers.labels import Labels, has_words, is_a_label
from frostline.inputs.loggers.table import HEADER, OF_TIME, Table
from frostline.inputs.loggers.time_columns import timelike
from frostline.inputs.loggers.titles import ask_about_parts, fahrenheit_in, lengths_in
from frostline.inputs.loggers.units import (
    LENGTHS,
    TEMPERATURES,
    is_a_unit,
    is_no_temperature,
    letters_in,
    names_another_unit,
    stated_units,
    unit_spelt,
)

_OF_CHANNELS = re.compile(
    r"(ch|channel|kanal|sensor|thermistor|node|port|serial|offset|gain|correction)s?"
    r"[\W_]*(id|n[or]|number)?\W*"
)
_OF_DEPTHS = re.compile(r"\W*(depth|tiefe|profondeur)", re.IGNORECASE)
# The headings of the times in Frostline's, tsp's, PERMOS's and GTN-P's tables, which are defined as in °C.
_HEADS_A_LAYOUT = re.compile(r"time(stamp)?(?![a-z])|date/depth", re.IGNORECASE)
_LONG_LAYOUT = re.compile(r"(time|timestamp|date),depth,temperature(_in_ground)?")
_WARMEST_C = 20  # of the median of a borehole's values. Frozen ground is at about 30 °F
_DEEPEST_BARE_M = 30
_KELVIN = 200, 340  # of any ground


class Channel(NamedTuple):
    """A column that may be taken, or one depth of a table that has a row for each depth."""

    name: str
    place: int  # of its values in a row
    depth_m: float | None = None  # None while it is open
    field: str = ""  # of a sensor that is no borehole, in place of a depth
    has_words: bool = False  # whether it holds text, so that it need not be asked about
    is_bare: bool = False  # whether its depth is a number for which the file names no unit
    has_an_order: bool = True  # whether a list of depths can be matched to the channels in turn


def channel_headed(heading: str, place: int, steps: Collection[float | None]) -> Channel:
    """The channel for the column with this heading, with the depth that the heading states, if any.

    `steps` has the sizes in metres of the units that the file names for a bare number. With none, it is in
    metres.
    """
    if (depth_m := depth_in(heading, None)) is not None or len(steps) > 1:
        return Channel(heading, place, depth_m)
    return Channel(heading, place, depth_in(heading, next(iter(steps), 1)), is_bare=not steps)


def offered(table: Table, told: Told) -> list[Channel]:
    """The columns that could hold temperatures, each with the depth that its heading states, if any.

    These are the columns that `--depths` counts, so they depend on the file alone.
    """
    times = timelike(table)
    has_units = any(unit_spelt(cell) in TEMPERATURES for row in table.below[:1] for cell in row)
    are_depths = _numbers_are_depths(table)
    channels = []
    for at, heading in enumerate(table.headings):
        if at in times or not heading or is_housekeeping(heading) or is_a_label(table, at):
            continue
        lengths = [row[at] for row in table.below if unit_spelt(row[at]) in LENGTHS]
        steps = steps_of_depths(table.headings[table.date], lengths) if are_depths else {None}
        channel = channel_headed(heading, at, steps)._replace(name=table.names[at])
        if any(depth_in(row[at], None) not in (None, channel.depth_m) for row in table.below):
            channel = channel._replace(depth_m=None)  # the row of units has another depth for it
        if channel.depth_m is not None or TEMPERATURES & _stated(table, at).keys():
            channels.append(channel)
        elif told.field_units or not (has_units and table.below[0][at]):
            channels.append(channel._replace(has_words=has_words(table, at)))
    return channels


def _numbers_are_depths(table: Table) -> bool:
    """Whether headings that are plain numbers are depths.

    They may number the sensors instead. That is assumed if the table's corner says `Channel`, or if they run
    1, 2, 3 and another row gives depths. Below a line that heads the times, they may be offsets or the like.
    """
    corner = table.headings[table.date]
    if _OF_CHANNELS.fullmatch(corner.lower()):
        return False
    worded = (cells for cells in table.beside[:1] if not any(one[:1].isdecimal() for one in cells))
    if any(OF_TIME.search(cells[table.date]) for cells in worded) and not (
        OF_TIME.search(corner) or _OF_DEPTHS.match(corner)
    ):
        return False
    own = {at: number for at, one in enumerate(table.headings) if (number := value_in(one)) is not None}
    if len(own) < 2 or any(b != a + 1 for a, b in pairwise(own.values())):
        return True
    rows = (cells for cells in table.beside if _OF_DEPTHS.match(cells[0]))
    return not any(depth_in(cells[at]) not in (None, number) for cells in rows for at, number in own.items())


def chosen(table: Table, offers: list[Channel], told: Told, questions: list[str]) -> list[Channel]:
    """Choose the channels to read among `offers`, with their depths. Any doubt is added to `questions`."""
    has_an_order = all(one.has_an_order for one in offers)
    fits = has_an_order and len(told.depths or ()) == len(offers)
    if told.by_heading is not None:
        channels = _by_name(table, offers, told)
    elif told.depths is not None and fits:
        given = zip(offers, told.depths, strict=True)
        channels = [one._replace(depth_m=round(depth, 4)) for one, depth in given if depth is not None]
    else:
        channels = [one for one in offers if not (one.has_words or told.ignores(one.name))]
    if not channels:
        raise UserError(f"{table.path}: no column has temperatures; make its header {HEADER}")
    for one in channels:
        if told.ignores(one.name):
            questions.append(f"`{one.name:.60}` cannot be ignored while it is read")
    if told.by_heading is not None or (told.in_site_file and told.ignored is not None):
        _ask_about_other_columns(table, offers, channels, told, questions)
    if told.field_units:
        return channels
    counts, cause, depths_m = Counter(one.depth_m for one in channels), "", told.depths_m
    numbers = {value_in(one.name) for one in offers if one.is_bare and one.depth_m}
    doubts = [text for text in table.other_text() if numbers and lengths_in(text, numbers)]
    # No other unit could turn a file's numbers into just those that its own deployment lists in metres.
    is_described = told.depths is not None or (told.in_site_file and counts.keys() == set(depths_m))
    heights = [one for one in channels if one.depth_m is not None and may_be_a_height(one.name)]
    is_given = told.depths is not None or told.by_heading is not None
    if is_given or (is_described and len(heights) == len(channels)):
        heights = []
    channels = [one._replace(depth_m=None) if one in heights else one for one in channels]
    if numbers & {value_in(one.name) for one in channels}:
        ask_about_parts(table.titles, lambda title: lengths_in(title, numbers), "unit of depth", questions)
    if told.depths is not None and not has_an_order:
        cause = "its depths fall or are negative, so a list of them could be in either order"
    elif told.depths is not None and not fits:
        given_as = "`columns` in the site file" if told.in_site_file else "--depths"
        cause = f"{given_as} has {len(told.depths)} entries for its {len(offers)} columns"
    elif doubts and not is_described and any(one.is_bare and one.depth_m for one in channels):
        cause = f"its depths name no unit, and {doubts[0]!r:.80} may name one"
        channels = [one._replace(depth_m=None) if one.is_bare else one for one in channels]
    elif unknown := [one.name for one in channels if one.depth_m is None]:
        cause = f"`{unknown[0]:.60}` names no depth"
        cause += ", since its length may be a height in the air" * any(
            one.name == unknown[0] for one in heights
        )
    elif told.depths is None and _may_be_centimetres(channels, depths_m):
        cause = "its depths name no unit, and could be centimetres"
        channels = [one._replace(depth_m=None) for one in channels]
    elif others := [depth for depth in counts if depths_m and depth not in depths_m]:
        cause = f"it has a column for {others[0]:g} m"
    elif twice := [depth for depth, count in counts.items() if count > 1]:
        cause = f"it has two columns for {twice[0]:g} m"
    if cause:
        questions.append(f"{cause}{_how_to_give_depths(table, offers, told)}")
    return channels


def _may_be_centimetres(channels: list[Channel], depths_m: Sequence[float]) -> bool:
    """Whether depths with no unit may be centimetres: they fit the survey as such, or are too large for
    metres.
    """
    numbers = [one.depth_m or 0 for one in channels]
    if not (any(numbers) and all(one.is_bare for one in channels) and all(one % 1 == 0 for one in numbers)):
        return False
    return all(one / 100 in depths_m for one in numbers) if depths_m else max(numbers) > _DEEPEST_BARE_M


def _how_to_give_depths(table: Table, offers: list[Channel], told: Told) -> str:
    whose = "deployment" if told.in_site_file else "survey"
    known = f", and the {whose}'s depths are {name_depths(told.depths_m)}" if told.depths_m else ""
    names = [one.name for one in offers if not (one.has_words or told.ignores(one.name))]
    others = [name for name in other_values(table, offers) if not told.ignores(name)]
    if told.in_site_file:
        return (
            f"{known}, so check that it is this borehole's file, and have each of {named(names + others)} in"
            " the site file's `columns` or `ignore`"
        )
    by_name = quoted("column", [*(f"{name}=METRES" for name in names), *(f"{name}=-" for name in others)])
    in_turn = f", or give --depths with the metres of {named([one.name for one in offers])} in turn"
    has_an_order = all(one.has_an_order for one in offers)
    in_turn *= has_an_order
    return f"{known}, so give each column's depth, as in {by_name} with - to leave one out{in_turn}"


def _by_name(table: Table, offers: list[Channel], told: Told) -> list[Channel]:
    """The channels that the description names by their headings."""
    places, channels = {bare(one.name): one.place for one in offers}, []
    for name, its in (told.by_heading or {}).items():
        place = places[bare(name)] if bare(name) in places else table.place_of(name, _given_as(told))
        channels.append(
            Channel(name, place, None, its) if isinstance(its, str) else Channel(name, place, its)
        )
    return channels


def _given_as(told: Told) -> str:
    return "`columns` in the site file" if told.in_site_file else "--column"


def other_values(table: Table, offers: list[Channel]) -> list[str]:
    """The columns of numbers that are not among `offers`, but for times, labels and the logger's own."""
    passed = {*timelike(table), *(one.place for one in offers)}
    if any(one.name != table.names[one.place] for one in offers):
        return []  # it has a row for each depth, so no other column can be a sensor
    return [
        name
        for at, name in enumerate(table.names)
        if at not in passed
        and name
        and not (is_of_the_logger(name) or is_a_label(table, at))
        and table.has_numbers(at)
    ]


def _ask_about_other_columns(
    table: Table, offers: list[Channel], channels: list[Channel], told: Told, questions: list[str]
) -> None:
    """Add a question if the file has a column of values that its description neither takes nor ignores."""
    declared = set(map(bare, [*(one.name for one in channels), *told.of_others, *(told.ignored or ())]))
    unnamed = [one for one in offers if bare(one.name) not in declared and told.depths is None]
    names = [one.name for one in unnamed if not one.has_words and table.has_numbers(one.place)]
    if undeclared := names + [one for one in other_values(table, offers) if bare(one) not in declared]:
        questions.append(
            f"the description lacks {named(undeclared)}, so add each to {_given_as(told)}, or leave it out"
            f" with {told.option('ignore')}, as in {quoted('ignore', undeclared)}"
        )


def temperature_units(
    table: Table, channels: list[Channel], labels: Labels, told: Told, questions: list[str]
) -> list[str | None]:
    """The unit of each channel, as C, F or K, or None while that is an open question.

    With no word of a unit the values are in °C only in a layout that is defined so, and only if neither their
    size nor any other text leaves a doubt.
    """
    letters = letters_in([table.headings[one.place] for one in channels])
    stated = [
        {unit: words for unit, words in its.items() if not (unit in LENGTHS and _is_a_number(table, one))}
        for one in channels
        for its in [_stated(table, one.place, labels.units, letters)]
    ]
    clear = [min(one) if len(one) == 1 and one.keys() <= TEMPERATURES else None for one in stated]
    others = {unit: one.name for unit, one in zip(clear, channels, strict=True) if unit}
    if None in clear:
        ask_about_parts(table.titles, fahrenheit_in, "unit", questions)
    for one, its in zip(channels, stated, strict=True):
        if unfit := [words for words in its.values() if is_no_temperature(words)]:
            questions.append(
                f"`{one.name:.60}` is in {unfit[0]:.30}, and only temperatures in °C, °F or K can be read, so"
                " check that this is the right table, or leave that column out"
            )
            return [None] * len(channels)
        if (
            told.unit
            and len(its) > 1
            and (other := its.keys() & TEMPERATURES - {told.unit})
            and told.unit not in its
        ):
            questions.append(f"`{one.name:.60}` is in {min(other)}, so correct {told.option('unit')}")
        if len(both := sorted(its.keys() & TEMPERATURES)) > 1:
            questions.append(f"`{one.name:.60}` has the units {' and '.join(both)}, so correct the wrong one")
            return [None] * len(channels)
    if told.unit:
        is_for_the_rest = None in clear and told.unit in {"C", *others}
        for unit in [] if is_for_the_rest else sorted(others.keys() - {told.unit})[:1]:
            questions.append(f"`{others[unit]:.60}` is in {unit}, so leave out {told.option('unit')}")
        return [one or told.unit for one in clear]
    unstated = [one for one, unit in zip(channels, clear, strict=True) if not unit]
    doubts = [
        f"`{one.name:.60}` has the unit {' and '.join(map(repr, its.values())):.60}"
        for one, its, unit in zip(channels, stated, clear, strict=True)
        if its and not unit
    ]
    if unstated and others.keys() - {"C"}:
        doubts.append(
            f"`{unstated[0].name:.60}` has no unit, and others are in {' and '.join(sorted(others))}"
        )
    hints = [one.name for one in unstated if names_another_unit(table.headings[one.place], "C")]
    doubts += (
        f"`{name:.60}` may name a unit other than °C" for name in hints + labels.hints * bool(unstated)
    )
    in_fahrenheit = [name for at, name in enumerate(table.names) if "F" in _stated(table, at, (), letters)]
    doubts += (f"`{name:.60}` is in F, and others name no unit" for name in in_fahrenheit if unstated)
    texts = table.other_text() if unstated else []
    doubts += (
        f"its values name no unit, and {one!r:.80} may name one" for one in texts if fahrenheit_in(one)
    )
    # While depths are open, so is which of the columns will be taken.
    is_open = any(one.depth_m is None for one in channels)
    if any(_are_too_warm(table, some) for some in ([[one] for one in unstated] if is_open else [unstated])):
        doubts.append("it states no unit, and its values are too high for frozen ground in °C")
    if unstated and not _is_defined_in_celsius(table, channels):
        doubts.append(f"`{table.names[unstated[0].place]:.60}` states no unit")
    if doubts:
        questions.append(f"{doubts[0]}, so give {told.option('unit')} C, F or K")
    return [one or (None if doubts else "C") for one in clear]


def _is_defined_in_celsius(table: Table, channels: list[Channel]) -> bool:
    """Whether the table is laid out as RBR's, or as Frostline's, tsp's, PERMOS's or GTN-P's."""
    corner, headings = table.headings[table.date], {table.headings[one.place] for one in channels}
    if table.lines[0].startswith("RBR"):
        return all(one.startswith(("Temp", "Channel")) for one in headings)
    has_depths = "depth" in map(str.lower, table.headings)
    if has_depths and _LONG_LAYOUT.fullmatch(",".join([corner, "depth", *headings]).lower()):
        return True
    are_numbers = all(value_in(one) is not None for one in headings)
    return are_numbers and bool(_HEADS_A_LAYOUT.match(corner)) and not table.is_toa5


def _is_a_number(table: Table, channel: Channel) -> bool:
    """Whether the heading is a number, such as `25`, so that a `cm` in or below it is its depth's unit."""
    return bool(re.match(r"[-\d.,]+$|.*\d ?[(\[][a-z]+[)\]]", table.headings[channel.place]))


def _are_too_warm(table: Table, channels: list[Channel]) -> bool:
    places = {one.place for one in channels}
    cells = (
        cell
        for line, row in table.rows
        if line != table.unended
        for at in places
        for cell in row[at : at + 1]
    )
    values = [one for one in map(value_in, cells) if one is not None]
    values = [one for one in values if abs(one) <= MEASURED_C_MAX or _KELVIN[0] < one < _KELVIN[1]]
    return bool(values) and median(values) > _WARMEST_C


def check_fields(
    table: Table, channels: list[Channel], labels: Labels, told: Told, questions: list[str]
) -> None:
    """Add a question for each column whose unit may differ from its field's, since values are never
    converted.

    `trust_units` does not outweigh a file's statement of another known unit.
    """
    letters = letters_in([table.headings[one.place] for one in channels])
    for one in channels:
        unit = unit_spelt(declared := (told.field_units or {})[one.field])
        stated = _stated(table, one.place, labels.units + labels.lengths * (unit in LENGTHS), letters)
        others = [words for its, words in stated.items() if its != unit]
        if not stated:
            ask_about_parts(
                table.titles, lambda one: fahrenheit_in(one) | lengths_in(one, ()), "unit", questions
            )
        is_trusted = told.trust_units or told.unit == unit
        mend = (
            f"and the site file has `{one.field}` in {declared}, so give this column a field in its own unit"
        )
        trust = ", or if it is in that one, add `trust_units = true` to its deployment"
        if told.unit and unit in TEMPERATURES - {told.unit}:
            questions.append(f"`{one.field}` is in {declared} and is never converted, so leave out --unit")
        elif others and unit not in stated and is_a_unit(declared) and is_a_unit(others[0]):
            questions.append(f"`{one.name:.60}` is in {others[0]:.30}, {mend}")
        elif others and not is_trusted:
            questions.append(f"`{one.name:.60}` is in {others[0]:.30}, {mend}{trust}")
        elif not stated and not is_trusted and names_another_unit(table.headings[one.place], unit):
            questions.append(f"`{one.name:.60}` may name its unit, {mend}{trust}")


def _stated(
    table: Table, at: int, of_all: Sequence[str] = (), letters: Collection[str] = ()
) -> dict[str, str]:
    cells = [row[at] for row in table.below[: 1 if table.is_toa5 else None]]
    return stated_units(table.headings[at], [*cells, *of_all], set(letters))
