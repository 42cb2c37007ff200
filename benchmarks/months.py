"""Does a mesh keep a month of readings with no flight, while its motes die?

    .venv/bin/python -m benchmarks.months FOLDER [MONTH ...] [--motes 300] [--radio board] [--protocol NAME]

\b
evenly     a fifth of the motes die, evenly over the month
at-once    they all die on the first day
landslide  40% of the motes die on day 10, a contiguous quarter among them, and 5% more later
third      a third die 19 days before the flight, and 5% more in that wait, the second busiest source among
           them. Four sources give half of the readings, and all the others read on the hour
troubled   the same, and during the wait motes reboot each day and a few are wiped
aimed      as `troubled`, but the landslide strikes in mid-round, and also takes its leader and trunk relay
half-year  twelve motes with a window of a week, and no flight for half a year

Each is written to a folder in FOLDER, played, decoded and checked, by the commands that a user would give.
A run that has finished there is not played again. Payloads are random. A few motes give a third of the
readings, and the other sources one an hour. When a source dies another mote takes its place, so that k are
offered in every hour.
"""

import logging
import math
import os
import random
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from logging.handlers import BufferingHandler
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np
import pandas as pd

from frostline.audit.record import planned_record
from frostline.audit.subsets import distances_m
from frostline.audit.timeline import Timeline
from frostline.cli.main import main
from frostline.cli.run import protocol_option
from frostline.csv_files import rows_of, write_rows
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES
from frostline.formats.survey_file import read_survey
from frostline.mote.events import RoundJoined, RoundStarted
from frostline.sim.faults import Destroy
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.scenario.schema import write_scenario
from frostline.sim.simulator import Simulator

MONTHS = "evenly", "at-once", "landslide", "third", "troubled", "aimed", "half-year"
WINDOW_HOURS = 720
AFTERMATH_HOURS = 40
READINGS_PER_BUSY_MOTE = 27  # an hour, so ten motes give a third of 800
WAIT_HOURS = 19 * 24
BUSY_WEIGHTS = 12, 6, 4, 3  # of the busy sources of `third` and `troubled`
LATE_HOURS = 3  # the longer of promise 7's deadlines


