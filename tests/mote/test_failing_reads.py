"""Work that a failed read has cut short is taken up again (M41)."""

from frostline.formats.frames import CopyRequest
from frostline.formats.limits import HOUR_S
from frostline.mote.store.holdings import Holdings
from tests.mote.test_refill_frames import repairing
from tests.support.small_mesh import fail


def test_a_refill_whose_reads_fail_is_tried_again(monkeypatch):
    host = repairing()
    with monkeypatch.context() as failing:
        failing.setattr(Holdings, "since", fail)
        host.wait(5 * 60)
    asked = len(host.said(CopyRequest))
    host.wait(HOUR_S)
    assert len(host.said(CopyRequest)) > asked
