"""The rows as a chart: a line of panels for each way of growing, and a panel for each cost."""

from collections.abc import Mapping, Sequence
from math import pi, sqrt
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

from benchmarks.scale.trial import Row, Size
from frostline.formats.survey import FLASH_BYTES, FRAME_BYTES, FRAMES_PER_HOUR, PAYLOAD_BYTES

# Colour and marker size: the three often coincide.
_SERIES = {"mean": ("#6baed6", 11), "busiest 1%": ("#08519c", 7), "worst": ("#d95f02", 3.5)}
_COSTS = {
    "flash_kib": ("flash for a full window, KiB", FLASH_BYTES / 1024),
    "frames": ("frames a mote-hour", FRAMES_PER_HOUR),
    "energy_mj": ("energy, mJ a mote-hour", None),
}
_NEIGHBOURS = 10


def rim_frames(size: Size) -> float:
    """The √n bound: the least that a mote on the rim of a quarter of the basin sends, on average.

    In units of a mote's area, that disc has radius √(n/4π) and a frame carries √(10/π). The motes within that
    range of the rim must pass on the quarter's readings.
    """
    rim = 2 * pi * sqrt(size.motes / (4 * pi)) * sqrt(_NEIGHBOURS / pi)
    return size.k / 4 * PAYLOAD_BYTES / FRAME_BYTES / rim


def draw_chart(growths: Mapping[str, Sequence[Size]], rows: Mapping[Size, Row], path: Path) -> None:
    figure = Figure(figsize=(13, 8), layout="constrained")
    lines = figure.subplots(len(growths), len(_COSTS), sharey="col")
    for panes, (growth, sizes) in zip(lines, growths.items(), strict=True):
        motes, bound = [size.motes for size in sizes], [rim_frames(size) for size in sizes]
        for pane, (cost, (title, budget)) in zip(panes, _COSTS.items(), strict=True):
            columns = list(zip(*(getattr(rows[size], cost) for size in sizes), strict=True))
            for (label, (colour, marker)), values in zip(_SERIES.items(), columns, strict=True):
                pane.plot(motes, values, "o-", color=colour, markersize=marker, label=label)
            if budget:
                pane.axhline(budget, color="black", linestyle=":", label="budget")
            if cost == "flash_kib":
                pane.set_ylim(0, 1.1 * FLASH_BYTES / 1024)
            else:
                slope = [columns[0][0] * sqrt(count / motes[0]) for count in motes]
                pane.plot(motes, slope, "--", color="grey", label="growth as √n")
            if cost == "frames":
                pane.set_yscale("log")
                pane.plot(motes, bound, "-.", color="seagreen", label="least for a rim mote, by any protocol")
            _dress(pane, f"{growth}: {title}", motes)
    lines[0][-1].set_ylim(bottom=0)
    figure.legend(
        *lines[0][1].get_legend_handles_labels(), loc="outside lower center", ncols=6, frameon=False
    )
    figure.savefig(path, dpi=100, metadata={"Software": None})


def _dress(pane: Axes, title: str, motes: Sequence[int]) -> None:
    pane.set(xscale="log", xlabel="motes")
    pane.set_xticks(motes)
    pane.set_title(title, fontsize=11)
    pane.spines[["top", "right"]].set_visible(False)
    pane.xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    pane.yaxis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    pane.xaxis.set_minor_formatter(NullFormatter())
    pane.yaxis.set_minor_formatter(NullFormatter())
