"""The daemon's radio. While the interface is down frames are lost, and the mote runs on as if cut off."""

import logging
from collections.abc import Callable
from typing import Any

from frostline.device.host import Host
from frostline.device.radio import BROADCAST, Radio, RadioDown

CHECK_EVERY_REAL_S = 2.0

_log = logging.getLogger("frostline.mote")


def note_trouble(before: str, now: str) -> str:
    """Log a change in why the radio is down, and return `now`. Either is empty if it is up."""
    if now and now != before:
        _log.error("the radio is down: %s. No reading seals until it is back", now)
    elif before and not now:
        _log.warning("the radio is up again")
    return now


class RadioPort:
    """Keeps a radio open if it can be, and gives each frame and its sender to `take`."""

    def __init__(
        self, host: Host[Any], open_radio: Callable[[], Radio], take: Callable[[int, bytes], None]
    ) -> None:
        self.trouble = ""  # why it is down, if it is
        self._host = host
        self._open_radio = open_radio
        self._take = take
        self._radio: Radio | None = None
        self._check()

    def send(self, frames: list[bytes], to: int = BROADCAST) -> None:
        try:
            for frame in frames:
                if self._radio:
                    self._radio.send(frame, to)
        except RadioDown as error:
            self._note_down(error)

    def _receive(self) -> None:
        try:
            received = self._radio.receive() if self._radio else None
        except RadioDown as error:
            self._note_down(error)
        else:
            if received:
                self._take(*received)

    def _check(self) -> None:
        self._host.later(CHECK_EVERY_REAL_S, self._check)
        try:
            if self._radio:
                self._radio.check()
                return
            self._radio = self._open_radio()
        except RadioDown as error:
            self._note_down(error)
            return
        self._host.watch(self._radio.fileno(), self._receive)
        self.trouble = note_trouble(self.trouble, "")

    def _note_down(self, error: RadioDown) -> None:
        if self._radio:
            self._host.unwatch(self._radio.fileno())
            self._radio.close()
            self._radio = None
        self.trouble = note_trouble(self.trouble, str(error))
