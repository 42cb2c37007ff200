"""Reading loggers' serial numbers from their files, so that a replaced logger is not mistaken for the old
one.

A *deployment* is one logger's time on one mote, as the site file declares it.
"""

import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from frostline.errors import UserError

_HEAD_LINES = 10
_SERIAL = re.compile(
    r"""\A\W{0,2}TOA5"?,(?:"[^"]*"|[^",]*),[^,]*,"?(\w+)  # Campbell: after the station's name and the model
    | \bLGR\ S/N:\ (\w+)  # HOBO
    | \A\W{0,2}(?i:logger):\ [\#$](\w+)  # GeoPrecision
    | \A\W{0,2}RBR\ \S+\ +[\d.]+\ +(\d+)  # RBR: after the model and its firmware
    """,
    re.VERBOSE,
)


def serials_in(lines: Sequence[str]) -> set[str]:
    """The serial numbers that a file's first lines state.

    There is one or none, unless the file joins the data of several HOBO loggers.
    """
    matches = (match for line in lines[:_HEAD_LINES] for match in _SERIAL.finditer(line))
    return {_plain("".join(match.groups(""))) for match in matches} - {""}


def _plain(serial: str) -> str:
    return serial.upper().lstrip("0")


def require_declared(path: Path, found: set[str], declared: str, deployment: str) -> None:
    if _plain(declared) not in found:
        raise UserError(
            f"{path} is from the logger with serial number {min(found)}, and the site file has"
            f" {declared} for {deployment}; check --for, or add a deployment for this logger"
        )


def require_as_before(
    path: Path,
    found: set[str],
    deployment: str,
    note: Path,
    first: bytes,
    is_taken: Callable[[bytes], object],
) -> None:
    """Raise `UserError` if the serial numbers differ from those of this deployment's earlier files.

    If there was no such file, this one is noted in `note`. The note has the file's `first` payload, so that a
    file which the mote never took does not count.
    """
    with suppress(OSError, ValueError):
        payload, *before = note.read_text("utf-8").split()
        if before and is_taken(bytes.fromhex(payload)):
            if found.isdisjoint(before):
                raise UserError(
                    f"{path} is from the logger with serial number {min(found)}, and earlier files for"
                    f" {deployment} were from {before[0]}. If the logger was replaced, end that deployment"
                    " with `until`, add another, and give each a `logger` label. If this is the right"
                    f' logger, add `serial = "{min(found)}"` to the deployment'
                )
            return
    with suppress(OSError):  # `Taken` reports a folder that cannot be written
        note.parent.mkdir(parents=True, exist_ok=True)
        note.write_text(" ".join([first.hex(), *sorted(found)]), "utf-8")
