"""Archives that 0.2.0 and 0.3.0 filled from six daemons are taken over whole, wherever a kill falls.

Each has five flights, a retirement and a roll call. The last flight was killed, and left its log. Beside it
are a backup from after the third flight, and what that release exported, with the log and without.
"""

import os
import shutil
import sqlite3
import tarfile
from contextlib import closing
from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from frostline.drone.archive import Archive, open_for_flight
from frostline.drone.archive.file import awaits_upgrade
from frostline.drone.archive.tables import ARCHIVE_FORMAT
from frostline.drone.merging.merge import merge_archives
from tests.support.commands import frostline
from tests.support.drone.archives import SURVEY, spoil, stored, told
from tests.support.drone.earlier_archives import assert_has, files_in
from tests.support.drone.flights import EARLIER

pytestmark = pytest.mark.slow


def unpacked(release, folder):
    with tarfile.open(EARLIER / f"{release}-season.tar.xz") as packed:
        packed.extractall(folder, filter="data")
    return folder / "drone" / "archive.sqlite"


@pytest.fixture(params=["0.2.0", "0.3.0"])
def path(request, tmp_path):
    return unpacked(request.param, tmp_path)


@pytest.mark.parametrize("then", ["with-its-log", "alone"])
def test_it_exports_what_its_own_release_did_before_and_after_the_takeover(path, tmp_path, then):
    if then == "alone":
        path.with_name("archive.sqlite-wal").unlink()
    files, before = files_in(path.parent), told(path)
    assert "earlier release" in frostline("archive", "check", path).stdout and files_in(path.parent) == files
    assert frostline("archive", "check", path, "--mend").exit_code == 0 and not awaits_upgrade(path)
    assert told(path) == before and before["rosters"].members.retired == {5} and stored(path)["blocks"]
    frostline("export", path, "--out", tmp_path / "exports")
    assert_has(tmp_path / "exports", tmp_path / then, "readings.csv", "health.csv", "links.csv")
    verdicts = [row["verdict"] for row in rows_of(tmp_path / then / "hours.csv")]
    for hour, now in enumerate(before["judged"]):
        assert verdicts[hour] != "complete" or now.verdict == "complete"
    kept = told(path.with_name("archive.sqlite.before-upgrade-1"))
    assert (kept["readings"], kept["health"]) == (before["readings"], before["health"])
    with closing(sqlite3.connect(path)) as connection:  # by which that release refuses it
        assert connection.execute("SELECT * FROM pragma_user_version, head").fetchone()[:2] == 2 * (
            ARCHIVE_FORMAT,
        )


@pytest.mark.parametrize("has_links", [True, False])
def test_a_kill_at_any_step_of_the_takeover_loses_nothing(path, monkeypatch, has_links):
    before, left = told(path), []

    def watched(call):
        def step(*given):
            left.append(files_in(path.parent))
            if call.__name__ == "link" and not has_links:
                raise PermissionError("as on FAT")
            call(*given)
            left.append(now := files_in(path.parent))
            left.append({name: raw[:5000] if name.endswith(".part") else raw for name, raw in now.items()})

        return step

    with monkeypatch.context() as patch:
        for owner, name in (Path, "replace"), (os, "link"), (shutil, "copyfile"), (os, "fsync"):
            patch.setattr(owner, name, watched(getattr(owner, name)))
        with open_for_flight(path):
            pass
    states = [files for place, files in enumerate(left) if files not in left[:place]]
    assert len(states) > 6
    for files in states:
        shutil.rmtree(path.parent)
        path.parent.mkdir()
        for name, raw in files.items():
            path.with_name(name).write_bytes(raw)
        assert told(path) == before
        with open_for_flight(path):
            pass
        assert told(path) == before and not awaits_upgrade(path)


@pytest.mark.parametrize("former", [3, 4, 5, 6])
def test_the_formats_between_the_releases_have_the_same_tables(tmp_path, former):
    before = told(path := unpacked("0.3.0", tmp_path))
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript(f"PRAGMA user_version = {former}; UPDATE head SET format = {former}")
    with open_for_flight(path):
        pass
    assert told(path) == before and not before["damage"] and not awaits_upgrade(path)


@pytest.mark.parametrize("harm", ["a bit", "the head"])
def test_damage_to_one_of_0_3_0_is_not_given_fresh_checksums(tmp_path, harm):
    path = unpacked("0.3.0", tmp_path).parents[1] / "backup.sqlite"
    readings = told(path)["readings"]
    spoil(path, readings[0].payload)
    if harm == "the head":
        path.write_bytes(bytes(8192) + path.read_bytes()[8192:])
    with open_for_flight(path):
        pass
    after = told(path)
    assert after["readings"] == readings[1:] and after["damage"] and after["rosters"].members.retired == {5}
    assert after["judged"][int(readings[0].at_s // 3600)].is_gap
    assert path.with_name("backup.sqlite.damaged-1").exists()


def test_its_own_backup_merges_into_it_and_adds_nothing(path, tmp_path, monkeypatch):
    monkeypatch.setattr(Archive, "is_of", lambda *_: True)  # its survey's file was not kept
    before = told(path)
    merged = merge_archives(path, [tmp_path / "backup.sqlite"], SURVEY)
    assert merged[:2] == (0, 0) and told(path) == before and not awaits_upgrade(path)
