"""The charts, as the JSON that plotly.js draws."""

from collections.abc import Iterable, Mapping, Sequence
from html import escape
from operator import attrgetter, sub, truediv
from typing import Any

from frostline.assessment.profiles import MoteReadings, Series, ShownReading, series_of
from frostline.assessment.view import EARLY, NOT_FETCHED, Hour, View
from frostline.assessment.wording import counted
from frostline.formats.dates import minute_of
from frostline.report.charts import BLUE, GREY, ORANGE, PALE, PURPLE, RED, TEAL
from frostline.watch.means import means_of, shared_means

Figure = dict[str, Any]

VERDICT_COLOURS = {
    "complete": TEAL,
    "unconfirmed": ORANGE,
    "undecodable": RED,
    EARLY: PALE,
    NOT_FETCHED: "#dfe5ec",
}
_STACKS = {  # each with its colour, and its field of an `Hour`
    "in the archive": (TEAL, "archived"),
    "sealed, not fetched": (BLUE, "sealed_only"),
    "unsealed, not fetched": (ORANGE, "unsealed_only"),
    "lost or in doubt": (RED, "missing"),
}
_OUTCOME_COLOURS = {"sealed": BLUE, "partly sealed": PURPLE, "not sealed": ORANGE, "nothing to seal": PALE}
_ROUNDS_CHARTED_MAX = 200
_HOURS_CHARTED_MIN = 12  # or the first hour would fill the chart with one block
_MEAN_DECIMALS = 4  # as many as a payload has
_MARKERS_MAX = 300  # on a line; more would hide it
_MARKER_PX = 4
_RING_PX = 7
FROZEN_TO_THAWED = [[0, BLUE], [0.5, "#f7f7f7"], [1, RED]]  # to be centred on 0 °C
GROUND = "#f0eee9"
INK = "#1c2733"
# As many as the eye can tell apart, which limits how many boreholes are compared.
BOREHOLE_COLOURS = (
    BLUE,
    ORANGE,
    TEAL,
    RED,
    PURPLE,
    INK,
    "#8c564b",
    "#d95fb5",
    "#8a8f00",
    "#12a5c2",
    GREY,
    "#58b33c",
)
_SECTION_AXIS = {"title": {"text": "depth, m"}, "domain": [0, 0.46], "autorange": "reversed"}
_BY_DEPTH: Figure = {
    "xaxis": {"title": {"text": "°C"}},
    "yaxis": {"title": {"text": "depth, m"}, "autorange": "reversed"},
    "plot_bgcolor": GROUND,
}


def hours_figure(view: View) -> Figure:
    """The chart of each hour's readings by their state.

    It is drawn as a stepped area, and not as bars, so that a year of hours is still only a few shapes.
    """
    starts = [*(step.hour for step in view.steps), len(view.hours)]
    edges, lengths = [_on_axis(view, hour) for hour in starts], list(map(sub, starts[1:], starts))
    traces: list[Figure] = []
    for name, (colour, field) in _STACKS.items():
        if any(counts := list(map(truediv, map(attrgetter(field), view.steps), lengths))):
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
        "z": [[verdicts.index(hour.label) for hour in view.steps]],
        "hovertext": [[_words_of(view, *step) for step in zip(view.steps, lengths, strict=True)]],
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
        "xaxis": _time_axis(bool(view.calendar.start))
        | {"anchor": "y2", "range": [edges[0], max(edges[-1], _on_axis(view, _HOURS_CHARTED_MIN))]},
        "yaxis": {"title": {"text": "readings"}, "domain": [0.2, 1], "rangemode": "tozero"},
        "yaxis2": {
            "domain": [0, 0.14],
            "tickvals": [0.5],
            "ticktext": ["verdict"],
            "range": [0, 1],
            "ticks": "",
        },
    }
    traces.append(strip)
    if refusals := [
        hour.hour + n / 2 for hour, n in zip(view.steps, lengths, strict=True) if hour.refusing_sources
    ]:
        marker = {"symbol": "x-thin-open", "color": INK, "size": _RING_PX, "line": {"width": 1.5}}
        points = {"x": [_on_axis(view, hour) for hour in refusals], "y": [0.5] * len(refusals)}
        style = {"mode": "markers", "marker": marker, "yaxis": "y2", "hoverinfo": "skip"}
        traces.append({"name": "readings may have been refused"} | points | style)
    return figure_of(traces, layout)


