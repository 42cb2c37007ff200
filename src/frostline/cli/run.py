"""The commands that play a scenario: `sim`, `run`, `demo` and `refresh`, and options that others share."""

import signal
import sys
from collections.abc import Callable
from contextlib import ExitStack
from itertools import count
from pathlib import Path
from typing import TYPE_CHECKING

import click

from frostline.cli.findings import print_findings
from frostline.cli.options import all_of, caution_about, given_or_shipped, json_option, print_result
from frostline.cli.progress import progress_bar
from frostline.cli.radio_options import radio_options
from frostline.cli.run_claim import claimed, overwrite_option
from frostline.errors import UserError
from frostline.logs import start_logging

if TYPE_CHECKING:
    from frostline.sim.scenario.resolved import ResolvedScenario

_DEMO = Path(__file__).with_name("demo.toml")
_HOUR_WALL_S_MAX = 86_400
_STOP_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP


def _check_hours(_context: click.Context, _option: click.Parameter, hours: float | None) -> float | None:
    if hours is not None and not hours > 0:
        raise UserError(f"--hours is {hours:g}; make it a number above 0")
    return hours


def _pick_protocol(_context: click.Context, _option: click.Parameter, name: str | None) -> str:
    from frostline.mote import protocols

    if name is not None:
        protocols.check_protocol(name)
    return name or protocols.DEFAULT_PROTOCOL


hours_option = click.option(
    "--hours", type=float, metavar="H", callback=_check_hours, help="Stop at this hour."
)
protocol_option = click.option(
    "--protocol",
    metavar="NAME",
    callback=_pick_protocol,
    help="The round that seals readings. guided is the default, and forest a rival.",
)
pcap_option = click.option(
    "--pcap",
    type=Path,
    metavar="FILE",
    help="Capture every frame sent as IEEE 802.15.4, with a Wireshark dissector in FILE.lua.",
)


scenario_arguments = all_of(
    click.argument("scenario", type=given_or_shipped),
    click.option("--out", type=Path, metavar="RUN", required=True, help="A new folder for the run."),
    protocol_option,
    hours_option,
)


def print_summary(run: Path, as_json: bool = False) -> None:
    from frostline.record.figures import figures_of

    figures = figures_of(run)
    print_result(figures, [f"run: {run}", *figures.lines()], as_json)


def check_pace(_context: click.Context, _option: click.Parameter, seconds: float | None) -> float | None:
    if seconds is not None and not 0.01 <= seconds <= _HOUR_WALL_S_MAX:
        raise UserError(f"--hour-seconds is {seconds:g}; make it a number from 0.01 to {_HOUR_WALL_S_MAX}")
    return seconds


hour_seconds_option = click.option(
    "--hour-seconds",
    type=float,
    metavar="S",
    callback=check_pace,
    help="Real seconds to a survey hour. By default, the clock slows whenever this machine needs it to.",
)


verbose_option = click.option(
    "-v",
    "--verbose",
    count=True,
    expose_value=False,
    callback=lambda _context, _option, times: start_logging(("", "INFO", "DEBUG")[min(times, 2)]),
    help="Log faults, and what the motes do and why. Twice adds each mote's part in every round.",
)


@click.command()
@scenario_arguments
@overwrite_option
@radio_options
@pcap_option
# It catches a breach that heals between two flights. It is off because it reads each changed flash again and
# again. Turn it on after a change to the store or the round (journal/aimed-torture.md).
@click.option(
    "--monitor",
    is_flag=True,
    help="Hold the motes' flash to promises 1 and 2 meanwhile. Exits 1 on a breach.",
)
# It gives counts in place of an estimate. It is off because it costs a pilot run, and a replay of the sample.
# Turn it on for a figure of energy, or to refit the estimate (journal/processor.md).
@click.option(
    "--processor",
    is_flag=True,
    help="Count the bytecodes of the busiest motes and of some others, which is slower.",
)
@verbose_option
@json_option
def sim(
    scenario: Path,
    out: Path,
    protocol: str,
    hours: float | None,
    overwrite: bool,
    radio: str | None,
    link_layer: str | None,
    pcap: Path | None,
    monitor: bool,
    processor: bool,
    as_json: bool,
) -> None:
    """Run SCENARIO in the simulator. The same seed gives the same bytes.

    For example: frostline sim scenarios/small.toml --out runs/small --hours 2
    """
    from frostline.audit.monitor.checker import Monitor
    from frostline.sim.scenario.resolve import load_scenario
    from frostline.sim.simulator import Simulator
    from frostline.testbed.pcap import capture, tap_for
    from frostline.testbed.processor_meter import ProcessorMeter, pilot_hours, pilot_of, require_countable

    resolved = load_scenario(scenario, protocol, radio, link_layer)
    if processor:
        require_countable(resolved, hours)
    caution_about(resolved.survey(protocol, b""))
    with (
        claimed(out, overwrite) as make_way,
        capture(pcap, resolved.link_layer) as sniff,
        ExitStack() as stack,
    ):
        meter = None
        if processor:
            with progress_bar("finding the busiest motes", pilot_hours(resolved, hours)) as show_hour:
                meter = stack.enter_context(ProcessorMeter(pilot_of(resolved, protocol, hours, show_hour)))
        make_way()
        with progress_bar(resolved.name, resolved.last_hour(hours)) as show_hour:
            simulator = (meter.simulator if meter else Simulator)(resolved, out, protocol, tap=tap_for(sniff))
            checker = Monitor.attached_to(simulator) if monitor else None
            simulator.run(hours, show_hour)
        if meter:
            meter.count(out)
    print_summary(out, as_json)
    if checker:
        print_findings([checker.finding()], as_json)


