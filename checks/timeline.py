"""Who is silent at each moment, worked out from the links, the faults and the roll calls."""

import bisect
import itertools
import math

from checks.record import HOLDS_DOWN, NEVER


def good_neighbours(record, at):
    """Each mote that is up, with those that it is joined to by links that deliver at least half both ways."""
    links = record.plan.links
    active = {mote: [f for f in record.faults[mote] if f.at <= at < f.until] for mote in record.plan.motes}
    sides = {mote: {f.group for f in faults if f.kind == "partition"} for mote, faults in active.items()}
    losses = {mote: {f.group: f.loss for f in faults if f.kind == "loss"} for mote, faults in active.items()}
    good = {mote: set() for mote, faults in active.items() if all(f.kind not in HOLDS_DOWN for f in faults)}
    for (one, other), delivery in links.items():
        if one in good and other in good and sides[one] == sides[other]:
            passed = math.prod(1 - loss for loss in (losses[one] | losses[other]).values())
            if min(delivery, links.get((other, one), 0)) * passed >= 0.5:
                good[one].add(other)
    return good


def _largest_part(neighbours):
    left = set(neighbours)
    largest = []
    while left:
        part = [left.pop()]
        for mote in part:
            part.extend(neighbours[mote] & left)
            left -= neighbours[mote]
        largest = max(largest, part, key=len)
    return set(largest)


class Timeline:
    """The largest joined part of the mesh and the number of silent motes, from each change to the next."""

    def __init__(self, record):
        rest = record.plan.rest
        faults = [(mote, f) for mote, faults in record.faults.items() for f in faults if f.kind != "skew"]
        outages = [(mote, fault.until) for mote, fault in faults if fault.kind in HOLDS_DOWN]
        changes = {at for _, fault in faults for at in (fault.at, fault.until)}
        changes |= {since for since, _ in record.rosters()} | {end + rest for _, end in outages}
        changes |= {after.at for flight, after in itertools.pairwise(record.flights) if flight.cut_short}
        self.times = sorted(changes - {NEVER})
        self.spells = []
        for at in self.times:
            # After a roll call that was cut short, the old roster may be in use until the next flight.
            last = [flight for flight in record.flights if flight.at <= at][-1:]
            standing = record.rosters(at)[-2 if last and last[0].cut_short else -1 :]
            roster = set().union(*(members for _, members in standing))
            resting = {mote for mote, end in outages if end <= at < end + rest}
            part = _largest_part(good_neighbours(record, at)) - resting
            self.spells.append((part, len(roster - part)))

    def most_silent(self, mote, since, until):
        """Infinite if `mote` does not stay in the largest part."""
        spells = self.spells[bisect.bisect(self.times, since) - 1 : bisect.bisect(self.times, until)]
        return max(silent if mote in part else math.inf for part, silent in spells)
