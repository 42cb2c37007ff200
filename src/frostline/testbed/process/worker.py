"""A process of the testbed that holds one object, does what its parent asks of it, and dies with its parent.

It is a fresh interpreter, so it carries none of the parent's libraries or keys. The kernel kills it when the
parent goes, however that happens, and SIGKILL ends a frozen process too. It has a session of its own, so
Ctrl-C reaches the runner alone. Arguments and results travel as plain data, and take the types that the
action's annotations give them.
"""

import ctypes
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Collection
from functools import cache
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from pkgutil import resolve_name
from typing import Any, Protocol, get_type_hints

from msgspec import Raw, msgpack

from frostline.logs import start_logging

_PR_SET_PDEATHSIG = 1
_prctl = ctypes.CDLL(None).prctl
_ENCODER = msgpack.Encoder(enc_hook=os.fsencode)  # of paths, which alone are not plain data
_MAIN = f"from {__name__} import main; main()"


class RunFailed(Exception):
    """A process of the run died or hung by itself. The message may end in its traceback."""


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
                [sys.executable, "-P", "-c", _MAIN, str(theirs.fileno()), str(os.getpid())],
                stdin=subprocess.DEVNULL,
                pass_fds=[theirs.fileno(), *descriptors],
                start_new_session=True,
                env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            )

    def tell(self, action: Callable[..., object], *arguments: object) -> None:
        """The first action makes the service, and each later one is a method of it. Follow with `result`."""
        self._returns = _types_of(action)[1]
        try:
            self._connection.send_bytes(_ENCODER.encode((name_of(action), arguments)))
        except ConnectionError as error:
            raise self._gone() from error

    def result(self) -> Any:
        try:
            return _decode(self._connection.recv_bytes(), self._returns)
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
    action, arguments = _receive(parent)
    parent.send_bytes(_ENCODER.encode(action(service, *arguments)))


def name_of(named: Any) -> str:
    """Of a class or a function, as `pkgutil.resolve_name` takes it."""
    return f"{named.__module__}:{named.__qualname__}"


def _receive(parent: Connection) -> tuple[Any, list[Any]]:
    name, arguments = msgpack.decode(parent.recv_bytes(), type=tuple[str, list[Raw]])
    action = resolve_name(name)
    return action, list(map(_decode, arguments, _types_of(action)[0]))


@cache
def _types_of(action: Any) -> tuple[list[Any], Any]:
    """Those of its arguments, and that of its result."""
    types = get_type_hints(vars(action)["__init__"] if isinstance(action, type) else action)
    returns = types.pop("return")
    return list(types.values()), returns


def _decode(packed: bytes | Raw, kind: Any) -> Any:
    return msgpack.decode(packed, type=kind, dec_hook=lambda _, path: Path(os.fsdecode(path)))


def main() -> None:
    descriptor, parent_id = map(int, sys.argv[1:])
    die_with(parent_id)
    start_logging()
    parent = Connection(descriptor)
    try:
        make, arguments = _receive(parent)
        service: Service = make(*arguments)
        parent.send_bytes(_ENCODER.encode(None))
        service.serve(parent)
    except (EOFError, ConnectionError):
        return  # the parent is going, and has said why
