"""Files of known values are cut, joined, widened, shifted and relabelled.

Each value is then read exactly, at its own depth and time, or its line is named, or the file is refused.
"""

import re
from contextlib import nullcontext
from datetime import UTC, datetime, timedelta
from random import Random

import pytest

from frostline.errors import UserError
from frostline.inputs.loggers.columns import depth_in
from frostline.inputs.loggers.profiles import Told, line_of, read_logged, read_values
from frostline.inputs.loggers.zones import zone_named

ALASKA = zone_named("UTC-9")
NAMES = ["T1", "T2", "T3"]
LAST = {"": "", "Batt": "12.61", "BattV": "12.61", "HK-BAT(V)": "3.61", "flag": "0", "event count": "7"}


def read(folder, text, told=Told()):  # noqa: B008
    (path := folder / "logger.csv").write_text(text)
    return read_values(path, told)


class Logger:
    """A described logger's true values, and the lines of its file."""

    def __init__(self, rng: Random) -> None:
        self.rng, self.last = rng, rng.choice(list(LAST))
        self.has_a_counter, self.separator = rng.random() < 0.5, rng.choice(",;\t")
        self.times = [datetime(2025, 1, 10, tzinfo=ALASKA) + timedelta(hours=row) for row in range(24)]
        tops = [rng.uniform(-12, -2) for _ in NAMES]
        self.true = {time: [round(top + rng.uniform(-0.05, 0.05), 2) for top in tops] for time in self.times}
        self.number = "{:.2f}".format
        self.told = Told(
            ALASKA, unit="C", by_heading=dict(zip(NAMES, (0, 0.5, 1), strict=True)), ignored=[self.last]
        )

    def line(self, first: object, *cells: str, last: str) -> str:
        return (
            self.separator.join([*[str(first)] * self.has_a_counter, *cells, *[last] * bool(self.last)])
            + "\n"
        )

    def header(self, names=NAMES, time="time") -> str:
        return self.line("No", time, *names, last=self.last)

    def row(self, at: int, edit=list, form="%F %R", shift_hours=0) -> str:
        cells = map(self.number, edit(self.true[time := self.times[at]]))
        return self.line(at, f"{time + timedelta(hours=shift_hours):{form}}", *cells, last=LAST[self.last])

    def rows(self, first=0, end=24, **how) -> str:
        return "".join(self.row(at, **how) for at in range(first, end))


def fahrenheit(values):
    return [one * 1.8 + 32 for one in values]


def lacks_a_cell(logger, at):
    place = logger.rng.randrange(3)
    end = logger.rng.choice([at + 1, 24])
    short = logger.rows(at, end, edit=lambda values: values[:place] + values[place + 1 :])
    if logger.last.startswith("HK"):  # whose maker leaves it out of most rows, so only one row is short
        short, end = short.splitlines(keepends=True)[0], at + 1
    return logger.header() + logger.rows(0, at) + short + logger.rows(end)


def lacks_a_cell_before_a_note(logger, at):
    logger.last, note = "Batt", logger.rng.choice(["", "", "checked"])
    rows = [f"{line}{logger.separator}\n" for line in logger.rows().splitlines()]
    rows[at] = f"{logger.row(at, edit=lambda values: values[1:]).rstrip()}{logger.separator}{note}\n"
    heading = "Notes" if note else logger.rng.choice(["Notes", ""])
    return f"{logger.header().rstrip()}{logger.separator}{heading}\n" + "".join(rows)


def its_unit_changes_under_a_lively_surface(logger, at):
    for row, values in enumerate(logger.true.values()):
        values[0] = round(values[0] + 3 * (row % 3), 2)
    return its_unit_changes(logger, at)


def its_irregular_clock_is_set_back(logger, at):
    times = [time + timedelta(seconds=logger.rng.randrange(3)) for time in logger.times]
    logger.times, logger.true = times, dict(zip(times, logger.true.values(), strict=True))
    later = logger.rows(at, shift_hours=-logger.rng.randint(3, at), form="%F %T")
    return logger.header() + logger.rows(0, at, form="%F %T") + later


def another_header_runs_on(logger, at):
    cut = (line := logger.row(at))[: logger.rng.randrange(1, len(line))]
    header, edit = logger.rng.choice(
        [
            (logger.header([f"{one} (degF)" for one in NAMES]), fahrenheit),
            (logger.header(NAMES[::-1]), lambda values: values[::-1]),
            (logger.header(["Luft", "Schnee", "Eis"], "Zeit"), lambda values: [1, 2, 3]),
        ]
    )
    return logger.header() + logger.rows(0, at) + cut + header + logger.rows(at + 1, edit=edit)


