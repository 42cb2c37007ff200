"""Loggers' files as their makers write them and as people save them."""

import csv
import io
import re
from datetime import datetime
from pathlib import Path

import numpy as np
import pytest

from frostline.errors import UserError
from frostline.formats.probe import ProbeLayout
from frostline.inputs.loggers.profiles import UNTOLD, Told, read_logged
from frostline.inputs.loggers.zones import zone_named
from tests.support.inputs.drawn_files import in_celsius_if_asked

PROBE = ProbeLayout([0, 0.25, 1.5])
IN_UTC = Told(zone_named("UTC"))
ALASKA = Told(zone_named("UTC-9"), depths=PROBE.depths_m)
TRUE = [("2025-11-23 21:00", 2.5, -0.125, -4.0), ("2025-11-23 22:00", 1.75, None, -4.25)]
CLEAN = "time,0,0.25,1.5\n2025-11-23T21:00,2.5,-0.125,-4\n2025-11-23T22:00,1.75,,-4.25\n"
HOBO = "(LGR S/N: 9042, SEN S/N: 9042, LBL: {})"
RBR_UNTIMED = (
    "RBR XR-420  6.20 010203\nLogging start 25/11/23 12:00:00\nSample period          01:00:00\n"
    "Number of channels =  3, number of samples =   2, mode: Stopped\nCalibration  1: 0.00400000001\n"
    "   -0.00020000002\n  Temp  Temp  Temp\n   2.5000   -0.1250   -4.0000\n   1.7500 -143.0000   -4.2500\n"
)
LONG = "id,date,depth,temperature,flag,borehole_id\n" + "".join(
    f"1,{time},{depth},{'' if value is None else value},,7\n"
    for column, depth in enumerate(PROBE.depths_m, 1)
    for time, value in ((row[0], row[column]) for row in TRUE)
)
MAKES = {
    "Campbell": (
        '"TOA5","North","CR300","101","CR300.Std.10","CPU:n.CR300","4242","Ground"\n'
        '"TIMESTAMP","RECORD","PTemp_C","Tg(1)","Tg(2)","Tg(3)","WS_ms"\n'
        '"TS","RN","Deg C","Deg C","Deg C","Deg C","meters/second"\n"","","Smp","Smp","Smp","Smp","Avg"\n'
        '"2025-11-23 12:00:00",7,-11.2,2.5,-0.125,-4,3.1\n"2025-11-23 13:00:00",8,-11,1.75,"NAN",-4.25,2\n',
        ALASKA,
    ),
    "HOBOware": (
        '\ufeff"Plot Title: North"\n"#","Date Time, GMT-09:00",'
        + ",".join(f'"Temp, °F {HOBO.format(label)}"' for label in ("0", "25cm", "1.5 m"))
        + ',"Host Connected (LGR S/N: 9042)"\n1,11/23/25 12:00:00 PM,36.5,31.775,24.8,\n'
        "2,11/23/25 12:31:09 PM,,,,Logged\n3,11/23/25 01:00:00 PM,35.15,-888.88,24.35,\n",
        Told(),
    ),
    "HOBOware, date and time apart": (
        '"#","Date","Time, GMT-09:00","Temp, °C #1","Temp, °C #2","Temp, °C #3"\n'
        "1,11/23/2025,12:00:00,2.5,-0.125,-4\n2,11/23/2025,13:00:00,1.75,,-4.25\n",
        Told(depths=PROBE.depths_m),
    ),
    "HOBOconnect": (
        '#,Date-Time (AKST),"Ch:1 - Temperature (°C)","Ch:2 - Temperature (°C)","Ch:3 - Temperature (°C)",'
        "End of File\n1,11/23/2025 12:00:00,2.5,-0.125,-4,\n2,11/23/2025 13:00:00,1.75,,-4.25,Logged\n",
        ALASKA,
    ),
    "GeoPrecision FG2": (
        "<FG2 'FG2-SHELL V4.1' (May  2 2021) NOW(UTC):02.12.2025 08:00:00>\n<LOGGER: $A10203>\n"
        "NO,TIME,#1(oC),#2(oC),#3(oC),HK-BAT(V)\n1,23.11.2025 12:00:00,2.5,-0.125,-4,3.6\n<OK, 1 line>\n"
        "2,23.11.2025 13:00:00,1.75,(Err_2),-4.25\n",
        ALASKA,
    ),
    "GeoPrecision GP5W": (
        "Logger: #A10203 'STRING' - Expander for GP5W - (V2.7, Jan 3 2017)\nDelta Time: 3 secs\n"
        "No,Time,#1:oC,#2:oC,#3:oC,#HK-Bat:V\n1,23.11.2025 12:00:00,2.5,-0.125,-4\n(Parameter Changed)\n"
        "2,23.11.2025 13:00:00,1.75,,-4.25,3.5\n",
        ALASKA,
    ),
    "RBR": (
        "RBR XR-420  6.20 010203 (Windows: 6.13)\nLogger time   25/12/02 08:00:00\n"
        "Number of channels =  3, number of samples =   2, mode: Stopped\n\n"
        "                        Temp      Temp      Temp\n2025/11/23 12:00:00   2.5000   -0.1250   -4.0000\n"
        "2025/11/23 13:00:00   1.7500   NaN   -4.2500\n",
        ALASKA,
    ),
    "RBR, with no times": (RBR_UNTIMED, ALASKA),
    "RBR XL, with some": (
        RBR_UNTIMED.replace("  Temp  Temp  Temp\n", " 3  2 7000 3000 0 Degrees_C\n2025/11/23 12:00:00"),
        ALASKA,
    ),
    "HOBOware, with details": (
        'Date Time,Temp (°C) #1,Temp (°C) #2,Temp (°C) #3,"RH, %",End Of File\n'
        "11/23/25 12:00:00  PM,2.5,-0.125,-4,80,,Details\n"
        "11/23/25 01:00:00  PM,1.75,,-4.25,81,Logged,Series: 1\n"
        ",,,,,,Version Number: 1\n",
        ALASKA,
    ),
    "GTN-P, a row for each depth": (LONG, IN_UTC),
    "tsp, a row for each depth": (
        "#tsp_version=1.0\ntimestamp,Depth (cm),temperature (°F)\n2025-11-23T12:00-09:00,0,36.5\n"
        "2025-11-23T12:00-09:00,25,31.775\n2025-11-23T12:00-09:00,150,24.8\n"
        "2025-11-23T13:00-09:00,150,24.35\n2025-11-23T13:00-09:00,0,35.15\n",
        Told(),
    ),
    "GTN-P": (CLEAN.replace("time", "Date/Depth").replace("T2", " 2").replace(",,", ",-999,"), IN_UTC),
    "PERMOS": (CLEAN.replace("T2", " 2").replace(",,", ",NA,"), IN_UTC),
    "tsp, and an export": (
        "# indexing_variable=depth\n# site_id=a-CST\n# times_in_doubt=2025-11-23T21:00:00Z\n#\n"
        + CLEAN.replace("time", "timestamp").replace(":00,", ":00:00Z,"),
        Told(),
    ),
}


