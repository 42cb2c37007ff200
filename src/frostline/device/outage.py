"""Whether the system's clock kept time while no daemon ran. A file says how the last one left it.

While the system stays up, its clock keeps one lead on its uptime, and any other shows a step.

Across a reboot only the clock itself can show that it ran, by having passed time while the board was off. One
with no battery resumes from the time of its shutdown, so any outage looks like a prompt reboot. A prompt
reboot therefore puts the time in doubt, whatever the clock.
"""

import time
from contextlib import suppress
from math import ceil, floor, inf
from pathlib import Path
from uuid import UUID

from frostline.device.clock import SurveyClock, uptime_s
from frostline.device.files import jot, jotted
from frostline.mote.time.clock import Clock

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_NOTE_EVERY_REAL_S = 10 * 60
_PROMPT_REAL_S = 60 * 60  # from the last note to the system's start, with ample time for a shutdown
_STEP_S_MAX = 10  # that leaves a reading's time good to a minute


class OutageWatch:
    """Ask it as the mote boots, and make any doubt durable before the first `note`."""

    def __init__(self, path: Path, system: SurveyClock, clock: Clock) -> None:
        self._path = path
        self._step_ms_max = 1000 * _STEP_S_MAX / system.speed
        self._clock = clock
        self._due_s = -inf  # by the uptime
        self._visited_s = clock.visited_s  # at the last note

    def may_have_slipped(self) -> bool:
        match jotted(self._path):
            case [boot, noted_s, least_ms, most_ms]:
                least_now_ms, most_now_ms = _started_ms()
                if boot != _boot_id() or noted_s > uptime_s():
                    return least_now_ms < most_ms + 1000 * (noted_s + _PROMPT_REAL_S)
                # Before any visit, a step forward is how a clock is set. After one it spoils the correction.
                has_gained = bool(self._clock.visited_s) and least_now_ms > most_ms + self._step_ms_max
                return has_gained or most_now_ms < least_ms - self._step_ms_max
        return False

    def note(self) -> None:
        """Call it now and then, and at a visit."""
        if (now_s := uptime_s()) >= self._due_s or self._clock.visited_s != self._visited_s:
            self._due_s, self._visited_s = now_s + _NOTE_EVERY_REAL_S, self._clock.visited_s
            jot(self._path, _boot_id(), int(now_s), *_started_ms())


def _started_ms() -> tuple[int, int]:
    """The Unix time of the system's start, by its clock, lies between these."""
    before_s, unix_s, after_s = uptime_s(), time.time(), uptime_s()
    return floor(1000 * (unix_s - after_s)), ceil(1000 * (unix_s - before_s))


def _boot_id() -> int:
    """Or 0, where the system hides it. A reboot then shows as a step."""
    with suppress(OSError, ValueError):
        return UUID(_BOOT_ID.read_text().strip()).int
    return 0
