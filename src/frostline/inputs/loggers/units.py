"""The unit of a column. A file states it only in the column's heading, or in a row or a column of units."""

import re
import unicodedata
from collections.abc import Sequence

# A line for each quantity. The first word of a unit is its name here.
_SPELLINGS = (
    "C celsius celcius centigrade oc с; F fahrenheit fahr of; K kelvin",
    "mm millimetre millimeter; cm centimetre centimeter; m metre meter; km; um μm micron; in inch inches;"
    " ft foot feet; dm decimetre decimeter",
    "Pa; hPa mbar mb millibar; kPa; MPa; bar; dbar; psi; mmHg; inHg; mH2O; cmH2O; mmH2O; ftH2O; inH2O",
    "m/s m/sec ms-1 mps meters/second metres/second; km/h kph kmh; mph; knot kt",
    "V volt; mV millivolt mvolt; uV μv microvolt",
    "mV/V; V/V",
    "ohm ω; kohm kω kiloohm kilohm; Mohm mω megohm",
    "mA milliamp; uA μa",
    "Hz hertz; kHz",
    "count digit adc",
    "% percent pct %rh; m3/m3 m3m-3 fraction",
)
_QUANTITIES = [[unit.split() for unit in line.split(";")] for line in _SPELLINGS]
_UNITS = {word.casefold(): words[0] for units in _QUANTITIES for words in units for word in words}
_OF_ITS_QUANTITY = {words[0]: {one[0] for one in units} for units in _QUANTITIES for words in units}
TEMPERATURES, LENGTHS = _OF_ITS_QUANTITY["C"], _OF_ITS_QUANTITY["m"]

CONVERTED_DECIMALS = 4
# Converted to °C, these would pass for measurements.
_CODES = {"F": {99.99, 99.999}, "K": {327.67, 327.68}}
_COLDEST_F = -88  # so HOBO's -88.88 is a code, as are -99 and -100
_DEGREES = re.compile(
    r"(?:[°º˚\ufffd] ?|\*|(?:(?<![a-z])|(?-i:(?=D)))deg(?:rees?)?[ _.]?|(?<![a-z])o(?-i:(?=[CF])))"
    r"[cfk](?![a-z])|(?:deg(?:rees?)?[ _]?)?(?:cel[sc]ius|fahrenheit|kelvin)|[℃℉]",
    re.IGNORECASE,
)
_LETTER = re.compile(r"[(\[][cfkCFK][)\]]|(?<=[_ ])[CFK](?=$|[_ ])")
_FACTOR = re.compile(r"[*/x×]? ?(0?[.,]0*1|(1/)?10+|10\^?-\d|1e-?\d|16) ?[*x×]?")  # by which a unit is scaled
_BRACKETS = re.compile(r"[(\[]([^()\[\]]*)[)\]]")
_NO_UNIT = re.compile(  # how a value was processed, a sensor's number, or its depth
    r"(?<!/)\b(avg|average|mean|smp|sample|min|max|tot|total|std|raw)\b\.?|#\d+"
    r"|(?<![\d.,])[-+]?[\d.,]+[ _]?([cm]?m|ft|in)(?![a-z])",
    re.IGNORECASE,
)


def unit_spelt(text: str) -> str:
    """The name of a unit, however it is spelt. A unit that is not known equals only itself."""
    word = unicodedata.normalize("NFKC", re.sub("[º˚]", "", text)).casefold()
    word = re.sub(r"deg(rees?)?\.?|grad(?=.*[cfk])|â?°|\ufffd(?= ?[cfk]?$)|[\s_^*()\[\]]", "", word) or "°"
    return _UNITS.get(word) or _UNITS.get(word.removesuffix("s") if len(word) > len("ms") else word, word)


def is_a_unit(text: str) -> bool:
    return unit_spelt(text) in _OF_ITS_QUANTITY


def is_no_temperature(text: str) -> bool:
    """Whether a stated unit is of another quantity, or counts steps of a degree, as `0.1 °C` does."""
    is_scaled = has_degrees(text) and _FACTOR.fullmatch(_DEGREES.sub("", text).strip(" ()[]"))
    return bool(is_scaled) or (is_a_unit(text) and unit_spelt(text) not in TEMPERATURES)


def has_degrees(text: str) -> bool:
    return bool(_DEGREES.search(text))


def degrees_in(text: str) -> set[str]:
    """The units of temperature that a text names, but for those that follow a number."""
    found = (one for one in _DEGREES.finditer(text) if not text[: one.start()].rstrip()[-1:].isdecimal())
    return {unit_spelt(one[0]) for one in found} & TEMPERATURES


def without_degrees(heading: str) -> str:
    return _LETTER.sub(" ", _DEGREES.sub(" ", heading))


def letters_in(headings: Sequence[str]) -> set[str]:
    """The single letters in brackets that number the sensors in these headings, as in `T (E)` and `T (F)`.

    Such an F is no unit. The set is empty unless the letters differ.
    """
    letters = {one for heading in headings for one in _set_apart(heading) if len(one) == 1 and one.isalpha()}
    return letters if len(set(map(str.upper, letters))) > 1 else set()


def stated_units(heading: str, cells: Sequence[str], letters: set[str]) -> dict[str, str]:
    """The units that a column's heading and its cells in rows of units state, each with its spelling in the
    file.

    Unknown words in a heading's brackets count as a unit only if no other is stated, since they may be a
    label.
    """
    pieces = [one for one in _set_apart(heading) if one not in letters and re.search(r"[^\W\d]|[%°]", one)]
    written = [one for cell in cells if (one := _unit_in(cell)).strip("-–()[]")]
    written += (one for one in pieces if is_a_unit(one) or (_DEGREES.search(one) and re.search(r"\d", one)))
    written += _DEGREES.findall(heading) or re.findall("°[A-Za-z]+", heading)
    return {unit_spelt(one): one for one in written or pieces}


def names_another_unit(heading: str, unit: str) -> bool:
    """Whether a word of a sensor's name is another unit of the same quantity, as in `T_F` or `P_psi`."""
    name = _NO_UNIT.sub(" ", heading)
    words = *re.findall(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])", name), *re.split(r"[\W_]+", name)
    words += tuple(re.findall(r"(?i)(?:temp|\bt)([fk])(?![a-z])", name))
    return any(unit_spelt(one) in _OF_ITS_QUANTITY.get(unit, set()) - {unit} for one in words if one != "of")


def celsius(value: float, unit: str) -> float | None:
    """Convert a temperature from `unit` to °C. An error code that would become a plausible temperature gives
    None.
    """
    if unit == "C":
        return value
    if value in _CODES[unit] or (unit == "F" and value <= _COLDEST_F):
        return None
    return (value - 32) / 1.8 if unit == "F" else value - 273.15


def _set_apart(heading: str) -> list[str]:
    """What a heading has in brackets, after a comma, or after the colon of GeoPrecision's `#1:oC`.

    Brackets with a colon hold a serial number or a label, as HOBO's do.
    """
    outside = _BRACKETS.sub("", heading.partition("(LGR")[0])
    inside = (one for one in _BRACKETS.findall(heading) if ":" not in one)
    pieces = [piece for one in inside for piece in re.split(r",(?!\d)", one)]
    pieces += re.findall(r"^#\d+:(.+)", heading) + re.split(r",(?!\d)", outside)[1:]
    return list(filter(None, map(_unit_in, pieces)))


def _unit_in(text: str) -> str:
    return text if text == "min" else _NO_UNIT.sub("", text).strip()  # `min` alone may be minutes
