"""A stamp in a mote's folder, by which the daemon can tell the folder from a copy of it.

The stamp is an empty file, and a second file has that file's inode and change time. No program can give a
copy the same two. Only an image of the whole disk can. A stamp that is lost or could not be written makes the
folder pass for a copy, which is the safe mistake.
"""

from contextlib import suppress

import msgspec

from frostline.device.files import OWNER_ONLY, jot, jotted
from frostline.device.folder import MoteFolder
from frostline.formats.version import FORMAT


def is_stamped(folder: MoteFolder) -> bool:
    with suppress(OSError):
        return jotted(folder.stamp_identity) == _identity_of(folder)
    return False


def is_from_before_stamps(folder: MoteFolder) -> bool:
    """Whether an earlier release, which wrote no stamp, had bound the folder to a radio and not dismissed it.

    That release took readings there while the radio was down, so the folder is owed a stamp.
    """
    with suppress(OSError, msgspec.DecodeError):
        values = msgspec.toml.decode(folder.settings.read_bytes())
        return values.get("format", 0) < FORMAT and bool(values.get("eui64")) and not values.get("owes_drone")
    return False


def stamp(folder: MoteFolder) -> None:
    if not is_stamped(folder):
        with suppress(OSError):
            folder.stamp.touch(OWNER_ONLY)
            jot(folder.stamp_identity, *_identity_of(folder))


def unstamp(folder: MoteFolder) -> None:
    with suppress(OSError):
        folder.stamp_identity.unlink()


def _identity_of(folder: MoteFolder) -> list[int]:
    status = folder.stamp.stat()
    return [status.st_ino, status.st_ctime_ns]
