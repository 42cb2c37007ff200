"""How many bytes of flash does a mote take in an hour, counted to the byte?

    .venv/bin/python -m benchmarks.stored_bytes FOLDER [--hours H] [--motes N] [--seed S]

It plays the month `evenly` of benchmarks/months.py, shortened to so many hours, so a fifth of the motes die.
A run's radio.csv counts whole blocks of 4 KB, which is too coarse for a few days. This asks each living mote
that is no source how far its logs have come, with the blocks' headers and unused ends. The registers are left
out, since they are written over. The run stays in FOLDER, and is checked.
"""

from itertools import pairwise
from pathlib import Path
from statistics import fmean

import click

from benchmarks.months import table_of, write_month
from frostline.audit.check import check_run
from frostline.cli.main import main
from frostline.compiled import restart_compiled
from frostline.mote.mote import Mote
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.simulator import Simulator

_PARTS = 4  # of the run, each with a row


def logged_bytes(simulator: Simulator) -> dict[int, int]:
    """By mote, for the living that have been offered no reading."""
    sources = {entry.offer.mote for entry in simulator.ledger}
    stores = {
        mote: core.state.store
        for mote, core in simulator.mesh.cores.items()
        if isinstance(core, Mote) and mote not in sources
    }
    return {mote: one.pages.end + one.copies.end + one.roster.end for mote, one in stores.items()}


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--hours", type=click.IntRange(_PARTS + 2), default=50)
@click.option("--motes", default=3_000, help="With k in proportion.")
@click.option("--seed", default=1)
def stored_bytes(folder: Path, hours: int, motes: int, seed: int) -> None:
    table = table_of("evenly", motes, hours, seed)
    write_month(folder, table | {"hours": hours + 0.1, "flight": table["flight"][:2]})
    simulator = Simulator(load_scenario(folder / "scenario.toml"), folder / "run", DEFAULT_PROTOCOL)
    marks = [2 + (hours - 2) * part // _PARTS for part in range(_PARTS + 1)]  # after the first flight
    logged = {}
    for hour in marks:
        simulator.run_until(hour)
        logged[hour] = logged_bytes(simulator)
    for first, last in *pairwise(marks), (marks[0], marks[-1]):
        hourly = [(size - logged[first][mote]) / (last - first) for mote, size in logged[last].items()]
        click.echo(
            f"hours {first} to {last}: {fmean(hourly):.1f} bytes an hour, and {max(hourly):.1f} at most"
        )
    simulator.run()
    breaches = [one for finding in check_run(folder / "run").values() for one in finding.breaches]
    click.echo("\n".join(breaches) or "no promise was breached")


if __name__ == "__main__":
    restart_compiled()
    main(stored_bytes)
