"""How far a mote has got in its newest wave, for tests that wait for a moment."""

from typing import Any

from frostline.mote.pages.branch import Branch

FLOODING, GATHERING, REPORTED, SERVING, VOTED = STAGES = (
    "flooding",
    "gathering",
    "reported",
    "serving",
    "voted",
)


def branch_of(mote: Any) -> Branch | None:
    return mote.rounds._branches[-1] if mote.rounds._branches else None


def is_owner(mote: Any) -> bool:
    return bool(branch := branch_of(mote)) and branch.parent == mote.config.mote


def children_of(mote: Any) -> list[int]:
    return [child.id for child in branch._children] if (branch := branch_of(mote)) else []


def is_first_heir(mote: Any) -> bool:
    return mote.rounds._timetable.is_heir and not mote.rounds._timetable._delay_s


def stage_of(mote: Any) -> str:
    """Empty if it waits for nothing."""
    branch = branch_of(mote)
    if not branch or branch.is_over():
        return ""
    if not branch.terms:
        return FLOODING if branch.flood.is_busy else GATHERING if branch.is_busy else REPORTED
    if branch.is_busy:
        return SERVING
    return VOTED if branch.has_source() or is_owner(mote) else ""
