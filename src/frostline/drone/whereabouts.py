"""Where a survey's archive is. `fly` and every reader ask here, so that they all mean the same one.

A survey must keep to one archive, since that has the only record of its rosters and keys. `archives.txt`,
beside the survey's file, lists the drone's folders that have been flown with, the latest last. With that note
a command finds the archive wherever `--out` once put it, and can tell a card that is out from a survey that
has had no flight.

A *card* is a memory card, on which the archive may be. A *mark* in that file identifies a survey.
"""

import os
from collections.abc import Collection
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from frostline.atomic_write import atomic_writes
from frostline.drone.archive import ARCHIVE, open_archive
from frostline.drone.archive.file import seems_flown
from frostline.drone.archive.images import stamp_of
from frostline.drone.archive.office_file import office_file_of
from frostline.drone.archive.record import fingerprint_of
from frostline.drone.archive.same_flights import flight_rows
from frostline.errors import UserError
from frostline.formats.survey import Survey
from frostline.formats.survey_file import read_survey

DRONE_FOLDER = "drone"  # in the survey's, unless a flight is told otherwise
NOTE = "archives.txt"


def archive_at(given: str | Path) -> Path:
    """The archive's path, given that, the drone's folder, a run's or a survey's folder, or the
    survey's file.
    """
    path = Path(given)
    if file := survey_file_at(path):
        return find_archive(file.parent, _survey_in(file))
    return find_archive(path, None) if path.is_dir() else path


def survey_file_at(path: Path) -> Path | None:
    """The survey's file, if `path` is that file or a run's or a survey's folder. Otherwise None."""
    file = path / "survey.toml" if path.is_dir() else path
    return file if file.suffix == ".toml" and file.exists() else None


def survey_at(path: Path) -> Survey | None:
    """The survey at `path`, or None. Its key can check the readings of an archive from before checksums."""
    return _survey_in(file) if (file := survey_file_at(path)) else None


def find_archive(home: Path, survey: Survey | None) -> Path:
    """The path of the archive of the survey whose folder is `home`.

    The file may be missing only if there is no sign of any flight.
    """
    noted = _noted_folders(home, survey)
    likely = [home / DRONE_FOLDER, home, *noted]
    if survey and survey.start_unix_s is not None:
        likely.append(Path(DRONE_FOLDER))  # where the guide of 0.2.0, which kept no note, had a real drone's
    found: dict[Path, Path] = {}
    for folder in likely:
        if folder.resolve() not in found and _has_flights(folder, survey):
            found[folder.resolve()] = folder
    if noted and noted[-1] not in found:  # any other was left behind, and lacks the latest flights
        raise _out_of_reach(home, noted[-1])
    if len(found) > 1:
        raise UserError(
            f"this survey has archives in {' and '.join(map(str, found.values()))}, and must keep to one;"
            " move all but the newest away, or name that one (to `fly`, as --out). `frostline archive merge`"
            " makes one of them all"
        )
    if found:
        return found.popitem()[1] / ARCHIVE
    if not survey and (home / ARCHIVE).exists():  # a drone's folder, whose drone has heard nobody
        return home / ARCHIVE
    if _has_flights(home / DRONE_FOLDER, None):
        raise UserError(
            f"{home / DRONE_FOLDER / ARCHIVE} belongs to another survey; move it away, or name this survey's"
            " own (to `fly`, as --out)"
        )
    return home / DRONE_FOLDER / ARCHIVE


def folder_to_fly_with(home: Path, survey: Survey, out: Path | None) -> Path:
    """The drone's folder for a flight, which is `out` if the operator chose one.

    Raises `UserError` if that would begin a second archive, as when the card with the first is not plugged
    in.
    """
    if out is None:
        return find_archive(home, survey).parent
    noted = _noted_folders(home, survey)
    if _has_flights(out, None):
        if survey.start_unix_s is not None and noted and _is_left_behind(out, noted[-1], survey):
            raise UserError(
                f"{out} lacks the last flight of this survey's newest archive, which is in {noted[-1]};"
                " merge this one into that, and fly with that one, or first move it away"
            )
        return out
    if noted[-1:] == [out.resolve()]:
        raise _out_of_reach(home, out)
    own = home / DRONE_FOLDER
    if office_file_of(own / ARCHIVE).exists() and out.resolve() != own.resolve():
        raise UserError(
            f"the office keeps its readings in {own}; leave --out out, or first move that folder there"
        )
    # A testbed has a record of rosters of its own.
    if survey.start_unix_s is not None and (noted or _has_flights(home / DRONE_FOLDER, survey)):
        raise UserError(
            f"{out} has no archive, and this survey must keep to its own,"
            f" {find_archive(home, survey)}; leave --out out, or first move that folder there"
        )
    return out


