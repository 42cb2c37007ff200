"""What one team knows against a verdict outlasts the order of flights, and damage to any page."""

import shutil

import pytest

from frostline.drone.archive import open_archive
from frostline.drone.archive.tables import PAGE_BYTES
from tests.support.commands import frostline
from tests.support.drone.teams import Teams, blank, page_of
from tests.support.upgrade.seasons import unpack

pytestmark = pytest.mark.long

OWN = [0, 1, 2, 7]


def hit(teams, team, *tables):
    for table in tables:
        blank(teams.path(team), page_of(teams.path(team), table))


@pytest.fixture
def parted(tmp_path, monkeypatch):
    """Team a has retired two motes that b then heard, and that have helped to seal what a lacks."""
    teams = Teams(tmp_path, monkeypatch, motes=7, quorum=4)
    teams.desk.provision("--add", 1)
    teams.fly("a")
    teams.copy("a", "b")
    teams.desk.apart = {3, 4, 5, 6}
    teams.desk.start(7)
    assert "version 1, of 4" in teams.fly("a", "--retire", "5-6", "--roll-call", over=OWN).stdout
    teams.fly("b", over=[5, 6])
    teams.desk.until(2.05)
    assert teams.log(4.1, [3]) <= teams.sealed_by_s.keys()
    teams.fly("a", over=OWN)
    assert 2 in teams.lasting("a")
    return teams


def test_no_bad_page_of_the_other_teams_hides_that_it_heard_them(parted):
    for page in range(parted.path("b").stat().st_size // PAGE_BYTES):
        parted.copy("a", "merged")
        parted.copy("b", "damaged")
        blank(parted.path("damaged"), page)
        parted.merge("merged", "damaged")
        parted.assert_true("merged")
        assert {5, 6} <= parted.told("merged")["rosters"].members.speaking, page


@pytest.mark.parametrize(
    "tables", [["motes"], ["motes", "totals"], ["motes", "rosters", "rosters_copy"]], ids=str
)
def test_nor_once_it_has_flown_on(parted, tables):
    hit(parted, "b", *tables)
    parted.fly("b", over=[3])
    parted.merge("a", "b")
    parted.assert_true("a")
    assert {5, 6} <= parted.told("a")["rosters"].members.speaking


def test_the_loss_of_the_record_brings_back_no_verdict_that_a_merge_withdrew(parted):
    parted.merge("a", "b")
    hit(parted, "a", "rosters", "rosters_copy")
    parted.assert_true("a")


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("tables", [[], ["branches"], ["rosters", "rosters_copy"]], ids=str)
def test_a_team_that_knew_of_no_missed_flight_upholds_nothing(tmp_path, monkeypatch, order, tables):
    teams = Teams(tmp_path, monkeypatch, motes=10, quorum=4)
    teams.copy("a", "b")
    teams.copy("a", "lost")
    teams.desk.apart = {4, 5, 6, 7, 8}
    teams.desk.forget_archives()
    said = teams.desk.fly("--trust-clock", "--roll-call", out="lost", route=[9, 4, 5, 6, 7, 8])
    assert "version 1, of 6" in said.stdout
    teams.fly("lost", over=teams.desk.apart)
    teams.desk.until(2.05)
    assert teams.log(4.1, [4]) <= teams.sealed_by_s.keys()
    for team, motes in [("a", [9]), ("b", [0, 1, 2, 3])][::order]:
        assert ("lacks a flight" in teams.fly(team, over=motes).stdout) == (team == "a")
    teams.merge("a", "b")
    teams.copy("a", "backup")
    hit(teams, "a", *tables)
    assert not teams.told("a")["readings"]
    teams.assert_true("a")
    teams.merge("a", "backup")
    teams.assert_true("a")


@pytest.mark.parametrize("first", ["links", "flights"])
def test_a_backup_heals_though_it_was_made_after_earlier_damage(tmp_path, monkeypatch, first):
    teams = Teams(tmp_path, monkeypatch)
    teams.fly("a")
    hit(teams, "a", first)
    for _ in range(3):
        teams.log(3)
        teams.fly("a")
    lasting = teams.lasting("a")
    teams.copy("a", "backup")
    hit(teams, "a", "flights")
    teams.copy("a", "as damaged")
    teams.merge("a", "as damaged")
    assert lasting and not teams.lasting("a")
    teams.merge("a", "backup")
    assert teams.lasting("a") == lasting


@pytest.mark.parametrize("sector", [bytes(512), b"\xff" * 512, bytes(PAGE_BYTES)], ids=["0", "1", "page"])
def test_an_archive_with_no_checksums_outlasts_its_first_sector(tmp_path, sector):
    path = unpack("0.2.0-coded", tmp_path) / "drone/archive.sqlite"
    with open_archive(path) as archive:
        forged, *others = archive.readings()
    raw = path.read_bytes().replace(forged.payload, bytes(len(forged.payload)))
    path.write_bytes(sector + raw[len(sector) :])
    path.parent.rename(tmp_path / "survey/drone")
    frostline("archive", "check", tmp_path / "survey", "--mend")
    with open_archive(tmp_path / "survey/drone/archive.sqlite") as archive:
        assert others and {one[:4] for one in archive.readings()} == {one[:4] for one in others}
        assert "complete" not in {one.verdict for one in archive.judged()}


def test_another_teams_later_flights_do_not_hide_the_damage(tmp_path, monkeypatch):
    def merge(other):
        return frostline(
            "archive", "merge", teams.desk.survey.parent, teams.path(other), "--out", tmp_path / "a"
        ).stdout

    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    teams.log(4)
    teams.fly("a")
    teams.copy("a", "backup")
    hit(teams, "a", "flights")
    for _ in range(2):
        teams.fly("b", over=[0])
    assert "DAMAGED" in merge("b") and "DAMAGED" not in merge("backup")


def test_a_merge_finds_the_archive_where_the_first_guide_had_it(tmp_path, monkeypatch):
    monkeypatch.chdir(unpack("0.2.0-coded", tmp_path))
    shutil.copytree("drone", "backup")
    assert "gained 0 flights" in frostline("archive", "merge", "survey", "backup").stdout
    assert not (tmp_path / "survey/drone").exists()
