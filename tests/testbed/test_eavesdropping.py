"""The aimed torture times its faults by what it can read on the air."""

import pytest

from frostline.formats.csl import Ack, Beacon, Call, Train, pack_ack, pack_beacon, pack_call
from frostline.formats.hops import Hop
from frostline.formats.survey import DIRECT
from frostline.formats.waves import Outcome, Report
from frostline.sim.eavesdropping import kinds_in

KEY = bytes(32)
MESSAGES = [Hop(kind, [3, 7], 0, b"body").pack(KEY) for kind in (Report, Outcome)]


@pytest.mark.parametrize("train", [None, Train(20, 700, 3_000, 0)])
def test_it_sees_the_messages_inside_a_call(train: Train | None) -> None:
    assert kinds_in(pack_call(KEY, 3, 7, Call(3, False, 70_000, 9, 80, train, MESSAGES))) == [Report, Outcome]


def test_it_sees_a_bare_message_and_none_in_an_acknowledgement_or_a_beacon() -> None:
    assert kinds_in(MESSAGES[0]) == kinds_in(MESSAGES[0], DIRECT) == [Report]
    assert not kinds_in(pack_ack(KEY, 3, Ack(7, False, 123_456)))
    assert not kinds_in(pack_beacon(KEY, 3, Beacon(True, False, 99, 1, 33, True, (7, 90))))
