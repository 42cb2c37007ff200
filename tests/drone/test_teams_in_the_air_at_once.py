"""A visit that falls within one of the record's own sorties may yet have been another team's."""

import json
import shutil

import pytest

from frostline.drone.archive import open_archive
from frostline.drone.state.stored import from_json, to_json
from frostline.drone.state.visit_names import VisitName
from frostline.drone.visit_client import VisitClient, VisitFailed
from frostline.formats.visit import TimeSync
from tests.support import desk
from tests.support.drone.teams import Teams
from tests.support.statements import (
    Killed,
    after_each_commit,
    killed_after_reports,
    killed_at_commit,
    killed_when,
)
from tests.support.states import with_fields

pytestmark = pytest.mark.slow


@pytest.fixture
def teams(tmp_path, monkeypatch):
    """Between a's visits to motes 0 and 1, b calls a roll of 9 and 4 to 8. Those five then seal."""

    def call(link, excused, real=desk._Link.call):
        if link._route == [0, 1] and 0 in excused:
            teams.desk.wait(600)
            teams.desk.forget_archives()
            said = teams.desk.fly("--trust-clock", "--roll-call", out="b", route=[9, 4, 5, 6, 7, 8])
            assert "version 1, of 6" in said.stdout
            teams.desk.wait(600)
        return real(link, excused)

    teams = Teams(tmp_path, monkeypatch, motes=10, quorum=4)
    teams.copy("a", "b")
    teams.copy("a", "c")
    teams.desk.apart = {4, 5, 6, 7, 8}
    monkeypatch.setattr(desk._Link, "call", call)
    teams.desk.fly("--trust-clock", out="a", route=[0, 1])
    teams.fly("b", over=teams.desk.apart)
    teams.desk.until(2.05)
    assert teams.log(4.1, [4]) <= teams.sealed_by_s.keys()
    return teams


def test_a_mote_tells_of_the_other_teams_flight(teams):
    assert "lacks a flight" in teams.fly("a", over=[9, 0, 1, 2, 3]).stdout
    teams.assert_true("a")


@pytest.mark.parametrize("is_met_again", [False, True])
def test_and_only_a_merge_with_that_team_ends_a_thirds_doubt(teams, is_met_again):
    assert "lacks a flight" in teams.fly("c", over=[9]).stdout
    if is_met_again:
        teams.fly("a", over=[9])
    assert teams.merge("a", "c").orders.rosters.staleness.upholders is not None
    teams.fly("a", over=[9, 0, 1, 2, 3])
    teams.assert_true("a")
    assert teams.merge("a", "b").orders.rosters.staleness.upholders is None


@pytest.mark.parametrize("end", [VisitFailed, Killed])
def test_but_its_own_time_is_no_strangers_for_lack_of_a_reply(tmp_path, monkeypatch, end):
    def ask(client, request, *more, real=VisitClient._ask):
        reply = yield from real(client, request, *more)
        if isinstance(request, TimeSync) and client.mote == 3:
            raise end
        return reply

    teams = Teams(tmp_path, monkeypatch)
    with monkeypatch.context() as patch, killed_at_commit(0):
        patch.setattr(VisitClient, "_ask", ask)
        teams.fly("a")
    assert teams.desk.hosts[3].mote.clock.visited_s > teams.told("a")["rosters"].clocks.set_s[3]
    assert "OLD ARCHIVE" not in teams.fly("a").stdout


