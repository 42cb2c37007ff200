"""The map and the charts, as the JSON that plotly.js draws."""

from collections.abc import Callable, Sequence
from html import escape
from typing import Any

from frostline.report.basin_map import Style
from frostline.report.charts import BLUE, GREY, ORANGE, PALE, PURPLE, RED, TEAL
from frostline.report.run_map import STATES, VISITS
from frostline.watch.motes import Defect, MoteFigures
from frostline.watch.profiles import Series
from frostline.watch.view import NOT_FETCHED, View

Figure = dict[str, Any]

VERDICT_COLOURS = {"complete": TEAL, "unconfirmed": ORANGE, "undecodable": RED, NOT_FETCHED: "#dfe5ec"}
_OUTCOME_COLOURS = {"sealed": BLUE, "partly sealed": PURPLE, "not sealed": ORANGE, "nothing to seal": PALE}
_SYMBOLS = {
    "dot": "circle",
    "speck": "circle",
    "ring": "circle-open",
    "cross": "x-thin-open",
    "diamond": "diamond",
}
_ROUNDS_CHARTED_MAX = 200
_MARKERS_MAX = 300  # on a line; more would hide it
_SMALL = 0.6  # of a dot's size, for the motes that need no attention
_FINE = Style("fine", PALE, "speck")
_NO_FIGURE = Style("no figure", GREY, "cross")
_DEFECTS = (
    Style(Defect.DESTROYED.value, "#4a5563", "cross"),
    Style(Defect.DRAINED.value, RED, "cross"),
    Style(Defect.SILENT.value, "#4a5563", "cross"),
    Style(Defect.BATTERY.value, ORANGE, "diamond"),
    Style(Defect.FLASH.value, RED, "diamond"),
    Style(Defect.NO_LINK.value, PURPLE, "ring"),
)


def layers_of(view: View) -> list[str]:
    return ["State"] * bool(view.mesh) + ["Drone"] * bool(view.archive) + ["Battery", "Replace"]


def map_figure(view: View, layer: str, selected: int | None) -> Figure | None:
    """None if the motes have no places. The page scales the markers, whose sizes here are relative."""
    if not view.placed:
        return None
    if layer == "State":
        traces = _classes(view, STATES, lambda mote: mote.state)
    elif layer == "Drone":
        traces = _classes(view, list(VISITS.values()), lambda mote: VISITS[mote.visit or "unvisited"].label)
    elif layer == "Battery":
        traces = _batteries(view)
    else:
        styles = _FINE, *_DEFECTS
        traces = _classes(view, styles, lambda mote: mote.defect.value if mote.defect else _FINE.label)
    roots = {one.root for one in view.mesh.rounds if one.outcome == "under way"} if view.mesh else set()
    for label, motes, symbol in ("root of a round", roots, "star"), ("selected", {selected}, "square-open"):
        if chosen := [mote for mote in view.placed if mote.mote in motes]:
            marker = {
                "symbol": symbol,
                "color": "#1c2733",
                "size": 14,
                "line": {"width": 2 * (symbol != "star")},
            }
            traces.append(_points(view, label, chosen, marker) | {"meta": None})
    axis = {"zeroline": False, "gridcolor": "#fff", "ticksuffix": " m", "exponentformat": "none"}
    layout = {"xaxis": axis, "yaxis": axis | {"scaleanchor": "x"}, "plot_bgcolor": "#f0eee9"}
    return _figure(traces, layout | {"hovermode": "closest"})


def _classes(
    view: View, styles: Sequence[Style], label_of: Callable[[MoteFigures], str | None]
) -> list[Figure]:
    groups = ((style, [mote for mote in view.placed if label_of(mote) == style.label]) for style in styles)
    return [_styled(view, style, motes) for style, motes in groups if motes]


def _styled(view: View, style: Style, motes: list[MoteFigures]) -> Figure:
    marker = {"color": style.colour, "symbol": _SYMBOLS[style.shape]}
    trace = _points(view, f"{style.label} {len(motes):,}", motes, marker, style.label)
    return trace | {"meta": _SMALL if style.shape == "speck" else 1}


def _batteries(view: View) -> list[Figure]:
    has_percent = any(mote.battery_percent is not None for mote in view.placed)
    unit, field = ("%", "battery_percent") if has_percent else (" mV", "battery_mv")
    known = [mote for mote in view.placed if getattr(mote, field) is not None]
    unknown = [mote for mote in view.placed if getattr(mote, field) is None]
    marker = {
        "color": [round(getattr(mote, field), 2) for mote in known],
        "colorscale": "Viridis",
        "colorbar": {"ticksuffix": unit, "thickness": 10, "outlinewidth": 0},
    }
    trace = _points(view, f"charge left {len(known):,}", known, marker, f"%{{marker.color}}{unit}")
    return [trace] * bool(known) + [_styled(view, _NO_FIGURE, unknown)] * bool(unknown)


def _points(view: View, name: str, motes: list[MoteFigures], marker: Figure, says: str = "") -> Figure:
    places_m = [place_m for mote in motes if (place_m := view.places_m[mote.mote])]
    return {
        "type": "scatter",
        "mode": "markers",
        "name": name,
        "x": [round(x, 1) for x, _ in places_m],
        "y": [round(y, 1) for _, y in places_m],
        "customdata": [mote.mote for mote in motes],
        # plotly.js takes some tags in a label for HTML.
        "text": [
            f"<b>mote {escape(view.geography.label(mote.mote))}</b><br>{view.where(mote.mote)}"
            for mote in motes
        ],
        "hovertemplate": f"%{{text}}<br>{says or name}<extra></extra>",
        "marker": marker,
        "meta": 1,
    }


