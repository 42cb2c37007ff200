"""The folder of a flight: making it, noting it for later commands to find, and deleting a run's."""

from contextlib import suppress
from pathlib import Path

import click

from frostline.atomic_write import require_replaceable
from frostline.cli.flight_report import VISITS_CSV
from frostline.cli.next_route import NEXT_CSV, NEXT_DIGESTS, NEXT_MISSIONS, require_own_next_route
from frostline.drone.archive import ARCHIVE, Archive, open_archive
from frostline.drone.archive.office_file import office_file_of
from frostline.drone.whereabouts import NOTE, note_folder
from frostline.errors import UserError, writing
from frostline.formats.survey import Survey
from frostline.sites.versions import keep_versions


def make_drone_folder(folder: Path) -> None:
    """Make the drone's folder, and refuse one in which a flight would change a team's own file.

    Call this before take-off, so that no flight ends with that refusal.
    """
    require_replaceable(folder / VISITS_CSV, rb"flight,at,order,mote,")
    require_own_next_route(folder)
    with writing(folder):
        folder.mkdir(parents=True, exist_ok=True)


def delete_drone_folder(folder: Path, survey: Survey | None) -> None:
    """Delete what flights over that survey left in the folder.

    Another survey's archive is refused, since it may be a season's only copy.
    """
    if (folder / ARCHIVE).exists():
        with open_archive(folder / ARCHIVE) as archive:
            if not survey or not archive.is_of(survey):
                raise UserError(f"{archive.path} belongs to another survey; move it, or choose another --out")
        files = office_file_of(folder / ARCHIVE).name, ARCHIVE
        of_sqlite = (name + suffix for name in files for suffix in ("-wal", "-shm", "-journal", ""))
        for name in NEXT_CSV, *NEXT_MISSIONS, NEXT_DIGESTS, VISITS_CSV, *of_sqlite:
            (folder / name).unlink(missing_ok=True)
        with suppress(OSError):  # it has other files too
            folder.rmdir()


def keep_site_file(source: Path, archive: Archive) -> None:
    """Store the site file's versions in the archive.

    Call this before take-off, so that no record comes home before the version that reads it.
    """
    keep_versions(source, archive, lambda words: click.echo(f"frostline: {words}", err=True))


def keep_note(home: Path, survey: Survey, folder: Path) -> None:
    """Note beside the survey's file where the drone's folder is, or warn if that fails.

    The survey's file may be on a card that takes no writes, which is no reason to stay on the ground.
    """
    try:
        note_folder(home, survey, folder)
    except OSError as error:
        click.echo(
            f"frostline: cannot write {home / NOTE} ({error.strerror}), so keep giving --out", err=True
        )
