"""`frostline plan`: what a survey will cost, before the first mote is placed."""

import math
import sys
from itertools import count
from pathlib import Path
from typing import TYPE_CHECKING, Any, get_args

import click

from frostline.cli.options import given_or_shipped, jobs_option, json_option, print_json
from frostline.cli.progress import status_line
from frostline.cli.run import radio_options
from frostline.errors import UserError
from frostline.formats.survey import DIRECT, MOTES_MAX
from frostline.testbed.scenario.resolved import GradeName

if TYPE_CHECKING:
    from frostline.plan.survey_plan import SurveyPlan

OVER_BUDGET = 1
_EXTRA_SHARE = 0.01
_EXTRA_BY_DEFAULT_MAX = 50


class _Number(click.FloatRange):
    """Without nan, which click lets through any range."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if math.isnan(number := super().convert(value, param, ctx)):
            self.fail(f"{value} is not a number.", param, ctx)
        return number


_COUNT = click.IntRange(1, MOTES_MAX)
_POSITIVE = _Number(0, 1e9, min_open=True)


@click.command()
@click.argument("site", type=given_or_shipped)
@click.option("--motes", type=_COUNT, metavar="N", help="How many to scatter inside an outline.")
@click.option("-k", "--readings-per-hour", type=_COUNT, metavar="K", help="What the survey is sized for.")
@click.option("--quorum", type=_COUNT, metavar="Q", help="Any this many motes decode; ⌈1.15 k⌉ by default.")
@click.option("--window-hours", type=_COUNT, metavar="H", help="How long readings are kept; 48 by default.")
@click.option("--holders", type=_COUNT, metavar="N", help="The fewest motes behind a seal; 40 by default.")
@click.option(
    "--shadowing", type=click.Choice(get_args(GradeName)), help="How uneven links are; rough by default."
)
@click.option("--range-m", type=_POSITIVE, metavar="M", help="Or make all links alike, up to this far.")
@click.option(
    "--neighbours", type=_Number(1, 1e3), metavar="D", help="Or how many it reaches; 10 by default."
)
@click.option(
    "--loss",
    type=_Number(0, 1),
    metavar="P",
    help="The chance that such a link misses a frame; 0.1 by default.",
)
@click.option("--links", type=Path, metavar="CSV", help="Or a layout's measured links: src,dst,delivery.")
@click.option("--battery-j", type=_POSITIVE, metavar="J", help="Every mote's battery; 20,000 by default.")
@click.option(
    "--sleep-ua", type=_POSITIVE, metavar="UA", help="A sleeping mote's current, in µA; by default a Telos's."
)
@radio_options
@click.option("--seed", type=int, help="Decides the scatter and the traffic; 1 by default.")
@click.option("--extra", type=click.IntRange(min=0), metavar="N", help="Motes to advise on; 1% by default.")
@click.option(
    "--hours", type=click.IntRange(min=2), default=8, metavar="H", help="To simulate; 8 by default."
)
@click.option("--out", type=Path, metavar="DIR", help="A new folder. By default, runs/plan-N.")
@json_option
@jobs_option
def plan(
    site: Path,
    extra: int | None,
    hours: int,
    out: Path | None,
    as_json: bool,
    jobs: int | None,
    sleep_ua: float | None,
    radio: str | None,
    link_layer: str | None,
    **given: Any,
) -> None:
    """Say whether the budgets hold, where the necks are, how long batteries last and where to add motes.

    SITE is an outline (.geojson), a layout (.csv of id,x,y) or a scenario (.toml). It is simulated as given
    and with the advised motes, by default on the cc2420 radio. Exits 1 unless every budget holds as given.

    For example: frostline plan scenarios/long-tongue.geojson --motes 600 -k 160
    """
    from frostline.audit.workers import cores
    from frostline.plan.outputs import summary, write_outputs
    from frostline.plan.proposal import Options, read_proposal
    from frostline.plan.survey_plan import SurveyPlan
    from frostline.report.standing_cost import SLEEP_UA

    out = out or next(path for number in count(1) if not (path := Path(f"runs/plan-{number}")).exists())
    proposal = read_proposal(site, Options(**given), radio, link_layer)
    if sleep_ua and proposal.scenario.link_layer == DIRECT:
        raise UserError("--sleep-ua is given, but the ideal radio never sleeps; leave it out")
    if extra is None:
        extra = min(math.ceil(_EXTRA_SHARE * len(proposal.site.basin)), _EXTRA_BY_DEFAULT_MAX)
    with status_line() as say:
        made = SurveyPlan(proposal, out, extra, hours, jobs or cores(), say, sleep_ua or SLEEP_UA)
    write_outputs(made)
    if as_json:
        print_json(summary(made))
    else:
        _print_plan(made)
    if not made.runs[0].holds:
        sys.exit(OVER_BUDGET)


def _print_plan(made: "SurveyPlan") -> None:
    from rich import box
    from rich.console import Console
    from rich.table import Table

    from frostline.report.page import span

    scenario = made.proposal.scenario
    site = made.proposal.site
    runs = made.runs
    radio = f"cc2420 radio with {scenario.link_layer}" if runs[0].record.sleeps else "ideal radio"
    click.echo(
        f"{scenario.name}: {len(site.basin):,} motes, k = {scenario.readings_per_hour:,},"
        f" quorum {scenario.quorum:,},"
        f" range {site.range_m:,.0f} m, {made.hours} calm hours simulated on the {radio}"
    )
    heads = ["as given", f"with {len(made.extra_m)} more"][: len(runs)]
    table = Table("", *heads, box=box.SIMPLE_HEAD)
    for budgets in zip(*(run.budgets for run in runs), strict=True):
        cells = (f"[{'green' if one.holds else 'bold red'}]{one.verdict}[/]: {one.detail}" for one in budgets)
        table.add_row(budgets[0].name, *cells)
    figures = [run.figures for run in runs]
    lives = filter(None, (one.energy.lives() for one in runs))
    table.add_row(
        "Energy", *(f"mean {one.mean_mj:.0f} mJ, busiest 1% {one.busiest_mj:.0f}" for one in figures)
    )
    if duties := [duty for run in runs if (duty := run.energy.duty())]:
        table.add_row("Radio on", *(f"mean {one.mean:.3%}, busiest 1% {one.busiest:.3%}" for one in duties))
    table.add_row(
        "Batteries", *(f"first {span(one.first_hours)}, half {span(one.half_hours)}" for one in lives)
    )
    Console(width=None if sys.stdout.isatty() else 160).print(table)
    standing = runs[0].energy.standing
    click.echo(f"batteries also pay {standing.mj_per_hour:,.0f} mJ an hour for {standing.name}")
    click.echo(made.holding_time.describe())
    for budget in runs[0].budgets:
        if not budget.holds:
            click.echo(f"for {budget.name.lower()}: {budget.mend}")
    for number, neck in enumerate(made.necks, 1):
        loads = " → ".join(f"{load.energy_mj:,.0f}" for load in made.loads(neck.motes))
        x_m, y_m = neck.place_m
        click.echo(f"neck {number} at ({x_m:.0f}, {y_m:.0f}): up to {loads} mJ an hour; {neck.stake}")
    if not made.necks:
        click.echo("no necks")
    click.echo(f"{made.advice()}\nmap: {made.out / 'plan.html'}")
