"""Keeps Python's garbage collector from scanning millions of objects again and again."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager

_THRESHOLDS = 200_000, 20, 100  # the default begins with 700


@contextmanager
def seldom_collecting() -> Iterator[None]:
    """For work that holds very many objects and makes few cycles, such as a simulation or a decode."""
    usual = gc.get_threshold()
    gc.set_threshold(*_THRESHOLDS)
    try:
        yield
    finally:
        gc.set_threshold(*usual)
