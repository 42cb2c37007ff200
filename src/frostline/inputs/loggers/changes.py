"""Checks of each row of a logger's file against the rows before it.

They find where the logger stopped, and where its clock or unit changed with no new header. One description
holds for a whole file, so a file with such a change must be submitted in parts.
"""

import re
from bisect import bisect
from collections.abc import Sequence
from datetime import datetime, timezone
from itertools import pairwise
from statistics import median

from frostline.formats.probe import is_error_code
from frostline.inputs.loggers.long_form import Line
from frostline.inputs.loggers.table import Table

Timed = Sequence[tuple[datetime, Line]]

_GAP = 1.5  # times the usual interval
_STEPS_MIN = 3  # that show a usual interval
_ROWS_PER_STEP_BACK = 20  # at least, in a file that a logger wrote in order
_HOUR_S = 3600
_JUMP_MIN = 12  # degrees. The two scales differ by less only below -25 °C
_DRIFT_MAX = 2  # °F by which a temperature may truly change from one row to the next
_FRACTION = re.compile(r":\d\d[.,]0*[1-9]")
_IN_PARTS = "give the rows from there on as a file of their own, with their own {}"


def lines_before_gaps(table: Table, timed: Timed) -> set[int]:
    """The lines after which a logger seems to have stopped: a gap, a header or a broken line follows each."""
    steps = _steps_s(timed)
    resumed = {*table.titles, *table.broken}
    if usual := _usual(steps):
        later = zip(timed[1:], steps, strict=True)
        resumed |= {line.number for (_, line), step in later if step / usual >= _GAP}
    last, lines = 0, set()
    for line in sorted(resumed | (rows := {one.line for one in table.rows} - table.broken.keys())):
        if line in resumed:
            lines.add(last)
        last = line if line in rows else 0
    return lines


def clock_set_back(timed: Timed) -> str:
    """A question if rising times step back, and the rows then have other values than those of the same times.

    One such row may be a correction, or follow a step of seconds. It counts only when summer time may end.
    """
    steps, times = _steps_s(timed), [time.timestamp() for time, _ in timed]
    backs = [at for at, step in enumerate(steps, 1) if step <= 0]
    if len(backs) > 1 + len(steps) // _ROWS_PER_STEP_BACK:
        return ""
    starts = [0, *backs, len(times)]
    for start, at, end in zip(starts, backs, starts[2:], strict=False):
        if not (usual := _usual(steps[max(start, at - 1 - _ROWS_PER_STEP_BACK) : at - 1])):
            continue
        differ = []
        for later in range(at, bisect(times, times[at - 1] + usual / 2, at, end)):
            near = bisect(times, times[later] - usual / 2, start, at)
            if near < at and times[near] < times[later] + usual / 2:
                differ.append(timed[near][1].values != timed[later][1].values)
        least = 1 if usual >= _HOUR_S / 2 and end > at + 1 and _may_end_summer_time(timed[at][0]) else 2
        if sum(differ) >= least and 2 * sum(differ) > len(differ):
            return (
                f"its time goes back in line {timed[at][1].number} and then goes on with other values, so the"
                f" logger's clock may have been set; {_IN_PARTS.format('zone if it has changed')}"
            )
    return ""


def _may_end_summer_time(time: datetime) -> bool:
    """Whether a time is early on a Sunday of a season in which some country's clocks go back."""
    return (
        isinstance(time.tzinfo, timezone)
        and time.isoweekday() == 7
        and time.hour <= 3
        and time.month in (3, 4, 10, 11)
    )


def unit_changed(timed: Timed, least: int) -> str:
    """A question if most temperatures jump, and stay, just as a change between °C and °F makes them.

    It takes at `least` so many columns.
    """
    rows = [line for _, line in timed]
    for at, line in enumerate(rows[2:], 2):
        if _is_converted(rows[at - 1], line, least) and all(
            _is_converted(before, after, least) for before in rows[at - 2 : at] for after in rows[at : at + 2]
        ):
            return (
                f"its values jump in line {line.number} as if the unit changed between °C and °F, so"
                f" {_IN_PARTS.format('unit')}"
            )
    return ""


def too_close(timed: Timed) -> dict[int, str]:
    """A fault for each row that follows another within one second, since records keep whole seconds."""
    first: dict[float, Line] = {}
    return {
        line.number: f"it is in the same second as line {earlier.number}, and times are kept to the second"
        for time, line in timed
        if (earlier := first.setdefault(time.timestamp() // 1, line)).time != line.time
        and any(_FRACTION.search(one.time) for one in (earlier, line))
    }


def _is_converted(before: Line, after: Line, least: int) -> bool:
    both = [
        (old, new)
        for old, new in zip(before.values, after.values, strict=True)
        if old is not None and new is not None
    ]
    jumps = [
        (old, new) for old, new in both if abs(new - old) >= _JUMP_MIN and not is_error_code(min(old, new))
    ]
    if len(jumps) < least:
        return False
    measured = sum(not is_error_code(min(one)) for one in both)
    for sign in 1, -1:
        misses = [abs(low * 1.8 + 32 - high) for low, high in (one[::sign] for one in jumps)]
        fitting, closely = (sum(one <= limit for one in misses) for limit in (_DRIFT_MAX, _DRIFT_MAX / 10))
        if fitting >= least and (2 * fitting > measured or 2 * closely == measured == len(jumps)):
            return True
    return False


def _steps_s(timed: Timed) -> list[float]:
    return [b - a for a, b in pairwise(time.timestamp() for time, _ in timed)]


def _usual(steps: Sequence[float]) -> float:
    """The step that most rows have, to within a tenth, or 0 if they keep no interval."""
    step = median(steps or [0])
    count = sum(abs(one - step) <= abs(step) / 10 for one in steps)
    return step if count >= _STEPS_MIN and 2 * count > len(steps) else 0.0
