"""One size of survey on wide.toml's ground, and what it cost each mote."""

import math
import shutil
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

from frostline.csv_files import rows_of
from frostline.formats.survey import DEFAULT_WINDOW_HOURS, HOUR_S
from frostline.mote.mote import Mote
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.figures import figures_of
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator

_SCENARIO = Path(__file__).parents[2] / "scenarios" / "wide.toml"
_IN_TIME_S = 1.5 * HOUR_S
_STEADY_HOURS = 2  # at the end, over which the rate of sealing is taken


class Size(NamedTuple):
    motes: int
    k: int
    hours: int

    def __str__(self) -> str:
        return f"{self.motes}-{self.k}-{self.hours}"


class Row(NamedTuple):
    """Each list is the mean mote, the mean of the highest 1%, and the worst."""

    stripes: int
    flash_kib: list[float]
    frames: list[float]
    energy_mj: list[float]
    peak_frames: int
    in_time_percent: float
    sealed_per_hour: float
    cpu_s: float


def run_trial(size: Size, out: Path) -> Row:
    """Leaves the run in `out`, for `frostline check`."""
    scenario = tomllib.loads(_SCENARIO.read_text())
    scenario |= {"basin": {"motes": size.motes}, "hours": size.hours}
    scenario["flight"] = [{"at": size.hours - 0.1}]
    shutil.rmtree(out, ignore_errors=True)
    began_s = time.process_time()
    season = replace(resolve_scenario(scenario), readings_per_hour=size.k)  # even one that would be refused
    simulator = Simulator(season, out, DEFAULT_PROTOCOL)
    simulator.run()
    end_s = size.hours * HOUR_S
    times_s = [(entry.offer.at_s, entry.sealed_at_s or math.inf) for entry in simulator.ledger]
    sealed_s = [sealed for _, sealed in times_s if sealed <= end_s]
    # The runs are shorter than the window, so flash is scaled up to a full one at the survey's rate.
    windows = len(sealed_s) / (size.k * DEFAULT_WINDOW_HOURS)
    motes = [core for core in simulator.mesh.cores.values() if isinstance(core, Mote)]
    held_bytes = (mote.state.store.pages.end for mote in motes)
    return Row(
        stripes=simulator.survey.stripes,
        flash_kib=_spread(held / windows / 1024 for held in held_bytes),
        frames=_spread(_hourly_means(out, "tx_frames")),
        energy_mj=_spread(_hourly_means(out, "energy_mj")),
        peak_frames=figures_of(out).peak_frames,
        in_time_percent=100
        * fmean(sealed <= at + _IN_TIME_S for at, sealed in times_s if at + _IN_TIME_S <= end_s),
        sealed_per_hour=sum(sealed > end_s - _STEADY_HOURS * HOUR_S for sealed in sealed_s) / _STEADY_HOURS,
        cpu_s=time.process_time() - began_s,
    )


def _hourly_means(run: Path, column: str) -> Iterable[float]:
    by_mote = defaultdict(list)
    for row in rows_of(run / "radio.csv"):
        by_mote[row["mote"]].append(float(row[column]))
    return map(fmean, by_mote.values())


def _spread(values: Iterable[float]) -> list[float]:
    ordered = sorted(values, reverse=True)
    return [fmean(ordered), fmean(ordered[: math.ceil(len(ordered) / 100)]), ordered[0]]
