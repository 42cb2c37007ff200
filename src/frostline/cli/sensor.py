"""`frostline sensor`: giving readings to a real mote, and asking it of their fate."""

import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import click

from frostline.cli.logger_options import check_csv_options, csv_options, logger_file
from frostline.cli.options import (
    TakesNegativeNumbers,
    all_of,
    json_option,
    limit_s,
    patience_s,
    print_result,
    timeout_option,
    wait_option,
)
from frostline.device.sensor import NoReply, NotAccepted, Sensor, Untold
from frostline.errors import UserError
from frostline.formats.dates import Calendar

NOT_SEALED = 1
IN_TROUBLE = 1
NO_REPLY = 3
_TAKES_NONE = "the flash is failing"  # as a whole, which may pass
_HELD_LINE = "of the pending, {held:,} are held by other motes; it has erased {held_and_erased:,} of those"


@click.group()
def sensor() -> None:
    """Give readings to the mote on this device, and learn their fate.

    MOTE is the daemon's socket, or its folder if the socket is in there.

    For example: frostline sensor submit /run/frostline/sensor.sock "frost at 0.4 m"
    """


_mote_argument = click.argument("client", metavar="MOTE", type=Sensor)
_waiting_options = all_of(wait_option, timeout_option, json_option)


def _wait(client: Sensor, reading: str, timeout: float | None, as_json: bool) -> None:
    with _asking(lambda: f"; ask again for the fate of {reading}"):
        state = client.wait(reading, limit_s(timeout))
    _print_fate(reading, state, as_json)
    if state != "sealed":
        sys.exit(NOT_SEALED)


def _print_fate(reading: str, state: str, as_json: bool) -> None:
    print_result({"reading": reading, "state": state}, [f"{reading} {state}"], as_json)


@sensor.command(cls=TakesNegativeNumbers)
@_mote_argument
@click.argument("payload")
@click.option("--hex", "in_hex", is_flag=True, help="PAYLOAD is hex digits, not text.")
@click.option("--urgent", is_flag=True, help="Start a round for it, and send it first. With --csv, each row.")
@csv_options
@_waiting_options
def submit(
    client: Sensor,
    payload: str,
    in_hex: bool,
    urgent: bool,
    is_csv: bool,
    wait: bool,
    timeout: float | None,
    as_json: bool,
    **of_csv: Any,
) -> None:
    """Submit a reading, and print its id once it is on the mote's flash.

    Zeros fill PAYLOAD up to 64 bytes. Exits 1 if it was not accepted, and 3 if the mote did not say.

    \b
    Examples:
      frostline sensor submit motes/2 "frost at 0.4 m" --wait
      frostline sensor submit motes/2 --csv scenarios/borehole.csv
      frostline sensor submit motes/2 --csv CR1000_Hourly.dat --zone UTC-9 --depths 0,0.5,1 --follow
    """
    check_csv_options(is_csv, in_hex, of_csv)
    if is_csv:
        _submit_profiles(client, payload, patience_s(wait, timeout), as_json, urgent, of_csv)
        return
    try:
        raw = bytes.fromhex(payload) if in_hex else os.fsencode(payload)
    except ValueError as error:
        raise UserError("the payload is not hex; give two digits a byte, or leave --hex out") from error
    with _asking():
        reading = client.submit(raw, limit_s(timeout), urgent=urgent)
    _print_fate(reading, "pending", as_json)  # at once, so that the id outlives a wait that is cut short
    if wait or timeout is not None:
        _wait(client, reading, timeout, as_json)


