"""What a flight takes of a mote's own readings."""

from itertools import count

import pytest

from frostline.formats.reading import salt_of, sign_reading, stamp_s_of
from tests.drone.teams import Teams
from tests.support.desk import Desk


@pytest.mark.parametrize("is_visited_between", [False, True])
def test_two_pending_readings_with_one_time_and_one_mac_both_come_home(
    tmp_path, monkeypatch, is_visited_between
):
    monkeypatch.setattr("frostline.device.provision.new_master_key", lambda: bytes(32))
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.start(0)
    desk.until(1)
    host = desk.awake()[0]
    first = host.offer()

    def mac(later, number):
        salt = salt_of(first) + 2 * later
        return sign_reading(host.config.own_key, 0, salt, stamp_s_of(first), number.to_bytes(64))[-4:]

    seconds = {mac(1, number): number for number in range(1 << 16)}
    third = next(number for number in count() if mac(2, number) in seconds)
    pair = [host.offer(seconds[mac(2, third)].to_bytes(64))]
    if is_visited_between:
        desk.fly("--trust-clock")
    pair.append(desk.awake()[0].offer(third.to_bytes(64)))
    assert pair[0][-8:] == pair[1][-8:]
    desk.fly("--trust-clock")
    assert desk.export()[0] == {first, *pair}


@pytest.mark.parametrize("logging", [[], [3]])
def test_a_sources_word_seals_what_it_gave_as_pending_if_no_page_has(tmp_path, monkeypatch, logging):
    teams = Teams(tmp_path, monkeypatch)
    teams.desk.apart = {3}
    teams.log(0.1, [3])
    teams.fly("a")
    teams.desk.apart = set()
    teams.log(6, ())
    for _ in range(2):
        teams.log(0, logging)
        teams.fly("a", over=[3])
    assert teams.told("a")["readings"][0].state == "sealed"
