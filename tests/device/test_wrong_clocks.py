"""What a wrong clock has dated is taken back, and nothing else is."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from frostline.device.clock import SurveyClock
from frostline.drone.archive import open_archive, open_for_flight
from frostline.drone.coverage import date_of
from tests.support.commands import frostline
from tests.support.statements import Field, killed_after_reports
from tests.support.states import with_fields

pytestmark = pytest.mark.slow


@pytest.fixture
def field(tmp_path, monkeypatch) -> Field:
    """At hour 6, after two good flights."""
    field = Field(tmp_path, monkeypatch)
    for _ in range(2):
        field.fly("--trust-clock")
        field.log(3, 0)
    return field


def undated(field: Field) -> list[int]:
    with open_archive(field.path) as archive:
        return list(archive.undated_flights())


def lose_readings_of(field: Field, mote: int) -> None:
    field.apart = {mote}
    field.log(2, mote)
    field.restart(mote, wipes=True)
    field.apart = set()


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_fast_clock_loses_its_dates_though_they_have_passed(field: Field, has_restarted):
    route = [0, 1]
    field.fly("--trust-clock", lead_hours=8, route=range(5))
    field.log(0.5)
    assert field.facts(lead_hours=8, route=range(1, 5))["is_dated"]
    field.apart = {0, 1}
    field.log(9, 5)
    field.restart(*route * has_restarted)
    facts = field.facts("--trust-clock", route=route)
    assert facts["clock"]["misdated_flights"] == [2, 3] and facts["next_flight"]["due_at"] == 3 + 48
    assert not field.hold()


@pytest.mark.parametrize("were_motes_wrong", [False, True])
def test_a_slow_clock_loses_its_dates_and_hides_no_loss(field: Field, were_motes_wrong):
    lose_readings_of(field, 4)
    field.restart(*field.all if were_motes_wrong else (), jump_hours=-5)
    field.log(3, 0)
    field.fly("--trust-clock", lead_hours=-3)
    field.log(1, 0)
    assert field.facts("--trust-clock")["clock"]["misdated_flights"] == [2]
    assert list(field.hold()) == list(range(1, 13)) or were_motes_wrong


@pytest.mark.parametrize("sortie", ["1/1", "1/2", "2/2"])
def test_a_killed_sortie_dates_nothing_by_a_clock_that_nobody_upheld(field: Field, sortie):
    if sortie == "2/2":
        field.fly("--trust-clock", "--sortie", "1/2", route=[0, 1])
    with killed_after_reports([3, 4]):
        field.fly("--sortie", sortie, lead_hours=3, route=[3, 4])
    field.apart = {4}
    field.log(2, 4)
    field.kill(4)
    field.hold()
    with open_archive(field.path) as archive:
        assert archive.motes()[3].heard_s is None
    field.log(2)
    assert field.facts("--trust-clock", "--sortie", sortie)["is_dated"]
    field.hold()


@pytest.mark.parametrize("lead_hours", [8, -2])
def test_a_merge_takes_back_what_the_other_team_has_shown_wrong(field: Field, lead_hours):
    shutil.copytree(field.folder / "drone", field.folder / "backup")
    lose_readings_of(field, 4)
    field.fly("--trust-clock", lead_hours=lead_hours, route=range(5))
    field.apart = {0, 1}
    field.log(2, 5)
    field.fly_with_the_backup("--trust-clock", route=[0, 1])
    frostline("archive", "merge", field.survey.parent, field.folder / "backup/archive.sqlite")
    assert len(undated(field)) == 1 and not field.hold()


def test_the_motes_that_a_wrong_clock_has_set_do_not_uphold_it_again(field: Field):
    field.fly("--trust-clock", lead_hours=2)
    field.log(3, 0)
    field.fly("--trust-clock", route=[0, 1])
    field.log(1, 0)
    assert "only since a wrong clock has set them" in field.fly(lead_hours=2).stdout
    field.hold()


@pytest.mark.parametrize("serviced", [[5], [4, 5]], ids=str)
def test_motes_whose_system_clocks_are_put_right_cost_no_flight_its_date(field: Field, serviced):
    field.restart(*field.all, jump_hours=2)
    for _ in range(2):
        field.fly("--trust-clock")
        field.log(5, 0)
    field.restart(*serviced, jump_hours=-2)
    field.fly("--trust-clock", route=serviced)
    assert len(serviced) > 1 or not undated(field)
    field.log(1)
    assert field.facts()["is_dated"] and not undated(field) and 7 in field.hold()


@pytest.mark.parametrize("lead_hours", [0, 8])
def test_a_clock_that_flies_with_two_copies_is_one_clock(field: Field, lead_hours):
    shutil.copytree(field.folder / "drone", field.folder / "backup")
    for fly in field.fly_with_the_backup, field.fly:
        fly("--trust-clock", lead_hours=lead_hours)
        field.log(0.5)
    frostline("archive", "merge", field.survey.parent, field.folder / "backup/archive.sqlite")
    field.log(9, 5)
    field.fly("--trust-clock", route=[0, 1], lead_hours=0 if lead_hours else 3)
    assert undated(field) == ([2, 3] if lead_hours else [])


@pytest.mark.parametrize("route", [[0, 1], [5]], ids=["by that flight", "by the next"])
def test_a_fast_clock_is_found_out_though_a_right_one_flies_at_its_very_time(field: Field, route):
    began_s = field.now_s
    field.fly("--trust-clock", lead_hours=12, route=[2, 3, 4, *5 * [4], 0, 1])
    field.wait(began_s + 12 * 3600 + 1 - field.now_s)
    field.fly("--trust-clock", route=route)
    field.log(1)
    field.fly("--trust-clock", route=[0, 1])
    assert undated(field) == [2]


def test_a_few_motes_that_were_never_set_prove_no_clock_against_the_rest(field: Field):
    field.restart(*field.all, jump_hours=0.2)
    field.fly("--trust-clock")
    field.log(1)
    field.restart(4, 5, jump_hours=7.8, wipes=True)
    assert field.facts("--trust-clock", lead_hours=8)["clock"]["agreeing"] == 2
    field.log(9)
    field.fly("--trust-clock", route=[0, 1])
    assert undated(field) == [3]


def test_the_loss_of_the_record_gives_a_wrong_clock_no_date_back(field: Field):
    field.fly("--trust-clock", lead_hours=2)
    field.log(3)
    field.fly("--trust-clock", route=[0, 1])
    field.path.write_bytes(field.path.read_bytes().replace(b'"standing"', b'"standinG"'))
    with open_archive(field.path) as archive:
        assert archive.has_lost_its_rosters() and 2 in archive.undated_flights()


def test_no_one_mote_undates_a_flight_and_no_power_cut(field: Field):
    field.restart(*field.all, jump_hours=-1)
    field.fly("--trust-clock")
    field.log(5, 0)
    field.fly()
    for hours in 4, -3:
        field.log(0.5)
        field.jump(hours, 2)
        field.fly("--trust-clock", route=[2])
    assert 7 in field.hold()
    field.restart(*field.all, down_hours=2, jump_hours=-2)
    assert not field.facts("--trust-clock")["clock"]["misdated_flights"] and not undated(field)


def test_a_clock_gets_its_dates_back_when_the_one_that_disputed_it_proves_wrong(field: Field):
    field.restart(*field.all, jump_hours=-1)
    for lead_hours, wrong in (0, []), (-2, [2]), (0, [3]):
        field.fly("--trust-clock", lead_hours=lead_hours)
        assert undated(field) == wrong
        field.log(4, 0)


def test_one_wrong_mote_does_not_part_the_clocks_of_two_sorties(field: Field):
    field.fly("--trust-clock", "--sortie", "1/2", "--roll-call", route=range(3))
    field.restart(0, jump_hours=-1)
    facts = field.facts("--trust-clock", "--sortie", "2/2", route=[0, 3, 4, 5])
    assert facts["is_dated"] and facts["roll_call"]["stands"] and 5 in field.hold()


@pytest.mark.parametrize(
    ("name", "flights"), [("fast", [1]), ("slow", [1]), ("killed", [1]), ("right", []), ("lone", [1])]
)
def test_an_archive_of_0_4_0_is_put_right_when_it_is_opened(tmp_path, name, flights):
    with tarfile.open(Path(__file__).with_name("earlier") / "0.4.0-clocks.tar.xz") as packed:
        packed.extractall(tmp_path, filter="data")
    with open_archive(tmp_path / f"{name}.sqlite") as archive:
        assert list(archive.undated_flights()) == flights
        assert sorted({one.flight for one in archive.health() if not one.is_dated}) == flights
        assert not any(one.complete_until_flight in flights for one in archive.judged())


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def test_an_earlier_releases_archive_marks_what_its_visits_found_wrong(tmp_path, version):
    with tarfile.open(Path(__file__).with_name("earlier") / f"{version}-wrong-times.tar.xz") as packed:
        packed.extractall(tmp_path, filter="data")
    taken = json.loads((tmp_path / "taken.json").read_text())
    with open_archive(tmp_path / "archive.sqlite") as archive:
        found = {one.reading: one for one in archive.readings()}
    assert found.keys() == taken.keys()
    for reading, (mote, flight, at_s) in taken.items():
        one = found[reading]
        earliest_s, latest_s = one.between_s or (one.at_s - 60, one.at_s + 60)
        assert earliest_s <= at_s <= latest_s
        assert one.is_in_doubt == (mote > 0 and flight == 1)


def test_a_confirmed_clock_from_before_good_flights_undates_them_only_while_it_stands(field: Field):
    field.log(2, 0)
    field.fly()
    lasting = [hour for hour in field.hold() if hour <= 4]
    field.restart(*field.all)
    field.fly("--trust-clock", lead_hours=-7)
    assert lasting and undated(field) == [1, 2]
    field.log(1)
    assert field.facts("--trust-clock")["clock"]["misdated_flights"] == undated(field) == [3]
    assert lasting == list(field.hold())


@pytest.mark.parametrize("lead_hours", [8, -2])
def test_the_first_motes_of_a_sortie_do_not_outvote_the_rest(tmp_path, monkeypatch, lead_hours):
    field = Field(tmp_path, monkeypatch, ("--motes", 9, "-k", 9, "--quorum", 4, "--holders", 3))
    field.log(3)
    field.fly("--trust-clock")
    field.restart(0, 1, jump_hours=lead_hours)
    assert not field.facts("--sortie", "1/3", route=range(5), lead_hours=lead_hours)["is_dated"]
    assert undated(field) == [1] and not any(host.mote.clock.correction_s for host in field.hosts.values())


def test_sorties_set_clocks_with_no_word_from_the_operator(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch, ("--motes", 9, "-k", 9, "--quorum", 4, "--holders", 3))
    for hours in 0, 4:
        field.log(hours, 0, 1)
        for number in range(3):
            flown = field.fly("--sortie", f"{number + 1}/3", route=range(3 * number, 3 * number + 3))
    assert flown.exit_code == 0 and list(field.hold()) == [1, 2, 3, 4]


def test_a_wrong_clock_at_the_first_flight_after_an_upgrade_does_not_put_the_numbers_off(field: Field):
    assert not field.facts(lead_hours=9_000)["is_dated"]
    with open_for_flight(field.path) as archive:  # as that flight notes it in an upgraded survey
        ((began_s,),) = archive.tables.run("SELECT began_s FROM flights WHERE flight = 2")
        archive.keep_rosters(with_fields(archive.rosters(), numbered_s=date_of(began_s)))
    field.log(1, 5)
    field.hosts[5].mote.source.next_number += 1
    field.fly("--trust-clock")
    field.log(1, 5)
    assert "MISSING: motes 5 took 1 readings" in field.fly().stdout


def test_one_mote_that_is_put_right_by_hand_clears_no_wrong_clock(field: Field):
    field.fly("--trust-clock", lead_hours=2)
    field.log(3)
    field.fly("--trust-clock", route=range(5))
    field.restart(5, down_hours=1, jump_hours=-2)
    assert field.facts()["is_dated"] and undated(field) == [2]


def test_one_mote_beside_a_blank_one_undates_nothing(field: Field):
    field.restart(*field.all, jump_hours=2)
    field.fly("--trust-clock")
    field.restart(5, down_hours=1, jump_hours=-2)
    field.restart(4, jump_hours=-2, wipes=True)
    field.fly("--trust-clock", route=[4, 5])
    assert not undated(field)


def test_a_mote_that_falls_back_twice_withdraws_no_verdict(field: Field):
    field.jump(-1, 1)
    field.fly("--trust-clock", route=[1])
    field.log(1, 0)
    field.restart(*field.all)
    for hours in 1, 6:
        field.log(hours, 0)
        field.fly()
    before = field.hold()
    field.jump(-6, 1)
    field.log(1, 0)
    field.fly()
    assert 9 in before and before.keys() <= field.hold().keys()


def test_a_slow_clock_that_shows_an_earlier_flights_time_is_found_out(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.log(1)
    field.fly("--trust-clock")
    field.log(3)
    for _ in range(2):
        field.fly("--trust-clock", lead_hours=-2.995)
        field.log(1)
    named = field.facts("--trust-clock")["clock"]["misdated_flights"]
    assert named == [1, 2]


def test_readings_that_died_with_a_mote_that_had_jumped_are_named_at_their_true_time(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.fly("--trust-clock")
    field.log(1, 2)
    field.jump(3, 2)
    field.log(3, 2)
    field.apart = {2}
    field.log(1, 2)
    field.kill(2)
    field.log(4)
    field.fly("--trust-clock")
    field.hold()


def test_a_clock_that_only_seems_slow_hides_no_loss(field: Field):
    field.fly("--trust-clock", lead_hours=0.5)
    lose_readings_of(field, 4)
    field.log(2, 4)
    field.fly("--trust-clock", lead_hours=-3)
    field.restart(0, 1, 2, 3, 5, down_hours=1)
    field.fly("--trust-clock")
    assert 3 not in undated(field)
    field.hold()


def test_a_second_witness_that_has_jumped_does_not_silence_the_first(field: Field):
    field.fly("--trust-clock", lead_hours=2, route=[0, 1])
    field.jump(5, 1)
    field.log(3)
    assert field.facts()["clock"]["misdated_flights"] == [2]


def test_a_slow_clock_that_met_one_mote_displaces_no_flight_for_good(field: Field):
    field.fly("--trust-clock", lead_hours=-5, route=[5])
    field.restart(5, wipes=True, down_hours=1)
    assert field.facts()["is_dated"] and undated(field) == [2]


@pytest.mark.parametrize("by", ["the drone", "a jump"])
def test_a_clock_that_was_ahead_until_a_wipe_hides_no_loss(field: Field, by):
    field.fly("--trust-clock", lead_hours=3) if by == "the drone" else field.jump(3, 4)
    field.log(4, 4)
    lose_readings_of(field, 4)
    field.log(4)
    field.fly("--trust-clock")
    field.hold()


@pytest.mark.parametrize("options", [(), ("--roll-call", "--sortie", "1/2"), ("--recover", "0-5")], ids=str)
@pytest.mark.parametrize("has_flown", [False, True])
def test_a_clock_from_before_the_survey_collects_all(tmp_path, monkeypatch, has_flown, options):
    field, hours = Field(tmp_path, monkeypatch), -500_000
    if has_flown:
        field.fly("--trust-clock")
    field.log(3, 0, 5)
    field.log(1)
    with monkeypatch.context() as patch:
        patch.setattr(SurveyClock, "now_s", lambda _: hours * 3600)
        flown = field.fly(*options, lead_hours=hours, route=range(5))
    assert flown.exit_code == 1 and "CHECK CLOCK: the flight has no date" in flown.stdout
    assert not field.hold() and field.home == field.taken_s.keys() == field.export()[0]
    assert max(abs(field.error_s(mote)) for mote in field.all) < 60
    assert field.facts()["is_dated"]


def test_and_a_roll_call_finishes_its_recovery(field: Field):
    shutil.rmtree(field.path.parent)
    field.forget_archives()
    field.fly("--recover", "0-5", lead_hours=-500)
    assert field.facts("--roll-call")["key"]["in_use"] == 1
