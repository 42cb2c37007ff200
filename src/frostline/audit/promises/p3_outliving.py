"""Checking the part of promise 3 by which pending readings outlive their source, even while nothing seals.

It has two *tiers*. Of the readings that a source accepted three hours before it died, 99% must come home. If
no mote near it was lately down, so must 99% of those that it was offered 90 minutes before, and a refusal
then counts as lost.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from functools import cached_property
from typing import NamedTuple

import numpy as np

from frostline.audit.evidence import FlightEvidence
from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.necks import binding_necks
from frostline.audit.promises.p3_held import voters_needed
from frostline.audit.promises.p7_liveness import PACED_MOTES, PERCENT_IN_TIME
from frostline.audit.record import DEATHS, LedgerRow, Mask
from frostline.mote.protocols import DEFAULT_PROTOCOL


class _Tier(NamedTuple):
    figure: str
    hours: float  # before the source died
    is_steady: bool  # it holds only in a steady mesh, and counts refusals
    what: str


_SLOW = _Tier("of_dead_sources", 3, False, "pending readings outlived their sources")
_FAST = _Tier(
    "after_90_minutes", 1.5, True, "readings that were offered 90 minutes before their sources died came home"
)


class Outliving:
    """Checks dead sources' readings at each flight. `offers` has each source's rows, in order."""

    def __init__(
        self, history: History, finding: Finding, offers: Mapping[int, list[LedgerRow]], jobs: int
    ) -> None:
        self._history = history
        self._record = history.record
        self._finding = finding
        self._offers = offers
        self._jobs = jobs

    def examine(self, evidence: FlightEvidence) -> None:
        survey = self._record.survey
        self._check(_SLOW, evidence)
        if survey.deployed <= PACED_MOTES and survey.protocol == DEFAULT_PROTOCOL:
            self._check(_FAST, evidence)

    def _check(self, tier: _Tier, evidence: FlightEvidence) -> None:
        """Check that enough of the dead sources' pending readings can be decoded, for one `tier` of the
        promise.

        For each source it tries the worst case: of the survivors that the source could reach, the quorum that
        holds least of its readings.
        """
        survey, owed, lost = self._record.survey, 0, list[LedgerRow]()
        for company, rows in self._owed_by_company(tier, evidence).items():
            held, taken = np.zeros(survey.motes), [row for row in rows if row.outcome == "accepted"]
            for batch, count in Counter(
                one for row in taken for one in evidence.symbols[row.reading]
            ).items():
                held[evidence.batches[batch].holders] += count
            poorest = sorted(company, key=lambda mote: held[mote])
            quorum = poorest[: survey.quorum] if survey.stripes == 1 else poorest
            returned = evidence.decode("a quorum that a dead source was joined to", quorum).returned
            owed += len(rows)
            lost += [row for row in rows if row.reading not in returned]
        if owed:
            self._finding.count(f"owed_{tier.figure}", owed)
            self._finding.count(f"home_{tier.figure}", owed - len(lost))
        if 100 * (owed - len(lost)) < PERCENT_IN_TIME * owed:
            names = [
                f"{row.reading or f'mote {row.mote}'}, {row.outcome} at hour {row.at:.3f}" for row in lost
            ]
            self._finding.breach(f"{evidence.name}: only {owed - len(lost):,} of {owed:,} {tier.what}", names)

    def _owed_by_company(
        self, tier: _Tier, evidence: FlightEvidence
    ) -> dict[tuple[int, ...], list[LedgerRow]]:
        """The pending readings of dead sources that must come home, grouped by the survivors each source
        could reach.
        """
        history, survey = self._history, self._record.survey
        owed = defaultdict[tuple[int, ...], list[LedgerRow]](list)
        for source, offers in self._offers.items():
            deaths = history.faults_of(source, DEATHS, evidence.flight.at)
            died = min((fault.at for fault in deaths), default=-math.inf)
            since = died - tier.hours
            rows = [
                row
                for row in offers
                if evidence.window_start <= row.at <= since
                and row.sealed_at == math.inf
                and all(one.kind in DEATHS for one in history.losses_of(source, row.at, died))
                and not any(row.at - survey.window_hours < hour < died for hour in self._overloaded_hours)
                and (self._had_its_chance(row) if tier.is_steady else row.outcome == "accepted")
            ]
            company = self._company(tier, source, rows[0].at, died, evidence) if rows else ()
            is_sealing = any(since <= at <= died for mote in company for at in self._seals_of(mote))
            is_choked = tier.is_steady and company and any(since - 1 < one < died for one in self._neck_hours)
            if len(company) >= survey.quorum and not is_sealing and not is_choked:
                owed[company] += rows
        return owed

    def _company(
        self, tier: _Tier, source: int, first_at: float, died: float, evidence: FlightEvidence
    ) -> tuple[int, ...]:
        """The surviving motes that `source` could reach by good links in its last hours, and that have lost
        no share.
        """
        history, flight = self._history, evidence.flight
        joined = self._record.mask(flight.current) & ~self._record.unread_by(flight)
        for part in self._parts(
            history.steady if tier.is_steady else history.up, source, died - tier.hours, died
        ):
            joined &= part
        by = evidence.drone_at + self._record.lag_hours
        return tuple(
            one for one in np.flatnonzero(joined).tolist() if not history.may_have_lost(one, first_at, by)
        )

    def _had_its_chance(self, row: LedgerRow) -> bool:
        """Whether this offered reading counts towards the promise. An accepted reading always does.

        A refused one counts only if the source could reach enough motes to store its readings, since it could
        then have made room.
        """
        if row.outcome != "refused":
            return row.outcome == "accepted"
        parts = self._parts(
            self._history.steady, row.mote, row.at - _SLOW.hours, row.at + self._record.lag_hours
        )
        return all(part.sum() > voters_needed(self._record.survey) for part in parts)

    def _parts(self, among: Mask, source: int, start: float, end: float) -> Iterator[Mask]:
        """Yield, for each interval from `start` to `end`, the motes that good links join to `source`."""
        history = self._history
        for interval in range(len(history.starts))[history.intervals(start, end)]:
            if history.starts[interval] < end:
                labels = history.labels(interval, among[interval])
                yield labels == labels[source]

    def _seals_of(self, mote: int) -> list[float]:
        return [row.sealed_at for row in self._offers.get(mote, ())]

    @cached_property
    def _overloaded_hours(self) -> list[int]:
        load = Counter(int(row.at) for row in self._record.ledger if row.outcome == "accepted")
        return [hour for hour, count in load.items() if count > self._record.survey.readings_per_hour]

    @cached_property
    def _neck_hours(self) -> list[int]:
        return [neck.hour for neck in binding_necks(self._history, self._jobs)]
