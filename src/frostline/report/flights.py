"""What each flight brought back, and how rank would have grown had the drone met the motes in some order.

Rank is summed over the batches that hold the sealed readings of the window, so all of those decode at 100%.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.audit.haul import Batch, Haul
from frostline.audit.record import Flight, Motes
from frostline.audit.shapes import corners_of, distances_m
from frostline.report.charts import BLUE, ORANGE, SHARE, TEAL, Axis, Chart, Limit, Line


class Pull(NamedTuple):
    """`needed` is the motes that gave full rank, by way of meeting them; None where all were too few."""

    flight: Flight
    owed: int
    returned: int
    needed: list[int | None]
    chart: Chart | None

    @property
    def returned_text(self) -> str:
        return f"{self.returned:,} of {self.owed:,}"

    @property
    def needed_text(self) -> str:
        if not self.needed or None in self.needed:
            return "more than answered" if self.owed else "–"
        return " · ".join(f"{motes:,}" for motes in self.needed)


def pull_of(haul: Haul) -> Pull:
    returned = sum(row.reading in haul.everyone.returned for row in haul.owed)
    batches = _owed_batches(haul)
    if not batches:
        return Pull(haul.flight, len(haul.owed), returned, [], None)
    motes, quorum = np.array(list(haul.flight.current)), haul.record.survey.quorum
    points = haul.record.positions_m[motes]
    ways = {
        ("at random", BLUE): [np.random.default_rng(haul.flight.number).random(len(motes))],
        ("from a side", TEAL): [*points.T, *-points.T],
        ("from a corner", ORANGE): [distances_m(points, corner) for corner in corners_of(points)],
    }
    lines, needed = [], []
    for (label, colour), keys in ways.items():
        curves = (_rank_shares(batches, haul.places(motes[np.argsort(key)]), len(motes)) for key in keys)
        shares = max(curves, key=lambda curve: int((curve < 1).sum()))
        lines.append(Line(label, colour, np.arange(1, len(motes) + 1), 100 * shares))
        needed.append(int((shares < 1).sum()) + 1 if shares[-1] == 1 and returned == len(haul.owed) else None)
    chart = Chart(
        f"Flight {haul.flight.number}, hour {haul.flight.at:g}",
        Axis("motes pulled", 1.2 * max(len(motes), quorum), log=True),
        SHARE,
        lines,
        x_limit=Limit("quorum", quorum),
    )
    return Pull(haul.flight, len(haul.owed), returned, needed, chart)


def _owed_batches(haul: Haul) -> list[Batch]:
    """The most widely held batch of each reading. One that did not decode may be in any that did not."""
    numbers = {
        max(debt.batches, key=lambda number: len(haul.batches[number].holders))
        for debt in haul.debts
        if debt.batches
    }
    if not all(debt.batches for debt in haul.debts):
        decoded = {number for batches in haul.symbols.values() for number in batches}
        numbers |= set(range(len(haul.batches))) - decoded
    return [haul.batches[number] for number in sorted(numbers)]


def _rank_shares(batches: Iterable[Batch], places: Motes, motes: int) -> NDArray[np.float64]:
    """The share of full rank after each mote."""
    gains, full = np.zeros(motes), 0
    for batch in batches:
        np.add.at(gains, batch.gains(places), 1)
        full += batch.vectors.shape[1]
    return np.cumsum(gains) / float(full)
