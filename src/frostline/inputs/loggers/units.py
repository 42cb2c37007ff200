"""The unit of a column that is wanted.

A file *states* a unit in a row or column of units, or in a heading: with a word for degrees, in brackets or
after a comma. A sensor's name, a title or another column can only *hint* at one. A value is converted by a
statement or by the user's word, and never by a hint. A hint matters only where nothing is stated, and then
the user is asked.
"""

import re
import unicodedata
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

# A line for each quantity. The first word of a unit is its name here.
_SPELLINGS = (
    "C celsius celcius centigrade oc с; F fahrenheit fahr of; K kelvin",
    "mm millimetre millimeter; cm centimetre centimeter; m metre meter; km; um μm micron; in inch inches;"
    " ft foot feet; dm decimetre decimeter",
    "Pa; hPa mbar mb millibar; kPa; MPa; bar; dbar; psi; mmHg; inHg; mH2O; cmH2O; mmH2O; ftH2O; inH2O",
    "m/s m/sec ms-1 mps meters/second metres/second; km/h kph kmh; mph; knot kt",
    "V volt; mV millivolt mvolt",
    "ohm ω; kohm kω",
    "% percent pct %rh; m3/m3 m3m-3 fraction",
)
_QUANTITIES = [[unit.split() for unit in line.split(";")] for line in _SPELLINGS]
_UNITS = {word.casefold(): words[0] for units in _QUANTITIES for words in units for word in words}
_OF_ITS_QUANTITY = {words[0]: {one[0] for one in units} for units in _QUANTITIES for words in units}
TEMPERATURES, LENGTHS = _OF_ITS_QUANTITY["C"], _OF_ITS_QUANTITY["m"]

_SPELLINGS_MAX = 20  # that are looked at, in one column
_DEGREES = re.compile(
    r"(?:[°º˚\ufffd] ?|\*|(?:(?<![a-z])|(?-i:(?=D)))deg(?:rees?)?[ _.]?|(?<![a-z])o(?-i:(?=[CF])))"
    r"[cfk](?![a-z])|(?:deg(?:rees?)?[ _]?)?(?:cel[sc]ius|fahrenheit|kelvin)|[℃℉]",
    re.IGNORECASE,
)
_LETTER = re.compile(r"[(\[][cfkCFK][)\]]|(?<=[_ ])[CFK](?=$|[_ ])")
_LETTER_IN_A_TITLE = re.compile(  # where a lone one may be a site's
    r"(?:units?|scale|(?<![a-z])(?:uom|einheit|unité|unidad|temp(?:erature)?s?|values|readings|data))"
    r"[\W_]+(?:(?:are|is|in)[\W_]+)*([cfk])\b"
    r"|\bin ([cfk])\W*$",
    re.IGNORECASE,
)
_LETTER_IN_A_NAME = re.compile(r"(?:temp(?:erature)?|tmp|deg|(?<![a-z])t)([cfk])(?![a-z])", re.IGNORECASE)
_WORD_OF_A_NAME = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])")
_BRACKETS = re.compile(r"[(\[]([^()\[\]]*)[)\]]")
_PROCESSING = re.compile(
    r"(?<!/)\b(avg|average|mean|smp|sample|min|max|tot|total|std|raw)\b\.?|#\d+", re.IGNORECASE
)
_MEASURE = re.compile(r"(?<![\d.,])[-+]?[\d.,]+[ _]?([cm]?m|ft|feet|in(ch(es)?)?)(?![a-z])", re.IGNORECASE)


class Said(NamedTuple):
    """What a file says of one column's unit. Each is by its name here, with the words that the file has."""

    stated: dict[str, str]
    hinted: dict[str, str]

    def hints_against(self, unit: str) -> dict[str, str]:
        others = _OF_ITS_QUANTITY.get(unit, set()) - {unit}
        return {one: words for one, words in self.hinted.items() if one in others}


