"""Working out which hours a series of flights can call `complete` (docs/data.md).

A mote's *horizon* is the time since which it has lost no share. Take a quorum of motes whose horizons are all
at or before some time X. Together they can decode every page that was made after X and has sealed, or will
seal on votes already cast. A flight that fetched all that they could add *covers* the time from X to its own
take-off.

A reading may be in a page that was made at any time after it was taken. So a flight *confirms* an hour only
if flights cover all the time from the hour's start to that flight's take-off. That stays true whatever
happens afterwards, and is the hour's verdict.

A very large survey is divided into *stripes* of motes, each with a quorum of its own.
"""

from bisect import bisect_left
from collections.abc import Container, Iterable, Mapping, Sequence
from functools import cached_property
from itertools import groupby
from math import ceil, floor, inf
from typing import NamedTuple

from frostline.formats.dates import UNDATED, Calendar
from frostline.formats.survey import HOUR_S, Survey

SETTLES_WITHIN_S = 3 * HOUR_S  # of an hour's end. Until then many of its readings may have been pending
SURELY_LATER_S = 2  # than a time that is rounded to seconds


def date_of(at_s: float) -> int:
    """Round a true time up to whole seconds, as a mote is told it.

    Two visits within one second thus count as one instant. That is safe, since no mote can vote in a round
    and lose its share in so short a time.
    """
    return ceil(round(at_s, 3))


def whole_hour_s(at_s: float) -> int:
    """The start of the first hour that does not begin before `at_s`."""
    return ceil(at_s / HOUR_S) * HOUR_S


def in_hours(at_s: float | None) -> float | None:
    """`at_s` in hours, rounded down so that no verdict speaks of a later time than it may."""
    return None if at_s is None else floor(round(at_s / HOUR_S * 1e5, 4)) / 1e5


class Cover(NamedTuple):
    """The span of time for which one flight fetched all that sealed.

    It is empty for a flight that was cut off.
    """

    at_s: float  # when it began
    since_s: float = inf  # X
    # At most how long a mote of its quorum had by then been in a round, and not voted. It is below 0 if the
    # cover is to end after the take-off, and all of them were met that much later and were in none.
    in_round_s: int = 0

    @property
    def until_s(self) -> float:
        """The end of the cover: the take-off, or earlier if a round was then under way.

        That round's page is left to the next flight.
        """
        return date_of(self.at_s) - self.in_round_s

    def doubted_from(self, from_s: float, certain_since_s: float) -> "Cover":
        """What is left of this cover if an unknown roster may have been sealing readings since `from_s`.

        A later flight then covers only the time since `certain_since_s`, which holds under any roster.
        """
        if self.at_s + 1 - min(self.in_round_s, 0) < from_s:
            return self
        return Cover(self.at_s, max(self.since_s, certain_since_s), max(self.in_round_s, 0))


def quorum_horizon_s(survey: Survey, horizons_s: Mapping[int, float]) -> float:
    """The earliest time since which a quorum of these motes has lost nothing. `horizons_s` is by mote."""
    return max(_passed_s(group, count) for group, count in _by_stripe(survey, horizons_s))


def _by_stripe(survey: Survey, horizons_s: Mapping[int, float]) -> list[tuple[list[float], int]]:
    """The horizons of the whole survey and of each stripe, each list with its quorum."""
    groups = [(list(horizons_s.values()), survey.quorum)]
    if survey.stripes > 1:
        stripes: list[list[float]] = [[] for _ in range(survey.stripes)]
        for mote, horizon_s in horizons_s.items():
            stripes[survey.stripe_of(mote)].append(horizon_s)
        groups += [(stripe, survey.stripe_quorum) for stripe in stripes]
    return groups


def _passed_s(horizons_s: Sequence[float], count: int) -> float:
    return sorted(horizons_s)[count - 1] if len(horizons_s) >= count > 0 else inf


