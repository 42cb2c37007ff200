"""Runs a script under MicroPython, with the mote's files compiled as a board would have them."""

import os
import shutil
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Lock

from micro.bundling import bundled
from micro.sources import HERE, image, linked_modules

HEAP_KB = 600  # of the 64-bit build, with the code in it: about what fits an nRF52840 (docs/porting.md)
WHOLE_HEAP_KB = 720  # a whole mote does not yet fit that
_LINKING = Lock()  # CPython 3.11 may fail if two threads parse at once, and the second finds the work cached
REPLAY = HERE / "replay.py"
MISSING = "MicroPython is missing: `make micropython` installs it from conda-forge, with micromamba"


class Failed(Exception):
    """The script raised, or ran out of heap. The message is its traceback."""


def program() -> str | None:
    return shutil.which("micropython", path=f"{HERE.parent}/.venv/micropython/bin:{os.environ['PATH']}")


def under_micropython(script: Path, *arguments: str | Path, heap_kb: int = HEAP_KB) -> str:
    """What the script prints. It may import the other files of its folder."""
    if not (micropython := program()):
        raise Failed(MISSING)
    with TemporaryDirectory() as folder:
        build(Path(folder), *(programs := _with_neighbours(script, arguments)))
        command = [micropython, "-X", f"heapsize={heap_kb}K", script, *arguments]
        try:
            return _output_of(command, {"MICROPYPATH": f":{folder}"})
        except Failed as error:
            raise Failed(bundled(linked_modules(*programs)).explained(str(error))) from None


def under_cpython(script: Path, *arguments: str | Path) -> str:
    return _output_of([sys.executable, script, *arguments], dict(os.environ))


def first_difference(script: Path, *arguments: str | Path, heap_kb: int = HEAP_KB) -> str | None:
    """The first line that the two Pythons print differently, if there is one."""
    expected = under_cpython(script, *arguments).splitlines()
    found = under_micropython(script, *arguments, heap_kb=heap_kb).splitlines()
    if not expected:
        return "the script prints nothing to compare"
    for number, (one, other) in enumerate(zip([*expected, None], [*found, None], strict=False), start=1):
        if one != other:
            return f"line {number}\n      CPython: {one}\n  MicroPython: {other}"
    return None


def least_heap_kb(script: Path, *arguments: str | Path, most_kb: int = 4_096) -> int:
    """To 8 KB. A heap is cut up differently at each size, so one a little larger may still fail."""
    fails, runs = 0, most_kb
    under_micropython(script, *arguments, heap_kb=runs)
    while runs - fails > 8:
        middle = (fails + runs) // 2
        try:
            under_micropython(script, *arguments, heap_kb=middle)
            runs = middle
        except Failed:
            fails = middle
    return runs


def build(folder: Path, *programs: Path) -> None:
    with _LINKING:
        files = image(*programs)
    for name, compiled in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(compiled)


def _with_neighbours(script: Path, arguments: Iterable[str | Path]) -> list[Path]:
    """The script, and the files that it may import: those beside it, or in a folder that it is given."""
    folders = {script.parent, *(each for each in arguments if isinstance(each, Path) and each.is_dir())}
    return [script, *sorted(path for folder in folders - {HERE} for path in folder.glob("*.py"))]


def _output_of(command: list[str | Path], environment: dict[str, str]) -> str:
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    if done.returncode:
        raise Failed(done.stderr or done.stdout[-2_000:] or f"it ended with status {done.returncode}")
    return done.stdout
