"""Converting the archive of an earlier release, in which every reading and report is a row.

Its tables are today's but for their last columns. From format 3 on (0.3.0 has 7) its rows have checksums,
which are summed by table, and by hour of readings. Those of 0.1.0 and 0.2.0 have none.
"""

import re
import sqlite3
import struct
from collections.abc import Iterable, Sequence
from contextlib import closing, suppress
from hashlib import blake2b
from math import inf, nextafter
from pathlib import Path

import msgspec

from frostline.drone.archive.building import SMALL, Contents, Progress, fill
from frostline.drone.archive.salvage import (
    EVERY_HOUR,
    Heap,
    gather,
    head_of,
    identified,
    open_as_it_is,
    passes_sqlites_check,
    record_damage,
    typed,
)
from frostline.drone.archive.series import SERIES, period_of
from frostline.drone.archive.tables import (
    APPLICATION_ID,
    COLUMNS,
    LATER_TABLES,
    TYPES,
    UNREADABLE,
    Damaged,
    Part,
    Row,
    Totals,
)
from frostline.drone.archive.updates import Archive
from frostline.drone.coverage import Cover
from frostline.drone.state import SurveyState
from frostline.drone.state.stored import unflattened
from frostline.formats.batch import NAME_BYTES
from frostline.formats.health import Battery
from frostline.formats.reading import describe_reading, is_authentic, raw_of
from frostline.formats.survey import HOUR_S, MOTES_MAX, Survey
from frostline.geo.geography import Geography
from frostline.mote.time.clock import LAST_S
from frostline.sqlite_pages import rows_in

FIRST_WITH_CHECKSUMS = 3

_FIRST_APPLICATION_ID = 0x46524F31  # of 0.1.0, whose readings are as today's, but whose flights cover nothing
_LATER = "branches", *LATER_TABLES
_NAMES = {table: table for table in (*SMALL, *SERIES, "rosters_copy") if table not in _LATER}  # then
_NAMES["frontiers"] = "open_rounds"
_LATER_COLUMNS = {"flights": 3, "damage": 1, "batches": 1}
_WIDTHS = {table: len(COLUMNS[table]) - _LATER_COLUMNS.get(table, 0) for table in _NAMES}
_CLASSES = {"INT": int, "REAL": float, "TEXT": str, "BLOB": bytes}
_MAY_BE_NULL = {*COLUMNS["motes"], *Battery._fields, "due_at_flight"} - {"mote", "state"}
_LIMITS = {
    "mote": MOTES_MAX,
    "flight": 1 << 20,
    "at_s": 10 * LAST_S,
    "heard_s": 10 * LAST_S,
    "unix_s": 1 << 35,
}
_NEW_COLUMNS = {"missing": (None,), "batches": (0,)}  # which came with the checksums


def lacks_checksums(path: Path) -> bool:
    with path.open("rb") as file:
        header = file.read(72)
    if head_of(path) is not None:
        return False
    if int.from_bytes(header[68:]) in (APPLICATION_ID, _FIRST_APPLICATION_ID):
        return int.from_bytes(header[60:64]) < FIRST_WITH_CHECKSUMS
    return any(_is_plausible("readings", row, None) for _, row in rows_in(path))  # its header is damaged


def take_over_whole(image: Path, new: Archive, progress: Progress) -> None:
    """Copy an earlier archive that has checksums into `new`. Raises `Damaged` unless all of it adds up."""
    found = Totals()

    def checked(table: str, where: str = "") -> list[Row]:
        rows = old.execute(f"SELECT * FROM {_NAMES[table]} {where}").fetchall()
        for row in rows:
            if not _is_sound(table, row):
                raise Damaged
            found.add(_part_of(table, row), row[-1])
        return [row[:-1] for row in rows]

    with suppress(*UNREADABLE), closing(open_as_it_is(image)) as old:
        tables = {table: checked(table) for table in _NAMES if table not in SERIES}
        listed = old.execute("SELECT mote FROM readings UNION SELECT mote FROM health").fetchall()
        motes = sorted(mote for (mote,) in listed if type(mote) is int and 0 <= mote < MOTES_MAX)
        contents = Contents(tables, motes, lambda table, mote: checked(table, f"WHERE mote = {mote}"))
        fill(new, _as_of_today(contents), progress)
        if (head := head_of(image)) and found.of_all() == head.total:
            return
    raise Damaged


def take_over_damaged(images: Sequence[Path], new: Archive, progress: Progress) -> bool:
    """Copy the undamaged rows of an earlier release's archive into `new`, going by their checksums.

    `images` are copies of its file. Returns False if nothing shows the first to be such an archive.
    """
    with closing(Heap(new.path.with_name("earlier-heap"))) as heap:
        if (damaged := gather(images, heap, _identified)) is None:
            return False
        fill(new, _as_of_today(heap.contents()), progress)
    _record(new, damaged)
    return True


def is_earlier(image: Path) -> bool:
    """Whether this is an earlier release's archive.

    Its first sound row decides, since damage may have taken the number of its format.
    """
    sound = (row for _, row in rows_in(image) if identified(row) or _identified(row))
    return bool(_identified(next(sound, ())))


