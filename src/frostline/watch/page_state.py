"""All that the page shows of a view: the HTML of its panels and the JSON of its figures."""

import re
from collections.abc import Mapping
from typing import Any

import jinja2

from frostline.assessment.outlook import outlook_of
from frostline.assessment.profiles import LISTED_MAX, MoteReadings, latest_of, series_of
from frostline.assessment.risks import answer_of
from frostline.assessment.view import View
from frostline.assessment.watcher import Watcher
from frostline.exports.boreholes import name_flags
from frostline.office.alarms import describe
from frostline.watch import figures
from frostline.watch.map_figure import layers_of, map_figure
from frostline.watch.site_panels import site_state, station_named

# Of panels.html.
_PANELS = "header", "map", "mote", "readings", "compare", "hours", "replace", "tiles", "rounds", "pending"


def page_state(
    watcher: Watcher, view: View, templates: jinja2.Environment, chosen: Mapping[str, str]
) -> dict[str, Any]:
    """All that the page shows of this view.

    The reader may have `chosen` a `layer` of the map, its `depth`, a `mote`, and others to `compare`.
    """
    layers = layers_of(view)
    layer = next((name for name in layers if name == chosen.get("layer")), layers[0])
    depths_m = view.metadata.probe.depths_m if view.metadata.probe else ()
    depth = next((depth for depth in range(len(depths_m)) if str(depth) == chosen.get("depth")), 0)
    mote = view.find_mote(chosen.get("mote") or _mote_of_station(view, chosen.get("station", "")))
    readings = MoteReadings() if mote is None else watcher.readings_of(view, mote)
    home, series = [one for one in readings.singled_out if one.is_home], series_of(readings)
    the_map = map_figure(view, layer, depth, mote)
    temperatures = figures.temperature_figure(readings, series, depths_m)
    others = _named_in(chosen.get("compare", ""), view)
    compared = _compared(mote, list(others.values()))
    of_each = {one: readings if one == mote else watcher.readings_of(view, one) for one in compared}
    boreholes = {view.geography.label(one): series_of(its_own) for one, its_own in of_each.items()}
    by_time, by_depth = figures.comparison_figures(boreholes, depths_m, depth)
    addressed = {"mote": [mote], "compare": list(others.values())}
    context = {
        "outlook": outlook_of(view),
        "answer": answer_of(view),
        "compared": dict(zip(compared, figures.BOREHOLE_COLOURS, strict=False)),
        "compared_max": len(figures.BOREHOLE_COLOURS),
        "unknown": [name for name, one in others.items() if one is None],
        "plotted": len(by_time["data"]) if by_time else 0,
        "has_means": by_depth is not None,
        "not_compared": sum(not one.is_home for its_own in of_each.values() for one in its_own.singled_out),
        "curves": figures.depth_colours(depths_m) if temperatures else {},
        "flags": list(name_flags(flag for one in readings.singled_out for flag in one.flags)),
        "traces": the_map["data"] if the_map else [],
        "view": view,
        "site": view.site,
        "layer": layer,
        "depth": depth,
        "selected": mote,
        "readings": readings.singled_out,
        "readings_home": readings.home,
        "readings_max": LISTED_MAX,
        "colours": figures.VERDICT_COLOURS,
    }
    panels: Any = templates.get_template("panels.html").make_module(context)
    office: Any = templates.get_template("office.html").make_module({"view": view, "describe": describe})
    of_the_office = {"office": str(office.office_panel()).strip()}
    of_site, station = site_state(view, templates, chosen, mote if chosen.get("mote") else None)
    return {
        "version": view.version,
        "name": view.name,
        "layers": layers,
        "compares_motes": bool(depths_m or not (view.site or view.site_error)),
        "layer": layer,
        "mote": mote,
        "ids": {key: ",".join(map(str, motes)) for key, motes in addressed.items() if None not in motes},
        "place": None if mote is None else view.places_m[mote],
        "panels": {name: str(getattr(panels, f"{name}_panel")()) for name in _PANELS}
        | of_site
        | of_the_office,
        "figures": {
            "map": the_map,
            "station": station,
            "hours": figures.hours_figure(view),
            "rounds": figures.rounds_figure(view),
            "temperatures": temperatures,
            "envelope": figures.envelope_figure(series, latest_of(home) if home else None, depths_m),
            "comparison": by_time,
            "means": by_depth,
        },
    }


def _mote_of_station(view: View, name: str) -> str:
    """The id of the mote that the borehole or sensor `name` was last on, so that picking it also picks that
    mote.
    """
    status = station_named(view, name)
    return str(status.station.deployments[-1].mote) if status else ""


def _named_in(text: str, view: View) -> dict[str, int | None]:
    """Split `text` at commas into motes' names, and find each one's id. A comma within a known
    name is kept.
    """
    with_commas = sorted((name for name in view.geography.names if "," in name), key=len, reverse=True)
    names = re.findall(rf"\s*({'|'.join([*map(re.escape, with_commas), '[^,]*'])})\s*(?:,|$)", text)
    return {name: view.find_mote(name) for name in map(str.strip, names) if name}


def _compared(selected: int | None, others: list[int | None]) -> list[int]:
    """The motes to compare on a chart: the `selected` one and the `others`, or [] if there is only one.

    Their order stays the same when one of the others is selected, so no colour changes.
    """
    named = others if selected in others else [selected, *others]
    motes = dict.fromkeys(mote for mote in named if mote is not None)
    return list(motes)[: len(figures.BOREHOLE_COLOURS)] if len(motes) > 1 else []
