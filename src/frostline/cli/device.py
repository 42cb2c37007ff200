"""The commands of a survey on real devices: provisioning motes, and running one."""

import logging
import signal
import sys
from pathlib import Path

import click

from frostline.cli.options import (
    ids_option,
)
from frostline.device.radio import DRONE, RADIO_HELP
from frostline.errors import UserError
from frostline.formats.survey import Survey


@click.command()
@click.argument("survey_file", metavar="SURVEY", type=Path)
@ids_option("--motes", "3-7 is a range; all by default.")
@click.option("--add", type=click.IntRange(1), metavar="N", help="So many new motes, for a running survey.")
@click.option(
    "--first-id",
    type=int,
    metavar="ID",
    help="With --add, from a backup of the survey: your word that no id from this one on has been given.",
)
@click.option(
    "--again",
    is_flag=True,
    help="For ids that were given before: your word that no other device will ever run under them.",
)
@click.option(
    "--eui64s",
    type=Path,
    metavar="FILE",
    help="A table of mote,eui64: the address of each mote's radio. Only a bench can do without it.",
)
@click.option("--out", type=Path, required=True, metavar="DIR", help="Each mote gets a folder in here.")
def provision(
    survey_file: Path,
    motes: list[int] | None,
    add: int | None,
    first_id: int | None,
    again: bool,
    eui64s: Path | None,
    out: Path,
) -> None:
    """Make each mote's settings and first flash image, from the survey's file.

    A mote's first image is made only once, and only in the folder that `survey new` made. Each id is
    bound for good to the radio that --eui64s names, so a new board needs a new id from --add. With --add the
    survey's file changes, and the drone needs the new one.

    For example: frostline provision glacier/survey.toml --eui64s radios.csv --out motes
    """
    from frostline.cli.flight_report import some
    from frostline.device.provision import SURVEY_FILE, add_motes, provision_motes
    from frostline.drone.coverage import id_ranges
    from frostline.formats.survey_file import read_survey

    path = survey_file / SURVEY_FILE if survey_file.is_dir() else survey_file
    survey = read_survey(path)  # before anything is written beside it
    if add and motes is not None:
        raise UserError("--add chooses the new motes' ids itself; leave --motes out")
    if add and again:
        raise UserError("--add gives only new ids; leave --again out")
    if first_id is not None and not add:
        raise UserError("--first-id means nothing without --add; leave it out")
    radios = _read_eui64s(eui64s) if eui64s else None
    known = _known_to_the_drone(path, survey)
    if add:
        _require_unknown_to_the_drone(path, survey, first_id, max(known, default=-1) + 1)
        made = add_motes(path, add, out, first_id, radios)
    else:
        met = [mote for mote, was_met in known.items() if was_met]
        made = provision_motes(path, motes and sorted(set(motes)), out, again, radios, met)
    click.echo(f"{out}: folders for {len(made.motes):,} of the survey's motes. Move each to its device.")
    if made.unbound:
        click.echo(
            f"With no radio's address, and so only for a bench: {some(made.unbound)}. For devices, give"
            " --eui64s."
        )
    if add:
        click.echo(
            f"New motes: {', '.join(map(str, made.motes))}. Give the drone the new {path.name}."
            " They join the roster at the first roll call that they answer. If the mesh key has been"
            " changed, they are cut off until a flight gives them the new one."
        )
    if add and (skipped := id_ranges(range(survey.motes, min(made.motes)))):
        click.echo(
            f"Ids {skipped} were skipped, and count as motes. Fly with --retire for those that no mote has."
        )
    if add and made.is_from_a_copy:
        click.echo(
            "No other copy of this folder knows these ids. To add motes there, give a --first-id above them."
        )
    if made.without_image:
        why = "Perhaps provisioned before, as this is a copy" if made.is_from_a_copy else "Provisioned before"
        click.echo(
            f"{why}, and so given no first image: {some(made.without_image)}."
            " With its old flash such a mote carries on. With a blank one it is behind until it catches up."
        )


