"""Two boards that the drone has both met must stay named, and their refusals be counted once."""

import pytest

from tests.device.test_other_boards import FIRST, SECOND
from tests.device.test_rival_boards import Boards, with_two_lives
from tests.support.known import known_bug, promised


@known_bug("M4")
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
    with promised():
        boards.hold()


@known_bug("M4")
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
    with promised():
        boards.hold()


@known_bug("M4")
def test_refusals_from_before_a_visit_to_a_copy(tmp_path, monkeypatch):
    boards = Boards(tmp_path, monkeypatch, (FIRST, SECOND))
    boards.swap()
    boards.refuse(0)
    for _ in range(3):
        boards.log_on_both()
        boards.fly("--trust-clock")
        boards.swap()
    with promised():
        assert sum(one.readings for one in boards.accounts()[0].refusals) == 1


@known_bug("M4")
def test_a_cure_that_an_unconfirmed_fast_clock_meets(tmp_path, monkeypatch):
    boards = with_two_lives(tmp_path, monkeypatch)
    for _ in range(2):
        boards.fly("--trust-clock")
        boards.swap()
        boards.log_on_both()
    boards.restart(0, wipes=True)
    boards.fly(lead_hours=2_000)
    boards.fly("--trust-clock")
    with promised():
        assert boards.is_accounted_for_from_now()
