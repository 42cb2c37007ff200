"""What may be said of each hour, given who answered and which batches failed to decode.

Only the newest flight speaks here. Older answers may add rank, but they know nothing of later seals, and
name batches that the mesh has since let go.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from math import floor
from typing import Literal

from frostline.drone.rebuild import Claim
from frostline.formats.answer import BatchState, Flight
from frostline.formats.batch import LATEST_READING_S, BatchName
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S, WINDOW_S

Verdict = Literal["complete", "unconfirmed", "undecodable"]

# Against a quorum, one mote's word that a batch was sealed is not enough: that mote may be captured.
WITNESSES_OF_A_SEAL = 2


def judge_hours(
    is_quorum: Callable[[set[int]], bool], answered: Iterable[Claim], failed: Mapping[BatchName, set[Claim]]
) -> dict[int, Verdict]:
    """A verdict for each hour of the newest flight's window, or none if nobody answered."""
    current: dict[Flight, set[int]] = defaultdict(set)
    for claim in answered:
        current[claim.flight].update([claim.mote] if claim.current else [])
    if not current:
        return {}
    now_s = max(flight.at_s for flight in current)
    has_quorum = any(flight.at_s == now_s and is_quorum(motes) for flight, motes in current.items())
    hours = hours_in_window(now_s)
    verdicts: dict[int, Verdict] = dict.fromkeys(hours, "complete" if has_quorum else "unconfirmed")
    is_missed = _was_sealed if has_quorum else _may_be_sealed
    for name, claims in failed.items():
        if is_in_window(name, now_s) and is_missed([claim for claim in claims if claim.flight.at_s == now_s]):
            verdicts.update((hour, "undecodable") for hour in name.hours() if hour in hours)
    return verdicts


def hours_in_window(now_s: float) -> range:
    return range(max(0, floor((now_s - WINDOW_S) / HOUR_S)), floor(now_s / HOUR_S) + 1)


def is_in_window(name: BatchName, now_s: float) -> bool:
    return name.start_tick * TICK_S + LATEST_READING_S > now_s - WINDOW_S


def _was_sealed(claims: list[Claim]) -> bool:
    witnesses = {claim.mote for claim in claims if claim.current and claim.state is BatchState.SEALED}
    return len(witnesses) >= WITNESSES_OF_A_SEAL


def _may_be_sealed(claims: list[Claim]) -> bool:
    states = {claim.state for claim in claims}
    return BatchState.SEALED in states or states == {BatchState.OPEN}
