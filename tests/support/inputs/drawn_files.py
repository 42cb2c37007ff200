"""Read a logger's file that a test has drawn."""

from datetime import UTC, timedelta, timezone

from frostline.inputs.loggers.profiles import Told, read_values

ZONE = timezone(timedelta(hours=-9))


def read(folder, text: str, told: Told = Told(UTC)):  # noqa: B008
    (path := folder / "logger.csv").write_text(text)
    return read_values(path, told)