def folder_to_merge_into(home: Path, survey: Survey, others: Collection[Path] = ()) -> Path:
    """The folder that a merge writes to by default.

    Its archive may be damaged or missing, since the merge may be meant to restore it. But a folder that is
    gone is refused, since it may be on a card that is not plugged in.
    """
    noted = _noted_folders(home, survey)
    if not noted:
        with suppress(UserError):
            own = find_archive(home, survey)
            if own.exists() and own.resolve() not in map(Path.resolve, others):  # which are only read
                return own.parent
        return home if (home / ARCHIVE).exists() else home / DRONE_FOLDER
    if not noted[-1].is_dir() and noted[-1] != (home / DRONE_FOLDER).resolve():
        raise UserError(
            f"this survey's archive was in {noted[-1]}, which is gone; put it back, or give --out"
        )
    return noted[-1]


def note_merge(home: Path, survey: Survey, folder: Path, merged: Collection[Path]) -> Path | None:
    """Record in `archives.txt` that `folder` replaces the folders of the `merged` archives. Return None.

    If the survey's own archive is not among them, change nothing, and return the folder that has it.
    """
    noted, files = _noted_folders(home, survey), {one.resolve() for one in (folder / ARCHIVE, *merged)}
    gone = [one for one in noted if (one / ARCHIVE).resolve() in files]
    if noted and noted[-1] not in gone:
        return noted[-1]
    if noted:
        with suppress(OSError):
            note_folder(home, survey, folder, gone)
    return None


def note_folder(home: Path, survey: Survey, folder: Path, instead_of: Collection[Path] = ()) -> None:
    noted, latest = _read_note(home), (folder.resolve(), _mark_of(survey))
    gone = {(one, mark) for one in (latest[0], *instead_of) for mark in (latest[1], "")}
    kept = [entry for entry in noted if entry not in gone]
    if noted != [*kept, latest]:
        lines = "".join(f"{os.path.relpath(one, home.resolve())}\t{mark}\n" for one, mark in [*kept, latest])
        with atomic_writes() as draft, draft(home / NOTE).open("wb") as file:
            file.write(os.fsencode(lines))
            file.flush()
            os.fsync(file)  # or a power cut could leave an empty note


def _noted_folders(home: Path, survey: Survey | None) -> list[Path]:
    """The folders that `archives.txt` lists for this survey, the latest last.

    Several surveys' files may share `home`, and a line without a mark may be any survey's.
    """
    return [folder for folder, mark in _read_note(home) if not survey or mark in ("", _mark_of(survey))]


def _mark_of(survey: Survey) -> str:
    return fingerprint_of(survey)[:8].hex()


def _read_note(home: Path) -> list[tuple[Path, str]]:
    """Each folder in `archives.txt`, with its survey's mark.

    Its paths are relative, so that all can be moved.
    """
    note = home / NOTE
    lines = os.fsdecode(note.read_bytes()).splitlines() if note.is_file() else []
    entries = (line.partition("\t") for line in lines if line)
    return [((home / folder).resolve(), mark) for folder, _, mark in entries]


def _survey_in(path: Path) -> Survey:
    try:
        return read_survey(path)
    except UserError as error:
        raise UserError(f"{error}, or name the archive itself") from error


def _is_left_behind(folder: Path, latest: Path, survey: Survey) -> bool:
    with suppress(UserError):  # a backup may be given since the latest is damaged beyond reading
        if folder.resolve() != latest and _has_flights(folder, survey) and _has_flights(latest, survey):
            return not _is_old(latest) and not _has_all_of_the_last_flight(folder, latest)
    return False


def _is_old(folder: Path) -> bool:
    with open_archive(folder / ARCHIVE) as archive:
        return (rosters := archive.rosters()) is not None and bool(rosters.staleness.outdated_by)


def _has_all_of_the_last_flight(folder: Path, latest: Path) -> bool:
    with open_archive(folder / ARCHIVE) as archive, open_archive(latest / ARCHIVE) as newest:
        return all(
            any(one.at_s == last.at_s and one.steps >= last.steps for one in flight_rows(archive))
            for last in flight_rows(newest)[-1:]
        )


def _has_flights(folder: Path, survey: Survey | None) -> bool:
    """Whether the folder has an archive with flights of this survey, or of any survey if none is given."""
    path = folder / ARCHIVE
    return path.is_file() and _had_flights(path, stamp_of(path), survey)


@lru_cache(maxsize=16)
def _had_flights(path: Path, _stamp: object, survey: Survey | None) -> bool:
    """The answer of `_has_flights`, cached until the file changes, since `watch` asks at every request."""
    if seems_flown(path, survey):  # whoever then opens it checks it
        return True
    with open_archive(path) as archive:
        return (not survey or archive.is_of(survey)) and bool(archive.chain().covers or archive.damage())


def _out_of_reach(home: Path, folder: Path) -> UserError:
    return UserError(
        f"this survey's archive was in {folder}, and is there no longer; give its folder as --out of `fly`"
        f" or in its line of {NOTE},"
        " name it to any other command, or put it back."
        f" If it is lost, and every backup too, delete {home / NOTE} to begin another, and fly with --recover"
    )
