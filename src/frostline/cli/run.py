"""`frostline run`: play a scenario with one process a mote."""

import signal
from pathlib import Path
from typing import TYPE_CHECKING

import click

from frostline.cli.options import json_option
from frostline.cli.progress import progress_bar
from frostline.cli.running import pcap_option, print_summary, scenario_arguments
from frostline.errors import UserError

if TYPE_CHECKING:
    from frostline.testbed.scenario.resolved import ResolvedScenario

_LONGEST_HOUR_S = 86_400
_STOP_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP


def check_pace(_context: click.Context, _option: click.Parameter, seconds: float | None) -> float | None:
    if seconds is not None and not 0.01 <= seconds <= _LONGEST_HOUR_S:
        raise UserError(f"--hour-seconds is {seconds:g}; make it a number from 0.01 to {_LONGEST_HOUR_S}")
    return seconds


hour_seconds_option = click.option(
    "--hour-seconds",
    type=float,
    metavar="S",
    callback=check_pace,
    help="Real seconds to a survey hour. By default, the clock slows whenever this machine needs it to.",
)


@click.command()
@scenario_arguments
@hour_seconds_option
@click.option("--port", type=int, help="The first of the UDP ports to use. By default, any free ones.")
@pcap_option
@json_option
def run(
    scenario: Path,
    out: Path,
    protocol: str,
    hours: float | None,
    hour_seconds: float | None,
    port: int | None,
    pcap: Path | None,
    as_json: bool,
) -> None:
    """Run SCENARIO with one process a mote, on this machine's loopback.

    For example: frostline run scenarios/calm.toml --out runs/calm --hours 3
    """
    from frostline.testbed.scenario.resolve import load_scenario

    run_on_processes(load_scenario(scenario), out, protocol, hours, hour_seconds, port, pcap)
    print_summary(out, as_json)


def _stop(_number: int, _frame: object) -> None:
    """`timeout` and `make` may send a signal twice, and the second must not cut the writing of the ledger."""
    for number in _STOP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    raise KeyboardInterrupt


def run_on_processes(
    season: "ResolvedScenario",
    out: Path,
    protocol: str,
    hours: float | None = None,
    hour_seconds: float | None = None,
    port: int | None = None,
    pcap: Path | None = None,
) -> None:
    from frostline.mote.mote import Mote
    from frostline.testbed.pcap import capture
    from frostline.testbed.process.conductor import conduct
    from frostline.testbed.process.worker import RunFailed

    hours = season.last_hour(hours)
    for number in _STOP_SIGNALS:
        if signal.getsignal(number) is not signal.SIG_IGN:
            signal.signal(number, _stop)
    title = f"{season.name}: {len(season.basin):,} mote processes"
    try:
        with capture(pcap) as sniff, progress_bar(title, hours) as show_hour:
            lag = conduct(season, out, protocol, Mote, hour_seconds, hours, port, show_hour, sniff)
    except RunFailed as failure:
        raise click.ClickException(f"the run failed: {failure}") from failure
    if warning := lag.warning():
        click.echo(f"frostline: {warning}", err=True)
