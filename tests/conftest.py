"""Fixtures that many tests use."""

import random

import pytest

from tests.support.mote_host import MoteHost


@pytest.fixture
def rng() -> random.Random:
    return random.Random(1)


@pytest.fixture
def host() -> MoteHost:
    """A mote that has just been deployed."""
    return MoteHost()
