"""The live page's panels and chart of a site file's boreholes and other sensors.

Each of those is a *station*.
"""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import lru_cache
from html import escape
from typing import Any

import jinja2
import numpy as np

from frostline.assessment.profiles import Series
from frostline.assessment.site_view import SiteView
from frostline.assessment.stations import StationStatus
from frostline.assessment.view import View
from frostline.assessment.wording import find_name
from frostline.sites import tables
from frostline.sites.gaps import CAUSES
from frostline.sites.history import History
from frostline.sites.stations import Station, name_channel
from frostline.watch import figures
from frostline.watch.station_curve import WHOLE, Window, curve_of

_LISTED_MAX = 50  # stations, in the table. The warnings are of all
_CURVES_MAX = 8
_WINDOW_MS_MAX = 8e15  # the latest date that a browser can draw


def station_named(view: View, typed: str) -> StationStatus | None:
    place = find_name(typed, view.stations)
    return None if place is None else list(view.stations.values())[place]


def site_state(
    view: View, templates: jinja2.Environment, chosen: Mapping[str, str], mote: int | None
) -> tuple[dict[str, str], figures.Figure | None]:
    """The HTML of the site's panels, and the chart of the chosen station.

    `chosen` may name a `station`, its `field`, a depth at which to show other boreholes `beside` it, and the
    `times` to zoom in to.
    """
    if not view.site:
        return {
            "site": view.site_error and f'<p class="alert">{escape(view.site_error)}</p>',
            "station": "",
        }, None
    served = (name for name, one in view.stations.items() if mote in one.station.motes)
    status = station_named(view, chosen.get("station") or next(served, next(iter(view.stations))))
    listed = list(view.stations.values())[:_LISTED_MAX]
    context: dict[str, Any] = {"view": view, "site": view.site.site, "listed": listed, "station": None}
    if status:
        window, history = _window_in(chosen.get("times", "")), _history_of(view.site, status)
        context |= _shown(history, chosen.get("field", ""), window)
        context |= _compared(view, view.site, history, chosen.get("beside", ""), window)
        if context["figure"] and window != WHOLE:
            context["figure"]["layout"]["xaxis"]["range"] = [1_000 * time_s for time_s in window]
    panels: Any = templates.get_template("site.html").make_module(context)
    return {"site": str(panels.site_panel()), "station": str(panels.station_panel())}, context.get("figure")


def _window_in(text: str) -> Window:
    """Parse a chart's time range: two times in milliseconds since 1970, with a comma between. Else it is all
    time.
    """
    with suppress(ValueError):
        from_ms, until_ms = map(float, text.split(","))
        if -_WINDOW_MS_MAX < from_ms < until_ms < _WINDOW_MS_MAX:
            return from_ms / 1_000, until_ms / 1_000
    return WHOLE


def _history_of(site: SiteView, status: StationStatus) -> History:
    return _read_history(site, status.station)._replace(gaps=status.gaps)


@lru_cache(maxsize=len(figures.BOREHOLE_COLOURS))
def _read_history(site: SiteView, station: Station) -> History:
    return site.history(station)


def _shown(history: History, field: str, window: Window) -> dict[str, Any]:
    station, channels = history.station, history.series.channels
    drawn, has_means = curve_of(history, window)
    if station.kind == "borehole":
        places = np.unique(np.linspace(0, len(channels) - 1, _CURVES_MAX).round().astype(int))
        curves = figures.depth_colours([channels[place] for place in places])
        figure = figures.borehole_figure(drawn, channels, list(curves))
    else:
        field, curves = field if field in channels else channels[0], {}
        figure = figures.field_figure(drawn, channels.index(field), f"{field}, {station.fields[field].unit}")
    causes = {word for gap in history.gaps for word in gap.cause.split()}
    return {
        "station": station,
        "figure": figure,
        "has_records": bool(drawn.times),
        "curves": {f"{depth_m:g} m": colour for depth_m, colour in curves.items() if figure},
        "field": field,
        "has_means": has_means,
        "is_zoomed": window != WHOLE,
        "gaps": _by_heading(tables.GAPS, tables.gap_rows(history)),
        "causes": {word: meaning for word, meaning in CAUSES.items() if word in causes},
        "flags": history.flag_counts(),
        "deployments": _by_heading(tables.DEPLOYMENTS, tables.deployment_rows(station)),
        "corrections": list(map(tables.name_correction, station.corrections)),
    }


def _compared(view: View, site: SiteView, history: History, beside: str, window: Window) -> dict[str, Any]:
    """The depths that this borehole shares with others and, if `beside` names one, the chart of all at that
    depth.
    """
    own = view.stations[history.station.name]
    others = [one for one in view.stations.values() if one is not own and one.station.kind == "borehole"]
    shared = {
        name_channel(depth): depth
        for depth in history.series.channels  # which a correction may have moved
        if any(depth in one.station.fields for one in others)
    }
    if beside not in shared:
        return {"shared": shared, "beside": "", "left_out": []}
    depth_m, curves = shared[beside], dict[str, Series]()
    left_out, has_means = [], False
    for status in own, *(one for one in others if depth_m in one.station.fields):
        if len(curves) == len(figures.BOREHOLE_COLOURS):
            left_out.append(status.station.name)
        elif depth_m in (its := _history_of(site, status)).series.channels and len(its.series.times_s):
            curve = curve_of(its, window)
            curves[status.station.name] = curve.series.of_depths([its.series.channels.index(depth_m)])
            has_means |= curve.has_means
    figure, _ = figures.comparison_figures(curves, [depth_m], 0)
    return {
        "shared": shared,
        "beside": beside,
        "left_out": left_out,
        "has_means": has_means,
        "figure": figure,
        "curves": dict(zip(curves, figures.BOREHOLE_COLOURS, strict=False)),
    }


def _by_heading(header: str, rows: Iterable[tables.Row]) -> list[dict[str, Any]]:
    return [dict(zip(header.split(","), row, strict=True)) for row in rows]
