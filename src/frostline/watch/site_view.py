"""A site file's boreholes and other sensors, as the page shows them."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import lru_cache
from math import ceil
from pathlib import Path
from typing import Any

import jinja2
import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Readings, open_archive
from frostline.exports.metadata import SurveyMetadata, iso
from frostline.formats.limits import HOUR_S
from frostline.sites import records, tables
from frostline.sites.gaps import CAUSES, Gap
from frostline.sites.history import History, Holdings, history_of, unread_in
from frostline.sites.series import has_a_slot
from frostline.sites.stations import Site, Station, name_channel
from frostline.watch import figures
from frostline.watch.profiles import Series, ShownReading

_LISTED_MAX = 50  # stations, in the table. The warnings are of all
_TIMES_MAX = 1_500  # of a chart, which has fewer pixels
_CURVES_MAX = 8
_MEAN_DECIMALS = 9
_SEALS_WITHIN_S = 3 * HOUR_S  # promise 7

SiteState = tuple[dict[str, str], figures.Figure | None]  # its panels, and its chart


class SiteView:
    """Of one version of a site file and of an archive. `archive` is None before the first flight."""

    def __init__(self, site: Site, archive: Path | None, metadata: SurveyMetadata) -> None:
        self._site, self._archive, self._metadata = site, archive, metadata
        self._shown = lru_cache(maxsize=2 * len(figures.BOREHOLE_COLOURS))(self._work_out)
        self.stopped: list[str] = []  # in a gap that lasts
        self.empty: list[str] = []  # though they were deployed by the last flight
        self.is_whole = archive is not None
        rows, listed = [], list(site.stations.values())
        with self._holdings(listed) as holdings:
            flown = holdings.metadata.time_of(holdings.flown_s)
            for station in listed:
                history = history_of(site, station, holdings)
                rows.append(tables.station_row(history))
                self.is_whole &= not history.gaps
                giving = set(history.raw.deployments[has_a_slot(history.raw, history.raw_flags)].tolist())
                if flown and any(
                    place not in giving and one.from_s + one.every_s < flown.timestamp()
                    for place, one in enumerate(station.deployments)
                    if not giving or flown.timestamp() < one.until_s
                ):
                    self.empty.append(station.name)
                if flown and _has_stopped(history.gaps, holdings, flown.timestamp()):
                    self.stopped.append(station.name)
            self.unread = list(unread_in(site, holdings))
        self.is_whole &= not (self.empty or self.unread)
        self._stations = _by_heading(tables.STATIONS, rows[:_LISTED_MAX])

    def place_of(self, mote: int) -> tuple[float, float] | None:
        return next((one.place for one, _ in self._site.by_mote.get(mote, []) if one.place), None)

    def without_discarded(self, reading: ShownReading, metadata: SurveyMetadata) -> ShownReading:
        """Of a profile at the survey's own depths."""
        taken = metadata.time_of(reading.at * HOUR_S)
        if not (reading.profile and reading.time and metadata.probe):
            return reading
        times_s = reading.time.timestamp(), (taken or reading.time).timestamp()
        gone = {
            depth
            for one in self._site.corrections_of(reading.mote, *times_s)
            if one.discard
            for depth in one.changes
        }
        pairs = zip(metadata.probe.depths_m, reading.profile.temperatures_c, strict=True)
        kept = tuple(None if depth in gone else value for depth, value in pairs)
        return reading._replace(profile=reading.profile._replace(temperatures_c=kept))

    def name_payload(self, payload: bytes) -> str:
        """Empty unless it is of a station."""
        if not (station := self._site.by_layout.get(records.layouts_in([payload]).item())):
            return ""
        [time_s], [body], *_ = records.join([payload])
        which = "a part of the record" if body is None else "the record"
        return f"{which} of {station.name} for {iso(tables.time_of(time_s))}"

    def state(self, templates: jinja2.Environment, chosen: Mapping[str, str], mote: int | None) -> SiteState:
        """The reader may have `chosen` a `station`, its `field`, and a depth with the others `beside` it."""
        served = [one.name for one, _ in self._site.by_mote.get(mote, [])] if mote is not None else []
        station = self._site.stations.get(
            chosen.get("station") or next(iter(served), self._stations[0]["name"])
        )
        context: dict[str, Any] = {
            "site": self._site,
            "stations": self._stations,
            "unread": self.unread,
            "station": station,
        }
        if station:
            context |= self._shown(station, chosen.get("field", "") if station.kind == "sensor" else "")
            context |= self._compared(station, chosen.get("beside", ""))
        panels: Any = templates.get_template("site.html").make_module(context)
        texts = {"site": str(panels.site_panel()), "station": str(panels.station_panel())}
        return texts, context.get("figure")

    def _compared(self, station: Station, beside: str) -> dict[str, Any]:
        others = [
            one for one in self._site.stations.values() if one is not station and one.kind == "borehole"
        ]
        shared = {
            name_channel(depth): depth
            for depth in self._shown(station, "")["channels"]  # which a correction may have moved
            if any(depth in one.fields for one in others)
        }
        if beside not in shared:
            return {"shared": shared, "beside": "", "left_out": []}
        depth_m, curves = shared[beside], dict[str, Series]()
        alike = [station, *(one for one in others if depth_m in one.fields)]
        left_out, has_means = [], False
        for one in alike:
            if len(curves) == len(figures.BOREHOLE_COLOURS):
                left_out.append(one.name)
            elif depth_m in (shown := self._shown(one, ""))["channels"] and shown["drawn"].times:
                curves[one.name] = shown["drawn"].of_depths([shown["channels"].index(depth_m)])
                has_means |= shown["has_means"]
        figure, _ = figures.comparison_figures(curves, [depth_m], 0)
        return {
            "shared": shared,
            "beside": beside,
            "left_out": left_out,
            "has_means": has_means,
            "figure": figure,
            "curves": dict(zip(curves, figures.BOREHOLE_COLOURS, strict=False)),
        }

    def _work_out(self, station: Station, field: str) -> dict[str, Any]:
        with self._holdings([station]) as holdings:
            history = history_of(self._site, station, holdings)
        channels, drawn = history.series.channels, _drawn(history)
        if station.kind == "borehole":
            places = np.unique(np.linspace(0, len(channels) - 1, _CURVES_MAX).round().astype(int))
            curves = figures.depth_colours([channels[place] for place in places])
            figure = figures.borehole_figure(drawn, channels, list(curves))
        else:
            field, curves = field if field in channels else channels[0], {}
            figure = figures.field_figure(
                drawn, channels.index(field), f"{field}, {station.fields[field].unit}"
            )
        causes = {word for gap in history.gaps for word in gap.cause.split()}
        return {
            "figure": figure,
            "drawn": drawn,
            "channels": channels,
            "curves": {f"{depth_m:g} m": colour for depth_m, colour in curves.items() if figure},
            "field": field,
            "has_means": len(history.series.times_s) > _TIMES_MAX,
            "gaps": _by_heading(tables.GAPS, tables.gap_rows(history)),
            "causes": {word: meaning for word, meaning in CAUSES.items() if word in causes},
            "flags": history.flag_counts(),
            "deployments": _by_heading(tables.DEPLOYMENTS, tables.deployment_rows(station)),
            "corrections": list(map(tables.name_correction, station.corrections)),
        }

    @contextmanager
    def _holdings(self, stations: Iterable[Station]) -> Iterator[Holdings]:
        if self._archive is None:
            yield Holdings(lambda _: Readings(), (), {}, 0, SurveyMetadata())
            return
        with open_archive(self._archive) as archive, archive.snapshot():
            archive.check({mote for one in stations for mote in one.motes})  # before their accounts are read
            yield Holdings.of(archive, self._metadata.or_else(archive.start(), archive.depths_m()))


