"""Designs that lost to `guided`, kept runnable. journal/spreading.md and journal/sharing-the-load.md have
their figures, which are of the ideal radio. Use one only to measure what its idea is worth."""

from frostline.mote.disseminate.guided import FULL_RANK, Guided

from frostline.coding import outer
from frostline.coding.basis import Basis
from frostline.formats.survey import MoteConfig
from frostline.mote.batch_shape import BatchShape


class Whole(Guided):
    """Every batch goes whole down every link of the tree. The strongest code, and costly.

    The worst patch needs 219 motes against 724, but the busiest spend 692 mJ an hour against 99.
    """

    @staticmethod
    def motes_per_row(motes: int, shape: BatchShape, blind_allowed: int) -> int:
        return FULL_RANK

    @staticmethod
    def rows_for(motes: int, config: MoteConfig) -> int:
        return Guided.shape(config).generation_size


class Unmixed(Guided):
    """Each mote stores its row of the outer code as it is. Nothing is left to chance, so a row can serve a
    few more motes, but nothing overheard helps the drone.

    It saves 4% of the energy, but its worst patch needs 793 motes against 724.
    """

    @staticmethod
    def motes_per_row(motes: int, shape: BatchShape, blind_allowed: int) -> int:
        most = min(blind_allowed // max(shape.generation_size - 1, 1), motes)
        return most if most * outer.rows_in(shape.degree) >= motes else FULL_RANK

    @staticmethod
    def blind_max(motes: int, shape: BatchShape, motes_per_row: int) -> int:
        return (
            (shape.generation_size - 1) * motes_per_row
            if motes_per_row
            else Guided.blind_max(motes, shape, motes_per_row)
        )

    def _to_store(self, basis: Basis) -> bytes:
        own = self._rows_of(self._assignment.own_index, 1)
        coefficients = outer.row(own.first, self._generation_size, self._shape.degree)
        data = basis.express(coefficients) if own.rows else None
        return coefficients + data if data else super()._to_store(basis)


class Unpriced(Guided):
    """A new shortest-path tree from a new root each round, with no regard to who has spent what.

    It saves the mean mote 6%, but the busiest spend 212 mJ an hour against 98.
    """

    is_load_aware = False


class BeaconsOnly(Guided):
    """Links are estimated from beacons and from answers alone, as on a radio that overhears nothing.

    It made no difference beyond the seeds' spread (journal/rough-ground.md).
    """

    numbers_overheard = False
