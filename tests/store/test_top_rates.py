"""At the top rates the flash keeps its window, and its busiest source refuses nothing."""

import pytest

from frostline.formats.limits import FLASH_BYTES, HOUR_S
from frostline.formats.survey import Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import shaped
from frostline.mote.sizes import room_of, shape_of
from frostline.mote.store.pages import SHARE_BYTES_MAX, Pages
from tests.support.store.desk import CountingFlash, Desk, reading

PAGES_AN_HOUR = 15


@pytest.mark.long
@pytest.mark.parametrize(
    ("motes", "quorum", "k", "record_bytes", "flashes"),
    [
        (3_000, 920, 6_000, 64, 1),
        (3_000, 920, 12_000, 28, 1),
        (25, 12, 1_500, 28, 16),
        (100, 50, 3_000, 28, 16),
    ],
)
def test_with_no_flight_and_shares_half_as_thick_again_the_last_48_hours_stay(
    motes, quorum, k, record_bytes, flashes
):
    size = flashes * FLASH_BYTES
    keys = {"flash_bytes": size, "record_bytes": record_bytes}
    config = shaped(Survey("", motes, k, DEFAULT_PROTOCOL, bytes(32), 48, quorum, 8, **keys)).config_of(0)
    desk = Desk(flash=CountingFlash(size), flash_bytes=size)
    desk.room = room = room_of(config)
    store, pages, positions = desk.boot(), Pages(desk.store), []
    sums = 3 * k * room.filled_bytes // (2 * PAGES_AN_HOUR * shape_of(config).readings)
    shares = [bytes(6 + min(sums - at, SHARE_BYTES_MAX - 6)) for at in range(0, sums, SHARE_BYTES_MAX - 6)]
    for number in range(3 * 48 * PAGES_AN_HOUR):
        now_s = number * HOUR_S // PAGES_AN_HOUR
        own = [store.add_reading(reading(8 * number + at, record_bytes), now_s) for at in range(8)]
        positions.append(pages.add_share(number.to_bytes(7), shares, True, now_s)[0])
        store.note_fresh(k // PAGES_AN_HOUR, now_s)
        assert all(store.readings.seal(position) for position in own)
        assert store.pages.entry_at(positions[max(number - 49 * PAGES_AN_HOUR, 0)])
        assert store.spare_bytes() > 0
