"""What the tests of the archive share: made-up seasons, and ways to compare two archives."""

import sqlite3
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

from frostline.drone.archive import Health, HealthRow, blocks, open_archive
from frostline.drone.archive.sources import accounts_of
from frostline.drone.archive.tables import COLUMNS
from frostline.drone.coverage import Cover
from frostline.drone.decode import Recovered
from frostline.drone.state import SurveyState
from frostline.formats.health import Battery, Link, Vitals
from frostline.formats.probe import ProbeLayout
from frostline.formats.reading import describe_reading, sign_reading
from frostline.formats.survey import HOUR_S, Survey

PROBE = ProbeLayout([0, 0.5, 1])
START_S = 1_767_225_600  # 2026-01-01
SURVEY = Survey("basin", 6, 6, "guided", bytes(32), start_unix_s=START_S, depths_m=PROBE.depths_m)


def close_early(patch, rows=4):
    patch.setattr(blocks, "ROWS_PER_BLOCK", {"readings": rows, "health": min(rows, 2)})
    patch.setattr(blocks, "LOOSE_MIN", {"readings": 1, "health": 1})


def reading(mote, hour, state="sealed", salt=None, payload=None):
    at_s = hour * HOUR_S + 600
    payload = payload or PROBE.pack([hour / 8, -mote, None], datetime.fromtimestamp(START_S + at_s, UTC))
    raw = sign_reading(SURVEY.key_of(mote), mote, 512 + 2 * hour if salt is None else salt, at_s, payload)
    return Recovered(*describe_reading(raw), state, "")


def add_flight(path: Path, hour, readings=None, since=0):
    """It meets all six motes. By default it brings a reading of each for each of the last twelve hours."""
    at_s = hour * HOUR_S + 0.5
    if readings is None:
        readings = [reading(mote, at) for at in range(hour - 12, hour) for mote in range(6)]
    path.parent.mkdir(exist_ok=True)
    with open_archive(path, create=True, scratch=True) as archive:
        rosters = archive.rosters() or SurveyState.at_deployment(6)
        rosters.facts.window_s, rosters.facts.numbered_s = SURVEY.window_s, 0
        with archive.saving():
            flight = archive.begin_flight(SURVEY, [(mote, 0.0) for mote in range(6)], at_s)
            archive.add_readings(readings)
            for mote in range(6):
                report = HealthRow(mote, flight, at_s, Battery(3_600, 90), Vitals(hour, int(at_s), *10 * [0]))
                archive.note_health(report, [Link((mote + 1) % 6, hour % 100, 90)])
                archive.note_mote(mote, "current", Health(at_s, 0, 0, 4_096, 1, 0, 0))
            archive.end_flight(Cover(at_s, since * HOUR_S), [], 0, False)
        archive.keep_rosters(rosters)
    return path


def season(path: Path, flights=4):
    for flight in range(flights):
        add_flight(path, 12 * flight + 12)
    return path


def told(path: Path):
    """All that it says."""
    with open_archive(path) as archive:
        archive.check()
        return {
            "readings": list(archive.readings()),
            "health": list(archive.health()),
            "links": list(archive.links()),
            "accounts": accounts_of(archive),
            "damage": archive.damage(),
        } | {
            name: getattr(archive, name)()
            for name in ("flights", "judged", "every_hour", "motes", "rosters", "batches", "paused")
        }


def stored(path: Path):
    """All its rows."""
    with closing(sqlite3.connect(path)) as connection:
        return {table: connection.execute(f"SELECT * FROM {table}").fetchall() for table in COLUMNS}


def spoil(path: Path, *texts: bytes):
    raw = bytearray(path.read_bytes())
    for text in texts:
        at = -1
        while (at := raw.find(text, at + 1)) >= 0:
            raw[at + len(text) // 2] ^= 4
    assert raw != path.read_bytes()
    path.write_bytes(raw)
