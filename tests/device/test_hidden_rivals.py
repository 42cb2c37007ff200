"""Two boards that the drone has both met must stay named, and their refusals be counted once."""

import random
import shutil

import pytest

from tests.device.test_rival_boards import Boards, with_two_lives
from tests.drone.archives import spoil
from tests.support.boards import FIRST, SECOND, started
from tests.support.commands import frostline
from tests.support.statements import Field, killed_at_commit


def test_clones_that_restart_before_each_turn(tmp_path, monkeypatch):
    boards = Boards(tmp_path, monkeypatch)
    for _ in range(3):
        boards.swap()
        boards.log_on_both()
        boards.kill(0)
        boards.start(0, out="copy")
        boards.fly("--trust-clock")
    boards.log_on_both()
    boards.fly("--trust-clock")
    boards.hold()


@pytest.mark.parametrize("how", ["one is wiped", "the flight has no date"])
def test_boards_that_ran_at_once(tmp_path, monkeypatch, how):
    boards = with_two_lives(tmp_path, monkeypatch)
    boards.swap()
    boards.fly("--trust-clock")
    boards.swap()
    boards.log_on_both()
    boards.fly(lead_hours=0 if how == "one is wiped" else 2_000)
    if how == "one is wiped":
        boards.restart(0, wipes=True)
    for _ in range(2):
        boards.log_on_both()
        boards.fly("--trust-clock")
    boards.hold()


def test_refusals_from_before_a_visit_to_a_copy(tmp_path, monkeypatch):
    boards = Boards(tmp_path, monkeypatch, (FIRST, SECOND))
    boards.swap()
    boards.refuse(0)
    for _ in range(3):
        boards.log_on_both()
        boards.fly("--trust-clock")
        boards.swap()
    assert sum(one.readings for one in boards.accounts()[0].refusals) == 1


def test_a_lost_record_does_not_make_their_time_whole(tmp_path, monkeypatch):
    boards = with_two_lives(tmp_path, monkeypatch)
    boards.fly("--trust-clock")
    boards.swap()
    boards.log_on_both()
    boards.fly("--trust-clock")
    spoil(boards.path, b'"sightings"')
    boards.fly("--trust-clock", "--recover", "0-5")
    boards.hold()
    assert boards.taken_s.keys() - boards.home


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_visit_to_a_copy_hides_no_wipe_of_its_original(tmp_path, monkeypatch, is_wiped):
    boards = Boards(tmp_path, monkeypatch, (FIRST, SECOND))
    boards.log_on_both()
    boards.fly("--trust-clock")
    boards.swap()
    if is_wiped:
        (tmp_path / "motes/0/flash").unlink()
        boards.start(0)
        boards.hosts[0].mote.attach_board(started(tmp_path / "motes/0", FIRST).answer_drone)
    assert boards.facts("--trust-clock")["replaced"] == [0] * is_wiped


def test_a_cure_that_an_unconfirmed_fast_clock_meets(tmp_path, monkeypatch):
    boards = with_two_lives(tmp_path, monkeypatch)
    for _ in range(2):
        boards.fly("--trust-clock")
        boards.swap()
        boards.log_on_both()
    boards.restart(0, wipes=True)
    boards.fly(lead_hours=2_000)
    boards.fly("--trust-clock")
    assert boards.kinds_from_now() == {"unchecked"}


@pytest.mark.parametrize("seed", [*range(12), 45])
def test_drawn_turns_of_two_boards(tmp_path, monkeypatch, seed):
    """From when the drone has come back to the first."""
    rng = random.Random(seed)
    boards = (with_two_lives if seed % 2 else Boards)(tmp_path, monkeypatch)
    for turn in range(8):
        if turn < 3 or rng.random() < 0.5:
            boards.swap()
        if rng.random() < 0.4:
            boards.kill(0)
            boards.wipe(*[0] * (turn > 2 and rng.random() < 0.5))
            boards.start(0, out="motes" if seed % 2 else "copy")  # where the desk has put this board's flash
        if rng.random() < 0.4:
            boards.refuse(0)
        boards.log_on_both()
        lead_hours = rng.choice([0, 0, 2.9, -1.3, 2_000][: 4 + (turn > 2 or seed % 2)])
        boards.fly(*["--trust-clock"] * (lead_hours < 9), lead_hours=lead_hours)
        if lead_hours:
            boards.log(0.5)
            boards.fly("--trust-clock", route=range(rng.randint(0, 1), 6))
        if turn > 1:
            boards.hold()


@pytest.mark.parametrize("seed", range(6))
def test_wipes_alone_leave_no_doubt_that_lasts(tmp_path, monkeypatch, seed):
    field, rng = Field(tmp_path, monkeypatch), random.Random(seed)
    field.fly("--trust-clock")
    for _ in range(10):
        field.log(rng.choice([0.5, 4]), 0)
        if rng.random() < 0.5:
            field.restart(0, wipes=True)
        field.log(rng.choice([0, 2]), 0)
        with killed_at_commit(rng.randint(1, 200)):
            field.fly(route=rng.sample(field.all, rng.choice([2, 6])), lead_hours=rng.choice([0, 0, 2_000]))
    field.fly("--trust-clock")
    field.log(1, 0)
    field.fly()
    account = field.accounts()[0]
    assert not account.shared and all(until_s < field.now_s - 600 for _, until_s in account.unchecked)


def test_a_merge_takes_no_undated_report_for_a_clone(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.log(1, 0)
    field.fly("--trust-clock")
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    for lead_hours in 5, 0:
        field.log(1)
        field.fly_with_the_backup(route=range(3, 6), lead_hours=lead_hours)
    field.log(1)
    field.fly("--trust-clock", route=range(3))
    frostline("archive", "merge", field.survey.parent, tmp_path / "backup/archive.sqlite")
    assert not any(account.shared for account in field.accounts().values())
