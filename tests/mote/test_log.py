"""The ring log against a model of what it must remember, under power cuts, flips and a failing device."""

import random
from collections.abc import Callable

import pytest

from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.storage.log import BLOCK_ROOM_BYTES, BLOCKS, FlashLog, LogFull, footprint

Write = tuple[int, bytes | None]  # None erases the block at that offset


def apply(image: bytearray, write: Write, done: bytes | None = None) -> None:
    """Carry out a write, or only on the bits set in `done`."""
    offset, data = write
    size = BLOCK_BYTES if data is None else len(data)
    old = int.from_bytes(image[offset : offset + size])
    mask = int.from_bytes(done or b"\xff" * size)
    new = old | mask if data is None else old & (int.from_bytes(data) | ~mask)
    image[offset : offset + size] = new.to_bytes(size)


class NorFlash:
    def __init__(self, image: bytes = b"\xff" * FLASH_BYTES) -> None:
        self.image = bytearray(image)
        self.durable = bytearray(image)
        self.unsynced: list[Write] = []
        self.syncs = 0
        self.after_write: Callable[[], None] = lambda: None

    def read(self, offset: int, size: int) -> bytes:
        assert 0 <= offset <= offset + size <= FLASH_BYTES
        return bytes(self.image[offset : offset + size])

    def program(self, offset: int, data: bytes) -> None:
        self._write((offset, data))

    def erase(self, block: int) -> None:
        self._write((block * BLOCK_BYTES, None))

    def _write(self, write: Write) -> None:
        apply(self.image, write)
        self.unsynced.append(write)
        self.after_write()

    def sync(self) -> None:
        for write in self.unsynced:
            apply(self.durable, write)
        self.unsynced.clear()
        self.syncs += 1

    def after_power_cut(self, rng: random.Random) -> "NorFlash":
        """Each unsynced write is on its own: done, dropped, cut short, or done to some bits only."""
        image = bytearray(self.durable)
        for write in self.unsynced:
            size = BLOCK_BYTES if write[1] is None else len(write[1])
            cut = rng.choice([rng.randrange(size), size - 1])
            short = b"\xff" * cut + bytes(size - cut)
            apply(
                image, write, rng.choice([None, None, bytes(size), short, short[::-1], rng.randbytes(size)])
            )
        return NorFlash(image)


class Workload:
    """Appends, syncs and drops as a mote would, and knows what a reboot must and may find."""

    def __init__(self, flash: NorFlash, rng: random.Random) -> None:
        self.flash, self.rng = flash, rng
        self.log = FlashLog(flash)
        self.records = list(self.log.replay())
        self.synced = 0
        self.dropping = 0

    def step(self) -> None:
        if self.log.free_blocks < 2:
            self.dropping = sum(address in self.log.oldest_block() for address, _ in self.records)
            self.log.drop_oldest()
            del self.records[: self.dropping]
            self.synced, self.dropping = len(self.records), 0
        size = self.rng.choice([self.rng.randint(90, 155), self.rng.randint(1, 200)])
        record = self.rng.choice([self.rng.randbytes(size)] * 6 + [bytes(size), b"\xff" * size])
        self.records.append((-1, record))
        self.records[-1] = (self.log.append(record), record)
        if self.rng.random() < 0.3:
            self.log.sync()
            self.synced = len(self.records)

    def run(self, steps: int) -> "Workload":
        for _ in range(steps):
            self.step()
        self.log.sync()
        self.synced = len(self.records)
        return self

    def rebooted(self) -> "Workload":
        after = Workload(self.flash.after_power_cut(self.rng), self.rng)
        found = [record for _, record in after.records]
        written = [record for _, record in self.records]
        skipped = 0 if after.records[:1] == self.records[:1] else self.dropping
        assert found == written[skipped : skipped + len(found)]
        assert skipped + len(found) >= self.synced
        assert not after.log.damaged
        return after


def wrapped(seed: int) -> Workload:
    return Workload(NorFlash(), random.Random(seed)).run(2_600)


def test_records_come_back_in_order_from_a_log_that_has_wrapped() -> None:
    work = wrapped(1)
    assert work.records[0][0] > work.records[-1][0]
    assert work.rebooted().records == work.records
    assert all(work.log.read(address) == record for address, record in work.records)


