"""Finding mentions of units in the titles and remarks of a logger's file.

A mention never decides a unit. But it stops a default, which is °C or metres, from being applied, so the user
is asked. It can also show that several downloads which were joined into one file differ in their unit or
zone.
"""

import re
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence

from frostline.inputs.loggers.units import unit_spelt
from frostline.inputs.tables import number_in

# Kelvin need no search, since no such value passes for °C.
_FAHRENHEIT = re.compile(r"fahrenh|℉|(?:[°º˚\ufffd*] ?|deg(?:rees?)?[ _.]*|temp)f(?![a-z])", re.IGNORECASE)
_LETTER_F = re.compile(r"(?<![^\W_])o?F(?![^\W_])")
_OF_VALUES = re.compile(r"temp|unit|einheit|valu|data|reading|\bt\b|^o?f(, o?f)*$", re.IGNORECASE)
_LENGTH = re.compile(
    r"(?P<number>\d+(?:\.\d+)?)?[ _,]*(?<![^\W\d_])(?<!\b[yhd]{2}[-/:.])(?<!yyyy[-/.])"  # not of yyyy-mm-dd
    r"(?P<unit>[cdm]m|см|ft|feet|foot|inch(?:es)?|(?:[cz]enti|de[cz]i|milli)m\w+"
    r"|(?<=[(\[])in(?=[)\]])|in(?=$|[.,;]))(?![^\W\d_]|[-/:.][yds]{2})",
    re.IGNORECASE,
)


def fahrenheit_in(title: str) -> set[str]:
    """`{"F"}` if a title mentions Fahrenheit.

    An F alone counts only beside words for values, so not in `Site F`.
    """
    is_named = _FAHRENHEIT.search(title) or (_LETTER_F.search(title) and _OF_VALUES.search(title))
    return {"F"} if is_named else set()


def lengths_in(title: str, depths: Collection[float | None]) -> set[str]:
    """The units of length other than metres that a title names, and that could be those of the bare `depths`.

    A unit that follows any other number is that number's, as in `casing 50 mm`.
    """
    found = _LENGTH.finditer(title)
    return {
        unit_spelt(one["unit"]) for one in found if not one["number"] or number_in(one["number"]) in depths
    }


def ask_about_parts(
    parts: Mapping[int, Sequence[str]],
    mentioned: Callable[[str], Iterable[str]],
    what: str,
    questions: list[str],
) -> None:
    """If joined downloads mention different units or zones, add a request that the user submit them one at a
    time.

    `parts` has the titles of each download, by the line of its header.
    """
    if len(parts) > 1:
        said = {line: {one for title in titles for one in mentioned(title)} for line, titles in parts.items()}
        if others := [line for line, own in said.items() if own != said[min(said)]]:
            questions.append(
                f"the titles above line {others[0]} may name another {what} than the first ones, so give each"
                " part as a file"
            )
