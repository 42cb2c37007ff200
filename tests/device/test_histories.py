"""Motes that are provisioned and flown as devices, in histories that once cost data."""

from contextlib import suppress
from random import Random

import pytest

from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.mote.ports import Refused
from frostline.mote.store.stream import LOSS
from tests.support.bench import SIX
from tests.support.known import known_bug, promised
from tests.support.seasons_on_a_desk import fates, offer_steadily, share_sealed, started
from tests.support.small_mesh import fail

pytestmark = pytest.mark.slow

ALL = range(6)


@pytest.fixture
def begin(tmp_path, monkeypatch):
    return lambda *options, motes=ALL: started(tmp_path, monkeypatch, *SIX, *options, motes=motes)


def restart(desk, *motes):
    desk.kill(*motes)
    desk.start(*motes)


def flash_of(desk, mote):
    return desk.folder / f"motes/{mote}/flash"


@pytest.mark.long
def test_a_mote_that_returns_with_old_pages_costs_nobody_a_newer_one(begin):
    desk, rng = begin("--readings-per-hour", 28), Random(1)
    offer_steadily(desk, 25, range(1, 30), 0, rng)
    desk.kill(5)
    offer_steadily(desk, 25, range(30, 100), 0, rng)
    desk.start(5)
    window = offer_steadily(desk, 25, range(100, 145), 0, rng)
    desk.wait(3 * HOUR_S)
    desk.kill(0, 1, 2)
    desk.fly("--trust-clock")
    assert len(window) == 25 * 45 and set(window) <= desk.export()[0]


@pytest.mark.long
def test_clocks_that_all_run_fast_erase_nothing_of_the_window(begin):
    """They run three times as fast, so 48 true hours at k look like 144 at a third of it."""
    desk, rng = begin("--readings-per-hour", 27), Random(1)
    offer_steadily(desk, 27, range(1, 60), 0, rng)
    window = offer_steadily(desk, 9, range(60, 204), 0, rng)
    desk.wait(3 * HOUR_S)
    assert fates(desk, window) == {"sealed": len(window)}
    desk.kill(0, 1, 2)
    desk.fly("--trust-clock")
    assert set(window) <= desk.export()[0]


@pytest.mark.parametrize("operation", ["read", "program"])
def test_one_bad_flash_stops_no_other_motes_seals(begin, monkeypatch, operation):
    desk = begin()
    desk.seal(0)
    monkeypatch.setattr(desk.hosts[5].flash, operation, fail)
    with pytest.raises(Refused):
        desk.awake()[5].offer()
    for mote in range(5):
        desk.seal(mote)
    desk.fly("--trust-clock")
    assert desk.sealed.keys() <= desk.export()[0]


def test_a_block_that_goes_back_on_every_mote_makes_no_hour_complete_that_lacks_a_reading(begin):
    desk, rng = begin("--readings-per-hour", 28), Random(1)
    desk.fly("--trust-clock")
    desk.until(1.2)
    desk.seal(1)
    early = {mote: bytes(host.flash.image) for mote, host in desk.hosts.items()}
    places = {mote: host.mote.state.store.pages.segments[-1].place for mote, host in desk.hosts.items()}
    hidden = desk.seal(0)
    offer_steadily(desk, 25, range(5, 9), 0, rng)
    desk.kill(0)
    for mote, host in desk.hosts.items():
        block = slice(places[mote] * BLOCK_BYTES, (places[mote] + 1) * BLOCK_BYTES)
        host.flash.image[block] = early[mote][block]
        assert any(one.before == LOSS for one in host.mote.state.pages.entries(0))
    desk.fly("--trust-clock")
    readings, hours = desk.export()
    assert hidden not in readings and hours[desk.sealed[hidden]] != "complete"


def test_boards_that_are_set_up_again_from_copies_confirm_nothing_from_before(begin):
    desk = begin(motes=())
    images = {mote: (desk.folder / f"motes/{mote}/first-flash.img").read_bytes() for mote in ALL}
    desk.start(*ALL)
    desk.fly("--trust-clock")
    desk.until(1.2)
    lost = desk.seal(0)
    desk.kill(*ALL)
    for mote in ALL:
        flash_of(desk, mote).write_bytes(images[mote])
    desk.start(*ALL)
    desk.until(6)
    desk.fly("--trust-clock")
    readings, hours = desk.export()
    assert lost not in readings and hours[1] == "unconfirmed"


