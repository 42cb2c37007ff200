"""No damage and no set-back makes a reading give way within its window, or hold its room long after."""

from contextlib import suppress
from itertools import count

import pytest

from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.sim.flash import MemoryFlash
from tests.support.mote_host import MARGIN_S
from tests.support.small_mesh import fail
from tests.support.stored import address_of, overwrite, registers_of, write_blocks


def assert_it_may_expire_in_time(host, ends_s, late_s=0):
    host.wait_until(ends_s)
    assert not host.expired_for_room()
    host.wait(MARGIN_S + HOUR_S + late_s)
    assert host.expired_for_room()


def flip_in_the_last_entry(host, stream, bits):
    *_, last = (one for one in stream.entries() if one.record)
    address = address_of(stream, last.position) + 4
    return lambda: overwrite(host.flash, address, bytes([host.flash.read(address, 1)[0] ^ bits]))


@pytest.mark.parametrize("of", ["states", "readings"])
@pytest.mark.parametrize("hours_later", [0, 1])
def test_damage_to_the_last_entry_of_a_block_begins_no_window_anew(host, of, hours_later):
    host.offer_a_segment()
    ends_s = host.clock_s + WINDOW_S
    host.wait(10 * HOUR_S)
    host.mote.state.save_state()
    stream = registers_of(host) if of == "states" else host.mote.state.store.readings.stream
    flip = flip_in_the_last_entry(host, stream, 3)
    write_blocks(host, hours_later)
    host.wait(hours_later * HOUR_S)
    flip()
    assert_it_may_expire_in_time(host.reboot(), ends_s, hours_later * HOUR_S)  # since its time was saved


@pytest.mark.parametrize("bits", [0, 1])
def test_blocks_of_another_history_put_no_later_readings_expiry_off(host, bits):
    histories, young = [], host.flash.snapshot()
    for hours in 1, 2:
        host.flash.restore(young)
        host = host.reboot()
        for _ in range(3):
            host.wait(hours * HOUR_S)
            write_blocks(host, 1)
        histories.append(host.flash.snapshot())
    newest = registers_of(host).segments[-1].place
    host.flash.restore(histories[0][:newest] + histories[1][newest:])
    assert host.flash.snapshot() not in histories
    host = host.reboot()
    host.offer_a_segment()
    ends_s, flip = host.clock_s + WINDOW_S, flip_in_the_last_entry(host, registers_of(host), bits)
    host.wait(10 * HOUR_S)
    flip()
    assert_it_may_expire_in_time(host.reboot(), ends_s)


class PowerCut(Exception):
    pass


@pytest.mark.parametrize("is_at_a_boot", [False, True])
@pytest.mark.parametrize("writes", range(3))
def test_a_power_cut_as_the_clock_goes_back_expires_no_reading_early(host, monkeypatch, is_at_a_boot, writes):
    def program_or_cut(*arguments):
        if next(numbers) == writes:
            raise PowerCut
        program(*arguments)

    host.offer_a_segment()
    ends_s, step_s, program = host.clock_s + WINDOW_S, 11 * 60, MemoryFlash.program
    host.wait(HOUR_S)
    for _ in range(15):  # so that the steps add up to more than the margin
        host.call("handle_timer")
        host.mote.state.save_state()
        host, numbers = host.reboot(step_s), count()  # the step passes for an outage
        host.jump(60)
        host.mote.state.save_state()
        with monkeypatch.context() as patch, suppress(PowerCut):
            patch.setattr(MemoryFlash, "program", program_or_cut)
            host.clock_s -= step_s
            (host.reboot() if is_at_a_boot else host).call("handle_timer")
        host = host.reboot()
    assert_it_may_expire_in_time(host, ends_s)


def test_a_set_back_whose_sync_fails_puts_no_expiry_off(host, monkeypatch):
    host.offer_a_segment()
    host.wait(5 * HOUR_S)
    with monkeypatch.context() as failing:
        failing.setattr(MemoryFlash, "sync", fail)
        host.jump(-11 * 60)
        host.wait(HOUR_S)
    host.wait(HOUR_S)
    assert_it_may_expire_in_time(host.reboot(), WINDOW_S - 11 * 60)
