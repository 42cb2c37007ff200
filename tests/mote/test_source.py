"""A reading from its submission to its final state (promise 3), on a lone mote."""

import random

import pytest

from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.mote.events import FlashFailed, ReadingRefused
from frostline.mote.ports import ReadingEvent, Refused
from frostline.mote.time.clock import HEARTBEAT_S
from frostline.sim.flash import MemoryFlash, deployed
from tests.support.mote.source import PartlyUnreadable
from tests.support.mote_host import MARGIN_S, MoteHost
from tests.support.small_mesh import FailingFlash, fail
from tests.support.stored import address_of, held, pending_on, seal_all


@pytest.mark.parametrize("size", [0, 63, 65])
def test_a_reading_of_the_wrong_size_is_refused_aloud(host: MoteHost, size: int) -> None:
    with pytest.raises(Refused, match=f"64 bytes, not {size}"):
        host.offer(bytes(size))
    assert not held(host)


def test_an_accepted_reading_outlives_the_power(host: MoteHost) -> None:
    reading = host.offer()
    assert held(host.reboot()) == {reading: False}


def test_a_full_mote_refuses_and_gives_up_nothing() -> None:
    host, accepted = MoteHost(), []
    with pytest.raises(Refused, match="no room"):
        for _ in range(5_000):
            accepted.append(host.offer())
    assert len(accepted) >= 64
    assert sorted(held(host.reboot())) == sorted(accepted)


def test_a_rollback_does_not_bring_an_id_back(host: MoteHost) -> None:
    before = host.flash.snapshot()
    assert host.offer() != MoteHost(MemoryFlash(before), clock_s=1).offer()


@pytest.mark.slow
def test_a_reboot_loop_on_a_stuck_clock_never_brings_an_id_back() -> None:
    """Twelve bits of salt would repeat some ten times here."""
    birth = MoteHost().flash.snapshot()
    ids = {MoteHost(MemoryFlash(birth), -HOUR_S, rng=random.Random(life)).offer() for life in range(300)}
    assert len(ids) == 300


def test_a_lone_reading_is_erased_only_once_it_is_fetched_and_its_room_is_needed(host: MoteHost) -> None:
    reading = host.offer_a_segment()
    host.wait(WINDOW_S + MARGIN_S + HOUR_S)
    assert not host.erased_for_room() and not host.notices
    assert reading in host.fetch()
    host.wait(HOUR_S)
    assert ReadingEvent(reading, "fetched") in host.notices and host.mote.source.is_pending(reading)
    assert host.erased_for_room()[0] == reading


@pytest.mark.parametrize("operation", ["program", "sync"])
def test_a_reading_that_the_flash_did_not_take_is_refused_and_not_spread(operation: str) -> None:
    host = MoteHost()
    reading = host.offer()
    host = MoteHost(FailingFlash(host.flash, operation), clock_s=1)
    with pytest.raises(Refused, match="flash failed") as refusal:
        host.offer()
    assert list(host.mote.events)[-2:] == [FlashFailed("program"), ReadingRefused(str(refusal.value))]
    assert held(host) == {reading: False}


def test_a_seal_that_the_flash_did_not_take_leaves_the_reading_pending() -> None:
    flash = FailingFlash(chip := MemoryFlash(), "erase")
    host = MoteHost(flash)
    reading = host.offer()
    sync, flash.sync = flash.sync, fail
    seal_all(host)
    assert held(MoteHost(MemoryFlash(chip.snapshot()))) == {reading: False} and not host.notices
    flash.sync = sync
    host.wait(HEARTBEAT_S + 1)
    assert held(host) == {reading: True} and host.notices == [ReadingEvent(reading, "sealed")]


def test_nothing_is_erased_on_a_failing_flash(host: MoteHost) -> None:
    reading = host.offer_a_segment()
    host.fetch()
    snapshot = host.flash.snapshot()
    assert MoteHost(MemoryFlash(snapshot), host.clock_s + 1).erased_for_room()[0] == reading
    host = MoteHost(FailingFlash(MemoryFlash(snapshot), "program"), host.clock_s)
    assert not host.erased_for_room() and held(host)[reading] is False


def test_a_reading_that_cannot_be_read_is_erased_only_once_it_can_be() -> None:
    host = MoteHost(flash := PartlyUnreadable(deployed()))
    unreadable = host.offer_a_segment()
    address = address_of(host.mote.state.store.readings.stream, pending_on(host.mote)[0].address)
    host.fetch()
    flash.failing = range(address, address + 64)
    with pytest.raises(OSError):
        host.mote.source.is_pending(unreadable)
    assert not host.erased_for_room()
    flash.failing = ()
    host.wait(2 * HOUR_S)
    assert unreadable in host.erased_for_room()


def test_nor_does_it_hide_the_readings_after_it() -> None:
    host = MoteHost(flash := PartlyUnreadable(deployed()))
    host.offer_a_segment()
    other = host.offer()
    flash.failing = [address_of(host.mote.state.store.readings.stream, pending_on(host.mote)[0].address)]
    assert host.mote.source.is_pending(other) and other in held(host)


def test_a_reading_whose_seal_failed_to_sync_is_told_sealed_before_it_is_erased() -> None:
    host = MoteHost(flash := FailingFlash(chip := MemoryFlash(deployed()), "nothing"))
    reading = host.offer_a_segment()
    host.fetch()
    flash.sync = fail
    host.mote.source.seal(pending_on(host.mote)[:1])
    flash.sync = chip.sync
    host.erased_for_room()
    rebooted = MoteHost(MemoryFlash(chip.snapshot()), host.clock_s + 1)
    host.wait(HEARTBEAT_S + 1)
    assert ReadingEvent(reading, "sealed") in host.notices and reading not in rebooted.pending()


def test_a_reading_that_seals_in_two_pages_hides_no_other() -> None:
    host = MoteHost()
    host.offer()
    sent = pending_on(host.mote)
    host.mote.source.seal(sent)
    other = host.offer()
    host.mote.source.seal(sent)
    assert host.mote.source.is_pending(other)
    host.wait(2 * HEARTBEAT_S)
    assert host.reboot().mote.source.is_pending(other)


def test_nor_does_one_that_seals_again_after_its_flag_went_back() -> None:
    host = MoteHost()
    host.offer()
    sent, other = pending_on(host.mote), host.offer()
    before = host.flash.snapshot()
    host.mote.source.seal(sent)
    host.flash.restore(before)
    host.mote.source.seal(sent)
    assert host.mote.source.is_pending(other)
