"""A plugin of pytest that gives each test to one target of the Makefile, and records what became of it.

A test is `long`, and left to `make test-long`, if long.txt names it or if it is of a rival design. Every
other test is in `make test`. Of those, the ones that slow.txt names are `slow`, and `make quick` omits them.
"""

import json
from pathlib import Path

import pytest

from frostline.mote.link_layers.table import LINK_LAYERS


def listed(name: str) -> tuple[str, ...]:
    """The starts of the tests' ids that a list holds."""
    lines = Path(__file__).with_name(name).read_text().splitlines()
    return tuple(f"tests/{line}" for line in lines if line and not line.startswith("#"))


def _is_of_a_rival(item: pytest.Item) -> bool:
    given = item.callspec.params if hasattr(item, "callspec") else {}
    return item.nodeid.startswith("tests/rivals/") or given.get("link_layer") in tuple(LINK_LAYERS.rivals)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--outcomes", type=Path, help="Write each test's outcome here, for tests/tally.py.")


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]):
    long, slow = listed("long.txt"), listed("slow.txt")
    for item in items:
        if item.nodeid.startswith(long) or _is_of_a_rival(item):
            item.add_marker(pytest.mark.long)
        elif item.nodeid.startswith(slow):
            item.add_marker(pytest.mark.slow)
    yield  # to `-m`
    if config.option.markexpr == "long" and hasattr(config, "workerinput"):
        _deal_longest_first(items, long, config.workerinput["workercount"])


def _deal_longest_first(items: list[pytest.Item], longest_first: tuple[str, ...], workers: int) -> None:
    """Each worker starts with an equal slice of the items. Put the longest at the slices' starts, or one that
    began late would keep all the other cores waiting."""

    def rank(item: pytest.Item) -> int:
        places = (place for place, start in enumerate(longest_first) if item.nodeid.startswith(start))
        return next(places, len(longest_first))

    ranked = sorted(items, key=rank)
    items[:] = [item for first in reversed(range(workers)) for item in ranked[first::workers]]


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter, config: pytest.Config) -> None:
    if path := config.getoption("outcomes"):
        outcomes = [
            (report.nodeid, f"shows {report.wasxfail}" if outcome == "xfailed" else outcome)
            for outcome in ("passed", "failed", "error", "skipped", "xfailed", "xpassed")
            for report in terminalreporter.stats.get(outcome, ())
        ]
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps(outcomes))
