"""A copy that nothing tells from a restart accounts for the readings of its original."""

import shutil

import pytest

from frostline.csv_files import rows_of
from tests.device.test_rival_boards import Boards
from tests.drone.teams import blank, page_of
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.known import known_bug, promised


@known_bug("M4")
def test_a_reading_that_only_the_other_board_has_is_named_or_in_a_silence(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.start(*range(6))
    desk.fly()
    first = desk.hosts[0]
    desk.kill(0)
    shutil.copytree(tmp_path / "motes/0", tmp_path / "copy/0")
    desk.start(0, out="copy")
    first.clock_s = 1_800
    reading = first.offer()
    desk.until(1)
    desk.fly()
    assert reading not in desk.export()[0]
    named = [row for row in rows_of(tmp_path / "exports/missing.csv") if row["mote"] == "0"]
    with promised():
        assert any(float(row["from"]) <= 0.5 <= float(row["until"] or "inf") for row in named)


def assert_all_are_home_or_named(boards):
    boards.log_on_both()
    boards.fly("--trust-clock")
    lacking = boards.taken_s.keys() - boards.export()[0]
    assert lacking
    rows = list(boards.accounts()[0].rows())
    with promised():
        assert all(
            any(row[1] - 61 <= boards.taken_s[one][1] <= row[2] + 61 for row in rows) for one in lacking
        )


@pytest.mark.parametrize(
    "fault", ["none", *(pytest.param(one, marks=known_bug("M4")) for one in ("one boot", "wrong clock"))]
)
def test_and_so_are_those_of_a_clone_that_only_another_team_met(tmp_path, monkeypatch, fault):
    boards = Boards(tmp_path, monkeypatch)
    if fault == "one boot":
        boards.swap()
        (tmp_path / "motes/0/flash").write_bytes(boards.hosts[0].flash.image)
        boards.start(0)
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    boards.log_on_both()
    boards.fly_with_the_backup("--trust-clock", lead_hours=0.5 * (fault == "wrong clock"))
    boards.swap()
    boards.log_on_both()
    boards.fly("--trust-clock")
    frostline("archive", "merge", boards.survey.parent, tmp_path / "backup/archive.sqlite")
    assert_all_are_home_or_named(boards)


@pytest.mark.parametrize("is_lost", [False, pytest.param(True, marks=known_bug("M4"))])
def test_and_those_since_the_record_of_rosters_was_lost(tmp_path, monkeypatch, is_lost):
    boards = Boards(tmp_path, monkeypatch)
    for _ in range(2):
        boards.log_on_both()
        said = boards.fly("--trust-clock").stdout
        boards.swap()
    boards.swap()
    assert "had a second board" in said
    if is_lost:
        for page in [page_of(boards.path, table) for table in ("rosters", "rosters_copy")]:
            blank(boards.path, page)
    boards.fly("--trust-clock", "--recover", "0-5")
    assert_all_are_home_or_named(boards)
