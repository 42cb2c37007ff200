"""A plugin of pytest that gives each test to one target of the Makefile, and records what became of it.

`make test` runs the tests that have no mark of duration, and those marked `tour`. This plugin marks every
other test `rest`, and `make test-long` runs those. The marks are described in pyproject.toml.
"""

import json
from pathlib import Path

import pytest

from frostline.mote.link_layers.table import LINK_LAYERS

_LONGEST_FIRST = ("longest", "long", "slow")


def _is_of_a_rival(item: pytest.Item) -> bool:
    given = item.callspec.params if hasattr(item, "callspec") else {}
    return item.nodeid.startswith("tests/rivals/") or given.get("link_layer") in tuple(LINK_LAYERS.rivals)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--outcomes", type=Path, help="Write each test's outcome here, for tests/tally.py.")


def _rank(item: pytest.Item) -> int:
    """0 for the longest tests, and the number of marks for the quick ones."""
    ranks = (rank for rank, mark in enumerate(_LONGEST_FIRST) if item.get_closest_marker(mark))
    return next(ranks, len(_LONGEST_FIRST))


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]):
    for item in items:
        if item.get_closest_marker("longest") or _is_of_a_rival(item):
            item.add_marker(pytest.mark.long)
        if _rank(item) < len(_LONGEST_FIRST) and not item.get_closest_marker("tour"):
            item.add_marker(pytest.mark.rest)
    yield  # to `-m`
    if config.option.markexpr == "rest" and hasattr(config, "workerinput"):
        _deal_longest_first(items, config.workerinput["workercount"])


def _deal_longest_first(items: list[pytest.Item], workers: int) -> None:
    """Each worker starts with an equal slice of the items. Put the long ones at the slices' starts, or one
    that began late would keep all the other cores waiting. Slow tests stay beside their neighbours, with
    which they often share a costly fixture."""
    long = sorted((item for item in items if item.get_closest_marker("long")), key=_rank)
    slow = [item for item in items if not item.get_closest_marker("long")]
    dealt: list[pytest.Item] = []
    for left in range(workers, 0, -1):
        size = (len(items) - len(dealt)) // left  # as pytest-xdist cuts them
        own = long[left - 1 :: workers]
        filling = max(size - len(own), 0)
        dealt += own + slow[:filling]
        del slow[:filling]
    items[:] = dealt + slow


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter, config: pytest.Config) -> None:
    if path := config.getoption("outcomes"):
        outcomes = [
            (report.nodeid, f"shows {report.wasxfail}" if outcome == "xfailed" else outcome)
            for outcome in ("passed", "failed", "error", "skipped", "xfailed", "xpassed")
            for report in terminalreporter.stats.get(outcome, ())
        ]
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps(outcomes))
