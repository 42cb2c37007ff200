"""A mote whose only clock has stopped, and whose timers would therefore never ring.

Its neighbours' frames then wind its timers on. Monotonic time stays as it is, so nothing ages and no frame is
earned. So once its budget is nearly spent it leaves the rounds, and keeps the rest for the drone.
"""

from typing import TYPE_CHECKING, Final

if TYPE_CHECKING:
    from frostline.mote.link.budget import TxBudget
    from frostline.mote.time.clock import Clock

_FRAME_S: Final = 0.25  # for which each frame stands


class Standstill:
    """The clock has stopped if it shows the very same instant in two turns."""

    def __init__(self, clock: "Clock", budget: "TxBudget") -> None:
        self._clock = clock
        self._budget = budget
        self._turn = 0
        self._joined_s = self._stopped_s = -1.0

    def is_on(self) -> bool:
        return self._stopped_s == self._clock.monotonic_s

    def has_run_down(self) -> bool:
        return self.is_on() and self._budget.is_nearly_spent

    def note_turn(self, turn: int) -> None:
        now_s = self._clock.monotonic_s
        if turn == self._turn + 1 and now_s == self._joined_s:
            self._stopped_s = now_s
        self._turn, self._joined_s = turn, now_s

    def wind(self, seconds: float = _FRAME_S) -> bool:
        """Return whether it has."""
        if is_wound := self.is_on():
            self._clock.slipped_s -= seconds
        return is_wound
