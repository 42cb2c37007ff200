"""Open bugs that leave a mote `behind` for too long."""

import pytest

from frostline.formats.survey import HOUR_S
from tests.support.bench import SIX
from tests.support.known import known_bug, promised
from tests.support.seasons_on_a_desk import fates, offer_steadily, started


@known_bug("A25")
def test_an_added_mote_is_current_a_window_after_its_first_visit(tmp_path, monkeypatch) -> None:
    """After the roll call the drone does not go back to the others, and the mote misses a round."""
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 4)
    desk.provision("--add", 1)
    desk.start(6)
    desk.seal(0)
    assert desk.facts("--trust-clock", "--roll-call", route=range(7))["roster"]["motes"] == 7
    desk.apart = {6}
    desk.seal(0)
    desk.apart = set()
    for hours in range(2, 4), range(4, 7):
        offer_steadily(desk, 6, hours)
        facts = desk.facts("--trust-clock")
    with promised():
        assert facts["motes"]["current"] == 7


@pytest.mark.parametrize("can_seal", [True, pytest.param(False, marks=known_bug("A25"))])
def test_so_it_is_though_no_round_can_seal_meanwhile(tmp_path, monkeypatch, can_seal) -> None:
    """The added mote misses nothing, but only a vote could show it that."""
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 4)
    desk.provision("--add", 1)
    desk.start(6)
    desk.seal(0)
    assert desk.facts("--trust-clock", "--roll-call", route=range(7))["roster"]["motes"] == 7
    desk.apart = set() if can_seal else {0, 1, 2}
    for hours in range(1, 4), range(4, 7):
        readings = offer_steadily(desk, 6, hours)
        assert bool(fates(desk, readings)["sealed"]) == can_seal
        facts = desk.facts("--trust-clock")
    assert facts["motes"]["current"] >= 6
    with promised():
        assert facts["motes"]["current"] == 7


@known_bug("A25")
def test_damage_that_a_visit_has_dated_is_no_new_loss_at_the_next_boot(tmp_path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 4)
    desk.seal(0)
    host = desk.hosts[1]
    address = next(one for index in host.mote.store.rounds.values() for one in index.addresses.values())
    host.flash.program(address + 9, bytes(8))
    assert desk.facts("--trust-clock")["motes"]["behind"] == 1
    offer_steadily(desk, 6, range(1, 3))
    desk.kill(1)
    desk.start(1)
    offer_steadily(desk, 6, range(3, 6))
    desk.wait(HOUR_S / 2)
    with promised():
        assert desk.facts("--trust-clock")["motes"]["behind"] == 0
