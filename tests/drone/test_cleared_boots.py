"""A mote whose boot one flight has cleared must stay `current` while nothing more befalls its flash."""

import pytest

from frostline.csv_files import rows_of
from frostline.formats.limits import HOUR_S
from tests.support import desk as desks
from tests.support.desk import Desk

REBOOTED = 0


def state_in_a_flight(desk, *options, route=None):
    desk.fly(*options, route=route)
    visits = rows_of(desk.folder / "drone/visits.csv")
    return [row["state"] for row in visits if int(row["mote"]) == REBOOTED][-1]


def miss_a_page(desk):
    desk.apart = {REBOOTED}
    desk.seal(1)
    desk.apart = set()
    desk.seal(REBOOTED)


@pytest.fixture
def desk(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.start(*range(6))
    for _ in range(3):
        desk.seal(1)
    desk.kill(REBOOTED)
    desk.start(REBOOTED)
    return desk


def test_after_it_has_missed_a_later_page(desk):
    desk.seal(REBOOTED)
    assert state_in_a_flight(desk) == "current"
    miss_a_page(desk)
    assert state_in_a_flight(desk) == "current"


def test_but_not_if_it_has_missed_the_first_page_since_its_boot(desk):
    """A mote that voted for that page and was then rolled back has the same flash."""
    assert state_in_a_flight(desk) == "current"
    miss_a_page(desk)
    assert state_in_a_flight(desk) == "behind"


def test_after_the_motes_that_cleared_it_have_died(desk):
    for _ in range(3):
        desk.seal(REBOOTED)
    assert state_in_a_flight(desk) == "current"
    desk.kill(3, 4, 5)
    for _ in range(2):
        desk.wait(60)
        assert state_in_a_flight(desk) == "current"


@pytest.mark.slow
@pytest.mark.parametrize("lost", [1, 3])
def test_but_not_if_it_has_lost_pages_since(desk, lost):
    images = []
    for _ in range(3):
        images.append(bytes(desk.hosts[REBOOTED].flash.image))
        desk.seal(REBOOTED)
    assert state_in_a_flight(desk) == "current"
    desk.hosts[REBOOTED].flash.image[:] = images[-lost]
    desk.kill(REBOOTED, 3, 4, 5)
    desk.start(REBOOTED)
    for _ in range(2):
        desk.wait(60)
        assert state_in_a_flight(desk) == "behind"


@pytest.mark.slow
def test_a_window_after_a_visit_that_its_flash_did_not_take(desk, monkeypatch):
    def fail(*_):
        raise OSError("the flash takes no writes")

    with monkeypatch.context() as patch:
        patch.setattr(desk.hosts[REBOOTED].flash, "program", fail)
        desk.apart = {REBOOTED}
        desk.fly("--trust-clock")
        desk.seal(1)
    desk.apart = set()
    desk.wait(6 * 3600)
    assert state_in_a_flight(desk) == "behind"
    desk.wait(44 * 3600)
    assert state_in_a_flight(desk) == "current"


@pytest.mark.slow
@pytest.mark.parametrize("clock", [("--trust-clock",), ()])
def test_though_its_record_of_the_visit_is_later_than_the_opening(tmp_path, monkeypatch, clock):
    """A drone that does not trust its clock yet tells the time only when it comes back."""

    def ask_slowly(link, mote, frame):
        desk.now_s += 0.6
        return ask(link, mote, frame)

    def log(hours):
        for _ in range(hours):
            desk.awake()[1].offer()
            desk.wait(HOUR_S)

    ask, desk = desks._Link.ask, Desk(tmp_path, monkeypatch, (*desks.SIX, "--window-hours", 12))
    monkeypatch.setattr(desks._Link, "ask", ask_slowly)
    desk.provision()
    desk.start(*range(6))
    for hours in 1, 14:
        log(hours)
        desk.fly("--trust-clock")
    log(2)
    desk.kill(REBOOTED)
    desk.start(REBOOTED)
    log(6)
    assert state_in_a_flight(desk, *clock) == "current"
    log(2)
    assert state_in_a_flight(desk, route=[REBOOTED, 1]) == "current"  # too few to clear the boot again


@pytest.mark.parametrize("last_route", [[1], [REBOOTED, 1]])
def test_in_a_flight_of_sorties_that_meets_too_few_to_clear_it_again(desk, last_route):
    for _ in range(3):
        desk.seal(REBOOTED)
    assert state_in_a_flight(desk) == "current"
    desk.wait(60)
    desk.fly("--sortie", "first", route=[REBOOTED])
    desk.wait(60)
    assert state_in_a_flight(desk, "--sortie", "last", route=last_route) == "current"


@pytest.mark.parametrize("lost", [1, 3])
def test_but_not_if_it_has_lost_pages_between_the_sorties(desk, lost):
    images = []
    for _ in range(3):
        images.append(bytes(desk.hosts[REBOOTED].flash.image))
        desk.seal(REBOOTED)
    assert state_in_a_flight(desk) == "current"
    desk.wait(60)
    desk.fly("--sortie", "first", route=[REBOOTED])
    desk.hosts[REBOOTED].flash.image[:] = images[-lost]
    desk.kill(REBOOTED, 3, 4, 5)
    desk.start(REBOOTED)
    desk.wait(60)
    assert state_in_a_flight(desk, "--sortie", "last", route=[REBOOTED, 1]) == "behind"
