"""Runs inside an observer, and cuts its power at a chosen point: all that it has not synced is lost."""

import json
import os
import signal
import sys
from itertools import count
from pathlib import Path
from pkgutil import resolve_name
from threading import Lock
from typing import Any


def before(function: str, call: int) -> None:
    """`function` is a method, as in `module:Class.name`."""
    home = Path(sys.argv[sys.argv.index("--out") + 1])
    synced_bytes = {path: path.stat().st_size for path in home.rglob("*.*")}
    owner, _, name = function.rpartition(".")
    original = resolve_name(function)
    calls = count(1)
    power = Lock()

    def sync(file: Any) -> None:
        descriptor = file if isinstance(file, int) else file.fileno()
        with power:
            synced_bytes[Path(f"/proc/self/fd/{descriptor}").resolve()] = os.fstat(descriptor).st_size

    def counted(*arguments: object) -> object:
        if next(calls) == call:
            with power:
                sizes = json.dumps({str(path): size for path, size in synced_bytes.items()})
                # This ends the other threads, which would write on behind the cut.
                os.execv(sys.executable, [sys.executable, __file__, str(home), sizes])
        return original(*arguments)

    os.fsync = os.fdatasync = sync
    setattr(resolve_name(owner), name, counted)


def _lose_the_unsynced(home: Path, synced_bytes: dict[str, int]) -> None:
    for path in home.rglob("*.*"):
        if path.stat().st_size > (size := synced_bytes.get(str(path), 0)):
            path.write_bytes(path.read_bytes()[: size + 3] + bytes(100))
    os.kill(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    _lose_the_unsynced(Path(sys.argv[1]), json.loads(sys.argv[2]))
