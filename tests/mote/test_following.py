"""From one round to the next on the radio that sleeps: which to join, and with whose time."""

from pathlib import Path

import pytest

from frostline.formats.frames import Ack, Join, Phase, RoundName, TreeBeacon
from frostline.mote.round.round import Round
from frostline.mote.round.states import RoundState
from tests.support.in_step import SamplingPeriods
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import small_mesh

SLEEPING = {"neighbours": 8, "loss": 0.1, "model": "cc2420"}
PARENT, OTHER = 1, 2
FIRST, SECOND = RoundName(0, 7), RoundName(5, 8)


@pytest.mark.parametrize(
    ("follows", "joined"), [(0, FIRST), (RoundName(0, 6).tag, FIRST), (FIRST.tag, SECOND)]
)
def test_it_leaves_its_round_only_for_one_that_follows_it(follows: int, joined: RoundName) -> None:
    host = MoteHost()
    host.hear(PARENT, TreeBeacon(*FIRST, 0, 8))
    while not host.said(Join):
        host.wait(1)
    host.hear(PARENT, Ack(Phase.JOIN, 0, (host.said(Join)[-1].join_nonce,)))
    host.hear(OTHER, TreeBeacon(*SECOND, 0, 8, follows=follows))
    assert host.mote.rounds.election.round.name == joined


def test_sleeping_motes_say_which_round_they_follow(tmp_path: Path) -> None:
    simulator = small_mesh(tmp_path, radio=SLEEPING)
    elections = [core.rounds.election for core in simulator.mesh.cores.values()]
    simulator.run_until(0.25)
    (first,) = {election.round.name for election in elections}
    minutes = 15
    while any(election.round.name == first for election in elections):
        minutes += 1
        simulator.run_until(minutes / 60)
    assert {election.round._builder._beacon.follows for election in elections} == {first.tag}


@pytest.mark.parametrize("is_optional", [0, 1])
def test_a_mesh_that_seals_declines_only_an_optional_round(tmp_path: Path, is_optional: int) -> None:
    simulator = small_mesh(tmp_path, radio=SLEEPING)
    simulator.run_until(0.25)
    core = simulator.mesh.cores[0]
    core.rounds.election.on_beacon(
        core.radio.neighbours.best(1)[0], TreeBeacon(*SECOND, 0, 8, is_optional=is_optional)
    )
    assert (core.rounds.election.round.name == SECOND) == (not is_optional)


def test_branches_beyond_detours_listen_when_the_next_round_begins(tmp_path: Path) -> None:
    """Each has the decision from a helper, and nothing from its parent's own link layer."""
    fade = {"at": 0.5, "until": 5, "kind": "fade", "chance": 0.2, "minutes": 10}
    periods = SamplingPeriods()
    simulator = small_mesh(tmp_path, factory=periods.mote, radio=SLEEPING, hours=5, fault=[fade])
    cores = simulator.mesh.cores
    by_detour: dict[int, int] = {}  # the tag of the round that each had so decided
    checked = 0
    for seconds in range(3_600, 5 * 3_600):
        before = {mote: core.rounds.election.running for mote, core in cores.items()}
        simulator.run_until(seconds / 3_600)
        for mote, ended in before.items():
            if ended and ended.state is RoundState.DECIDED and ended.tree.parent in ended.tree.router.routes:
                by_detour[mote] = ended.name.tag
            elif not ended and (begun := cores[mote].rounds.election.running) and _is_root(begun):
                follows = begun._builder._beacon.follows
                for waiting in [other for other, tag in by_detour.items() if tag == follows]:
                    checked += 1
                    del by_detour[waiting]
                    assert periods[waiting] < 0.5
    assert checked


def _is_root(current: Round) -> bool:
    return current.state is not RoundState.SEEKING_PARENT and current.tree.parent is None
