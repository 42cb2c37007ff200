"""The heap behind `EventQueue`. native_agenda.c is the same in C, and is used where it was built."""

import math
from heapq import heappop, heappush
from typing import Any


class Agenda:
    """Gives its items by time, then by priority, and then in the order in which they were `added`."""

    def __init__(self) -> None:
        self.added = 0
        self._heap: list[tuple[float, int, int, Any]] = []

    def next_s(self) -> float:
        return self._heap[0][0] if self._heap else math.inf

    def push(self, at_s: float, priority: int, item: Any) -> None:
        heappush(self._heap, (at_s, priority, self.added, item))
        self.added += 1

    def pop_by(self, end_s: float) -> Any:
        """The first item, or None if none is due by then."""
        heap = self._heap
        return heappop(heap)[3] if heap and heap[0][0] <= end_s else None
