"""Does the mesh keep sealing on shadowed links, at an even cost, and come back to that cost after an upset?

    .venv/bin/python -m benchmarks.stability steady [--seeds 1..5] [--hours 50]
    .venv/bin/python -m benchmarks.stability recovery [--ground harsh] [--upset fog] [--seeds 1..3]
    .venv/bin/python -m benchmarks.stability week | stripes | neck

Each takes `--radio cc2420`, `--radio board` and `--link-layer NAME`.
Each run prints a line, and is held to every promise by `frostline check`. journal/tree-round.md explains the
figures. A survey hour of 3,000 motes takes about 15 s of one core, so all of `recovery` takes about four
hours of one.
"""

import random
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import partial, wraps
from itertools import product
from math import ceil, inf
from pathlib import Path
from statistics import fmean, median
from typing import Any, NamedTuple

import click

from frostline.audit.check import check_run
from frostline.audit.sweep import sweep
from frostline.audit.torture.radio import IDEAL_J_PER_HOUR, as_lasting
from frostline.cli.main import main
from frostline.cli.options import jobs_option, seeds_option
from frostline.cli.radio_options import radio_options
from frostline.compiled import restart_compiled
from frostline.csv_files import rows_of
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.figures import Figures, figures_of
from frostline.record.ledger import Offer
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.resolved import Basin, ResolvedScenario
from frostline.sim.simulator import Simulator

Table = dict[str, Any]

SETTLED_HOUR = 2
STRETCH_HOURS = 3
UPSET_HOUR = 3
RECOVERY_HOURS = 17
GRADES = "rough", "harsh"
BRANCHING = Path(__file__).parents[1] / "scenarios" / "branching.geojson"


class Result(NamedTuple):
    """What one run showed."""

    figures: Figures
    hourly_mj: list[float]  # of the mean mote
    waits: list[tuple[float, float]]  # each accepted reading's hour, and the hour of its seal or infinity
    breached: list[str]

    def line(self) -> str:
        figures = self.figures
        return (
            f"{figures.frames_per_mote_hour:.1f} frames, mean {figures.mean_mj:.1f} mJ,"
            f" busiest 1% {figures.busiest_mj:.1f} mJ, storm ratio {self.storm_ratio():.2f},"
            f" {self.in_time(1.5):.2%} in 90 minutes, {self.in_time(3):.2%} in 3 hours,"
            f" breached: {' '.join(self.breached) or 'none'}"
        )

    def storm_ratio(self) -> float:
        """The dearest three hours in a row, once links are measured, against the median hour."""
        hours = self.hourly_mj[SETTLED_HOUR:]
        starts = range(max(len(hours) - STRETCH_HOURS + 1, 1))
        return max(fmean(hours[start : start + STRETCH_HOURS]) for start in starts) / median(hours)

    def in_time(self, hours: float) -> float:
        return fmean(sealed - at <= hours for at, sealed in self.waits if at + hours <= len(self.hourly_mj))


def play(season: ResolvedScenario) -> Result:
    with tempfile.TemporaryDirectory() as folder:
        run = Path(folder)
        Simulator(season, run, DEFAULT_PROTOCOL).run()
        energies_mj = defaultdict(list)
        for row in rows_of(run / "radio.csv"):
            energies_mj[int(row["hour"])].append(float(row["energy_mj"]))
        hourly_mj = [fmean(energies_mj[hour] or [0]) for hour in range(int(season.hours))]
        accepted = (row for row in rows_of(run / "ledger.csv") if row["outcome"] == "accepted")
        waits = [(float(row["at"]), float(row["sealed_at"] or "inf")) for row in accepted]
        breached = [promise for promise, finding in check_run(run).items() if finding.breaches]
        return Result(figures_of(run), hourly_mj, waits, breached)


class Radio(NamedTuple):
    """As --radio and --link-layer give them."""

    model: str | None
    link_layer: str | None


def season_on(
    ground: str, seed: int, hours: float, motes: int, radio: Radio, **more: Any
) -> ResolvedScenario:
    """`ground` is a grade, or `branching` for rough links on a long outline."""
    is_branching = ground == "branching"
    table = {
        "name": ground,
        "seed": seed,
        "hours": hours,
        "readings_per_hour": 4 * motes // 15,
        "basin": {"motes": motes} | ({"outline": str(BRANCHING)} if is_branching else {}),
        "radio": {"shadowing": "rough" if is_branching else ground},
        "flight": [{"at": hours - 0.1}],
    }
    return resolve_scenario(table | more).on_radio(*radio)


def _run_all(works: Iterable[Callable[[], str]], jobs: int | None) -> None:
    listed = list(works)
    for line in sweep(partial(_run_one, listed), range(len(listed)), jobs, None):
        click.echo(line)


def _run_one(works: list[Callable[[], str]], number: int) -> str:
    return works[number]()


