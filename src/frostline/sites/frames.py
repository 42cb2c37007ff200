"""A site's stations as pandas tables: `load(...).site` (docs/loggers.md).

A *station* is a borehole or another sensor, and a *record* is one row of its values.
"""

from collections.abc import Callable, Collection, Iterable
from functools import cached_property
from math import prod
from typing import TYPE_CHECKING, Any

import numpy as np
import pandas as pd
from pandas.tseries.frequencies import to_offset

from frostline.errors import UserError, how_to_install
from frostline.sites import tables
from frostline.sites.history import History, Holdings, doubts_of, history_of, unread_in
from frostline.sites.periods import whole_means
from frostline.sites.series import Flag, has_a_slot
from frostline.sites.stations import Site

if TYPE_CHECKING:
    import xarray

CELLS_MAX = 1 << 27  # of a dataset, so 1 GB. Sources that measure at different times multiply its size
_TIME = "datetime64[s, UTC]"
_TYPES = dict.fromkeys(["from", "until", "first", "last"], _TIME) | {
    "mote": "Int64",
    "up_to_revision": "Int64",
}


class SiteData:
    """The data of a site's boreholes and other sensors whose motes were all `loaded`, worked out on demand.

    `stations`, `gaps`, `deployments`, `fields` and `corrections` are an export's tables. `series`, `raw`,
    `flags` and `means` give one station by time, with a column for each depth or field.
    """

    def __init__(
        self, site: Site, holdings: Holdings, loaded: Collection[int], warn: Callable[[str], None]
    ) -> None:
        self._site, self._holdings, self._warn = site, holdings, warn
        self._stations = {
            name: one
            for name, one in site.stations.items()
            if all(mote in loaded or mote not in holdings.motes for mote in one.motes)
        }
        self._histories: dict[str, History] = {}
        for unread in unread_in(site, holdings._replace(motes=loaded)):
            warn(str(unread))

    def __repr__(self) -> str:
        return f"<{self._site.about.name or 'a site'}: {self._site.describe()}>"

    def __contains__(self, name: object) -> bool:
        return name in self._site.stations

    def series(self, name: str) -> pd.DataFrame:
        """A station's corrected values by time. A value that has any flag but `good` is NaN."""
        history = self._history(name)
        for remark in tables.remarks_on([tables.station_row(history)]):
            self._warn(f"{remark}; see `site.gaps` and `site.flags`")
        return _frame(history, history.series.values)

    def raw(self, name: str) -> pd.DataFrame:
        """A station's uncorrected values by time. It includes the records that the series leaves out, as when
        in doubt.
        """
        history = self._history(name)
        return _with_the_rest(history, history.series.raw, history.raw.values, np.nan)

    def flags(self, name: str) -> pd.DataFrame:
        """The flag of each value that `raw` gives."""
        history, names = self._history(name), [flag.name for flag in Flag]
        codes = _with_the_rest(history, history.series.flags, history.raw_flags, Flag.missing.value)
        flags = {one: pd.Categorical.from_codes(codes[one].to_numpy(np.int8), names) for one in codes}
        return pd.DataFrame(flags, codes.index, codes.columns)

    def means(self, name: str, every: str) -> pd.DataFrame:
        """A station's mean for each period in UTC, such as "1D", "MS" or "YS".

        A mean is NaN unless the period has ended, no gap or silence touches it, and all its values are good.
        All stations have the same periods, which count from the first day of any.
        """
        history = self._history(name)
        try:
            offset = to_offset(every)
            if offset.n < 1 or offset.rule_code.partition("-")[0].endswith("E"):
                raise ValueError("a period is labelled by its start, so none may begin on a month's last day")
            frame = _frame(history, history.series.values)
            if frame.empty:
                return frame
            first = frame.index[0]
            if offset.n > 1 and (origin := self._first_time) < first:
                frame = frame.reindex(frame.index.insert(0, origin))
            means = frame.resample(every, closed="left", label="left").mean()
        except ValueError as error:
            raise UserError(
                f'`every` is {every!r}; give a period such as "6h", "1D", "MS" or "YS"'
            ) from error
        means = means.iloc[means.index.searchsorted(first, "right") - 1 :]
        edges_s = np.array(
            [int(time.timestamp()) for time in (*means.index, means.index[-1] + means.index.freq)]
        )
        whole = whole_means(history, edges_s, means.to_numpy(float))
        return pd.DataFrame(whole, means.index, means.columns)

    def to_xarray(self, every: str | None = None) -> "xarray.Dataset":
        """The boreholes' `series`, `raw` and `flags` as a dataset by time and depth, or with `every` their
        `means`.
        """
        try:
            import xarray
        except ImportError as error:
            raise UserError(f"to_xarray needs xarray; {how_to_install('analysis')}") from error
        places = self.stations[self.stations["kind"] == "borehole"]
        histories = list(map(self._history, places.index))
        for remark in tables.remarks_on(map(tables.station_row, histories)):
            self._warn(f"{remark}; see `site.gaps` and `site.flags`")
        frames = [
            self.means(one.station.name, every) if every else _frame(one, one.series.values)
            for one in histories
        ]
        each = [
            one.index.tz_localize(None).to_numpy("datetime64[s]") for one in frames
        ]  # NetCDF has no zones
        times = np.unique(np.concatenate([np.empty(0, "datetime64[s]"), *each]))
        depths_m = np.array(sorted({depth_m for one in frames for depth_m in one.columns}), float)
        grid, shape = ("borehole", "time", "depth_m"), (len(frames), len(times), len(depths_m))
        if prod(shape) > CELLS_MAX:
            raise UserError(
                f"{shape[0]:,} boreholes at {shape[1]:,} times and {shape[2]:,} depths are too many for one"
                ' array; give a longer `every`, such as "1D", or load fewer, as in motes=["Ridge"]'
            )

        def gridded(parts: Iterable[Any], absent: Any) -> Any:
            cells = np.full(shape, absent)
            for own, its_times, frame, part in zip(cells, each, frames, parts, strict=True):
                own[np.ix_(times.searchsorted(its_times), depths_m.searchsorted(frame.columns))] = part
            return cells

        variables: dict[str, Any] = {"temperature_c": (grid, gridded(frames, np.nan), {"units": "°C"})}
        if not every:
            meanings = {
                "flag_values": np.array(list(Flag), "i1"),
                "flag_meanings": " ".join(Flag.__members__),
            }
            variables["raw_c"] = grid, gridded((one.series.raw for one in histories), np.nan), {"units": "°C"}
            variables["flag"] = (
                grid,
                gridded((one.series.flags for one in histories), np.int8(Flag.missing)),
                meanings,
            )
        coordinates = {
            "borehole": places.index.to_numpy(str),
            "time": times,
            "depth_m": ("depth_m", depths_m, {"units": "m", "positive": "down"}),
            **{
                key: ("borehole", places[key].to_numpy(float))
                for key in ("longitude", "latitude", "elevation_m")
            },
        }
        return xarray.Dataset(variables, coordinates, {"site": self._site.about.name, "time_zone": "UTC"})

    @cached_property
    def _first_time(self) -> pd.Timestamp:
        firsts_s = (time_s for one in self._stations for time_s in self._history(one).series.times_s[:1])
        return pd.Timestamp(min(firsts_s), unit="s", tz="UTC").as_unit("s")

    @cached_property
    def stations(self) -> pd.DataFrame:
        return _table(
            tables.STATIONS, (tables.station_row(self._history(one)) for one in self._stations)
        ).set_index("name")

    @cached_property
    def gaps(self) -> pd.DataFrame:
        return _table(
            tables.GAPS, (row for one in self._stations for row in tables.gap_rows(self._history(one)))
        )

    @cached_property
    def deployments(self) -> pd.DataFrame:
        return _table(tables.DEPLOYMENTS, *map(tables.deployment_rows, self._stations.values()))

    @cached_property
    def fields(self) -> pd.DataFrame:
        return _table(tables.FIELDS, *map(tables.field_rows, self._stations.values()))

    @cached_property
    def corrections(self) -> pd.DataFrame:
        return _table(tables.CORRECTIONS, *map(tables.correction_rows, self._stations.values()))

    def _history(self, name: str) -> History:
        station = self._site[name]
        if name not in self._stations:
            raise UserError(
                f"{name} was on the motes {station.motes}, which were not all loaded; add it to `motes`"
            )
        if name not in self._histories:
            self._histories[name] = history_of(self._site, station, self._holdings)
            for words in doubts_of(self._histories[name], self._holdings):
                self._warn(words)
        return self._histories[name]


