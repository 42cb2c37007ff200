"""What a column holds counts, whatever its heading. And no stray line costs or changes another."""

from datetime import UTC, datetime, timedelta
from itertools import permutations

import pytest

from frostline.errors import UserError
from frostline.inputs.loggers.profiles import Told
from tests.support.inputs.drawn_files import ZONE, read
from tests.support.sites.camp import ONE, Camp

pytestmark = pytest.mark.slow

DAYS = range(1, 7)
TRUE = [f"2025-08-0{day} 03:00" for day in DAYS]
TOLD = Told(UTC, by_heading={"T": 0})


def text_of(**columns) -> str:
    columns = {name: [its] * len(DAYS) if isinstance(its, str) else its for name, its in columns.items()}
    return "".join(",".join(row) + "\n" for row in (columns, *zip(*columns.values(), strict=True)))


def times_in(found) -> list[str]:
    return [f"{time:%F %R}" for time, _, _ in found.rows]


@pytest.mark.parametrize("other", ["Received time", "Empfangen", "x"])
@pytest.mark.parametrize("form", ["2025-08-0{} 08:00", "2{}.08.2025", "0{}:17", "2019-07-14", "3:00"])
def test_of_two_columns_that_could_be_the_time_neither_is_taken_unasked(tmp_path, other, form) -> None:
    columns = {"Measured time": TRUE, other: list(map(form.format, DAYS)), "T": "-1.5"}
    for order in permutations(columns.items()):
        with pytest.raises(UserError, match="give --time-column"):
            read(tmp_path, text := text_of(**dict(order)), TOLD)
        assert times_in(read(tmp_path, text, TOLD._replace(time_columns=["measured time"]))) == TRUE


def test_a_dates_fixed_noon_does_not_outrank_the_time_of_day(tmp_path) -> None:
    noons = [f"2025-08-0{day} 12:00:00" for day in DAYS]
    for clock in "0300", "3", "03:00:00":
        with pytest.raises(UserError, match="give --time-column"):
            read(tmp_path, text := text_of(Date=noons, Time=clock, T="1"), TOLD)
    assert times_in(read(tmp_path, text, TOLD._replace(time_columns=["Time"]))) == TRUE


@pytest.mark.parametrize(
    "cells",
    [
        ["", "", "2025-09-09", "", "", ""],
        [*"GGFGGG"],
    ],
)
def test_a_note_or_a_flag_needs_no_option(tmp_path, cells) -> None:
    assert times_in(read(tmp_path, text_of(time=TRUE, T="1", x=cells), TOLD)) == TRUE


def test_the_site_file_may_name_the_column_of_times(tmp_path, monkeypatch) -> None:
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(
        ONE.replace("depths_m = [0, 0.5, 2]", 'columns = { T = 0 }\nunit = "C"\ntime_column = "b"')
    )
    camp.submit(0, "time,b,T\n2025-08-01T08:00Z,2025-08-01T03:00Z,1\n")
    camp.fly()
    assert camp.series() == {3: [1]}


@pytest.mark.parametrize("hours", [range(23), range(2), [6]])
def test_the_end_of_an_interval_is_no_zone(tmp_path, hours) -> None:
    rows = (f"2025-08-01,{hour:02}:00-{hour + 1:02}:00,1\n" for hour in hours)
    with pytest.raises(UserError, match="may be an interval"):
        read(tmp_path, "Date,Time,T\n" + "".join(rows), TOLD)


def test_but_summer_time_is_one(tmp_path) -> None:
    text = "time,0\n2025-11-01 00:00-08:00,1\n2025-11-03 00:00-09:00,1\n2025-11-04T00:00+23:00,1\n"
    found = read(tmp_path, text, Told())
    assert (len(found.rows), len(found.faults)) == (2, 1)


@pytest.mark.parametrize("heading", ["Unit1", "UoM", "Einheit", "x"])
@pytest.mark.parametrize("cell", ["°F", "F", "(F)", "Fahrenheit", "Temp (°F)", [*[""] * 5, "degF"]])
def test_a_unit_in_any_other_column_is_asked_about(tmp_path, heading, cell) -> None:
    with pytest.raises(UserError, match="give --unit"):
        read(tmp_path, text := text_of(time=TRUE, T="41", **{heading: cell}), TOLD)
    assert read(tmp_path, text, TOLD._replace(unit="F")).rows[0][2] == [5]


