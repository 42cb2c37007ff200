"""The runner's queue: calls waiting for their time, in an order that depends on the run alone."""

import gc
import math
from collections.abc import Callable
from enum import IntEnum
from heapq import heappop, heappush
from itertools import count
from typing import Any

from frostline.formats.survey import HOUR_S

# Motes hold millions of long-lived objects and make few cycles, so the default 700 buys only full scans.
_COLLECTOR_THRESHOLDS = 200_000, 20, 100


class Priority(IntEnum):
    """The order of what falls on one instant. Within a priority, first come is first served."""

    HOUR = 0
    SNAPSHOT = 1
    FAULT = 2
    FAULT_END = 3  # after FAULT, so that a mote does not come up between two faults that touch
    OFFER = 4
    FLIGHT = 5
    MOTE = 6


class EventQueue:
    """`now_s` is the time of the call being made. In the simulator it is the clock."""

    def __init__(self) -> None:
        self.now_s = 0.0
        self._calls: list[tuple[float, Priority, int, Callable[..., None], tuple[Any, ...]]] = []
        self._serials = count()

    @property
    def next_s(self) -> float:
        return self._calls[0][0] if self._calls else math.inf

    def add(self, at_s: float, priority: Priority, action: Callable[..., None], *arguments: object) -> None:
        heappush(self._calls, (at_s, priority, next(self._serials), action, arguments))

    def run_until(self, end_s: float) -> None:
        """Make every call up to and at `end_s`."""
        calls = self._calls
        thresholds = gc.get_threshold()
        gc.set_threshold(*_COLLECTOR_THRESHOLDS)
        try:
            while calls and calls[0][0] <= end_s:
                self.now_s, _, _, action, arguments = heappop(calls)
                action(*arguments)
        except Exception as error:
            error.add_note(f"at survey hour {self.now_s / HOUR_S:.6f}")
            raise
        finally:
            gc.set_threshold(*thresholds)
        self.now_s = max(self.now_s, end_s)