@pytest.mark.long
def test_sealing_goes_on_near_k_with_no_flight_though_busy_motes_miss_rounds(begin):
    desk, rng = begin("--readings-per-hour", 26), Random(1)
    for hour in range(1, 130, 4):
        desk.apart = {hour % 6}
        offer_steadily(desk, 26, range(hour, hour + 2), 0, rng)
        desk.apart = set()
        offer_steadily(desk, 26, range(hour + 2, hour + 4), 0, rng)
    assert share_sealed(desk, 26, range(133, 150), 0, rng) >= 0.99


@known_bug("S10")
def test_an_upload_of_a_weeks_rows_stops_no_usual_reading(begin):
    desk, rng = begin("--readings-per-hour", 28), Random(1)
    upload = [desk.awake()[0].offer(rng.randbytes(64)) for _ in range(646)]
    with suppress(Refused):
        while len(upload) < 672:
            upload.append(desk.awake()[0].offer(rng.randbytes(64)))
    assert share_sealed(desk, 24, range(1, 110), 0, rng) >= 0.99
    assert fates(desk, upload) == {"sealed": len(upload)}
    with promised():
        assert len(upload) == 672


def test_a_backlog_seals_in_time_with_the_longest_window_that_is_allowed(begin):
    desk, rng = begin("--readings-per-hour", 28, "--window-hours", 57, motes=range(3)), Random(1)
    backlog = offer_steadily(desk, 28, range(1, 5), 0, rng)
    desk.start(3, 4, 5)
    offer_steadily(desk, 28, range(5, 15), 0, rng)
    assert fates(desk, backlog) == {"sealed": 4 * 28}


@pytest.mark.long
@pytest.mark.parametrize("meanwhile", ["nothing", "all restart", "one misses rounds"])
def test_a_full_flash_keeps_a_dead_motes_pending_readings(begin, meanwhile):
    desk, rng = begin("--motes", 8, "--readings-per-hour", 28, motes=range(8)), Random(1)
    offer_steadily(desk, 25, range(1, 100), 0, rng)
    desk.wait(3 * HOUR_S)
    assert len(desk.hosts[1].mote.state.store.chip.free) <= 1
    desk.kill(4, 5, 6, 7)
    pending = offer_steadily(desk, 25, range(103, 108), 0, rng)
    desk.apart = {3} if meanwhile == "one misses rounds" else set()
    pending += offer_steadily(desk, 25, range(108, 111), 0, rng)
    desk.apart = set()
    pending += offer_steadily(desk, 25, range(111, 115), 0, rng)
    desk.wait(3 * HOUR_S)
    desk.kill(0)
    for hour in range(118, 148, 6):
        if meanwhile == "all restart":
            restart(desk, 1, 2, 3)
        pending += offer_steadily(desk, 25, range(hour, hour + 6), 0, rng)
    desk.fly("--trust-clock")
    assert set(pending) <= desk.export()[0]


@pytest.mark.parametrize("dead", [(1, 2), (1,)], ids=["both", "in turn"])
def test_a_reading_goes_again_when_others_have_taken_the_place_of_its_holders(begin, dead):
    desk = begin("--motes", 14, motes=range(3))
    reading = desk.hosts[0].offer()
    desk.wait(3 * HOUR_S)
    desk.kill(*dead)
    desk.start(*range(3, 3 + 2 * len(dead)))
    desk.wait(10 * HOUR_S)
    desk.kill(*{0, 1, 2} - {*dead})
    desk.fly("--trust-clock")
    assert reading in desk.export()[0]


def test_so_it_does_when_the_source_has_restarted_meanwhile(begin):
    desk = begin("--motes", 14, motes=range(3))
    reading = desk.hosts[0].offer()
    desk.wait(3 * HOUR_S)
    desk.kill(0, 1, 2)
    desk.start(0, 3, 4, 5)
    desk.wait(10 * HOUR_S)
    desk.kill(0)
    desk.fly("--trust-clock")
    assert reading in desk.export()[0]


@pytest.mark.long
def test_a_flight_after_three_weeks_with_a_window_of_one_brings_all_home(begin):
    desk = begin("--window-hours", 168)
    readings = offer_steadily(desk, 6, range(1, 504), 0, Random(1))
    desk.fly("--trust-clock")
    assert desk.export()[0] == set(readings) and len(readings) == 6 * 503
