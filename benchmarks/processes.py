"""Play a scenario with one process a mote, say what that cost, check it, and hold it against the simulator.

    .venv/bin/python benchmarks/processes.py scenarios/landslide.toml --out runs/full [--hours H]
    .venv/bin/python benchmarks/processes.py scenarios/sleeping-landslide.toml --out runs/asleep --draws 5

The runs are left in OUT/processes and OUT/simulator-N. Time and memory are of `frostline run` and all its
processes, with start-up and flights. Exits 1 if `frostline check` finds a breach on the processes.
"""

import json
import resource
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path
from random import Random
from statistics import fmean
from typing import NamedTuple

import click

from frostline.cli.main import main
from frostline.cli.radio_options import radio_options
from frostline.cli.run import hour_seconds_option, scenario_arguments
from frostline.csv_files import rows_of
from frostline.formats.survey import MoteConfig
from frostline.mote.mote import Mote
from frostline.mote.ports import Flash
from frostline.record.figures import figures_of
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.simulator import Simulator

_FROSTLINE = sys.executable, "-m", "frostline"
_FIRST_WEIGHING_S, _WEIGH_EVERY_S = 2, 60  # weighing 3,000 processes takes seconds of a core
_COMPARED = {
    "frames a mote-hour": "frames_per_mote_hour",
    "mean mJ a mote-hour": "mean_mj",
    "busiest 1%, mJ": "busiest_mj",
    "readings sealed": "sealed",
    "median seal, min": "seal_median_minutes",
    "p99 seal, min": "seal_p99_minutes",
}


class Cost(NamedTuple):
    wall_s: float
    cpu_s: float
    peak_bytes: int


@click.command(help=__doc__)
@scenario_arguments
@radio_options
@hour_seconds_option
@click.option(
    "--draws", type=click.IntRange(1), default=1, help="Simulate so many draws of the motes' randomness."
)
def processes(
    scenario: Path,
    out: Path,
    protocol: str,
    hours: float | None,
    radio: str | None,
    link_layer: str | None,
    hour_seconds: float | None,
    draws: int,
) -> None:
    season = load_scenario(scenario).on_radio(radio, link_layer)
    hours = season.last_hour(hours)
    real, simulated = out / "processes", [out / f"simulator-{draw}" for draw in range(draws)]
    arguments = (
        str(scenario),
        f"--protocol={protocol}",
        f"--hours={hours}",
        f"--link-layer={season.link_layer}",
        *([f"--radio={radio}"] if radio else []),
    )
    pace = [f"--hour-seconds={hour_seconds}"] if hour_seconds else []
    cost = _cost_of([*_FROSTLINE, "run", *arguments, *pace, f"--out={real}"])
    facts = json.loads((real / "run.json").read_text())
    click.echo(
        f"\nlink layer: {season.link_layer}\n"
        f"a survey hour: {cost.wall_s / hours:.1f} s, {cost.cpu_s / hours:.0f} CPU-seconds\n"
        f"memory: at most {cost.peak_bytes / 1e9:.1f} GB (PSS)\n"
        f"lag: at most {facts['lag_s']} survey seconds; {facts['dropped_datagrams']:,} datagrams dropped"
    )
    click.echo("\n".join(_sealing_after_roll_calls(real)))
    breached = subprocess.run([*_FROSTLINE, "check", real], check=False).returncode
    for draw, folder in enumerate(simulated):
        Simulator(season, folder, protocol, partial(_redrawn_mote, draw)).run(hours)
    click.echo("\n".join(["", *_agreement(real, simulated), f"check: {'BREACHED' if breached else 'clean'}"]))
    sys.exit(breached)


def _redrawn_mote(
    draw: int, config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str
) -> Mote:
    """Draw 0 is what `frostline sim` plays. The others keep its basin, offers and faults."""
    return Mote(config, flash, Random(f"{draw}/{rng.random()}") if draw else rng, clock_s, protocol)


def _cost_of(command: list[str]) -> Cost:
    """Each process of a run is waited for by its parent, so the kernel adds all their time up."""
    began_s, peak_bytes = time.monotonic(), 0
    with subprocess.Popen(command) as run:
        while run.returncode is None:
            try:
                run.wait(min(max((time.monotonic() - began_s) / 2, _FIRST_WEIGHING_S), _WEIGH_EVERY_S))
            except subprocess.TimeoutExpired:
                peak_bytes = max(peak_bytes, _weigh(run.pid))
    if run.returncode:
        sys.exit(run.returncode)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return Cost(time.monotonic() - began_s, usage.ru_utime + usage.ru_stime, peak_bytes)


def _weigh(process: int) -> int:
    """The bytes of a process and its descendants, a shared page being split among those that share it."""
    with suppress(FileNotFoundError, ProcessLookupError):  # it has just ended
        words = Path(f"/proc/{process}/smaps_rollup").read_text().split()
        children = Path(f"/proc/{process}/task/{process}/children").read_text().split()
        return 1024 * int(words[words.index("Pss:") + 1]) + sum(map(_weigh, map(int, children)))
    return 0


def _sealing_after_roll_calls(run: Path) -> Iterator[str]:
    seals = sorted(float(row["sealed_at"]) for row in rows_of(run / "ledger.csv") if row["sealed_at"])
    for at in (float(row["at"]) for row in rows_of(run / "flights.csv") if row["roll_call"] == "1"):
        later = [sealed_at for sealed_at in seals if sealed_at > at]
        first = f", the first after {60 * (later[0] - at):.0f} min" if later else ""
        yield f"roll call at hour {at:g}: {len(later):,} readings sealed since{first}"


def _agreement(real: Path, simulated: list[Path]) -> Iterator[str]:
    yield f"{'':<28}{'processes':>12}{'simulator':>12}{'':>10}{'its least':>12}{'its most':>12}"
    ours, *draws = map(_measures, [real, *simulated])
    for name in dict.fromkeys(chain(ours, *draws)):
        value, others = ours.get(name, 0), [draw.get(name, 0) for draw in draws]
        mean = fmean(others)
        difference = f"{value / mean - 1:+.1%}" if mean else ""
        spread = f"{min(others):>12,.1f}{max(others):>12,.1f}"
        yield f"{name:<28}{value:>12,.1f}{mean:>12,.1f}{difference:>10}{spread}"


def _measures(run: Path) -> dict[str, float]:
    """A kind is that of a frame on the ideal radio, and the purpose of an order on the cc2420."""
    figures = figures_of(run)
    frames: Counter[str] = Counter()
    joules: defaultdict[str, float] = defaultdict(float)
    for row in rows_of(run / "kinds.csv"):
        frames[f"  {row['kind']} frames"] += int(row["tx_frames"])
        joules[f"  {row['kind']}, J"] += (float(row["tx_mj"]) + float(row["rx_mj"])) / 1_000
    overall = {name: getattr(figures, field) for name, field in _COMPARED.items()}
    return overall | dict((+frames).most_common()) | dict(sorted(joules.items(), key=lambda item: -item[1]))


if __name__ == "__main__":
    main(processes)
