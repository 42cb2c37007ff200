"""An id is bound to one radio, by the EUI-64 in its settings, so that a copy of its folder cannot run.

No protocol can tell a perfect copy from its original, and a seal that counted one would be missing from the
other. The binding is in the settings and not on the flash, so it outlasts a wipe and a rollback.
It outlasts new settings too: a second file has it, which is written first and so is never the older.

A folder that was copied before it was bound binds itself anew. So the drone keeps the radio too, and tells it
to each board that it meets. One with another radio is *dismissed*, unless it is said to have moved.
It then takes no reading and casts no vote, but runs on, through any restart, until a drone has emptied it.
What the disk does not take is written again until it does. Meanwhile the flash keeps a dismissal, and the
daemon does not leave.

A board with no radio cannot tell whose it is. It can neither vote nor seal, and so it takes readings. If its
radio then proves to be another, it is dismissed, so that those readings still reach the drone.
The flash keeps that too, while the disk does not.
"""

import logging
import secrets
from contextlib import suppress
from dataclasses import replace
from math import inf
from pathlib import Path
from typing import NoReturn

from frostline.device.clock import uptime_s
from frostline.device.eui64 import EUI64_BYTES, is_from_a_maker, name_eui64, pack_eui64
from frostline.device.folder import MoteFolder
from frostline.device.settings_file import MoteSettings, read_settings, write_settings
from frostline.errors import UserError
from frostline.formats.visit import EMPTIED, MARK_BYTES, WHICH_BOARD
from frostline.mote.state import State
from frostline.mote.store.registers import DISMISSED

_FLIGHT_REAL_S = 3600.0  # a visit within so long may have been of the flight that is calling now

_LOGGED_BLIND = b"\x01"  # in the flash's register, in place of a radio

_log = logging.getLogger("frostline.mote")


