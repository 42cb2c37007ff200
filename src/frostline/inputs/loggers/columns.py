"""A column: whether its heading says that it holds temperatures, at which depth and in which unit."""

import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from math import isfinite
from typing import Any, NamedTuple

from frostline.inputs.loggers.units import is_of_a_depth, unit_spelt, without_units
from frostline.inputs.tables import number_in

CONVERTED_DECIMALS = 4
# Converted to °C, these would pass for measurements.
_CODES = {"F": {99.99, 99.999}, "K": {327.67, 327.68}}
_COLDEST_F = -88  # so HOBO's -88.88 is a code, as are -99 and -100
_METRES = {"m": 1, "cm": 0.01, "mm": 0.001, "ft": 0.3048, "feet": 0.3048, "in": 0.0254, "inch": 0.0254}
_LENGTH = r"(cm|mm|m|ft|feet|inch|in)(?:es)?(?![a-z])"
_DEPTH = re.compile(rf"(?P<number>(?:(?<![a-z_])-)?\d*[.,]?\d+(?:e[-+]\d+)?)[ _(\[]*(?:{_LENGTH})?")
_LENGTH_ALONE = re.compile(
    r"(?:(?<![^\W_])|(?<=depth)|(?<=tiefe))(?<!\d )"
    r"([cdm]?m|(?:[cz]enti|d[eé][cz]i|mill?[ií]|centí)m[eè]t[a-z]*|met(?:re|er)s?"
    r"|ft|feet|foot|inch(?:es)?|in(?=\.? ?(?:[)\],]|$)))(?![^\W_])"
)
_OF_DEPTHS = re.compile("depths?|tiefen?|profondeurs?")
_LISTED = re.compile(r"(depths|tiefen|profondeurs)\b.*\d ?([cm]m|ft|feet|inch)")
_FORM_OF_A_DATE = re.compile(
    r"(?<![a-z])[ymdhsjta]{1,4}(?:[-/:.][ymdhsjta]{1,4})+(?![a-z])|(?:yy|dd|hh)\W?mm|mm\W?(?:yy|dd|ss)"
)
# Any other word may make it another depth, as of snow or of the hole.
_STATING_WORDS = re.compile(
    r"all|the|are|is|in|en|of|given|sensors?|thermistors?|below|ground|surface|units?|uom"
    r"|temperatures?|and|[cfk]"
)
_DEPTH_WORDS = re.compile(r"(soil|ground|temp(eratures?)?|t[sg]?|[sg]t|depth|[sgdz]$|at|avg|mean|smp)*")
_MISSING = re.compile(
    r"|[-–—?*.]+|[-+]?(nan|inf(inity)?)|n\.?/?a\.?|null|none|nil|missing|no ?data|#[a-z/0]+[!?]?|\(?err.*",
    re.IGNORECASE,
)
_NO_MARK = re.compile(r"-?0\d\d+-?")
_LEADING_ZERO = re.compile(r" -?0\d")
_NO_TEMPERATURE = re.compile(
    r"^(#|no\.?|nr\.?|record|index|id|line|unnamed: 0|notes?|comments?|remarks?|site|station|borehole)"
    r"( \(.*)?$"
    r"|^#?hk-|^bat|volt|^ptemp|^panel|coupler|host conn|^st(opp|art)ed|end of file|^button|^(good|bad) batt"
    r"|\brh\b|%|^dew|lux\b|^intensity|^(pres|cond)\b"
    r"|(?<![a-z])(std?(ev|dev)|std|sd)(?![a-z])"
)
# Loggers and people end a row before these if they are empty.
_OPTIONAL = re.compile(
    r"^$|^#?hk|note|comment|remark|flag|event|coupler|host conn|^st(opp|art)ed|end of file|^button|batt\b"
)


class Column(NamedTuple):
    """One that may hold temperatures. Its depth and unit are None until they are known."""

    place: int
    heading: str
    depth_m: float | None
    unit: str | None
    field: str = ""  # of another kind of sensor, if it holds that instead


