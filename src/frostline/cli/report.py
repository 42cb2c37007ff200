"""`frostline report`: a run's folder as one page."""

import json
from pathlib import Path

import click

from frostline.cli.progress import status_line
from frostline.cli.scripting import json_option
from frostline.cli.sweeping import jobs_option


@click.command()
@click.argument("run", type=Path)
@click.option("--quick", is_flag=True, help="Leave the flights' answers unopened, and their checks undone.")
@json_option
@jobs_option
def report(run: Path, quick: bool, as_json: bool, jobs: int | None) -> None:
    """Write RUN/report.html, which works offline: a map by the hour, promises, seals, energy, batteries.

    It exits 0 whatever the page says; `frostline check` is the command that fails on a breach.

    For example: frostline report runs/small
    """
    from frostline.audit.workers import cores
    from frostline.report.run_report import RunReport

    with status_line() as say:
        page = RunReport(run, jobs or cores(), quick, say)
        path = page.write()
    if as_json:
        click.echo(json.dumps({"report": str(path), **page.summary()}, indent=2))
        return
    breaches = [f"breach of {one.promise}: {breach}" for one in page.findings for breach in one.breaches]
    click.echo("\n".join([*breaches, *page.gaps, *page.obstacles, f"report: {path}"]))