def read(folder: Path, text: str | bytes, told: Told = UNTOLD, depths_m=PROBE.depths_m) -> list[tuple]:
    (path := folder / "logger.csv").write_bytes(text if isinstance(text, bytes) else text.encode())
    logged = in_celsius_if_asked(lambda told: read_logged(path, depths_m, told), told)
    if fault := next(iter(logged.faults), logged.cut):
        raise UserError(fault)
    profiles = (logged.probe.unpack(row.payload) for row in logged.rows)
    return [(f"{one.time:%Y-%m-%d %H:%M}", *one.measured_c) for one in profiles]


def resaved(text: str, separator: str, mark: str) -> str:
    rows, saved = list(csv.reader(text.removeprefix("\ufeff").splitlines())), io.StringIO()
    width = max(map(len, rows)) + 1
    cells = ([re.sub(r"^(-?\d+)\.(\d+)$", rf"\1{mark}\2", cell) for cell in row] for row in rows)
    csv.writer(saved, delimiter=separator).writerows(row + [""] * (width - len(row)) for row in cells)
    return saved.getvalue()


@pytest.mark.parametrize("make", MAKES)
def test_a_makers_file_goes_in_as_it_is(tmp_path: Path, make: str) -> None:
    text, told = MAKES[make]
    assert read(tmp_path, text, told) == TRUE
    assert read(tmp_path, text.removeprefix("\ufeff").replace("\n", "\r\n").encode("cp1252"), told) == TRUE


