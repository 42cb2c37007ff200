"""When a mote passes on the time of its last visit, so that motes off the drone's route can date their pages.

It does so only in the two turns after the last that it had joined, and for an hour by its own clock. So those
who hear it have stored hardly any page since. It is told at first hand only, and no clock is set by it.
"""

from typing import TYPE_CHECKING, Final

from frostline.formats.limits import HOUR_S

if TYPE_CHECKING:
    from frostline.mote.state import State

_TURNS: Final = 2  # since one may fail


class Hearsay:
    def __init__(self, state: "State") -> None:
        self._state = state
        self._turn = 0  # the last that the mote has joined
        self._true_s = 0  # of the last visit before that
        self._turn_before = 0  # that visit

    def to_tell_in(self, turn: int) -> int:
        """As the mote joins a wave. It is 0 if there is nothing to tell."""
        true_s, then_s = self._state.last_visit
        if true_s != self._true_s:
            self._true_s, self._turn_before = true_s, self._turn
        self._turn = turn
        is_news = 0 <= turn - self._turn_before <= _TURNS and self._state.now_s - then_s < HOUR_S
        return true_s if is_news else 0