class Binding:
    """`moved_to` is the operator's word that the mote now has the radio with that EUI-64, and no other."""

    def __init__(self, path: Path, settings: MoteSettings, moved_to: str | None = None) -> None:
        copy = MoteFolder(path.parent).bound_settings
        earlier = _read_earlier(copy, settings)
        self._written = {copy: earlier, path: settings}  # in the order of writing
        self._settings = settings = _bound_as(earlier, settings)
        self._moved_to = moved_to
        self._has_moved = False  # by that word, in this process
        self._unbound_on = ""  # the EUI-64 for which that was last logged
        self._found: str | None = None  # the radio's, once this process has seen one
        self._state: State | None = None
        self._visited_s = -inf  # by the uptime
        self._is_unwritten = False  # the disk lacks something that must be kept
        self.is_dismissed = settings.owes_drone

    def recall(self, mark: bytes) -> None:
        """What the flash has kept in its register. Call it before the first `check`."""
        if mark and (mark == _LOGGED_BLIND or mark == pack_eui64(self._settings.eui64)):
            self._settings, self._is_unwritten = replace(self._settings, has_logged_blind=True), True

    def attach(self, state: State) -> None:
        """As the mote boots."""
        self._state = state
        mark = state.store.registers.get(DISMISSED)
        known = name_eui64(mark) if len(mark) == EUI64_BYTES else ""
        if known not in ("", *self._settings.moved_between) and not self._has_moved:
            self._give_way_to(known)
        self._set_dismissed(self.is_dismissed)

    def tend(self) -> None:
        """Try again whatever has failed."""
        if self._is_unwritten:
            with suppress(OSError, UserError):
                self._write(self._settings)
        self._mark_flash()

    def _mark_flash(self) -> None:
        if self._state:
            settings = self._settings
            mark = (
                pack_eui64(settings.eui64) if self.is_dismissed else _LOGGED_BLIND * settings.has_logged_blind
            )
            with suppress(OSError):  # the flash has logged it
                self._state.store.registers.update(DISMISSED, mark if self._is_unwritten else b"")

    def _set_dismissed(self, is_dismissed: bool) -> None:
        self.is_dismissed = is_dismissed
        if self._state:
            self._state.is_on_another_board = is_dismissed

    @property
    def wants_visit(self) -> bool:
        """Even from a drone that has done with its id, since that must have met another board."""
        is_twin = self._state is not None and self._state.is_disowned and not self.is_dismissed
        return self._settings.owes_drone or is_twin or uptime_s() > self._visited_s + _FLIGHT_REAL_S

    @property
    def may_leave(self) -> bool:
        return self.is_dismissed and not (self._settings.owes_drone or self._is_unwritten)

    @property
    def trouble(self) -> str:
        """Why the mote may take no reading, if so."""
        return self._refusal() if self.is_dismissed else ""

    def note_reading(self) -> None:
        """Call it before a reading is taken."""
        if self._found is None and self._settings.eui64 and not self._settings.has_logged_blind:
            self._keep(replace(self._settings, has_logged_blind=True))

    def check(self, eui64: str) -> None:
        """Call it before the radio is used. Raises `UserError` if the id is another's. It may have none."""
        self._found = eui64
        if self.may_leave:
            self.leave()
        if self._settings.word == "stale" and eui64 != self._moved_to:
            self._keep(replace(self._settings, word="none"))
        settings, bound = self._settings, self._settings.eui64
        is_taken = eui64 == bound and eui64 in settings.moved_between  # a word may stay in a unit's file
        if eui64 == self._moved_to and settings.word != "stale" and not is_taken:
            self._bind(replace(self._having_had(bound, eui64), eui64=eui64, word="given"))
            self._has_moved = True
        elif eui64 == bound:
            if settings.owes_drone:
                self._bind(settings)
            elif bound:
                self._keep(replace(settings, has_logged_blind=False))
        elif settings.owes_drone or settings.has_logged_blind:
            self._dismiss(settings)
            _log.error("this runs only until the drone has fetched what it holds: %s", self._refusal())
        elif bound:
            self.leave()
        elif not is_from_a_maker(eui64):
            self._note_unbound(eui64, "it is no maker's, and the radio may draw another at each boot")
        else:
            try:
                self._bind(replace(settings, eui64=eui64))
            except (OSError, UserError) as error:  # or a disk that fails would stop the readings
                self._note_unbound(eui64, str(error))

    def answer_drone(self, raw: bytes) -> bytes:
        """The reply to a `BoardRequest`. To ask again changes nothing."""
        settings, found = self._settings, self._found or ""
        if raw == WHICH_BOARD:
            return bytes.fromhex(settings.dismissal) if self.is_dismissed else b""
        known = name_eui64(raw) if len(raw) == EUI64_BYTES else ""
        if known and known == found and not settings.eui64:  # so the address is a lasting one
            self._keep(settings := replace(settings, eui64=found))
        own = found if found == settings.eui64 or is_from_a_maker(found) else ""
        self._visited_s = uptime_s()
        if raw == EMPTIED:
            self._keep(replace(settings, owes_drone=False))
        elif settings.word == "given":
            self._keep(replace(self._having_had(known), word="none"))
        elif known not in ("", own, *settings.moved_between) and not self.is_dismissed:
            self._give_way_to(known)
        return bytes([self.is_dismissed]) + pack_eui64(own)

    def leave(self) -> NoReturn:
        raise UserError(self._refusal())

    def _having_had(self, *eui64s: str) -> MoteSettings:
        """A drone whose archive is a backup may still have one of these, and must not dismiss the mote."""
        had = {*self._settings.moved_between, *eui64s} - {""}
        return replace(self._settings, moved_between=tuple(sorted(had)))

    def _bind(self, settings: MoteSettings) -> None:
        self._write(settings := replace(settings, owes_drone=False, has_logged_blind=False))
        self._settings = settings
        self._set_dismissed(False)
        _log.info("mote %d is now bound to the radio %s", settings.config.mote, settings.eui64)

    def _give_way_to(self, known: str) -> None:
        is_overruled = self._moved_to in self._settings.moved_between
        self._dismiss(replace(self._settings, eui64=known, word="stale" if is_overruled else "none"))
        _log.error("the drone has met this mote on the radio %s, so this board is not it", known)

    def _dismiss(self, settings: MoteSettings) -> None:
        if not self.is_dismissed:
            settings = replace(settings, dismissal=secrets.token_hex(MARK_BYTES))
        self._set_dismissed(True)
        self._keep(replace(settings, owes_drone=True, has_logged_blind=False))

    def _write(self, settings: MoteSettings) -> None:
        for path, written in self._written.items():
            if written != settings:
                self._written[path] = None  # a write that fails may have landed
                write_settings(path, settings)
                self._written[path] = settings
        self._is_unwritten = False
        self._mark_flash()

    def _keep(self, settings: MoteSettings) -> None:
        self._settings = settings
        try:
            self._write(settings)
        except (OSError, UserError) as error:
            _log.error("the disk has yet to take what is known of this mote's radio: %s", error)
            self._is_unwritten = True
            self._mark_flash()

    def _note_unbound(self, eui64: str, why: str) -> None:
        if eui64 != self._unbound_on:
            self._unbound_on = eui64
            _log.warning("this mote is not bound to the radio %s, so a copy of it could run: %s", eui64, why)

    def _refusal(self) -> str:
        settings, eui64 = self._settings, self._found
        found = f"this one is {eui64}" if eui64 else "this one has no EUI-64"
        word = f"--moved-to {eui64}" if eui64 else "--radio udp:PORT@EUI64 and --moved-to EUI64"
        if settings.word == "stale":
            word += " anew, after one start without it, since the drone has overruled it"
        return (
            f"another board: mote {settings.config.mote} is bound to the radio {settings.eui64},"
            f" and {found}. Two devices under one id make false seals. If the mote has moved here, and will"
            f" never run on its old board again, give {word}; if not, provision this board with --add"
        )


def _read_earlier(path: Path, settings: MoteSettings) -> MoteSettings | None:
    """This mote's settings as they were last bound, if the folder has them."""
    if not path.exists():
        return None
    try:
        earlier = read_settings(path)
    except UserError:
        _log.warning("%s cannot be used, so only the settings say which radio is this mote's", path)
        return None
    return earlier if earlier.config.own_key == settings.config.own_key else None


def _bound_as(earlier: MoteSettings | None, settings: MoteSettings) -> MoteSettings:
    """New settings replace a binding only if the operator has named a radio that the mote never had."""
    named = "" if settings.is_recalled else settings.eui64
    if not earlier or named not in ("", earlier.eui64, *earlier.moved_between):
        return settings
    return replace(
        settings,
        eui64=earlier.eui64,
        moved_between=earlier.moved_between,
        word=earlier.word,
        owes_drone=earlier.owes_drone,
        dismissal=earlier.dismissal,
        has_logged_blind=earlier.has_logged_blind,
    )
