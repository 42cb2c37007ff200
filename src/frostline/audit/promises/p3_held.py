"""Checking the part of promise 3 about *held* readings: those that a quorum has stored, but that have not
sealed.

- A quorum of other motes (its *voters*), and at least the survey's `holders`, must have shares of a held
  reading.
- Any quorum of the voters must decode it, and so must any three fifths of them.
- They must keep those shares for the window.
- The source must still be able to tell its fate after erasing it.

A flight does not see every voter. So a mote that may have been one is counted, and a set that cannot decode
is sought only among the voters that were seen. A set of motes is an integer here, with a bit for each.

A *batch* is a group of a page's readings that are coded together.
"""

import math
import random
from functools import cache, partial

from frostline.audit.adversary import blind_set
from frostline.audit.evidence import FlightEvidence
from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.reach import Reach
from frostline.audit.record import DATA_LOSSES, OUTAGES, LedgerRow
from frostline.audit.share_matrix import ShareMatrix, Sums, bits_of
from frostline.formats.survey import Survey

_SWAPS = 10  # of the adversary, for each page
_TELLING_HOURS = 0.25  # a list may seal thousands of a source's readings, which it reports a few at a time


def voters_needed(survey: Survey) -> int:
    return max(survey.stripe_quorum, survey.holders)


def decoders_owed(survey: Survey, voters: int) -> int:
    """How many of a held reading's `voters` must always be enough to decode it: a quorum, or three fifths if
    fewer.
    """
    return min(survey.stripe_quorum, -(-3 * voters // 5))


class HeldReadings:
    """Checks the held readings at each flight in turn, and adds breaches to the finding of promise 3."""

    def __init__(self, history: History, finding: Finding) -> None:
        self._history = history
        self._record = history.record
        self._finding = finding
        self._reach = Reach(history)
        self._rows = [row for row in history.record.ledger if row.held_at < math.inf]
        self._offered_at: dict[str, float] = {}  # by batch: when its oldest held reading was offered
        self._holders: dict[str, int] = {}  # by such a batch: who gave it when last asked

    def examine(self, evidence: FlightEvidence) -> None:
        at = evidence.flight.at
        owed = [row for row in self._rows if row.held_at <= at and row.at >= evidence.window_start]
        if not owed:
            return
        self._finding.count("held_at_flights", len(owed))
        self._check_voters(evidence, owed)
        self._check_shares_kept(evidence, owed)
        untold = [row.reading for row in owed if self._is_untold(evidence, row)]
        self._finding.breach(f"{evidence.name}: held, and then sealed, and its sensor was never told", untold)

    def conclude(self) -> None:
        if self._rows:
            self._finding.figures["held"] = len(self._rows)
        flawed = (row for row in self._rows if not row.at <= row.held_at <= row.sealed_at)
        self._finding.breach("held before its offer, or after its seal", [row.reading for row in flawed])

    def _unseen(self, evidence: FlightEvidence, since: float) -> int:
        """The motes that may have had a share since that hour, and not given it to this flight."""
        record, by = self._record, evidence.drone_at + self._record.lag_hours
        legible = record.mask(evidence.flight.current) & ~record.unread_by(evidence.flight)
        for fault in record.faults:
            if fault.kind in DATA_LOSSES and fault.at <= by and fault.end >= since:
                legible[fault.motes] = False
        return bits_of(~legible)

    def _check_voters(self, evidence: FlightEvidence, owed: list[LedgerRow]) -> None:
        """Check that each held reading has enough voters, and that no large set of them fails to decode it.

        It is enough if one of the reading's batches passes. A batch that did not decode may hold any reading.
        """
        survey, batches = self._record.survey, evidence.batches
        decoded = {number for numbers in evidence.symbols.values() for number in numbers}
        undecoded = {one.sums: one for number, one in enumerate(batches) if number not in decoded}
        holders_of, blind_to = cache(self._holders_of), dict[Sums, int]()
        ends = sorted({one.end for one in self._record.faults if one.kind in DATA_LOSSES} | {math.inf})
        unseen_since = cache(partial(self._unseen, evidence))

        def margin(batch: ShareMatrix, voters: int) -> int:
            if batch.sums not in blind_to:
                blind_to[batch.sums] = self._largest_blind_set(batch)
            return decoders_owed(survey, voters) - blind_to[batch.sums]

        few, blind = [], []
        for row in owed:
            own = [batches[number] for number in evidence.symbols.get(row.reading, ())]
            could_hold = self._reach.could_hold(row, row.held_at)
            unseen = unseen_since(next(end for end in ends if end >= row.at))
            if (unseen & could_hold).bit_count() >= voters_needed(survey) and not own:
                continue
            counted = [
                (((holders_of(one.sums) | unseen) & could_hold).bit_count(), one)
                for one in (*own, *undecoded.values())
            ]
            most = max((voters for voters, _ in counted), default=(unseen & could_hold).bit_count())
            self._finding.least("fewest_voters_of_held", most)
            if most < voters_needed(survey):
                few.append(f"{row.reading} is on {most} at most")
                continue
            best = max(margin(one, voters) for voters, one in counted if voters >= voters_needed(survey))
            self._finding.least("margin_of_held", best)
            if best <= 0:
                blind.append(f"{row.reading} has {most} voters at most, and a margin of {best}")
        self._finding.breach(f"{evidence.name}: held on fewer than {voters_needed(survey)} other motes", few)
        self._finding.breach(
            f"{evidence.name}: held, yet a quorum or three fifths of its voters is blind", blind
        )

    def _holders_of(self, sums: Sums) -> int:
        return bits_of(self._record.mask(sums.holders))

    def _largest_blind_set(self, batch: ShareMatrix) -> int:
        pool, rng = self._record.mask(batch.holders), random.Random(batch.name)
        return int(blind_set(batch, pool, self._record.positions_m, rng, _SWAPS).sum())

    def _check_shares_kept(self, evidence: FlightEvidence, owed: list[LedgerRow]) -> None:
        """Check that a mote which gave a held share of the window to one flight gives it to the next."""
        given: dict[str, int] = {}
        for batch in evidence.batches:
            given[batch.name] = given.get(batch.name, 0) | self._holders_of(batch.sums)
        for row in owed:
            if len(numbers := evidence.symbols.get(row.reading, {})) == 1:
                self._offered_at.setdefault(evidence.batches[min(numbers)].name, row.at)
        answered, gone = bits_of(self._record.mask(evidence.flight.current)), []
        for name, at in self._offered_at.items():
            if at >= evidence.window_start:
                before, now = self._holders.get(name, 0), given.get(name, 0)
                self._holders[name] = before & ~answered | now
                if (lacking := before & ~now) and (lacking := lacking & ~self._unseen(evidence, at)):
                    gone.append(f"mote {lacking.bit_length() - 1} gave up {name}, of hour {at:.3f} or later")
        self._finding.breach(f"{evidence.name}: a held share was erased within the window", gone)

    def _is_untold(self, evidence: FlightEvidence, row: LedgerRow) -> bool:
        """Whether the source knows that this reading has sealed, and yet never tells its sensor.

        It knows if it has marked its own share of that reading's batch as sealed.
        """
        numbers, at = evidence.symbols.get(row.reading, {}), evidence.flight.at
        if row.sealed_at < math.inf or len(numbers) != 1 or at + _TELLING_HOURS > self._record.hours:
            return False
        return (
            row.mote in evidence.flagged_by[min(numbers)]
            and not self._history.may_have_lost(row.mote, row.at, self._record.hours)
            and not any(fault.until >= at for fault in self._history.faults_of(row.mote, OUTAGES))
        )
