"""Designs that lost to `guided`, kept runnable. journal/spreading.md and journal/sharing-the-load.md have
their figures."""

from frostline.coding import outer
from frostline.coding.basis import Basis
from frostline.formats.survey import MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.guided import FULL_RANK, Guided


class Whole(Guided):
    """Every batch goes whole down every link of the tree. The strongest code, and dear."""

    @staticmethod
    def share_for(motes: int, shape: BatchShape, most_blind: int) -> int:
        return FULL_RANK

    @staticmethod
    def rows_for(motes: int, config: MoteConfig) -> int:
        return Guided.shape(config).generation_size


class Unmixed(Guided):
    """Each mote stores its row of the outer code as it is. Nothing is left to chance, so a share can be a
    little larger, but nothing overheard helps the drone."""

    @staticmethod
    def share_for(motes: int, shape: BatchShape, most_blind: int) -> int:
        share = min(most_blind // max(shape.generation_size - 1, 1), motes)
        return share if share * outer.rows_in(shape.degree) >= motes else FULL_RANK

    @staticmethod
    def most_blind(motes: int, shape: BatchShape, share: int) -> int:
        return (shape.generation_size - 1) * share if share else Guided.most_blind(motes, shape, share)

    def _to_store(self, basis: Basis) -> bytes:
        own = self._run_of(self._plan.position, 1)
        coefficients = outer.row(own.first, self._width, self._degree)
        data = basis.express(coefficients) if own.rows else None
        return coefficients + data if data else super()._to_store(basis)


class Unpriced(Guided):
    """A new shortest-path tree from a new root each round, with no regard to who has spent what."""

    minds_load = False