@pytest.mark.parametrize("above", [",(F)", ",F", ",[K]"])
def test_so_is_one_above_the_header(tmp_path, above) -> None:
    with pytest.raises(UserError, match="give --unit"):
        read(tmp_path, f"{above}\n{text_of(time=TRUE, T='41')}", TOLD)


@pytest.mark.parametrize(
    "time", ["2025-08-2{}T03:00Z", "2{}.08.2025 3:00 PM", "2{}-Aug-2025", "2025082{}T0300"]
)
def test_a_row_that_is_cut_anywhere_and_run_on_gives_no_wrong_value(tmp_path, time) -> None:
    columns = {"time": list(map(time.format, DAYS)), "battery": "12.61", "0": "-8.25", "1": "-2.50"}
    for order in permutations(columns.items()):
        lines = text_of(**dict(order), note="").splitlines(keepends=True)
        for end in range(lines[3].index(",") + 1, len(lines[3])):
            found = read(tmp_path, "".join([*lines[:3], lines[3][:end], *lines[4:]]))
            assert [sorted(values) for _, _, values in found.rows] == [[-8.25, -2.5]] * 4, (order, end)
            assert "line 4" in found.faults[0]


@pytest.mark.parametrize(
    "line",
    ["RTC lost power, setting the time", "firmware updated, restarting", "boot, date lost, code 7, ok"],
)
def test_a_loggers_message_is_no_other_header(tmp_path, line) -> None:
    lines = text_of(time=TRUE, T="1", U="2").splitlines(keepends=True)
    found = read(tmp_path, "".join([*lines[:3], line, "\n", *lines[3:]]), TOLD._replace(ignored=["U"]))
    assert times_in(found) == TRUE and "line 4" in found.faults[0]
    with pytest.raises(UserError, match="line 4 is another header"):
        read(tmp_path, "".join([*lines[:3], "Zeit,Luft,Schnee\n", *lines[3:]]), TOLD)


def test_rows_may_end_before_a_column_that_is_mostly_empty(tmp_path) -> None:
    text = text_of(time=TRUE, T="-1.50", observer=["JS", *[""] * 5])
    assert times_in(read(tmp_path, text.replace(",\n", "\n", 2), TOLD)) == TRUE


@pytest.mark.parametrize("other", ["Received ", ""])
@pytest.mark.parametrize("told", ["Measured date", "Measured time"])
def test_a_column_that_is_named_goes_only_with_its_own_partner(tmp_path, other, told) -> None:
    columns = {"Measured date": [one[:10] for one in TRUE], "Measured time": "03:00"}
    columns |= {f"{other}Date": [f"2025-09-0{day}" for day in DAYS], f"{other}Time": "08:17"}
    for order in permutations(columns.items()):
        text = text_of(**dict(order), T="1")
        assert times_in(read(tmp_path, text, TOLD._replace(time_columns=[told]))) == TRUE
        unlike = text.replace(told, "Own").replace("Measured", "Sensor")
        with pytest.raises(UserError, match="give --time-column once for each"):
            read(tmp_path, unlike, TOLD._replace(time_columns=["Own"]))


@pytest.mark.parametrize("form", ["{0:%Y%m%d%H%M}", "{1:.0f}", "{2:%FT%T%z}"])
@pytest.mark.parametrize("hours", [0, 5])
def test_another_way_to_write_a_time_is_asked_about(tmp_path, form, hours) -> None:
    times = [datetime.fromisoformat(f"{one}Z") - timedelta(hours=hours) for one in TRUE]
    cells = [form.format(one, one.timestamp(), one.astimezone(ZONE)) for one in times]
    text = text_of(**{"time": [f"{one}Z" for one in TRUE], "Measured time": cells, "T": "1"})
    with pytest.raises(UserError, match="give --time-column"):
        read(tmp_path, text, TOLD)


def test_a_version_or_the_time_of_a_maximum_can_be_ignored(tmp_path) -> None:
    columns = {"Date": [one[:10] for one in TRUE], "Time of max": [f"1{day}:15" for day in DAYS]}
    found = read(
        tmp_path,
        text_of(**columns, T="1", firmware=[f"1.2.{day}" for day in DAYS]),
        TOLD._replace(ignored=["Time of max", "firmware"]),
    )
    assert times_in(found) == [one.replace("03:", "00:") for one in TRUE]


