"""Every version of a survey's site file, kept so that losing the file loses no data and no edit.

Each command that uses a survey's site file compares it with the copies in the folder `site-versions` beside
it, and leaves another if the file has been edited. So a file that nobody has touched is never a new version,
whatever other computers have done meanwhile. Each flight adds those copies to the archive's table
`site_files`, and merges pool that table. ancestry.py says which version is the newest.

The *site file* describes the survey's boreholes and other sensors, and is needed to read their records.
"""

from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from frostline.atomic_write import atomic_writes
from frostline.drone.archive import Archive
from frostline.drone.archive.tables import select
from frostline.errors import UserError
from frostline.sites.ancestry import Ancestry, Version
from frostline.sites.site_file import SITE_FILE, find_site, folders_of, read_site, site_in, text_of
from frostline.sites.stations import Site

COPIES = "site-versions"
_COPY_TIME = "%Y-%m-%dT%H%M%SZ"

Tell = Callable[[str], None]


def site_at(
    given: str | Path | None, source: Path, path: Path, archive: Archive | None, tell: Tell
) -> Site | None:
    """The site file that is `given`, or else its newest version, which is usually the file beside the survey.

    `source` is what a command named, and `path` is the archive that it stands for.
    """
    if given:
        return read_and_copy(Path(given))
    file = find_site(source, path)
    site = read_and_copy(file) if file else None
    own = _version_of(file) if file else None
    known = Ancestry([*_kept(source, path, archive, tell), *filter(None, [own])])
    if not known.heads:
        return None
    newest, restore = known.heads[-1], f"`frostline site {source} --restore`"
    if not own:
        tell(
            f"there is no {SITE_FILE}, so its version of {newest.saved} is used, without any later edit;"
            f" {restore} writes it out again"
        )
    is_behind = own is not None and all(one.text != own.text for one in known.heads)
    # Release 0.6.0 may have taken a stale file for the newest, so its versions overrule no file.
    if is_in_conflict(known) or (is_behind and newest.parents is None):
        tell(name_conflict(known, own or newest, source))
    elif is_behind:
        tell(
            f"{file} is older than the site file's version of {newest.saved}, which is used in its place;"
            f" move it away before you edit anything, and {restore} writes that version out"
        )
        site = None
    return site or site_in(newest.text, f"the site file of {newest.saved}")


def is_in_conflict(known: Ancestry) -> bool:
    return len({one.text for one in known.heads}) > 1


def name_conflict(known: Ancestry, used: Version, source: Path) -> str:
    others = " and ".join(str(known.number_of(one)) for one in known.heads if one.text != used.text)
    return (
        f"CONFLICT: the site file was edited in two places. Version {known.number_of(used)} is used, and may"
        f" lack corrections of version {others}. Write that out with `frostline site {source} --restore"
        f" --number N --out other.toml`, and put all that you want into {SITE_FILE}. Then give the same"
        f" command without --out, and with the number that --versions lists for {SITE_FILE}"
    )


def read_and_copy(file: Path) -> Site:
    """Read a site file. If it is a survey's own, and has been edited, leave a copy for the next flight."""
    site = read_site(file)
    if file.name == SITE_FILE and (file.with_name("survey.toml").exists() or file.with_name(COPIES).exists()):
        _try_to_copy(_version_of(file), file.parent)
    return site


def versions_of(
    source: Path, path: Path, archive: Archive | None, tell: Tell
) -> tuple[Ancestry, Version | None]:
    """All versions of the site file, and the one that the file itself has now, if it is there and sound."""
    own = None
    if file := find_site(source, path):
        with suppress(UserError):
            read_and_copy(file)
            own = _version_of(file)
    return Ancestry([*_kept(source, path, archive, tell), *filter(None, [own])]), own


def versions_in(archive: Archive) -> list[Version]:
    archive.tables.require("site_files")
    return sorted(
        (Version.of(*row) for row in archive.tables.run(select("site_files"))), key=lambda one: one[:2]
    )


def keep_versions(source: Path, archive: Archive, tell: Tell) -> None:
    """Add the survey's site file and its copies to the archive. An error in the file is reported, and stops
    no flight.
    """
    versions = _kept(source, archive.path, archive, lambda _: None)  # exports name any spoilt copy
    if file := find_site(source, archive.path):
        try:
            read_site(file)
            versions.append(_version_of(file))
            _try_to_copy(versions[-1], file.parent)
        except UserError as error:
            tell(f"the archive keeps only earlier versions of the site file until you mend it: {error}")
    if new := set(versions).difference(versions_in(archive)):
        with archive.saving():
            archive.tables.insert("site_files", sorted((one.saved_s, one.stored) for one in new))


def choose(version: Version, known: Ancestry, folder: Path) -> None:
    """Record in a survey's folder that the user has chosen this version over all that are `known`."""
    versions = list(known.every)
    if known.heads != [version]:
        versions.append(_edit_of(known.heads, version.text, int(datetime.now(UTC).timestamp())))
    _copy(versions, folder)


def _kept(source: Path, path: Path, archive: Archive | None, tell: Tell) -> list[Version]:
    """The versions that are in the archive, or wait as copies for a flight."""
    copies = (one for folder in folders_of(source, path) for one in _copies_in(folder, tell))
    return [*(versions_in(archive) if archive else ()), *copies]


def _version_of(file: Path) -> Version:
    """The version that a site file has: one of its folder's copies, or else an edit of the last."""
    copies, text, edited_s = _copies_in(file.parent, lambda _: None), text_of(file), file.stat().st_mtime
    own = Ancestry(copies)
    same = [one for one in (*own.versions, *own.heads) if one.text == text]
    # An earlier text undoes an edit, unless the file itself is from before that edit, as a backup is.
    if same and (same[-1] in own.heads or edited_s < copies[own.heads[-1]].stat().st_mtime):
        return same[-1]
    return _edit_of(own.heads[-1:], text, int(edited_s))


def _edit_of(parents: list[Version], text: str, edited_s: int) -> Version:
    saved_s = max([edited_s, *(one.saved_s + 1 for one in parents)])
    return Version(saved_s, text, tuple(one.name for one in parents))


def _try_to_copy(version: Version, folder: Path) -> None:
    with suppress(OSError, UserError):  # the folder may be read-only, and a flight keeps the file itself
        _copy([version], folder)


def _copy(versions: Iterable[Version], folder: Path) -> None:
    there = _copies_in(folder, lambda _: None)
    for one in versions:
        if one not in there:
            name = f"{datetime.fromtimestamp(one.saved_s, UTC):{_COPY_TIME}}.{one.name}.toml"
            with atomic_writes() as draft:
                draft(folder / COPIES / name).write_text(one.stored, "utf-8")


def _copies_in(folder: Path, tell: Tell) -> dict[Version, Path]:
    """The versions in the folder's `site-versions`, with their files."""
    copies = {}
    for file in sorted(folder.glob(f"{COPIES}/[!.]*.toml")):
        time, _, name = file.stem.partition(".")
        try:
            saved = datetime.strptime(time, _COPY_TIME).replace(tzinfo=UTC)
            version = Version.of(int(saved.timestamp()), text_of(file))
        except (ValueError, UserError):
            version = None
        if version and name in ("", version.name):
            copies[version] = file
        else:
            tell(f"{file} is spoilt or renamed, so that version of the site file is passed over; remove it")
    return copies
