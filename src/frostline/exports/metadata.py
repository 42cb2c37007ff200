"""When hour 0 was, where the motes are and what payloads hold, as a survey or a command declares them."""

from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from frostline.formats.dates import Calendar
from frostline.formats.origin import Origin
from frostline.formats.probe import ProbeLayout, probe_at
from frostline.geo.geography import Geography, Point


class SurveyMetadata(NamedTuple):
    """What is declared of a survey: its hour 0, its places and its probe.

    Each is None if it was not declared.
    """

    start: datetime | None = None
    origin: Origin | None = None
    probe: ProbeLayout | None = None
    places_m: Sequence[Point | None] | None = None  # by mote, instead of any in the archive
    names: tuple[str, ...] = ()  # by mote

    @property
    def geography(self) -> Geography:
        return Geography(self.origin, self.names)

    @property
    def calendar(self) -> Calendar:
        return Calendar(self.start)

    def or_else(self, start: datetime | None, depths_m: Sequence[float]) -> "SurveyMetadata":
        """This metadata, with the survey's own `start` and depths filled in where it has none.

        So a command's options override the survey's file, which cannot be edited. Wrong depths give no wrong
        value, since each payload's checksum covers the depths.
        """
        return self._replace(start=self.start or start, probe=self.probe or probe_at(depths_m))

    def time_of(self, at_s: float) -> datetime | None:
        return self.start + timedelta(seconds=at_s) if self.start else None


def iso(time: datetime | None) -> str | None:
    return f"{time.astimezone(UTC):%Y-%m-%dT%H:%M:%SZ}" if time else None
