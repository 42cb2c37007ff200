"""The sealed readings of the window, and the search for a quorum that could not decode one of them.

Readings in the same batches are one *debt*. A debt remembers the largest blind set found, and among which
motes. Each mote that joins those, or gives up a codeword, adds one to it at most, so the search is repeated
only when so many have that it could have become a quorum.
"""

import random
from dataclasses import dataclass, field

import numpy as np

from frostline.audit.adversary import blind_set
from frostline.audit.monitor.holdings import Holdings, Spread
from frostline.audit.record import Mask, Offered, Points
from frostline.formats.survey import Survey


@dataclass(eq=False)
class Debt:
    spreads: tuple[Spread, ...]
    readings: list[Offered] = field(default_factory=list)
    searched: int = 0  # the motes among which the search was made, and that still hold what they did
    blind: int = 0  # how many of them it found blind, in the stripe with fewest


class Debts:
    """`least_margin` is the quorum less the largest blind set that any search has found."""

    def __init__(self, survey: Survey, positions_m: Points, holdings: Holdings) -> None:
        self.open: dict[tuple[Spread, ...], Debt] = {}
        self.searches, self.least_margin = 0, survey.stripe_quorum
        self._survey, self._positions_m, self._holdings = survey, positions_m, holdings
        self._stripes = np.array([survey.stripe_of(mote) for mote in range(survey.deployed)])
        self._rng = random.Random(0)

    def add(self, row: Offered) -> Debt:
        spreads = tuple(self._holdings.symbols[row.reading])
        debt = self.open.setdefault(spreads, Debt(spreads))
        debt.readings.append(row)
        return debt

    def forget_before(self, hour: float) -> None:
        for debt in list(self.open.values()):
            debt.readings = [row for row in debt.readings if row.at >= hour]
            if not debt.readings:
                del self.open[debt.spreads]

    def note_losses(self) -> bool:
        """Whether any mote has given up a codeword since the last call."""
        weakened = self._holdings.weakened
        if not weakened:
            return False
        for debt in self.open.values():
            for spread in debt.spreads:
                debt.searched &= ~spread.weakened
        for spread in weakened:
            spread.weakened = 0
        weakened.clear()
        return True

    def is_at_risk(self, debt: Debt, pool: int) -> bool:
        unsearched = (pool & ~debt.searched).bit_count()
        return unsearched > 0 and debt.blind + unsearched >= self._survey.stripe_quorum

    def blind_among(self, debt: Debt, pool: Mask) -> Mask:
        """A large set that is blind to every batch of the debt. A source may hand over its own reading."""
        self.searches += 1
        blind = pool
        for spread in sorted(debt.spreads, key=lambda spread: -spread.holders.bit_count()):
            blind = blind_set(self._holdings.batch(spread), blind, self._positions_m, self._rng)
        if all(blind[row.mote] for row in debt.readings):
            blind = blind.copy()
            blind[debt.readings[0].mote] = False
        return blind

    def size_of(self, motes: Mask) -> int:
        return int(np.bincount(self._stripes[motes], minlength=self._survey.stripes).min())
