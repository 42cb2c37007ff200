"""What each flight brought back, and how rank would have grown had the drone met the motes in some order.

Rank is summed over the batches that hold the sealed readings of the window, so all of those decode at 100%.
"""

from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.audit.evidence import FlightEvidence
from frostline.audit.record import FlightRow, Motes
from frostline.audit.share_matrix import ShareMatrix
from frostline.audit.subsets import corners_of, distances_m
from frostline.csv_files import rows_of
from frostline.report.charts import BLUE, ORANGE, SHARE, TEAL, Axis, Chart, Curve, Limit

_ROUNDING_HOURS = 1e-5  # of the times in two files


class FlightSummary(NamedTuple):
    """`needed` is the motes that gave full rank, by way of meeting them; None where all were too few."""

    flight: FlightRow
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


def summarise_flight(evidence: FlightEvidence) -> FlightSummary:
    returned = sum(row.reading in evidence.everyone.returned for row in evidence.owed)
    batches = _owed_batches(evidence)
    if not batches:
        return FlightSummary(evidence.flight, len(evidence.owed), returned, [], None)
    motes = np.array(list(evidence.flight.current))
    quorum = evidence.record.survey.quorum
    points = evidence.record.positions_m[motes]
    ways = {
        ("at random", BLUE): [np.random.default_rng(evidence.flight.number).random(len(motes))],
        ("from a side", TEAL): [*points.T, *-points.T],
        ("from a corner", ORANGE): [distances_m(points, corner) for corner in corners_of(points)],
    }
    lines = []
    needed = []
    for (label, colour), keys in ways.items():
        curves = (_rank_shares(batches, evidence.places(motes[np.argsort(key)]), len(motes)) for key in keys)
        shares = max(curves, key=lambda curve: int((curve < 1).sum()))
        lines.append(Curve(label, colour, np.arange(1, len(motes) + 1), 100 * shares))
        needed.append(
            int((shares < 1).sum()) + 1 if shares[-1] == 1 and returned == len(evidence.owed) else None
        )
    chart = Chart(
        f"Flight {evidence.flight.number}, hour {round(evidence.flight.at, 2):g}",
        Axis("motes pulled", 1.2 * max(len(motes), quorum), log=True),
        SHARE,
        lines,
        x_limit=Limit("quorum", quorum),
    )
    return FlightSummary(evidence.flight, len(evidence.owed), returned, needed, chart)


def motes_pulled(visits: Path, flights: Sequence[FlightRow]) -> dict[int, int]:
    """By flight, from the drone's own list. A live mesh's record has every mote that could have answered.

    The record dates a flight between its take-off and the next one's.
    """
    pulled: dict[float, set[str]] = {}
    for row in rows_of(visits) if visits.exists() else ():
        motes = pulled.setdefault(float(row["at"]), set())
        if row["state"] != "silent":
            motes.add(row["mote"])
    counts = {}
    for before, flight in zip([None, *flights], flights, strict=False):
        since = before.at if before else -1
        if take_offs := [at for at in pulled if since <= at <= flight.at + _ROUNDING_HOURS]:
            counts[flight.number] = len(pulled[max(take_offs)])
    return counts


def _owed_batches(evidence: FlightEvidence) -> list[ShareMatrix]:
    """The most widely held batch of each reading. One that did not decode may be in any that did not."""
    numbers = {
        max(group.batches, key=lambda number: len(evidence.batches[number].holders))
        for group in evidence.groups
        if group.batches
    }
    if not all(group.batches for group in evidence.groups):
        decoded = {number for batches in evidence.symbols.values() for number in batches}
        numbers |= set(range(len(evidence.batches))) - decoded
    return [evidence.batches[number] for number in sorted(numbers)]


def _rank_shares(batches: Iterable[ShareMatrix], places: Motes, motes: int) -> NDArray[np.float64]:
    """The share of full rank after each mote."""
    gains = np.zeros(motes)
    full = 0
    for batch in batches:
        np.add.at(gains, batch.gains(places), 1)
        full += batch.unknowns
    return np.cumsum(gains) / float(full)
