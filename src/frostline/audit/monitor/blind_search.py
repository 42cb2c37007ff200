"""The sealed readings of the window, and the search for a quorum that could not decode one of them.

Readings in the same batches are one group. A group remembers the largest blind set found, and among which
motes. Each mote that joins those, or gives up a codeword, adds one to it at most, so the search is repeated
only when so many have that it could have become a quorum.
"""

import random
from dataclasses import dataclass, field

from frostline.audit.adversary import blind_set
from frostline.audit.monitor.holdings import Holdings, StoredBatch
from frostline.audit.record import LedgerRow, Mask, Points
from frostline.formats.survey import Survey


@dataclass(eq=False)
class WatchedReadings:
    """Sealed readings that lie in the same batches, and the last search for a set that is blind to them."""

    batches: tuple[StoredBatch, ...]
    readings: list[LedgerRow] = field(default_factory=list)
    searched: int = 0  # the motes among which the search was made, and that still hold what they did
    blind: int = 0  # how many of them it found blind, in the stripe with fewest


class BlindSetSearch:
    """`least_margin` is the quorum less the largest blind set that any search has found."""

    def __init__(self, survey: Survey, positions_m: Points, holdings: Holdings) -> None:
        self.open: dict[tuple[StoredBatch, ...], WatchedReadings] = {}
        self.searches = 0
        self.least_margin = survey.stripe_quorum
        self._survey = survey
        self._positions_m = positions_m
        self._holdings = holdings
        self._rng = random.Random(0)

    def add(self, row: LedgerRow) -> WatchedReadings:
        batches = tuple(self._holdings.symbols[row.reading])
        group = self.open.setdefault(batches, WatchedReadings(batches))
        group.readings.append(row)
        return group

    def forget_before(self, hour: float) -> None:
        for group in list(self.open.values()):
            group.readings = [row for row in group.readings if row.at >= hour]
            if not group.readings:
                del self.open[group.batches]

    def note_losses(self) -> bool:
        """Whether any mote has given up a codeword since the last call."""
        weakened = self._holdings.weakened
        if not weakened:
            return False
        for group in self.open.values():
            for stored in group.batches:
                group.searched &= ~stored.weakened
        for stored in weakened:
            stored.weakened = 0
        weakened.clear()
        return True

    def is_at_risk(self, group: WatchedReadings, pool: int) -> bool:
        unsearched = (pool & ~group.searched).bit_count()
        return unsearched > 0 and group.blind + unsearched >= self._survey.stripe_quorum

    def blind_among(self, group: WatchedReadings, pool: Mask) -> Mask:
        """A large set that is blind to every batch of the group. A source may hand over its own reading."""
        self.searches += 1
        blind = pool
        for stored in sorted(group.batches, key=lambda stored: -stored.holders.bit_count()):
            blind = blind_set(self._holdings.batch(stored), blind, self._positions_m, self._rng)
        if all(blind[row.mote] for row in group.readings):
            blind = blind.copy()
            blind[group.readings[0].mote] = False
        return blind
