"""The map and its layers, as the JSON that plotly.js draws."""

from collections.abc import Callable, Mapping, Sequence

from frostline.assessment.motes import Defect, MoteFigures
from frostline.assessment.view import View
from frostline.report.basin_map import Style
from frostline.report.charts import BLUE, GREY, ORANGE, PALE, PURPLE, RED
from frostline.report.states import STATES, VISIT_STYLES, style_of_visit
from frostline.watch.figures import FROZEN_TO_THAWED, GROUND, INK, Figure, as_text, figure_of

_SYMBOLS = {
    "dot": "circle",
    "speck": "circle",
    "ring": "circle-open",
    "cross": "x-thin-open",
    "diamond": "diamond",
}
_SMALL = 0.6  # of a dot's size, for the motes that need no attention
_COLOUR_BAR = {
    "orientation": "h",
    "x": 0,
    "xanchor": "left",
    "y": 1,
    "ypad": 2,
    "len": 0.7,
    "nticks": 4,
    "thickness": 8,
    "outlinewidth": 0,
}
_FINE = Style("fine", PALE, "speck")
_NO_FIGURE = Style("no figure", PALE, "ring")
_BY_THE_OFFICE = Style("heard", BLUE, "dot"), Style("unknown", GREY, "ring"), Style("silent", RED, "cross")
_DEFECTS = (
    Style(Defect.DESTROYED.value, "#4a5563", "cross"),
    Style(Defect.DRAINED.value, RED, "cross"),
    Style(Defect.SILENT.value, "#4a5563", "cross"),
    Style(Defect.BATTERY.value, ORANGE, "diamond"),
    Style(Defect.FLASH.value, RED, "diamond"),
    Style(Defect.NO_LINK.value, PURPLE, "ring"),
)


def layers_of(view: View) -> list[str]:
    """The map's layers for which this view has the figures. The page opens on the first."""
    sources: dict[str, object] = {"State": view.mesh, "Office": view.office, "Drone": view.archive}
    sources |= {"Temperature": view.metadata.probe}
    return [*(layer for layer, source in sources.items() if source), "Battery", "Replace"]


def map_figure(view: View, layer: str, depth: int, selected: int | None) -> Figure | None:
    """The map of one layer, or None if the motes have no places.

    The page scales the markers, whose sizes here are relative.
    """
    if not view.placed:
        return None
    if layer == "State":
        traces = _classes(view, STATES, lambda mote: mote.state)
    elif layer == "Office":
        states = dict(enumerate(view.office.states if view.office else ()))
        traces = _classes(view, _BY_THE_OFFICE, lambda mote: states.get(mote.mote, "unknown"))
    elif layer == "Drone":
        traces = _classes(
            view, VISIT_STYLES, lambda mote: style_of_visit(mote.visit, mote.is_newly_met).label
        )
    elif layer == "Temperature":
        traces = _temperatures(view, depth)
    elif layer == "Battery":
        traces = _batteries(view)
    else:
        styles = _FINE, *_DEFECTS
        traces = _classes(view, styles, lambda mote: mote.defect.value if mote.defect else _FINE.label)
    roots = (
        {one.root for one in view.mesh.rounds if one.outcome == "under way"}
        if view.mesh and view.mesh.phase != "stopped"
        else set()
    )
    for label, motes, symbol in ("root of a round", roots, "star"), ("selected", {selected}, "square-open"):
        if chosen := [mote for mote in view.placed if mote.mote in motes]:
            marker = {
                "symbol": symbol,
                "color": INK,
                "size": 14,
                "line": {"width": 2 * (symbol != "star")},
            }
            traces.append(_points(view, label, chosen, marker, [label] * len(chosen)) | {"meta": None})
    axis = {"zeroline": False, "gridcolor": "#fff", "ticksuffix": " m", "exponentformat": "none"}
    layout = {"xaxis": axis, "yaxis": axis | {"scaleanchor": "x"}, "plot_bgcolor": GROUND}
    # The legend is the page's own. plotly.js would resize the map whenever its own gained a row.
    fixed = {"showlegend": False, "margin": {"l": 55, "r": 4, "t": 42, "b": 24, "autoexpand": False}}
    return figure_of(traces, layout | fixed | {"hovermode": "closest"})


def _classes(
    view: View, styles: Sequence[Style], label_of: Callable[[MoteFigures], str | None]
) -> list[Figure]:
    groups = ((style, [mote for mote in view.placed if label_of(mote) == style.label]) for style in styles)
    return [_styled(view, style, motes) for style, motes in groups if motes]


def _styled(view: View, style: Style, motes: list[MoteFigures]) -> Figure:
    marker = {"color": style.colour, "symbol": _SYMBOLS[style.shape]}
    trace = _points(view, f"{style.label} {len(motes):,}", motes, marker, [style.label] * len(motes))
    return trace | {"meta": _SMALL if style.shape == "speck" else 1}


def _batteries(view: View) -> list[Figure]:
    percents = {one.mote: one.battery_percent and round(one.battery_percent, 2) for one in view.placed}
    if any(percent is not None for percent in percents.values()):
        # A fixed scale, or batteries that differ by a hundredth of a percent would look far apart.
        return _scale(view, "charge left", "%", percents, {"colorscale": "Viridis", "cmin": 0, "cmax": 100})
    voltages = {one.mote: one.battery_mv for one in view.placed}
    return _scale(view, "voltage", " mV", voltages, {"colorscale": "Viridis"})


def _temperatures(view: View, depth: int) -> list[Figure]:
    depth_m = view.metadata.probe.depths_m[depth] if view.metadata.probe else 0
    latest = {one.mote: one.by_depth[depth_m] for one in view.temperatures if depth_m in one.by_depth}
    values = {one.mote: latest.get(one.mote) for one in view.placed}
    marker = {"colorscale": FROZEN_TO_THAWED, "cmid": 0, "line": {"color": GREY, "width": 0.5}}
    return _scale(view, "latest temperature", " °C", values, marker)


def _scale(
    view: View, name: str, unit: str, values: Mapping[int, float | None], marker: Figure
) -> list[Figure]:
    """The map's traces that colour each mote by its value, drawn over the motes that have none."""
    traces = []
    if unknown := [one for one in view.placed if values[one.mote] is None]:
        traces.append(_styled(view, _NO_FIGURE, unknown))
    if known := [one for one in view.placed if values[one.mote] is not None]:
        coloured = marker | {
            "color": [values[one.mote] for one in known],
            "colorbar": _COLOUR_BAR | {"ticksuffix": unit},
        }
        says = [f"{values[one.mote]:g}{unit}" for one in known]
        traces.append(_points(view, f"{name} {len(known):,}", known, coloured, says))
    return traces


def _points(view: View, name: str, motes: list[MoteFigures], marker: Figure, says: list[str]) -> Figure:
    places_m = [place_m for mote in motes if (place_m := view.places_m[mote.mote])]
    return {
        "type": "scatter",
        "mode": "markers",
        "name": name,
        "x": [round(x, 1) for x, _ in places_m],
        "y": [round(y, 1) for _, y in places_m],
        "customdata": [mote.mote for mote in motes],
        "hovertext": [
            f"<b>mote {as_text(view.geography.label(mote.mote))}</b><br>{view.where(mote.mote)}<br>{words}"
            for mote, words in zip(motes, says, strict=True)
        ],
        "hoverinfo": "text",
        "marker": marker,
        "meta": 1,
    }
