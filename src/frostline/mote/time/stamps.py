"""The time and the number that a mote signs into each reading, and how the drone can correct that time.

The time is the reading's *stamp*, and the number is its *salt*. Salts count up, so the readings of one boot
are a *run* of them. While the hardware clock has no gap, all the stamps of a run are off by the same amount,
and the drone's visit measures it (docs/design.md).
"""

from frostline.formats.reading import IN_DOUBT, SALTS, TICK_S, is_clamped
from frostline.mote.time.clock import LAST_S, NEVER, Clock, ClockSample, Timestamp


class _Run:
    def __init__(self, first_salt: int, clock: Clock, shift_s: float) -> None:
        self.first_salt = first_salt
        self.setting: int | None = clock.setting  # the run ends when that changes
        self.breaks = clock.breaks  # likewise
        self.correction_s = clock.correction_s
        self.shift_s = shift_s  # of its stamps from wall time, which was outside the survey
        self.count = 0
        self.found_ended: Timestamp = NEVER


class Stamper:
    """Gives each reading its time and salt, and remembers one run of readings for the drone to correct.

    Usually that is the newest run. But a run whose times were in doubt is kept for one window after a visit
    has ended it.
    """

    def __init__(self, clock: Clock, window_s: int) -> None:
        self._clock = clock
        self.window_s = window_s
        self._run: _Run | None = None

    def stamp(self, salt: int, ago_s: float, is_in_doubt: bool) -> tuple[int, float]:
        """Return the full salt and the time for a reading that was offered `ago_s` ago. Call `count`
        afterwards.
        """
        clock, run = self._clock, self._run
        wall_s = clock.wall_s - ago_s
        salt |= IN_DOUBT * is_in_doubt
        if run and run.setting != clock.setting:
            run.setting = None  # so that it stays ended, though a later visit may bring that setting back
            run = run if run.first_salt & IN_DOUBT and self._is_told(run) else None
        if not run or run.breaks != clock.breaks:
            # A clamped stamp could never be corrected.
            shift_s = TICK_S - wall_s if is_in_doubt and is_clamped(wall_s) else 0.0
            run = self._run = _Run(salt, clock, shift_s)
        if run.setting != clock.setting:
            return salt, wall_s
        return salt | run.first_salt & IN_DOUBT, wall_s + run.shift_s

    def count(self, salt: int) -> None:
        """Add the reading with this `salt` to the current run, now that the salt is used."""
        if (run := self._run) and run.setting == self._clock.setting:
            run.count = (salt - run.first_salt) % SALTS + 1

    def end_run(self) -> None:
        """End the current run, because the host has seen the clock stop or step.

        A visit could no longer measure the error of that run's times.
        """
        self._clock.breaks += 1

    def run_at(self, sample: ClockSample) -> tuple[int, int, int]:
        """What the drone needs to correct the run's times: its first salt, its length, and the stamp that it
        would give now.

        All three are 0 if that is unknown. They are reported at each visit for a window, in case the drone
        failed to keep them.
        """
        if run := self._run:
            stamp_s = sample.hardware_s + run.correction_s + run.shift_s
            if sample.breaks == run.breaks and self._is_told(run) and 0 <= stamp_s < LAST_S:
                return run.first_salt, run.count, round(stamp_s)
        return 0, 0, 0

    def _is_told(self, run: _Run) -> bool:
        """Whether `run` is still reported to the drone: until one window after the first visit that found it
        ended.
        """
        if run.setting == self._clock.setting:
            return True
        run.found_ended = run.found_ended or self._clock.timestamp()
        return self._clock.age_s(run.found_ended) <= self.window_s
