"""A logger is described once, and its files are then only checked."""

import re
import shlex
import tomllib
import zoneinfo
from datetime import UTC, datetime, timedelta
from importlib.resources import files
from random import Random

import pytest
import tomli_w

from frostline.cli import logger_file
from frostline.errors import UserError
from frostline.inputs.loggers import zones
from frostline.inputs.loggers.columns import depth_in
from frostline.inputs.loggers.profiles import Told, read_values
from frostline.inputs.loggers.zones import zone_named
from tests.support.commands import frostline
from tests.support.inputs.drawn_files import in_celsius_if_asked
from tests.support.sites.camp import JOINED, ONE, Camp, at

pytestmark = pytest.mark.slow

DEPTHS = 0, 0.5, 2
ALASKA = zone_named("UTC-9")
TITLES = [
    "Soil depths in cm",
    "Borehole depth,20,m",
    "Sensor depths in m; casing 50 mm",
    "Thaw depth (cm),45",
    "Air temperature at the hut in Fahrenheit",
    "Time zone,UTC-9",
    "Exported,2025-12-02 08:00 AKDT",
    "Date of drilling,2019-07-14,Time,14:00",
    "Site,Latitude,Time zone (UTC)\nRidge,65.4,-9",
    "# clock checked against GPS (UTC)",
    "Time step,1",
    "2025-07-30",
    ",,,",
]


def read(folder, text, told, depths_m=()):
    (path := folder / "logger.csv").write_text(text)
    return in_celsius_if_asked(lambda told: read_values(path, told), told._replace(depths_m=depths_m))


class Logger:
    """A drawn file whose columns stand in any order, and all that its owner knows of it."""

    def __init__(self, rng: Random) -> None:
        self.unit, self.dates = rng.choice("CCFK"), rng.choice(["ymd", "dmy", "mdy"])
        self.true = {hour: [rng.randrange(-60, 20) / 20 for _ in DEPTHS] for hour in range(10, 20)}
        name = rng.choice(["T{0}", "Temp.{0}m", "Ch {0}, a 'string'", 'No. {0} "new"', "T_{1:g}cm", "-{0}x"])
        name += rng.choice(["", f" (°{self.unit})"])
        order = rng.sample(range(1, 4), 3)
        self.depths = {name.format(n, 100 * depth): depth for n, depth in zip(order, DEPTHS, strict=True)}
        day = {"ymd": "%Y-%m-%d", "dmy": "%d.%m.%Y", "mdy": "%m/%d/%y"}[self.dates]
        forms = rng.choice(
            [
                {"Tag": f"{day} %R"},
                {"Logger time": "%FT%R-09:00"},
                {"Date": day, "Time": "%T"},
                {"Day": day, "Clock": "%I:%M", "Half": "%p"},
            ]
        )
        self.times = list(forms)
        local = [at(hour).astimezone(ALASKA) for hour in self.true]
        columns = {one: [f"{time:{form}}" for time in local] for one, form in forms.items()}
        scale, zero = {"C": (1, 0), "F": (1.8, 32), "K": (1, 273.15)}[self.unit]
        for place, one in enumerate(self.depths):
            columns[one] = [f"{values[place] * scale + zero:.2f}" for values in self.true.values()]
        others = {
            "Received time": [f"{time + timedelta(minutes=7):%FT%R%z}" for time in local],
            "Air": ["14.25"] * 10,
            "Project": ["Ridge road"] * 10,
            "BattV": ["12.61"] * 10,
        }
        columns |= rng.sample(sorted(others.items()), rng.randint(0, 4))
        names = rng.sample(list(columns), len(columns))
        rows = [names, *zip(*(columns[one] for one in names), strict=True)]
        quote = lambda cell: f'''"{cell.replace('"', '""')}"'''  # noqa: E731
        self.text = "".join(",".join(map(quote, row)) + "\n" for row in rows)

    def answers(self, message: str, by_name: bool) -> list[str]:
        """Only the options that the message names, for only the columns that it lists."""
        options = []
        if found := re.search(r"as in (--column.*) with - .* metres of (.*?) in turn", message):
            names = [one.removesuffix("=METRES") for one in shlex.split(found[1])[1::2]]
            in_turn = ",".join(str(self.depths.get(one, "-")) for one in re.findall("`(.*?)`", found[2]))
            named = [word for one in names for word in ("--column", f"{one}={self.depths.get(one, '-')}")]
            options += named if by_name else ["--depths", in_turn]
        if found := re.search("each of (.*?) may hold a part", message):
            for one in re.findall("`(.*?)`", found[1]):
                options += ["--time-column" if one in self.times else "--ignore", one]
        for option, answer in ("--zone", "UTC-9"), ("--dates", self.dates), ("--unit", self.unit):
            options += [option, answer] * (option in message)
        return options

    def corrected(self, proposed: dict) -> dict:
        """The description, with the user's word wherever it has a question mark."""
        known = {"zone": "UTC-9", "dates": self.dates, "unit": self.unit}
        own = {key: known[key] if value == "?" else value for key, value in proposed.items()}
        own["ignore"] += [one for one in proposed["columns"] if one not in self.depths]
        own["columns"] = {one: self.depths[one] for one in proposed["columns"] if one in self.depths}
        return own | ({"time_column": self.times} if proposed["time_column"] == ["?"] else {})


