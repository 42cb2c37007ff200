"""Fixtures that many tests use."""

import os
import random

import pytest

from tests.support.met_at_once import meet_at_once
from tests.support.mote_host import MoteHost


@pytest.fixture(autouse=True, scope="session")
def _own_state(tmp_path_factory: pytest.TempPathFactory) -> None:
    """`--csv` notes there which rows were taken."""
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture
def rng() -> random.Random:
    return random.Random(1)


@pytest.fixture
def host() -> MoteHost:
    """A mote that has just been deployed."""
    return MoteHost()


@pytest.fixture
def met_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    """For flights in this process."""
    meet_at_once(monkeypatch)
