"""A round that reaches few never displaces one that reaches many."""

from random import Random

import pytest

from frostline.formats.hops import is_hop
from frostline.formats.limits import HOUR_S
from frostline.formats.survey import Survey
from frostline.formats.waves import Terms, Wave
from frostline.mote.events import RoundJoined, RoundStarted
from frostline.mote.protocols import DEFAULT_PROTOCOL
from tests.support.mote import page_links
from tests.support.mote.page_links import Seven
from tests.support.mote_host import PAYLOAD, MoteHost

pytestmark = pytest.mark.slow

MOTES = 12


@pytest.fixture
def mesh(monkeypatch):
    """Twelve motes, a few minutes after a round that all were in."""
    survey = Survey("twelve", MOTES, 30, DEFAULT_PROTOCOL, bytes(32), chosen_quorum=5, holders=3)
    monkeypatch.setattr(page_links, "SURVEY", survey)
    mesh = Seven(range(MOTES))
    mesh.wait(HOUR_S)
    until_due(mesh, mesh.hosts[0], 180)
    return mesh


def timetable(host):
    return host.mote.rounds._timetable


def until_due(mesh, host, after_s):
    host.call("handle_timer")
    mesh.wait(timetable(host).due_in_s() + after_s)


def no_heirs(mesh, count):
    return [host for host in mesh.hosts if not timetable(host).is_heir][:count]


def deafen(mesh, hosts):
    deaf = {host.config.mote for host in hosts}
    mesh.passes = lambda sender, receiver, frame: sender in deaf or receiver not in deaf or not is_hop(frame)


def joined(hosts):
    return [host.mote.telemetry.count(RoundJoined) for host in hosts]


def test_a_mote_that_missed_a_turn_does_not_make_the_mesh_hold_it_again(mesh):
    (deaf,) = no_heirs(mesh, 1)
    others = [host for host in mesh.hosts if host is not deaf]
    deafen(mesh, [deaf])
    for host in others:  # as if their heirs had died, so that the deaf mote's precedence is the best
        timetable(host)._wait(5 * 70)
    timetable(deaf).due_s += 900
    timetable(deaf)._wait(0)
    until_due(mesh, deaf, -30)
    before, led = joined(others), deaf.mote.telemetry.count(RoundStarted)
    mesh.wait(300)
    assert deaf.mote.telemetry.count(RoundStarted) == led + 1
    assert timetable(deaf).turn == timetable(others[0]).turn
    assert joined(others) == before


@pytest.mark.parametrize("ahead", [0, 1, 100])
@pytest.mark.parametrize("few", [1, 2])
def test_a_few_motes_that_come_back_early_join_the_rounds_of_the_many(mesh, few, ahead):
    """They are followed only if that is the one way to catch up with their turn's number."""
    apart = no_heirs(mesh, few)
    others, ids = [host for host in mesh.hosts if host not in apart], {host.config.mote for host in apart}
    mesh.passes = lambda sender, receiver, _: (sender in ids) == (receiver in ids)
    mesh.wait(HOUR_S)
    until_due(mesh, others[0], 180)
    for host in apart:
        host.mote.rounds._drop(list(host.mote.rounds._branches))
        timetable(host).turn = timetable(others[0]).turn + ahead
    mesh.passes, before = lambda *_: True, joined(others)
    apart[0].mote.rounds._strangers = [others[0].config.mote]
    apart[0].mote.rounds._mote.timers.after(0, apart[0].mote.rounds._start_turn)
    apart[0].call("handle_timer")
    mesh.wait(120)
    assert (joined(others) == before) == (not ahead)
    readings = {host.offer() for host in mesh.hosts}
    mesh.wait(1_800)
    assert readings <= mesh.sealed()


def test_an_urgent_round_that_hears_nobody_does_not_put_off_the_scheduled_one(mesh):
    (deaf,) = no_heirs(mesh, 1)
    others = [host for host in mesh.hosts if host is not deaf]
    until_due(mesh, deaf, -400)
    deafen(mesh, [deaf])
    before = joined(others)
    deaf.mote.submit_reading(PAYLOAD, deaf.clock_s, is_urgent=True)
    mesh.wait(100)
    assert joined(others) != before
    readings = {host.offer() for host in others}
    mesh.wait(300 + 120)
    assert readings <= mesh.sealed()


@pytest.mark.parametrize("seed", range(4))
def test_a_nearly_deaf_mote_costs_the_others_no_turn(mesh, seed):
    rng, (deaf,) = Random(seed), no_heirs(mesh, 1)
    others = [host for host in mesh.hosts if host is not deaf]
    for _ in range(10):
        if rng.random() < 0.6:
            deafen(mesh, [deaf])
        else:
            mesh.passes = lambda *_: True
        readings = {host.offer() for host in others}
        mesh.wait(27 * 60 + 3 * 74 + 120)
        assert readings <= mesh.sealed()


def test_the_first_heir_gives_a_page_its_usual_time_though_the_next_turn_is_brought_forward(mesh):
    heir = next(host for host in mesh.hosts if timetable(host)._rank == 0)
    heir.call("handle_timer")
    rounds, mote = heir.mote.rounds, heir.mote.rounds._mote
    wave = Wave(bytes(7), timetable(heir).turn + 1, 0, 0, timetable(heir).forecast)
    wave.depth, wave.due_in_s = 1, mote.period_s
    terms = Terms(wave.forecast)
    terms.heirs, terms.batches, terms.sooner_s = [heir.config.mote], 1, mote.sooner_s
    rounds._timetable.follow(wave)
    rounds._timetable.take_terms(wave, terms, True)
    heir.call("handle_timer")
    led = heir.mote.telemetry.count(RoundStarted)
    heir.wait(mote.period_s - mote.sooner_s - 10)
    assert heir.mote.telemetry.count(RoundStarted) == led
    heir.wait(20)
    assert heir.mote.telemetry.count(RoundStarted) == led + 1


def test_a_mote_that_is_switched_on_is_called_into_the_round_of_the_few_that_are_on(monkeypatch):
    survey = Survey("twelve", MOTES, 30, DEFAULT_PROTOCOL, bytes(32), chosen_quorum=5, holders=3)
    monkeypatch.setattr(page_links, "SURVEY", survey)
    mesh = Seven(range(2))
    mesh.wait(HOUR_S)
    until_due(mesh, mesh.hosts[0], 60)
    mesh.hosts.append(MoteHost(None, mesh.now_s, survey.config_of(2), DEFAULT_PROTOCOL))
    mesh.wait(20 * 60)
    assert timetable(mesh.hosts[2]).turn == timetable(mesh.hosts[0]).turn > 1
