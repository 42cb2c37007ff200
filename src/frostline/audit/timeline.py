"""The state of the site through a run, for the checkers: which motes were up, connected and on the roster.

It is worked out from the links, faults, roll calls and keys. Time is cut into *intervals*, at every instant
when any of that can change. The *largest part* is the largest group of motes that good links join, and the
rest of the roster is *silent*.
"""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict, deque
from collections.abc import Collection, Iterator
from functools import cached_property

import numpy as np
from scipy.sparse import coo_array, csr_array
from scipy.sparse.csgraph import connected_components

from frostline.audit.fades import FadeEffect
from frostline.audit.keys import KeyHistory
from frostline.audit.record import BOOTS, DATA_LOSSES, FLASH_FAILURES, OUTAGES, FaultRow, Mask, Motes, Record
from frostline.audit.rosters import RosterHistory, stands

_CUTS_LINKS = ("partition", "loss", "fade")
_GOOD_DELIVERY = 0.5 - 1e-9  # at least half, whatever the rounding of a product
RETRIED_CHANCE = 0.5  # a mote tries each read 32 times, so such a flash fails one in 2³²
_SETTLING_HOURS = 1
_INSTANT_HOURS = 1e-9  # a crash that ends as it begins still interrupts
_PER_STEP_HOURS_MAX = 2 / 60  # a mote notices a longer step back at its next heartbeat, and loses no more
_STOPPED_HOURS = 10 / 60  # lost in one hour


