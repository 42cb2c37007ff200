"""Sound motes go on holding rounds, whatever a brief contact or a deaf neighbour has told them."""

import pytest

from frostline.formats.hops import is_hop
from frostline.formats.limits import HOUR_S
from frostline.formats.survey import Survey
from frostline.formats.waves import Forecast, Wave
from frostline.mote.events import RoundDecided
from frostline.mote.pages.callers import Callers
from frostline.mote.protocols import DEFAULT_PROTOCOL
from tests.support.mote import page_links
from tests.support.mote.page_links import Seven
from tests.support.seasons_on_a_desk import started

pytestmark = pytest.mark.long

FEW, MANY = range(6), range(6, 14)


@pytest.mark.parametrize("contacts", [1, 3])
def test_motes_that_were_told_that_their_clocks_are_fast_hold_rounds_once_the_tellers_are_gone(
    tmp_path, monkeypatch, contacts
):
    options = "--motes", 14, "--readings-per-hour", 14, "--quorum", 4, "--holders", 3
    desk = started(tmp_path, monkeypatch, *options, motes=range(14))
    for _ in range(contacts):
        for _ in range(3):
            desk.seal(0)
        desk.frozen = set(MANY)
        desk.wait(18 * 60)
        desk.frozen = set()
        desk.wait(18 * 60)
    assert all(desk.hosts[mote].mote.rounds._timetable._is_fast for mote in FEW)
    desk.kill(*MANY)
    reading = desk.awake()[0].offer()
    desk.wait(2 * HOUR_S)
    before = sum(host.mote.telemetry.count(RoundDecided) for host in desk.hosts.values())
    desk.wait(HOUR_S)
    assert sum(host.mote.telemetry.count(RoundDecided) for host in desk.hosts.values()) >= before + 2
    desk.kill(0)
    desk.fly("--trust-clock")
    assert reading in desk.export()[0]


def beside_a_deaf_group(monkeypatch, deaf: int, is_heard_by_all: bool) -> Seven:
    """The first so many of eleven hear no frame of the others' rounds, and are far ahead in the turns."""
    survey = Survey("eleven", 11, 30, DEFAULT_PROTOCOL, bytes(32), chosen_quorum=5, holders=3)
    monkeypatch.setattr(page_links, "SURVEY", survey)
    mesh = Seven(range(11))

    def passes(sender, receiver, frame):
        if (sender < deaf) == (receiver < deaf):
            return True
        is_linked = is_heard_by_all or {sender, receiver} == {0, 10}
        return is_linked and (sender < deaf or not is_hop(frame))

    mesh.passes = passes
    for host in mesh.hosts[:deaf]:
        host.mote.rounds._timetable.turn = 100
    mesh.wait(HOUR_S)
    assert all(host.mote.rounds._timetable.turn > 100 for host in mesh.hosts)
    return mesh


@pytest.mark.parametrize("is_heard_by_all", [False, True])
@pytest.mark.parametrize("deaf", [1, 2, 3])
def test_sound_motes_seal_beside_a_group_that_is_heard_and_cannot_hear(monkeypatch, deaf, is_heard_by_all):
    mesh = beside_a_deaf_group(monkeypatch, deaf, is_heard_by_all)
    for _ in range(5):
        readings = {host.offer() for host in mesh.hosts[deaf:]}
        mesh.wait(1.5 * HOUR_S)
        assert readings <= mesh.sealed()


@pytest.mark.parametrize("is_heard_by_all", [False, True])
@pytest.mark.parametrize("deaf", [6, 8])
def test_too_few_to_seal_spread_their_readings_beside_one_and_do_not_hinder_it(
    monkeypatch, deaf, is_heard_by_all
):
    mesh = beside_a_deaf_group(monkeypatch, deaf, is_heard_by_all)
    for _ in range(5):
        stored, theirs = mesh.hosts[9].mote.state.store.pages.end, mesh.hosts[1].offer()
        mesh.hosts[10].offer()
        mesh.wait(1.5 * HOUR_S)
        assert mesh.hosts[9].mote.state.store.pages.end > stored
        assert (theirs in mesh.sealed()) == (deaf == 8)


def test_the_two_groups_share_their_rounds_again_once_the_link_is_sound(monkeypatch):
    mesh = beside_a_deaf_group(monkeypatch, 6, False)
    mesh.wait(2 * HOUR_S)
    readings = {host.offer() for host in mesh.hosts}
    mesh.passes = lambda sender, receiver, _: (sender < 6) == (receiver < 6) or {sender, receiver} == {0, 10}
    mesh.wait(1.5 * HOUR_S)
    assert readings <= mesh.sealed()


def test_a_doubted_caller_is_asked_once_for_each_wave_and_so_again_for_a_repeat():
    callers, forecast = Callers(), Forecast(1, 7, 0, 0, 0, 0)
    first, same, repeat = (Wave(bytes(7), 5, 0, number, forecast) for number in (0, 0, 1))
    assert [callers.hold(3, wave, 100) for wave in (first, same, repeat)] == [True, False, True]
    assert callers.release(3, 101) is repeat and callers.release(4, 101) is None
