"""Whether the system's clock kept time while no daemon ran. A file says how the last one left it.

While the system stays up, its clock keeps one lead on its uptime, and any other shows a step.

Across a reboot only a clock with a battery keeps time. Without one the system resumes from the time of its
shutdown, which nothing on the board can tell from the true time. So after a reboot, or where the file cannot
rule one out, the system's clock is believed only if a real-time clock shows the same.
"""

import time
from contextlib import suppress
from math import ceil, floor
from pathlib import Path
from uuid import UUID

from frostline.device.clock import SurveyClock, uptime_s
from frostline.device.files import jot, jotted
from frostline.mote.time.clock import Clock

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_REAL_TIME_CLOCKS = Path("/sys/class/rtc")
_STEP_S_MAX = 10  # that leaves a reading's time good to a minute


class OutageWatch:
    """Ask it as the mote boots, and make any doubt durable before the first `note`."""

    def __init__(self, path: Path, system: SurveyClock, clock: Clock) -> None:
        self._path = path
        self._step_ms_max = 1000 * _STEP_S_MAX / system.speed
        self._clock = clock
        self._visited_s: int | None = None  # at the last note

    def may_have_slipped(self, has_run_before: bool) -> bool:
        if (way := self.way_stepped()) is None:
            return (has_run_before or bool(jotted(self._path))) and not _has_battery()
        # Before any visit, a step forward is how a clock is set. After one it spoils the correction.
        return way < 0 or (way > 0 and bool(self._clock.visited_s))

    def way_stepped(self) -> int | None:
        """1 if the clock has stepped forward since the last note, -1 if back, and else 0.

        It is None if the system may have rebooted since.
        """
        match jotted(self._path):
            case [boot, noted_s, least_ms, most_ms] if boot == _boot_id() and noted_s <= uptime_s():
                least_now_ms, most_now_ms = _started_ms()
                has_gained = least_now_ms > most_ms + self._step_ms_max
                return int(has_gained) - (most_now_ms < least_ms - self._step_ms_max)
        return None

    def note(self) -> None:
        """Call it after the boot, and after each visit."""
        if self._clock.visited_s != self._visited_s:
            self._visited_s = self._clock.visited_s
            jot(self._path, _boot_id(), int(uptime_s()), *_started_ms())


def _has_battery() -> bool:
    """A real-time clock that has lost power starts again from long ago, and the system passes it over."""
    for path in _REAL_TIME_CLOCKS.glob("*/since_epoch"):
        with suppress(OSError, ValueError):
            if abs(int(path.read_text()) - time.time()) <= _STEP_S_MAX:
                return True
    return False


def _started_ms() -> tuple[int, int]:
    """The Unix time of the system's start, by its clock, lies between these."""
    before_s, unix_s, after_s = uptime_s(), time.time(), uptime_s()
    return floor(1000 * (unix_s - after_s)), ceil(1000 * (unix_s - before_s))


def _boot_id() -> int:
    """Or 0, where the system hides it. A reboot then shows as a step."""
    with suppress(OSError, ValueError):
        return UUID(_BOOT_ID.read_text().strip()).int
    return 0
