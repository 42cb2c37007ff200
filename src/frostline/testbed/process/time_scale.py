"""How fast the survey's clock runs: at the pace asked for, or else as fast as this machine can follow.

The mesh is idle for most of an hour and then very busy, so no one pace is both quick and safe. Left to
itself, the clock halves its rate when a frame has waited too long for a processor, and speeds up again
while none has. It also never runs more than a few seconds ahead of the oldest work that waits, so
that a process which the scheduler passes over for a while is not taken for dead by its neighbours. That
bound, the *lookahead*, is enough for timers: among thousands of idle motes one is always late, and no
neighbour is waiting for it.
"""

import math
import time

from frostline.formats.survey import HOUR_S
from frostline.testbed.process.shared_state import SPEED_UP_WALL_S, SharedState

TICK_WALL_S = 0.01  # the most that usually passes between ticks. A long stall earns no more speed than two
POLL_WALL_S = 0.002  # the longest sleep between ticks, so that the lookahead alone does not slow a quiet mesh
_QUICKEST_HOUR_WALL_S = 8  # any quicker, and a scheduler's hiccup outlasts the motes' patience
_FIRST_HOUR_WALL_S = 120  # every mote speaks as it boots
_TOO_LATE_S = 1.0  # about one of the motes' retries
_LOOKAHEAD_S = 2.0
_RUNNER_LOOKAHEAD_S = 20.0
_LOST_WALL_S = 1.0  # work that waits this long was a datagram that the kernel dropped


class TimeScale:
    """Sets the shared clock's next segment at each step of the runner."""

    def __init__(self, hour_seconds: float | None, quickest_wall_s: float = _QUICKEST_HOUR_WALL_S) -> None:
        """Without `hour_seconds`, an hour takes what it needs, and at least `quickest_wall_s`."""
        self.top_rate = HOUR_S / (hour_seconds or quickest_wall_s)
        self._rate = HOUR_S / (hour_seconds or max(_FIRST_HOUR_WALL_S, quickest_wall_s))
        self._fixed = hour_seconds is not None
        self._slowed_at_s = 0.0
        self._ticked_wall_s = self._free_wall_s = time.monotonic()

    def tick(self, shared: SharedState, late_s: float, stop_s: float) -> None:
        """`late_s` is the longest wait of a frame since the last tick. The clock will not pass `stop_s`."""
        if self._fixed:
            if shared.held:
                shared.run_to(stop_s, self._rate)
            return
        now_s = shared.now_s()
        wall_s = time.monotonic()
        # What waited before the last slowing has been answered by it.
        if min(late_s, now_s - self._slowed_at_s) > _TOO_LATE_S:
            self._rate = max(self._rate / 2, 1.0)
            self._slowed_at_s = now_s
        elif late_s < _TOO_LATE_S / 2:
            growth = math.exp(min(wall_s - self._ticked_wall_s, 2 * TICK_WALL_S) / SPEED_UP_WALL_S)
            self._rate = min(self._rate * growth, self.top_rate)
        self._ticked_wall_s = wall_s
        lookahead_s = min(shared.oldest_work_s() + _LOOKAHEAD_S, now_s + _RUNNER_LOOKAHEAD_S)
        if lookahead_s > now_s:
            self._free_wall_s = wall_s
        elif wall_s - self._free_wall_s > _LOST_WALL_S:
            shared.forget_sent()
            self._free_wall_s = wall_s
            lookahead_s = now_s + _LOOKAHEAD_S
        shared.run_to(stop_s, self._rate, lookahead_s)
