"""Which neighbours a mote listens for in a *quiet* round, which takes longer to save energy (pace.py).

In any other round a mote listens for anybody, so that it is ready to relay. In a quiet round it goes on
standby once the flood has passed. It then listens only for a parent or child from which it expects a call, on
the channel that the two have agreed. Both ends work out how often from what they have told each other. If
they differ, the caller falls back on the standby samples. journal/quiet-turns.md has the reasons.

The leader's *flood* builds the round's tree. On *standby* a radio listens as seldom as it can.
"""

from typing import Final

from frostline.mote.pages.branch import Branch
from frostline.mote.pages.courier import ASLEEP_S

# All are seconds between samples.
_REPORT_S: Final = 2.0  # for a report that is waited for
_LATE_REPORT_S: Final = 4.0  # for one that is not, from a branch of at least
_LATE_MOTES: Final = 10
# For an offer, to a branch of over a ninth of a quorum, and so on. A way through the tree has few small ones.
_OFFER_S: Final = (9, 1.0), (30, 2.0), (200, 4.0)


def _offer_s(motes: int, quorum: int) -> float:
    for share, period_s in _OFFER_S:
        if share * motes > quorum:
            return period_s
    return ASLEEP_S


def add_meetings(
    branch: Branch, quorum: int, now_s: int, awaited: dict[int, float], partners: dict[int, float]
) -> None:
    """Add how often the mote listens for each neighbour in this tree, and how often each listens for it."""
    is_over = branch.is_over()
    for child in branch.children():
        if child.next_look_s(now_s):
            awaited[child.id] = _REPORT_S
        elif child.motes() >= _LATE_MOTES and not is_over:
            awaited[child.id] = _LATE_REPORT_S
        partners[child.id] = _offer_s(child.motes(), quorum) if child.awaits_offer() else ASLEEP_S
    if not branch.is_late():
        partners[branch.parent] = _REPORT_S
    elif branch.motes() >= _LATE_MOTES:
        partners[branch.parent] = _LATE_REPORT_S
    if branch.awaits_offer() and (branch.terms or not branch.is_busy):
        awaited[branch.parent] = _offer_s(branch.motes(), quorum)
    elif branch.is_busy or branch.is_reporting() or (branch.has_source() and not is_over):
        awaited[branch.parent] = ASLEEP_S
