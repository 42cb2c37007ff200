"""A stream of work on several cores. Workers are forked, so they begin with all that their parent has."""

import multiprocessing
import os
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection
from typing import TypeVar

from frostline.errors import UserError

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


def cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def in_order(
    work: Callable[[_Item], _Result], items: Sequence[_Item], beginnings: Sequence[Callable[[], None]]
) -> Iterator[_Result]:
    """Yield the result for each item. There is a worker for each of the `beginnings`, which it calls first.

    A worker is only ever one result ahead, and it ends when its parent does, so it keeps none of its parent's
    locks. Its exception is raised here.
    """
    context, pipes = multiprocessing.get_context("fork"), list[Connection]()

    def serve(number: int, pipe: Connection) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        for end in pipes:
            end.close()
        with suppress(BrokenPipeError):
            try:
                beginnings[number]()
                for item in items[number :: len(beginnings)]:
                    pipe.send((None, work(item)))
            except Exception as error:
                pipe.send((error, None))

    with ExitStack() as stack:
        for number in range(len(beginnings)):
            ours, theirs = context.Pipe(duplex=False)
            pipes.append(stack.enter_context(ours))
            with theirs:
                (worker := context.Process(target=serve, args=(number, theirs), daemon=True)).start()
            stack.callback(worker.join)
            stack.callback(worker.kill)
        for place in range(len(items)):
            try:
                error, result = pipes[place % len(pipes)].recv()
            except (EOFError, OSError):
                raise UserError("a worker was killed, perhaps for want of memory; try again") from None
            if error:
                raise error
            yield result
