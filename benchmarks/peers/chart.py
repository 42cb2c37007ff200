"""The trials as a chart: a panel for each kind of figure, a line for each entrant, and the limit if any."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from statistics import median
from typing import NamedTuple

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

from benchmarks.peers.entrants import ENTRANTS
from benchmarks.peers.table import KIB, column
from benchmarks.peers.trial import Row
from frostline.formats.survey import FLASH_BYTES
from frostline.sim.scenario.resolved import ResolvedScenario

_COLOURS = "#9ecae1", "#2171b5", "#d95f02"
_VAULT_BAND = "#f0f0f0"
_LABEL_BOX = {"facecolor": "white", "edgecolor": "none", "pad": 0.5}  # or a limit's line strikes it through


class _Panel(NamedTuple):
    title: str
    series: dict[str, list[list[float]]]  # by entrant, then by seed
    limit: tuple[str, float] | None = None
    logarithmic: bool = True


def draw_chart(
    trials: Mapping[str, Sequence[Row]], season: ResolvedScenario, floor: float, path: Path
) -> None:
    def columns(field: str, unit: int = 1) -> list[list[float]]:
        return [column(rows, field, unit) for rows in trials.values()]

    panels = (
        _Panel(
            "Frames a mote-hour",
            {"mean": columns("frames"), "busiest 1%": columns("busiest_frames")},
            ("cut-set floor", floor),
        ),
        _Panel("Energy, mJ a mote-hour", {"mean": columns("energy_mj"), "busiest 1%": columns("busiest_mj")}),
        _Panel(
            "Flash for 48 hours, KiB", {"mean": columns("flash_bytes", KIB)}, ("budget", FLASH_BYTES / KIB)
        ),
        _Panel(
            "Motes needed to decode all",
            {kind: columns(f"needed_{kind}") for kind in ("random", "patch", "adversary")},
            ("quorum", season.quorum),
            logarithmic=False,
        ),
    )
    figure = Figure(figsize=(13, 2 + 0.62 * len(trials)), layout="constrained")
    figure.suptitle(
        f"{len(season.basin):,} motes, {season.readings_per_hour:,} readings an hour. Shorter is better."
        " Bars are medians, and whiskers the range of the seeds.\n"
        "Only the vault (shaded) pays for its routes, tags and seals."
    )
    panes = figure.subplots(1, len(panels), sharey=True)
    for pane, panel in zip(panes, panels, strict=True):
        _draw_panel(pane, panel)
        for place, name in enumerate(trials):
            if not ENTRANTS[name].peer:
                pane.axhspan(place - 0.5, place + 0.5, color=_VAULT_BAND, zorder=0)
    panes[0].set_yticks(range(len(trials)), [ENTRANTS[name].title.replace(", ", ",\n") for name in trials])
    panes[0].set_ylim(len(trials) - 0.5, -0.5)
    figure.savefig(path, dpi=100, metadata={"Software": None})


def _draw_panel(pane: Axes, panel: _Panel) -> None:
    height = 0.8 / max(len(panel.series), 2)
    for number, (label, entrants) in enumerate(panel.series.items()):
        offset = (number - (len(panel.series) - 1) / 2) * height
        places = [place + offset for place in range(len(entrants))]
        medians = [median(seeds) for seeds in entrants]
        below = [median(seeds) - min(seeds) for seeds in entrants]
        above = [max(seeds) - median(seeds) for seeds in entrants]
        bars = pane.barh(places, medians, height, xerr=[below, above], label=label, color=_COLOURS[number])
        pane.bar_label(bars, [f"{value:,.0f}" for value in medians], padding=2, fontsize=8, bbox=_LABEL_BOX)
    if panel.limit:
        label, value = panel.limit
        pane.axvline(value, color="black", linestyle=":", linewidth=1, label=f"{label}: {value:.3g}")
    most = max(max(seeds) for entrants in panel.series.values() for seeds in entrants)
    if panel.logarithmic:
        pane.set(xscale="log", xlim=(1, 3.5 * most), xlabel="logarithmic scale")
        pane.xaxis.set_minor_formatter(NullFormatter())
    else:
        pane.set_xlim(0, 1.18 * most)
    pane.xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    pane.set_title(panel.title, fontsize=11)
    pane.spines[["top", "right"]].set_visible(False)
    pane.tick_params(axis="y", length=0)
    pane.legend(loc="upper center", bbox_to_anchor=(0.5, -0.08), ncols=2, frameon=False, fontsize=9)
