"""Once anything has told two devices apart, no seal counts their id. Nothing makes a lone one give it up."""

from random import Random

import pytest

from frostline.formats.limits import HOUR_S
from frostline.formats.marks import HERE
from frostline.formats.survey import Survey
from frostline.formats.waves import Offer
from frostline.mote.events import TwinFound
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.flash import deployed
from tests.support.mote.page_links import Seven
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import (
    CHILD,
    PARENT,
    answer_for,
    changed,
    joined,
    offer_for,
    report_for,
    sealing,
    tell,
    told,
    wait_for,
)
from tests.support.small_mesh import fail
from tests.support.stages import branch_of
from tests.support.store.chips import BadFlash

pytestmark = pytest.mark.slow

SURVEY = Survey("six", 6, 6, DEFAULT_PROTOCOL, bytes(32), chosen_quorum=3, holders=3)
ONE, OTHER = 3, 4


class Boards(Seven):
    """Four different votes would seal, and two boards are mote 3. `hears` goes by board."""

    def __init__(self, hears, seed=0):
        super().__init__([])
        self.hosts = [
            MoteHost(config=SURVEY.config_of(min(at, ONE)), rng=Random(10 * seed + at)) for at in range(5)
        ]
        self.hears = hears

    def _next_arrival_s(self):
        while senders := [at for at, host in enumerate(self.hosts) if host.sent]:
            sender = self.hosts[senders[0]]
            frame = sender.sent.pop(0)
            for at, host in enumerate(self.hosts):
                if host is not sender and self.hears(senders[0], at):
                    host.call("receive_frame", sender.config.mote, frame)
        return float("inf")

    def disowned(self):
        return [at for at, host in enumerate(self.hosts) if host.mote.state.is_disowned]

    def seals(self):
        reading = self.hosts[0].offer()
        self.wait(3 * HOUR_S)
        return reading in self.sealed()


def without(board):
    return lambda *link: board not in link


def apart(*link):
    return set(link) != {ONE, OTHER}


def test_one_of_the_boards_alone_is_counted():
    assert Boards(without(OTHER)).seals()


@pytest.mark.parametrize("delivery", [1, 0.5])
def test_twins_that_hear_each_other_give_up_their_id_though_the_mesh_hears_only_one(delivery):
    rng = Random(1)
    mesh = Boards(lambda *link: OTHER not in link or (ONE in link and rng.random() < delivery))
    mesh.wait(HOUR_S)
    assert mesh.disowned()  # so either the id is not counted, or the unheard board is behind
    mesh.wait(12 * HOUR_S * (delivery < 1))
    assert mesh.disowned() == [ONE, OTHER] and not mesh.seals()


def test_one_page_that_has_heard_both_is_enough():
    mesh = Boards(without(OTHER))
    mesh.wait(2 * HOUR_S)
    mesh.hears = apart
    while not any(mesh.count(TwinFound)):
        assert mesh.now_s < 6 * HOUR_S
        mesh.wait(60)
    mesh.hears = without(ONE)
    assert not mesh.seals() and mesh.disowned() == [ONE, OTHER]


@pytest.mark.parametrize("seed", range(20))
def test_a_twin_that_knows_keeps_the_other_from_being_counted_until_that_knows_too(seed):
    """In six of these the other starts the first turn."""
    mesh = Boards(apart, seed)
    mesh.hosts[ONE].mote.state.disown()
    assert not mesh.seals() and mesh.disowned() == [ONE, OTHER]


def test_but_a_board_that_the_drone_has_dismissed_does_not():
    mesh = Boards(lambda *_: True)
    mesh.hosts[OTHER].mote.state.is_on_another_board = True
    assert mesh.seals() and mesh.disowned() == [OTHER]


def test_no_recording_of_its_own_boots_disowns_a_mote_or_takes_many_frames():
    host, recorded = MoteHost(config=SURVEY.config_of(0)), []
    for boot in range(4):
        host = MoteHost(host.flash, host.clock_s, host.config, rng=Random(boot))
        answers = 0
        for _ in range(30):
            host.wait(120)
            recorded += host.sent
            host.sent.clear()
            for frame in recorded:
                host.call("receive_frame", 0, frame)
            answers += len(host.sent)
        assert 0 < answers <= 18 and not host.mote.state.is_disowned


def test_a_page_that_was_closed_before_a_mote_joined_names_only_its_earlier_boots(host):
    host.wait(2 * HOUR_S)
    for nonce in 107, 108:
        tell(host, PARENT, changed(offer_for(joined(host, nonce=nonce), twins=[0]), echo=0))
        assert branch_of(host.mote).terms
    assert not host.mote.state.is_disowned


def test_an_outcome_names_a_twin_that_came_after_the_page_was_closed(host):
    host.wait(2 * HOUR_S)
    tell(host, PARENT, offer_for(joined(host, nonce=107)))
    assert not host.mote.state.is_disowned
    tell(host, PARENT, changed(sealing(107), twins=[0]))
    assert host.mote.state.is_disowned


def test_no_boot_of_a_relay_takes_the_report_that_was_made_to_another():
    lives = {branch_of(joined(MoteHost(rng=Random(boot))).mote).wave.life for boot in range(129)}
    assert len(lives) == 129


def test_however_many_ids_are_doubled_each_is_named_in_time(host):
    name = b""
    for _ in range(16):
        wait_for(host, lambda last=name: (branch := branch_of(host.mote)) and branch.wave.name != last)
        called = branch_of(host.mote).wave
        for boot in 1, 2:
            tell(host, CHILD + boot, report_for(called, 2, range(10, 19), HERE, boot))
        answer_for(host, 1_200)
        name = called.name
    assert {one for offer in told(host, Offer) for one in offer.terms.twins} == set(range(10, 19))


def test_a_twin_whose_flash_failed_as_it_was_named_remembers_once_that_works():
    host = MoteHost(flash := BadFlash(deployed()))
    host.wait(2 * HOUR_S)
    offer = offer_for(joined(host, nonce=107), twins=[0])
    program, flash.program = flash.program, fail
    tell(host, PARENT, offer)
    flash.program = program
    assert host.mote.state.store.chip.failures
    host.wait(HOUR_S)
    assert host.reboot().mote.state.is_disowned
