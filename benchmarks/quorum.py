"""Simulate one scenario at several quorums, print a table of what each cost, and chart it.

    .venv/bin/python -m benchmarks.quorum scenarios/calm.toml --chart runs/quorum.png

The scenario settles all else, its radio too.
Let it run for longer than its window, so that the flash is full: calm.toml takes 15 to 20 minutes of a core
for each quorum.
"""

import tempfile
import tomllib
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import click
from matplotlib.figure import Figure
from matplotlib.ticker import NullLocator, StrMethodFormatter

from frostline.audit.sweep import sweep
from frostline.cli.main import main
from frostline.cli.options import jobs_option
from frostline.cli.run import hours_option
from frostline.compiled import restart_compiled
from frostline.formats.survey import FLASH_BYTES
from frostline.mote.batch_shape import BatchShape
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.sizes import shape_of
from frostline.record.figures import Figures, figures_of
from frostline.sim.scenario.resolve import load_scenario, resolve_scenario
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator

_QUORUM_PER_READING = (0.25, 0.375, 0.5, 0.75, 1.15, 1.75)  # of k: from 200 to 1,400 at k = 800
_HEADINGS = (
    *("quorum", "field", "symbols", "busiest 1%, mJ", "mean, mJ", "flash, KiB"),
    *("most frames in 60 min", "99% sealed within, min"),
)
_DARK, _LIGHT = "#08519c", "#6baed6"


class Row(NamedTuple):
    """One quorum, the batches that the motes chose for it, and what the run cost."""

    quorum: int
    shape: BatchShape
    figures: Figures

    @property
    def field(self) -> str:
        return f"GF({256**self.shape.degree:,})"

    @property
    def flash_kib(self) -> float:
        return self.figures.most_flash_bytes / 1024

    def cells(self) -> tuple[str, ...]:
        figures = self.figures
        costs = figures.busiest_mj, figures.mean_mj, self.flash_kib
        numbers = self.shape.generation_size, *costs, figures.peak_frames, figures.seal_p99_minutes
        return f"{self.quorum:,}", self.field, *(f"{number:,.0f}" for number in numbers)


@click.command(help=__doc__)
@click.argument("scenario", type=Path)
@click.option("--quorum", "quorums", type=int, multiple=True, help="Give it again for more. By default, six.")
@click.option("--chart", type=Path, default="quorum.png", help="Where to draw it; quorum.png by default.")
@hours_option
@jobs_option
def quorum(
    scenario: Path, quorums: Sequence[int], chart: Path, hours: float | None, jobs: int | None
) -> None:
    usual = load_scenario(scenario)
    table = tomllib.loads(scenario.read_text())
    quorums = quorums or [round(share * usual.readings_per_hour) for share in _QUORUM_PER_READING]
    seasons = [resolve_scenario(table | {"quorum": one}, scenario) for one in sorted(set(quorums))]
    rows = []
    for row in sweep(partial(_measure, hours), seasons, jobs):
        click.echo(f"quorum {row.quorum:,}: busiest 1% {row.figures.busiest_mj:.1f} mJ", err=True)
        rows.append(row)
    rows.sort(key=lambda row: row.quorum)
    for cells in (_HEADINGS, ("--:",) * len(_HEADINGS), *(row.cells() for row in rows)):
        click.echo(f"| {' | '.join(cells)} |")
    size = f"{len(usual.basin):,} motes, {usual.readings_per_hour:,} readings an hour"
    _draw(rows, f"{usual.name}: {size}, {usual.last_hour(hours):g} hours", chart)


def _measure(hours: float | None, season: ResolvedScenario) -> Row:
    with tempfile.TemporaryDirectory() as folder:
        simulator = Simulator(season, Path(folder), DEFAULT_PROTOCOL)
        simulator.run(hours)
        shape = shape_of(simulator.survey.config_of(0))
        return Row(season.quorum, shape, figures_of(Path(folder)))


def _draw(rows: Sequence[Row], title: str, path: Path) -> None:
    figure = Figure(figsize=(11, 4.5), layout="constrained")
    figure.suptitle(title)
    energy, flash = figure.subplots(1, 2)
    quorums = [row.quorum for row in rows]
    lines = (
        (energy, "busiest 1%", _DARK, [row.figures.busiest_mj for row in rows]),
        (energy, "mean", _LIGHT, [row.figures.mean_mj for row in rows]),
        (flash, "fullest mote", _DARK, [row.flash_kib for row in rows]),
    )
    for pane, label, colour, values in lines:
        pane.plot(quorums, values, "o-", color=colour, label=label)
        for point in zip(quorums, values, strict=True):
            pane.annotate(f"{point[1]:,.0f}", point, xytext=(0, 7), textcoords="offset points", ha="center")
    flash.axhline(FLASH_BYTES / 1024, color="black", linestyle=":", label="budget")
    for pane, unit in (energy, "radio energy, mJ a mote-hour"), (flash, "flash, KiB"):
        pane.set(xscale="log", xlabel="quorum: any so many motes decode", ylabel=unit, xticks=quorums)
        pane.set_ylim(0, 1.1 * pane.get_ylim()[1])
        pane.xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
        pane.xaxis.set_minor_locator(NullLocator())
        pane.spines[["top", "right"]].set_visible(False)
        pane.legend(loc="lower left", frameon=False)
    figure.savefig(path, dpi=100, metadata={"Software": None})


if __name__ == "__main__":
    restart_compiled()
    main(quorum)
