"""Noise on flash may look like an entry with one flipped bit, or like a mark that was never made."""

import random

import pytest

from frostline.formats.frames import RoundName
from frostline.formats.survey import BLOCK_BYTES
from frostline.mote.storage import log_entry
from frostline.mote.storage.log import BLOCKS, FlashLog
from frostline.testbed.flash import MemoryFlash
from tests.mote.test_freshness import go_through_round
from tests.mote.test_log import NorFlash, wrapped
from tests.mote.test_losing_blocks import is_current_after_the_next_round
from tests.support.mote_host import MoteHost

NEXT_MARK = BLOCK_BYTES - 10


def overwrite(flash: MemoryFlash, address: int, data: bytes) -> None:
    flash.sync()
    blocks = list(flash.snapshot())
    block, offset = divmod(address, BLOCK_BYTES)
    blocks[block] = blocks[block][:offset] + data + blocks[block][offset + len(data) :]
    flash.restore(tuple(blocks))


@pytest.mark.parametrize("is_running", [False, True])
def test_a_codeword_that_was_corrected_wrongly_is_not_vouched_for(host: MoteHost, is_running: bool) -> None:
    go_through_round(host, 1)
    address = host.mote.store.rounds[RoundName(0, 1)].addresses[0]
    record = FlashLog(host.flash).read(address)
    assert record
    noise = bytearray(log_entry.pack(record[:-20] + random.Random(1).randbytes(20), address))
    noise[-10] ^= 1
    overwrite(host.flash, address + 1, bytes(noise))
    host = host if is_running else host.reboot()
    assert not is_current_after_the_next_round(host, 2)
    assert host.mote.store.read_back(RoundName(0, 1)) & 1, "most such entries are right, so it is still given"


def test_a_corrected_entry_is_news_only_once(host: MoteHost) -> None:
    go_through_round(host, 1)
    address = host.mote.store.rounds[RoundName(0, 1)].addresses[0] + 30
    overwrite(host.flash, address, bytes([host.flash.read(address, 1)[0] ^ 1]))
    host = host.reboot()
    assert host.mote.store.is_damaged and not host.mote.freshness.roster.is_in_doubt
    assert not host.reboot().mote.store.is_damaged


def test_a_torn_write_is_never_corrected() -> None:
    flash = NorFlash()
    address = FlashLog(flash).append(bytes(50))
    flash.image[address + 9] |= 1
    log = FlashLog(flash)
    assert not list(log.replay()) and not log.has_new_damage(0)


@pytest.mark.parametrize("fill", [b"\xff", b"\x00"])
def test_an_end_block_that_is_lost_with_its_neighbours_marks_is_found_or_is_a_rollback(fill: bytes) -> None:
    """The links show it. Only a newest block that has dropped no other can pass for a rollback."""
    work = wrapped(8)
    earlier = [list(work.run(1).records) for _ in range(40)]
    for _ in range(100):
        earlier.append(list(work.run(1).records))
        oldest, newest = work.records[0][0] // BLOCK_BYTES, work.records[-1][0] // BLOCK_BYTES
        for lost, neighbour in (oldest, oldest + 1), (newest, newest - 1):
            flash = NorFlash(work.flash.image)
            flash.image[lost * BLOCK_BYTES : (lost + 1) * BLOCK_BYTES] = fill * BLOCK_BYTES
            start = neighbour % BLOCKS * BLOCK_BYTES
            flash.image[start] = 0x00  # as if it were the first,
            flash.image[start + NEXT_MARK] = 0xFF if lost == newest else 0x00  # or the last
            log = FlashLog(flash)
            found = list(log.replay())
            assert log.damaged or (lost == newest and found in earlier)


@pytest.mark.parametrize("is_outcome", [False, True])
def test_a_correction_is_dated_by_its_round_however_late_it_is_read(host: MoteHost, is_outcome: bool) -> None:
    """The second round's record is in the same block as the first's."""
    store = host.mote.store
    for number in 1, 2:
        go_through_round(host, number)
    for name, index in store.rounds.items():
        store.set_outcome(name, 1)
        address = (index.outcome_address if is_outcome else index.addresses[0]) + 4
        overwrite(host.flash, address, bytes([host.flash.read(address, 1)[0] ^ 1]))
        host.jump(200)
        store.serial_of(index) if is_outcome else store.scrub()
        assert store.lost_until == index.created


def test_a_reading_that_was_corrected_wrongly_is_not_given(host: MoteHost) -> None:
    host.offer()
    [reading] = host.mote.store.pending.values()
    record = FlashLog(host.flash).read(reading.address)
    assert record
    noise = bytearray(log_entry.pack(record[:-20] + bytes(20), reading.address))
    noise[-10] ^= 1
    overwrite(host.flash, reading.address + 1, bytes(noise))
    assert host.mote.store.raw_of(reading) is None
