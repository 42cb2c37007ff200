"""The board's linker drops only what no program can reach."""

import pytest

from micro.joining import joined
from micro.linking import linked

LIBRARY = '''
"""The word unused in a docstring is no mention."""
from typing import TYPE_CHECKING, Final, cast
from os.path import basename, dirname as folder_of, join
if TYPE_CHECKING:
    from decimal import Decimal

def unused() -> "Decimal": return helper_of_unused()
def helper_of_unused(): return join("a", "b")
class Base:
    def __len__(self): return 7
    def by_string(self): return folder_of("a/b")
    def unused_method(self): return 1
class Used(Base):
    size: Final = 2
    def run(self, name: str) -> int: return cast(int, getattr(self, "by_string")()), basename(name), len(self)
'''


def test_what_is_reached_runs_as_before_and_the_rest_is_gone():
    (text,) = linked({"library": LIBRARY}, [], ["from library import Used\nUsed().run('c/d')"]).values()
    exec(text, names := {})
    assert names["Used"]().run("c/d") == ("a", "d", 7)
    assert [word for word in ("unused", "join", "Decimal", "Final", "cast", "size") if word in text] == []


PRIVATE = """
_START = [1]
def _double(number): return 2 * number
class Parent:
    def __init__(self): self._inherited = 3
class Child(Parent):
    def answer(self): return self._inherited
class Alone:
    def __init__(self, first, by_keyword):
        self._hidden, self._seen_outside = [first + one for one in _START], by_keyword
    def _total(self, more): return _double(sum(self._hidden)) + (lambda more=more: more)()
    def answer(self, other): return self._total(5) + other._seen_outside
"""


def test_only_names_that_nothing_else_can_use_are_shortened():
    program = "one = Alone(1, by_keyword=7); answer = one.answer(one), Child().answer()"
    (text,) = linked({"private": PRIVATE}, [], [program]).values()
    exec(f"{text}\n{program}", names := {})
    assert names["answer"] == (16, 3)
    assert [word for word in ("_hidden", "_total", "first") if word in text] == []
    (text,) = joined({"private": text}, [program]).texts.values()
    assert [word for word in ("_START", "_double") if word in text] == []


def test_a_name_that_is_passed_on_by_another_file_stays_in_both():
    sources = {"first": "def kept(): ...\ndef dropped(): ...", "second": "from first import dropped, kept"}
    texts = linked(sources, [], ["from second import kept"])
    assert texts["second"] == "from first import kept" and "dropped" not in texts["first"]


@pytest.mark.parametrize(
    ("body", "is_inlined", "result"),
    [
        ("return _DOWN ** 2 + _UP", True, 12),
        ("_UP = 5; return _UP", False, 5),
        ("return _HUGE", False, 2**40),
    ],
)
def test_only_a_small_integer_that_never_changes_is_written_in(
    tmp_path, monkeypatch, body, is_inlined, result
):
    module = f"constants_{result}"
    source = f"_DOWN = -3\n_UP = -_DOWN\n_HUGE = 2**40\ndef answer(): {body}"
    (tmp_path / f"{module}.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    text = linked({module: source}, [module], ["answer()"])[module]
    exec(text, names := {})
    assert names["answer"]() == result and ("_" not in text) == is_inlined