@click.command()
@click.option("--out", type=Path, metavar="RUN", help="A new folder. By default, runs/demo-N.")
@overwrite_option
@hour_seconds_option
@verbose_option
def demo(out: Path | None, overwrite: bool, hour_seconds: float | None) -> None:
    """Run a small survey through a landslide, fly the drone, and check what it brings back.

    Exits 1 unless every sealed reading comes back exact.

    For example: frostline demo --out runs/demo
    """
    from frostline.mote.protocols import DEFAULT_PROTOCOL
    from frostline.report.run_report import RunReport
    from frostline.sim.scenario.resolve import load_scenario
    from frostline.testbed.recovery import recover

    out = out or next(path for number in count(1) if not (path := Path(f"runs/demo-{number}")).exists())
    resolved = load_scenario(_DEMO)
    click.echo(f"Starting {len(resolved.basin):,} mote processes, for {resolved.hours:g} survey hours.")
    with claimed(out, overwrite) as make_way:
        _play_on_processes(
            resolved, out, make_way, DEFAULT_PROTOCOL, hour_seconds=hour_seconds, is_logged=True
        )
    print_summary(out)

    motes = len(resolved.basin)
    slide, others = (len(fault.motes) for fault in resolved.faults)
    click.echo(
        f"\nA landslide destroyed {slide} of the {motes} motes, and {others} more died elsewhere: "
        f"{(slide + others) / motes:.0%} in all. Then the drone flew."
    )
    answers = sorted(
        (out / "flights" / "0").glob("*.bin"),
        key=lambda path: -sum(resolved.basin.positions_m[int(path.stem)]),
    )
    quorum = resolved.quorum
    click.echo("Decoding what the motes gave it.")
    recoveries = {
        f"all {len(answers)} motes that answered": recover(out, answers),
        f"only the {len(answers[:quorum])} in the north-east, a quorum": recover(out, answers[:quorum]),
    }
    for source, (exact, sealed) in recoveries.items():
        click.echo(f"{exact} of {sealed} sealed readings came back exact from {source}.")
    click.echo("\nWriting the report.")
    click.echo(f"See what happened, hour by hour: open {RunReport(out).write().resolve().as_uri()}")
    if not all(0 < exact == sealed for exact, sealed in recoveries.values()):
        click.echo("frostline: the demo failed: sealed readings are missing, or none sealed", err=True)
        sys.exit(1)


@click.command()
@scenario_arguments
@overwrite_option
@radio_options
@hour_seconds_option
@click.option("--port", type=int, help="The first of the UDP ports to use. By default, any free ones.")
@pcap_option
@verbose_option
@json_option
def run(
    scenario: Path,
    out: Path,
    protocol: str,
    hours: float | None,
    overwrite: bool,
    radio: str | None,
    link_layer: str | None,
    hour_seconds: float | None,
    port: int | None,
    pcap: Path | None,
    as_json: bool,
) -> None:
    """Run SCENARIO with one process a mote, on this machine's loopback.

    For example: frostline run scenarios/calm.toml --out runs/calm --hours 3
    """
    from frostline.sim.scenario.resolve import load_scenario

    resolved = load_scenario(scenario, protocol, radio, link_layer)
    caution_about(resolved.survey(protocol, b""))
    with claimed(out, overwrite) as make_way:
        _play_on_processes(resolved, out, make_way, protocol, hours, hour_seconds, port, pcap)
    print_summary(out, as_json)


@click.command()
@click.argument("folder", metavar="RUN", type=Path)
def refresh(folder: Path) -> None:
    """Bring ledger.csv and faults.csv up to date, in a run that was killed or is still going on.

    For example: frostline refresh runs/killed
    """
    from frostline.record.run_folder import refresh_views

    refresh_views(folder)


def _stop(_number: int, _frame: object) -> None:
    """Stop the run, and ignore further signals.

    `timeout` and `make` may send a signal twice, and the second must not cut the writing of the ledger.
    """
    for number in _STOP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    raise KeyboardInterrupt


def _play_on_processes(
    resolved: "ResolvedScenario",
    out: Path,
    make_way: Callable[[], None],
    protocol: str,
    hours: float | None = None,
    hour_seconds: float | None = None,
    port: int | None = None,
    pcap: Path | None = None,
    is_logged: bool = False,
) -> None:
    from frostline.mote.mote import Mote
    from frostline.testbed.pcap import capture
    from frostline.testbed.process.run import run_on_processes
    from frostline.testbed.process.worker import RunFailed

    hours = resolved.last_hour(hours)
    for number in _STOP_SIGNALS:
        if signal.getsignal(number) is not signal.SIG_IGN:
            signal.signal(number, _stop)
    title = f"{resolved.name}: {len(resolved.basin):,} mote processes"
    try:
        with capture(pcap, resolved.link_layer) as sniff, progress_bar(title, hours, is_logged) as show_hour:
            lag = run_on_processes(
                resolved, out, protocol, Mote, hour_seconds, hours, port, show_hour, sniff, make_way
            )
    except RunFailed as failure:
        raise click.ClickException(f"the run failed: {failure}") from failure
    if warning := lag.warning():
        click.echo(f"frostline: {warning}", err=True)
