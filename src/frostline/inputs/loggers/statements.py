"""What a logger's file plainly states of its zone, its unit and its serial number, outside its rows.

A statement in a title never answers a question, but it must agree with how the file is read.
"""

import re
from collections.abc import Container, Iterable, Iterator, Sequence

from frostline.inputs.loggers.table import Table
from frostline.inputs.loggers.units import TEMPERATURES, degrees_in, unit_spelt

_ZONE = re.compile(
    r"(?<![a-z])(?:time[ _]?zone(?: \((?:utc|gmt)\))?+|tz|(?:utc|gmt)[ _]offset"
    r"|all times|time(?:stamp)?s? (?:are|is|in))"
    r"(?![a-z])[\s:=,;\"]*(?P<zone>(?:[^,;\"]|, ?(?=[-+]\d+(?![\d.])))+)",
    re.IGNORECASE,
)
_UNIT = re.compile(
    r"(?<![a-z])(?P<of>[a-z]+ )?(?:temp(?:erature)?s?|values|data|units?)(?![a-z])(?: units?| scale)?"
    r"(?: (?:are |is )?in |[\s:=,;\"(\[]+)(?P<unit>[^,;\"<>()\[\]]+)",
    re.IGNORECASE,
)
_OF_SOMETHING_ELSE = re.compile(r"(air|ambient|dew|point|water|panel|internal|room|display) ", re.IGNORECASE)
_SERIAL = re.compile(
    r"""TOA5"?(?P<mark>[,;\t])(?:"[^"]*"|[^",;\t]*)(?P=mark)[^,;\t]*(?P=mark)"?(?P<campbell>\w+)
    | \bLGR\ S/N:\ (?P<hobo>\w+)
    | (?i:logger):\ [\#$](?P<geoprecision>\w+)
    | \A\W{0,2}RBR\ \S+\ +[\d.]+\ +(?P<rbr>\d+)  # after the model and its firmware
    | (?i:(?:(?<![a-z])(?<![a-z][ _])|logger[ _]|instrument[ _]|device[ _])  # and not a sensor's
      (?:serial(?:[ _](?:number|no\.?))?|s/n))[\s:=#,;"]+(?P<title>[A-Za-z]*\d[\w-]*)
    """,
    re.VERBOSE,
)
_ENDS_A_HEADING = re.compile(r"[ )]#(\d{4,})$")  # as HOBOware writes `Temp (°C) #2222`
_HEADS_SERIALS = re.compile(r"(logger[ _]?)?(serial([ _]?(number|no\.?))?|s/?n)", re.IGNORECASE)
_TITLE_CHARACTERS_MAX = 1000


def zones_stated(texts: Iterable[str]) -> Iterator[tuple[str, str]]:
    """Each text such as `Time zone: UTC-9`, with its words for the zone."""
    for text in texts:
        for found in _ZONE.finditer(text[:_TITLE_CHARACTERS_MAX]):
            yield text, found["zone"].strip(" .")


def units_stated(texts: Iterable[str]) -> Iterator[tuple[str, str]]:
    """Each text such as `Temperatures in °F`, with its unit."""
    for text in texts:
        for found in _UNIT.finditer(text[:_TITLE_CHARACTERS_MAX]):
            units = degrees_in(found["unit"]) or {unit_spelt(found["unit"].strip(" ."))} & TEMPERATURES
            if len(units) == 1 and not _OF_SOMETHING_ELSE.match(found["of"] or ""):
                yield text, units.pop()


def serials_of(table: Table, places: Sequence[int], faulty: Container[int]) -> list[set[str]]:
    """The loggers' serial numbers that the headings at `places` state, and those that any other line does.

    The heading of a column that is not read may be another logger's, as in a table that HOBOware has merged.
    """
    headings = [table.headings[at] for at in places]
    headed = serials_in(headings) | {plain(one[1]) for one in map(_ENDS_A_HEADING.search, headings) if one}
    rows = {one.line for one in table.rows if one.line not in faulty}
    texts = [
        text for line, text in enumerate(table.lines, 1) if line not in rows and line not in table.titles
    ]
    others = serials_in(texts)
    for at, heading in enumerate(table.headings):
        if _HEADS_SERIALS.fullmatch(heading) and len(places) > 1:
            cells = [plain(cell) for line, row in table.rows if line in rows for cell in row[at : at + 1]]
            others |= set(cells if 2 * len(set(cells)) <= len(cells) else ())  # or it counts the rows
    return [headed - {""}, others - {""}]


def serials_in(texts: Iterable[str]) -> set[str]:
    found = (match for text in texts for match in _SERIAL.finditer(text))
    names = "campbell", "hobo", "geoprecision", "rbr", "title"
    return {plain(match[name] or "") for match in found for name in names} - {""}


def plain(serial: str) -> str:
    """A serial number as it is compared."""
    return serial.upper().lstrip("0")
