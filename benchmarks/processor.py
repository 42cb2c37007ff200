"""The energy of radio and processor together, on a reference basin and the board, and where the bytecodes go.

    .venv/bin/python -m benchmarks.processor FOLDER [--hours H] [--motes N] [--seed S] [--rate K:BYTES]

It plays the season of benchmarks/energy.py into FOLDER, or with `--rate` that of benchmarks/rate.py, and
counts a sample of its motes.
It leaves the traces of the busiest and of two others there, for `python -m micro heap`.
The last line is the fit for record/processor.py, by which a run that was not counted is estimated.
"""

import shutil
from functools import partial
from pathlib import Path

import click
import numpy as np
from scipy.optimize import nnls

from benchmarks import rate as rates
from benchmarks.bytecodes import profile_lines
from benchmarks.energy import Case, season_of
from frostline.cli.main import main
from frostline.cli.options import jobs_option
from frostline.compiled import restart_compiled
from frostline.csv_files import parse_as, read_table
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.events import RadioRow
from frostline.record.figures import figures_of
from frostline.testbed.processor_meter import ProcessorMeter, pilot_of
from frostline.testbed.traces.counting import Count


def fit_line(radio: list[RadioRow], counts: dict[int, Count]) -> str:
    """By least squares of the relative errors in each counted mote's mean hour after the first."""
    hours: dict[int, list[tuple[int, ...]]] = {mote: [] for mote in counts}
    for row in radio:
        if row.hour and row.mote in counts and row.hour in counts[row.mote].running:
            hours[row.mote].append(
                (
                    1,
                    row.tx_frames,
                    row.rx_frames,
                    -row.tx_bytes,
                    -row.rx_bytes,
                    counts[row.mote].running[row.hour],
                )
            )
    means = np.array([np.mean(rows, axis=0) for rows in hours.values()])
    shares = means[:, :-1] / means[:, -1:]
    fit, _ = nnls(shares, np.ones(len(shares)))
    errors = np.abs(shares @ fit - 1)
    return "\n{:,.0f} an hour, {:,.0f} a frame sent and {:,.0f} heard, less {:.0f} and {:.0f} a byte".format(
        *fit
    ) + (f"; off by {np.median(errors):.0%} at the median, and {errors.max():.0%} at most")


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--hours", default=12)
@click.option("--motes", default=3_000)
@click.option("--seed", default=1)
@click.option("--rate", metavar="K:BYTES", help="Readings an hour, from loggers that all read at once.")
@click.option("--twice", is_flag=True, help="Let the whole run be its own pilot, to count the truly busiest.")
@jobs_option
def processor(
    folder: Path, hours: int, motes: int, seed: int, rate: str | None, twice: bool, jobs: int | None
) -> None:
    if rate:
        season = rates.season(rates.Case(f"{motes}:{rate}", seed, hours))
    else:
        season = season_of(Case(DEFAULT_SLEEPING, "rough", seed, "board"), motes)
    with ProcessorMeter(pilot_of(season, DEFAULT_PROTOCOL, hours, is_whole=twice)) as meter:
        meter.simulator(season, folder, DEFAULT_PROTOCOL).run(hours)
        counts = meter.count(folder, jobs)
        for mote in max(counts, key=lambda one: counts[one].running.total()), *meter.others[:2]:
            shutil.copy(meter._recorder.traces[mote], folder / f"{mote}.trace")
    radio = read_table(folder / "radio.csv", partial(parse_as, RadioRow))
    lines = [
        *figures_of(folder).lines(),
        *profile_lines("the pilot's busiest 1%", [counts[mote] for mote in meter.busy[: -(-motes // 100)]]),
        *profile_lines("the others", [counts[mote] for mote in meter.others]),
        fit_line(radio, counts),
    ]
    click.echo("\n".join(lines))


if __name__ == "__main__":
    restart_compiled()
    main(processor)
