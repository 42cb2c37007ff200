"""Known values and times in each maker's format. What comes out is what went in, or the cause is named."""

import random
import re
from datetime import UTC, datetime, timedelta

import pytest

from frostline.errors import UserError
from frostline.inputs.loggers.profiles import Told, read_logged, read_values
from frostline.inputs.loggers.zones import zone_named
from tests.support.inputs.drawn_files import ZONE, read

SPELLINGS = {
    "C": ["C", "°C", "Deg C", "degC", "Celsius", "deg_C", "℃", "ºC"],
    "F": ["F", "°F", "Deg F", "DegF", "degrees Fahrenheit", "℉", "*F", "oF"],
    "K": ["K", "kelvin", "Deg K"],
}
NAMES = ["T1", "T_2_Avg", "Therm_F_Avg", "Therm_K", "Probe C", "TempF_1", "Tg(3)", "North"]
OTHER_UNITS = ["mV", "10^-3 V", "0.01 in", "W/m^2", "1", "%", "seconds since the last update"]
MAKES = ["TOA5", "HOBO", "HOBO apart", "FG2", "GP5W", "RBR", "typed", "long"]


class Drawn:
    """A file of two depths, and the least that a user must tell of it."""

    def __init__(self, rng: random.Random, make: str) -> None:
        unit = "C" if make == "RBR" else rng.choice("CF" if make == "GP5W" else "CFK")
        spelt, (one, two), other = rng.choice(SPELLINGS[unit]), rng.sample(NAMES, 2), rng.choice(OTHER_UNITS)
        self.order = "ymd" if make in ("TOA5", "RBR") else rng.choice(["ymd", "dmy", "mdy"])
        year, mark = ("%Y", "/") if make == "RBR" else (rng.choice(["%Y", "%y"]), rng.choice("-/."))
        day = mark.join({"y": year, "m": "%m", "d": "%d"}[part] for part in self.order)
        clock = "%T" if make == "RBR" else rng.choice(["%T", "%H:%M", "%I:%M:%S %p"])
        hobo = ",".join(f'"Temp, {spelt} (LGR S/N: 7, LBL: {name[:2]})"' for name in (one, two))
        head, form = {
            "TOA5": (
                f'"TOA5","Site F","CR6","1","OS","k.CR6","2","Hourly"\nTIMESTAMP,RECORD,{one},{two},Tilt\n'
                f'TS,RN,{spelt},{spelt},{other}\n"","","Avg","Avg","Smp"',
                '"{day} {clock}",{n},{a},{b},0.25',
            ),
            "HOBO": (
                f'"Plot Title: K"\n"#","Date Time, GMT-09:00",{hobo},End Of File',
                "{n},{day} {clock},{a},{b},",
            ),
            "HOBO apart": (f'"#","Date","Time, GMT-09:00",{hobo}', "{n},{day},{clock},{a},{b}"),
            "FG2": (f"<LOGGER: $A1>\nNO,TIME,#1({spelt}),#2({spelt}),HK-BAT(V)", "{n},{day} {clock},{a},{b}"),
            "GP5W": (
                f"Logger: #A1 - GP5W\nNo,Time,#1:o{unit},#2:o{unit},#HK-Bat:V",
                "{n},{day} {clock},{a},{b},3.5",
            ),
            "RBR": ("RBR XR-420 6.20\n\n     Temp   Temp", "{day} {clock}   {a}   {b}"),
            "typed": (
                f"Time,{one},Date,{two},Tilt\n,{spelt},,{spelt},{other[:9]}",
                "{clock},{a},{day},{b},0.25",
            ),
            "long": (
                f"date,depth,temperature ({spelt}),site",
                "{day} {clock},0,{a},Ridge\n{day} {clock},1,{b},Ridge",
            ),
        }[make]
        first = datetime(2025, rng.randint(1, 12), rng.randint(1, 28), 0, 30, tzinfo=ZONE)
        self.true = {
            first + timedelta(hours=7 * row): [rng.randrange(-300, 300) / 20 for _ in range(2)]
            for row in range(6)
        }
        convert = {"C": lambda c: c, "F": lambda c: c * 1.8 + 32, "K": lambda c: c + 273.15}[unit]
        self.head, self.rows = head.split("\n"), []
        for n, (time, values) in enumerate(self.true.items(), 1):
            a, b = (f"{convert(value):.2f}" for value in values)
            self.rows += form.format(n=n, day=f"{time:{day}}", clock=f"{time:{clock}}", a=a, b=b).split("\n")
        self.told = Told(None if "HOBO" in make else ZONE, depths=[0, 1])
        if make in ("TOA5", "typed") and rng.random() < 0.5:
            self.told = Told(ZONE, by_heading={one: 0, two: 1}, ignored=["Tilt"])

    def read(self, folder, end="\n"):
        text = "\n".join(self.head + self.rows) + end
        try:
            return read(folder, text, self.told)
        except UserError as error:
            assert re.fullmatch(
                rf"\S+ \S+ has several meanings, so give --dates [^.]*{self.order}[^.]*", str(error)
            )
        return read(folder, text, self.told._replace(dates=self.order))


