"""The energy that the project quotes: each link layer on the same reference basins, for the same hours.

    .venv/bin/python -m benchmarks.energy FOLDER [--hours H] [--link-layer NAME]... [--ground G] [--board]

It prints a row for each run, and then each link layer's median over the seeds. Energy is in mJ a mote-hour,
start-up included. A second table splits the energy of the busiest 1% by purpose, beside their *floor*: the
standby samples that the drone needs, and the air time of the frames that they sent and received.
The season has 3,000 motes, no faults, and a flight every 12 hours and at the end.

A survey hour takes one to three minutes of one core, by the link layer.
Runs are kept in FOLDER and used again, so empty it after a change of the code. Of a run that is longer than
--hours the figures are those of its first hours, and the promises are judged on all of it.
"""

import json
from functools import partial
from itertools import groupby, product
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple

import click
import numpy as np

from frostline.audit.check import check_run
from frostline.audit.record import read_record
from frostline.audit.sweep import sweep
from frostline.cli.main import main
from frostline.cli.options import jobs_option, seeds_option
from frostline.compiled import restart_compiled
from frostline.formats.cc2420 import (
    BYTE_S,
    DRONE_CALL_S,
    LISTEN_MW,
    OVERHEAD_BYTES,
    SAMPLE_S,
    SEND_MW,
    WAKE_MJ,
)
from frostline.formats.survey import HOUR_S
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.events import RadioRow
from frostline.sim.on_time_meter import OnTimeMeter
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator

HOURS = 50
FLIGHT_HOURS = 11.9, 23.9, 35.9, 47.9, 49.9
LATE_HOURS = 1.5  # promise 7's deadline while all motes are up
LINK_LAYERS = DEFAULT_SLEEPING, "lpl", "tsch"
LINK_LAYERS_ON_THE_BOARD = DEFAULT_SLEEPING, "lpl-timed", "tsch-timed"
_PURPOSES_FILE = "purposes.json"


class Case(NamedTuple):
    """One run."""

    link_layer: str
    ground: str
    seed: int
    radio: str | None = None  # the link layer's usual one, if not given


class Row(NamedTuple):
    """What one run showed."""

    case: Case
    mean_mj: float
    busiest_mj: float
    in_time: float  # the share of accepted readings
    peak_frames: int
    floor_mj: float  # of the busiest 1%
    busiest_mj_by_purpose: dict[str, float]  # empty if the run is longer
    verdict: str


def season_of(case: Case, motes: int) -> ResolvedScenario:
    table = {
        "name": f"{case.ground}-{case.seed}",
        "seed": case.seed,
        "hours": HOURS,
        "readings_per_hour": round(4 * motes / 15),
        "basin": {"motes": motes, "shape": "reference"},
        "radio": {"shadowing": case.ground},
        "flight": [{"at": at} for at in FLIGHT_HOURS],
    }
    return resolve_scenario(table).on_radio(case.radio, case.link_layer)


def floor_mj(row: RadioRow) -> float:
    """What that mote-hour would cost if the radio were on only for its frames and for the drone."""
    standby_mj = HOUR_S / DRONE_CALL_S * (WAKE_MJ + SAMPLE_S * LISTEN_MW)
    sent_s = (row.tx_bytes + OVERHEAD_BYTES * row.tx_frames) * BYTE_S
    received_s = (row.rx_bytes + OVERHEAD_BYTES * row.rx_frames) * BYTE_S
    return standby_mj + sent_s * SEND_MW + received_s * LISTEN_MW


def play(season: ResolvedScenario, run: Path, hours: int) -> None:
    """The folder gains each mote's mJ an hour by purpose, which a record has only for the whole basin."""
    simulator = Simulator(season, run, DEFAULT_PROTOCOL)
    purposes = simulator.meter.purposes if isinstance(simulator.meter, OnTimeMeter) else {}
    try:
        simulator.run(hours)
    finally:
        by_purpose = {name: [mj / simulator.hour for mj in one.by_mote_mj] for name, one in purposes.items()}
        (run / _PURPOSES_FILE).write_text(json.dumps(by_purpose))


