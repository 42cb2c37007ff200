"""Replays one page of a season many times, with fresh random draws, and prints how each replay ended.

\b
    python -m benchmarks.page_replay snow --hour 6 --seed 2601       # at 3,000 motes
    python -m benchmarks.page_replay flicker --hour 3 --small --replays 10
    python -m benchmarks.page_replay snow --hour 6 --variant my_idea:switch_on

It plays a season of `benchmarks.weathers` on the board, until a leader has closed a page that can seal. Each
replay is a fork of that process, so all have the same page, tree, budgets and weather, and cost only the rest
of one round. Draw 0 is the season's own. Any other seeds the motes' and the radio's random numbers anew.

Times are seconds from the round's start, to the second. They are of the motes that were in the round when the
page closed, and a mote has *voted* as in `benchmarks.turn_times`: it has stored its share, and passed on its
subtree's votes. `last` is of the last mote that voted at all, so read it beside `voted`. The
last column has the votes that the leader had counted at its decision, and those that a seal needed.
"""

import multiprocessing
import pkgutil
import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import chdir
from itertools import product
from math import ceil
from multiprocessing.connection import Connection
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

from frostline.compiled import restart_compiled

if __name__ == "__main__":
    restart_compiled()

import click

from benchmarks.turn_times import phases_done
from benchmarks.weathers.seasons import SMALL, Site, weather_of, write_season
from frostline.cli.main import main
from frostline.errors import UserError
from frostline.formats.limits import HOUR_S
from frostline.mote.events import RoundDecided, RoundStarted
from frostline.mote.pages.stakes import number_of
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.mote_events import read_mote_events
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.scenario.resolved import GradeName
from frostline.sim.simulator import Simulator

_RUN = Path("run")  # relative, so that a fork writes to its own copy once it has changed its directory
_LATE_VOTES_S = 300  # with no new vote after the decision, a replay ends
_UNDECIDED_S = 2 * HOUR_S  # after the close. A round with no progress has timed out by then

Variant = Callable[[Simulator], None]


class Page(NamedTuple):
    """A page that its leader has just closed."""

    name: bytes
    leader: int
    started_s: float
    closed_s: int
    motes: frozenset[int]  # in its round at the close


class Replay(NamedTuple):
    """How one replay ended. `decision` is None if the leader never made one."""

    decision: RoundDecided | None
    decided_s: float | None
    voted_s: list[float]  # of each mote that voted, in order


def replays(
    scenario: Path, hour: float, trials: Sequence[tuple[int, Variant | None]], jobs: int = 1
) -> Iterator[tuple[Page, Replay]]:
    """Replay the first page that closes after `hour`, once for each draw and variant in `trials`."""
    season, fork = load_scenario(scenario.resolve()), multiprocessing.get_context("fork")
    with TemporaryDirectory() as folder:
        with chdir(folder):
            simulator = Simulator(season, _RUN, DEFAULT_PROTOCOL)
            page = _play_to_a_close(simulator, hour)
        for first in range(0, len(trials), jobs):
            running = []
            for trial in trials[first : first + jobs]:
                answer, answering = fork.Pipe(duplex=False)
                order = simulator, page, Path(folder), *trial, answering
                process = fork.Process(target=_replay_in_a_copy, args=order, daemon=True)
                process.start()
                answering.close()
                running.append((process, answer))
            for process, answer in running:
                with answer:
                    try:
                        ended = answer.recv()
                    except EOFError:
                        raise UserError("a replay was killed, or failed with the error above") from None
                process.join()
                yield page, ended


def _branches(simulator: Simulator) -> Iterator[tuple[int, Any]]:
    """Each mote's state in each round that it is in."""
    cores: dict[int, Any] = simulator.mesh.cores
    return ((mote, branch) for mote, core in cores.items() for branch in core.rounds._branches)


def _closed_pages(simulator: Simulator) -> dict[bytes, int]:
    """The leaders of the pages that are closed and can seal, by the page's name."""
    return {
        branch.wave.name: mote
        for mote, branch in _branches(simulator)
        if not branch.wave.depth and branch.page and branch.page.terms.forecast.can_seal
    }


def _play_to_a_close(simulator: Simulator, hour: float) -> Page:
    simulator.run_until(hour)
    earlier = _closed_pages(simulator)
    for now_s in range(int(hour * HOUR_S) + 1, int(simulator.scenario.hours * HOUR_S)):
        simulator.run_until(now_s / HOUR_S)
        for name, leader in _closed_pages(simulator).items():
            if name not in earlier and (start := _event_of(name, RoundStarted)):
                motes = frozenset(mote for mote, branch in _branches(simulator) if branch.wave.name == name)
                return Page(name, leader, start[0], now_s, motes)
    raise UserError(f"no page that can seal closes after hour {hour:g}; try an earlier --hour, or more motes")


def _event_of(name: bytes, kind: type[RoundStarted | RoundDecided]) -> tuple[float, Any] | None:
    """The second at which the round of this name had an event of this kind, and the event."""
    for hour, _, event in read_mote_events(_RUN):
        if isinstance(event, kind) and event.round == number_of(name):
            return hour * HOUR_S, event
    return None


