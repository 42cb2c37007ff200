"""The counts from which the risks follow: what has come home, and how many motes can be counted on."""

from math import inf
from typing import NamedTuple

from frostline.assessment.archive_view import LATE
from frostline.assessment.motes import Defect
from frostline.assessment.states import Fate
from frostline.assessment.view import View


class Outlook(NamedTuple):
    """The counts that a project's leader asks about. Times are survey hours."""

    boreholes: int  # the motes with any reading in the archive
    newest_at: float | None  # of those readings
    complete_hours: int
    dated_hours: int  # of those, the ones that are complete only as of an earlier flight
    flown_hours: int  # up to the last flight
    on_the_motes: int | None  # readings that are not home, and not in doubt. Only the testbed knows
    unsealed: int  # of those
    unopened: int  # readings that a run's own flights may have brought, though no archive has them
    made_good: int  # lost readings whose rows were submitted again and are home. Only the testbed knows
    silent: int  # motes, by an archive. Only their later readings are at risk: the drone took the rest
    unlinked: int  # likewise
    late: int  # motes that had good links, and yet readings that had waited long for a seal
    standing: int  # the motes that live, or that answered when last called
    lacks_a_quorum: bool  # even of those
    sound: int  # of them, those on the roster that are known to have lost nothing
    spare: int | None  # beyond a quorum, if those are one
    has_too_few_sound: bool  # though a quorum stands
    is_young: bool  # so that a quorum vouches for all but the hours before the first flight


def outlook_of(view: View) -> Outlook:
    mesh, archive = view.mesh, view.archive
    fates = mesh.whereabouts if mesh else []
    unopened = sum(line.readings for line in fates if line.fate == Fate.UNOPENED.name.lower())
    in_the_basin = sum(line.readings for line in fates if line.whereabouts == "basin")
    standing = sound = 0
    at_most = inf  # before the first flight every mote may be there, and so may those that none has called
    if mesh:
        at_most = standing = len(mesh.living)
        sound = len(mesh.sound)
    elif archive and archive.flights:
        sound = len(archive.sound)
        standing = archive.visits["current"] + archive.visits["behind"]
        at_most = standing + archive.visits["unvisited"]
    quorum = view.survey.quorum if view.survey else None
    is_young = bool(archive and archive.is_sure_since_first_met)
    complete = view.complete_hours
    return Outlook(
        boreholes=len(archive.reading_counts) if archive else 0,
        newest_at=archive.newest_at if archive else None,
        complete_hours=complete.total(),
        dated_hours=complete.total() - complete[archive.hour] if archive else 0,
        flown_hours=len(archive.hours) if archive else 0,
        on_the_motes=in_the_basin - unopened if mesh else None,
        unsealed=sum(line.readings for line in fates if line.fate == Fate.PENDING.name.lower()),
        unopened=unopened,
        made_good=sum(line.readings for line in fates if line.fate == Fate.HOME_AGAIN.name.lower()),
        silent=0 if mesh else view.defects[Defect.SILENT],
        unlinked=len(archive.unlinked) if archive and not mesh else 0,
        late=len(mesh.late) if mesh else sum(line.motes for line in view.waiting if line.cause == LATE[0]),
        standing=standing,
        lacks_a_quorum=quorum is not None and at_most < quorum,
        sound=sound,
        spare=sound - quorum if quorum and sound >= quorum else None,
        has_too_few_sound=quorum is not None and sound < quorum <= standing and not is_young,
        is_young=is_young,
    )
