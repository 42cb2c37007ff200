"""Promise 7. Who is silent at each moment is worked out from the links, the faults and the roll calls."""

import bisect
import itertools
import math
from collections import Counter

from record import HOLDS_DOWN
from safety import GONE


def largest_part(record, at):
    active = [fault for fault in record.faults if fault.at <= at < fault.until]
    left = set(record.places) - {fault.mote for fault in active if fault.kind in HOLDS_DOWN}
    sides = {mote: set() for mote in record.places}
    losses = {mote: {} for mote in record.places}
    for fault in active:
        if fault.kind == "partition":
            sides[fault.mote].add(fault.group)
        elif fault.kind == "loss":
            losses[fault.mote][fault.group] = fault.loss
    neighbours = {mote: set() for mote in record.places}
    for (one, other), delivery in record.links.items():
        passed = math.prod(1 - loss for loss in (losses[one] | losses[other]).values())
        if sides[one] == sides[other] and min(delivery, record.links.get((other, one), 0)) * passed >= 0.5:
            neighbours[one].add(other)
    parts = []
    while left:
        part = [left.pop()]
        for mote in part:
            part.extend(neighbours[mote] & left)
            left -= neighbours[mote]
        parts.append(set(part))
    return max(parts, key=len, default=set())


class Timeline:
    def __init__(self, record):
        rosters, rested = record.rosters(), [f for f in record.faults if f.kind in HOLDS_DOWN]
        faults = [fault for fault in record.faults if fault.kind != "skew"]
        changes = {since for since, _ in rosters} | {fault.at for fault in faults}
        changes |= {fault.until for fault in faults} | {fault.until + record.rest for fault in rested}
        changes |= {after.at for flight, after in itertools.pairwise(record.flights) if flight.cut_short}
        self.times, self.spells = sorted(changes - {math.inf}), []
        for at in self.times:
            # After a roll call that was cut short, the old roster may be in use until the next flight.
            last = [flight for flight in record.flights if flight.at <= at][-1:]
            standing = [members for since, members in rosters if since <= at]
            roster = set().union(*standing[-2 if last and last[0].cut_short else -1 :])
            part = largest_part(record, at) - {
                f.mote for f in rested if f.until <= at < f.until + record.rest
            }
            self.spells.append((part, len(roster - part)))

    def most_silent(self, mote, since, until):
        """Infinite if `mote` does not stay in the largest part."""
        spells = self.spells[bisect.bisect(self.times, since) - 1 : bisect.bisect(self.times, until)]
        return max(silent if mote in part else math.inf for part, silent in spells)


def allowance(record, timeline, offer):
    """Which limit holds for this offer, and the time by which it is due."""
    for name, span, share in (("90 minutes", 1.5, 1 / 6), ("3 hours", 3, 2 / 3)):
        if timeline.most_silent(offer.mote, offer.at, offer.at + span) <= share * record.quorum:
            return name, offer.at + span
    if offer.outcome == "accepted" and offer.mote not in record.hit(GONE, since=offer.at):
        for healed in (at for at in timeline.times if at > offer.at):
            due = healed + max(6, 2 * (healed - offer.at))
            calm = timeline.most_silent(offer.mote, healed, due) <= 2 / 3 * record.quorum
            if calm and due < offer.at + record.window:
                return "backlog", due
    return "", math.inf


def sealing_goes_on(record, seen):
    timeline, hourly, due_count, late = Timeline(record), Counter(), Counter(), {}
    for offer in sorted(record.offers, key=lambda offer: offer.at):
        hourly[math.floor(offer.at)] += 1
        name, due = allowance(record, timeline, offer)
        if due <= record.end and hourly[math.floor(offer.at)] <= record.survey["readings_per_hour"]:
            due_count[name] += 1
            late.setdefault(name, []).extend([offer] if offer.sealed_at > due else [])
    for name, count in due_count.items():
        seen[f"due in {name}"], seen[f"late for {name}"] = count, len(late[name])
        if len(late[name]) > (0 if name == "backlog" else count / 100) and not record.untimed:
            first = [
                f"{o.outcome} by {o.mote} at {o.at:.2f}, sealed {o.sealed_at:.2f}" for o in late[name][:4]
            ]
            yield f"{len(late[name])} of {count} missed '{name}', such as {first}"
    if record.untimed:
        seen[f"promise 7 not judged: {record.untimed}"] = 1
