"""`frostline check` and `torture`: see whether the promises held."""

import sys
import time
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click

from frostline.cli.findings import BREACH, print_findings
from frostline.cli.options import (
    jobs_option,
    json_option,
    print_json,
    refuse_options,
    scheduler_option,
    seeds_option,
)
from frostline.cli.progress import status_line
from frostline.cli.radio_options import radio_options
from frostline.cli.run import hour_seconds_option, protocol_option
from frostline.errors import UserError
from frostline.formats.limits import ids_max
from frostline.formats.marks import PLACES_MAX

if TYPE_CHECKING:
    from frostline.audit.torture.campaign import SeedResult

_FAILURES_FOLDER = Path("runs/torture")
_NOT_WITH_OWN_BASINS = "window_hours", "upkeep", "clocks", "wear", "ground", "settings", "lost_blocks"
_FAILURES_SHOWN_MAX = 4  # of one seed; `frostline check` on its folder shows all


@click.command()
@click.argument("run", type=Path)
@click.option(
    "--archive",
    type=Path,
    metavar="FILE",
    help="Judge this archive, and not one made from the run's flights.",
)
@json_option
@jobs_option
def check(run: Path, archive: Path | None, as_json: bool, jobs: int | None) -> None:
    """Check a run's record against each promise. Exits 1 on a breach.

    For example: frostline check runs/small
    """
    from frostline.audit.check import check_run
    from frostline.audit.workers import cores

    if (run / "live").is_dir() and not (run / "run.json").exists():
        raise UserError(f"{run} is a live mesh that has not been stopped; first run `frostline down {run}`")
    with status_line() as say:
        findings = list(check_run(run, jobs or cores(), say, archive).values())
    print_findings(findings, as_json)


