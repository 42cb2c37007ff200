"""Tests of open bugs. docs/known-issues.md lists each by its id, and tests/tally.py checks that.

    @known_bug("A10")
    def test_...():
        ...                # the set-up, whose failure is a failure like any other
        with promised():
            assert ...     # what the bug breaks

Once the bug is mended the test fails for passing. Then take both lines out, and move it beside its kind.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


class BrokenPromise(Exception):
    """An assertion within `promised` failed."""


def known_bug(bug: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=bug, raises=BrokenPromise, strict=True)


@contextmanager
def promised() -> Iterator[None]:
    try:
        yield
    except AssertionError as error:
        raise BrokenPromise(error) from error
