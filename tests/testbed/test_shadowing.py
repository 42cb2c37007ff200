"""Shadowed links are as uneven as benchmarks/radio.md says, and join every mote that is placed for them."""

from hashlib import sha256

import numpy as np
import pytest

from frostline.errors import UserError
from frostline.plan.load_model import LinkGraph
from frostline.sim.scenario.resolve import resolve_scenario
from tests.support.stub_motes import scenario


@pytest.mark.parametrize(("grade", "usable", "best"), [("rough", 8.5, 0.96), ("harsh", 6.5, 0.88)])
def test_a_grade_has_its_degree_and_many_grey_links(grade: str, usable: float, best: float) -> None:
    table = scenario(name=grade, hours=1, motes=1_000, k=9, radio={"shadowing": grade})
    basin = resolve_scenario(table).basin
    links = {(sender, receiver): share for sender, out in enumerate(basin.links) for receiver, share in out}
    shares, graph = np.array(list(links.values())), LinkGraph(basin.links)
    assert len(basin) == 1_000
    assert graph.largest_part().all()
    assert graph.good.nnz / len(basin) == pytest.approx(usable, rel=0.1)
    assert shares.max() == best
    assert 0.38 < ((shares > 0.1) & (shares < 0.8)).mean() < 0.52
    assert np.mean([abs(share - links.get(link[::-1], 0)) > 0.2 for link, share in links.items()]) > 0.2


@pytest.mark.slow
@pytest.mark.parametrize(
    ("grade", "seed", "digest"),
    [
        ("rough", 1, "2934163baa30"),
        ("rough", 2, "e84a9459794f"),
        ("rough", 3, "94edcf1a96ea"),
        ("harsh", 1, "2f78cd0b0751"),
    ],
)
def test_a_seed_names_a_reference_basin_for_good(grade: str, seed: int, digest: str) -> None:
    """The quoted figures are of these basins. The digests are of files made by a second implementation."""
    table = scenario(name=grade, seed=seed, hours=1, motes=3_000, k=800, radio={"shadowing": grade})
    basin = resolve_scenario(table | {"basin": {"motes": 3_000, "shape": "reference"}}).basin
    length_m, width_m = np.ptp(basin.positions_m, axis=0)
    assert length_m / width_m == pytest.approx(2, rel=0.02)
    assert sha256(repr((basin.positions_m, basin.links)).encode()).hexdigest()[:12] == digest


def test_a_reference_basin_has_shadowed_links() -> None:
    table = scenario(motes=30, neighbours=10, loss=0.1) | {"basin": {"motes": 30, "shape": "reference"}}
    with pytest.raises(UserError, match="`shape` goes with"):
        resolve_scenario(table)
