"""What a mote keeps of a round: its seeded sums of exactly the rows that it is due (coding/shares.py).

What else it overheard is left out, since the drone could not know its weights.
"""

from frostline.coding.shares import sums_of, weights_of
from frostline.formats.frames import Assignment, RoundName
from frostline.formats.share import pack_shares
from frostline.formats.survey import MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.thin_bound import Plan


class ShareMaker:
    """One mote's share of one round, as its batches come in."""

    def __init__(
        self, config: MoteConfig, shape: BatchShape, name: RoundName, assignment: Assignment
    ) -> None:
        plan = Plan(assignment.indexed, shape, assignment.motes_per_row)
        self.held = 0  # as a bitmap of batches
        self._coding = plan.coding
        self._row = plan.row_of(assignment.own_index % assignment.indexed)
        self._max_age_hours = assignment.max_age_hours
        self._weights = weights_of(config.mesh_key, name.pack(), config.mote, plan.coding)
        self._parts = [b""] * assignment.batches

    def add(self, number: int, solved: bytes) -> None:
        """Take what `Rows.own_symbols` made of that batch."""
        count = self._coding.rows_each
        if solved[0] == count:
            length = (len(solved) - 1) // count
            symbols = [solved[at : at + length] for at in range(1, len(solved), length)]
            self._parts[number] = sums_of(self._coding, self._weights, symbols)
            self.held |= 1 << number

    def pack(self, most_bytes: int) -> list[bytes]:
        """The batches `held` so far, in as few shares of at most this size as will take them."""
        return pack_shares(self._coding, self._row, self._max_age_hours, self._parts, most_bytes)
