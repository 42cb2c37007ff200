"""Which sorties have saved a record of rosters. By this a merge tells a backup from a copy that flew apart.

One record goes on from another only if it has all of that one's saves. They are a key of the record's own
text, so that damage takes both or neither. A save is never forgotten.
"""

import secrets
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec

from frostline.drone.archive.tables import COLUMNS, Row, Tables
from frostline.drone.state import SurveyState
from frostline.drone.state.stored import to_json

_NAME_BYTES = 8


class Saved(NamedTuple):
    """By one sortie."""

    take_off_s: float  # of its flight, by the drone's clock
    times: int


Saves = dict[str, Saved]  # by a name that the sortie drew, since two teams' clocks may show the same


class _Text(msgspec.Struct):
    saves: Saves | None = None
    in_the_air_s: dict[int, int] = {}


class Saver:
    """Makes the texts that one program saves."""

    def __init__(self, tables: Tables) -> None:
        self._tables = tables
        self._saves: Saves = {}
        self._name = ""

    def next_text(self, rosters: SurveyState) -> str:
        query = "SELECT coalesce(began_s, at_s) FROM flights ORDER BY flight DESC LIMIT 1"
        (take_off_s,) = self._tables.run(query).fetchone() or (0.0,)
        saves = self._saves = self._saves or saves_in(self._tables)
        if self._name not in saves or saves[self._name].take_off_s != take_off_s:
            self._name = secrets.token_hex(_NAME_BYTES)
        saves[self._name] = Saved(take_off_s, saves.get(self._name, Saved(0, 0)).times + 1)
        return text_of(rosters, saves)


def text_of(rosters: SurveyState, saves: Saves) -> str:
    return (b'{"saves":%b,%b' % (msgspec.json.encode(saves), to_json(rosters)[1:])).decode()


def saves_in(tables: Tables) -> Saves:
    (text,) = tables.run("SELECT record FROM rosters").fetchone() or ("{}",)
    found = msgspec.json.decode(text, type=_Text)
    return of_earlier_release(found.in_the_air_s) if found.saves is None else found.saves


def of_earlier_release(in_the_air_s: Mapping[int, int]) -> Saves:
    """It noted from and until when each sortie flew, if its clock was trusted. No other calls the roll."""
    return {str(from_s): Saved(float(from_s), until_s) for from_s, until_s in in_the_air_s.items()}


def exact_take_offs_s(saves: Saves) -> set[float]:
    return {one.take_off_s for name, one in saves.items() if len(name) == 2 * _NAME_BYTES}


def lacks_last_flight(text: str, flights: Iterable[Row]) -> bool:
    """Whether that has saved a record, and this is an older one. An earlier release's cannot show it."""
    last = dict(zip(COLUMNS["flights"], max(flights, key=lambda row: row[0], default=()), strict=False))
    known_s = exact_take_offs_s(msgspec.json.decode(text, type=_Text).saves or {})
    return bool(known_s) and (last.get("saves") or 0) > 0 and last["began_s"] not in {None, *known_s}


def pooled(every: Iterable[Saves]) -> Saves:
    return dict(sorted(pair for saves in every for pair in saves.items()))


def lacking_in(other: Saves, own: Saves) -> set[float]:
    """The take-offs of the sorties of which the other lacks some save."""
    return {one.take_off_s for name, one in own.items() if name not in other or one.times > other[name].times}
