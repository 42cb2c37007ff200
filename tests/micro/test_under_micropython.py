from pathlib import Path

import pytest

from micro import sources
from micro.interpreter import Failed, first_difference, under_micropython

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("micropython")]


@pytest.mark.parametrize(
    "script", sorted(Path(__file__).with_name("scripts").glob("*.py")), ids=lambda path: path.stem
)
def test_a_script_prints_the_same_under_both_pythons(script):
    assert first_difference(script) is None


def test_every_file_that_a_mote_needs_imports(tmp_path):
    lines = [f"load({sources.module_of(name)!r})" for name in sources.needed()]
    (script := tmp_path / "all.py").write_text(
        "\n".join(["from loading import load", *lines, "print('imported')"])
    )
    assert under_micropython(script) == "imported\n"


def test_a_difference_is_found(tmp_path):
    (script := tmp_path / "name.py").write_text("import sys\nprint(1)\nprint(sys.implementation.name)")
    assert first_difference(script) == "line 2\n      CPython: cpython\n  MicroPython: micropython"


def test_the_heap_is_capped(tmp_path):
    (script := tmp_path / "large.py").write_text("print(len(bytearray(200_000)))")
    assert under_micropython(script, heap_kb=300) == "200000\n"
    with pytest.raises(Failed, match="MemoryError"):
        under_micropython(script, heap_kb=150)
