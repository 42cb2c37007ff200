"""The commands for a survey on many machines: `key`, `host`, `observe` and `merge`."""

import math
import os
import signal
from collections import Counter
from dataclasses import asdict
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from frostline.cli.options import Number, all_of, caution_about, given_or_shipped, json_option, print_json
from frostline.cli.progress import progress_bar
from frostline.cli.run import check_pace, hours_option, print_summary, protocol_option, verbose_option
from frostline.errors import UserError
from frostline.formats.dates import parse_time

if TYPE_CHECKING:
    from frostline.testbed.cluster.config import Cluster
    from frostline.testbed.cluster.directory import Directory


def _parse_start(_context: click.Context, _option: click.Parameter, text: str) -> float:
    try:
        if math.isfinite(unix_s := float(text)):
            return unix_s
    except ValueError:
        pass
    try:
        if (moment := parse_time(text)).tzinfo:
            return moment.timestamp()
    except ValueError:
        pass
    raise UserError(f"--start is {text!r}; give seconds since 1970, or a time such as 2031-05-04T12:00:00Z")


_key_option = click.option(
    "--key", "key_file", type=Path, metavar="FILE", required=True, help="The secret from `frostline key`."
)
# The hosts and the observer of a run must all be given these.
_shared_options = all_of(
    click.argument("scenario_file", metavar="SCENARIO", type=Path),
    click.option(
        "--hosts", "hosts_file", type=Path, metavar="FILE", required=True, help="NAME[:PORT], a line a host."
    ),
    _key_option,
    click.option(
        "--start", metavar="TIME", required=True, callback=_parse_start, help="When survey hour 0 begins."
    ),
    click.option(
        "--hour-seconds",
        type=float,
        metavar="S",
        required=True,
        callback=check_pace,
        help="Real seconds to an hour.",
    ),
    click.option("--out", type=Path, metavar="DIR", required=True, help="A folder; it may be shared."),
    click.option("--port", default=7300, show_default=True, help="For UDP and TCP, where a line names none."),
    click.option(
        "--patience",
        type=Number(0.1, 3_600),
        metavar="S",
        default=5.0,
        show_default=True,
        help="Real seconds that the observer waits for a host.",
    ),
    protocol_option,
    hours_option,
    verbose_option,
)


def _load_cluster(
    scenario_file: Path,
    hosts_file: Path,
    key_file: Path,
    start: float,
    hour_seconds: float,
    port: int,
    protocol: str,
    hours: float | None,
) -> tuple["Cluster", "Directory"]:
    from frostline.formats.survey import HOUR_S
    from frostline.sim.scenario.resolve import load_scenario
    from frostline.testbed.cluster.config import Cluster, ClusterConfig, digest_of, read_secret
    from frostline.testbed.cluster.directory import read_directory

    directory = read_directory(hosts_file, port)
    scenario = load_scenario(scenario_file, protocol)
    scenario.require_ideal_radio("a run on many hosts")
    scenario.require_no_upkeep("a run on many hosts")
    hosts = len(directory.addresses)
    if hosts > len(scenario.basin):
        raise UserError(
            f"{hosts_file} has more hosts than there are motes; list {len(scenario.basin)} at most"
        )
    caution_about(scenario.survey(protocol, b""))
    end_s = scenario.last_hour(hours) * HOUR_S
    config = ClusterConfig(digest_of(scenario), protocol, hosts, start, hour_seconds, end_s)
    return Cluster(config, scenario, read_secret(key_file)), directory


