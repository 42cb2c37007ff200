"""Does a survey stay level while it is kept up? 300 motes for 90 days, in the simulator.

    .venv/bin/python -m benchmarks.upkeep FOLDER [--days 90] [--radio cc2420]

The drone calls the roll every 36 hours. Motes die at random times, and before every third flight the dead are
replaced and retired: 100 in 90 days. The key is changed on days 15, 45 and 75, and each time ten motes sleep
through the flight. It prints energy and seal times for every ten days, and then what `frostline check` finds.
On the ideal radio the run takes about an hour of one core and 3 GB of disk. One that has finished is reused.
"""

import math
import random
from pathlib import Path
from typing import Any

import click
import numpy as np

from frostline.audit.check import check_run
from frostline.audit.record import Record, read_record
from frostline.audit.timeline import Timeline
from frostline.cli.main import main
from frostline.cli.radio_options import radio_options
from frostline.compiled import restart_compiled
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.scenario.schema import write_scenario
from frostline.sim.simulator import Simulator

MOTES = 300
READINGS_PER_HOUR = 80
FLIGHT_HOURS = 36  # within the window, and few enough flights for their answers to fit a disk
FLIGHTS_PER_REPLACEMENT = 3
REPLACED_AT_ONCE = 5
KEY_FLIGHTS = range(10, 1_000, 20)  # monthly
SLEEPERS = 10
ROW_HOURS = 240
LATE_HOURS = 1.5


def season(days: int) -> dict[str, Any]:
    rng = random.Random(1)
    living = list(range(MOTES))
    ids = MOTES
    faults: list[dict[str, Any]] = []
    additions = []
    flights: list[dict[str, Any]] = []
    for number in range(1, 24 * days // FLIGHT_HOURS + 1):
        at = number * FLIGHT_HOURS - round(rng.uniform(0.1, 1), 3)
        flights.append({"at": at})
        if number % FLIGHTS_PER_REPLACEMENT == 2:
            dead = sorted(rng.sample(living, REPLACED_AT_ONCE))
            for mote in dead:
                died_at = round(at - rng.uniform(1, 2 * FLIGHT_HOURS - 2), 3)
                faults.append({"at": died_at, "kind": "destroy", "motes": [mote]})
            additions.append({"at": at - 0.5, "motes": dead})
            flights[-1]["retire"] = dead
            living = [mote for mote in living if mote not in dead] + list(range(ids, ids + len(dead)))
            ids += len(dead)
        if number in KEY_FLIGHTS:
            flights[-1]["new_key"] = True
            asleep = sorted(rng.sample(living, SLEEPERS))
            faults.append({"at": at - 0.2, "kind": "freeze", "until": at + 0.2, "motes": asleep})
    return {
        "name": "upkeep",
        "seed": 1,
        "hours": 24 * days,
        "readings_per_hour": READINGS_PER_HOUR,
        "basin": {"motes": MOTES},
        "radio": {"neighbours": 10, "loss": 0.1},
        "fault": faults,
        "add": additions,
        "flight": flights,
    }


def print_table(record: Record) -> None:
    """Energy is of the motes that were up all through the row's days. Every accepted reading is counted."""
    timeline = Timeline(record)
    energy_mj = np.zeros((math.ceil(record.hours), record.survey.motes))
    for radio in record.radio:
        energy_mj[radio.hour, radio.mote] = radio.energy_mj
    click.echo("days,mean_mj,busiest_1%_mj,readings,median_min,p99_min,late,unsealed")
    for start in range(0, math.ceil(record.hours), ROW_HOURS):
        end = min(start + ROW_HOURS, record.hours)
        steady = timeline.up[timeline.intervals(start, end)].all(axis=0)
        by_mote = np.sort(energy_mj[start : math.ceil(end), steady].mean(axis=0))
        last = min(end, record.hours - LATE_HOURS)
        rows = [row for row in record.ledger if start <= row.at < last and row.outcome == "accepted"]
        waits_min = np.array([60 * (row.sealed_at - row.at) for row in rows if row.sealed_at < math.inf])
        click.echo(
            f"{start / 24:g}-{end / 24:g},{by_mote.mean():.1f},{by_mote[-MOTES // 100 :].mean():.1f},"
            f"{len(rows)},{np.median(waits_min):.1f},{np.percentile(waits_min, 99):.1f},"
            f"{(waits_min > 60 * LATE_HOURS).sum()},{len(rows) - len(waits_min)}"
        )


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--days", default=90)
@click.option("--check/--no-check", default=True)
@radio_options
def upkeep(folder: Path, days: int, check: bool, radio: str | None, link_layer: str | None) -> None:
    run = folder / "run"
    if not (run / "run.json").exists():
        folder.mkdir(parents=True, exist_ok=True)
        write_scenario(folder / "scenario.toml", season(days))
        scenario = load_scenario(folder / "scenario.toml").on_radio(radio, link_layer)
        Simulator(scenario, run, DEFAULT_PROTOCOL).run()
    print_table(read_record(run))
    findings = list(check_run(run).values()) if check else []
    for finding in findings:
        click.echo(f"{finding.title}: {'BROKEN' if finding.breaches else 'kept'}; {finding.margin}")
    if any(finding.breaches for finding in findings):
        raise SystemExit(f"`frostline check {run}` tells more")


if __name__ == "__main__":
    restart_compiled()
    main(upkeep)
