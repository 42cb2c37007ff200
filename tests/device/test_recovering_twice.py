"""A recovery that knows nothing of an earlier one must still make the newer key."""

import shutil

import pytest

from tests.support.device.recovering_twice import desk, lose_the_archive, recovers, wipe
from tests.support.statements import killed_after_reports

__all__ = ["desk"]  # a fixture

pytestmark = pytest.mark.slow


def test_one_flight_recovers(desk):
    assert recovers(desk)


def test_two_flights_do_and_bring_all_home(desk):
    assert recovers(desk) or recovers(desk)
    desk.seal(1)
    desk.fly()
    assert desk.export()[0] == set(desk.sealed)


def keys_in_use(desk, motes):
    return {desk.hosts[mote].mote.keys.key for mote in motes}


def assert_all_seal_and_come_home(desk, motes):
    assert len(keys_in_use(desk, motes)) == 1
    readings = set(map(desk.seal, motes))
    assert "OLD ARCHIVE" not in desk.fly().stdout and desk.export()[0] >= readings


@pytest.mark.parametrize("wiped", [[0], [0, 1, 2], [0, 1, 2, 3, 4], [1, 3]])
def test_one_flight_recovers_though_the_first_motes_lack_the_last_key(desk, wiped):
    before = keys_in_use(desk, [5])
    wipe(desk, *wiped)
    facts = desk.facts("--recover", "0-5")
    assert facts["roll_call"]["stands"] and facts["roster"]["motes"] == 6
    assert before.isdisjoint(keys_in_use(desk, range(6)))
    assert_all_seal_and_come_home(desk, range(6))


def test_and_so_does_one_of_two_sorties(desk):
    wipe(desk, 0)
    for sortie, orders, desk.frozen in ("1/2", ("--recover", "0-5"), {3, 4, 5}), ("2/2", (), {0, 1, 2}):
        facts = desk.facts("--trust-clock", "--sortie", sortie, *orders)
    desk.frozen = set()
    desk.wait(3_600)
    assert facts["roster"]["motes"] == 6
    assert len(keys_in_use(desk, range(6))) == 1


@pytest.mark.parametrize(
    ("wiped", "again"), [([], ()), ([], ("--recover", "0-5")), ([0], ("--recover", "0-5"))]
)
def test_even_if_its_first_sortie_is_killed_and_flown_again(desk, wiped, again):
    assert recovers(desk)  # so that the last visits are well after the survey's start
    lose_the_archive(desk)
    wipe(desk, *wiped)
    desk.wait(600)
    with killed_after_reports([0]):
        desk.fly("--sortie", "1/2", "--recover", "0-5")
    desk.frozen = {3, 4, 5}
    assert desk.facts("--sortie", "1/2", *again)["paused"]
    desk.frozen = {0, 1, 2}
    assert desk.facts("--sortie", "2/2")["key"]["in_use"]


@pytest.mark.parametrize("has_missed_a_flight", [False, True])
def test_one_with_a_slow_clock_allows_for_just_the_visits_that_it_was_told_of(desk, has_missed_a_flight):
    desk.until(5)
    assert recovers(desk)
    lose_the_archive(desk)
    desk.wait(600)
    assert not desk.facts("--recover", "0-5", lead_hours=-4)["is_dated"]
    if has_missed_a_flight:
        shutil.copytree(desk.folder / "drone", desk.folder / "backup")
        desk.fly_with_the_backup("--trust-clock")
        desk.wait(600)
    assert bool(desk.facts("--roll-call")["key"]["in_use"]) != has_missed_a_flight


def test_a_mote_that_it_cannot_go_back_to_is_no_member_until_it_has_the_key(desk):
    wipe(desk, 0)
    facts = desk.facts("--trust-clock", "--recover", "0-5", route=range(6))
    assert facts["roll_call"]["stands"] and facts["roster"]["motes"] == 5
    assert facts["owed_key"] == desk.facts()["owed_key"] == [0]
    assert desk.facts("--roll-call", "--give-key", 0)["roster"]["motes"] == 6
    assert_all_seal_and_come_home(desk, range(6))


def test_a_mote_that_is_not_named_gets_neither_key(desk):
    wipe(desk, 0, 1)
    assert desk.facts("--recover", "1-5")["roll_call"]["stands"]
    keys = desk.hosts[0].mote.keys
    assert (keys.key, keys.next_key) == (desk.hosts[0].config.mesh_key, b"")


def test_a_recovery_hours_after_the_last_needs_no_mote_with_that_key_in_its_first_sortie(desk):
    desk.wait(3 * 3_600)
    wipe(desk, 0)
    assert desk.facts("--trust-clock", "--sortie", "1/2", "--recover", "0-5", route=[0])["paused"]
    assert recovers(desk, "--trust-clock", "--sortie", "2/2")
    assert_all_seal_and_come_home(desk, range(6))
