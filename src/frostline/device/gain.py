"""What a mote's monotonic time gains on the system's uptime, by steps of its clock that pass for time.

The *lead* of the one on the other is kept in a file, so that a step shows across a restart too. So is the
uptime, which shows how long the mote ran after it last saved its state. Whatever else a boot took on its
clock's word counts as a gain, which is no more than the time for which the system was down.
"""

from math import floor, inf
from pathlib import Path

from frostline.device.clock import uptime_s
from frostline.device.files import jot, jotted
from frostline.mote.mote import Mote
from frostline.mote.time.clock import GAP_S

_GAIN_S_MAX = 120  # less than the margin of an expiry
_KEPT_WITHIN_S = 10


class Gain:
    """No reading is to expire by time that only the mote's clock has counted. Make it as the mote boots."""

    def __init__(self, path: Path, mote: Mote, speed: float) -> None:
        self._path = path
        self._mote = mote
        self._speed = speed
        kept = jotted(path)
        if kept and not jot(path, *kept):
            kept = []  # it may be of a flash since wiped, and would count again at each boot
        self._kept_s: float = kept[0] if kept else -inf  # the lead
        self._kept_at_s: float = kept[1] if kept else 0  # and the uptime at which it was written
        ran_until_s = self._kept_s + self._kept_at_s  # in monotonic time
        if self._kept_at_s and ran_until_s > mote.clock.monotonic_s:
            mote.count_time_up(ran_until_s - mote.clock.monotonic_s)
        # If the system has restarted, all its uptime has passed since.
        kept_s = ran_until_s if self._uptime_s() < self._kept_at_s else self._kept_s
        lead_s = self._lead_s(mote.clock.hardware_s)
        unproven_s = lead_s - mote.store.resumed_s
        # The lead that the ages of pending readings allow for.
        self._allowed_s = min(kept_s, lead_s) if kept_s >= unproven_s - GAP_S else unproven_s

    def note(self, clock_s: float) -> None:
        """Call it before the mote's timers are rung at that time."""
        lead_s = self._lead_s(clock_s)
        gain_s = lead_s - self._allowed_s
        if gain_s > _GAIN_S_MAX:
            self._mote.source.note_set_back(gain_s)
        if not (0 < gain_s <= _GAIN_S_MAX and self._mote.store.pending):
            self._allowed_s = lead_s
        self.keep(clock_s)

    def keep(self, clock_s: float) -> None:
        """Call it often. A power cut may leave an older line, which only shows less time."""
        lead_s, now_s = min(self._allowed_s, self._lead_s(clock_s)), self._uptime_s()
        is_stale = self._mote.store.pending and abs(now_s - self._kept_at_s) >= _KEPT_WITHIN_S * self._speed
        if is_stale or abs(lead_s - self._kept_s) > _KEPT_WITHIN_S:
            self._kept_s, self._kept_at_s = lead_s, now_s
            jot(self._path, round(lead_s), floor(now_s))

    def _uptime_s(self) -> float:
        return uptime_s() * self._speed

    def _lead_s(self, clock_s: float) -> float:
        clock = self._mote.clock
        step_s = clock_s - clock.hardware_s
        return clock.monotonic_s + (step_s if 0 < step_s < GAP_S else 0) - self._uptime_s()