@pytest.mark.long
@pytest.mark.parametrize("way", ["by name", "in turn", "pasted"])
def test_whoever_follows_the_first_message_gets_every_value_right(tmp_path, monkeypatch, way) -> None:
    def submit(*options) -> str:
        """The refusal, if there is one."""
        try:
            assert not frostline("sensor", "submit", folder / "0", "--csv", file, *options).exit_code
        except UserError as error:
            return str(error)
        return ""

    asked, said = 0, []
    monkeypatch.setattr(logger_file, "tell", said.append)
    for seed in range(60):
        (folder := tmp_path / str(seed)).mkdir()
        logger, camp = Logger(Random(seed)), Camp(folder, monkeypatch, DEPTHS)
        camp.site.write_text(JOINED)
        (file := folder / "logger.csv").write_text(logger.text)
        if message := submit(*["--site", camp.site] * (way == "pasted")):
            asked += 1
            assert not camp.taken, seed
            if way == "pasted":
                proposed = tomllib.loads(said[-1].partition("\n")[2])
                site = tomllib.loads(ONE)
                site["borehole"][0]["deployment"] = [{"mote": 0} | logger.corrected(proposed)]
                camp.site.write_text(tomli_w.dumps(site))
            options = ["--site", camp.site] if way == "pasted" else logger.answers(message, way == "by name")
            assert not submit(*options), (seed, message)
        camp.fly()
        assert camp.series() == logger.true, seed
    assert asked > 50


def test_a_description_is_refused_until_its_question_marks_are_corrected(tmp_path, monkeypatch) -> None:
    camp = Camp(tmp_path, monkeypatch)
    for lines in (
        'columns = { T = "?" }',
        *(f'columns = {{ T = 0 }}\n{key} = "?"' for key in ("zone", "dates", "unit")),
    ):
        camp.site.write_text(ONE.replace("depths_m = [0, 0.5, 2]", lines))
        with pytest.raises(UserError, match=r"\?"):
            camp.submit(0, "time,T\n2025-08-01T06:00Z,1\n")


