"""Short readings count for the room that they take."""

import pytest

from frostline.mote.store.registers import KEYS
from frostline.mote.store.store import NoRoom
from tests.support.store.desk import Desk, reading


@pytest.mark.long
@pytest.mark.parametrize("size", [0, 8, 30])
def test_a_lone_mote_takes_between_flights_as_many_as_may_be_pending(size):
    desk, between = Desk(), Desk().room.pending_max
    desk.store.registers.put(KEYS, b"the key")
    desk.store.registers.copy_again()  # as a device does at its first start
    for number in range(5 * between):
        desk.store.add_reading(reading(number, size), desk.now_s)
        if number % between == 0:
            desk.fetch()
    assert desk.store.readings.pending_count < 5 * between


@pytest.mark.slow
@pytest.mark.parametrize("size", [0, 8, 30, 64])
def test_they_leave_the_pages_of_a_window_their_room(size):
    desk = Desk()
    with pytest.raises(NoRoom):
        for number in range(20_000):
            desk.store.add_reading(reading(number, size), 0)
    for _ in range(desk.room.window_bytes // 206):
        desk.store.add_to_pages(bytes(200), 0)
