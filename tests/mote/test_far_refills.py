"""With stripes, a wiped mote refills though none of its stripe is near."""

import pytest

from tests.support.mote.far_refills import forget_stripes, refills
from tests.support.mote.scale import three_stripes

__all__ = ["forget_stripes", "three_stripes"]


@pytest.mark.long
@pytest.mark.parametrize("mote", [0, 150])
def test_a_wiped_mote_refills_from_beyond_two_hops(tmp_path, monkeypatch, mote):
    assert refills(tmp_path, monkeypatch, mote, 2)
