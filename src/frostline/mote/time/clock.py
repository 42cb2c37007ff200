"""A mote's time. It never takes another mote's, so a wrong clock cannot spread.

The hardware clock may jump, stop or drift, and a jump forward looks just like a sleep. So a mote keeps three
things apart (docs/design.md):

- *Monotonic time* counts a gap in the hardware clock as no time at all. Timers run on it, and all that is on
  flash is dated by a `Timestamp`, which is a whole second of it.
- *Wall time* is the hardware clock plus the drone's last correction. It labels readings and rounds, and
  nothing that bears on safety is decided by it.
- Only the drone knows *true time*. Each visit leaves it among the mote's pages, which are dated by their
  order alone (docs/design.md).

A *visit* is the drone's, and *hardware* time is what the device's own clock shows.
"""

from typing import NamedTuple, TypeAlias

from frostline.formats.named import named
from frostline.formats.reading import LAST_TICK, TICK_S
from frostline.formats.records import pack_setting, parse_setting

Timestamp: TypeAlias = int

HEARTBEAT_S = 120  # a mote looks at its clock at least this often,
GAP_S = 2 * HEARTBEAT_S  # so a step longer than this is a sleep or a jump
LAST_S = LAST_TICK * TICK_S  # the end of time as frames can tell it: ten years
NEVER: Timestamp = 0  # before all others
DRIFT_MAX = 100e-6  # of a cheap crystal in the cold

_RIGHT_WITHIN_S = 20  # with a tick's rounding, a reading's time is then good to a minute
_SET_WITHIN_S = 60  # a time that is looser than this leaves a clock in doubt


@named("monotonic_s hardware_s breaks")
class ClockSample(NamedTuple):
    """An instant, as this mote's clocks showed it."""

    monotonic_s: float
    hardware_s: float
    breaks: int = 0  # as `Clock.breaks` had it


class Clock:
    """Monotonic time and wall time."""

    __slots__ = (
        "breaks",
        "correction_s",
        "gap_s",
        "has_stepped",
        "is_in_doubt",
        "monotonic_s",
        "righted_s",
        "set_back_s",
        "slipped_s",
        "visited_s",
    )

    def __init__(self, hardware_s: float, monotonic_s: float, setting: int = 0) -> None:
        self.monotonic_s = monotonic_s
        self.gap_s = hardware_s - monotonic_s  # the hardware clock's lead on monotonic time
        self.slipped_s = 0.0  # of monotonic time, which the radio has shown to be small jumps; timers omit it
        self.set_back_s = 0.0  # by the hardware clock, since the mote last allowed for that
        # It is in doubt from a boot that may have lost the last correction, until the drone gives another.
        # It has stepped if it has surely jumped since it was last set. A step forward may be a sleep.
        self.correction_s, self.is_in_doubt, self.has_stepped = parse_setting(setting)
        self.breaks = 0  # how often the hardware clock has had a gap or been doubted, in this boot
        self.visited_s = 0  # the earliest true time of the last visit
        self.righted_s = 0  # the earliest true time of the last visit that found this clock wrong

    @property
    def hardware_s(self) -> float:
        return self.monotonic_s + self.gap_s

    @property
    def wall_s(self) -> float:
        return self.monotonic_s + self.gap_s + self.correction_s

    @property
    def setting(self) -> int:
        return pack_setting(self.correction_s, self.is_in_doubt, self.has_stepped)

    def advance(self, hardware_s: float) -> bool:
        """Advance monotonic time to the hardware clock's reading. Return False if that clock has jumped."""
        step_s = hardware_s - self.gap_s - self.monotonic_s
        if -1 < step_s < GAP_S:
            if step_s > 0:
                self.monotonic_s += step_s
            return True
        self.gap_s += step_s
        self.breaks += 1
        self.set_back_s += max(-step_s, 0)
        self.has_stepped |= step_s < -_SET_WITHIN_S
        return False

    def timestamp(self, ago_s: float = 0.0) -> Timestamp:
        """The whole second of monotonic time `ago_s` ago. It is rounded up, so that ages are rounded down."""
        return max(int(self.monotonic_s - ago_s), NEVER) + 1

    def age_s(self, timestamp: Timestamp) -> float:
        """A lower bound on the seconds since `timestamp`, unless the hardware clock runs fast."""
        return LAST_S if timestamp == NEVER else self.monotonic_s - timestamp

    # The drone's visits

    def sample(self) -> ClockSample:
        return ClockSample(self.monotonic_s, self.hardware_s, self.breaks)

    def synchronise(self, sample: ClockSample, earliest_s: int, latest_s: int) -> None:
        """Correct wall time, given the drone's statement that true time at `sample` lay between these two
        times.

        A repeat does no harm. If the two are far apart, as when the drone was paused, the clock is moved only
        as far as is sure to be an improvement. If the clock has jumped since `sample`, the statement does not
        measure that jump, so every doubt stays.
        """
        wall_s = sample.hardware_s + self.correction_s
        # This is a little less than the drone allows, so that it covers all that the drone finds wrong.
        allowed_s = _SET_WITHIN_S - _RIGHT_WITHIN_S / 2
        allowed_s += DRIFT_MAX * max(earliest_s - self.visited_s, 0) if self.visited_s else 0
        if self.has_stepped or not earliest_s - allowed_s <= wall_s <= latest_s + allowed_s:
            self.righted_s = earliest_s
        if not earliest_s - _RIGHT_WITHIN_S <= wall_s <= latest_s + _RIGHT_WITHIN_S:
            inset_s = min((latest_s - earliest_s) / 2, _RIGHT_WITHIN_S)
            nearest_s = min(max(wall_s, earliest_s + inset_s), latest_s - inset_s)
            self.correction_s = round(nearest_s - sample.hardware_s)
        if sample.breaks == self.breaks:
            self.is_in_doubt &= latest_s - earliest_s > _SET_WITHIN_S
            self.has_stepped = False
        self.visited_s = earliest_s
