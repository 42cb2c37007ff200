"""What a mote holds in a round, weighed with nothing left out."""

import pytest

from frostline.formats.waves import Offer
from frostline.mote.pages.context import HELD_BYTES_MAX
from frostline.mote.pages.rounds import PageRounds
from tests.support.known import known_bug, promised
from tests.support.mote.schedules import traffic
from tests.support.ram_tables import held_by_waves, packed_bytes
from tests.support.small_mesh import small_mesh


@pytest.mark.slow
@known_bug("K31")
def test_receipts_and_a_motes_own_offers_fit_in_what_the_other_tables_leave(tmp_path, monkeypatch):
    offers = traffic(tmp_path, [(1, number % 64) for number in range(450)])
    radio = {"neighbours": 12, "loss": 0.0, "model": "cc2420"}
    run = small_mesh(
        tmp_path / "run", k=800, quorum=46, holders=8, window_hours=12, radio=radio, traffic=offers
    )
    step, weights = PageRounds._on_step, []

    def step_and_weigh(self: PageRounds) -> None:
        step(self)
        pages = [one.page for one in self._branches if one.page]
        receipts = sum(2 + len(one) for page in pages for one in page._receipts.values())
        own = sum(
            len(one._tail)
            for one in self._courier.transfers
            if one.count and one.kind is Offer and not one.helpers
        )
        if pages:
            weights.append(held_by_waves(run.mesh.cores[self._mote.config.mote]) + receipts + own)

    monkeypatch.setattr(PageRounds, "_on_step", step_and_weigh)
    run.run()
    mote = run.mesh.cores[0]
    others = sum(packed_bytes(mote.config, mote.shape).values()) - HELD_BYTES_MAX
    assert weights
    with promised():
        assert others + max(weights) <= 64 * 1024
