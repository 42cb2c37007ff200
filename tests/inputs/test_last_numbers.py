"""Drawn series, as loggers write them: no whole number is named, and cut ones of fixed decimals are."""

from datetime import UTC, datetime, timedelta
from itertools import product
from random import Random

import pytest

from frostline.inputs.loggers.profiles import line_of
from tests.support.inputs.drawn_files import read
from tests.support.inputs.last_numbers import FORMS, PADDING, walk
from tests.support.sites.camp import ONE, Camp, table

pytestmark = pytest.mark.slow


def named(folder, *columns: list[str], is_long: bool = False) -> set[int]:
    """The rows of the table, from 0."""
    times = (f"{datetime(2025, 8, 1, tzinfo=UTC) + timedelta(hours=row):%FT%R}" for row in range(10_000))
    rows = [[time, *cells] for time, *cells in zip(times, *columns, strict=False)]
    header = ["time", *map(str, range(len(columns)))]
    if is_long:
        rows = [[time, str(depth), cell] for time, *cells in rows for depth, cell in enumerate(cells)]
        header = ["time", "depth", "temperature"]
    found = read(folder, "".join(",".join(row) + "\n" for row in (header, *rows)))
    lacking = len(columns) * len(columns[0]) - sum(one is not None for row in found.rows for one in row[2])
    assert lacking == len(found.faults) * (1 if is_long else len(columns))
    return {line_of(fault, folder / "logger.csv") - 2 for fault in found.faults}


@pytest.mark.parametrize("form", FORMS)
def test_no_whole_number_is_named(tmp_path, form) -> None:
    for seed in range(60):
        rng = Random(seed)
        rows, step = rng.choice([3, 10, 40, 300]), rng.choice([0.002, 0.03, 0.5])
        columns = [list(map(FORMS[form], walk(rng, rows, rng.uniform(-14, 3), step))) for _ in range(2)]
        assert not named(tmp_path, *columns, is_long=seed % 3 == 0), seed


@pytest.mark.parametrize("is_long", [False, True])
@pytest.mark.parametrize("form", PADDING)
def test_of_a_logger_that_pads_each_cut_number_is_named_even_three_in_a_row(tmp_path, form, is_long) -> None:
    for seed in range(30):
        rng = Random(seed)
        columns = [list(map(FORMS[form], walk(rng, 200, -15, 0.3))) for _ in range(2)]
        depth, first = rng.randrange(2) if is_long else 1, rng.choice([0, 1, 90, 197])
        for row in (rows := range(first, first + rng.randint(1, 3))):
            cell = columns[depth][row]
            columns[depth][row] = cell[: rng.randrange(2, len(cell))]
        cut = {2 * row + depth if is_long else row for row in rows}
        assert named(tmp_path, *columns, is_long=is_long) == cut, seed


def test_a_short_file_is_judged_by_its_other_columns(tmp_path) -> None:
    assert named(tmp_path, ["1.50", "2.25", "3.00", "4.75"], ["-2.31", "-4", "-6.12", "-3.33"]) == {1}


def test_an_error_code_of_the_site_file_is_no_cut(tmp_path, monkeypatch) -> None:
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(ONE.replace('every = "1h"', 'every = "1h"\nerror_codes = [0]'))
    camp.submit(0, table("2", {hour: "0" if hour == 5 else "2.0" for hour in range(10)}))
    assert len(camp.taken) == 10


@pytest.mark.parametrize("last", ["-12.73", "-12.7"])
def test_a_long_table_needs_no_last_line_break_if_its_number_has_all_decimals(tmp_path, last) -> None:
    found = read(tmp_path, f"date,depth,temperature\n2025-08-01,0,1.50\n2025-08-01,1,{last}")
    assert (found.rows[0][2], bool(found.cut)) == (
        ([1.5, -12.73], False) if last == "-12.73" else ([1.5, None], True)
    )


