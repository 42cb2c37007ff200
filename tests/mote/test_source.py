"""A reading from its submission to its final state (promise 3), on a lone mote."""

import random
from collections.abc import Collection

import pytest

from frostline.formats.reading import reading_id
from frostline.formats.records import ReadingState
from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.mote.events import FlashFailed, ReadingRefused, ReadingsExpired
from frostline.mote.ports import ReadingEvent, Refused
from frostline.testbed.flash import MemoryFlash, deployed
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import FailingFlash, fail


def held(host: MoteHost) -> dict[str, bool]:
    """Whether each reading that the drone would get is sealed."""
    return {reading_id(own.raw): own.sealed for own in host.pull().readings}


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


def test_a_reboot_loop_on_a_stuck_clock_never_brings_an_id_back() -> None:
    """Twelve bits of salt would repeat some ten times here."""
    birth = MoteHost().flash.snapshot()
    ids = {MoteHost(MemoryFlash(birth), -HOUR_S, rng=random.Random(life)).offer() for life in range(300)}
    assert len(ids) == 300


def test_a_lone_reading_may_expire_after_48_hours_and_is_then_reported(host: MoteHost) -> None:
    reading = host.offer()
    host.wait(WINDOW_S)
    assert not host.expired_for_room()
    host.wait(HOUR_S / 4)
    assert host.expired_for_room() == [reading]
    assert ReadingsExpired(readings=1, sent=1) in host.mote.events
    assert reading in held(host), "it stays on flash while there is room"


def test_a_jump_too_small_to_notice_expires_nothing_early(host: MoteHost) -> None:
    host.offer()
    host.jump(230)
    host.wait(WINDOW_S)
    assert not host.expired_for_room()


@pytest.mark.parametrize("operation", ["program", "sync"])
def test_a_reading_that_the_flash_did_not_take_is_refused_and_not_spread(operation: str) -> None:
    host = MoteHost()
    reading = host.offer()
    host = MoteHost(FailingFlash(host.flash, operation), clock_s=1)
    with pytest.raises(Refused, match="flash failed") as refusal:
        host.offer()
    assert list(host.mote.events)[-2:] == [FlashFailed(operation), ReadingRefused(str(refusal.value))]
    assert held(host) == {reading: False}


def test_a_seal_that_the_flash_did_not_take_leaves_the_reading_pending() -> None:
    flash = FailingFlash(MemoryFlash(), "erase")
    host = MoteHost(flash)
    reading = host.offer()
    sync, flash.sync = flash.sync, fail
    with pytest.raises(OSError):
        host.mote.source.finalise(list(host.mote.store.pending.values()), ReadingState.SEALED)
    assert held(host) == {reading: False} and not host.notices
    flash.sync = sync
    host.mote.source.finalise(list(host.mote.store.pending.values()), ReadingState.SEALED)
    assert held(host) == {reading: True} and host.notices == [ReadingEvent(reading, "sealed")]


@pytest.mark.parametrize("told", [ReadingState.SEALED, ReadingState.EXPIRED])
def test_a_fate_that_failed_to_sync_does_not_replace_the_one_that_was_told(told: ReadingState) -> None:
    chip = MemoryFlash()
    flash = FailingFlash(chip, "erase")
    host = MoteHost(flash)
    reading = host.offer()
    pending = list(host.mote.store.pending.values())
    flash.sync = fail
    with pytest.raises(OSError):
        host.mote.source.finalise(pending, ReadingState(ReadingState.SEALED + ReadingState.EXPIRED - told))
    flash.sync = chip.sync
    host.mote.source.finalise(pending, told)
    assert host.mote.notices == MoteHost(chip, 1).notices == [ReadingEvent(reading, told.name.lower())]


def test_nothing_expires_on_a_failing_flash(host: MoteHost) -> None:
    reading = host.offer()
    host.wait(WINDOW_S + HOUR_S)
    host.mote.store.save_state()
    snapshot = host.flash.snapshot()
    assert MoteHost(MemoryFlash(snapshot), host.clock_s).expired_for_room() == [reading]
    host = MoteHost(FailingFlash(MemoryFlash(snapshot), "program"), host.clock_s)
    assert not host.expired_for_room() and held(host) == {reading: False}


class PartlyUnreadable(MemoryFlash):
    """Reads that begin at these addresses fail."""

    failing: Collection[int] = ()

    def read(self, offset: int, size: int) -> bytes:
        if offset in self.failing:
            raise OSError("Input/output error")
        return super().read(offset, size)


def test_a_reading_that_cannot_be_read_expires_only_once_it_can_be() -> None:
    host = MoteHost(flash := PartlyUnreadable(deployed()))
    unreadable, other = host.offer(), host.offer()
    flash.failing = [next(iter(host.mote.store.pending.values())).address]
    assert host.mote.source.is_pending(other)
    with pytest.raises(OSError):
        host.mote.source.is_pending(unreadable)
    host.wait(WINDOW_S + HOUR_S / 2)
    assert host.expired_for_room() == [other]
    flash.failing = ()
    assert host.expired_for_room() == [unreadable]
