"""A stream of work on several cores. Workers are forked, so they begin with all that their parent has."""

import fcntl
import multiprocessing
import os
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection
from typing import TypeVar

from msgspec import msgpack

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_PIPE_BYTES = 1 << 20  # so that a worker seldom waits for its parent to take a result


def cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def in_order(
    work: Callable[[_Item], _Result],
    items: Sequence[_Item],
    kind: type[_Result],
    beginnings: Sequence[Callable[[], None]],
) -> Iterator[_Result]:
    """Yield `work` of each item in order, on several cores.

    There is one worker for each function in `beginnings`, and it calls that function first. Results come back
    as MessagePack of that `kind`. If a worker fails or is killed, its items are done here, so that any error
    is raised here too. A worker gets only as far ahead as its pipe holds. It ends when its parent does, so it
    keeps none of its parent's locks.
    """
    context, pipes = multiprocessing.get_context("fork"), list[Connection]()

    def serve(number: int, pipe: Connection) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        for end in pipes:
            end.close()
        with suppress(Exception):
            beginnings[number]()
            for item in items[number :: len(beginnings)]:
                pipe.send_bytes(msgpack.encode(work(item)))

    with ExitStack() as stack:
        for number in range(len(beginnings)):
            ours, theirs = context.Pipe(duplex=False)
            pipes.append(stack.enter_context(ours))
            with suppress(AttributeError, OSError):  # only Linux lets a pipe grow, and only so far
                fcntl.fcntl(ours, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
            with theirs:
                (worker := context.Process(target=serve, args=(number, theirs), daemon=True)).start()
            stack.callback(worker.join)
            stack.callback(worker.kill)
        for place, item in enumerate(items):
            packed = b""
            with suppress(EOFError, OSError):
                packed = pipes[place % len(pipes)].recv_bytes()
            yield msgpack.decode(packed, type=kind) if packed else work(item)
