"""How the tests are shared among the Makefile's targets, and how CI counts them."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.tally import complaints
from tests.targets import listed

ROOT = Path(__file__).parents[1]
PLANTED = """
import pytest

@pytest.mark.parametrize("protocol", ["guided", "gossip"])
def test_on(protocol): ...
def test_without_its_program(): pytest.skip("no such program")
"""


@pytest.mark.parametrize("name", ["slow.txt", "long.txt"])
def test_every_line_of_a_list_names_a_test(name: str) -> None:
    """After a rename, a long test would otherwise fall into `make test` unseen."""

    def is_found(start: str) -> bool:
        path, _, function = start.partition("[")[0].partition("::")
        files = [file for file in ROOT.glob("tests/**/test_*.py") if str(file).startswith(f"{ROOT}/{path}")]
        return any(f"def {function}" in file.read_text() for file in files)

    assert [start for start in listed(name) if not is_found(start)] == []


def test_a_rival_is_left_to_the_long_target_and_a_skipped_test_is_named(tmp_path: Path) -> None:
    (tmp_path / "test_planted.py").write_text(PLANTED)
    command = [sys.executable, "-m", "pytest", "-c", ROOT / "pyproject.toml", f"--rootdir={tmp_path}", "."]
    options = "-m", "not long", "--numprocesses=1", "--outcomes=seen.json"
    done = subprocess.run([*command, *options], cwd=tmp_path, capture_output=True, text=True, check=True)
    assert "SKIPPED test_planted.py::test_without_its_program" in done.stdout
    assert json.loads((tmp_path / "seen.json").read_text()) == [
        ["test_planted.py::test_on[guided]", "passed"],
        ["test_planted.py::test_without_its_program", "skipped"],
    ]


def test_the_tally_takes_only_a_test_that_ran_once_and_passed() -> None:
    outcomes = [("a", "passed"), ("b", "skipped"), ("d", "passed"), ("d", "passed"), ("module", "skipped")]
    assert complaints("abcd", outcomes) == [
        "skipped: b",
        "not run: c",
        "passed and passed: d",
        "skipped: module",
    ]
