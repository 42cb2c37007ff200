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
    """A set of deadlines, with at most one for each action.

    Timers within a `parent` can be dropped all at once, and keep a time of their own, in which a second lasts
    `timeout_scale` monotonic seconds.
    """

    __slots__ = ("_clock", "_deadlines", "_parent", "next_s", "timeout_scale")

    def __init__(self, clock: "Clock", parent: "Timers | None" = None, timeout_scale: float = 1.0) -> None:
        self.timeout_scale = timeout_scale
        self.next_s = inf  # never later than the first deadline
        self._clock = clock
        self._parent = parent
        self._deadlines: dict[Action, float] = dict_in_order()

    @property
    def now_s(self) -> float:
        return (self._clock.monotonic_s - self._clock.slipped_s) / self.timeout_scale

    def monotonic_at(self, at_s: float) -> float:
        return at_s * self.timeout_scale + self._clock.slipped_s

    def after(self, delay_s: float, action: Action) -> None:
        at_s = self._deadlines[action] = self.now_s + delay_s
        if at_s < self.next_s:
            self.next_s = at_s
            if self._parent:
                self._parent.after(delay_s * self.timeout_scale, self.fire)

    def within(self, delay_s: float, action: Action) -> None:
        """As `after`, but an earlier deadline stands."""
        if self.now_s + delay_s < self._deadlines.get(action, inf):
            self.after(delay_s, action)

    def cancel(self, action: Action) -> None:
        self._deadlines.pop(action, None)

    def is_set(self, action: Action) -> bool:
        return action in self._deadlines

    def clear(self) -> None:
        self._deadlines.clear()

    def fire(self) -> None:
        limit_s = self.now_s + _EARLY_S / self.timeout_scale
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
        if self._parent and deadlines:
            # Beyond the parent's reach too, or rounding could have it call here again and again.
            wait_s = (self.next_s - self.now_s) * self.timeout_scale
            self._parent.after(max(wait_s, 1.01 * _EARLY_S), self.fire)
