"""Wipe a mote whose stripe is far away, and see whether it refills."""

import pytest

from frostline.formats.stripes import stripe_sizes
from tests.support.mote.scale import STRIPED, batches_on
from tests.support.small_mesh import small_mesh


@pytest.fixture(autouse=True)
def forget_stripes():
    stripe_sizes.cache_clear()
    yield
    stripe_sizes.cache_clear()


def refills(tmp_path, monkeypatch, mote, hops):
    """Within three hours, with none of its stripe within so many hops."""

    def stripe_of(_key, _stripes, one):
        return 0 if one == mote else 1 + one % 2 if one in near else one % 3

    links, near = small_mesh(tmp_path / "plain", **STRIPED).scenario.basin.links, {mote}
    for _ in range(hops):
        near |= {other for one in near for other, _ in links[one]}
    for module in "stripes", "config", "survey":
        monkeypatch.setattr(f"frostline.formats.{module}.stripe_of", stripe_of)
    stripe_sizes.cache_clear()
    wipe = {"at": 1.5, "kind": "wipe", "motes": [mote], "until": 1.55}
    simulator = small_mesh(tmp_path / "run", **STRIPED, hours=4.6, fault=[wipe])
    simulator.run_until(1.49)
    before = batches_on(simulator, mote)
    assert before
    for halves in range(1, 7):
        simulator.run_until(1.55 + halves / 2)
        if before <= batches_on(simulator, mote):
            return True
    return False
