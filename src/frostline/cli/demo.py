"""`frostline demo`: a small survey on real processes, a landslide, a flight, and what came back."""

import sys
from itertools import count
from pathlib import Path

import click

from frostline.cli.run import hour_seconds_option, print_summary, run_on_processes
from frostline.formats.survey import quorum_of

_SCENARIO = Path(__file__).with_name("demo.toml")


@click.command()
@click.option(
    "--out", type=click.Path(path_type=Path), metavar="RUN", help="A new folder. By default, runs/demo-N."
)
@hour_seconds_option
def demo(out: Path | None, hour_seconds: float | None) -> None:
    """Run a small survey through a landslide, fly the drone, and check what it brings back.

    Exits 1 unless every sealed reading comes back exact.

    For example: frostline demo --out runs/demo
    """
    from frostline.mote.protocols import DEFAULT_PROTOCOL
    from frostline.report.run_report import RunReport
    from frostline.testbed.recovery import recover
    from frostline.testbed.scenario.resolve import load_scenario

    out = out or next(path for number in count(1) if not (path := Path(f"runs/demo-{number}")).exists())
    season = load_scenario(_SCENARIO)
    click.echo(f"{len(season.basin):,} mote processes, {season.hours:g} survey hours")
    run_on_processes(season, out, DEFAULT_PROTOCOL, hour_seconds=hour_seconds)
    print_summary(out)

    motes = len(season.basin)
    slide, others = (len(fault.motes) for fault in season.faults)
    click.echo(
        f"\nA landslide destroyed {slide} of the {motes} motes, and {others} more died elsewhere: "
        f"{(slide + others) / motes:.0%} in all. Then the drone flew."
    )
    answers = sorted(
        (out / "flights" / "0").glob("*.bin"), key=lambda path: -sum(season.basin.positions_m[int(path.stem)])
    )
    quorum = quorum_of(season.readings_per_hour)
    recoveries = {
        f"all {len(answers)} motes that answered": recover(out, answers),
        f"only the {len(answers[:quorum])} in the north-east, a quorum": recover(out, answers[:quorum]),
    }
    for source, (exact, sealed) in recoveries.items():
        click.echo(f"{exact} of {sealed} sealed readings came back exact from {source}.")
    click.echo(f"\nSee what happened, hour by hour: open {RunReport(out).write().resolve().as_uri()}")
    if not all(0 < exact == sealed for exact, sealed in recoveries.values()):
        click.echo("frostline: the demo failed: sealed readings are missing, or none sealed", err=True)
        sys.exit(1)
