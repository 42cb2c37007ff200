"""A process of the testbed that holds one object, does what its parent asks of it, and dies with its parent.

It is a fresh interpreter, so it carries none of the parent's libraries or keys. The kernel kills it when the
parent goes, however that happens, and SIGKILL ends a frozen process too. It has a session of its own, so
Ctrl-C reaches the runner alone.
"""

import ctypes
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Collection
from multiprocessing.connection import Connection, Pipe
from typing import Any, Protocol

from frostline.logs import start_logging

_PR_SET_PDEATHSIG = 1
_prctl = ctypes.CDLL(None).prctl
_MAIN = f"from {__name__} import main; main()"


class RunFailed(Exception):
    """A process of the run died or hung by itself. The message may end in its traceback."""


class MoteKilled(RunFailed):
    """A mote's process ended with no exception of its own."""

    def __init__(self, mote: int, exit_code: int) -> None:
        super().__init__(mote, exit_code)  # so that it pickles
        self.mote = mote
        self._exit_code = exit_code

    def __str__(self) -> str:
        return f"mote {self.mote} {ending(self._exit_code)}"


class Service(Protocol):
    """The object that a worker holds."""

    def serve(self, parent: Connection) -> None:
        """Call `answer` whenever `parent` is readable, for ever."""


class Worker:
    """The parent's end of such a process."""

    def __init__(self, name: str, descriptors: Collection[int]) -> None:
        """`descriptors` keep their numbers in the worker."""
        self._name = name
        self._connection, theirs = Pipe()
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-c", _MAIN, str(theirs.fileno()), str(os.getpid())],
                stdin=subprocess.DEVNULL,
                pass_fds=[theirs.fileno(), *descriptors],
                start_new_session=True,
                env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            )

    def tell(self, action: Callable[..., object], *arguments: object) -> None:
        """The first action makes the service, and each later one is a method of it. Follow with `result`."""
        try:
            self._connection.send((action, arguments))
        except ConnectionError as error:
            raise self._gone() from error

    def result(self) -> Any:
        try:
            return self._connection.recv()
        except (EOFError, ConnectionError) as error:
            raise self._gone() from error

    def ask(self, action: Callable[..., object], *arguments: object) -> Any:
        self.tell(action, *arguments)
        return self.result()

    def stop(self) -> None:
        self._process.terminate()
        self._process.send_signal(signal.SIGCONT)
        self._connection.close()  # which ends one that was started with SIGTERM ignored
        self._process.wait()

    def _gone(self) -> RunFailed:
        return RunFailed(f"the {self._name} process {ending(self._process.wait())}")


def ending(exit_code: int) -> str:
    if exit_code < 0:
        return f"was killed by {signal.Signals(-exit_code).name}"
    return f"exited with status {exit_code}"


def die_with(parent: int) -> None:
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:  # it went before we asked
        os._exit(1)


def answer(parent: Connection, service: Service) -> None:
    action, arguments = parent.recv()
    parent.send(action(service, *arguments))


def main() -> None:
    descriptor, parent_id = map(int, sys.argv[1:])
    die_with(parent_id)
    start_logging()
    parent = Connection(descriptor)
    try:
        make, arguments = parent.recv()
        service: Service = make(*arguments)
        parent.send(None)
        service.serve(parent)
    except (EOFError, ConnectionError):
        return  # the parent is going, and has said why
