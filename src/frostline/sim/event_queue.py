"""The runner's queue: calls waiting for their time, in an order that depends on the run alone."""

from collections.abc import Callable
from enum import IntEnum
from typing import Any

from frostline.formats.survey import HOUR_S
from frostline.garbage import seldom_collecting

try:
    from frostline.sim.native_agenda import Agenda
except ImportError:  # it was not built
    from frostline.sim.agenda import Agenda

_Call = tuple[float, Callable[..., None], tuple[Any, ...]]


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
        self._agenda = Agenda()
        self._push: Callable[[float, Priority, _Call], None] = self._agenda.push

    @property
    def next_s(self) -> float:
        return self._agenda.next_s()

    def add(self, at_s: float, priority: Priority, action: Callable[..., None], *arguments: object) -> None:
        self._push(at_s, priority, (at_s, action, arguments))

    def run_until(self, end_s: float) -> None:
        """Make every call up to and at `end_s`."""
        pop_by: Callable[[float], _Call | None] = self._agenda.pop_by
        try:
            with seldom_collecting():
                while (call := pop_by(end_s)) is not None:
                    self.now_s, action, arguments = call
                    action(*arguments)
        except Exception as error:
            error.add_note(f"at survey hour {self.now_s / HOUR_S:.6f}")
            raise
        self.now_s = max(self.now_s, end_s)