def column_headed(place: int, heading: str, below: Sequence[str], metres: float | None) -> Column | None:
    """None for a counter, a battery or the like. `below` is from any rows of units, and a bare number is so
    many `metres`."""
    if _NO_TEMPERATURE.search(heading.lower()):
        return None
    words = " ".join([without_units(heading), *filter(is_of_a_depth, below)])
    label = re.search(r"LBL: ([^,)]*(?:,\d+[^,)]*)?)", heading)  # HOBO's
    return Column(place, heading, depth_in(label[1] if label else words, metres), None)


def is_optional(heading: str) -> bool:
    return bool(_OPTIONAL.search(heading.lower()))


def depth_in(heading: str, metres: float | None = 1) -> float | None:
    """A number is a depth if it stands alone or has a unit. In T2 or #2 it may count the sensors."""
    text = heading.strip().lower().replace("\N{MINUS SIGN}", "-")
    if not (found := _DEPTH.search(text)) or (number := number_in(found["number"])) is None:
        return None
    rest = text[: found.start()] + text[found.end() :]
    if not found[2]:
        return None if metres is None or rest.strip(" ()[]") else number * metres
    return number * _METRES[found[2]] if _DEPTH_WORDS.fullmatch(re.sub(r"[\W_]", "", rest)) else None


def metres_of_a_bare_depth(heading: str, titles: Iterable[str]) -> tuple[float | None, str]:
    """Or None, and the words that leave it open.

    A heading such as `Date/Depth (cm)` states it, and so does a title that says nothing else. Any other title
    can only hint at it, which matters if nothing is stated.
    """
    stated: dict[float | None, str] = {}
    hint = ""
    for at, text in enumerate([heading, *titles]):
        words = _FORM_OF_A_DATE.sub(" ", text.lower())
        units = {_METRES.get(unit_spelt(one)) for one in _LENGTH_ALONE.findall(words)}
        rest, is_of_depths = _OF_DEPTHS.subn(" ", _LENGTH_ALONE.sub(" ", words))
        is_plain = all(map(_STATING_WORDS.fullmatch, re.findall(r"[^\W_]+", rest)))
        if not units and re.match(r"\W*depth[ _]?(units?|uom)\W+[^\W\d]", words):
            stated[None] = text
        elif is_of_depths and (is_plain or not at):
            stated |= dict.fromkeys(units, text)
        elif (units - {1} and (is_of_depths or is_plain)) or _LISTED.search(words):
            hint = hint or text
    if len(stated) > 1:
        return None, " and ".join(dict.fromkeys(stated.values()))
    return next(iter(stated.items()), (None if hint else 1, hint))


def value_in(cell: str) -> float | None:
    """HOBOware can put the minus last. It can also leave the decimal mark out, and 0032 is then not 32."""
    if _NO_MARK.fullmatch(cell):
        return None
    return number_in(f"-{cell[:-1]}" if cell.endswith("-") else cell)


def values_in(cells: list[str]) -> list[float | None]:
    """As `value_in` of each. Most rows have only plain numbers, which one look can tell."""
    text = " ".join(["", *cells]).replace(",", ".")
    with suppress(ValueError):
        values: list[Any] = list(map(float, text.split(" ")[1:]))
        if len(values) == len(cells) and "_" not in text and not _LEADING_ZERO.search(text):
            return values if isfinite(sum(values)) else [one if isfinite(one) else None for one in values]
    return list(map(value_in, cells))


def is_missing(cell: str) -> bool:
    return bool(_MISSING.fullmatch(cell))


def celsius(value: float, unit: str) -> float | None:
    if unit == "C":
        return value
    if value in _CODES[unit] or (unit == "F" and value <= _COLDEST_F):
        return None
    return (value - 32) / 1.8 if unit == "F" else value - 273.15