def _submit_profiles(
    client: Sensor, path: str, timeout_s: float | None, as_json: bool, urgent: bool, of_csv: dict[str, Any]
) -> None:
    from frostline.cli.logger_file import Source
    from frostline.cli.logger_follow import Follower
    from frostline.cli.logger_turns import Turns
    from frostline.inputs.loggers.shared_rows import BesideTheSite, SharedRows
    from frostline.inputs.loggers.taken import record_for

    def identity(found: dict[str, Any]) -> tuple[Any, ...]:
        return str(client.socket.resolve()), found.get("survey"), found.get("start_unix_s"), found["mote"]

    def require_the_same() -> None:
        if identity(client.status(limit_s(timeout_s))) != mote:
            raise UserError(
                f"another mote now listens at {client.socket}; if it is to have these rows, run this again"
            )

    def wait(reading: str, left_s: float) -> str:
        """Wait for the reading's seal, and return its state, or "unknown" if the mote cannot tell.

        If the mote otherwise works, it may never be able to tell, so the row then counts as lost.
        """
        for _ in range(2):
            try:
                return client.wait(reading, left_s)
            except Untold:
                if any(_TAKES_NONE in one for one in client.status(limit_s(timeout_s))["troubles"]):
                    raise
        return "unknown"

    with _asking():
        found = client.status(limit_s(timeout_s))
    mote = identity(found)
    depths_m = found.get("depths_m", ())  # a daemon of 0.2.0 tells none
    with _asking():
        keepers = (client, BesideTheSite(of_csv["site"], record_for(*mote))) if of_csv["site"] else ()
        shared = [SharedRows(one, limit_s(timeout_s)) for one in keepers]
        file = logger_file(path, depths_m, mote, of_csv, shared)
    turns = Turns(record_for(mote[0], kind="turn"), partial(client.submit, will_retry=True, urgent=urgent))
    click.get_current_context().call_on_close(turns.close)
    source = Source(found["mote"], turns.submit, wait, (NotAccepted, NoReply), require_the_same)
    if of_csv["follow"]:
        follower = Follower(file, source, as_json)
        with _asking(lambda: f"; {follower.describe()}"):
            follower.run()
    with _asking(lambda: f"; {file.describe_taken()}"):
        states = file.upload(source, timeout_s)
    readings = [{"reading": one, "state": state} for one, state in zip(file.ids, states, strict=True)]
    print_result({"readings": readings}, [file.describe(found["mote"], states)], as_json)
    if file.is_cut or (timeout_s is not None and set(states) != {"sealed"}):
        sys.exit(NOT_SEALED)


@contextmanager
def _asking(more: Callable[[], str] = str) -> Iterator[None]:
    """Turn a failed request to the mote into a message and an exit status.

    The status tells a sensor's script whether the mote may have acted on the request.
    """
    try:
        yield
    except (NotAccepted, NoReply) as error:
        click.echo(f"frostline: {error}{more()}", err=True)
        sys.exit(NO_REPLY if isinstance(error, NoReply) else NOT_SEALED)
    except KeyboardInterrupt:
        click.echo(f"frostline: interrupted before the mote's reply{more()}", err=True)
        sys.exit(NO_REPLY)


@sensor.command()
@_mote_argument
@click.argument("reading", metavar="ID")
@_waiting_options
def fate(client: Sensor, reading: str, wait: bool, timeout: float | None, as_json: bool) -> None:
    """Say whether a reading is pending, sealed, expired, or unknown to this mote.

    It is `fetched` if a drone has archived it, and the full mote has erased it before it sealed.

    For example: frostline sensor fate motes/2 2-000012-1f1c09a4e --timeout 60
    """
    if wait or timeout is not None:
        _wait(client, reading, timeout, as_json)
    else:
        with _asking():
            state = client.fate(reading)
        _print_fate(reading, state, as_json)


@sensor.command()
@_mote_argument
@json_option
def status(client: Sensor, as_json: bool) -> None:
    """Show the mote's time, neighbours, readings and troubles. Exits 1 if it has any trouble.

    For example: frostline sensor status motes/2
    """
    with _asking():
        found = client.status()
    now = Calendar.from_unix(found.get("start_unix_s")).when(found["hour"])
    lines = [
        "mote {mote} of {survey} at {now}, with {neighbours} neighbours".format(now=now, **found),
        "readings: {pending:,} pending, {sealed:,} sealed, {expired:,} expired".format_map(found)
        + (", of the latest {of_latest:,} with a fate".format_map(found) if found.get("of_latest") else ""),
        *([_HELD_LINE.format_map(found)] if found.get("held") else []),
        *([f"of the pending, {found['fetched']:,} are fetched by a drone"] if found.get("fetched") else []),
        "flash: room for {room_bytes:,} more bytes".format_map(found),
        *(f"trouble: {trouble}" for trouble in found["troubles"]),
        *(f"in doubt: {doubt}" for doubt in found.get("doubts", ())),
    ]
    print_result(found, lines, as_json)
    if found["troubles"]:
        sys.exit(IN_TROUBLE)