@click.command()
@seeds_option("1..100")
@click.option("--aimed", is_flag=True, help="Stack a few large faults on the same motes of a small basin.")
@click.option(
    "--window-hours", type=click.IntRange(4), metavar="H", help="With --aimed: this window for every seed."
)
@click.option("--upkeep", is_flag=True, help="With --aimed: add and replace motes, and change the key.")
@click.option("--clocks", is_flag=True, help="With --aimed: add clocks that go wrong and come right again.")
@click.option(
    "--backlog", is_flag=True, help="With --aimed: stop all sealing, and aim at held readings and late seals."
)
@click.option(
    "--rounds", is_flag=True, help="With --aimed: aim at scouts, and at quiet, urgent and busy rounds."
)
@click.option(
    "--wear",
    is_flag=True,
    help="Flashes fail and blocks revert. With --aimed, long outages too, and seasons that fill the motes.",
)
@click.option("--gateways", is_flag=True, help="Add up to four gateways, whose power and uplinks fail too.")
@click.option("--changes", is_flag=True, help="Flights raise the rate or the window of only some motes.")
@click.option("--shrink/--no-shrink", default=True, help="With --aimed: find a failure's fewest faults.")
@click.option(
    "--branches", is_flag=True, help="List the mote's branches that no seed took. Several times slower."
)
@click.option(
    "--motes",
    type=click.IntRange(300, PLACES_MAX - ids_max(0)),
    default=300,
    help="At least so many; 3000 makes the budgets bind.",
)
@click.option(
    "--ground",
    type=click.Choice(["discs", "shadowed"]),
    default="discs",
    help="Links within a fixed range, or by the shadowing model and fading too.",
)
@click.option("--settings", is_flag=True, help="Draw `quorum`, `holders` and `window_hours` too.")
@click.option(
    "--lost-blocks/--no-lost-blocks",
    default=True,
    help="Motes lose whole blocks of flash too. Without, a seed has the scenario that it had in 0.1.",
)
@jobs_option
@scheduler_option
@click.option("--processes", is_flag=True, help="Use one process a mote, and by default one seed at a time.")
@hour_seconds_option
@protocol_option
@radio_options
@click.option(
    "--keep", type=Path, metavar="DIR", help=f"Keep every seed here. Else failures go to {_FAILURES_FOLDER}."
)
@click.option("--json", "as_json", is_flag=True, help="Print a line of JSON for each seed instead.")
def torture(
    seeds: range,
    aimed: bool,
    window_hours: int | None,
    upkeep: bool,
    clocks: bool,
    backlog: bool,
    rounds: bool,
    wear: bool,
    gateways: bool,
    changes: bool,
    shrink: bool,
    branches: bool,
    motes: int,
    ground: str,
    settings: bool,
    lost_blocks: bool,
    jobs: int | None,
    scheduler: str | None,
    processes: bool,
    hour_seconds: float | None,
    protocol: str,
    radio: str | None,
    link_layer: str | None,
    keep: Path | None,
    as_json: bool,
) -> None:
    """Check every promise on scenarios of faults drawn from seeds. Exits 1 on any failure.

    For example: frostline torture --seeds 1..8
    """
    from frostline.audit.torture import campaign, draw, play
    from frostline.audit.torture.aimed import backlog as backlog_draw
    from frostline.audit.torture.aimed import draw as aimed_draw
    from frostline.audit.torture.aimed import rounds as rounds_draw
    from frostline.audit.torture.branches import never_taken
    from frostline.audit.torture.changes import with_changes
    from frostline.audit.torture.gateways import with_gateways
    from frostline.formats.board import Board
    from frostline.sim.scenario.resolved import choose_link_layer

    playing: campaign.Play = partial(play.as_written if aimed else play.in_simulator, protocol=protocol)
    if processes:
        playing = partial(play.on_processes, protocol=protocol, hour_seconds=hour_seconds)
    shadowed = ground == "shadowed"
    if aimed and rounds:
        refuse_options((*_NOT_WITH_OWN_BASINS, "backlog"), "with --rounds")
        drawing, options = partial(rounds_draw.draw, protocol=protocol), " --aimed --rounds"
    elif aimed and backlog:
        refuse_options(_NOT_WITH_OWN_BASINS, "with --backlog")
        drawing, options = partial(backlog_draw.draw, protocol=protocol), " --aimed --backlog"
    elif aimed:
        drawing = partial(aimed_draw.draw, protocol=protocol, window_hours=window_hours, shadowed=shadowed)
        options = " --aimed" + (f" --window-hours {window_hours}" if window_hours else "")
        if upkeep:
            drawing = partial(drawing, with_upkeep=True)
            options += " --upkeep"
        if clocks:
            drawing = partial(drawing, with_clocks=True)
            options += " --clocks"
    elif upkeep or clocks or backlog or rounds:
        given = "upkeep" if upkeep else "clocks" if clocks else "backlog" if backlog else "rounds"
        raise UserError(f"--{given} belongs to the aimed torture; add --aimed")
    else:
        drawing = partial(draw.draw, fewest_motes=motes, shadowed=shadowed, protocol=protocol)
        options = f" --motes {motes}"
    if radio or link_layer:
        link_layer = choose_link_layer(radio, link_layer)
        drawing = partial(drawing, link_layer=link_layer, board=Board() if radio == "board" else None)
        options += f" --link-layer {link_layer}" + (" --radio board" if radio == "board" else "")
    is_monitored = aimed and not processes
    if not (backlog or rounds):
        drawing = partial(drawing, draws_settings=settings, loses_blocks=lost_blocks, wears=wear)
    if changes:
        drawing = partial(with_changes, drawing)
    method = campaign.Method(
        playing,
        partial(with_gateways, drawing) if gateways else drawing,
        is_monitored and shrink,
        branches,
        needs_a_decode=not is_monitored,
    )
    options += f" --ground {ground}" * (not (backlog or rounds)) + f" --protocol {protocol}"
    options += " --settings" if settings else ""
    options += " --wear" if wear else ""
    options += " --gateways" if gateways else ""
    options += " --changes" if changes else ""
    options += "" if lost_blocks else " --no-lost-blocks"
    options += " --processes" if processes else ""
    options += f" --hour-seconds {hour_seconds:g}" if hour_seconds else ""
    jobs = jobs or (1 if processes else None)
    began_s = time.monotonic()
    counted = []
    arcs = set()
    for outcome in campaign.torture(
        seeds, method, keep or _FAILURES_FOLDER, keep is not None, jobs, scheduler
    ):
        arcs |= outcome.arcs
        outcome.arcs.clear()
        if as_json:
            facts = {key: value for key, value in asdict(outcome).items() if key != "arcs"}
            print_json(facts | {"folder": str(outcome.folder)})
        else:
            _print_outcome(outcome, options)
        if outcome.counts:
            counted.append(outcome)
    for branch in never_taken(arcs) if branches else ():
        click.echo(f"never both ways: {branch}", err=as_json)
    _print_totals(counted, len(seeds), time.monotonic() - began_s, as_json)
    if any(outcome.failures for outcome in counted) or len(counted) < len(seeds):
        sys.exit(BREACH)


def _print_totals(counted: list["SeedResult"], asked: int, took_s: float, as_json: bool) -> None:
    failed = sorted(outcome.seed for outcome in counted if outcome.failures)
    margins = [outcome.figure("2", "margin") for outcome in counted if outcome.quorums]
    click.echo(
        f"{len(counted):,} of {asked:,} seeds counted, {len(failed):,} failed;"
        f" {sum(outcome.sealed for outcome in counted):,} readings sealed,"
        f" {sum(outcome.quorums for outcome in counted):,} quorums decoded,"
        f" least margin {min(margins, default=0):+} motes; {took_s:,.0f} s",
        err=as_json,
    )
    if failed:
        click.echo(f"failed: {' '.join(map(str, failed))}", err=as_json)


def _print_outcome(outcome: "SeedResult", options: str) -> None:
    verdict = "FAILED" if outcome.failures else "ok" if outcome.counts else "does not count"
    click.echo(
        f"seed {outcome.seed:>4}  {outcome.name:<21} {outcome.hours:4.1f} h  {outcome.sealed:5,} sealed"
        f"  {outcome.quorums:2} quorums decoded  margin {outcome.figure('2', 'margin'):+3}  {verdict}"
    )
    for failure in outcome.failures[:_FAILURES_SHOWN_MAX]:
        click.echo(f"    {failure}")
    if outcome.failures:
        click.echo(f"    scenario.toml and the run are in {outcome.folder}")
        if outcome.fewest_faults is not None:
            click.echo(f"    shrunk.toml there fails with {outcome.fewest_faults:,} faults")
        click.echo(f"    replay: frostline torture --seeds {outcome.seed}{options}")
