"""Where a mote looks for a lost neighbour, once it has learnt by how much its own clock jumped."""

from math import inf

import pytest

from frostline.formats.board import Board
from frostline.mote.link_layers.csl.timing import CYCLE, signed
from tests.support.csl_field import clique, settled

JUMP = 100_000  # ticks


@pytest.mark.parametrize("failures", [1, 2, 3, 4])
@pytest.mark.parametrize("answering", [[1], [1, 2]])
def test_a_neighbour_that_missed_the_sweep_is_moved_by_the_jump_once(
    failures: int, answering: list[int]
) -> None:
    station = settled(clique(4, 1.0), Board()).call(0).layer.station
    peers, now = station.peers, station.clock.now + 1_000
    offsets = {mote: peer.clock.offset_at(now) for mote, peer in peers.table.items()}
    for peer in peers.table.values():
        peer.failures, peer.lost_at = failures, now - 1
    peers.own_jump_until = inf
    for mote in answering:
        peers.meet(mote, now, (now + offsets[mote] + JUMP) % CYCLE)
    lost = peers.table[3]
    assert abs(signed(lost.clock.offset_at(now) + peers.shared_jump(lost) - offsets[3] - JUMP)) < 10
