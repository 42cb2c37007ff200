"""Archives merge in any order to one that has lost nothing, claims no more than is true, and flies on."""

import json
import random
import shutil
from contextlib import suppress
from dataclasses import replace

import pytest

from frostline.drone.archive import open_archive, open_for_flight
from frostline.drone.archive.saves import TWINS, saves_in, text_of
from frostline.drone.merging.merge import merge_archives
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.drone.archives import SURVEY, add_flight, close_early, reading, season, spoil, stored, told
from tests.support.drone.merge import FILE, in_every_order
from tests.support.states import with_fields

pytestmark = pytest.mark.slow

WINDOW_HOURS = 3


@pytest.fixture
def path(tmp_path):
    return season(tmp_path / "drone" / FILE, 2)


@pytest.fixture(autouse=True)
def with_blocks(monkeypatch):
    close_early(monkeypatch)


def copy_of(path, name):
    return shutil.copyfile(path, path.with_name(name))


@pytest.mark.tour
def test_three_teams_give_what_one_drone_would_have(path):
    teams = [add_flight(copy_of(path, f"{hour}"), hour, since=hour - 12) for hour in (36, 48, 60)]
    assert any(one.is_gap for one in told(teams[-1])["judged"])
    merged = told(in_every_order(teams))
    for hour in 36, 48, 60:
        add_flight(path, hour, since=hour - 12)
    assert merged == told(path) and not any(one.is_gap for one in merged["judged"])


def test_a_reading_is_sealed_if_either_knows_it_and_no_gap_is_closed_by_guess(path):
    first = add_flight(copy_of(path, "first"), 30, [reading(0, 25, "pending")], since=24)
    second = add_flight(copy_of(path, "second"), 50, [reading(0, 25)], since=40)
    with open_archive(in_every_order([first, second, path])) as archive:
        assert list(archive.readings())[6 * 24 :] == [reading(0, 25)] and archive.gaps() == [(27, 39)]


def test_a_backup_gives_back_no_verdict_that_was_since_taken_away(path):
    backup = copy_of(add_flight(path, 700, []), "backup")
    with open_for_flight(path) as archive, archive.saving():
        archive.begin_flight(SURVEY, (), 30 * HOUR_S, is_provisional=True)
        archive.date_flight(30 * HOUR_S)
        archive.void_covers(20 * HOUR_S, archive.rosters())
    assert told(in_every_order([path, backup])) == told(path)


@pytest.mark.parametrize("hour", [23, 35])
def test_a_backup_makes_good_the_damage_that_it_can(path, hour):
    backup = copy_of(path, "backup")
    before = told(add_flight(path, 36, [reading(0, 35)]))
    spoil(path, (lost := reading(int(hour == 23), hour)).payload)
    assert told(path)["judged"][hour].is_gap
    after = told(in_every_order([path, backup]))
    if hour == 23:
        assert after == before
    else:
        assert after["damage"] and after["judged"][hour].is_gap and lost not in after["readings"]


def test_a_backup_gives_back_lost_flights_and_a_lost_record(path):
    backup, before = copy_of(path, "backup"), told(path)
    spoil(path, b'"standing"', stored(path)["flights"][0][-1].to_bytes(8, signed=True))
    assert all(one.is_gap for one in told(path)["judged"]) and not told(path)["rosters"]
    assert told(in_every_order([path, backup])) == before


@pytest.mark.parametrize("later", ["voids covers", "is by 0.5.0", "is routine"])
def test_but_no_lost_cover_that_a_later_flight_may_have_voided(path, later):
    backup = copy_of(path, "backup")
    spoil(path, stored(path)["flights"][1][-1].to_bytes(8, signed=True))
    add_flight(path, 36, since=30)
    with open_for_flight(path) as archive, archive.saving():
        if later == "voids covers":
            archive.void_covers(0, archive.rosters())
            archive.keep_rosters(archive.rosters())
        elif later == "is by 0.5.0":
            for table in TWINS:
                archive.tables.replace(table, [(text_of(archive.rosters(), saves_in(archive.tables)),)])
    judged = told(in_every_order([path, backup]))["judged"]
    if later == "is routine":
        assert not any(one.is_gap for one in judged[:21])
    else:
        assert all(one.is_gap for one in judged[:30])


