"""What the archive cannot know and a survey team declares: when hour 0 was, where, and what payloads hold."""

from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from frostline.formats.origin import Origin
from frostline.formats.probe import ProbeLayout
from frostline.geo.geography import Geography


class SurveyMetadata(NamedTuple):
    """Each part is None if it was not declared."""

    start: datetime | None = None
    origin: Origin | None = None
    probe: ProbeLayout | None = None
    places_m: Sequence[tuple[float, float]] | None = None  # by mote, instead of any in the archive
    names: tuple[str, ...] = ()  # by mote

    @property
    def geography(self) -> Geography:
        return Geography(self.origin, self.names)

    def time_of(self, at_s: float) -> datetime | None:
        return self.start + timedelta(seconds=at_s) if self.start else None


def iso(time: datetime | None) -> str | None:
    return f"{time.astimezone(UTC):%Y-%m-%dT%H:%M:%SZ}" if time else None
