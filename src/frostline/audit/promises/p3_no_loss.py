"""Promise 3: an accepted reading is pending or sealed, for as long as its source's flash lasts.

Nothing expires. A source erases a reading only for room, and only if it is sealed, held or fetched.
It gives the drone all that it keeps, of any age. p3_held.py has what is owed for a held reading, and
p3_outliving.py for those of a source that dies while nothing seals.

A reading is *held* once a quorum of other motes have stored it unsealed, and *fetched* once the drone has
archived it.
"""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from functools import cached_property

from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.audit.promises.base import Checker
from frostline.audit.promises.erasure_order import out_of_order
from frostline.audit.promises.p3_held import HeldReadings
from frostline.audit.promises.p3_outliving import Outliving
from frostline.audit.record import OUTAGES, LedgerRow
from frostline.audit.yields import poorest_sources, total_of, yields_by_source

_FULL_SHARE = 3 / 4  # a flash of which less was ever written has never been short of room


class NoLoss(Checker):
    """Follows each accepted reading to its seal or to the drone."""

    promise = "3"
    title = "Never silently dropped"

    def __init__(self, history: History, jobs: int) -> None:
        super().__init__(history, jobs)
        self._held = HeldReadings(history, self.finding)
        self._outliving = Outliving(history, self.finding, self._offers, jobs)
        self._fetched_at: dict[
            str, float
        ] = {}  # by reading: the first flight to fetch it and meet its source
        self._given_at: dict[str, float] = {}  # by reading: the last flight to which its source gave it
        self._home: set[str] = set()
        self._last_flight_at = -math.inf

    def examine(self, evidence: FlightEvidence) -> None:
        at, lag_hours = evidence.flight.at, self.record.lag_hours
        unreadable = self.record.unread_by(evidence.flight)
        at_hand = [
            row
            for row in self.record.ledger
            if row.outcome == "accepted"
            and row.at <= at - lag_hours
            and row.mote in evidence.flight.current
            and not unreadable[row.mote]
            and not self.history.may_have_lost(row.mote, row.at, evidence.drone_at + lag_hours)
        ]
        pending = [row for row in at_hand if row.sealed_at > at]
        self.finding.count("pending_at_flights", len(pending))
        self.finding.count("pending_and_spread", sum(bool(evidence.symbols[row.reading]) for row in pending))
        unreturned = [row for row in pending if row.reading not in evidence.everyone.returned]
        dropped = [_name(row) for row in unreturned if not self._may_be_unreturned(evidence, row)]
        self.finding.breach(f"{evidence.name}: pending, and its source answered, yet not returned", dropped)
        absent = [row for row in at_hand if row.reading not in evidence.own_sealed]
        erased = [_name(row) for row in absent if self._has_room_for_all(row.mote, evidence.drone_at)]
        self.finding.breach(f"{evidence.name}: its source had room to keep it, yet did not give it", erased)
        self._check_erasures(evidence, at_hand)
        self._note_fetched(evidence)
        untold = [row for row in at_hand if evidence.own_sealed.get(row.reading) and self._is_untold(row, at)]
        self.finding.breach(f"{evidence.name}: sealed, and its sensor was never told", [*map(_name, untold)])
        self._outliving.examine(evidence)
        self._held.examine(evidence)

    def _check_erasures(self, evidence: FlightEvidence, at_hand: list[LedgerRow]) -> None:
        """Check that each source erased only readings that it knew to be safe, and erased them in the
        promised order.
        """
        at, lag_hours = evidence.drone_at, self.record.lag_hours
        kept, gone_after = defaultdict(list), defaultdict[int, dict[LedgerRow, float]](dict)
        unproven = []
        for row in at_hand:
            if row.reading in evidence.own_sealed:
                kept[row.mote].append(row)
            elif row.sealed_at > at + lag_hours and not self._may_have_given_way(row, at):
                unproven += [_name(row)] * (row.reading in evidence.everyone.returned)
            else:
                known_at = self._given_at.get(row.reading, 0), self._proven_at(row), self._full_from[row.mote]
                gone_after[row.mote][row] = max(known_at) - lag_hours
        self.finding.breach(
            f"{evidence.name}: erased though not sealed, held or fetched, or not for room", unproven
        )
        flaws = (
            out_of_order(self.record.survey, kept[mote], gone, at + lag_hours)
            for mote, gone in gone_after.items()
        )
        self.finding.breach(
            f"{evidence.name}: readings erased out of order", [one for some in flaws for one in some]
        )

    def _note_fetched(self, evidence: FlightEvidence) -> None:
        """Record which readings this flight brought home, and could tell their sources of."""
        self._home |= evidence.everyone.returned
        self._given_at |= dict.fromkeys(evidence.own_sealed, evidence.flight.at)
        self._last_flight_at = evidence.flight.at
        for row in self.record.ledger:
            if row.mote in evidence.flight.current and row.reading in evidence.everyone.returned:
                self._fetched_at.setdefault(row.reading, evidence.flight.at)

    def _may_be_unreturned(self, evidence: FlightEvidence, row: LedgerRow) -> bool:
        """Whether a flight that met the source of this pending reading is excused for not returning the
        reading.

        It is if the source had the right to erase the reading. Unless an earlier flight had fetched it, this
        flight must also have too few shares to decode it.
        """
        is_owed = row.reading not in self._fetched_at and bool(evidence.symbols[row.reading])
        return not is_owed and self._may_have_given_way(row, evidence.drone_at)

    def _may_have_given_way(self, row: LedgerRow, by: float) -> bool:
        """Whether the source had the right to erase this pending reading by hour `by`.

        It had if the reading was held or fetched, and the source then needed room for another.
        """
        lag_hours, offers = self.record.lag_hours, self._offers[row.mote]
        since = max(self._proven_at(row), self._full_from[row.mote]) - lag_hours
        first = bisect_left(offers, since, key=lambda one: one.at)
        return first < len(offers) and offers[first].at <= by + lag_hours

    def _proven_at(self, row: LedgerRow) -> float:
        """The earliest hour at which the source can have known that this reading was held or fetched."""
        return min(row.held_at, self._fetched_at.get(row.reading, math.inf))

    def conclude(self) -> None:
        finding = self.finding
        ledger = self.record.ledger
        accepted = [row for row in ledger if row.outcome == "accepted"]
        uses = Counter(row.reading for row in accepted)
        finding.breach(
            "an id is missing or used twice", [repr(one) for one in uses if uses[one] > 1 or not one]
        )
        expired = [_name(row) for row in accepted if row.expired_at < math.inf]
        finding.breach("expired", expired)
        sealed = sum(row.sealed_at < math.inf for row in accepted)
        finding.figures.update(offered=len(ledger), accepted=len(accepted), sealed=sealed)
        finding.figures["expired"] = len(expired)
        self._held.conclude()
        if accepted:
            finding.margin = (
                f"{len(accepted):,} of {len(ledger):,} accepted: {sealed:,} sealed;"
                f" {finding.figures.get('pending_at_flights', 0):,} pending ones sought at flights"
            )
            self._report_yields()
        if "margin_of_held" in (figures := finding.figures):
            finding.notes.append(
                f"{figures['held']:,} readings were held, on {figures['fewest_voters_of_held']:,} or more"
                f" other motes, counting unseen ones; {figures['margin_of_held']:+,} motes to a blind set"
            )

    def _report_yields(self) -> None:
        finding = self.finding
        if yields := yields_by_source(self.history, self._home, self._last_flight_at):
            finding.margin += f"; yield {(total := total_of(yields))}"
            finding.figures |= {
                "yield": total.share,
                "lowest_yield": min(one.share for one in yields.values()),
            }
            finding.sources = [{"mote": mote, **one._asdict()} for mote, one in yields.items()]
            finding.notes += filter(None, [poorest_sources(yields)])

    def _has_room_for_all(self, mote: int, at: float) -> bool:
        return at < self._full_from[mote]

    def _is_untold(self, row: LedgerRow, at: float) -> bool:
        """Whether the sensor never heard of this reading's seal, though its source stayed up to tell it."""
        has_gone_down = any(fault.until >= at for fault in self.history.faults_of(row.mote, OUTAGES))
        return (
            row.sealed_at == math.inf and at + self.record.lag_hours < self.record.hours and not has_gone_down
        )

    @cached_property
    def _offers(self) -> dict[int, list[LedgerRow]]:
        offers = defaultdict(list)
        for row in sorted(self.record.ledger, key=lambda one: one.at):
            offers[row.mote].append(row)
        return offers

    @cached_property
    def _full_from(self) -> dict[int, float]:
        """For each mote, the start of the first hour at whose end its flash was nearly full."""
        hours = defaultdict[int, float](lambda: math.inf)
        for row in self.record.radio:
            if row.flash_bytes >= _FULL_SHARE * self.record.survey.flash_bytes:
                hours[row.mote] = min(hours[row.mote], row.hour)
        return hours


def _name(row: LedgerRow) -> str:
    return f"{row.reading}, accepted at hour {row.at:.3f}"
