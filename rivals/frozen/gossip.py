"""Coded gossip to full rank: random linear network coding at its plainest.

Whenever a mote gains rank in a batch it may send a fresh combination of all that it knows, to whoever
listens. Those still short ask upstream for more. Every mote reaches full rank before it stores a combination,
so the stored codewords are independent and uniformly random. That makes the seal easy to prove, and costly.

The drone needs far fewer motes, but the busiest spend 791 mJ an hour against 99, so it is not the default
(journal/spreading.md). Use it as the baseline.
"""

from collections.abc import Hashable

from frostline.mote.disseminate.base import Branch, Disseminator, OpenBatch

from frostline.coding.basis import Basis
from frostline.formats.frames import CODED_BYTES, Coded
from frostline.formats.survey import MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.seal_bound import blind_at_full_rank, widest_batch

_GENERATION_SIZE_MAX = 24  # more coefficients would leave too little of a frame for data
_VOICES = 1.5  # how many motes of a neighbourhood pass on each innovative codeword


class Gossip(Disseminator):
    """The baseline, in which every codeword spells out its coefficients."""

    sending_means_done = False

    @staticmethod
    def choose_shape(config: MoteConfig) -> BatchShape:
        generation_size = widest_batch(
            config.stripe_motes, config.quorum, config.stripe_readings_per_hour, _GENERATION_SIZE_MAX
        )
        return BatchShape(generation_size, CODED_BYTES - generation_size)

    @staticmethod
    def motes_per_row(motes: int, shape: BatchShape, blind_allowed: int) -> int:
        return 0

    @staticmethod
    def blind_max(motes: int, shape: BatchShape, motes_per_row: int) -> int:
        return blind_at_full_rank(motes, shape.generation_size)

    @staticmethod
    def rows_for(motes: int, config: MoteConfig) -> int:
        return Gossip.shape(config).generation_size

    def _row(self, body: bytes) -> bytes | None:
        return body if len(body) > self._generation_size else None

    def _rank_deficit(self, number: int, basis: Basis) -> int:
        return self._generation_size - basis.rank

    def _need_of(self, peer: int) -> tuple[Hashable, int]:
        return None, self._generation_size

    def _send(self, number: int, basis: Basis, peer: int, count: int) -> None:
        for _ in range(count):
            self._radio.send(Coded(number, self._recode(basis), peer in self._peers.detoured))

    def _on_innovative(self, number: int, basis: Basis) -> None:
        if self._rng.random() * (len(self._radio.neighbours.table) + 1) < _VOICES:
            self._radio.send(Coded(number, self._recode(basis)))

    def _push(self, number: int, basis: Basis, peers: list[int]) -> None:
        for peer in peers:
            self._peers.probe(peer, 0)

    def _note_branch(self, peer: int, branch: Branch) -> None:
        pass

    def _narrow(self, batch: OpenBatch) -> None:
        pass  # a peer that needs anything needs all of it