@pytest.mark.parametrize(("separator", "mark"), [(",", "."), (",", ","), *zip(";;\t\t", ".,.,", strict=True)])
@pytest.mark.parametrize("make", [make for make in MAKES if "RBR" not in make])
def test_and_as_a_spreadsheet_saves_it(tmp_path: Path, make: str, separator: str, mark: str) -> None:
    text, told = MAKES[make]
    assert read(tmp_path, resaved(text, separator, mark), told) == TRUE


@pytest.mark.parametrize("make", ["Campbell", "GeoPrecision FG2", "GeoPrecision GP5W", "RBR", "HOBOconnect"])
def test_one_message_names_all_that_a_file_leaves_open(tmp_path: Path, make: str) -> None:
    with pytest.raises(UserError, match=r"depths are 0,0\.25,1\.5, .* --depths .*\. Also, .* give --zone"):
        read(tmp_path, MAKES[make][0])


@pytest.mark.parametrize(
    ("old", "new"),
    [
        *(("2025-11-23T", day) for day in ("23.11.2025 ", "11/23/2025 ", "23/11/2025, ", "2025/11/23 ")),
        *(("2025-11-23T", day) for day in ("23 Nov 2025 ", "23-nov-2025 ", "November 23 2025 ", "11/23/25 ")),
        *((",,", f",{mark},") for mark in ("NaN", "n/a", "#N/A", "-", "null", "INF", "#DIV/0!")),
        *((",,", f",{code},") for code in (85, -127, -7999, -6999, -9999, -99.99, -327.68, 6553.5, -888.88)),
        ("-4", "\N{MINUS SIGN}4"),
        ("-4.25", "4.25-"),
        (":00,", ":00 UTC,"),
        ("time,", "Borehole 7, north slope\nExported,2025-12-02 08:00 UTC\nElevation,706\n\ntime,"),
        ("0,0.25,1.5", "Ts_0cm,Soil temp 25 cm (°C),1500mm"),
        ("time,0,0.25,1.5", "Date/Depth (cm),0,25,150"),
        ("time,0,0.25,1.5", "time,0,25,150\n,cm,cm,cm\nUTC,°C,°C,°C"),
        ("\n2025-11-23T22", "\n\n,,,\ntime,0,0.25,1.5\n2025-11-23T22"),
        ("-4.25\n", "-4.25\n\0\0\0"),
    ],
)
def test_a_typed_file_gives_the_same_as_a_clean_one(tmp_path: Path, old: str, new: str) -> None:
    text = CLEAN.replace(old, new)
    assert read(tmp_path, re.sub(r"(23/11/2025, \d+:00)", r'"\1"', text), IN_UTC) == TRUE


@pytest.mark.parametrize(
    ("header", "value", "told", "true_c"),
    [
        ("time,0 m (°F)", 23, None, -5),
        ("time,Ts_0m_F", 23, "F", -5),
        ("time,0\n,degF", 23, None, -5),
        ("Temperatures in Fahrenheit\ntime,0", 23, "F", -5),
        ("Unit: F\ntime,0", 23, "F", -5),
        ("time,0", 23, "F", -5),
        ("time,0 [K]", 268.15, None, -5),
        ("time,0\n,K", 268.15, None, -5),
        ("time,0", 268.15, "K", -5),
        ("time,0\n# values in F", 23, "F", -5),
        *(
            (f"{site}\ntime,0", 13, None, 13)
            for site in ("Site F", "BH_F_2", "Hole (F)", "Drilled in F block")
        ),
        ("time,0", -99.99, "F", None),
        ("time,0", 185, "F", None),
        ("time,0", 327.67, "K", None),
    ],
)
def test_other_units_become_celsius(tmp_path: Path, header: str, value: float, told, true_c) -> None:
    assert read(tmp_path, f"{header}\n2025-11-23T21:00Z,{value}\n", Told(unit=told), [0])[0][1] == true_c


