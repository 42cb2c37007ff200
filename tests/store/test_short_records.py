"""Short readings count for the room that they take."""

import pytest

from frostline.formats.limits import HOUR_S
from frostline.mote.store.registers import KEYS
from frostline.mote.store.store import NoRoom
from tests.store.desk import Desk, reading


@pytest.mark.parametrize("size", [0, 8, 30])
def test_a_lone_mote_takes_in_each_window_as_many_as_may_be_pending(size):
    desk, expired = Desk(), 0
    desk.store.registers.put(KEYS, b"the key")
    desk.store.registers.copy_again()  # as a device does at its first start
    for number in range(5 * desk.room.pending_max):
        desk.now_s = number * 50 * HOUR_S // desk.room.pending_max
        desk.store.add_reading(reading(number, size), desk.now_s)
        expired += len(list(desk.store.expired_readings()))
        desk.store.drop_expired()
    assert expired


@pytest.mark.parametrize("size", [0, 8, 30, 64])
def test_they_leave_the_pages_of_a_window_their_room(size):
    desk = Desk()
    with pytest.raises(NoRoom):
        for number in range(20_000):
            desk.store.add_reading(reading(number, size), 0)
    for _ in range(desk.room.window_bytes // 206):
        desk.store.add_to_pages(bytes(200), 0)