class UnitCells:
    """Words in columns that are not read, under any heading. They may be of any column, so they only hint.

    They count if most rows have them, or a unit there, or if they are degrees. So a note or a flag does not.
    """

    def __init__(self, places: Sequence[int]) -> None:
        self._counts: dict[int, Counter[str]] = {at: Counter() for at in places}
        self._rows = 0

    def note(self, cells: Sequence[str]) -> None:
        self._rows += 1
        for at, counts in self._counts.items():
            if cells[at].strip("-.,0123456789"):
                counts[cells[at]] += 1

    def found(self) -> list[str]:
        return [
            one
            for counts in self._counts.values()
            for one in (
                *self._units_in(counts),
                *(one for one, rows in counts.items() if 2 * rows > self._rows or _DEGREES.fullmatch(one)),
            )
        ]

    def mixed(self) -> list[int]:
        """The columns of units that have several of temperature. No one option fits those."""
        return [
            at
            for at, counts in self._counts.items()
            if len(set(map(unit_spelt, self._units_in(counts))) & TEMPERATURES) > 1
        ]

    def _units_in(self, counts: Counter[str]) -> list[str]:
        units = [one for one, _ in counts.most_common(_SPELLINGS_MAX) if is_a_unit(one)]
        return units if 2 * sum(counts[one] for one in units) > self._rows else []


def unit_spelt(text: str) -> str:
    """One that is not known is its own name, so it equals only itself."""
    word = unicodedata.normalize("NFKC", re.sub("[º˚]", "", text)).casefold()
    word = re.sub(r"deg(rees?)?\.?|grad(?=.*[cfk])|â?°|\ufffd(?= ?[cfk]?$)|[\s_^*()\[\]]", "", word) or "°"
    return _UNITS.get(word) or _UNITS.get(word.removesuffix("s") if len(word) > len("ms") else word, word)


def is_a_unit(text: str) -> bool:
    return unit_spelt(text) in _OF_ITS_QUANTITY


def is_of_a_depth(text: str) -> bool:
    """Such as `cm`, `10 cm` or `Avg`, which may stand with a depth and say nothing of the values' unit."""
    return unit_spelt(text) in LENGTHS or not _MEASURE.sub("", _PROCESSING.sub("", text)).strip(" ()[]")


def without_units(text: str) -> str:
    return _LETTER.sub(" ", _DEGREES.sub(" ", text))


def said_of(columns: Sequence[tuple[str, Sequence[str]]], titles: Iterable[str] = ()) -> list[Said]:
    """Of each heading with its cells of units. Letters in brackets that differ may count the sensors."""
    letters = {
        one for heading, _ in columns for one in _set_apart(heading) if len(one) == 1 and one.isalpha()
    }
    are_lettered = not all(map(is_a_unit, letters)) or len(set(map(unit_spelt, letters)) & TEMPERATURES) > 1
    titled = {unit: title for title in titles for unit in _hints_in_a_title(title)}
    return [
        Said(
            _stated(heading, cells, letters if are_lettered else set()),
            titled | dict.fromkeys(_hints_in_a_name(heading), heading),
        )
        for heading, cells in columns
    ]


def has_another_unit(later: str, titles: Iterable[str]) -> bool:
    """Whether the title of a later part of a file hints at another than those of its first part do."""
    first = {unit for title in titles for unit in _hints_in_a_title(title)}
    first |= set() if first & TEMPERATURES else {"C"}
    return any(_OF_ITS_QUANTITY.get(unit, set()) & first for unit in _hints_in_a_title(later) - first)


def _set_apart(heading: str) -> list[str]:
    """Brackets with a colon hold a serial number or a label, as HOBO's do. GeoPrecision writes #1:oC."""
    inside = (one for found in _BRACKETS.findall(heading) if ":" not in found for one in _phrases(found))
    pieces = (
        *inside,
        *re.findall(r"^#\d+:(.+)", heading),
        *_phrases(_BRACKETS.sub("", heading.partition("(LGR")[0]))[1:],
    )
    return [one for piece in pieces if (one := _without_processing(piece))]


def _without_processing(text: str) -> str:
    return text if text == "min" else _PROCESSING.sub("", text).strip()  # which may be minutes


def _phrases(text: str) -> list[str]:
    return re.split(r",(?!\d)", text)


def _stated(heading: str, cells: Sequence[str], labels: set[str]) -> dict[str, str]:
    """Unknown words in a heading count only if nothing else is stated, since they may be a label."""
    pieces = [one for one in _set_apart(heading) if one not in labels and re.search(r"[^\W\d]|[%°]", one)]
    written = [one for cell in cells if (one := _without_processing(cell)).strip("-–()[]")]
    for piece in pieces:  # a factor, as in 0.1 °C, makes it another unit
        if is_a_unit(piece) or (
            _DEGREES.search(piece) and re.search(r"\b0[.,]0*1|(\b|x)10+\b", _MEASURE.sub("", piece))
        ):
            written.append(piece)
    written += _DEGREES.findall(heading) or re.findall("°[A-Za-z]+", heading)
    return {unit_spelt(one): one for one in written or pieces}