def measure(folder: Path, motes: int, hours: int, case: Case) -> Row:
    run = folder / "-".join(str(part) for part in case if part is not None)
    if not run.exists():
        play(season_of(case, motes), run, hours)
    record = read_record(run)
    if record.hours < hours or record.survey.motes != motes:
        raise click.ClickException(f"{run} is shorter, or of another size; remove it")
    radio = [row for row in record.radio if row.hour < hours]
    ids = [row.mote for row in radio]
    by_mote_mj = np.bincount(ids, [row.energy_mj for row in radio]) / hours
    busiest = np.argsort(by_mote_mj)[-motes // 100 :]
    by_purpose = json.loads((run / _PURPOSES_FILE).read_text()) if record.hours <= hours else {}
    due = [row for row in record.ledger if row.outcome == "accepted" and row.at + LATE_HOURS <= hours]
    breached = [promise for promise, finding in check_run(run).items() if finding.breaches]
    verdict = f"breaks {', '.join(breached)}" if breached else "all kept"
    return Row(
        case,
        float(by_mote_mj.mean()),
        float(by_mote_mj[busiest].mean()),
        fmean(row.sealed_at <= row.at + LATE_HOURS for row in due),
        max(row.peak_frames for row in radio),
        float(np.bincount(ids, list(map(floor_mj, radio)))[busiest].mean()) / hours,
        {name: fmean(spent_mj[mote] for mote in busiest) for name, spent_mj in by_purpose.items()},
        f"{verdict} in {record.hours:.0f} hours",
    )


def lines_of(rows: list[Row]) -> list[str]:
    lines = [
        "| link layer | seed | mean mote | busiest 1% | sealed in 90 minutes | most frames in an hour"
        " | promises |",
        "| --- | --: | --: | --: | --: | --: | --- |",
    ]
    for link_layer, group in groupby(sorted(rows), lambda row: row.case.link_layer):
        own = list(group)
        lines += [
            f"| {link_layer} | {row.case.seed} | {row.mean_mj:.1f} | {row.busiest_mj:.1f}"
            f" | {row.in_time:.2%} | {row.peak_frames:,} | {row.verdict} |"
            for row in own
        ]
        mean_mj, busiest_mj = median(row.mean_mj for row in own), median(row.busiest_mj for row in own)
        lines.append(f"| **{link_layer}** | median | {mean_mj:.1f} | **{busiest_mj:.1f}** | | | |")
    return lines


def purpose_lines(rows: list[Row]) -> list[str]:
    rows = sorted(rows)
    splits = [row.busiest_mj_by_purpose for row in rows]
    names = sorted({name for split in splits for name in split}, key=lambda name: -splits[0].get(name, 0))
    cells = {name: [f"{split[name]:.1f}" if name in split else "" for split in splits] for name in names}
    table = {
        "busiest 1%": [f"{row.case.link_layer}, seed {row.case.seed}" for row in rows],
        "---": ["--:"] * len(rows),
        **cells,
        "**in all**": [f"{row.busiest_mj:.1f}" for row in rows],
        "their floor": [f"{row.floor_mj:.1f}" for row in rows],
    }
    return [f"| {name} | {' | '.join(line)} |" for name, line in table.items()]


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--hours", type=click.IntRange(2, HOURS), default=HOURS)
@click.option("--link-layer", "link_layers", multiple=True, help="By default, all that suit the radio.")
@click.option("--ground", type=click.Choice(["rough", "harsh"]), default="rough")
@click.option("--board", is_flag=True, help="On the board, where the peers are lpl-timed and tsch-timed.")
@click.option("--motes", default=3_000)
@seeds_option("1..3")
@jobs_option
def energy(
    folder: Path,
    hours: int,
    link_layers: tuple[str, ...],
    ground: str,
    board: bool,
    motes: int,
    seeds: range,
    jobs: int | None,
) -> None:
    radio = "board" if board else None
    link_layers = link_layers or (LINK_LAYERS_ON_THE_BOARD if board else LINK_LAYERS)
    cases = [Case(link_layer, ground, seed, radio) for link_layer, seed in product(link_layers, seeds)]
    rows = list(sweep(partial(measure, folder, motes, hours), cases, jobs))
    click.echo("\n".join([*lines_of(rows), "", *purpose_lines(rows)]))


if __name__ == "__main__":
    restart_compiled()
    main(energy)
