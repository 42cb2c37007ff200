"""What `fly` asks of its operator."""

import json

import pytest

from tests.support.bench import SIX
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.drone.archives import spoil
from tests.support.statements import killed_when


@pytest.fixture
def desk(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch, SIX, is_met_at_once=False)
    desk.provision()
    desk.start(*range(6))
    assert desk.facts("--trust-clock")["warnings"] == []
    return desk


def test_warnings_come_last_in_the_order_in_which_to_act_and_each_says_what_to_do(desk):
    lines = desk.fly("--retire", 5, lead_hours=5, route=[5, *range(5)]).stdout.splitlines()
    clock, set_it, motes, switch_off = lines[-4:]
    assert clock.startswith("CHECK CLOCK: ") and "5.00 hours ahead" in clock
    assert set_it.startswith("  -> set this machine's clock right")
    assert motes.startswith("CHECK MOTES: retired but speaking: motes 5.")
    assert switch_off == "  -> switch them off and --retire them again, or --reinstate them"


def test_a_script_gets_the_same_warnings(desk):
    what, do = "no mote of this survey answered", "check the radio, its channel, and --wait"
    assert desk.facts(route=[])["warnings"] == [{"kind": "FLY AGAIN", "what": what, "do": do}]


def test_a_surveys_folder_stands_for_its_file(desk):
    flown = frostline("fly", desk.survey.parent, "--radio", "-", "--wait", 2, "--json")
    assert json.loads(flown.stdout)["flight"] == 1


def test_a_key_is_not_called_in_use_before_any_mote_is_told(desk):
    said = desk.fly("--trust-clock", "--retire", 5, "--new-key", route=range(4)).stdout
    assert "is in use" not in said and "FLY AGAIN: the key is NOT changed yet" in said
    said = desk.fly("--trust-clock").stdout
    assert "key: number 1 is in use" in said and "NOT changed" not in said


@pytest.mark.slow
@pytest.mark.parametrize("last", ["retired", "keyless", "alone", "sound"])
def test_nor_if_the_only_one_told_cannot_pass_it_on(desk, last):
    desk.fly("--trust-clock", "--new-key", route=range(5 + (last != "keyless")))
    desk.kill(4, 5)
    desk.apart = {5} if last == "alone" else set()
    desk.start(5)
    desk.wait(3600)
    orders = ("--retire", "5" if last == "retired" else "4") if last != "keyless" else ()
    said = desk.fly("--trust-clock", *orders, "--new-key", route=[0, 1, 2, 3, *[5] * 99]).stdout
    assert "roll call: the roster" in said and "is in use;" not in said
    assert ("has yet to spread" in said) == (last == "sound")
    assert ("the key is NOT changed yet" in said) != (last == "sound")


def test_nor_by_a_later_flight_over_a_mote_with_no_links(desk):
    desk.apart = {5}
    desk.fly("--trust-clock", "--retire", 4, "--new-key", route=range(4))
    assert "is in use" not in desk.fly("--trust-clock", route=[5]).stdout


def test_but_it_is_if_both_halves_of_a_split_mesh_were_told(desk):
    desk.apart = {3, 4, 5}
    desk.wait(8 * 3600)
    assert "key: number 1 is in use" in desk.fly("--trust-clock", "--new-key").stdout


def test_no_sortie_swallows_a_mote_that_the_file_lacks(desk):
    old = desk.survey.read_bytes()
    desk.provision("--add", 1)
    desk.survey.write_bytes(old)
    desk.start(6)
    for options, route in (("--sortie", "1/2"), [6, 0, 1, 2]), (("--sortie", "2/2"), [3, 4, 5]), ((), None):
        assert (
            "motes 6, which this survey's file lacks"
            in desk.fly("--trust-clock", *options, route=route).stdout
        )


@pytest.mark.slow
@pytest.mark.parametrize("warning", ["DAMAGED", "another flash"])
def test_nor_does_a_kill_swallow_a_warning(desk, warning):
    reading = desk.seal(0)
    desk.fly("--trust-clock")
    if warning == "DAMAGED":
        spoil(desk.folder / "drone/archive.sqlite", reading.encode())
    else:
        desk.kill(1)
        desk.wipe(1)
        desk.start(1)
    with killed_when(lambda archive: 1 in archive.reported_to(2)):
        desk.fly("--trust-clock")
    assert [warning in desk.fly("--trust-clock").stdout for _ in range(2)] == [True, False]


@pytest.mark.slow
def test_a_mote_that_is_added_after_all_were_named_is_not_retired_unsaid(desk):
    desk.fly("--trust-clock", "--new-key-for", "0-5")
    desk.provision("--add", 1)
    desk.start(6)
    assert "with --reinstate 6 --roll-call" in desk.fly("--roll-call", route=range(6)).stdout
    facts = desk.facts("--reinstate", 6, "--roll-call")
    assert facts["roster"]["motes"] == 7 and not facts["unnamed"]


def test_a_flight_that_sees_nothing_seal_says_so(desk):
    desk.kill(3, 4, 5)
    desk.awake()[1].offer()
    desk.wait(3600)
    assert not desk.facts("--trust-clock")["not_sealing"]
    desk.wait(4 * 3600)
    assert "CHECK MOTES: motes 1 have had readings pending" in desk.fly("--trust-clock").stdout


def test_it_says_so_in_the_air_until_a_roll_call_mends_it(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch, ("--motes", 9, "-k", 9, "--quorum", 4, "--holders", 3))
    desk.provision()
    desk.start(*range(9))

    def advice_after_two_hours(*options, **keys):
        for _ in range(4):
            desk.awake()[1].offer()
            desk.wait(1800)
        return "NOTHING IS SEALING" in desk.fly("--trust-clock", *options, **keys).stderr

    assert not advice_after_two_hours()
    desk.kill(5, 6, 7, 8)
    assert advice_after_two_hours("--sortie", "1/2", route=range(3))  # which has not landed
    assert not advice_after_two_hours("--roll-call", "--start-over")
    assert not advice_after_two_hours()


def test_a_reading_that_a_wipe_took_is_not_one_that_waits(desk):
    desk.awake()[1].offer()
    desk.fly("--trust-clock")
    desk.kill(1)
    desk.wipe(1)
    desk.start(1)
    desk.wait(5 * 3600)
    desk.awake()[1].offer()
    assert not desk.facts("--trust-clock")["not_sealing"]
