"""Shadowed links are as uneven as docs/scenarios.md says, and join every mote that is placed for them."""

import numpy as np
import pytest

from frostline.plan.load_model import LinkGraph
from frostline.testbed.scenario.resolve import resolve_scenario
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
