"""Whether the motes that were told of a roll call can pass that on to the rest."""

from collections import defaultdict
from collections.abc import Set

from frostline.drone.archive import Archive

MEASURING_S = 15 * 60  # after its boot, a mote's Hellos take about so long to tell a good link


def messengers(archive: Archive, told: Set[int], members: Set[int]) -> set[int]:
    """All of them, if they and their links reach most of the members. Otherwise those who cannot yet tell.

    A link is listed for hours after it has gone, so the first step is only by the mote's own word.
    """
    own, joined = defaultdict[int, set[int]](set), defaultdict[int, set[int]](set)
    for mote, link in archive.links():
        own[mote].add(link.neighbour)
        if mote in members and link.neighbour in members:
            joined[mote].add(link.neighbour)
            joined[link.neighbour].add(mote)
    reached = set(told)
    newest = {other for mote in told for other in own[mote]} & members - reached
    while newest:
        reached |= newest
        newest = {other for mote in newest for other in joined[mote]} - reached
    if 2 * len(reached & members) > len(members):
        return set(told)
    measured = {mote for mote, report in archive.last_health().items() if report.vitals.up_s >= MEASURING_S}
    return set(told) - measured
