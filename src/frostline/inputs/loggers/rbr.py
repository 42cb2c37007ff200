"""RBR's `.dat` as lines of CSV. Its columns are set apart by spaces, and a row may leave its time implied."""

import re
from datetime import datetime, timedelta
from pathlib import Path

from frostline.errors import UserError
from frostline.inputs.tables import TITLE_ROWS_MAX

_TIMED = re.compile(r"\s*\d+/\d+/\d+\s+\d+:\d\d")
_VALUES = re.compile(r"(\s*-?\d+\.\d{1,5}(?!\S))+\s*")  # a coefficient of its calibration has more decimals
_START = re.compile(r"Logging start +(\d\d/\d\d/\d\d +[\d:]{8})")
_PERIOD = re.compile(r"Sample period +(\d+):(\d\d):(\d\d)")
_SAMPLES = re.compile(r"number of samples = *(\d+)")
_FORM = "%Y/%m/%d %H:%M:%S"


def as_csv(lines: list[str], path: Path) -> list[str]:
    """Each line keeps its number. A file that a spreadsheet has saved is CSV already."""
    head = enumerate(lines[:TITLE_ROWS_MAX])
    first = next((at for at, line in head if _TIMED.match(line) or _VALUES.fullmatch(line)), 0)
    if not first or re.search("[,;]", lines[first]):
        return lines
    rows = [line.split() for line in lines[first:]]
    channels = len(rows[0]) - 2 * bool(_TIMED.match(lines[first]))
    above = max(at for at in range(first) if lines[at].strip())
    kinds = lines[above].split()[-channels:]
    if len(kinds) < channels or not all(kind.isalpha() for kind in kinds):
        kinds = ["Channel"] * channels
    if any(_VALUES.fullmatch(line) for line in lines[first:]):
        _add_times(rows, "\n".join(lines[:first]), path)
    header = ["date", "time", *(f"{kind} {number}" for number, kind in enumerate(kinds, 1))]
    titles = [line.replace('"', "") for line in lines[:above]]
    return [*titles, ",".join(header), *lines[above + 1 : first], *map(",".join, rows)]


def _add_times(rows: list[list[str]], title: str, path: Path) -> None:
    """A lost row would shift all later ones, so the written times and the count must bear them out."""
    start, period, samples = (pattern.search(title) for pattern in (_START, _PERIOD, _SAMPLES))
    refusal = UserError(
        f"{path}: some rows have no time, and its start, period and number of samples do not fit the rows;"
        " export it with a time on each row"
    )
    rows = [cells for cells in rows if cells]
    if not (start and period and samples) or int(samples[1]) != len(rows):
        raise refusal
    hours, minutes, seconds = map(int, period.groups())
    try:
        first = datetime.strptime(start[1], _FORM.replace("%Y", "%y"))
        step = timedelta(hours=hours, minutes=minutes, seconds=seconds)
        times = [f"{first + number * step:{_FORM}}".split() for number in range(len(rows))]
    except (ValueError, OverflowError) as error:
        raise refusal from error
    for cells, time in zip(rows, times, strict=True):
        if "/" not in cells[0]:
            cells[:0] = time
        elif cells[:2] != time:
            raise refusal
