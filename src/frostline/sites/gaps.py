"""Finding the gaps in a station's series, and what the archive knows of their causes.

A *station* is a borehole or another sensor, and a *record* is one row of its values. A *deployment* is one
logger's time on one mote. A *slot* is a time at which its declared interval makes a record due. Two things
show a gap: a slot that has no value, and readings that the mote's serial numbers prove to be lost
(proven.py). The second holds whatever interval is declared.

Causes come from the mote's *account* of its lost and refused readings, and of its *silences*, in which it may
have lost some. A gap is in the sensor's time, but an account is in the time at which the mote took the
readings. A logger's rows are offered in order, so what a gap lacks was due between the readings on either
side of it. But an older file may be submitted at any time. So any later loss, refusal or silence of the mote
may be a cause too, and so may the time since its last visit if a flight has missed it.
"""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from math import ceil, floor, inf
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Readings
from frostline.drone.archive.sources import Account
from frostline.drone.numbered import RIGHT_TO_S
from frostline.formats import numbers
from frostline.formats.probe import ProbeLayout, own_time_s
from frostline.formats.reading import salt_of
from frostline.sites.proven import DENSE, Logger, Lost, lost_records
from frostline.sites.records import layouts_in
from frostline.sites.stations import Deployment, Site, Station

CAUSES = {
    "missing": "Its mote took readings then that the archive lacks. A visit brings those that it still keeps",
    "refused": "Its mote refused readings then",
    "silent": "Its mote has given no account of that time. It restarted, died or was not visited",
    "not_offered_then": "Its mote got nothing then. The logger has no such rows, or hands them over later",
    "incomplete": "Only some parts of each record came home",
    "flagged": "Each record came home, but with no good value",
    "not_deployed": "The site file has no deployment for that time",
}
_UNCOUNTED = {"silent", "refused"}  # the logger may have been measuring faster than declared just then
LATE = 1.5  # intervals. A step so long has skipped a slot, and a shorter one is a clock's jitter


class Gap(NamedTuple):
    """A run of consecutive slots that have no value. Times are seconds since 1970."""

    from_s: int  # the first of them
    until_s: int  # the slot after the last
    records: int  # 0 if the count is not known, as before the first record of a deployment with no `from`
    cause: str  # of `CAUSES`, with spaces between them if several may apply
    mote: int | None
    logger: str


class UnplacedGap(Gap):
    """A gap whose lost records may be of any time in it, and not just of the declared interval's slots."""


class UncountedGap(UnplacedGap):
    """A gap whose count of `records` is only a lower bound: the number of its empty slots."""


def may_lack_more(gaps: Iterable[Gap]) -> bool:
    """Whether the sum of these gaps' records is only the least that they lack."""
    return any(
        isinstance(gap, UncountedGap) or not gap.records or not _UNCOUNTED.isdisjoint(gap.cause.split())
        for gap in gaps
    )