def test_what_made_one_team_doubt_the_motes_voids_the_others_flights_too(path):
    other = add_flight(copy_of(path, "other"), 36)
    with open_for_flight(add_flight(path, 48, since=48)) as archive:
        archive.keep_rosters(with_fields(archive.rosters(), doubted_s=dict.fromkeys(range(6), 48 * HOUR_S)))
    assert all(one.is_gap for one in told(in_every_order([path, other]))["judged"][24:48])


def test_an_older_backups_record_is_known_to_have_missed_a_flight(path):
    backup = copy_of(path, "backup")
    spoil(add_flight(path, 36), b'"standing"')
    rosters = told(in_every_order([path, backup]))["rosters"]
    assert rosters.staleness.upholders == set() and rosters.keys.may_lack_retirements


def test_a_merge_that_fails_or_is_refused_changes_nothing(path):
    def killed(*_):
        raise KeyboardInterrupt

    other, before = add_flight(copy_of(path, "other"), 36), path.read_bytes()
    with pytest.raises(KeyboardInterrupt):
        merge_archives(path, [other], SURVEY, killed)
    with pytest.raises(UserError, match="another survey"):
        merge_archives(path, [other], replace(SURVEY, master_key=b"another"))
    assert path.read_bytes() == before and len(list(path.parent.iterdir())) == 2
    with open_for_flight(path), pytest.raises(UserError, match="another flight"):
        merge_archives(path, [other], SURVEY)


# Over motes. The second team's laptop has the folder `backup`.


def deploy(folder, patch, motes=6, is_met_at_once=True):
    settings = "--readings-per-hour", 6, "--quorum", 3, "--holders", 3, "--window-hours", WINDOW_HOURS
    desk = Desk(folder, patch, ("--motes", motes, *settings), is_met_at_once)
    desk.provision()
    desk.start(*range(motes))
    desk.seal(0)
    assert desk.fly("--trust-clock").exit_code == 0
    shutil.copytree(folder / "drone", folder / "backup")
    desk.wait(600)
    return desk


@pytest.fixture
def desk(tmp_path, monkeypatch):
    return deploy(tmp_path, monkeypatch)


def merge(desk, *options):
    paths = [desk.folder / team / FILE for team in ("drone", "backup")]
    expected = stored(in_every_order(paths, read_survey(desk.survey)))
    home = desk.export("drone")[0] | {one.reading for one in told(paths[1])["readings"]}
    result = frostline("archive", "merge", desk.survey.parent, desk.folder / "backup", *options)
    assert stored(paths[0]) == expected and desk.export()[0] == home
    desk.wait(600)
    return result


def assert_flies_on(desk, motes, *options):
    reading = desk.seal(1)
    facts = desk.facts("--trust-clock", *options)
    readings, hours = desk.export()
    assert facts["motes"]["current"] == motes and not facts["has_old_record"]
    assert not facts["has_missed_a_flight"] and not facts["may_lack_retirements"]
    assert reading in readings and hours[desk.sealed[reading]] == "complete"
    assert "its sources' MACs" in frostline("archive", "check", desk.survey).stdout


def test_teams_that_took_turns_have_missed_no_flight_once_they_merge(desk):
    desk.seal(1)
    desk.fly_with_the_backup("--trust-clock")
    desk.seal(2)
    assert "OLD ARCHIVE: it lacks a flight" in desk.fly("--trust-clock", route=range(3)).stdout
    result = merge(desk)
    assert result.exit_code == 0 and "gained 1 flights" in result.stdout and "MISSED" not in result.stdout
    assert_flies_on(desk, 6, "--new-key")


def test_a_team_that_began_with_no_archive_leaves_no_mote_behind(tmp_path, monkeypatch):
    desk = deploy(tmp_path, monkeypatch, is_met_at_once=False)
    desk.until(WINDOW_HOURS + 2)
    assert desk.facts("--trust-clock")["motes"]["current"] == 6
    shutil.rmtree(tmp_path / "backup")
    desk.wait(600)
    desk.fly_with_the_backup("--trust-clock")
    merge(desk)
    current = desk.facts("--trust-clock")["motes"]["current"]
    desk.wait((WINDOW_HOURS + 1) * HOUR_S)
    assert_flies_on(desk, 6)
    assert current == 6


def test_the_flight_of_a_third_team_is_still_missed(desk, tmp_path):
    kept = (tmp_path / "drone" / FILE).read_bytes()
    desk.fly_with_the_backup("--trust-clock")
    desk.wait(600)
    desk.fly("--trust-clock", route=[1])
    (tmp_path / "drone" / FILE).write_bytes(kept)
    desk.wait(600)
    desk.fly("--trust-clock", route=range(3))
    assert "OLD ARCHIVE: some flight is in none" in merge(desk).stdout
    with pytest.raises(UserError, match="missed a flight"):
        desk.fly("--trust-clock", "--new-key")


