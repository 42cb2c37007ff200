"""A loose word in a title or an unread column changes no depth or time."""

from datetime import UTC, datetime

import pytest

from frostline.errors import UserError
from frostline.inputs.loggers.profiles import Told
from frostline.inputs.loggers.zones import zone_named
from tests.support.inputs.drawn_files import read

ALASKA = Told(zone_named("UTC-9"))
TIME, TRUE = "2025-01-10 06:00", datetime(2025, 1, 10, 15, tzinfo=UTC)
METRES = {"m": 1, "cm": 0.01, "mm": 0.001, "ft": 0.3048, "in": 0.0254}
NOTES = ["Thaw depth (cm),45", "# snow depth in cm is in the diary", "Depth (ft),60", "Borehole depth,60,ft"]


@pytest.mark.parametrize("unit", METRES)
@pytest.mark.parametrize(
    "form",
    [
        "Date/Depth ({0}),5\n{1},1",
        "time,5\n,{0}\n{1},1",
        "time,depth_{0},temperature\n,,°C\n{1},5,1",
        "time,depth {0},temperature\n,,°C\n{1},5,1",
        "time,Depth{0},temperature\n{1},5,1",
        "time,depth,temperature\n,{0},°C\n{1},5,1",
        "time,depth,unit,temperature\n{1},5,{0},1",
    ],
)
def test_a_stated_unit_of_depth_is_heeded_whatever_a_note_says(tmp_path, form, unit) -> None:
    for note in "", *NOTES:
        found = read(tmp_path, f"{note}\n{form.format(unit, TIME)}\n")
        assert found.channels == [pytest.approx(5 * METRES[unit])], note


@pytest.mark.parametrize(
    "text",
    [
        f"Date/Profondeur (centimètres),5\n{TIME},1",
        f"Date/Depth (dm),5\n{TIME},1",
        f"time,5\n,dm\n{TIME},1",
        f"time,depth,temperature\n,dm,°C\n{TIME},5,1",
        f"time,depth,temperature\n,Zoll,°C\n{TIME},5,1",
        f"time,depth_m,temperature\n,cm,°C\n{TIME},5,1",
    ],
)
def test_one_that_is_unknown_or_contradicted_is_asked_for(tmp_path, text) -> None:
    with pytest.raises(UserError, match=r"names no depth.*--depths"):
        read(tmp_path, text + "\n")
    assert read(tmp_path, text + "\n", Told(UTC, depths=[2])).channels == [2]


@pytest.mark.parametrize("title", ["Borehole depth (m),20", "Thaw depth: 45 cm", "Depths as in the diary"])
def test_other_titles_leave_depths_in_metres(tmp_path, title) -> None:
    assert read(tmp_path, f"{title}\ntime,5\n{TIME},1\n").channels == [5]


@pytest.mark.parametrize(
    "title",
    [
        "Time zone (GMT),-9",
        "Time zone,UTC,-9",
        "Time zone,UTC,-9 h",
        "GMT,-9",
        "Site,Latitude,Time zone (UTC)\nRidge,65.4,-9",
        "UTM zone,X,Y,Z\n6,500000,7200000,690",
        "X/Y/Z,500000,7200000,690",
    ],
)
def test_a_title_that_only_counts_from_utc_or_has_a_height_names_no_zone(tmp_path, title) -> None:
    text = f"{title}\ntime,0,1,2,3\n{TIME},1,1,1,1\n"
    with pytest.raises(UserError, match="give --zone"):
        read(tmp_path, text, Told())
    assert read(tmp_path, text, ALASKA).rows[0][0] == TRUE


@pytest.mark.parametrize(
    ("header", "ignored"),
    [("time,0,1", "time"), ("time,0,1", "1")],
)
def test_a_column_that_is_read_cannot_be_ignored(tmp_path, header, ignored) -> None:
    with pytest.raises(UserError, match="cannot be ignored"):
        read(tmp_path, f"{header}\n{TIME},1,-9\n", ALASKA._replace(ignored=[ignored], depths=[0, 1]))


@pytest.mark.parametrize(
    "text",
    [
        "time;0,5\n2025-01-10;12,5\n2025-01-11;12,5",
        "time\t0,5\n2025-01-10 00:00\t12,5\n2025-01-11 00:00\t12,5",
        "time,0.5,note\n2025-01-10,12.5,1;2\n2025-01-11,12.5,3;4",
    ],
)
def test_decimal_commas_are_told_from_separators_by_where_the_date_ends(tmp_path, text) -> None:
    found = read(tmp_path, text + "\n")
    assert found.channels == [0.5] and [(row[0].hour, row[2]) for row in found.rows] == [(0, [12.5])] * 2


@pytest.mark.parametrize(
    "head",
    [
        "Depth (m),0.5,1,2\nChannel,1,2,3",
        "Depth (m),0.5,1,2\ntime,1,2,3",
        "time,1,2,3\nDepth (m),0.5,1,2",
        "Sensor no.,1,2,3",
        "Depth (m),air,1,2\ntime,1,2,3",
    ],
)
def test_the_numbers_of_channels_are_no_depths(tmp_path, head) -> None:
    text = f"{head}\n{TIME},1,1,1\n"
    with pytest.raises(UserError, match=r"names no depth.* give --depths"):
        read(tmp_path, text)
    assert read(tmp_path, text, Told(UTC, depths=[0.5, 1, 2])).channels == [0.5, 1, 2]


@pytest.mark.parametrize("head", ["Channel,1,2\nDepth (m),0.5,1", "Depth (m),0.5,1\ntime,0.5,1"])
def test_but_depths_below_them_or_given_twice_are(tmp_path, head) -> None:
    assert read(tmp_path, f"{head}\n{TIME},1,1\n").channels == [0.5, 1]


@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize(("heading", "names"), [("id", "AB"), ("well", "12"), ("name", "AB")])
def test_a_long_table_of_two_boreholes_is_refused_unless_ignored(tmp_path, heading, names, depth) -> None:
    rows = (f"{names[0]},2025-01-1{day},1,5\n{names[1]},2025-01-1{day} 00:10,{depth},6\n" for day in range(3))
    text = f"{heading},time,depth,temperature\n" + "".join(rows)
    with pytest.raises(UserError, match="a file of its own"):
        read(tmp_path, text)
    assert len(read(tmp_path, text, Told(UTC, ignored=[heading])).rows) == 6


@pytest.mark.parametrize("name", ["{day}{depth}", "7"])
def test_the_id_of_a_row_or_one_that_never_changes_parts_nothing(tmp_path, name) -> None:
    row = name + ",2025-01-1{day},{depth},5\n"
    rows = (row.format(day=day, depth=depth) for day in range(3) for depth in (1, 2))
    assert len(read(tmp_path, "id,time,depth,temperature\n" + "".join(rows)).rows) == 3


def test_a_long_table_may_have_a_column_of_flags_and_a_gap_in_its_units(tmp_path) -> None:
    rows = "".join(f"2025-01-1{day},5,1,{day % 2}\n" for day in range(4))
    assert len(read(tmp_path, f"time,depth_m,temperature,flag\n,NA,degC,\n{rows}").rows) == 4
