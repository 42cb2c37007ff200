"""`frostline status` and `report`, which take a real survey or a run."""

from functools import partial
from pathlib import Path

import click

from frostline.cli.options import depths_option, jobs_option, json_option, print_result, site_option
from frostline.cli.progress import status_line
from frostline.cli.real_survey import is_real, report_on, show_status, view_of
from frostline.formats.probe import probe_at


@click.command()
@click.argument("run", type=Path, metavar="RUN|SURVEY")
@click.option("--archive", type=Path, metavar="FILE", help="The drone's, if no flight has noted where it is.")
@site_option
@depths_option()
@json_option
def status(
    run: Path, archive: Path | None, site_file: Path | None, depths: tuple[float, ...] | None, as_json: bool
) -> None:
    """Show a live mesh's time, motes, readings, faults and next flight. Exits 1 if it is down.

    Of a real survey it shows what the drone's archive knows, and exits 1 if that is damaged or has a gap, if
    the next flight is overdue, or if nothing seals.

    For example: frostline status runs/live
    """
    look = partial(view_of, run, archive, site_file, depths)
    if is_real(run):
        show_status(look(), as_json)
        return
    from frostline.cli.live import show_mesh_status

    show_mesh_status(run, look, as_json)


@click.command()
@click.argument("run", type=Path)
@click.option("--quick", is_flag=True, help="Leave the flights' answers unopened, and their checks undone.")
@site_option
@depths_option()
@json_option
@jobs_option
def report(
    run: Path,
    quick: bool,
    site_file: Path | None,
    depths: tuple[float, ...] | None,
    as_json: bool,
    jobs: int | None,
) -> None:
    """Write RUN/report.html, which works offline: what came home, the promises, a map, energy, batteries.

    It exits 0 whatever the page says; `frostline check` is the command that fails on a breach. Given a
    real survey's folder, it writes what the drone's archive knows of its hours, motes and flights.

    For example: frostline report runs/small
    """
    if is_real(run):
        report_on(run, view_of(run, None, site_file, depths), as_json)
        return
    from frostline.assessment.fates import headline
    from frostline.audit.workers import cores
    from frostline.report.run_report import RunReport

    with status_line() as say:
        page = RunReport(run, jobs or cores(), quick, say, site_file, probe_at(depths or ()))
        path = page.write()
    breaches = [f"breach of {one.promise}: {breach}" for one in page.findings for breach in one.breaches]
    lines = [headline(page.fates), *breaches, *page.gaps, *page.obstacles, *page.warnings, f"report: {path}"]
    print_result({"report": str(path), **page.summary()}, lines, as_json)
