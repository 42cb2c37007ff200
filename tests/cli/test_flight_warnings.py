"""What `fly` asks of its operator."""

import json

import pytest

from tests.support.bench import SIX
from tests.support.commands import frostline
from tests.support.desk import Desk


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
