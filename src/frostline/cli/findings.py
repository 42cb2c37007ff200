"""Printing what the checker or the monitor found."""

import sys
from dataclasses import asdict

import click

from frostline.audit.finding import Finding
from frostline.cli.options import print_json

BREACH = 1
_COLOURS = {"kept": "green", "BREACHED": "bold red", "untested": "yellow"}


def print_findings(findings: list[Finding], as_json: bool) -> None:
    """Exits 1 on a breach."""
    kept = not any(finding.breaches for finding in findings)
    if as_json:
        promises = [{"verdict": finding.verdict, **asdict(finding)} for finding in findings]
        print_json({"kept": kept, "promises": promises})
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
