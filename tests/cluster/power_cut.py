"""Runs inside an observer, and cuts its power at a chosen point: all that it has not synced is lost."""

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
                for path in home.rglob("*.*"):
                    if path.stat().st_size > (size := synced_bytes.get(path, 0)):
                        path.write_bytes(path.read_bytes()[: size + 3] + bytes(100))
                os.kill(os.getpid(), signal.SIGKILL)
        return original(*arguments)

    os.fsync = os.fdatasync = sync
    setattr(resolve_name(owner), name, counted)