@pytest.mark.slow
@pytest.mark.parametrize("make", MAKES)
def test_what_went_in_comes_out_and_only_an_open_date_is_asked_for(tmp_path, make) -> None:
    for seed in range(150):
        drawn = Drawn(random.Random(seed), make)
        found = drawn.read(tmp_path)
        assert ({time: values for time, _, values in found.rows}, found.faults) == (drawn.true, []), seed


@pytest.mark.slow
@pytest.mark.parametrize("make", MAKES)
def test_a_cut_line_gives_no_wrong_value_is_named_and_costs_no_other(tmp_path, make) -> None:
    for seed in range(300):
        drawn = Drawn(rng := random.Random(seed), make)
        how = rng.choice(
            ["zeros", "end", *["line break"] * (make in ("TOA5", "HOBO", "GP5W", "typed", "long"))]
        )
        at = len(drawn.rows) - 1 if how == "end" else rng.randrange(len(drawn.rows))
        drawn.rows[at] = drawn.rows[at][: rng.randrange(2, len(drawn.rows[at]))] + "\0" * 40 * (
            how == "zeros"
        )
        found = drawn.read(tmp_path, "" if how == "end" else "\n")
        cells = [
            (drawn.true[time][at], one) for time, _, values in found.rows for at, one in enumerate(values)
        ]
        assert all(one in (true, None) for true, one in cells), seed
        lacking = 12 - sum(one is not None for _, one in cells)
        assert lacking <= (1 if make == "long" else 2), seed
        assert not lacking or f"line {len(drawn.head) + at + 1}:" in "".join([*found.faults, found.cut]), seed


@pytest.mark.parametrize(
    "header",
    [
        *(f"time,{name}" for name in ("T_F", "SoilTempF_1", "temp_f", "T_K_Avg", "T [°R]")),
        "time,T",
        *(
            "time,T\n,Grad",
            "time,T °R",
            "time (°F),T",
        ),
    ],
)
def test_a_unit_that_is_only_hinted_at_or_unknown_is_asked_for(tmp_path, header) -> None:
    text = f"{header}\n2025-08-01T06:00Z,41\n"
    with pytest.raises(UserError, match="give --unit"):
        read(tmp_path, text, Told(depths=[0]))
    assert [read(tmp_path, text, Told(depths=[0], unit=unit)).rows[0][2] for unit in "CF"] == [[41], [5]]


def test_sensors_that_are_lettered_in_brackets_have_their_stated_unit(tmp_path) -> None:
    text = "time,T (E),T (F),Air (°F)\n,°C,°C,°F\n2025-08-01T06:00Z,41,41,41\n"
    assert read(tmp_path, text, Told(depths=[0, 1, None])).rows[0][2] == [41, 41]


