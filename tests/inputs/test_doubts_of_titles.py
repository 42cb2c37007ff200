"""A title gives no answer, but no default is applied and no downloads are joined against its word."""

import re
import tomllib
from datetime import UTC
from itertools import permutations

import pytest

from frostline.cli.logger_file import LoggerFile
from frostline.errors import UserError
from frostline.inputs.loggers.profiles import Told, read_values
from frostline.inputs.loggers.taken import Taken

IN_UTC = Told(UTC)
STATEMENTS = (
    "Temperatures in Fahrenheit",
    "Ground temperature (°F)",
    "Units,F",
    "All values in F",
    "Unit: degF",
)
MENTIONS = "Borehole 3, degrees F", "T (F)", "TempF", "Ridge ℉", "Ridge \ufffdF"
FAHRENHEIT = [*STATEMENTS, *MENTIONS]
LENGTHS = [
    *("Soil depths in cm", "Depth (ft)", "Depths in inches", "Depth [in]", "Depth unit,mm", "depth_cm"),
    *("Tiefen in Zentimetern", "Sensors at 2 and 5 cm", "DEPTHS IN FEET", "Sensors at 2in"),
]


def read(folder, text, told=IN_UTC):
    (path := folder / "logger.csv").write_text(text)
    return read_values(path, told)


def download(title, header="time,2,5", day=1, zone=""):
    return f"{title}\n{header}\n2025-01-0{day}T06:00{zone},14,5\n2025-01-0{day}T07:00{zone},14,5\n"


def with_it_anywhere(title):
    return download(title), f"{download('Ridge')}# {title.replace(',', ' ')}\n"


@pytest.mark.parametrize("title", FAHRENHEIT)
def test_celsius_is_not_assumed_beside_a_word_of_fahrenheit(tmp_path, title) -> None:
    for text in with_it_anywhere(title):
        with pytest.raises(UserError, match="give --unit") as refusal:
            read(tmp_path, text)
        assert 'unit = "?"' in refusal.value.proposal
        assert read(tmp_path, text, Told(UTC, unit="F")).rows[0][2] == [-10, -15]
        if title in STATEMENTS:
            with pytest.raises(UserError, match="states another unit than C"):
                read(tmp_path, text, Told(UTC, unit="C"))
        else:
            assert read(tmp_path, text, Told(UTC, unit="C")).rows[0][2] == [14, 5]


def test_nor_beside_a_column_in_fahrenheit_that_is_left_out(tmp_path) -> None:
    with pytest.raises(UserError, match="give --unit"):
        read(tmp_path, download("Ridge", "time,2,Dew point (°F)"))


@pytest.mark.parametrize("title", LENGTHS)
def test_metres_are_not_assumed_beside_another_unit_of_length(tmp_path, title) -> None:
    for text in with_it_anywhere(title):
        for told in IN_UTC, Told(UTC, depths_m=(2, 5)), Told(UTC, depths_m=(2, 5, 9), in_site_file=True):
            with pytest.raises(UserError, match="its depths name no unit") as refusal:
                read(tmp_path, text, told)
            assert tomllib.loads("\n".join(refusal.value.proposal))["columns"] == {"2": "?", "5": "?"}
        assert read(tmp_path, text, Told(UTC, by_heading={"2": 0.02, "5": 0.05})).channels == [0.02, 0.05]
        assert read(tmp_path, text, Told(UTC, depths=[0.02, 0.05])).channels == [0.02, 0.05]
        assert read(tmp_path, text, Told(UTC, depths_m=(2, 5), in_site_file=True)).channels == [2, 5]


def test_one_message_asks_for_the_depths_the_unit_and_the_zone(tmp_path) -> None:
    with pytest.raises(UserError, match=r"--depths.*--unit.*--zone"):
        read(tmp_path, download("Depths in cm; temperatures in °F"), Told())


@pytest.mark.parametrize(
    "title",
    [
        *("Borehole depth,20,m", "Sensor depths in m; casing 50 mm", "Site F", "Temperature of the ground"),
        *("Dates as yyyy-mm-dd hh:mm", "mm/dd/yy", "Drilled in summer", "Thaw depth: 45 cm"),
    ],
)
def test_other_titles_raise_no_question(tmp_path, title) -> None:
    found = read(tmp_path, download(title))
    assert (found.channels, found.rows[0][2]) == ([2, 5], [14, 5])


def test_no_mere_mention_matters_to_headings_that_state_everything(tmp_path) -> None:
    titles = [*MENTIONS, *LENGTHS, "Exported at 08:00 UTC-9"]
    parts = (download(one, "time,2 m (°C),5 m (°C)", zone="Z") for one in titles)
    found = read(tmp_path, "".join(parts), Told())
    assert found.channels == [2, 5] and [row[2] for row in found.rows] == [[14, 5]] * 2 * len(titles)


@pytest.mark.parametrize(
    "titles",
    [
        ("Time zone: UTC-9", "Time zone: UTC-8", "Ridge"),
        ("Times in AKST", "Times in AKDT", "Times in UTC"),
        ("Time zone,3", "Time zone,4"),
        ("GMT,-9", "GMT,-8"),
        ("# America/Anchorage", "# Europe/Oslo"),
        ("Temperatures in °C", "Temperatures in °F"),
        ("Ridge", "Units,F"),
        ("Depths in cm", "Depths in m", "Depths in ft"),
    ],
)
def test_joined_downloads_are_refused_if_their_titles_differ_in_a_zone_or_unit(tmp_path, titles) -> None:
    told = Told(UTC, unit="C", by_heading={"2": 2, "5": 5})
    for first, second in permutations(titles, 2):
        with pytest.raises(UserError, match=r"above line 6 .* give each part as a file"):
            read(tmp_path, download(first) + download(second, day=2), told)
        try:
            assert len(read(tmp_path, download(first) + download(first, day=2), told).rows) == 4
        except UserError as error:
            assert re.search("states another (zone|unit)", str(error)) and "each part" not in str(error)
            assert first.startswith(("Time zone: UTC-", "Times in AK", "Temperatures in °F", "Units,F"))


def test_but_not_if_they_differ_in_anything_else(tmp_path) -> None:
    parts = (download(f"Exported 2025-02-0{day} 08:00 UTC, battery {day}.5 V", day=day) for day in (1, 2))
    assert len(read(tmp_path, "".join(parts)).rows) == 4


@pytest.mark.parametrize(
    ("first", "second", "may_skip"),
    [
        ("2020010100", "2020010101", False),
        ("04.08.21 11:00 odp.", "04.08.21 11:15 odp.", False),
        ("2020-01-01 00:00", "2020-01-01 25:00", True),
    ],
)
def test_the_first_message_names_a_bad_time_and_skips_rows_only_if_some_would_stay(
    tmp_path, first, second, may_skip
) -> None:
    (path := tmp_path / "logger.csv").write_text(f"time,T1\n{first},1\n{second},1\n")
    with pytest.raises(UserError, match=r"names no depth.* is no time") as refusal:
        LoggerFile(path, (), Told(), Taken(), False, False)
    assert ("--skip-bad-rows" in str(refusal.value)) == may_skip and "spreadsheet" not in str(refusal.value)
