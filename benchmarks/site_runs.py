"""What `rate` and `paces` share: a site of the reference shape, the options, and the table of results."""

import tempfile
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, Protocol, TypeVar

import click

from frostline.audit.record import LedgerRow
from frostline.audit.sweep import sweep
from frostline.cli.options import jobs_option
from frostline.formats.survey import DEFAULT_HOLDERS
from frostline.record.ledger import Offer
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.resolved import ResolvedScenario

IN_TIME_HOURS = 1.5  # promise 7
USUAL_HOURS = 13.5  # of which 12 are judged
BURIED_SHARE = 0.4
LARGE_MOTES = 1_000
_SMALL_FLASH_BYTES = 4 << 20


class SiteCase(Protocol):
    """What a case of either benchmark says of its site."""

    @property
    def name(self) -> str: ...
    @property
    def seed(self) -> int: ...
    @property
    def radio(self) -> str: ...
    @property
    def grade(self) -> str: ...
    @property
    def quorum(self) -> int | None: ...
    @property
    def motes(self) -> int: ...
    @property
    def k(self) -> int: ...
    @property
    def record_bytes(self) -> int: ...


class _Result(Protocol):
    def cells(self) -> list[str]: ...


_Case = TypeVar("_Case", bound=SiteCase)


def _seeds_of(_context: click.Context, _option: click.Parameter, text: str) -> range:
    ends = text.split("-")
    return range(int(ends[0]), int(ends[-1]) + 1)


_OPTIONS = (
    click.argument("cases", nargs=-1, required=True),
    click.option("--seeds", default="1", metavar="FIRST-LAST", callback=_seeds_of),
    click.option("--hours", default=USUAL_HOURS),
    click.option("--radio", type=click.Choice(["ideal", "cc2420", "board"]), default="board"),
    click.option("--grade", type=click.Choice(["rough", "harsh"]), default="rough"),
    click.option("--quorum", type=int, help="In place of half of a small site, or of 920 in 3,000."),
    click.option("--keep", type=Path, help="Leave the runs in this folder."),
    jobs_option,
)


def site_options(command: Callable[..., None]) -> Callable[..., None]:
    for option in reversed(_OPTIONS):
        command = option(command)
    return command


def site_season(case: SiteCase, traffic: dict[int, list[Offer]], table: dict[str, Any]) -> ResolvedScenario:
    """The case's basin, with settings that suit its size. `table` has the scenario's other keys.

    A survey that `survey new` refuses is played all the same, since its limits are set from these runs.
    """
    basin = {"motes": case.motes, "shape": "reference"}
    site = {"seed": case.seed, "readings_per_hour": 1, "basin": basin, "radio": {"shadowing": case.grade}}
    light = resolve_scenario(site | table).on_radio(case.radio)
    season = replace(light, readings_per_hour=case.k, record_bytes=case.record_bytes, traffic=traffic)
    if case.motes >= LARGE_MOTES:  # as the promises have it
        return replace(season, chosen_quorum=case.quorum or case.motes * 920 // 3_000)
    quorum, holders = case.quorum or case.motes // 2, min(case.motes // 3, DEFAULT_HOLDERS)
    return replace(
        season, chosen_quorum=quorum, holders=holders, flash_bytes=_SMALL_FLASH_BYTES, may_grow=True
    )


def timeliness(ledger: Sequence[LedgerRow], end_hour: float) -> tuple[float, float]:
    """The share of the readings that sealed in time, and the minutes in which 99% did.

    Those of the last 90 minutes are not owed.
    """
    waits = sorted(row.sealed_at - row.at for row in ledger if row.at <= end_hour - IN_TIME_HOURS)
    return sum(wait <= IN_TIME_HOURS for wait in waits) / len(waits), 60 * waits[len(waits) * 99 // 100]


def print_table(
    headings: Sequence[str],
    play: Callable[[_Case, Path], _Result],
    cases: Sequence[_Case],
    keep: Path | None,
    jobs: int | None,
) -> None:
    """Play each case into a folder of its own, and print its row as it ends."""
    click.echo(f"| {' | '.join(headings)} |\n{'| --: ' * len(headings)}|")
    for result in sweep(partial(_play_somewhere, play, keep), cases, jobs):
        click.echo(f"| {' | '.join(result.cells())} |")


def _play_somewhere(play: Callable[[_Case, Path], _Result], keep: Path | None, case: _Case) -> _Result:
    with tempfile.TemporaryDirectory() as name:
        return play(case, keep / f"{case.name}-{case.seed}" if keep else Path(name))
