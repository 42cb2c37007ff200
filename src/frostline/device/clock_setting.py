"""The drone's correction of a mote's clock, kept in a file for as long as the flash will not take it."""

import logging
from contextlib import suppress
from pathlib import Path

from frostline.device.files import sync_folder, write_private
from frostline.errors import UserError
from frostline.formats.records import to_unsigned
from frostline.mote.storage.flash import succeeds
from frostline.mote.storage.store import Store

_log = logging.getLogger("frostline.mote")


class ClockSetting:
    """Make it as the mote boots, which puts a correction that was kept into effect."""

    def __init__(self, path: Path, store: Store) -> None:
        self._path = path
        self._store = store
        self._kept_s: int | None = None  # what the file says
        try:
            with suppress(FileNotFoundError):
                store.clock.correction_s = self._kept_s = int(path.read_text())
        except (OSError, ValueError) as error:
            _log.warning("cannot use %s, so this mote's time may be wrong until a flight: %s", path, error)

    def keep(self) -> None:
        """Put the correction on flash, or else in the file. Call it again in case both have failed."""
        store = self._store
        correction_s = store.clock.correction_s
        is_on_flash = to_unsigned(correction_s) == (store.state.correction_s if store.state else 0)
        try:
            if not (is_on_flash or succeeds(store.save_setting, tries=1)):
                if self._kept_s != correction_s:
                    write_private(self._path, str(correction_s).encode())
                    self._kept_s = correction_s
            elif self._path.exists():
                self._path.unlink()
                sync_folder(self._path.parent)
                self._kept_s = None
        except (OSError, UserError) as error:
            _log.warning("a restart would undo the drone's setting of the clock: %s", error)
