"""Lets a mote start a round early, for an urgent reading or because its sensor has sped up.

The mote leads that round (a *turn* in the code) itself, and wakes the mesh with its flood. pace.py limits how
soon it may, so a sensor that marks every reading as urgent costs no more than a busy hour does.
asked.py stops such rounds for a while if one goes badly. journal/urgent-readings.md has the reasons.
"""

from collections.abc import Callable
from typing import Final

from frostline.formats.limits import HOUR_S
from frostline.formats.waves import Wave
from frostline.mote.pages.context import Context
from frostline.mote.pages.stakes import URGENT_CROSSINGS, Stakes
from frostline.mote.pages.timetable import Timetable

_NONE: Final = 0
_SURGE: Final = 1
_URGENT: Final = 2
_URGENT_SHARE: Final = 8  # of an election's wait, which keeps apart the sources of one alarm
_SURGE_READINGS: Final = 4  # beyond twice the most that recent turns took
_SURGE_S: Final = 120  # over which those must have come. Quicker ones are an upload
_FADING_TURNS: Final = 8  # in which that most falls to a third
_LOOK_EVERY_S: Final = 5  # while the last turn has yet to close its page


class Alarm:
    """Decides when this source starts a turn of its own.

    `start_turn` makes this mote the leader of a new turn at once.
    """

    def __init__(
        self, mote: Context, timetable: Timetable, stakes: Stakes, start_turn: Callable[[], None]
    ) -> None:
        self._mote = mote
        self._timetable = timetable
        self._stakes = stakes
        self._start_turn = start_turn
        self._cause = _NONE  # of the turn that the mote wants
        self._readings = self._first_s = 0  # accepted since the last turn, and when the first of them was
        self._most = -1  # readings that recent turns took, or -1 before the first whole period of this boot
        self._turn = 0  # the last to which the mote offered its readings
        self._page = b""  # that has an urgent reading of the mote's, until it is seen to be decided
        self._urgent_s = -HOUR_S  # when the mote accepted its last urgent reading
        self._is_retry = False  # the turn that the mote wants, of one that failed

    def note_reading(self, is_urgent: bool) -> None:
        now_s = self._mote.now_s()
        self._readings, self._first_s = self._readings + 1, self._first_s if self._readings else now_s
        has_surged = 0 <= 2 * self._most < self._readings - _SURGE_READINGS
        if is_urgent:
            is_in_a_stream, self._urgent_s = now_s < self._urgent_s + HOUR_S, now_s
            if not (is_in_a_stream and self._mote.asked.is_wary(now_s)):
                self._want(_URGENT)
                self._is_retry = False
        elif has_surged and now_s >= self._first_s + _SURGE_S and not self._timetable.forecast.period_s:
            self._want(_SURGE)

    def note_joined(self, wave: Wave) -> None:
        """Note that the mote has joined the round of the flood `wave`, which will take its readings if there
        is still time.
        """
        mote = self._mote
        if wave.is_closed:
            return
        if (self._cause == _URGENT and not self._is_retry) or (self._page and wave.turn == self._turn):
            self._page = wave.name
            mote.timers.after(URGENT_CROSSINGS * mote.crossing_s, self._check_page)
        if wave.turn != self._turn:
            kept = self._most * (_FADING_TURNS - 1) // _FADING_TURNS
            self._most = max(self._readings, kept) if self._turn else -1
            self._readings, self._turn = 0, wave.turn
        self._cause = _NONE
        mote.timers.cancel(self._look)

    def _check_page(self) -> None:
        """Ask for one more round if the page with this mote's urgent readings has not sealed by now."""
        outcome, self._page = self._stakes.outcome_of(self._page), b""
        has_failed = not outcome or (not outcome.is_sealed and bool(self._timetable.forecast.can_seal))
        if has_failed:
            self._mote.asked.note_failure(self._turn)
        if has_failed and self._cause != _URGENT:
            self._is_retry = True
            self._want(_URGENT)

    def _want(self, cause: int) -> None:
        if cause > self._cause:
            self._cause = cause
            self._mote.timers.within(self._wait_s() + self._election_s(), self._look)

    def _election_s(self) -> int:
        return self._timetable.election_s() // (_URGENT_SHARE if self._cause == _URGENT else 1)

    def _wait_s(self) -> int:
        """The seconds until this mote may start a turn.

        If a scheduled turn is due at about that time, the mote waits for that turn's own leader.
        """
        mote, timetable = self._mote, self._timetable
        wait_s = max(mote.pace.earliest_s(timetable.forecast, self._cause == _URGENT) - mote.now_s(), 0)
        after_due_s = mote.now_s() + wait_s - timetable.due_s
        margin_s = mote.crossing_s // 2
        return wait_s + margin_s - after_due_s if abs(after_due_s) < margin_s else wait_s

    def _look(self) -> None:
        mote, timetable = self._mote, self._timetable
        is_recent = mote.now_s() < mote.pace.joined_s + URGENT_CROSSINGS * mote.crossing_s
        if wait_s := self._wait_s():
            mote.timers.after(wait_s + self._election_s(), self._look)
        elif is_recent and not timetable.has_terms:
            mote.timers.after(_LOOK_EVERY_S, self._look)
        elif rest_s := mote.asked.rest_s(mote.now_s(), self._is_retry and self._cause == _URGENT):
            mote.timers.after(rest_s + self._election_s(), self._look)
        elif timetable.may_ask() and self._has_flash() and not mote.radio.budget.is_nearly_spent:
            self._start_turn()

    def _has_flash(self) -> bool:
        """Whether the flash has room for the turn that this mote wants. A lone alarm takes next to none."""
        mote = self._mote
        if self._cause == _URGENT and mote.asked.is_first(mote.now_s()):
            return mote.state.store.spare_bytes() > 0
        return mote.pace.has_spare_flash()
