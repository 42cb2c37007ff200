"""At high rates a turn begins before the last has ended, and may not use the frames that are owed to that."""

from dataclasses import replace

from frostline.formats.marks import HERE
from frostline.formats.waves import Outcome, Report
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import (
    CHILD,
    PARENT,
    joined,
    report_for,
    tell,
    told,
    wait_for,
    wave,
)
from tests.support.small_mesh import FULL_SIZE
from tests.support.stages import branch_of

BUSY = replace(FULL_SIZE, readings_per_hour=5_000)


def affords_in(host, nonce):
    """What the mote reports in that wave, in which its child has half of the motes."""
    tell(host, PARENT, called := wave(nonce))
    wait_for(host, lambda: branch_of(host.mote).wave.name == called.name)
    tell(host, CHILD, report_for(branch_of(host.mote).wave, 2, range(2, 1_500), HERE))

    def reports():
        return [one for one in told(host, Report) if one.name == called.name and not one.has_more]

    wait_for(host, reports)
    return reports()[-1].affords


def test_a_relay_keeps_the_frames_that_an_earlier_page_will_take_until_that_is_over():
    host = joined(MoteHost(config=BUSY))
    alone, beside_it = affords_in(host, 7), affords_in(host, 8)
    for nonce in 7, 8:
        tell(host, PARENT, Outcome(wave(nonce).name, 0, 0))
    assert 2 * beside_it < 0.8 * alone < affords_in(host, 9)