def _told(season: ResolvedScenario) -> str:
    return f"{season.name} {season.seed}, {season.hours:g} hours: {play(season).line()}"


# Upsets. Each returns its season, the same survivors left in peace, and the hour at which it is over.

Upset = Callable[[Callable[..., ResolvedScenario]], tuple[ResolvedScenario, ResolvedScenario, float]]


def _faults(*faults: Table) -> Upset:
    return partial(_with_faults, list(faults))


def _with_faults(
    faults: list[Table], season: Callable[..., ResolvedScenario]
) -> tuple[ResolvedScenario, ResolvedScenario, float]:
    return season(fault=faults), season(), max(fault["until"] for fault in faults)


def _burst(season: Callable[..., ResolvedScenario]) -> tuple[ResolvedScenario, ResolvedScenario, float]:
    calm, rng = season(), random.Random(1)
    traffic = {hour: calm.offers_in(hour) for hour in range(int(calm.hours))}
    more = [
        Offer(
            (UPSET_HOUR + rng.random()) * HOUR_S, rng.randrange(len(calm.basin)), rng.randbytes(PAYLOAD_BYTES)
        )
        for _ in range(3 * calm.readings_per_hour)
    ]
    traffic[UPSET_HOUR] = sorted(traffic[UPSET_HOUR] + more)
    return replace(calm, traffic=traffic), calm, UPSET_HOUR + 1


def _without(season: Callable[..., ResolvedScenario], dead: list[int]) -> ResolvedScenario:
    flights = [{"at": 0.01}, {"at": RECOVERY_HOURS - 0.1}]
    return season(fault=[{"at": 0, "kind": "destroy", "motes": dead}], flight=flights)


