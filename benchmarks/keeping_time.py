"""Time for each pair of neighbours (`csl`) against one time for the whole mesh (`csl-mesh`), as a table.

Each cell is the median of the seeds, with the worst in brackets. journal/keeping-time.md discusses it.
All of it takes about an hour and a half of one core.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import product
from pathlib import Path
from statistics import median

import click

from benchmarks.reference_run import Measured, Run, Table, measure_all
from benchmarks.weathers.seasons import START, WEATHERS, crew_faults
from frostline.cli.main import main
from frostline.cli.options import jobs_option, seeds_option
from frostline.compiled import restart_compiled
from frostline.sim.scenario.reference import reference_basin

_RADIOS = "board", "cc2420"
_LINK_LAYERS = "csl", "csl-mesh"
_CORNER = {"x": 0, "y": 0, "fraction": 0.2}  # too few to seal by themselves
# What a mote spends on knowing when to call and whom, beside its samples and its frames.
_TIMING = "sync", "waking", "woken", "keep-alive", "discovery"


def _partition(hours: float) -> list[Table]:
    return [{"kind": "partition", "at": START, "until": START + hours, "disc": _CORNER}]


# By name: the hours, and the faults. The crew's depend on the basin.
TRIALS: dict[str, tuple[int, list[Table]]] = {
    "fair": (24, []),
    "partition-10": (16, _partition(10)),
    "partition-3": (9, _partition(3)),
    "reboots": (7, WEATHERS["reboots"].faults),
    "blackout": (7, WEATHERS["blackout"].faults),
    "crew": (6, []),
    "jumps": (
        8,
        [
            {"kind": "skew", "at": START, "hours": 0.3137, "fraction": 0.05},
            {"kind": "skew", "at": START + 1, "hours": -0.7713, "fraction": 0.05},
            {"kind": "skew", "at": START + 2, "hours": 0.1171, "disc": _CORNER},
        ],
    ),
}


def run_of(trial: str, radio: str, link_layer: str, motes: int, seed: int) -> Run:
    hours, faults = TRIALS[trial]
    if trial == "crew":
        faults = crew_faults(reference_basin(motes, "rough", seed)[0][:, 0])
    return Run(motes, seed, hours, {"model": radio, "link_layer": link_layer}, faults)


@click.command(help=__doc__)
@click.option("--only", type=click.Choice(list(TRIALS)), multiple=True, help="It may be given several times.")
@click.option("--motes", default=300, help="Of a reference basin, with k in proportion.")
@seeds_option("1..3")
@jobs_option
@click.option("--out", type=Path, default=Path("build/keeping-time.jsonl"), help="The file of results.")
def keeping_time(only: tuple[str, ...], motes: int, seeds: range, jobs: int | None, out: Path) -> None:
    rows = list(product(only or TRIALS, _RADIOS, _LINK_LAYERS))
    results = iter(measure_all([run_of(*row, motes, seed) for row in rows for seed in seeds], out, jobs))
    headings = (
        "busiest 1%",
        "mean",
        "of it, timing",
        "sealed in 90 min, %",
        "last late seal, hour",
        "breached",
    )
    click.echo(
        f"| | radio | link layer | {' | '.join(headings)} |\n|{' --- |' * 3}{' --: |' * len(headings)}"
    )
    for row in rows:
        click.echo(f"| {' | '.join([*row, *_cells([next(results) for _ in seeds])])} |")


def _cells(runs: Sequence[Measured]) -> Iterator[str]:
    def cell(values: list[float], worst: Callable[[list[float]], float] = max, digits: int = 0) -> str:
        return f"{median(values):.{digits}f} ({worst(values):.{digits}f})"

    yield cell([run.busiest_mj for run in runs])
    yield cell([run.mean_mj for run in runs])
    yield cell([sum(run.mean_mj_by_purpose.get(purpose, 0) for purpose in _TIMING) for run in runs])
    yield cell([100 * run.in_time for run in runs], min, 1)
    late = [run.last_late_seal_hour for run in runs]
    yield cell(late, digits=1) if any(late) else ""
    breached = [promise for run in runs for promise in run.breached]
    yield "; ".join(f"{promise} in {breached.count(promise)}" for promise in sorted(set(breached)))


if __name__ == "__main__":
    restart_compiled()
    main(keeping_time)