def rows_stand_above_the_header(logger, at):
    return logger.rows(0, at) + logger.header() + logger.rows(at)


def its_unit_changes(logger, at):
    return logger.header() + logger.rows(0, at) + logger.rows(at, edit=fahrenheit)


def its_clock_is_set_back(logger, at):
    return logger.header() + logger.rows(0, at) + logger.rows(at, shift_hours=-logger.rng.randint(2, 4))


def a_tool_adds_a_zone(logger, at):
    return logger.header() + logger.rows(form=logger.rng.choice(["%FT%TZ", "%F %R+01:00", "%F %H-%M"]))


def a_title_states_otherwise(logger, at):
    title, how = logger.rng.choice(
        [
            ("Time zone: UTC", {"shift_hours": 9}),
            ("# times are in UTC+1", {"shift_hours": 10}),
            ("Site: Ridge, Time zone: (UTC+00:00) Reykjavik", {"shift_hours": 9}),
            ("Time zone: CET, Unit: C", {"shift_hours": 10}),
            ("All times UTC", {"shift_hours": 9}),
            ("Units: °F, Interval: 1 h", {"edit": fahrenheit}),
            ("Ridge ground temperatures (°F) by depth", {"edit": fahrenheit}),
            ("Temperatures in °F", {"edit": fahrenheit}),
            ("Units,Fahrenheit", {"edit": fahrenheit}),
        ]
    )
    return f"{title}\n{logger.header()}{logger.rows(**how)}"


def it_has_no_temperatures(logger, at):
    unit = logger.rng.choice(["kOhm", "Ω", "mV", "V", "counts", "0.1 °C", "Hz"])
    units = logger.line("", "", *[unit] * 3, last="")
    return logger.header() + units + logger.rows(edit=lambda values: [17.2] * 3)


def a_number_is_cut_before_a_gap(logger, at):
    logger.last, logger.number = "", "{:g}".format
    line = logger.row(at).rstrip()
    cut = line[: logger.rng.randrange(line.rindex(logger.separator) + 2, len(line))] + "\n"
    return logger.header() + logger.rows(0, at) + cut + logger.rows(at + 2)


SPOILS = [
    lacks_a_cell,
    lacks_a_cell_before_a_note,
    its_unit_changes_under_a_lively_surface,
    its_irregular_clock_is_set_back,
    another_header_runs_on,
    rows_stand_above_the_header,
    its_unit_changes,
    its_clock_is_set_back,
    a_tool_adds_a_zone,
    a_title_states_otherwise,
    it_has_no_temperatures,
    a_number_is_cut_before_a_gap,
]


def test_a_sound_file_is_read_whole(tmp_path):
    for seed in range(60):
        logger = Logger(Random(seed))
        found = read(
            tmp_path, logger.header() + logger.rows(0, 9) + logger.header() + logger.rows(9), logger.told
        )
        assert ({time: values for time, _, values in found.rows}, found.faults) == (logger.true, []), seed


@pytest.mark.parametrize("spoil", SPOILS)
def test_each_value_is_read_exactly_or_its_line_is_named(tmp_path, spoil):
    for seed in range(80):
        logger = Logger(rng := Random(seed))
        text = spoil(logger, rng.randrange(5, 20))
        try:
            found = read(tmp_path, text, logger.told)
        except UserError:
            continue
        assert all(values == logger.true.get(time) for time, _, values in found.rows), (seed, text)
        dated = {line for line, words in enumerate(text.splitlines(), 1) if "2025-" in words}
        named = {line_of(fault, tmp_path / "logger.csv") for fault in found.faults}
        assert dated <= named | {line for _, line, _ in found.rows}, (seed, text)


def test_a_number_in_doubt_costs_only_its_row_and_the_advice_brings_it_back(tmp_path):
    rows = [f"2025-01-10T{hour:02}:00Z,{-1.31 - hour % 3 / 100:.2f}" for hour in (*range(10), *range(14, 20))]
    rows[9] = rows[9][:-1]
    (path := tmp_path / "logger.csv").write_text("\n".join(["time,0", *rows, ""]))
    logged = read_logged(path, [0], Told(decimals="any"))
    assert (len(logged.rows), logged.errors) == (15, []) and "line 11: '-1.3' may be cut" in logged.faults[0]
    rows[9] += ","
    assert len(read(tmp_path, "\n".join(["time,0", *rows, ""]), Told(decimals="any")).rows) == 16


