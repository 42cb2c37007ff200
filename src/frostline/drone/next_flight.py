"""Working out by when the drone must fly again (docs/drone.md).

The deadline goes by the *window*, which is promised. The flash usually holds more, since a mote erases only
to make room, but a backlog or a time of frequent rounds can use that room up. A flight *covers* the span of
time for which it fetched all that sealed.
"""

from collections.abc import Iterator, Mapping
from datetime import UTC, datetime
from math import floor, inf
from typing import NamedTuple

from frostline.drone.coverage import CoverChain, date_of
from frostline.drone.verdicts import window_start_s
from frostline.formats.dates import Calendar
from frostline.formats.survey import HOUR_S, Survey
from frostline.mote.sizes import room_of

_DAY_HOURS = 24
_BETWEEN_FLIGHTS_HOURS = 12  # a page that was erased is dated only by the next visit after it


class HoldingTime(NamedTuple):
    """How long the motes keep a sealed reading."""

    promised_hours: int
    flash_hours: int  # that fit at k readings an hour, reckoned as for the longest window that is allowed

    @classmethod
    def of(cls, survey: Survey) -> "HoldingTime":
        fitting_hours = room_of(survey.config_of(0)).longest_window_hours()
        return cls(survey.window_hours, max(fitting_hours, survey.window_hours))

    def caution(self) -> str | None:
        """A warning for a new survey whose flash has too little room beyond the window, or None."""
        spare_hours = self.flash_hours - self.promised_hours
        if spare_hours >= _BETWEEN_FLIGHTS_HOURS:
            return None
        fitting_hours = max(self.flash_hours - _BETWEEN_FLIGHTS_HOURS, 1)
        room = f"only {spare_hours} hours" if spare_hours else "no room"
        return (
            f"The motes' flash has {room} to spare beyond the window, and two flights a day need"
            f" {_BETWEEN_FLIGHTS_HOURS} hours. Once it is full, hours may come home `unconfirmed`, though"
            f" no sealed reading is lost. A window of {fitting_hours} hours or less avoids that."
        )

    def describe(self) -> str:
        promise = f"The motes are promised to hold {_days(self.promised_hours)}, so fly at least that often."
        if caution := self.caution():
            return f"{promise} {caution}"
        return (
            f"{promise} Their flash has room for about {_days(self.flash_hours)}, which is not promised."
            " For longer spells of bad weather, lengthen the window."
        )


class NextFlight(NamedTuple):
    """When the next flight is due: the latest take-off of its last sortie that leaves no new gap in the
    archive.

    Times are survey hours.
    """

    due_at: float  # by the promise
    due_utc: str | None  # the same on real devices, in ISO 8601
    hours_left: float  # negative once it is overdue
    flash_until: float  # an estimate of when the motes begin to erase what the archive lacks
    start_unix_s: float | None = None  # of hour 0, if it has a date
    clock_speed: float = 1.0

    @property
    def due(self) -> str:
        return Calendar.from_unix(self.start_unix_s).when(self.due_at, "g")

    def describe(self) -> str:
        if self.hours_left < 0:
            promise = f"OVERDUE since {self.due}, so fly as soon as you can"
        else:
            promise = f"by {self.due}, in {self.hours_left:g} hours, for nothing sealed to be lost"
        return "; ".join([promise, *self.remarks()])

    def remarks(self) -> Iterator[str]:
        if self.clock_speed != 1:
            yield f"this bench's clocks run fast, so in real time that is {self.due_utc}"
        until = Calendar.from_unix(self.start_unix_s).when(self.flash_until, "g")
        if self.flash_until <= self.due_at:
            return
        if self.flash_until < self.due_at - self.hours_left:
            yield f"the flash may have lasted only until about {until}"
        else:
            yield f"the flash may last until about {until}, but that is no promise"


def next_flight(
    survey: Survey,
    flights: CoverChain,
    now_s: float,
    damaged_hours: Mapping[int, int] | None = None,
    latest_s: float = inf,
) -> NextFlight:
    """Work out when the next flight is due, given the `flights` so far. It is never later than `latest_s`.

    `damaged_hours` are as `Archive.damaged_hours` gives them.
    """
    holding = HoldingTime.of(survey)
    unfetched_s = min(unfetched_since_s(survey, flights, damaged_hours or {}), flights.held_since_s)
    if flights.covers:  # motes are emptied after the take-off, from which the window is counted
        unfetched_s = min(unfetched_s, max(cover.at_s for cover in flights.covers))
    due_s = min(unfetched_s + survey.windows.after(unfetched_s), latest_s)
    due_utc = None
    if survey.start_unix_s is not None:
        due = datetime.fromtimestamp(survey.start_unix_s + due_s / survey.clock_speed, UTC)
        due_utc = due.strftime("%Y-%m-%dT%H:%MZ")
    flash_until = floor(unfetched_s / HOUR_S) + holding.flash_hours
    due_at, hours_left = _tenths_of_hours(due_s), _tenths_of_hours(due_s - now_s)
    return NextFlight(due_at, due_utc, hours_left, flash_until, survey.hour_0_unix_s, survey.clock_speed)


def unfetched_since_s(survey: Survey, flights: CoverChain, damaged_hours: Mapping[int, int]) -> float:
    """The time up to which the archive has every sealed reading that the motes are promised still to hold."""
    fetched_s = flights.fetched_s
    for cover, back_s in zip(flights.covers, flights.backs_s, strict=True):
        if leaves_nothing(survey, cover.at_s, back_s, fetched_s):
            fetched_s = max(fetched_s, cover.at_s)
    erased_s = fetched_s - HoldingTime.of(survey).flash_hours * HOUR_S  # so no haste would bring it back
    return min(
        [fetched_s, *(at_s for at_s in _unmended_s(survey, flights, damaged_hours) if at_s >= erased_s)]
    )


def leaves_nothing(survey: Survey, at_s: float, back_s: float, fetched_s: float) -> bool:
    """Whether a flight at `at_s`, which covers the time back to `back_s`, leaves nothing behind on the motes.

    It does if it reaches back to the start of its window, or to `fetched_s`, up to which earlier flights have
    everything.
    """
    return back_s <= max(window_start_s(survey, at_s), date_of(fetched_s))


def _unmended_s(survey: Survey, flights: CoverChain, damaged_hours: Mapping[int, int]) -> Iterator[float]:
    """Yield the start of each hour that the archive lost to damage, and that a flight should still fetch
    again.
    """
    chains = {flight: flights.without_those_before(flight) for flight in set(damaged_hours.values())}
    for hour, flight in damaged_hours.items():
        if not any(
            cover.at_s <= flights.fetched_s
            or leaves_nothing(survey, cover.at_s, chains[flight].backs_s[later], hour * HOUR_S)
            for later, cover in enumerate(flights.covers[flight:], flight)
            if later not in flights.undated
        ):
            yield hour * HOUR_S


def _tenths_of_hours(seconds: float) -> float:
    """`seconds` in hours, rounded down to a tenth, so that no deadline is shown as later than it is."""
    return floor(round(10 * seconds / HOUR_S, 6)) / 10


def _days(hours: int) -> str:
    days = floor(10 * hours / _DAY_HOURS) / 10
    return f"{days:g} day{'' if days == 1 else 's'} ({hours} hours)"
