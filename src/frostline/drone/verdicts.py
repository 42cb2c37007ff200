"""What may be said of each hour of the window, given who answered and which batches failed to decode.

Only the newest flight speaks here. Older answers may add rank, but they know nothing of later seals, and
name batches that the mesh has since let go.

A current quorum has the rank of every batch of the window that sealed. So a sealed batch that is short of
rank is from before the window, whatever time its root's clock put in its name. It spoils the quorum's verdict
only if nothing can be that old, or if its rank is there and false.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from math import floor
from typing import Literal, NamedTuple

from frostline.drone.rebuild import Claim
from frostline.formats.answer import BatchState, FlightId
from frostline.formats.batch import BatchName
from frostline.formats.survey import HOUR_S, Survey

Verdict = Literal["complete", "unconfirmed", "undecodable"]

# Against a quorum, one mote's word that a batch was sealed is not enough: that mote may be captured.
WITNESSES_OF_A_SEAL = 2


class Failure(NamedTuple):
    """What is known of a batch that did not decode."""

    claims: Collection[Claim]
    is_polluted: bool  # it has full rank, but no content that verifies


def judge_hours(
    survey: Survey, answered: Collection[Claim], failed: Mapping[BatchName, Failure]
) -> dict[int, Verdict]:
    """A verdict for each hour of the newest flight's window, or none if nobody answered."""
    current: dict[FlightId, set[int]] = defaultdict(set)
    for claim in answered:
        current[claim.flight].update([claim.mote] if claim.current else [])
    if not current:
        return {}
    now_s = max(flight.at_s for flight in current)
    has_quorum = any(flight.at_s == now_s and survey.is_quorum(motes) for flight, motes in current.items())
    hours = hours_in_window(survey, now_s)
    verdicts: dict[int, Verdict] = dict.fromkeys(hours, "complete" if has_quorum else "unconfirmed")
    lacks_nothing = survey.is_quorum(
        {claim.mote for claim in answered if claim.lacks_nothing and claim.flight.at_s == now_s}
    )
    for name, (all_claims, is_polluted) in failed.items():
        claims = [claim for claim in all_claims if claim.flight.at_s == now_s]
        if has_quorum and was_sealed(claims) and (is_polluted or lacks_nothing):
            verdicts.update((hour, "undecodable") for hour in hours_spoilt(name, hours))
        elif not has_quorum and may_be_sealed(claims):
            verdicts.update((hour, "undecodable") for hour in name.hours() if hour in hours)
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


def was_sealed(claims: Iterable[Claim]) -> bool:
    witnesses = {claim.mote for claim in claims if claim.current and claim.state is BatchState.SEALED}
    return len(witnesses) >= WITNESSES_OF_A_SEAL


def may_be_sealed(claims: Iterable[Claim]) -> bool:
    states = {claim.state for claim in claims}
    return BatchState.SEALED in states or states == {BatchState.OPEN}
