import random

import pytest

from frostline.routes.paths import lawnmower, met_along, where_next


@pytest.mark.parametrize("size_m", [(1_000, 1_000), (2_000, 200), (0, 700), (700, 0)])
def test_a_lawnmower_meets_every_mote(size_m: tuple[int, int]) -> None:
    rng, (width_m, height_m) = random.Random(1), size_m
    places = [(0.0, 0.0), size_m, *((rng.uniform(0, width_m), rng.uniform(0, height_m)) for _ in range(300))]
    assert sorted(met_along(lawnmower(places, 100), places, 100)) == list(range(302))


def test_motes_are_met_as_they_come_within_reach() -> None:
    places = [(500.0, 300.0), (200.0, 30.0), (200.0, 51.0), (-20.0, 0.0), (-60.0, 0.0)]
    met = met_along([(0, 0), (500, 0), (500, 500)], places, 50)
    assert list(met.items()) == [(3, 0), (1, 160), (0, 750)]
    assert met_along([(0, 0)], places, 50) == {3: 0}


def test_it_next_flies_where_it_has_not_been() -> None:
    places = [(100.0 * mote, 0.0) for mote in range(9)]
    assert where_next(places, [0], range(1, 9), 3) == [(800, 0), (400, 0), (200, 0)]
    assert where_next(places, [0], [1], 3) == [(100, 0)]