def part_of(gap: Gap, from_s: float, until_s: float, every_s: float, home_s: NDArray[np.int64]) -> Gap | None:
    """The part of a gap between two times, or None if it lacks nothing there.

    `every_s` is its declared interval, and `home_s` has the times of the series' records, in order.
    """
    if not (gap.from_s < until_s and from_s < gap.until_s):
        return None
    from_s, until_s = ceil(max(from_s, gap.from_s)), ceil(min(until_s, gap.until_s))
    if (from_s, until_s) == gap[:2]:
        return gap
    if not isinstance(gap, UnplacedGap) and abs(gap.until_s - gap.from_s - gap.records * every_s) < every_s:
        first, end = (min(ceil((one - gap.from_s) / every_s), gap.records) for one in (from_s, until_s))
        return gap._replace(from_s=from_s, until_s=until_s, records=end - first) if first < end else None
    home = 0 if gap.cause in FAULTS else int(home_s.searchsorted(until_s) - home_s.searchsorted(from_s))
    slots = int((until_s - from_s) // every_s) - home
    return UncountedGap(from_s, until_s, min(max(slots, 0), gap.records), *gap[3:])


# A record of which anything came home. `first` and `last` are the places of its parts among the readings.
ARRIVAL = np.dtype(
    [
        ("time_s", int),
        ("deployment", int),
        ("in_doubt", bool),
        ("fault", np.int8),
        ("first", int),
        ("last", int),
    ]
)
FAULTS = "", "flagged", "incomplete"  # the best first


class Causes:
    """Finds the causes of gaps, from what one mote's account says of the time up to the last take-off."""

    def __init__(self, account: Account | None, readings: Readings, flown_s: float, start_s: float) -> None:
        """Index the account.

        `start_s` is the survey's hour 0 in the sensor's time, or NaN if it has no date.
        """
        self._readings, self._flown_s, self._start_s = readings, flown_s, start_s
        rows = account.rows() if account else [("silent", -inf, inf, None, None)]
        self._rows = [row for row in rows if row[0] != "unchecked"]  # a gap lies between stamps, true or not
        self._firsts_s, self._lasts_s = np.array([row[1:3] for row in self._rows]).reshape(-1, 2).T
        self._last_loss_s = max((row[2] for row in self._rows if row[0] == "missing"), default=None)
        silences, heard_s = (account.silences_in_service, account.heard_s or 0) if account else ([], 0)
        self._broken_s = min((from_s for from_s, until_s in silences if until_s <= heard_s), default=inf)
        # Every mote is silent from its last visit on, so that alone does not count.
        past = (min(last, heard_s) for first, last in silences if min(last, first + RIGHT_TO_S) <= heard_s)
        self._last_doubts_s = {
            "refused": max((row[2] for row in self._rows if row[0] == "refused"), default=None),
            "silent": inf if heard_s < floor(flown_s) else max(past, default=None),
        }

    def between(self, before: int | None, after: int | None, from_s: float) -> str:
        """The causes of a gap that begins at `from_s`, between the readings at the indexes `before` and
        `after`.
        """
        cause = self._if_in_order(before, after)
        if "missing" not in cause and self._may_follow(self._last_loss_s, from_s):
            return f"{cause} missing"
        later = (kind for kind, last_s in self._last_doubts_s.items() if self._may_follow(last_s, from_s))
        return " ".join([cause, *later]) if cause == "not_offered_then" else cause

    def _may_follow(self, at_s: float | None, sensors_s: float) -> bool:
        return at_s is not None and not at_s + self._start_s < sensors_s

    def before(self, first: int) -> str:
        """The causes by which the mote may have lost rows before the reading at index `first`, if there are
        any.

        A silence counts only if a later visit found its cause. Every mote has a silence before its first
        start, and every dead mote has one since its last visit.
        """
        is_broken = self._broken_s <= self._readings.at_s[first] + RIGHT_TO_S
        found = self._if_in_order(None, first).split()
        return " ".join([*(one for one in found if one in ("missing", "refused")), *["silent"] * is_broken])

    def _if_in_order(self, before: int | None, after: int | None) -> str:
        """The causes of a gap between two readings, if the logger's rows were offered in order.

        A file's rows may all have one stamp, so the readings' numbers are looked at first.
        """
        ids, ats_s = self._readings.reading, self._readings.at_s
        earlier = -inf if before is None else numbers.number_in(salt_of(ids[before]))
        later = inf if after is None else numbers.number_in(salt_of(ids[after]))
        if after is not None and later == earlier + 1:
            return "refused" if numbers.follows_refusal(salt_of(ids[after])) else "not_offered_then"
        ends_s = 0 if before is None else ats_s[before], self._flown_s if after is None else ats_s[after]
        (from_s, until_s), found = sorted(ends_s), []
        for row in np.flatnonzero((self._firsts_s <= until_s) & (from_s <= self._lasts_s)):
            kind, first_s, last_s, _, number = self._rows[row]
            # One that only touches an end is beside the gap, unless it is of that very instant.
            is_within = from_s == until_s or first_s == last_s
            if number is not None:
                is_within &= (last_s > from_s or number > earlier) and (first_s < until_s or number < later)
            if is_within or (first_s < until_s and from_s < last_s):
                found.append(kind)
        return " ".join(dict.fromkeys(found)) or "not_offered_then"


def gaps_in(deployment: Deployment, arrivals: NDArray[Any], causes: Causes, due_s: float) -> Iterator[Gap]:
    """Yield the gaps among a deployment's slots before `due_s`, in no order."""
    every_s, end_s = deployment.every_s, min(deployment.until_s, due_s)
    arrivals = arrivals[np.argsort(arrivals["fault"], kind="stable")]
    times_s, best = np.unique(arrivals["time_s"], return_index=True)
    faults, firsts, lasts = (arrivals[key][best] for key in ("fault", "first", "last"))

    def gap(from_s: float, records: float, cause: str, until_s: float | None = None) -> Gap:
        until_s = min(until_s or from_s + records * every_s, deployment.until_s)
        return Gap(int(from_s), int(until_s), int(records), cause, deployment.mote, deployment.logger)

    def after_record(slot: int, found: Gap) -> Gap:
        """Widen the gap `found` back to the record at `slot`, if the logger was then measuring faster than
        declared.

        The first lost row may then have come straight after that record.
        """
        is_dense = (np.diff(times_s[max(slot - 1, 0) : slot + 3]) < DENSE * every_s).any()
        if is_dense and not found.cause.startswith("not_offered_then"):
            return UncountedGap(int(times_s[slot]) + 1, *found[1:])
        return found

    if not len(times_s):
        if -inf < deployment.from_s < end_s:
            records = ceil((end_s - deployment.from_s) / every_s)
            yield gap(deployment.from_s, records, causes.between(None, None, deployment.from_s))
        return
    if deployment.from_s > -inf and (records := (times_s[0] - deployment.from_s) // every_s):
        yield gap(times_s[0] - records * every_s, records, causes.between(None, firsts[0], deployment.from_s))
    if deployment.from_s == -inf and (cause := causes.before(firsts[0])):
        yield gap(times_s[0], 0, cause)
    skips = np.diff(times_s) >= LATE * every_s
    for slot in np.flatnonzero(skips):
        before_s, after_s = times_s[slot : slot + 2]
        cause = causes.between(lasts[slot], firsts[slot + 1], before_s + every_s)
        records = round((after_s - before_s) / every_s) - 1
        yield after_record(int(slot), gap(before_s + every_s, records, cause, after_s))
    for first, end in pairwise([0, *np.flatnonzero(skips | (np.diff(faults) != 0)) + 1, len(times_s)]):
        if faults[first]:
            until_s = min([times_s[end - 1] + every_s, *times_s[end : end + 1]])
            yield gap(times_s[first], end - first, FAULTS[faults[first]], until_s)
    if times_s[-1] + every_s < end_s:
        records = ceil((end_s - times_s[-1]) / every_s) - 1
        cause = causes.between(lasts[-1], None, times_s[-1] + every_s)
        yield after_record(len(times_s) - 1, gap(times_s[-1] + every_s, records, cause))


def with_proven_losses(
    gaps: Iterable[Gap],
    site: Site,
    station: Station,
    deployment: Deployment,
    account: Account,
    readings: Readings,
    probe: ProbeLayout | None,
    start_s: float,
    due_s: float,
) -> list[Gap]:
    """A deployment's gaps, widened or added to wherever its mote has lost more readings than the gaps have
    slots.

    `readings` are all of that mote's, and `start_s` is the survey's hour 0 in the sensor's time.
    """
    layouts = layouts_in(readings.payload)
    beside = [pair for pair in site.by_mote[deployment.mote] if pair[1] is not deployment]
    beside = [(other, one) for other, one in beside if one.meets(deployment)]

    def given_by(owner: Station, one: Deployment) -> NDArray[np.bool_]:
        return np.isin(layouts, [key for key, origin in owner.origins.items() if one.may_have_given(origin)])

    probes = [*site.probes, *(layouts_in([probe.pack([None] * len(probe.depths_m))]) if probe else ())]
    none = np.zeros(len(layouts), bool)
    are_profiles = np.isin(layouts, probes) if station.kind == "borehole" else none
    # Loggers that took turns on the mote are one sequence, since their times follow each other. But a row
    # that one of them logged in this deployment's time, as in camp, says nothing of this logger.
    is_known = np.isin(layouts, list(site.by_layout))
    in_turn = is_known & ~deployment.covers(np.fromiter(map(own_time_s, readings.payload), float))
    for pair in beside:
        in_turn &= ~given_by(*pair)
    are_records = in_turn | given_by(station, deployment)
    own = Logger.of(readings, start_s, are_profiles, are_records, deployment.every_s)
    others = [Logger.of(readings, start_s, none, given_by(*pair)) for pair in beside]
    is_alone = not beside and bool((are_profiles | is_known).all())
    found = list(gaps)
    for lost in lost_records(account, readings, own, others):
        found = _with_loss(found, deployment, lost, due_s, is_alone)
    return found


def _with_loss(
    gaps: list[Gap], deployment: Deployment, lost: Lost, due_s: float, is_alone: bool
) -> list[Gap]:
    """The gaps, with one proven loss added.

    The loss gives the count of records only if every lost reading must be a record of this deployment.
    """
    from_s = max(lost.after_s + 1, deployment.from_s)
    until_s = min(lost.before_s, deployment.until_s, max(due_s, from_s + 1) if lost.before_s == inf else inf)
    if not -inf < from_s < until_s:  # `gaps_in` has named what may lack before the first record
        return gaps
    within = [one for one in gaps if from_s <= one.from_s < until_s and one.cause not in FAULTS]
    listed = sum(one.records for one in within)
    if lost.records <= listed and not lost.is_dense:
        return gaps
    is_counted = is_alone and lost.cause == "missing" and (from_s - 1, until_s) == lost[:2]
    if not (listed or lost.is_dense):  # they may be an older file's rows, if an earlier gap has room for them
        unexplained = (
            one for one in gaps if one.from_s < from_s and one.cause.startswith("not_offered_then")
        )
        is_counted &= sum(one.records for one in unexplained) < lost.records
    words = [lost.cause, *(word for one in within for word in one.cause.split())]
    proven = (UnplacedGap if is_counted else UncountedGap)(
        int(from_s),
        int(max([until_s, *(one.until_s for one in within)])),
        max(listed, lost.records * is_counted),
        " ".join(dict.fromkeys(words)),
        deployment.mote,
        deployment.logger,
    )
    return [*(one for one in gaps if one not in within), proven]


def between_deployments(station: Station, due_s: float) -> Iterator[Gap]:
    last = station.deployments[0]  # to end, so far
    for one in station.deployments[1:]:
        if last.until_s < (until_s := min(one.from_s, due_s)):
            records = ceil((until_s - last.until_s) / last.every_s)
            yield Gap(int(last.until_s), int(until_s), records, "not_deployed", None, "")
        last = one if one.until_s > last.until_s else last
