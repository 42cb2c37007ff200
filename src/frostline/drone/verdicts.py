"""Giving a verdict on each hour of the window, for the decoder of a simulated flight's answer files.

It goes by who answered, and by which *batches* (groups of readings that are coded together) failed to decode.
Only the newest flight counts here. Older answers may add equations, but they know nothing of later seals, and
name batches that the mesh has since erased.

A quorum of `current` motes has enough equations for every sealed batch of the window. So a sealed batch with
too few must be from before the window, whatever time its name has. It spoils a verdict only if nothing can be
that old, or if it has enough equations and they give a false result.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from math import floor
from typing import Literal, NamedTuple

from frostline.formats.answer import BatchState, FlightId
from frostline.formats.batch import BatchName
from frostline.formats.survey import HOUR_S, Survey

Verdict = Literal["complete", "unconfirmed", "undecodable"]

# Against a quorum, one mote's word that a batch was sealed is not enough: that mote may be captured.
WITNESSES_OF_A_SEAL = 2


class MoteReport(NamedTuple):
    """One mote that gave a share of a batch, and what it said of that batch."""

    mote: int
    flight: FlightId
    current: bool
    state: BatchState
    lacks_nothing: bool = False  # its horizon is the survey's start


class Failure(NamedTuple):
    """What is known of a batch that did not decode."""

    reports: Collection[MoteReport]
    is_polluted: bool  # it has full rank, but no content that verifies


def judge_hours(
    survey: Survey, answered: Collection[MoteReport], failed: Mapping[BatchName, Failure]
) -> dict[int, Verdict]:
    """A verdict for each hour of the newest flight's window, or none if nobody answered."""
    current: dict[FlightId, set[int]] = defaultdict(set)
    for report in answered:
        current[report.flight].update([report.mote] if report.current else [])
    if not current:
        return {}
    now_s = max(flight.at_s for flight in current)
    has_quorum = any(flight.at_s == now_s and survey.is_quorum(motes) for flight, motes in current.items())
    hours = hours_in_window(survey, now_s)
    verdicts: dict[int, Verdict] = dict.fromkeys(hours, "complete" if has_quorum else "unconfirmed")
    lacks_nothing = survey.is_quorum(
        {report.mote for report in answered if report.lacks_nothing and report.flight.at_s == now_s}
    )
    for name, (all_reports, is_polluted) in failed.items():
        reports = [report for report in all_reports if report.flight.at_s == now_s]
        if has_quorum and was_sealed(reports) and (is_polluted or lacks_nothing):
            verdicts.update((hour, "undecodable") for hour in hours_affected(name, hours))
        elif not has_quorum and may_be_sealed(reports):
            verdicts.update((hour, "undecodable") for hour in name.hours() if hour in hours)
    return verdicts


def hours_in_window(survey: Survey, now_s: float) -> range:
    return range(max(0, floor((now_s - survey.windows.at(now_s)) / HOUR_S)), floor(now_s / HOUR_S) + 1)


def window_start_s(survey: Survey, now_s: float) -> int:
    """The start of the window's first hour."""
    return hours_in_window(survey, now_s).start * HOUR_S


def hours_affected(name: BatchName, hours: range) -> range:
    """Those of `hours` whose readings the missing batch `name` may have held. If its name fits none, it may
    be any.
    """
    named = name.hours()
    return range(max(named.start, hours.start), min(named.stop, hours.stop)) or hours


def was_sealed(reports: Iterable[MoteReport]) -> bool:
    witnesses = {report.mote for report in reports if report.current and report.state is BatchState.SEALED}
    return len(witnesses) >= WITNESSES_OF_A_SEAL


def may_be_sealed(reports: Iterable[MoteReport]) -> bool:
    states = {report.state for report in reports}
    return BatchState.SEALED in states or states == {BatchState.OPEN}