def _frame(history: History, cells: Any) -> pd.DataFrame:
    times = pd.to_datetime(history.series.times_s, unit="s", utc=True).astype(_TIME).rename("time")
    columns = pd.Index(
        history.series.channels, name="depth_m" if history.station.kind == "borehole" else "field"
    )
    return pd.DataFrame(cells, times, columns, copy=True)


def _with_the_rest(history: History, cells: Any, by_record: Any, absent: float) -> pd.DataFrame:
    frame, rest = _frame(history, cells), ~has_a_slot(history.raw, history.raw_flags)
    if not rest.any():
        return frame
    of_the_rest = history.series._replace(
        times_s=history.raw.times_s[rest], channels=list(history.station.fields)
    )
    others = _frame(history._replace(series=of_the_rest), by_record[rest])
    columns = frame.columns.union(others.columns, sort=None if history.station.kind == "borehole" else False)
    both = [one.reindex(columns=columns, fill_value=absent) for one in (frame, others)]
    return pd.concat(both).sort_index(kind="stable")


def _table(header: str, *rows: Iterable[tables.Row]) -> pd.DataFrame:
    table = pd.DataFrame([row for some in rows for row in some], columns=header.split(","))
    return table.astype({key: kind for key, kind in _TYPES.items() if key in table})
