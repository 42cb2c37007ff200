"""What a column holds counts, whatever its heading. And no stray line costs or changes another."""

from datetime import UTC
from itertools import permutations

import pytest

from frostline.errors import UserError
from frostline.inputs.loggers.profiles import Told
from tests.inputs.test_drawn_files import read
from tests.sites.camp import ONE, Camp

DAYS = range(1, 7)
TRUE = [f"2025-08-0{day} 03:00" for day in DAYS]
TOLD = Told(UTC, by_heading={"T": 0})


def text_of(**columns) -> str:
    columns = {name: [its] * len(DAYS) if isinstance(its, str) else its for name, its in columns.items()}
    return "".join(",".join(row) + "\n" for row in (columns, *zip(*columns.values(), strict=True)))


def times_in(found) -> list[str]:
    return [f"{time:%F %R}" for time, _, _ in found.rows]


@pytest.mark.parametrize("other", ["Received time", "Empfangen", "x"])
@pytest.mark.parametrize("form", ["2025-08-0{} 08:00", "2{}.08.2025", "0{}:17"])
def test_of_two_columns_that_could_be_the_time_neither_is_taken_unasked(tmp_path, other, form) -> None:
    columns = {"Measured time": TRUE, other: list(map(form.format, DAYS)), "T": "-1.5"}
    for order in permutations(columns.items()):
        with pytest.raises(UserError, match="give --time-column"):
            read(tmp_path, text := text_of(**dict(order)), TOLD)
        assert times_in(read(tmp_path, text, TOLD._replace(time_column="measured time"))) == TRUE


def test_a_dates_fixed_noon_does_not_outrank_the_time_of_day(tmp_path) -> None:
    noons = [f"2025-08-0{day} 12:00:00" for day in DAYS]
    for clock in "0300", "3", "03:00:00":
        with pytest.raises(UserError, match="give --time-column"):
            read(tmp_path, text := text_of(Date=noons, Time=clock, T="1"), TOLD)
    assert times_in(read(tmp_path, text, TOLD._replace(time_column="Time"))) == TRUE


@pytest.mark.parametrize(
    "cells",
    [
        "2019-07-14",
        [f"0{day}.08.25" for day in DAYS],
        "3:00",
        ["", "", "2025-09-09", "", "", ""],
        [*"GGFGGG"],
    ],
)
def test_a_fixed_date_the_same_time_again_a_note_or_a_flag_needs_no_option(tmp_path, cells) -> None:
    assert times_in(read(tmp_path, text_of(time=TRUE, T="1", x=cells), TOLD)) == TRUE


def test_the_site_file_may_name_the_column_of_times(tmp_path, monkeypatch) -> None:
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(ONE.replace("depths_m = [0, 0.5, 2]", 'columns = { T = 0 }\ntime_column = "b"'))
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
    found = read(tmp_path, "".join([*lines[:3], line, "\n", *lines[3:]]), TOLD)
    assert times_in(found) == TRUE and "line 4" in found.faults[0]
    with pytest.raises(UserError, match="line 4 is another header"):
        read(tmp_path, "".join([*lines[:3], "Zeit,Luft,Schnee\n", *lines[3:]]), TOLD)


def test_rows_may_end_before_a_column_that_is_mostly_empty(tmp_path) -> None:
    text = text_of(time=TRUE, T="-1.50", observer=["JS", *[""] * 5])
    assert times_in(read(tmp_path, text.replace(",\n", "\n", 2), TOLD)) == TRUE
