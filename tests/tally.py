"""Fails unless the given runs of pytest together ran every test exactly once, and all passed.

    python -m tests.tally build/test.json build/test-long.json    # what `--outcomes` wrote

A skipped test is named, and is a failure here. A test may fail as expected only for a bug that
docs/known-issues.md lists, and each bug there must have such a test (tests/support/known.py).
"""

import json
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

_KNOWN_ISSUES = Path(__file__).parents[1] / "docs" / "known-issues.md"


def every_test() -> list[str]:
    command = [sys.executable, "-m", "pytest", "--collect-only", "--quiet"]
    lines = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()
    return lines[: lines.index("")]


def known_bugs() -> list[str]:
    return re.findall(r"^\| ([A-Z]\d+) \|", _KNOWN_ISSUES.read_text(), re.MULTILINE)


def complaints(tests: Iterable[str], outcomes: Iterable[tuple[str, str]], bugs: Sequence[str]) -> list[str]:
    by_test = defaultdict(list, {test: [] for test in tests})
    for test, outcome in outcomes:
        by_test[test].append(outcome)
    allowed = [["passed"], *([f"shows {bug}"] for bug in bugs)]
    return [
        f"{' and '.join(seen) or 'not run'}: {test}" for test, seen in by_test.items() if seen not in allowed
    ] + [f"no test shows the known issue {bug}" for bug in bugs if [f"shows {bug}"] not in by_test.values()]


def main(paths: list[str]) -> int:
    tests, bugs = every_test(), known_bugs()
    outcomes = [each for path in paths for each in json.loads(Path(path).read_text())]
    if found := complaints(tests, outcomes, bugs):
        print("\n".join(found))
        return 1
    passed = sum(outcome == "passed" for _, outcome in outcomes)
    print(
        f"All {len(tests):,} tests ran once, and none was skipped. {passed:,} passed,"
        f" and {len(tests) - passed} failed as expected for the {len(bugs)} known issues."
    )
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