def at_two(folder: Path, above: str, zone: str | None = None) -> str:
    told = Told(zone_named(zone) if zone else None)
    return read(folder, f"{above},0\n2026-07-04T14:00,1\n", told, [0])[0][0][-5:]


@pytest.mark.parametrize(
    ("above", "utc"),
    [
        ("time (US/Alaska)", "22:00"),
        ("time_europe/oslo", "12:00"),
        ("Date/Time America/Argentina/Salta", "17:00"),
        ("Date Time GMT-08:00", "22:00"),
        ("Zeit (UTC+1)", "13:00"),
        ("local time (UTC \N{MINUS SIGN}9)", "23:00"),
        ("time (-0030)", "14:30"),
        ("time UTC+5:45", "08:15"),
        ("time (yyyy-mm-dd hh:mm UTC)", "14:00"),
        ("Time series of borehole 7\ntime UTC", "14:00"),
    ],
)
def test_a_zone_that_is_named_is_heeded(tmp_path: Path, above: str, utc: str) -> None:
    assert at_two(tmp_path, above) == utc


MENTIONS = {  # of an offset: a zone that fits it, and the time in UTC
    **dict.fromkeys(["time (UTC+1/+2)", "time (UTC+1 with DST)"], ("Europe/Oslo", "12:00")),
    "time (-9)": ("UTC-9", "23:00"),
    "time (CST)": ("UTC-6", "20:00"),
    "time (IST)": ("UTC+5:30", "08:30"),
    "time (akdt)": ("America/Anchorage", "22:00"),
    "time_AKST": ("UTC-9", "23:00"),
    "time (UTC-09:00) Alaska": ("America/Anchorage", "22:00"),
}
TITLED = dict.fromkeys(["UTC offset,-9\ntime", "# utc_offset=-09:00\ntime"], ("UTC-9", "23:00"))


@pytest.mark.parametrize(
    "above",
    [
        *(
            f"time ({zone})"
            for zone in ("MSK", "CST", "IST", "akdt", "Alaska", "Moscow Time", "-9", "Ortszeit")
        ),
        *(f"time ({zone})" for zone in ("UTC+5.5", "UTC+1/+2", "UTC+25", "Europe/Nowhere", "UTC+1 with DST")),
        *("time_AKST", "local time", "Время МСК", "time (UTC-09:00) Alaska", "time UTC plus 3"),
        *(f"{title}\ntime" for title in ("Alaska time", "Logged in YAKT", "Time zone: 3", "Sommerzeit")),
        *(f"{title}\ntime" for title in ("UTC offset,-9", "# utc_offset=-09:00", "UTC+1\nUTC+2")),
        "Exported 2026-08-01 10:00 GMT+2\ntime",
    ],
)
def test_one_that_is_not_understood_is_never_taken_for_utc(tmp_path: Path, above: str) -> None:
    with pytest.raises(UserError, match=r"state no zone .*, so give --zone"):
        at_two(tmp_path, above)
    if above in MENTIONS:
        with pytest.raises(UserError, match=r"which is not UTC.03:00"):
            at_two(tmp_path, above, "UTC+3")
    if above in TITLED:
        with pytest.raises(UserError, match=r"states another zone than UTC.03:00"):
            at_two(tmp_path, above, "UTC+3")
    zone, utc = (MENTIONS | TITLED).get(above, ("UTC+3", "11:00"))
    assert at_two(tmp_path, above, zone) == utc
    written = datetime(2026, 7, 4, 14, tzinfo=zone_named(zone)).isoformat()
    assert read(tmp_path, f"{above},0\n{written},1\n", Told(), [0]) == [(f"2026-07-04 {utc}", 1)]