def _known_to_the_drone(path: Path, survey: Survey) -> dict[int, bool]:
    """For each id that the archive has, whether its mote has ever answered the drone."""
    from frostline.drone.archive import open_archive
    from frostline.drone.whereabouts import find_archive

    try:
        with open_archive(find_archive(path.resolve().parent, survey), survey=survey) as archive:
            return {row.mote: row.health is not None for row in archive.motes()}
    except UserError:  # there has been no flight, or the archive is with the drone
        return {}


def _require_unknown_to_the_drone(path: Path, survey: Survey, first_id: int | None, ids: int) -> None:
    """Raise `UserError` if a new mote would get an id that the archive already knows.

    That happens if another copy of the survey's folder has given out ids, and the drone has met those motes.
    """
    if ids > max(survey.motes, first_id or 0):
        raise UserError(
            f"the archive has mote {ids - 1}, which this {path.name} lacks; add motes in the folder that"
            f" has it, or give a --first-id above every mote's, so {ids} or more"
        )


def _read_eui64s(path: Path) -> dict[int, str]:
    from frostline.device.eui64 import parse_eui64
    from frostline.inputs.tables import read_columns

    by_mote: dict[int, str] = {}
    taken = set()
    for row in read_columns(path, "--eui64s: ", "mote,eui64"):
        mote, eui64 = row.mote("mote", DRONE), parse_eui64(row.text("eui64"), row.where)
        if mote in by_mote or eui64 in taken:
            raise UserError(f"{row.where}an earlier row has that mote or that radio; give each only once")
        by_mote[mote] = eui64
        taken.add(eui64)
    return by_mote


@click.command()
@click.argument("folder", type=Path)
@click.option("--radio", required=True, metavar="RADIO", help=RADIO_HELP)
@click.option("--flash", type=Path, metavar="PATH", help="An MTD device or a file; FOLDER/flash by default.")
@click.option("--socket", type=Path, metavar="PATH", help="For the sensor; FOLDER/sensor.sock by default.")
@click.option("--battery", type=Path, metavar="DIR", help="For the drone: as /sys/class/power_supply/BAT0.")
@click.option(
    "--gateway", type=Path, metavar="FILE", help="Be a gateway too, with this credential from `office admit`."
)
@click.option(
    "--gateway-disk", type=Path, metavar="FILE", help="For what waits; FOLDER/gateway.db by default."
)
@click.option(
    "--uplink-bytes-per-hour",
    type=click.IntRange(10_000),
    metavar="N",
    help="The most that a gateway's uplink may carry in any 60 minutes. There is no limit by default.",
)
def mote(
    folder: Path,
    radio: str,
    flash: Path | None,
    socket: Path | None,
    battery: Path | None,
    gateway: Path | None,
    gateway_disk: Path | None,
    uplink_bytes_per_hour: int | None,
) -> None:
    """Run one mote on this device, from its provisioned FOLDER, until it is stopped.

    Its radio is of the kind that `survey new` chose. It logs to the standard error, and may be killed at
    any moment.

    For example: frostline mote /var/lib/frostline --radio wpan:wpan0 --flash /dev/mtd0
    """
    from frostline.device.daemon import run_daemon
    from frostline.device.folder import MoteFolder

    options = None
    if gateway:
        from frostline.gateway.service import GatewayOptions

        options = GatewayOptions(
            gateway, gateway_disk or MoteFolder(folder).gateway_disk, uplink_bytes_per_hour
        )
    elif gateway_disk or uplink_bytes_per_hour:
        raise UserError("--gateway-disk and --uplink-bytes-per-hour are for a gateway; give --gateway too")
    logging.basicConfig(format="%(levelname)s: %(message)s", level=logging.INFO)
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, lambda *_: sys.exit())
    run_daemon(folder, radio, flash, socket, battery, options)