def _begin(who: str, cluster: "Cluster", has_run_before: bool) -> None:
    from frostline.formats.survey import HOUR_S

    config = cluster.config
    if config.now_s() == config.end_s and not has_run_before:
        raise UserError("by this machine's clock the run is over; give a later --start, or set the clock")
    wait_s = config.wall_s_until(0)
    when = f"starting in {wait_s:.0f} s" if wait_s > 0 else f"joining at hour {config.now_s() / HOUR_S:.2f}"
    click.echo(f"run {cluster.fingerprint}: {who}, {when}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@click.command()
@click.argument("file", type=Path)
def key(file: Path) -> None:
    """Write a new secret to FILE, for `frostline host`, `observe` and `merge`. Never commit it.

    For example: frostline key survey.key
    """
    from frostline.testbed.cluster.config import make_secret

    make_secret(file)


@click.command()
@_shared_options
@click.option("--index", type=int, help="This host's line, from 0. By default, what the scheduler says.")
@click.option("--flash", type=Path, metavar="DIR", help="For the motes' flash, if not --out: a local disk.")
def host(index: int | None, out: Path, flash: Path | None, patience: float, **shared: Any) -> None:
    """Run this machine's share of SCENARIO. Start the same command on every host, and again after a crash.

    For example: frostline host scenarios/small.toml --hosts hosts.txt --index 0 --key survey.key
    --start 2031-05-04T12:00:00Z --hour-seconds 120 --out runs/hosts
    """
    from frostline.testbed.cluster.directory import own_index
    from frostline.testbed.cluster.disk import Disk
    from frostline.testbed.cluster.host import run_host
    from frostline.testbed.process.worker import RunFailed

    cluster, directory = _load_cluster(**shared)
    index = own_index(index, os.environ, cluster.config.hosts)
    disk = Disk(cluster, index, out, flash)
    _begin(f"host {index} with {len(cluster.shares[index]):,} motes", cluster, disk.outbox.exists())
    try:
        with progress_bar(cluster.scenario.name, cluster.scenario.last_hour(shared["hours"])) as show_hour:
            run_host(cluster, index, directory, disk, patience, show_hour)
    except RunFailed as failure:
        raise click.ClickException(f"host {index} failed: {failure}") from failure


@click.command()
@_shared_options
def observe(out: Path, patience: float, **shared: Any) -> None:
    """Keep the record of the hosts of SCENARIO, and fly the drone. Start it once, and again after a crash.

    For example: frostline observe scenarios/small.toml --hosts hosts.txt --key survey.key
    --start 2031-05-04T12:00:00Z --hour-seconds 120 --out runs/observer
    """
    from frostline.testbed.cluster.observer import LOG_NAME, Observer

    cluster, directory = _load_cluster(**shared)
    _begin(f"observer of {cluster.config.hosts:,} hosts", cluster, (out / LOG_NAME).exists())
    with Observer(cluster, directory, out, patience) as observer:
        observer.run()


@click.command()
@click.argument("scenario", type=given_or_shipped)
@click.argument("folders", type=Path, nargs=-1, required=True)
@_key_option
@click.option("--out", type=Path, metavar="RUN", required=True, help="A new folder for the run.")
@click.option(
    "--stopped-early",
    is_flag=True,
    help="Your word that the run or its observer did not get to the end, as its log does not.",
)
@json_option
def merge(
    scenario: Path, folders: tuple[Path, ...], key_file: Path, out: Path, stopped_early: bool, as_json: bool
) -> None:
    """Make a run's folder from what the observer of SCENARIO wrote, which is in one of FOLDERS.

    For example: frostline merge scenarios/small.toml runs/observer --key survey.key --out runs/merged
    """
    from frostline.record.figures import figures_of
    from frostline.sim.scenario.resolve import load_scenario
    from frostline.testbed.cluster.config import read_secret
    from frostline.testbed.cluster.merge import Merge, protocol_in

    resolved = load_scenario(scenario, protocol_in(folders))
    merged = Merge(resolved, read_secret(key_file), folders, stopped_early)
    merged.write(out)
    outages = Counter(outage.kind for outage in merged.outages)
    busiest = max(merged.hosts, key=lambda row: row.mean_cores)
    for warning in merged.warnings:
        click.echo(f"frostline: {warning}", err=True)
    if as_json:
        facts = {"outages": outages, "busiest_host": busiest._asdict(), "warnings": merged.warnings}
        print_json(asdict(figures_of(out)) | facts)
        return
    print_summary(out)
    told = ", ".join(f"{count} {kind}" for kind, count in sorted(outages.items())) or "none"
    click.echo(f"hosts: {len(merged.hosts):,}; outages: {told}")
    click.echo(
        f"busiest host: {busiest.host}, {busiest.mean_cores:.2f} cores,"
        f" {busiest.peak_cores:.2f} in its busiest survey minute"
    )