def _words_of(view: View, hour: Hour, length: int) -> str:
    counts = (f"{count:,} {name}" for name, (_, field) in _STACKS.items() if (count := getattr(hour, field)))
    several = f"{length} hours from " if length > 1 else ""
    verdict = f"{several}{view.calendar.when(hour.hour, 'd')}: {hour.label}"
    if hour.verdict == "complete" and hour.complete_until is not None:
        verdict += f"<br>as of {view.calendar.when(hour.complete_until)}"
    sources = {"refusing": hour.refusing_sources, "silent": hour.silent_sources}
    sources["incomplete"] = hour.lacking_sources
    doubts = (counted(count, f"{word} source") for word, count in sources.items() if count)
    return "<br>".join([verdict, *counts, *doubts])


def rounds_figure(view: View) -> Figure | None:
    rounds = view.mesh.rounds[-_ROUNDS_CHARTED_MAX:] if view.mesh else []
    decided = [(one, one.decision) for one in rounds if one.decision]
    if not decided:
        return None
    traces = [
        {
            "name": outcome,
            "mode": "markers",
            "x": [_on_axis(view, one.started_at) for one, _ in chosen],
            "y": [decision.members for _, decision in chosen],
            "marker": {"color": colour},
        }
        for outcome, colour in _OUTCOME_COLOURS.items()
        if (chosen := [pair for pair in decided if pair[0].outcome == outcome])
    ]
    shown = max(rounds[0].started_at - 1, 0), view.hour + 1  # or one round alone would get milliseconds
    layout = {
        "xaxis": _time_axis(bool(view.calendar.start)) | {"range": [_on_axis(view, hour) for hour in shown]},
        "yaxis": {"title": {"text": "motes joined"}, "rangemode": "tozero"},
    }
    return figure_of(traces, layout)


def temperature_figure(readings: MoteReadings, home: Series, depths_m: Sequence[float]) -> Figure | None:
    """The chart of one mote's temperatures: a line for each depth, above a colour map by depth and time.

    That shows the readings that have come home. Those still on the motes are drawn as rings, and the rest as
    crosses with no value.
    """
    away = series_of(readings, "basin")
    traces = [*_lines(home, depths_m, ""), *_section(home, depths_m)]
    for line in _lines(away, depths_m, ", not home yet"):
        rings = {"symbol": "circle-open", "size": _RING_PX}
        traces.append(line | {"mode": "markers", "marker": rings | {"color": line["line"]["color"]}})
    held = {time for one in (home, away) for time, profile in zip(*one[1:], strict=True) if profile}
    missing = [
        one
        for one in readings.singled_out
        if one.profile and not one.is_undated and one.on_axis(home.is_dated) not in held
    ]
    if not (traces or missing):
        return None
    layout = {
        "xaxis": _time_axis(home.is_dated) | {"anchor": "y2" if home.times else "y"},
        "yaxis": {"title": {"text": "°C"}, "domain": [0.54 if home.times else 0, 0.93 if missing else 1]},
        "plot_bgcolor": GROUND,
        "showlegend": False,  # the page has it, since on a phone this one would cover the lines
    }
    if home.times:
        layout["yaxis2"] = _SECTION_AXIS
    if missing:
        traces.append(_crosses(missing, home.is_dated))
        layout["yaxis3"] = {"domain": [0.95, 1], "tickvals": [0], "ticktext": ["missing"], "zeroline": False}
    return figure_of(traces, layout)


def borehole_figure(series: Series, depths_m: Sequence[float], curves_m: Sequence[float]) -> Figure | None:
    """The chart of a site file's borehole: lines for the depths `curves_m`, above a colour map of
    all depths.
    """
    if not series.times:
        return None
    curves = series.of_depths(list(map(depths_m.index, curves_m)))
    layout = {
        "xaxis": _time_axis(True) | {"anchor": "y2"},
        "yaxis": {"title": {"text": "°C"}, "domain": [0.54, 1]},
        "yaxis2": _SECTION_AXIS,
        "plot_bgcolor": GROUND,
        "showlegend": False,
    }
    return figure_of([*_lines(curves, curves_m, ""), *_section(series, depths_m)], layout)


