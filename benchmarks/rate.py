"""Does a mesh carry a rate? Each run is played on a reference basin, flown over at its end, and checked.

    .venv/bin/python -m benchmarks.rate 3000:3000:64 3000:6000:28 --seeds 31-33

A case is MOTES:READINGS_AN_HOUR:RECORD_BYTES. All loggers read at the same instant, ten busy sources give a
twentieth of the readings, and payloads are random. The quorum is 920 in 3,000, or half of a site of under
1,000 motes, which also has 4 MB of flash. A survey that `survey new` refuses is played all the same.

A rate *holds* if 99% of the readings seal within 90 minutes and no promise is breached. Those of the last 90
minutes are not owed, so the usual 13.5 hours judge 12. The energy and the seals an hour leave out the first
hour, in which the motes boot. With `--bury`, 40% of the motes are destroyed just before the flight.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

import click

from benchmarks.site_runs import (
    BURIED_SHARE,
    IN_TIME_HOURS,
    USUAL_HOURS,
    print_table,
    site_options,
    site_season,
    timeliness,
)
from benchmarks.uneven_traffic import loggers_at_once
from frostline.audit.check import check_run
from frostline.audit.record import read_record
from frostline.cli.main import main
from frostline.compiled import restart_compiled
from frostline.csv_files import rows_of
from frostline.formats.survey import DEFAULT_WINDOW_HOURS, HOUR_S, Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import is_accepted
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator

_IN_TIME_SHARE = 0.99
_HEADINGS = (
    *("case", "seed", "hours", "survey", "in 90 min", "minutes for 99%", "sealed an hour"),
    *("radio, mJ: mean, busiest 1%", "random motes that decode", "breaches", "holds"),
)


class Case(NamedTuple):
    """One run."""

    name: str
    seed: int
    hours: float = USUAL_HOURS
    radio: str = "board"
    grade: str = "rough"
    quorum: int | None = None
    is_buried: bool = False
    window_hours: int = DEFAULT_WINDOW_HOURS

    @property
    def motes(self) -> int:
        return int(self.name.split(":")[0])

    @property
    def k(self) -> int:
        return int(self.name.split(":")[1])

    @property
    def record_bytes(self) -> int:
        return int(self.name.split(":")[2])


class Result(NamedTuple):
    """What one run has shown. `needed` is the most motes that any of the checker's random orders took."""

    case: Case
    is_accepted: bool
    in_time: float
    p99_minutes: float
    sealed_hourly: float
    energy_mj: tuple[float, float]
    needed: int
    breaches: list[str]

    @property
    def holds(self) -> bool:
        return self.in_time >= _IN_TIME_SHARE and not self.breaches

    def cells(self) -> list[str]:
        return [
            *(self.case.name, str(self.case.seed), f"{self.case.hours:g}"),
            "accepted" if self.is_accepted else "refused",
            *(f"{self.in_time:.2%}", f"{self.p99_minutes:.0f}", f"{self.sealed_hourly:,.0f}"),
            "{:.0f}, {:.0f}".format(*self.energy_mj),
            *(f"{self.needed:,}", "; ".join(self.breaches[:2]) or "none", "yes" if self.holds else "no"),
        ]


@click.command(help=__doc__)
@site_options
@click.option("--bury", is_flag=True, help="Destroy 40% of the motes just before the flight.")
@click.option("--window", default=DEFAULT_WINDOW_HOURS, help="The survey's window, in hours.")
@click.option("--protocol", default=DEFAULT_PROTOCOL)
def rate(
    cases: Sequence[str],
    seeds: range,
    hours: float,
    radio: str,
    grade: str,
    quorum: int | None,
    bury: bool,
    window: int,
    protocol: str,
    keep: Path | None,
    jobs: int | None,
) -> None:
    runs = [Case(name, seed, hours, radio, grade, quorum, bury, window) for name in cases for seed in seeds]
    print_table(_HEADINGS, partial(play, protocol=protocol), runs, keep, jobs)


def season(case: Case) -> ResolvedScenario:
    burial = {"at": case.hours - 0.002, "kind": "destroy", "fraction": BURIED_SHARE}
    table = {
        "name": "rate",
        "hours": case.hours,
        "fault": [burial] * case.is_buried,
        "flight": [{"at": case.hours - 0.001}],
    }
    traffic = loggers_at_once(case.motes, case.k, case.record_bytes, case.hours, case.seed)
    return replace(site_season(case, traffic, table), window_hours=case.window_hours)


def play(case: Case, run: Path, protocol: str = DEFAULT_PROTOCOL) -> Result:
    survey = _simulate(case, run, protocol)
    findings, ledger = check_run(run), read_record(run).ledger
    spent_mj: Counter[str] = Counter()
    for row in rows_of(run / "radio.csv"):
        spent_mj[row["mote"]] += float(row["energy_mj"]) * (int(row["hour"]) >= 1) / (case.hours - 1)
    return Result(
        case,
        is_accepted(survey),
        *timeliness(ledger, case.hours),
        sum(1 < row.sealed_at <= case.hours for row in ledger) / (case.hours - 1),
        (fmean(spent_mj.values()), fmean(mj for _, mj in spent_mj.most_common(max(len(spent_mj) // 100, 1)))),
        int(findings["2"].figures.get("needed_random", 0)),
        [breach for finding in findings.values() for breach in finding.breaches],
    )


def _simulate(case: Case, run: Path, protocol: str) -> Survey:
    """Play the case, and return its survey. The motes' memory is then free for the checker."""
    simulator = Simulator(season(case), run, protocol)

    def say(hour: float) -> None:
        if int(hour) > len(said):
            said.append(hour)
            waiting_s = [one.offer.at_s for one in simulator.ledger if one.state == "pending"]
            late = sum(hour - at_s / HOUR_S > IN_TIME_HOURS for at_s in waiting_s)
            where = f"{case.name}, seed {case.seed}, hour {hour:.0f}"
            click.echo(f"{where}: {len(waiting_s):,} readings wait, of which {late:,} are late", err=True)

    said: list[float] = []
    simulator.run(on_progress=say)
    return simulator.survey


if __name__ == "__main__":
    restart_compiled()
    main(rate)
