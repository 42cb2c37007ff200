"""The saves of the survey state: which sorties have made any, and how many.

Each sortie draws a random id, and counts its saves. One state continues another only if it has all of the
other's saves. So a merge can tell a backup from a copy that flew apart, and a flight can tell its own
archive's visits from another team's (state/visit_names.py).

The saves are a field of the state's own text, so that damage takes both or neither. No save is ever
forgotten.

The *survey state* is what the drone remembers of rosters, keys, clocks and devices. A flight's *cover* is the
span of time for which it fetched all that sealed.
"""

import secrets
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec

from frostline.drone.archive.patches import Fields, as_one_row, joined, patch_text
from frostline.drone.archive.tables import COLUMNS, Row, Tables, select
from frostline.drone.state import SurveyState
from frostline.drone.state.stored import flattened
from frostline.drone.state.visit_names import SORTIE_BYTES, VisitName

TWINS = "rosters", "rosters_copy"  # the tables with the state's two copies


class Saved(NamedTuple):
    """How many times one sortie has saved the survey state."""

    take_off_s: float  # of its flight, by the drone's clock
    times: int


Saves = dict[str, Saved]  # by a name that the sortie drew, since two teams' clocks may show the same


class _Text(msgspec.Struct):
    saves: Saves | None = None
    covers_stand_since: int | None = None  # none was voided after so many saves in all
    in_the_air_s: dict[int, int] = {}


class Saver:
    """Writes the survey state for one program. Its methods are called within a transaction."""

    def __init__(self, tables: Tables) -> None:
        self._tables = tables
        self._saves: Saves = {}
        self._sortie = ""
        self._covers_stand_since: int | None = None
        self._stored: tuple[int, Fields] = 0, {}  # the table's checksum after the last save, and its record

    def save(self, rosters: SurveyState) -> VisitName:
        """Save the survey state, and return the name that the visits after this save will carry."""
        tables = self._tables
        query = "SELECT coalesce(began_s, at_s) FROM flights ORDER BY flight DESC LIMIT 1"
        (take_off_s,) = tables.run(query).fetchone() or (0.0,)
        saves = self._own_saves()
        if self._covers_stand_since is None:
            self._covers_stand_since = covers_stand_since(tables)
        if self._sortie not in saves or saves[self._sortie].take_off_s != take_off_s:
            self._sortie = secrets.token_hex(SORTIE_BYTES)
        saves[self._sortie] = Saved(take_off_s, saves.get(self._sortie, Saved(0, 0)).times + 1)
        text = text_of(rosters, saves, self._covers_stand_since)
        total, old = self._stored
        new = joined([text])
        (rows,) = tables.run("SELECT count(*) FROM rosters").fetchone()
        if rows:
            text = patch_text(rows, old if total == tables.total("rosters", 0) else record_in(tables), new)
        for table in TWINS:
            tables.insert(table, [(text,)])
        self._stored = tables.total("rosters", 0), new
        return VisitName(self._sortie, saves[self._sortie].times, rosters.keys.recovered_epoch)

    def note_voiding(self) -> None:
        """Record that earlier flights are about to lose their covers. A save must follow in the same
        transaction.
        """
        self._covers_stand_since = count_of(self._own_saves()) + 1

    def has(self, name: VisitName) -> bool:
        """Whether this archive made the save called `name`, which a mote has reported from its last visit."""
        return has_save(self._own_saves(), name.sortie, name.saves)

    def compact(self) -> None:
        """Replace the stored state and its patches by one row."""
        if len(rows := self._tables.run(select("rosters")).fetchall()) > 1:
            rows = as_one_row(rows)
            for table in TWINS:
                self._tables.replace(table, rows)

    def _own_saves(self) -> Saves:
        self._saves = self._saves or saves_in(self._tables)
        return self._saves


def count_of(saves: Saves) -> int:
    return sum(one.times for one in saves.values())


def covers_stand_since(tables: Tables) -> int:
    """How many saves the survey state had when some flight last lost its cover.

    A backup with at least that many saves agrees with this archive on the covers of its own flights.
    """
    since = msgspec.convert(record_in(tables), _Text, str_keys=True).covers_stand_since
    return count_of(saves_in(tables)) if since is None else since


def has_save(saves: Saves, sortie: str, times: int) -> bool:
    return sortie in saves and times <= saves[sortie].times


def record_in(tables: Tables) -> Fields:
    """The stored survey state, including its record of saves. It is empty before the first flight."""
    return joined(text for (text,) in tables.run("SELECT record FROM rosters").fetchall())


def text_of(rosters: SurveyState, saves: Saves, covers_stand_since: int | None = None) -> str:
    fields = {"saves": saves, "covers_stand_since": covers_stand_since, **flattened(rosters)}
    return msgspec.json.encode(fields).decode()


def saves_in(tables: Tables) -> Saves:
    found = msgspec.convert(record_in(tables), _Text, str_keys=True)
    return of_earlier_release(found.in_the_air_s) if found.saves is None else found.saves


def of_earlier_release(in_the_air_s: Mapping[int, int]) -> Saves:
    """Make up a record of saves for an earlier release's archive, from the times of its sorties.

    That release noted only the sorties whose clocks were trusted. That is enough, since no other makes a roll
    call.
    """
    return {str(from_s): Saved(float(from_s), until_s) for from_s, until_s in in_the_air_s.items()}


def exact_take_offs_s(saves: Saves) -> set[float]:
    return {one.take_off_s for name, one in saves.items() if len(name) == 2 * SORTIE_BYTES and name.isalnum()}


def lacks_last_flight(rows: Iterable[Row], flights: Iterable[Row]) -> bool:
    """Whether these stored `rows` of the survey state are older than a save that the last flight made."""
    last = dict(zip(COLUMNS["flights"], max(flights, key=lambda row: row[0], default=()), strict=False))
    known_s = exact_take_offs_s(
        msgspec.convert(joined(row[0] for row in rows), _Text, str_keys=True).saves or {}
    )
    return bool(known_s) and (last.get("saves") or 0) > 0 and last["began_s"] not in {None, *known_s}


def pooled(every: Iterable[Saves]) -> Saves:
    return dict(sorted(pair for saves in every for pair in saves.items()))


def lacking_in(other: Saves, own: Saves) -> set[float]:
    """The take-off times of the sorties of which the saves in `own` include some that `other` lacks."""
    return {one.take_off_s for name, one in own.items() if name not in other or one.times > other[name].times}
