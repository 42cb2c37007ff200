"""The torture that is aimed at quiet rounds, scouts and urgent readings reaches them, and they survive it."""

from functools import partial

import pytest

from frostline.audit.torture.aimed import rounds as aimed
from frostline.audit.torture.campaign import Method, try_seed
from frostline.audit.torture.play import as_written
from frostline.mote.pages import rounds
from frostline.mote.pages.alarm import Alarm
from frostline.mote.pages.scouts import Scouts
from frostline.mote.protocols import DEFAULT_PROTOCOL

pytestmark = pytest.mark.long


@pytest.mark.parametrize(
    ("seed", "owner", "name"), [(1, rounds, "add_meetings"), (2, Scouts, "send"), (3, Alarm, "_look")]
)
def test_a_seed_reaches_its_kind_of_round_and_keeps_every_promise(seed, owner, name, tmp_path, monkeypatch):
    calls, original = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: calls.append(1) or original(*arguments))
    outcome = try_seed(
        Method(partial(as_written, protocol=DEFAULT_PROTOCOL), aimed.draw), tmp_path, False, seed
    )
    assert outcome.failures == [] and outcome.counts
    assert calls