def _batteries(season: Callable[..., ResolvedScenario]) -> tuple[ResolvedScenario, ResolvedScenario, float]:
    """A tenth of the motes run out within three hours. No roll call writes them off."""
    calm, rng = season(), random.Random(1)
    dying = rng.sample(range(len(calm.basin)), len(calm.basin) // 10)
    batteries_j = list(calm.basin.batteries_j)
    ideal_j = {mote: IDEAL_J_PER_HOUR * rng.uniform(UPSET_HOUR, UPSET_HOUR + 3) for mote in dying}
    for mote, battery_j in as_lasting(ideal_j, calm).items():
        batteries_j[mote] = battery_j
    upset = replace(calm, basin=replace(calm.basin, batteries_j=batteries_j))
    return upset, season(fault=[{"at": 0, "kind": "destroy", "motes": dying}]), UPSET_HOUR + 3.5


def _landslide(season: Callable[..., ResolvedScenario]) -> tuple[ResolvedScenario, ResolvedScenario, float]:
    slide = {"at": UPSET_HOUR, "kind": "destroy", "disc": {"x": 0, "y": 0, "fraction": 0.25}}
    cold = {"at": UPSET_HOUR, "kind": "destroy", "fraction": 0.15}
    upset = season(fault=[slide, cold], flight=[{"at": UPSET_HOUR + 3}, {"at": RECOVERY_HOURS - 0.1}])
    return upset, _without(season, [mote for fault in upset.faults for mote in fault.motes]), UPSET_HOUR + 3


_REBOOTS = [
    {"at": UPSET_HOUR + turn / 10, "until": UPSET_HOUR + turn / 10 + 0.01, "kind": "crash", "fraction": 0.1}
    for turn in range(20)
]
UPSETS: dict[str, Upset] = {
    "reboots": _faults(*_REBOOTS),
    "fog": _faults({"at": UPSET_HOUR, "until": UPSET_HOUR + 3, "kind": "loss", "loss": 0.6}),
    "blackout": _faults({"at": UPSET_HOUR, "until": UPSET_HOUR + 0.5, "kind": "crash"}),
    "burst": _burst,
    "batteries": _batteries,
    "fading": _faults(
        {"at": UPSET_HOUR, "until": UPSET_HOUR + 3, "kind": "fade", "chance": 0.1, "minutes": 10}
    ),
    "landslide": _landslide,
}


Case = tuple[str, int, str, bool]  # the ground, the seed, the upset, and whether it strikes


def _play_upset(motes: int, radio: Radio, case: Case) -> tuple[Case, Result, float]:
    ground, seed, upset, is_upset = case
    season = partial(season_on, ground, seed, RECOVERY_HOURS, motes, radio)
    troubled, calm, over_hour = UPSETS[upset](season)
    return case, play(troubled if is_upset else calm), over_hour


def _same_survivors(upset: str) -> str:
    """Upsets that kill nobody share one run in peace."""
    return upset if upset in ("batteries", "landslide") else "reboots"


def _recovery(result: Result, calm: Result, over_hour: float) -> str:
    # Readings whose sources are dead or cut off never seal, and are no backlog.
    cleared = max(over_hour, *(sealed for at, sealed in result.waits if at < over_hour and sealed < inf))
    first = min(ceil(cleared) + STRETCH_HOURS - 1, RECOVERY_HOURS - 1)
    after_mj, usual_mj = (fmean(one.hourly_mj[first:]) for one in (result, calm))
    hours = " ".join(f"{mj:.0f}" for mj in result.hourly_mj)
    return (
        f"cleared at hour {cleared:.1f}; from hour {first} on {after_mj:.0f} mJ, which is"
        f" {after_mj / usual_mj:.2f} of the usual; by hour {hours};"
        f" {result.line()}"
    )


def _lobes(seed: int) -> ResolvedScenario:
    """Two of 625 motes, joined by a file of five whose links deliver 0.52."""
    lobe = [(x, y) for x in range(25) for y in range(25)]
    places = [*lobe, *((x + 30, y) for x, y in lobe), *((x, 12) for x in range(25, 30))]
    ids = {place: mote for mote, place in enumerate(places)}
    links = [
        [
            (other, 0.9 if max(mote, other) < 2 * len(lobe) else 0.52)
            for dx, dy in product((-1, 0, 1), repeat=2)
            if (other := ids.get((x + dx, y + dy), mote)) != mote
        ]
        for mote, (x, y) in enumerate(places)
    ]
    basin = Basin([(50.0 * x, 50.0 * y) for x, y in places], [20_000.0] * len(places), links)
    return ResolvedScenario("neck", seed, 10, 800, basin)


def _neck(seed: int, radio: Radio) -> str:
    result = play(_lobes(seed).on_radio(*radio))
    return f"neck {seed}: {result.figures.sealed:,} of {result.figures.accepted:,} sealed; {result.line()}"


_motes_option = click.option("--motes", default=3_000)


def _radio_option(command: Callable[..., None]) -> Callable[..., None]:
    """Gives a command the `radio` that --radio and --link-layer come to."""

    @wraps(command)
    def with_choice(radio: str | None, link_layer: str | None, **others: Any) -> None:
        command(radio=Radio(radio, link_layer), **others)

    return radio_options(with_choice)


@click.group(help=__doc__)
def stability() -> None:
    pass


@stability.command()
@seeds_option("1..5")
@click.option("--hours", default=50)
@_motes_option
@jobs_option
@_radio_option
def steady(seeds: range, hours: int, motes: int, jobs: int | None, radio: Radio) -> None:
    """No faults."""
    seasons = (season_on(grade, seed, hours, motes, radio) for grade in GRADES for seed in seeds)
    _run_all((partial(_told, season) for season in seasons), jobs)


@stability.command()
@_motes_option
@jobs_option
@_radio_option
def week(motes: int, jobs: int | None, radio: Radio) -> None:
    """One mote in a thousand dies every two hours, and the drone calls the roll each day."""
    deaths = [{"at": hour + 0.37, "kind": "destroy", "fraction": 0.001} for hour in range(1, 168, 2)]
    flights = [{"at": hour - 0.1} for hour in range(24, 169, 24)]
    seasons = (season_on(grade, 1, 168, motes, radio, fault=deaths, flight=flights) for grade in GRADES)
    _run_all((partial(_told, season) for season in seasons), jobs)


@stability.command()
@click.option("--ground", "grounds", type=click.Choice([*GRADES, "branching"]), multiple=True)
@click.option("--upset", "upsets", type=click.Choice(list(UPSETS)), multiple=True)
@_motes_option
@jobs_option
@seeds_option("1")
@_radio_option
def recovery(
    grounds: tuple[str, ...],
    upsets: tuple[str, ...],
    motes: int,
    jobs: int | None,
    seeds: range,
    radio: Radio,
) -> None:
    """Each upset on each ground, beside the same survivors with no upset."""
    troubled = list(product(grounds or (*GRADES, "branching"), seeds, upsets or UPSETS, [True]))
    peaceful = sorted({(ground, seed, _same_survivors(upset), False) for ground, seed, upset, _ in troubled})
    played = sweep(partial(_play_upset, motes, radio), troubled + peaceful, jobs)
    results = {case: (result, over_hour) for case, result, over_hour in played}
    for ground, seed, upset, _ in troubled:
        result, over_hour = results[ground, seed, upset, True]
        calm, _ = results[ground, seed, _same_survivors(upset), False]
        click.echo(f"{ground} {seed}, {upset}: {_recovery(result, calm, over_hour)}")


@stability.command()
@click.option("--hours", default=7)
@_radio_option
def stripes(hours: int, radio: Radio) -> None:
    """12,000 motes at k = 3,200 on rough ground."""
    click.echo(_told(season_on("rough", 1, hours, 12_000, radio)))


@stability.command()
@seeds_option("1..4")
@jobs_option
@_radio_option
def neck(seeds: range, jobs: int | None, radio: Radio) -> None:
    """A neck that is offered more than it can carry."""
    _run_all((partial(_neck, seed, radio) for seed in seeds), jobs)


if __name__ == "__main__":
    restart_compiled()
    main(stability)
