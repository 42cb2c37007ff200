"""The drone's correction of a mote's clock, and any doubt of it, kept in a file while the flash fails.

A write that failed may have landed all the same. So after one, the flash is believed again only once it has
saved the setting anew, and until then the file follows every change.
"""

import logging
import re
from pathlib import Path
from zlib import crc32

from frostline.device.files import sync_folder, write_private
from frostline.errors import UserError
from frostline.formats.records import pack_setting, parse_setting
from frostline.mote.retry import succeeds
from frostline.mote.state import State

_COPIES = 2  # of its line, so that one outlasts a flipped bit

_log = logging.getLogger("frostline.mote")


class ClockSetting:
    """Make it as the mote boots, which puts a setting that was kept into effect."""

    def __init__(self, path: Path, store: State) -> None:
        self._path = path
        self._store = store
        self._is_flash_in_doubt = True
        self._kept: int | None = None  # what the file says
        try:
            self._kept = _parse(path.read_bytes())
            clock, (correction_s, is_in_doubt, has_stepped) = store.clock, parse_setting(self._kept)
            saved = parse_setting(store.saved_setting or 0)
            is_same = saved[0] == correction_s  # and then the flash's doubts may have come after the file
            clock.correction_s = correction_s
            clock.is_in_doubt = is_in_doubt or (is_same and saved[1])
            clock.has_stepped = has_stepped or (is_same and saved[2])
        except FileNotFoundError:
            self._is_flash_in_doubt = False
        except (OSError, ValueError) as error:
            _log.warning("cannot use %s, so this mote's time may be wrong until a flight: %s", path, error)
            store.clock.is_in_doubt = True
            self._kept = store.clock.setting  # so that the file is left as it is
        self._noted = store.clock.setting
        # The flash has then not saved which held readings that doubt touches.
        self.has_left_a_doubt = self._is_flash_in_doubt and store.clock.is_in_doubt

    def note(self) -> None:
        """Call it at a doubt, and before each reply to the drone. That waits, so a change is written once."""
        store = self._store
        if store.clock.setting != self._noted:
            self._noted = store.clock.setting
            if store.saved_setting != self._noted:
                self._is_flash_in_doubt = True
            self._write_file()

    def tend(self) -> None:
        """Try again whatever has failed."""
        if self._is_flash_in_doubt and succeeds(self._store.save_setting, tries=1):
            self._is_flash_in_doubt = not succeeds(self._remove_file, tries=1)
        self._write_file()

    def _write_file(self) -> None:
        if self._is_flash_in_doubt and self._kept != self._noted:
            self._kept = None
            try:
                write_private(self._path, _line(self._noted) * _COPIES)
                self._kept = self._noted
            except (OSError, UserError) as error:
                _log.warning("a restart would undo the drone's setting of the clock, or a doubt: %s", error)

    def _remove_file(self) -> None:
        self._kept = None
        self._path.unlink(missing_ok=True)
        sync_folder(self._path.parent)


def _line(setting: int) -> bytes:
    correction_s, is_in_doubt, has_stepped = parse_setting(setting)
    word = b"%d%s%s" % (correction_s, b"?" * is_in_doubt, b"!" * has_stepped)
    return b"%s %08x\n" % (word, crc32(word))


def _parse(text: bytes) -> int:
    for digits, doubt, step, checksum in re.findall(rb"(-?\d+)(\??)(!?) ([0-9a-f]{8})", text):
        if crc32(digits + doubt + step) == int(checksum, 16):
            return pack_setting(int(digits), bool(doubt), bool(step))
    raise ValueError("it is damaged")
