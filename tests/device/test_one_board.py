"""No wipe, rollback, wrong clock or merge makes the drone take one board for two."""

import random
import shutil

import pytest

from frostline.drone.collector import Collector
from tests.support.boards import break_off
from tests.support.commands import frostline
from tests.support.statements import Field, killed_at_commit

pytestmark = pytest.mark.long


@pytest.mark.parametrize("seed", [*range(12), 22, 23, 25, 39, 44])
def test_one_board_never_passes_for_two(tmp_path, monkeypatch, seed):
    field, rng, images = Field(tmp_path, monkeypatch), random.Random(seed), []
    field.log(2, 0)
    field.fly("--trust-clock")
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    for _ in range(12):
        images.append(bytes(field.hosts[0].flash.image))
        fly = rng.choice([field.fly, field.fly, field.fly_with_the_backup][: 2 + seed % 2])
        with killed_at_commit(rng.randint(1, 200)):
            fly(route=rng.sample(field.all, 6))
        if lead_hours := rng.choice([0, 0, 0, 2.9, -1.3]):
            field.wait(200)
            fly("--trust-clock", lead_hours=lead_hours)
        if rng.random() < 0.5:
            field.hosts[0].flash.image[:] = rng.choice(images[-3:])
            field.restart(0, wipes=rng.random() < 0.5)
        field.log(rng.choice([0.5, 4]), 0)
        if lead_hours:
            field.fly("--trust-clock")
    frostline("archive", "merge", field.survey.parent, tmp_path / "backup/archive.sqlite")
    assert not any(account.shared for account in field.accounts().values())


def test_nor_does_one_whose_wipe_a_recovered_backup_has_missed(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.fly("--trust-clock")
    backup = field.path.read_bytes()
    field.restart(0, wipes=True, down_hours=1)
    field.fly("--trust-clock")
    field.path.write_bytes(backup)
    field.log(1)
    field.fly("--trust-clock", "--recover", "0-5")
    assert not field.accounts()[0].unchecked


def test_nor_one_that_was_wiped_before_the_other_teams_visit_broke_off(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.fly("--trust-clock")
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    for fly in field.fly, field.fly_with_the_backup:
        field.log(1)
        fly()
    field.restart(0, wipes=True, down_hours=1)
    monkeypatch.setattr(Collector, "pull_own", break_off)
    field.fly_with_the_backup("--trust-clock")
    frostline("archive", "merge", field.survey.parent, tmp_path / "backup/archive.sqlite")
    assert not field.accounts()[0].shared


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


@pytest.mark.parametrize("lead_hours", [0, 0.5, -0.5, 3, -3])
@pytest.mark.parametrize("orders", [[], ["--trust-clock"]], ids=["doubted", "confirmed"])
@pytest.mark.parametrize("is_wrong_first", [True, False])
def test_no_clock_makes_two_of_one(tmp_path, monkeypatch, lead_hours, orders, is_wrong_first):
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
