"""Promise 3: an accepted reading is pending or sealed, for as long as its source's flash lasts.

Nothing expires. A source erases a reading only for room, and only if it is sealed, held or fetched.
It gives the drone all that it keeps, of any age. p3_held.py has what is owed for a held reading.
While nothing seals, 99% of the readings that a dead source had three hours to spread come home.
"""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from functools import cached_property

import numpy as np

from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.audit.promises.base import Checker
from frostline.audit.promises.erasure_order import out_of_order
from frostline.audit.promises.p3_held import HeldReadings
from frostline.audit.record import DEATHS, OUTAGES, LedgerRow
from frostline.audit.yields import poorest_sources, total_of, yields_by_source

_FULL_SHARE = 3 / 4  # a flash of which less was ever written has never been short of room
_SPREADING_HOURS = 3
_PERCENT_HOME = 99


class NoLoss(Checker):
    """Follows each accepted reading to its seal or to the drone."""

    promise = "3"
    title = "Never silently dropped"

    def __init__(self, history: History, jobs: int) -> None:
        super().__init__(history, jobs)
        self._held = HeldReadings(history, self.finding)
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
        self._check_spreading(evidence)
        self._held.examine(evidence)

    def _check_erasures(self, evidence: FlightEvidence, at_hand: list[LedgerRow]) -> None:
        """Check that sources erased readings only on proof and in order, also those that came home."""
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
        """Whether a flight that met the source of this pending reading may lack the reading.

        The source must have had the right to erase it. If no drone has fetched it, the flight's shares must
        also be too few for the checker's own decoder.
        """
        is_owed = row.reading not in self._fetched_at and bool(evidence.symbols[row.reading])
        return not is_owed and self._may_have_given_way(row, evidence.drone_at)

    def _may_have_given_way(self, row: LedgerRow, by: float) -> bool:
        """Whether the pending reading was held or fetched, and its source then needed room for another."""
        lag_hours, offers = self.record.lag_hours, self._offers[row.mote]
        since = max(self._proven_at(row), self._full_from[row.mote]) - lag_hours
        first = bisect_left(offers, since, key=lambda one: one.at)
        return first < len(offers) and offers[first].at <= by + lag_hours

    def _proven_at(self, row: LedgerRow) -> float:
        """When its source can first have had proof that the reading is held or fetched."""
        return min(row.held_at, self._fetched_at.get(row.reading, math.inf))

    def _check_spreading(self, evidence: FlightEvidence) -> None:
        """Check that the pending readings of dead sources come home.

        Each source's readings are sought in that quorum of its `_company` which holds least of them.
        """
        survey, owed, lost = self.record.survey, 0, []
        for company, rows in self._owed_by_company(evidence).items():
            held = np.zeros(survey.motes)
            for batch, count in Counter(one for row in rows for one in evidence.symbols[row.reading]).items():
                held[evidence.batches[batch].holders] += count
            poorest = sorted(company, key=lambda mote: held[mote])
            quorum = poorest[: survey.quorum] if survey.stripes == 1 else poorest
            returned = evidence.decode("a quorum that a dead source was joined to", quorum).returned
            owed += len(rows)
            lost += [_name(row) for row in rows if row.reading not in returned]
        if owed:
            self.finding.count("owed_of_dead_sources", owed)
            self.finding.count("home_of_dead_sources", owed - len(lost))
        if 100 * (owed - len(lost)) < _PERCENT_HOME * owed:
            what = f"only {owed - len(lost):,} of {owed:,} pending readings outlived their sources"
            self.finding.breach(f"{evidence.name}: {what}", lost)

    def _owed_by_company(self, evidence: FlightEvidence) -> dict[tuple[int, ...], list[LedgerRow]]:
        """The window's pending readings of dead sources, by the survivors that each source was joined to."""
        history, survey = self.history, self.record.survey
        owed = defaultdict[tuple[int, ...], list[LedgerRow]](list)
        for source, offers in self._offers.items():
            deaths = history.faults_of(source, DEATHS, evidence.flight.at)
            died = min((fault.at for fault in deaths), default=-math.inf)
            since = died - _SPREADING_HOURS
            rows = [
                row
                for row in offers
                if row.outcome == "accepted"
                and evidence.window_start <= row.at <= since
                and row.sealed_at == math.inf
                and all(one.kind in DEATHS for one in history.losses_of(source, row.at, died))
                and not any(row.at - survey.window_hours < hour < died for hour in self._overloaded_hours)
            ]
            company = self._company(source, rows[0].at, died, evidence) if rows else ()
            is_sealing = any(since <= at <= died for mote in company for at in self._seals_of(mote))
            if len(company) >= survey.quorum and not is_sealing:
                owed[company] += rows
        return owed

    def _company(
        self, source: int, first_at: float, died: float, evidence: FlightEvidence
    ) -> tuple[int, ...]:
        """The motes that were joined to the source for its last three hours, and have lost no share."""
        history, flight = self.history, evidence.flight
        joined = self.record.mask(flight.current) & ~self.record.unread_by(flight)
        for interval in range(len(history.starts))[history.intervals(died - _SPREADING_HOURS, died)]:
            if history.starts[interval] < died:
                labels = history.labels(interval, history.up[interval])
                joined &= labels == labels[source]
        by = evidence.drone_at + self.record.lag_hours
        return tuple(
            one for one in np.flatnonzero(joined).tolist() if not history.may_have_lost(one, first_at, by)
        )

    def _seals_of(self, mote: int) -> list[float]:
        return [row.sealed_at for row in self._offers.get(mote, ())]

    @cached_property
    def _overloaded_hours(self) -> list[int]:
        load = Counter(int(row.at) for row in self.record.ledger if row.outcome == "accepted")
        return [hour for hour, count in load.items() if count > self.record.survey.readings_per_hour]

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
