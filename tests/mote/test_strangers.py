"""Forged and replayed frames and requests, mostly from someone without the keys."""

import random
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.formats.exchange import Exchange
from frostline.formats.frames import RosterPart, RosterRequest, pack_frame
from frostline.formats.roster import Roster
from frostline.formats.version import FORMAT
from frostline.formats.visit import OpenRequest, TimeSync
from frostline.formats.waves import Report, Wave
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.protocols import protocol_names
from frostline.mote.roster import parts_of
from tests.support.hostile import recording
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import (
    frames_of,
    told,
    wave,
)
from tests.support.small_mesh import MOTES, SURVEY, breaches, play_mesh
from tests.support.states import state_of

pytestmark = pytest.mark.slow

WITHOUT_MOTE_0 = Roster.of(1, range(1, MOTES), MOTES)


@pytest.mark.parametrize(
    ("asking", "answers"),
    [
        (lambda key: pack_frame(key, 1, 0, RosterRequest(0)), lambda host: host.said(RosterPart)),
        (lambda key: frames_of(key, [1, 0], Wave, wave().pack())[0], lambda host: told(host, Report)),
    ],
    ids=["between rounds", "of a round"],
)
def test_only_a_frame_under_the_mesh_key_from_its_own_sender_is_answered(host, asking, answers) -> None:
    real = asking(SURVEY.mesh_key)
    host.call("receive_frame", 1, asking(bytes(32)))
    host.call("receive_frame", 2, real)
    host.wait(10)
    assert not answers(host)
    host.call("receive_frame", 1, real)
    host.wait(10)
    assert answers(host)


@pytest.mark.parametrize("protocol", protocol_names())
def test_all_that_was_ever_heard_played_again_seals_nothing(protocol: str) -> None:
    """The mote is rolled back to its birth, clock and all, and has only its fresh randomness."""
    recorded = recording(protocol)
    for mote, trace in enumerate(recorded.traces[:MOTES]):
        host = MoteHost(config=recorded.survey.config_of(mote), protocol=protocol, rng=random.Random(mote))
        host.offer()
        host.play(event for event in trace.events if event.method == "receive_frame")
        assert not host.notices


@pytest.mark.long
@pytest.mark.parametrize("protocol", protocol_names())
@pytest.mark.parametrize("delay", [0.001, 0.05, 1])
def test_echoes_of_every_frame_break_no_promise(tmp_path: Path, protocol: str, delay: float) -> None:
    echo = {"at": 0, "kind": "echo", "until": 4, "chance": 1, "delay": delay}
    play_mesh(tmp_path, protocol, hours=4, fault=[echo], flight=[{"at": 1.5}, {"at": 4}])
    assert not breaches(tmp_path)


def test_replays_do_not_make_a_good_link_look_bad() -> None:
    neighbours = NeighbourTable(0)
    for sequence in range(20, 200):
        neighbours.note_frame(1, sequence)
        neighbours.note_frame(1, sequence - 10)
    assert neighbours[1].prr_in > 0.9


def test_a_roster_of_nobody_is_not_adopted(host: MoteHost) -> None:
    host.hear(1, RosterPart(1, 0, bytes(MOTES // 8)))
    assert host.pull().roster_version == 0


def test_a_request_under_another_key_gets_no_answer(host: MoteHost) -> None:
    host.pull()
    for key in SURVEY.key_of(1), SURVEY.mesh_key, replace(SURVEY, master_key=b"other").key_of(0):
        for request in (
            OpenRequest(FORMAT, bytes(8)),
            TimeSync(9_000, 9_000, 0),
            *parts_of(WITHOUT_MOTE_0),
        ):
            exchange = Exchange(key, host.mote._visit_server._challenge, request)
            assert not host.ask(exchange.request_frame(0, stamp=20_000))
    assert host.mote.clock.correction_s == 0
    assert host.pull().roster_version == 0


def test_an_older_roster_is_not_adopted(host: MoteHost) -> None:
    host.visit(0, state_of(WITHOUT_MOTE_0))
    host.visit(0, state_of(Roster.everyone(MOTES)))
    assert host.pull().roster_version == 1
