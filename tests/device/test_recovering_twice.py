"""A recovery that knows nothing of an earlier one must still make the newer key."""

import secrets
import shutil

import pytest

from frostline.errors import UserError
from tests.support.desk import Desk


def recovers(desk):
    try:
        return desk.facts("--recover", "0-5")["roll_call"]["stands"]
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


def test_one_flight_recovers(desk):
    assert recovers(desk)


def test_two_flights_do_and_bring_all_home(desk):
    assert recovers(desk) or recovers(desk)
    desk.seal(1)
    desk.fly()
    assert desk.export()[0] == set(desk.sealed)
