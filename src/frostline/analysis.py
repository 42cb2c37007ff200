"""An archive as pandas tables and as an xarray dataset. `load` opens one (docs/data.md).

The *site file* is where the user describes the survey's boreholes and other sensors.
"""

import sys
import warnings
from array import array
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime
from functools import cached_property, partial
from itertools import chain, groupby
from math import prod
from operator import itemgetter
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, get_args

import numpy as np

from frostline.assessment.whole_periods import are_whole
from frostline.drone.archive import Archive, HourVerdict, Readings
from frostline.drone.archive.sources import HourDoubts, accounts_of, doubts_by_hour, source_lines
from frostline.drone.archive.with_office import open_with_office
from frostline.drone.coverage import name_spans
from frostline.drone.decode import HourSummary, Recovered
from frostline.drone.verdicts import Verdict
from frostline.drone.whereabouts import archive_at, survey_at
from frostline.errors import UserError, how_to_install
from frostline.exports.boreholes import (
    Flag,
    LeftOut,
    Measurement,
    measurements_of,
    name_flags,
    name_left_out,
    name_times_in_doubt,
)
from frostline.exports.metadata import SurveyMetadata
from frostline.exports.profiles import Profiles, profiles_of
from frostline.formats.dates import checked_start
from frostline.formats.probe import ProbeLayout, probe_at
from frostline.formats.survey import HOUR_S, Survey
from frostline.sites.earlier import NO_VISITS, Visits
from frostline.sites.history import Holdings
from frostline.sites.stations import Site
from frostline.sites.versions import site_at

try:
    import pandas as pd

    from frostline.sites.frames import CELLS_MAX, SiteData
except ImportError as error:
    raise UserError(f"frostline.analysis needs pandas; {how_to_install('analysis')}") from error

if TYPE_CHECKING:
    import xarray

_VERDICTS = pd.CategoricalDtype(get_args(Verdict))
_FLAGS = pd.CategoricalDtype(["", *get_args(Flag.__annotations__["flag"])])
_TIME = "datetime64[s, UTC]"
_OF_A_MOTE = ["name", "longitude", "latitude", "x", "y"]


def load(
    path: str | PathLike[str],
    *,
    motes: Iterable[int | str] | int | None = None,
    depths: Sequence[float] = (),
    start: str | datetime | None = None,
    site: str | Path | None = None,
) -> "SurveyData":
    """Open what the drone has brought home.

    `path` is an archive, the drone's folder, or a survey's or a run's. `motes` are the ids or names of those
    whose readings are wanted; all by default. `depths` in metres, and `start`, the time of hour 0, are needed
    only if the survey does not declare them. `site` is the site file, by default `site.toml` beside it,
    or else the newest version that the archive keeps.
    """
    motes = [motes] if isinstance(motes, str | int) else motes  # one name, and not its letters
    hour_0 = None if start is None else checked_start(start, "start")
    archive, given = archive_at(Path(path)), SurveyMetadata(hour_0, probe=probe_at(list(depths)))
    return SurveyData(
        archive, given, motes, partial(site_at, site, Path(path), archive), survey_at(Path(path))
    )


class SurveyWarning(UserWarning):
    """A warning that the loaded tables lack something that their reader might count on."""


class _Measurements(NamedTuple):
    """The profiles of the motes that were loaded."""

    found: list[Measurement]  # by mote and then time
    lacking: list[int]  # the motes with a profile that is in conflict, or may be of any time


