"""The commands of a live mesh, such as `up`, `submit` and `fault`. Each is a thin wrapper of `LiveMesh`."""

import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any, get_args

import click
from msgspec.structs import asdict

from frostline.cli.logger_options import check_csv_options, csv_options, logger_file
from frostline.cli.options import (
    TakesNegativeNumbers,
    caution_about,
    depths_option,
    given_or_shipped,
    ids_option,
    json_option,
    limit_s,
    patience_s,
    print_result,
    timeout_option,
    wait_option,
)
from frostline.cli.progress import status_line
from frostline.cli.run import verbose_option
from frostline.errors import UserError
from frostline.formats.dates import Calendar
from frostline.sim import faults
from frostline.testbed.live import Injected, LiveMesh, MeshIsDown, NotAccepted, Status
from frostline.testbed.live.client import UnknownReading

if TYPE_CHECKING:
    from collections.abc import Callable, Sequence

    from frostline.assessment.risks import Risk
    from frostline.assessment.view import View
    from frostline.drone.next_flight import NextFlight

DOWN = 1
NOT_SEALED = 1


mesh_argument = click.argument("mesh", metavar="RUN", type=LiveMesh)


def print_status(
    mesh: LiveMesh,
    status: Status,
    as_json: bool,
    due: "NextFlight | None" = None,
    risks: "Sequence[Risk]" = (),
    of_the_office: "tuple[dict[str, Any], Sequence[str]]" = ({}, ()),
) -> None:
    calendar = Calendar.of(mesh.survey())
    if status.running:
        state = f"up at {calendar.when(status.hour)}; an hour takes {status.hour_seconds:g} s or more"
    else:
        state = f"down at {calendar.when(status.hour)}; `frostline up {mesh.run}` resumes it"
    counts = ", ".join(f"{count:,} {fate}" for fate, count in status.readings.items() if count)
    headlines = {risk.kind: risk.headline for risk in risks}
    lines = {
        str(mesh.run): state,
        "why": status.failure,
        "motes": f"{status.motes_up:,} of {status.motes:,} up, {status.motes_destroyed:,} destroyed;"
        f" {status.roster:,} on the roster, and a quorum is {status.quorum:,}",
        "retired": status.retired,
        "readings": counts or "none yet",
        "faults": "; ".join(describe_fault(fault, calendar) for fault in status.faults),
        "snapshots": ", ".join(calendar.when(hour, ".3f") for hour in status.snapshots),
        "flights": status.flights,
        "next flight": "now, since nothing seals" if "not_sealing" in headlines else due and due.describe(),
    }
    facts = asdict(status) | ({"next_flight": due._asdict(), "risks": headlines} if due else {})
    said = [f"{label}: {text}" for label, text in lines.items() if text]
    print_result(
        facts | of_the_office[0],
        [
            *said,
            *of_the_office[1],
            *(line for risk in risks if risk.kind != "damaged" for line in risk.describe()),
        ],
        as_json,
    )


def describe_fault(fault: Injected, calendar: Calendar) -> str:
    who = f"mote {fault.motes[0]}" if len(fault.motes) == 1 else f"{len(fault.motes):,} motes"
    until = "" if fault.until is None else f", until {calendar.when(fault.until)}"
    return f"{fault.kind} of {who} at {calendar.when(fault.at)}{until}"


def follow_reading(mesh: LiveMesh, reading_id: str, wait: bool, timeout: float | None, as_json: bool) -> None:
    waits = wait or timeout is not None
    if waits:
        with status_line() as say:
            say(f"waiting for {reading_id} to seal")
            reading = mesh.wait(reading_id, limit_s(timeout))
    else:
        reading = mesh.reading(reading_id)
    when = Calendar.of(mesh.survey()).when
    if reading.settled_at is not None:
        minutes = 60 * (reading.settled_at - reading.at)
        line = f"{reading.id} {reading.state} at {when(reading.settled_at)}, after {minutes:.0f} minutes"
    else:
        is_gone = reading.source_wiped or reading.source_damaged
        lost = "is destroyed" if reading.source_destroyed else "has lost it" if is_gone else ""
        hopeless = f"; its source {lost}, so it cannot seal" if lost else ""
        line = f"{reading.id} pending since {when(reading.at)}{hopeless}"
    print_result(reading, [line], as_json)
    if waits and reading.state != "sealed":
        sys.exit(NOT_SEALED)


