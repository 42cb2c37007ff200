"""The dimensions of a *batch*, which is a group of readings that are coded together.

A batch is cut into equal *symbols*. A *codeword* is a weighted sum of those, and its *coefficients* are the
weights.
"""

from dataclasses import dataclass

from frostline.formats.batch import batch_capacity, trimmed_capacity
from frostline.formats.named import named


@named("generation_size symbol_bytes degree")
@dataclass(frozen=True, slots=True)
class BatchShape:
    """The size of a full batch, as a generation of the network code: how many symbols, of how many bytes."""

    generation_size: int  # symbols in a batch, and so coefficients in a codeword
    symbol_bytes: int
    degree: int = 1  # bytes in a coefficient: 1 for GF(256), 2 for GF(65,536)

    @property
    def coefficient_bytes(self) -> int:
        """The bytes that a codeword's coefficients take. Over GF(256), that is one for each symbol."""
        return self.generation_size * self.degree

    @property
    def row_bytes(self) -> int:
        return self.coefficient_bytes + self.symbol_bytes

    @property
    def readings(self) -> int:
        """The number of readings that a batch holds at least, whatever their payloads."""
        return batch_capacity(self.generation_size, self.symbol_bytes)

    def readings_of(self, record_bytes: int) -> int:
        """The number of readings that a batch holds if their payloads have this mean length."""
        return trimmed_capacity(self.generation_size, self.symbol_bytes, record_bytes)

    def backbone_frames(self, readings_per_hour: int) -> float:
        """The frames that a relay needs to pass on all of an hour's batches, over links of
        middling quality.
        """
        return 1.5 * self.generation_size * (readings_per_hour / self.readings + 1)
