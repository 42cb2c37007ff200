"""What a mote holds in a round, weighed with nothing left out (K31)."""

import random

import pytest

from frostline.formats.hops import FIRST_CAR
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.cars import cars_of
from frostline.mote.pages.context import HELD_BYTES_MAX
from frostline.mote.pages.rounds import PageRounds
from tests.support.mote.schedules import traffic
from tests.support.ram_tables import held_by_waves, long_buffers, packed_bytes
from tests.support.small_mesh import small_mesh


@pytest.mark.long
@pytest.mark.parametrize(("loss", "is_reckless"), [(0.0, False), (0.15, False), (0.15, True)])
def test_a_full_page_and_all_that_is_sent_of_it_fit_in_what_the_other_tables_leave(
    tmp_path, monkeypatch, loss, is_reckless
):
    offers = traffic(tmp_path, [(1, number % 64) for number in range(450)])
    radio = {"neighbours": 12, "loss": loss, "model": "cc2420"}
    run = small_mesh(
        tmp_path / "run", k=800, quorum=46, holders=8, window_hours=12, radio=radio, traffic=offers
    )
    step, weights = PageRounds._on_step, []

    def step_and_weigh(self: PageRounds) -> None:
        step(self)
        if any(one.page for one in self._branches):
            mote = run.mesh.cores[self._mote.config.mote]
            weights.append(held_by_waves(mote))
            if weights[-1] > 0.9 * max(weights):  # a walk finds any buffer that the count does not know of
                weights.append(long_buffers(mote))

    monkeypatch.setattr(PageRounds, "_on_step", step_and_weigh)
    if (
        is_reckless
    ):  # relays on lossy links may cut the page short, and it is a full one that is to be weighed
        monkeypatch.setattr(Branch, "_own_affords", lambda *_: 1_000)
    run.run()
    mote = run.mesh.cores[0]
    others = sum(packed_bytes(mote.config, mote.shape).values()) - HELD_BYTES_MAX
    sealed = sum(bool(entry.sealed_at_s) for entry in run.ledger)
    assert max(weights) <= 64 * 1024 - others
    assert max(weights) > 0.8 * HELD_BYTES_MAX
    assert is_reckless or sealed == 450


@pytest.mark.parametrize("seed", range(5))
def test_fragments_that_are_made_on_demand_are_those_of_a_list(seed):
    rng = random.Random(seed)
    data, start, missing = rng.randbytes(rng.randrange(500, 4_000)), rng.randrange(78), rng.getrandbits(48)
    starts = range(start, len(data), 114)
    listed = [
        bytes((FIRST_CAR + n, 7)) + data[at : at + 114] for n, at in enumerate(starts) if missing >> n & 1
    ]
    cars = cars_of(data, start, 114, 7, missing)
    assert (list(cars), len(cars), cars[-1], list(cars[1:3])) == (
        listed,
        len(listed),
        listed[-1],
        listed[1:3],
    )
    assert listed[0] in cars and not cars[:0]
