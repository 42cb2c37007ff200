"""Whether the mesh was sealing when its motes were last heard, by what the archive knows."""

from collections.abc import Collection

from frostline.drone.archive import Archive
from frostline.drone.waits import LATE_S
from frostline.formats.survey import HOUR_S


def has_sealed_lately(archive: Archive) -> bool:
    """Whether the archive has a sealed reading from the three hours before its last flight."""
    since_s = max((flight.at_s for flight in archive.flights()[-1:]), default=0) - LATE_S
    return any(
        hour.readings > hour.pending for hour in archive.every_hour()[max(int(since_s // HOUR_S), 0) :]
    )


def stalled_motes(archive: Archive, late: Collection[int]) -> list[int]:
    """The motes whose readings were waiting while nothing sealed. `late` are those that had waited too long.

    A mote is left out if the roster has changed since it reported, since that roll call may be the cure.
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
