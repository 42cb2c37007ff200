"""Measuring how far a mote's clock has run fast, so that the mote does not erase shares too soon.

A mote erases a page only when both its clock and its count of readings show the page to be older than the
window. A fast clock and a load over k make both wrong at once. So the daemon compares the clock with the
system's uptime, and the store takes any gain off the pages' ages. The uptime never makes a page older, since
it may share the clock's crystal (journal/what-may-free-room.md).

The gain is kept for two spans of time, of which the earlier lasted a whole window. So their sum covers the
life of every page of the window.
"""

from collections.abc import Callable
from contextlib import suppress

from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.mote.state import State
from frostline.mote.store.registers import CLOCK_LEAD
from frostline.mote.time.clock import GAP_S

_COMPARED_OVER_S = 600  # so that the moments between two readings of the clocks add up to little
_UNSAVED_S_MAX = 10


class ClockLead:
    """Measures the clock's gain on the uptime, and gives it to the store.

    `uptime_s` returns the system's uptime, at the survey's speed.
    """

    def __init__(self, state: State, uptime_s: Callable[[], float]) -> None:
        self._state = state
        self._uptime_s = uptime_s
        self._since_s, self._earlier_s, self._later_s = state.now_s, 0, 0.0  # the later span, and both gains
        with suppress(Malformed, ValueError):
            self._since_s, self._earlier_s, self._later_s = unpack_integers(
                state.store.registers.get(CLOCK_LEAD)
            )
        self._saved_s = state.store.ages.lead_s = int(self._earlier_s + self._later_s)
        self._compared = state.clock.monotonic_s, uptime_s()

    def note(self, hardware_s: float) -> None:
        """Measure the gain again, given what the clock shows now.

        Call this before each of the mote's timers.
        """
        clock, store = self._state.clock, self._state.store
        step_s, up_s = hardware_s - clock.hardware_s, self._uptime_s()
        now_s = clock.monotonic_s + step_s * (0 < step_s < GAP_S)  # as the mote is about to reckon it
        passed_s = now_s - self._compared[0]
        gained_s = max(passed_s - (up_s - self._compared[1]), 0)
        if passed_s >= _COMPARED_OVER_S:
            self._compared, self._later_s, gained_s = (now_s, up_s), self._later_s + gained_s, 0
            if now_s - self._since_s - self._later_s > store.room.kept_s:
                self._since_s, self._earlier_s, self._later_s = int(now_s), int(self._later_s), 0.0
        store.ages.lead_s = lead_s = int(self._earlier_s + self._later_s + gained_s)
        if abs(lead_s - self._saved_s) > _UNSAVED_S_MAX:
            with suppress(OSError):
                fields = self._since_s, self._earlier_s, int(self._later_s + gained_s)
                store.registers.put(CLOCK_LEAD, pack_integers(fields))
                self._saved_s = lead_s
