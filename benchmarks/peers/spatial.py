"""In-network coding by spatial gossip, after Albano and Gao.

Each mote holds one codeword an epoch, at first only of its own readings. Once the epoch is over, it gossips
for a fixed number of rounds: it picks a mote at distance r with a chance that falls as 1/r³ and routes its
codeword there, and that mote adds it, with a random weight, to its own.

The paper counts messages, not bytes, and at k = 800 a codeword fills eight frames. With `free_coefficients`
the oracle carries the coefficients, and one frame is enough.
"""

import math
import random
import struct
from collections import defaultdict

import numpy as np

from benchmarks.peers.codeword import Codewords, unpack
from benchmarks.peers.oracle import Oracle
from benchmarks.peers.peer import Courier
from frostline.formats.survey import FRAME_BYTES, HOUR_S, PAYLOAD_BYTES, MoteConfig
from frostline.sim.scenario.placement import AREA_PER_MOTE_M2

_GOSSIP_S = 50 * 60  # all rounds of an epoch, and their retries, end within the next
# r is 1 + distance / spacing, or close pairs would talk to none else.
_SPACING_M = math.sqrt(AREA_PER_MOTE_M2)
_PIECE = struct.Struct(">HBBB")  # the gossiper, its count of messages, this piece's place, and how many


class SpatialGossip(Courier):
    def __init__(
        self,
        oracle: Oracle,
        config: MoteConfig,
        rng: random.Random,
        rounds: int,
        free_coefficients: bool = False,
    ) -> None:
        super().__init__(oracle, config, rng)
        self._rounds, self._free_coefficients = rounds, free_coefficients
        self._codewords = Codewords(config.readings_per_hour, rng)
        self._pieces: dict[tuple[int, int], dict[int, bytes]] = defaultdict(dict)
        self._sent = 0
        distances_m = np.hypot(*(oracle.positions_m - oracle.positions_m[config.mote]).T)
        chances = (1 + distances_m / _SPACING_M) ** -3
        chances[config.mote] = 0
        self._chances_so_far = chances.cumsum()
        self._at(HOUR_S, self._plan_rounds, 0)

    def handle_request(self, request: bytes, clock_s: float) -> list[bytes]:
        return [self._codewords.pack_all()]

    def _spread(self, reading: bytes, clock_s: float) -> None:
        self._codewords.mix_in_plain(reading)

    def _plan_rounds(self, epoch: int, clock_s: float) -> None:
        for turn in range(self._rounds):
            self._at(clock_s + (turn + self._rng.random()) * _GOSSIP_S / self._rounds, self._gossip, epoch)
        self._at(clock_s + HOUR_S, self._plan_rounds, epoch + 1)

    def _gossip(self, epoch: int, clock_s: float) -> None:
        if epoch not in self._codewords.rows:
            return
        self._sent = (self._sent + 1) % 256
        packed, size = self._codewords.pack(epoch), FRAME_BYTES - _PIECE.size
        aired = packed[-PAYLOAD_BYTES:] if self._free_coefficients else packed
        starts = range(0, len(aired), size)
        frames = [
            _PIECE.pack(self._config.mote, self._sent, place, len(starts)) + aired[start : start + size]
            for place, start in enumerate(starts)
        ]
        if self._free_coefficients:
            self._oracle.whispers[frames[0]] = packed[:-PAYLOAD_BYTES]
        partner = self._chances_so_far.searchsorted(self._rng.random() * self._chances_so_far[-1], "right")
        self._post(frames, [int(partner)], clock_s)

    def _keep(self, frame: bytes) -> None:
        gossiper, message, place, count = _PIECE.unpack_from(frame)
        pieces = self._pieces[gossiper, message]
        pieces[place] = self._oracle.whispers.pop(frame, b"") + frame[_PIECE.size :]
        if len(pieces) == count:
            del self._pieces[gossiper, message]
            packed = b"".join(pieces[place] for place in range(count))
            self._codewords.mix_in(*next(unpack(packed, self._config.readings_per_hour)))
