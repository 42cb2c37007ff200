"""Which of a mote's readings are a window old by the system's uptime, which no fault of its clock moves.

The mote's monotonic time is noted at even steps of uptime, for a window. What it had stamped before the
oldest note is older than that. This rests on the order of timestamps, and never on the distance between two.
Time in which no daemon ran is left out, and so is all time before a lost file, which only puts an expiry off.
"""

from collections import deque
from pathlib import Path

from frostline.device.clock import uptime_s
from frostline.device.files import jot, jotted
from frostline.mote.time.clock import NEVER, Clock, Timestamp

_STEPS = 128  # in a window. An expiry waits for up to one more, and for one more after each restart


class Aging:
    """Make it as the mote boots."""

    def __init__(self, path: Path, clock: Clock, window_real_s: float) -> None:
        self._path = path
        self._clock = clock
        self._step_s = window_real_s / _STEPS
        self._due_s = uptime_s() + self._step_s
        self._seen = int(clock.monotonic_s)  # at the last look
        # After a wipe or a rollback, the later timestamps are given out again.
        kept = jotted(path)
        self._notes = deque((min(note, self._seen) for note in kept), maxlen=_STEPS + 1)
        if list(self._notes) != kept:
            jot(path, *self._notes)

    def old_before(self) -> Timestamp:
        """Call it often."""
        if (steps := int((uptime_s() - self._due_s) // self._step_s) + 1) > 0:
            self._due_s += steps * self._step_s
            self._notes.extend([self._seen] * min(steps, _STEPS + 1))
            jot(self._path, *self._notes)
        self._seen = int(self._clock.monotonic_s)
        return self._notes[0] if len(self._notes) > _STEPS else NEVER
