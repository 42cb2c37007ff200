"""Promise 3: an accepted reading is pending, sealed or reported as expired, while its flash lasts."""

import math
from collections import Counter

from frostline.audit.evidence import FlightEvidence
from frostline.audit.promises.base import Checker
from frostline.audit.record import FLASH_FAILURES, LedgerRow, Mask
from frostline.audit.values import TIME_GOOD_TO_HOURS

_REPORT_HOURS = 1  # a reading may be kept pending until its whole epoch has left the window


class NoLoss(Checker):
    """Follows each accepted reading to its seal, its expiry or the drone."""

    promise = "3"
    title = "Never silently dropped"

    def examine(self, evidence: FlightEvidence) -> None:
        at = evidence.flight.at
        unreadable = self.record.unread_by(evidence.flight)
        pending = [
            row
            for row in self.record.ledger
            if row.outcome == "accepted"
            and evidence.window_start + TIME_GOOD_TO_HOURS < row.at <= at - self.record.lag_hours
            and min(row.sealed_at, row.expired_at) > at
            and row.mote in evidence.flight.current
            and not unreadable[row.mote]
            and not self.history.may_have_lost(row.mote, row.at, evidence.drone_at + self.record.lag_hours)
        ]
        self.finding.count("pending_at_flights", len(pending))
        self.finding.count("pending_and_spread", sum(bool(evidence.symbols[row.reading]) for row in pending))
        dropped = [_name(row) for row in pending if row.reading not in evidence.everyone.returned]
        self.finding.breach(f"{evidence.name}: pending, and its source answered, yet not returned", dropped)

    def conclude(self) -> None:
        finding = self.finding
        ledger = self.record.ledger
        accepted = [row for row in ledger if row.outcome == "accepted"]
        uses = Counter(row.reading for row in accepted)
        finding.breach(
            "an id is missing or used twice", [repr(one) for one in uses if uses[one] > 1 or not one]
        )
        early = [f"{_name(row)}, at hour {row.expired_at:.3f}" for row in accepted if self._is_early(row)]
        finding.breach(f"expired before {self.record.survey.window_hours} hours", early)
        unsettled = [row for row in accepted if min(row.sealed_at, row.expired_at) == math.inf]
        finding.breach(
            "neither sealed nor reported as expired in time",
            [_name(row) for row in accepted if self._is_overdue(row)],
        )
        sealed = sum(row.sealed_at < math.inf for row in accepted)
        expired = len(accepted) - sealed - len(unsettled)
        finding.figures.update(offered=len(ledger), accepted=len(accepted), sealed=sealed, expired=expired)
        if accepted:
            finding.margin = (
                f"{len(accepted):,} of {len(ledger):,} accepted: {sealed:,} sealed, {expired:,} expired;"
                f" {finding.figures.get('pending_at_flights', 0):,} pending ones sought at flights"
            )

    def _is_early(self, row: LedgerRow) -> bool:
        """Only the creep of its source's own clock may bring an expiry on, and no one long jump."""
        if row.expired_at == math.inf:
            return False
        crept = self.history.clocks.crept(row.mote, row.at, row.expired_at)
        slack = TIME_GOOD_TO_HOURS + self.record.lag_hours
        return row.expired_at + crept + slack < row.at + self.record.survey.window_hours

    def _is_overdue(self, row: LedgerRow) -> bool:
        """It may be late by as long as its source was down, or the source's clock was set back.

        A fate must be on flash before it is told, so it may also wait for the end of a flash's failure, but
        for no longer than the flash has failed.
        """
        end = told = min(row.sealed_at, row.expired_at, self.record.hours)
        for failure in sorted(self.history.faults_of(row.mote, FLASH_FAILURES), key=lambda one: -one.until):
            if failure.at < end <= failure.until + _REPORT_HOURS:
                end = failure.at
        return self._is_late(row, end, self.history.keeping_time) or self._is_late(row, told, self.history.up)

    def _is_late(self, row: LedgerRow, end: float, up: Mask) -> bool:
        allowed = self.record.survey.window_hours + _REPORT_HOURS + self.record.lag_hours
        if end - row.at <= allowed or self.history.may_have_lost(row.mote, row.at, end):
            return False
        return (
            self._hours_up(row.mote, row.at, end, up)
            > allowed + self.history.clocks.jumps(row.mote, row.at, end).back
        )

    def _hours_up(self, mote: int, start: float, end: float, up: Mask) -> float:
        """To the mote, the hours that a rollback undid are hours in which it was down."""
        stretches = self.history.stretches(up[:, mote])
        rollbacks = self.history.faults_of(mote, ["rollback"], end)
        undone = sum(fault.at - fault.to for fault in rollbacks if fault.at >= start)
        return sum(max(min(until, end) - max(at, start), 0) for at, until in stretches) - undone


def _name(row: LedgerRow) -> str:
    return f"{row.reading}, accepted at hour {row.at:.3f}"
