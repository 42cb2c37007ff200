"""What a mote's monotonic time gains on the system's uptime, by steps of its clock that pass for time.

The *lead* of the one on the other is kept in a file, so that a step shows across a restart too. If the system
itself has restarted, or the file is lost, all that the mote's boot took on its clock's word counts as a gain.
"""

from contextlib import suppress
from math import inf
from pathlib import Path

from frostline.device.clock import uptime_s
from frostline.device.files import write_private
from frostline.errors import UserError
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
        self._kept_s = -inf  # what the file says
        with suppress(OSError, ValueError):
            self._kept_s = int(path.read_bytes())
        lead_s = self._lead_s(mote.clock.hardware_s)
        unproven_s = lead_s - mote.store.resumed_s
        # The lead that the ages of pending readings allow for.
        self._allowed_s = min(self._kept_s, lead_s) if self._kept_s >= unproven_s - GAP_S else unproven_s

    def note(self, clock_s: float) -> None:
        """Call it before the mote's timers are rung at that time."""
        lead_s = self._lead_s(clock_s)
        gain_s = lead_s - self._allowed_s
        if gain_s > _GAIN_S_MAX:
            self._mote.source.note_set_back(gain_s)
        if not (0 < gain_s <= _GAIN_S_MAX and self._mote.store.pending):
            self._allowed_s = lead_s
        if abs(self._allowed_s - self._kept_s) > _KEPT_WITHIN_S:
            self._kept_s = round(self._allowed_s)
            with suppress(OSError, UserError):
                self._path.unlink(missing_ok=True)  # a lead that is out of date could hide a gain
                write_private(self._path, b"%d\n" % self._kept_s)

    def _lead_s(self, clock_s: float) -> float:
        clock = self._mote.clock
        step_s = clock_s - clock.hardware_s
        return clock.monotonic_s + (step_s if 0 < step_s < GAP_S else 0) - uptime_s() * self._speed
