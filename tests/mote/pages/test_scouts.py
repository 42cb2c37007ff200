"""A message goes round a dead link only by a way that a scout has just shown to work."""

from collections import Counter
from random import Random

import pytest

from frostline.formats import hops
from frostline.formats.limits import FRAME_BYTES, HOUR_S
from frostline.formats.malformed import Malformed
from frostline.formats.scouts import Scout, parse_scout
from frostline.formats.waves import Offer
from frostline.mote.link_layers.csl import callee
from frostline.mote.link_layers.csl.timing import FRAME_TICKS, train_ticks
from frostline.mote.pages import courier
from frostline.sim.eavesdropping import kind_of
from tests.support.mote.page_links import Seven
from tests.support.scripted_round import changed

FRAGMENTS = 30
MESSAGE = Random(1).randbytes(FRAGMENTS * hops.FRAGMENT_BYTES)


class Cut:
    """Mote 0 sends mote 1 a long message, just after the links of mote 1 to the motes `dead` have failed."""

    def __init__(self, dead):
        self.dead, self.arrived, self.fragments = set(dead), [], Counter()
        self.mesh = mesh = Seven()
        mesh.wait(HOUR_S / 3)
        mesh.passes = self._passes
        self.couriers = [host.mote.rounds._courier for host in mesh.hosts]
        self.couriers[1]._deliver = lambda *message: self.arrived.append(message)

    def _passes(self, sender, receiver, frame):
        self.fragments[sender] += kind_of(frame) is hops.Fragment and receiver == (sender + 1) % 7
        return not (1 in (sender, receiver) and {sender, receiver} & self.dead)

    def send(self):
        courier.Transfer(self.couriers[0], 1, Offer, MESSAGE, lambda _: None).note_waiting(100)
        self.mesh.hosts[0].call("handle_timer")

    def helpers(self):
        return {mote for mote, sent in self.fragments.items() if mote and sent}


@pytest.mark.parametrize("alive", range(2, 7))
def test_only_the_one_helper_that_can_reach_the_target_is_given_the_fragments(alive):
    cut = Cut(set(range(7)) - {1, alive})
    cut.send()
    cut.mesh.wait(200)
    assert cut.arrived == [(0, Offer, MESSAGE)]
    assert alive in cut.helpers() and len(cut.helpers()) <= 3
    assert max(cut.fragments[mote] for mote in cut.helpers()) == FRAGMENTS


def test_the_origin_keeps_a_message_that_nobody_can_deliver_and_sends_it_when_its_link_is_back():
    cut = Cut(set(range(7)) - {1})
    cut.send()
    cut.mesh.wait(120)
    assert not cut.helpers() and not cut.arrived
    cut.dead.remove(0)
    cut.mesh.wait(60)
    assert cut.arrived == [(0, Offer, MESSAGE)]


@pytest.mark.parametrize(("is_pressing", "helps"), [(0, False), (1, True)])
def test_a_busy_relay_helps_only_when_it_is_pressed(is_pressing, helps):
    cut = Cut([])
    for _ in range(800):
        cut.mesh.hosts[2].mote.radio.budget.charge()
    cut.couriers[0].send_scout(2, changed(Scout(1, [0], FRAGMENTS, 7, 2), is_pressing=is_pressing))
    cut.mesh.hosts[0].call("handle_timer")
    cut.mesh.wait(10)
    assert cut.couriers[0].scouts.helper_for(1) == [2] * helps


def test_a_scout_has_at_least_one_asker_and_no_more_than_a_way_has_motes():
    scout = changed(Scout(65_535, [*range(65_000, 65_008)], 48, 7, 3), is_back=1, is_pressing=1)
    assert vars(parse_scout(scout.pack())) == vars(scout) and len(scout.pack()) <= hops.SHORT_BYTES_MAX
    for askers in [], [*range(9)]:
        with pytest.raises(Malformed):
            parse_scout(changed(scout, askers=askers).pack())


def test_a_receiver_listens_through_all_of_a_train_that_is_sent_with_no_wish_for_an_answer():
    """Or it would not notice that all of it was lost, and its sender would take the silence for a yes."""
    longest = train_ticks([bytes(FRAME_BYTES)] * courier._HUSHED_FRAGMENTS)
    assert longest <= callee._FRAMES_UNHEARD_MAX * FRAME_TICKS
