"""Which neighbours a mote listens for in a *quiet* round, which takes longer to save energy (pace.py).

In any other round a mote listens for anybody, so that it is ready to relay. In a quiet round it goes on
standby once the flood has passed. It then listens only for a parent or child from which it expects a call, on
the channel that the two have agreed. Both ends work out how often from what they have told each other. If
they differ, the caller falls back on the standby samples. journal/quiet-turns.md and
journal/the-long-tail.md have the reasons.

The leader's *flood* builds the round's tree. On *standby* a radio listens as seldom as it can.
"""

from typing import Final

from frostline.mote.pages.branch import Branch
from frostline.mote.pages.courier import ASLEEP_S, AWAKE_S

# All are seconds between samples. A link is sampled the more often the more motes wait for it, which costs
# little, since few branches are large and a way through the tree has few small ones.
_BY_MOTES_S: Final = (50, AWAKE_S), (15, 1.0), (5, 2.0), (2, 4.0), (0, ASLEEP_S)
_READINGS_S: Final = 1.0  # at most, for a report that the page waits for, whose branch may be of any size
_VOTES_S: Final = 2.0  # at most, for one that comes after the page, and twice that if it is not expected
_SERVED_S: Final = 0.25  # between offers, since a train for several children is announced some samples ahead
_LATE_MOTES: Final = 10  # a smaller branch's unexpected report seldom comes, so it is listened for least


def _offer_s(motes: int, is_being_served: bool) -> float:
    """How often a branch of so many `motes` listens for its parent's next offer."""
    return (
        _SERVED_S if is_being_served else min([period_s for least, period_s in _BY_MOTES_S if motes >= least])
    )


def _outcome_s(motes: int, has_voted: bool) -> float:
    """How often a branch of so many `motes` listens for its parent when it expects no offer."""
    return min(2 * _offer_s(motes, False), ASLEEP_S) if has_voted else ASLEEP_S


def _report_s(motes: int, is_expected: bool, has_terms: bool) -> float:
    """How often a parent listens for the next report of a branch of so many `motes`, or 0 if it does not."""
    offer_s = _offer_s(motes, False)
    if is_expected:
        return min(max(offer_s, _READINGS_S), _VOTES_S) if has_terms else min(offer_s, _READINGS_S)
    if motes < _LATE_MOTES:
        return ASLEEP_S * (not has_terms)
    return 2 * _VOTES_S if has_terms else max(offer_s, _READINGS_S)


def add_meetings(branch: Branch, now_s: int, awaited: dict[int, float], partners: dict[int, float]) -> None:
    """Add how often the mote listens for each neighbour in this tree, and how often each listens for it."""
    is_over, motes = branch.is_over(), branch.told_motes
    for child in branch.children():
        is_expected = child.next_look_s(now_s) > 0
        period_s = _report_s(child.motes(), is_expected, child.has_terms())
        if period_s and (is_expected or not is_over):
            awaited[child.id] = period_s
        if child.awaits_offer() or child.is_being_served:
            partners[child.id] = _offer_s(child.motes(), child.is_being_served)
        else:
            partners[child.id] = _outcome_s(child.motes(), child.has_terms() and not is_expected)
    if period_s := _report_s(motes, not branch.is_late(), branch.terms is not None):
        partners[branch.parent] = period_s
    if branch.awaits_offer() and (branch.terms or branch.is_late() or not branch.is_busy):
        awaited[branch.parent] = _offer_s(motes, branch.is_being_served())
    elif branch.is_busy or branch.is_reporting() or (branch.has_source() and not is_over):
        awaited[branch.parent] = _outcome_s(motes, branch.terms is not None and not branch.is_busy)
