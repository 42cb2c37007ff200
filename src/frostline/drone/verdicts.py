"""What may be said of each hour of the window, given who answered and which batches failed to decode.

Only the newest flight speaks here. Older answers may add rank, but they know nothing of later seals, and
name batches that the mesh has since let go.

The time in a batch's name is only its root's clock. So whether a batch is from before the window is for its
holders to say, who date it by the drone's time. The name only says which hours suffer if it is not.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from math import floor
from typing import Literal

from frostline.drone.rebuild import Claim
from frostline.formats.answer import BatchState, Flight
from frostline.formats.batch import BatchName
from frostline.formats.survey import HOUR_S, Survey

Verdict = Literal["complete", "unconfirmed", "undecodable"]

# Against a quorum, one mote's word that a batch was sealed is not enough: that mote may be captured.
WITNESSES_OF_A_SEAL = 2


def judge_hours(
    survey: Survey, answered: Iterable[Claim], failed: Mapping[BatchName, Collection[Claim]]
) -> dict[int, Verdict]:
    """A verdict for each hour of the newest flight's window, or none if nobody answered."""
    current: dict[Flight, set[int]] = defaultdict(set)
    for claim in answered:
        current[claim.flight].update([claim.mote] if claim.current else [])
    if not current:
        return {}
    now_s = max(flight.at_s for flight in current)
    has_quorum = any(flight.at_s == now_s and survey.is_quorum(motes) for flight, motes in current.items())
    hours = hours_in_window(survey, now_s)
    verdicts: dict[int, Verdict] = dict.fromkeys(hours, "complete" if has_quorum else "unconfirmed")
    spoils = spoils_a_quorum if has_quorum else may_be_missed
    for name, claims in failed.items():
        if spoils([claim for claim in claims if claim.flight.at_s == now_s]):
            verdicts.update((hour, "undecodable") for hour in hours_spoilt(name, hours))
    return verdicts


def hours_in_window(survey: Survey, now_s: float) -> range:
    return range(max(0, floor((now_s - survey.window_s) / HOUR_S)), floor(now_s / HOUR_S) + 1)


def window_start_s(survey: Survey, now_s: float) -> int:
    """The start of the window's first hour."""
    return hours_in_window(survey, now_s).start * HOUR_S


def hours_spoilt(name: BatchName, hours: range) -> range:
    """Those that a missing batch of these hours may have held. If its name says none, it may be any."""
    named = name.hours()
    return range(max(named.start, hours.start), min(named.stop, hours.stop)) or hours


def spoils_a_quorum(claims: Collection[Claim]) -> bool:
    """Whether current motes say that the batch sealed, and none of them that it is old."""
    current = [claim for claim in claims if claim.current]
    witnesses = {claim.mote for claim in current if claim.state is BatchState.SEALED}
    return len(witnesses) >= WITNESSES_OF_A_SEAL and not any(claim.old for claim in current)


def may_be_missed(claims: Collection[Claim]) -> bool:
    """Whether, for all that these motes know, the batch sealed and is of the window."""
    states = {claim.state for claim in claims}
    may_be_sealed = BatchState.SEALED in states or states == {BatchState.OPEN}
    return may_be_sealed and not any(claim.old for claim in claims)
