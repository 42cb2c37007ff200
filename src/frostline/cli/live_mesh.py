"""What the commands of a live mesh have in common: its folder, waiting, and how things are printed."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING

import click

from frostline.cli.options import print_json
from frostline.cli.progress import status_line

if TYPE_CHECKING:
    from frostline.testbed.live import Injected, LiveMesh, Status

NOT_SEALED = 1


def _mesh_in(_context: click.Context, _argument: click.Parameter, run: Path) -> "LiveMesh":
    from frostline.testbed.live import LiveMesh

    return LiveMesh(run)


mesh_argument = click.argument("mesh", metavar="RUN", type=Path, callback=_mesh_in)
wait_option = click.option("--wait", is_flag=True, help="Wait for the seal, and exit 1 if none comes.")
timeout_option = click.option(
    "--timeout", type=click.FloatRange(min=0), metavar="S", help="As --wait, for S real seconds at most."
)


def print_status(mesh: "LiveMesh", status: "Status", as_json: bool) -> None:
    if as_json:
        print_json(status)
        return
    if status.running:
        state = f"up at hour {status.hour:.2f}; an hour takes {status.hour_seconds:g} s or more"
    else:
        state = f"down at hour {status.hour:.2f}; `frostline up {mesh.run}` resumes it"
    counts = ", ".join(f"{count:,} {fate}" for fate, count in status.readings.items() if count)
    lines = {
        str(mesh.run): state,
        "why": status.failure,
        "motes": f"{status.motes_up:,} of {status.motes:,} up, {status.motes_destroyed:,} destroyed;"
        f" {status.roster:,} on the roster, and a quorum is {status.quorum:,}",
        "retired": status.retired,
        "readings": counts or "none yet",
        "faults": "; ".join(map(describe_fault, status.faults)),
        "snapshots": ", ".join(f"hour {hour:.3f}" for hour in status.snapshots),
        "flights": status.flights,
    }
    click.echo("\n".join(f"{label}: {text}" for label, text in lines.items() if text))


def describe_fault(fault: "Injected") -> str:
    who = f"mote {fault.motes[0]}" if len(fault.motes) == 1 else f"{len(fault.motes):,} motes"
    until = "" if fault.until is None else f", until {fault.until:.2f}"
    return f"{fault.kind} of {who} at hour {fault.at:.2f}{until}"


def follow_reading(
    mesh: "LiveMesh", reading_id: str, wait: bool, timeout: float | None, as_json: bool
) -> None:
    waits = wait or timeout is not None
    if waits:
        with status_line() as say:
            say(f"waiting for {reading_id} to seal")
            reading = mesh.wait(reading_id, float("inf") if timeout is None else timeout)
    else:
        reading = mesh.reading(reading_id)
    if as_json:
        print_json(reading)
    elif reading.settled_at is not None:
        minutes = 60 * (reading.settled_at - reading.at)
        click.echo(
            f"{reading.id} {reading.state} at hour {reading.settled_at:.2f}, after {minutes:.0f} minutes"
        )
    else:
        hopeless = "; its source is destroyed, so it cannot seal" if reading.source_destroyed else ""
        click.echo(f"{reading.id} pending since hour {reading.at:.2f}{hopeless}")
    if waits and reading.state != "sealed":
        sys.exit(NOT_SEALED)