def test_gtnp_has_its_zone_in_a_file_beside(tmp_path: Path) -> None:
    (path := tmp_path / "7-North-Dataset_12-Hourly.timeserie.csv").write_text(
        "Date/Depth,0\n2026-07-04 14:00,1\n"
    )
    (tmp_path / "7-North.metadata.txt").write_text("Country: Norway\nTimezone: +01:00\n")
    assert read_logged(path, [0]).rows[0].time == datetime.fromisoformat("2026-07-04T13:00Z")


def test_a_zone_that_the_file_contradicts_is_refused(tmp_path: Path) -> None:
    assert at_two(tmp_path, "time GMT-08:00", "UTC-8") == "22:00"
    with pytest.raises(UserError, match="GMT-08:00', which is not UTC, so leave out --zone"):
        at_two(tmp_path, "time GMT-08:00", "UTC")


def in_zurich(folder: Path, *times: str) -> list[str]:
    text = "time,0\n" + "".join(f"2026-{time},1\n" for time in times)
    return [time[-5:] for time, _ in read(folder, text, Told(zone_named("Europe/Zurich")), [0])]


def test_the_order_of_the_rows_tells_the_repeated_hour(tmp_path: Path) -> None:
    times = [f"10-25 {time}" for time in ("01:30", "02:00", "02:30", "02:00", "02:30", "03:00")]
    true = ["23:30", "00:00", "00:30", "01:00", "01:30", "02:00"]
    assert in_zurich(tmp_path, *times) == true
    assert in_zurich(tmp_path, *times[::-1]) == true[::-1]
    assert in_zurich(tmp_path, "10-25 02:00", "10-25 02:00") == ["00:00", "01:00"]
    assert in_zurich(tmp_path, "10-25 02:00 CET", "10-25 02:00 CEST") == ["01:00", "00:00"]


@pytest.mark.parametrize(
    ("times", "cause"),
    [
        (["10-25 01:00", "10-25 02:00", "10-25 03:00"], "line 3: .* came twice in Europe/Zurich"),
        (["10-25 02:00", "10-25 02:00", "10-25 02:30", "10-25 02:30"], "line 2: .* came twice"),
        (["03-29 01:00", "03-29 02:00"], "line 3: Europe/Zurich skipped .* give that as --zone"),
        (["03-29 01:00 MSK"], "line 2: the zone 'MSK' is not understood"),
    ],
)
def test_an_hour_that_it_does_not_tell_or_that_never_was_is_refused(tmp_path, times, cause: str) -> None:
    with pytest.raises(UserError, match=cause):
        in_zurich(tmp_path, *times)