@pytest.mark.parametrize("decimals", [1, 2, 4])
@pytest.mark.parametrize("rest", ["nothing", "a line break", "zero bytes"])
@pytest.mark.parametrize("shape", ["typed", "TOA5", "HOBO", "GP5W", "long"])
def test_a_described_file_that_is_cut_at_any_byte_changes_no_value(tmp_path, shape, rest, decimals) -> None:
    """After a line break or zero bytes, the logger goes on with its later rows."""
    head, row, names = {
        "typed": ("time,T1,T2\n", "{t:%FT%R},{a},{b}\n", ["T1", "T2"]),
        "TOA5": (
            '"TOA5","R"\nTIMESTAMP,RECORD,T1,T2\nTS,RN,C,C\n,,Avg,Avg\n',
            '"{t:%F %T}",{n},{a},{b}\n',
            ["T1", "T2"],
        ),
        "HOBO": (
            '#,Date Time,"T1, °C","T2, °C",End Of File\n',
            "{n},{t:%m/%d/%y %r},{a},{b},\n",
            ["T1, °C", "T2, °C"],
        ),
        "GP5W": ("No,Time,#1:oC,#2:oC,#HK-Bat:V\n", "{n},{t:%d.%m.%Y %T},{a},{b}\n", ["#1:oC", "#2:oC"]),
        "long": ("time,depth,temperature\n", "{t:%FT%R},0.5,{a}\n{t:%FT%R},10,{b}\n", ["0.5", "10"]),
    }[shape]
    told = Told(UTC, {"HOBO": "mdy", "GP5W": "dmy"}.get(shape), unit="C", ignored=[], decimals=decimals)
    told, rng = told._replace(by_heading=dict(zip(names, (0.5, 10), strict=True))), Random(decimals)
    true = {at(13 + n): [round(rng.uniform(-30, 15), decimals) for _ in names] for n in range(4)}
    true[at(15)][1] = -9999
    text = head
    for n, (time, values) in enumerate(true.items()):
        a, b = (str(one) if one == -9999 else f"{one:.{decimals}f}" for one in values)
        text += row.format(n=n, t=time, a=a, b=b)
    for end in range(len(head), len(text)):
        later = text[text.index("\n", end) :]
        found = read(
            tmp_path,
            text[:end] + {"nothing": "", "a line break": later, "zero bytes": "\0" * 9 + later}[rest],
            told,
        )
        taken = [
            (true[time][place], one) for time, _, values in found.rows for place, one in enumerate(values)
        ]
        assert all(one in (its, None) or max(one, its) < -75 for its, one in taken), text[:end]
        whole = text[len(head) : end].count("\n") if rest == "nothing" else text[len(head) :].count("\n") - 1
        assert sum(one is not None for _, one in taken) >= whole * (1 if shape == "long" else 2), text[:end]


@pytest.mark.parametrize(
    ("extra", "ignored", "is_refused"),
    [
        *((extra, [], True) for extra in ("Air", "T3")),
        *((extra, None, True) for extra in ("T3", "t_3", "Soil_150cm", "1.5", "Air", "RH", "Bath")),
        ("PTemp_C", None, False),
        ("BattV", [], False),
    ],
)
def test_an_undeclared_column_is_refused_or_else_named(tmp_path, extra, ignored, is_refused) -> None:
    text = f"time,T1,{extra},T2\n2025-08-01T06:00Z,1,2,3\n"
    told = Told(by_heading={"T1": 0, "T2": 1}, ignored=ignored)
    if is_refused:
        with pytest.raises(UserError, match=f"lacks `{extra}`.* --ignore {extra}") as refusal:
            read(tmp_path, text, told)
        assert tomllib.loads("\n".join(refusal.value.proposal))["columns"][extra] == "?"
    else:
        assert f"left out: `{extra}`" in read(tmp_path, text, told).notes[0]
    assert read(tmp_path, text, told._replace(ignored=[extra])).rows[0][2] == [1, 3]


def test_a_column_that_the_file_lacks_is_refused(tmp_path) -> None:
    with pytest.raises(UserError, match="no column headed `T2`"):
        read(tmp_path, "time,T1\n2025-08-01T06:00Z,1\n", Told(by_heading={"T1": 0, "T2": 1}))


def test_columns_with_one_heading_are_numbered(tmp_path) -> None:
    text = "time,Temp,Temp\n2025-08-01T06:00Z,1,2\n"
    with pytest.raises(UserError, match=r"`Temp \[1\]`, `Temp \[2\]`"):
        read(tmp_path, text, Told())
    assert read(tmp_path, text, Told(by_heading={"Temp [2]": 0, "Temp [1]": 1})).rows[0][2] == [2, 1]


