"""Play a scenario with one process a mote, say what that cost, check it, and hold it against the simulator.

    .venv/bin/python benchmarks/processes.py scenarios/landslide.toml --out runs/full [--hours H]

The two runs are left in OUT/processes and OUT/simulator. Time and memory are of `frostline run` and all its
processes, with start-up and flights. Exits 1 if `frostline check` finds a breach.
"""

import json
import resource
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import click

from frostline.cli.main import main
from frostline.cli.run import hour_seconds_option, scenario_arguments
from frostline.csv_files import rows_of
from frostline.record.figures import figures_of
from frostline.testbed.scenario.resolve import load_scenario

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
@hour_seconds_option
def processes(
    scenario: Path, out: Path, protocol: str, hours: float | None, hour_seconds: float | None
) -> None:
    season = load_scenario(scenario)
    hours = season.last_hour(hours)
    real, simulated = out / "processes", out / "simulator"
    arguments = str(scenario), f"--protocol={protocol}", f"--hours={hours}"
    pace = [f"--hour-seconds={hour_seconds}"] if hour_seconds else []
    cost = _cost_of([*_FROSTLINE, "run", *arguments, *pace, f"--out={real}"])
    facts = json.loads((real / "run.json").read_text())
    click.echo(
        f"\na survey hour: {cost.wall_s / hours:.1f} s, {cost.cpu_s / hours:.0f} CPU-seconds\n"
        f"memory: at most {cost.peak_bytes / 1e9:.1f} GB (PSS)\n"
        f"lag: at most {facts['lag_s']} survey seconds; {facts['dropped_datagrams']:,} datagrams dropped"
    )
    click.echo("\n".join(_sealing_after_roll_calls(real)))
    breached = subprocess.run([*_FROSTLINE, "check", real], check=False).returncode
    if failed := subprocess.run([*_FROSTLINE, "sim", *arguments, f"--out={simulated}"]).returncode:
        sys.exit(failed)
    click.echo("\n".join(["", *_agreement(real, simulated), f"check: {'BREACHED' if breached else 'clean'}"]))
    sys.exit(breached)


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


def _agreement(real: Path, simulated: Path) -> Iterator[str]:
    def line(name: str, ours: float, theirs: float) -> str:
        difference = f"{ours / theirs - 1:+.1%}" if theirs else ""
        return f"{name:<24}{round(ours, 1):>12,}{round(theirs, 1):>12,}{difference:>10}"

    yield f"{'':<24}{'processes':>12}{'simulator':>12}"
    figures = figures_of(real), figures_of(simulated)
    for name, field in _COMPARED.items():
        yield line(name, *(getattr(each, field) for each in figures))
    ours, theirs = _frames_by_kind(real), _frames_by_kind(simulated)
    for kind, _ in (ours + theirs).most_common():
        yield line(f"  {kind} frames", ours[kind], theirs[kind])


def _frames_by_kind(run: Path) -> Counter[str]:
    frames: Counter[str] = Counter()
    for row in rows_of(run / "kinds.csv"):
        frames[row["kind"]] += int(row["tx_frames"])
    return frames


if __name__ == "__main__":
    main(processes)
