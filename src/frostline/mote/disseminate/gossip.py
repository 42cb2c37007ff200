"""Coded gossip to full rank: the brief's own idea, at its plainest.

Whenever a mote learns something of a batch it may pass on a fresh mix of all that it knows, to whoever
listens. Those still short ask their feeder for more. Every mote reaches full rank before it stores its mix,
so the stored codewords are independent and uniformly random, which makes the seal easy to prove and dear.
"""

from collections.abc import Hashable

from frostline.coding.basis import Basis
from frostline.formats.frames import CODED_BYTES, Coded
from frostline.formats.survey import MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.base import Disseminator, OpenBatch
from frostline.mote.seal_bound import blind_at_full_rank, widest_batch

_WIDEST = 24  # more coefficients would leave too little of a frame for data
_VOICES = 1.5  # how many motes of a neighbourhood pass on each piece of news


class Gossip(Disseminator):
    sending_means_done = False

    @staticmethod
    def shape(config: MoteConfig) -> BatchShape:
        generation_size = widest_batch(
            config.stripe_motes, config.quorum, config.stripe_readings_per_hour, _WIDEST
        )
        return BatchShape(generation_size, CODED_BYTES - generation_size)

    @staticmethod
    def share_for(motes: int, shape: BatchShape, most_blind: int) -> int:
        return 0

    @staticmethod
    def most_blind(motes: int, shape: BatchShape, share: int) -> int:
        return blind_at_full_rank(motes, shape.generation_size)

    @staticmethod
    def rows_for(motes: int, config: MoteConfig) -> int:
        return Gossip.shape(config).generation_size

    def _row(self, body: bytes) -> bytes | None:
        return body if len(body) > self._width else None

    def _lacks(self, number: int, basis: Basis) -> int:
        return self._width - basis.rank

    def _need_of(self, peer: int) -> tuple[Hashable, int]:
        return None, self._width

    def _send(self, number: int, basis: Basis, peer: int, count: int) -> None:
        for _ in range(count):
            self._parts.radio.send(Coded(number, self._fresh_mix(basis)))

    def _learnt(self, number: int, basis: Basis) -> None:
        if self._parts.rng.random() * (len(self._parts.neighbours.table) + 1) < _VOICES:
            self._parts.radio.send(Coded(number, self._fresh_mix(basis)))

    def _pass_on(self, number: int, batch: OpenBatch) -> None:
        for peer in batch.owed:
            self._tree.prod(peer)

    def _narrow(self, batch: OpenBatch) -> None:
        pass  # whoever is still owed anything is owed all of it
