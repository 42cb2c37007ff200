"""`frostline host`: run one machine's share of a scenario."""

import math
import os
from datetime import datetime
from pathlib import Path

import click

from frostline.cli.key import key_option
from frostline.cli.progress import progress_bar
from frostline.cli.run import check_pace
from frostline.cli.running import hours_option, protocol_option
from frostline.errors import UserError


def _parse_start(_context: click.Context, _option: click.Parameter, text: str) -> float:
    try:
        if math.isfinite(unix_s := float(text)):
            return unix_s
    except ValueError:
        pass
    try:
        if (moment := datetime.fromisoformat(text)).tzinfo:
            return moment.timestamp()
    except ValueError:
        pass
    raise UserError(f"--start is {text!r}; give seconds since 1970, or a time such as 2031-05-04T12:00:00Z")


@click.command()
@click.argument("scenario", type=Path)
@click.option(
    "--hosts", "hosts_file", type=Path, metavar="FILE", required=True, help="NAME[:PORT], a line a host."
)
@click.option("--index", type=int, help="This host's line, from 0. By default, what the scheduler says.")
@key_option
@click.option(
    "--start", metavar="TIME", required=True, callback=_parse_start, help="When survey hour 0 begins."
)
@click.option(
    "--hour-seconds",
    type=float,
    metavar="S",
    required=True,
    callback=check_pace,
    help="Real seconds to an hour.",
)
@click.option("--out", type=Path, metavar="DIR", required=True, help="For the records; it may be shared.")
@click.option("--flash", type=Path, metavar="DIR", help="For the motes' flash, if not --out: a local disk.")
@click.option("--port", default=7300, show_default=True, help="For UDP and TCP, where a line names none.")
@click.option(
    "--keepers",
    type=click.IntRange(min=1),
    default=3,
    show_default=True,
    help="The first so many hosts keep copies of all records, and a majority of them flies the drone.",
)
@click.option(
    "--patience",
    type=click.FloatRange(0.1, 3_600),
    metavar="S",
    default=5.0,
    show_default=True,
    help="Real seconds that the drone, or a copy of a record, waits for another host.",
)
@protocol_option
@hours_option
def host(
    scenario: Path,
    hosts_file: Path,
    index: int | None,
    key_file: Path,
    start: float,
    hour_seconds: float,
    out: Path,
    flash: Path | None,
    port: int,
    keepers: int,
    patience: float,
    protocol: str,
    hours: float | None,
) -> None:
    """Run this machine's share of SCENARIO. Start the same command on every host, and again after a crash.

    For example: frostline host scenarios/small.toml --hosts hosts.txt --index 0 --key survey.key
    --start 2031-05-04T12:00:00Z --hour-seconds 120 --out runs/hosts
    """
    from asyncio import CancelledError

    from frostline.formats.survey import HOUR_S
    from frostline.mote.mote import Mote
    from frostline.testbed.cluster.directory import own_index, read_directory
    from frostline.testbed.cluster.disk import Disk
    from frostline.testbed.cluster.host import Host
    from frostline.testbed.cluster.terms import Pact, Terms, digest_of, read_secret
    from frostline.testbed.process.worker import RunFailed
    from frostline.testbed.scenario.resolve import load_scenario

    directory, secret, season = (
        read_directory(hosts_file, port),
        read_secret(key_file),
        load_scenario(scenario),
    )
    hosts, hours = len(directory.addresses), season.last_hour(hours)
    index = own_index(index, os.environ, hosts)
    if hosts > len(season.basin):
        raise UserError(f"{hosts_file} has more hosts than there are motes; list {len(season.basin)} at most")
    terms = Terms(
        digest_of(season), protocol, hosts, min(keepers, hosts), start, hour_seconds, hours * HOUR_S
    )
    pact = Pact(terms, season, secret)
    disk = Disk(pact, index, out, flash)
    if terms.now_s() == terms.end_s and not disk.lives:
        raise UserError("by this machine's clock the run is over; give a later --start, or set the clock")
    wait_s = terms.wall_s_until(0)
    when = f"starting in {wait_s:.0f} s" if wait_s > 0 else f"joining at hour {terms.now_s() / HOUR_S:.2f}"
    click.echo(f"host {index} of {hosts}, run {pact.fingerprint}: {len(pact.shares[index]):,} motes, {when}")
    try:
        with progress_bar(season.name, hours) as show_hour:
            Host(pact, index, directory, disk, patience).live(Mote, show_hour)
    except RunFailed as failure:
        raise click.ClickException(f"host {index} failed: {failure}") from failure
    except CancelledError:
        raise click.Abort from None
