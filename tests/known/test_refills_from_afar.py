"""A lone mote should refill, however far away its stripe is."""

import pytest

from tests.support.known import known_bug, promised
from tests.support.mote.far_refills import forget_stripes, refills
from tests.support.mote.scale import three_stripes

__all__ = ["forget_stripes", "three_stripes"]


@pytest.mark.long
@known_bug("M48")
def test_a_wiped_mote_refills_from_beyond_nine_hops(tmp_path, monkeypatch):
    has_refilled = refills(tmp_path, monkeypatch, 70, 9)  # in a corner, so that its stripe can seal
    with promised():
        assert has_refilled
