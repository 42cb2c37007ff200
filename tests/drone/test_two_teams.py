"""One history for each way in which a merge or a restore could pick the wrong side, or fail to add up."""

import csv
import shutil
from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from frostline.drone.archive import ARCHIVE, open_archive
from frostline.drone.collector import Collector
from frostline.drone.visit_client import VisitFailed
from frostline.errors import UserError
from frostline.formats.survey import BLOCK_BYTES
from tests.support.bench import blocks_of_stream
from tests.support.commands import frostline, told_in_json
from tests.support.drone.archives import spoil
from tests.support.drone.teams import Teams, blank, page_of, reports_in
from tests.support.statements import killed_after_reports

pytestmark = pytest.mark.slow

NEAR, FAR = range(4), range(4, 7)


@pytest.fixture
def teams(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    teams.log()
    teams.fly("a")
    return teams


def lose(teams, team, *tables):
    for page in [page_of(teams.path(team), table) for table in tables]:
        blank(teams.path(team), page)


def home(teams, team):
    return {one.reading for one in teams.told(team)["readings"]}


def assert_the_far_side_confirms_nothing(teams):
    assert teams.log(2, NEAR) <= teams.sealed_by_s.keys()
    teams.fly("a", over=FAR)
    teams.assert_true("a")


def test_a_backup_takes_no_newer_roster_from_an_archive_that_lost_its_flights(teams):
    teams.copy("a", "backup")
    teams.desk.kill(7)
    teams.desk.apart = set(FAR)
    teams.fly("a", "--retire", 7, "--roll-call", over=NEAR)
    record = teams.told("a")["rosters"]
    lose(teams, "a", "flights")
    teams.merge("a", "backup")
    assert teams.told("a")["rosters"] == record
    assert_the_far_side_confirms_nothing(teams)


def test_two_endings_of_one_flight_keep_the_roll_call_of_either(teams):
    teams.desk.kill(7)
    teams.fly("a", "--sortie", "1/3", "--retire", 7, over=NEAR)
    teams.copy("a", "b")
    teams.desk.apart = set(FAR)
    for sortie in *6 * ["2/3"], "3/3":
        teams.fly("b", "--sortie", sortie, over=FAR)
    teams.fly("a", "--sortie", "2/3", over=NEAR)
    teams.fly("a", "--sortie", "3/3", "--roll-call", over=NEAR)
    assert teams.merge("a", "b").orders.rosters.members.standing.version == 1
    assert_the_far_side_confirms_nothing(teams)


@pytest.mark.parametrize("lost", [["flights"], ["flights", "rosters", "rosters_copy"]])
def test_a_flight_whose_row_is_lost_is_not_taken_for_the_other_teams(teams, lost):
    teams.copy("a", "b")
    for team in "ab":
        teams.log()
        teams.fly(team)
    reports = sorted({*reports_in(teams.told("a")), *reports_in(teams.told("b"))})
    teams.copy("a", "backup")
    lose(teams, "a", *lost)
    for other, is_damaged in ("b", True), ("b", True), ("backup", None):
        teams.merge("a", other)
        said = teams.told("a")
        assert len(said["flights"]) == 4 and reports_in(said) == reports
        assert said["damage"] or not is_damaged


def restart_after_lasting_verdicts(teams):
    for _ in range(5):
        teams.log(motes=[0])
    teams.fly("a", over=NEAR)
    teams.desk.kill(*range(8))
    teams.desk.start(*range(8))
    for _ in range(2):
        teams.log()
        teams.fly("a")
    assert teams.lasting("a")
    return teams.lasting("a")


@pytest.mark.parametrize("order", ["--roll-call", "--new-key"])
@pytest.mark.parametrize("into", "ab")
def test_a_team_that_met_the_others_orders_withdraws_none_of_its_verdicts(teams, order, into):
    lasting = restart_after_lasting_verdicts(teams)
    teams.copy("a", "b")
    teams.desk.kill(7)
    teams.fly("a", order)
    assert "OLD ARCHIVE" in teams.fly("b").stdout and not teams.lasting("b") >= lasting
    teams.copy("b", "backup")
    for _ in range(2):
        teams.merge(into, "ab".replace(into, ""), "backup")
        assert teams.lasting(into) >= lasting
        teams.fly(into)


@pytest.mark.parametrize("table", ["flights", "missing"])
def test_nor_does_a_team_whose_archive_is_damaged(tmp_path, monkeypatch, table):
    teams = Teams(tmp_path, monkeypatch, 16, 11)
    teams.log(6, NEAR)
    teams.fly("a")
    teams.copy("a", "b")
    teams.fly("a")
    [lost, *_] = sorted(teams.log(2, NEAR))
    teams.fly("b")
    teams.log(2, NEAR)
    teams.fly("b", over=[8, 9])
    lasting = teams.lasting("a")
    spoil(teams.path("b"), lost.encode())
    lose(teams, "b", table)
    for _ in range(2):
        teams.merge("a", "b")
        assert lasting and teams.lasting("a") == lasting and teams.told("a")["damage"]
        teams.assert_true("a")
    teams.fly("a")
    assert lost in home(teams, "a")


@pytest.mark.parametrize("maker", "ac")
def test_a_key_that_a_team_has_met_is_explained_only_by_its_makers_archive(teams, maker):
    for team in "bc":
        teams.copy("a", team)
    teams.fly(maker, "--new-key", over=[0, 1])
    teams.fly("b")
    assert teams.merge("a", "b").orders.rosters.keys.may_lack_retirements == (maker == "c")
    teams.fly("a", "--roll-call")
    assert bool(teams.told("a")["rosters"].keys.key_epoch) == (maker == "a")


def test_a_third_teams_roster_is_not_explained_by_another_of_its_version(teams):
    for team in "bc":
        teams.copy("a", team)
    teams.desk.apart = {5, 6, 7}
    teams.fly("a", "--roll-call", over=range(5))
    teams.fly("c", "--roll-call", "--retire", "0-4", over=range(5, 8))
    teams.fly("b", over=range(5, 8))
    assert teams.merge("a", "b").orders.rosters.staleness.is_old


def test_an_archive_that_lost_its_record_keeps_no_cover_that_a_roll_call_overtook(teams):
    teams.copy("a", "b")
    teams.desk.apart = {5, 6, 7}
    teams.fly("a", "--roll-call", over=range(5))
    teams.log(5, NEAR)
    teams.fly("b", over=range(5, 8))
    lose(teams, "b", "rosters", "rosters_copy")
    teams.merge("a", "b")
    teams.assert_true("a")


def test_a_retirement_outlasts_a_merge_though_the_record_had_been_lost(teams):
    teams.copy("a", "backup")
    lose(teams, "a", "rosters", "rosters_copy")
    teams.desk.kill(7)
    teams.fly("a", "--retire", 7)
    record = teams.merge("a", "backup").orders.rosters
    assert record.members.retired == {7} and not record.staleness.is_lost


@pytest.mark.parametrize("is_retired_again", [False, True])
def test_a_mote_that_one_team_reinstated_is_not_presumed_silent(teams, is_retired_again):
    teams.fly("a", "--retire", 7, over=range(7))
    teams.copy("a", "b")
    teams.fly("b", "--reinstate", 7, over=NEAR)
    teams.fly("a", *("--retire", 7) * is_retired_again, over=FAR)
    record = teams.merge("a", "b").orders.rosters
    assert record.members.retired == record.members.speaking == ({7} if is_retired_again else set())


@pytest.mark.parametrize(("into", "other"), ["ab", "ba"])
@pytest.mark.parametrize("mistakes", [1, 2])
def test_a_reinstatement_takes_back_no_retirement_that_it_never_knew_of(teams, into, other, mistakes):
    teams.copy("a", "b")
    for order in ["--retire", "--reinstate"] * mistakes:
        teams.fly("b", order, 7, over=NEAR)
    teams.fly("a", "--retire", 7, over=FAR)
    for _ in range(2):
        assert teams.merge(into, other).orders.rosters.members.retired == {7}
    teams.copy(into, "before")
    teams.fly("before", over=NEAR)
    teams.fly(into, "--reinstate", 7)
    orders = teams.merge("before", into).orders
    assert not orders.rosters.members.retired and orders.taken_back == [7]


@pytest.mark.parametrize(("into", "other"), ["ab", "ba"])
@pytest.mark.parametrize("lead_hours", [5, -1])
@pytest.mark.parametrize("is_killed", [False, True])
def test_nor_is_one_that_the_others_undated_flight_has_heard(teams, into, other, lead_hours, is_killed):
    teams.copy("a", "b")
    teams.fly("a")
    teams.fly("a", "--retire", "6-7", over=range(6))
    teams.desk.forget_archives()
    with killed_after_reports([0, 7]) if is_killed else nullcontext():
        assert not teams.desk.facts(out="b", lead_hours=lead_hours, route=[7, 0, 1])["is_dated"]
    for _ in range(2):
        assert teams.merge(into, other).orders.rosters.members.speaking == {7}


@pytest.mark.parametrize("after_s", [-1_800, -30, 0, 30, 150])
def test_or_that_it_has_heard_with_a_slow_clock_that_was_confirmed(teams, after_s):
    """That clock shows so long after the take-off of the last flight that both have."""
    shown_s = teams.told("a")["flights"][-1].at_s + after_s
    teams.copy("a", "b")
    teams.log()
    teams.fly("a")
    teams.fly("a", "--retire", "6-7", over=range(6))
    teams.desk.forget_archives()
    lead_hours = (shown_s - teams.desk.now_s) / 3_600
    teams.desk.fly("--trust-clock", out="b", lead_hours=lead_hours, route=[7, 0, 1])
    assert 7 in teams.merge("a", "b").orders.rosters.members.speaking


def test_or_in_a_visit_that_broke_off(teams, monkeypatch):
    teams.copy("a", "b")
    teams.fly("a", "--retire", "6-7", over=range(6))
    with monkeypatch.context() as patch:
        patch.setattr(Collector, "pull_own", Mock(side_effect=VisitFailed))
        teams.fly("b", over=[7])
    assert teams.merge("a", "b").orders.rosters.members.speaking == {7}


def test_a_mended_layout_stays_whoever_flew_last(teams):
    def lay_out(names):
        with teams.desk.survey.with_name("motes.csv").open("w") as file:
            csv.writer(file).writerows(
                [("id", "name", "x", "y"), *((m, n, 100 * ord(n), 0) for m, n in enumerate(names))]
            )

    lay_out("ABCDEFGH")
    teams.fly("a", "--trust-layout")
    teams.copy("a", "b")
    lay_out("BACDEFGH")
    teams.fly("a", "--trust-layout")
    lay_out("ABCDEFGH")
    teams.fly("b")
    said = frostline("archive", "merge", teams.desk.survey, teams.path("a")).stdout
    with open_archive(teams.path("b")) as archive:
        assert archive.geography().names[:2] == ("B", "A") and archive.motes()[0].x == 100 * ord("B")
    assert "CHECK LAYOUT" in said


@pytest.mark.parametrize("is_card_out", [False, True])
def test_to_look_into_a_backup_leaves_the_surveys_archive(teams, tmp_path, is_card_out):
    survey, backup = teams.desk.survey, shutil.copy(teams.path("a"), tmp_path / "a" / "backup.sqlite")
    teams.log()
    teams.fly("a")
    if is_card_out:
        backup = shutil.move(tmp_path / "a", tmp_path / "out") / "backup.sqlite"
    said = frostline("archive", "merge", survey, backup, "--out", tmp_path / "look").stdout
    if is_card_out:
        with pytest.raises(UserError, match="is there no longer"):
            frostline("export", survey, "--out", tmp_path / "exports")
        shutil.move(tmp_path / "out", tmp_path / "a")
    assert told_in_json("export", survey, "--out", tmp_path / "exports")["readings"] == 16
    assert "the survey's archive stays" in said


def test_an_empty_file_is_not_mended_into_a_whole_archive(tmp_path):
    (path := tmp_path / ARCHIVE).touch()
    with pytest.raises(UserError, match="damaged beyond reading"):
        frostline("archive", "check", path, "--mend")


@pytest.mark.parametrize("table", ["frontiers", "head"])
def test_damage_to_what_no_verdict_reads_costs_none(teams, table):
    lasting = restart_after_lasting_verdicts(teams)
    lose(teams, "a", table)
    assert teams.told("a")["damage"] and teams.lasting("a") == lasting
    teams.log()
    teams.fly("a")
    assert teams.lasting("a") >= lasting


@pytest.mark.parametrize("then", ["an undated flight", "a merge"])
def test_the_first_visit_after_damage_fetches_again_what_that_took(teams, then):
    teams.copy("a", "b")
    teams.desk.apart = {5}
    pending = set().union(*(teams.log(0.01, [5]) for _ in range(5)))
    teams.fly("a", "--sortie", "1/2", over=[3])
    if then == "a merge":
        teams.fly("b", over=range(3))
    teams.fly("a", "--sortie", "2/2", over=[4, 5])
    spoil(teams.path("a"), max(pending).encode())
    if then == "a merge":
        teams.merge("a", "b")
    else:
        teams.desk.fly(out="a", lead_hours=2, route=range(5))
    assert not home(teams, "a") >= pending
    teams.fly("a")
    assert home(teams, "a") >= pending


def test_damage_takes_the_verdict_of_the_hour_to_which_a_reading_was_corrected(teams):
    teams.desk.kill(5)
    teams.desk.start(5, lead_hours=-2)
    [reading] = teams.log(1, [5])
    teams.fly("a")
    assert teams.told("a")["judged"][teams.hours[reading]].verdict == "complete"
    spoil(teams.path("a"), reading.encode())
    assert reading in teams.sealed_by_s.keys() - home(teams, "a")
    teams.assert_true("a")
    teams.fly("a")
    assert reading in home(teams, "a") and not any(one.is_gap for one in teams.told("a")["judged"][1:])


@pytest.mark.parametrize("orders", [(), ("--new-key",)])
def test_a_lost_archive_that_turns_up_after_a_recovery_only_adds_its_readings(teams, orders):
    teams.desk.kill(7)
    teams.fly("a", "--retire", 7, "--roll-call")
    teams.fly("new", "--recover", "0-6")
    teams.log(6)
    teams.fly("new", *orders)
    lasting = teams.lasting("new")
    assert not teams.merge("new", "a").orders.rosters.staleness.is_old
    assert lasting and teams.lasting("new") >= lasting and "OLD ARCHIVE" not in teams.fly("new").stdout


def test_a_read_error_after_a_restore_hides_no_reading_from_later_flights(teams, monkeypatch):
    def read_but_for_that_block(address, size):
        if address // BLOCK_BYTES == block:
            raise OSError("it cannot be read")
        return read(address, size)

    teams.copy("a", "backup")
    teams.desk.apart = {3}
    pending = set().union(*(teams.log(0.01, [3]) for _ in range(5)))
    teams.fly("a")
    flash = teams.desk.hosts[3].flash
    read, block = flash.read, blocks_of_stream(bytes(flash.image), "readings")[0]
    with monkeypatch.context() as patch:
        patch.setattr(flash, "read", read_but_for_that_block)
        teams.fly("backup")
    assert not pending & home(teams, "backup")
    teams.fly("backup")
    assert pending <= home(teams, "backup")


def test_a_copy_from_between_two_sorties_does_not_pass_for_the_newest_archive(teams):
    teams.fly("a", "--sortie", "1/2", over=NEAR)
    teams.copy("a", "backup")
    teams.fly("a", "--sortie", "2/2", "--roll-call", over=FAR)
    with pytest.raises(UserError, match="lacks the last flight"):
        teams.desk.fly("--trust-clock", "--sortie", "2/2", out="backup")


def test_a_damaged_backup_brings_no_damage_into_an_archive_that_has_all_of_it(teams):
    teams.copy("a", "b")
    for team in "bab":
        [*_, reading] = sorted(teams.log(2))
        teams.fly(team)
    teams.copy("b", "backup")
    teams.merge("a", "b")
    before = teams.told("a")
    spoil(teams.path("backup"), reading.encode())
    lose(teams, "backup", "flights")
    teams.merge("a", "backup")
    assert teams.told("a") == before


# Shares add up. It takes four of these motes to decode a page.


@pytest.fixture
def wide(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch, 16, 11)
    teams.copy("a", "b")
    sealed = {teams.desk.awake()[mote].offer() for mote in 3 * [*NEAR]}
    teams.log(2, ())
    assert sealed == teams.sealed_by_s.keys()
    return teams


def test_a_merge_decodes_what_the_teams_shares_allow_together(wide):
    wide.desk.kill(*NEAR)
    wide.fly("a", over=[4, 5])
    wide.fly("b", over=[10, 11])
    assert not home(wide, "a") | home(wide, "b")
    assert wide.merge("a", "b").readings == 12
    said = wide.told("a")
    assert {one.state for one in said["readings"]} == {"sealed"}
    assert "undecodable" not in {one.verdict for one in said["judged"]}


def test_a_backup_gives_back_the_shares_that_damage_took(wide):
    wide.desk.kill(*NEAR)
    wide.fly("a", over=[4, 5])
    wide.copy("a", "backup")
    wide.fly("a", over=[5])
    lose(wide, "a", "codewords")
    wide.merge("a", "backup")
    wide.fly("a", over=[10, 11])
    assert home(wide, "a") == wide.sealed_by_s.keys()


@pytest.mark.parametrize("how", ["sorties", "flights", "teams", "a killed flight"])
def test_copies_of_shares_add_up(wide, monkeypatch, how):
    def kill(*_):
        raise UserError("killed")

    desk, refilled = wide.desk, range(12, 16)
    for mote in refilled:
        desk.kill(mote)
        desk.wipe(mote)
        desk.apart = {mote, mote - 8}  # so that each has other shares to copy
        desk.frozen = set(refilled) - {mote}
        desk.start(mote)
        wide.log(2.5, ())
    desk.kill(*range(12))
    if how == "a killed flight":
        monkeypatch.setattr(Collector, "finish_decoding", kill)
        with pytest.raises(UserError, match="killed"):
            wide.fly("a")
    else:
        wide.fly("a", "--sortie", "1/2" if how == "sorties" else "1/1", over=refilled[:2])
        assert not home(wide, "a")
        wide.fly(
            "b" if how == "teams" else "a",
            "--sortie",
            "2/2" if how == "sorties" else "1/1",
            over=refilled[2:],
        )
    if how == "teams":
        wide.merge("a", "b")
    assert home(wide, "a") == wide.sealed_by_s.keys()
