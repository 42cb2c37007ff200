"""What is left of the store's bugs."""

from contextlib import suppress

import pytest

from frostline.formats.limits import HOUR_S
from frostline.mote.store.store import NoRoom
from tests.support.known import known_bug, promised
from tests.support.store.desk import Desk


@pytest.mark.slow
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
