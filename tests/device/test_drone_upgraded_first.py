"""A drone that was upgraded before its motes must leave the earlier release a way to fly."""

import gzip
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from frostline.drone.archive_file import fingerprint_of
from frostline.formats.survey_file import read_survey
from tests.drone.flights import EARLIER
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.seasons_on_a_desk import started


def leave_in_format_2(desk: Desk, patch: pytest.MonkeyPatch, motes: range) -> None:
    for view in (desk.hosts[mote].mote._visit_server._view for mote in motes):
        patch.setattr(view, "report", lambda told=view.report: told()._replace(format=2))


def test_a_flight_that_every_mote_refuses_is_not_filed(tmp_path: Path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX)
    desk.seal(0)
    desk.fly("--trust-clock")
    leave_in_format_2(desk, monkeypatch, range(6))
    flown = desk.fly("--retire", 5, route=range(5))
    assert flown.exit_code == 1 and "motes 0, 1, 2, 3, 4 refused this drone" in flown.stdout
    assert "the archive is as it was" in flown.stdout and "HEARD NOBODY" not in flown.stdout
    assert desk.verdicts() == {"complete"}


def test_motes_that_refuse_before_one_is_visited_are_named(tmp_path: Path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX)
    reading = desk.seal(0)
    leave_in_format_2(desk, monkeypatch, range(2))
    said = desk.fly("--trust-clock", route=range(6)).stdout
    assert "motes 0, 1 refused this drone" in said and "answered no request" not in said
    assert reading in desk.export()[0]


@pytest.mark.parametrize("has_links", [True, False])
@pytest.mark.parametrize("case", ["nobody", "refused"])
def test_the_archive_from_before_its_upgrade_is_kept_and_named(tmp_path: Path, monkeypatch, case, has_links):
    def refuse(*_: object) -> None:
        raise PermissionError("as on FAT")

    desk = started(tmp_path, monkeypatch, *SIX, motes=range(6 * (case == "refused")))
    leave_in_format_2(desk, monkeypatch, range(len(desk.hosts)))
    path = tmp_path / "drone" / "archive.sqlite"
    path.parent.mkdir()
    path.write_bytes(gzip.decompress((EARLIER / "0.2.0.sqlite.gz").read_bytes()))
    with closing(sqlite3.connect(path)) as connection, connection:  # which makes it this survey's
        connection.execute("UPDATE survey SET fingerprint = ?", (fingerprint_of(read_survey(desk.survey)),))
        for table in "readings", "rosters", "motes":
            connection.execute(f"DELETE FROM {table}")
    before, kept = path.read_bytes(), path.with_name("archive.sqlite.before-upgrade-1")
    if not has_links:
        monkeypatch.setattr("os.link", refuse)
    assert str(kept) in desk.fly().stdout and kept.read_bytes() == before
    assert "before-upgrade" not in desk.fly().stdout
    kept.replace(path)
    assert path.read_bytes() == before and str(kept) in desk.fly().stdout
