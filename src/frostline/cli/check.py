"""`frostline check`: hold a run's record against each promise."""

import json
import sys
from dataclasses import asdict
from pathlib import Path

import click

from frostline.audit.finding import Finding
from frostline.cli.progress import status_line
from frostline.cli.scripting import json_option
from frostline.cli.sweeping import jobs_option
from frostline.errors import UserError

BREACH = 1
_COLOURS = {"kept": "green", "BREACHED": "bold red", "untested": "yellow"}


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
    """Hold a run's record against each promise. Exits 1 on a breach.

    For example: frostline check runs/small
    """
    from frostline.audit.check import check_run
    from frostline.audit.workers import cores

    if (run / "live").is_dir() and not (run / "run.json").exists():
        raise UserError(f"{run} is a live mesh that has not been stopped; first run `frostline down {run}`")
    with status_line() as say:
        findings = list(check_run(run, jobs or cores(), say, archive).values())
    tell(findings, as_json)


def tell(findings: list[Finding], as_json: bool) -> None:
    """Exits 1 on a breach."""
    kept = not any(finding.breaches for finding in findings)
    if as_json:
        promises = [{"verdict": finding.verdict, **asdict(finding)} for finding in findings]
        click.echo(json.dumps({"kept": kept, "promises": promises}, indent=2))
    else:
        _print_table(findings)
    if not kept:
        sys.exit(BREACH)


def _print_table(findings: list[Finding]) -> None:
    from rich import box
    from rich.console import Console
    from rich.table import Table

    table = Table("", "promise", "verdict", "margin", box=box.SIMPLE_HEAD)
    for finding in findings:
        verdict = f"[{_COLOURS[finding.verdict]}]{finding.verdict}"
        table.add_row(finding.promise, finding.title, verdict, finding.margin or "this run does not test it")
    Console(width=None if sys.stdout.isatty() else 160).print(table)
    for finding in findings:
        for note in finding.notes:
            click.echo(f"note on {finding.promise}: {note}")
    for finding in findings:
        for breach in finding.breaches:
            click.echo(f"breach of {finding.promise}: {breach}")
