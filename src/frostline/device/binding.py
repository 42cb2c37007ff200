"""Which board a mote's id belongs to: the one whose radio has the address (EUI-64) in the mote's settings.

A seal that counted a copy of a mote would be missing from the original. So provisioning binds each id to one
address, for good. On any other radio the daemon is *another board*: it keeps out of the mesh, takes no
reading, and only gives the drone what its flash holds. The address is in the folder and not on the flash, so
it outlasts a wipe. A second file, `bound.toml`, makes it outlast new settings too.

Three cases need more than the address (journal/one-id-one-board.md):

- A folder that was provisioned with no address is for a bench, and runs only on a bench's radio.
- A board whose radio is missing has no address to compare. It cannot vote, and it takes readings only if its
  folder has not been copied since it was provisioned, or since it last ran on its own radio (stamp.py).
- An id may have been bound twice: from a backup of the survey, or by an earlier release. The drone tells each
  board the address that it met first, and a board that has another is *dismissed*: it takes that address in
  place of its own.
"""

import logging
import secrets
from contextlib import suppress
from dataclasses import replace
from math import inf

from frostline.device.clock import uptime_s
from frostline.device.eui64 import EUI64_BYTES, emulated_eui64, name_eui64, pack_eui64
from frostline.device.folder import MoteFolder
from frostline.device.settings_file import MoteSettings, read_settings, write_settings
from frostline.device.stamp import is_from_before_stamps, is_stamped, stamp, unstamp
from frostline.errors import UserError
from frostline.formats.survey import DIRECT
from frostline.formats.visit import MARK_BYTES, WHICH_BOARD
from frostline.mote.state import State
from frostline.mote.store.registers import DISMISSED

_FLIGHT_REAL_S = 3600.0  # a visit within so long may have been of the flight that is calling now

_log = logging.getLogger("frostline.mote")


