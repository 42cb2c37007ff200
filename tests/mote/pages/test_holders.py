"""A page is finished although a relay runs out of frames: its children fetch the rest from other holders."""

from itertools import pairwise
from random import Random

import pytest

from frostline.formats.hops import FRAGMENT_BYTES
from frostline.formats.limits import HOUR_S
from frostline.formats.survey import Survey
from frostline.mote.events import RoundStarted
from frostline.mote.pages.context import PERIOD_MAX_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from tests.support.mote.page_links import Seven
from tests.support.mote_host import MoteHost
from tests.support.stages import branch_of

pytestmark = pytest.mark.slow

MOTES = 60


def mesh_of(seed, are_linked):
    """After its first round."""
    survey = Survey("ladder", MOTES, 400, DEFAULT_PROTOCOL, bytes(32), chosen_quorum=12, holders=4)
    mesh = Seven([])
    mesh.hosts = [
        MoteHost(config=survey.config_of(one), rng=Random(100 * seed + one)) for one in range(MOTES)
    ]
    mesh.passes = lambda a, b, _: are_linked(a, b)
    mesh.hosts[0].offer()
    mesh.wait(HOUR_S / 2)
    return mesh


def ladder(seed):
    """Its rungs are three motes wide, so there is a way round any one mote."""
    return mesh_of(seed, lambda a, b: a // 3 == b // 3 or abs(a - b) == 3)


def leave(host, frames):
    budget = host.mote.rounds._mote.radio.budget
    budget.charge(budget.bulk_left() - frames)


def seals_in_one_wave(mesh, on_frame):
    """Whether a reading of each sealed in the next round, which `on_frame` watches, with no second flood."""
    rng, rounds, passes = Random(1), sum(mesh.count(RoundStarted)), mesh.passes
    readings = {host.offer(rng.randbytes(64)) for host in mesh.hosts for _ in range(3)}

    def watching(sender, receiver, frame):
        branch = branch_of(mesh.hosts[sender].mote)
        if branch and branch.page and branch.wave.turn == 2:
            on_frame(mesh.hosts[sender], branch)
        return passes(sender, receiver, frame)

    mesh.passes = watching
    mesh.wait(PERIOD_MAX_S)
    has_flooded_again = any(branch_of(host.mote).wave.repeat for host in mesh.hosts)
    assert sum(mesh.count(RoundStarted)) == rounds + 1
    return 10 * len(readings & mesh.sealed()) > 9 * len(readings) and not has_flooded_again


@pytest.mark.parametrize("frames", [0, 50, 90])
@pytest.mark.parametrize("seed", [1, 2])
def test_the_children_of_a_relay_without_frames_get_the_page_from_another_mote(seed, frames):
    mesh, spent = ladder(seed), []

    def spend_a_relay(host, branch):
        if branch.wave.depth == 1 and branch.largest_child() >= 12 and not spent:
            spent.append(host)
            leave(host, frames)

    assert seals_in_one_wave(mesh, spend_a_relay) and spent


def fork(seed):
    """After its first round. Mote 3 alone joins motes 0 to 2 to three lines, whose first motes are linked.

    The way between two of those is by a fourth mote each, so all three are children of mote 3.
    """
    lines = [range(4, 24), range(24, 40), range(40, 57)]
    links = {(0, 1), (0, 2), (1, 2), (0, 3), (57, 4), (57, 24), (58, 24), (58, 40), (59, 40), (59, 4)}
    links |= {(3, line[0]) for line in lines} | {pair for line in lines for pair in pairwise(line)}
    return mesh_of(seed, lambda a, b: (a, b) in links or (b, a) in links)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_relay_that_can_pay_for_one_page_finishes_one_child_which_serves_the_others(seed):
    """Each child misses a fifth of the relay's frames, so to repair all three would take too many."""
    mesh, spent, rng = fork(seed), [], Random(seed)
    passes = mesh.passes
    mesh.passes = lambda a, b, frame: passes(a, b, frame) and not (spent and a == 3 and rng.random() < 0.2)

    def spend_the_fork(host, branch):
        if host.config.mote == 3 and not spent:
            spent.append(host)
            leave(host, 3 * sum(branch.page.sizes_from(0)) // (2 * FRAGMENT_BYTES))

    assert seals_in_one_wave(mesh, spend_the_fork) and spent