def hours_figure(view: View) -> Figure:
    """Steps and a strip, not bars, so that a year of hours is still a few shapes."""
    edges = list(range(len(view.hours) + 1))
    traces: list[Figure] = []
    for name, colour, counts in (
        ("in the archive", TEAL, [hour.archived for hour in view.hours]),
        ("sealed, not fetched", BLUE, [hour.sealed_only for hour in view.hours]),
        ("unsealed, not fetched", ORANGE, [hour.unsealed_only for hour in view.hours]),
    ):
        if any(counts):
            line = {"shape": "hv", "width": 0}
            steps = {
                "x": edges,
                "y": [*counts, counts[-1]],
                "line": line,
                "fillcolor": colour,
                "mode": "lines",
            }
            traces.append(steps | {"name": name, "stackgroup": "readings", "hoverinfo": "skip"})
    verdicts = list(VERDICT_COLOURS)
    strip = {
        "type": "heatmap",
        "x": edges,
        "y": [0, 1],
        "z": [[verdicts.index(hour.verdict) for hour in view.hours]],
        "text": [
            [f"hour {hour.hour}: {hour.verdict}<br>{hour.archived:,} in the archive" for hour in view.hours]
        ],
        "hoverinfo": "text",
        "zmin": 0,
        "zmax": len(verdicts) - 1,
        "colorscale": [
            [n / (len(verdicts) - 1), colour] for n, colour in enumerate(VERDICT_COLOURS.values())
        ],
        "showscale": False,
        "xgap": int(len(edges) < 100),
        "yaxis": "y2",
    }
    layout = {
        "xaxis": {"title": {"text": "survey hour"}, "anchor": "y2", "range": [0, edges[-1]]},
        "yaxis": {"title": {"text": "readings"}, "domain": [0.2, 1], "rangemode": "tozero"},
        "yaxis2": {"domain": [0, 0.14], "tickvals": [0.5], "ticktext": ["verdict"], "ticks": ""},
    }
    return _figure([*traces, strip], layout)


def rounds_figure(view: View) -> Figure | None:
    rounds = view.mesh.rounds[-_ROUNDS_CHARTED_MAX:] if view.mesh else []
    decided = [(one, one.decision) for one in rounds if one.decision]
    if not decided:
        return None
    traces = [
        {
            "name": outcome,
            "mode": "markers",
            "x": [round(one.started_at, 3) for one, _ in chosen],
            "y": [decision.members for _, decision in chosen],
            "marker": {"color": colour},
        }
        for outcome, colour in _OUTCOME_COLOURS.items()
        if (chosen := [pair for pair in decided if pair[0].outcome == outcome])
    ]
    layout = {
        "xaxis": {"title": {"text": "survey hour"}},
        "yaxis": {"title": {"text": "motes joined"}, "rangemode": "tozero"},
    }
    return _figure(traces, layout)


def temperature_figure(series: Series, depths_m: Sequence[float]) -> Figure | None:
    """A line for each depth, above the same values as colours by depth and time."""
    if not series.times:
        return None
    rows = [[profile and profile[depth] for profile in series.profiles] for depth in range(len(depths_m))]
    lines = [
        {
            "name": f"{depth_m:g} m",
            "x": series.times,
            "y": row,
            "mode": "lines+markers" if len(row) <= _MARKERS_MAX else "lines",
            "marker": {"size": 4},
            "line": {
                "color": f"hsl({30 + 230 * number / max(len(rows) - 1, 1):.0f}, 65%, 40%)",
                "width": 1.5,
            },
        }
        for number, (depth_m, row) in enumerate(zip(depths_m, rows, strict=True))
    ]
    section = {
        "type": "heatmap",
        "x": series.times,
        "y": list(depths_m),
        "z": rows,
        "yaxis": "y2",
        "colorscale": [[0, BLUE], [0.5, "#f7f7f7"], [1, RED]],
        "zmid": 0,  # so that frozen ground is blue
        "hoverongaps": False,
        "hovertemplate": "%{x}<br>%{y} m: %{z} °C<extra></extra>",
        "colorbar": {"ticksuffix": " °C", "thickness": 10, "outlinewidth": 0, "len": 0.48, "y": 0.23},
    }
    time = (
        {"type": "date", "title": {"text": "UTC"}} if series.is_dated else {"title": {"text": "survey hour"}}
    )
    layout = {
        "xaxis": time | {"anchor": "y2"},
        "yaxis": {"title": {"text": "°C"}, "domain": [0.54, 1]},
        "yaxis2": {"title": {"text": "depth, m"}, "domain": [0, 0.46], "autorange": "reversed"},
        "plot_bgcolor": "#f0eee9",
    }
    return _figure([*lines, section], layout)


def _figure(traces: list[Figure], layout: Figure) -> Figure:
    common = {
        "margin": {"l": 55, "r": 10, "t": 10, "b": 40},
        "font": {"family": "system-ui, sans-serif", "color": "#5a6877"},
        "showlegend": True,
        "legend": {"orientation": "h", "x": 0, "y": 1.01, "yanchor": "bottom", "itemsizing": "constant"},
    }
    return {"data": traces, "layout": common | layout}