def test_nor_is_a_visit_its_own_for_coming_seconds_after_that(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    for team in "ab":
        teams.desk.forget_archives()
        teams.desk.fly("--trust-clock", out=team, route=[3])
        teams.desk.wait(5)
    teams.log(1)
    assert "lacks a flight" in teams.fly("a", over=[3]).stdout


@pytest.mark.parametrize("end", ["it upholds the record", "it is killed"])
def test_nor_for_coming_before_the_sorties_last_visit(tmp_path, monkeypatch, end):
    def call(link, excused, real=desk._Link.call):
        if link._route == [6, 7] and 6 in excused:
            teams.desk.wait(600)
            teams.fly("b", over=[3])
        return real(link, excused)

    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    monkeypatch.setattr(desk._Link, "call", call)
    if "killed" in end:
        with killed_after_reports([7]):
            teams.desk.fly("--trust-clock", out="a", route=[6, 7])
    else:
        teams.fly("b", over=[0])
        teams.desk.forget_archives()
        teams.desk.fly("--trust-clock", out="a", route=range(8))
        assert teams.told("a")["rosters"].staleness.upheld_s
    assert teams.told("a")["rosters"].staleness.upholders is None
    teams.log(1)
    teams.fly("a", over=[3])
    assert teams.told("a")["rosters"].staleness.upholders is not None


def test_nor_for_coming_just_after_its_sortie_was_killed(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    with killed_after_reports([0]):
        teams.desk.fly("--trust-clock", out="a", route=[0, 1])
    teams.desk.wait(20)
    teams.fly("b", over=[3])
    teams.log(1)
    assert "lacks a flight" in teams.fly("a", over=[3]).stdout


def as_of_0_4_0(teams, team, **others):
    """Its visits had no names, and its record kept only when it had last set each mote."""
    with open_archive(teams.path(team), create=True) as archive:
        fields = json.loads(to_json(with_fields(archive.rosters(), **others)))
        del fields["unnamed_visits_s"]
        for state in (host.mote.state for host in teams.desk.hosts.values()):
            if (name := VisitName.unpack(state.visit_name)) and archive.has_made_visit(name):
                state.visit_name = b""
        archive.keep_rosters(from_json(json.dumps(fields)))


@pytest.mark.parametrize("route", [[6, 7], [3, 6, 7]])
@pytest.mark.parametrize("cause", ["a fast clock had set the mote", "0.4.0 flew it"])
def test_nor_for_falling_within_a_sortie(tmp_path, monkeypatch, cause, route):
    def call(link, excused, real=desk._Link.call):
        if link._route == [6, 7] and 6 in excused:
            teams.desk.wait(600)
            teams.fly("b", over=[3])
        return real(link, excused)

    teams = Teams(tmp_path, monkeypatch)
    if "fast" in cause:
        teams.desk.fly("--trust-clock", out="a", lead_hours=10)
    teams.copy("a", "b")
    monkeypatch.setattr(desk._Link, "call", call)
    assert "lacks a flight" not in teams.desk.fly("--trust-clock", out="a", route=route).stdout
    if "0.4.0" in cause:
        as_of_0_4_0(teams, "a")
    teams.log(1)
    assert "lacks a flight" not in teams.fly("a", over=[0, 6]).stdout
    assert "lacks a flight" in teams.fly("a", over=[3]).stdout


def visit_in_turn(teams, lead_s):
    """Team a, and a minute later b. Returns what a's next flight says."""
    teams.copy("a", "b")
    began_s = teams.desk.now_s
    teams.desk.fly("--trust-clock", out="a", route=[3])
    teams.desk.wait(began_s + 60 - teams.desk.now_s)
    teams.desk.forget_archives()
    teams.desk.fly("--trust-clock", out="b", route=[3], lead_hours=lead_s / 3_600)
    teams.log(1)
    return teams.fly("a", over=[3]).stdout


@pytest.mark.parametrize("lead_s", [-59, -60, -61, -70, -330, -600])
def test_nor_for_a_slow_clock_that_dates_it_beside_its_own(tmp_path, monkeypatch, lead_s):
    assert "lacks a flight" in visit_in_turn(Teams(tmp_path, monkeypatch), lead_s)


@pytest.mark.parametrize("commit", range(1, 26, 3))
def test_a_kill_makes_no_visit_of_its_own_a_strangers(tmp_path, monkeypatch, commit):
    teams = Teams(tmp_path, monkeypatch)
    with killed_at_commit(commit):
        teams.fly("a")
    assert "OLD ARCHIVE" not in teams.fly("a").stdout


@pytest.mark.parametrize("lead_hours", [0, 10])
def test_nor_does_a_rollback(tmp_path, monkeypatch, lead_hours):
    teams = Teams(tmp_path, monkeypatch)
    teams.desk.fly("--trust-clock", out="a", lead_hours=lead_hours)
    image = bytes(teams.desk.hosts[3].flash.image)
    for _ in range(2):
        teams.log(1)
        teams.fly("a")
    teams.desk.hosts[3].flash.image[:] = image
    teams.desk.kill(3)
    teams.desk.start(3)
    assert "OLD ARCHIVE" not in teams.fly("a").stdout


@pytest.mark.parametrize("options", [["--roll-call"], ["--sortie", "1/2"], []], ids=str)
def test_a_copy_from_mid_sortie_lacks_the_rest_if_a_roll_call_may_follow(tmp_path, monkeypatch, options):
    def copy(archive):
        if [*archive.reported_to(1)] == [0]:
            teams.copy("a", "b")

    teams = Teams(tmp_path, monkeypatch)
    with after_each_commit(copy):
        teams.desk.fly("--trust-clock", *options, out="a", route=range(8))
    teams.log(1)
    assert ("lacks a flight" in teams.fly("b", "--start-over", over=[3]).stdout) == bool(options)
    assert teams.merge("a", "b").orders.rosters.staleness.upholders is None


def test_and_if_the_rest_has_erased_a_motes_word_of_a_third_team(tmp_path, monkeypatch):
    def copy(archive):
        if [*archive.reported_to(1)] == [0] and not archive.rosters().staleness.has_missed_a_flight:
            teams.copy("a", "b")

    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "c")
    teams.fly("c", over=[3])
    teams.desk.forget_archives()
    with after_each_commit(copy):
        teams.desk.fly("--trust-clock", out="a", route=range(4))
    assert "lacks a flight" in teams.fly("b", over=[3]).stdout


def test_a_file_without_its_log_lacks_no_visit_of_a_killed_routine_flight(tmp_path, monkeypatch):
    def is_due(archive):
        shutil.copy(teams.path("a"), teams.path("b"))
        return 3 in archive.reported_to(1)

    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    with killed_when(is_due):
        teams.fly("a")
    assert "OLD ARCHIVE" not in teams.fly("b", over=range(4)).stdout


def test_a_mote_keeps_the_name_of_its_last_visit_through_a_restart(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    teams.fly("b", over=[3])
    teams.desk.kill(3)
    teams.desk.start(3)
    assert "lacks a flight" in teams.fly("a", over=[3]).stdout


@pytest.mark.parametrize("mote", [3, 0], ids=["of that mote", "that ended a sortie"])
@pytest.mark.parametrize("earlier", ["a", "ab"])
def test_a_visit_seconds_after_one_by_0_4_0_is_doubted(tmp_path, monkeypatch, mote, earlier):
    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    teams.desk.fly("--trust-clock", out="a", route=[mote])
    teams.desk.wait(5)
    teams.fly("b", over=[3])
    for team in earlier:
        as_of_0_4_0(teams, team)
    said = teams.fly("a", over=[3]).stdout
    assert ("lacks a flight" if earlier == "a" else "may have been another team's") in said
    assert teams.told("a")["rosters"].staleness.has_missed_a_flight
    assert not teams.merge("a", "b").orders.rosters.staleness.has_missed_a_flight


def forget_a_visit(teams, flown_on_s):
    """As 0.4.0 did, if it was killed or lost the reply. Returns what the next flight says."""
    before_s = teams.told("a")["rosters"].clocks.set_s[3]
    teams.log(4)
    teams.fly("a")
    rosters = teams.told("a")["rosters"]
    rosters.clocks.in_the_air_s[max(rosters.clocks.in_the_air_s)] += flown_on_s
    as_of_0_4_0(
        teams, "a", set_s=rosters.clocks.set_s | {3: before_s}, in_the_air_s=rosters.clocks.in_the_air_s
    )
    teams.log(4)
    return teams.fly("a").stdout


@pytest.mark.parametrize("flown_on_s", [0, 600], ids=["it was killed", "it lost the reply"])
def test_a_visit_that_0_4_0_did_not_record_is_not_called_a_missed_flight(tmp_path, monkeypatch, flown_on_s):
    teams = Teams(tmp_path, monkeypatch)
    teams.desk.kill(7)
    assert "OLD ARCHIVE" not in forget_a_visit(teams, flown_on_s)


def test_a_visit_that_0_4_0_did_not_record_costs_no_verdict_once_all_are_met(tmp_path, monkeypatch):
    forget_a_visit(teams := Teams(tmp_path, monkeypatch), flown_on_s=600)
    rosters = teams.told("a")["rosters"]
    assert rosters.staleness.upheld_s and rosters.staleness.upholders is None
    assert teams.lasting("a") >= set(range(1, 6))


def test_a_fast_flight_with_0_4_0_stays_its_own_once_it_is_put_right(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    teams.desk.fly("--trust-clock", out="a", lead_hours=10)
    as_of_0_4_0(teams, "a")
    for motes in range(4), range(4, 8):
        assert "OLD ARCHIVE" not in teams.fly("a", over=motes).stdout


@pytest.mark.parametrize("lead_hours", [0, 30, -0.9])
@pytest.mark.parametrize("options", [["--trust-clock"], []], ids=["confirmed", "proved by the other motes"])
def test_a_witness_takes_back_the_verdicts_of_flights_since_the_roll_call(
    tmp_path, monkeypatch, lead_hours, options
):
    teams = Teams(tmp_path, monkeypatch, motes=14, quorum=4)
    desk = teams.desk
    teams.copy("a", "b")
    desk.apart, written_off = set(range(1, 8)), range(8, 14)
    desk.fly("--trust-clock", "--roll-call", out="a", route=range(8), lead_hours=lead_hours)
    teams.fly("a", over=desk.apart)
    desk.until(2.05)
    assert teams.log(4.1, [1]) <= teams.sealed_by_s.keys()
    teams.fly("b", over=written_off)
    assert 2 in teams.lasting("b")  # falsely, and no mote that it met could know
    teams.log(1, [])
    assert "lacks a flight" in desk.fly(*options, out="b", route=[0, *written_off]).stdout
    teams.assert_true("b")
