"""A parent that reboots may join again below its own child."""

import pytest

from frostline.formats.marks import HERE
from frostline.formats.waves import Report
from tests.support.scripted_round import (
    CHILD,
    PARENT,
    answer_for,
    joined,
    report_for,
    report_of,
    tell,
    told,
    wave,
)
from tests.support.stages import branch_of


@pytest.mark.parametrize("is_a_ring", [False, True])
def test_a_mote_whose_own_marks_come_back_from_below_passes_no_more_on(host, is_a_ring):
    report_of(joined(host))
    answer_for(host, 30)
    tell(host, PARENT, wave(depth=3, life=1))
    answer_for(host, 30)
    host.sent.clear()
    for number in range(2, 12):
        motes = [0] * is_a_ring + [10 + number]
        tell(host, CHILD, report_for(branch_of(host.mote).wave, number, motes, HERE))
        answer_for(host, 20)
    assert len(told(host, Report)) == (0 if is_a_ring else 10)
