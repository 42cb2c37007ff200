"""A short train that nothing waits for is answered only if some of its fragments are missing."""

from collections import Counter

import pytest

from frostline.formats import hops
from frostline.mote.pages.courier import Courier
from frostline.mote.pages.flood import Flood
from tests.support.small_mesh import small_mesh


@pytest.mark.slow
@pytest.mark.parametrize("lost", ["none", "the first", "all"])
def test_short_trains_that_lose_fragments_are_mended_with_no_recall(tmp_path, monkeypatch, lost):
    take, seen, once = Courier._take_message, Counter(), set()

    def lose_and_count(self, sender, hop):
        is_hushed = hops.IF_MISSING < hop.body[0] < hops.UNANSWERED
        if is_hushed and lost != "none" and (digest := hop.body[1 : 1 + hops.DIGEST_BYTES]) not in once:
            once.add(digest)
            self.radio.layer.train = self.radio.layer.train[1:] * (lost == "the first")
        with monkeypatch.context() as patch:
            post, kinds = self.radio.post, []
            patch.setattr(self.radio, "post", lambda one, to: (kinds.append(one.kind), post(one, to)))
            take(self, sender, hop)
        seen[is_hushed, hops.Missing in kinds] += 1

    monkeypatch.setattr(Courier, "_take_message", lose_and_count)
    monkeypatch.setattr(Flood, "recall", lambda *_: seen.update(["recalls"]))
    radio = {"neighbours": 8, "loss": 0.0, "model": "cc2420"}
    run = small_mesh(tmp_path, motes=24, k=80, quorum=12, holders=4, radio=radio)
    run.run_until(0.8)
    assert seen[True, False] >= 10 and not seen["recalls"]
    assert seen[True, True] >= len(once) >= 10 * (lost != "none")
    assert all(one.sealed_at_s for one in run.ledger if one.offer.at_s < 20 * 60)
