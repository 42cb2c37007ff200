"""Promise 6 exempts a mote's first 20 answers to calls after a boot on a flash that takes no writes."""

import pytest

from frostline.formats.call import pack_call
from frostline.formats.limits import FRAMES_PER_HOUR, HOUR_S
from frostline.sim.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import FailingFlash

EXEMPT_ANSWERS = 20


@pytest.mark.parametrize(("calls", "apart_s"), [(30, 10), (600, 0.5), (3, 15), (300, 10)])
def test_a_spent_mote_that_reboots_on_a_flash_that_takes_no_writes_sends_only_those(host, calls, apart_s):
    budget = host.mote.radio.budget
    budget.charge(counted := budget.frames_left())
    assert budget.reserve()
    image = host.flash.snapshot()
    while host.clock_s < HOUR_S / 2:
        host, answers = MoteHost(FailingFlash(MemoryFlash(image), "program"), host.clock_s + 1), 0
        for _ in range(calls):
            host.wait(apart_s)
            answers += len(list(host.mote.handle_request(pack_call(excused=()), host.clock_s)))
        host.wait(1)
        assert 0 < answers <= EXEMPT_ANSWERS  # the drone must still find the mote
        counted += len(host.sent)
    assert counted <= FRAMES_PER_HOUR - EXEMPT_ANSWERS
