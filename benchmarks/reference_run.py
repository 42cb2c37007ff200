"""One run on a reference basin of rough ground, boiled down to what `cliffs` and `keeping_time` compare."""

import tempfile
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import fmean
from typing import Any

import msgspec
from msgspec import Struct

from benchmarks.weathers.seasons import Site
from frostline.audit.check import check_run
from frostline.audit.sweep import sweep
from frostline.compiled import source_digest
from frostline.csv_files import rows_of
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.figures import figures_of
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator

Table = dict[str, Any]

_IN_TIME_HOURS = 1.5


class Run(Struct):
    """`radio` has further keys of a scenario's [radio]."""

    motes: int
    seed: int
    hours: int
    radio: Table
    faults: list[Table] = []

    def scenario(self) -> Table:
        return {
            "name": "reference",
            "seed": self.seed,
            "hours": self.hours,
            "readings_per_hour": Site.of(self.motes).readings_per_hour,
            "basin": {"motes": self.motes, "shape": "reference"},
            "radio": {"shadowing": "rough", **self.radio},
            "fault": self.faults,
            "flight": [{"at": self.hours - 0.1}],
        }


class Measured(Struct):
    """Energies are in mJ a mote-hour. `in_time` excuses no reading, though promise 7 may."""

    run: Run
    code: str  # the digest of the source that played it
    busiest_mj: float
    mean_mj: float
    mean_mj_by_purpose: dict[str, float]
    mean_mj_by_hour: list[float]
    in_time: float  # the share of accepted readings that sealed within 90 minutes
    last_late_seal_hour: float  # 0 if none was late, and the run's end if one never sealed
    breached: list[str]  # promises


def measure(run: Run) -> Measured:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        simulator = Simulator(resolve_scenario(run.scenario()), folder, DEFAULT_PROTOCOL)
        simulator.run()
        figures = figures_of(folder)
        ledger, radio = rows_of(folder / "ledger.csv"), rows_of(folder / "radio.csv")
        breached = [promise for promise, finding in check_run(folder).items() if finding.breaches]
    due = [
        row
        for row in ledger
        if row["outcome"] == "accepted" and float(row["at"]) + _IN_TIME_HOURS < run.hours
    ]
    seals = [(float(row["at"]), float(row["sealed_at"] or run.hours)) for row in due]
    late = [sealed for at, sealed in seals if sealed > at + _IN_TIME_HOURS]
    by_hour = defaultdict(list)
    for row in radio:
        by_hour[int(row["hour"])].append(float(row["energy_mj"]))
    purposes = simulator.meter.purposes
    return Measured(
        run,
        source_digest(),
        figures.busiest_mj,
        figures.mean_mj,
        {purpose: fmean(spent.by_mote_mj) / run.hours for purpose, spent in sorted(purposes.items())},
        [fmean(by_hour[hour]) for hour in sorted(by_hour)],
        1 - len(late) / len(due),
        max(late, default=0.0),
        breached,
    )


def measure_all(runs: Sequence[Run], out: Path, jobs: int | None) -> list[Measured]:
    """In the order of `runs`. Each is added to `out` as it ends, and played only once on one source."""
    lines = out.read_bytes().splitlines() if out.exists() else []
    earlier: Iterable[Measured] = (msgspec.json.decode(line, type=Measured) for line in lines)
    known = {msgspec.json.encode(one.run): one for one in earlier if one.code == source_digest()}
    keys = [msgspec.json.encode(run) for run in runs]
    missing = {key: run for key, run in zip(keys, runs, strict=True) if key not in known}
    out.parent.mkdir(parents=True, exist_ok=True)
    for one in sweep(measure, list(missing.values()), jobs):
        known[msgspec.json.encode(one.run)] = one
        with out.open("ab") as file:
            file.write(msgspec.json.encode(one) + b"\n")
    return [known[key] for key in keys]
