"""What a heading says of its column, in the exact forms that docs/loggers.md lists, and what a cell holds."""

import re
from collections.abc import Sequence
from contextlib import suppress
from math import isfinite
from typing import Any

from frostline.inputs.loggers.units import unit_spelt, without_degrees
from frostline.inputs.tables import number_in

METRES = {"m": 1, "cm": 0.01, "mm": 0.001, "ft": 0.3048, "in": 0.0254}

_WORDS = r"(?:soil|ground|temp(?:erature)?|t[sg]?|[sg]t|depth|at|avg|mean|smp)"
# A fraction or a sign must follow a separator: R writes `T1 5m` as `T1.5m`, and `T-5m` may be either side.
_DEPTH = re.compile(
    rf"(?!at[_\d])(?:{_WORDS}[ _]*)*[(\[]?"  # `AT_2m` is the air's temperature
    r"(?P<number>(?<![a-z])\d+[.,]\d+|^-\d+(?:[.,]\d+)?|0|[1-9]\d*|\d+(?=[ _]?[cm]m))"
    rf"[ _]?[(\[]?(?P<unit>[cm]?m|ft|in)[)\]]?(?:[ _]+{_WORDS})*"
)
_BARE_DEPTH = re.compile(r"-?(\d*[.,])?\d+(e[-+]\d+)?")
_DEPTH_CHARACTERS_MAX = 80  # of a heading that states one. Longer text would make `_DEPTH` slow
_OF_THE_GROUND = re.compile(r"soil|ground|depth|(?<![a-z])(t[sg]|[sg]t)(?![a-z])")
_OF_THE_AIR = re.compile(
    r"(?<![a-z])(air|ambient|luft|snow|water)"
)  # as a HOBO's heading may say beside its label
_OF_ANY_TEMPERATURE = re.compile(r"temp|(?<![a-z])a?t")
_LABEL = re.compile(r"LBL: ([^,)]*(?:,\d+[^,)]*)?)")  # HOBO's
_OF_DEPTHS = re.compile(r"(?:depth|tiefe|profondeur)[sn]?(.*)", re.IGNORECASE)
_MISSING = re.compile(
    r"|[-–—?*.]+|[-+]?(nan|inf(inity)?)|n\.?/?a\.?|null|none|nil|missing|no ?data|#[a-z/0]+[!?]?|\(?err.*",
    re.IGNORECASE,
)
_NO_MARK = re.compile(r"-?0\d\d+-?")
_LEADING_ZERO = re.compile(r" -?0\d")
# `--depths` counts the columns that this leaves, so a change here would shift the depths of users' commands.
_HOUSEKEEPING = re.compile(
    r"^(#|no\.?|nr\.?|record|recnbr|index|id|line|unnamed: 0|notes?|comments?|remarks?|site|station|borehole)"
    r"( \(.*)?$"
    r"|^#?hk-|^bat|volt|^ptemp|^panel|coupler|host conn|^st(opp|art)ed|end of file|^button|^(good|bad) batt"
    r"|\brh\b|%|^dew|lux\b|^intensity|^(pres|cond)\b"
    r"|(?<![a-z])(std?(ev|dev)|std|sd)(?![a-z])"
)
_OF_THE_LOGGER = re.compile(
    r"(#|no\.?|nr\.?|record|recnbr|index|id|line|unnamed: 0)( \(.*)?$"
    r"|#?hk-|(ptemp|panel|bat|batt|battery|batterie|battv|battvolt)(?![a-z])"
)
_OF_NOTES = re.compile(
    r"$|(notes?|comments?|remarks?|events?)$|coupler|host conn|st(opp|art)ed|end of file|button"
    r"|(good|bad) batt"
)
_OF_FLAGS = re.compile(r"(?<![a-z])(flags?|quality|q[ac]|qaqc|status)(?![a-z])|^number_of_obs")


def is_housekeeping(heading: str) -> bool:
    """Whether this is a logger maker's heading for a counter, a battery, an event or the like."""
    return bool(_HOUSEKEEPING.search(heading.lower()))


def is_of_the_logger(heading: str) -> bool:
    """Whether this heads a record counter, a battery or the logger's own temperature."""
    return bool(_OF_THE_LOGGER.match(heading.lower()))


def is_of_notes(heading: str) -> bool:
    """Whether this heading is empty, or is of notes or of one of HOBO's events."""
    return bool(_OF_NOTES.match(heading.lower()))


def is_of_flags(heading: str) -> bool:
    return bool(_OF_FLAGS.search(heading.lower()))


def depth_in(heading: str, bare_m: float | None = 1) -> float | None:
    """The depth in metres that a heading states, or None.

    A bare number is in units of `bare_m` metres, if given.
    """
    if len(text := _words_of_a_depth(heading)) > _DEPTH_CHARACTERS_MAX:
        return None
    text = re.sub(r"[(\[] *[)\]]| +(?=[)\]])", "", text).strip(" _,")
    if _BARE_DEPTH.fullmatch(text):
        number, step_m = text, bare_m
    elif (found := _DEPTH.fullmatch(text)) and not re.search(r" in [^(\[]", heading):  # as `Temp 2 in °C`
        number, step_m = found["number"], METRES[found["unit"]]
    else:
        return None
    may_have_thousands = step_m == METRES["mm"] and re.search(r"[.,]\d{3}$", number)
    if step_m is None or may_have_thousands or (value := number_in(number)) is None:
        return None
    return round(value * step_m, 4) + 0.0


def may_be_a_height(heading: str) -> bool:
    """Whether a heading's length stands beside a word for any temperature, as in `T2M`, and beside no word
    for the ground.
    """
    text = _words_of_a_depth(heading)
    is_unplaced = _OF_ANY_TEMPERATURE.search(text) or _OF_THE_AIR.search(heading.lower())
    return bool(is_unplaced) and not _OF_THE_GROUND.search(text)


def _words_of_a_depth(heading: str) -> str:
    label = _LABEL.search(heading)
    return without_degrees(label[1] if label else heading).lower().replace("\N{MINUS SIGN}", "-")


def steps_of_depths(heading: str, cells: Sequence[str] = ()) -> set[float | None]:
    """The units of bare depths, in metres, that a heading such as `Date/Depth (cm)` and any cells name.

    None stands for a unit that is not known.
    """
    found = _OF_DEPTHS.search(heading)
    words = [re.sub(r"^[\W_]*(in )?|[\W_]+$", "", found[1] if found else ""), *cells]
    words += re.findall(r"(?<![a-z])(?:cm|ft|feet|inch)", heading.lower())
    return {METRES.get(unit_spelt(one.rstrip("."))) for one in words if not is_missing(one)}


def value_in(cell: str) -> float | None:
    """The number in a cell, or None.

    HOBOware can put the minus last. It can also leave the decimal mark out, so 0032 is not read as 32.
    """
    if _NO_MARK.fullmatch(cell):
        return None
    return number_in(f"-{cell[:-1]}" if cell.endswith("-") else cell)


def values_in(cells: list[str]) -> list[float | None]:
    """The `value_in` of each cell, with a quick path for the usual row of plain numbers."""
    text = " ".join(["", *cells]).replace(",", ".")
    with suppress(ValueError):
        values: list[Any] = list(map(float, text.split(" ")[1:]))
        if len(values) == len(cells) and "_" not in text and not _LEADING_ZERO.search(text):
            return values if isfinite(sum(values)) else [one if isfinite(one) else None for one in values]
    return list(map(value_in, cells))


def is_missing(cell: str) -> bool:
    return bool(_MISSING.fullmatch(cell))
