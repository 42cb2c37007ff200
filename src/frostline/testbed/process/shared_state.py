"""The memory that one machine's processes share: the survey's clock, and a few numbers about each mote.

Nothing of the protocol passes through it. Each cell is an aligned double, and there are no locks, so a
process that is killed or frozen at any point blocks nobody.

True survey time is the wall clock, compressed. The runner sets it one *segment* at a time: a rate, and a
stop at which the clock is held until the next. It writes the spare one of two segments and then counts it in.
"""

import math
import mmap
import os
import time
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

DOWN = math.inf
OFF = 0
SPEED_UP_WALL_S = 0.7  # the rate takes at least this long to grow e-fold, so a sleeper knows when to look

_CELL_BYTES = 8
_SEGMENT_CELLS = 4  # the wall clock at its start, survey time then, the rate, the stop
_CLOCK_CELLS = 3 + 2 * _SEGMENT_CELLS
_PAUSE, _SEGMENTS, _TOP_RATE = range(_CLOCK_CELLS - 3, _CLOCK_CELLS)
_COLUMNS = 13
_HELD_POLL_WALL_S = 0.01  # a timer that is nearly due must not spin while the clock is held


def _array(column: "memoryview[float]") -> "NDArray[np.float64]":
    """For the runner, which scans whole columns hundreds of times a second. No mote loads numpy."""
    import numpy as np

    return np.asarray(column)


def _take_largest(column: "memoryview[float]") -> float:
    cells = _array(column)
    largest = float(cells.max())
    cells[:] = 0
    return largest


class SharedState:
    """One process's view of that memory. Each column has a cell for each mote of the basin."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        cells = memoryview(mmap.mmap(descriptor, 0)).cast("d")
        motes = (len(cells) - _CLOCK_CELLS) // _COLUMNS
        self._clock = cells[:_CLOCK_CELLS]
        columns = [cells[start : start + motes] for start in range(_CLOCK_CELLS, len(cells), motes)]
        self.up_since_s = columns[0]  # the last boot or thaw, or DOWN
        self.boot = columns[1]  # the number of the boot that is running or frozen, or OFF
        self.skew_s = columns[2]  # how far the mote's clock is ahead
        self.late_s = columns[3]  # its longest wait for a processor since the runner last looked
        self.flash_bytes = columns[4]  # the written part of its flash
        self.flash_edits = columns[5]  # how often its flash file was changed from outside
        self.power_left = columns[6]  # in a brown-out, the flash operation in which the power goes; else 0
        self.cut_at_s = columns[7]  # when it went
        self.due_s = columns[8]  # since when a frame or a timer waits for it, or will
        self.sent_s = columns[9]  # since when a frame of its own waits for the shard; 0 if none does
        self.frame_late_s = columns[10]  # as `late_s`, of frames alone
        self.failing = {"read": columns[11], "write": columns[12]}  # the chance that its flash fails to

    @classmethod
    def create(cls, motes: int, top_rate: float) -> "SharedState":
        """The clock starts held at 0. A rate is survey seconds a real second."""
        descriptor = os.memfd_create("frostline-shared")
        os.ftruncate(descriptor, _CELL_BYTES * (_CLOCK_CELLS + _COLUMNS * motes))
        shared = cls(descriptor)
        shared._clock[_TOP_RATE] = top_rate
        for mote in range(motes):
            shared.due_s[mote] = math.inf
        shared.set_clock(0.0)
        return shared

    def is_up(self, mote: int) -> bool:
        return self.up_since_s[mote] != DOWN

    def deafen(self, mote: int) -> None:
        self.up_since_s[mote] = DOWN

    def switch_off(self, mote: int) -> None:
        self.deafen(mote)
        self.boot[mote] = OFF

    def take_lateness_s(self) -> float:
        """The longest that any mote waited since the last time."""
        return _take_largest(self.late_s)

    def take_frame_lateness_s(self) -> float:
        return _take_largest(self.frame_late_s)

    def oldest_work_s(self) -> float:
        """Since when something has waited for a processor, or else when something next will."""
        timers_s = _array(self.due_s).clip(min=_array(self.up_since_s))
        sent_s = _array(self.sent_s)
        return float(sent_s.min(where=sent_s != 0, initial=timers_s.min()))

    def forget_sent(self) -> None:
        self.sent_s.cast("B")[:] = bytes(self.sent_s.nbytes)

    @property
    def paused(self) -> bool:
        """Held for the runner's own ends, and not just for work to catch up."""
        return self.now_s() >= self._clock[_PAUSE]

    @property
    def held(self) -> bool:
        return not self._read()[1]

    def now_s(self) -> float:
        """If the runner is preempted as it slows the clock, others may see it step back a little."""
        return self._read()[0]

    def wall_s_until(self, at_s: float) -> float:
        """How long one may sleep without passing `at_s`, however the rate grows meanwhile."""
        now_s, running, rate = self._read()
        if at_s <= now_s:
            return 0.0
        growing_wall_s = SPEED_UP_WALL_S * math.log1p((at_s - now_s) / rate / SPEED_UP_WALL_S)
        least_wall_s = 0.0 if running else _HELD_POLL_WALL_S / (1 if self.paused else 5)
        return max(growing_wall_s, (at_s - now_s) / self._clock[_TOP_RATE], least_wall_s)

    def run_to(self, stop_s: float, rate: float, lookahead_s: float = math.inf) -> None:
        """Go on from the present instant, to pause at `stop_s`, but for now no further than `lookahead_s`."""
        self.run_from(self.now_s(), stop_s, rate, lookahead_s)

    def set_clock(self, now_s: float) -> None:
        """It stands still there. It may go on at any rate, so sleepers must reckon with the highest."""
        self.run_from(now_s, now_s, self._clock[_TOP_RATE])

    def run_from(self, now_s: float, stop_s: float, rate: float, lookahead_s: float = math.inf) -> None:
        """As `run_to`, but set the clock first."""
        clock = self._clock
        start = _SEGMENT_CELLS * int((clock[_SEGMENTS] + 1) % 2)
        clock[_PAUSE] = stop_s
        for cell, number in enumerate(
            (time.monotonic(), now_s, rate, min(stop_s, max(lookahead_s, now_s))), start
        ):
            clock[cell] = number
        clock[_SEGMENTS] += 1

    def _read(self) -> tuple[float, bool, float]:
        """The time, whether it is running, and its rate."""
        clock = self._clock
        while True:
            segments = clock[_SEGMENTS]
            at = _SEGMENT_CELLS if segments % 2 else 0
            rate = clock[at + 2]
            stop_s = clock[at + 3]
            now_s = clock[at + 1] + (time.monotonic() - clock[at]) * rate
            if clock[_SEGMENTS] == segments:
                return (now_s, True, rate) if now_s < stop_s else (stop_s, False, rate)
