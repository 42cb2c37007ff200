"""What is left of the store's bugs."""

from contextlib import suppress

from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, HOUR_S
from frostline.mote.retry import succeeds
from frostline.mote.store.room import RECORD_HEAD_BYTES
from frostline.mote.store.store import NoRoom
from frostline.sim.flash import blank, deployed
from tests.mote.test_evidence import fill_with_pages, has_room_for_a_page
from tests.store.chips import Logger
from tests.store.desk import Desk
from tests.support.known import known_bug, promised
from tests.support.stored import address_of, held, overwrite, trust_clock
from tests.upgrade.test_full_flashes import boot


@known_bug("M31")
def test_noise_in_the_flag_of_a_record_of_0_4_0_makes_no_seal(tmp_path):
    host, fates = boot("young", tmp_path)
    readings = host.mote.state.store.readings
    overwrite(host.flash, address_of(readings.stream, next(readings.pending()).position), b"\0")
    with promised():
        assert held(host) == {one: fate == "sealed" for one, fate in fates.items()}


@known_bug("M33")
def test_a_crystal_that_speeds_the_uptime_too_erases_no_page_of_the_window(host):
    trust_clock(host.mote)
    fill_with_pages(host)
    host.wait(1.7 * 30 * HOUR_S)
    with promised():
        assert not has_room_for_a_page(host)


@known_bug("M35")
def test_readings_seal_at_nine_bad_places_behind_one_that_stays_pending():
    logger = Logger(blank(FLASH_BYTES))
    readings, positions = logger.store.readings, [logger.log() for _ in range(18)]
    for position in positions[1::2]:
        for of_mark in 0, 5:
            logger.flash.overwrite(address_of(readings.stream, position) + of_mark, b"\0")
    with promised():
        assert all(map(readings.seal, positions[1::2]))


@known_bug("M35")
def test_a_mote_whose_registers_stay_unreadable_logs_on():
    logger = Logger(deployed())
    logger.flash.unreadable = range(BLOCK_BYTES)
    logger.boot()
    with promised():
        assert succeeds(logger.log)


@known_bug("S20")
def test_with_one_clock_no_pending_reading_expires_while_older_pages_stay():
    desk = Desk()
    for number in range(39):
        desk.add_page(number)
    while not desk.store.has_expired:
        desk.now_s += HOUR_S
        desk.add_reading(desk.now_s // HOUR_S)
    with promised():
        assert 0 not in desk.pages()


@known_bug("S20")
def test_a_mote_with_one_clock_that_no_drone_meets_stores_half_the_load_for_months():
    desk, missed = Desk(900), 0
    for hour in range(2_500):
        desk.now_s = hour * HOUR_S
        try:
            desk.store.add_to_pages(bytes(RECORD_HEAD_BYTES - 6 + 8 * desk.room.batch_bytes), desk.now_s)
        except NoRoom:
            missed += 1
        desk.store.note_fresh(375, desk.now_s)
    with promised():
        assert not missed


@known_bug("S4")
def test_a_mote_whose_own_old_readings_fill_its_flash_has_room_to_refill():
    desk = Desk()
    for number in range(3_000):
        desk.now_s += HOUR_S
        desk.add_reading(number, is_sealed=True)
    with suppress(NoRoom):
        desk.store.add_to_copies(bytes(100), desk.now_s)
    with promised():
        assert desk.store.copies.segments
