"""The answer to a replay is replayed too, and that must not feed on itself."""

from collections import Counter

import pytest

from frostline.formats.limits import FRAMES_PER_HOUR, HOUR_S
from tests.support.small_mesh import play_mesh


@pytest.mark.long
def test_five_echoes_of_every_frame_leave_each_mote_a_third_of_its_frames(tmp_path):
    def tap(at_s, sender, _frame, _receivers):
        sent[sender, at_s // HOUR_S] += 1

    sent = Counter()
    echoes = [
        {"at": 0.1, "kind": "echo", "until": 5, "chance": 1, "delay": one} for one in (2, 0.01, 0.1, 0.5, 4)
    ]
    play_mesh(tmp_path, tap=tap, hours=5, fault=echoes)
    assert 0 < max(sent.values()) < 2 * FRAMES_PER_HOUR // 3
