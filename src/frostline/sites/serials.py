"""Checking a file's serial number, so that another logger is not mistaken for a deployment's own.

A *deployment* is one logger's time on one mote, as the site file declares it.
"""

import hashlib
from contextlib import suppress
from pathlib import Path

from frostline.errors import UserError
from frostline.inputs.loggers.statements import plain
from frostline.sites.stations import Deployment, Station

NOTES = "logger-serials"  # a folder beside the site file


def check(path: Path, serials: list[set[str]], station: Station, one: Deployment) -> list[str]:
    """Raise `UserError` if a file is of several loggers' downloads, or not of the declared logger.

    `serials` are those of the columns' headings, and those of all other text. Returns any note for the user.
    """
    headed, others = serials
    if one.serial and (strange := (headed | others) - {plain(one.serial)}):
        raise UserError(
            f"{path} has rows from the logger with serial number {min(strange)}, and the site file has"
            f" {one.serial} for {_name(station, one)}; check --for, or add a deployment for this logger"
        )
    if len(others) > 1:
        raise UserError(
            f"{path} joins the downloads of the loggers with serial numbers"
            f" {' and '.join(sorted(others)):.200}; give each as a file of its own"
        )
    is_unchecked = bool(one.serial) and not headed | others
    return [f"{path}: it states no serial number, so it is not checked against {one.serial}"] * is_unchecked


class SerialNotes:
    """The serial numbers in the earlier files of each deployment of one mote that declares none.

    A note is kept beside the `site` file, where every user finds it. A copy beside the user's `record` of
    the mote's rows holds for any other copy of the site file.
    """

    def __init__(self, site: Path, record: Path) -> None:
        self._shared, self._own = site.absolute().with_name(NOTES) / record.name, record

    def require_as_before(self, path: Path, found: set[str], station: Station, one: Deployment) -> None:
        """Raise `UserError` if earlier files had other numbers, under any name or label of the deployment."""
        labels = one.logger, *one.formerly
        keys = [_key(name, label) for name in (station.name, *station.formerly) for label in labels]
        notes = [_note(beside, key) for key in keys for beside in (self._shared, self._own)]
        # Release 0.6.0 named a note after the layout of the deployment's records.
        layouts = (layout for layout, origin in station.origins.items() if origin.logger in labels)
        notes += (_note(self._own, f"{layout:08x}") for layout in layouts)
        if (before := next(filter(None, map(_serials_in, notes)), None)) and not found <= before:
            raise UserError(
                f"{path} is from the logger with serial number {min(found - before)}, and earlier files for"
                f" {_name(station, one)} were from {min(before)}. If the logger was replaced, end that"
                " deployment with `until`, add another, and give each a `logger` label. If this is the right"
                f' logger, add `serial = "{min(found - before)}"` to the deployment'
            )

    def add(self, path: Path, found: set[str], station: Station, one: Deployment) -> None:
        """Note the numbers of a file that is about to go in, or raise `UserError` if no other user could
        learn of them.
        """
        key = _key(station.name, one.logger)
        with suppress(OSError):  # `Taken` reports a state folder that cannot be written
            _write(_note(self._own, key), found)
        try:
            _write(_note(self._shared, key), found)
        except OSError as error:
            raise UserError(
                f"{path} is from the logger with serial number {min(found)}, which cannot be noted in"
                f" {self._shared.parent}: {error.strerror}. If it is the right logger, add"
                f' `serial = "{min(found)}"` to the deployment of {_name(station, one)}'
            ) from error


def _name(station: Station, one: Deployment) -> str:
    return f"{station.name} on mote {one.mote}" + f" ({one.logger})" * bool(one.logger)


def _key(name: str, label: str) -> str:
    return hashlib.blake2b(repr((name, label)).encode(), digest_size=8).hexdigest()


def _note(beside: Path, key: str) -> Path:
    return beside.with_suffix(f".serial-{key}.txt")


def _serials_in(note: Path) -> set[str]:
    """The numbers in a note, which follow one word of its own."""
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        return set(note.read_text("utf-8", "replace").split()[1:])
    return set()


def _write(note: Path, serials: set[str]) -> None:
    if not _serials_in(note):
        note.parent.mkdir(parents=True, exist_ok=True)
        note.write_text(" ".join(["serials", *sorted(serials)]), "utf-8")
