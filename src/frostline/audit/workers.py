"""Sharing the checkers' work among cores. Workers are forked, so their large inputs need no copying."""

import multiprocessing
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

from frostline.forks import cores as cores

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_inherited: list[Callable[[Any], Any]] = []


def share_out(work: Callable[[_Item], _Result], items: Sequence[_Item], jobs: int) -> list[_Result]:
    if jobs == 1:
        return [work(item) for item in items]
    with _forked(work, jobs) as pool:
        return list(pool.map(_do, items, chunksize=1 + len(items) // (8 * jobs)))


def begin(work: Callable[[], _Result], jobs: int) -> Callable[[], _Result]:
    """Start `work` on another core, and return a function that waits for its result. With one job it runs at
    once.
    """
    if jobs == 1:
        result = work()
        return lambda: result
    pool = _forked(lambda _: work(), 1)
    future = pool.submit(_do, None)
    pool.shutdown(wait=False)
    return future.result


def _forked(work: Callable[[Any], Any], jobs: int) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(jobs, multiprocessing.get_context("fork"), _inherited.append, (work,))


def _do(item: object) -> Any:
    return _inherited[-1](item)
