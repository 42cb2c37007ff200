"""The monitor, which pauses the simulator to check the promises against the motes' flash. It changes nothing.

It looks whenever a reading seals or is *held* (stored unsealed by a quorum), as each fault begins and ends,
before and after each flight, and every 72 seconds between. That is often enough, since nothing that it looks
for can be undone more quickly.
"""

import math
from bisect import bisect_right
from dataclasses import replace
from itertools import takewhile

import numpy as np

from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.monitor.blind_search import BlindSetSearch, WatchedReadings
from frostline.audit.monitor.erasures import Erasures
from frostline.audit.monitor.foresight import Foresight
from frostline.audit.monitor.holdings import Holdings, StoredBatch
from frostline.audit.monitor.late_seals import HELD_ERASED, LateSeals
from frostline.audit.monitor.probe import is_full, last_vote, page_being_taken_back
from frostline.audit.promises.p1_durability import Quarters
from frostline.audit.record import (
    BOOTS,
    DATA_LOSSES,
    FaultRow,
    LedgerRow,
    Mask,
    planned_record,
    read_flights,
)
from frostline.audit.share_matrix import bits_of
from frostline.formats.page_log import PAGE_NAME_BYTES
from frostline.formats.survey import HOUR_S
from frostline.record.ledger import LedgerEntry
from frostline.sim.simulator import Simulator

_LOOKS_PER_HOUR = 50
_JUST_AFTER_HOURS = 1e-9
_JUST_BEFORE_HOURS = 4 * _JUST_AFTER_HOURS
_STRUCK = -1  # what was last seen of a flash that a fault has just hit
_FEW = "promise 1: sealed on fewer than {holders} other motes"
_CONCENTRATED = "promise 1: holders concentrated in one quarter of the basin"
_BLIND = "promise 2: a quorum could not decode"
_ERASED = "promise 2: sealed data erased, but not the oldest or not for room"
_FALSE_COMPLETE = "promise 4: a quorum of current motes lacks a sealed reading"
_FALSE_COVER = "promise 4: a flight would vouch for a sealed reading that it lacks"


