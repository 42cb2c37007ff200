"""A logger's file of ground temperatures, as payloads for a mote.

Its first column is the time in ISO 8601, which is UTC if it names no zone. Each other column is headed by a
depth in metres, and holds °C. An empty cell is a missing value.
"""

from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

from frostline.errors import UserError
from frostline.formats.probe import ProbeLayout
from frostline.testbed.scenario.csv_inputs import Row, read_rows

_HEADER = "a time and then depths in metres, each deeper than the last, such as time,0,0.2,0.5"


def read_profiles(path: Path) -> tuple[ProbeLayout, list[bytes]]:
    """The probe that the header declares, and a payload for each row."""
    rows = list(read_rows(path, "", _HEADER, _probe_of))
    if not rows or not (probe := _probe_of(list(rows[0].cells))):
        raise UserError(f"{path}: there are no temperatures; give a row for each time")
    return probe, [_payload(probe, row) for row in rows]


def _probe_of(columns: Sequence[str]) -> ProbeLayout | None:
    try:
        return ProbeLayout([float(depth) for depth in columns[1:]])
    except ValueError:
        return None


def _payload(probe: ProbeLayout, row: Row) -> bytes:
    time_column, *depths = row.cells
    mend = "a temperature in °C, or leave it empty"
    temperatures_c = [row.number(depth, mend) if row.text(depth) else None for depth in depths]
    try:
        time = datetime.fromisoformat(row.text(time_column))
    except ValueError as error:
        raise UserError(f"{row.where}the first column is no time; write it as 2026-08-01T14:00") from error
    try:
        return probe.pack(temperatures_c, time if time.tzinfo else time.replace(tzinfo=UTC))
    except ValueError as error:
        raise UserError(f"{row.where}{error}") from error
