"""Whether a column of any sensor says that it is in another unit than its field."""

import re
from collections.abc import Sequence

_SPELLINGS = (
    "mm millimetre millimeter; cm centimetre centimeter; m metre meter; km; um μm micron; in inch inches;"
    " ft foot feet; c celsius; f fahrenheit; k kelvin; pa; hpa mbar mb millibar; kpa; mpa; bar; psi; mmhg;"
    " inhg; m/s m/sec ms-1 meters/second metres/second; km/h kph; mph; knot kt; v volt; mv millivolt;"
    " ohm ω; kohm kω; % percent; m3/m3 m^3/m^3 m³/m³ fraction"
)
_UNITS = {word: unit for unit in _SPELLINGS.split(";") for word in unit.split()}


def other_unit(declared: str, heading: str, below: Sequence[str]) -> str | None:
    """As it is written in brackets, after a comma, or in a row of units. Only known units can differ."""
    unit = _unit_spelt(declared)
    written = (one.strip() for one in (*re.split(r"[,()\[\]]", heading)[1:], *below))
    return next((one for one in written if unit and _unit_spelt(one) not in (None, unit)), None)


def _unit_spelt(text: str) -> str | None:
    word = re.sub(r"deg(rees?)?|[\s_°º˚\ufffd]", "", text.casefold())
    return _UNITS.get(word) or (_UNITS.get(word.removesuffix("s")) if len(word) > len("ms") else None)
