"""A mesh that cannot keep up says so, at each mote and to the drone."""

import pytest

from frostline.device.seal_watch import SealWatch
from frostline.formats.limits import HOUR_S
from tests.support.bench import SIX
from tests.support.desk import Desk

pytestmark = pytest.mark.slow


def is_told_to_the_drone(desk):
    facts = desk.facts("--trust-clock")
    assert bool(facts["overloaded"]) == ("more readings than it could seal" in str(facts["warnings"]))
    return facts["overloaded"] == list(range(6))


def test_every_mote_says_so_while_it_lasts_and_the_drone_hears_of_it_for_a_window(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch, SIX)
    desk.provision()
    desk.start(*range(6))

    def troubled():
        return sum("cannot keep up" in SealWatch(host.mote).trouble() for host in desk.hosts.values())

    desk.seal(0)
    assert not troubled() and not is_told_to_the_drone(desk)
    for _ in range(30):
        for _ in range(8):
            desk.awake()[1].offer()
        desk.wait(30)
    desk.wait(HOUR_S / 2)
    assert troubled() == 6
    desk.wait(8 * HOUR_S)
    assert not troubled() and is_told_to_the_drone(desk)
    desk.wait(51 * HOUR_S)
    assert not desk.facts()["overloaded"]