def _hints_in_a_name(heading: str) -> set[str]:
    name = _MEASURE.sub(" ", heading)
    words = *_WORD_OF_A_NAME.findall(name), *re.split(r"[\W_]+", name), *_LETTER_IN_A_NAME.findall(name)
    return {unit_spelt(word) for word in words if word.lower() != "of"}


def _hints_in_a_title(title: str) -> set[str]:
    words = re.findall(r"[\w/]{2,}|[(\[](?:m|in|V)[)\]]", _MEASURE.sub(" ", title))
    letters = map("".join, _LETTER_IN_A_TITLE.findall(title))
    cells = filter(is_a_unit, title.split(", "))
    found = *cells, *words, *_DEGREES.findall(title), *letters
    return {unit_spelt(one) for one in found if one == "oF" or one.lower() not in ("of", "in")}


def _is_of_its_depth(words: str, heading: str) -> bool:
    """A `cm` below `25` is. Below `Snow` it is the unit of the values."""
    is_of_values = unit_spelt(words) in LENGTHS and not re.search(
        r"^[-+\d.,]+$|\d ?[(\[][a-z]+[)\]]", heading
    )
    return is_of_a_depth(words) and not is_of_values


def temperature_units(
    headings: Sequence[str], said: Sequence[Said], told: str | None
) -> tuple[list[str], list[str]]:
    """C, F or K for each column, and what the user must settle first."""
    stated = [
        {unit: words for unit, words in one.stated.items() if not _is_of_its_depth(words, heading)}
        for one, heading in zip(said, headings, strict=True)
    ]
    clear = [min(one) if len(one) == 1 and one.keys() <= TEMPERATURES else None for one in stated]
    units = [one or told or "C" for one in clear]
    others = {unit: heading for unit, heading in zip(clear, headings, strict=True) if unit}
    if told:
        is_for_the_rest = None in clear and told in {"C", *others}
        wrong = [] if is_for_the_rest else sorted(others.keys() - {told})
        return units, [f"{others[one]!r:.50} is in {one}, so leave out --unit {told}" for one in wrong[:1]]
    for heading, its_own, one, unit in zip(headings, stated, said, clear, strict=True):
        if unit:
            continue
        if len(its_own) > 1:
            doubt = f"`{heading:.60}` has the units {' and '.join(its_own.values()):.60}"
        elif its_own:
            doubt = (
                f"`{heading:.60}` is in {min(its_own.values())!r:.30}, which is no known unit of temperature"
            )
        elif others.keys() - {"C"}:
            doubt = f"`{heading:.60}` has no unit, and it names the units {' and '.join(sorted(others))}"
        elif hints := one.hints_against("C"):
            doubt = f"{hints[min(hints)]!r:.60} may mean that its values are in {min(hints)}"
        else:
            continue
        return units, [f"{doubt}, so give --unit C, F or K"]
    return units, []


def doubt_of_a_field(heading: str, said: Said, field: str, declared: str, is_trusted: bool) -> str:
    """A field's values are never converted. No trust outweighs a statement of another known unit."""
    unit, has = unit_spelt(declared), f"and the site file has `{field}` in {declared}"
    mend = "so give this column a field in its own unit"
    stated = {
        one: words for one, words in said.stated.items() if unit in LENGTHS or not _MEASURE.fullmatch(words)
    }
    others = [words for one, words in stated.items() if one != unit]
    if others and unit not in stated and is_a_unit(declared) and is_a_unit(others[0]):
        return f"`{heading:.60}` is in {others[0]:.30}, {has}, {mend}"
    mend += ", or if it is in that one, add `trust_units = true` to its deployment"
    if others and not is_trusted:
        return f"`{heading:.60}` is in {others[0]:.30}, {has}, {mend}"
    if not stated and not is_trusted and (hints := said.hints_against(unit)):
        return f"{hints[min(hints)]!r:.60} may mean that `{heading:.60}` is in {min(hints)}, {has}, {mend}"
    return ""
