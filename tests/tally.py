"""Fails unless the given runs of pytest together ran every test exactly once, and all passed.

    python -m tests.tally build/test.json build/test-long.json    # what `--outcomes` wrote

A skipped test is named, and is a failure here.
"""

import json
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path


def every_test() -> list[str]:
    command = [sys.executable, "-m", "pytest", "--collect-only", "--quiet"]
    lines = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()
    return lines[: lines.index("")]


def complaints(tests: Iterable[str], outcomes: Iterable[tuple[str, str]]) -> list[str]:
    by_test = defaultdict(list, {test: [] for test in tests})
    for test, outcome in outcomes:
        by_test[test].append(outcome)
    return [
        f"{' and '.join(seen) or 'not run'}: {test}" for test, seen in by_test.items() if seen != ["passed"]
    ]


def main(paths: list[str]) -> int:
    tests = every_test()
    found = complaints(tests, (each for path in paths for each in json.loads(Path(path).read_text())))
    print("\n".join(found) or f"All {len(tests):,} tests ran once and passed. None was skipped.")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
