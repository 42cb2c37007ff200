"""Lose a survey's archive, wipe its motes, and recover."""

import secrets
import shutil

import pytest

from frostline.errors import UserError
from tests.support.desk import Desk


def recovers(desk, *options):
    try:
        return desk.facts(*options or ("--recover", "0-5"))["roll_call"]["stands"]
    except UserError as error:
        if "newer roster or key" not in str(error):
            raise
        return False


def lose_the_archive(desk):
    shutil.rmtree(desk.folder / "drone")
    desk.forget_archives()


@pytest.fixture
def desk(tmp_path, monkeypatch):
    """The next key's random bits will be lower than the last one's, as they are half of the time."""
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.start(*range(6))
    desk.fly()
    lose_the_archive(desk)
    monkeypatch.setattr(secrets, "randbits", lambda bits: (1 << bits) - 1)
    assert recovers(desk)
    desk.seal(0)
    lose_the_archive(desk)
    monkeypatch.setattr(secrets, "randbits", lambda _: 0)
    return desk


def wipe(desk, *motes):
    desk.kill(*motes)
    desk.wipe(*motes)
    desk.start(*motes)
