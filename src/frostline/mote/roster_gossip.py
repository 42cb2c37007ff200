"""Passing a new roster from mote to mote. Hellos and beacons carry its version, and any mote may ask."""

from functools import partial

from frostline.formats.frames import RosterPart, RosterRequest
from frostline.mote.keys import MeshKeys
from frostline.mote.link.discovery import Discovery
from frostline.mote.link.layer import EVERYONE
from frostline.mote.link.retransmit import Retransmitter, RetryPolicy
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.roster import RosterStore
from frostline.mote.time.timers import STEP_S, Timers

_RETRIES = RetryPolicy(12)


class RosterGossip:
    """Fetches a newer roster from the neighbour that told of it, and serves this mote's own."""

    def __init__(
        self, radio: Transceiver, timers: Timers, discovery: Discovery, roster: RosterStore, keys: MeshKeys
    ) -> None:
        self._radio = radio
        self._timers = timers
        self._discovery = discovery
        self._roster = roster
        self._keys = keys
        self._retransmitter = Retransmitter(timers)
        self._wanted_version = 0

    def note_version(self, sender: int, version: int) -> None:
        own_version = self._roster.version
        if version < own_version:
            self._discovery.tell_version(sender)
        elif version > max(own_version, self._wanted_version) and self._can_take_roster:
            self._wanted_version = version
            ask = partial(self._radio.send, RosterRequest(sender), (sender,))
            self._retransmitter.start(ask, self._radio.paced(_RETRIES, sender), self._stop)

    @property
    def _can_take_roster(self) -> bool:
        return not self._keys.next_key and not self._roster.is_read_only

    def _stop(self) -> None:
        self._wanted_version = 0
        self._retransmitter.stop()

    def on_request(self, sender: int, request: RosterRequest) -> None:
        if request.to != self._radio.mote:
            return
        if self._radio.is_addressed:
            self._send_roster((sender,))
        else:
            self._timers.within(STEP_S / 2, self._send_roster)  # once for all who ask

    def _send_roster(self, to: tuple[int, ...] = EVERYONE) -> None:
        for part in self._roster.parts():
            self._radio.send(part, to)

    def on_part(self, sender: int, part: RosterPart) -> None:
        if not self._keys.next_key:  # or it came under a key that is being given up
            self.take_part(part)

    def take_part(self, part: RosterPart) -> None:
        if roster := self._roster.take(part):
            self._stop()
            self._roster.commit(roster)
            self._discovery.say_hello(2)