def test_any_row_may_show_the_order_of_a_date(tmp_path: Path) -> None:
    text = "time,0\n08/01/2026 12:30 AM,1\n"
    with pytest.raises(UserError, match="give --dates dmy for 8 January 2026 or mdy for 1 August 2026"):
        read(tmp_path, text, IN_UTC, [0])
    assert read(tmp_path, text, IN_UTC._replace(dates="dmy"), [0]) == [("2026-01-08 00:30", 1)]
    assert read(tmp_path, "time,0\n8 Jan 2026,1\n", IN_UTC._replace(dates="mdy"), [0]) == [
        ("2026-01-08 00:00", 1)
    ]
    with pytest.raises(UserError, match="08/13/2026 is no date in the order dmy"):
        read(tmp_path, text + "08/13/2026,2\n", IN_UTC._replace(dates="dmy"), [0])
    assert read(tmp_path, text + "08/13/2026 24:00,2\n", IN_UTC, [0]) == [
        ("2026-08-01 00:30", 1),
        ("2026-08-14 00:00", 2),
    ]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("time,0\n2026-02-30T00:00,1\n", "line 2: the first column is no time, but '2026-02-30T00:00'"),
        ("time,0\n46023.5,1\n", "line 2: the first column is no time, but '46023.5'"),
        ("time,0\n1904-01-01,1\n", "line 2: .* is not between 1970 and 2106"),
        ("time,0\n2026-01-01,1,5\n", "line 2: 3 values"),
        ("time,0,1.5\n2026-01-01,1\n", "line 2: 2 values"),
        ("time,0\n2026-01-01,(1.5)\n", "line 2: `0` is '.1.5.'"),
        ("time,0\n2026-01-01,0032\n", "line 2: `0` is '0032'"),
        ("time,0\n2026-01-01,271.5\n", "too high for frozen ground in °C, so give --unit"),
        ("time,0 (°F),0.25 (°C),1.5\n2026-01-01,1,2,3\n", "others are in C and F, so give --unit"),
        ("time,0,25,150\n2026-01-01,1,2,3\n", "could be centimetres, .* give --depths"),
        ("time,0,25,140\n2026-01-01,1,2,3\n", "a column for 25 m, .* give --depths"),
        ("time,0,0.0\n2026-01-01,1,2\n", "two columns for 0 m"),
        *(
            (f"time,{heading}\n2026-01-01T00:00Z,1\n", "names no depth")
            for heading in ("Air 1.5m", "T_1_5m", "T0", "T_25cm_Max", "zone")
        ),
        (LONG + "1,2025-11-24,0,1,,8\n", "in line 8, so that may be of another borehole"),
        (LONG + "1,2025-11-23 21:00,0,warm,,7\n", "line 8: `temperature` is 'warm'"),
        ("time,depth,temp\n2026-01-01,0,1\n2026-01-01,1.5,-1", "line 3: the file may be cut"),
        (RBR_UNTIMED.replace("=   2", "=   3"), "number of samples do not fit the rows"),
        (RBR_UNTIMED.replace("\n   1.75", "\n2025/11/23 14:00:00 1.75"), "do not fit the rows"),
        ("2026-01-01,1\ntime,0\n2026-01-02,1\n", "line 1 is a row above the header"),
        ("time,0\n2026-01-01,1\ntime,1.5\n2026-01-02,1\n", "line 3 is another header"),
        ("time,0\n2026-01-01,1\n".encode("utf-16"), "not UTF-8 text"),
    ],
)
def test_what_could_be_misread_is_refused_with_its_cause(tmp_path: Path, text, cause: str) -> None:
    with pytest.raises(UserError, match=cause):
        read(tmp_path, text, IN_UTC)


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("long", [False, True])
def test_what_tsp_writes_is_read(tmp_path: Path, long: bool) -> None:
    import tsp  # under the GPL, so only tests use it

    times = [datetime.fromisoformat(f"{row[0]}Z") for row in TRUE]
    values = np.array([row[1:] for row in TRUE], float)
    borehole = tsp.TSP(times, PROBE.depths_m, values, site_id="North")
    form = "%Y-%m-%dT%H:%M:%S%z"  # its default needs Python 3.12
    borehole.to_csv(str(tmp_path / "tsp.csv"), long=long, date_format=form)
    assert read(tmp_path, (tmp_path / "tsp.csv").read_bytes()) == TRUE


def test_columns_are_given_their_depths_or_left_out(tmp_path: Path) -> None:
    text = "time,Air,T1,T2\n2026-01-01T00:00Z,-20,1,2\n"
    assert read(tmp_path, text, Told(depths=[None, 1.5, 0])) == [("2026-01-01 00:00", 2, None, 1)]
    notes = read_logged(tmp_path / "logger.csv", PROBE.depths_m, Told(depths=[None, 1.5, 0], unit="C")).notes
    assert notes[0].endswith("left out: `Air`")
    assert notes[1].endswith("it is read with `T1` as °C at 1.5 m, `T2` as °C at 0 m")
    with pytest.raises(UserError, match=r"--depths has 2 entries for its 3 columns, .* `Air`, `T1`, `T2`"):
        read(tmp_path, text, Told(depths=[1.5, 0]))


