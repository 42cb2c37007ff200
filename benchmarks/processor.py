"""The energy of radio and processor together, on a reference basin and the board, and where the bytecodes go.

    .venv/bin/python -m benchmarks.processor FOLDER [--hours H] [--motes N] [--seed S]

It plays the season of benchmarks/energy.py, unless FOLDER has it, and then counts a sample of its motes.
The last line is the fit for record/processor.py, by which a run that was not counted is estimated.
"""

from collections import Counter
from functools import partial
from pathlib import Path
from statistics import fmean

import click
import numpy as np
from scipy.optimize import nnls

from benchmarks.energy import Case, season_of
from frostline.cli.main import main
from frostline.cli.options import jobs_option
from frostline.compiled import restart_compiled
from frostline.csv_files import parse_as, read_table
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.events import RadioRow
from frostline.record.figures import figures_of
from frostline.testbed.sim.processor_meter import meter_processors, sample_of
from frostline.testbed.sim.simulator import Simulator
from frostline.testbed.traces.counting import Count


def profile_lines(name: str, counts: list[Count]) -> list[str]:
    by_function = sum((count.by_function for count in counts), Counter())
    by_folder: Counter[str] = Counter()
    for function, bytecodes in by_function.items():
        by_folder["/".join(function.partition(":")[0].split("/")[:2])] += bytecodes
    hourly = fmean(fmean(count.running.values()) for count in counts)
    visits = fmean(count.visits.total() for count in counts)
    replies = np.quantile([reply for count in counts for reply in count.replies], (0.5, 0.9, 0.99))
    return [
        f"\n{name}: {hourly:,.0f} bytecodes an hour, and {visits:,.0f} in visits",
        "after a frame: median {:,.0f}, 90% {:,.0f}, 99% {:,.0f}".format(*replies),
        *(
            f"{bytecodes / by_function.total():6.1%} {part}"
            for part, bytecodes in by_folder.most_common(8) + by_function.most_common(15)
        ),
    ]


def fit_line(radio: list[RadioRow], counts: dict[int, Count]) -> str:
    """By least squares of the relative errors in each counted mote's mean hour."""
    hours: dict[int, list[tuple[int, ...]]] = {mote: [] for mote in counts}
    for row in radio:
        if row.mote in counts:
            hours[row.mote].append((1, row.tx_bytes, row.rx_frames, counts[row.mote].running[row.hour]))
    means = np.array([np.mean(rows, axis=0) for rows in hours.values()])
    shares = means[:, :3] / means[:, 3:]
    fit, _ = nnls(shares, np.ones(len(shares)))
    errors = np.abs(shares @ fit - 1)
    return "\n{:,.0f} an hour, {:,.0f} a byte sent, {:,.0f} a frame heard".format(*fit) + (
        f"; off by {np.median(errors):.0%} at the median, and {errors.max():.0%} at most"
    )


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--hours", default=12)
@click.option("--motes", default=3_000)
@click.option("--seed", default=1)
@jobs_option
def processor(folder: Path, hours: int, motes: int, seed: int, jobs: int | None) -> None:
    season = season_of(Case(DEFAULT_SLEEPING, "rough", seed, "board"), motes)
    if not folder.exists():
        Simulator(season, folder, DEFAULT_PROTOCOL).run(hours)
    counts = meter_processors(season, DEFAULT_PROTOCOL, folder, jobs=jobs)
    radio = read_table(folder / "radio.csv", partial(parse_as, RadioRow))
    busy, others = sample_of(radio)
    lines = [
        *figures_of(folder).lines(),
        *profile_lines("the busiest 1%", [counts[mote] for mote in busy[: -(-motes // 100)]]),
        *profile_lines("the others", [counts[mote] for mote in others]),
        fit_line(radio, counts),
    ]
    click.echo("\n".join(lines))


if __name__ == "__main__":
    restart_compiled()
    main(processor)
