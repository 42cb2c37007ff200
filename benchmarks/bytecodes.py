"""Where the bytecodes of a mean mote and of a busy one go, by file and by function.

    .venv/bin/python -m benchmarks.bytecodes FOLDER [--motes N] [--hours H] [--only mote/link]

It plays the season of benchmarks/energy.py with a tenth of the motes recorded, unless FOLDER has those. It
then replays a few on today's source, and counts all but the first hour. So a change that alters no frame and
no use of the flash is measured in seconds, and is shown to alter none. After any other, empty FOLDER.
"""

from collections import Counter
from functools import partial
from pathlib import Path

import click
import numpy as np

from benchmarks.energy import Case, season_of
from frostline.cli.main import main
from frostline.compiled import restart_compiled
from frostline.csv_files import parse_as, read_table
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.mote import Mote
from frostline.record.events import RadioRow
from frostline.record.processor import means_by_mote
from frostline.sim.simulator import Simulator
from frostline.sim.slow_motes import provisioned
from frostline.testbed.traces.counting import EVERY_HOUR, Count, count_all
from frostline.testbed.traces.recorder import Recorder

_RECORDED_EVERY = 10
_BUSY = 3
_SPREAD = 8  # evenly over the ranks, to stand for the mean


def record(folder: Path, motes: int, hours: int, protocol: str) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    season = season_of(Case(DEFAULT_SLEEPING, "rough", 1, "board"), motes)
    with Recorder(Mote, range(0, motes, _RECORDED_EVERY), folder) as recorder:
        simulator = Simulator(season, folder / "run", protocol, provisioned(recorder))
        for hour in range(hours):
            simulator.run_until(hour + 1)
            recorder.end_hour()
        simulator.finish()


def profile_lines(name: str, counts: list[Count], only: str = "", most: int = 25) -> list[str]:
    hours = sum(len(count.running) for count in counts)
    by_function = sum((count.by_function for count in counts), Counter())
    calls = sum((count.calls for count in counts), Counter())
    by_part: Counter[str] = Counter()
    for function, bytecodes in by_function.items():
        by_part["/".join(function.partition(":")[0].split("/")[:2])] += bytecodes
    replies = np.quantile([reply for count in counts for reply in count.replies], (0.5, 0.9, 0.99))
    functions = [pair for pair in by_function.most_common() if only in pair[0]][:most]
    return [
        f"\n{name}: {sum(count.running.total() for count in counts) / hours:,.0f} bytecodes an hour",
        "after a frame: median {:,.0f}, 90% {:,.0f}, 99% {:,.0f}".format(*replies),
        f"{'an hour':>10}{'calls':>8}",
        *(f"{bytecodes / hours:10,.0f}{'':8} {part}" for part, bytecodes in by_part.most_common(14)),
        *(f"{bytecodes / hours:10,.0f}{calls[one] / hours:8,.0f} {one}" for one, bytecodes in functions),
    ]


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--motes", default=300)
@click.option("--hours", default=3)
@click.option("--protocol", default="guided")
@click.option("--only", default="", help="List only the functions with this in their path or name.")
@click.option("--most", default=25, help="Functions to list.")
@click.option("--jobs", default=1)
def bytecodes(folder: Path, motes: int, hours: int, protocol: str, only: str, most: int, jobs: int) -> None:
    if not (folder / "run").exists():
        record(folder, motes, hours, protocol)
    radio = read_table(folder / "run" / "radio.csv", partial(parse_as, RadioRow))
    radio = [row for row in radio if row.hour and row.mote % _RECORDED_EVERY == 0]
    means_mj = means_by_mote(radio, [row.energy_mj for row in radio])
    ranked = [folder / f"{mote}.trace" for mote in sorted(means_mj, key=lambda mote: -means_mj[mote])]
    spread = [ranked[(2 * place + 1) * len(ranked) // (2 * _SPREAD)] for place in range(_SPREAD)]
    for name, traces in ("a mean mote", spread), (f"the busiest {_BUSY} of {len(ranked)}", ranked[:_BUSY]):
        click.echo("\n".join(profile_lines(name, count_all(Mote, traces, jobs, EVERY_HOUR[1:]), only, most)))


if __name__ == "__main__":
    restart_compiled()
    main(bytecodes)