@pytest.mark.parametrize(
    ("heading", "unit"), [("T4", "Deg"), ("T4", "arb"), ("Bath", "degC"), ("Volt_4", ""), ("T4 %", "")]
)
@pytest.mark.parametrize("ignored", [None, []])
def test_a_new_column_of_numbers_is_refused_whatever_its_words(tmp_path, heading, unit, ignored):
    text = f"time,T1,{heading},BattV\n,degC,{unit},V\n2025-01-10T06:00Z,1,2,12.6\n"
    told = Told(by_heading={"T1": 0}, ignored=ignored)
    with pytest.raises(UserError, match=f"lacks `{heading}`, so"):
        read(tmp_path, text, told)
    assert read(tmp_path, text, told._replace(ignored=[heading])).rows[0][2] == [1]


@pytest.mark.parametrize("heading", ["Event", "", "Notes", "Comment", "Iqaluit site code", "Label"])
@pytest.mark.parametrize("is_long", [False, True])
def test_two_boreholes_are_not_taken_for_one_under_any_heading(tmp_path, heading, is_long):
    header = "depth,temperature" if is_long else "1,5"
    rows = (f"BH{day // 3},2025-01-1{day}T06:00Z,1,-{day}\n" for day in range(6))
    text = f"{heading},time,{header}\n" + "".join(rows)
    with pytest.raises(UserError, match="may be of another borehole"):
        read(tmp_path, text)
    assert len(read(tmp_path, text, Told(ignored=[heading])).rows) == 6


@pytest.mark.parametrize(
    "air", ["AT_2m", "T2M", "temperature_2m", "Temp 2 m", "T_200cm_Avg", "Air (LBL: 2m)"]
)
@pytest.mark.parametrize("told", [Told(), Told(depths_m=(0.1, 2), in_site_file=True)])
def test_a_length_is_a_depth_only_beside_a_word_for_the_ground(tmp_path, air, told):
    text = f"time,{air},ST_10cm\n,°C,°C\n2025-08-01T06:00Z,14.2,3.1\n"
    with pytest.raises(UserError, match=re.escape(f"`{air}` names no depth")):
        read(tmp_path, text, told)
    assert read(tmp_path, text, told._replace(ignored=[air])).channels == [0.1]


def test_a_deployment_that_lists_just_the_files_lengths_makes_them_depths(tmp_path):
    text = "time,T_10cm,T_50cm\n,°C,°C\n2025-08-01T06:00Z,4.2,3.1\n"
    assert read(tmp_path, text, Told(depths_m=(0.1, 0.5), in_site_file=True)).channels == [0.1, 0.5]


@pytest.mark.parametrize("header", ["time,Soil_10cm", "Date,0.1", "time,0.1 m", "Date,Depth,Temp"])
def test_cold_ground_in_fahrenheit_does_not_pass_for_celsius(tmp_path, header):
    text = f"{header}\n2025-01-10T06:00Z,{'0.1,' * ('Depth' in header)}14\n"
    with pytest.raises(UserError, match="states no unit, so give --unit"):
        read(tmp_path, text)
    assert read(tmp_path, text, Told(unit="F")).rows[0][2] == [-10]


@pytest.mark.parametrize("header", ["time,0.1", "Date/Depth,0.1", "timestamp,depth,temperature"])
def test_a_layout_that_is_defined_in_celsius_needs_no_unit(tmp_path, header):
    text = f"{header}\n2025-01-10T06:00Z,{'0.1,' * ('temp' in header)}14\n"
    assert read(tmp_path, text).rows[0][2] == [14]


@pytest.mark.parametrize(
    "text",
    [
        '"Date Time, GMT-09:00",0\n2025-01-10T06:00Z,1\n',
        "time (AKST),0\n2025-01-10T06:00Z,1\n",
        "time (Europe/Oslo),0\n2025-07-10T06:00+01:00,1\n",
        "time,0,utc_offset\n2025-01-10T06:00Z,1,-9\n",
        "Time zone,UTC-9\ntime,0\n2025-01-10T06:00Z,1\n",
    ],
)
def test_a_file_that_states_two_zones_is_refused(tmp_path, text):
    with pytest.raises(UserError, match=r"its times are headed|states another zone"):
        read(tmp_path, text, Told(unit="C"))


