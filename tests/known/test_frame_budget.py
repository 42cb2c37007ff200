"""The frame budget where nothing can count it."""

from frostline.formats.call import pack_call
from frostline.formats.limits import FRAMES_PER_HOUR, HOUR_S
from frostline.sim.flash import MemoryFlash
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import FailingFlash


@known_bug("M46")
def test_a_spent_mote_that_reboots_on_a_flash_that_takes_no_writes_answers_no_more_calls(host):
    budget = host.mote.radio.budget
    budget.charge(sent := budget.frames_left())
    assert budget.reserve()
    image = host.flash.snapshot()
    while host.clock_s < HOUR_S / 2:
        host = MoteHost(FailingFlash(MemoryFlash(image), "program"), host.clock_s + 1)
        for _ in range(30):
            host.wait(10)
            sent += len(list(host.mote.handle_request(pack_call(excused=()), host.clock_s)))
    with promised():
        assert sent <= FRAMES_PER_HOUR
