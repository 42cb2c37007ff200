"""Checking promise 1: each sealed reading is stored by enough other motes, and stays sealed.

The reading must be part of the weighted sums on at least `holders` other motes, a setting of the survey. Half
that number must stand outside any quarter of the site.

A mote that no flight has seen with a whole flash since the seal gets the benefit of the doubt. It counts as a
holder if it was up, and not cut off from the source, while the reading waited. A set of motes is an integer
here, with a bit for each.
"""

import random
from collections import defaultdict
from functools import reduce
from operator import or_

from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.audit.promises.base import Checker
from frostline.audit.reach import Reach
from frostline.audit.record import DATA_LOSSES, Mask, Record
from frostline.audit.share_matrix import Sums, bits_of
from frostline.audit.subsets import contiguous
from frostline.audit.workers import share_out


def _legible(evidence: FlightEvidence) -> Mask:
    """The motes whose answers to the flight show all the readings that they hold.

    If the flight met less than a quorum, a mote with a share that could not be decoded is left out.
    """
    motes = evidence.record.mask(evidence.flight.current) & ~evidence.record.unread_by(evidence.flight)
    if not evidence.record.survey.is_quorum(evidence.counted):
        decoded = {number for batches in evidence.symbols.values() for number in batches}
        for number, batch in enumerate(evidence.batches):
            motes[batch.holders] &= number in decoded
    return motes


class Quarters:
    """The contiguous quarters of the site's motes, apart from retired ones, to test how widely shares are
    spread.
    """

    def __init__(self, record: Record, retired: Mask) -> None:
        self._labels: dict[int, str] = {}
        for label, order in contiguous(record.positions_m, random.Random(0), record.geography):
            motes = order[~retired[order]]
            self._labels[sum(1 << mote for mote in motes[: len(motes) // 4].tolist())] = label

    def fewest_outside(self, holders: int) -> tuple[int, str]:
        """The fewest `holders` that lie outside any one quarter of the basin, and the name of
        that quarter.
        """
        negated, quarter = min([(-(holders & quarter).bit_count(), quarter) for quarter in self._labels])
        return holders.bit_count() + negated, self._labels[quarter]


class Durability(Checker):
    """Counts the motes that may hold each sealed reading."""

    promise = "1"
    title = "Sealed means saved"

    def __init__(self, history: History, jobs: int) -> None:
        super().__init__(history, jobs)
        self._ruled_out: dict[str, int] = defaultdict(int)  # by reading: motes seen not to hold it
        self._quarters: dict[bytes, Quarters] = {}  # by who is retired
        self._reach = Reach(history)

    def examine(self, evidence: FlightEvidence) -> None:
        history = self.history
        survey = self.record.survey
        in_stripe = [bits_of(history.stripes == one) for one in range(survey.stripes)]
        legible = bits_of(_legible(evidence))
        losses = [
            (fault.end, bits_of(history.record.mask(fault.motes)))
            for fault in self.record.faults
            if fault.kind in DATA_LOSSES and fault.at <= evidence.flight.at
        ]
        of_owed = (evidence.batches[number].sums for group in evidence.groups for number in group.batches)
        pages = list(dict.fromkeys(of_owed))
        found = share_out(lambda place: pages[place].mixers(survey.motes), range(len(pages)), evidence.jobs)
        by_page = dict(zip(pages, found, strict=True))

        def mixers(sums: Sums, symbols: range) -> int:
            return reduce(or_, by_page[sums][symbols.start : symbols.stop], 0)

        few = []
        concentrated = []
        for row in evidence.owed:
            places = evidence.symbols[row.reading].items()
            holders = reduce(or_, (mixers(evidence.batches[batch].sums, some) for batch, some in places), 0)
            damaged = reduce(or_, (motes for end, motes in losses if end >= row.at), 0)
            self._ruled_out[row.reading] |= legible & ~damaged & ~holders
            stripes = {history.stripes[evidence.batches[batch].holders[0]] for batch, _ in places}
            unseen = sum(in_stripe[stripe] for stripe in stripes or range(survey.stripes))
            possible = (holders | unseen) & self._reach.could_hold(row, row.sealed_at)
            possible &= ~self._ruled_out[row.reading]
            outside, quarter = self._quarters_at(row.sealed_at).fewest_outside(possible)
            self.finding.least("fewest_holders", possible.bit_count())
            self.finding.least("fewest_holders_seen", (holders & possible).bit_count())
            self.finding.least("fewest_outside_a_quarter", outside)
            if possible.bit_count() < survey.holders:
                few.append(f"{row.reading} is on {possible.bit_count()} at most")
            if 2 * outside < survey.holders:
                concentrated.append(f"{row.reading} has {outside} at most outside {quarter}")
        self.finding.breach(f"{evidence.name}: sealed on fewer than {survey.holders} other motes", few)
        self.finding.breach(
            f"{evidence.name}: holders concentrated in one quarter of the basin", concentrated
        )
        self._check_durable(evidence)

    def conclude(self) -> None:
        figures = self.finding.figures
        holders = self.record.survey.holders
        if figures:
            self.finding.margin = (
                f"{figures['fewest_holders'] - holders:+,} holders over {holders},"
                f" counting unseen motes; {figures['fewest_outside_a_quarter']:,} or more outside a quarter"
            )

    def _check_durable(self, evidence: FlightEvidence) -> None:
        forgotten = [
            row.reading
            for row in evidence.owed
            if evidence.own_sealed.get(row.reading) is False
            and row.sealed_at < evidence.flight.at  # a tie may be a seal just after the visit, rounded
            and not self.history.may_have_lost(row.mote, row.sealed_at, evidence.flight.at)
        ]
        self.finding.breach(f"{evidence.name}: sealed, but pending again at its source", forgotten)

    def _quarters_at(self, at: float) -> Quarters:
        retired = self.history.rosters.out_of_service(at)
        if retired.tobytes() not in self._quarters:
            self._quarters[retired.tobytes()] = Quarters(self.record, retired)
        return self._quarters[retired.tobytes()]