def test_intervals_without_colons_are_no_zones(tmp_path):
    rows = (f"2025-08-01 {hour:02}00-{hour + 1:02}00,1\n" for hour in range(6))
    with pytest.raises(UserError, match="may be an interval"):
        read(tmp_path, "time,0\n" + "".join(rows))


def test_a_row_of_offsets_under_the_header_gives_no_depths(tmp_path):
    text = "Zeit,A,B\nOffset,0.1,0.2\n2025-01-10T06:00Z,1,2\n"
    for spelt in text, text.replace("Zeit", "Tag"):
        with pytest.raises(UserError, match="names no depth"):
            read(tmp_path, spelt, Told(UTC, unit="C"))


def test_a_heading_of_very_many_digits_states_no_depth():
    """It is not even matched, since that would take time that grows with the square of its length."""
    assert depth_in("0" * 100 + "1") is None


@pytest.mark.parametrize("form", ["2025-01-13T06:00:0{}Z", "13.01.2025 06:00:0{} UTC"])
def test_rows_within_one_second_are_named(tmp_path, form):
    found = read(tmp_path, "time,0\n" + "".join(f"{form.format(one)},1\n" for one in (0, 0.25, 0.5, 1.5)))
    assert [line for _, line, _ in found.rows] == [2, 5]
    assert [line_of(fault, tmp_path / "logger.csv") for fault in found.faults] == [3, 4]


def hourly(cells, first="2025-01-10T00:00Z"):
    start = datetime.fromisoformat(first)
    return [f"{start + timedelta(hours=hour):%FT%R%z},{one}\n" for hour, one in enumerate(cells)]


@pytest.mark.parametrize(("day", "is_refused"), [("2025-10-26", True), ("2025-01-10", False)])
def test_one_repeated_hour_is_a_change_of_the_clock_only_when_summer_time_may_end(tmp_path, day, is_refused):
    rows = hourly([f"-1.{hour:02}" for hour in range(12)], f"{day}T00:00+01:00")
    text = "time,0\n" + "".join([*rows[:4], rows[3].replace("-1.", "-2."), *rows[4:]])
    with pytest.raises(UserError, match="clock may have been set") if is_refused else nullcontext():
        assert len(read(tmp_path, text).rows) == 13


WAVE = [f"-1.{hour:02}" for hour in range(12)]
SOUND = {
    "a message": [
        "time,0,1\n",
        *hourly(["-1.25,-2.50"] * 5 + ["WARN,low battery,sleeping"] + ["-1.25,-2.50"] * 7),
    ],
    "a message of time": ["time,0\n", *hourly(["-1.25"] * 5 + ["time set,GPS"] + ["-1.25"] * 7)],
    "a sensor's type": ["time,0.5 m (Pt100 °C)\n", *hourly(WAVE)],
    "a room and then the ground": ["time,0.5 m (°C)\n", *hourly(["21.50"] * 6 + ["-5.60"] * 6)],
    "a state": ["time,0,Power\n", *hourly(["-1.25,OK"] * 6 + ["-1.25,LOW"] * 6)],
    "the air in a title": ["Air temperature in °F is in the diary\ntime,0\n", *hourly(WAVE)],
    "downloads that overlap": ["time,0\n", *hourly(WAVE)[:3], *hourly(WAVE)[5:10], *hourly(WAVE)[2:]],
}


@pytest.mark.parametrize("kind", SOUND)
def test_a_sound_file_is_not_refused_for(tmp_path, kind):
    found = read(
        tmp_path,
        "".join(SOUND[kind]),
        Told(unit="C", depths={"a message": [0, 1], "a state": None}.get(kind, [0])),
    )
    assert len({time for time, _, _ in found.rows}) == 12


def test_only_the_loggers_own_serial_number_counts(tmp_path):
    rows = hourly([f"{number},-1.25,-2.50" for number in range(1, 7)])
    text = "Logger serial: 1234\nThermistor serial: 5678\nChain S/N 9\ntime,S/N,0,1\n" + "".join(rows)
    assert read(tmp_path, text, Told(ignored=["S/N"])).serials == [set(), {"1234"}]


def test_a_long_tables_rows_of_one_second_are_one_profile(tmp_path):
    rows = (f"2025-01-10T06:00:00.{100 + 20 * depth}Z,{depth},-{depth}.25\n" for depth in range(3))
    found = read(tmp_path, "time,depth,temperature\n" + "".join(rows))
    assert [values for _, _, values in found.rows] == [[-0.25, -1.25, -2.25]]