@pytest.mark.parametrize(
    "header", ["time,1,2,5", "Tag,1,2,5", "Date (m/d/y)/Depth,1,2,5", "time,T_1m,T_2m,T_5m"]
)
@pytest.mark.parametrize("rows", [1, 3])
def test_titles_that_contradict_nothing_never_matter_to_a_described_logger(tmp_path, header, rows) -> None:
    told = Told(ALASKA, unit="C", in_site_file=True)
    text = f"{header}\n" + "".join(f"2025-01-1{day} 06:00,1.5,-1,-2\n" for day in range(rows))
    for seed in range(300):
        titles = (rng := Random(seed)).sample(TITLES, rng.randint(1, 3))
        found = read(tmp_path, "\n".join([*titles, text]), told, (1, 2, 5))
        assert (found.channels, found.faults) == ([1, 2, 5], []), titles
        assert [(time.astimezone(UTC).hour, values) for time, _, values in found.rows] == [
            (15, [1.5, -1, -2])
        ] * rows


@pytest.mark.parametrize(
    ("heading", "depth_m"),
    [
        *(("0.5", 0.5), ("0,5", 0.5), ("-0.1", -0.1), ("0.5 m", 0.5), ("0.05_m", 0.05), ("50cm", 0.5)),
        *(("T_50cm_Avg", 0.5), ("T50cm", 0.5), ("Soil temp 1.5 m (°C)", 1.5), ("Temp (10 cm)", 0.1)),
        *(("T_005cm", 0.05), ("10 ft", 3.048), ("Temp, °C (LGR S/N: 1, LBL: 25cm)", 0.25)),
        *(
            (one, None)
            for one in ("Temp.1m", "Soil.Temp.10cm", "Temp,20cm", "T1.5m", "T1,5m", "T_1_5m", "T_05m")
        ),
        *(
            (one, None)
            for one in (
                "T-10cm",
                "T2 5cm",
                "T2_5cm",
                "1,500 mm",
                "5-10cm",
                "X0.5m",
                "Temp 2 in C",
                "T5",
                "Air 2m",
            )
        ),
    ],
)
def test_a_heading_states_a_depth_only_in_an_exact_form(heading, depth_m) -> None:
    assert depth_in(heading) == depth_m


@pytest.mark.parametrize(("header", "depths_m"), [("5,10", [0.05, 0.1, 5, 10]), ("10,50", [])])
def test_numbers_that_could_be_centimetres_are_asked_about(tmp_path, header, depths_m) -> None:
    text = f"{header}\n2025-08-01T06:00Z,1,2\n"
    with pytest.raises(UserError, match="could be centimetres"):
        read(tmp_path, f"time,{text}", Told(), depths_m)
    metres = list(map(int, header.split(",")))
    assert read(tmp_path, f"Date/Depth (m),{text}", Told(), depths_m).channels == metres
    assert read(tmp_path, f"time,{text}", Told(depths=metres), depths_m).channels == metres


@pytest.mark.parametrize("ground_c", [-6, -2, 0, 4, 15])
def test_unlabelled_fahrenheit_is_asked_about(tmp_path, ground_c) -> None:
    text = f"time,0,1\n2025-08-01T06:00Z,{ground_c * 1.8 + 32:.1f},-9999\n"
    with pytest.raises(UserError, match="give --unit"):
        read(tmp_path, text, Told())
    assert read(tmp_path, text, Told(unit="F")).rows[0][2][0] == ground_c


@pytest.mark.parametrize("column", ["x", "Well", "n", "sensor", "id"])
@pytest.mark.parametrize("names", ["AB", "12"])
@pytest.mark.parametrize("depths", [(1, 1), (1, 2)])
def test_no_column_of_a_long_table_hides_a_second_borehole(tmp_path, column, names, depths) -> None:
    rows = (
        f"2025-01-1{day}T06:00Z,{m},-1,{name}\n"
        for day in range(3)
        for name, m in zip(names, depths, strict=True)
    )
    with pytest.raises(UserError, match=f"`{column}` is .* another borehole"):
        read(tmp_path, f"time,depth,temperature,{column}\n" + "".join(rows), Told())


