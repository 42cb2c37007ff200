"""An archive that was damaged, or made before checksums, gives the right data or says what it has lost."""

import errno
import gzip
import os
import random
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import warnings
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import pytest

from frostline import analysis
from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive, open_for_flight
from frostline.drone.merging.merge import merge_archives
from frostline.drone.state import SurveyState
from frostline.errors import UserError
from frostline.formats.batch import BatchName
from frostline.formats.health import Battery
from frostline.formats.survey import Survey
from tests.support.commands import frostline
from tests.support.drone.archives import close_early
from tests.support.drone.flights import EARLIER, SURVEY, WIDTH, Basin, fly, made_up
from tests.support.drone.synthetic import draw_batch
from tests.support.small_mesh import contents
from tests.support.states import with_fields
from tests.support.watch.watching import PROBE, Watched, record_flight, report

pytestmark = pytest.mark.slow

PAGE_BYTES = 4096
QUORUM = range(SURVEY.quorum)


def basin(hour: float, horizon_hour: float = 0) -> Basin:
    rng = random.Random(5)
    batches = [draw_batch(rng, first + 0.2, WIDTH) for first in range(3)][int(horizon_hour) :]
    return made_up({mote: [batch.mix(rng) for batch in batches] for mote in QUORUM}, hour, horizon_hour)


