"""Bury a small site at the worst instants of an urgent surge, and say how old the rows that it loses are.

    .venv/bin/python -m benchmarks.worst_burial --seeds 11..13

Each seed's `event-urgent:25` (paces.py) is first played with no burial. A row can be lost at an age of over
five minutes only while its source still waits for its seal, and those instants are counted. For each stretch
of them the run is played again, and the 40% nearest to that source are buried as the stretch begins.
"""

import tempfile
from collections.abc import Iterator
from dataclasses import replace
from math import dist
from pathlib import Path
from typing import NamedTuple

import click

from benchmarks.paces import Case, checked, season
from frostline.audit.record import LedgerRow, read_record
from frostline.audit.sweep import sweep
from frostline.cli.main import main
from frostline.cli.options import jobs_option, seeds_option
from frostline.compiled import restart_compiled
from frostline.formats.reading import is_marked_urgent
from frostline.formats.survey import HOUR_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import lone_fault
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator

_TARGET_HOURS = 5 / 60
_BURIED = 10
_AFTER_HOURS = 0.5  # from the burial to the end, shortly before which the drone flies


class Stretch(NamedTuple):
    """Hours in which some urgent row is older than the target and not sealed, and the first one's source."""

    since: float
    until: float
    source: int


def _is_urgent(row: LedgerRow) -> bool:
    return bool(row.reading) and is_marked_urgent(row.reading)


def _stretches(rows: list[LedgerRow]) -> list[Stretch]:
    found: list[Stretch] = []
    for row in rows:
        since = row.at + _TARGET_HOURS
        if since < row.sealed_at and found and since <= found[-1].until:
            found[-1] = found[-1]._replace(until=max(found[-1].until, row.sealed_at))
        elif since < row.sealed_at:
            found.append(Stretch(since, row.sealed_at, row.mote))
    return found


def _bury(calm: ResolvedScenario, stretch: Stretch, run: Path) -> str:
    at, places = stretch.since + 0.001 / HOUR_S, calm.basin.positions_m
    nearest = sorted(range(len(places)), key=lambda one: dist(places[one], places[stretch.source]))[:_BURIED]
    traffic = {hour: [one for one in all_ if one.at_s < at * HOUR_S] for hour, all_ in calm.traffic.items()}
    flight = replace(calm.flights[0], at_s=(at + _AFTER_HOURS - 0.1) * HOUR_S)
    cut = replace(calm, hours=at + _AFTER_HOURS, traffic=traffic, flights=[flight])
    simulator = Simulator(cut, run, DEFAULT_PROTOCOL)
    simulator.run_until(at)
    burial = {"at": at, "kind": "destroy", "motes": nearest}
    simulator.runner.faults.inject(lone_fault(burial, calm.basin, calm.seed, 0, set()))
    simulator.run()
    record = read_record(run)
    home, breaches = checked(record)
    ages = [at - row.at for row in record.ledger if _is_urgent(row) and row.reading not in home]
    return (
        f"  at hour {at:.4f}, in a stretch of {HOUR_S * (stretch.until - at):.0f} s:"
        f" {sum(age > _TARGET_HOURS for age in ages)} old rows lost, the oldest of"
        f" {60 * max(ages, default=0):.1f} minutes; breaches: {'; '.join(breaches) or 'none'}"
    )


def _lines(seed: int, folder: Path) -> Iterator[str]:
    case = Case("event-urgent:25", seed)
    calm = season(case)
    Simulator(calm, folder / "calm", DEFAULT_PROTOCOL).run()
    rows = [row for row in read_record(folder / "calm").ledger if _is_urgent(row)]
    rows = [row for row in rows if row.at < case.buried_at - 3 * _TARGET_HOURS]
    stretches, waits = _stretches(rows), [row.sealed_at - row.at for row in rows]
    exposed_s = HOUR_S * sum(one.until - one.since for one in stretches)
    yield (
        f"seed {seed}: {sum(wait > _TARGET_HOURS for wait in waits)} of {len(rows)} urgent rows took over"
        f" five minutes, and the slowest {60 * max(waits):.1f}; some row was so late for {exposed_s:.0f} s of"
        f" {HOUR_S * (rows[-1].at - rows[0].at):.0f}"
    )
    for number, stretch in enumerate(stretches):
        yield _bury(calm, stretch, folder / str(number))


def _play(seed: int) -> str:
    with tempfile.TemporaryDirectory() as name:
        return "\n".join(_lines(seed, Path(name)))


@click.command(help=__doc__)
@seeds_option("1..3")
@jobs_option
def worst_burial(seeds: range, jobs: int | None) -> None:
    for report in sweep(_play, seeds, jobs):
        click.echo(report)


if __name__ == "__main__":
    restart_compiled()
    main(worst_burial)
