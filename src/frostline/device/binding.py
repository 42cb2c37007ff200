"""An id is bound to one radio, by the EUI-64 in its settings, so that a copy of its folder cannot run.

No protocol can tell a perfect copy from its original, and a seal that counted one would be missing from the
other. The binding is in the settings and not on the flash, so it outlasts a wipe and a rollback.
"""

import logging
from dataclasses import replace
from pathlib import Path

from frostline.device.eui64 import is_from_a_maker
from frostline.device.settings_file import MoteSettings, write_settings
from frostline.errors import UserError

_log = logging.getLogger("frostline.mote")


class Binding:
    """`moved_to` is the operator's word that the mote now has the radio with that EUI-64, and no other."""

    def __init__(self, path: Path, settings: MoteSettings, moved_to: str | None = None) -> None:
        self._path = path
        self._settings = settings
        self._moved_to = moved_to
        self._unbound_on = ""  # the EUI-64 for which that was last logged

    def check(self, eui64: str) -> None:
        """Call it before the radio is used. Raises `UserError` if the id is another's. It may have none."""
        bound = self._settings.eui64
        if eui64 == bound:
            return
        if eui64 == self._moved_to:
            self._bind(eui64)
        elif bound:
            raise UserError(self._refusal(eui64))
        elif not is_from_a_maker(eui64):
            self._note_unbound(eui64, "it is no maker's, and the radio may draw another at each boot")
        else:
            try:
                self._bind(eui64)
            except (OSError, UserError) as error:  # or a disk that fails would stop the readings
                self._note_unbound(eui64, str(error))

    def _bind(self, eui64: str) -> None:
        settings = replace(self._settings, eui64=eui64)
        write_settings(self._path, settings)
        self._settings = settings
        _log.info("mote %d is now bound to the radio %s", settings.config.mote, eui64)

    def _note_unbound(self, eui64: str, why: str) -> None:
        if eui64 != self._unbound_on:
            self._unbound_on = eui64
            _log.warning("this mote is not bound to the radio %s, so a copy of it could run: %s", eui64, why)

    def _refusal(self, eui64: str) -> str:
        found = f"this one is {eui64}" if eui64 else "this one has no EUI-64"
        word = f"--moved-to {eui64}" if eui64 else "--radio udp:PORT@EUI64 and --moved-to EUI64"
        return (
            f"another board: mote {self._settings.config.mote} is bound to the radio {self._settings.eui64},"
            f" and {found}. Two devices under one id make false seals. If the mote has moved here, and will"
            f" never run on its old board again, give {word}; if not, provision this board with --add"
        )