@pytest.mark.parametrize("header", ["time,P_psi", "time,P (ftWC)", "time,P\n,arb"])
def test_a_fields_column_of_doubtful_unit_needs_the_site_files_word(tmp_path, header) -> None:
    told = Told(by_heading={re.findall("time,(.*)", header)[0]: "p"}, field_units={"p": "kPa"})
    text = f"{header}\n2025-08-01T06:00Z,10\n"
    with pytest.raises(UserError, match="trust_units"):
        read(tmp_path, text, told)
    assert read(tmp_path, text, told._replace(trust_units=True)).rows[0][2] == [10]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("time,T\n2025-08-01T06:00,1\n", "no zone .*, so give --zone"),
        ("time,T\n2025-08-01T06:00-09:00,1\n2025-08-01T07:00,1\n", "no zone"),
        *((f"{title}\ntime,T\n2025-08-01T06:00,1\n", "no zone") for title in ("Depth z (m)", "Height,+1200")),
        ("time UTC,T\n08.01.2025 06:00,1\n", "dmy for 8 January 2025 or mdy for 1 August 2025"),
        ("time UTC,T\n13/08/2025,1\n14/08/2025,1\n08/15/2025,1\n09/01/2025,1\n", "give --dates"),
        *(
            (
                f"Date UTC,T,{heading}\n2025-08-01{midnight},1,{cell}\n",
                f"`{heading}` may hold (it|a part of the rows' times)",
            )
            for heading, cell in (("Time", "1830"), ("Time", "18.30.00"), ("Hour", "18"), ("Vreme", "6 PM"))
            for midnight in ("", " 00:00:00")
        ),
    ],
)
def test_a_time_with_several_meanings_is_asked_for(tmp_path, text, cause) -> None:
    with pytest.raises(UserError, match=cause):
        read(tmp_path, text, Told(by_heading={"T": 0}))


def test_standard_time_is_not_read_as_summer_time(tmp_path) -> None:
    told = Told(zone_named("America/Anchorage"))
    with pytest.raises(UserError, match=r"AKST.*, which is not America/Anchorage"):
        read(tmp_path, "time (AKST),0\n2025-08-01 06:00,1\n", told)
    for heading, month, hours in ("AKST", 12, -9), ("AKST/AKDT", 8, -8):
        [(time, _, _)] = read(tmp_path, f"time ({heading}),0\n2025-{month:02}-01 06:00,1\n", told).rows
        assert time.utcoffset() == timedelta(hours=hours)


def test_a_row_without_its_time_of_day_is_named_and_moves_no_other(tmp_path) -> None:
    found = read(tmp_path, "Date,Time,AM/PM,0\n2025-08-01,,,1\n2025-08-02,6:30,PM,2\n")
    assert [f"{time:%d %R}" for time, _, _ in found.rows] == ["02 18:30"] and "line 2" in found.faults[0]


@pytest.mark.parametrize(
    "row", ["#VALUE!,5.5,1", "########,5,1", "Invalid Date,1,2", "#REF!,NAN,NAN", "(lost),5,(1)"]
)
@pytest.mark.parametrize("at", range(3))
def test_a_row_with_no_time_is_never_a_remark_or_a_heading(tmp_path, row, at) -> None:
    rows = ["2025-08-01T06:00,1,2", "2025-08-01T07:00,1,2"]
    rows.insert(at, row)
    found = read(tmp_path, "\n".join(["time,0,1", *rows, ""]))
    assert (found.channels, len(found.rows)) == ([0, 1], 2) and f"line {at + 2}:" in found.faults[0]


def test_nor_does_one_that_speaks_of_time_become_the_header(tmp_path) -> None:
    found = read(tmp_path, "time,0,1\nno time,1,2\n2025-08-01T06:00,1,2\n")
    assert found.channels == [0, 1] and "line 2" in found.faults[0]


