"""Work that a failed read has cut short is taken up again (M41)."""

from random import Random

import pytest

from frostline.formats.frames import CopyRequest, RoundName
from frostline.formats.limits import HOUR_S
from frostline.mote.events import RepairStarted
from frostline.mote.store.holdings import Holdings
from tests.support.mote.refill_frames import repairing
from tests.support.small_mesh import fail
from tests.support.stored import store_page


def test_a_page_that_a_failing_flash_did_not_take_starts_a_refill(host):
    host.flash.fail("write", 1, Random(1))
    with pytest.raises(OSError):
        store_page(host.mote, RoundName(1, 0))
    host.flash.failures.clear()
    host.wait(2 * HOUR_S)
    assert host.mote.telemetry.count(RepairStarted)


def test_a_refill_whose_reads_fail_is_tried_again(monkeypatch):
    host = repairing()
    with monkeypatch.context() as failing:
        failing.setattr(Holdings, "since", fail)
        host.wait(5 * 60)
    asked = len(host.said(CopyRequest))
    host.wait(HOUR_S)
    assert len(host.said(CopyRequest)) > asked
