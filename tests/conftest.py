"""Fixtures that many tests use, and the mark on the slow tests that `make quick` leaves out."""

import random
from pathlib import Path

import pytest

from tests.support.mote_host import MoteHost


@pytest.fixture
def rng() -> random.Random:
    return random.Random(1)


@pytest.fixture
def host() -> MoteHost:
    """A mote that has just been deployed."""
    return MoteHost()


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    lines = Path(__file__).with_name("slow.txt").read_text().splitlines()
    prefixes = tuple(f"tests/{line}" for line in lines if line and not line.startswith("#"))
    for item in items:
        if item.nodeid.startswith(prefixes):
            item.add_marker(pytest.mark.slow)
