"""Running simulations side by side, each in a forked process, to answer yes-or-no *questions* about a plan.

A search learns what to ask next only from earlier answers. So it lists all that it may need, with the most
urgent first, and idle cores work ahead. Work that an answer has made needless is ended at once.
"""

import multiprocessing
import os
import signal
from collections.abc import Callable, Hashable, Mapping
from contextlib import suppress
from itertools import islice
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from threading import Thread

from frostline.errors import UserError
from frostline.forks import cores

Questions = Mapping[Hashable, Callable[[], bool]]  # by name, with the most urgent first

_YES, _NO, _ERROR = b"y", b"n", b"!"
_LOOKS_EVERY_S = 1  # so that the caller can tell of its progress
_BYTES_PER_MOTE = 500_000  # of a worker's memory, if its trial has twice the plan's motes


def as_many_as_fit(motes: int) -> int:
    """How many simulations to run at once: one for each core, unless that would take over half of
    the memory.
    """
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min(cores(), max(memory_bytes // 2 // (motes * _BYTES_PER_MOTE), 2))


class Workers:
    """Answers up to `jobs` questions at once, and keeps the `answers` by the questions' names.

    With only one job, the work is done in this process.
    """

    def __init__(self, jobs: int = 1) -> None:
        self.jobs = jobs
        self.answers: dict[Hashable, bool] = {}
        self._running: dict[Hashable, tuple[BaseProcess, Connection]] = {}

    def work(self, wanted: Callable[[], Questions], is_done: Callable[[], bool] = lambda: False) -> None:
        """Answer the questions that `wanted` returns, until none is left or `is_done` says so.

        Any that are still under way then go on in the background.
        """
        while not is_done():
            unanswered = (one for one in wanted().items() if one[0] not in self.answers)
            first = dict(islice(unanswered, self.jobs))
            for name in self._running.keys() - first.keys():
                self._end(name)
            if not first:
                return
            for name, answer in first.items():
                if self.jobs == 1:
                    self.answers[name] = answer()
                elif name not in self._running:
                    self._begin(name, answer)
            if self._running:
                self._hear()

    def close(self) -> None:
        for name in list(self._running):
            self._end(name)

    def _begin(self, name: Hashable, answer: Callable[[], bool]) -> None:
        context = multiprocessing.get_context("fork")
        ours, theirs = context.Pipe(duplex=False)
        with theirs:
            (worker := context.Process(target=_serve, args=(answer, theirs), daemon=True)).start()
        self._running[name] = worker, ours

    def _hear(self) -> None:
        names = {pipe: name for name, (_, pipe) in self._running.items()}
        ready = wait(list(names), _LOOKS_EVERY_S)
        for pipe in (one for one in names if one in ready):
            said = b""
            with suppress(EOFError):
                said = pipe.recv_bytes()
            self._end(names[pipe])
            if said.startswith(_ERROR):
                raise UserError(os.fsdecode(said.removeprefix(_ERROR)))
            if not said:
                raise UserError("a simulation's process has died; if memory ran out, give fewer --jobs")
            self.answers[names[pipe]] = said == _YES

    def _end(self, name: Hashable) -> None:
        worker, pipe = self._running.pop(name)
        worker.kill()
        worker.join()
        pipe.close()


def _serve(answer: Callable[[], bool], pipe: Connection) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent ends its workers
    Thread(target=_end_with_the_parent, daemon=True).start()
    try:
        pipe.send_bytes(_YES if answer() else _NO)
    except (UserError, OSError) as error:
        pipe.send_bytes(_ERROR + os.fsencode(str(error)))


def _end_with_the_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)
