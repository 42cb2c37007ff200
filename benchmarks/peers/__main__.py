"""Measure the peers and the vault's protocols on calm.toml's basin, and redo docs/peers.md's table and chart.

Each row is kept in runs/peers/. With --only, the other rows come from there, or are measured if they are not
there. All rows take about 30 minutes of one core.
"""

import json
from functools import partial
from pathlib import Path

import click

from benchmarks.peers.chart import draw_chart
from benchmarks.peers.entrants import ENTRANTS
from benchmarks.peers.floor import floor_frames
from benchmarks.peers.table import rewrite, tables
from benchmarks.peers.trial import Row, run_trial
from frostline.audit.sweep import sweep
from frostline.cli.main import main
from frostline.cli.sweeping import jobs_option, scheduler_option
from frostline.testbed.resolve import load_season
from frostline.testbed.season import Season

_ROOT = Path(__file__).parents[2]
_SCENARIO = _ROOT / "scenarios" / "calm.toml"
_CACHE = _ROOT / "runs" / "peers"
_PAGE = _ROOT / "docs" / "peers.md"


@click.command(help=__doc__)
@click.option("--only", multiple=True, type=click.Choice(list(ENTRANTS)), help="A row to measure again.")
@jobs_option
@scheduler_option
def peers(only: tuple[str, ...], jobs: int | None, scheduler: str | None) -> None:
    due = [name for name in ENTRANTS if name in only or not only or not _cached(name)]
    click.echo(f"measuring {', '.join(due)}", err=True)
    _CACHE.mkdir(parents=True, exist_ok=True)
    season = load_season(_SCENARIO)
    longest_first = due[::-1]  # the vault's rows
    for name, fresh in sweep(partial(_measure, season), longest_first, jobs, scheduler):
        (_CACHE / f"{name}.json").write_text(json.dumps(fresh._asdict(), indent=1))
        click.echo(f"{name}: {fresh.hours} survey hours in {fresh.cpu_s:.0f} s", err=True)
    rows = {name: row for name in ENTRANTS if (row := _cached(name))}
    floor = floor_frames(season)
    text = tables(rows, season, floor)
    rewrite(_PAGE, text)
    draw_chart(rows, season, floor, _PAGE.with_suffix(".png"))
    click.echo(text)


def _measure(season: Season, name: str) -> tuple[str, Row]:
    return name, run_trial(name, ENTRANTS[name], season)


def _cached(name: str) -> Row | None:
    try:
        return Row(**json.loads((_CACHE / f"{name}.json").read_text()))
    except (FileNotFoundError, ValueError, TypeError):
        return None


if __name__ == "__main__":
    main(peers)
