"""Simulate one scenario at several sizes and seeds, and print a CSV row of figures for each as it ends.

    .venv/bin/python benchmarks/sizes.py scenarios/calm.toml --motes 1000 --motes 3000 --seeds 1..8 --hours 4

k stays as it is unless --in-proportion. The scenario must give `motes`, not a layout.
"""

import csv
import dataclasses
import sys
import tempfile
import tomllib
from functools import partial
from itertools import product
from pathlib import Path

import click

from frostline.audit.sweep import sweep
from frostline.cli.main import main
from frostline.cli.options import jobs_option, scheduler_option, seeds_option
from frostline.cli.radio_options import radio_options
from frostline.cli.run import hours_option, protocol_option
from frostline.compiled import restart_compiled
from frostline.record.figures import Figures, figures_of
from frostline.sim.scenario.resolve import load_scenario, resolve_scenario
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator


@click.command(help=__doc__)
@click.argument("scenario", type=click.Path(path_type=Path))
@click.option(
    "--motes", "counts", type=click.IntRange(1), multiple=True, help="A size; give it again for more."
)
@click.option("--in-proportion", is_flag=True, help="Let k grow with the number of motes.")
@seeds_option("1")
@protocol_option
@radio_options
@hours_option
@jobs_option
@scheduler_option
def sizes(
    scenario: Path,
    counts: tuple[int, ...],
    in_proportion: bool,
    seeds: range,
    protocol: str,
    radio: str | None,
    link_layer: str | None,
    hours: float | None,
    jobs: int | None,
    scheduler: str | None,
) -> None:
    usual = load_scenario(scenario)
    table = tomllib.loads(scenario.read_text())
    seasons = []
    for motes, seed in product(sorted(counts, reverse=True) or [len(usual.basin)], seeds):  # longest first
        changes = {"seed": seed, "basin": table["basin"] | {"motes": motes}}
        if in_proportion:
            changes["readings_per_hour"] = round(usual.readings_per_hour * motes / len(usual.basin))
        seasons.append(resolve_scenario(table | changes, scenario).on_radio(radio, link_layer))
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["motes", "k", "seed", *(field.name for field in dataclasses.fields(Figures))])
    for row in sweep(partial(_row_of, protocol, hours), seasons, jobs, scheduler):
        writer.writerow(round(figure, 2) for figure in row)
        sys.stdout.flush()


def _row_of(protocol: str, hours: float | None, season: ResolvedScenario) -> tuple[float, ...]:
    with tempfile.TemporaryDirectory() as folder:
        Simulator(season, Path(folder), protocol).run(hours)
        figures = dataclasses.astuple(figures_of(Path(folder)))
    return len(season.basin), season.readings_per_hour, season.seed, *figures


if __name__ == "__main__":
    restart_compiled()
    main(sizes)
