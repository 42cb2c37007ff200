"""The *yield*: the share of all offered readings that came home, in all and from each source.

A refused reading counts as lost. Readings offered after the last flight, or to a dead mote, do not count.
"""

import math
from collections import Counter
from collections.abc import Container
from typing import NamedTuple

from frostline.audit.history import History
from frostline.audit.record import DEATHS

_SOURCES_NAMED = 5


class Yield(NamedTuple):
    offered: int
    refused: int
    home: int

    def __str__(self) -> str:
        refused = f", {self.refused:,} refused" if self.refused else ""
        return f"{math.floor(1e4 * self.share) / 1e4:.2%} of {self.offered:,}{refused}"

    @property
    def share(self) -> float:
        return self.home / self.offered


def yields_by_source(history: History, home: Container[str], by: float) -> dict[int, Yield]:
    """Each source's yield, of the readings offered up to hour `by`. `home` has the ids that came home."""
    offered, refused, came = Counter[int](), Counter[int](), Counter[int]()
    for row in history.record.ledger:
        if row.at <= by and (row.outcome == "accepted" or not history.faults_of(row.mote, DEATHS, row.at)):
            offered[row.mote] += 1
            refused[row.mote] += row.outcome == "refused"
            came[row.mote] += row.reading in home
    return {mote: Yield(count, refused[mote], came[mote]) for mote, count in sorted(offered.items())}


def total_of(yields: dict[int, Yield]) -> Yield:
    return Yield(*map(sum, zip(*yields.values(), strict=True)))


def poorest_sources(yields: dict[int, Yield]) -> str:
    """A sentence that names the sources with the lowest yields, or "" if no source lost a reading."""
    short = sorted((one.share, -one.offered, mote) for mote, one in yields.items() if one.home < one.offered)
    named = "; ".join(f"mote {mote}, {yields[mote]}" for *_, mote in short[:_SOURCES_NAMED])
    return (
        named
        and f"{len(short):,} of {len(yields):,} sources lost readings, and the lowest yields are {named}"
    )
