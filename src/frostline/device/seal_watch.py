"""Noticing that a mote's readings wait too long to seal, and which neighbours it still hears."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from math import inf

from frostline.formats.reading import is_marked_in_doubt, stamp_s_of
from frostline.formats.survey import HOUR_S
from frostline.mote.mote import Mote
from frostline.mote.notices import id_in
from frostline.mote.ports import ReadingEvent
from frostline.mote.store.readings import age_s
from frostline.mote.store.stream import Entry

_LATE_HOURS = 3  # the longest that promise 7 lets a reading wait


class SealWatch:
    """Finds out, for the daemon's status, whether the mote's readings seal in time.

    A reading's age is on the flash, so a restart hides no wait. A full mote erases unsealed readings, so
    `unsealed_since_s` gives the stamp of the first reading to be held or fetched since the last seal.
    """

    def __init__(self, mote: Mote, unsealed_since_s: Callable[[], float] = lambda: inf) -> None:
        self._mote = mote
        self._unsealed_since_s = unsealed_since_s
        self._sealed_s = self._sealed_wall_s = -inf  # when a reading last sealed, by each of the mote's times

    def note(self, notices: Iterable[ReadingEvent]) -> None:
        if any(notice.state == "sealed" for notice in notices):
            self._sealed_s, self._sealed_wall_s = self._mote.state.now_s, self._mote.clock.wall_s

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
        if self._since_s(state.now_s - self._sealed_s, self._sealed_wall_s) <= late_s:
            return ""
        with suppress(OSError):  # a flash that fails has a trouble of its own
            is_late = self._erased_wait_s() > late_s
            is_late = is_late or any(self._age_s(one) > late_s for one in state.store.readings.pending())
            if is_late and not self._has_sealed_reading_within(late_s):
                return (
                    f"nothing seals: its readings have waited for over {_LATE_HOURS} hours. It is cut off, or"
                    " too many motes are silent; fly over the whole basin with --roll-call"
                )
        return ""

    def _since_s(self, monotonic_s: float, wall_s: float) -> float:
        """The time since the mote's wall time was `wall_s`, which is `monotonic_s` by monotonic time.

        Only wall time counts a pause or an outage. It is not believed across a visit, which may have set it.
        """
        clock = self._mote.clock
        if clock.is_in_doubt:
            return monotonic_s
        return max(monotonic_s, clock.wall_s - max(wall_s, clock.visited_s))

    def _age_s(self, one: Entry) -> float:
        reading = id_in(one.record)
        stamp_s = inf if is_marked_in_doubt(reading) else stamp_s_of(reading)
        return self._since_s(age_s(one.record, self._mote.state.now_s), stamp_s)

    def _erased_wait_s(self) -> float:
        """For how long the mote's readings have gone unsealed, counting those that it has erased.

        Their stamps are compared with that of the oldest on the flash, whose age is known.
        """
        if not (oldest := next(self._mote.state.store.readings.pending(), None)):
            return 0
        return self._age_s(oldest) + max(stamp_s_of(id_in(oldest.record)) - self._unsealed_since_s(), 0)

    def _has_sealed_reading_within(self, span_s: int) -> bool:
        """Whether the flash has a sealed reading that was taken in the last `span_s` seconds.

        That shows a recent seal even after the daemon has restarted.
        """
        readings = self._mote.state.store.readings
        for segment in reversed(readings.stream.segments):
            entries = list(readings.entries_of(segment))
            young = [one for one in entries if self._age_s(one) <= span_s]
            if any(one.is_flagged for one in young):
                return True
            if entries and not young:
                break
        return False
