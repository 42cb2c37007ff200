"""The commands that make a survey for real devices."""

import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from frostline.cli.options import (
    Number,
    caution_about,
    depths_option,
    given_or_shipped,
    refuse_options,
)
from frostline.cli.sampling_options import Words, flash_option, sampling_options, visited_option
from frostline.errors import UserError
from frostline.formats.limits import FLASH_BYTES
from frostline.formats.probe import name_depths
from frostline.formats.survey import DEFAULT_WINDOW_HOURS, DIRECT, Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL, protocol_names

if TYPE_CHECKING:
    from frostline.inputs.layouts import Layout
    from frostline.plan.sampling import Sampling

_POSITIVE = click.IntRange(min=1)
_rate_option = click.option(
    "-k",
    "--readings-per-hour",
    type=_POSITIVE,
    metavar="K",
    help="In place of --every: of all motes together.",
)


@click.group()
def survey() -> None:
    """Make a survey for real devices, or change its rate or its window.

    For example: frostline survey new glacier --boreholes 12 --every 10min --visited monthly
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
@sampling_options
@visited_option
@_rate_option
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
    metavar="H",
    help="In place of --visited: how long the motes must keep a sealed reading; 48 by default.",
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
    hidden=len(protocol_names()) == 1,
    default=DEFAULT_PROTOCOL,
    show_default=True,
    help="The rounds by which the motes seal their readings.",
)
@flash_option
def new(
    folder: Path,
    scenario: Path | None,
    motes: int | None,
    layout: Path | None,
    readings_per_hour: int | None,
    depths: tuple[float, ...] | None,
    quorum: int | None,
    holders: int | None,
    window_hours: int | None,
    speed: float,
    radio: str,
    protocol: str,
    flash_bytes: int | None,
    **given: Any,
) -> None:
    """Make a survey's keys and constants, in FOLDER/survey.toml. Its hour 0 is now.

    Say how often the site logs and is visited, and it works out the settings and names the flash to buy.

    \b
    Examples:
      frostline survey new glacier --site site.toml --visited monthly
      frostline survey new glacier --boreholes 12 --every 10min --visited monthly
      frostline survey new glacier --scenario runs/plan-1/scenario.toml
      frostline survey new bench --motes 6 --readings-per-hour 6 --quorum 3 --holders 3
    """
    from frostline.device.coprocessor.port import LINK_LAYER
    from frostline.device.provision import new_master_key
    from frostline.inputs.layouts import layout_at, load_layout
    from frostline.plan.sampling import sized
    from frostline.plan.sizing import settled
    from frostline.sites.site_file import read_site

    link_layer = LINK_LAYER if radio == "coprocessor" else DIRECT
    if scenario:
        _new_as_planned(folder, scenario, depths, speed, link_layer, protocol)
        return
    words = Words.take(given)
    if not (readings_per_hour or any(words)):
        raise UserError("give --every or --readings-per-hour, or a plan's --scenario, which has it")
    if not layout:
        motes = motes or words.motes
    places = load_layout(layout, "--layout: ") if layout else None
    if places and motes is None:
        motes = len(places.positions_m)
    elif places or motes is None:
        raise UserError("give one of --motes, which is their number, and --layout, which has their places")
    if not places and words.site_file and (degrees := read_site(words.site_file).places_of(motes)):
        places = layout_at(degrees, words.site_file)
    made = Survey(
        name=click.format_filename(folder.resolve().name),
        deployed=motes,
        readings_per_hour=readings_per_hour or 1,
        protocol=protocol,
        master_key=new_master_key(),
        window_hours=words.window_hours(window_hours) or DEFAULT_WINDOW_HOURS,
        flash_bytes=flash_bytes or FLASH_BYTES,
        link_layer=link_layer,
        start_unix_s=int(time.time()),
        clock_speed=speed,
        depths_m=depths or (),
    )
    sampling = None
    if any(words):
        sampling = words.sampling(motes, readings_per_hour, depths)
        made = sized(made, sampling, quorum, holders, flash_bytes)
    else:
        made = settled(made, quorum, holders)
    _create(folder, made, places, quorum, holders, sampling, words.site_file)


def _new_as_planned(
    folder: Path, path: Path, depths: tuple[float, ...] | None, speed: float, link_layer: str, protocol: str
) -> None:
    from frostline.device.provision import new_master_key
    from frostline.inputs.layouts import Layout
    from frostline.sim.scenario.resolve import load_scenario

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
    folder: Path,
    made: Survey,
    places: "Layout | None",
    quorum: int | None,
    holders: int | None,
    sampling: "Sampling | None" = None,
    site_file: Path | None = None,
) -> None:
    from tempfile import TemporaryDirectory

    from frostline.device.provision import create_survey
    from frostline.inputs.layouts import MOTES_FILE, write_layout
    from frostline.mote.settings import shaped_to_grow
    from frostline.plan.sampling import describe_shortfalls, describe_size
    from frostline.plan.sizing import describe_settings
    from frostline.sites.site_file import SITE_FILE
    from frostline.sites.versions import read_and_copy

    made = shaped_to_grow(made)
    beside = {SITE_FILE: site_file.read_bytes()} if site_file else {}
    copies_site = bool(site_file) and not (folder / SITE_FILE).exists()
    if places:
        with TemporaryDirectory() as aside:
            write_layout(Path(aside, MOTES_FILE), places)
            beside[MOTES_FILE] = Path(aside, MOTES_FILE).read_bytes()
    path = create_survey(folder, made, beside)
    click.echo(f"{path}: {made.deployed:,} motes.")
    if made.depths_m:
        click.echo(f"Its readings are temperatures at {name_depths(made.depths_m)} m.")
    click.echo("Keep it secret, and keep a copy: no reading can be recovered without it.")
    shortfalls = describe_shortfalls(made, sampling) if sampling else []
    click.echo("\n".join([*describe_size(made), *shortfalls, *describe_settings(made, quorum, holders)]))
    caution_about(made)
    if copies_site:
        read_and_copy(kept := folder / SITE_FILE)  # so that every copy of the folder begins from this version
        click.echo(f"The site's file is now {kept}. Edit that copy, which later commands find by themselves.")


@survey.command()
@click.argument("survey_file", metavar="SURVEY", type=Path)
@sampling_options
@visited_option
@_rate_option
@click.option("--window-hours", type=_POSITIVE, metavar="H", help="In place of --visited: a longer window.")
@click.option("--quorum", hidden=True)
@click.option("--holders", hidden=True)
@click.option("--flash-bytes", hidden=True)
def change(survey_file: Path, readings_per_hour: int | None, window_hours: int | None, **given: Any) -> None:
    """Let a running survey take more readings or longer ones, or be visited less often.

    The next flight hands the change to the motes, and none restarts. Describe all that the survey is to log
    from now on, or only how often it is to be visited. No setting can be lowered again.

    \b
    Examples:
      frostline survey change glacier --site glacier/site.toml
      frostline survey change glacier --thermistors 5 --every 5min
      frostline survey change glacier --visited 6weeks
    """
    from frostline.device.files import write_private
    from frostline.device.ledger import sole_provisioner
    from frostline.device.provision import SURVEY_FILE
    from frostline.drone.resizing import resized, sizing_of
    from frostline.formats.survey_file import pack_survey, read_survey
    from frostline.formats.visit import Sizing
    from frostline.plan.sampling import describe_shortfalls, describe_size

    path = survey_file / SURVEY_FILE if survey_file.is_dir() else survey_file
    words = Words.take(given)
    if fixed := next((name for name in given if given[name] is not None), None):
        raise UserError(
            f"--{fixed.replace('_', '-')} cannot change, since what the motes have sealed and stored rests on"
            " it; leave it out, or begin a new survey"
        )
    read_survey(path)  # before anything is written beside it
    with sole_provisioner(path.resolve().parent):
        filed = read_survey(path)
        before, hours = _as_flown(path, filed), words.window_hours(window_hours)
        if window_hours and window_hours < before.window_hours:
            raise UserError(
                f"the window is {before.window_hours:,} hours, and cannot be shortened, since flights count"
                " on it; leave --window-hours out, and fly as often as you like"
            )
        sampling = _sampling_for(before, words._replace(visited=None), readings_per_hour, bool(hours))
        after = resized(before, Sizing(hours or 0, sampling.k, sampling.record_bytes))
        if sizing_of(after) != sizing_of(filed):
            write_private(path.resolve(), pack_survey(after))
    click.echo("\n".join([*describe_size(after), *describe_shortfalls(after, sampling)]))
    if (readings_per_hour or not any(words._replace(visited=None))) and not words.boreholes:
        at_one = sampling._replace(busiest_mote_per_hour=sampling.readings_per_hour)
        for line in set(describe_shortfalls(after, at_one)) - set(describe_shortfalls(after, sampling)):
            click.echo(
                f"That is if all motes log alike; if not, give --boreholes. If one logs it all: {line}"
            )
    caution_about(after)
    if sizing_of(after) == sizing_of(filed):
        click.echo(
            f"That is enough for {sampling.k:,} of {sampling.record_bytes} bytes, so nothing was changed."
        )
        return
    click.echo(
        f"Give the drone the new {path.name}. Its next flight hands the change to each mote that it meets,"
        " and no mote restarts. Until `frostline status` says that all have it, log no more than before, and"
        " keep to the date that it gives for the next flight."
    )


def _as_flown(path: Path, filed: Survey) -> Survey:
    """The survey with the changes that flights have carried, since its file may be an old one."""
    from frostline.drone.archive import open_archive
    from frostline.drone.whereabouts import find_archive

    with suppress(UserError), open_archive(find_archive(path.parent, filed)) as archive:
        if archive.is_of(filed) and (state := archive.rosters()):
            return state.sizings.applied_to(filed)
    return filed  # the archive may be with the drone, which then puts the changes together


def _sampling_for(survey: Survey, words: Words, k: int | None, has_a_window: bool) -> "Sampling":
    """What the survey is to log after the change. If the options give only a new window, that
    stays as it is.
    """
    if not (k or words.every or words.site_file):
        if not (has_a_window or words.thermistors or words.record_bytes or words.boreholes):
            raise UserError("say what is to change, with --site, --every, --readings-per-hour or --visited")
        k = survey.readings_per_hour if has_a_window and not words.thermistors else None
    if not survey.depths_m:
        words.require_a_length(survey.record_bytes)
    if survey.added and words.every and not words.boreholes:
        raise UserError(
            f"motes have been added to the first {survey.deployed:,}, so give --boreholes, which is"
            " how many will log"
        )
    return words.sampling(survey.motes, k, survey.depths_m, survey.record_bytes)
