"""Checks of each row of a logger's file against the rows before it.

They find where the logger stopped, and where its clock or unit changed with no new header. One description
holds for a whole file, so a file with such a change must be submitted in parts.
"""

import re
from collections import Counter
from collections.abc import Sequence
from datetime import datetime
from itertools import pairwise

from frostline.formats.probe import is_error_code
from frostline.inputs.loggers.long_form import Line
from frostline.inputs.loggers.table import Table

Timed = Sequence[tuple[datetime, Line]]

_GAP = 1.5  # times the usual interval
_STEPS_MIN = 3  # that show a usual interval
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
    """A question if the times step back into those before, and then go on past them with new values."""
    steps = _steps_s(timed)
    if (usual := _usual(steps)) <= 0:
        return ""
    times, start = [time.timestamp() for time, _ in timed], 0
    first: dict[float, list[float | None]] = {}
    for at, (_, line) in enumerate(timed):
        if at and steps[at - 1] <= 0:
            end = at
            while end < len(steps) and steps[end] == usual and times[end] <= times[at - 1]:
                end += 1
            is_new = any(first.get(times[one]) != timed[one][1].values for one in range(at, end))
            is_one_row = not steps[at - 1] and usual != 3600  # repeated, or put right by hand
            if times[start] < times[at] and times[end] > times[at - 1] and is_new and not is_one_row:
                return (
                    f"its time goes back in line {line.number} and then goes on with other values, so the"
                    f" logger's clock may have been set; {_IN_PARTS.format('zone')}"
                )
            start = at if times[at] < times[start] else start
        first.setdefault(times[at], line.values)
    return ""


def unit_changed(timed: Timed) -> str:
    """A question if all the temperatures jump, and stay, just as a change between °C and °F makes them."""
    rows = [line for _, line in timed]
    for at, line in enumerate(rows[2:], 2):
        if _is_converted(rows[at - 1], line) and all(
            _is_converted(before, after) for before in rows[at - 2 : at] for after in rows[at : at + 2]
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


def _is_converted(before: Line, after: Line) -> bool:
    directions = set()
    for old, new in zip(before.values, after.values, strict=True):
        if old is None or new is None or is_error_code(min(old, new)):
            continue
        if abs(new - old) < _JUMP_MIN or abs(min(old, new) * 1.8 + 32 - max(old, new)) > _DRIFT_MAX:
            return False
        directions.add(new > old)
    return len(directions) == 1


def _steps_s(timed: Timed) -> list[float]:
    return [b - a for a, b in pairwise(time.timestamp() for time, _ in timed)]


def _usual(steps: Sequence[float]) -> float:
    """The step that most rows have, or 0 if they keep no interval."""
    [(step, count)] = Counter(steps).most_common(1) or [(0.0, 0)]
    return step if count >= _STEPS_MIN and 2 * count > len(steps) else 0.0
