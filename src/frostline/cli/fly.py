"""`frostline fly`: pull what is new from the motes, in frames, into the drone's archive."""

import json
import math
import sys
from contextlib import nullcontext
from pathlib import Path

import click

from frostline.cli.decode import INCOMPLETE
from frostline.cli.scripting import json_option
from frostline.errors import UserError


@click.command()
@click.argument("run", type=Path)
@click.option(
    "--flight", type=int, metavar="N", help="Meet the motes as this flight did.  [default: live, or the last]"
)
@click.option(
    "--route",
    default="random",
    show_default=True,
    metavar="random|lawnmower|FILE",
    help="Take whoever answers, sweep the basin, or follow a CSV of waypoints (x,y in metres).",
)
@click.option("--reach", "reach_m", default=100.0, show_default=True, help="The radio's, in metres.")
@click.option("--loss", default=0.1, show_default=True, help="The chance that a frame is lost.")
@click.option("--seed", default=1, show_default=True, help="Of the random order and the losses.")
@click.option(
    "--roll-call", is_flag=True, help="Fly on to the last mote, and write off those that are silent."
)
@click.option(
    "--retire", metavar="ID,ID,...", help="Your word that these motes will never speak again; 3-7 is a range."
)
@click.option("--out", type=Path, metavar="DIR", help="The drone's folder.  [default: RUN/drone]")
@json_option
def fly(
    run: Path,
    flight: int | None,
    route: str,
    reach_m: float,
    loss: float,
    seed: int,
    roll_call: bool,
    retire: str | None,
    out: Path | None,
    as_json: bool,
) -> None:
    """Fly over a live mesh or a finished run, decode on the way, and stop when sure.

    Readings go into DIR/archive.sqlite, so the next flight pulls only what is new. Exits 0 if every hour
    since the survey began is complete, 1 if the archive has a gap, and 2 on misuse.

    \b
    Example:
      frostline sim scenarios/small.toml --out runs/small
      frostline fly runs/small --route lawnmower
    """
    from frostline.cli.flying import fly_and_file, lines_of, parse_ids, plan_route
    from frostline.testbed.drone_link import DroneLink
    from frostline.testbed.live import LiveMesh
    from frostline.testbed.live.folder import is_live
    from frostline.testbed.random_streams import stream
    from frostline.testbed.replayed_motes import ReplayedMotes

    if not 0 <= loss < 1:
        raise UserError(f"--loss is {loss:g}; make it at least 0 and less than 1")
    if not 1 <= reach_m < math.inf:
        raise UserError(f"--reach is {reach_m:g}; make it a metre or more")
    live = flight is None and is_live(run)
    with LiveMesh(run).take_off() if live else nullcontext(ReplayedMotes(run, flight)) as motes:
        plan = plan_route(route, motes.site.positions_m, reach_m, stream(seed, "route", motes.now_s()))
        link = DroneLink(motes.serve, motes.now_s, loss, stream(seed, "drone link"))
        retired = parse_ids(retire, motes.site.survey.deployed) if retire is not None else []
        facts = fly_and_file(motes.site, link, plan, roll_call, retired, out or run / "drone")
    click.echo(json.dumps(facts, indent=2) if as_json else "\n".join(lines_of(facts)))
    if not facts["complete"]:
        sys.exit(INCOMPLETE)
