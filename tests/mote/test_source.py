"""A reading from its offer to its fate (promise 3), on a lone mote."""

import random

import pytest

from frostline.formats.reading import reading_id
from frostline.formats.records import ReadingState
from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.mote.ports import ReadingEvent, Refused
from frostline.mote.time.clock import HEARTBEAT_S
from frostline.testbed.flash import MemoryFlash
from tests.mote.camp import Desk, Failing, fail


def held(desk: Desk) -> dict[str, bool]:
    """Whether each reading that the drone would get is sealed."""
    return {reading_id(own.raw): own.sealed for own in desk.pull().readings}


@pytest.mark.parametrize("size", [0, 63, 65])
def test_a_reading_of_the_wrong_size_is_refused_aloud(size: int) -> None:
    desk = Desk()
    with pytest.raises(Refused, match=f"64 bytes, not {size}"):
        desk.offer(bytes(size))
    assert not held(desk)


def test_an_accepted_reading_outlives_the_power() -> None:
    desk = Desk()
    reading = desk.offer()
    assert held(desk.reboot()) == {reading: False}


def test_a_full_mote_refuses_and_gives_up_nothing() -> None:
    desk, accepted = Desk(), []
    with pytest.raises(Refused, match="no room"):
        for _ in range(5_000):
            accepted.append(desk.offer())
    assert len(accepted) >= 64
    assert sorted(held(desk.reboot())) == sorted(accepted)


def test_a_rollback_does_not_bring_an_id_back() -> None:
    desk = Desk()
    before = desk.flash.snapshot()
    assert desk.offer() != Desk(MemoryFlash(before), clock_s=1).offer()


def test_a_reboot_loop_on_a_stuck_clock_never_brings_an_id_back() -> None:
    """Twelve bits of salt would repeat some ten times here."""
    birth = Desk().flash.snapshot()
    ids = {Desk(MemoryFlash(birth), -HOUR_S, rng=random.Random(life)).offer() for life in range(300)}
    assert len(ids) == 300


def test_a_lone_reading_is_pending_for_48_hours_and_then_reported() -> None:
    desk = Desk()
    reading = desk.offer()
    desk.wait(WINDOW_S)
    assert held(desk) == {reading: False} and not desk.notices
    desk.wait(HOUR_S / 4)
    assert desk.notices == [ReadingEvent(reading, "expired")]
    assert not held(desk)


def test_a_jump_too_small_to_notice_expires_nothing_early() -> None:
    desk = Desk()
    desk.offer()
    desk.jump(230)
    desk.wait(WINDOW_S)
    assert not desk.notices


@pytest.mark.parametrize("operation", ["program", "sync"])
def test_a_reading_that_the_flash_did_not_take_is_refused_and_not_spread(operation: str) -> None:
    desk = Desk()
    reading = desk.offer()
    desk = Desk(Failing(desk.flash, operation), clock_s=1)
    with pytest.raises(Refused, match="flash failed"):
        desk.offer()
    assert held(desk) == {reading: False}


def test_a_seal_that_the_flash_did_not_take_leaves_the_reading_pending() -> None:
    flash = Failing(MemoryFlash(), "erase")
    desk = Desk(flash)
    reading = desk.offer()
    sync, flash.sync = flash.sync, fail
    with pytest.raises(OSError):
        desk.mote.source.finalise(list(desk.mote.store.pending.values()), ReadingState.SEALED)
    assert held(desk) == {reading: False} and not desk.notices
    flash.sync = sync
    desk.mote.source.finalise(list(desk.mote.store.pending.values()), ReadingState.SEALED)
    assert held(desk) == {reading: True} and desk.notices == [ReadingEvent(reading, "sealed")]


def test_a_mote_boots_on_a_failing_flash_with_an_expiry_due() -> None:
    desk = Desk()
    reading = desk.offer()
    desk.wait(WINDOW_S)
    desk.mote.store.save_state()
    snapshot, due_s = desk.flash.snapshot(), desk.clock_s + 8 * 60
    sound = Desk(MemoryFlash(snapshot), due_s)
    sound.wait(HEARTBEAT_S)
    assert sound.notices == [ReadingEvent(reading, "expired")]
    desk = Desk(Failing(MemoryFlash(snapshot), "program"), due_s)
    desk.wait(HOUR_S)
    assert held(desk) == {reading: False} and not desk.notices
