"""Measure how many readings an hour a mesh seals in time on rough ground, with no fault.

    .venv/bin/python -m benchmarks.capacity 3000:1199 3000:1600 1000:1199:600

Each case is MOTES:K, or MOTES:K:QUORUM. It is played even if `mote/settings.py` would refuse it, with k
readings offered in every hour. The capacity there is set from these rows, so measure again when the
round changes. A case of 3,000 motes takes about ten minutes of a core, compiled.
"""

import tempfile
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import click

from frostline.audit.sweep import sweep
from frostline.cli.main import main
from frostline.cli.options import jobs_option
from frostline.compiled import restart_compiled
from frostline.csv_files import rows_of
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.figures import figures_of
from frostline.testbed.scenario.resolve import resolve_scenario
from frostline.testbed.scenario.resolved import ResolvedScenario
from frostline.testbed.sim.simulator import Simulator

_IN_TIME_HOURS = 1.5  # promise 7
_HEADINGS = "motes", "k", "quorum", "seed", "sealed in 90 min", "sealed an hour", "most frames in 60 min"


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, required=True)
@click.option("--radio", type=click.Choice(["ideal", "cc2420", "board"]), default="board")
@click.option("--hours", type=float, default=4.5, help="Of each run; 4.5 by default.")
@click.option("--seed", "seeds", type=int, multiple=True, default=[1], help="Give it again for more.")
@jobs_option
def capacity(cases: Sequence[str], radio: str, hours: float, seeds: Sequence[int], jobs: int | None) -> None:
    seasons = [_season(seed, hours, radio, *map(int, case.split(":"))) for case in cases for seed in seeds]
    click.echo(f"| {' | '.join(_HEADINGS)} |\n{'| --: ' * len(_HEADINGS)}|")
    for cells in sweep(_measure, seasons, jobs):
        click.echo(f"| {' | '.join(cells)} |")


def _season(
    seed: int, hours: float, radio: str, motes: int, k: int, quorum: int | None = None
) -> ResolvedScenario:
    ground = {"basin": {"motes": motes, "shape": "reference"}, "radio": {"shadowing": "rough"}}
    light = resolve_scenario(
        {"name": "capacity", "seed": seed, "hours": hours, "readings_per_hour": 1, **ground}
    )
    return replace(light, readings_per_hour=k, chosen_quorum=quorum).on_radio(radio).fully_loaded()


def _measure(season: ResolvedScenario) -> list[str]:
    with tempfile.TemporaryDirectory() as folder:
        Simulator(season, Path(folder), DEFAULT_PROTOCOL).run(None)
        ledger, figures = rows_of(Path(folder, "ledger.csv")), figures_of(Path(folder))
    owed = [row for row in ledger if float(row["at"]) <= season.hours - _IN_TIME_HOURS]
    in_time = sum(float(row["sealed_at"] or "inf") - float(row["at"]) <= _IN_TIME_HOURS for row in owed)
    settings = len(season.basin), season.readings_per_hour, season.quorum, season.seed
    rates = figures.sealed / season.hours, figures.peak_frames
    return [
        *(f"{one:,}" for one in settings),
        f"{in_time / len(owed):.1%}",
        *(f"{one:,.0f}" for one in rates),
    ]


if __name__ == "__main__":
    restart_compiled()
    main(capacity)