class Monitor:
    """Checks the promises against the motes' flash while a simulation runs.

    Make it with `attached_to`, play the simulator, and then ask for the `finding`.
    """

    def __init__(self, simulator: Simulator) -> None:
        self._simulator = simulator
        self._survey = simulator.survey
        self._record = replace(planned_record(simulator.scenario, self._survey), path=simulator.folder.path)
        self._see_flights()
        self._holdings = Holdings(self._survey)
        self._blind_sets = BlindSetSearch(self._survey, self._record.positions_m, self._holdings)
        self._foresight = Foresight(simulator)
        self._erasures = Erasures(self._holdings)
        self._late_seals = LateSeals(self._record, self._holdings)
        times = {at for fault in self._record.faults for at in (fault.at, fault.until)}
        self._losses = [fault for fault in self._record.faults if fault.kind in (*DATA_LOSSES, "destroy")]
        just_before = (fault.at - _JUST_BEFORE_HOURS for fault in self._losses)
        self._stops = sorted([*(at + _JUST_AFTER_HOURS for at in {math.inf, *times}), *just_before])
        self._faults = self._record.faults[::-1]  # those to come, the next one last
        self._seen = [_STRUCK] * self._survey.motes  # by mote: its flash's operations
        self._unconfirmed = [b""] * self._survey.motes  # by mote: a page whose last write had failed then
        self._corrupted: set[int] = set()
        # The hours at which motes that have lost data are back, the next one last.
        self._returns = sorted({one.end for one in self._losses if one.kind != "destroy"}, reverse=True)
        self._pool = 0
        self._first_hour = 0
        self._finding = Finding("M", "The flash holds what is sealed")
        self._breaches: dict[str, dict[LedgerRow, str]] = {}  # by kind, each reading's first

    @classmethod
    def attached_to(cls, simulator: Simulator) -> "Monitor":
        monitor = cls(simulator)
        simulator.inspector = monitor
        simulator.ledger.on_seal = monitor._see_seal
        simulator.ledger.on_held = monitor._see_held
        return monitor

    @property
    def _hour(self) -> float:
        return self._simulator.hour

    def next_look(self) -> float:
        tick = (math.floor(self._hour * _LOOKS_PER_HOUR + 1e-6) + 1) / _LOOKS_PER_HOUR
        return min(tick, self._stops[bisect_right(self._stops, self._hour + _JUST_AFTER_HOURS / 2)])

    def see_flight(self) -> None:
        self._see_flights()
        self.look()
        self._try_stale_quorums()

    def finding(self) -> Finding:
        finding = replace(self._finding, breaches=[])
        for kind, cases in sorted(self._breaches.items()):
            unexcused = (row for row in cases if not self._history.knowledge.is_sealed_in_a_split_brain(row))
            finding.breach(kind, [cases[row] for row in unexcused])
        if "seals" in (figures := finding.figures):
            figures.update(searches=self._blind_sets.searches, margin=self._blind_sets.least_margin)
            finding.margin = (
                f"{figures['seals']:,} seals on at least {figures['fewest_holders']:,} holders;"
                f" {figures['margin']:+,} motes to a blind quorum in {figures['searches']:,} searches"
            )
        return finding

    def _see_flights(self) -> None:
        self._record = replace(self._record, flights=read_flights(self._record.path, self._survey))
        self._history = History(self._record)
        self._quarters = Quarters(self._record, self._history.rosters.out_of_service(math.inf))

    def _see_held(self, entry: LedgerEntry) -> None:
        at_s, mote, payload = entry.offer
        times = math.inf, math.inf, self._hour
        row = LedgerRow(at_s / HOUR_S, mote, payload, "accepted", entry.reading, *times)
        self._read_flash()
        self._erasures.note_seal(row)
        self._finding.count("held")
        for kind, what in self._late_seals.see_held(row):
            self._note(kind, [row], what)

    def _see_seal(self, entry: LedgerEntry) -> None:
        at_s, mote, payload = entry.offer
        row = LedgerRow(at_s / HOUR_S, mote, payload, "accepted", entry.reading, self._hour, math.inf)
        self._read_flash()
        group = self._blind_sets.add(row)
        self._erasures.note_seal(row)
        holders = self._holdings.mixers(row.reading, last_vote(self._simulator, row.mote), self._hour)
        holders &= ~(1 << row.mote)
        outside, quarter = self._quarters.fewest_outside(holders)
        self._finding.count("seals")
        self._finding.least("fewest_holders", holders.bit_count())
        if holders.bit_count() < self._survey.holders:
            self._note(_FEW.format(holders=self._survey.holders), [row], f"is on {holders.bit_count()}")
        if 2 * outside < self._survey.holders:
            self._note(_CONCENTRATED, [row], f"has {outside} outside {quarter}")
        if len(group.readings) == 1 or group.blind >= self._survey.stripe_quorum - 1:
            self._search(group, self._counted())
        if group.batches and all(one.is_open for one in group.batches):
            self._finding.count("late_seals")
            if len(group.readings) == 1:
                for kind, what in self._late_seals.see_seal(group.batches, bits_of(self._counted())):
                    self._note(kind, [row], what)

    def look(self) -> None:
        self._read_flash()
        for fault in self._losses:
            for mote in fault.motes if 0 < fault.at - self._hour < 2 * _JUST_BEFORE_HOURS else ():
                self._holdings.note_struck(mote, last_vote(self._simulator, mote), self._hour)
        if self._first_hour < (first_hour := math.floor(self._hour - self._survey.window_hours)):
            self._first_hour = first_hour
            self._blind_sets.forget_before(first_hour)
        counted = self._counted()
        has_grown = bits_of(counted) & ~self._pool
        self._pool = bits_of(counted)
        if self._blind_sets.note_losses() or has_grown:
            for group in self._blind_sets.open.values():
                if self._blind_sets.is_at_risk(group, self._pool):
                    self._search(group, counted)
        if self._returns and self._returns[-1] < self._hour - _JUST_AFTER_HOURS / 2:
            self._returns = [at for at in self._returns if at >= self._hour - _JUST_AFTER_HOURS / 2]
            self._try_stale_quorums()

    def _try_stale_quorums(self) -> None:
        """Check that no quorum of running motes would make a flight call an hour `complete` that lacks a
        reading.

        Motes that are `behind` are tried too, since a flight counts them for the times in which they have
        lost nothing.
        """
        running = self._record.mask(list(filter(self._simulator.mesh.is_running, range(self._survey.motes))))
        for group in self._blind_sets.open.values() if (running & ~self._counted()).any() else ():
            if self._blind_sets.is_at_risk(group, bits_of(running)):
                blind = self._blind_sets.blind_among(group, running)
                if (size := self._history.least_in_a_stripe(blind)) >= self._survey.stripe_quorum:
                    self._finding.count("stale_quorums")
                    since = self._foresight.horizon_s(np.flatnonzero(blind).tolist()) / HOUR_S
                    lacking = [row for row in group.readings if row.at >= since and not blind[row.mote]]
                    self._note(_FALSE_COVER, lacking, f"has {size} motes blind to it")

    def _read_flash(self) -> None:
        """Read again each flash that has changed since the last look.

        Faults are noted first, since one may change a flash without adding to its count of operations.
        """
        while self._faults and self._faults[-1].at < self._hour - _JUST_AFTER_HOURS / 2:
            self._note_fault(self._faults.pop())
        for fault in takewhile(lambda one: one.at < self._hour + _JUST_AFTER_HOURS, reversed(self._faults)):
            self._note_fault(fault)  # it may be of this very instant, and yet to come
        mesh = self._simulator.mesh
        seen, self._holdings.hour = self._seen, self._hour
        for mote, flash in enumerate(mesh.flashes):
            if seen[mote] != flash.operations:
                if given_up := self._holdings.update(mote, flash.snapshot()):
                    self._see_losses(mote, given_up)
                seen[mote] = flash.operations
                self._unconfirmed[mote] = page_being_taken_back(self._simulator, mote)

    def _see_losses(self, mote: int, given_up: list[StoredBatch]) -> None:
        if self._seen[mote] != _STRUCK and mote not in self._corrupted:
            self._finding.count("codewords_erased", len(given_up))
            written = [
                one for one in given_up if one.name.pack()[:PAGE_NAME_BYTES] != self._unconfirmed[mote]
            ]
            for row, flaw in self._erasures.flaws(mote, written, is_full(self._simulator, mote)):
                self._note(_ERASED, [row], flaw)
            early = list(self._late_seals.see_erasure(written, self._hour))
            self._note(HELD_ERASED, early, f"was given up by mote {mote}")
            self._finding.figures["copies_erased_in_any_order"] = self._erasures.copies
        self._erasures.note_loss(mote, given_up)

    def _note_fault(self, fault: FaultRow) -> None:
        if fault.kind == "destroy":
            self._holdings.destroyed |= bits_of(self._record.mask(fault.motes))
        if fault.kind == "corrupt":
            self._corrupted.update(fault.motes)
        for mote in fault.motes if fault.kind in (*BOOTS, *DATA_LOSSES) else ():
            self._seen[mote] = _STRUCK
            self._foresight.forget(mote)

    def _counted(self) -> Mask:
        """The motes that count towards a quorum, including any that are only down."""
        counted = ~self._history.excuses.at(self._hour + _JUST_AFTER_HOURS / 2)
        counted |= self._current_among(~counted)
        counted[list(self._simulator.runner.faults.dead)] = False
        return counted

    def _current_among(self, motes: Mask) -> Mask:
        return motes & self._record.mask(self._foresight.current()) if motes.any() else motes

    def _search(self, group: WatchedReadings, counted: Mask) -> None:
        """Search for a quorum that cannot decode this group of readings, and record any that is found as a
        breach.

        The readings must be decodable for the window, and for all of the window's oldest hour.
        """
        blind_sets = self._blind_sets
        quorum = self._survey.stripe_quorum
        blind = blind_sets.blind_among(group, counted)
        group.searched = bits_of(counted)
        group.blind = self._history.least_in_a_stripe(blind)
        self._pool &= group.searched
        if owed := [row for row in group.readings if row.at >= self._hour - self._survey.window_hours]:
            blind_sets.least_margin = min(blind_sets.least_margin, quorum - group.blind)
        if group.blind < quorum:
            return
        lacking = [row for row in owed if not blind[row.mote]]
        self._note(_BLIND, lacking, f"has {group.blind} motes blind to it")
        blind = blind_sets.blind_among(group, self._current_among(counted))
        if (size := self._history.least_in_a_stripe(blind)) >= quorum:
            lacking = [row for row in group.readings if not blind[row.mote]]
            self._note(_FALSE_COMPLETE, lacking, f"has {size} current motes blind to it")

    def _note(self, kind: str, rows: list[LedgerRow], what: str) -> None:
        for row in rows:
            fate = "sealed" if row.sealed_at < math.inf else "held"
            case = f"at hour {self._hour:.4f}, {row.reading}, {fate} at hour {row.stored_by:.3f}, {what}"
            self._breaches.setdefault(kind, {}).setdefault(row, case)