@pytest.mark.parametrize("at", [0, 4, 10])
def test_a_last_number_that_lacks_the_loggers_decimals_is_named(tmp_path, at) -> None:
    rows = [f"2025-08-01T{hour:02}:00,1.50,-12.73" for hour in range(12)]
    rows[at] = rows[at][:-4]
    found = read(tmp_path, "\n".join(["time,0,1", *rows, ""]))
    assert len(found.rows) == 11 and f"line {at + 2}: '-1' has fewer decimals" in found.faults[0]


def test_a_row_that_only_notes_an_event_is_named(tmp_path) -> None:
    found = read(tmp_path, "time,0,notes\n2025-08-01T06:00,,opened\n2025-08-01T07:00,1,\n")
    notes = read_logged(tmp_path / "logger.csv", [0], Told(UTC)).notes
    assert len(found.rows) == 1 and any("line 2: no value" in note for note in notes)


def test_a_depth_of_snow_does_not_make_a_row_for_each_depth(tmp_path) -> None:
    text = "TOA5,a\nTIMESTAMP,Ts_10cm,Depth\nTS,C,m\n,Avg,Avg\n2025-08-01 06:00:00,5,0.41\n"
    assert read(tmp_path, text).channels == [0.1]
    for unit in "in", "in.":
        assert read(tmp_path, f"Date/Depth ({unit}),10\n2025-08-01,5\n").channels == [0.254]


@pytest.mark.parametrize(("year", "slip"), [("26", "31/09/26"), ("2026", "09/13/2026"), ("26", "41/09/26")])
def test_one_mistyped_date_neither_picks_the_order_nor_outvotes_the_option(tmp_path, year, slip) -> None:
    text = "time,0\n" + "".join(f"{day:02}/09/{year},1\n" for day in range(1, 12)) + f"{slip},1\n"
    with pytest.raises(UserError, match="give --dates"):
        read(tmp_path, text)
    found = read(tmp_path, text, Told(UTC, "dmy"))
    assert {time.month for time, _, _ in found.rows} == {9} and "line 13" in found.faults[0]


@pytest.mark.parametrize("heading", ["site_code", "variable", "Ort"])
def test_a_long_table_mixes_no_boreholes_or_quantities(tmp_path, heading) -> None:
    text = f"{heading},time,depth,value,n\nA,2025-08-01T06:00,0,1,1\n"
    assert "`n`" in read(tmp_path, text).notes[0]
    with pytest.raises(UserError, match="in line 3, so that may be of another"):
        read(tmp_path, text + "B,2025-08-01T06:17,0,9,2\n")


@pytest.mark.parametrize("cells", ["-20.10,-1", "-20.10,12.60,-18.40"])
def test_a_row_that_is_shorter_than_the_others_is_named(tmp_path, cells) -> None:
    rows = (f"2025-08-01T0{at}:00,{cells if at == 3 else '-20.10,-12.70,12.60,-18.40'}\n" for at in range(6))
    found = read(tmp_path, "time,0,1,BattV,PTemp\n" + "".join(rows))
    assert len(found.rows) == 5 and "line 5" in found.faults[0]


@pytest.mark.parametrize("last", ["-888.88", "-999.9", "-10.01"])
def test_an_error_code_or_a_fixed_count_of_digits_is_no_cut(tmp_path, last) -> None:
    rows = (f"2025-08-01T{hour:02}:00,-2.150,{last if hour == 10 else -9.998}\n" for hour in range(12))
    assert len(read(tmp_path, "time,0,1\n" + "".join(rows)).rows) == 12


@pytest.mark.parametrize(("heading", "cells"), [("station", ["PM", "PM"]), ("notes", ["", "PM"])])
def test_a_name_or_a_note_is_no_half_of_the_day(tmp_path, heading, cells) -> None:
    rows = (f"2025-08-0{day} 06:00,{cell},1\n" for day, cell in enumerate(cells, 1))
    assert [time.hour for time, _, _ in read(tmp_path, f"time,{heading},0\n" + "".join(rows)).rows] == [6, 6]


