"""An archive that is cut short may show nothing of its last flights, which no older backup makes good."""

import os

import pytest

from frostline.drone.archive.tables import PAGE_BYTES
from frostline.drone.collector import Collector
from frostline.drone.visit_client import VisitFailed
from tests.support.drone.teams import Teams, blank, page_of


@pytest.mark.slow
@pytest.mark.parametrize("before", ["totals", "start", "rosters", "flights", "motes", "health", "landings"])
@pytest.mark.parametrize("into", ["ab", "ba", "abb"])
def test_a_roll_call_since_the_backup_is_kept_or_allowed_for(tmp_path, monkeypatch, before, into):
    teams = Teams(tmp_path, monkeypatch)
    teams.fly("a")
    teams.copy("a", "b")
    teams.desk.kill(7)
    teams.desk.apart = {4, 5, 6}
    assert "version 1" in teams.fly("a", "--retire", 7, "--roll-call", over=range(4)).stdout
    teams.desk.until(2.05)
    assert teams.log(2, range(4)) <= teams.sealed_by_s.keys()
    path = teams.path("a")
    has_its_record = page_of(path, "rosters") < page_of(path, before)
    os.truncate(path, page_of(path, before) * PAGE_BYTES)
    for other in into[1:]:
        rosters = teams.merge(into[0], other).orders.rosters
        assert rosters.members.retired == {7} if has_its_record else rosters.keys.may_lack_retirements
    teams.fly(into[0], over=teams.desk.apart)
    teams.assert_true(into[0])


@pytest.mark.slow
@pytest.mark.parametrize("before", ["rosters", "flights"])
def test_a_backup_of_every_flight_gives_back_the_verdicts(tmp_path, monkeypatch, before):
    teams = Teams(tmp_path, monkeypatch, motes=6)
    teams.log(6)
    teams.fly("a")
    teams.copy("a", "b")
    os.truncate(teams.path("a"), page_of(teams.path("a"), before) * PAGE_BYTES)
    teams.merge("a", "b")
    assert teams.lasting("a") == teams.lasting("b") != set()
    teams.fly("a")
    assert teams.lasting("a") >= teams.lasting("b") and teams.told("a")["rosters"].staleness.upholders is None


def cut_after_a_roll_call(teams):
    teams.desk.apart = {5, 6, 7}
    assert "version 1" in teams.fly("a", "--roll-call", over=range(5)).stdout
    teams.desk.until(2.05)
    assert teams.log(2, range(5)) <= teams.sealed_by_s.keys()
    os.truncate(teams.path("a"), page_of(teams.path("a"), "rosters") * PAGE_BYTES)


@pytest.mark.slow
@pytest.mark.parametrize("backups", ["bc", "cb", "bcb"])
def test_no_second_backup_ends_that_doubt(tmp_path, monkeypatch, backups):
    teams = Teams(tmp_path, monkeypatch)
    for team in "bc":
        teams.fly("a")
        teams.copy("a", team)
    cut_after_a_roll_call(teams)
    for team in backups:
        assert teams.merge("a", team).orders.rosters.staleness.upholders is not None
    teams.fly("a", over=teams.desk.apart)
    teams.assert_true("a")


@pytest.mark.slow
@pytest.mark.parametrize("into", ["ab", "ba"])
def test_no_verdict_stays_that_the_lost_roll_call_had_made_false(tmp_path, monkeypatch, into):
    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    cut_after_a_roll_call(teams)
    teams.fly("b", over=teams.desk.apart)
    teams.merge(*into)
    teams.assert_true(into[0])


@pytest.mark.slow
@pytest.mark.parametrize("backups", ["bc", "cb"])
def test_a_whole_copy_ends_the_doubt_even_after_an_older_backup(tmp_path, monkeypatch, backups):
    teams = Teams(tmp_path, monkeypatch, motes=6)
    for team in "bc":
        teams.log(5)
        teams.fly("a")
        teams.copy("a", team)
    os.truncate(teams.path("a"), page_of(teams.path("a"), "rosters") * PAGE_BYTES)
    for team in backups:
        staleness = teams.merge("a", team).orders.rosters.staleness
    assert not staleness.has_missed_a_flight
    assert teams.lasting("a") == teams.lasting("c") != set()


@pytest.mark.slow
@pytest.mark.parametrize("flies_first", [False, True])
def test_an_older_backup_gives_its_verdicts_back_to_a_lost_list_of_flights(
    tmp_path, monkeypatch, flies_first
):
    teams = Teams(tmp_path, monkeypatch, motes=6)
    teams.log(6)
    teams.fly("a")
    teams.copy("a", "b")
    teams.fly("a")
    blank(teams.path("a"), page_of(teams.path("a"), "flights"))
    if flies_first:
        teams.fly("a", over=[0])
    teams.merge("a", "b")
    assert teams.lasting("a") >= teams.lasting("b") != set()


@pytest.mark.slow
@pytest.mark.parametrize(
    "shown_by", ["a recovery", "a recovery after the damage", "a recovery after a restore", "a merge"]
)
def test_but_none_that_was_voided_since(tmp_path, monkeypatch, shown_by):
    def lose_the_flights():
        blank(teams.path("b"), page_of(teams.path("b"), "flights"))

    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    teams.copy("a", "oldest")
    teams.desk.apart = {5, 6, 7}
    assert "version 1" in teams.fly("a", "--roll-call", over=range(5)).stdout
    teams.desk.until(2.05)
    assert teams.log(4.1, range(5)) <= teams.sealed_by_s.keys()
    teams.fly("b", over=teams.desk.apart)
    assert 2 in teams.lasting("b")  # falsely, and no mote that it met could know
    teams.copy("b", "c")
    if "after" in shown_by:
        lose_the_flights()
    if "restore" in shown_by:
        teams.merge("b", "oldest")
    with monkeypatch.context() as patch:  # so that the readings stay away
        patch.setattr(Collector, "pull_shares", break_off)
        teams.merge("b", "a") if "merge" in shown_by else teams.fly("b", "--recover", "0-7", over=[0])
    if "after" not in shown_by:
        lose_the_flights()
    teams.merge("b", "c")
    teams.assert_true("b")


def break_off(*_):
    raise VisitFailed