def test_a_zone_has_the_packages_rules_whatever_the_system_has(tmp_path) -> None:
    (tmp_path / "Europe").mkdir()
    (tmp_path / "Europe/Oslo").write_bytes(files("tzdata").joinpath("zoneinfo/Asia/Tokyo").read_bytes())
    try:
        zoneinfo.reset_tzpath([tmp_path])
        zoneinfo.ZoneInfo.clear_cache()
        zones._packaged.cache_clear()
        assert zone_named("Europe/Oslo").utcoffset(datetime(2025, 1, 1)) == timedelta(hours=1)
    finally:
        zoneinfo.reset_tzpath()


@pytest.mark.parametrize(
    ("words", "right", "wrong"),
    [
        ("AKST/AKDT", ["America/Anchorage"], ["UTC-9", "UTC-8", "UTC", "Europe/Oslo"]),
        ("CET/CEST", ["Europe/Oslo"], ["UTC+1", "UTC+2", "Europe/London"]),
        ("MEZ/MESZ", ["Europe/Zurich"], ["UTC+1", "UTC+2"]),
        ("GMT/BST", ["Europe/London"], ["UTC", "UTC+1"]),
        ("-04/-03", ["America/Santiago"], ["UTC-3", "UTC-4"]),
        ("AKST", ["UTC-9"], ["UTC-8", "UTC", "America/Anchorage"]),
        ("MDT", ["UTC-6"], ["UTC-7", "America/Denver"]),
        ("CST", ["UTC-6", "UTC+8", "America/Regina"], ["UTC", "America/Chicago"]),
        ("GMT-09:00", ["UTC-9"], ["UTC-8", "America/Anchorage"]),
    ],
)
def test_a_heading_that_contradicts_the_zone_is_refused(tmp_path, words, right, wrong) -> None:
    text = f"Date-Time ({words}),0\n2025-01-10 06:00,1\n2025-07-10 06:00,1\n"
    for zone in right:
        assert len(read(tmp_path, text, Told(zone_named(zone))).rows) == 2
    for zone in wrong:
        with pytest.raises(UserError, match=f"{words}.*, which is not"):
            read(tmp_path, text, Told(zone_named(zone)))


@pytest.mark.parametrize(
    ("heading", "pair"), [("name", "Ridge,{0},1,5\nBog,{0},2,6\n"), ("pit", "1,{0},1,5\n2,{0} 00:10,1,6\n")]
)
def test_two_boreholes_are_not_joined(tmp_path, heading, pair) -> None:
    lines = (pair.format(f"2025-01-1{day}") for day in range(3))
    with pytest.raises(UserError, match="another borehole"):
        read(tmp_path, f"{heading},time,depth,temperature\n" + "".join(lines), Told(UTC))


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("time,1,2\n,0.5 m,3 m\n{0},1,2", "`1` names no depth"),
        ("time,Well,0\n{0},A,1\n2025-01-02T06:00Z,B,2", "another borehole"),
        (
            "time,depth,temperature,temperature_air\n{0},1,2,3\n{0},2,2,3",
            "just one `depth` and one `temperature`",
        ),
    ],
)
def test_a_table_whose_columns_could_be_misplaced_is_refused(tmp_path, text, cause) -> None:
    with pytest.raises(UserError, match=cause):
        read(tmp_path, text.format("2025-01-01T06:00Z") + "\n", Told())


def test_a_described_file_may_have_no_row_yet(tmp_path) -> None:
    found = read(tmp_path, "Tag,T1\n", Told(UTC, by_heading={"T1": 1}, time_columns=["Tag"]))
    assert (found.channels, found.rows, found.notes) == ([1], [], [])


def test_an_abbreviation_after_a_time_is_checked_against_the_offset(tmp_path) -> None:
    found = read(tmp_path, "time,0\n2025-01-01 06:00 AKST,1\n2025-07-01 06:00 AKDT,1\n", Told(ALASKA))
    assert [time.astimezone(UTC).hour for time, _, _ in found.rows] == [15] and "line 3" in found.faults[0]
