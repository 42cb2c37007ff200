"""Promise 1 with stripes: a quarter of the basin may hold more than a quarter of one stripe."""

from math import comb
from pathlib import Path

import pytest

from frostline.formats.stripes import stripe_in_service
from tests.support.small_mesh import breaches, play_mesh, small_mesh

MESH = {"motes": 240, "k": 40, "holders": 10, "hours": 3}


@pytest.mark.parametrize(("seed", "left"), [(1, 68), (1, 72), (2, 72)])
def test_survivors_that_fill_little_more_than_a_quarter_seal_nothing_falsely(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int, left: int
) -> None:
    """Two landslides, each followed by a roll call, leave a strip. Nobody is retired."""
    monkeypatch.setattr("frostline.formats.stripes.READINGS_PER_STRIPE", 20)
    places = small_mesh(tmp_path / "plain", seed=seed, **MESH).scenario.basin.positions_m
    from_west = sorted(range(len(places)), key=lambda mote: places[mote][0])
    slides = [
        {"at": 0.1, "kind": "destroy", "motes": from_west[130:]},
        {"at": 0.3, "kind": "destroy", "motes": from_west[left:130]},
    ]
    flights = [{"at": 0.2}, {"at": 0.4}, {"at": 3}]
    play_mesh(tmp_path / "run", seed=seed, fault=slides, flight=flights, **MESH)
    assert "1" not in breaches(tmp_path / "run")


@pytest.mark.parametrize("stripes", [2, 3, 10, 40])
def test_a_quarter_all_but_never_holds_more_of_a_stripe_than_a_seal_allows_for(stripes: int) -> None:
    size, motes = 650, 650 * stripes
    allowed = stripe_in_service(motes, stripes) // 4
    ways = sum(
        comb(size, n) * comb(motes - size, motes // 4 - n)
        for n in range(allowed + 1, min(size, motes // 4) + 1)
    )
    assert ways << 20 < comb(motes, motes // 4)