class Binding:
    """Decides whether this board is the one that its mote's id is bound to.

    `is_on_udp` means a bench's radio.
    """

    def __init__(self, folder: MoteFolder, settings: MoteSettings, is_on_udp: bool = False) -> None:
        self._folder = folder
        self._is_on_udp = is_on_udp
        earlier = _read_bound(folder, settings)
        self._written = {folder.bound_settings: earlier, folder.settings: settings}  # in the order of writing
        self._settings = _bound_as(earlier, settings)
        self._is_stamped = is_stamped(folder) or is_from_before_stamps(folder)
        self._found: str | None = None  # the radio's address, once this process has seen a radio
        self._state: State | None = None
        self._visited_s = -inf  # by the uptime
        self._logged = ""

    def attach(self, state: State) -> None:
        """Connect to the mote as it boots, and apply any dismissal that its flash has kept and the disk
        lacks.
        """
        self._state = state
        self._give_way_to(state.store.registers.get(DISMISSED))
        self._settle()

    def check(self, eui64: str) -> None:
        """Compare the radio's address with the bound one.

        Call this before the radio is used. UDP may have none.
        """
        self._found = eui64
        if self._is_on_udp and self._is_stamped and not self._settings.eui64:
            self._settings = replace(self._settings, eui64=eui64)
        self._settle()

    @property
    def is_another_board(self) -> bool:
        if self._found is None:
            return not self._is_stamped
        return self._found != (self._settings.eui64 or self._bench_eui64())

    @property
    def wants_visit(self) -> bool:
        """Whether to answer a drone that says it has already visited this id, since it may have met a
        duplicate board.
        """
        return bool(self._state and self._state.is_disowned) or uptime_s() > self._visited_s + _FLIGHT_REAL_S

    @property
    def trouble(self) -> str:
        """A message on why this board may take no reading, or an empty string if it may."""
        if not self.is_another_board:
            return ""
        mote, bound, found = self._settings.config.mote, self._settings.eui64, self._found
        if found is None:
            return "unknown board: its folder was copied or moved here, so it must first see its own radio"
        if not bound:
            return (
                f"unknown board: mote {mote} is bound to no radio. If this is its only board, run `frostline"
                f" provision SURVEY --motes {mote} --again --eui64s FILE --out DIR` with the row"
                f" {mote},{found} in that file, and restart with the new mote.toml"
            )
        return (
            f"another board: mote {mote} is bound to the radio {bound}, and this one"
            f" {f'is {found}' if found else 'has no EUI-64'}. It only gives the drone what its flash holds."
            " Fly over it, then give it a new id with `frostline provision --add`"
        )

    def answer_drone(self, raw: bytes) -> bytes:
        """The reply to a `BoardRequest`. To ask again changes nothing."""
        if raw == WHICH_BOARD:
            return bytes.fromhex(self._settings.dismissal) if self.is_another_board else b""
        self._visited_s = uptime_s()
        if self._settings.is_move_untold and not self.is_another_board:
            self._tell_of_move(raw)
        elif not self.is_another_board and self._give_way_to(raw):
            self._settle()
        return bytes([self.is_another_board]) + pack_eui64(self._found or "")

    def tend(self) -> None:
        """Save which radio the mote's id is bound to, on the disk and the flash, if an earlier try has failed
        or is due.
        """
        settings = self._settings
        if self._state and settings.dismissal and self._found is not None and self.is_another_board:
            with suppress(OSError):  # the flash has logged it
                self._state.store.registers.update(DISMISSED, pack_eui64(settings.eui64))
        for path, written in self._written.items():
            if settings.eui64 and written != settings:
                with suppress(OSError, UserError):
                    write_settings(path, settings)
                    self._written[path] = settings

    def _bench_eui64(self) -> str:
        config = self._settings.config
        return "" if config.link_layer == DIRECT else emulated_eui64(config.mote)

    def _tell_of_move(self, raw: bytes) -> None:
        """Record that a drone has met the mote since an earlier release moved it to this board.

        `raw` is the address of the radio that the drone knew. The mote has left that one, so a drone whose
        archive is a backup cannot dismiss this board with it either.
        """
        left = {*self._settings.moved_between, *[name_eui64(raw)] * (len(raw) == EUI64_BYTES)}
        self._settings = replace(self._settings, moved_between=tuple(sorted(left)), is_move_untold=False)
        self.tend()

    def _give_way_to(self, raw: bytes) -> bool:
        """Dismiss this board if the drone has met the same mote id on another radio. Return whether it did.

        `raw` is the address of the radio that the drone met first.
        """
        settings = self._settings
        known = name_eui64(raw) if len(raw) == EUI64_BYTES else ""
        if known in ("", settings.eui64 or self._found, *settings.moved_between):
            return False
        dismissal = secrets.token_hex(MARK_BYTES)
        self._settings = replace(settings, eui64=known, dismissal=dismissal, is_move_untold=False)
        self._is_stamped = False
        return True

    def _settle(self) -> None:
        """Tell the booted mote whether this board is a duplicate, and save and log that."""
        if not self._state:
            return
        self._state.is_on_another_board = self.is_another_board
        self.tend()
        if self.is_another_board:
            unstamp(self._folder)
        elif self._found:
            stamp(self._folder)
        if self._found is not None and self._logged != (said := self.trouble or self._found):
            self._logged = said
            if self.trouble:
                _log.error("%s", said)
            else:
                _log.info(
                    "mote %d is on the radio %s, to which it is bound", self._settings.config.mote, said
                )


def _read_bound(folder: MoteFolder, settings: MoteSettings) -> MoteSettings | None:
    """This mote's settings as the daemon last saved them in `bound.toml`, or None if the folder has none."""
    path = folder.bound_settings
    if not path.exists():
        return None
    try:
        earlier = read_settings(path)
    except UserError:
        _log.warning("%s cannot be used, so only the settings say which radio is this mote's", path)
        return None
    return earlier if earlier.config.own_key == settings.config.own_key else None


def _bound_as(earlier: MoteSettings | None, settings: MoteSettings) -> MoteSettings:
    """The new `settings`, but with the radio address of the `earlier` ones, if those had any.

    So new settings never move a mote's id to another board.
    """
    if not (earlier and earlier.eui64):
        return settings
    return replace(
        settings,
        eui64=earlier.eui64,
        moved_between=earlier.moved_between,
        dismissal=earlier.dismissal,
        is_move_untold=earlier.is_move_untold,
    )
