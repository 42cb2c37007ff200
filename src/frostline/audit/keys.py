"""Which mesh key each mote can use through a run, worked out from the flights and faults (docs/drone.md).

Two motes have a link only while they share a key. One that holds a key which any mote has been told to use is
taken to use it, so the time that a change takes to spread excuses nothing.
"""

import math
from bisect import bisect_left, bisect_right
from copy import deepcopy
from typing import NamedTuple

import numpy as np

from frostline.audit.record import BOOTS, FaultRow, FlightRow, Mask, Motes, Record
from frostline.audit.rosters import Hours, RosterHistory

_UNKNOWN = -1  # as an epoch: damage may have taken the record of the mote's keys
_BITS_TO_LOSE = 4  # it is written twice, and one flipped bit of a record is put right


class _Held(NamedTuple):
    """The epochs on each mote's flash. `newest` is the higher while it keeps a next key."""

    used: Motes
    newest: Motes
    flipped: Motes  # bits since the key was written, which matter only after a boot. A lost block is enough


class KeyHistory:
    """`changes` has the hours at which any mote's key may have changed. It is empty if none ever did."""

    def __init__(self, record: Record, rosters: RosterHistory) -> None:
        first = np.zeros(record.survey.motes, dtype=np.intp)
        self.changes: list[float] = []
        self._record = record
        self._rosters = rosters
        self._held = [_Held(first, first.copy(), first.copy())]  # at the start, and after each change
        self._used = [first]
        self._late_at = [np.full(len(first), -math.inf)]
        self._drones_epoch = self._drones_newest = 0
        self._told = 0  # the newest epoch that any mote has been told to use
        self._first_at = min((flight.at for flight in rosters.flights if flight.new_key), default=math.inf)
        faults = [fault for fault in record.faults if fault.kind in (*BOOTS, "corrupt")]
        events: list[tuple[float, FaultRow | int]] = [(fault.at, fault) for fault in faults]
        events += [(flight.at, number) for number, flight in enumerate(rosters.flights)]
        for at, event in sorted(events, key=lambda event: event[0]):  # at one instant, faults come first
            if at >= self._first_at:
                self._apply(at, event)

    def used_at(self, at: float) -> Motes:
        """By mote, a number that two motes share only if they are sure to share a key."""
        return self._used[bisect_right(self.changes, at)]

    def late_at(self, at: float) -> Hours:
        """When each mote was last given a key that may have been in use already."""
        return self._late_at[bisect_right(self.changes, at)]

    def shut_out(self, at: float) -> Mask:
        """The motes that the drone no longer calls on."""
        return self._rosters.retired(at) & (at >= self._first_at)

    def _apply(self, at: float, event: FaultRow | int) -> None:
        held = deepcopy(self._held[-1])
        late_at = self._late_at[-1].copy()
        if isinstance(event, FaultRow):
            self._suffer(held, event)
        else:
            self._fly(held, late_at, self._rosters.flights[event], self._rosters.stood[event])
        used = np.where(held.newest <= self._told, held.newest, held.used)
        self._used.append(np.where(used == _UNKNOWN, _UNKNOWN - np.arange(len(used)), used))
        self._held.append(held)
        self._late_at.append(late_at)
        self.changes.append(at)

    def _suffer(self, held: _Held, fault: FaultRow) -> None:
        motes = self._record.mask(fault.motes)
        if fault.kind == "corrupt":
            held.flipped[motes & (held.newest != 0)] += fault.bits + fault.blocks * _BITS_TO_LOSE
            boots = (one for one in self._record.faults if one.kind in BOOTS)
            down = [mote for one in boots if one.at <= fault.at <= one.until for mote in one.motes]
            motes &= self._record.mask(down)  # the others keep the key in RAM until they boot
        elif fault.kind != "crash":
            then = self._held[bisect_left(self.changes, fault.to) if fault.kind == "rollback" else 0]
            for now, before in zip(held, then, strict=True):
                now[motes] = before[motes]
        lost = motes & (held.flipped >= _BITS_TO_LOSE)
        held.used[lost] = held.newest[lost] = _UNKNOWN

    def _fly(self, held: _Held, late_at: Hours, flight: FlightRow, stood: bool) -> None:
        self._drones_newest += flight.new_key
        met = self._record.mask(flight.current) & ~self._rosters.retired(flight.at)
        late_at[met & (held.newest < self._drones_epoch)] = flight.at
        held.flipped[met & (held.newest != _UNKNOWN) & (held.newest < self._drones_newest)] = 0
        held.used[met] = self._drones_epoch
        held.newest[met] = self._drones_newest
        if met.any():
            self._told = self._drones_epoch
        if stood:
            self._drones_epoch = self._drones_newest
            if flight.briefed:
                self._told = self._drones_epoch
