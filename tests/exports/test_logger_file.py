"""A logger's file: its times, and what is left when its mote takes only a part."""

import random
import re
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import pytest

from frostline.cli.logger_file import LoggerFile
from frostline.csv_files import write_rows
from frostline.errors import UserError
from frostline.formats.dates import checked_start
from frostline.formats.probe import ProbeLayout
from frostline.inputs.loggers.profiles import Told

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


@pytest.mark.parametrize(
    "rest", ["T06.5", " 06.30", "T06:30.5", "T0630.5", "-09:00", "T06:30+05.5", " 06-00"]
)
def test_a_time_that_would_be_misread_is_refused(tmp_path: Path, rest: str) -> None:
    write_rows(tmp_path / "logger.csv", "time,0", [(f"2026-08-01{rest}", 1)])
    with pytest.raises(UserError, match="write it as 2026-08-01T14:00"):
        LoggerFile(tmp_path / "logger.csv", [0])
    with pytest.raises(UserError, match="make it a time such as"):
        checked_start(f"2026-08-01{rest}", "--start")


@pytest.mark.parametrize(
    "time", ["2026-08-01T06:30", "2026-08-01 06:30:00.25Z", "20260801T083000+02", "2026-W31-6T01:00-05:30"]
)
def test_the_usual_forms_of_a_time_are_read(tmp_path: Path, time: str) -> None:
    write_rows(tmp_path / "logger.csv", "time,0", [(time, 1)])
    told = Told(None if datetime.fromisoformat(time).tzinfo else UTC)
    ids = LoggerFile(tmp_path / "logger.csv", [0], told).submit(
        lambda payload: str(PROBE.unpack(payload).time)
    )
    assert ids == ["2026-08-01 06:30:00+00:00"]


@pytest.mark.parametrize("heading", ["TIMESTAMP", "time_utc", "Date Time GMT+00:00", "Zeit (UTC)", "t", ""])
def test_other_headings_agree_with_utc(tmp_path: Path, heading: str) -> None:
    write_rows(path := tmp_path / "logger.csv", f"{heading},0", [("2026-08-01T06:30", 1)])
    assert LoggerFile(path, [0], Told(UTC, unit="C")).submit(lambda one: f"{PROBE.unpack(one).time:%H}") == [
        "06"
    ]


@pytest.mark.parametrize("day", ["Sat Aug 1", "Sa 1.8.", "day 1"])
def test_a_first_row_with_any_digit_in_its_day_is_no_header(tmp_path: Path, day: str) -> None:
    write_rows(path := tmp_path / "logger.csv", f"{day},0", [("2026-08-02", 1)])
    with pytest.raises(UserError, match="make it `time` and then depths"):
        LoggerFile(path, [0])