@click.command()
@mesh_argument
@click.option(
    "--scenario",
    type=given_or_shipped,
    metavar="FILE",
    help="Take a new mesh's basin, radio and settings from here, but no events. By default, 120 motes.",
)
@click.option(
    "--hour-seconds",
    type=float,
    metavar="S",
    help="Real seconds to a survey hour, if this machine can follow: 60 at first, then as last time.",
)
@click.option(
    "--radio",
    type=click.Choice(["ideal", "cc2420", "board"]),
    help="A new mesh's radio, in place of its scenario's.",
)
@click.option("--protocol", metavar="NAME", help="A new mesh's way of disseminating codewords.")
@depths_option("A new mesh's thermistors' depths in metres, in place of any that its scenario has.")
@click.option(
    "--gateway",
    "gateways",
    type=int,
    multiple=True,
    metavar="MOTE",
    help="Make this mote of a new mesh a gateway, besides any in its scenario. It may be given again.",
)
@click.option(
    "--wipe-lost", is_flag=True, help="Your word that missing flash files are lost: their motes boot blank."
)
@verbose_option
@json_option
def up(
    mesh: LiveMesh,
    scenario: Path | None,
    hour_seconds: float | None,
    radio: str | None,
    protocol: str | None,
    depths: tuple[float, ...] | None,
    gateways: tuple[int, ...],
    wipe_lost: bool,
    as_json: bool,
) -> None:
    """Start a live mesh in the folder RUN, or resume the one there.

    Its motes are processes that keep running in the background until `frostline down`.

    For example: frostline up runs/live --scenario scenarios/small.toml
    """
    with status_line() as say:
        say("booting the motes")
        status = mesh.up(
            scenario,
            hour_seconds=hour_seconds,
            protocol=protocol,
            radio=radio,
            depths_m=depths or (),
            wipe_lost=wipe_lost,
            gateways=gateways,
        )
    caution_about(mesh.survey())
    print_status(mesh, status, as_json)


def show_mesh_status(run: Path, look: "Callable[[], View]", as_json: bool) -> None:
    from frostline.assessment.risks import answer_of
    from frostline.watch.office_status import office_facts, office_lines

    mesh = LiveMesh(run)
    found = mesh.status()
    due, risks, of_the_office = None, [], (dict[str, Any](), list[str]())
    try:
        view = look()
        due, risks = view.next_flight, answer_of(view).risks
        of_the_office = office_facts(view), list(office_lines(view))
        for line in view.archive.damage if view.archive else ():
            click.echo(line, err=True)
    finally:  # the rest holds even if the archive is out of reach
        print_status(mesh, found, as_json, due, risks, of_the_office)
    if not found.running:
        sys.exit(DOWN)


@click.command(cls=TakesNegativeNumbers)
@mesh_argument
@click.argument("mote", type=int)
@click.argument("payload")
@click.option("--hex", "in_hex", is_flag=True, help="PAYLOAD is hex digits, not text.")
@csv_options
@wait_option
@timeout_option
@json_option
def submit(
    mesh: LiveMesh,
    mote: int,
    payload: str,
    in_hex: bool,
    is_csv: bool,
    wait: bool,
    timeout: float | None,
    as_json: bool,
    **of_csv: Any,
) -> None:
    """Give a reading to a mote of a live mesh, and print its id.

    Zeros fill PAYLOAD up to 64 bytes. Exits 1 if the mote does not accept it.

    \b
    Examples:
      frostline submit runs/live 7 "frost at 0.4 m" --wait
      frostline submit runs/live 7 --csv scenarios/borehole.csv --wait
    """
    check_csv_options(is_csv, in_hex, of_csv)
    if is_csv:
        _submit_profiles(mesh, mote, payload, patience_s(wait, timeout), as_json, of_csv)
        return
    try:
        raw = bytes.fromhex(payload) if in_hex else os.fsencode(payload)
    except ValueError as error:
        raise UserError("the payload is not hex; give two digits a byte, or leave --hex out") from error
    try:
        reading = mesh.submit(mote, raw, limit_s(timeout))
    except NotAccepted as error:
        raise click.ClickException(f"{error}; try again later, or another mote") from error
    except MeshIsDown as error:
        raise click.ClickException(str(error)) from error
    follow_reading(mesh, reading.id, wait, timeout, as_json)


