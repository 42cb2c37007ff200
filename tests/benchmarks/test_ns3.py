"""How the benchmark on ns-3 sorts receptions. It needs no ns-3."""

import pytest

from benchmarks.ns3.receptions import Receptions

# Motes 0 and 2 both reach 1, and not each other.
ROW = [[(1, 1.0)], [(0, 1.0), (2, 1.0)], [(1, 1.0)]]


@pytest.mark.slow
def test_receptions_are_sorted_by_what_else_was_on_the_air() -> None:
    receptions = Receptions(ROW)
    frame = bytes(100)
    receptions.tap(1.0, 0, frame, [1])  # in the clear
    receptions.tap(2.0, 0, frame, [1])  # captured, over a hidden sender
    receptions.tap(2.001, 2, frame, [])
    receptions.tap(3.0, 0, frame, [])  # its receiver was sending
    receptions.tap(3.001, 1, frame, [2])
    receptions.tap(4.0, 1, frame, [0, 2])
    assert receptions.percentages() == {
        "lost": 100 * 3 / 8,
        "overlap_hidden": 100 * 2 / 8,
        "overlap_linked": 100 * 2 / 8,
        "captured": 100 * 1 / 8,
        "lost_in_the_clear": 0,
    }
