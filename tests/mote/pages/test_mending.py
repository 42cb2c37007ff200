"""A part of the tree that is cut off from the page gets it from its borders, and the rest stays as it is."""

from random import Random

import pytest

from frostline.formats.limits import HOUR_S
from frostline.formats.marks import DOUBLED, HERE, HOLDS, parse_parts
from frostline.formats.survey import Survey
from frostline.mote.pages.marks import Marks
from frostline.mote.protocols import DEFAULT_PROTOCOL
from tests.support.mote.page_links import Seven
from tests.support.mote_host import MoteHost
from tests.support.stages import branch_of

MOTES = 120


def ring(seed):
    """After its first round. It has 30 camps of four, and one link joins each camp to the next."""
    survey = Survey("ring", MOTES, 100, DEFAULT_PROTOCOL, bytes(32), chosen_quorum=24, holders=4)
    mesh = Seven([])
    mesh.hosts = [
        MoteHost(config=survey.config_of(one), rng=Random(1_000 * seed + one)) for one in range(MOTES)
    ]
    mesh.passes = lambda a, b, _: a // 4 == b // 4 or (a % 4 == 0 and (a - b) % MOTES in (4, MOTES - 4))
    mesh.hosts[0].offer()
    mesh.wait(HOUR_S / 2)
    return mesh


@pytest.mark.long
@pytest.mark.parametrize("seed", [1, 2])
def test_motes_below_a_broken_link_get_the_page_from_the_far_side_of_a_ring(seed):
    mesh, cut, rng = ring(seed), set(), Random(seed)
    readings, passes = {host.offer(rng.randbytes(64)) for host in mesh.hosts[::3]}, mesh.passes

    def until_the_page_reaches_a_link(sender, receiver, frame):
        branch = branch_of(mesh.hosts[sender].mote)
        if not cut and branch.wave.turn == 2 and branch.page and branch.wave.depth > 1:
            cut.update(*[(sender, one.id) for one in branch.children() if one.motes() > 30])
        return passes(sender, receiver, frame) and {sender, receiver} != cut

    mesh.passes = until_the_page_reaches_a_link
    mesh.wait(HOUR_S / 2 + 120)
    branches = [branch_of(host.mote) for host in mesh.hosts]
    assert cut and {(one.wave.turn, one.wave.repeat) for one in branches} == {(2, 0)}
    assert 10 * len(readings & mesh.sealed()) > 9 * len(readings)


def test_a_mote_that_moves_alone_passes_on_the_votes_and_twins_below_it_and_asks_for_no_other_share():
    marks = Marks(1_000)
    for place, flags in (1, HERE), (2, HERE | HOLDS), (600, HERE), (601, DOUBLED), (700, HERE):
        marks.add(place, flags)
    marks.keep_voters(700)
    marks.say_again()
    told = Marks(1_000)
    told.merge(frame := marks.take_frame(900))
    assert len(parse_parts(frame)) == marks.heard == told.heard == 3
    assert [told.listed(one) for one in (HERE, HOLDS, DOUBLED)] == [[2, 700], [2], [601]]
