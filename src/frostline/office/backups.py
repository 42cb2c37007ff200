"""Finding, checking and merging copies of the office's file, for `frostline archive`."""

import sqlite3
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from frostline.drone.archive import Archive, series
from frostline.drone.archive.checking import is_signed
from frostline.drone.archive.office_access import OfficeReader, OfficeWriter
from frostline.drone.archive.office_file import NOBODY, is_lost, office_file_of
from frostline.drone.archive.office_repair import is_office_file
from frostline.drone.archive.record import fingerprint_of
from frostline.drone.archive.tables import UNREADABLE, Row
from frostline.errors import UserError
from frostline.formats.survey import Survey
from frostline.office.store import Store

_ROWS_AT_ONCE = 5_000


class CheckedFile(NamedTuple):
    """What a check of all of an office's file has found."""

    readings: int
    faults: list[str]


def office_files_beside(archive: Path, survey: Survey | None) -> list[Path]:
    """The office's file that is named after this archive, or else each of the survey's in the same folder.

    People give a backup of the archive a name of its own, and leave the office's file with the old one.
    """
    if (named := office_file_of(archive)).exists():
        return [named]
    found = [one for one in sorted(named.parent.iterdir()) if one.is_file() and is_office_file(one)]
    return [one for one in found if not survey or _is_of(survey, one)]


def _is_of(survey: Survey, path: Path) -> bool:
    with closing(OfficeReader(path, survey)) as reader:
        return reader.head.fingerprint == fingerprint_of(survey)


def mend_office_file(path: Path, survey: Survey) -> str:
    """Repair the file if it is damaged and no office has it open. Return what was done, if anything."""
    try:
        with closing(OfficeWriter(path, survey)) as writer:
            return writer.repair
    except (OSError, *UNREADABLE) as error:
        raise UserError(f"cannot repair {path} ({error}); stop the office, or make room") from error


def check_office_file(path: Path, survey: Survey | None, archive: Archive | None) -> CheckedFile:
    """Check an office's file: its structure, each row's checksum and, given the survey, each MAC.

    A reading that it has lost is no fault if the archive has that reading.
    """
    sound = lost = 0
    with closing(OfficeReader(path, survey)) as reader:
        reader.check()
        if survey and reader.head.fingerprint != fingerprint_of(survey):
            return CheckedFile(0, [f"WRONG FILE: {path} belongs to another survey; move it away"])
        for row in (row for rows in _rows_of(reader) for row in rows):
            if is_lost(row):
                lost += not (archive and _has(archive, row))
            else:
                is_true = not survey or is_signed(survey, row)
                sound, lost = sound + is_true, lost + (not is_true)
    if lost:
        return CheckedFile(sound, [f"DAMAGED: {path} has lost {lost:,} readings; merge a backup"])
    fault = (
        f"DAMAGED: {path} needs repair, though all its readings can be read; stop the office, and run"
        " `frostline archive check SURVEY --mend`"
    )
    return CheckedFile(sound, [fault] * (not reader.was_whole))


def _has(archive: Archive, row: Row) -> bool:
    reading, mote, at_s, *_ = row
    return mote != NOBODY and reading in series.columns_of(archive.tables, "readings", mote, at_s, at_s)[0]


def merge_office_files(archive: Path, others: list[Path], survey: Survey) -> list[str]:
    """Add the readings of other offices' files to the one beside the archive, if their MACs are right.

    Returns lines for the user, which say what each has added.
    """
    with closing(Store(archive, survey)) as store:
        lines = [store.repair] * bool(store.repair)
        for place, other in enumerate(others):
            try:
                added, lost = _merge(store, other, survey)
                for earlier in others[:place] if lost else ():  # which may be a sound copy of the same file
                    _merge(store, earlier, survey)
                lines.append(f"{store.path}: gained {added:,} readings that came by gateways, from {other}")
                lines += [f"{other} has lost {lost:,} readings that this file may lack too"] * bool(lost)
            except sqlite3.Error as error:
                raise UserError(
                    f"cannot add all of {other} to {store.path} ({error}); make room on its disk, or stop"
                    " the office, and merge again"
                ) from error
    return lines


def _merge(store: Store, other: Path, survey: Survey) -> tuple[int, int]:
    """Add the other file's readings, and the places of its lost ones. Return how many of each."""
    added, lost, last = 0, 0, store.last_number()
    with closing(OfficeReader(other, survey)) as reader:
        reader.check()
        if reader.head.fingerprint != fingerprint_of(survey):
            raise UserError(f"{other} belongs to another survey; move it away")
        for rows in _rows_of(reader):
            sound = [row for row in rows if not is_lost(row) and is_signed(survey, row)]
            added += store.add_copies(sound, reader.head.id)
            lost += store.add_losses(list(filter(is_lost, rows)), reader.head.id, last)
    store.settle()
    return added, lost


def _rows_of(reader: OfficeReader) -> Iterator[list[Row]]:
    number = 0
    while rows := reader.rows_after(number, _ROWS_AT_ONCE):
        yield rows
        number = rows[-1][-1]