def field_figure(series: Series, field: int, title: str) -> Figure | None:
    if not series.times:
        return None
    line = {"name": as_text(title), "x": series.times, "line": {"color": BLUE, "width": 1.5}}
    axes = {"xaxis": _time_axis(True), "yaxis": {"title": {"text": as_text(title)}, "automargin": True}}
    return figure_of(
        [line | _curve_of(series.by_depth()[field])], axes | {"plot_bgcolor": GROUND, "showlegend": False}
    )


def depth_colours(depths_m: Sequence[float]) -> dict[float, str]:
    step = 230 / max(len(depths_m) - 1, 1)
    return {depth_m: f"hsl({30 + step * number:.0f}, 65%, 40%)" for number, depth_m in enumerate(depths_m)}


def _lines(series: Series, depths_m: Sequence[float], remark: str) -> list[Figure]:
    return [
        {"name": f"{depth_m:g} m{remark}", "x": series.times, "line": {"color": colour, "width": 1.5}}
        | _curve_of(row)
        for (depth_m, colour), row in zip(depth_colours(depths_m).items(), series.by_depth(), strict=False)
    ]


def _crosses(missing: Sequence[ShownReading], is_dated: bool) -> Figure:
    times = (
        f"{minute_of(one.time)} UTC" if is_dated and one.time else f"hour {one.at:.2f}" for one in missing
    )
    return {
        "name": "lost or in doubt",
        "x": [one.on_axis(is_dated) for one in missing],
        "y": [0] * len(missing),
        "yaxis": "y3",
        "mode": "markers",
        "marker": {"symbol": "x-thin-open", "color": RED, "size": _RING_PX, "line": {"width": 1.5}},
        "hovertext": [f"{time}<br>{one.fate.label}" for time, one in zip(times, missing, strict=True)],
        "hoverinfo": "text",
    }


def _section(series: Series, depths_m: Sequence[float]) -> list[Figure]:
    if not series.times:
        return []
    section = {
        "type": "heatmap",
        "x": series.times,
        "y": list(depths_m),
        "z": series.by_depth(),
        "yaxis": "y2",
        "colorscale": FROZEN_TO_THAWED,
        "zmid": 0,
        "hoverongaps": False,
        "hovertemplate": "%{x}<br>%{y} m: %{z} °C<extra></extra>",
        "colorbar": {"ticksuffix": " °C", "thickness": 10, "outlinewidth": 0, "len": 0.48, "y": 0.23},
    }
    isotherm = {key: section[key] for key in ("x", "y", "z", "yaxis")} | {
        "type": "contour",
        "name": "0 °C isotherm",
        "contours": {"type": "constraint", "operation": "=", "value": 0},
        "line": {"color": INK, "width": 1.5, "smoothing": 0},
        "connectgaps": False,
        "hoverinfo": "skip",
    }
    return [section, isotherm]


def envelope_figure(series: Series, latest: ShownReading | None, depths_m: Sequence[float]) -> Figure | None:
    """The trumpet chart: the lowest, mean and highest temperature at each depth, and the latest profile."""
    if not (latest and latest.profile and (measured := _values_by_depth(series, depths_m))):
        return None

    def curve(name: str, colour: str, by_depth: Iterable[float]) -> Figure:
        values = [round(value, _MEAN_DECIMALS) for value in by_depth]
        return {"name": name, "x": values, "y": list(measured), "mode": "lines", "line": {"color": colour}}

    traces = [
        curve("least", BLUE, map(min, measured.values())),
        curve("most", RED, map(max, measured.values())) | {"fill": "tonextx", "fillcolor": "#ffffffb0"},
        curve("mean", GREY, means_of(series, depths_m).values()),
        {
            "name": "latest",
            "x": latest.profile.temperatures_c,
            "y": list(depths_m),
            "mode": "lines+markers",
            "line": {"color": INK, "dash": "dot"},
        },
    ]
    return figure_of(traces, _BY_DEPTH)


