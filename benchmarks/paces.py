"""Play small sites at high rates, landslides at peak traffic, and urgent readings. Each run is checked.

    .venv/bin/python -m benchmarks.paces rate:25:1500 event:25 urgent:25 --seeds 11-13

Each case is KIND:MOTES[:K[:BYTES]], on a reference basin, with records of 28 random bytes or so many. Without
K, the survey is sized for a reading from each mote every ten minutes. Under 1,000 motes it has half of them
for a quorum and 4 MB of flash, and all loggers read at the same instant.

rate      K readings an hour, of which a tenth of the motes give five times as many as the others
quiet     the survey's own rate from every mote, for the energy
event     two thirds of the motes go to a reading a minute. Four hours later 40% of the motes are buried
urgent    the usual readings, and about once an hour an urgent one from a mote drawn at random
marker    as `rate`, but one of the busy motes gives a reading a minute, and marks each as urgent

A kind may have these endings: `-urgent` marks the event's readings, `-leader` buries the 40% nearest to the
last leader, and `-early` buries them in the event's first hour. `rate-twice` offers twice K.
"""

from collections.abc import Iterator, Sequence
from math import dist, inf
from pathlib import Path
from random import Random
from typing import NamedTuple

import click

from benchmarks.site_runs import (
    BURIED_SHARE,
    LARGE_MOTES,
    USUAL_HOURS,
    print_table,
    site_options,
    site_season,
    timeliness,
)
from frostline.audit.check import check_history
from frostline.audit.history import History
from frostline.audit.record import LedgerRow, Record, read_record
from frostline.cli.main import main
from frostline.compiled import restart_compiled
from frostline.formats.reading import is_marked_urgent
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES
from frostline.mote.events import RoundStarted
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import is_accepted
from frostline.record.figures import figures_of
from frostline.record.ledger import Offer, UrgentOffer
from frostline.record.mote_events import read_mote_events
from frostline.sim.scenario.resolve import lone_fault
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator

_RECORD_BYTES = 28
_USUAL_PER_HOUR = 6  # of each mote
_BUSY_TIMES = 5
_EVENT_FROM_HOUR, _EVENT_HOURS = 2, 4
_HEADINGS = (
    *(
        "case",
        "seed",
        "survey",
        "in 90 min",
        "minutes for 99%",
        "sealed an hour",
        "urgent or event: median, most",
    ),
    *("oldest row lost, min", "rounds an hour", "frames: mean, peak", "mJ: mean, busiest", "breaches"),
)


class Case(NamedTuple):
    """`hours` is the length of any run but an event's."""

    name: str
    seed: int
    hours: float = USUAL_HOURS
    radio: str = "board"
    grade: str = "rough"
    quorum: int | None = None

    @property
    def words(self) -> list[str]:
        return self.name.split(":")[0].split("-")

    @property
    def motes(self) -> int:
        return int(self.name.split(":")[1])

    @property
    def k(self) -> int:
        return int(self.name.split(":")[2]) if self.name.count(":") > 1 else _USUAL_PER_HOUR * self.motes

    @property
    def record_bytes(self) -> int:
        return int(self.name.split(":")[3]) if self.name.count(":") > 2 else _RECORD_BYTES

    @property
    def buried_at(self) -> float:
        """An hour that differs by seed, so that the burial falls anywhere in a round's period."""
        if "event" not in self.words:
            return inf
        late = Random(self.seed).random()
        return _EVENT_FROM_HOUR + (0.25 + 0.75 * late if "early" in self.words else _EVENT_HOURS + late / 2)


class Result(NamedTuple):
    """Waits are in minutes. Readings of the last 90 minutes of a run, or before a burial, are not owed."""

    case: Case
    is_accepted: bool
    in_time: float
    p99_minutes: float
    sealed_hourly: float
    watched_minutes: list[float]  # of urgent readings, or else of an event's, in order
    oldest_lost_minutes: float  # at the burial
    rounds_hourly: float
    frames: tuple[float, int]  # an hour: of the mean mote, and the most
    energy_mj: tuple[float, float]  # an hour: of the mean mote, and of the busiest 1%
    breaches: list[str]

    def cells(self) -> list[str]:
        watched = self.watched_minutes
        return [
            *(self.case.name, str(self.case.seed), "accepted" if self.is_accepted else "refused"),
            *(f"{self.in_time:.1%}", f"{self.p99_minutes:.0f}", f"{self.sealed_hourly:,.0f}"),
            f"{watched[len(watched) // 2]:.1f}, {watched[-1]:.1f}" if watched else "",
            f"{self.oldest_lost_minutes:.1f}" if self.case.buried_at < inf else "",
            f"{self.rounds_hourly:.1f}",
            "{:,.0f}, {:,}".format(*self.frames),
            "{:.0f}, {:.0f}".format(*self.energy_mj),
            "; ".join(self.breaches[:2]) or "none",
        ]


