"""All of a site's boreholes, or all its other sensors, as one table of Parquet.

Each of those is a *station*.
"""

from pathlib import Path

import numpy as np
import pyarrow as pa

from frostline.exports.parquet import InPieces
from frostline.sites.history import History
from frostline.sites.series import Flag

_TIMES_AT_ONCE = 8_192


class StationsTable(InPieces):
    """A Parquet table with a row for each station, time, and depth or field. Only `good` values are given."""

    def __init__(self, path: Path, kind: str) -> None:
        of_the_kind = {
            "borehole": {"depth_m": pa.float64(), "temperature_c": pa.float64(), "raw_c": pa.float64()},
            "sensor": {"field": pa.string(), "value": pa.float64(), "raw": pa.float64()},
        }
        columns = {
            kind: pa.string(),
            "time": pa.timestamp("s", "UTC"),
            **of_the_kind[kind],
            "flag": pa.string(),
        }
        super().__init__(path, pa.schema(columns))

    def add(self, history: History) -> None:
        times_s, channels, values, raw, flags = history.series
        for first in range(0, len(times_s), _TIMES_AT_ONCE):
            rows = slice(first, first + _TIMES_AT_ONCE)
            self.add_columns(
                [
                    pa.repeat(history.station.name, flags[rows].size),
                    np.repeat(times_s[rows], len(channels)),
                    pa.array(channels).take(np.tile(np.arange(len(channels)), len(times_s[rows]))),
                    *(
                        pa.array(cells[rows].ravel(), mask=np.isnan(cells[rows]).ravel())
                        for cells in (values, raw)
                    ),
                    pa.array([flag.name for flag in Flag]).take(flags[rows].ravel()),
                ]
            )
