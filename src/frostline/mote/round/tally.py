"""Adding up a subtree: the census before the spreading, and the count of backed motes after it."""

from collections.abc import Iterable
from enum import Enum, auto
from math import ceil
from zlib import crc32

from frostline.formats.batch import AGE_HOURS_MAX
from frostline.formats.frames import Assignment, SubtreeReport, Vote, batches_in
from frostline.formats.reading import READING_BYTES
from frostline.formats.survey import HOUR_S
from frostline.mote.disseminate.base import Disseminator
from frostline.mote.parts import Parts
from frostline.mote.repair.freshness import Membership
from frostline.mote.round.collect import Gather
from frostline.mote.round.relay_cost import Load, batches_within_budget
from frostline.mote.round.tree import Tree
from frostline.mote.seal_bound import backed_needed
from frostline.mote.storage.roster import Electorate

_MOST_SHORTFALLS = 29  # what fits a frame; further batches are counted as held by nobody
_MOST_SUM = 1 << 34  # larger ones would overfill the parent's frame


class Role(Enum):
    BYSTANDER = auto()  # of another stripe: it only relays
    GUEST = auto()  # off the round's roster: it stores, but is not counted
    MEMBER = auto()


def role_in(parts: Parts, stripe: int, membership: Membership) -> Role:
    if stripe != parts.config.stripe:
        return Role.BYSTANDER
    return Role.MEMBER if membership.is_member else Role.GUEST


def take_census(
    parts: Parts, spread: type[Disseminator], tree: Tree, gather: Gather, role: Role, backlog: int, load: Load
) -> SubtreeReport:
    below = [child.census for child in tree.children.values() if child.census]
    level, is_member = load.level(), role == Role.MEMBER
    oldest_s = max((parts.clock.age_s(reading.created) for reading in gather.own), default=0)
    reach_hours = max(0, ceil(oldest_s / HOUR_S), *(census.reach_hours for census in below))
    census = SubtreeReport(
        token=0,
        motes=1 + sum(census.motes for census in below),
        bystanders=(role == Role.BYSTANDER) + sum(census.bystanders for census in below),
        members=is_member + sum(census.members for census in below),
        unproven=(is_member and parts.freshness.awaits_continuity) + sum(census.unproven for census in below),
        batches=gather.batches + sum(census.batches for census in below),
        can_carry=0,
        reach_hours=min(reach_hours, AGE_HOURS_MAX),
        backlog=backlog + sum(census.backlog for census in below),
        levels=level + sum(census.levels for census in below),
        top_level=max([level, *(census.top_level for census in below)]),
        readings=len(gather.handed) // READING_BYTES,
        handed=crc32(gather.handed),
    )
    heavy = [
        mote
        for mote, child in tree.living_children()
        if child.census and 4 * child.census.motes > census.motes
    ]
    can_carry = batches_within_budget(parts, spread, census, heavy)
    return census._replace(can_carry=min([can_carry, *(census.can_carry for census in below)]))


def is_sane(census: SubtreeReport, parts: Parts) -> bool:
    """A mote that changed parent can be in the census twice, which wastes a position and no more."""
    return (
        census.unproven <= census.members <= census.seats
        and 0 < census.motes <= 2 * parts.config.deployed
        and census.readings < parts.shape.readings
        and max(census.batches, census.backlog, census.levels, census.top_level) < _MOST_SUM
    )


def is_within(pledge: Vote, census: SubtreeReport) -> bool:
    return max(pledge.backed, pledge.witnesses) <= census.members and pledge.guests <= census.seats


def is_doomed(
    parts: Parts, spread: type[Disseminator], plan: Assignment, tree: Tree, electorate: Electorate
) -> bool:
    """Whether this subtree alone has lost so many that nothing can seal, and the round had better end."""
    lost = sum(
        child.census.members - (child.pledge.backed if child.pledge else 0)
        for mote, child in tree.children.items()
        if child.census and (child.pledge or mote not in tree.heard_s)
    )
    if not lost or not plan.can_seal or not plan.batches:
        return False
    blind = spread.most_blind(plan.seats, parts.shape, plan.share)
    needed = backed_needed(electorate.in_service, electorate.members, parts.config.quorum, blind)
    return plan.seats - lost < needed


def count_backed(batches: int, pledges: Iterable[Vote]) -> list[int]:
    """For each batch, the members at or below this mote that have pledged it."""
    counts = [0] * batches
    for pledge in pledges:
        shortfalls = dict(zip(batches_in(pledge.short), pledge.shortfalls, strict=False))
        for number in range(batches):
            shortfall = shortfalls.get(number, pledge.backed) if pledge.short >> number & 1 else 0
            counts[number] += max(pledge.backed - shortfall, 0)
    return counts


def pledge_of(token: int, counts: list[int], witnesses: int, guests: int) -> Vote:
    best = max(counts, default=0)
    short = [number for number, count in enumerate(counts) if count < best]
    shortfalls = tuple(best - counts[number] for number in short[:_MOST_SHORTFALLS])
    return Vote(token, best, witnesses, guests, sum(1 << number for number in short), shortfalls)
