"""`frostline fly`, which fills the drone's archive."""

import math
import sys
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import click

from frostline.cli.decode import INCOMPLETE
from frostline.cli.options import (
    InSections,
    ids_option,
    json_option,
    print_result,
    refuse_options,
)
from frostline.cli.real_survey import is_real
from frostline.device.radio import RADIO_HELP
from frostline.drone.archive import ARCHIVE, open_archive
from frostline.drone.whereabouts import folder_to_fly_with
from frostline.errors import UserError

_TESTBED_OPTIONS = {"flight", "route", "reach_m", "loss", "seed"}
_RADIO_OPTIONS = {"wait_s", "new_key", "new_key_for", "give_key", "trust_clock", "sortie", "start_over"}
_MENDING_OPTIONS = {"start_over", "reinstate", "give_key", "new_key_for", "recover", "trust_layout"}


@click.command(
    cls=InSections,
    sections={
        "that only a message asks for": _MENDING_OPTIONS,
        "for a rehearsal over a run or a live mesh": _TESTBED_OPTIONS,
    },
)
@click.argument("run", type=Path, metavar="SURVEY|RUN")
@click.option("--radio", metavar="SPEC", help=f"The drone's radio: {RADIO_HELP}")
@click.option(
    "--wait",
    "wait_s",
    default=60.0,
    show_default=True,
    metavar="S",
    help="Land after so many seconds without a new mote.",
)
@click.option(
    "--sortie",
    metavar="N/M",
    help="One of several sorties of a flight, such as 2/3. The last gives the verdicts, and calls any roll.",
)
@click.option(
    "--trust-clock", is_flag=True, help="You have checked this machine's clock: set every mote's by it."
)
@click.option(
    "--roll-call", is_flag=True, help="Fly on to the last mote, and write off those that are silent."
)
@ids_option("--retire", "These motes will never speak again; 3-7 is a range.")
@click.option(
    "--new-key", is_flag=True, help="Change the key, which shuts the retired motes out, and call the roll."
)
@click.option("--start-over", is_flag=True, help="Abandon a flight that waits for another sortie.")
@ids_option("--reinstate", "Take back the retirement of these motes.")
@ids_option("--give-key", "These motes, which missed a change of key, are still yours.")
@ids_option(
    "--new-key-for",
    "As --new-key, for an archive that has missed a flight. Name every mote that is still yours; the others"
    " are retired.",
)
@ids_option(
    "--recover",
    "Go on though the newest archive is lost. Name every mote that is still yours; the others are retired."
    " Earlier hours may turn unconfirmed.",
)
@click.option(
    "--trust-layout", is_flag=True, help="motes.csv is right, where the archive has another name or place."
)
@click.option(
    "--flight", type=int, metavar="N", help="Meet the motes as this flight did.  [default: live, or the last]"
)
@click.option(
    "--route",
    multiple=True,
    default=["random"],
    show_default=True,
    metavar="random|lawnmower|FILE",
    help="Take whoever answers, sweep the basin, or follow a mission or a CSV of x,y or longitude,latitude."
    " Repeat it for each sortie of a flight.",
)
@click.option("--reach", "reach_m", default=100.0, show_default=True, help="The radio's, in metres.")
@click.option("--loss", default=0.1, show_default=True, help="The chance that a frame is lost.")
@click.option("--seed", default=1, show_default=True, help="Of the random order and the losses.")
@click.option(
    "--out",
    type=Path,
    metavar="DIR",
    help="The drone's folder.  [default: that of earlier flights, or else drone in the survey's]",
)
@json_option
def fly(
    run: Path,
    radio: str | None,
    wait_s: float,
    sortie: str | None,
    start_over: bool,
    flight: int | None,
    route: tuple[str, ...],
    reach_m: float,
    loss: float,
    seed: int,
    roll_call: bool,
    retire: list[int] | None,
    reinstate: list[int] | None,
    recover: list[int] | None,
    new_key: bool,
    new_key_for: list[int] | None,
    give_key: list[int] | None,
    trust_clock: bool,
    trust_layout: bool,
    out: Path | None,
    as_json: bool,
) -> None:
    """Fly over real motes, a live mesh or a finished run, and bring what is new into the archive.

    Each warning says what to do next. Exits 1 if no quorum was heard, if the archive has a gap that a flight
    might close, or if readings wait while nothing seals. Exits 2 on misuse.

    \b
    Examples:
      frostline fly survey --radio wpan:wpan0
      frostline sim scenarios/small.toml --out runs/small
      frostline fly runs/small --route lawnmower
    """
    from frostline.cli.flight_warnings import has_fallen_short, warnings_of

    if not radio and (run.is_file() or is_real(run)):
        raise UserError(f"{run} is no run's folder; to fly over real motes, give --radio too")
    refuse_options(_TESTBED_OPTIONS if radio else _RADIO_OPTIONS, f"{'with' if radio else 'without'} --radio")
    if both := set(retire or ()).intersection(reinstate or ()):
        raise UserError(f"mote {min(both)} is in --retire and in --reinstate; leave it out of one")
    if both := set(retire or ()).intersection(give_key or ()):
        raise UserError(f"mote {min(both)} is in --retire and in --give-key; leave it out of one")
    if recover is not None and new_key_for is not None:
        raise UserError("--recover changes the key too; leave out --new-key-for")
    if radio:
        from frostline.cli.flying_by_radio import fly_by_radio, radio_lines
        from frostline.drone.orders import Orders
        from frostline.drone.sorties import Sortie

        if not 0 < wait_s < math.inf:
            raise UserError(f"--wait is {wait_s:g}; make it a number of seconds above 0")
        roll_call |= new_key
        orders = Orders(
            wait_s,
            roll_call,
            retire or (),
            new_key,
            trust_clock,
            Sortie.parse("1/1" if sortie is None else sortie),
            start_over,
            trust_layout,
        )
        orders = orders._replace(
            reinstate=reinstate or (), recover=recover, new_key_for=new_key_for, give_key=give_key or ()
        )
        facts = fly_by_radio(run / "survey.toml" if run.is_dir() else run, radio, orders, out)
        lines_of = radio_lines
    else:
        from frostline.cli.flying import testbed_lines

        facts = _fly_in_the_testbed(
            run, flight, route, reach_m, loss, seed, roll_call, retire, reinstate, recover, out, trust_layout
        )
        lines_of = testbed_lines
    with open_archive(Path(facts["folder"]) / ARCHIVE) as archive:
        geography = archive.geography()
    warnings = warnings_of(facts, geography)
    facts["warnings"] = [warning._asdict() for warning in warnings]
    print_result(facts, [*lines_of(facts, geography), *map(str, warnings)], as_json)
    if has_fallen_short(facts, warnings):
        sys.exit(INCOMPLETE)


