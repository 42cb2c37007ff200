"""A drone that was upgraded before its motes must leave the earlier release a way to fly."""

import errno
import gzip
import shutil
import sqlite3
from contextlib import closing, nullcontext
from pathlib import Path

import pytest

from frostline.drone.archive.record import fingerprint_of
from frostline.drone.archive.tables import ARCHIVE_FORMAT
from frostline.errors import UserError
from frostline.formats.survey_file import read_survey
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.drone.flights import EARLIER
from tests.support.seasons_on_a_desk import started

HEADER = "user_version", "application_id"


def leave_in_format_2(desk: Desk, patch: pytest.MonkeyPatch, motes: range) -> None:
    for view in (desk.hosts[mote].mote._visit_server._view for mote in motes):
        patch.setattr(view, "report", lambda told=view.report: told()._replace(format=2))


def leave_an_earlier_archive(desk: Desk) -> Path:
    path = desk.folder / "drone" / "archive.sqlite"
    path.parent.mkdir()
    path.write_bytes(gzip.decompress((EARLIER / "0.2.0.sqlite.gz").read_bytes()))
    with closing(sqlite3.connect(path)) as connection, connection:  # which makes it this survey's
        connection.execute("UPDATE survey SET fingerprint = ?", (fingerprint_of(read_survey(desk.survey)),))
        for table in "readings", "rosters", "motes":
            connection.execute(f"DELETE FROM {table}")
    return path


def test_a_flight_that_every_mote_refuses_is_not_filed(tmp_path: Path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX)
    desk.seal(0)
    desk.fly("--trust-clock")
    leave_in_format_2(desk, monkeypatch, range(6))
    flown = desk.fly("--retire", 5, route=range(5))
    assert flown.exit_code == 1 and "motes 0, 1, 2, 3, 4 refused this drone" in flown.stdout
    assert (
        "the archive is as it was" in flown.stdout and "no mote of this survey answered" not in flown.stdout
    )
    assert desk.verdicts() == {"complete"}


def test_motes_that_refuse_are_named_in_the_order_of_their_ids(tmp_path: Path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX)
    leave_in_format_2(desk, monkeypatch, range(6))
    assert "motes 1, 3, 4 refused this drone" in desk.fly(route=[4, 1, 3]).stdout


def test_motes_that_refuse_before_one_is_visited_are_named(tmp_path: Path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX)
    reading = desk.seal(0)
    leave_in_format_2(desk, monkeypatch, range(2))
    said = desk.fly("--trust-clock", route=range(6)).stdout
    assert "motes 0, 1 refused this drone" in said and "answered no request" not in said
    assert reading in desk.export()[0]


@pytest.mark.slow
@pytest.mark.parametrize("has_links", [True, False])
@pytest.mark.parametrize("case", ["nobody", "refused"])
def test_the_archive_from_before_its_upgrade_is_kept_and_named(tmp_path: Path, monkeypatch, case, has_links):
    def refuse(*_: object) -> None:
        raise PermissionError("as on FAT")

    desk = started(tmp_path, monkeypatch, *SIX, motes=range(6 * (case == "refused")))
    leave_in_format_2(desk, monkeypatch, range(len(desk.hosts)))
    path = leave_an_earlier_archive(desk)
    before, kept = path.read_bytes(), path.with_name("archive.sqlite.before-upgrade-1")
    if not has_links:
        monkeypatch.setattr("os.link", refuse)
    assert str(kept) in desk.fly().stdout and kept.read_bytes() == before
    assert str(kept) in desk.fly().stdout
    kept.replace(path)
    assert path.read_bytes() == before and str(kept) in desk.fly().stdout


def leave_a_log(path: Path, statement: str) -> None:
    """As a flight does that is killed."""
    log = path.with_name(path.name + "-wal")
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript(statement)
        left = {file: file.read_bytes() for file in (path, log)}
    for file, raw in left.items():
        file.write_bytes(raw)


def rows_of(path: Path) -> list[str]:
    with closing(sqlite3.connect(path)) as connection:
        return list(connection.iterdump())


def test_the_kept_archive_has_what_a_killed_flight_left_in_the_log(tmp_path: Path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, motes=range(0))
    path = leave_an_earlier_archive(desk)
    leave_a_log(path, "UPDATE survey SET name = 'only in the log'")
    path.chmod(0o640)
    rows = rows_of(shutil.copytree(path.parent, tmp_path / "copy") / path.name)
    said, kept = desk.fly().stdout, path.with_name("archive.sqlite.before-upgrade-1")
    assert "only in the log" in str(rows) and rows_of(kept) == rows and kept.stat().st_mode & 0o777 == 0o640
    assert f"move archive.sqlite to another folder, and then rename {kept} to" in " ".join(said.split())
    path.rename(tmp_path / "upgraded.sqlite")
    kept.rename(path)
    assert rows_of(path) == rows


def test_so_it_has_if_that_was_the_first_flight(tmp_path: Path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, motes=range(0))
    path = leave_an_earlier_archive(desk)
    rows = rows_of(path)
    with closing(sqlite3.connect(path)) as connection:
        (version,), (owner,) = (connection.execute(f"PRAGMA {one}").fetchone() for one in HEADER)
    path.unlink()
    header = f"PRAGMA {HEADER[0]} = {version}; PRAGMA {HEADER[1]} = {owner};"
    leave_a_log(path, f"PRAGMA journal_mode = WAL; {header} {' '.join(rows)}")
    kept = path.with_name("archive.sqlite.before-upgrade-1")
    assert str(kept) in desk.fly().stdout and rows_of(kept) == rows


@pytest.mark.parametrize("mishap", ["the disk is full", "killed", "the log is of a later format"])
def test_nothing_is_kept_or_advised_that_is_not_whole(tmp_path: Path, monkeypatch, mishap: str) -> None:
    def copy(source: Path, target: Path) -> None:
        if "before-upgrade" not in target.name:
            copy_whole(source, target)
            return
        target.write_bytes(source.read_bytes()[:8192])
        raise OSError(errno.ENOSPC, mishap) if mishap == "the disk is full" else UserError(mishap)

    desk = started(tmp_path, monkeypatch, *SIX, motes=range(0))
    path, copy_whole = leave_an_earlier_archive(desk), shutil.copyfile
    if mishap == "the log is of a later format":
        leave_a_log(path, f"PRAGMA user_version = {ARCHIVE_FORMAT}")
    else:
        leave_a_log(path, "UPDATE survey SET name = 'only in the log'")
        monkeypatch.setattr("shutil.copyfile", copy)
    with pytest.raises(UserError, match=mishap) if mishap == "killed" else nullcontext():
        said = desk.fly().stdout
        assert (
            "no mote of this survey answered" in said
            and "rename" not in said
            and "no whole copy" in " ".join(said.split())
        )
    assert not list(path.parent.glob("*before-upgrade*"))


def test_no_way_back_is_advised_once_this_release_has_flown(tmp_path: Path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX)
    kept = leave_an_earlier_archive(desk).with_name("archive.sqlite.before-upgrade-1")
    desk.fly("--trust-clock")
    leave_in_format_2(desk, monkeypatch, range(6))
    said = desk.fly().stdout
    assert kept.exists() and "fly with their release" in said and "upgraded" not in said
