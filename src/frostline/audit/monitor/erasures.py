"""A mote gives up sealed data only to make room, and the oldest first.

The order binds only what a mote has held since the seal. It cannot know the age of a copy from a neighbour,
whose word is a lower bound.
"""

from collections.abc import Iterator

from frostline.audit.monitor.holdings import Holdings, Spread
from frostline.audit.record import Offered

_SAME_AGE_HOURS = 0.25  # a source may hear of a seal some minutes after the others


class Erasures:
    """`copies` counts the codewords given up whose order was not judged."""

    def __init__(self, holdings: Holdings) -> None:
        self.copies = 0
        self._holdings = holdings
        self._sealed: dict[Spread, Offered] = {}  # in order of sealing, each with one of its readings
        self._held_since: dict[Spread, int] = {}  # the motes that have held it ever since its seal

    def note_seal(self, row: Offered) -> None:
        """Of a reading in several batches, nobody outside can tell which one sealed."""
        spreads = list(self._holdings.symbols[row.reading])
        if len(spreads) == 1 and spreads[0] not in self._sealed:
            self._sealed[spreads[0]], self._held_since[spreads[0]] = row, spreads[0].holders

    def note_loss(self, mote: int, given_up: list[Spread]) -> None:
        for spread in self._held_since.keys() & given_up:
            self._held_since[spread] &= ~(1 << mote)

    def flaws(self, mote: int, given_up: list[Spread], is_full: bool) -> Iterator[tuple[Offered, str]]:
        """Before `note_loss`."""
        held = (row for one, row in self._sealed.items() if (self._held_since[one] & one.holders) >> mote & 1)
        oldest = next(held, None)
        for spread in filter(self._sealed.__contains__, given_up):
            row = self._sealed[spread]
            if not is_full:
                yield row, f"was given up by mote {mote}, which had room"
            elif not self._held_since[spread] >> mote & 1:
                self.copies += 1
            elif oldest and oldest.sealed_at + _SAME_AGE_HOURS < row.sealed_at:
                yield row, f"was given up by mote {mote}, which kept what sealed at {oldest.sealed_at:.3f}"