def test_a_column_of_units_counts_however_late_it_begins(tmp_path) -> None:
    text = "Depth (in m)\ntime,0.5,unit\n" + "2025-08-01,,\n" * 300 + "2025-08-02,41,degF\n"
    found = read(tmp_path, text)
    assert (found.channels, found.rows[-1][2]) == ([0.5], [5])


@pytest.mark.parametrize("row", ["{n},2025-08-01 0{n}:00,-12.7", "Ridge,2025-08-01 0{n}:00,-12.7"])
def test_a_row_that_runs_on_after_a_cut_gives_no_wrong_value_and_costs_no_later_one(tmp_path, row) -> None:
    header = f"{'station' if 'Ridge' in row else 'No'},Time,0,#HK-Bat:V,#HK-Temp:oC\n"
    rows = [row.format(n=n) + "\n" for n in range(8)]
    for end in range(len(rows[3])):
        found = read(tmp_path, "".join([header, *rows[:3], rows[3][:end], *rows[4:]]))
        assert {values[0] for _, _, values in found.rows} == {-12.7}
        assert len(found.rows) + len(found.faults) == 7


def test_a_lost_cluster_costs_no_later_row(tmp_path) -> None:
    found = read(tmp_path, "time,0\n2025-08-01,1\n2025-08-02,1" + "\0" * (128 << 10) + "\n2025-08-03,1\n")
    assert len(found.rows) == 2 and "line 3" in found.faults[0]


def test_a_micro_sign_from_windows_does_not_leave_metres(tmp_path) -> None:
    (path := tmp_path / "logger.csv").write_text("time,w\n,\N{MICRO SIGN}m\n2025-08-01,250\n", "cp1252")
    with pytest.raises(UserError, match="the site file has `w` in m"):
        read_values(path, Told(UTC, by_heading={"w": "w"}, field_units={"w": "m"}))


@pytest.mark.parametrize("heading", ["Std", "Tunti"])
def test_hours_under_any_heading_are_not_passed_over_in_silence(tmp_path, heading) -> None:
    text, told = f"Datum,{heading},T\n2025-08-01,6,1\n", Told(UTC, by_heading={"T": 0})
    with pytest.raises(UserError, match=f"`{heading}` may hold it"):
        read(tmp_path, text + "2025-08-01,18,2\n", told)


def test_a_depth_beside_a_unit_or_a_date_in_a_remark_needs_no_option(tmp_path) -> None:
    found = read(tmp_path, "time,Soil temp (10 cm °F)\n2025-08-01T06:00,41\n# battery changed, 2025-08-14\n")
    assert (found.channels, found.rows[0][2], found.faults) == ([0.1], [5], [])


@pytest.mark.parametrize("first", [".1f", ".2f", "g"])
@pytest.mark.parametrize("last", [".1f", ".2f", "g"])
def test_the_last_column_is_judged_by_its_own_decimals(tmp_path, first, last) -> None:
    rows = [f"2025-08-01T06:{at:02},{at / 20:{first}},{-13 + at / 100:{last}}" for at in range(60)]
    assert len(read(tmp_path, "\n".join(["time,0,1", *rows, ""])).rows) == 60
    if last != "g":
        rows[30] = rows[30].rpartition(",")[0] + ",-1"
        assert "line 32" in read(tmp_path, "\n".join(["time,0,1", *rows, ""])).faults[0]


def test_an_afternoon_does_not_pass_for_a_morning(tmp_path) -> None:
    with pytest.raises(UserError, match="`Daypart` may hold a part of the rows' times"):
        read(tmp_path, "Date,Time,Daypart,T\n2025-08-01,1:00,PM,1\n", Told(UTC, by_heading={"T": 0}))


def test_a_time_in_a_note_is_no_row_that_ran_on(tmp_path) -> None:
    rows = (f"{n},2025-08-01 0{n}:00,1,{'2025-08-01 01:30' * (n == 2)}\n" for n in range(6))
    assert len(read(tmp_path, "No,Time,0,notes\n" + "".join(rows)).rows) == 6
