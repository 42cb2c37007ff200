"""Measure the peers and the vault's protocols on calm.toml, and redo journal/peers.md's table and chart.

A seed draws the layout, the readings and the losses. Every entrant runs on one seed before any runs on the
next, and each trial is kept in runs/peers/. With --only, the other entrants' trials come from there, or are
measured if they are not there. Each seed takes about 30 minutes of one core.
"""

import json
import tomllib
from pathlib import Path
from statistics import median

import click

from benchmarks.peers.chart import draw_chart
from benchmarks.peers.entrants import ENTRANTS
from benchmarks.peers.floor import floor_frames
from benchmarks.peers.table import rewrite, tables
from benchmarks.peers.trial import Row, run_trial
from frostline.audit.sweep import sweep
from frostline.cli.main import main
from frostline.cli.options import jobs_option, scheduler_option, seeds_option
from frostline.compiled import restart_compiled
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.resolved import ResolvedScenario

_ROOT = Path(__file__).parents[2]
_SCENARIO = _ROOT / "scenarios" / "calm.toml"
_CACHE = _ROOT / "runs" / "peers"
_PAGE = _ROOT / "journal" / "peers.md"


@click.command(help=__doc__)
@click.option("--only", multiple=True, type=click.Choice(list(ENTRANTS)), help="A row to measure again.")
@seeds_option("1..3")
@jobs_option
@scheduler_option
def peers(only: tuple[str, ...], seeds: range, jobs: int | None, scheduler: str | None) -> None:
    scenario = tomllib.loads(_SCENARIO.read_text())
    seasons = [resolve_scenario(scenario | {"seed": seed}, _SCENARIO) for seed in seeds]
    due = [
        (name, season)
        for season in seasons
        for name in reversed(ENTRANTS)  # the vault's trials, which take longest, first
        if name in only or not only or not _cached(name, season.seed)
    ]
    click.echo(f"measuring {len(due)} trials", err=True)
    _CACHE.mkdir(parents=True, exist_ok=True)
    for name, seed, fresh in sweep(_measure, due, jobs, scheduler):
        _file_of(name, seed).write_text(json.dumps(fresh._asdict(), indent=1))
        click.echo(f"{name}, seed {seed}: {fresh.hours} survey hours in {fresh.cpu_s:.0f} s", err=True)
    trials = {name: [row for seed in seeds if (row := _cached(name, seed))] for name in ENTRANTS}
    floor = median(map(floor_frames, seasons))
    text = tables(trials, seasons[0], floor)
    rewrite(_PAGE, text)
    draw_chart(trials, seasons[0], floor, _PAGE.with_suffix(".png"))
    click.echo(text)


def _measure(trial: tuple[str, ResolvedScenario]) -> tuple[str, int, Row]:
    name, season = trial
    return name, season.seed, run_trial(name, ENTRANTS[name], season)


def _file_of(name: str, seed: int) -> Path:
    return _CACHE / f"{name}-{seed}.json"


def _cached(name: str, seed: int) -> Row | None:
    try:
        return Row(**json.loads(_file_of(name, seed).read_text()))
    except (FileNotFoundError, ValueError, TypeError):
        return None


if __name__ == "__main__":
    restart_compiled()
    main(peers)
