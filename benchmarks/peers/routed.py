"""Two peers whose sources route each plain reading to some motes picked at random from the whole basin.

With `Copies` those keep it as it is. With `ErasureCode`, the decentralized erasure code of Dimakis,
Prabhakaran and Ramchandran, they add it with a random weight to their one codeword of its epoch.
"""

import math
import random

from benchmarks.peers.codeword import Codewords
from benchmarks.peers.oracle import Oracle
from benchmarks.peers.peer import Courier
from frostline.formats.survey import MoteConfig


def proven_copies(motes: int, readings_per_hour: int) -> int:
    """The 5 (n/k) ln k for which the erasure code's authors prove that k motes suffice."""
    return min(round(5 * motes / readings_per_hour * math.log(readings_per_hour)), motes - 1)


class _Scatter(Courier):
    def __init__(self, oracle: Oracle, config: MoteConfig, rng: random.Random, copies: int | None) -> None:
        super().__init__(oracle, config, rng)
        self._copies = copies or proven_copies(config.deployed, config.readings_per_hour)

    def _spread(self, reading: bytes, clock_s: float) -> None:
        self._keep(reading)
        others = self._rng.sample(range(self._config.deployed - 1), self._copies)
        self._post([reading], [other + (other >= self._config.mote) for other in others], clock_s)


class Copies(_Scatter):
    def __init__(self, oracle: Oracle, config: MoteConfig, rng: random.Random, copies: int) -> None:
        super().__init__(oracle, config, rng, copies)
        self._readings = bytearray()

    def handle_request(self, request: bytes, clock_s: float) -> list[bytes]:
        return [bytes(self._readings)]

    def _keep(self, frame: bytes) -> None:
        self._readings += frame


class ErasureCode(_Scatter):
    def __init__(
        self, oracle: Oracle, config: MoteConfig, rng: random.Random, copies: int | None = None
    ) -> None:
        super().__init__(oracle, config, rng, copies)
        self._codewords = Codewords(config.readings_per_hour, rng)

    def handle_request(self, request: bytes, clock_s: float) -> list[bytes]:
        return [self._codewords.pack_all()]

    def _keep(self, frame: bytes) -> None:
        self._codewords.mix_in_plain(frame)
