"""An export's tables as Parquet, with typed columns. They are written a piece at a time."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any, get_args

import numpy as np

from frostline.errors import UserError, how_to_install, writing
from frostline.exports.boreholes import Flag
from frostline.exports.metadata import SurveyMetadata
from frostline.exports.profiles import Profiles

try:
    import pyarrow as pa
    from pyarrow import csv, parquet
except ImportError as error:
    raise UserError(f"--parquet needs pyarrow; {how_to_install('parquet')}") from error

_TIME = pa.timestamp("s", "UTC")
_TYPES = {
    **dict.fromkeys(["time", "earliest_time", "latest_time"], _TIME),
    **dict.fromkeys(["reading", "payload", "state", "batch", "dating", "verdict"], pa.string()),
    **dict.fromkeys(
        ["at", "stamped_at", "earliest", "latest", "complete_as_of", "erase_cycles"], pa.float64()
    ),
}  # and any other column is of integers
_HISTORY = {"history": "frostline export"}  # by which a later export knows the file as one to replace
_FLAGS = "", *get_args(Flag.__annotations__["flag"])
_TEMPERATURES = pa.schema(
    {
        "mote": pa.int64(),
        "time": _TIME,
        "depth_m": pa.float64(),
        "temperature_c": pa.float64(),
        "time_in_doubt": pa.bool_(),
        "flag": pa.string(),
        "earliest": _TIME,
        "latest": _TIME,
    },
    _HISTORY,
)
_BYTES_AT_ONCE = 8 << 20  # of CSV
_ROWS_AT_ONCE = 1 << 19


def convert(table: Path, path: Path) -> None:
    """Convert one of the export's CSV files to Parquet, so that the two cannot differ.

    Payloads become bytes.
    """
    with table.open() as file:
        types = {name: _TYPES.get(name, pa.int64()) for name in file.readline().strip().split(",")}
    schema = pa.schema(types | {name: pa.binary() for name in types.keys() & {"payload"}}, _HISTORY)
    options = csv.ReadOptions(block_size=_BYTES_AT_ONCE), None, csv.ConvertOptions(column_types=types)
    with (
        writing(path),
        parquet.ParquetWriter(path.absolute(), schema, compression="zstd") as writer,
        csv.open_csv(table, *options) as batches,
    ):
        for batch in batches:
            columns = dict(zip(types, batch.columns, strict=True))
            if "payload" in columns:
                columns["payload"] = list(map(bytes.fromhex, columns["payload"].to_pylist()))
            writer.write_table(pa.table(columns, schema=schema))


class InPieces:
    """A Parquet table that is written a piece at a time, and is whole once it is closed."""

    def __init__(self, path: Path, schema: Any) -> None:
        self._writer = parquet.ParquetWriter(path.absolute(), schema, compression="zstd")  # or a:b is a URI
        self._schema = schema
        self._waiting: list[Any] = []

    def add_columns(self, columns: list[Any]) -> None:
        self._waiting.append(pa.table(columns, schema=self._schema))
        if sum(map(len, self._waiting)) >= _ROWS_AT_ONCE:
            self._write()

    def close(self) -> None:
        self._write()
        self._writer.close()

    def _write(self) -> None:
        if self._waiting:
            self._writer.write_table(pa.concat_tables(self._waiting))
            self._waiting = []


class Temperatures(InPieces):
    """The Parquet table of temperatures, with a row for each mote, time and depth."""

    def __init__(self, path: Path, depths_m: Sequence[float]) -> None:
        super().__init__(path, _TEMPERATURES)
        self._depths_m = depths_m

    def add(self, mote: int, profiles: Profiles, metadata: SurveyMetadata) -> None:
        depths, values_c = len(self._depths_m), profiles.values_c.ravel()
        columns = [
            np.full(len(values_c), mote),
            np.repeat(np.floor(profiles.times_s).astype(np.int64), depths),
            np.tile(self._depths_m, len(profiles.times_s)),
            pa.array(values_c, mask=np.isnan(values_c)),
            np.repeat(profiles.are_in_doubt, depths),
            pa.array([None, *_FLAGS[1:]]).take(profiles.flag_codes(self._depths_m, _FLAGS).ravel()),
        ]
        for ends_s in np.repeat(profiles.unix_bounds_s(metadata), depths, axis=0).T:
            columns.append(pa.array(np.nan_to_num(ends_s).astype(np.int64), mask=np.isnan(ends_s)))
        self.add_columns(columns)
