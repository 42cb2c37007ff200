"""Judges a round: in twelve weathers, with its busiest motes killed, at high rates, and on irregular ground.

\b
    python -m benchmarks.weathers play                       # all, at 3,000 motes, on the board
    python -m benchmarks.weathers play --small --only weathers --hours 8 --no-decode    # to try an idea
    python -m benchmarks.weathers play --only rate-2400 --only glacier.geojson --grade rough
    python -m benchmarks.weathers play --only two-days --python ../0.3.0/.venv/bin/python
    python -m benchmarks.weathers play --shard 2/8 --out two.jsonl     # on the second of eight machines
    python -m benchmarks.weathers table *.jsonl              # and the table of them all

Each result is added to --out as it comes. A run that is already there, from the same source, is not played
again. Both commands exit 1 if a promise was breached. docs/results.md explains the table.
"""

import re
import sys
from collections.abc import Sequence
from functools import partial
from itertools import product
from pathlib import Path

import click

from benchmarks.weathers.seasons import GROUPS, SMALL, WEATHERS, Site, weather_of
from benchmarks.weathers.table import lines
from benchmarks.weathers.trials import (
    HARD_SEEDS,
    TORTURES,
    Result,
    Trial,
    append_result,
    code_of,
    read_results,
)
from benchmarks.weathers.trials import play as play_trial
from frostline.audit.sweep import sweep
from frostline.cli.main import main
from frostline.cli.options import jobs_option, seeds_option
from frostline.cli.radio_options import radio_options
from frostline.cli.run import protocol_option
from frostline.errors import UserError
from frostline.sim.scenario.resolved import GradeName

_GRADES: tuple[GradeName, ...] = "harsh", "rough"


def _parse_shard(_context: click.Context, _option: click.Parameter, text: str) -> slice:
    match = re.fullmatch(r"([0-9]+)/([0-9]+)", text)
    if not match or not 1 <= int(match[1]) <= int(match[2]):
        raise UserError(f"--shard is {text!r}; give this machine's number and how many there are, as in 2/8")
    return slice(int(match[1]) - 1, None, int(match[2]))


shard_option = click.option(
    "--shard", default="1/1", metavar="I/N", callback=_parse_shard, help="Play one part in N."
)


def _parse_only(_context: click.Context, _option: click.Parameter, words: tuple[str, ...]) -> list[str]:
    chosen = ",".join(words or [*GROUPS, "tortures"]).split(",")
    names = [name for word in chosen for name in GROUPS.get(word, [word])]
    for name in sorted({*names} - {"tortures"}):
        try:
            weather_of(name)
        except KeyError:
            raise UserError(f"--only has {name!r}, which is no season; see --help") from None
    return names


def _cost(trial: Trial) -> float:
    """Roughly, in fair hours. The weathers are listed from the mildest to the worst."""
    if not trial.site:
        return 0
    weather = weather_of(trial.name)
    trouble = [*WEATHERS].index(trial.name) / len(WEATHERS) if trial.name in WEATHERS else weather.loss
    load = weather.offered / trial.site.readings_per_hour / 3
    return (trial.hours or weather.hours) * (1 + trouble + load)


@click.group(help=__doc__)
def weathers() -> None:
    pass


@weathers.command()
@click.option(
    "--only",
    multiple=True,
    callback=_parse_only,
    help=f"Seasons or groups, with commas. The groups are {', '.join(GROUPS)} and tortures. A season is one"
    " of a group's, or two-days, rate-K, twice-K, FILE.geojson, deaths-survivors or landslide-survivors.",
)
@click.option("--grade", "grades", type=click.Choice(_GRADES), multiple=True, help="Both by default.")
@seeds_option("1")
@click.option("--motes", default=3_000, help="Of a reference basin, with k in proportion.")
@click.option("--small", is_flag=True, help=f"In its place: {SMALL}.")
@click.option(
    "--tortures", default=4, metavar="N", help="Seeds 1 to N of four tortures, beside the hard ones."
)
@click.option("--hours", type=click.IntRange(3), help="Cut longer seasons short.")
@click.option("--decode/--no-decode", default=True, help="Without, no flight is checked, and no yield known.")
@click.option(
    "--python",
    type=click.Path(exists=True, dir_okay=False),
    default=sys.executable,
    help="That of another checkout, such as release 0.3.0, which then plays and checks.",
)
@protocol_option
@radio_options
@jobs_option
@shard_option
@click.option("--out", type=Path, default=Path("build/weathers.jsonl"), help="The file of results.")
@click.option("--keep", type=Path, metavar="DIR", help="Keep each scenario and its run here.")
def play(
    only: list[str],
    grades: tuple[GradeName, ...],
    seeds: range,
    motes: int,
    small: bool,
    tortures: int,
    hours: int | None,
    decode: bool,
    python: str,
    protocol: str,
    radio: str | None,
    link_layer: str | None,
    jobs: int | None,
    shard: slice,
    out: Path,
    keep: Path | None,
) -> None:
    """Play what --out lacks, the longest first, and print the table. The radio is the board by default."""
    radio = radio or (None if link_layer else "board")
    site = SMALL if small else Site.of(motes)
    trials = []
    for name, seed in product([name for name in only if name != "tortures"], seeds):
        weather = weather_of(name)
        cut = hours if hours and hours < weather.hours else None
        for grade in _GRADES[-1:] if weather.loss else grades or _GRADES:
            trials.append(Trial(name, seed, radio, link_layer, site, grade, protocol, cut, decode))
    if "tortures" in only:
        chosen = [*HARD_SEEDS.items(), *((options, range(1, tortures + 1)) for options in TORTURES)]
        trials += [
            Trial(name, seed, radio, link_layer, protocol=protocol) for name, some in chosen for seed in some
        ]
    trials = sorted(dict.fromkeys(trials), key=_cost, reverse=True)[shard]
    earlier, code = read_results([out] if out.exists() else []), code_of(python)
    results = {one.trial: one for one in earlier if one.code == code and not one.error}
    waiting = [trial for trial in trials if trial not in results]
    for done, result in enumerate(sweep(partial(play_trial, keep, python=python), waiting, jobs), 1):
        append_result(out, result)
        results[result.trial] = result
        click.echo(f"{done} of {len(waiting)}: {result.trial.name}, {result.seconds:.0f} s", err=True)
    _conclude([results[trial] for trial in trials])


@weathers.command()
@click.argument(
    "files", nargs=-1, required=True, type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
def table(files: tuple[Path, ...]) -> None:
    """Print the table of these files of results. Those of different sources are kept apart."""
    if not (results := read_results(files)):
        raise UserError("these files hold no results; name those that `play --out` wrote")
    _conclude(results)


def _conclude(results: Sequence[Result]) -> None:
    click.echo("\n".join(lines(results)))
    if any(result.breaches or result.error for result in results):
        sys.exit(1)


if __name__ == "__main__":
    main(weathers)
