"""`frostline watch`, which serves a live page and metrics on loopback."""

import logging
from datetime import datetime
from pathlib import Path

import click

from frostline.assessment.motes import USUAL, Thresholds
from frostline.assessment.watcher import Watcher, sources_at
from frostline.cli.options import Number, depths_option, site_option, start_option
from frostline.drone.whereabouts import archive_at
from frostline.errors import UserError, how_to_install
from frostline.exports.metadata import SurveyMetadata
from frostline.formats.probe import probe_at
from frostline.watch.token import new_token, token_in


@click.command()
@click.argument("source", type=Path, metavar="RUN|SURVEY.toml|ARCHIVE")
@click.option(
    "--archive",
    type=Path,
    metavar="FILE",
    help="The drone's archive.  [default: the one that `fly` uses]",
)
@site_option
@depths_option()
@start_option
@click.option(
    "--battery-days",
    type=Number(min=0),
    default=USUAL.days,
    show_default=True,
    metavar="D",
    help="Replace a battery that will not last so long. Give the time until the trip after the next.",
)
@click.option("--low-mv", type=click.IntRange(min=0), metavar="MV", help="And one at this voltage or less.")
@click.option(
    "--port",
    type=click.IntRange(0, 65_535),
    default=8_750,
    show_default=True,
    metavar="N",
    help="On loopback; 0 takes any that is free.",
)
@click.option(
    "--token-file",
    type=Path,
    metavar="FILE",
    help="Keep the token here, so that Prometheus can read it and it outlasts a restart.",
)
@click.option(
    "--no-token", is_flag=True, help="Let every user of this machine read the page and the metrics."
)
def watch(
    source: Path,
    archive: Path | None,
    site_file: Path | None,
    depths: tuple[float, ...] | None,
    start: datetime | None,
    battery_days: float,
    low_mv: int | None,
    port: int,
    token_file: Path | None,
    no_token: bool,
) -> None:
    """Serve a live page of a mesh, a run or a drone's archive, and /metrics for Prometheus.

    It listens on this machine only, and asks for the token in the address that it prints.
    It runs until you press Ctrl-C.

    \b
    Examples:
      frostline watch runs/live
      frostline watch bench/survey.toml
    """
    try:
        from waitress.server import create_server

        from frostline.watch.server import LOOPBACK, application
    except ModuleNotFoundError as error:
        raise UserError(f"watch needs {error.name}; {how_to_install('watch')}") from error
    if token_file and no_token:
        raise UserError("--token-file and --no-token contradict each other; leave one out")
    metadata = SurveyMetadata(start=start, probe=probe_at(depths or ()))
    sources = sources_at(source, archive)._replace(site=site_file)
    watcher = Watcher(sources, metadata, Thresholds(battery_days, low_mv))
    name = watcher.view().name  # so that a wrong source is told here, and not on the page
    token = None if no_token else token_in(token_file) if token_file else new_token()
    logging.getLogger("waitress.queue").setLevel(logging.ERROR)  # requests do wait for one another
    try:
        server = create_server(application(watcher, token), host=LOOPBACK, port=port)
    except OSError as error:
        raise UserError(f"cannot listen on port {port} ({error.strerror}); give another --port") from error
    address = f"http://{LOOPBACK}:{server.effective_port}/"  # type: ignore[union-attr]
    query = f"?token={token}" if token else ""
    click.echo(f"watching {name} at {address}{query} with metrics at {address}metrics{query} until Ctrl-C")
    if not (path := archive_at(sources.archive)).exists():
        click.echo(f"there is no archive at {path} yet; if the drone's is elsewhere, give --archive")
    server.run()
