"""Somebody with no key should not be able to stop seals with recordings."""

from itertools import cycle

import pytest

from frostline.formats.hops import FIRST_KIND, KINDS, is_hop
from frostline.formats.limits import HOUR_S
from frostline.formats.waves import Wave
from tests.support.known import known_bug, promised
from tests.support.mote.page_links import Seven


@pytest.mark.slow
@known_bug("S26")
def test_five_replays_a_second_stop_no_seal():
    def record(sender, _receiver, frame):
        tape[sender, frame] = None
        return True

    def replay_for(seconds):
        for _ in range(5 * seconds):
            mesh.wait(0.2)
            sender, frame = next(replays)
            for host in mesh.hosts[:sender] + mesh.hosts[sender + 1 :]:
                host.call("receive_frame", sender, frame)

    mesh, tape = Seven(), {}
    mesh.passes = record
    readings = {host.offer() for host in mesh.hosts}
    mesh.wait(2 * HOUR_S)
    assert readings == mesh.sealed()
    replays = cycle([one for one in tape if is_hop(one[1])])
    replay_for(HOUR_S)
    readings = {host.offer() for host in mesh.hosts}
    replay_for(90 * 60)
    with promised():
        assert readings <= mesh.sealed()


@pytest.mark.slow
@known_bug("S26")
def test_one_replay_in_25_minutes_stops_no_seal_after_a_restart_of_all_motes():
    def record(sender, _receiver, frame):
        if frame[0] == FIRST_KIND + KINDS.index(Wave):
            waves.setdefault(mesh.hosts[sender].mote.rounds._timetable.turn, (sender, frame))
        return True

    mesh, waves = Seven(), {}
    mesh.passes = record
    mesh.wait(6 * HOUR_S)
    mesh.passes = lambda *_: True
    mesh.hosts = [host.reboot(HOUR_S) for host in mesh.hosts]
    mesh.now_s += HOUR_S
    reading = mesh.hosts[0].offer()
    assert len(waves) > 8
    for sender, frame in list(waves.values())[-4:]:
        for host in mesh.hosts[:sender] + mesh.hosts[sender + 1 :]:
            host.call("receive_frame", sender, frame)
        mesh.wait(25 * 60)
    with promised():
        assert reading in mesh.sealed()