@pytest.mark.parametrize(
    "times", [["09:00-09:00"], ["18:00-06:00"], ["03:00-04:00", "04:00-05:00", "23:30-00:30", "20:15"]]
)
def test_no_odd_row_or_whole_day_turns_intervals_into_zones(tmp_path, times) -> None:
    with pytest.raises(UserError, match="may be an interval"):
        read(tmp_path, "time,T\n" + "".join(f"2025-08-01 {one},1\n" for one in times), TOLD)


def test_a_unit_that_changes_or_is_of_the_depths_is_heeded_under_any_heading(tmp_path) -> None:
    with pytest.raises(UserError, match="`Unit1` is 'C', but 'F'"):
        read(tmp_path, text_of(time=TRUE, T="1", Unit1=[*"CCCCCF"]), TOLD._replace(unit="C"))
    assert read(tmp_path, text_of(time=TRUE, depth="1", depth_uom="ft", temp="1")).channels == [0.3048]


@pytest.mark.parametrize("more", ["", ",installed"])
@pytest.mark.parametrize(
    "headers",
    [
        ("time,0,1", "Time,1,0"),
        ("time,0,1", "Zeit,Luft,Schnee"),
        ("time,0,1.5", "time,0,1"),
        (",0,1", ",1,0"),
        ("# time,T1,T2", "# time,T2,T1"),
        ("time,0,1\n,°F,°F", "time,0,1"),
        ("time UTC-9,0,1", "time UTC-8,0,1"),
    ],
)
def test_no_row_is_read_by_a_header_that_another_has_replaced(tmp_path, headers, more) -> None:
    text = f"{headers[0]}\n{TRUE[0]},1,2\n{headers[1]}\n{TRUE[1]},1,2{more}\n{TRUE[2]},1,2\n"
    with pytest.raises(UserError, match="is another header"):
        read(tmp_path, text, Told(depths=[0, 1]))


def test_a_wind_that_turns_through_north_is_not_cut(tmp_path) -> None:
    text = text_of(time=TRUE, T="1", dir=["351", "352", "355", "3", "357", "356"])
    told = Told(UTC, by_heading={"T": "t", "dir": "dir"}, field_units={"t": "C", "dir": "degrees"})
    assert times_in(read(tmp_path, text, told)) == TRUE


def test_a_time_that_ends_its_line_and_is_cut_is_named(tmp_path) -> None:
    lines = text_of(T="1", time=[f"2025-08-2{day}T03:30:00-09:00" for day in DAYS]).splitlines()
    for end in range(2, len(lines[3])):
        found = read(
            tmp_path, "\n".join([*lines[:3], lines[3][:end], *lines[4:], ""]), TOLD._replace(zone=ZONE)
        )
        assert len(found.rows) == 5 and "line 4" in found.faults[0], end


@pytest.mark.parametrize("heading", ["Offset", "tz_cd", "x"])
def test_a_column_of_zones_counts_under_any_heading(tmp_path, heading) -> None:
    with pytest.raises(UserError, match="so leave out --zone"):
        read(tmp_path, text := text_of(time=TRUE, T="1", **{heading: "-09:00"}), TOLD)
    assert read(tmp_path, text, TOLD._replace(zone=None)).rows[0][0].tzinfo == ZONE


def test_an_id_of_eight_digits_is_no_date(tmp_path) -> None:
    ids = [f"2025081{day}" for day in DAYS]
    assert times_in(read(tmp_path, text_of(id=ids, time=TRUE, T="1"), TOLD)) == TRUE
    with pytest.raises(UserError, match="give --time-column"):
        read(tmp_path, text_of(time=TRUE, T="1", date=ids), TOLD)


@pytest.mark.parametrize(
    "text",
    [
        "time,T\n2025-10-31T04:00-08:00,1\n2025-11-01T04:00-08:00,1\n2025-11-02T03:00-09:00,1\n",
        "# time,T,U\n2025-08-01,1,2.5\n# firmware update, v2\n2025-08-02,1,2.5\n",
    ],
)
def test_summer_time_or_a_remark_needs_no_option(tmp_path, text) -> None:
    told = TOLD._replace(zone=None if "-08:00" in text else UTC, ignored=["U"])
    assert not read(tmp_path, text, told).faults


@pytest.mark.parametrize(
    "text", ["Date,Upload time,T\n2025-08-01,07:00,1", "Date,T,Upload time\n2025-08-01,1,07:00"]
)
def test_a_strangers_clock_is_neither_taken_nor_passed_over(tmp_path, text) -> None:
    with pytest.raises(UserError, match="`Upload time` may hold a part of the rows' times"):
        read(tmp_path, text + "\n", TOLD._replace(time_columns=["Date"]))
