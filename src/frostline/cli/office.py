"""`frostline office`: taking in what gateways send, and letting gateways in."""

import logging
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

import click

from frostline.cli.options import site_option
from frostline.device.clock import SurveyClock
from frostline.drone.whereabouts import archive_at, survey_file_at
from frostline.errors import UserError, how_to_install
from frostline.formats.survey import Survey
from frostline.formats.survey_file import read_survey
from frostline.gateway.client import is_loopback
from frostline.geo.places import Places
from frostline.office.credentials import Gatekeeper, sole_office
from frostline.record.log import EVENTS

_PORT = 8_760
_LOCAL_URL = f"https://127.0.0.1:{_PORT}"

_survey_argument = click.argument("given", type=Path, metavar="SURVEY|RUN")
_gateway_argument = click.argument("gateway", type=click.IntRange(min=0), metavar="MOTE")


@click.group()
def office() -> None:
    """Take in the readings that gateways send between flights, publish them, and raise alarms.

    \b
    Examples:
      frostline office admit glacier 17 --url https://office.example.org:8760
      frostline office run glacier --listen 0.0.0.0:8760 --mqtt mqtt://localhost
    """


@office.command()
@_survey_argument
@_gateway_argument
@click.option("--url", default=_LOCAL_URL, show_default=True, help="Where the gateway will find the office.")
@click.option("--out", type=Path, metavar="FILE", help="[default: gateways/MOTE.credential in the survey]")
def admit(given: Path, gateway: int, url: str, out: Path | None) -> None:
    """Make the credential with which one mote may call the office as a gateway.

    Any earlier credential of that mote ceases to work. The office need not be restarted.

    \b
    Example:
      frostline office admit glacier 17 --url https://office.example.org:8760
    """
    file = _survey_file(given)
    if gateway >= (motes := read_survey(file).motes):
        raise UserError(f"there is no mote {gateway}; this survey's are 0 to {motes - 1}")
    out = out or file.parent / "gateways" / f"{gateway}.credential"
    try:
        Gatekeeper(file.parent).admit(gateway, url, out)
    except ModuleNotFoundError as error:
        raise _lacking(error) from error
    click.echo(f"{out}: the secret credential of gateway {gateway}, for the office at {url}")


@office.command()
@_survey_argument
@_gateway_argument
def withdraw(given: Path, gateway: int) -> None:
    """Shut a gateway out at once, and forget what it has said of the motes. Its readings stay.

    \b
    Example:
      frostline office withdraw glacier 17
    """
    Gatekeeper(_survey_file(given).parent).withdraw(gateway)
    click.echo(f"gateway {gateway} is shut out; if it was stolen, also retire its mote at the next flight")


