"""Guided dissemination for thin shares. The air is that of guided.py, and only what a mote keeps differs.

A mote solves for exactly the rows that it is due, and keeps its seeded sums of those (coding/shares.py).
What else it overheard is left out, since the drone could not know its weights.
"""

from functools import lru_cache

from frostline.coding import outer
from frostline.coding.basis import Basis
from frostline.coding.primitives import Random
from frostline.coding.shares import sums_of, weights_of
from frostline.formats.frames import Assignment, RoundName
from frostline.formats.share import pack_shares
from frostline.formats.survey import MoteConfig
from frostline.mote import thin_bound
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.base import Peers
from frostline.mote.disseminate.guided import Guided, best_shape, rows_in_subtree
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.seal_bound import most_silent
from frostline.mote.thin_bound import PART_BYTES_MAX, Plan
from frostline.mote.time.timers import Timers


class Thin(Guided):
    """Wherever the interface has `motes_per_row`, this takes and gives a `Plan.number`."""

    @staticmethod
    def choose_shape(config: MoteConfig) -> BatchShape:
        return _shape(config.stripe_motes, config.quorum, config.stripe_readings_per_hour)

    @staticmethod
    def usual_bytes(config: MoteConfig, absent: int = 0) -> int:
        """What a full batch costs a mote's flash, in fair weather or with so many absent."""
        return thin_bound.batch_bytes(config.stripe_motes, absent, Thin.shape(config), config.quorum)

    @staticmethod
    def motes_per_row(motes: int, shape: BatchShape, blind_allowed: int) -> int:
        """With no regard to the flash or to the drone. A root, which knows of those, chooses for itself."""
        plan = thin_bound.choose(motes, blind_allowed, shape, motes, PART_BYTES_MAX)
        return (plan or thin_bound.thinnest(motes, shape)).number

    @staticmethod
    def blind_max(motes: int, shape: BatchShape, motes_per_row: int) -> int:
        return Plan(motes, shape, motes_per_row).blind_max()

    @staticmethod
    def rows_for(motes: int, config: MoteConfig) -> int:
        return rows_in_subtree(motes, config.quorum, Thin.shape(config).generation_size)

    @staticmethod
    def rows_each(motes: int, shape: BatchShape, motes_per_row: int) -> int:
        return Plan(motes, shape, motes_per_row).coding.rows_each

    @staticmethod
    def spare_holders(holders: int, motes: int, shape: BatchShape, motes_per_row: int) -> int:
        return thin_bound.spare_holders(holders, Plan(motes, shape, motes_per_row).coding)

    def __init__(
        self,
        shape: BatchShape,
        rng: Random,
        radio: Transceiver,
        timers: Timers,
        assignment: Assignment,
        peers: Peers,
    ) -> None:
        plan = Plan(assignment.indexed, shape, assignment.motes_per_row)
        self._own_rows = plan.coding.rows_of(plan.row_of(assignment.own_index))
        super().__init__(
            shape, rng, radio, timers, assignment._replace(motes_per_row=plan.motes_per_row), peers
        )

    def _to_store(self, basis: Basis) -> bytes:
        """For a `ShareMaker`: how many of its rows the mote could solve for, and then their symbols.

        Only a mote that has no index of its own, and just relays, can be done with a batch and lack one.
        """
        size, degree = self._generation_size, self._shape.degree
        symbols = [basis.express(outer.row(row, size, degree)) for row in self._own_rows]
        solved = [symbol for symbol in symbols if symbol]
        return bytes((len(solved),)) + b"".join(solved)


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
        """Take what `Thin` returned as a batch's codeword."""
        count = self._coding.rows_each
        if solved[0] == count:
            length = (len(solved) - 1) // count
            symbols = [solved[at : at + length] for at in range(1, len(solved), length)]
            self._parts[number] = sums_of(self._coding, self._weights, symbols)
            self.held |= 1 << number

    def pack(self, most_bytes: int) -> list[bytes]:
        """The batches `held` so far, in as few shares of at most this size as will take them."""
        return pack_shares(self._coding, self._row, self._max_age_hours, self._parts, most_bytes)


@lru_cache(maxsize=4)  # simulated motes share a process, and so the work
def _shape(motes: int, quorum: int, readings_per_hour: int) -> BatchShape:
    """GF(256), if one row each will do with a sixth of a quorum silent, and anything with two thirds."""
    plain = best_shape(motes, quorum, readings_per_hour, 1)
    few, many = (
        thin_bound.choose_with_slack(max(motes - silent, 1), silent, plain, quorum, PART_BYTES_MAX)
        for silent in (quorum // 6, most_silent(quorum))
    )
    will_do = motes <= outer.rows_in(1) or (few and many and few.coding.rows_each == 1)
    return plain if will_do else best_shape(motes, quorum, readings_per_hour, 2)
