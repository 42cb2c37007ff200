"""A station's series as CSV: for `tsp`, for GTN-P, and raw with its flags.

A *station* is a borehole or another sensor, and a *record* is one row of its values. `tsp` is the permafrost
community's Python library, and GTN-P is its database.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np

from frostline.errors import writing
from frostline.exports import cells
from frostline.exports.cells import Cells
from frostline.sites.history import History
from frostline.sites.series import Flag
from frostline.sites.stations import About, name_channel, name_interval
from frostline.sites.tables import name_correction

_ROWS_AT_ONCE = 4_096
_GTNP_MISSING = b"-999"
_FLAG_WORDS = np.array(["" if flag <= Flag.missing else flag.name for flag in Flag], bytes)


def write_series(history: History, about: About, path: Path) -> None:
    """Write a station's corrected series as CSV. A borehole's is the wide table that `tsp.read_tsp` reads."""
    station, series = history.station, history.series
    heading = "time"
    if station.kind == "borehole":
        longitude, latitude = (f"{degrees:.7f}" for degrees in station.place) if station.place else ("", "")
        facts = {
            "indexing_variable": "depth",
            "site_id": station.name,
            "longitude": longitude,
            "latitude": latitude,
            "elevation_m": "" if station.elevation_m is None else f"{station.elevation_m:.2f}",
            "interval": name_interval(station.deployments[-1].every_s),
            "contact": f"{about.contact} {about.email}",
            "licence": about.licence,
            **{
                f"correction_{number}": name_correction(one)
                for number, one in enumerate(station.corrections, 1)
            },
        }
        heading = (
            "".join(f"# {key}={_as_fact(fact)}\n" for key, fact in facts.items() if fact.strip())
            + "timestamp"
        )
    _write(
        path,
        [heading, *map(name_channel, series.channels)],
        len(series.times_s),
        lambda rows: [cells.in_iso(series.times_s[rows]), *map(cells.floats, series.values[rows].T)],
    )


def _as_fact(text: str) -> str:
    """The text, made safe for a `# key=value` line of a CSV file.

    `tsp` fails on a second "=", and on a name such as 1E5. A comma or the like would begin a new cell in a
    spreadsheet.
    """
    text = " ".join(re.sub(r'[=,;"]', " ", text).split())
    return (
        f"{text}_" if re.fullmatch(r"[-+]?([\d_]+e[-+]?\d+|nan|inf(inity)?)", text, re.IGNORECASE) else text
    )


def write_raw(history: History, _: About, path: Path) -> None:
    """Write a station's raw records and flags as CSV.

    Each record has a row, so conflicting values all appear.
    """
    raw, names = history.raw, list(map(name_channel, history.station.fields))
    order = np.argsort(raw.times_s, kind="stable")

    def columns(rows: slice) -> Iterator[Cells]:
        chosen = order[rows]
        yield cells.in_iso(raw.times_s[chosen])
        yield cells.numbers(raw.motes[chosen].tolist())
        yield from map(cells.floats, raw.values[chosen].T)
        for flags in history.raw_flags[chosen].T:
            yield [_FLAG_WORDS.take(flags)] if flags.max() > Flag.missing else []
        taken_s = raw.taken_s[chosen]
        yield cells.unless(np.isnan(taken_s), cells.in_iso(np.nan_to_num(taken_s)))
        yield cells.numbers(raw.revisions[chosen].tolist())

    headings = ["time", "mote", *names, *(f"flag_{name}" for name in names), "taken", "site_revision"]
    _write(path, headings, len(order), columns)


def write_gtnp(history: History, _: About, path: Path) -> None:
    series = history.series

    def columns(rows: slice) -> Iterator[Cells]:
        dates, times = cells.in_iso(series.times_s[rows])
        yield dates, b" ", np.char.strip(times, b"TZ")
        for values in series.values[rows].T:
            yield *cells.floats(values), np.where(np.isnan(values), _GTNP_MISSING, b"")

    _write(path, ["Date/Depth", *map(name_channel, series.channels)], len(series.times_s), columns)


def write_gtnp_metadata(history: History, about: About, path: Path) -> None:
    """Write GTN-P's second file, with the borehole's zone, place and authors, for which its table has no
    room.
    """
    station = history.station
    longitude, latitude = station.place or (None, None)
    facts = {
        "Name": station.name,
        "Site": about.name,
        "Timezone": "UTC",
        "Longitude": longitude,
        "Latitude": latitude,
        "Elevation": station.elevation_m,
        "Data Author": about.contact,
        "Email": about.email,
        "Organization": about.institution,
        "Licence": about.licence,
        "Corrections": ". ".join(map(name_correction, station.corrections)),
    }
    lines = (
        f"{key}: {' '.join(str(fact).split())}\n" for key, fact in facts.items() if fact not in (None, "")
    )
    with writing(path):
        path.write_text("".join(lines), "utf-8")


def _write(
    path: Path, headings: Sequence[str], rows: int, columns: Callable[[slice], Iterable[Cells]]
) -> None:
    with writing(path), path.open("wb") as file:
        file.write(f"{','.join(headings)}\n".encode())
        for first in range(0, rows, _ROWS_AT_ONCE):
            file.write(cells.text_of(cells.lines_of(*columns(slice(first, first + _ROWS_AT_ONCE)))))
