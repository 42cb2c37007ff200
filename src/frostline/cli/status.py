"""`frostline status` and `report`, which take a real survey or a run."""

from pathlib import Path

import click

from frostline.cli.options import jobs_option, json_option, print_result
from frostline.cli.progress import status_line
from frostline.cli.real_survey import is_real, report_on, show_status, view_of


@click.command()
@click.argument("run", type=Path, metavar="RUN|SURVEY")
@click.option("--archive", type=Path, metavar="FILE", help="The drone's, if no flight has noted where it is.")
@json_option
def status(run: Path, archive: Path | None, as_json: bool) -> None:
    """Show a live mesh's time, motes, readings, faults and next flight. Exits 1 if it is down.

    Of a real survey it shows what the drone's archive knows, and exits 1 if that is damaged or has a gap, if
    the next flight is overdue, or if nothing seals.

    For example: frostline status runs/live
    """
    if is_real(run):
        show_status(run, archive, as_json)
        return
    from frostline.cli.live import show_mesh_status

    show_mesh_status(run, archive, as_json)


@click.command()
@click.argument("run", type=Path)
@click.option("--quick", is_flag=True, help="Leave the flights' answers unopened, and their checks undone.")
@json_option
@jobs_option
def report(run: Path, quick: bool, as_json: bool, jobs: int | None) -> None:
    """Write RUN/report.html, which works offline: what came home, the promises, a map, energy, batteries.

    It exits 0 whatever the page says; `frostline check` is the command that fails on a breach. Given a
    real survey's folder, it writes what the drone's archive knows of its hours, motes and flights.

    For example: frostline report runs/small
    """
    if is_real(run):
        report_on(run, as_json)
        return
    from frostline.assessment.fates import headline
    from frostline.assessment.risks import risks_of
    from frostline.audit.workers import cores
    from frostline.record.run_folder import is_live
    from frostline.report.run_report import RunReport

    with status_line() as say:
        page = RunReport(run, jobs or cores(), quick, say)
        risks = risks_of(view_of(run, None)) if is_live(run) else []  # any other run is over
        warnings = [line for risk in risks if risk.kind != "gap" or not page.gaps for line in risk.describe()]
        path = page.write(warnings, any(risk.kind == "not_sealing" for risk in risks))
    breaches = [f"breach of {one.promise}: {breach}" for one in page.findings for breach in one.breaches]
    lines = [headline(page.fates), *breaches, *page.gaps, *page.obstacles, *warnings, f"report: {path}"]
    print_result(
        {"report": str(path), "risks": {risk.kind: risk.headline for risk in risks}, **page.summary()},
        lines,
        as_json,
    )
