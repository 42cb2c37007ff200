"""The live page's panels and chart of a site file's boreholes and other sensors."""

from collections.abc import Iterable, Mapping
from functools import lru_cache
from typing import Any

import jinja2
import numpy as np
from numpy.typing import NDArray

from frostline.assessment.profiles import Series
from frostline.assessment.site_view import SiteView
from frostline.sites import tables
from frostline.sites.gaps import CAUSES
from frostline.sites.history import History
from frostline.sites.stations import Station, name_channel
from frostline.watch import figures

_LISTED_MAX = 50  # stations, in the table. The warnings are of all
_TIMES_MAX = 1_500  # of a chart, which has fewer pixels
_CURVES_MAX = 8
_MEAN_DECIMALS = 9

SiteState = tuple[dict[str, str], figures.Figure | None]  # its panels, and its chart


class SitePanels:
    """Draws one `SiteView`, and keeps the stations that were drawn last."""

    def __init__(self, view: SiteView) -> None:
        self.view, self._site = view, view.site
        self._shown = lru_cache(maxsize=2 * len(figures.BOREHOLE_COLOURS))(self._work_out)
        self._stations = _by_heading(tables.STATIONS, view.rows[:_LISTED_MAX])

    def state(self, templates: jinja2.Environment, chosen: Mapping[str, str], mote: int | None) -> SiteState:
        """The reader may have `chosen` a `station`, its `field`, and a depth with the others `beside` it."""
        served = [one.name for one, _ in self._site.by_mote.get(mote, [])] if mote is not None else []
        station = self._site.stations.get(
            chosen.get("station") or next(iter(served), self._stations[0]["name"])
        )
        context: dict[str, Any] = {
            "site": self._site,
            "stations": self._stations,
            "unread": self.view.unread,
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
        history = self.view.history(station)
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


@lru_cache(maxsize=1)
def panels_of(view: SiteView) -> SitePanels:
    return SitePanels(view)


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
