"""How the tests are shared among the Makefile's targets, and how CI counts them."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.tally import complaints

ROOT = Path(__file__).parents[1]
PLANTED = """
import pytest

@pytest.mark.parametrize("link_layer", ["csl", "lpl"])
def test_on(link_layer): ...
@pytest.mark.slow
def test_slow(): ...
@pytest.mark.longest
def test_longest(): ...
@pytest.mark.long
@pytest.mark.tour
def test_of_the_tour(): ...
def test_without_its_program(): pytest.skip("no such program")
"""
PLANTED_BUGS = """
from tests.support.known import known_bug, promised

@known_bug("A1")
def test_open():
    with promised(): assert False
@known_bug("A2")
def test_with_a_broken_set_up(): assert False
@known_bug("A3")
def test_mended(): ...
"""


def run_planted(tmp_path: Path, tests: str) -> subprocess.CompletedProcess[str]:
    (tmp_path / "test_planted.py").write_text(tests)
    command = [sys.executable, "-m", "pytest", "-c", ROOT / "pyproject.toml", f"--rootdir={tmp_path}", "."]
    options = "-m", "not rest", "--numprocesses=1", "--outcomes=seen.json"
    return subprocess.run([*command, *options], cwd=tmp_path, capture_output=True, text=True)


@pytest.mark.slow
def test_rivals_and_slow_tests_are_left_to_the_long_target_and_a_skip_is_named(tmp_path: Path) -> None:
    done = run_planted(tmp_path, PLANTED)
    assert done.returncode == 0 and "SKIPPED test_planted.py::test_without_its_program" in done.stdout
    assert json.loads((tmp_path / "seen.json").read_text()) == [
        ["test_planted.py::test_on[csl]", "passed"],
        ["test_planted.py::test_of_the_tour", "passed"],
        ["test_planted.py::test_without_its_program", "skipped"],
    ]


def test_the_tally_takes_only_a_test_that_ran_once_and_passed() -> None:
    outcomes = [("a", "passed"), ("b", "skipped"), ("d", "passed"), ("d", "passed"), ("module", "skipped")]
    assert complaints("abcd", outcomes, []) == [
        "skipped: b",
        "not run: c",
        "passed and passed: d",
        "skipped: module",
    ]


@pytest.mark.slow
def test_a_known_bug_is_excused_only_while_it_breaks_its_promise(tmp_path: Path) -> None:
    run_planted(tmp_path, PLANTED_BUGS)
    assert dict(json.loads((tmp_path / "seen.json").read_text())) == {
        "test_planted.py::test_open": "shows A1",
        "test_planted.py::test_with_a_broken_set_up": "failed",
        "test_planted.py::test_mended": "failed",
    }


def test_the_tally_takes_exactly_the_bugs_that_are_listed() -> None:
    outcomes = [("a", "shows A1"), ("b", "shows A2"), ("c", "passed")]
    assert complaints("abc", outcomes, ["A1", "A3"]) == ["shows A2: b", "no test shows the known issue A3"]


def test_no_test_takes_a_helper_from_another_test() -> None:
    """Shared helpers are in tests/support. Scripts that make fixtures run in an earlier release."""
    files = [path for path in ROOT.glob("tests/**/*.py") if not path.name.startswith("make_")]
    imports_a_test = re.compile(r"^\s*(from|import) tests\.\S*(\.| import )test_", re.MULTILINE)
    assert [str(path) for path in files if imports_a_test.search(path.read_text())] == []


def test_tests_import_nothing_of_tests_but_support_and_their_subject() -> None:
    """The fuzzers and the tally are programs, which their own tests must import."""
    subjects = {"tests/fuzz/test_fuzzers.py": "fuzz", "tests/test_targets.py": "tally"}
    strays = []
    for path in [
        *ROOT.glob("tests/**/test_*.py"),
        *ROOT.glob("tests/**/conftest.py"),
        *ROOT.glob("tests/support/**/*.py"),
    ]:
        name = path.relative_to(ROOT).as_posix()
        imported = re.findall(
            r"^\s*(?:from|import) tests(?:\.| import )(\w+)", path.read_text(), re.MULTILINE
        )
        strays += [(name, part) for part in imported if part not in ("support", subjects.get(name))]
    assert strays == []