@office.command()
@_survey_argument
@click.option(
    "--listen",
    default=f"127.0.0.1:{_PORT}",
    show_default=True,
    metavar="HOST:PORT",
    help="0.0.0.0 lets other machines call. Port 0 takes any that is free.",
)
@click.option("--plain", is_flag=True, help="Serve HTTP without TLS, on loopback only.")
@click.option(
    "--mqtt",
    envvar="FROSTLINE_MQTT",
    show_envvar=True,
    metavar="URL",
    help="Publish values and alarms to this broker: mqtt[s]://[USER:PASSWORD@]HOST[:PORT][/PREFIX].",
)
@click.option(
    "--influx",
    envvar="FROSTLINE_INFLUX",
    show_envvar=True,
    metavar="URL",
    help="Write values to InfluxDB, as in http://localhost:8086/write?db=glacier.",
)
@click.option(
    "--influx-token", envvar="FROSTLINE_INFLUX_TOKEN", show_envvar=True, help="For InfluxDB 2 and later."
)
@click.option(
    "--webhook", envvar="FROSTLINE_WEBHOOK", show_envvar=True, metavar="URL", help="Post each alarm here."
)
@click.option(
    "--ca-file",
    type=click.Path(exists=True, dir_okay=False),
    help="Trust only these authorities for the broker, the database and the webhook.",
)
@site_option
def run(
    given: Path,
    listen: str,
    plain: bool,
    mqtt: str | None,
    influx: str | None,
    influx_token: str | None,
    webhook: str | None,
    ca_file: str | None,
    site_file: Path | None,
) -> None:
    """Serve the gateways until Ctrl-C. Flights, `export`, `watch` and `status` can go on meanwhile.

    \b
    Example:
      frostline office run glacier --listen 0.0.0.0:8760 --mqtt mqtt://localhost
    """
    try:
        import cryptography  # noqa: F401 (the certificate needs it, after the office has started)
        from tornado.netutil import bind_sockets

        from frostline.office import sinks
        from frostline.office.daemon import Setup, run_office
    except ModuleNotFoundError as error:
        raise _lacking(error) from error
    file, (host, port) = _survey_file(given), _address_in(listen)
    if plain and not is_loopback(host):
        raise UserError("--plain is for loopback only; leave it out, or listen on 127.0.0.1")
    destinations: list[sinks.Sink] = []
    destinations += [sinks.Mqtt(mqtt, ca_file)] if mqtt else []
    destinations += [sinks.Influx(influx, influx_token, ca_file)] if influx else []
    destinations += [sinks.Webhook(webhook, ca_file)] if webhook else []
    survey, archive = read_survey(file), archive_at(file)
    if influx and survey.hour_0_unix_s is None:
        raise UserError("--influx needs dates, and this rehearsal has none; give its scenario a `start`")
    setup = Setup(file, archive, site_file, _places_of(file, survey), _clock_of(file, survey), destinations)
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("frostline.office").setLevel(logging.INFO)
    logging.getLogger("tornado.general").setLevel(logging.ERROR)  # or each scan of the port would be logged
    with sole_office(file.parent):
        tls = None if plain else Gatekeeper(file.parent).tls_context()
        try:
            sockets = bind_sockets(port, host)
        except OSError as error:
            raise UserError(f"cannot listen on {listen} ({error.strerror}); give another --listen") from error
        url = f"http{'s' * bool(tls)}://{listen.rpartition(':')[0]}:{sockets[0].getsockname()[1]}"
        run_office(
            setup, sockets, tls, lambda: click.echo(f"the office of {survey.name} is at {url} until Ctrl-C")
        )


def _survey_file(given: Path) -> Path:
    if not (file := survey_file_at(given)):
        raise UserError(f"{given} has no survey.toml; name a survey's folder, or a live mesh's")
    return file


def _lacking(error: ModuleNotFoundError) -> UserError:
    return UserError(f"the office needs {error.name}; {how_to_install('office')}")


def _address_in(listen: str) -> tuple[str, int]:
    try:
        parts = urlsplit(f"//{listen}")
        if parts.hostname and parts.port is not None and parts.netloc == listen:
            return parts.hostname, parts.port
    except ValueError:
        pass
    raise UserError(f"--listen is {listen!r}; give a host and a port, such as 0.0.0.0:{_PORT}")


def _places_of(file: Path, survey: Survey) -> Places:
    """The motes' places, from the layout beside the survey's file, or else from the archive."""
    from frostline.drone.archive import open_archive
    from frostline.geo.places import add_layout
    from frostline.inputs.layouts import MOTES_FILE, layout_of_run, load_places

    if file.with_name(EVENTS).exists():
        layout = layout_of_run(file.parent)
        return Places(layout.positions_m, layout.geography)
    known = Places([None] * survey.motes)
    if (path := archive_at(file)).exists():
        with open_archive(path, survey=survey) as archive:
            known = add_layout(known, archive.places(), path, True)
    if (path := file.with_name(MOTES_FILE)).exists():
        return add_layout(known, load_places(path, known, survey.motes), path, True)
    return known


def _clock_of(file: Path, survey: Survey) -> Callable[[], float]:
    if not file.with_name(EVENTS).exists():
        return SurveyClock.of(survey).now_s
    from frostline.testbed.live.folder import read_checkpoint

    read_checkpoint(file.parent)  # for its plain word on a run that is no live mesh
    return lambda: read_checkpoint(file.parent).now_s