def _has_stopped(gaps: Iterable[Gap], holdings: Holdings, flown_s: float) -> bool:
    """One record may merely be on its way from the logger, and those since its mote's last visit may wait for
    their seals. Gaps that touch count as one."""
    lacking: dict[tuple[int, str, int], int] = {}  # by logger, up to each time
    for from_s, until_s, count, _, mote, logger in gaps:
        if mote is None or not count:
            continue
        heard_s = holdings.accounts[mote].heard_s if mote in holdings.accounts else None
        unheard_s = _SEALS_WITHIN_S if heard_s is None else min(holdings.flown_s - heard_s, _SEALS_WITHIN_S)
        due = ceil((flown_s - unheard_s - from_s) * count / max(until_s - from_s, 1))
        lacking[mote, logger, until_s] = lacking.get((mote, logger, from_s), 0) + min(max(due, 0), count)
    return any(until_s >= flown_s and count > 1 for (_, _, until_s), count in lacking.items())


def _by_heading(header: str, rows: Iterable[tables.Row]) -> list[dict[str, Any]]:
    return [dict(zip(header.split(","), row, strict=True)) for row in rows]


def _drawn(history: History) -> Series:
    """No line and no colour bridges a gap."""
    times_s: NDArray[Any] = history.series.times_s
    values = history.series.values
    ends_s = [
        end_s
        for from_s, until_s, records, *_ in history.gaps
        if records and 0 < times_s.searchsorted(from_s) == times_s.searchsorted(until_s) < len(times_s)
        for end_s in (from_s, until_s - (until_s - from_s) // records)
    ]
    if len(times_s) > _TIMES_MAX:
        (times_s, values), ends_s = _means(times_s, values), []
    by_time = dict.fromkeys(ends_s) | dict(zip(times_s.tolist(), values.tolist(), strict=True))
    in_order = sorted(by_time)
    rows = [
        by_time[time_s] and [one if one == one else None for one in by_time[time_s] or ()]
        for time_s in in_order
    ]
    return Series(True, [1_000 * time_s for time_s in in_order], rows)


def _means(times_s: NDArray[Any], values: NDArray[np.float64]) -> tuple[NDArray[Any], NDArray[np.float64]]:
    """Of equal periods. One that has no value is NaN."""
    step_s = (times_s[-1] - times_s[0]) // _TIMES_MAX + 1
    periods, firsts = np.unique((times_s - times_s[0]) // step_s, return_index=True)
    counts = np.add.reduceat(~np.isnan(values), firsts, dtype=np.int32)
    means = np.full((periods[-1] + 1, values.shape[1]), np.nan)
    means[periods] = np.add.reduceat(np.nan_to_num(values), firsts) / np.where(counts, counts, np.nan)
    return times_s[0] + step_s // 2 + step_s * np.arange(len(means)), means.round(_MEAN_DECIMALS)
