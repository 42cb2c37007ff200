"""The news that a round spreads for the sake of the drone's route, which may pass most motes by.

- A mote passes on the time of its last visit, so that the others can date their pages, and its window, so
  that they can tell that they have lost no longer one. It does so only in the two turns after the last that
  it had joined, and for an hour by its own clock. So those who hear it have stored hardly any page since. It
  is told at first hand only, and no clock is set by it.
- A mote says that it has a page which may be held (store/held_news.py), and stores no page that could seal
  unless that page's terms have this news. More than a quorum have each held page, and fewer than a quorum
  lack a sealed one. So every seal shows whether pages were held before it (journal/held-pages-owed.md).

The news is one number, of which relays and the leader keep the highest. Release 0.6.0 passes it on, but reads
only a plain time. So the second turn has that.
"""

from contextlib import suppress
from typing import TYPE_CHECKING, Final

from frostline.formats.limits import HOUR_S

if TYPE_CHECKING:
    from frostline.formats.waves import Terms
    from frostline.mote.state import State

_TURNS: Final = 2  # since one may fail
_HAS_WINDOW: Final = 1 << 29  # above any plain time. Then come the window's hours, and a coarser time
_HELD: Final = 1 << 34  # so that the news takes five bytes
_STEP_S: Final = 256
_STEPS: Final = 1 << 21


class Hearsay:
    """Makes this mote's news for each round, and acts on the news that the round's terms bring back."""

    def __init__(self, state: "State") -> None:
        self._state = state
        self._turn = 0  # the last that the mote has joined
        self._true_s = 0  # of the last visit before that
        self._turn_before = 0  # that visit

    def to_tell_in(self, turn: int) -> int:
        """As the mote joins a wave. It is 0 if there is nothing to tell."""
        state = self._state
        true_s, then_s = state.last_visit
        if true_s != self._true_s:
            self._true_s, self._turn_before = true_s, self._turn
        self._turn = turn
        news = true_s * (0 <= turn - self._turn_before <= _TURNS and state.now_s - then_s < HOUR_S)
        if news and turn - self._turn_before < _TURNS and state.store.ages.knows_window:
            with_window = _HAS_WINDOW + state.store.room.kept_s // HOUR_S * _STEPS + true_s // _STEP_S
            news = with_window if with_window < _HELD else news
        return news + _HELD * state.held_news.must_tell

    def hear(self, news: int) -> None:
        """Note the visit that `news` tells of, if any. The terms must echo this mote's own report."""
        state, true_s = self._state, news % _HELD
        if true_s >= _HAS_WINDOW:
            kept_hours, steps = divmod(true_s - _HAS_WINDOW, _STEPS)
            state.store.ages.knows_window |= kept_hours * HOUR_S <= state.store.room.kept_s
            true_s = max(steps * _STEP_S, 1)
        if true_s:
            with suppress(OSError):
                state.store.hear_of_visit(true_s, int(state.clock.hardware_s), state.now_s)

    def may_store(self, terms: "Terms") -> bool:
        """Whether the mote may store a page with these `terms`. What it must remember is saved first."""
        held = self._state.held_news
        with suppress(OSError):
            if not terms.forecast.can_seal:
                if terms.bound:
                    held.note_stored()
            elif terms.visited_s >= _HELD:
                held.note_heard(self._state.now_s)
            else:
                return not held.must_tell
            return True
        return False

    def told_by(self, terms: "Terms") -> int:
        """What to give `note_sealed` if the page with these `terms` seals."""
        return self._state.held_news.stored if terms.visited_s >= _HELD else -1

    def note_sealed(self, told: int) -> None:
        with suppress(OSError):
            self._state.held_news.note_told(told)
