"""Runs the searches, and fails unless each ends as it should: `python -m model [NAME ...]`."""

import argparse
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatchcase
from pathlib import Path
from typing import NamedTuple

from model.searches import SEARCHES, Configuration

_SOURCES = Path(__file__).parent
_MEMORY_MB_MAX = 6000  # for one search
_DEPTH_MAX = 2_000_000
_CUT_SHORT = ("search depth too small", "Search not completed")


class Outcome(NamedTuple):
    """How one search went."""

    complaint: str  # empty if it ended as it should
    states: int
    took_s: float


def _run(folder: Path, *command: str) -> str:
    done = subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(command)} failed in {folder}:\n{done.stdout}")
    return done.stdout


def _build(configuration: Configuration, folder: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(_SOURCES, folder, ignore=shutil.ignore_patterns("*.py", "__pycache__"))
    macros = [f"-D{macro}" for macro in configuration.macros.split()]
    _run(folder, "spin", "-o2", *macros, "-a", configuration.source)
    options = ["-DSAFETY", "-DNOREDUCE", f"-DMEMLIM={_MEMORY_MB_MAX}"]
    if configuration.story:
        # Breadth first, for the shortest trail. Spin forbids that where there are hidden variables, in case
        # one carries a value from step to step. Ours are scratch, or are read only when a trail is told.
        header = folder / "pan.h"
        header.write_text(re.sub(r"#error cannot use BFS .* hidden", "", header.read_text()))
        options.append("-DBFS")
    _run(folder, "cc", "-w", "-O2", *options, "-o", "pan", "pan.c")


def _complaint(configuration: Configuration, folder: Path, log: str) -> str:
    is_found = "assertion violated" in log
    if not is_found:
        if "errors: 0" not in log or any(words in log for words in _CUT_SHORT):
            return "the search was cut short"
        return "found nothing" if configuration.finds else ""
    trail = _run(folder, "./pan", "-r", "-S").partition("pan:1:")[0]
    (folder / "trail.txt").write_text(trail)
    if not configuration.finds:
        return "found a breach"
    return (
        "" if re.search(".*".join(f"(?:{p})" for p in configuration.story), trail, re.S) else "another trail"
    )


def search(configuration: Configuration, out: Path) -> Outcome:
    folder, began_s = out / configuration.name, time.monotonic()
    _build(configuration, folder)
    log = _run(folder, "./pan", "-n", "-E", "-w25", f"-m{_DEPTH_MAX}")
    (folder / "search.txt").write_text(log)
    stored = re.search(r"(\S+) states, stored", log)
    states = int(float(stored[1])) if stored else 0
    return Outcome(_complaint(configuration, folder, log), states, time.monotonic() - began_s)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m model", description=__doc__)
    parser.add_argument("names", nargs="*", help="searches, or patterns such as 'pages-*'; by default all")
    parser.add_argument("--jobs", type=int, default=4, help="searches at once")
    parser.add_argument("--out", type=Path, default=Path("runs/model"), help="for logs and trails")
    arguments = parser.parse_args()
    patterns = arguments.names or ["*"]
    for pattern in patterns:
        if not any(fnmatchcase(each.name, pattern) for each in SEARCHES):
            parser.error(f"no search is called {pattern}")
    if not (shutil.which("spin") and shutil.which("cc")):
        sys.exit("The model needs Spin and a C compiler. On Debian or Ubuntu: apt-get install spin gcc")
    chosen = [each for each in SEARCHES if any(fnmatchcase(each.name, pattern) for pattern in patterns)]

    def report(configuration: Configuration) -> bool:
        complaint, states, took_s = search(configuration, arguments.out)
        result = f"FAILED: {complaint}" if complaint else "found" if configuration.finds else "holds"
        print(f"{configuration.name:44}{states:>12,} states {took_s:4.0f} s  {result}", flush=True)
        return not complaint

    with ThreadPoolExecutor(arguments.jobs) as pool:
        passed = sum(pool.map(report, chosen))
    print(f"{passed} of {len(chosen)} searches ended as they should. Logs and trails are in {arguments.out}.")
    return int(passed < len(chosen))


if __name__ == "__main__":
    sys.exit(main())
