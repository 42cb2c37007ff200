"""Timers, which run on monotonic time, less what it has slipped."""

from collections.abc import Callable
from math import inf
from typing import TYPE_CHECKING

from frostline.formats.ordering import dict_in_order

if TYPE_CHECKING:
    from frostline.mote.time.clock import Clock


Action = Callable[[], None]

# The unit of all the protocol's waits: long enough for a burst of frames and its answer.
STEP_S = 2.0
# A host converts deadlines to its own clock and back; rounding must not leave one just out of reach.
_EARLY_S = 1e-3


class Timers:
    """A set of deadlines, with at most one for each action."""

    def __init__(self, clock: "Clock") -> None:
        self.next_s = inf  # never later than the first deadline
        self._clock = clock
        self._deadlines: dict[Action, float] = dict_in_order()

    @property
    def now_s(self) -> float:
        return self._clock.monotonic_s - self._clock.slipped_s

    def after(self, delay_s: float, action: Action) -> None:
        at_s = self._deadlines[action] = self.now_s + delay_s
        if at_s < self.next_s:
            self.next_s = at_s

    def within(self, delay_s: float, action: Action) -> None:
        """As `after`, but an earlier deadline stands."""
        if self.now_s + delay_s < self._deadlines.get(action, inf):
            self.after(delay_s, action)

    def cancel(self, action: Action) -> None:
        self._deadlines.pop(action, None)

    def is_set(self, action: Action) -> bool:
        return action in self._deadlines

    def fire(self) -> None:
        limit_s = self.now_s + _EARLY_S
        deadlines = self._deadlines
        while True:
            first_s = min(deadlines.values()) if deadlines else inf
            if first_s > limit_s:
                break
            first = list(deadlines)[list(deadlines.values()).index(first_s)]
            del deadlines[first]
            try:  # noqa: SIM105
                first()
            except OSError:
                pass  # the store has counted it, and it must not stop the other timers
        self.next_s = first_s
