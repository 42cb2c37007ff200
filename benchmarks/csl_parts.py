"""What does each part of the link layer `csl` gain by itself? Plays it on the board without one at a time.

Each cell has the seeds in order. journal/csl.md discusses the table.
A part is taken out by patching the source, so the compiled simulator cannot be used.
"""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import product
from typing import NamedTuple
from unittest.mock import patch

import click

from benchmarks.keeping_time import TRIALS
from benchmarks.reference_run import Measured, Run, measure
from frostline.audit.sweep import sweep
from frostline.cli.main import main
from frostline.cli.options import jobs_option, seeds_option
from frostline.mote.link_layers.csl.clock_model import BARE, ClockModel
from frostline.mote.link_layers.csl.timing import CYCLE, DRIFT_MAX, STANDBY

_PACKAGE = "frostline.mote.link_layers"
_FAIR_HOURS = 10  # from midnight, so that every mote's sunrise is in it


def _nothing(*_: object) -> None:
    pass


def _error_by_tolerance(clock: ClockModel, time: float) -> float:
    """A guard is twice this, so it is as wide as two crystals can drift apart."""
    return 1 + DRIFT_MAX * max(time - clock.at, 0.0) / 2


# By the part that is left out: what is replaced, and by what.
PATCHES: dict[str, dict[str, object]] = {
    "nothing": {},
    "fitted-guards": {"csl.clock_model.ClockModel.error_at": _error_by_tolerance},
    "compensation": {"csl.link_clock.LinkClock.note_temperature": _nothing, "csl.layer.COMPENSATED": BARE},
    "direct-calls": {"csl.aim._DIRECT_GUARD": -1},
    "preambles": {"csl.aim.PREAMBLE_GUARD": -1, "csl.caller.PREAMBLE_GUARD": -1},
    "back-off": {"csl.caller._BACK_OFF_SAMPLES": 2},
    "follow-up": {"csl.sampler.Sampler.follow_up": _nothing, "csl.caller.SLOW": STANDBY + 1},
    "shared-trains": {"csl.layer.Csl.can_share": _nothing},
    "idle-keep-alives": {"csl.keep_alive._IDLE": 10_000 * CYCLE},
    "snapshot": {"csl.snapshot.resume": _nothing},
    "partial-sweeps": {"csl.search.Search.take_partial": _nothing},
}


class Case(NamedTuple):
    """One run."""

    without: str
    seed: int


@contextmanager
def without_part(part: str) -> Iterator[None]:
    """It raises `AttributeError` if the link layer no longer has what is to be replaced."""
    with ExitStack() as patches:
        for name, replacement in PATCHES[part].items():
            patches.enter_context(patch(f"{_PACKAGE}.{name}", replacement))
        yield


def measure_without(trial: str, motes: int, case: Case) -> tuple[Case, Measured]:
    hours, faults = (_FAIR_HOURS, []) if trial == "fair" else TRIALS[trial]
    with without_part(case.without):
        return case, measure(Run(motes, case.seed, hours, {"model": "board"}, faults))


@click.command(help=__doc__)
@click.option("--without", type=click.Choice(list(PATCHES)), multiple=True, help="By default, each in turn.")
@click.option("--trial", type=click.Choice(["fair", "blackout", "reboots", "partition-10"]), default="fair")
@click.option("--motes", default=300, help="Of a reference basin, with k in proportion.")
@seeds_option("1..3")
@jobs_option
def csl_parts(without: tuple[str, ...], trial: str, motes: int, seeds: range, jobs: int | None) -> None:
    parts = without or tuple(PATCHES)
    cases = [Case(part, seed) for part, seed in product(parts, seeds)]
    results = dict(sweep(partial(measure_without, trial, motes), cases, jobs))
    click.echo("| without | busiest 1% | mean mote | sealed in 90 minutes, % | promises breached |")
    click.echo("| --- | --: | --: | --: | --- |")
    for part in parts:
        runs = [results[Case(part, seed)] for seed in seeds]
        cells = (
            [f"{run.busiest_mj:.0f}" for run in runs],
            [f"{run.mean_mj:.0f}" for run in runs],
            [f"{100 * run.in_time:.1f}" for run in runs],
            sorted({promise for run in runs for promise in run.breached}),
        )
        click.echo(f"| {part} | {' | '.join(map(', '.join, cells))} |")


if __name__ == "__main__":
    main(csl_parts)