def _submit_profiles(
    mesh: LiveMesh, mote: int, path: str, timeout_s: float | None, as_json: bool, of_csv: dict[str, Any]
) -> None:
    from frostline.cli.logger_file import Source
    from frostline.cli.logger_follow import Follower

    def wait(reading_id: str, left_s: float) -> str:
        try:
            found = mesh.wait(reading_id, left_s)
        except UnknownReading:  # of an earlier mesh in this folder
            return "unknown"
        return (
            "unknown"
            if found.state == "pending" and (found.source_wiped or found.source_damaged)
            else found.state
        )

    file = logger_file(path, mesh.survey().depths_m, (str(mesh.run.resolve()), mote), of_csv)
    failures = NotAccepted, MeshIsDown
    source = Source(mote, lambda payload, left_s: mesh.submit(mote, payload, left_s).id, wait, failures)
    follower = Follower(file, source, as_json) if of_csv["follow"] else None
    describe = follower.describe if follower else file.describe_taken
    try:
        if follower:
            follower.run()
        states = file.upload(source, timeout_s)
    except failures as error:
        raise click.ClickException(f"{error}; {describe()}") from error
    except KeyboardInterrupt as error:
        raise click.ClickException(f"interrupted; {describe()}") from error
    readings = list(map(mesh.reading, file.ids)) if as_json else []
    print_result({"readings": readings}, [file.describe(mote, states)], as_json)
    if file.is_cut or (timeout_s is not None and set(states) != {"sealed"}):
        sys.exit(NOT_SEALED)


@click.command()
@mesh_argument
@click.argument("reading_id", metavar="ID")
@wait_option
@timeout_option
@json_option
def reading(mesh: LiveMesh, reading_id: str, wait: bool, timeout: float | None, as_json: bool) -> None:
    """Say whether a submitted reading is pending, sealed or expired.

    For example: frostline reading runs/live 7-000012-3f1c09a4e77 --timeout 60
    """
    follow_reading(mesh, reading_id, wait, timeout, as_json)


def _options_of_kinds(command: Callable[..., None]) -> Callable[..., None]:
    """Decorate `command` with an option for each setting of a fault, whose help names the kinds
    that use it.
    """
    for key, annotation in reversed(faults.KEYS.items()):
        kinds = [(name, kind.keys()[key]) for name, kind in faults.KINDS.items() if key in kind.columns()]
        helps = [f"{name}: {get_args(described)[-1].title}." for name, described in kinds]
        command = click.option(f"--{key}", type=get_args(annotation)[0], help=" ".join(helps))(command)
    return command


def _kinds(lasting: bool) -> str:
    return ", ".join(name for name, kind in faults.KINDS.items() if kind.lasts == lasting)


@click.command(epilog=f"KIND is one of {_kinds(False)}; or, with --for, one of {_kinds(True)}.")
@mesh_argument
@click.argument("kind", type=click.Choice(list(faults.KINDS)), metavar="KIND")
@ids_option("--motes", "Hit these motes; 3-7 is a range.")
@click.option("--fraction", type=float, metavar="F", help="Hit this share of all motes; 0.25 is a quarter.")
@click.option(
    "--near", type=float, nargs=2, metavar="X Y", help="With --fraction: those nearest this point, in metres."
)
@click.option("--disc", type=float, nargs=3, hidden=True)  # a scenario's form of --near X Y --fraction F
@click.option("--all", "everyone", is_flag=True, help="Hit every mote.")
@click.option("--for", "for_hours", type=float, metavar="H", help="How many survey hours it lasts.")
@_options_of_kinds
@json_option
def fault(mesh: LiveMesh, kind: str, everyone: bool, as_json: bool, **options: Any) -> None:
    """Begin a fault on some motes of a live mesh, now.

    For example, a landslide: frostline fault runs/live destroy --fraction 0.25 --near 0 0
    """
    given = {key: value for key, value in options.items() if value is not None}
    if near := given.pop("near", None):
        if "fraction" not in given or "disc" in given:
            raise UserError("--near needs --fraction, the share of all motes to hit, and no other selection")
        given["disc"] = *near, given.pop("fraction")
    if everyone + len(given.keys() & {"motes", "fraction", "disc"}) != 1:
        raise UserError("say who is hit with one of --motes, --fraction and --all")
    injected = mesh.inject(kind, **given)
    print_result(injected, [describe_fault(injected, Calendar.of(mesh.survey()))], as_json)


@click.command()
@mesh_argument
@json_option
def snapshot(mesh: LiveMesh, as_json: bool) -> None:
    """Copy a live mesh's flash, so that a later fault can roll motes back to it.

    For example: frostline snapshot runs/live
    """
    hour = mesh.snapshot()
    print_result({"hour": hour}, [f"motes can now be rolled back --to {hour:.3f}"], as_json)


@click.command()
@mesh_argument
@json_option
def down(mesh: LiveMesh, as_json: bool) -> None:
    """Stop a live mesh, and leave a run that can be checked or resumed.

    For example: frostline down runs/live && frostline check runs/live
    """
    with status_line() as say:
        say("stopping the motes")
        status = mesh.down()
    print_status(mesh, status, as_json)
