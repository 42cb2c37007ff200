"""A kill or a failing flash makes no fate unknown, and no number missing (M15, M38, M44)."""

from random import Random

import pytest

from frostline.formats.limits import HOUR_S
from frostline.formats.numbers import number_in, surely_before
from frostline.formats.reading import salt_of
from frostline.mote.events import DamageFound
from frostline.mote.ports import Refused
from frostline.sim.flash import MemoryFlash
from tests.support.mote_host import PAYLOAD, SEGMENT_READINGS
from tests.support.small_mesh import fail
from tests.support.stored import address_of, held, overwrite, pending_on


@pytest.mark.parametrize(("pending", "sealed"), [(15 * SEGMENT_READINGS, 100), (0, 1_200)])
def test_seals_that_a_kill_left_untold_are_told_before_they_are_erased(host, pending, sealed):
    readings = [host.offer() for _ in range(pending + sealed)]
    host.mote.source.seal(pending_on(host.mote)[pending:])
    host = host.reboot()
    del host.mote.state.store.chip.free[1:]
    for _ in range(sealed - SEGMENT_READINGS):
        host.offer()
    erased = set(readings) - held(host).keys()
    assert erased and erased <= {one for one, fate in host.notices if fate == "sealed"}


def test_readings_stay_pending_if_the_flash_will_not_take_their_erasure(host):
    first, *_ = [host.offer() for _ in range(2 * SEGMENT_READINGS - 1)]
    host.fetch()
    host.offer()
    del host.mote.state.store.chip.free[1:]
    host.flash.fail("write", 1, Random(1))
    with pytest.raises(Refused):
        host.offer()
    assert host.mote.source.is_pending(first)


def test_each_loss_of_the_newest_reading_is_told_with_no_reader(host):
    for losses in 1, 2:
        host.offer()
        stream = host.mote.state.store.readings.stream
        overwrite(host.flash, address_of(stream, stream.end) - 30, b"ab")
        host.mote._view.health()
        assert host.mote.telemetry.count(DamageFound) == losses


def test_a_write_that_failed_and_was_struck_out_leaves_no_hole_and_lends_its_number_to_no_other(
    host, monkeypatch
):
    first = host.offer()
    with monkeypatch.context() as failing:
        failing.setattr(MemoryFlash, "sync", fail)
        with pytest.raises(Refused, match="may have kept"):
            host.offer()
    second = host.offer()
    before, after = number_in(salt_of(first)), number_in(salt_of(second))
    assert abs(after - before) > 1 << 20 and not surely_before(after)  # as after a boot
    assert host.mote.source.first_number == after
    assert held(host.reboot()).keys() == {first, second}


def test_a_second_kill_as_it_erases_untold_seals_loses_no_fate(host) -> None:
    readings = {host.offer() for _ in range(600)}
    host.mote.source.seal(pending_on(host.mote))
    host = host.reboot()
    del host.mote.state.store.chip.free[1:]
    while not host.mote.notices:  # which the host does not live to take
        host.mote.submit_reading(PAYLOAD, host.clock_s)
    told, host = host.notices, host.reboot()
    host.wait(HOUR_S)
    assert {one for one, _ in told + host.notices} == readings