def _replay_in_a_copy(
    simulator: Simulator, page: Page, folder: Path, draw: int, variant: Variant | None, answer: Connection
) -> None:
    with TemporaryDirectory(dir=folder) as own, chdir(own):
        shutil.copytree(folder / _RUN, _RUN)
        if draw:
            _seed_anew(simulator, draw)
        if variant:
            variant(simulator)
        ended = _play_to_the_end(simulator, page)
    answer.send(ended)


def _seed_anew(simulator: Simulator, draw: int) -> None:
    """Give the motes and the radio other random numbers. The traffic and the faults keep theirs."""
    mesh: Any = simulator.mesh
    of_the_radio = mesh._channel._random, mesh.air._noise_random, mesh.air._draws._random
    of_the_motes = [core.rounds._mote.rng for core in mesh.cores.values()]
    for rng in *(method.__self__ for method in of_the_radio), *of_the_motes:
        rng.seed(f"{draw}/{rng.random()}")


def _play_to_the_end(simulator: Simulator, page: Page) -> Replay:
    cores: dict[int, Any] = simulator.mesh.cores
    owner = cores[page.leader].rounds._owner
    voted_s: dict[int, float] = {}
    news_s = page.closed_s
    end_s = min(page.closed_s + _UNDECIDED_S, int(simulator.scenario.hours * HOUR_S))
    for now_s in range(page.closed_s, end_s + 1):
        simulator.run_until(now_s / HOUR_S)
        for mote, branch in _branches(simulator):
            is_awaited = mote not in voted_s and mote in page.motes and branch.wave.name == page.name
            if is_awaited and "voted" in phases_done(branch, is_told=False):
                voted_s[mote], news_s = now_s - page.started_s, now_s
        if page.leader in cores and cores[page.leader].rounds._owner is owner and not owner.is_over():
            news_s = now_s
        elif len(voted_s) == len(page.motes) or now_s > news_s + _LATE_VOTES_S:
            break
    decided_s, decision = _event_of(page.name, RoundDecided) or (None, None)
    return Replay(decision, decided_s and decided_s - page.started_s, sorted(voted_s.values()))


def cells_of(replay: Replay, motes: int) -> list[str]:
    """The table's cells from `sealed` on, for a round of so many `motes`. A dash means never."""
    decision, voted_s = replay.decision, replay.voted_s
    counts = ceil(motes / 2), ceil(motes * 9 / 10), len(voted_s)
    times_s = [voted_s[count - 1] if 0 < count <= len(voted_s) else None for count in counts]
    return [
        "undecided" if not decision else "yes" if decision.sealed else f"no: {decision.obstacle}",
        *("-" if at_s is None else f"{at_s:.0f}" for at_s in (*times_s, replay.decided_s)),
        f"{len(voted_s)} of {motes}",
        f"{decision.votes} of {decision.votes_needed}" if decision else "-",
    ]


def _variant_named(name: str) -> Variant:
    try:
        variant: Variant = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise UserError(f"--variant is {name!r}: {error}; give MODULE:FUNCTION") from None
    return variant


@click.command(help=__doc__)
@click.argument("season")
@click.option("--hour", type=click.FloatRange(0), required=True, help="Take the first page closed after it.")
@click.option("--replays", "draws", type=click.IntRange(1), default=6, help="Draws 0 and up, so many.")
@click.option(
    "--variant",
    "variants",
    multiple=True,
    metavar="MODULE:FUNCTION",
    help="Replay each draw also after calling this with the simulator. To patch code, set FROSTLINE_PLAIN=1.",
)
@click.option("--grade", type=click.Choice(["harsh", "rough"]), default="harsh", show_default=True)
@click.option("--seed", default=1)
@click.option("--motes", default=3_000, help="Of a reference basin, with k in proportion.")
@click.option("--small", is_flag=True, help=f"In its place: {SMALL}.")
@click.option("--jobs", type=click.IntRange(1), default=1, help="Replays at once, each with its own memory.")
def page_replay(
    season: str,
    hour: float,
    draws: int,
    variants: tuple[str, ...],
    grade: GradeName,
    seed: int,
    motes: int,
    small: bool,
    jobs: int,
) -> None:
    try:
        weather = weather_of(season)
    except KeyError:
        raise UserError(f"{season!r} is no season; see `python -m benchmarks.weathers play --help`") from None
    if weather.victim:
        raise UserError(f"the deaths of {season} are not in its scenario; choose another season")
    if hour >= weather.hours:
        raise UserError(f"{season} lasts {weather.hours} hours; give an earlier --hour")
    arms = {"unchanged": None} | {name: _variant_named(name) for name in variants}
    rows = list(product(range(draws), arms))
    with TemporaryDirectory() as folder:
        site = SMALL if small else Site.of(motes)
        scenario = write_season(Path(folder), season, site, grade, seed, {"model": "board"})
        ends = replays(scenario, hour, [(draw, arms[arm]) for draw, arm in rows], jobs)
        for row, (page, replay) in zip(rows, ends, strict=True):
            if row == rows[0]:
                click.echo(
                    f"Mote {page.leader} started the round at hour {page.started_s / HOUR_S:.3f}, and closed"
                    f" its page {page.closed_s - page.started_s:.0f} seconds later.\n\n"
                    "| draw | variant | sealed | half | 90% | last | decided | voted | counted, of needed |"
                    f"\n{'| --- ' * 9}|"
                )
            click.echo(f"| {' | '.join([*map(str, row), *cells_of(replay, len(page.motes))])} |")


if __name__ == "__main__":
    main(page_replay)
