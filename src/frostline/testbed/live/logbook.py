"""All that a live mesh must remember besides the motes' flash, in one SQLite file.

An offer is written before its mote sees it, and a seal before its mote gets the receipt. The rest is one
`Checkpoint`, saved whenever the clock is let run a little further. Whatever a call writes is on disk when it
returns. Clients read the same file while the warden writes it.
"""

import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec
from msgspec import Struct

from frostline.drone.rosters import Rosters
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import ReadingEvent
from frostline.testbed.ledger import Entry, Outcome
from frostline.testbed.live.status import State
from frostline.testbed.meter import Tally
from frostline.testbed.scenario.resolved import Fault, Offer

_SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE checkpoint (only INTEGER PRIMARY KEY, json BLOB NOT NULL);
CREATE TABLE offers (
    number INTEGER PRIMARY KEY, at_s REAL NOT NULL, mote INTEGER NOT NULL, payload BLOB NOT NULL,
    outcome TEXT NOT NULL, reading TEXT NOT NULL);
CREATE INDEX offers_by_reading ON offers (reading);
CREATE TABLE fates (reading TEXT PRIMARY KEY, state TEXT NOT NULL, settled_s REAL NOT NULL);
CREATE TABLE tallies (hour INTEGER NOT NULL, counts BLOB NOT NULL);
CREATE VIEW ledger AS SELECT * FROM offers LEFT JOIN fates USING (reading);
"""


class Checkpoint(Struct):
    seed: int
    hour_seconds: float
    rosters: Rosters
    sizes: dict[str, int]  # of the run's files that only grow; what lies beyond is cut off on resuming
    now_s: float = 0.0
    horizon_s: float = 0.0  # no mote has seen a later time
    process: int | None = None  # the warden, until it has finished the run's folder
    motes_up: int = 0
    dead: set[int] = set()
    skews_s: dict[int, float] = {}
    in_force: list[Fault] = []  # a fault is here from before it strikes until after it ends
    faults: int = 0
    flights: int = 0
    retired_on_record: set[int] = set()  # those that flights.csv names
    snapshots_s: list[float] = []
    lag_s: float = 0.0
    failure: str = ""


def home_of(run: Path) -> Path:
    """The part of a run's folder that makes it a live mesh."""
    return run / "live"


def is_live(run: Path) -> bool:
    return (home_of(run) / "logbook.sqlite").exists()


def create_logbook(run: Path, checkpoint: Checkpoint) -> None:
    """It appears whole or not at all."""
    draft = home_of(run) / "draft.sqlite"
    with _connected(draft) as connection:
        connection.executescript(_SCHEMA)
        Logbook(connection).save(checkpoint)
    draft.rename(draft.with_stem("logbook"))


@contextmanager
def open_logbook(run: Path) -> Iterator["Logbook"]:
    if not is_live(run):
        raise UserError(f"{run} holds no live mesh; `frostline up` starts one in a new folder")
    with _connected(home_of(run) / "logbook.sqlite") as connection:
        yield Logbook(connection)


@contextmanager
def _connected(path: Path) -> Iterator[sqlite3.Connection]:
    try:
        with closing(sqlite3.connect(path, isolation_level=None)) as connection:
            connection.execute("PRAGMA synchronous = FULL")
            yield connection
    except sqlite3.Error as error:
        raise UserError(f"{path}: {error}; make room on the disk, or restore the file") from error


class Logbook:
    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection, self._run = connection, connection.execute

    def checkpoint(self) -> Checkpoint:
        return msgspec.json.decode(self._run("SELECT json FROM checkpoint").fetchone()[0], type=Checkpoint)

    def save(self, checkpoint: Checkpoint, tallies: Sequence[tuple[int, Tally]] = ()) -> None:
        """`tallies` are new, each with its hour. A meter needs only those of the last two hours."""
        self._run("BEGIN")
        with self._connection:
            self._run("REPLACE INTO checkpoint VALUES (0, ?)", (msgspec.json.encode(checkpoint),))
            for hour, tally in tallies:
                self._run("INSERT INTO tallies VALUES (?, ?)", (hour, msgspec.msgpack.encode(vars(tally))))
            self._run("DELETE FROM tallies WHERE hour < ?", (checkpoint.now_s // HOUR_S - 1,))

    def tallies(self, hour: int) -> Iterator[Tally]:
        for (counts,) in self._run("SELECT counts FROM tallies WHERE hour = ?", (hour,)):
            tally = Tally(0)
            vars(tally).update(msgspec.msgpack.decode(counts))
            yield tally

    def offering(self, offer: Offer) -> int:
        """Its outcome is unknown until `answered` is given the number that this returns."""
        query = "INSERT INTO offers VALUES (NULL, ?, ?, ?, 'unknown', '') RETURNING number"
        return int(self._run(query, offer).fetchall()[0][0])

    def answered(self, number: int, at_s: float, outcome: Outcome, reading: str = "") -> None:
        query = "UPDATE offers SET at_s = ?, outcome = ?, reading = ? WHERE number = ?"
        self._run(query, (at_s, outcome, reading, number))

    def noticed(self, notice: ReadingEvent, at_s: float) -> None:
        """The first word stands, as in `testbed.ledger`."""
        self._run("INSERT OR IGNORE INTO fates VALUES (?, ?, ?)", (*notice, at_s))

    def ledger(self) -> Iterator[Entry]:
        query = """
            SELECT at_s, mote, payload, outcome, reading,
                iif(state = 'sealed', settled_s, NULL), iif(state = 'expired', settled_s, NULL)
            FROM ledger ORDER BY at_s, number"""
        return (Entry(Offer(*row[:3]), *row[3:]) for row in self._run(query))

    def find(self, reading: str) -> tuple[int, float, State, float | None] | None:
        """Its source, when it was accepted, its state, and since when."""
        query = """
            SELECT mote, at_s, coalesce(state, 'pending'), settled_s
            FROM ledger WHERE reading = ? AND outcome = 'accepted'"""
        return next(self._run(query, (reading,)), None)

    def counts(self) -> dict[str, int]:
        query = """
            SELECT iif(outcome = 'accepted', coalesce(state, 'pending'), outcome), count(*)
            FROM ledger GROUP BY 1"""
        none = dict.fromkeys(("sealed", "pending", "expired", "refused", "unknown"), 0)
        return none | dict(self._run(query))

    def last_word_s(self) -> float:
        """The last time that a mote is known to have been running."""
        query = "SELECT coalesce(max(max(at_s, coalesce(settled_s, 0))), 0) FROM ledger"
        return float(self._run(query).fetchone()[0])
