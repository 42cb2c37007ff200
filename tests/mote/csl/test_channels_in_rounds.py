"""What the round must allow for, since a link may be good only on channels that a sleeping mote skips."""

import random
from pathlib import Path
from types import SimpleNamespace

import pytest

from frostline.csv_files import rows_of
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.pages.ways import Ways
from tests.support.small_mesh import play_mesh

FAR = 9


def ways_with(asleep_share: float) -> Ways:
    """Motes 1 and 2 have better links than mote 0's own to the far mote, and to mote 0."""
    links = NeighbourTable(0)
    for mote, prr in (1, 0.95), (2, 0.95), (FAR, 0.8):
        links.meet(mote).recall(prr, 48, prr)
    links[1].asleep_share = links[2].asleep_share = asleep_share
    ways = Ways(
        SimpleNamespace(mote=0, neighbours=links, layer=SimpleNamespace(failures=lambda _: 0)),
        random.Random(1),
    )
    ways.take_list(1, {FAR: 95})
    ways.take_list(2, {FAR: 95})
    return ways


@pytest.mark.parametrize("has_list", [False, True])
@pytest.mark.parametrize(("asleep_share", "is_called"), [(1.0, False), (0.3, True)])
def test_a_flood_leaves_out_a_link_only_for_ways_that_can_wake_a_mote(
    asleep_share, is_called, has_list
) -> None:
    ways = ways_with(asleep_share)
    if has_list:
        ways.take_list(FAR, {1: 95, 2: 95})
    assert (FAR in ways.for_a_flood()) == is_called
    assert (1 in ways.own_list()) != is_called and 1 in ways.own_list(are_awake=True)


@pytest.mark.long
def test_a_mesh_that_is_too_small_to_seal_stops_searching_once_all_are_present(tmp_path: Path) -> None:
    """One mote misses the second round, which makes the others look for motes that they have never met."""
    crash = {"at": 0.4, "kind": "crash", "until": 0.8, "motes": [3]}
    radio = {"neighbours": 8, "loss": 0.1, "model": "board"}
    play_mesh(tmp_path, motes=16, k=10, hours=4, radio=radio, fault=[crash])
    rows = [
        row for row in rows_of(tmp_path / "kinds.csv") if row["kind"] == "discovery" and row["hour"] == "3"
    ]
    assert sum(float(row["tx_mj"]) + float(row["rx_mj"]) for row in rows) < 16 * 20
