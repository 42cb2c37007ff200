"""Nothing that a mote runs may depend on the order of a set (docs/porting.md)."""

from pathlib import Path

import pytest

import frostline
from tests.support.set_order import uses_of_set_order

PLANTED = """
from collections.abc import Container, Iterable

def takes_any(motes: Iterable[int]) -> None: ...
def takes_a_set(motes: set[int]) -> None: ...
def only_asks(motes: Container[int]) -> None: ...

class Holder:
    def __init__(self) -> None:
        self.motes: set[int] = set()
        self.maybe: frozenset[int] | None = None
        self.by_round: dict[int, set[int]] = {}

def sees_the_order(holder: Holder, table: dict[int, int], queue: list[int]) -> Iterable[int]:
    for _ in holder.motes: pass  # caught
    for _ in holder.maybe or (): pass  # caught
    for _ in holder.by_round[0]: pass  # caught
    for _ in table.keys() - queue: pass  # caught
    queue = [mote for mote in holder.motes]  # caught
    queue = list({1, 2})  # caught
    queue = [*holder.motes]  # caught
    queue += holder.motes  # caught
    queue.extend(holder.motes)  # caught
    queue = sorted(holder.motes, key=abs)  # caught
    first = min(holder.motes, key=abs)  # caught
    first = next(iter(holder.motes))  # caught
    first = holder.motes.pop()  # caught
    first, *_rest = holder.motes  # caught
    hidden: Iterable[int] = holder.motes; takes_any(hidden)  # caught
    takes_any(holder.motes)  # caught
    takes_any(motes=holder.motes)  # caught
    return holder.motes  # caught

def does_not(holder: Holder, table: dict[int, int]) -> set[int]:
    for mote in sorted(holder.motes - table.keys()):
        holder.motes.add(mote)
    for _ in table.keys(): pass
    if holder.motes and 1 in holder.motes and len(holder.motes) < max(holder.motes):
        holder.motes |= {mote + 1 for mote in holder.motes}
    takes_a_set(holder.motes)
    only_asks(holder.motes)
    return holder.motes
"""


@pytest.mark.slow
def test_the_check_finds_each_planted_use_and_no_other(tmp_path: Path) -> None:
    (planted := tmp_path / "planted.py").write_text(PLANTED)
    expected = [number for number, line in enumerate(PLANTED.splitlines(), 1) if line.endswith("# caught")]
    assert [line for _, line in uses_of_set_order(planted)] == expected


@pytest.mark.slow
def test_no_code_of_a_mote_can_see_the_order_of_a_set() -> None:
    package = Path(frostline.__file__).parent
    found = uses_of_set_order(package / "mote", package / "formats", package / "coding", package / "rivals")
    assert not found, f"use sorted(), a list or a dict at {found}"