def test_a_laptop_that_says_old_archive_goes_on_by_a_merge(desk):
    desk.kill(5)
    desk.fly_with_the_backup("--trust-clock", "--retire", 5, "--new-key")
    desk.seal(2)
    said = desk.fly("--trust-clock").stdout
    assert "OLD ARCHIVE: no mote counts" in said and "archive merge" in said
    facts = json.loads(merge(desk, "--json").stdout)
    assert facts["disputed"] == [5] and not facts["needs_recovery"]
    assert_flies_on(desk, 5)


@pytest.mark.parametrize(("order", "said"), [("--roll-call", "called the roll"), ("--new-key", "the key")])
def test_rival_orders_are_named_and_the_way_on_works(desk, order, said):
    desk.apart = {0, 1, 2}
    desk.fly("--trust-clock", order, "--retire", "3-5", route=range(3))
    desk.fly_with_the_backup("--trust-clock", order, "--retire", "0-2", route=range(3, 6))
    result = merge(desk)
    assert result.exit_code == 1 and "CONFLICT" in result.stdout and said in result.stdout
    assert "RETIRED BY ONE TEAM: motes 0-5" in result.stdout
    desk.apart = set()
    assert not desk.facts("--trust-clock", "--reinstate", "0-5")["has_a_cover"]
    desk.fly("--trust-clock", "--recover", "0-5")
    desk.fly("--trust-clock")
    desk.wait((WINDOW_HOURS + 1) * HOUR_S)
    assert_flies_on(desk, 6)


def test_a_flight_over_motes_that_the_other_team_wrote_off_lends_no_verdict(tmp_path, monkeypatch):
    desk = deploy(tmp_path, monkeypatch, 9)
    desk.apart = {6, 7, 8}
    desk.fly("--trust-clock", "--roll-call", route=2 * [*range(6)])
    desk.fly("--trust-clock", route=range(6))
    desk.wait(HOUR_S)
    sealed = desk.seal(0)
    desk.fly_with_the_backup("--trust-clock", route=range(6, 9))
    assert told(tmp_path / "backup" / FILE)["judged"][desk.sealed[sealed]].verdict == "complete"
    assert "keep only what is certain" in merge(desk).stdout
    readings, hours = desk.export()
    assert sealed not in readings and hours[desk.sealed[sealed]] == "unconfirmed"


def test_a_lost_archive_is_restored_by_the_same_command(desk, tmp_path):
    before = desk.export()
    shutil.rmtree(tmp_path / "drone")
    with pytest.raises(UserError, match="give --out"):
        frostline("archive", "merge", desk.survey, tmp_path / "backup")
    frostline("archive", "merge", desk.survey, tmp_path / "backup", "--out", tmp_path / "drone")
    assert desk.export() == before
    assert_flies_on(desk, 6)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
def test_no_merge_in_a_random_season_hides_a_sealed_reading(desk, seed):
    rng, taken, sealed_by_s = random.Random(seed), {}, {}
    for turn in range(12):
        desk.apart = set(rng.sample(range(6), rng.choice([0, 0, 1, 2])))
        taken |= {host.offer(): int(desk.now_s // HOUR_S) for host in desk.awake().values()}
        desk.wait(rng.uniform(0.5, 2) * HOUR_S)
        fates = {one for host in desk.hosts.values() for one, fate in host.notices if fate == "sealed"}
        sealed_by_s = dict.fromkeys(fates & taken.keys(), desk.now_s) | sealed_by_s
        if rng.random() < 0.3:
            desk.kill(mote := rng.randrange(6))
            desk.start(mote)
        fly = rng.choice([desk.fly, desk.fly_with_the_backup])
        orders = ["--roll-call"] * (rng.random() < 0.3)
        with suppress(UserError):  # an archive that proves old calls no roll
            fly("--trust-clock", *orders, route=rng.sample(range(6), rng.randint(2, 6)))
        if turn % 4 == 3:
            merge(desk)
            home, as_of = desk.export()[0], desk.as_of()
            for one in sealed_by_s.keys() - home:
                assert as_of.get(taken[one], 0) * HOUR_S < sealed_by_s[one]
    assert sealed_by_s
