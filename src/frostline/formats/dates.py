"""Survey hours as dates, for people. Inside the program a time is always counted from hour 0."""

import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.survey import Survey

_YEARS = range(1900, 2201)  # beyond them is a slip of the hand, and near 9999 the arithmetic overflows
_ROUNDING_HOURS = 1e-5  # by which a file or a report may have put a whole minute too early
_ISO_TIME = re.compile(
    r"\d{4}-?(\d\d-?\d\d|W\d\d(-?\d)?)"
    r"([Tt _]\d\d(?!-)(:?\d\d(:?\d\d([.,]\d+)?)?)? ?(Z|[+-]\d\d(:?\d\d){0,2})?)?"
)


class Calendar(NamedTuple):
    """Converts survey hours to dates, given the date of hour 0.

    Without that date, as in a scenario that names no `start`, there are only survey hours.
    """

    start: datetime | None = None

    @classmethod
    def of(cls, survey: Survey) -> "Calendar":
        return cls.from_unix(survey.hour_0_unix_s)

    @classmethod
    def from_unix(cls, unix_s: float | None) -> "Calendar":
        return cls(None if unix_s is None else datetime.fromtimestamp(unix_s, UTC))

    def time_of(self, hour: float) -> datetime | None:
        return self.start + timedelta(hours=hour) if self.start else None

    def date(self, hour: float) -> str:
        """A survey hour as a date in UTC, such as "2026-08-01 06:00", or "" if the start is unknown."""
        time = self.time_of(hour + _ROUNDING_HOURS)
        return minute_of(time) if time else ""

    def when(self, hour: float, form: str = ".2f") -> str:
        """A survey hour as text: "2026-08-01 06:00 UTC (hour 3.50)", or "hour 3.50" if the start
        is unknown.
        """
        number = f"{round(hour, 2) if form == 'g' else hour:{form}}"  # the date is not of the rounded hour
        return f"{self.date(hour)} UTC (hour {number})" if self.start else f"hour {number}"


UNDATED = Calendar()


def minute_of(time: datetime) -> str:
    """Format a time in UTC, to the minute. Seconds are dropped, so that no deadline is shown as later."""
    return f"{time.astimezone(UTC):%Y-%m-%d %H:%M}"


def parse_time(text: str) -> datetime:
    """Parse an ISO 8601 time strictly, or raise `ValueError`.

    Python's own parser takes 06.30 and 06:00.5 for 06:00, the minutes of 06-00 for a zone, and the zone of
    2026-08-01-09:00 for its time of day.
    """
    if not _ISO_TIME.fullmatch(text):
        raise ValueError(f"{text!r} is no time")
    return datetime.fromisoformat(text)


def checked_start(given: str | datetime, named: str) -> datetime:
    """Parse the survey's start as a person gave it, in ISO 8601, or raise `UserError`. With no zone it is
    UTC.

    The result is always in UTC, since Python adds hours to a time on the wall clock of its zone.
    """
    with suppress(ValueError):
        start = parse_time(given) if isinstance(given, str) else given
        if start.year in _YEARS:
            return start.replace(tzinfo=start.tzinfo or UTC, microsecond=0).astimezone(UTC)
    raise UserError(f"{named} is {str(given)!r}; make it a time such as 2023-09-01T06:00:00Z")
