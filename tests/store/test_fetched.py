"""A mote takes exactly those readings for fetched that are in a drone's archive (promise 3)."""

from random import Random
from zlib import crc32

import pytest

from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, HOUR_S
from frostline.mote.store.readings import MINUTE_BYTES
from frostline.mote.store.store import NoRoom
from frostline.sim.flash import blank
from tests.support.bench import SIX
from tests.support.seasons_on_a_desk import started
from tests.support.small_mesh import small_mesh
from tests.support.store.chips import Logger, id_of
from tests.support.store.misreads import SECTOR_BYTES, WRONG, misread
from tests.support.stored import address_of, blocks_of, lose, registers_of
from tests.support.stub_motes import traffic


def logged(count):
    logger = Logger(blank(FLASH_BYTES))
    for _ in range(count):
        logger.log()
    return logger


def notice_of(logger, start=0):
    *entries, end = logger.store.readings.stream.entries(start, -1, True)
    digest = crc32(b"".join(one.record[MINUTE_BYTES:] for one in entries))
    return set(map(id_of, entries)), (start, end.position, digest)


def fill(logger):
    """With no drone. Return the readings that it has erased for that."""
    del logger.store.chip.free[2:]
    with pytest.raises(NoRoom):
        for number in range(10_000, 11_000):
            logger.add_reading(number)
    return logger.pending.keys() - {id_of(one) for one in logger.boot().readings.pending()}


@pytest.mark.slow
@pytest.mark.parametrize("wrong", WRONG)
@pytest.mark.parametrize("during", ["the listing", "the notice", "both"])
def test_a_misread_during_the_visit_fetches_no_reading_that_was_not_listed(monkeypatch, wrong, during):
    for start in range(0, 2 * BLOCK_BYTES, SECTOR_BYTES):
        logger = logged(150)
        address = address_of(logger.store.readings.stream, start)
        if during != "the notice":
            misread(monkeypatch, logger.flash, address, WRONG[wrong])
        archived, notice = notice_of(logger)
        monkeypatch.undo()
        if during != "the listing":
            misread(monkeypatch, logger.flash, address, WRONG[wrong])
        assert logger.store.readings.note_fetched(*notice) == (during == "both")
        monkeypatch.undo()
        logger.look_again()
        erased = fill(logger)
        assert erased <= archived and bool(erased) == (during == "both")


def test_a_notice_is_of_no_reading_that_took_the_same_place_after_a_rollback():
    logger = logged(10)
    young = logger.flash.snapshot()
    for _ in range(140):
        logger.log()
    archived, notice = notice_of(logger)
    logger.store.readings.note_fetched(*notice)
    registers, later = blocks_of(logger.store.registers._stream), logger.flash.snapshot()
    logger.flash.restore(young)
    logger.pending = dict(list(logger.pending.items())[:10])
    logger.boot()
    for _ in range(140):
        logger.log()
    assert not logger.store.readings.note_fetched(*notice)
    now = logger.flash.snapshot()
    logger.flash.restore(tuple((later if block in registers else now)[block] for block in range(64)))
    assert logger.boot().readings.fetched.until and not logger.store.readings.fetched_count
    assert not fill(logger) and archived & logger.pending.keys()


def test_notices_add_up_and_outlast_a_boot_and_a_move():
    logger, start = Logger(blank(FLASH_BYTES)), 0
    for _ in range(7):
        for number in range(33):
            logger.log(seals=number == 5)
        _, notice = notice_of(logger, start)
        assert logger.store.readings.note_fetched(*notice)
        start = notice[1]
        assert logger.boot().readings.fetched_count == len(logger.pending)
    while logger.store.erasure.drop_sealed(logger.now_s):
        assert logger.boot().readings.fetched_count == len(logger.pending)
    assert len(fill(logger)) >= 4 * 46


def test_a_real_drone_frees_a_full_mote_and_has_all_that_it_then_erases(tmp_path, monkeypatch):
    desk = started(tmp_path, monkeypatch, *SIX, motes=[0])
    host, rng, readings = desk.hosts[0], Random(1), []
    for _ in range(3):
        readings += [host.offer(rng.randbytes(64)) for _ in range(120)]
        desk.wait(HOUR_S)
        assert host.mote.source.fetched_count == host.mote.source.pending_count - 120
        desk.fly("--trust-clock")
        assert host.mote.source.fetched_count == host.mote.source.pending_count
    assert (erased := host.erased_for_room()) and set(erased) <= set(readings) == set(desk.export()[0])


def test_lost_registers_only_make_the_mote_ask_again(host):
    host.offer_a_segment()
    host.fetch()
    lose(host.flash, blocks_of(registers_of(host)))
    host = host.reboot()
    assert not host.erased_for_room()
    host.fetch()
    assert host.erased_for_room()


@pytest.mark.slow
def test_the_simulators_record_says_when_a_pending_reading_was_fetched(tmp_path):
    offers = [(0.5, 0, b"a" * 64), (2.5, 0, b"b" * 64)]
    simulator = small_mesh(
        tmp_path / "run",
        hours=3,
        traffic={"readings": str(tmp_path / traffic(tmp_path, *offers)["readings"])},
        fault=[{"at": 0, "kind": "partition", "motes": [0], "until": 3}],
        flight=[{"at": 2}],
    )
    simulator.run()
    first, second = simulator.ledger
    assert (first.state, second.state, second.fetched_at_s) == ("pending", "pending", None)
    assert 2 * HOUR_S <= first.fetched_at_s < 2.1 * HOUR_S
