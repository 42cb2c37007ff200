"""In a busy survey, the answer that all of a train has come is not acknowledged."""

from collections import Counter

import pytest

from frostline.formats import hops
from frostline.formats.csl import read_call
from frostline.mote.link_layers.csl.callee import Callee
from frostline.mote.link_layers.csl.caller import SendCall
from frostline.mote.pages.flood import Flood
from tests.support.small_mesh import small_mesh

MISSING = hops.FIRST_KIND + hops.KINDS.index(hops.Missing)


def is_answer(frame):
    call = read_call(frame)
    return bool(call and call.messages and call.messages[0][0] == MISSING)


@pytest.mark.slow
@pytest.mark.parametrize(("k", "are_lost"), [(80, False), (800, False), (800, True)])
def test_only_a_busy_survey_spares_them_and_it_asks_again_for_any_that_is_lost(
    tmp_path, monkeypatch, k, are_lost
):
    finish, take, seen, bare = SendCall.finish, Callee.take_call, Counter(), set()

    def count(self, outcome):
        if is_answer(self._action.frames[0]):
            seen[self._action.wants_ack] += 1
        finish(self, outcome)

    def note(self, action=SendCall.action):
        if not (transmit := action(self)).wants_ack:
            bare.add(transmit.frames[0])
        return transmit

    def lose(self, heard, *rest):
        return not (are_lost and heard.frame in bare) and take(self, heard, *rest)

    monkeypatch.setattr(SendCall, "finish", count)
    monkeypatch.setattr(SendCall, "action", note)
    monkeypatch.setattr(Callee, "take_call", lose)
    monkeypatch.setattr(Flood, "recall", lambda *_: seen.update(["recalls"]))
    radio = {"neighbours": 8, "loss": 0.0, "model": "cc2420"}
    run = small_mesh(tmp_path, motes=24, k=k, quorum=12, holders=4, radio=radio, window_hours=6)
    run.run_until(0.6)
    assert all(map(is_answer, bare)) and not seen["recalls"]
    if k == 80:
        assert seen[True] > 5 and not seen[False]
    elif are_lost:
        assert seen[True] >= seen[False] > 10
    else:
        assert seen[False] > 2 * seen[True]
    assert all(one.sealed_at_s for one in run.ledger if one.offer.at_s < 5 * 60)
