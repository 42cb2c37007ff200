"""A logger's file of ground temperatures, as payloads for a mote.

Its first column is the time in ISO 8601, which is UTC if it names no zone. Each other column is headed by a
depth in metres, and holds °C. An empty cell is a missing value, and so is a depth of the survey's that has no
column.
"""

import re
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.dates import parse_time
from frostline.formats.probe import ProbeLayout, name_depths, probe_at
from frostline.inputs.tables import Row, read_rows

_MONTH = "(JAN|FEB|MAR|APR|MAY|JUN|JUL|AUG|SEP|OCT|NOV|DEC)"
_DATE = re.compile(  # how one begins, whatever words follow
    "[0-9]{4}-W[0-9]{2}|[0-9]{8}[T _][0-9]|[0-9]{1,4}[-/.][0-9]"
    f"|[0-9]+[-/. ]*{_MONTH}|{_MONTH}[A-Z]*[-/. ]+[0-9]"
)
_ZONE = re.compile("(UTC|GMT) ?[-+][0-9:]+")
_OTHER_ZONE = re.compile(  # than UTC, in a heading
    "(UTC|GMT|[ (_]) ?[-+\N{MINUS SIGN}] ?[0:]*[1-9]|LOCAL"
    "|(?<![A-Z])([A-Z]{1,3}[SD]T|[CE]ET|MES?Z|(AMERICA|ANTARCTICA|ARCTIC|ASIA|ATLANTIC|EUROPE)/.*)(?![A-Z])"
)
_HEADER = "`time` and then depths in metres, each deeper than the last, such as time,0,0.2,0.5"


class LoggedRow(NamedTuple):
    """One profile of the file."""

    time: datetime  # in the zone that the file gave
    payload: bytes


def read_profiles(path: Path, depths_m: Sequence[float] = ()) -> tuple[ProbeLayout, list[bytes]]:
    """The survey's probe, or without its `depths_m` the header's, and a payload for each row."""
    probe, rows = read_logged(path, depths_m)
    return probe, [row.payload for row in rows]


def read_logged(path: Path, depths_m: Sequence[float]) -> tuple[ProbeLayout, list[LoggedRow]]:
    """The same, with each row's time."""
    rows = list(read_rows(path, "", _HEADER, _probe_of))
    if not rows or not (logged := _probe_of(list(rows[0].cells))):
        raise UserError(f"{path}: there are no temperatures; give a row for each time")
    probe = probe_at(depths_m) or logged
    if others := [depth for depth in logged.depths_m if depth not in probe.depths_m]:
        raise UserError(
            f"{path} has a column for {others[0]:g} m, and the survey's depths are"
            f" {name_depths(probe.depths_m)}; mend the header, or leave that column out"
        )
    if not path.read_bytes().endswith((b"\n", b"\r")):
        raise UserError(f"{rows[-1].where}the file may be cut; if it is whole, end it with a line break")
    return probe, [_logged(probe, logged, row) for row in rows]


def _probe_of(columns: Sequence[str]) -> ProbeLayout | None:
    """None if they are no header. A row of temperatures may rise as depths do, but begins with a date."""
    if not columns or _may_be_a_date(columns[0].upper()):
        return None
    try:
        return ProbeLayout([float(depth) for depth in columns[1:]])
    except ValueError:
        return None


def _may_be_a_date(cell: str) -> bool:
    """In any notation, since a row that is taken for the header is lost without a word."""
    is_heading = not any(map(str.isdigit, _ZONE.sub("", cell))) or "TIME" in cell or "DATE" in cell
    return not is_heading or bool(_DATE.match(cell))


def _logged(probe: ProbeLayout, logged: ProbeLayout, row: Row) -> LoggedRow:
    time_column, *columns = row.cells
    mend = "a temperature in °C, or leave it empty"
    by_depth = zip(logged.depths_m, columns, strict=True)
    given = {depth: row.number(column, mend) for depth, column in by_depth if row.text(column)}
    temperatures_c = list(map(given.get, probe.depths_m))
    try:
        time = parse_time(row.text(time_column))
    except ValueError as error:
        raise UserError(f"{row.where}the first column is no time; write it as 2026-08-01T14:00") from error
    if not time.tzinfo and _OTHER_ZONE.search(time_column.upper()):
        raise UserError(
            f"{row.where}this time would count as UTC, but its heading {time_column!r:.40} names a zone; give"
            " each time its own, as in 2026-08-01T14:00-08:00, or if they are UTC, call the column `time`"
        )
    time = time.replace(tzinfo=time.tzinfo or UTC)
    try:
        return LoggedRow(time, probe.pack(temperatures_c, time))
    except ValueError as error:
        raise UserError(f"{row.where}{error}") from error
