"""The dimensions of a batch, and what follows from them for frames and flash."""

from dataclasses import dataclass

from frostline.coding import gf65536
from frostline.coding.basis import Basis, full_rank
from frostline.formats.batch import batch_capacity
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote import seal_bound
from frostline.mote.source import PENDING_MIN
from frostline.mote.storage.index import codeword_footprint
from frostline.mote.storage.retention import (
    CAPACITY_BYTES,
    READING_FOOTPRINT,
    Retention,
    retention_s,
    spare_hours,
)

_OWN_BYTES = 2 * PENDING_MIN * READING_FOOTPRINT  # a mote's own pending readings, and as much for rosters
_INDEXED_S = 187 * HOUR_S  # of usual rounds fit the index, which is what a mote offers its neighbours


@dataclass(frozen=True, slots=True)
class BatchShape:
    """The parameters of the RLNC generation that a full batch is."""

    generation_size: int  # symbols in a batch, and so coefficients in a codeword
    symbol_bytes: int
    degree: int = 1  # bytes in a coefficient: 1 for GF(256), 2 for GF(65,536)

    @property
    def coefficient_bytes(self) -> int:
        """This is also the generation size as the drone sees it, over GF(256)."""
        return self.generation_size * self.degree

    @property
    def row_bytes(self) -> int:
        return self.coefficient_bytes + self.symbol_bytes

    @property
    def readings(self) -> int:
        return batch_capacity(self.generation_size, self.symbol_bytes)

    @property
    def footprint(self) -> int:
        return codeword_footprint(self.row_bytes)

    def spare_holders(self, holders: int) -> int:
        return seal_bound.spare_holders(holders, self.generation_size, self.degree)

    def is_fit_to_store(self, row: bytes) -> bool:
        """Whether it is dense, or need not be (seal_bound.py)."""
        size = self.generation_size
        coefficients = (row[at : self.coefficient_bytes : size] for at in range(size))
        return not seal_bound.is_dense(size, self.degree) or all(map(any, coefficients))

    def basis(self) -> Basis:
        return Basis(self.generation_size) if self.degree == 1 else gf65536.Gf65536Basis(self.generation_size)

    def full_rank(self, content: bytes) -> Basis:
        return (full_rank if self.degree == 1 else gf65536.full_rank)(self.generation_size, content)

    def gf256_rows(self, row: bytes) -> tuple[bytes, ...]:
        """A stored codeword over GF(256). Nothing if it cannot be one, or the drone would refuse it all."""
        if len(row) <= self.coefficient_bytes or len(row) % self.degree:
            return ()
        return (row,) if self.degree == 1 else gf65536.split(row, self.generation_size)

    def backbone_frames(self, readings_per_hour: int) -> float:
        """What it takes to pass on an hour's batches whole, over middling links."""
        return 1.5 * self.generation_size * (readings_per_hour / self.readings + 1)

    def hour_bytes(self, readings_per_hour: int) -> float:
        """The flash that an hour takes at a stripe's rate, with a part batch."""
        return (readings_per_hour / self.readings + 1) * self.footprint

    def longest_window_hours(self, readings_per_hour: int) -> int:
        """The longest that fits the flash, and the index of rounds in RAM."""
        flash_s = HOUR_S * (CAPACITY_BYTES - _OWN_BYTES) / self.hour_bytes(readings_per_hour)
        return int((min(flash_s, _INDEXED_S) - retention_s(0)) // HOUR_S)

    def retention(self, config: MoteConfig) -> Retention:
        period_s = retention_s(config.window_s)
        readings = config.readings_per_hour * period_s // HOUR_S
        flash_bytes = int(self.hour_bytes(config.stripe_readings_per_hour) * period_s / HOUR_S)
        return Retention(period_s, flash_bytes, readings, spare_hours(config.window_s // HOUR_S) * HOUR_S)
