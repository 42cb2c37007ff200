"""Whether the mesh was sealing when its motes were last heard, by what the archive knows."""

from collections.abc import Collection

from frostline.drone.archive import Archive
from frostline.drone.waits import LATE_S, VISIT_S_MAX


def has_sealed_lately(archive: Archive) -> bool:
    """Whether the archive has a sealed reading from the three hours before its last flight."""
    flown_s = max((flight.at_s for flight in archive.flights()[-1:]), default=0)
    since_s, landed_s = flown_s - LATE_S, max(archive.landings_s().values(), default=0) + VISIT_S_MAX
    for mote, summary in archive.summaries().items():
        if summary.readings and summary.last_s >= since_s:
            found = archive.recent_readings_of(mote, since_s)
            pairs = zip(found.state, found.at_s, strict=True)
            if any(state == "sealed" and since_s <= at_s <= landed_s for state, at_s in pairs):
                return True
    return False


def stalled_motes(archive: Archive, late: Collection[int]) -> list[int]:
    """The motes whose readings are overdue (`late`) because the whole mesh has stopped sealing.

    A mote is left out if a roll call has changed the roster since it reported, since that may have cured it.
    """
    if not late or has_sealed_lately(archive):
        return []
    state, rows = archive.rosters(), archive.motes()
    return [
        mote
        for mote in sorted(late)
        if rows[mote].state in ("current", "behind") and (health := rows[mote].health)
        if not state or health.roster_version >= state.members.standing.version
    ]
