"""Whether the motes that were told of a roll call can pass that on to the rest."""

from collections import defaultdict
from collections.abc import Set

from frostline.drone.archive import Archive

MEASURING_S = 15 * 60  # after its boot, a mote's Hellos take about so long to tell a good link


def messengers(archive: Archive, told: Set[int], members: Set[int]) -> set[int]:
    """Those whose own links lead on to most of the members, or who cannot yet tell.

    A link is listed for hours after it has gone, so the first step is only by the mote's own word.
    """
    own, joined = defaultdict[int, set[int]](set), defaultdict[int, set[int]](set)
    for mote, link in archive.links():
        own[mote].add(link.neighbour)
        if mote in members and link.neighbour in members:
            joined[mote].add(link.neighbour)
            joined[link.neighbour].add(mote)
    left, most = set(members), set[int]()
    while left and not most:
        part = newest = {left.pop()}
        while newest := {other for mote in newest for other in joined[mote]} & left:
            part, left = part | newest, left - newest
        most = part if 2 * len(part) > len(members) else most
    measured = {mote for mote, report in archive.last_health().items() if report.vitals.up_s >= MEASURING_S}
    return {mote for mote in told if mote not in measured or own[mote] & most}
