"""Plain flooding with Trickle suppression, as MPL does it (RFC 7731). Every mote keeps every reading.

A mote that hears a new reading opens a Trickle interval for it (RFC 6206). At a random time in its second
half it sends the reading, unless it has heard it again meanwhile. That alone lets a flood die out, so MPL's
control messages start the timer anew when a neighbour lacks a reading. Here the oracle does, for nothing.
"""

import random

from benchmarks.peers.oracle import Oracle
from benchmarks.peers.peer import Peer
from frostline.formats.survey import MoteConfig

_INTERVAL_S = 1.0  # two hundred airtimes, so that neighbours seldom decide to send at once
_REPAIR_AFTER_S = 2 * _INTERVAL_S  # by then the flood has moved on, and has left behind whom it will


class Flood(Peer):
    def __init__(self, oracle: Oracle, config: MoteConfig, rng: random.Random) -> None:
        super().__init__(oracle, config, rng)
        self._heard_s: dict[bytes, float] = {}  # when each reading was last heard

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        if frame in self._heard_s:
            self._heard_s[frame] = clock_s
        else:
            self._spread(frame, clock_s)

    def handle_request(self, request: bytes, clock_s: float) -> list[bytes]:
        return [b"".join(self._heard_s)]

    def _spread(self, reading: bytes, clock_s: float) -> None:
        self._heard_s[reading] = clock_s
        self._oracle.note_holder(self._config.mote, reading)
        self._open_interval(reading, clock_s, repair=False)

    def _open_interval(self, reading: bytes, start_s: float, repair: bool) -> None:
        self._at(start_s + self._rng.uniform(0.5, 1) * _INTERVAL_S, self._decide, reading, start_s, repair)

    def _decide(self, reading: bytes, start_s: float, repair: bool, clock_s: float) -> None:
        wanted = self._oracle.a_neighbour_lacks(self._config.mote, reading)
        if self._heard_s[reading] <= start_s and (wanted or not repair):
            self.outbox.append(reading)
        if wanted:
            self._open_interval(reading, clock_s + _REPAIR_AFTER_S, repair=True)
