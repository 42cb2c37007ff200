"""The drone's correction of a mote's clock, kept in a file for as long as the flash will not take it.

A write that failed may have landed all the same. So after one, the flash is believed again only once it has
saved the correction anew, and until then the file follows every change.
"""

import logging
import re
from pathlib import Path
from zlib import crc32

from frostline.device.files import sync_folder, write_private
from frostline.errors import UserError
from frostline.formats.records import parse_setting
from frostline.mote.storage.flash import succeeds
from frostline.mote.storage.store import Store

_COPIES = 2  # of its line, so that one outlasts a flipped bit

_log = logging.getLogger("frostline.mote")


class ClockSetting:
    """Make it as the mote boots, which puts a correction that was kept into effect."""

    def __init__(self, path: Path, store: Store) -> None:
        self._path = path
        self._store = store
        self._is_flash_in_doubt = True
        self._kept_s: int | None = None  # what the file says
        try:
            store.clock.correction_s = self._kept_s = _parse(path.read_bytes())
            store.clock.is_in_doubt = False
        except FileNotFoundError:
            self._is_flash_in_doubt = False
        except (OSError, ValueError) as error:
            _log.warning("cannot use %s, so this mote's time may be wrong until a flight: %s", path, error)
            store.clock.is_in_doubt = True
            self._kept_s = store.clock.correction_s  # or a new file would vouch for that
        self._noted_s = store.clock.correction_s

    def note(self) -> None:
        """Call it before each reply to the drone. That is waiting, so a change is written once at most."""
        store = self._store
        if store.clock.correction_s != self._noted_s:
            self._noted_s = store.clock.correction_s
            if not store.state or parse_setting(store.state.setting)[0] != self._noted_s:
                self._is_flash_in_doubt = True
            self._write_file()

    def tend(self) -> None:
        """Try again whatever has failed."""
        if self._is_flash_in_doubt and succeeds(self._store.save_setting, tries=1):
            self._is_flash_in_doubt = not succeeds(self._remove_file, tries=1)
        self._write_file()

    def _write_file(self) -> None:
        if self._is_flash_in_doubt and self._kept_s != self._noted_s:
            self._kept_s = None
            try:
                write_private(self._path, _line(self._noted_s) * _COPIES)
                self._kept_s = self._noted_s
            except (OSError, UserError) as error:
                _log.warning("a restart would undo the drone's setting of the clock: %s", error)

    def _remove_file(self) -> None:
        self._kept_s = None
        self._path.unlink(missing_ok=True)
        sync_folder(self._path.parent)


def _line(correction_s: int) -> bytes:
    return b"%d %08x\n" % (correction_s, crc32(b"%d" % correction_s))


def _parse(text: bytes) -> int:
    for digits, checksum in re.findall(rb"(-?\d+) ([0-9a-f]{8})", text):
        if crc32(digits) == int(checksum, 16):
            return int(digits)
    raise ValueError("it is damaged")
