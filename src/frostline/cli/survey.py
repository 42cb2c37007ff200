"""The commands that make a survey for real devices."""

import time
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING

import click

from frostline.cli.options import (
    Number,
    caution_about,
    depths_option,
    given_or_shipped,
    refuse_options,
)
from frostline.errors import UserError
from frostline.formats.limits import FLASH_BYTES
from frostline.formats.probe import name_depths
from frostline.formats.survey import DEFAULT_WINDOW_HOURS, DIRECT, Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL, protocol_names

if TYPE_CHECKING:
    from frostline.inputs.layouts import Layout

_POSITIVE = click.IntRange(min=1)


@click.group()
def survey() -> None:
    """Make a survey for real devices.

    For example: frostline survey new glacier --motes 300 --readings-per-hour 80
    """


@survey.command()
@click.argument("folder", type=Path)
@click.option(
    "--scenario",
    type=given_or_shipped,
    metavar="FILE",
    help="Take the motes, their places and every setting from a plan's scenario.toml.",
)
@click.option("--motes", type=_POSITIVE, metavar="N", help="Their ids are 0 to N - 1.")
@click.option(
    "--layout", type=Path, metavar="FILE", help="Or their places and names, as in a plan's plan.gpkg."
)
@click.option("--readings-per-hour", type=_POSITIVE, metavar="K", help="Of all motes together.")
@depths_option("The thermistors' depths in metres. The survey keeps them, so no later command needs them.")
@click.option("--quorum", type=_POSITIVE, metavar="N", help="Any so many motes decode; 1.15 K by default.")
@click.option(
    "--holders",
    type=_POSITIVE,
    metavar="N",
    help="The fewest motes besides its source that hold a sealed reading; 40 by default.",
)
@click.option(
    "--window-hours",
    type=_POSITIVE,
    default=DEFAULT_WINDOW_HOURS,
    metavar="H",
    show_default=True,
    help="How long before a flight the readings must still be there.",
)
@click.option(
    "--speed",
    type=Number(1, 3_600),
    default=1.0,
    metavar="X",
    help="For a bench: the clocks of the motes and the drone run X times as fast as real time.",
)
@click.option(
    "--radio",
    type=click.Choice(["always-on", "coprocessor"]),
    default="always-on",
    show_default=True,
    help="A kernel's interface or UDP; or a co-processor that sleeps, of which only an emulated one exists.",
)
@click.option(
    "--protocol",
    type=click.Choice(protocol_names()),
    default=DEFAULT_PROTOCOL,
    show_default=True,
    help="The rounds by which the motes seal their readings.",
)
@click.option(
    "--flash-bytes",
    type=_POSITIVE,
    default=FLASH_BYTES,
    metavar="N",
    show_default=True,
    help="Of each mote. Any multiple of that up to 16 MB.",
)
def new(
    folder: Path,
    scenario: Path | None,
    motes: int | None,
    layout: Path | None,
    readings_per_hour: int | None,
    depths: tuple[float, ...] | None,
    quorum: int | None,
    holders: int | None,
    window_hours: int,
    speed: float,
    radio: str,
    protocol: str,
    flash_bytes: int,
) -> None:
    """Make a survey's keys and constants, in FOLDER/survey.toml. Its hour 0 is now.

    If the motes are too few for the default quorum and holders, it takes ones that fit, and says so.

    \b
    Examples:
      frostline survey new glacier --scenario runs/plan-1/scenario.toml
      frostline survey new bench --motes 6 --readings-per-hour 6 --quorum 3 --holders 3
    """
    from frostline.device.coprocessor.port import LINK_LAYER
    from frostline.device.provision import new_master_key
    from frostline.inputs.layouts import load_layout

    link_layer = LINK_LAYER if radio == "coprocessor" else DIRECT
    if scenario:
        _new_as_planned(folder, scenario, depths, speed, link_layer, protocol)
        return
    if readings_per_hour is None:
        raise UserError("give --readings-per-hour, or a plan's --scenario, which has it")
    places = load_layout(layout, "--layout: ") if layout else None
    if places and motes is None:
        motes = len(places.positions_m)
    elif places or motes is None:
        raise UserError("give one of --motes, which is their number, and --layout, which has their places")
    made = Survey(
        name=click.format_filename(folder.resolve().name),
        deployed=motes,
        readings_per_hour=readings_per_hour,
        protocol=protocol,
        master_key=new_master_key(),
        window_hours=window_hours,
        flash_bytes=flash_bytes,
        link_layer=link_layer,
        start_unix_s=int(time.time()),
        clock_speed=speed,
        depths_m=depths or (),
    )
    _create(folder, made, places, quorum, holders)


def _new_as_planned(
    folder: Path, path: Path, depths: tuple[float, ...] | None, speed: float, link_layer: str, protocol: str
) -> None:
    from frostline.device.provision import new_master_key
    from frostline.inputs.layouts import Layout
    from frostline.testbed.scenario.resolve import load_scenario

    context = click.get_current_context()
    refuse_options(
        context.params.keys() - {"folder", "scenario", "depths", "speed", "radio", "protocol"},
        "with --scenario",
    )
    scenario = load_scenario(path, protocol)
    made = replace(
        scenario.survey(protocol, new_master_key()),
        name=click.format_filename(folder.resolve().name),
        link_layer=link_layer,  # of the devices' radio, whichever the plan simulated
        added=0,
        start_unix_s=int(time.time()),
        testbed_start_unix_s=None,
        clock_speed=speed,
        depths_m=depths or scenario.depths_m,
    )
    basin = scenario.basin
    places = Layout(basin.positions_m[: made.deployed], basin.batteries_j, basin.geography)
    _create(folder, made, places, made.quorum, made.holders)


def _create(
    folder: Path, made: Survey, places: "Layout | None", quorum: int | None, holders: int | None
) -> None:
    from frostline.device.provision import SURVEY_FILE, create_survey
    from frostline.inputs.layouts import MOTES_FILE, write_layout
    from frostline.mote.settings import shaped_to_grow
    from frostline.plan.sizing import describe_settings, settled

    made = shaped_to_grow(settled(replace(made, shape=None), quorum, holders))
    if places and (folder / MOTES_FILE).exists() and not (folder / SURVEY_FILE).exists():
        raise UserError(
            f"{folder / MOTES_FILE} is where the survey keeps its own layout; rename the one there"
        )
    path = create_survey(folder, made)
    if places:
        write_layout(folder / MOTES_FILE, places)
    click.echo(f"{path}: {made.deployed:,} motes.")
    if made.depths_m:
        click.echo(f"Its readings are temperatures at {name_depths(made.depths_m)} m.")
    click.echo("Keep it secret, and keep a copy: no reading can be recovered without it.")
    click.echo("\n".join(describe_settings(made, quorum, holders)))
    caution_about(made)