def take_over_unchecked(
    images: Sequence[Path], new: Archive, survey: Survey | None, progress: Progress
) -> None:
    """Copy an archive from before checksums into `new`. The key of `survey` checks its readings.

    `images` are copies of its file, with and without SQLite's log. That log may not belong to the file, so
    verdicts are taken only from the first image that SQLite finds whole.
    """
    whole = [image for image in images if passes_without_checksums(image)]
    damaged: set[Part] = set() if whole else {EVERY_HOUR}
    with closing(Heap(new.path.with_name("heap"))) as heap:
        for place, image in enumerate(dict.fromkeys([*whole, *images])):
            with closing(open_as_it_is(image)) as old:
                known = len(heap.tables["flights"]) if image in whole else inf
                for table in ("readings", "codewords", "flights", "health", "links") if place else _NAMES:
                    if place and table == "links":
                        if len(heap.tables["flights"]) <= known:  # so they may be older than the file's
                            continue
                        heap.tables["links"] = []
                    try:
                        for row in _unchecked_rows(old, table):
                            if _is_plausible(table, row, survey):
                                if kept := _of_a_log(table, row, known) if place else row:
                                    heap.add(table, kept)
                            elif not place:
                                damaged.add(_part_of_unchecked(table, row))
                    except UNREADABLE:
                        damaged |= set() if place else {(table, 0), EVERY_HOUR}
            for _, row in () if image in whole else rows_in(image):
                if _is_plausible("readings", row, survey):
                    heap.add("readings", typed("readings", row))
                elif _is_plausible("survey", row, None) and not heap.tables["survey"]:
                    heap.add("survey", row)
        fill(new, _as_of_today(heap.contents()), progress)
    if damaged:
        _record(new, damaged)


def is_signed_without_checksum(row: Row, survey: Survey) -> bool:
    return _is_plausible("readings", row, survey)


def _of_a_log(table: str, row: Row, known_flights: float) -> Row | None:
    if table in ("flights", "health") and row[COLUMNS[table].index("flight")] < known_flights:
        return None
    return (row[0], *Cover(row[1]), 0, 0) if table == "flights" else row


def passes_without_checksums(image: Path) -> bool:
    with closing(open_as_it_is(image)) as old:
        return lacks_checksums(image) and passes_sqlites_check(old)


def _as_of_today(contents: Contents) -> Contents:
    """Convert an earlier archive's contents to today's columns.

    Its half-decoded pages and any paused flight are dropped, since upgraded motes could not complete them.
    """
    tables, flights, before_s = contents.tables, [], 0.0
    for row in sorted(tables["flights"]):
        is_undated = row[1] == nextafter(before_s, inf)
        flights.append((*row, None if is_undated else row[1], is_undated, 0))
        before_s = row[1]
    changed: dict[str, list[Row]] = {
        "flights": flights,
        "damage": [(*row, None) for row in tables["damage"]],
        "batches": [(*row, period_of(row[0])) for row in tables["batches"]],
    }
    return contents._replace(tables={**tables, **changed, "frontiers": [], "paused": []})


def _record(new: Archive, damaged: set[Part]) -> None:
    today = {then: table for table, then in _NAMES.items()}
    lost = {today.get(table, table) for table, _ in damaged} - {"readings"}
    record_damage(new, lost, {hour: None for table, hour in damaged if table == "readings"})


def _is_sound(table: str, row: Row) -> bool:
    plain = [int(one) if type(one) is float and one.is_integer() and abs(one) < 2**63 else one for one in row]
    digest = blake2b(msgspec.msgpack.encode([_NAMES[table], *plain[:-1]]), digest_size=8).digest()
    return bool(int.from_bytes(digest, signed=True) == row[-1])


def _identified(row: Row) -> tuple[Part, Row] | None:
    for table, width in _WIDTHS.items():
        if len(row) == width + 1 and _is_sound(table, row):
            return _part_of(table, row), typed(table, row[:-1])
    return None


def _part_of(table: str, row: Row) -> Part:
    return _NAMES[table], int(row[2] / HOUR_S) if table == "readings" else 0


def _unchecked_rows(old: sqlite3.Connection, table: str) -> Iterable[Row]:
    if not old.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (_NAMES[table],)).fetchone():
        if table in ("flights", "readings", "missing"):
            raise sqlite3.DatabaseError("a table that every format has is lost")
        return ()
    return ((*row, *_NEW_COLUMNS.get(table, ())) for row in old.execute(f"SELECT * FROM {_NAMES[table]}"))


def _part_of_unchecked(table: str, row: Row) -> Part:
    """The table and the hour that a damaged row belongs to, so that the loss can be recorded there.

    A reading whose id and time disagree may be of any hour.
    """
    if table != "readings":
        return table, 0
    return (table, int(row[2] / HOUR_S)) if _is_plausible(table, row, None) else EVERY_HOUR


def _is_plausible(table: str, row: Row, survey: Survey | None) -> bool:
    """Whether a row that has no checksum looks sound, by its types, its limits and any signature."""
    if len(row) != _WIDTHS[table]:
        return False
    named = dict(zip(COLUMNS[table], row, strict=False))
    for (column, value), kind in zip(named.items(), TYPES[table], strict=False):
        if value is None and column in _MAY_BE_NULL and (table, column) != ("health", "heard_s"):
            continue
        # A page has a float that is a whole number as an integer.
        if type(value) not in (_CLASSES[kind], int if kind == "REAL" else None):
            return False
        if column in _LIMITS and not abs(value) < _LIMITS[column]:
            return False
    try:
        if table == "readings":
            raw = raw_of(row[0], row[3])
            is_true = describe_reading(raw) == row[:4] and (not survey or is_authentic(survey, raw))
            return is_true and row[4] in ("sealed", "pending") and bool(re.fullmatch(r"[\w-]*", row[5]))
        if table in ("rosters", "geography"):
            msgspec.json.decode(
                row[0], type=SurveyState if table == "rosters" else Geography, dec_hook=unflattened
            )
        has_a_name = table == "survey" or "name" not in named or len(named["name"]) == NAME_BYTES
        return has_a_name and named.get("mote", 0) >= 0
    except (TypeError, ValueError, AttributeError, OverflowError, struct.error, msgspec.DecodeError):
        return False
