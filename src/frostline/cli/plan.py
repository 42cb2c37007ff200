"""`frostline plan`: what a survey will cost, before the first mote is placed."""

import math
import sys
from contextlib import closing
from functools import partial
from itertools import count
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from frostline.cli.event_options import event_options, take_event
from frostline.cli.options import (
    Number,
    depths_option,
    given_or_shipped,
    jobs_option,
    json_option,
    parse_origin,
    parse_pair,
    print_json,
    refuse_options,
)
from frostline.cli.progress import status_line
from frostline.cli.radio_options import radio_options
from frostline.cli.sampling_options import Words, flash_option, may_be_split, sampling_options, visited_option
from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.formats.survey import DIRECT, MOTES_MAX
from frostline.geo.geography import Point
from frostline.routes.missions import SPEED_M_S

if TYPE_CHECKING:
    from frostline.plan.flights import Flights
    from frostline.plan.proposal import Proposal
    from frostline.plan.remedies import Remedies
    from frostline.plan.site import Site
    from frostline.plan.survey_plan import SurveyPlan

OVER_BUDGET = 1

_QUICK_MOTES_MAX = 3_000
_COUNT = click.IntRange(1, MOTES_MAX)
_POSITIVE = Number(0, 1e9, min_open=True)


@click.command()
@click.argument("site", type=given_or_shipped)
@click.option("--motes", type=_COUNT, metavar="N", help="For an outline; by default as many as it needs.")
@sampling_options
@visited_option
@click.option("-k", "--readings-per-hour", type=_COUNT, metavar="K", help="What the survey is sized for.")
@depths_option("The thermistors' depths in metres. The survey keeps them, so no later command needs them.")
@click.option("--quorum", type=_COUNT, metavar="Q", help="Any this many motes decode; ⌈1.15 k⌉ by default.")
@click.option("--window-hours", type=_COUNT, metavar="H", help="How long readings are kept; 48 by default.")
@click.option("--holders", type=_COUNT, metavar="N", help="The fewest motes behind a seal; 40 by default.")
@flash_option
@click.option(
    "--range-m", type=_POSITIVE, metavar="M", help="The radio's: half of all frames arrive this far."
)
@click.option("--power-dbm", type=Number(-50, 50), metavar="DBM", help="Or its power, 0 at most,")
@click.option("--sensitivity-dbm", type=Number(-150, -50), metavar="DBM", help="its sensitivity,")
@click.option(
    "--antenna-dbi", type=Number(-20, 20), metavar="DBI", help="and each antenna's gain; 0 by default."
)
@click.option("--links", type=Path, metavar="CSV", help="Or a layout's measured links: src,dst,delivery.")
@click.option(
    "--shadowing", type=click.Choice(["rough", "harsh"]), help="How uneven links are; rough by default."
)
@click.option(
    "--loss", type=Number(0, 1), metavar="P", help="Or all links in range miss this share of frames."
)
@click.option("--terrain", type=Path, metavar="GEOTIFF", help="An elevation model; flat ground by default.")
@click.option("--terrain-in-metres", is_flag=True, default=None, help="Your word, if it states no unit.")
@click.option(
    "--antenna-m", type=Number(0.01, 100), metavar="M", help="With it, the antennas' height; 2 by default."
)
@click.option(
    "--origin", metavar="LON,LAT", callback=parse_origin, help="Where x = y = 0 is, for a site in metres."
)
@click.option(
    "--landslide",
    "landslides",
    multiple=True,
    metavar="LON,LAT",
    help="Try the 40% loss here alone, and not all over. It may be repeated. X,Y for a site in metres.",
)
@click.option(
    "--buried-percent",
    type=click.IntRange(1, 40),
    metavar="P",
    help="Of the motes, by one landslide; 25 by default. The rest of the 40% die at random.",
)
@event_options
@click.option(
    "--gateways",
    type=click.IntRange(min=0),
    default=0,
    metavar="N",
    help="Choose places for so many gateways, and simulate the site with them.",
)
@click.option(
    "--take-off",
    "take_offs",
    multiple=True,
    metavar="LON,LAT",
    help="Where the drone starts and lands; the most central mote by default. It may be repeated.",
)
@click.option(
    "--endurance-min",
    type=_POSITIVE,
    metavar="MIN",
    help="The drone's time in the air on one battery, less your reserve. It splits routes into sorties.",
)
@click.option("--height-m", type=_POSITIVE, metavar="M", help="The drone's; 30 or half the range by default.")
@click.option(
    "--speed-m-s", type=_POSITIVE, default=SPEED_M_S, metavar="V", help="The drone's; 10 by default."
)
@click.option("--battery-j", type=_POSITIVE, metavar="J", help="Every mote's battery; 20,000 by default.")
@click.option(
    "--sleep-ua", type=_POSITIVE, metavar="UA", help="A sleeping mote's current, in µA; by default a Telos's."
)
@radio_options
@click.option("--seed", type=int, help="Decides the links and the traffic; 1 by default.")
@click.option(
    "--hours", type=click.IntRange(min=2), default=8, metavar="H", help="To simulate; 8 by default."
)
@click.option(
    "--tries",
    type=click.IntRange(min=0),
    default=2,
    metavar="N",
    help="If it fails, simulate up to N ranges, numbers of motes and quorums each; 2 by default.",
)
@click.option("--out", type=Path, metavar="DIR", help="A new folder. By default, runs/plan-N.")
@json_option
@jobs_option
def plan(
    site: Path,
    hours: int,
    tries: int,
    gateways: int,
    out: Path | None,
    as_json: bool,
    jobs: int | None,
    sleep_ua: float | None,
    radio: str | None,
    link_layer: str | None,
    origin: Origin | None,
    landslides: tuple[str, ...],
    take_offs: tuple[str, ...],
    endurance_min: float | None,
    height_m: float | None,
    speed_m_s: float,
    **given: Any,
) -> None:
    """Say how many motes a site needs and where, whether the budgets hold, and how to fly over it.

    SITE is an outline or a layout (GeoJSON, GeoPackage, shapefile or CSV), or a scenario (.toml). It is
    simulated as given, and after losing 40% of the motes, by default on the cc2420 radio, or on the board
    if only that carries the rate. If the motes are too few for the default quorum and holders, it takes ones
    that fit. Exits 1 unless every budget holds, and then looks for a range or a number of motes that passes.

    \b
    Examples:
      frostline plan scenarios/cirque.geojson -k 40 --range-m 140 --motes 170
      frostline plan boreholes.csv --every 10min --visited monthly --range-m 300
      frostline plan boreholes.csv --every 10min --visited monthly --range-m 300 --event-every 1min
    """
    from frostline.assessment.standing_cost import SLEEP_UA
    from frostline.plan.flights import Drone, Flights
    from frostline.plan.gateways import with_gateways
    from frostline.plan.outputs import summary, write_outputs
    from frostline.plan.proposal import Options, read_proposal
    from frostline.plan.remedies import Search
    from frostline.plan.survey_plan import SurveyPlan
    from frostline.plan.workers import Workers, as_many_as_fit

    out = out or next(path for number in count(1) if not (path := Path(f"runs/plan-{number}")).exists())
    words, event = Words.take(given), take_event(given)
    options = Options(**given)
    if site.suffix == ".toml":
        refuse_options(Words._fields, "with a scenario")
    elif any(words):
        every = partial(words.sampling, k=options.readings_per_hour, depths=options.depths)
        options = options._replace(every=every, window_hours=words.window_hours(options.window_hours))

    def read(options: Options, **more: Any) -> "Proposal":
        found = read_proposal(site, options, radio=radio, link_layer=link_layer, origin=origin, **more)
        return with_gateways(found, gateways)

    with status_line(is_logged=not as_json) as say:
        proposal = read(options, say=say)
    if event and proposal.is_scenario and may_be_split(proposal.scenario.record_bytes):
        raise UserError(
            "a scenario does not say how many readings make one record, which an event needs; plan it from"
            " the layout, with --thermistors or --site"
        )
    places_m = [_place("--landslide", text, proposal.site) for text in landslides]
    take_offs_m = [_place("--take-off", text, proposal.site) for text in take_offs]
    if sleep_ua and proposal.scenario.link_layer == DIRECT:
        raise UserError("--sleep-ua is given, but the ideal radio never sleeps; leave it out")
    if (motes := len(proposal.site.basin)) > _QUICK_MOTES_MAX:
        click.echo(
            f"frostline: simulating {motes:,} motes may take hours; a part of the site is quicker", err=True
        )
    drone = Drone(height_m, speed_m_s, take_offs_m, 60 * (endurance_min or math.inf))
    workers = Workers(jobs or as_many_as_fit(motes))
    search = Search(options, read, tries, workers, out)
    with status_line(is_logged=not as_json) as say, closing(search):
        say("laying out the routes")
        flights = Flights(proposal, drone)
        made = SurveyPlan(
            proposal, out, hours, workers, say, sleep_ua or SLEEP_UA, places_m, event, search.ahead
        )
        remedies = search.remedies(made, say)
    files = write_outputs(made, flights, remedies)
    if as_json:
        print_json(summary(made, flights, remedies, files))
    else:
        _print_plan(made, flights, remedies, files)
    if not made.holds:
        sys.exit(OVER_BUDGET)


