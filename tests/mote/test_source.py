"""A reading from its submission to its final state (promise 3), on a lone mote."""

import random
from collections.abc import Collection

import pytest

from frostline.formats.reading import reading_id
from frostline.formats.records import RECORDS, IdsRecord, ReadingState, SetBackRecord
from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.mote.events import FlashFailed, ReadingRefused, ReadingsExpired
from frostline.mote.link.budget import TxBudget
from frostline.mote.ports import ReadingEvent, Refused
from frostline.mote.storage.log import FlashLog
from frostline.mote.storage.retention import SPARE_BLOCKS
from frostline.mote.time.clock import HEARTBEAT_S
from frostline.testbed.flash import MemoryFlash, deployed
from tests.support.known import known_bug, promised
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


def test_a_lone_reading_is_pending_for_48_hours_and_then_reported(host: MoteHost) -> None:
    reading = host.offer()
    host.wait(WINDOW_S)
    assert held(host) == {reading: False} and not host.notices
    host.wait(HOUR_S / 4)
    assert host.notices == [ReadingEvent(reading, "expired")]
    assert ReadingsExpired(readings=1, sent=1) in host.mote.events
    assert not held(host)


def test_a_jump_too_small_to_notice_expires_nothing_early(host: MoteHost) -> None:
    host.offer()
    host.jump(230)
    host.wait(WINDOW_S)
    assert not host.notices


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


def test_a_mote_boots_on_a_failing_flash_with_an_expiry_due(host: MoteHost) -> None:
    reading = host.offer()
    host.wait(WINDOW_S)
    host.mote.store.save_state()
    snapshot, due_s = host.flash.snapshot(), host.clock_s + 8 * 60
    sound = MoteHost(MemoryFlash(snapshot), due_s)
    sound.wait(HEARTBEAT_S)
    assert sound.notices == [ReadingEvent(reading, "expired")]
    host = MoteHost(FailingFlash(MemoryFlash(snapshot), "program"), due_s)
    host.wait(HOUR_S)
    assert held(host) == {reading: False} and not host.notices


class PartlyUnreadable(MemoryFlash):
    """Reads that begin at these addresses fail."""

    failing: Collection[int] = ()

    def read(self, offset: int, size: int) -> bytes:
        if offset in self.failing:
            raise OSError("Input/output error")
        return super().read(offset, size)


def test_a_reading_that_cannot_be_read_as_it_expires_is_reported_once_it_can_be() -> None:
    host = MoteHost(flash := PartlyUnreadable(deployed()))
    unreadable, other = host.offer(), host.offer()
    flash.failing = [next(iter(host.mote.store.pending.values())).address]
    assert host.mote.source.is_pending(other)
    with pytest.raises(OSError):
        host.mote.source.is_pending(unreadable)
    host.wait(WINDOW_S + HOUR_S / 2)
    assert host.notices == [ReadingEvent(other, "expired")]
    flash.failing = ()
    host.wait(2 * HEARTBEAT_S)
    assert host.notices == [ReadingEvent(other, "expired"), ReadingEvent(unreadable, "expired")]


def test_a_set_back_counts_once_however_often_its_sync_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    def fail_to_sync(_: MemoryFlash) -> None:
        raise OSError("Input/output error")

    host = MoteHost()
    host.offer()
    host.wait(5 * HOUR_S)
    (reading,) = host.mote.store.pending.values()
    created = reading.created
    with monkeypatch.context() as failing:
        failing.setattr(MemoryFlash, "sync", fail_to_sync)
        host.mote.source.note_set_back(600)
    host.mote.store.sync()
    assert [one.created for one in host.reboot().mote.store.pending.values()] == [created + 600]


@pytest.mark.parametrize(
    "saver",
    ["none", *(pytest.param(saver, marks=known_bug("M15")) for saver in ("compaction", "budget", "boot"))],
)
def test_a_power_cut_just_before_a_set_back_is_written_expires_no_reading_early(
    host: MoteHost, monkeypatch: pytest.MonkeyPatch, saver: str
) -> None:
    """`saver` is what saves a state first, after which a boot no longer sees that the clock went back."""

    class PowerCut(Exception):
        pass

    def append_or_cut(log: FlashLog, raw: bytes) -> int:
        if RECORDS.is_kind(raw, SetBackRecord):
            raise PowerCut
        return append(log, raw)

    reading, ends_s, step_s, append = host.offer(), host.clock_s + WINDOW_S, 11 * 60, FlashLog.append
    host.wait(HOUR_S)
    host.call("handle_timer")
    host.mote.store.save_state()
    host = host.reboot(step_s)  # its clock steps, which passes for an outage
    host.jump(60)
    store = host.mote.store
    store.save_state()
    if saver == "compaction":
        while store._log.free_blocks >= SPARE_BLOCKS:
            store.write(IdsRecord(store.ids))
        store.lost_until = store.clock.timestamp()  # as after an eviction
    with monkeypatch.context() as patch, pytest.raises(PowerCut):
        patch.setattr(FlashLog, "append", append_or_cut)
        if saver != "budget":
            patch.setattr(TxBudget, "note_set_back", lambda *_: None)  # as if it had sent nothing
        host.clock_s -= step_s
        host.reboot() if saver == "boot" else host.call("handle_timer")
    host = host.reboot()
    host.wait_until(ends_s)
    with promised():
        assert not host.notices
    host.wait(HOUR_S / 2)
    assert host.notices == [ReadingEvent(reading, "expired")]
