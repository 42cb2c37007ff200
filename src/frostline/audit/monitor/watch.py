"""A simulator that stops to look at the motes' flash, and changes nothing by it.

It looks at every seal, as each fault begins and ends, round each flight, and every 72 seconds between. An
erasure or a change of standing is undone only by a refill or a round, which take longer than that.
"""

import math
from bisect import bisect_right
from dataclasses import replace
from itertools import takewhile
from pathlib import Path

import numpy as np

from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.monitor.blind_search import BlindSetSearch, WatchedReadings
from frostline.audit.monitor.erasures import Erasures
from frostline.audit.monitor.holdings import Holdings, StoredBatch
from frostline.audit.monitor.probe import is_full, rounds_listed, would_be_current
from frostline.audit.promises.p1_durability import Quarters, bits_of
from frostline.audit.record import HOLDERS_MIN, FaultRow, LedgerRow, Mask, planned_record, read_flights
from frostline.audit.timeline import BOOTS
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import MoteFactory
from frostline.record.ledger import LedgerEntry
from frostline.testbed.scenario.resolved import FlightPlan, ResolvedScenario
from frostline.testbed.sim.mesh import Tap
from frostline.testbed.sim.simulator import Simulator

_LOOKS_PER_HOUR = 50
_JUST_AFTER_HOURS = 1e-9
_STRUCK = (-1, 0)  # what was last seen of a flash that a fault has just hit
_FEW = f"promise 1: sealed on fewer than {HOLDERS_MIN} other motes"
_CONCENTRATED = "promise 1: holders concentrated in one quarter of the basin"
_BLIND = "promise 2: a quorum could not decode"
_ERASED = "promise 2: sealed data erased, but not the oldest or not for room"
_FALSE_COMPLETE = "promise 4: a quorum of current motes lacks a sealed reading"