def _place(option: str, text: str, site: "Site") -> Point:
    origin = site.basin.geography.origin
    pair = parse_pair(text)
    place_m = origin.metres(*pair) if origin and pair else pair
    if not place_m or not site.is_near(place_m):
        form = "longitude then latitude" if origin else "x,y in metres"
        raise UserError(f"{option} is {text!r}, which is no place at this site; give {form}")
    return place_m


def _print_plan(made: "SurveyPlan", flights: "Flights", remedies: "Remedies", files: list[Path]) -> None:
    from rich import box
    from rich.console import Console
    from rich.table import Table

    from frostline.plan.field_files import why_some_are_missing
    from frostline.report.page import span

    scenario = made.proposal.scenario
    site = made.proposal.site
    calm = made.calm
    radio = (
        f"{calm.record.radio_model} radio with {scenario.link_layer}" if calm.record.sleeps else "ideal radio"
    )
    click.echo(
        f"{scenario.name}: {len(site.basin):,} motes, k = {scenario.readings_per_hour:,},"
        f" quorum {scenario.quorum:,},"
        f" {made.hours} calm hours simulated on the {radio}"
    )
    click.echo(f"radio: {made.proposal.describe_radio()}. {made.proposal.describe_power()}")
    click.echo(made.proposal.describe_ground())
    if needed := made.proposal.describe_motes_needed():
        click.echo(needed)
    click.echo("\n".join(made.proposal.describe_settings()))
    table = Table(box=box.SIMPLE_HEAD, show_header=False)
    for one in made.budgets:
        table.add_row(one.name, f"[{'green' if one.holds else 'bold red'}]{one.verdict}[/]: {one.detail}")
    table.add_row("Energy", f"mean {calm.figures.mean_mj:.0f} mJ, busiest 1% {calm.figures.busiest_mj:.0f}")
    if calm.figures.has_processor:
        table.add_row("With the processor", calm.figures.describe_total())
    if duty := calm.energy.duty():
        table.add_row("Radio on", f"mean {duty.mean:.3%}, busiest 1% {duty.busiest:.3%}")
    if lives := calm.energy.lives():
        table.add_row(
            "Batteries", f"simulated: first {span(lives.first_hours)}, half {span(lives.half_hours)}"
        )
    Console(width=None if sys.stdout.isatty() else 160).print(table)
    standing = calm.energy.standing
    click.echo(f"batteries also pay {standing.mj_per_hour:,.0f} mJ an hour for {standing.name}")
    click.echo(calm.energy.describe_deployed())
    click.echo(made.holding_time.describe())
    click.echo(made.landslide.describe())
    if made.event_loss:
        click.echo(made.event_loss.describe())
    if made.gateways:
        click.echo("\n".join(made.gateways.describe()))
    for budget in made.budgets:
        if not budget.holds:
            click.echo(f"for {budget.name.lower()}: {budget.mend}")
    for number, neck in enumerate(made.necks, 1):
        place = site.basin.geography.place_text(*neck.place_m)
        click.echo(
            f"neck {number} at {place}: up to {made.load(neck.motes).energy_mj:,.0f} mJ an hour; {neck.stake}"
        )
    if not made.necks:
        click.echo("no necks")
    for flight in flights.all:
        click.echo(f"route {flight.name} ({flight.purpose}): {flight.motes:,} motes, {flight.describe()}")
    click.echo("\n".join(flights.notes()))
    if files:
        click.echo(f"for the field, in {made.out}: {', '.join(file.name for file in files)}")
    if missing := why_some_are_missing(made):
        click.echo(missing)
    click.echo(f"map: {made.out / 'plan.html'}")
    click.echo()
    click.secho(made.verdict, fg="green" if made.holds else "red", bold=True)
    if flights.caution:
        click.secho(flights.caution, fg="yellow", bold=True)
    for line in remedies.describe():
        click.echo(line)
