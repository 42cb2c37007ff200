"""A logger's file as values by depth or field, and as payloads of profiles at the survey's depths."""

from collections.abc import Callable, Iterable, Sequence
from datetime import datetime
from math import log10
from pathlib import Path
from sys import float_info
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.probe import DEGREES_MAX, STEPS_PER_DEGREE, ProbeLayout, probe_at
from frostline.inputs.loggers.cuts import name_lines
from frostline.inputs.loggers.description import UNTOLD as UNTOLD
from frostline.inputs.loggers.description import Told as Told
from frostline.inputs.loggers.last_values import IF_WHOLE
from frostline.inputs.loggers.reading import Values as Values
from frostline.inputs.loggers.reading import read_values as read_values
from frostline.inputs.loggers.table import HEADER


class LoggedRow(NamedTuple):
    """One profile of the file."""

    time: datetime  # in the zone that the file gave
    payload: bytes
    further: Sequence[bytes] = ()  # parts, of a record that one payload cannot hold

    @property
    def payloads(self) -> list[bytes]:
        return [self.payload, *self.further]


class Logged(NamedTuple):
    """A whole file's packed rows, with its faults and notes. Each text names the file, and any line."""

    rows: list[LoggedRow]
    faults: list[str]  # of the rows that cannot be read
    cut: str  # of a last line that was left out, since it may not be whole
    notes: list[str]
    elsewhere: str = ""  # of rows that are for another mote
    probe: ProbeLayout | None = None
    accept: Callable[[], None] = lambda: None  # to call once the file has passed every check
    unfinished: datetime | None = None  # the time of a last row to which the logger may still add values

    @property
    def errors(self) -> list[str]:
        """The faults that refuse the file unless bad rows are skipped. A row that may be whole is none."""
        return [one for one in self.faults if not one.endswith(IF_WHOLE)]

    def require_rows(self, path: Path) -> None:
        if not self.rows:
            nothing = f"{path}: there are no temperatures; give a row for each time"
            raise UserError(next(iter(self.faults), self.cut or self.elsewhere or nothing))


def read_profiles(
    path: Path, depths_m: Sequence[float] = (), told: Told = UNTOLD
) -> tuple[ProbeLayout, list[bytes]]:
    """Read a file as a probe and a payload for each row. Raises `UserError` if any row cannot be read.

    The probe has the survey's `depths_m`, or else the depths in the file's header.
    """
    logged = read_logged(path, depths_m, told)
    if fault := next(iter(logged.faults), logged.cut):
        raise UserError(fault)
    logged.require_rows(path)
    assert logged.probe
    return logged.probe, [row.payload for row in logged.rows]


def read_logged(
    path: Path, depths_m: Sequence[float], told: Told = UNTOLD, text: list[str] | None = None
) -> Logged:
    """Read a file as `read_values` does, and pack each row.

    An error code becomes the nearest number that fits.
    """
    values = read_values(path, told._replace(depths_m=depths_m), text)
    own = list(map(float, values.channels))
    try:
        probe = probe_at(depths_m) or ProbeLayout(own)
    except ValueError as error:
        raise UserError(f"{path}: {error}; make its header {HEADER}") from error
    places, rows, faults = list(map(probe.depths_m.index, own)), [], list(values.faults)
    for time, line, values_c in values.rows:
        temperatures_c: list[float | None] = [None] * len(probe.depths_m)
        for place, value_c in zip(places, values_c, strict=True):
            if value_c is not None:
                temperatures_c[place] = max(-DEGREES_MAX, min(value_c, DEGREES_MAX))
        try:
            rows.append(LoggedRow(time, _payload_of(probe, temperatures_c, time, told)))
        except ValueError as error:
            faults.append(f"{path}: line {line}: {error}; mend its date")
    notes = note_of_events(values.events) + note_of_rounding(values.rows, round(log10(STEPS_PER_DEGREE)))
    faults.sort(key=lambda one: line_of(one, path))
    notes = values.notes + [f"{path}: {one}" for one in notes]
    return Logged(rows, faults, values.cut, notes, probe=probe, unfinished=values.unfinished)


def _payload_of(probe: ProbeLayout, values_c: list[float | None], time: datetime, told: Told) -> bytes:
    """Pack a row as a payload. If the mote has already taken the row as release 0.4.0 packed it, return that
    payload.

    That release left the largest error codes out, and its rows must not be offered twice.
    """
    if told.is_taken and (DEGREES_MAX in values_c or -DEGREES_MAX in values_c):
        earlier = probe.pack([None if abs(one or 0) == DEGREES_MAX else one for one in values_c], time)
        if told.is_taken(earlier):
            return earlier
    return probe.pack(values_c, time)


def note_of_events(lines: Sequence[int]) -> list[str]:
    return [f"{name_lines(lines)}: no value is in the columns that are read, so left out"] if lines else []


def line_of(fault: str, path: Path) -> int:
    return int(fault.removeprefix(f"{path}: line ").partition(":")[0])


def note_of_rounding(rows: Iterable[tuple[datetime, int, list[float | None]]], decimals: int) -> list[str]:
    """A note that names the first value with more decimals than are kept, or an empty list if none has."""
    for _, line, values in rows:
        for value in filter(None, values):
            if round(value, decimals) != value or (
                decimals >= float_info.dig and float(f"{value:.{decimals}g}") != value
            ):
                return [
                    f"values are rounded to {decimals} decimals at most, such as {value!r} in line {line}"
                ]
    return []
