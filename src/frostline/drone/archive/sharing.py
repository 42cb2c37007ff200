"""Work on each mote of large archives, shared among cores. Each worker reads by connections of its own."""

import sqlite3
from collections.abc import Callable, Generator, Sequence
from contextlib import ExitStack, closing
from functools import partial
from typing import TypeVar

from frostline import forks
from frostline.drone.archive.tables import Tables

SHARED_FROM_BYTES = 32 << 20  # of an archive. A smaller one takes only seconds
_WORKERS_MAX = 8  # with more, they wait for their parent
_CHUNKS = 128

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_inherited: list[object] = []  # in a worker: its parent's connections, which it must neither use nor close


def in_chunks(motes: Sequence[int]) -> list[Sequence[int]]:
    size = max(len(motes) // _CHUNKS, 1)
    return [motes[first : first + size] for first in range(0, len(motes), size)]


def shared_out(
    work: Callable[[_Item], _Result], items: Sequence[_Item], kind: type[_Result], read: Sequence[Tables]
) -> Generator[_Result, None, None]:
    """Yield `work` of each item, as `map` does, but on several cores. Whatever `work` changes may be lost.

    `work` may read the archives in `read`, and its results are of the type `kind`. It is all done in this
    process if the archives are small, or if a flight may be writing to one.
    """
    with ExitStack() as stack:
        if len(beginnings := _beginnings(read, min(forks.cores(), len(items), _WORKERS_MAX), stack)) > 1:
            yield from forks.in_order(work, items, kind, beginnings)
        else:
            yield from map(work, items)


def _beginnings(read: Sequence[Tables], workers: int, stack: ExitStack) -> list[Callable[[], None]]:
    query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
    if not any(one.open_again and one.run(query).fetchone()[0] >= SHARED_FROM_BYTES for one in read):
        return []
    beginnings: list[Callable[[], None]] = []
    for _ in range(workers):
        connections = []
        for one in read:
            if not (connection := one.open_again() if one.open_again and not one.is_a_copy else None):
                return []
            connections.append(stack.enter_context(closing(connection)))
        beginnings.append(partial(_read_by, read, connections))
    return beginnings


def _read_by(read: Sequence[Tables], connections: Sequence[sqlite3.Connection]) -> None:
    for one, connection in zip(read, connections, strict=True):
        _inherited.extend([one.connection, one.second])
        one.connection, one.second, one.mend = connection, None, None
