"""A logger's file that its mote takes only in part."""

import random
import re
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import pytest

from frostline.cli.logger_file import LoggerFile
from frostline.csv_files import write_rows
from frostline.formats.probe import ProbeLayout

PROBE = ProbeLayout([0])
TIMES = [datetime(2026, 1, 1, tzinfo=UTC) + timedelta(hours=hour) for hour in range(20)]


def logged(folder: Path, times: list[datetime]) -> LoggerFile:
    write_rows(folder / "logger.csv", "time,0", [(time.isoformat(), -3) for time in times])
    return LoggerFile(folder / "logger.csv", PROBE.depths_m)


def cut_short(file: LoggerFile, rows: int) -> list[datetime | None]:
    """The times of the rows that the mote took."""
    taken: list[datetime | None] = []

    def submit(payload: bytes) -> str:
        if len(taken) == rows:
            raise ConnectionError
        taken.append(PROBE.unpack(payload).time)
        return ""

    with pytest.raises(ConnectionError):
        file.submit(submit)
    return taken


@pytest.mark.parametrize("times", [TIMES, TIMES[::-1], random.Random(1).sample(TIMES, len(TIMES))])
def test_whoever_goes_on_as_told_offers_every_row_once(tmp_path: Path, times: list[datetime]) -> None:
    file = logged(tmp_path, times)
    taken = cut_short(file, 5)
    told = datetime.fromisoformat(re.findall(r"from (\S+ \S+) UTC on", file.describe_taken())[0] + "Z")
    assert sorted(taken + [time for time in times if time >= told]) == TIMES


def test_the_advice_has_the_files_own_zone_too(tmp_path: Path) -> None:
    file = logged(tmp_path, [time.astimezone(timezone(timedelta(hours=-9))) for time in TIMES])
    cut_short(file, 5)
    assert (
        "2026-01-01 05:00:00 UTC on, which the file has as 2025-12-31T20:00:00-09:00" in file.describe_taken()
    )


def test_the_ids_are_in_the_order_of_the_rows(tmp_path: Path) -> None:
    ids = logged(tmp_path, TIMES[::-1]).submit(lambda payload: str(PROBE.unpack(payload).time))
    assert ids == list(map(str, TIMES[::-1]))
