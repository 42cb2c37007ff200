"""Trying the flash again."""

from collections.abc import Callable
from contextlib import suppress

_TRIES = 10  # most work takes many operations, so a flaky chip would otherwise be taken for a dead one


def succeeds(work: Callable[[], object], tries: int = _TRIES) -> bool:
    """Do something to the flash, and again while that fails. Return whether it was done."""
    for _ in range(tries):
        with suppress(OSError):
            work()
            return True
    return False
