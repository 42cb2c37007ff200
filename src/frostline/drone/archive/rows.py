"""The types of the rows that the archive returns and stores. Times are survey seconds.

A *batch* is a group of a page's readings that are coded together.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from math import nan
from typing import Literal, NamedTuple

from frostline.drone.clock_check import DRIFT_MAX, allowed_s
from frostline.drone.decode import Recovered
from frostline.drone.verdicts import Verdict
from frostline.formats.batch import BatchName
from frostline.formats.health import Battery, Vitals
from frostline.formats.reading import has_flags, is_marked_in_doubt
from frostline.formats.survey import BLOCK_BYTES
from frostline.mote.time.clock import GAP_S


class Readings(NamedTuple):
    """One mote's readings, as a column for each field of `Recovered`."""

    reading: Sequence[str] = ()
    mote: Sequence[int] = ()
    at_s: Sequence[float] = ()
    payload: Sequence[bytes] = ()
    state: Sequence[Literal["sealed", "pending"]] = ()
    batch: Sequence[str] = ()
    is_corrected: Sequence[bool] = ()
    between_s: Sequence[tuple[float, float] | None] = ()
    flight: Sequence[int] = ()  # that first brought it

    def rows(self) -> Iterator[Recovered]:
        return map(Recovered._make, zip(*self[:-1], strict=True))

    def between(self, from_s: float, until_s: float) -> "Readings":
        if not self.at_s or from_s <= self.at_s[0] <= self.at_s[-1] < until_s:
            return self
        within = slice(bisect_left(self.at_s, from_s), bisect_left(self.at_s, until_s))
        return Readings._make(column[within] for column in self)

    def at(self, places: Sequence[int]) -> "Readings":
        return Readings._make([column[place] for place in places] for column in self)

    def are_in_doubt(self) -> list[bool]:
        if not any(self.between_s):
            return [False] * len(self.reading)
        return [one is not None for one in self.between_s]

    def bounds_s(self) -> tuple[list[float], list[float]]:
        """The earliest and the latest true time of each reading that is in doubt, and NaN for the others."""
        if not any(self.between_s):
            return [nan] * len(self.reading), [nan] * len(self.reading)
        return [one[0] if one else nan for one in self.between_s], [
            one[1] if one else nan for one in self.between_s
        ]

    def marked_places(self) -> list[int]:
        """The indexes of the readings that their source has marked as in doubt.

        Ids with a flag are the longest.
        """
        if not (self.reading and has_flags(max(self.reading, key=len))):
            return []
        return [place for place, one in enumerate(self.reading) if is_marked_in_doubt(one)]


class Health(NamedTuple):
    """What a mote told of itself when it was last heard."""

    heard_s: float
    pending: int  # its own readings that await a seal
    codewords: int
    room_bytes: int | None  # of flash. This and the next two are not in a finished run's record
    neighbours: int | None
    clock_error_s: float | None  # its stamps' lead on true time
    roster_version: int


# A silent mote did not answer when it was last called. A retired one is called no more.
MoteState = Literal["current", "behind", "silent", "unvisited", "retired"]


class MoteRow(NamedTuple):
    """A mote as the archive knows it."""

    mote: int
    x: float | None  # metres. The drone need not know where its motes are
    y: float | None
    state: MoteState
    health: Health | None  # None if it was never heard
    is_dated: bool = True  # or else `health` has the time at which it is filed, and the clock's lead on that

    @property
    def heard_s(self) -> float | None:
        return self.health.heard_s if self.health and self.is_dated else None


class HealthRow(NamedTuple):
    """One mote's health report to one flight."""

    mote: int
    flight: int
    heard_s: float
    battery: Battery
    vitals: Vitals
    is_dated: bool = True  # or else it came at some unknown time after `heard_s`
    is_bridged: bool = False  # in a summary: nothing happened since the one before (summaries.py)

    @property
    def booted_s(self) -> float:
        """The latest time at which the mote may have booted. It may have been earlier, since its uptime omits
        clock jumps.
        """
        return self.heard_s - self.vitals.up_s

    def erase_cycles(self, flash_bytes: int) -> float:
        return erase_cycles_of(self.vitals.blocks_written, flash_bytes)

    def continues(self, before: "HealthRow") -> bool:
        """Whether this report and `before` are of one boot of one mote, so that their counts can
        be compared.
        """
        has_counted_on = all(now >= then for now, then in zip(self.vitals, before.vitals, strict=True))
        # A clock that has gained can put a boot just after that visit before it, but hardly at the same boot.
        drift_s = DRIFT_MAX * self.vitals.up_s
        by_s = max(before.heard_s - GAP_S - drift_s, before.booted_s + allowed_s(self.vitals.up_s))
        was_up = self.booted_s <= min(before.heard_s + 1, by_s) or not (self.is_dated and before.is_dated)
        may_have_stalled = self.vitals.clock_gaps > before.vitals.clock_gaps
        return self.mote == before.mote and has_counted_on and (was_up or may_have_stalled)


class ArchivedFlight(NamedTuple):
    """A flight as the archive knows it. One that was killed is not `finished`."""

    flight: int
    at_s: float
    finished: bool
    new_readings: int


class MissingBatch(NamedTuple):
    """A batch for which a flight got too few independent sums, and the hours that it may have held."""

    name: BatchName
    first_hour: int
    last_hour: int
    spoils: bool  # the flights' cover says that it should have decoded, so that cover is not to be trusted
    rank: int  # that it lacks
    # Of one that is known to have sealed: 0 if it had by this flight's take-off, and else 1, for the next's.
    due_in_flights: int | None = None


class HourVerdict(NamedTuple):
    """All that the archive says of an hour, but for its counts of readings."""

    verdict: Verdict
    complete_until_flight: int | None  # it lacks nothing that sealed before this flight
    missing_rank: int
    complete_as_of_s: float | None = None  # that flight's take-off, if the hour is complete
    is_early: bool = False  # it is unconfirmed, and began before the survey's first flight had landed

    @property
    def is_gap(self) -> bool:
        return self.verdict != "complete" and not self.is_early


@cache
def erase_cycles_of(blocks_written: int, flash_bytes: int) -> float:
    """How often each block of a mote's flash has been erased, on average."""
    return round(blocks_written * BLOCK_BYTES / flash_bytes, 2)


def with_the_one_before(rows: Iterable[HealthRow]) -> Iterator[tuple[HealthRow | None, HealthRow]]:
    before = None
    for row in rows:
        yield before, row
        before = row