class CoverChain:
    """The covers of all flights in order of time, and the hours that they confirm together.

    A flight *reaches back* as far as its own cover and those before it join without a gap.

    Usually two covers join if they overlap. But a flight in `joins_from_s` may lack an older page that a
    later round sealed, so it joins only the covers that end at that time or later.
    """

    def __init__(
        self,
        covers: Sequence[Cover],
        unwatched_s: int = 0,
        fetched_s: float = 0,
        undated: Container[int] = (),
        joins_from_s: Mapping[int, float] | None = None,
        held_since_s: float = inf,
    ) -> None:
        self.held_since_s = held_since_s  # motes may have unsealed readings of this time that no flight has
        self.joins_from_s = joins_from_s or {}
        self.undated = undated  # flights. Each was at some time after that at which it is filed
        self.covers = covers
        self.unwatched_s = unwatched_s  # no flight can cover the hours before a real survey's first
        self.fetched_s = fetched_s  # a take-off that left nothing behind, though no cover shows it
        self.backs_s: list[float] = []
        ends_s: list[float] = []  # of the covers that no other outdoes at both ends, in order
        reaches_s: list[float] = []  # how far back each of those reaches, which is then in order too
        for flight, cover in enumerate(covers):
            first = bisect_left(ends_s, self.joins_s(flight))
            back_s = min([cover.since_s, *reaches_s[first : first + 1]])
            self.backs_s.append(back_s)
            place = bisect_left(ends_s, cover.until_s)
            if place == len(ends_s) or back_s < reaches_s[place]:
                outdone = slice(bisect_left(reaches_s, back_s, hi=place), place)
                ends_s[outdone], reaches_s[outdone] = [cover.until_s], [back_s]

    def joins_s(self, flight: int) -> float:
        """The time after which `flight` has everything that sealed, including old pages that a later round
        sealed.
        """
        return max(self.covers[flight].since_s, self.joins_from_s.get(flight, -inf))

    @property
    def hours(self) -> range:
        return range(floor(self.covers[-1].at_s / HOUR_S) + 1 if self.covers else 0)

    def without_those_before(self, flight: int) -> "CoverChain":
        """A copy of this chain in which the flights before `flight` cover nothing."""
        covers = [*(Cover(cover.at_s) for cover in self.covers[:flight]), *self.covers[flight:]]
        return CoverChain(covers, self.unwatched_s, joins_from_s=self.joins_from_s)

    def complete_until(self, hour: int) -> int | None:
        """The last flight that confirmed this hour, or None. The hour lacks nothing that had sealed by its
        take-off.
        """
        return self._confirmed_by.get(hour)

    def confirmed_before(self, hour: int, flight: int) -> int | None:
        """The last flight before this one that confirmed the hour, if there is one."""
        for earlier in reversed(range(min(flight, len(self.covers)))):
            if self.backs_s[earlier] <= hour * HOUR_S <= self.covers[earlier].at_s:
                return earlier
        return None

    def lasts(self, hour: int, flight: int | None) -> bool:
        """Whether `flight` took off at least three hours after the hour's end, so that its verdict on it is
        final.
        """
        return flight is not None and self.covers[flight].at_s >= (hour + 1) * HOUR_S + SETTLES_WITHIN_S

    @cached_property
    def _confirmed_by(self) -> dict[int, int]:
        """For each hour, the last flight that confirmed it. Of flights at the same instant, the last gets the
        credit.
        """
        last_at = {cover.at_s: flight for flight, cover in enumerate(self.covers)}
        flights: dict[int, int] = {}
        stop = self.hours.stop  # later flights have confirmed all that this one could, from here on
        for cover, back_s in zip(reversed(self.covers), reversed(self.backs_s), strict=True):
            if back_s < inf:
                hours = range(max(ceil(back_s / HOUR_S), 0), min(floor(cover.at_s / HOUR_S) + 1, stop))
                flights |= dict.fromkeys(hours, last_at[cover.at_s])
                stop = min(stop, hours.start)
        return flights

    def is_complete(self, hour: int) -> bool:
        return self.stands(hour, self.complete_until(hour))

    def stands(self, hour: int, flight: int | None) -> bool:
        """Whether the verdict that `flight` gave this hour still holds: it is the last flight, or the verdict
        is final.
        """
        return flight == len(self.covers) - 1 or self.lasts(hour, flight)

    def covered_until_s(self, from_s: float) -> float:
        """How far back a new flight must cover, for every hour from `from_s` on to be `complete`."""
        start_s = whole_hour_s(from_s)
        pairs = zip(self.covers, self.backs_s, strict=True)
        return max([start_s, *(cover.until_s for cover, back_s in pairs if back_s <= start_s)])


def spans_of(hours: Sequence[int]) -> list[tuple[int, int]]:
    """The first and last of each run of hours."""
    runs = (list(run) for _, run in groupby(enumerate(hours), lambda pair: pair[1] - pair[0]))
    return [(run[0][1], run[-1][1]) for run in runs]


def id_ranges(motes: Iterable[int]) -> str:
    """All these ids as an option takes them, such as "0-4,9"."""
    spans = spans_of(sorted(motes))
    return ",".join(f"{first}-{last}" if last > first else str(first) for first, last in spans)


def name_spans(spans: Sequence[Sequence[int]], calendar: Calendar = UNDATED) -> str:
    """Spans of hours in words.

    For example "hours 0 to 4, 9", or "2026-08-01 06:00 to 2026-08-01 11:00 UTC (hours 0 to 4)".
    """
    names = [f"{first} to {last}" if last > first else str(first) for first, last in spans]
    is_one = len(spans) == 1 and spans[0][0] == spans[0][1]
    hours = f"{'hour' if is_one else 'hours'} {', '.join(names)}"
    dates = (f"{calendar.date(first)} to {calendar.date(last + 1)}" for first, last in spans)
    return f"{', '.join(dates)} UTC ({hours})" if calendar.start else hours
