"""Covering the time in which motes restarted, by the word of motes that stayed up (docs/freshness.md).

A mote that was off while a round sealed may have voted in it and been rolled back, so its horizon is its
boot. But a *witness*, which has voted in every round since X and heard each prove continuity, holds a
codeword of every batch that sealed from X to its last vote. If a quorum's last vote is that same one, nothing
has sealed since. So once the drone has all the batches that a witness holds, it lacks nothing since X.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from math import inf

from frostline.drone.incremental import VisitEnd
from frostline.drone.verdicts import WITNESSES_OF_A_SEAL
from frostline.formats.survey import Survey


def witnessed_since_s(
    survey: Survey, ends: Mapping[int, VisitEnd], holding: Collection[int]
) -> dict[int, float]:
    """X, for each mote of such a quorum. Those in `holding` have a batch that the drone lacks.

    Each stripe has rounds of its own, and no flight meets the quorum of so large a survey between two.
    """
    by_last_vote = defaultdict(list)
    for mote, end in ends.items():
        if end.last_vote and end.horizon_s < inf and survey.stripes == 1:
            by_last_vote[end.last_vote].append(mote)
    since_s: dict[int, float] = {}
    for motes in filter(survey.is_quorum, by_last_vote.values()):
        words_s = sorted(
            max(ends[mote].horizon_s, ends[mote].missed_s) for mote in motes if mote not in holding
        )
        if len(words_s) >= WITNESSES_OF_A_SEAL:  # one may be captured
            since_s |= dict.fromkeys(motes, words_s[WITNESSES_OF_A_SEAL - 1])
    return since_s
