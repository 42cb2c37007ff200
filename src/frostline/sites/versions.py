"""Every version of a survey's site file, kept so that losing the file loses no data.

Only a flight may write to the archive. So each command that uses a survey's site file leaves a copy of a new
version in the folder `site-versions` beside it, and each flight adds those copies to the archive's table
`site_files`. Merges pool that table. Where the file is lost, commands use the newest version in either place.

The *site file* describes the survey's boreholes and other sensors, and is needed to read their records.
"""

from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import UTC, datetime
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

from frostline.atomic_write import atomic_writes
from frostline.drone.archive import Archive
from frostline.drone.archive.tables import select
from frostline.errors import UserError
from frostline.sites.site_file import SITE_FILE, find_site, folders_of, read_site, site_in, text_of
from frostline.sites.stations import Site

COPIES = "site-versions"
_COPY_NAME = "%Y-%m-%dT%H%M%SZ.toml"


class Version(NamedTuple):
    """One text of the site file."""

    saved_s: int  # when it was last edited, in seconds since 1970, but always after the version before it
    text: str

    @property
    def saved(self) -> str:
        return f"{datetime.fromtimestamp(self.saved_s, UTC):%FT%TZ}"


def site_at(
    given: str | Path | None, source: Path, path: Path, archive: Archive | None, tell: Callable[[str], None]
) -> Site | None:
    """The site file that is `given`, or else the one beside the survey, or else its newest kept version.

    `source` is what a command named, and `path` is the archive that it stands for.
    """
    if file := given or find_site(source, path):
        return read_and_copy(Path(file))
    if not (versions := versions_of(source, path, archive)):
        return None
    tell(
        f"there is no {SITE_FILE}, so its version of {versions[-1].saved} is used, without any later edit;"
        f" `frostline site {source} --restore` writes it out again"
    )
    return site_in(versions[-1].text, f"the site file of {versions[-1].saved}")


def read_and_copy(file: Path) -> Site:
    """Read a site file. If it is a survey's own, and has changed, leave a copy for the next flight."""
    site = read_site(file)
    if file.name == SITE_FILE and file.with_name("survey.toml").exists():
        with suppress(OSError, UserError):  # the folder may be read-only, and a flight keeps the file itself
            for version in _if_new(file, _copies_in(file.parent)):
                name = datetime.fromtimestamp(version.saved_s, UTC).strftime(_COPY_NAME)
                with atomic_writes() as draft:
                    draft(file.with_name(COPIES) / name).write_text(version.text, "utf-8")
    return site


def versions_of(source: Path, path: Path, archive: Archive | None) -> list[Version]:
    """All versions of the site file, in the archive or waiting as copies for a flight. The newest is last."""
    copies = (one for folder in folders_of(source, path) for one in _copies_in(folder))
    return _in_order([*(versions_in(archive) if archive else ()), *copies])


def versions_in(archive: Archive) -> list[Version]:
    archive.tables.require("site_files")
    return _in_order(map(Version._make, archive.tables.run(select("site_files"))))


def keep_versions(source: Path, archive: Archive, tell: Callable[[str], None]) -> None:
    """Add the survey's site file and its copies to the archive. An error in the file is reported, and stops
    no flight.
    """
    versions = versions_of(source, archive.path, archive)
    if file := find_site(source, archive.path):
        try:
            read_site(file)
            versions += _if_new(file, versions)
        except UserError as error:
            tell(f"the archive keeps only earlier versions of the site file until you mend it: {error}")
    if new := set(versions).difference(archive.tables.run(select("site_files"))):
        with archive.saving():
            archive.tables.insert("site_files", sorted(new))


def _if_new(file: Path, versions: list[Version]) -> list[Version]:
    """A list with the file as a new version, or an empty list if its text is the newest of `versions`."""
    text, last = text_of(file), versions[-1] if versions else Version(0, "")
    return [] if text == last.text else [Version(max(int(file.stat().st_mtime), last.saved_s + 1), text)]


def _copies_in(folder: Path) -> list[Version]:
    """The versions in the folder's `site-versions`. A copy that has been renamed or spoilt is passed over."""
    copies = []
    for file in folder.glob(f"{COPIES}/*.toml"):
        with suppress(ValueError, UserError):
            saved = datetime.strptime(file.name, _COPY_NAME).replace(tzinfo=UTC)
            copies += [Version(int(saved.timestamp()), text)] if (text := text_of(file)) else []
    return _in_order(copies)


def _in_order(versions: Iterable[Version]) -> list[Version]:
    """The versions, oldest first.

    A text that several machines have each kept counts once, by its latest time.
    """
    return [max(same) for _, same in groupby(sorted(versions), lambda one: one.text)]