def _fly_in_the_testbed(
    run: Path,
    flight: int | None,
    route: tuple[str, ...],
    reach_m: float,
    loss: float,
    seed: int,
    roll_call: bool,
    retire: list[int] | None,
    reinstate: list[int] | None,
    recover: list[int] | None,
    out: Path | None,
    trust_layout: bool,
) -> dict[str, Any]:
    from frostline.cli.flying import fly_and_file, plan_route
    from frostline.inputs.layouts import MOTES_FILE
    from frostline.inputs.tables import mote_id
    from frostline.record.run_folder import is_live
    from frostline.sim.drone_link import DroneLink
    from frostline.sim.random_streams import stream
    from frostline.sim.replayed_motes import ReplayedMotes
    from frostline.testbed.live import LiveMesh

    if not 0 <= loss < 1:
        raise UserError(f"--loss is {loss:g}; make it at least 0 and less than 1")
    if not 1 <= reach_m < math.inf:
        raise UserError(f"--reach is {reach_m:g}; make it a metre or more")
    if flight is not None and is_live(run) and not out:
        raise UserError(f"an old flight must stay out of the archive of {run}; give it a folder with --out")
    live = flight is None and is_live(run)
    if recover is not None and not live:
        raise UserError("--recover means nothing without --radio or a live mesh; remove it")
    with LiveMesh(run).take_off() if live else nullcontext(ReplayedMotes(run, flight)) as motes:
        plan = plan_route(route, motes.setup, reach_m, stream(seed, "route", motes.now_s()))
        link = DroneLink(motes.serve, motes.now_s, loss, stream(seed, "drone link"))
        retired = [mote_id(mote, motes.setup.survey.motes, "--retire: ") for mote in retire or ()]
        out = folder_to_fly_with(run, motes.setup.survey, out)
        motes.setup.rosters.reinstate(motes.setup.survey, reinstate or ())
        if recover is not None:
            motes.setup.rosters.retire(motes.setup.survey, retired, None)
            motes.setup.rosters.recover(motes.setup.survey, recover)
            roll_call = True
        # A finished run may be flown again into any number of archives, so none is noted as its own.
        home, layout = run if live else None, run / MOTES_FILE
        return fly_and_file(motes.setup, link, plan, roll_call, retired, out, home, layout, trust_layout)
