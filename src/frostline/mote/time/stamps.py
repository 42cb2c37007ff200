"""The time and the salt that a mote signs into each reading, and how the drone can correct that time.

Salts count up, so the readings of one boot are a *run* of them. While the hardware clock has no gap, all the
stamps of a run are off by the same amount, and a visit measures it (docs/design.md).
"""

from frostline.formats.reading import IN_DOUBT, SALTS, TICK_S, is_clamped
from frostline.mote.time.clock import LAST_S, NEVER, Clock, ClockSample, Timestamp


class _Run:
    def __init__(self, first_salt: int, clock: Clock, shift_s: float) -> None:
        self.first_salt = first_salt
        self.setting: int | None = clock.setting  # the run ends when that changes
        self.gap_s = clock.gap_s  # likewise
        self.correction_s = clock.correction_s
        self.shift_s = shift_s  # of its stamps from wall time, which was outside the survey
        self.count = 0
        self.found_ended: Timestamp = NEVER


class Stamper:
    """It remembers one run: the newest, or for a window one that was in doubt until a visit ended it."""

    def __init__(self, clock: Clock, window_s: int) -> None:
        self._clock = clock
        self.window_s = window_s
        self._run: _Run | None = None

    def stamp(self, salt: int, ago_s: float, is_in_doubt: bool) -> tuple[int, float]:
        """The whole salt and the time for a reading that was offered so long ago. Then `count` it."""
        clock, run = self._clock, self._run
        wall_s = clock.wall_s - ago_s
        salt |= IN_DOUBT * is_in_doubt
        if run and run.setting != clock.setting:
            run.setting = None  # so that it stays ended, though a later visit may bring that setting back
            run = run if run.first_salt & IN_DOUBT and self._is_told(run) else None
        if not run or run.gap_s != clock.gap_s:
            # A clamped stamp could never be corrected.
            shift_s = TICK_S - wall_s if is_in_doubt and is_clamped(wall_s) else 0.0
            run = self._run = _Run(salt, clock, shift_s)
        if run.setting != clock.setting:
            return salt, wall_s
        return salt | run.first_salt & IN_DOUBT, wall_s + run.shift_s

    def count(self, salt: int) -> None:
        """That salt will not be used again."""
        if (run := self._run) and run.setting == self._clock.setting:
            run.count = (salt - run.first_salt) % SALTS + 1

    def end_run(self) -> None:
        """The host has seen the clock stop or step, so a visit would not measure the readings' error."""
        self._run = None

    def run_at(self, sample: ClockSample) -> tuple[int, int, int]:
        """The run's first salt, its length, and what it would have stamped then. Zeros if that is unknown.

        It is told at each visit for a window, in case the drone failed to keep it.
        """
        if run := self._run:
            has_gap = abs(sample.hardware_s - sample.monotonic_s - run.gap_s) > 1
            stamp_s = sample.hardware_s + run.correction_s + run.shift_s
            if not has_gap and self._is_told(run) and 0 <= stamp_s < LAST_S:
                return run.first_salt, run.count, round(stamp_s)
        return 0, 0, 0

    def _is_told(self, run: _Run) -> bool:
        """For a window from the first visit that found it ended."""
        if run.setting == self._clock.setting:
            return True
        run.found_ended = run.found_ended or self._clock.timestamp()
        return self._clock.age_s(run.found_ended) <= self.window_s
