"""No option overrules what a file says, in whatever words its header says it."""

import pytest

from frostline.errors import UserError
from frostline.inputs.loggers.profiles import Told
from frostline.inputs.loggers.zones import zone_named
from tests.support.inputs.drawn_files import read

ROW = "2025-01-01 06:00,1"


@pytest.mark.parametrize(
    ("text", "zones"),
    [
        (f'"Hora de lectura, GMT-03:00",0\n{ROW}', ["UTC-3", "America/Santiago"]),
        (f"Reading time (UTC),0\n{ROW}", ["UTC", "Atlantic/Reykjavik"]),
        (f"Time ISO 8601 (UTC),0\n{ROW}", ["UTC"]),
        (f"Site time (America/Anchorage),0\n{ROW}", ["UTC-9", "America/Anchorage"]),
        (f"time AKST (UTC-9),0\n{ROW}", ["UTC-9", "America/Anchorage"]),
        (f"time (UTC+1 in winter and UTC+2 in summer),0\n{ROW}", ["Europe/Oslo"]),
        *((f"time,0,utc_offset\n{ROW},{cell}", ["UTC-3"]) for cell in (-3, -3.0, 3, -180, -10800)),
    ],
)
def test_a_zone_in_unclear_words_is_asked_for_and_only_that_one_is_taken(tmp_path, text, zones) -> None:
    for wrong in None, zone_named("UTC-4"):
        with pytest.raises(UserError, match="which is not UTC-04" if wrong else "give --zone"):
            read(tmp_path, text + "\n", Told(wrong))
    for zone in zones:
        assert read(tmp_path, text + "\n", Told(zone_named(zone))).rows


@pytest.mark.parametrize(
    "head",
    [
        "# local time (not UTC)\ntime",
        "# the clock is 4 hours behind GMT\ntime",
        "# read out 2025-08-01 12:00 UTC+2\ntime",
        "# Site: Antarctica/McMurdo\ntime",
        "# Elevation +1200 m, aspect N/NE\ntime",
        "# UTM zone 33\ntime",
        "# time base 60 s\nlocal time",
    ],
)
def test_words_that_name_no_zone_of_the_rows_leave_it_to_the_user(tmp_path, head) -> None:
    assert read(tmp_path, f"{head},0\n{ROW}\n", Told(zone_named("UTC-4"))).rows


@pytest.mark.parametrize("told", [[0, 0.5, 2], [2, 0.5, 0]])
@pytest.mark.parametrize(
    "cells",
    [
        {0: 0, -0.5: 0.5, -2: 2},
        {-0.5: 0.5, 0: 0, -2: 2},
        {200: 2, 50: 0.5, 0: 0},
        {902: 0, 901.5: 0.5, 900: 2},
    ],
)
def test_a_long_tables_falling_depths_are_never_turned_over(tmp_path, told, cells) -> None:
    text = "time,depth,temperature\n" + "".join(f"2025-01-01T06:00Z,{one},{m}\n" for one, m in cells.items())
    with pytest.raises(UserError, match="either order"):
        read(tmp_path, text, Told(depths=told))
    found = read(tmp_path, text, Told(by_heading={str(one): m for one, m in cells.items()}))
    assert found.rows[0][2] == found.channels


@pytest.mark.parametrize(
    "text", ["date,T,time\n2025-01-10,1,0600", "date,T,remarks\n2025-01-10,1,°C\n2025-01-11,34,°F"]
)
def test_no_option_drops_an_hour_or_a_second_unit(tmp_path, text) -> None:
    with pytest.raises(UserError, match=r"time of day|another borehole, unit"):
        read(
            tmp_path,
            text + "\n",
            Told(zone_named("UTC"), unit="C", by_heading={"T": 0}, time_columns=["date"]),
        )


@pytest.mark.parametrize(("heading", "depth_m"), [("depth_m", 5), ("Depth (m)", 5), ("depth_mm", 0.005)])
def test_no_title_rescales_depths_whose_heading_has_their_unit(tmp_path, heading, depth_m) -> None:
    text = f"# snow depth in cm is in the diary\ntime,{heading},temperature\n2025-01-01,5,1\n"
    assert read(tmp_path, text).channels == [depth_m]
