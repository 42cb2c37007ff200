"""After an upset, rounds must end, and fresh readings must not queue behind old ones."""

import pytest

from frostline.formats.frames import Hello
from frostline.mote.link.neighbours import NeighbourTable
from tests.support.mote_host import MoteHost

MINUTE_S = 60


def hear_frames(neighbours: NeighbourTable, motes: range, sequences: range) -> None:
    for sequence in sequences:
        for mote in motes:
            neighbours.note_frame(mote, sequence)


@pytest.mark.parametrize(("improved", "tells"), [(1, False), (6, True)])
def test_a_mote_tells_at_once_when_all_its_links_improve(host: MoteHost, improved: int, tells: bool) -> None:
    host.wait(20 * MINUTE_S)  # between two turns, each of which has a Hello
    neighbours = host.mote.radio.neighbours
    hear_frames(neighbours, range(1, 7), range(1, 100, 3))
    neighbours.links_to_tell()
    hear_frames(neighbours, range(1, 1 + improved), range(100, 115))
    host.sent.clear()
    host.wait(3 * MINUTE_S)
    assert any(hello.links for hello in host.said(Hello)) == tells
