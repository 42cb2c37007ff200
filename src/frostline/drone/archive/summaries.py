"""What each source's readings and reports add up to, so that no command need read years of them.

A summary keeps the few of each from which `sources.py` concludes the same as from all. It leaves out the
middle of every stretch in which nothing happened, and marks the row after that as *bridged*. So it grows
with a mote's restarts and losses, and not with time. It can always be made again.
"""

from collections import Counter
from collections.abc import Container, Iterable, Mapping
from math import inf
from typing import NamedTuple

from frostline.drone.archive.rows import HealthRow, Readings
from frostline.drone.archive.tables import SUM_MASK, checksum
from frostline.drone.decode import Recovered
from frostline.drone.numbered import Numbered, condensed, numbered
from frostline.formats.probe import own_time_s
from frostline.formats.survey import HOUR_S
from frostline.formats.windows import Windows

VERSION = 5  # of what a summary holds. One of another is made again
_EVENTS = "damage_found", "flash_errors", "clock_gaps", "readings_refused"
_RISE_PERCENT_MAX = 10  # a gauge wanders with the temperature; a larger rise is a new battery


class Discharge(NamedTuple):
    """Running sums of the dated percentages of a mote's present battery, enough to fit a straight line to
    them.
    """

    reports: int = 0
    first_percent: int = 0
    last_percent: int = 0
    last_hour: float = 0
    mean_hour: float = 0
    mean_percent: float = 0
    squares: float = 0  # the sum of those of the hours, from their mean
    products: float = 0  # likewise, of hours and percentages

    def after(self, report: HealthRow) -> "Discharge":
        if (percent := report.battery.battery_percent) is None:
            return self
        was = Discharge() if percent - self.last_percent > _RISE_PERCENT_MAX else self
        if not report.is_dated:
            return was
        hour, count = report.heard_s / HOUR_S, was.reports + 1
        step = hour - was.mean_hour
        mean_hour = was.mean_hour + step / count
        mean_percent = was.mean_percent + (percent - was.mean_percent) / count
        sums = was.squares + step * (hour - mean_hour), was.products + step * (percent - mean_percent)
        first_percent = was.first_percent if was.reports else percent
        return Discharge(count, first_percent, percent, hour, mean_hour, mean_percent, *sums)


class Basis(NamedTuple):
    """The facts about the whole archive on which every summary depends. If they change, it is made again."""

    windows: Windows
    numbered_s: float | None
    landings_s: Mapping[int, float]  # by flight
    finished: Container[int]  # flights
    breaks: Iterable[
        int
    ] = ()  # the first flight after each damage, change of board or wrong clock, that may have cost any
    fetched_s: Mapping[int, float] | None = None  # by flight: its last readings may come after its landing


class Summary(NamedTuple):
    """What one source's readings and health reports add up to."""

    readings: int = 0
    first_s: float = inf  # the earliest stamp
    last_s: float = -inf
    last_own_s: int = 0  # the latest time that any of its payloads may claim for itself
    in_doubt: int = 0  # readings whose times are
    moved: tuple[tuple[int, int], ...] = ()  # hours, and how many readings corrections have moved into each
    numbered: tuple[Numbered, ...] = ()
    reports: tuple[HealthRow, ...] = ()
    longest_s: float = 0  # between two reports that it has bridged
    discharge: Discharge = Discharge()
    redated_s: tuple[float, ...] = ()  # the first and the last stamp that is corrected or in doubt, if any is
    redated_sum: int = 0  # of those readings, as `sum_of_times` gives it

    def after(self, readings: Readings, reports: Iterable[HealthRow], basis: Basis) -> "Summary | None":
        """This summary with later flights' readings and reports added.

        Returns None if that would need rows which the summary has left out, so that it must be made afresh.
        """
        moved, since_s = Counter(dict(self.moved)), basis.numbered_s
        are_plain = not (any(readings.is_corrected) or any(readings.between_s) or readings.marked_places())
        rows = [] if are_plain and since_s is None else list(readings.rows())  # which take most of the time
        new = [
            numbered(one, (basis.fetched_s or basis.landings_s).get(flight, inf), flight)
            for one, flight in zip(rows, readings.flight, strict=False)
            if since_s is not None and basis.landings_s.get(flight, inf) + 1 >= since_s
        ]
        if (numbers := condensed(self.numbered, new)) is None:
            return None
        redated = [one for one in rows if one.is_corrected or one.between_s]
        redated_s = [*self.redated_s, *(one.stamp_s for one in redated)]
        for one in rows:
            if one.is_corrected:
                moved[int(one.stamp_s // HOUR_S)] -= 1
                moved[int(one.at_s // HOUR_S)] += 1
        kept, longest_s, discharge = list(self.reports), self.longest_s, self.discharge
        for report in reports:
            discharge = discharge.after(report)
            if kept and _is_uneventful(kept[-1], report, basis):
                longest_s = max(longest_s, report.heard_s - kept[-1].heard_s)
                kept[len(kept) - kept[-1].is_bridged :] = [report._replace(is_bridged=True)]
            else:
                kept.append(report)
        stamps_s = readings.at_s if are_plain else [one.stamp_s for one in rows]
        return Summary(
            self.readings + len(stamps_s),
            min([self.first_s, *stamps_s]),
            max([self.last_s, *stamps_s]),
            max([self.last_own_s, *map(own_time_s, readings.payload)]),
            self.in_doubt + (0 if are_plain else sum(one.is_in_doubt for one in rows)),
            tuple(sorted(moved.items())),
            tuple(numbers),
            tuple(kept),
            longest_s,
            discharge,
            (min(redated_s), max(redated_s)) if redated_s else (),
            (self.redated_sum + sum_of_times(redated)) & SUM_MASK,
        )


def sum_of_times(readings: Iterable[Recovered]) -> int:
    """A checksum that changes with the time or the bounds of any of these readings."""
    times = ((one.reading, float(one.at_s), *map(float, one.between_s or ())) for one in readings)
    return sum(checksum("summaries", one) for one in times) & SUM_MASK


def _is_uneventful(before: HealthRow, report: HealthRow, basis: Basis) -> bool:
    return (
        before.is_dated
        and report.is_dated
        and report.flight in basis.finished
        and report.heard_s <= before.heard_s + basis.windows.after(before.heard_s)
        and report.continues(before)
        and not any(before.flight < flight <= report.flight for flight in basis.breaks)
        and all(getattr(report.vitals, event) == getattr(before.vitals, event) for event in _EVENTS)
    )
