"""Each of two teams meets another board, and the two have one life."""

import shutil

import pytest

from tests.device.test_rival_boards import Boards
from tests.support.commands import frostline
from tests.support.statements import Field


@pytest.mark.parametrize("is_copy_first", [True, False])
def test_their_merge_names_the_readings_of_the_one_that_is_met_no_more(tmp_path, monkeypatch, is_copy_first):
    boards = Boards(tmp_path, monkeypatch)
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    if not is_copy_first:
        boards.swap()
    boards.log_on_both()
    boards.fly_with_the_backup("--trust-clock")
    boards.swap()
    boards.log_on_both()
    boards.fly("--trust-clock")
    frostline("archive", "merge", boards.survey.parent, tmp_path / "backup/archive.sqlite")
    boards.log_on_both()
    boards.fly()
    boards.hold()
    assert boards.taken_s.keys() - boards.home


@pytest.mark.parametrize("lead_hours", [0, 0.5, -0.5, 3, -3])
@pytest.mark.parametrize("orders", [[], ["--trust-clock"]], ids=["doubted", "confirmed"])
@pytest.mark.parametrize("is_wrong_first", [True, False])
def test_but_no_clock_makes_two_of_one(tmp_path, monkeypatch, lead_hours, orders, is_wrong_first):
    field = Field(tmp_path, monkeypatch)
    field.log(1, 0)
    field.fly("--trust-clock")
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    field.log(3, 0)
    for is_wrong in is_wrong_first, not is_wrong_first:
        field.log(1, 0)
        field.fly_with_the_backup(*orders, lead_hours=lead_hours) if is_wrong else field.fly("--trust-clock")
    frostline("archive", "merge", field.survey.parent, tmp_path / "backup/archive.sqlite")
    assert not any(account.shared for account in field.accounts().values())