@click.command(help=__doc__)
@site_options
def paces(
    cases: Sequence[str],
    seeds: range,
    hours: float,
    radio: str,
    grade: str,
    quorum: int | None,
    keep: Path | None,
    jobs: int | None,
) -> None:
    runs = [Case(name, seed, hours, radio, grade, quorum) for name in cases for seed in seeds]
    print_table(_HEADINGS, play, runs, keep, jobs)


def season(case: Case) -> ResolvedScenario:
    hours = case.buried_at + 0.5 if case.buried_at < inf else case.hours
    traffic: dict[int, list[Offer]] = {}
    for offer in sorted(_offers(case, min(hours, case.buried_at) * HOUR_S)):
        traffic.setdefault(int(offer.at_s // HOUR_S), []).append(offer)
    return site_season(case, traffic, {"name": "pace", "hours": hours, "flight": [{"at": hours - 0.1}]})


def _offers(case: Case, end_s: float) -> Iterator[Offer]:
    rng, words, motes = Random(case.seed), case.words, range(case.motes)

    def offer(at_s: float, mote: int, is_urgent: bool) -> Offer:
        payload = rng.randbytes(case.record_bytes).ljust(PAYLOAD_BYTES, b"\0")
        return (UrgentOffer if is_urgent else Offer)(at_s, mote, payload)

    busy = rng.sample(motes, max(case.motes // 10, 2)) if words[0] in ("rate", "marker") else []
    sliding = rng.sample(motes, round(2 * case.motes / 3)) if words[0] == "event" else []
    offered = case.k * (1 + ("twice" in words))
    every_s = HOUR_S * (case.motes + (_BUSY_TIMES - 1) * len(busy)) / offered
    for mote in motes:
        is_marker = words[0] == "marker" and mote == busy[0]
        at_s = 60.0 if case.motes < LARGE_MOTES or is_marker else rng.uniform(0, every_s)
        while at_s < end_s:
            is_sliding = mote in sliding and at_s >= _EVENT_FROM_HOUR * HOUR_S
            is_marked = (is_sliding and "urgent" in words) or is_marker
            yield offer(at_s, mote, is_marked)
            at_s += 60 if is_sliding or is_marked else every_s / (_BUSY_TIMES if mote in busy else 1)
    for hour in range(1, int(end_s // HOUR_S)) if words[0] == "urgent" else ():
        yield offer((hour + 0.6 * rng.random()) * HOUR_S, rng.choice(motes), True)


def play(case: Case, run: Path) -> Result:
    played = season(case)
    simulator = Simulator(played, run, DEFAULT_PROTOCOL)
    if case.buried_at < inf:
        simulator.run_until(case.buried_at)
        _bury(simulator, case)
    simulator.run()
    record = read_record(run)
    home, breaches = checked(record)
    end, figures = min(played.hours, case.buried_at), figures_of(run)
    watched = [row for row in record.ledger if 1 < row.at < end - 0.35 and _is_watched(case, row)]
    return Result(
        case,
        is_accepted(simulator.survey),
        *timeliness(record.ledger, end),
        sum(2 < row.sealed_at <= end for row in record.ledger) / (end - 2),
        sorted(map(_minutes, watched)),
        max([0.0] + [60 * (end - row.at) for row in record.ledger if row.reading not in home]),
        len(_leaders(run)) / played.hours,
        (figures.frames_per_mote_hour, figures.peak_frames),
        (figures.mean_mj, figures.busiest_mj),
        breaches,
    )


def checked(record: Record) -> tuple[set[str], list[str]]:
    """Check a run. Return the ids of the readings that came home, and the breaches."""
    home: set[str] = set()
    findings = check_history(
        History(record),
        record.flights,
        jobs=1,
        say=lambda _: None,
        on_evidence=lambda evidence: home.update(evidence.everyone.returned),
    )
    return home, [breach for finding in findings.values() for breach in finding.breaches]


def _is_watched(case: Case, row: LedgerRow) -> bool:
    if case.words == ["event"]:
        return row.at >= _EVENT_FROM_HOUR
    return bool(row.reading) and is_marked_urgent(row.reading)


def _minutes(row: LedgerRow) -> float:
    return 60 * (row.sealed_at - row.at)


def _leaders(run: Path) -> list[int]:
    return [mote for _, mote, event in read_mote_events(run) if isinstance(event, RoundStarted)]


def _bury(simulator: Simulator, case: Case) -> None:
    """The motes nearest to one that is drawn at random, or to the last leader."""
    basin, faults = simulator.scenario.basin, simulator.runner.faults
    is_aimed = "leader" in case.words
    middle = _leaders(simulator.folder.path)[-1] if is_aimed else Random(case.seed).randrange(case.motes)
    nearest = sorted(
        range(case.motes), key=lambda one: dist(basin.positions_m[one], basin.positions_m[middle])
    )
    burial = {"at": simulator.hour, "kind": "destroy", "motes": nearest[: round(BURIED_SHARE * case.motes)]}
    faults.inject(lone_fault(burial, basin, case.seed, 0, faults.dead))


if __name__ == "__main__":
    restart_compiled()
    main(paces)
