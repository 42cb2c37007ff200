"""A mote gives up sealed data only to make room, and the oldest first."""

from collections.abc import Iterator

from frostline.audit.monitor.holdings import Holdings, Spread
from frostline.audit.record import Offered

_SAME_AGE_HOURS = 1  # a copy from a neighbour has only roughly the age of its round


class Erasures:
    def __init__(self, holdings: Holdings) -> None:
        self._holdings = holdings
        self._sealed: dict[Spread, Offered] = {}  # in order of sealing, each with one of its readings

    def note_seal(self, row: Offered) -> None:
        """Of a reading in several batches, nobody outside can tell which one sealed."""
        if len(spreads := self._holdings.symbols[row.reading]) == 1:
            self._sealed.setdefault(next(iter(spreads)), row)

    def flaws(self, mote: int, given_up: list[Spread], is_full: bool) -> Iterator[tuple[Offered, str]]:
        for row in (self._sealed[spread] for spread in given_up if spread in self._sealed):
            kept = next((old for spread, old in self._sealed.items() if spread.holders >> mote & 1), row)
            if not is_full:
                yield row, f"was given up by mote {mote}, which had room"
            elif kept.sealed_at + _SAME_AGE_HOURS < row.sealed_at:
                yield row, f"was given up by mote {mote}, which kept what sealed at {kept.sealed_at:.3f}"
