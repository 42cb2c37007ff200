"""Noticing that a mote's readings wait too long to seal, and which neighbours it still hears."""

from collections.abc import Iterable
from contextlib import suppress
from math import inf

from frostline.formats.survey import HOUR_S
from frostline.mote.mote import Mote
from frostline.mote.ports import ReadingEvent
from frostline.mote.store.readings import age_s

_LATE_HOURS = 3  # the longest that promise 7 lets a reading wait


class SealWatch:
    """Finds out, for the daemon's status, whether the mote's readings seal in time.

    A reading's age is on the flash, so a restart hides no wait.
    """

    def __init__(self, mote: Mote) -> None:
        self._mote = mote
        self._sealed_s = -inf  # when a reading last sealed, by the mote's monotonic time

    def note(self, notices: Iterable[ReadingEvent]) -> None:
        if any(notice.state == "sealed" for notice in notices):
            self._sealed_s = self._mote.state.now_s

    def neighbours(self) -> int:
        """The number of neighbours that the mote has heard lately. A living one is heard in every round."""
        return sum(link.silent_hours < _LATE_HOURS for link in self._mote.radio.neighbours.table.values())

    def trouble(self) -> str:
        """A sentence that says why readings are not sealing in time, or "" while they are."""
        if self._mote.state.was_overloaded(HOUR_S):
            return (
                "the mesh cannot keep up: it is offered more readings than it can seal in time, so the newest"
                " go first. Log less often, or fly over it, since the rest are only on their sources"
            )
        return self._stall()

    def _stall(self) -> str:
        """A warning if a reading has waited too long and none has sealed in as long, or else ""."""
        state, late_s = self._mote.state, _LATE_HOURS * HOUR_S
        if state.now_s - self._sealed_s <= late_s:
            return ""
        with suppress(OSError):  # a flash that fails has a trouble of its own
            ages_s = (age_s(one.record, state.now_s) for one in state.store.readings.pending())
            if any(age > late_s for age in ages_s) and not self._has_sealed_reading_within(late_s):
                return (
                    f"nothing seals: its readings have waited for over {_LATE_HOURS} hours. It is cut off, or"
                    " too many motes are silent; fly over the whole basin with --roll-call"
                )
        return ""

    def _has_sealed_reading_within(self, span_s: int) -> bool:
        """Whether the flash has a sealed reading that was taken in the last `span_s` seconds.

        That shows a recent seal even after the daemon has restarted.
        """
        state, readings = self._mote.state, self._mote.state.store.readings
        for segment in reversed(readings.stream.segments):
            entries = list(readings.entries_of(segment))
            young = [one for one in entries if age_s(one.record, state.now_s) <= span_s]
            if any(one.is_flagged for one in young):
                return True
            if entries and not young:
                break
        return False