def comparison_figures(
    boreholes: Mapping[str, Series], depths_m: Sequence[float], depth: int
) -> tuple[Figure | None, Figure | None]:
    """Two charts that compare `boreholes`: the temperature at one `depth` over time, and the mean by depth.

    The means are over the time that all share.
    """
    coloured = zip(boreholes.items(), BOREHOLE_COLOURS, strict=False)
    shown = [(label, series, colour) for (label, series), colour in coloured if series.times]
    is_dated = any(series.is_dated for _, series, _ in shown)
    shown = [one for one in shown if one[1].is_dated == is_dated]  # survey hours have no place among dates
    if not shown:
        return None, None
    shared = shared_means([series for _, series, _ in shown], depths_m)
    lines, means = [], []
    for (label, series, colour), measured in zip(shown, shared, strict=True):
        style = {
            "name": as_text(label),
            "line": {"color": colour, "width": 1.5},
            "marker": {"size": _MARKER_PX},
        }
        lines.append(style | {"x": series.times} | _curve_of(series.by_depth()[depth]))
        if measured:
            values = [round(mean, _MEAN_DECIMALS) for mean in measured.values()]
            means.append(style | {"x": values, "y": list(measured), "mode": "lines+markers"})
    by_time = {
        "xaxis": _time_axis(is_dated),
        "yaxis": {"title": {"text": f"°C at {depths_m[depth]:g} m"}},
        "plot_bgcolor": GROUND,
        "showlegend": False,  # the page has it
    }
    by_depth = _BY_DEPTH | {"xaxis": {"title": {"text": "mean °C"}}, "showlegend": False}
    return figure_of(lines, by_time), figure_of(means, by_depth) if means else None


def as_text(words: str) -> str:
    """Escape `words` for a chart's label, since plotly.js reads some tags as HTML.

    Quotation marks are left alone, since it would show an escaped one as its code.
    """
    return escape(words, quote=False)


def _curve_of(values: Sequence[float | None]) -> Figure:
    """The plotly trace for `values`: a line, with markers if it is short.

    A value between two missing ones is on no line, so it has a marker however long the curve is.
    """
    if len(values) <= _MARKERS_MAX:
        return {"y": values, "mode": "lines+markers", "marker": {"size": _MARKER_PX}}
    if None not in values:
        return {"y": values, "mode": "lines"}
    around = zip([None, *values], values, [*values[1:], None], strict=False)
    sizes = [_MARKER_PX * (one is not None and before is after is None) for before, one, after in around]
    if not any(sizes):
        return {"y": values, "mode": "lines"}
    return {
        "y": values,
        "mode": "lines+markers",
        "marker": {"size": sizes, "opacity": 1, "line": {"width": 0}},
    }


def _values_by_depth(series: Series, depths_m: Sequence[float]) -> dict[float, list[float]]:
    rows = ([value for value in row if value is not None] for row in series.by_depth())
    return {depth_m: row for depth_m, row in zip(depths_m, rows, strict=False) if row}


def _on_axis(view: View, hour: float) -> float:
    """A survey hour as a position on a time axis: milliseconds since 1970 if the survey has dates, or the
    hour.
    """
    time = view.calendar.time_of(hour)
    return round(1_000 * time.timestamp()) if time else round(hour, 3)


def _time_axis(is_dated: bool) -> Figure:
    kind, title = ("date", "UTC") if is_dated else ("linear", "survey hour")
    return {"type": kind, "title": {"text": title}, "automargin": True}


def figure_of(traces: list[Figure], layout: Figure) -> Figure:
    common = {
        "margin": {"l": 55, "r": 10, "t": 10, "b": 40},
        "font": {"family": "system-ui, sans-serif", "color": "#5a6877"},
        "hoverlabel": {"namelength": -1},  # or plotly.js would cut a long name, even inside an escape
        "showlegend": True,
        "legend": {
            "orientation": "h",
            "x": 0,
            "y": 1.01,
            "yanchor": "bottom",
            "itemsizing": "constant",
            "traceorder": "normal",
        },
    }
    return {"data": traces, "layout": common | layout}
