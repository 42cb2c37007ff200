"""Read a logger's file that a test has drawn."""

from datetime import UTC, timedelta, timezone

from frostline.inputs.loggers.description import Undescribed
from frostline.inputs.loggers.profiles import Told, read_values

ZONE = timezone(timedelta(hours=-9))


def in_celsius_if_asked(read_with, told: Told):
    """For tests of other things than units: a file that only fails to state its unit is said to be in °C."""
    try:
        return read_with(told)
    except Undescribed as error:
        if "` states no unit, so give --unit" not in str(error):
            raise
    return read_with(told._replace(unit="C"))


def read(folder, text: str, told: Told = Told(UTC)):  # noqa: B008
    (path := folder / "logger.csv").write_text(text)
    return in_celsius_if_asked(lambda told: read_values(path, told), told)