@pytest.mark.parametrize(("unit", "whole"), [("F", "78.50"), ("K", "271.50")])
def test_a_cut_is_seen_among_values_that_could_be_error_codes(tmp_path, unit, whole) -> None:
    rows = (f"2025-08-{day},{whole[:1] if day == 15 else whole}\n" for day in range(10, 22))
    [fault] = read(tmp_path, f"time,0 (°{unit})\n" + "".join(rows)).faults
    assert "line 7" in fault


def test_so_is_a_cut_depth(tmp_path) -> None:
    rows = (f"2025-08-{day},-2,{'1' if day == 15 else '1.5'}\n" for day in range(10, 22))
    found = read(tmp_path, "time,temperature,depth\n" + "".join(rows))
    assert found.channels == [1.5] and "line 7" in found.faults[0]


def test_a_first_row_waits_for_its_unit(tmp_path) -> None:
    found = read(tmp_path, "time,0,unit\n2025-08-01,30.25,")
    assert found.cut and not found.rows


def test_error_codes_have_no_vote_but_show_a_cut_among_them(tmp_path) -> None:
    cells = ["-9999" if row == 4 or row > 10 else "-2.50" for row in range(24)]
    cells[17] = "-9"
    rows = (f"2025-08-01T{row:02}:00,{cell}\n" for row, cell in enumerate(cells))
    [fault] = read(tmp_path, "time,0\n" + "".join(rows)).faults
    assert "line 19" in fault


@pytest.mark.parametrize("comma", ["", ","])
@pytest.mark.parametrize("order", [(0, 1, 2), (0, 2, 1), (1, 2, 0)])
def test_a_long_table_that_is_cut_in_any_last_cell_misplaces_no_value(tmp_path, order, comma) -> None:
    times = [datetime(2025, 8, 1, 2, 30, tzinfo=UTC) + timedelta(hours=5 * row) for row in range(8)]
    true = {(time, depth): -at / 4 for at, (time, depth) in enumerate(product(times, (0, 0.5, 1, 1.5, 10)))}
    rows = [
        ("time", "depth", "temperature"),
        *((f"{at:%F %R}", m, f"{c:.2f}") for (at, m), c in true.items()),
    ]
    lines = [",".join(str(row[at]) for at in order) + comma for row in rows]
    for at, line in enumerate(lines[1:], 1):
        for end in range(line.rindex(",", 0, -1) + 1, len(line)):
            found = read(tmp_path, "\n".join([*lines[:at], line[:end], *lines[at + 1 :], ""]))
            for time, _, values in found.rows:
                for depth, value in zip(found.channels, values, strict=True):
                    assert value in (None, true.get((time, depth))), (at, end)
            assert len(found.faults) <= 2


@pytest.mark.parametrize("comma", ["", ","])
@pytest.mark.parametrize("hours", [4, 24, -4])
def test_a_time_that_is_cut_to_its_date_does_not_pass_for_midnight(tmp_path, hours, comma) -> None:
    times = [
        f"{datetime(2025, 8, 9, 12, tzinfo=UTC) + timedelta(hours=hours * row):%F %T}" for row in range(16)
    ]
    for at in (at for at, time in enumerate(times) if " 00" not in time):
        rows = (f"1,{time[:10] if row == at else time + comma}\n" for row, time in enumerate(times))
        [fault] = read(tmp_path, "0,time\n" + "".join(rows)).faults
        assert f"line {at + 2}:" in fault


def test_a_last_line_waits_for_a_minus_that_may_follow_its_number(tmp_path) -> None:
    text = "time,0\n2025-08-01,0.10\n2025-08-02,0.20-\n2025-08-03,1.30"
    assert [row[2] for row in read(tmp_path, text).rows] == [[0.1], [-0.2]]
    assert read(tmp_path, text + "-").rows[-1][2] == [-1.3]


@pytest.mark.parametrize("form", ["no zeros", "sixteenths", "halves", "whole"])
def test_no_whole_number_of_a_sensor_that_fails_now_and_then_is_named(tmp_path, form) -> None:
    for seed in range(60):
        rng = Random(seed)
        code, first = rng.choice([("-127", -1), ("-127", -12), ("-9999", -9)])
        values = walk(rng, 200, first, rng.choice([0.002, 0.03, 0.1]))
        cells = [code if rng.random() < 0.05 else FORMS[form](value) for value in values]
        assert not named(tmp_path, cells), seed