class SurveyData:
    """What an archive held at one instant. Each table is a `pandas.DataFrame`, and times are in UTC.

    `temperatures` has a row for each value, `readings` for each payload, `hours` for each survey hour and
    `motes` for each mote. `flags` has what is no plain measurement, and `sources` what no verdict counts.
    `borehole` gives one mote's temperatures by time and depth, and `to_xarray` all.
    `site` has the boreholes and other sensors of a site file.
    """

    def __init__(
        self,
        path: Path,
        given: SurveyMetadata,
        motes: Iterable[int | str] | None = None,
        site_of: Callable[[Archive, Callable[[str], None]], Site | None] = lambda *_: None,
        survey: Survey | None = None,
    ) -> None:
        with open_with_office(path, survey=survey) as archive, archive.snapshot():
            was_a_copy = archive.tables.is_a_copy
            self._metadata = given.or_else(archive.start(), archive.depths_m())
            site = site_of(archive, lambda line: warnings.warn(line, SurveyWarning, stacklevel=5))
            self.name = archive.survey_name()
            self.motes = self._motes_of(archive)
            motes = site.as_motes(motes, self.motes.index) if site and motes is not None else motes
            chosen = self.motes.index if motes is None else sorted(set(map(self._id_of, motes)))
            self._readings = {mote: _compact(archive.columns_of(mote)) for mote in chosen}
            archive.check(None if motes is None else chosen)  # only what has not been read
            if archive.tables.is_a_copy != was_a_copy:  # so damage was found
                self.motes = self._motes_of(archive)
                self._readings.update((mote, _compact(archive.columns_of(mote))) for mote in chosen)
            self._hours, self._judged = archive.every_hour(), archive.judged()
            self._flown_s = max((flight.at_s for flight in archive.flights()), default=0)
            gaps, self._visits = archive.gaps(), Visits.of(archive) if site else NO_VISITS
            accounts = self._every_account = accounts_of(archive)
            self._accounts = {mote: accounts[mote] for mote in chosen if mote in accounts}
            for line in archive.damage() + source_lines(self._accounts, archive):
                warnings.warn(line, SurveyWarning, stacklevel=3)
        self._gaps = name_spans(gaps, self._metadata.calendar) if gaps else ""
        if gaps:  # promise 4
            warnings.warn(f"GAP: {self._gaps} may lack sealed readings", SurveyWarning, stacklevel=3)
        if in_doubt := sum(sum(readings.are_in_doubt()) for readings in self._readings.values()):
            warnings.warn(
                f"{name_times_in_doubt(in_doubt)}; see `time_in_doubt`", SurveyWarning, stacklevel=3
            )
        self._site = self._site_data(site) if site else None
        stations = site.stations.values() if site else ()
        self._corrected = {mote for one in stations if one.corrections for mote in one.motes}

    def _site_data(self, site: Site) -> SiteData:
        sources = set(self.motes.index[self.motes["readings"] > 0])
        holdings = Holdings(
            lambda mote: self._readings.get(mote, Readings()),
            sources,
            self._accounts,
            self._flown_s,
            self._metadata,
            visits=self._visits,
        )
        return SiteData(
            site, holdings, self._readings, lambda line: warnings.warn(line, SurveyWarning, stacklevel=3)
        )

    @property
    def site(self) -> SiteData:
        if self._site is None:
            raise UserError('this survey has no site.toml beside it; name one, as in site="site.toml"')
        return self._site

    def __repr__(self) -> str:
        counts = [len(readings.at_s) for readings in self._readings.values() if readings.at_s]
        complete = (self.hours["verdict"] == "complete").sum()
        return (
            f"<{self.name}: {sum(counts):,} readings from {len(counts):,} of {len(self.motes):,} motes;"
            f" {complete:,} of {len(self.hours):,} hours complete>"
        )

    @cached_property
    def hours(self) -> pd.DataFrame:
        hours = _by_column(self._hours, HourSummary._fields)
        judged = self._judged + [HourVerdict("unconfirmed", None, 0)] * (len(hours) - len(self._judged))
        hours.insert(0, "time", self._times(hours["hour"] * HOUR_S))
        hours["complete_as_of"] = self._times([one.complete_as_of_s for one in judged])
        hours["before_first_flight"] = np.array([one.is_early for one in judged], bool)
        hours = hours.join(_by_column(doubts_by_hour(self._every_account, len(hours)), HourDoubts._fields))
        return hours.astype({"verdict": _VERDICTS}).set_index("hour")

    @cached_property
    def readings(self) -> pd.DataFrame:
        """A table of every reading's raw payload, ordered by the time at which its mote took it."""
        every = self._readings.values()
        ats_s = _joined((one.at_s for one in every), float)
        stamps_s = (
            one.at_s if not any(one.is_corrected) else [row.stamp_s for row in one.rows()] for one in every
        )
        order = np.argsort(np.floor(ats_s), kind="stable") if self._metadata.start else np.arange(len(ats_s))
        motes, are_sealed = _joined((one.mote for one in every), int), _joined(map(_are_sealed, every), bool)
        table = self._table_of(motes[order], ats_s[order], are_sealed[order], self._times(ats_s[order]))
        table.insert(2, "payload", _objects((one.payload for one in every), len(order))[order])
        table["time_in_doubt"] = np.frombuffer(b"".join(bytes(one.are_in_doubt()) for one in every), bool)[
            order
        ]
        bounds_s = [_joined(column, float) for column in zip(*(one.bounds_s() for one in every), strict=True)]
        table["earliest"], table["latest"] = self._bounds(np.reshape(bounds_s, (2, -1)).T[order])
        table["stamp"] = self._times(_joined(stamps_s, float)[order])
        # They become pandas' text while they are still in the order in which they lie in memory.
        table["reading"] = pd.Index(_objects((one.reading for one in every), len(order))).take(order)
        return table

    @cached_property
    def temperatures(self) -> pd.DataFrame:
        """Each temperature by time and depth. The time is the sensor's own, if it gave one. A gap is NaN."""
        profiles, values_c, depths_m = self._profiles
        order = profiles.index.argsort(kind="stable")
        table = profiles.take(np.repeat(order, len(depths_m)))
        table.insert(2, "depth_m", np.tile(depths_m, len(profiles)))
        table.insert(3, "temperature_c", values_c[order].ravel())
        names = list(_FLAGS.categories)
        codes = _joined((one.flag_codes(depths_m, names).ravel() for one in self._by_mote.values()), np.int8)
        table["flag"] = pd.Categorical.from_codes(codes.reshape(values_c.shape)[order].ravel(), dtype=_FLAGS)
        return table

    @cached_property
    def flags(self) -> pd.DataFrame:
        """A table of the values that are not plain measurements, as the sensors gave them.

        Those are error codes, values that conflict with each other, and values with impossible times.
        """
        flags = [flag for one in self._by_mote.values() for flag in one.flags]
        types = {"mote": int, "time": _TIME, "depth_m": float, "value_c": float, "flag": _FLAGS}
        table = pd.DataFrame(flags, columns=Flag._fields).astype(types)
        return table.set_index("time").sort_index(kind="stable")

    @cached_property
    def sources(self) -> pd.DataFrame:
        """A table of the intervals for which a mote's readings are not all in the archive.

        Its `kind` says whether readings are `missing`, the mote `refused` some, or it fell `silent` and may
        have had more.
        """
        rows = [(mote, *row[:-1]) for mote, account in self._accounts.items() for row in account.rows()]
        table = pd.DataFrame(rows, columns=["mote", "kind", "from", "until", "readings"])
        times = {key: self._times(table[key].replace(np.inf, np.nan)) for key in ("from", "until")}
        return table.assign(**times).astype({"mote": int, "readings": "Int64"})

    def borehole(self, mote: int | str) -> pd.DataFrame:
        """The °C of the mote with this id or name: a row for each time, and a column for each depth.

        The name may also be a borehole's in the site file.
        """
        if self._site and mote in self._site:
            return self._site.series(str(mote))
        depths_m = pd.Index(self._probe.depths_m, name="depth_m")
        if (number := self._id_of(mote)) not in self._readings:
            raise UserError(f"mote {mote} was not loaded; add it to `motes`")
        profiles = self._by_mote[number]
        return pd.DataFrame(profiles.values_c, _in_utc(profiles.times_s).rename("time"), depths_m)

    def to_xarray(self, every: str | None = None) -> "xarray.Dataset":
        """Temperatures by mote, time and depth. With `every`, such as "1h" or "1D", each period's mean.

        Where only the site file has the depths, this is `site.to_xarray`, which goes by borehole.
        """
        if self._site and not self._metadata.probe:
            return self._site.to_xarray(every)
        try:
            import xarray
        except ImportError as error:
            raise UserError(f"to_xarray needs xarray; {how_to_install('analysis')}") from error
        profiles, values_c, depths_m = self._profiles
        flags = [{flag.flag for flag in one.flags} for one in self._measurements.found]
        profiles = profiles.assign(is_plain=np.array([not its for its in flags], bool))
        if every:  # such a profile is of no period
            profiles = profiles.assign(
                is_proved=np.fromiter(map(self._is_proved, self._measurements.found), bool)
            )
            is_kept = np.array(["impossible_time" not in its for its in flags], bool)
            profiles, values_c = profiles[is_kept], values_c[is_kept]
        times = profiles.index.tz_localize(None)  # NetCDF has no zones
        try:
            keys = [profiles["mote"].to_numpy(), times.floor(every) if every else times]
        except ValueError as error:
            raise UserError(
                f'`every` is {every!r}, which is no fixed length of time; give one such as "6h" or "7D"'
            ) from error
        motes, steps = np.unique(keys[0]), np.unique(keys[1])
        if every and len(steps):
            steps = pd.date_range(steps[0], steps[-1], freq=every).to_numpy()
        shape = len(motes), len(steps), len(depths_m)
        if prod(shape) > CELLS_MAX:
            raise UserError(
                f"{shape[0]:,} motes at {shape[1]:,} times are too many for one array;"
                ' give a longer `every`, such as "1D", or load fewer `motes`'
            )
        cells = pd.MultiIndex.from_product([motes, steps])
        by_cell = pd.DataFrame(values_c).groupby(keys)
        means_c = by_cell.mean().reindex(cells).to_numpy(float)
        counts = by_cell.count().reindex(cells, fill_value=0).to_numpy(np.int32).reshape(shape)
        is_sure = profiles["verdict"] == "complete"
        if every:
            is_sure |= profiles["is_proved"]
            is_sure &= profiles["is_plain"] & ~np.isnan(values_c).all(axis=1)
        complete = is_sure.groupby(keys).all().reindex(cells, fill_value=False)
        complete = complete.to_numpy(bool, copy=True).reshape(shape[:2])
        if every and len(steps):
            sizes = by_cell.size().reindex(cells, fill_value=0).to_numpy().reshape(*shape[:2], 1)
            complete &= ((counts == 0) | (counts == sizes)).all(axis=2)
            starts = pd.DatetimeIndex(steps, tz="UTC")
            ends = starts + pd.tseries.frequencies.to_offset(every)
            starts_s, ends_s = (one.as_unit("ms").asi8 / 1_000 for one in (starts, ends))
            verdicts = list(self.hours["verdict"])
            series = {
                mote: list(its)
                for mote, its in groupby(self._measurements.found, lambda one: one.reading.mote)
            }
            for mote, row in zip(motes, complete, strict=True):
                row &= mote not in self._measurements.lacking
                known = self._accounts[mote], verdicts, self._flown_s, self._metadata.start
                row[row] = are_whole(series[mote], starts_s[row], ends_s[row], *known)
        in_doubt = profiles["time_in_doubt"].groupby(keys).any().reindex(cells, fill_value=False)
        earliest, latest = (
            profiles[key].dt.tz_localize(None).groupby(keys) for key in ("earliest", "latest")
        )
        is_open = (profiles["time_in_doubt"] & profiles["latest"].isna()).groupby(keys).any()
        # As coordinates, so that `dropna` does not drop every sound time.
        bounds = {"earliest": earliest.min(), "latest": latest.max().mask(is_open)}
        places = self.motes.loc[motes]
        return xarray.Dataset(
            {
                "temperature_c": (("mote", "time", "depth_m"), means_c.reshape(shape), {"units": "°C"}),
                "samples": (("mote", "time", "depth_m"), counts),
                "complete": (("mote", "time"), complete),
                "time_in_doubt": (("mote", "time"), in_doubt.to_numpy(bool).reshape(shape[:2])),
                "verdict": ("hour", self.hours["verdict"].to_numpy(str)),
                "complete_as_of": ("hour", self.hours["complete_as_of"].dt.tz_localize(None).to_numpy()),
                **{
                    key: ("hour", self.hours[key].to_numpy())
                    for key in ("before_first_flight", *HourDoubts._fields)
                },
            },
            {
                "mote": motes,
                "time": steps,
                "depth_m": ("depth_m", np.array(depths_m), {"units": "m", "positive": "down"}),
                "hour": self.hours.index.to_numpy(int),
                **{
                    key: (("mote", "time"), times.reindex(cells).to_numpy("datetime64[s]").reshape(shape[:2]))
                    for key, times in bounds.items()
                },
                "hour_start": ("hour", self.hours["time"].dt.tz_localize(None).to_numpy()),
                "name": ("mote", places["name"].to_numpy(str)),
                **{key: ("mote", places[key].to_numpy(float)) for key in _OF_A_MOTE[1:]},
            },
            {"survey": self.name, "time_zone": "UTC", "gaps": self._gaps},
        )

    def _is_proved(self, measurement: Measurement) -> bool:
        account = self._accounts[measurement.reading.mote]
        return all(
            account.is_proved(one.at_s, one.at_s) for one in (measurement.reading, *measurement.merged)
        )

    @property
    def _probe(self) -> ProbeLayout:
        if self._site and not self._metadata.probe:
            raise UserError(
                "this survey's depths are in its site file; use `site`, or `borehole` with a name from that"
            )
        if not self._metadata.probe:
            raise UserError("this survey declares no depths; give them, as in depths=[0, 0.2, 0.5]")
        return self._metadata.probe

    @cached_property
    def _measurements(self) -> _Measurements:
        """Each mote's temperature profiles as separate objects. That is slow, and only
        `to_xarray` needs it.
        """
        found, lacking = [], []
        for mote, readings in self._readings.items():
            left_out: LeftOut = Counter()
            series = measurements_of(readings.rows(), self._metadata, self._probe, left_out)
            found += series
            if left_out["clashing"] or left_out["undated"] or any(one.is_in_doubt for one in series):
                lacking.append(mote)
        return _Measurements(found, lacking)

    @cached_property
    def _by_mote(self) -> dict[int, Profiles]:
        left_out: LeftOut = Counter()
        by_mote = {
            mote: profiles_of(readings, self._metadata, self._probe, left_out)
            for mote, readings in self._readings.items()
        }
        for words in name_left_out(left_out["other_payloads"], left_out["clashing"], left_out["undated"]):
            warnings.warn(f"only in `readings`: {words}", SurveyWarning, stacklevel=6)
        for line in name_flags(flag for one in by_mote.values() for flag in one.flags):
            warnings.warn(f"{line}; see `flags`", SurveyWarning, stacklevel=6)
        if any(len(by_mote[mote].times_s) for mote in self._corrected & by_mote.keys()):
            words = "these values are as given; the site file corrects or withdraws them only in `site`"
            warnings.warn(words, SurveyWarning, stacklevel=6)
        return by_mote

    @cached_property
    def _profiles(self) -> tuple[pd.DataFrame, Any, tuple[float, ...]]:
        """The temperature profiles as arrays: a table with a row for each, their °C by depth, and
        the depths.
        """
        depths_m, by_mote = self._probe.depths_m, self._by_mote
        every, ats_s, are_sealed = by_mote.values(), [], []
        for mote, profiles in by_mote.items():
            ats_s.append(np.array(self._readings[mote].at_s)[profiles.readings])
            are_sealed.append(_are_sealed(self._readings[mote])[profiles.readings])
            for row, measurement in profiles.unusual.items():
                least = self._least_sure(measurement)
                ats_s[-1][row], are_sealed[-1][row] = least.at_s, least.state == "sealed"
        motes = np.repeat(np.array(list(by_mote), int), [len(one.times_s) for one in every])
        times = _in_utc(_joined((one.times_s for one in every), float))
        table = self._table_of(motes, _joined(ats_s, float), _joined(are_sealed, bool), times)
        table["time_in_doubt"] = _joined((one.are_in_doubt for one in every), bool)
        bounds_s = _joined((one.bounds_s.ravel() for one in every), float).reshape(-1, 2)
        table["earliest"], table["latest"] = self._bounds(bounds_s)
        values_c = _joined((one.values_c.ravel() for one in every), float)
        return table, values_c.reshape(-1, len(depths_m)), depths_m

    def _least_sure(self, measurement: Measurement) -> Recovered:
        """Of the readings from which one profile was merged, pick the one whose state and hour are least
        sure.

        A profile counts as sealed, or as in a complete hour, only if all its readings are.
        """
        if not measurement.merged:
            return measurement.reading
        readings = measurement.reading, *measurement.merged
        least = min(
            readings, key=lambda one: self.hours["verdict"].get(int(one.at_s // HOUR_S)) == "complete"
        )
        return least._replace(state="sealed" if all(one.state == "sealed" for one in readings) else "pending")

    def _table_of(self, motes: Any, ats_s: Any, are_sealed: Any, times: pd.DatetimeIndex) -> pd.DataFrame:
        hours = (ats_s // HOUR_S).astype(int)
        columns = {
            "mote": motes,
            "name": pd.Categorical(self.motes["name"]).take(motes).remove_unused_categories(),
            "state": pd.Categorical.from_codes(are_sealed.astype(np.int8), ["pending", "sealed"]),
            "hour": hours,
            # A clock that runs ahead stamps hours of which no flight can be sure yet.
            "verdict": self.hours["verdict"].reindex(hours, fill_value="unconfirmed").array,
            **{key: self.motes[key].to_numpy()[motes] for key in _OF_A_MOTE[1:]},
        }
        return pd.DataFrame(columns, times.rename("time"), copy=False)

    def _motes_of(self, archive: Archive) -> pd.DataFrame:
        geography, counts, rows = archive.geography(), archive.reading_counts(), archive.motes()
        places = []
        for row in rows:
            degrees = None if row.x is None or row.y is None else geography.locate(row.x, row.y)
            places.append((geography.title(row.mote), *(degrees or (None, None)), row.x, row.y))
        ids = pd.Index([row.mote for row in rows], int, name="mote")
        table = pd.DataFrame(places, ids, _OF_A_MOTE).astype(dict.fromkeys(_OF_A_MOTE[1:], float))
        return table.assign(
            state=[row.state for row in rows],
            heard=self._times([np.nan if row.heard_s is None else row.heard_s for row in rows]),
            readings=[counts.get(row.mote, 0) for row in rows],
        )

    def _times(self, ats_s: Any) -> pd.DatetimeIndex:
        start = self._metadata.start
        return _in_utc(np.asarray(ats_s, float) + (start.timestamp() if start else np.nan))

    def _bounds(self, bounds_s: Any) -> tuple[pd.DatetimeIndex, pd.DatetimeIndex]:
        """Turn pairs of times, in seconds since the survey began, into the earliest and the latest dates.

        The dates are rounded outwards.
        """
        earliest_s, latest_s = np.where(np.isinf(bounds_s), np.nan, bounds_s).T
        return self._times(earliest_s), self._times(np.ceil(latest_s))

    def _id_of(self, mote: int | str) -> int:
        found = self.motes.index[(self.motes["name"] if isinstance(mote, str) else self.motes.index) == mote]
        if not len(found):
            raise UserError(f"{self.name} has no mote {mote!r}; `motes` lists their ids and names")
        return int(found[0])


def _by_column(rows: Sequence[Sequence[Any]], names: Sequence[str]) -> pd.DataFrame:
    """A table of these rows, in which every column but `verdict` is a count."""
    return pd.DataFrame(
        {
            name: np.fromiter(map(itemgetter(place), rows), object if name == "verdict" else int)
            for place, name in enumerate(names)
        }
    )


def _compact(readings: Readings) -> Readings:
    """A copy of the readings that takes less memory. It leaves out their batches, which no table shows."""
    count = len(readings.state)
    states: Any = list(map(sys.intern, readings.state)) if "pending" in readings.state else ["sealed"] * count
    return Readings(
        tuple(readings.reading),  # which the garbage collector then leaves alone
        array("i", readings.mote[:1]) * count,
        array("d", readings.at_s),
        tuple(readings.payload),
        tuple(states),
        ("",) * count,
        tuple(readings.is_corrected),
        tuple(readings.between_s),
        array("i", readings.flight),
    )


def _are_sealed(readings: Readings) -> Any:
    if "pending" not in readings.state:
        return np.ones(len(readings.state), bool)
    return np.array(readings.state, object) == "sealed"


def _joined(columns: Iterable[Any], kind: Any) -> Any:
    return np.concatenate([np.empty(0, kind), *(np.asarray(column, kind) for column in columns)])


def _objects(columns: Iterable[Sequence[object]], count: int) -> Any:
    return np.fromiter(chain.from_iterable(columns), object, count)


def _in_utc(unix_s: Any) -> pd.DatetimeIndex:
    """Turn Unix seconds into a pandas index in UTC. NaN becomes `NaT`."""
    return pd.DatetimeIndex(np.floor(unix_s).astype("datetime64[s]"), tz="UTC")
