"""The basin through time, worked out from links, faults and roll calls: who was up, who was in the largest
well-joined part, who was on the roster, and so how many were silent.

Time is cut into *spells*, at every instant when any of that can change.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection

import numpy as np
from scipy.sparse import coo_array, csr_array
from scipy.sparse.csgraph import connected_components

from frostline.audit.fades import Fade
from frostline.audit.record import Fault, Mask, Motes, Record

BOOTS = ("crash", "wipe", "rollback")
DEATHS = ("destroy", "drained")
_HOLDS_DOWN = (*BOOTS, "freeze", *DEATHS)
_CUTS_LINKS = ("partition", "loss", "fade")
_GOOD_DELIVERY = 0.5 - 1e-9  # at least half, whatever the rounding of a product
_INSTANT_HOURS = 1e-9  # a crash that ends as it begins still interrupts


class History:
    """`up`, `joined` and `roster` are indexed by spell, then mote, and `stripes` by mote."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.stripes = np.array([record.survey.stripe_of(mote) for mote in range(record.survey.deployed)])
        self._faults_of: dict[int, list[Fault]] = defaultdict(list)
        for fault in record.faults:
            for mote in fault.motes:
                self._faults_of[mote].append(fault)
        pairs = [pair for pair in record.links if pair[0] < pair[1] and pair[::-1] in record.links]
        self._ends = np.array(pairs, dtype=np.intp).reshape(-1, 2).T
        self._delivery = np.array([min(record.links[pair], record.links[pair[::-1]]) for pair in pairs])
        self._spans = [
            (fault, max(fault.until, fault.at + _INSTANT_HOURS))
            for fault in record.faults
            if fault.kind in _HOLDS_DOWN + _CUTS_LINKS
        ]
        self._fades = {
            fault.fading: Fade(fault, self._ends, record.hours) for fault in record.faults if fault.fading
        }
        rosters = self._call_rolls()
        changes = {*rosters, *(time for fault, until in self._spans for time in (fault.at, until))}
        changes.update(at for fade in self._fades.values() for at in fade.changes)
        self.starts = sorted(time for time in {0.0, *changes} if time <= record.hours)
        self.up = np.array([self._up_at(start) for start in self.starts])
        self.joined = np.array([self._largest_part(spell) for spell in range(len(self.starts))])
        self.roster = np.array([rosters[max(at for at in rosters if at <= start)] for start in self.starts])
        self.silent: list[int] = (self.roster & ~self.joined).sum(axis=1).tolist()

    def spell(self, at: float) -> int:
        return max(bisect_right(self.starts, at) - 1, 0)

    def spells(self, start: float, end: float) -> slice:
        return slice(self.spell(start), self.spell(end) + 1)

    def end_of(self, spell: int) -> float:
        return self.starts[spell + 1] if spell + 1 < len(self.starts) else math.inf

    def stays(self, state: Mask, mote: int, start: float, end: float) -> bool:
        return bool(state[self.spells(start, end), mote].all())

    def stretches(self, holds: Mask) -> list[tuple[float, float]]:
        """The longest spans of time in which something holds, given whether it does in each spell."""
        edges = np.flatnonzero(np.diff(holds, prepend=False, append=False)).tolist()
        return [
            (self.starts[first], self.end_of(last - 1))
            for first, last in zip(edges[::2], edges[1::2], strict=True)
        ]

    def faults_of(self, mote: int, kinds: Collection[str], by: float = math.inf) -> list[Fault]:
        return [fault for fault in self._faults_of.get(mote, ()) if fault.kind in kinds and fault.at <= by]

    def may_have_lost(self, mote: int, written: float, by: float) -> bool:
        """Whether a fault by then could have taken what the mote put on its flash at `written`."""
        return any(
            (fault.at if fault.kind == "corrupt" else fault.until) >= written
            and (fault.kind != "rollback" or fault.to <= written + self.record.lag_hours)
            for fault in self.faults_of(mote, ("wipe", "rollback", "corrupt"), by)
        )

    def is_excused(self, mote: int, at: float) -> bool:
        """Whether the mote is one of those that do not count towards a quorum while they are behind."""
        seen = (one.at for one in self.record.flights if one.at < at and one.current.get(mote))
        current_at = max(seen, default=0)
        # A mote may find damage or a wrong clock only later, so those excuses do not end.
        stale = self.faults_of(mote, ("corrupt", "skew"), at) + [
            fault
            for fault in self.faults_of(mote, ("wipe", "rollback"), at)
            if fault.until + self.record.lag_hours >= current_at
        ]
        return bool(stale) or not self.stays(self.roster, mote, current_at, at)

    def makes_a_roster(self, answered: Mask, roster: Mask) -> bool:
        """Whether a roll call with these answers would write the rest of `roster` off."""
        standing = np.flatnonzero(answered & roster).tolist()
        return 2 * len(standing) > roster.sum() and self.record.survey.is_quorum(standing)

    def graph(self, spell: int, among: Mask) -> csr_array:
        """The links that deliver at least half both ways, between those of `among` that are up."""
        one, other = self._ends
        living = among & self.up[spell]
        delivery = self._delivery * (living[one] & living[other])
        for fault in self._in_force(self.starts[spell], _CUTS_LINKS):
            hit = self.mask(fault.motes)
            if fault.kind == "partition":
                delivery[hit[one] != hit[other]] = 0
            elif fault.fading:
                delivery *= self._fades[fault.fading].factors(self.starts[spell])
            else:
                delivery[hit[one] | hit[other]] *= 1 - fault.loss
        ends = self._ends[:, delivery >= _GOOD_DELIVERY]
        graph = coo_array((np.ones(ends.shape[1]), tuple(ends)), shape=(len(living), len(living)))
        return (graph + graph.T).tocsr()

    def parts(self, spell: int, among: Mask, most: int) -> list[Motes]:
        """The largest parts of `graph`, the largest first."""
        _, labels = connected_components(self.graph(spell, among), directed=False)
        living = among & self.up[spell]
        sizes = np.bincount(labels[living])
        largest = np.argsort(-sizes, kind="stable")[:most]
        return [np.flatnonzero(living & (labels == label)) for label in largest if sizes[label]]

    def mask(self, motes: Collection[int] | Motes) -> Mask:
        chosen = np.zeros(self.record.survey.deployed, dtype=np.bool_)
        chosen[list(motes)] = True
        return chosen

    def _in_force(self, at: float, kinds: Collection[str]) -> list[Fault]:
        return [fault for fault, until in self._spans if fault.kind in kinds and fault.at <= at < until]

    def _up_at(self, at: float) -> Mask:
        return ~self.mask([mote for fault in self._in_force(at, _HOLDS_DOWN) for mote in fault.motes])

    def _largest_part(self, spell: int) -> Mask:
        return self.mask([mote for part in self.parts(spell, self.up[spell], 1) for mote in part])

    def _call_rolls(self) -> dict[float, Mask]:
        """The roster from each instant on."""
        roster = ~self.mask([])
        rosters = {0.0: roster}
        here = [(flight.at, list(flight.current)) for flight in self.record.flights if flight.roll_call]
        for at, motes in sorted([*here, *self.record.roll_calls_elsewhere.items()], key=lambda call: call[0]):
            answered = self.mask(motes)
            if self.makes_a_roster(answered, roster):
                roster = rosters[at] = answered
        return rosters
