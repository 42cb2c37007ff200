"""The archive keeps each version of the site file, so losing that file loses no data."""

import shutil
import sqlite3
import tarfile
from contextlib import closing
from datetime import UTC, datetime, timedelta
from itertools import permutations
from pathlib import Path

import pytest

from frostline.analysis import SurveyWarning, load
from frostline.drone.archive import open_archive
from frostline.errors import UserError
from frostline.formats.survey_file import read_survey
from frostline.sites.site_file import read_site
from frostline.sites.versions import COPIES, versions_in
from tests.support.commands import frostline, told_in_json
from tests.support.desk import Desk
from tests.support.sites.camp import ONE, Camp, table

pytestmark = pytest.mark.slow

FIRST = f"# Température du sol\n{ONE}"
SECOND = FIRST + '[[borehole.correction]]\nname = "ice bath"\noffset = 0.5\n'


class Office:
    """Real motes and flights. Mote 0 has taken one row."""

    def __init__(self, folder: Path, patch) -> None:
        self.desk = Desk(folder, patch)
        self.home = self.desk.survey.parent
        self.site, self.archive = self.home / "site.toml", self.home / "drone/archive.sqlite"
        self.site.write_text(FIRST)
        self.desk.provision()
        self.desk.start(*range(6))
        time = datetime.fromtimestamp(read_survey(self.desk.survey).start_unix_s, UTC) - timedelta(hours=1)
        self.desk.awake()[0].offer(*read_site(self.site)["Ridge"].pack({0: -1.5}, time))

    def fly(self):
        self.desk.wait(60)
        return self.desk.fly("--trust-clock", out=None)

    def lose_the_file(self) -> None:
        self.site.unlink()
        shutil.rmtree(self.home / COPIES, ignore_errors=True)


@pytest.fixture
def office(tmp_path, monkeypatch) -> Office:
    return Office(tmp_path, monkeypatch)


def texts_in(path: Path) -> list[str]:
    with open_archive(path) as archive:
        return [one.text for one in versions_in(archive)]


def value_in(source: Path) -> float:
    with pytest.warns(SurveyWarning) as said:
        value = load(source).site.series("Ridge").iloc[0, 0]
    assert any("there is no site.toml" in str(one.message) for one in said)
    return value


def test_export_and_load_need_only_a_backup_of_the_archive(office, tmp_path):
    office.fly()
    office.site.write_text(SECOND)
    office.fly()
    office.fly()
    frostline("export", office.home, "--out", tmp_path / "before")
    (backup := tmp_path / "backup/a.sqlite").parent.mkdir()
    with closing(sqlite3.connect(office.archive)) as connection:
        connection.execute("VACUUM INTO ?", (str(backup),))
    shutil.rmtree(office.home)
    assert texts_in(backup) == [FIRST, SECOND] and value_in(backup) == -1
    assert "--restore" in frostline("export", backup, "--out", tmp_path / "after", "--gtnp").stdout
    for before in (tmp_path / "before/site").rglob("*.csv"):
        assert (
            tmp_path / "after" / before.relative_to(tmp_path / "before")
        ).read_text() == before.read_text()


def test_any_version_can_be_restored_and_none_replaces_a_file(office, tmp_path):
    for text in FIRST, SECOND, FIRST, SECOND:
        office.site.write_text(text)
        office.fly()
    with pytest.raises(UserError, match="is in the way"):
        frostline("site", office.home, "--restore")
    office.lose_the_file()
    assert len(told_in_json("site", office.home, "--versions")["versions"]) == 4
    frostline("site", office.home, "--restore")
    frostline("site", office.archive, "--restore", "--number", 3, "--out", tmp_path / "third.toml")
    assert (office.site.read_text(), (tmp_path / "third.toml").read_text()) == (SECOND, FIRST)
    with pytest.raises(UserError, match="only 4 versions"):
        frostline("site", office.home, "--restore", "--number", 5)


def test_an_edit_that_a_command_has_used_outlasts_the_file_and_reaches_the_archive(office, tmp_path):
    office.fly()
    office.site.write_text(SECOND)
    frostline("export", office.home, "--out", tmp_path / "out")
    office.site.unlink()
    assert value_in(office.home) == -1 and texts_in(office.archive) == [FIRST]
    office.fly()
    assert texts_in(office.archive) == [FIRST, SECOND]


def test_keep_adds_an_edit_with_no_flight(office):
    with pytest.raises(UserError, match="the first flight makes it"):
        frostline("site", office.home, "--keep")
    office.fly()
    office.site.write_text(SECOND)
    frostline("site", office.site, "--keep")
    office.lose_the_file()
    assert value_in(office.home) == -1 and not frostline("archive", "check", office.home).exit_code


def test_a_slip_in_the_file_stops_no_flight_and_replaces_no_version(office):
    office.fly()
    office.site.write_text("[[borehole")
    assert "until you mend it" in office.fly().stderr
    assert texts_in(office.archive) == [FIRST]


def test_merges_in_any_order_keep_every_teams_versions(office, tmp_path):
    office.fly()
    teams, first = [], office.archive.read_bytes()
    for team in range(3):
        office.archive.write_bytes(first)
        office.site.write_text(f"{SECOND}# team {team}\n")
        office.fly()
        teams.append(shutil.copyfile(office.archive, tmp_path / f"team-{team}.sqlite"))
    for number, order in enumerate(permutations(teams)):
        frostline("archive", "merge", office.home, *order, "--out", tmp_path / str(number))
        assert texts_in(tmp_path / f"{number}/archive.sqlite") == [
            FIRST,
            *(f"{SECOND}# team {team}\n" for team in range(3)),
        ]


def test_a_repair_keeps_the_versions_that_are_whole(office):
    office.fly()
    office.site.write_text(SECOND)
    office.fly()
    office.lose_the_file()
    whole = office.archive.read_bytes()
    office.archive.write_bytes(whole.replace(b"offset = 0.5", b"offset = 9.5"))
    assert "site_files" in frostline("archive", "check", office.home, "--mend").stdout
    assert texts_in(office.archive) == [FIRST]
    (backup := office.home / "backup.sqlite").write_bytes(whole)
    frostline("archive", "merge", office.home, backup)
    assert value_in(office.home) == -1


def test_rows_without_a_site_file_that_0_5_0_brought_home_still_join_after_an_upgrade_and_a_merge(
    tmp_path, monkeypatch
):
    with tarfile.open(Path(__file__).parents[1] / "upgrade/earlier/0.5.0-sites.tar.xz") as packed:
        packed.extractall(tmp_path, filter="data")
    camp = Camp(tmp_path / "without_a_site_file", monkeypatch)
    backup = shutil.copyfile(camp.folder / "drone/archive.sqlite", tmp_path / "backup.sqlite")
    before = camp.series()
    camp.restart(0)
    camp.submit(0, table("0,0.5,2", {5: "7,8,9"}), site=False, hour=26)
    camp.fly(27)
    assert camp.series() == before and 0 in before
    frostline("archive", "merge", camp.folder, backup)
    assert camp.series() == before and "UNREAD: 1 readings" in camp.export()