def table_of(month: str, motes: int, flight_at: int = WINDOW_HOURS, seed: int = 30) -> dict[str, Any]:
    """A scenario without its traffic."""
    if month == "half-year":
        settings = {"readings_per_hour": 2, "window_hours": 168, "quorum": 6, "holders": 4}
        ground = {"basin": {"motes": 12}, "radio": {"neighbours": 8, "loss": 0.05}}
        flights = [{"at": 0.5}, {"at": 4380}]
        return {"name": month, "seed": 1, "hours": 4381, **settings, **ground, "flight": flights}

    def deaths(count: int, start: float, end: float) -> list[dict[str, Any]]:
        hours = (start + (end - start) * (one + 0.5) / count for one in range(count))
        return [{"at": round(at, 4), "kind": "destroy", "fraction": 1 / motes} for at in hours]

    side_m, slides_at = math.sqrt(2_500 * motes), flight_at / 3 - 5.75
    slope = {"x": round(0.73 * side_m), "y": round(0.69 * side_m), "fraction": 0.25}
    waits_from = max(flight_at - WAIT_HOURS, flight_at / 20) + 0.25
    third = [
        {"at": waits_from, "kind": "destroy", "disc": slope},
        {"at": waits_from, "kind": "destroy", "fraction": 1 / 3 - 0.25},
        *deaths(motes // 20, waits_from, flight_at),
    ]
    troubles = [
        {"at": at, "until": at + 0.2, "kind": kind, "fraction": fraction}
        for day in range(int(flight_at - waits_from) // 24)
        for kind, fraction, at in (
            ("crash", 0.2, round(waits_from + 24 * day + 5 + day / 7, 4)),
            ("wipe", 1 / motes, round(waits_from + 24 * day + 17, 4)),
        )
    ]
    faults = {
        "third": third,
        "troubled": third + troubles,
        "aimed": third + troubles,
        "evenly": deaths(motes // 5, 1, flight_at),
        "at-once": deaths(motes // 5, 1, 24),
        "landslide": [
            {"at": slides_at, "kind": "destroy", "disc": slope},
            {"at": slides_at, "kind": "destroy", "fraction": 0.15},
            *deaths(motes // 20, slides_at, flight_at),
        ],
    }
    return {
        "name": month,
        "seed": seed,
        "hours": flight_at + AFTERMATH_HOURS,
        "readings_per_hour": motes * 4 // 15,
        "window_hours": WINDOW_HOURS,
        "basin": {"motes": motes},
        "radio": {"neighbours": 10, "loss": 0.1},
        "fault": faults[month],
        "flight": [{"at": 1}, {"at": flight_at}, {"at": flight_at + AFTERMATH_HOURS - 0.1}],
    }


def death_hours(scenario: ResolvedScenario) -> list[float]:
    """By mote."""
    fatal = [fault for fault in reversed(scenario.faults) if isinstance(fault, Destroy)]
    deaths = {mote: fault.at_s / HOUR_S for fault in fatal for mote in fault.motes}
    return [deaths.get(mote, math.inf) for mote in range(len(scenario.basin))]


def uneven_traffic(scenario: ResolvedScenario, rng: random.Random) -> Iterator[tuple[float, int, str]]:
    """Rows of a readings.csv."""
    dies_at = death_hours(scenario)
    of_the_busy = scenario.readings_per_hour // 3
    busy = math.ceil(of_the_busy / READINGS_PER_BUSY_MOTE)
    candidates = rng.sample(range(len(dies_at)), len(dies_at))
    sources = [candidates.pop() for _ in range(busy + scenario.readings_per_hour - of_the_busy)]
    minutes = [rng.random() for _ in sources]
    for hour in range(math.ceil(scenario.hours)):
        offers = [(rng.random(), rng.randrange(busy)) for _ in range(of_the_busy)]
        for minute, place in sorted(offers + [(minutes[one], one) for one in range(busy, len(sources))]):
            at = round(hour + math.floor(1e6 * minute) / 1e6, 6)
            while dies_at[sources[place]] <= at:
                sources[place] = candidates.pop()
            yield at, sources[place], rng.randbytes(PAYLOAD_BYTES).hex()


def hourly_traffic(scenario: ResolvedScenario, rng: random.Random) -> Iterator[tuple[float, int, str]]:
    """Rows of a readings.csv. The busiest source survives, and the next dies late in the wait."""
    dies_at, of_the_busy = death_hours(scenario), scenario.readings_per_hour // 2
    candidates = rng.sample(range(len(dies_at)), len(dies_at))
    last_to_die = max(candidates, key=lambda mote: dies_at[mote] if dies_at[mote] < math.inf else 0)
    survivor = next(mote for mote in candidates if dies_at[mote] == math.inf)
    candidates = [mote for mote in candidates if mote not in (survivor, last_to_die)] + [
        last_to_die,
        survivor,
    ]
    sources = [candidates.pop() for _ in range(len(BUSY_WEIGHTS) + scenario.readings_per_hour - of_the_busy)]
    counts = [of_the_busy * weight // sum(BUSY_WEIGHTS) for weight in BUSY_WEIGHTS]
    counts += [1] * (len(sources) - len(counts))
    offers = sorted((one / count, place) for place, count in enumerate(counts) for one in range(count))
    for hour in range(math.ceil(scenario.hours)):
        for minute, place in offers:
            at = round(hour + minute, 6)
            while dies_at[sources[place]] <= at:
                sources[place] = candidates.pop()
            yield at, sources[place], rng.randbytes(PAYLOAD_BYTES).hex()


def write_month(folder: Path, table: dict[str, Any]) -> ResolvedScenario:
    """Returns it without its traffic."""
    folder.mkdir(parents=True, exist_ok=True)
    write_scenario(folder / "scenario.toml", table)
    scenario = load_scenario(folder / "scenario.toml")
    if scenario.name != "half-year":
        traffic = hourly_traffic if scenario.name in ("third", "troubled", "aimed") else uneven_traffic
        rows = traffic(scenario, stream(scenario.seed, "month"))
        write_rows(folder / "readings.csv", "at,mote,payload", rows)
        write_scenario(folder / "scenario.toml", table | {"traffic": {"readings": "readings.csv"}})
    return scenario


def _events_of_an_hour(scenario: ResolvedScenario, protocol: str) -> list[Any]:
    """The hour, the mote and the event, for the scenario's last hour. Only the log has the routine ones."""
    log, kept = logging.getLogger("frostline.mote"), BufferingHandler(sys.maxsize)
    with tempfile.TemporaryDirectory() as name:
        simulator = Simulator(scenario, Path(name), protocol)
        simulator.run_until(scenario.hours - 1)
        level, log.propagate = log.level, False
        log.setLevel(logging.DEBUG)
        log.addHandler(kept)
        simulator.run()
        log.removeHandler(kept)
        log.setLevel(level)
        log.propagate = True
    return [record.args for record in kept.buffer]


def aim(folder: Path, scenario: ResolvedScenario, radio: str, protocol: str) -> ResolvedScenario:
    """Move the landslide into the next round, once all have joined it, and add its two busiest motes.

    Those are its leader, and the relay with the most motes behind it. Their later readings are not offered.
    """
    path, slide_s = folder / "scenario.toml", min(fault.at_s for fault in scenario.faults)
    calm = replace(load_scenario(path).on_radio(radio), faults=(), flights=scenario.flights[:1])
    events = _events_of_an_hour(replace(calm, hours=slide_s / HOUR_S + 1), protocol)
    leader, number = next((mote, one.round) for _, mote, one in events if isinstance(one, RoundStarted))
    joins = [
        (at, mote, one) for at, mote, one in events if isinstance(one, RoundJoined) and one.round == number
    ]
    behind = Counter[int]()
    for _, mote, joined in reversed(joins):
        behind[joined.parent] += behind[mote] + 1
    del behind[leader]
    at, buried = joins[-1][0] + 1 / HOUR_S, {leader, behind.most_common(1)[0][0]}
    table = tomllib.loads(path.read_text())
    table["fault"] = [
        {key: value for key, value in table["fault"][fault.number].items() if key not in ("disc", "fraction")}
        | {"motes": sorted(set(fault.motes) - buried)}
        | ({"at": at} if fault.at_s == slide_s else {})
        for fault in scenario.faults
        if set(fault.motes) - buried
    ] + [{"at": at, "kind": "destroy", "motes": sorted(buried)}]
    write_scenario(path, table)
    rows = [
        row
        for row in rows_of(folder / "readings.csv")
        if int(row["mote"]) not in buried or float(row["at"]) < at
    ]
    write_rows(folder / "readings.csv", "at,mote,payload", (row.values() for row in rows))
    click.echo(f"at hour {at:.3f}, leader {leader} and a relay with {max(behind.values())} motes are buried")
    return load_scenario(path)


class Done(NamedTuple):
    """What a command printed, and what it cost."""

    output: str
    cost: str


def _frostline(*words: object) -> Done:
    started_s = time.perf_counter()
    command = [sys.executable, "-m", "frostline", *map(str, words)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as child:
        output = "".join(child.stdout or ())
        _, status, usage = os.wait4(child.pid, 0)
    if os.waitstatus_to_exitcode(status) not in (0, 1) or not output:
        raise click.ClickException(f"`frostline {words[0]}` failed")
    times = f"{time.perf_counter() - started_s:,.0f} s, {usage.ru_utime + usage.ru_stime:,.0f} s of processor"
    return Done(output, f"{times}, {usage.ru_maxrss / 2**20:.1f} GB")


def _share(chosen: "pd.Series[bool]") -> str:
    return f"{chosen.sum():,} of {len(chosen):,} ({chosen.mean():.2%})" if len(chosen) else "none"


class Month:
    """The lines of a finished run's report."""

    def __init__(self, folder: Path, scenario: ResolvedScenario) -> None:
        self._folder = folder
        self._run = folder / "run"
        self._scenario = scenario
        self._flight_at = scenario.flights[1].at_s / HOUR_S
        self._ledger = ledger = pd.read_csv(self._run / "ledger.csv", dtype={"payload": str})
        ledger["dies_at"] = np.array(death_hours(scenario))[ledger["mote"]]
        faults = pd.read_csv(self._run / "faults.csv")
        wiped_at = faults[faults["kind"] == "wipe"].groupby("mote")["at"].max()
        ledger["is_wiped"] = ledger["at"] <= ledger["mote"].map(wiped_at)
        ledger["is_down"] = False
        for fault in faults[faults["until"].notna()].itertuples():
            ledger["is_down"] |= ledger["mote"].eq(fault.mote) & ledger["at"].between(fault.at, fault.until)
        self._timeline = Timeline(planned_record(scenario, read_survey(self._run / "survey.toml")))

    def sealing(self) -> Iterator[str]:
        ledger = self._ledger
        due = ledger[ledger["at"] + LATE_HOURS < ledger["dies_at"].clip(upper=self._scenario.hours)]
        waits = due["sealed_at"] - due["at"]
        yield f"sealed within 90 minutes: {_share(waits <= 1.5)}; 3 hours: {_share(waits <= LATE_HOURS)}"
        refused = ledger[ledger["outcome"] != "accepted"]
        gaps = ledger.groupby("mote")["at"].diff()
        hourly = ~refused["mote"].isin(ledger["mote"][gaps < 0.99])
        yield f"refused: {len(refused):,}, of which {hourly.sum():,} by sources of a reading an hour"
        yield f"expired: {ledger['expired_at'].count():,}"

    def backlog(self) -> Iterator[str]:
        """What waited for the roll call of the flight that ends the month, at sources that still know it.

        Sources that the deaths have cut off from the largest part are left out, and counted.
        """
        ledger, flight_at = self._ledger, self._flight_at
        is_known = (ledger["dies_at"] == math.inf) & ~ledger["is_wiped"]
        is_joined = self._timeline.joined[self._timeline.interval_at(flight_at + 1), ledger["mote"]]
        is_kept = is_known & (ledger["outcome"] == "accepted")
        yield f"readings of living sources that are cut off: {_share(~is_joined & is_kept)}"
        kept = ledger[is_kept & is_joined]
        waiting = kept[kept["at"].le(flight_at) & ~kept["sealed_at"].le(flight_at)]
        waits = waiting["sealed_at"] - flight_at
        yield f"backlog sealed within 2 hours of the roll call: {_share(waits <= 2)}"
        yield f"and by the end: {_share(waits > 0)}, the last after {waits.max():.1f} hours"
        fresh = kept[kept["at"].between(flight_at, flight_at + 6)]
        waits = fresh["sealed_at"] - fresh["at"]
        yield f"fresh readings of the next 6 hours, sealed within 90 minutes: {_share(waits <= 1.5)}"

    def flash(self) -> Iterator[str]:
        """Of motes that are no sources, for as long as they erase nothing."""
        rows = pd.read_csv(self._run / "radio.csv", usecols=["hour", "mote", "flash_bytes"])
        rows = rows[~rows["mote"].isin(self._ledger["mote"]) & (rows["hour"] < self._flight_at)]
        means = rows.groupby("hour")["flash_bytes"].mean().to_numpy()
        means = means[np.maximum.accumulate(means) < 0.85 * self._scenario.flash_bytes]
        if len(means) > 1:
            growth = (means[-1] - means[0]) / (len(means) - 1)
            yield f"a mote that is no source stores {growth:.0f} bytes an hour, up to hour {len(means)}"

    def quorums(self) -> Iterator[str]:
        """Of the flight that ends the month. `frostline check` tries many more, and an adversary's."""
        scenario, ledger = self._scenario, self._ledger
        owed = ledger["sealed_at"].le(self._flight_at) & ledger["at"].ge(
            self._flight_at - scenario.window_hours
        )
        away_m = distances_m(np.array(scenario.basin.positions_m), np.zeros(2))
        choices = {
            "at random": stream(scenario.seed, "quorum").sample(self._answered(), scenario.quorum),
            "in a corner": sorted(self._answered(), key=lambda mote: away_m[mote])[: scenario.quorum],
        }
        for label, motes in choices.items():
            is_home, cost = self._decode(motes)
            yield f"{len(motes):,} motes {label} give back {_share(is_home[owed])} sealed readings: {cost}"

    def yields(self) -> Iterator[str]:
        ledger = self._ledger
        offered, survived = ledger["at"] <= self._flight_at, ledger["dies_at"] > self._flight_at
        is_logged = survived & ~ledger["is_wiped"] & ~ledger["is_down"]  # by a plain logger in its place
        is_home, cost = self._decode(self._answered())
        yield f"yield: {_share(is_home[offered])} come home from all motes: {cost}"
        yield f"plain loggers would give {_share(is_logged[offered])}"
        sources = pd.DataFrame({"home": is_home, "logged": is_logged})[offered].groupby(ledger["mote"])
        logged = sources["logged"].sum().clip(upper=self._scenario.flash_bytes // 2 // PAYLOAD_BYTES)
        worse = sources["home"].sum() < logged
        yield f"sources that do worse than a plain logger with half their flash: {_share(worse)}"
        busiest = sources["home"].size().nlargest(6).index
        yield "the busiest sources: " + "; ".join(
            _share(is_home[offered & ledger["mote"].eq(one)]) for one in busiest
        )
        orphaned = ~survived & ledger["outcome"].eq("accepted") & ledger["sealed_at"].isna()
        timeline = self._timeline
        intervals = (ledger["at"] + LATE_HOURS).map(timeline.interval_at)
        owed = orphaned & timeline.joined[intervals, ledger["mote"]]
        yield f"home, of dead sources' that had waited 3 hours in the largest part: {_share(is_home[owed])}"
        intervals = (ledger["at"] + 1.5).map(timeline.interval_at)
        owed = ~survived & ledger["sealed_at"].isna() & timeline.joined[intervals, ledger["mote"]]
        yield f"and of all that were offered to them 90 minutes before: {_share(is_home[owed])}"

    def _answered(self) -> list[int]:
        return pd.read_csv(self._run / "flights" / "1" / "answers.csv")["mote"].tolist()

    def _decode(self, motes: list[int]) -> "tuple[pd.Series[bool], str]":
        """Which rows of the ledger come back, with the right payload."""
        files = (self._run / "flights" / "1" / f"{mote}.bin" for mote in motes)
        out = self._folder / "decoded"
        done = _frostline("decode", "--survey", self._run / "survey.toml", "--out", out, *files)
        payloads = pd.read_csv(out / "readings.csv", dtype=str, index_col="reading")["payload"]
        return self._ledger["reading"].map(payloads) == self._ledger["payload"], done.cost


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
@click.argument("names", nargs=-1, type=click.Choice(MONTHS), metavar="[MONTH ...]")
@click.option("--motes", type=click.IntRange(60), default=3_000, help="With k in proportion.")
@click.option("--hours", type=click.IntRange(24), default=WINDOW_HOURS, help="Of a shorter month.")
@click.option("--seed", default=30, help="Of the basin, its deaths and its traffic.")
@click.option("--radio", type=click.Choice(["ideal", "cc2420", "board"]), default="ideal")
@click.option("--jobs", type=click.IntRange(1), default=1, help="Cores for the check.")
@protocol_option
def months(
    folder: Path,
    names: tuple[str, ...],
    motes: int,
    hours: int,
    seed: int,
    radio: str,
    jobs: int,
    protocol: str,
) -> None:
    for name in names or MONTHS:
        home = folder / f"{name}-{motes}-{hours}-{seed}-{radio}-{protocol}"
        scenario = write_month(home, table_of(name, motes, hours, seed))
        scenario = aim(home, scenario, radio, protocol) if name == "aimed" else scenario
        click.echo(
            f"{name}: {len(scenario.basin):,} motes, {scenario.hours:,g} hours, {radio} radio, {protocol}"
        )
        if not (home / "cost.txt").exists():
            options = "--out", home / "run", "--overwrite", "--radio", radio, "--protocol", protocol
            (home / "cost.txt").write_text(_frostline("sim", home / "scenario.toml", *options).cost)
        click.echo(f"  played in {(home / 'cost.txt').read_text()}")
        month = Month(home, scenario)
        for lines in month.sealing(), month.backlog(), month.flash(), month.quorums(), month.yields():
            for line in lines:
                click.echo(f"  {line}")
        checked = _frostline("check", home / "run", "--jobs", jobs)
        click.echo(f"  checked in {checked.cost}\n{checked.output}")


if __name__ == "__main__":
    main(months)
