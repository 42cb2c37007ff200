"""What do gateways bring home within an hour, how good are the office's alarms, and what does the mesh pay?

    python -m benchmarks.gateways fog fair+storm+rockfalls --motes 3000 --gateways 1 --seeds 1,2 --hours 8

A season is one of benchmarks/weathers, with any of `OWN` added after a +. It may also be a case of
benchmarks/paces.py, such as rate:3000:3700:64 or urgent:25, which names its own site. Each run prints a line
of JSON. `--gateways 0` plays the faults of `--gateways 1` with no gateway. Gateways stand at motes drawn from
the seed.
"""

import json
import random
import tomllib
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory
from typing import Any

import click
import numpy as np

from benchmarks import paces
from benchmarks.weathers.seasons import SMALL, WEATHERS, Site, Table, write_season
from frostline.audit.check import check_history
from frostline.audit.gateways import Gateways
from frostline.audit.history import History
from frostline.audit.record import read_record
from frostline.compiled import restart_compiled
from frostline.formats.reading import is_marked_urgent
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.events import GatewayRow
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.scenario.schema import write_scenario
from frostline.sim.simulator import Simulator


def _rockfalls(rng: random.Random, motes: int, gateways: list[int], hours: int) -> list[Table]:
    """Twelve motes stop for 70 minutes, again and again, at every phase of the rounds."""
    others = sorted(set(range(motes)) - set(gateways))
    times = np.arange(2, hours - 1, 0.79).tolist()
    return [{"at": at, "kind": "crash", "until": at + 7 / 6, "motes": rng.sample(others, 12)} for at in times]


def _restarts(rng: random.Random, motes: int, gateways: list[int], hours: int) -> list[Table]:
    """The gateways lose their power for five minutes, at every phase of the rounds."""
    times = np.arange(1.5, hours - 1, 0.53).tolist()
    return [{"at": at, "kind": "crash", "until": at + 1 / 12, "motes": gateways} for at in times]


def _uplinks(rng: random.Random, motes: int, gateways: list[int], hours: int) -> list[Table]:
    """Only one uplink works at a time, and it is another at every phase of the rounds."""
    times = np.arange(0.5, hours, 0.37).tolist()
    others = [
        [one for one in gateways if one != gateways[step % len(gateways)]] for step in range(len(times))
    ]
    return [
        {"at": at, "kind": "uplink", "until": at + 0.37, "motes": down}
        for at, down in zip(times, others, strict=True)
    ]


def _outage(rng: random.Random, motes: int, gateways: list[int], hours: int) -> list[Table]:
    """The uplinks are down for three days, in which the gateways reboot every seven hours."""
    reboots = [{"at": at, "kind": "crash", "until": at + 0.02, "motes": gateways} for at in range(7, 74, 7)]
    return [{"at": 2, "kind": "uplink", "until": 74, "motes": gateways}, *reboots]


def _storm(rng: random.Random, motes: int, gateways: list[int], hours: int) -> list[Table]:
    """The weather `flicker`, for all but the first hour."""
    return [WEATHERS["flicker"].faults[0] | {"at": 1, "until": hours}]


def _stuck(rng: random.Random, motes: int, gateways: list[int], hours: int) -> list[Table]:
    """A third of the motes die at one end, and no roll call follows, so nothing seals."""
    return [{"at": 2, "kind": "destroy", "disc": {"x": 0, "y": 0, "fraction": 0.33}}]


OWN: dict[str, Callable[[random.Random, int, list[int], int], list[Table]]] = {
    "rockfalls": _rockfalls,
    "restarts": _restarts,
    "uplinks": _uplinks,
    "outage": _outage,
    "storm": _storm,
    "stuck": _stuck,
}


def play(
    folder: Path, name: str, site: Site, grade: Any, seed: int, count: int, hours: int, limit: int | None
) -> Table:
    if ":" in name:
        case = paces.Case(name, seed, hours, grade=grade)
        scenario, gateways = paces.season(case), random.Random(seed).sample(range(case.motes), count)
    else:
        scenario, gateways = _season(folder, name, site, grade, seed, count, hours)
    scenario = scenario.with_gateways([GatewayRow(one, limit) for one in gateways], "")
    Simulator(replace(scenario, flights=scenario.flights[:-1]), folder / "run", DEFAULT_PROTOCOL).run()
    found = figures(folder / "run", gateways)
    return {"season": name, "grade": grade, "seed": seed, "gateways": gateways} | found