def test_a_full_log_refuses_and_a_drop_makes_room() -> None:
    log = FlashLog(NorFlash())
    for _ in range(BLOCKS * (BLOCK_ROOM_BYTES // footprint(100))):
        log.append(bytes(100))
    with pytest.raises(LogFull):
        log.append(bytes(100))
    first = next(log.replay())[0]
    log.drop_oldest()
    assert log.read(first) is None
    assert log.append(bytes(100)) == first


def test_a_sync_with_nothing_to_do_leaves_the_flash_alone() -> None:
    work = Workload(NorFlash(), random.Random(2)).run(10)
    before = work.flash.syncs
    work.log.sync()
    assert work.flash.syncs == before


@pytest.mark.parametrize("seed", range(3))
def test_power_cut_at_every_program_and_erase(seed: int) -> None:
    work = wrapped(seed)
    cut_erases = 0

    def cut_power() -> None:
        nonlocal cut_erases
        erasing = work.flash.unsynced[-1][1] is None
        cut_erases += erasing
        for _ in range(12 if erasing else 1):
            work.rebooted().run(3).rebooted()

    work.flash.after_write = cut_power
    work.run(110)
    assert cut_erases >= 3


def test_power_cut_again_and_again_while_recovering() -> None:
    class PowerCut(Exception):
        pass

    work = wrapped(3)

    def sometimes_cut() -> None:
        if work.rng.random() < 0.2:
            raise PowerCut

    for _ in range(400):
        work.flash.after_write = sometimes_cut
        with pytest.raises(PowerCut):
            work.run(1_000)
        work = work.rebooted()


def test_any_one_flipped_bit_is_repaired() -> None:
    work = Workload(NorFlash(), random.Random(4)).run(5)
    end = work.records[-1][0] + footprint(len(work.records[-1][1]))
    for offset in [*range(end + 2), *range(BLOCK_BYTES - 10, BLOCK_BYTES)]:
        for bit in range(8):
            work.flash.image[offset] ^= 1 << bit
            log = FlashLog(work.flash)
            assert list(log.replay()) == work.records
            assert not log.damaged
            assert all(log.read(address) == record for address, record in work.records)
            work.flash.image[offset] ^= 1 << bit


def test_worse_damage_costs_that_record_alone_and_is_reported() -> None:
    work = Workload(NorFlash(), random.Random(5)).run(80)
    for victim, (address, record) in enumerate(work.records):
        flash = NorFlash(work.flash.image)
        size = footprint(len(record)) - 1
        flash.image[address + 1 : address + 1 + size] = work.rng.randbytes(size)
        others = work.records[:victim] + work.records[victim + 1 :]
        for neighbour, _ in others:
            flash.image[neighbour + work.rng.randint(1, 6)] ^= 4
        log = FlashLog(flash)
        assert list(log.replay()) == others
        assert log.damaged
        assert log.read(address) is None


@pytest.mark.parametrize(("place", "offsets"), [(0, [0]), (0, [4086]), (900, [0, 4086]), (-1, [0, 4086])])
def test_lost_headers_cost_nothing(place: int, offsets: list[int]) -> None:
    work = wrapped(6)
    block = work.records[place][0] // BLOCK_BYTES * BLOCK_BYTES
    for offset in offsets:
        work.flash.image[block + offset : block + offset + 10] = work.rng.randbytes(10)
    assert list(FlashLog(work.flash).replay()) == work.records


@pytest.mark.parametrize("bits", [30, 300, 3_000, 30_000, 300_000])
def test_flipped_bits_never_give_a_wrong_record_or_a_silent_loss(bits: int) -> None:
    work = wrapped(bits)
    for _ in range(bits):
        work.flash.image[work.rng.randrange(FLASH_BYTES)] ^= 1 << work.rng.randrange(8)
    log = FlashLog(work.flash)
    found = list(log.replay())
    kept = set(found)
    assert found == [entry for entry in work.records if entry in kept]
    assert log.damaged or found == work.records
    assert all(work.log.read(address) in (record, None) for address, record in work.records)


@pytest.mark.parametrize(
    "image", [bytes(FLASH_BYTES), random.Random(7).randbytes(FLASH_BYTES)], ids=["0", "noise"]
)
def test_any_image_mounts_and_can_be_written(image: bytes) -> None:
    work = Workload(NorFlash(image), random.Random(7))
    assert work.log.damaged
    assert work.run(50).rebooted().records == work.records


def test_a_failing_device_loses_nothing_that_was_taken() -> None:
    rng = random.Random(8)

    class Failing(NorFlash):
        def program(self, offset: int, data: bytes) -> None:
            failing = rng.random() < 0.1
            if done := data[: rng.randint(0, len(data))] if failing else data:
                super().program(offset, done)
            if failing:
                raise OSError

        def sync(self) -> None:
            if rng.random() < 0.1:
                raise OSError
            super().sync()

    flash = Failing()
    log = FlashLog(flash)
    taken: dict[int, bytes] = {}
    for _ in range(4_000):
        try:
            if log.free_blocks < 2:
                taken = {at: record for at, record in taken.items() if at not in log.oldest_block()}
                log.drop_oldest()
            record = rng.randbytes(120)
            taken[log.append(record)] = record
            log.sync()
        except OSError:
            continue
    again = FlashLog(flash)
    assert [entry for entry in again.replay() if entry[0] in taken] == list(taken.items())
    assert not again.damaged