def test_a_true_value_amid_codes_that_it_does_not_begin_is_whole(tmp_path) -> None:
    assert not named(tmp_path, [*["-2", "-2.5"] * 4, *["-127"] * 5, "-2", *["-127"] * 5, *["-2.5", "-2"] * 4])


@pytest.mark.parametrize("is_long", [False, True])
@pytest.mark.parametrize("code", ["-9999", "-127", "85", "-888.88"])
def test_a_cut_number_is_named_however_error_codes_lie_around_it(tmp_path, code, is_long) -> None:
    for are_codes in product([False, True], repeat=8):
        cells = ["-12.70", "-12.61"] * 12
        for row, is_a_code in zip([6, 7, 8, 9, 11, 12, 13, 14], are_codes, strict=True):
            cells[row] = code if is_a_code else cells[row]
        cells[10] = "-1"
        assert named(tmp_path, cells, is_long=is_long) == {10}, cells


@pytest.mark.parametrize("form", ["no zeros", "sixteenths", "halves", "whole"])
def test_a_last_column_without_fixed_decimals_is_checked_for_spikes(tmp_path, form) -> None:
    cells = [*map(FORMS[form], walk(Random(1), 20, -12.7, 0.3)), "-1"]
    found = read(
        tmp_path, "time,0\n" + "".join(f"2025-08-01T{at:02}:00,{one}\n" for at, one in enumerate(cells))
    )
    assert len(found.rows) == 20 and "line 22: '-1' may be cut" in found.faults[0]
    assert "`0` has no fixed decimals" in found.notes[0]


@pytest.mark.parametrize("measured", [0, 3])
@pytest.mark.parametrize("cut", ["-6", "-69"])
def test_a_column_with_too_few_values_among_its_error_codes_is_said_to_show_no_decimals(
    tmp_path, measured, cut
) -> None:
    cells = [*["-12.70"] * measured, *["-6999"] * 5, cut, *["-6999"] * 6]
    found = read(
        tmp_path, "time,0\n" + "".join(f"2025-08-01T{at:02}:00,{one}\n" for at, one in enumerate(cells))
    )
    assert "`0` has no fixed decimals" in found.notes[0]


@pytest.mark.parametrize("is_long", [False, True])
@pytest.mark.parametrize("code", ["-6999", "-9999", "-127", "-888.88"])
@pytest.mark.parametrize("form", FORMS)
def test_an_error_code_that_is_cut_to_a_possible_temperature_is_named(tmp_path, form, code, is_long) -> None:
    for seed in range(20):
        rng = Random(seed)
        before, after = (rng.choice([0, 0, 1, 3, 30]) for _ in range(2))
        values = list(map(FORMS[form], walk(rng, before + after + 1, -30.3, 0.03)))
        cells = [*values[:before], *[code] * rng.choice([2, 12, 40]), *values[before : before + after]]
        codes = [row for row, cell in enumerate(cells) if cell == code]
        cut = {rng.choice(codes)} if len(codes) == 2 else set(rng.sample(codes[::2], rng.randint(1, 2)))
        for row in cut:
            cells[row] = rng.choice([code[:end] for end in (2, 3) if abs(float(code[:end])) <= 75])
        before_a_gap = {row - 1 for row in cut if form == "halves" and cells[row - 1] == "-30"}  # and short
        assert named(tmp_path, cells, is_long=is_long) - before_a_gap == cut, seed


def test_the_start_of_an_error_code_is_whole_before_another_cell_or_among_its_like(tmp_path) -> None:
    cells = [*["-6999"] * 5, "-69", *["-6999"] * 5]
    assert not named(tmp_path, cells, ["1.25"] * 11)
    assert not named(tmp_path, ["-6", "-6999"] * 10)
    assert not named(tmp_path, ["-5.9", "-6.1", "-6999", "-6", "-6999", "-6.2"])
