"""Files that share one table of numbered names mean what they meant apart."""

import subprocess
import sys

import pytest

from micro.joining import joined

SOURCES = {
    "one": """
from math import floor
limit, names = 5, ["a", "b"]
def twice(number): return 2 * number
class Order:
    limit = limit + 1
    doubled = [twice(limit) for limit in (limit, 1)]
    def size(self, extra=limit): return floor(extra + limit + 0.5)
    @property
    def weight(self): return self.stored
    @weight.setter
    def weight(self, value): self.stored = value
""",
    "two": """
import math
from one import Order as Base, twice, twice as again
calls = 0
class Order(Base):
    def size(self): return -super().size()
def count():
    global calls
    calls += 1
    return calls
def hidden(twice): return [twice + again(count) for count in (1, 2)], (lambda: twice)(), math.ceil(0.5)
def caught():
    try: raise ValueError(7)
    except ValueError as count: return count.args
def weighed(order):
    order.weight = (calls := 9)
    return order.weight, order.doubled, order.size(), calls
""",
}
PROGRAM = """
import one, two
print(two.weighed(one.Order()), two.weighed(two.Order()), two.Order.__name__)
print(two.count(), two.count(), two.hidden(10), two.caught(), one.names)
"""
SHARE = """
import builtins
def share(names): vars(builtins).update({name: one for name, one in names.items() if name[:2] != "__"})
"""


def printed(folder, files):
    folder.mkdir()
    for name, text in files.items():
        (folder / f"{name}.py").write_text(text)
    return subprocess.run([sys.executable, "-S", "-c", PROGRAM], cwd=folder, capture_output=True, text=True)


def test_names_that_clash_or_hide_each_other_keep_their_meaning(tmp_path):
    board = joined(SOURCES, [PROGRAM])
    apart = printed(tmp_path / "apart", SOURCES)
    together = printed(tmp_path / "together", board.texts | board.fronts | {"loading": SHARE})
    assert (together.stdout, together.stderr) == (apart.stdout, "") and apart.stdout.count("\n") == 2
    assert [word for word in ("stored", "weight", "doubled") if word in str(board.texts)] == []


def test_a_traceback_gets_its_names_back():
    board = joined(SOURCES, [PROGRAM])
    (number,) = (number for number, names in board.meanings.items() if "twice" in names)
    explained = board.explained(f'File "{board.files["one"]}", line 1, in {number}')
    assert explained.startswith('File "one", line 1, in ') and explained.endswith("twice")


def test_a_module_that_is_used_as_a_value_is_refused():
    with pytest.raises(SyntaxError, match="uses the module one as a value"):
        joined({"one": "size = 1", "two": "import one\nall = [one]"}, [])
