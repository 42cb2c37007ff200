"""A survey is made whole or not at all, and a disk that was rolled back gives no false verdict."""

import errno
import os
from contextlib import suppress
from itertools import count
from pathlib import Path

import click
import pytest

from frostline.device import ledger
from frostline.errors import UserError
from tests.support.commands import frostline
from tests.support.desk import Desk

pytestmark = pytest.mark.slow

SITE = "".join(
    f'[[borehole]]\nname = "B{one}"\nevery = "1h"\ndeployment = [{{ mote = {one}, depths_m = [0.5, 1] }}]\n'
    f"latitude = 68.0{one}\nlongitude = 19.0\n"
    for one in range(6)
)


def make(folder: Path) -> dict[str, bytes]:
    (site := folder.with_name("given.toml")).write_text(SITE)
    frostline("survey", "new", folder, "--site", site, "--quorum", 3, "--holders", 3)
    return beside(folder)


def beside(folder: Path) -> dict[str, bytes]:
    return {name: (folder / name).read_bytes() for name in ("site.toml", "motes.csv")}


@pytest.mark.parametrize(("owner", "call"), [(os, "open"), (os, "replace"), (os, "fsync"), (click, "echo")])
def test_after_a_failure_at_any_step_it_is_whole_or_can_be_made_again(tmp_path, owner, call):
    whole, real = make(tmp_path / "whole"), getattr(owner, call)
    for step in count():
        folder, calls = tmp_path / str(step), count()

        def fill(*words, step=step, calls=calls, **keys):
            if next(calls) >= step:
                raise OSError(errno.ENOSPC, "No space left on device")
            return real(*words, **keys)

        with pytest.MonkeyPatch.context() as patch, suppress(UserError, OSError):
            patch.setattr(owner, call, fill)
            make(folder)
        assert (folder / "survey.toml").exists() == (folder / "motes.csv").exists()
        assert (beside if (folder / "survey.toml").exists() else make)(folder) == whole
        if next(calls) <= step:
            break
    assert step > 2


def test_the_surveys_file_gets_its_name_only_once_the_others_outlast_a_power_cut(tmp_path, monkeypatch):
    folder, sync, synced = tmp_path / "survey", os.fsync, set()

    def note(file):
        if not (folder / "survey.toml").exists():
            synced.add(os.fstat(file if isinstance(file, int) else file.fileno()).st_ino)
        sync(file)

    monkeypatch.setattr(os, "fsync", note)
    paths = [tmp_path, folder, *(folder / name for name in make(folder))]
    assert {path.stat().st_ino for path in paths} <= synced


@pytest.fixture
def rolled_back(tmp_path, monkeypatch):
    """To before `provision`, as by a snapshot of the disk, which no file can show."""
    monkeypatch.setattr(ledger, "_line_of", lambda _: "# the same inode and time")
    desk = Desk(tmp_path, monkeypatch, is_met_at_once=False)
    snapshot = (path := desk.survey.with_name(ledger.LEDGER_FILE)).read_bytes()
    desk.provision()
    desk.start(*range(6))
    path.write_bytes(snapshot)
    return desk


def test_a_rolled_back_folder_gives_no_id_again_that_its_archive_has_met(rolled_back):
    rolled_back.fly(route=[0, 4])
    with pytest.raises(UserError, match="mote 4 was provisioned before"):
        rolled_back.provision("--motes", "3-5", out="again")
    rolled_back.provision("--motes", 4, "--again", out="again")
    assert not (rolled_back.folder / "again/4/first-flash.img").exists()


def test_and_the_second_images_that_it_makes_of_others_vouch_for_nothing(rolled_back):
    desk = rolled_back
    desk.provision("--motes", "3-5", out="again")
    assert (desk.folder / "again/4/first-flash.img").exists()
    desk.seal(2)
    desk.kill(*range(6))
    desk.start(3, 4, 5, out="again")
    desk.fly("--trust-clock")
    assert "complete" not in desk.verdicts()
