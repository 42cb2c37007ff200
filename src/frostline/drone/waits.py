"""Which motes had readings that were long overdue for a seal, when they were last heard."""

from collections.abc import Iterable
from math import inf

from frostline.drone.archive import Archive, Health, Readings
from frostline.formats.reading import is_clamped
from frostline.formats.survey import HOUR_S

LATE_S = 3 * HOUR_S  # the longest that promise 7 lets a reading wait
VISIT_S_MAX = 300  # a reading may be taken so long after its mote told of itself, and still be fetched
_STEP_S_MIN = 10 * 60  # a smaller setting hardly changes how long a reading seems to have waited


def late_motes(archive: Archive) -> set[int]:
    """The motes that had a reading pending for over three hours, when they were last heard.

    The archive also calls lost readings pending, so only as many count as the mote said that it has.
    """
    rosters, flights, late = archive.rosters(), archive.flights(), set()
    landings_s = archive.landings_s()
    for row in archive.motes():
        if row.health and row.health.pending:
            jumps = rosters.clocks.jumps.get(row.mote, []) if rosters else []
            _, set_s, lead_s = next(
                (one for one in reversed(jumps) if abs(one[2]) > _STEP_S_MIN), (0, -inf, 0)
            )
            leads_s = {one.flight: lead_s for one in flights if one.at_s <= set_s}
            pending = archive.pending_or_since(row.mote, inf)
            waits_s = sorted(_waits_s(row.health, pending, leads_s, landings_s))
            if any(wait_s > LATE_S for wait_s in waits_s[: row.health.pending]):
                late.add(row.mote)
    return late


def _waits_s(
    health: Health, pending: Readings, leads_s: dict[int, int], landings_s: dict[int, float]
) -> Iterable[float]:
    """Yield the least time that each pending reading had waited, when its mote was last heard.

    `leads_s` says, for the flights since which the mote's clock has been corrected, how far ahead it then
    was.
    """
    for one, flight in zip(pending.rows(), pending.flight, strict=True):
        if not is_clamped(one.at_s):
            lead_s = 0 if one.is_corrected else leads_s.get(flight, health.clock_error_s or 0)
            yield _least_wait_s(health.heard_s - one.at_s, lead_s)
        elif flight in landings_s:  # it has no time, but is older than the flight that brought it
            yield health.heard_s - landings_s[flight]


def _least_wait_s(since_stamp_s: float, lead_s: float) -> float:
    """The shortest time that a reading can have waited, if its mote's clock was either right or `lead_s`
    ahead.

    `since_stamp_s` is the wait by that clock. A wait that would put the reading in the future is left out.
    """
    waits_s = since_stamp_s, since_stamp_s + lead_s
    return min((wait_s for wait_s in waits_s if wait_s > -VISIT_S_MAX), default=0)