class Timeline:
    """The state of the basin in each interval.

    `up`, `joined` and `roster` are indexed by interval, then mote, and `stripes` by mote. A mote whose flash
    is failing is not `up`, since it can take no part in a seal. It still counts wherever it answers.
    """

    def __init__(self, record: Record) -> None:
        self.record = record
        self.stripes = np.array([record.survey.stripe_of(mote) for mote in range(record.survey.motes)])
        self._faults_of: dict[tuple[int, str], list[FaultRow]] = defaultdict(list)
        for fault in record.faults:
            for mote in fault.motes:
                self._faults_of[mote, fault.kind].append(fault)
        pairs = [pair for pair in record.links if pair[0] < pair[1] and pair[::-1] in record.links]
        self._ends = np.array(pairs, dtype=np.intp).reshape(-1, 2).T
        self._delivery = np.array([min(record.links[pair], record.links[pair[::-1]]) for pair in pairs])
        spans = [(fault, max(fault.until, fault.at + _INSTANT_HOURS)) for fault in record.faults]
        self._outages = [span for span in spans if span[0].kind in (*OUTAGES, *FLASH_FAILURES)]
        self._cuts = [span for span in spans if span[0].kind in _CUTS_LINKS]
        self._fades = {
            fault.fading: FadeEffect(fault, self._ends, record.hours)
            for fault in record.faults
            if fault.fading
        }
        cut_at = {time for fault, until in self._cuts for time in (fault.at, until)}
        self._link_changes = sorted(cut_at.union(*(fade.changes for fade in self._fades.values())))
        self._labels: dict[tuple[int, bytes], Motes] = {}
        self.rosters = RosterHistory(record)
        self.keys = KeyHistory(record, self.rosters)
        changes = {
            0.0,
            *self._link_changes,
            *self.keys.changes,
            *(flight.at for flight in self.rosters.flights),
        }
        self.stoppages = [(fault, fault.at) for fault in _stoppages(record)]
        for fault, until in self._outages + self.stoppages:
            changes.update((fault.at, until, until + _SETTLING_HOURS))
        self.starts = sorted(time for time in changes if time <= record.hours)
        self.up = self._up_for(self._outages, 0)
        self.joined = self._largest_parts(self.up)
        versions = self.rosters.versions
        self.roster = np.array([versions[self.rosters.number_at(start)].members for start in self.starts])
        self.silent: list[int] = (self.roster & ~self.joined).sum(axis=1).tolist()

    @cached_property
    def running(self) -> Mask:
        """Which motes are running in each interval. Unlike `up`, this includes a mote whose flash
        is failing.
        """
        return self._up_for([span for span in self._outages if span[0].kind in OUTAGES], 0)

    @cached_property
    def listening(self) -> Mask:
        """Which motes can hear the radio in each interval.

        It is like `running`, but leaves out motes that may have failed to boot, since their flash cannot be
        read.
        """
        return self._running_unless_booted_in(["unreadable"], RETRIED_CHANCE)

    @cached_property
    def keeping_time(self) -> Mask:
        """Which motes' clocks count time in each interval.

        It is like `running`, but leaves out a mote that rebooted while its flash was failing, since it may
        have forgotten those hours.
        """
        return self._running_unless_booted_in(FLASH_FAILURES)

    def _running_unless_booted_in(self, kinds: Collection[str], chance_over: float = 0) -> Mask:
        def boots(mote: int, during: FaultRow) -> bool:
            return any(boot.until >= during.at for boot in self.faults_of(mote, BOOTS, during.until))

        failures = [
            (fault._replace(motes=[mote for mote in fault.motes if boots(mote, fault)]), until)
            for fault, until in self._outages
            if fault.kind in kinds and fault.chance > chance_over
        ]
        return self.running & self._up_for(failures, 0)

    @cached_property
    def settled(self) -> Mask:
        """By interval and mote: who is in the largest part, and has not been down in the last hour.

        A mote that was down so lately may still be counted as silent.
        """
        return self._largest_parts(self.steady)

    @cached_property
    def steady(self) -> Mask:
        """By interval and mote: who is up, and has not been down in the last hour."""
        return self._up_for(self._outages + self.stoppages, _SETTLING_HOURS)

    def interval_at(self, at: float) -> int:
        return max(bisect_right(self.starts, at) - 1, 0)

    def intervals(self, start: float, end: float) -> slice:
        return slice(self.interval_at(start), self.interval_at(end) + 1)

    def end_of(self, interval: int) -> float:
        return self.starts[interval + 1] if interval + 1 < len(self.starts) else math.inf

    def stays(self, state: Mask, mote: int, start: float, end: float) -> bool:
        return bool(state[self.intervals(start, end), mote].all())

    def stretches(self, holds: Mask) -> list[tuple[float, float]]:
        """The maximal spans of time in which a condition is true, given its value (`holds`) in
        each interval.
        """
        edges = np.flatnonzero(np.diff(holds, prepend=False, append=False)).tolist()
        return [
            (self.starts[first], self.end_of(last - 1))
            for first, last in zip(edges[::2], edges[1::2], strict=True)
        ]

    def faults_of(self, mote: int, kinds: Collection[str], by: float = math.inf) -> list[FaultRow]:
        """The faults of these kinds that hit the mote up to hour `by`, grouped by kind."""
        return [fault for kind in kinds for fault in self._faults_of.get((mote, kind), ()) if fault.at <= by]

    def may_have_lost(self, mote: int, written: float, by: float) -> bool:
        """Whether a fault by then could have taken what the mote put on its flash at `written`."""
        return bool(self.losses_of(mote, written, by))

    def losses_of(self, mote: int, written: float, by: float) -> list[FaultRow]:
        """The faults up to hour `by` that may have taken what the mote wrote at hour `written`."""
        return [
            fault
            for fault in self.faults_of(mote, DATA_LOSSES, by)
            if fault.end >= written
            and (fault.kind != "rollback" or fault.to <= written + self.record.lag_hours)
        ]

    def makes_a_roster(self, answered: Mask, roster: Mask) -> bool:
        """Whether a roll call at the run's end, answered by these motes, would strike the rest of `roster`
        off.
        """
        retired = self.rosters.retired(math.inf)
        return stands(self.record.survey, answered & ~retired, roster & ~retired)

    def graph(self, interval: int, among: Mask) -> csr_array:
        """The graph of links that deliver at least half both ways, between motes that are up and
        share a key.
        """
        return (self.deliveries(interval, among) > 0).astype(float)

    def deliveries(self, interval: int, among: Mask) -> csr_array:
        """The links of `graph`, each with the delivery of its worse direction."""
        one, other = self._ends
        living = among & self.up[interval]
        keys = self.keys.used_at(self.starts[interval])
        delivery = self._delivery * (living[one] & living[other] & (keys[one] == keys[other]))
        for fault in (fault for fault, until in self._cuts if fault.at <= self.starts[interval] < until):
            hit = self.record.mask(fault.motes)
            if fault.kind == "partition":
                delivery[hit[one] != hit[other]] = 0
            elif fault.fading:
                delivery *= self._fades[fault.fading].factors(self.starts[interval])
            else:
                delivery[hit[one] | hit[other]] *= 1 - fault.loss
        is_good = delivery >= _GOOD_DELIVERY
        graph = coo_array(
            (delivery[is_good], tuple(self._ends[:, is_good])), shape=(len(living), len(living))
        )
        return (graph + graph.T).tocsr()

    def labels(self, interval: int, among: Mask) -> Motes:
        """For each mote, the number of its connected part of `graph`.

        The result is cached, since a reboot loop asks the same thousands of times.
        """
        start = self.starts[interval]
        changes = bisect_right(self._link_changes, start) + bisect_right(self.keys.changes, start)
        key = changes, (among & self.up[interval]).tobytes()
        if key not in self._labels:
            self._labels[key] = connected_components(self.graph(interval, among), directed=False)[1]
        return self._labels[key]

    def parts(self, interval: int, among: Mask, most: int) -> list[Motes]:
        """The largest parts of `graph`, the largest first."""
        labels = self.labels(interval, among)
        living = among & self.up[interval]
        sizes = np.bincount(labels[living])
        largest = np.argsort(-sizes, kind="stable")[:most]
        return [np.flatnonzero(living & (labels == label)) for label in largest if sizes[label]]

    def least_in_a_stripe(self, motes: Mask | Motes) -> int:
        """The fewest of these motes that any one stripe has. A *stripe* is one of the groups of a very large
        survey.
        """
        return int(np.bincount(self.stripes[motes], minlength=self.record.survey.stripes).min())

    def _up_for(self, outages: list[tuple[FaultRow, float]], hours: float) -> Mask:
        """By interval and mote: who is up, and has been for `hours`."""
        steps = np.zeros((len(self.starts) + 1, self.record.survey.motes), dtype=np.int32)
        for fault, until in outages:
            steps[bisect_left(self.starts, fault.at), fault.motes] += 1
            steps[bisect_left(self.starts, until + hours), fault.motes] -= 1
        up: Mask = steps[:-1].cumsum(axis=0, dtype=np.int32) == 0
        return up

    def _largest_parts(self, among: Mask) -> Mask:
        largest = np.zeros_like(among)
        for interval, living in enumerate(among):
            labels = self.labels(interval, living)
            largest[interval] = living & (labels == np.bincount(labels[living], minlength=1).argmax())
        return largest


def _stoppages(record: Record) -> Iterator[FaultRow]:
    """Yield an outage for the motes whose clocks are set back so often that they all but stand still.

    A mote's clock is its only timer, so such a mote can do nothing, and promise 7 treats it as down.
    """
    lost_hours = np.zeros(record.survey.motes)
    recent = deque[FaultRow]()
    for fault in sorted((fault for fault in record.faults if fault.hours < 0), key=lambda fault: fault.at):
        while recent and recent[0].at < fault.at - 1:
            old = recent.popleft()
            lost_hours[old.motes] -= min(-old.hours, _PER_STEP_HOURS_MAX)
        recent.append(fault)
        lost_hours[fault.motes] += min(-fault.hours, _PER_STEP_HOURS_MAX)
        if stopped := [mote for mote in fault.motes if lost_hours[mote] > _STOPPED_HOURS]:
            yield fault._replace(motes=stopped)