def flip(path: Path, text: bytes) -> None:
    raw = bytearray(path.read_bytes())
    raw[raw.index(text) + len(text) // 2] ^= 4
    path.write_bytes(raw)


def held(path: Path) -> tuple[list[Any], list[str]]:
    with open_archive(path) as archive:
        return list(archive.readings()), [hour.verdict for hour in archive.hours()]


@pytest.fixture
def path(tmp_path: Path) -> Path:
    fly(basin(3), tmp_path / "drone", QUORUM)
    return tmp_path / "drone" / "archive.sqlite"


def test_a_flipped_bit_costs_one_reading_and_its_hour_until_the_next_flight(path: Path, tmp_path: Path):
    readings, _ = held(path)
    lost = readings[WIDTH]
    flip(path, lost.payload)
    damaged = path.read_bytes()
    said = frostline("export", path, "--out", tmp_path / "exports").stdout
    assert held(path) == (
        [one for one in readings if one != lost],
        ["complete", "unconfirmed", "complete", "complete"],
    )
    assert "DAMAGED" in said and "readings of hour 1;" in said and "GAP: hour 1 " in said
    assert path.read_bytes() == damaged
    flown = fly(basin(3.5), path.parent, QUORUM)
    assert flown.readings == readings and not flown.outcome.gaps
    assert path.with_name("archive.sqlite.damaged-1").read_bytes() == damaged
    said = frostline("export", path, "--out", tmp_path / "exports").stdout
    assert "has since fetched again" in said and "restore" not in said


def test_an_hour_that_the_motes_no_longer_hold_stays_unconfirmed(path: Path) -> None:
    flip(path, held(path)[0][0].payload)
    for hour in 3.5, 4:
        assert fly(basin(hour, horizon_hour=1), path.parent, QUORUM).outcome.gaps == [(0, 0)]


def test_the_record_of_rosters_outlasts_the_loss_of_a_page(path: Path) -> None:
    rosters = with_fields(SurveyState.at_deployment(SURVEY.deployed), retired={2_718})
    with open_for_flight(path) as archive:
        archive.keep_rosters(rosters)
    flip(path, b"[2718]")
    with open_archive(path) as archive:
        assert archive.rosters() == rosters and not archive.gaps()


def test_a_backup_is_flown_with_beside_the_log_of_a_much_longer_file(path: Path) -> None:
    """SQLite refuses to lay such a log over it, and then to open it at all."""
    backup, log, before = path.read_bytes(), path.with_name("archive.sqlite-wal"), held(path)
    with open_for_flight(path) as archive, archive.saving():
        archive.add_codeword(BatchName(1, 1, 0, 0), 0, bytes(1 << 20))
    with open_for_flight(path) as archive:
        archive.keep_paused(b"")
        left = log.read_bytes()
    path.write_bytes(backup)
    log.write_bytes(left)
    assert held(path) == before and not fly(basin(3.5), path.parent, QUORUM).outcome.gaps
    assert path.with_name("archive.sqlite.stray-log-1").read_bytes() == left


@pytest.mark.parametrize("has_a_log", [False, True])
def test_a_backup_by_vacuum_into_is_whole(path: Path, tmp_path: Path, has_a_log: bool) -> None:
    before, log = held(path), path.with_name("archive.sqlite-wal")
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("VACUUM INTO ?", (str(backup := tmp_path / "backup.sqlite"),))
    assert held(backup) == before and not exported(backup).says_damaged
    with open_for_flight(path) as archive:
        archive.keep_paused(b"")
        left = log.read_bytes()
    shutil.copyfile(backup, path)
    log.write_bytes(left * has_a_log)
    flown = fly(basin(3.5), path.parent, QUORUM)
    assert flown.readings == before[0] and not flown.outcome.gaps and not exported(path).says_damaged
    assert not fly(basin(4), path.parent, QUORUM).outcome.gaps and not list(path.parent.glob("*damaged*"))
    assert path.read_bytes()[18:20] == b"\2\2"  # it has a log again, so that readers do not wait


def test_a_page_that_the_disk_cannot_read_is_damage_like_any_other(path: Path, monkeypatch) -> None:
    readings, _ = held(path)
    bad, inode = path.read_bytes().index(readings[0].payload) // PAGE_BYTES * PAGE_BYTES, path.stat().st_ino
    pread = os.pread
    with path.open("r+b") as file:  # SQLite's own reads cannot be patched, and fail on this instead
        os.pwrite(file.fileno(), b"\xff", bad)

    def failing(file: int, size: int, at: int) -> bytes:
        if os.fstat(file).st_ino == inode and at <= bad < at + size:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return pread(file, size, at)

    monkeypatch.setattr(os, "pread", failing)
    assert exported(path).says_damaged
    assert fly(basin(3.5), path.parent, QUORUM).readings == readings


def test_a_damaged_archive_does_not_replace_an_export_that_has_what_it_lost(path: Path, tmp_path: Path):
    frostline("export", path, "--out", tmp_path / "good")
    before = contents(tmp_path / "good")
    flip(path, held(path)[0][0].payload)
    with pytest.raises(UserError, match="another --out"):
        frostline("export", path, "--out", tmp_path / "good")
    assert contents(tmp_path / "good") == before
    assert "DAMAGED" in frostline("export", path, "--out", tmp_path / "another").stdout
    fly(basin(3.5), path.parent, QUORUM)
    assert frostline("export", path, "--out", tmp_path / "good").exit_code == 0


@contextmanager
def open_elsewhere(path: Path, fetch: str = "fetchall") -> Iterator[None]:
    """As in a notebook, after one query."""
    rows = "__import__('sqlite3').connect(input()).execute('SELECT 1 FROM readings')"
    script = f"rows = {rows}; print(len(rows.{fetch}())); input()"
    command = sys.executable, "-uc", script
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
        assert client.stdin and client.stdout
        print(path, file=client.stdin, flush=True)
        assert client.stdout.readline()
        try:
            yield
        finally:
            client.communicate("\n")


def test_a_program_that_has_the_archive_open_undoes_no_write(path: Path) -> None:
    name = BatchName(1, 1, 0, 0)
    with open_elsewhere(path), suppress(KeyboardInterrupt), open_for_flight(path) as archive:
        with archive.saving():
            archive.add_codeword(name, 0, b"row")
        raise KeyboardInterrupt
    with open_archive(path) as archive:
        assert archive.codewords(name)
    readings, _ = held(path)
    flip(path, readings[0].payload)
    with open_elsewhere(path), pytest.raises(UserError, match="close that"):
        fly(basin(3.5), path.parent, QUORUM)
    assert fly(basin(3.5), path.parent, QUORUM).readings == readings


def test_an_unfinished_query_elsewhere_makes_the_archive_forget_no_flight(path: Path) -> None:
    def flown_at() -> list[float]:
        with open_archive(path) as archive:
            return [round(flight.at_s / 3600, 1) for flight in archive.flights()]

    with open_elsewhere(path, "fetchone"):
        fly(basin(3.5), path.parent, QUORUM)
        with pytest.raises(UserError, match="close that"):
            fly(basin(4), path.parent, QUORUM)
        assert flown_at() == [3, 3.5]
    fly(basin(4), path.parent, QUORUM)
    assert flown_at() == [3, 3.5, 4] and not list(path.parent.glob("*stray*"))


@pytest.mark.parametrize("full", ["the card", "TMPDIR"])
def test_an_archive_and_its_log_are_checked_wherever_there_is_room(
    path: Path, monkeypatch, full: str
) -> None:
    with open_for_flight(path) as archive:
        archive.keep_paused(b"")
        left = {file: file.read_bytes() for file in path.parent.iterdir()}
    for file, raw in left.items():
        file.write_bytes(raw)
    place = path.parent if full == "the card" else Path(tempfile.gettempdir())
    usage, copy = shutil.disk_usage(place), shutil.copyfile

    def copy_if_there_is_room(source: Path, target: Path) -> None:
        assert place not in target.parents[:2]
        copy(source, target)

    monkeypatch.setattr(
        shutil, "disk_usage", lambda at: usage._replace(free=0) if Path(at) == place else usage
    )
    monkeypatch.setattr(shutil, "copyfile", copy_if_there_is_room)
    assert held(path)[0] and not fly(basin(3.5), path.parent, QUORUM).outcome.gaps


def test_reading_writes_nothing_so_a_protected_archive_can_be_read(path: Path) -> None:
    before = held(path)
    path.chmod(0o444)
    path.parent.chmod(0o555)
    os.utime(path.parent, (0, 0))  # which shows a file that came and went, since root may write all the same
    try:
        assert held(path) == before and path.parent.stat().st_mtime == 0
    finally:
        path.parent.chmod(0o755)


@pytest.fixture(params=["0.2.0", "c4ef9a75"])
def earlier(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    path = tmp_path / "earlier" / "archive.sqlite"
    path.parent.mkdir()
    path.write_bytes(gzip.decompress((EARLIER / f"{request.param}.sqlite.gz").read_bytes()))
    return path


def test_an_earlier_releases_archive_keeps_every_reading_and_verdict(earlier: Path, path: Path) -> None:
    before = contents(earlier.parent)
    assert held(earlier) == held(path) and contents(earlier.parent) == before
    flown = fly(basin(3.5), earlier.parent, QUORUM)
    assert flown.readings == held(path)[0] and not flown.outcome.gaps and not flown.codewords


@pytest.mark.parametrize("mode", [0o600, 0o664])
def test_a_mend_or_an_upgrade_keeps_the_files_mode(earlier: Path, path: Path, mode: int) -> None:
    flip(path, held(path)[0][0].payload)
    for file in earlier, path:
        file.chmod(mode)
        inode = file.stat().st_ino
        fly(basin(3.5), file.parent, QUORUM)
        assert file.stat().st_ino != inode and file.stat().st_mode & 0o777 == mode


def test_a_failed_write_says_to_keep_the_log(path: Path) -> None:
    with pytest.raises(UserError, match=r"full.*archive\.sqlite-wal"), open_for_flight(path):
        raise sqlite3.OperationalError("database or disk is full")


def test_an_earlier_releases_killed_flight_keeps_its_readings(earlier: Path, path: Path) -> None:
    log = earlier.with_name("archive.sqlite-wal")
    with closing(sqlite3.connect(earlier, isolation_level=None)) as connection:
        rows = connection.execute("DELETE FROM readings WHERE at_s > 7200 RETURNING *").fetchall()
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        connection.executemany("INSERT INTO readings VALUES (?, ?, ?, ?, ?, ?, ?)", rows)
        left = {file: file.read_bytes() for file in (earlier, log)}
    for file, raw in left.items():
        file.write_bytes(raw)
    assert held(earlier)[0] == held(path)[0]


@pytest.mark.parametrize("change", ["at_s = x''", "at_s = 1e18", "in_round_s = 'a'"])
def test_an_earlier_releases_archive_with_a_senseless_row_is_damaged(earlier: Path, path: Path, change: str):
    with closing(sqlite3.connect(earlier)) as connection, connection:
        connection.execute(f"UPDATE flights SET {change}")
    assert held(earlier) == (held(path)[0], ["unconfirmed"]) and exported(earlier).says_damaged


def test_the_flight_that_upgrades_an_archive_checks_its_readings(earlier: Path, path: Path) -> None:
    readings, _ = held(path)
    flip(earlier, readings[0].payload)
    before, other = contents(earlier.parent), replace(SURVEY, master_key=b"another")
    with pytest.raises(UserError, match="another survey"), open_for_flight(earlier, other):
        pass
    assert contents(earlier.parent) == before
    with open_for_flight(earlier, SURVEY) as archive:
        assert list(archive.readings()) == readings[1:] and archive.gaps() == [(0, 0)]
    assert fly(basin(3.5), earlier.parent, QUORUM).readings == readings


# Any damage, through every reader


class Told(NamedTuple):
    """What one reader gave."""

    rows: set[Any]
    verdicts: dict[int, str]
    hours_read: list[int]  # of each reading
    says_damaged: bool


def exported(path: Path) -> Told:
    out = path.parent.parent / "exports"
    for file in out.glob("*.csv"):
        file.unlink()
    said = frostline("export", path, "--out", out).stdout
    readings = list(rows_of(out / "readings.csv"))
    verdicts = {int(row["hour"]): row["verdict"] for row in rows_of(out / "hours.csv")}
    others = (
        row for name in ("health", "links") for file in out.glob(f"{name}.csv") for row in rows_of(file)
    )
    rows = {tuple(row.values()) for row in (*readings, *others)}
    return Told(rows, verdicts, [int(float(row["at"])) for row in readings], "DAMAGED" in said)


def loaded(path: Path) -> Told:
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        data = analysis.load(path, start="2026-08-01")
    table = data.readings
    rows = set(zip(table.index, table["reading"], table["mote"], table["payload"], strict=True))
    hours = [time.hour for time in table.index]
    return Told(
        rows, data.hours["verdict"].to_dict(), hours, any("DAMAGED" in str(one.message) for one in caught)
    )


def watched(path: Path) -> Told:
    page = Watched(path, PROBE)
    response = page.client.get("/state")
    if response.status_code == 503:
        raise UserError(response.text)
    assert response.status_code == 200
    panels = "".join(response.json["panels"].values())
    hours = page.watcher.view().archive.hours
    read = [hour.hour for hour in hours for _ in range(hour.readings)]
    return Told(set(), {hour.hour: hour.verdict for hour in hours}, read, "DAMAGED" in panels)


def damage(raw: bytes, rng: random.Random) -> bytes:
    image = bytearray(raw)
    kind = rng.random()
    if kind < 0.7:  # most of a small archive is empty, so aim at what is not
        at = next(at for at in iter(lambda: rng.randrange(len(raw)), None) if raw[at] or rng.random() < 0.02)
        image[at] ^= 1 << rng.randrange(8)
    elif kind < 0.85:
        at = rng.randrange(0, len(raw), PAGE_BYTES)
        image[at : at + PAGE_BYTES] = bytes(PAGE_BYTES)
    else:
        del image[rng.randrange(0, len(raw), rng.choice([1, PAGE_BYTES])) :]
    return bytes(image)


@pytest.mark.longest
@pytest.mark.parametrize("seed", range(27))
def test_any_damage_gives_the_right_data_or_is_named(tmp_path: Path, monkeypatch, seed: int) -> None:
    """A hundred damages a seed. The third flight leaves a gap, which no damage may close."""
    if seed >= 21:
        close_early(monkeypatch)
    survey, path = Survey("basin", 6, 10, "guided", bytes(32)), tmp_path / "drone" / "archive.sqlite"
    reports = {mote: report(mote, Battery(3_600, 90 - mote)) for mote in range(6)}
    for hour, since in (3, 0), (6, 2), (9, 7), (12, 8):
        readings = [(hour - n / 8 - 0.1, n % 6, PROBE.pack([-n, hour, 0.5])) for n in range(23)]
        record_flight(path, survey, hour, reports, since=since, readings=readings)
    with open_for_flight(path) as archive:
        archive.keep_rosters(SurveyState.at_deployment(6))
    readers: list[Callable[[Path], Told]] = [exported, loaded, watched]
    whole, raw, rng = [read(path) for read in readers], path.read_bytes(), random.Random(seed)
    for _ in range(100):
        path.write_bytes(damaged := damage(raw, rng))
        for read, true in zip(readers, whole, strict=True):
            try:
                told = read(path)
            except UserError as error:
                assert "damaged" in str(error) and len(damaged) < 2 * PAGE_BYTES
                continue
            assert told == true or told.says_damaged
            assert told.rows <= true.rows
            for hour in (hour for hour, verdict in told.verdicts.items() if verdict == "complete"):
                assert true.verdicts[hour] == "complete"
                assert told.hours_read.count(hour) == true.hours_read.count(hour)
            if len(damaged) == len(raw):  # a bit or a page costs no more than a page of readings
                assert len(told.hours_read) >= len(true.hours_read) - 50 or read is watched
        assert path.read_bytes() == damaged and list(path.parent.iterdir()) == [path]


def test_a_total_that_names_no_table_is_damage_that_costs_nothing(path: Path) -> None:
    before = held(path)
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("UPDATE totals SET name = 'other' WHERE name = 'readings'")
    assert held(path) == before and exported(path).says_damaged


@pytest.mark.parametrize("was_taken_over", [False, True])
def test_a_flipped_bit_of_a_backup_without_checksums_replaces_nothing(earlier: Path, was_taken_over: bool):
    backup = shutil.copyfile(earlier, earlier.with_name("backup"))
    with open_for_flight(earlier, SURVEY):
        pass
    before = held(earlier)
    flip(backup, before[0][0].payload)
    if was_taken_over:  # without the key, so that the wrong value got a checksum
        with open_for_flight(backup):
            pass
    else:
        with open_archive(backup, survey=SURVEY) as archive:
            assert list(archive.readings()) == before[0][1:]
        with closing(sqlite3.connect(backup)) as connection, connection:
            connection.execute("UPDATE flights SET since_s = 7200")
    for others in [backup, earlier], [earlier, backup]:
        merge_archives(merged := earlier.with_name(f"merged-{others[0].name}"), others, SURVEY)
        assert held(merged) == before
