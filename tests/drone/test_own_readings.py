"""What a flight takes of a mote's own readings."""

import random
import shutil
from itertools import count

import pytest

from frostline.formats.reading import salt_of, sign_reading, stamp_s_of
from frostline.formats.survey import BLOCK_BYTES
from tests.support.boards import FIRST, SECOND, started
from tests.support.desk import Desk
from tests.support.drone.own_readings import misread
from tests.support.drone.teams import Teams

pytestmark = pytest.mark.long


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


def test_and_though_it_seals_more_than_a_window_after_it_was_taken(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    teams.desk.apart = {3}
    for logging in [3], ():
        teams.log(30, logging)
        teams.fly("a")
    teams.desk.apart = set()
    teams.log(12, ())
    teams.fly("a", over=[3])
    assert teams.sealed_by_s and teams.told("a")["readings"][0].state == "sealed"


def home(teams, team):
    return {one.reading for one in teams.told(team)["readings"]}


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize(("offset", "size"), [(0, 4_096), (0, 512), (1_024, 512), (2_048, 2_048)])
@pytest.mark.parametrize("how", ["error", "ones", "zeros", "bits"])
def test_a_passing_misread_hides_no_reading_from_the_next_visit(
    tmp_path, monkeypatch, how, offset, size, is_restored
):
    teams = Teams(tmp_path, monkeypatch)
    teams.desk.apart = {3}
    teams.copy("a", "lost")
    taken = set().union(*(teams.log(0, [3]) for _ in range(36)))
    if is_restored:
        teams.fly("lost", over=[3])
    with monkeypatch.context() as patch:
        misread(patch, teams.desk.hosts[3], how, offset, size)
        for _ in range(2):
            teams.fly("a", over=[3])
    assert taken - home(teams, "a")
    teams.fly("a", over=[3])
    assert taken == home(teams, "a")


@pytest.mark.parametrize("later", [10, 50])
@pytest.mark.parametrize("how", ["error", "ones", "zeros", "bits"])
def test_nor_does_one_of_all_that_follows_the_notice_in_its_block(tmp_path, monkeypatch, how, later):
    teams = Teams(tmp_path, monkeypatch)
    teams.desk.apart = {3}
    taken = set().union(*(teams.log(0, [3]) for _ in range(10)))
    teams.fly("a", over=[3])
    taken = taken.union(*(teams.log(0, [3]) for _ in range(later)))
    with monkeypatch.context() as patch:
        misread(patch, teams.desk.hosts[3], how, 512, BLOCK_BYTES - 512, block=0)
        teams.fly("a", over=[3])
    assert taken - home(teams, "a")
    teams.fly("a", over=[3])
    assert taken == home(teams, "a")


@pytest.mark.parametrize(("how", "lasts"), [("error", False), ("bits", False), ("bits", True)])
def test_nor_does_a_dismissed_board_pass_for_emptied_after_one(tmp_path, monkeypatch, how, lasts):
    teams = Teams(tmp_path, monkeypatch)
    desk = teams.desk
    shutil.copytree(tmp_path / "motes/0", tmp_path / "copy/0")
    desk.hosts[0].mote.attach_board(started(tmp_path / "motes/0", FIRST).answer_drone)
    teams.fly("a")
    desk.kill(0)
    desk.start(0, out="copy")
    desk.apart, binding = {0}, started(tmp_path / "copy/0", SECOND)
    desk.hosts[0].mote.attach_board(binding.answer_drone)
    taken = set().union(*(teams.log(0, [0]) for _ in range(20)))
    with monkeypatch.context() as patch:
        misread(patch, desk.hosts[0], how, 512, 512)
        teams.fly("a")
    assert binding.is_another_board
    assert teams.told("a")["rosters"].devices.boards_of(0).is_awaited
    if lasts:
        misread(monkeypatch, desk.hosts[0], how, 512, 512)
    monkeypatch.setattr("frostline.drone.visit_client._SORTIE", b"next")
    teams.fly("a")
    assert (taken == home(teams, "a")) != lasts
    assert not teams.told("a")["rosters"].devices.boards_of(0).is_awaited


@pytest.mark.parametrize("seed", range(8))
def test_after_any_history_a_sound_visit_brings_all_that_the_mote_keeps(tmp_path, monkeypatch, seed):
    rng, teams = random.Random(seed), Teams(tmp_path, monkeypatch)
    desk, taken = teams.desk, set()
    desk.apart = {3}
    teams.copy("a", "b")
    for _ in range(25):
        taken = taken.union(*(teams.log(0, [3]) for _ in range(rng.choice([0, 0, 1, 20]) if taken else 5)))
        if rng.random() < 0.2:
            desk.kill(3)
            desk.start(3)
        team, how = rng.choice("aaaaab"), rng.choice(["error", "ones", "zeros", "bits", "", "", ""])
        desk.survey.with_name("archives.txt").unlink(missing_ok=True)
        with monkeypatch.context() as patch:
            if how:
                misread(patch, desk.hosts[3], how, rng.choice([0, 256, 1_024]), rng.choice([64, 3_000]))
            desk.fly(*["--trust-clock"] * (rng.random() < 0.8), out=team, route=[3])
        assert how or taken == home(teams, team)
        desk.wait(rng.choice([130, 600]))
