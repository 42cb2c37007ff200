"""The time and the salt that a mote signs into each reading, and how the drone can correct that time.

Salts count up, so the readings of one boot are a *run* of them. While the hardware clock has no gap, all the
stamps of a run are off by the same amount, and a visit measures it (docs/time.md, "A setting that is lost").
"""

from dataclasses import dataclass
from random import Random

from frostline.formats.reading import IN_DOUBT, SALTS, TICK_S, is_clamped
from frostline.mote.time.clock import LAST_S, NEVER, Clock, ClockSample, Timestamp


@dataclass(slots=True)
class _Run:
    first_salt: int
    setting: int  # the clock's. The run ends when that changes
    gap_s: float  # likewise
    shift_s: float  # of its stamps from wall time, which was outside the survey
    correction_s: int
    count: int = 0
    last: Timestamp = NEVER


class Stamps:
    """It remembers one run: the first since the boot, or since the clock's last gap."""

    def __init__(self, clock: Clock, rng: Random, is_first_boot: bool, window_s: int) -> None:
        self._clock = clock
        self._window_s = window_s
        # A counter on flash would come back from the past with a rollback, so each later boot starts from a
        # random one. The first starts from 0, since a batch writes its readings' shared bytes only once.
        self._salt = 0 if is_first_boot else rng.randrange(SALTS)
        self._has_own_salts = not is_first_boot  # a copy of the first image would have the same
        self._run: _Run | None = None

    def take(self, ago_s: float) -> tuple[int, float]:
        """The salt and the time for a reading that was offered so long ago."""
        clock, run = self._clock, self._run
        wall_s = clock.wall_s - ago_s
        self._salt = (self._salt + 1) % SALTS
        salt = self._salt | (IN_DOUBT if clock.is_in_doubt else 0)
        if not run or run.gap_s != clock.gap_s:
            # A clamped stamp could never be corrected.
            shift_s = TICK_S - wall_s if clock.is_in_doubt and is_clamped(wall_s) else 0.0
            run = self._run = _Run(salt, clock.setting, clock.gap_s, shift_s, clock.correction_s)
        if run.setting != clock.setting:
            return salt, wall_s
        run.count, run.last = (self._salt - run.first_salt) % SALTS + 1, clock.timestamp()
        return salt, wall_s + run.shift_s

    def end_run(self) -> None:
        """The host has seen the clock stop or step, so a visit would not measure the readings' error."""
        self._run = None

    def run_at(self, sample: ClockSample) -> tuple[int, int, int]:
        """The run's first salt, its length, and what it would have stamped then. Zeros if that is unknown.

        It is told at each visit for a window, in case the drone failed to keep it.
        """
        if run := self._run:
            has_gap = abs(sample.hardware_s - sample.monotonic_s - run.gap_s) > 1
            is_old = self._clock.age_at_last_visit_s(run.last) > self._window_s
            stamp_s = sample.hardware_s + run.correction_s + run.shift_s
            if self._has_own_salts and not has_gap and not is_old and 0 <= stamp_s < LAST_S:
                return run.first_salt, run.count, round(stamp_s)
        return 0, 0, 0