class MonitoredSimulator(Simulator):
    """Play it as any simulator, and then ask for its `finding`."""

    def __init__(
        self,
        season: ResolvedScenario,
        out: Path,
        protocol: str,
        mote_factory: MoteFactory | None = None,
        tap: Tap | None = None,
    ) -> None:
        super().__init__(season, out, protocol, mote_factory, tap)
        self.ledger.on_seal = self._see_seal
        self._record = replace(planned_record(season, self.survey), path=out)
        self._see_flights()
        self._holdings = Holdings(self.survey)
        self._blind_sets = BlindSetSearch(self.survey, self._record.positions_m, self._holdings)
        self._erasures = Erasures(self._holdings)
        times = {at for fault in self._record.faults for at in (fault.at, fault.until)}
        self._stops = sorted(at + _JUST_AFTER_HOURS for at in {math.inf, *times})
        self._faults = self._record.faults[::-1]  # those to come, the next one last
        self._seen = [_STRUCK] * len(season.basin)  # by mote: its flash's operations, and rounds listed
        self._corrupted: set[int] = set()
        self._unscrubbed: set[int] = set()  # those of them that the drone has not visited since
        self._pool, self._first_hour = 0, 0
        self._finding = Finding("M", "The flash holds what is sealed")
        self._holes: dict[str, dict[LedgerRow, str]] = {}  # by kind, each reading's first

    def run_until(self, hour: float) -> None:
        end = self.scenario.last_hour(hour)
        while True:
            tick = (math.floor(self.hour * _LOOKS_PER_HOUR + 1e-6) + 1) / _LOOKS_PER_HOUR
            stop = min(tick, self._stops[bisect_right(self._stops, self.hour + _JUST_AFTER_HOURS / 2)])
            super().run_until(min(stop, end))
            if stop <= end:
                self._look()
            if stop >= end:
                return

    def fly(self, flight: FlightPlan) -> None:
        self._look()
        super().fly(flight)
        self._see_flights()
        self._unscrubbed.difference_update(self._record.flights[-1].current)
        self._look()

    def finding(self) -> Finding:
        finding = replace(self._finding, breaches=[])
        for kind, holes in sorted(self._holes.items()):
            unexcused = (row for row in holes if not self._history.knowledge.is_sealed_in_a_split_brain(row))
            finding.breach(kind, [holes[row] for row in unexcused])
        if "seals" in (figures := finding.figures):
            figures.update(searches=self._blind_sets.searches, margin=self._blind_sets.least_margin)
            finding.margin = (
                f"{figures['seals']:,} seals on at least {figures['fewest_holders']:,} holders;"
                f" {figures['margin']:+,} motes to a blind quorum in {figures['searches']:,} searches"
            )
        return finding

    def _see_flights(self) -> None:
        self._record = replace(self._record, flights=read_flights(self._record.path, self.survey))
        self._history = History(self._record)
        self._quarters = Quarters(self._record.positions_m, self._history.rosters.retired(math.inf))

    def _see_seal(self, entry: LedgerEntry) -> None:
        at_s, mote, payload = entry.offer
        row = LedgerRow(at_s / HOUR_S, mote, payload, "accepted", entry.reading, self.hour, math.inf)
        self._read_flash()
        group = self._blind_sets.add(row)
        self._erasures.note_seal(row)
        holders = self._holdings.mixers(row.reading) & ~(1 << row.mote)
        outside, quarter = self._quarters.fewest_outside(holders)
        self._finding.count("seals")
        self._finding.least("fewest_holders", holders.bit_count())
        self._note(_FEW, [row] * (holders.bit_count() < HOLDERS_MIN), f"is on {holders.bit_count()}")
        self._note(_CONCENTRATED, [row] * (2 * outside < HOLDERS_MIN), f"has {outside} outside {quarter}")
        if len(group.readings) == 1 or group.blind >= self.survey.stripe_quorum - 1:
            self._search(group, self._counted())

    def _look(self) -> None:
        self._read_flash()
        if self._first_hour < (first_hour := math.floor(self.hour - self.survey.window_hours)):
            self._first_hour = first_hour
            self._blind_sets.forget_before(first_hour)
        counted = self._counted()
        has_grown, self._pool = bits_of(counted) & ~self._pool, bits_of(counted)
        if self._blind_sets.note_losses() or has_grown:
            for group in self._blind_sets.open.values():
                if self._blind_sets.is_at_risk(group, self._pool):
                    self._search(group, counted)

    def _read_flash(self) -> None:
        """What a fault does to a flash is no operation of it."""
        while self._faults and self._faults[-1].at < self.hour - _JUST_AFTER_HOURS / 2:
            self._note_fault(self._faults.pop())
        for fault in takewhile(lambda one: one.at < self.hour + _JUST_AFTER_HOURS, reversed(self._faults)):
            self._note_fault(fault)  # it may be of this very instant, and yet to come
        cores, seen = self.mesh.cores, self._seen
        for mote, flash in enumerate(self.mesh.flashes):
            listed = rounds_listed(cores.get(mote))
            if seen[mote] != (now := (flash.operations, -1 if listed is None else len(listed))):
                if given_up := self._holdings.update(mote, flash.snapshot(), listed):
                    self._see_losses(mote, given_up)
                seen[mote] = now

    def _see_losses(self, mote: int, given_up: list[StoredBatch]) -> None:
        if self._seen[mote] != _STRUCK and mote not in self._corrupted:
            self._finding.count("codewords_erased", len(given_up))
            for row, flaw in self._erasures.flaws(mote, given_up, is_full(self, mote)):
                self._note(_ERASED, [row], flaw)
            self._finding.figures["copies_erased_in_any_order"] = self._erasures.copies
        self._erasures.note_loss(mote, given_up)

    def _note_fault(self, fault: FaultRow) -> None:
        if fault.kind == "corrupt":
            self._corrupted.update(fault.motes)
            self._unscrubbed.update(fault.motes)
        for mote in fault.motes if fault.kind in (*BOOTS, "corrupt") else ():
            self._seen[mote] = _STRUCK

    def _counted(self) -> Mask:
        """The motes that count towards a quorum, those that are down among them."""
        counted = ~self._history.excuses.at(self.hour + _JUST_AFTER_HOURS / 2)
        counted |= self._current_among(~counted)
        counted[list(self.runner.faults.dead)] = False
        return counted

    def _current_among(self, motes: Mask) -> Mask:
        """A visit would find any damage to a mote's flash, so it is taken for behind until one has looked."""
        asked = (mote for mote in np.flatnonzero(motes).tolist() if mote not in self._unscrubbed)
        return self._history.mask([mote for mote in asked if would_be_current(self, mote)])

    def _search(self, group: WatchedReadings, counted: Mask) -> None:
        """Promise 2 is owed for the window, and `complete` for all of its oldest hour."""
        blind_sets, quorum = self._blind_sets, self.survey.stripe_quorum
        blind = blind_sets.blind_among(group, counted)
        group.searched, group.blind = bits_of(counted), self._history.least_in_a_stripe(blind)
        self._pool &= group.searched
        if owed := [row for row in group.readings if row.at >= self.hour - self.survey.window_hours]:
            blind_sets.least_margin = min(blind_sets.least_margin, quorum - group.blind)
        if group.blind < quorum:
            return
        self._note(
            _BLIND, [row for row in owed if not blind[row.mote]], f"has {group.blind} motes blind to it"
        )
        blind = blind_sets.blind_among(group, self._current_among(counted))
        if (size := self._history.least_in_a_stripe(blind)) >= quorum:
            lacking = [row for row in group.readings if not blind[row.mote]]
            self._note(_FALSE_COMPLETE, lacking, f"has {size} current motes blind to it")

    def _note(self, kind: str, rows: list[LedgerRow], what: str) -> None:
        for row in rows:
            case = f"at hour {self.hour:.4f}, {row.reading}, sealed at hour {row.sealed_at:.3f}, {what}"
            self._holes.setdefault(kind, {}).setdefault(row, case)