def _season(
    folder: Path, name: str, site: Site, grade: Any, seed: int, count: int, hours: int
) -> tuple[ResolvedScenario, list[int]]:
    """The season with its own faults, and the motes that are to be gateways."""
    weather, *own = name.split("+")
    path = write_season(folder, weather, site, grade, seed, {"model": "board"}, hours)
    table, rng = tomllib.loads(path.read_text()), random.Random(seed)
    plain = load_scenario(path)
    doomed = {mote for fault in plain.faults if fault.is_fatal for mote in fault.motes}
    east = sorted(range(site.motes), key=plain.basin.positions_m.__getitem__)[site.motes // 2 :]
    able = [one for one in (east if "stuck" in own else range(site.motes)) if one not in doomed]
    spared = rng.sample(able, max(count, 1))
    if "traffic" not in table:  # so the testbed makes the readings, for as long as is wanted
        table["hours"] = hours
    table["fault"] += [fault for one in own for fault in OWN[one](rng, site.motes, spared, table["hours"])]
    write_scenario(path, table)
    return load_scenario(path), spared[:count]


def figures(run: Path, gateways: list[int]) -> Table:
    """`all_in_an_hour` is of every reading whose source stayed up, whether the promise owes it or not."""
    history = History(read_record(run))
    record, findings = history.record, check_history(history, [], 1, lambda _: None)
    spent_mj = Counter[int]()
    for row in record.radio:
        spent_mj[row.mote] += row.energy_mj * (row.hour > 0 and row.mote not in gateways)  # type: ignore[assignment]
    hourly_mj = sorted((mj / (record.hours - 1) for mj in spent_mj.values()), reverse=True)
    settled = [row for row in record.ledger if row.outcome == "accepted" and 1 < row.at < record.hours - 1.5]
    found: Table = {
        "mean_mj": round(fmean(hourly_mj), 1),
        "busiest_mj": round(fmean(hourly_mj[: max(len(hourly_mj) // 100, 1)]), 1),
        "sealed_an_hour": round(
            sum(1 <= row.sealed_at < record.hours for row in record.ledger) / (record.hours - 1)
        ),
        "seal_minutes": _median_and_99th([60 * (min(row.sealed_at, 1e6) - row.at) for row in settled]),
        "sealing": findings["7"].margin,
        "breached": [promise for promise, finding in findings.items() if finding.breaches],
    }
    if gateways:
        files = Gateways(history)
        home_at = {row.reading: row.at for row in files.home}
        rows = [row for row in record.ledger if row.outcome == "accepted" and row.at + 1 <= record.hours]
        rows = [row for row in rows if history.stays(history.up, row.mote, row.at, row.at + 1)]
        minutes = np.array([60 * (home_at.get(row.reading, 1e6) - row.at) for row in rows])
        sealed = [row for row in rows if row.sealed_at + 0.5 < record.hours]
        found |= {
            "all_in_an_hour": round(float((minutes <= 60).mean()), 4),
            "sealed_and_never_home": sum(row.reading not in home_at for row in sealed),
            "home_minutes": _median_and_99th(minutes.tolist()),
            "urgent_minutes": sorted(
                round(wait, 1)
                for row, wait in zip(rows, minutes.tolist(), strict=True)
                if is_marked_urgent(row.reading)
            ),
            "uplink_bytes_a_reading": round(
                sum(one.size for one in files.attempts) / max(len(home_at), 1), 1
            ),
            "living_called_silent": sum(
                one.state == "silent" and history.stays(history.up, one.mote, max(one.at - 1.5, 0), one.at)
                for one in files.changes
            ),
            "promise_8": findings["8"].margin,
        }
    return found


def _median_and_99th(minutes: list[float]) -> list[float]:
    return np.percentile(minutes or [0], [50, 99]).round(1).tolist()


@click.command()
@click.argument("seasons", nargs=-1, required=True)
@click.option("--motes", default=3_000)
@click.option(
    "--small", is_flag=True, help="300 motes with 800 readings an hour, so that relays are as busy."
)
@click.option("--gateways", default=1)
@click.option("--grade", type=click.Choice(["rough", "harsh"]), default="rough")
@click.option("--seeds", default="1", help="With commas between them.")
@click.option("--hours", default=8)
@click.option("--limit", type=int, help="Of each uplink, in bytes an hour.")
@click.option("--keep", type=Path, help="A folder in which the runs stay.")
def main(
    seasons: tuple[str, ...],
    motes: int,
    small: bool,
    gateways: int,
    grade: str,
    seeds: str,
    hours: int,
    limit: int | None,
    keep: Path | None,
) -> None:
    site = SMALL if small else Site.of(motes)
    for name in seasons:
        for seed in map(int, seeds.split(",")):
            with TemporaryDirectory() as scratch:
                folder = (keep or Path(scratch)) / f"{name}-{grade}-{seed}-{gateways}"
                folder.mkdir(parents=True)
                click.echo(json.dumps(play(folder, name, site, grade, seed, gateways, hours, limit)))


if __name__ == "__main__":
    restart_compiled()
    main()
