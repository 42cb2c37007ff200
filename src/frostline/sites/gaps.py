"""The slots of a station's interval that have no value, and what the archive knows of the cause.

A gap is in the sensor's time, and a mote's account is in the time at which it took readings. A logger's rows
are offered in order, so what a gap lacks was due between the readings on either side of it.
"""

from collections.abc import Iterator, Sequence
from itertools import groupby
from math import ceil, inf
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.decode import Recovered
from frostline.drone.sources import Account
from frostline.formats import numbers
from frostline.formats.reading import salt_of
from frostline.sites.series import Flag, Series
from frostline.sites.stations import Deployment, Station

CAUSES = {
    "missing": "Its mote took readings then that the archive lacks. A visit brings those that it still keeps",
    "refused": "Its mote refused readings then",
    "silent": "Its mote has given no account of that time. It restarted, died or was not visited",
    "not_offered": "Its mote was offered nothing. The logger has no such rows, or has not handed them over",
    "incomplete": "Only some parts of each record came home",
    "flagged": "Each record came home, but with no good value",
    "not_deployed": "The site file has no deployment for that time",
}
_LATE = 1.5  # intervals. A longer step has skipped a slot, and a shorter one is a clock's jitter


class Gap(NamedTuple):
    """Slots in a row that have no value. Times are seconds since 1970."""

    from_s: int  # the first of them
    until_s: int  # the slot after the last
    records: int
    cause: str  # of `CAUSES`, with spaces between them if several may apply
    mote: int | None
    logger: str


class Arrival(NamedTuple):
    """A record of which anything came home."""

    time_s: int
    fault: Literal["", "flagged", "incomplete"]  # the best sorts first
    first: Recovered  # of its parts
    last: Recovered


def gaps_in(
    deployment: Deployment, arrivals: Sequence[Arrival], account: Account | None, flown_s: float, due_s: float
) -> Iterator[Gap]:
    """The last flight took off at `flown_s` of the survey, which is `due_s` since 1970."""
    every_s = deployment.every_s
    in_order = sorted(arrivals, key=lambda one: one[:2])
    slots = [next(rivals) for _, rivals in groupby(in_order, lambda one: one.time_s)]

    def gap(from_s: float, records: int, cause: str) -> Gap:
        until_s = min(from_s + records * every_s, deployment.until_s)
        return Gap(int(from_s), int(until_s), records, cause, deployment.mote, deployment.logger)

    end_s = min(deployment.until_s, due_s)
    if not slots:
        if -inf < deployment.from_s < end_s:
            yield gap(
                deployment.from_s,
                ceil((end_s - deployment.from_s) / every_s),
                _cause(None, None, account, flown_s),
            )
        return
    if deployment.from_s > -inf and (records := int((slots[0].time_s - deployment.from_s) // every_s)):
        yield gap(slots[0].time_s - records * every_s, records, _cause(None, slots[0], account, flown_s))
    run: list[Arrival] = []  # of one fault, with no slot between them
    for one, after in zip(slots, [*slots[1:], None], strict=True):
        skips = after is not None and after.time_s - one.time_s > _LATE * every_s
        if one.fault:
            run.append(one)
            if skips or not after or after.fault != one.fault:
                yield gap(run[0].time_s, len(run), one.fault)._replace(
                    until_s=min(one.time_s + every_s, after.time_s) if after else one.time_s + every_s
                )
                run = []
        if after and skips:
            records = round((after.time_s - one.time_s) / every_s) - 1
            yield gap(one.time_s + every_s, records, _cause(one, after, account, flown_s))._replace(
                until_s=after.time_s
            )
        elif not after and one.time_s + every_s < end_s:
            records = ceil((end_s - one.time_s) / every_s) - 1
            yield gap(one.time_s + every_s, records, _cause(one, None, account, flown_s))


def _cause(before: Arrival | None, after: Arrival | None, account: Account | None, flown_s: float) -> str:
    """A file's rows may all have one stamp, so their numbers are asked first."""
    if account is None:
        return "silent"
    earlier = numbers.number_in(salt_of(before.last.reading)) if before else -inf
    later = numbers.number_in(salt_of(after.first.reading)) if after else inf
    if after and later == earlier + 1:
        return "refused" if numbers.follows_refusal(salt_of(after.first.reading)) else "not_offered"
    from_s, until_s = sorted([before.last.at_s if before else 0, after.first.at_s if after else flown_s])
    found = []
    for kind, first_s, last_s, _, number in account.rows():
        if first_s > until_s or from_s > last_s:
            continue
        # One that only touches an end is beside the gap, unless it is of that very instant.
        is_within = from_s == until_s or first_s == last_s
        if number is not None:
            is_within &= (last_s > from_s or number > earlier) and (first_s < until_s or number < later)
        if is_within or (first_s < until_s and from_s < last_s):
            found.append(kind)
    return " ".join(dict.fromkeys(found)) or "not_offered"


def between_deployments(station: Station, due_s: float) -> Iterator[Gap]:
    last = station.deployments[0]  # to end, so far
    for one in station.deployments[1:]:
        if last.until_s < (until_s := min(one.from_s, due_s)):
            records = ceil((until_s - last.until_s) / last.every_s)
            yield Gap(int(last.until_s), int(until_s), records, "not_deployed", None, "")
        last = one if one.until_s > last.until_s else last


def whole_periods(station: Station, series: Series, edges_s: NDArray[np.int64]) -> NDArray[np.bool_]:
    """By period and channel: whether each slot of the declared interval has a good value (promise 4)."""
    starts_s, ends_s = edges_s[:-1], edges_s[1:]
    whole = np.zeros((len(starts_s), len(series.channels)), bool)
    moved_to = {
        new.moved_to for one in station.corrections for old, new in one.changes.items() if old != new.moved_to
    }
    for column, channel in enumerate(series.channels):
        if not len(times_s := series.times_s[series.flags[:, column] == Flag.good]):
            continue
        every_s = np.full(len(starts_s), inf)  # the shortest that is in force in each period
        for one in station.deployments:
            if channel in one.channels or channel in moved_to:
                np.minimum(
                    every_s, one.every_s, out=every_s, where=(one.from_s < ends_s) & (starts_s < one.until_s)
                )
        firsts, ends = np.searchsorted(times_s, starts_s), np.searchsorted(times_s, ends_s)
        whole[:, column] = (
            (firsts < ends)
            & (times_s.take(firsts, mode="clip") - starts_s < every_s)
            & (ends_s - times_s[ends - 1] <= every_s)
        )
        periods = np.searchsorted(edges_s, times_s, "right") - 1
        skips = (periods[1:] == periods[:-1]) & (np.diff(times_s) > _LATE * every_s[periods[1:]])
        whole[periods[1:][skips], column] = False
    return whole
