"""Telling the motes that a flight merely passed by from those that are really silent.

A routine flight meets only a quorum and a few more, and the drone does not know its own route. So a mote that
it did not meet counts as silent only if there is other evidence against it. That evidence includes the links
that motes reported to the latest flights, as far back as makes a quorum of reports. Until a quorum has
reported, every mote that was not met counts as silent.
"""

from collections import defaultdict
from heapq import nlargest

from frostline.drone.archive import GOOD_LINK_PERCENT, Archive, MoteRow


def motes_as_shown(archive: Archive) -> list[MoteRow]:
    """The rows of `Archive.motes`, with the motes that were only off the route, and unused ids,
    `unvisited`.
    """
    rows = archive.motes()
    spared = _off_route(archive, rows) if any(row.state == "silent" for row in rows) else set()
    spared |= unused_ids(archive)
    return [row._replace(state="unvisited") if row.mote in spared else row for row in rows]


def unused_ids(archive: Archive) -> set[int]:
    """The ids that were added after deployment, and from which nothing has ever come home.

    They belong to spare motes, or were skipped.
    """
    rosters, sources = archive.rosters(), set(archive.sources())
    later = archive.motes()[rosters.facts.deployed :] if rosters and rosters.facts.deployed else ()
    return {row.mote for row in later if row.state in ("silent", "unvisited") and row.mote not in sources}


def _off_route(archive: Archive, rows: list[MoteRow]) -> set[int]:
    """The silent motes that were probably only off the route.

    Such a mote has missed no roll call, no neighbour has lost it, and links join it to the route.
    """
    rosters = archive.rosters()
    met = {row.mote for row in rows if row.state in ("current", "behind")}
    if not rosters or not rosters.facts.quorum:
        return set()
    joined, heard, good = defaultdict[int, set[int]](set), set[int](), defaultdict[int, set[int]](set)
    flights = {mote: report.flight for mote, report in archive.last_health().items()}
    for mote, link in archive.links():
        joined[mote].add(link.neighbour)
        if flights.get(link.neighbour, -1) <= flights.get(mote, -1):  # or else its later word stands
            joined[link.neighbour].add(mote)
        if mote in met:
            heard.add(link.neighbour)
        if min(link.percent_in, link.percent_out) >= GOOD_LINK_PERCENT:
            good[mote].add(link.neighbour)
    may_live = {
        row.mote
        for row in rows
        if row.state == "silent"
        and row.mote in rosters.members.standing
        and (row.health.heard_s + 1 if row.health else 0) >= rosters.members.called_s
        and (row.mote in heard or met.isdisjoint(good[row.mote]))
    }
    reached = set[int]()
    if len(met) < rosters.facts.quorum:
        since = min(nlargest(rosters.facts.quorum, (flights.get(row.mote, -1) for row in rows)))
        if since < 0:
            return set()
        reached = {mote for mote in may_live if flights.get(mote, -1) >= since}
    newest = met | reached
    while newest := {other for mote in newest for other in joined[mote] if other in may_live} - reached:
        reached |= newest
    return reached