@pytest.mark.parametrize(
    "text",
    [
        "time,0,1.5\n2026-01-01T00:00Z,-1.50,-12.25\n2026-01-01T01:00Z,-1.25,-12.75\n",
        "time,0,1.5\n2026-01-01T00:00Z,-1.5,-12.5\n2026-01-01T01:00Z,-1.5,-12.75\n",
        MAKES["Campbell"][0].replace(",2\n", ",2.25\n"),
    ],
    ids=["fixed decimals", "no trailing zeros", "Campbell"],
)
def test_a_file_that_is_cut_anywhere_in_its_last_row_gives_no_wrong_value(tmp_path: Path, text: str) -> None:
    told, path = ALASKA if "TOA5" in text else Told(), tmp_path / "cut.csv"
    path.write_text(text)
    whole = read_logged(path, PROBE.depths_m, told).rows
    for end in range(text.rindex("\n", 0, -1) + 3, len(text)):
        path.write_text(text[:end])
        logged = read_logged(path, PROBE.depths_m, told)
        assert logged.rows == whole or (logged.rows == whole[:-1] and (logged.cut or logged.faults))
    assert (logged.rows == whole) == ("-12.5\n" not in text)


def test_a_file_past_the_limit_is_refused(tmp_path: Path) -> None:
    with pytest.raises(UserError, match="over 600,000 lines, which is the limit"):
        read(tmp_path, "time,0\n" + "2026-01-01,1\n" * 600_000)


@pytest.mark.parametrize(
    ("text", "true"),
    [
        ("time,depth,temperature,unit\n{}Z,0,23,F\n", ("14:00", -5)),
        ("time,0,units\n{}Z,268.15,K\n", ("14:00", -5)),
        ("time,depth,temperature,timezone\n{},0,-5,America/Anchorage\n", ("22:00", -5)),
        ("time,tz,0\n{},UTC+3,-5\n", ("11:00", -5)),
        ("time,0m_avg,0m_std\n{}Z,-5,0.1\n", ("14:00", -5)),
        ("time,0 m (°F)\n{}Z,-88.88\n", ("14:00", None)),
    ],
)
def test_a_column_of_units_or_zones_is_heeded(tmp_path: Path, text: str, true: tuple) -> None:
    [(time, value)] = read(tmp_path, text.format("2026-07-04T14:00"), depths_m=[0])
    assert (time[-5:], value) == true


@pytest.mark.parametrize(
    ("text", "why"),
    [
        ("site,time,0\nA,{0}14:00Z,1\nB,{0}15:00Z,2\n", "`site` is 'A', but 'B' in line 3"),
        ("time,depth,value,unit\n{0}14:00Z,0,1,C\n{0}15:00Z,0,34,F\n", "`unit` is 'C', but 'F' in line 3"),
        ("time,depth,value,tz\n{0}14:00,0,1,AKST\n", "give --zone"),
        ("time,depth,value,utc_offset\n{0}14:00,0,1,-9\n", "give --zone"),
        ("Часовой пояс: Якутск\ntime,0\n{0}14:00,1\n", "give --zone"),
        ("time,0m_std\n{0}14:00Z,0.1\n", "no column has temperatures"),
        ("time,dT_0m\n{0}14:00Z,0.1\n", "names no depth"),
    ],
)
def test_rows_that_would_be_misread_are_refused(tmp_path: Path, text: str, why: str) -> None:
    with pytest.raises(UserError, match=why):
        read(tmp_path, text.format("2026-07-04T"), depths_m=[0])


@pytest.mark.parametrize(
    "heading", ["time (AKST/AKDT)", "local time", "Date Time GMT-08:00", "time US/Alaska"]
)
def test_a_times_own_offset_is_taken_if_its_heading_agrees(tmp_path: Path, heading: str) -> None:
    assert read(tmp_path, f"{heading},0\n2026-08-01T06:30-08:00,1\n", depths_m=[0]) == [
        ("2026-08-01 14:30", 1)
    ]


@pytest.mark.parametrize("make", MAKES)
def test_no_makers_file_is_asked_for_its_unit(tmp_path: Path, make: str) -> None:
    text, told = MAKES[make]
    (path := tmp_path / "logger.csv").write_text(text)
    assert len(read_logged(path, PROBE.depths_m, told).rows) == len(TRUE)
