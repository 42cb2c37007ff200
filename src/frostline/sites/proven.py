"""Where, in a logger's own time, the readings belong that its mote's numbers prove to be lost.

A mote numbers the readings that it takes, so the archive knows between which two readings it lacks some, and
where some were refused. A logger hands its rows over in order. So the lost rows were measured between the
rows on either side of them, whatever interval the site file declares. They are no longer missing once a
second submission has brought as many rows of that time.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from math import ceil, inf
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Readings
from frostline.drone.archive.sources import Account
from frostline.formats import numbers
from frostline.formats.probe import own_time_s
from frostline.formats.reading import salt_of
from frostline.sites import records

DENSE = 2 / 3  # of the declared interval. A shorter step is more than a clock's jitter
_BOOTS_APART = 1 << 16  # each boot draws its first number at random, so numbers this far apart are of two


class Logger(NamedTuple):
    """One logger's readings among its mote's. Each array has a row for each of those readings."""

    places: NDArray[np.intp]  # among the mote's readings
    times_s: NDArray[np.float64]  # of the reading's record, by the logger's clock
    parts: NDArray[np.int64]  # two columns: how many parts of that record come before this reading, and after
    every_s: float  # the declared interval, or infinity

    @classmethod
    def of(
        cls,
        readings: Readings,
        start_s: float,
        are_profiles: NDArray[np.bool_],
        are_records: NDArray[np.bool_] | None = None,
        every_s: float = inf,
    ) -> "Logger":
        """Pick out a logger's readings: profiles at the survey's depths, and records of a site file.

        `start_s` is the time of hour 0. A profile with no time of its own has its mote's.
        """
        are_records = np.zeros_like(are_profiles) if are_records is None else are_records
        places = np.flatnonzero(are_profiles | are_records)
        payloads = [readings.payload[place] for place in places.tolist()]
        times_s = np.fromiter(map(own_time_s, payloads), float)
        times_s[times_s == 0] = start_s + np.array(readings.at_s, float)[places[times_s == 0]]
        parts = records.parts_around(payloads) * are_records[places, None]
        is_dated = ~np.isnan(times_s)
        return cls(places[is_dated], times_s[is_dated], parts[is_dated], every_s)


class Lost(NamedTuple):
    """Records that a logger lacks between two of its times. A time is infinite if no record bounds it."""

    after_s: float
    before_s: float
    records: int  # at least so many, if all of the mote's lost readings were this logger's
    cause: str  # "missing" or "refused"
    is_dense: bool  # the logger was measuring faster than declared, so the records may be of any time between


def lost_records(
    account: Account, readings: Readings, logger: Logger, others: Sequence[Logger] = ()
) -> list[Lost]:
    """The stretches in which `logger` lacks records, the shortest first. `others` are the other loggers on
    its mote.

    A serial number does not say whose reading it was, so each loss counts against every logger on the mote.
    It ends for this logger only once its own file has been submitted again.
    """
    if not len(logger.places):
        return []
    turns, losses = _losses_by_turn(account, readings)
    own, found = _Timeline(logger, turns), []
    beside = [_Timeline(one, turns) for one in others if len(one.places)]
    by_step: dict[tuple[int, str], int] = defaultdict(int)
    for turn, count, cause in losses:
        step = own.step_at(turn)
        for other in beside if own.was_offered_again(step) else ():
            count -= other.make_good(turn, count)
        by_step[step, cause] += count
    for (step, cause), count in by_step.items():
        after_s, before_s = own.ends_s(step)
        made_good = own.records_within(step)
        lacking = ceil((count - own.parts_at_the_ends(step)) / own.parts_max) - made_good
        if lacking > 0 and after_s < before_s:  # times go back only where one file ends and another begins
            found.append(Lost(after_s, before_s, lacking, cause, own.is_dense(step) and not made_good))
    return sorted(found, key=lambda one: (one.before_s - one.after_s, one.cause))


def _losses_by_turn(
    account: Account, readings: Readings
) -> tuple[NDArray[np.intp], list[tuple[float, int, str]]]:
    """Rank the mote's readings and losses in the order in which it took them.

    Returns each reading's rank, and each loss's rank, count and cause.
    """
    salts, ats_s = list(map(salt_of, readings.reading)), np.array(readings.at_s, float)
    taken = np.fromiter(map(numbers.number_in, salts), np.int64)
    by_number = np.argsort(taken, kind="stable")
    in_order = taken[by_number]
    is_a_first = np.diff(in_order, prepend=-_BOOTS_APART) >= _BOOTS_APART
    booted_s = np.minimum.reduceat(ats_s[by_number], np.flatnonzero(is_a_first))[np.cumsum(is_a_first) - 1]
    turns = np.argsort(by_number[np.argsort(booted_s, kind="stable")])

    def missing() -> Iterator[tuple[float, int, str]]:
        for hole in account.holes:
            place = int(in_order.searchsorted(hole.first_number))
            if place < len(in_order) and in_order[place] - hole.first_number < _BOOTS_APART:
                yield turns[by_number[place]] - 0.5, hole.readings, "missing"
            else:  # they were the last of their boot
                yield turns[by_number[place - 1]] + 0.5, hole.readings, "missing"

    follow_refusals = (
        turns[np.fromiter(map(numbers.follows_refusal, salts), bool)] if account.refusals else []
    )
    return turns, [*missing(), *((turn - 0.5, 1, "refused") for turn in follow_refusals)]


class _Timeline:
    """A logger's readings in the order in which its mote took them.

    Step n is the stretch before the nth reading. So step 0 is before the first, and the last step has no end.
    """

    def __init__(self, logger: Logger, turns: NDArray[np.intp]) -> None:
        order = np.argsort(turns[logger.places])
        self._turns, self._every_s = turns[logger.places][order], logger.every_s
        self._times_s = np.concatenate([[-inf], logger.times_s[order], [inf]])
        self._parts = np.concatenate([[[0, 0]], logger.parts[order], [[0, 0]]])
        self._records_s = np.unique(logger.times_s)
        self._made_good: dict[int, int] = defaultdict(int)  # readings, by step
        self.parts_max = int(logger.parts.sum(axis=1).max()) + 1

    def step_at(self, turn: float) -> int:
        return int(self._turns.searchsorted(turn))

    def ends_s(self, step: int) -> tuple[float, float]:
        return float(self._times_s[step]), float(self._times_s[step + 1])

    def parts_at_the_ends(self, step: int) -> int:
        """How many of the step's lost readings are just missing parts of the records at its two ends."""
        return int(self._parts[step, 1] + self._parts[step + 1, 0])

    def records_within(self, step: int) -> int:
        """How many records from within the step's time have come home by another submission."""
        after_s, before_s = self.ends_s(step)
        return int(self._records_s.searchsorted(before_s) - self._records_s.searchsorted(after_s, "right"))

    def is_dense(self, step: int) -> bool:
        """Whether the records at either end of the step are closer together than the declared interval."""
        places = self._records_s.searchsorted(self.ends_s(step))
        around_s = (self._records_s[max(place - 1, 0) : place + 2] for place in places)
        return any((np.diff(times_s) < DENSE * self._every_s).any() for times_s in around_s)

    def was_offered_again(self, step: int) -> bool:
        """Whether the mote has since taken the records at both ends of the step once more."""
        later_s = self._times_s[step + 2 + self._parts[step + 1, 1] :]
        return all(end_s in later_s for end_s in self.ends_s(step) if end_s > -inf)

    def make_good(self, turn: float, count: int) -> int:
        """How many of `count` readings, lost at the rank `turn`, this logger's later rows can be replacements
        for.
        """
        step = self.step_at(turn)
        home = max(self.records_within(step), 0) * self.parts_max + self.parts_at_the_ends(step)
        self._made_good[step] += (found := min(count, home - self._made_good[step]))
        return found
