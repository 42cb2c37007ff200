"""`frostline torture`: draw hard seasons from seeds, play them, and check every promise on each."""

import sys
import time
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click

from frostline.cli.check import BREACH
from frostline.cli.run import hour_seconds_option
from frostline.cli.running import protocol_option
from frostline.cli.scripting import print_json
from frostline.cli.sweeping import jobs_option, scheduler_option, seeds_option

if TYPE_CHECKING:
    from frostline.audit.torture.campaign import Outcome

_FAILURES_FOLDER = Path("runs/torture")
_MOST_FAILURES_SHOWN = 4  # of one seed; `frostline check` on its folder shows all


@click.command()
@seeds_option("1..100")
@click.option(
    "--motes", type=click.IntRange(300), default=300, help="At least so many; 3000 makes the budgets bind."
)
@click.option(
    "--ground",
    type=click.Choice(["discs", "shadowed"]),
    default="discs",
    help="Links within a fixed range, or by the shadowing model and fading too.",
)
@jobs_option
@scheduler_option
@click.option("--processes", is_flag=True, help="Use one process a mote, and by default one seed at a time.")
@hour_seconds_option
@protocol_option
@click.option(
    "--keep", type=Path, metavar="DIR", help=f"Keep every seed here. Else failures go to {_FAILURES_FOLDER}."
)
@click.option("--json", "as_json", is_flag=True, help="Print a line of JSON for each seed instead.")
def torture(
    seeds: range,
    motes: int,
    ground: str,
    jobs: int | None,
    scheduler: str | None,
    processes: bool,
    hour_seconds: float | None,
    protocol: str,
    keep: Path | None,
    as_json: bool,
) -> None:
    """Check every promise on seasons of storms drawn from seeds. Exits 1 on any failure.

    For example: frostline torture --seeds 1..8
    """
    from frostline.audit.torture import campaign, play

    if processes:
        playing = partial(play.on_processes, protocol=protocol, hour_seconds=hour_seconds)
    else:
        playing = partial(play.in_simulator, protocol=protocol)
    options = f" --motes {motes} --ground {ground} --protocol {protocol}" + " --processes" * processes
    options += f" --hour-seconds {hour_seconds:g}" if hour_seconds else ""
    jobs = jobs or (1 if processes else None)
    began_s, counted = time.monotonic(), []
    parent = keep or _FAILURES_FOLDER
    shadowed = ground == "shadowed"
    for outcome in campaign.torture(
        seeds, playing, parent, keep is not None, jobs, scheduler, motes, shadowed
    ):
        if as_json:
            print_json(asdict(outcome) | {"folder": str(outcome.folder), "counts": outcome.counts})
        else:
            _print_outcome(outcome, options)
        counted += [outcome] * outcome.counts
    failed = sorted(outcome.seed for outcome in counted if outcome.failures)
    margins = [outcome.figure("2", "margin") for outcome in counted if outcome.quorums]
    click.echo(
        f"{len(counted):,} of {len(seeds):,} seeds counted, {len(failed):,} failed;"
        f" {sum(outcome.sealed for outcome in counted):,} readings sealed,"
        f" {sum(outcome.quorums for outcome in counted):,} quorums decoded,"
        f" least margin {min(margins, default=0):+} motes; {time.monotonic() - began_s:,.0f} s",
        err=as_json,
    )
    if failed:
        click.echo(f"failed: {' '.join(map(str, failed))}", err=as_json)
    if failed or len(counted) < len(seeds):
        sys.exit(BREACH)


def _print_outcome(outcome: "Outcome", options: str) -> None:
    verdict = "FAILED" if outcome.failures else "ok" if outcome.counts else "does not count"
    click.echo(
        f"seed {outcome.seed:>4}  {outcome.name:<21} {outcome.hours:4.1f} h  {outcome.sealed:5,} sealed"
        f"  {outcome.quorums:2} quorums decoded  margin {outcome.figure('2', 'margin'):+3}  {verdict}"
    )
    for failure in outcome.failures[:_MOST_FAILURES_SHOWN]:
        click.echo(f"    {failure}")
    if outcome.failures:
        click.echo(f"    scenario.toml and the run are in {outcome.folder}")
        click.echo(f"    replay: frostline torture --seeds {outcome.seed}{options}")
