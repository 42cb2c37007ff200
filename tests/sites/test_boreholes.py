"""From a logger's file to a borehole's series, through `submit`, `export` and `load`."""

import subprocess

import numpy as np
import pytest

from frostline.analysis import SurveyWarning, load
from frostline.device.sensor import Sensor
from frostline.errors import UserError
from frostline.sites.site_file import read_site
from tests.support.bench import SIX, Bench
from tests.support.commands import PROGRAM, frostline
from tests.support.sites.camp import ONE, Camp, Killed, at, iso, table

DEPTHS = [number / 2 for number in range(64)]
DEEP = ONE.replace("[0, 0.5, 2]", str(DEPTHS))
PROFILES = {hour: [round(np.cos(depth + hour) - depth / 10, 4) for depth in DEPTHS] for hour in range(3)}
DEEP_FILE = table(
    ",".join(map(str, DEPTHS)), {hour: ",".join(map(str, row)) for hour, row in PROFILES.items()}
)
WEATHER = """
[[sensor]]
name = "Mast"
every = "1h"
field = [
    { name = "latitude", unit = "degrees_north" },
    { name = "depth", unit = "cm", range = [0, 400], error_codes = [7999] },
    { name = "humidity", unit = "%" },
]
deployment = [{ mote = 0, columns = { Lat = "latitude", depth = "depth", RH = "humidity" } }]
"""


def deployed(*deployments: str) -> str:
    return (
        ONE.partition("[[borehole.dep")[0]
        + f"deployment = [{', '.join(f'{{ {one} }}' for one in deployments)}]\n"
    )


def test_sixty_four_thermistors_are_split_and_joined_again(camp):
    camp.site.write_text(DEEP)
    assert "3 rows as 9 readings" in camp.submit(0, DEEP_FILE).stdout
    camp.fly()
    assert camp.series() == PROFILES
    assert list(camp.load().borehole("Ridge").columns) == DEPTHS


@pytest.mark.slow
@pytest.mark.parametrize("forgets", [False, True])
@pytest.mark.parametrize("killed_after", [4, 5])
def test_a_submission_that_is_killed_within_a_record_shows_none_of_it_until_it_is_run_again(
    camp, killed_after, forgets
):
    camp.site.write_text(DEEP + f"until = {iso(3)}")
    camp.killed_after = killed_after
    with pytest.raises(Killed):
        camp.submit(0, DEEP_FILE)
    camp.fly()
    assert camp.series() == {0: PROFILES[0]}
    assert camp.gaps() == [(1, 2, 1, "incomplete"), (2, 3, 1, "not_offered_then")]
    camp.export()
    assert len(camp.rows("raw/Ridge.csv")) == 1

    camp.submit(0, DEEP_FILE, *["--again"] * forgets, hour=26)
    camp.fly(27)
    assert len(camp.taken) == (killed_after + 9 if forgets else 10)
    assert (camp.series(), camp.gaps()) == (PROFILES, [])


def test_a_record_outlives_its_mote_and_its_string(camp):
    camp.site.write_text(
        deployed(
            f"mote = 0, until = {iso(1)}, columns = [0.5, 0]",
            f"mote = 4, from = {iso(1)}, until = {iso(2)}, columns = [0.5, 0]",
            f"mote = 4, from = {iso(2)}, columns = {{ t2 = 0, T1 = 3 }}",
        )
    )
    file = table("T1,T2\n,°C,°C", {0: "1,2", 1: "3,4", 2: "5,6"})
    assert (
        "2 rows between 2025-08-01 01:00 and 2025-08-01 02:00 UTC are left out" in camp.submit(0, file).stderr
    )
    camp.submit(4, file)
    camp.fly()
    assert [one.mote for one in camp.taken] == [0, 4, 4]
    assert camp.series() == {0: [2, 1, None], 1: [4, 3, None], 2: [6, None, 5]}
    assert len(camp.load(motes="Ridge").borehole("Ridge")) == 3
    with pytest.raises(UserError, match="not all loaded"):
        camp.load(motes=[4]).borehole("Ridge")


def test_a_file_need_only_fit_the_deployment_of_its_rows(camp):
    camp.site.write_text(
        deployed(
            f"mote = 0, until = {iso(1)}, columns = {{ Old = 0 }}, unit = 'C'",
            f"mote = 0, from = {iso(1)}, columns = {{ New = 0 }}, unit = 'C'",
        )
    )
    camp.submit(0, table("Old", {0: 1}))
    camp.submit(0, table("New", {1: 2}))
    with pytest.raises(UserError, match="no column headed `New`"):
        camp.submit(0, table("Old", {0: 1, 2: 3}))
    camp.fly()
    assert camp.series() == {0: [1], 1: [2]}


def test_two_loggers_of_one_borehole_merge_by_depth(camp):
    camp.site.write_text(
        deployed(
            'mote = 0, logger = "upper", columns = [0], unit = "C"',
            'mote = 0, logger = "lower", columns = [9], unit = "F"',
        )
    )
    with pytest.raises(UserError, match="name this file's with --for"):
        camp.submit(0, table("T1", {0: 1}))
    camp.submit(0, table("T1", {0: 1, 1: 2}), "--for", "upper")
    camp.submit(0, table("T1", {0: 23, 1: -88.88}), "--for", "lower")
    camp.fly()
    assert camp.series() == {0: [1, -5], 1: [2, None]}
    assert camp.load().site.raw("Ridge")[9].tolist() == [-5, -88.88]


@pytest.mark.parametrize(
    ("mote", "header", "options", "mend"),
    [
        (3, "0", (), "no deployment on mote 3"),
        (0, "7", (), "a column for 7 m, and the deployment's depths are 0,0.5,2"),
        (0, "T1", (), "each of `T1` in the site file's `columns`"),
        (0, "0", ("--depths", "0"), "--depths means nothing with --site"),
        (0, "0", ("--zone", "UTC+1"), "the site file says UTC-09:00"),
        (0, "0", (), "the site file does not have Ridge on mote 0 then"),
    ],
)
def test_a_file_that_does_not_fit_is_refused(camp, mote, header, options, mend):
    camp.site.write_text(ONE + f'zone = "UTC-9"\nfrom = {iso(15)}')
    with pytest.raises(UserError, match=mend):
        camp.submit(mote, table(header, {0: 1}).replace("Z,", "-09:00,"), *options)
    assert not camp.taken


@pytest.mark.slow
@pytest.mark.parametrize(
    ("old", "new", "unread"),
    [
        ("[0, 0.5, 2]", "[0, 0.5, 3]", "Ridge"),
        ("[0, 0.5, 2]", "[0, 0.25, 0.5, 2]", "Ridge"),
        ("[0, 0.5, 2]", "[0.5, 2]", "Ridge"),
        ('"Ridge"', '"Valley"', "Ridge"),
        ("mote = 0\n", "mote = 1\n", "Ridge"),
        ('"cm"', '"m"', "Mast"),
        ('"humidity"', '"wind"', "Mast"),
        (', RH = "humidity"', "", "Mast"),
        ('"Ridge"', '"Valley"\nformerly = ["Ridge"]', None),
        ("depths_m = [0, 0.5, 2]", "columns = [2, 0.5, 0]", None),
        ('Lat = "latitude", depth = "depth"', 'Lat = "depth", depth = "latitude"', None),
        ("field = [", 'field = [{ name = "air", unit = "K" },', None),
    ],
)
def test_after_any_edit_old_payloads_read_as_they_did_or_are_named_as_unread(camp, old, new, unread):
    camp.site.write_text(ONE + WEATHER)
    camp.submit(0, table("0,0.5,2", {0: "1,2,3"}), "--for", "Ridge")
    camp.submit(0, table("Lat,depth,RH", {0: "4,5,6"}), "--for", "Mast")
    camp.fly()
    camp.site.write_text((ONE + WEATHER).replace(old, new))
    site = camp.load().site
    found = [
        row for name in site.stations.index for row in site.series(name).dropna(axis=1).to_dict("records")
    ]
    right = {"Ridge": {0: 1, 0.5: 2, 2: 3}, "Mast": {"latitude": 4, "depth": 5, "humidity": 6}}
    assert found == [row for name, row in right.items() if name != unread]
    assert ("UNREAD: 1 readings of mote 0" in camp.export()) == bool(unread)


def test_motes_that_are_swapped_in_the_site_file_do_not_swap_their_boreholes_values(camp):
    valley = ONE.replace("Ridge", "Valley")
    camp.site.write_text(ONE + valley.replace("mote = 0", "mote = 1"))
    camp.submit(0, table("0", {0: 1}))
    camp.fly()
    camp.site.write_text(ONE.replace("mote = 0", "mote = 1") + valley)
    with pytest.warns(SurveyWarning, match="of mote 0 are of Ridge, which has no deployment on that mote"):
        assert load(camp.folder).borehole("Valley").empty


def test_corrections_change_no_raw_value_and_are_named(camp):
    camp.submit(0, table("0,0.5,2", {0: "0.3,2,3", 1: "0.3,2,3", 2: "-99.99,2,3"}))
    camp.fly()
    camp.export()
    raw = [row[:5] for row in camp.rows("raw/Ridge.csv")]
    corrections = (
        'name = "ice bath"\ndepths_m = [0, 2]\noffset = [-0.1, 0.25]',
        f'name = "drift"\ndepths_m = [2]\ngain = 2\nuntil = {iso(1)}',
        f'name = "heave"\ndepths_m = [0.5]\ntrue_depths_m = [0.45]\nfrom = {iso(1)}',
        f'name = "water"\ndepths_m = [2]\ndiscard = true\nfrom = {iso(2)}',
    )
    camp.site.write_text("\n[[borehole.correction]]\n".join([ONE, *corrections]))
    assert camp.series() == {0: [0.2, None, 2, 6.5], 1: [0.2, 2, None, 3.25], 2: [None, 2, None, None]}
    camp.export()
    assert [row[:5] for row in camp.rows("raw/Ridge.csv")] == raw
    assert camp.rows("raw/Ridge.csv")[2][:8] == [
        iso(2),
        "0",
        "-99.99",
        "2.0",
        "3.0",
        "error_code",
        "",
        "discarded",
    ]
    assert [row[1] for row in camp.rows("corrections.csv")] == [
        "ice bath",
        "ice bath",
        "drift",
        "heave",
        "water",
    ]
    text = (camp.out / "site/boreholes/Ridge.csv").read_text()
    assert "# correction_1=ice bath: 0 m minus 0.1 2 m plus 0.25\n" in text
    assert f"# correction_3=heave from {iso(1)}: 0.5 m moved to 0.45 m\n" in text


def test_a_depth_that_was_wrong_from_the_start_leaves_the_series(camp):
    camp.submit(0, table("0,0.5,2", {0: "1,2,3"}))
    camp.fly()
    camp.site.write_text(
        ONE + '[[borehole.correction]]\nname = "tape"\ndepths_m = [0, 0.5, 2]\ntrue_depths_m = [2, 1.5, 0]'
    )
    assert camp.load().borehole("Ridge").to_dict("records") == [{0: 3, 1.5: 2, 2: 1}]


@pytest.mark.parametrize(("keep", "value"), [(None, None), ("first", 1), ("last", 1.5)])
def test_rival_values_are_all_kept_and_none_is_chosen_until_the_site_file_says_which(camp, keep, value):
    camp.submit(0, table("0,0.5,2", {0: "1,2,85"}))
    camp.submit(0, table("0,0.5,2", {0: "1.5,2,3"}))
    camp.fly()
    if keep:
        camp.site.write_text(ONE + f'[[borehole.correction]]\nname = "again"\nkeep = "{keep}"')
    assert camp.series() == {0: [value, 2, 3]}
    assert camp.load().site.flags("Ridge").values.tolist() == [
        ["good" if keep else "conflict", "good", "good"]
    ]
    camp.export()
    assert [(float(row[2]), row[5]) for row in camp.rows("raw/Ridge.csv")] == [
        (one, "" if one == value else "conflict") for one in (1, 1.5)
    ]


def test_rows_that_went_in_with_a_wrong_zone_are_discarded_by_when_they_were_taken(camp):
    file = table("0", {0: 1, 6: 2}).replace("Z", "")
    camp.submit(0, file, "--zone", "UTC", hour=20)
    camp.site.write_text(
        ONE
        + f'zone = "UTC-9"\n[[borehole.correction]]\nname = "zone"\ndiscard = true\ntaken_until = {iso(21)}'
    )
    camp.submit(0, file, hour=22)
    camp.fly()
    assert camp.series() == {9: [1, None, None], 15: [2, None, None]}
    assert camp.gaps()[0][0] == 10
    camp.export()
    assert [(row[5], row[8]) for row in camp.rows("raw/Ridge.csv")] == [("withdrawn", iso(20))] * 2 + [
        ("", iso(22))
    ] * 2


def test_each_value_has_a_flag(camp):
    camp.submit(0, table("0,0.5,2", {0: "1,1,1", 1: "31,-9999,", 24 * 365: "1,2,3"}))
    camp.fly()
    camp.site.write_text(text := ONE.replace("every", "range_c = [-40, 30]\nevery") + f"from = {iso(1)}\n")
    assert camp.series() == {1: [None] * 3}
    assert camp.load().site.flags("Ridge").values.tolist() == [
        ["not_deployed"] * 3,
        ["out_of_range", "error_code", "missing"],
        ["time_in_doubt"] * 3,
    ]
    assert "FLAGGED: 8 values are left out in Ridge" in camp.export()
    assert [row[5:8] for row in camp.rows("raw/Ridge.csv")] == [
        ["not_deployed"] * 3,
        ["out_of_range", "error_code", ""],
        ["time_in_doubt"] * 3,
    ]
    camp.site.write_text(text + '[[borehole.correction]]\nname = "slow mote"\ntrust_times = true')
    assert camp.series()[24 * 365] == [1, 2, 3]


def test_another_sensor_comes_out_as_columns(camp):
    camp.site.write_text(ONE + WEATHER)
    file = table("RH,Note,depth,Lat", {0: "81,ok,120.5,65.412345678", 1: "NAN,,7999,65.4", 2: "80,,-3,65.4"})
    with pytest.raises(UserError, match="serves Ridge and Mast; say with --for"):
        camp.submit(0, file)
    camp.submit(0, file, "--for", "Mast")
    for payload in read_site(camp.site)["Mast"].pack({"humidity": 99.99, "depth": np.float64(3)}, at(3)):
        camp.take(0, payload)
    camp.fly()
    assert "NO DATA: Ridge" in camp.export()
    rows = {0: "65.412345678,120.5,81.0", 1: "65.4,,", 2: "65.4,,80.0", 3: ",3.0,99.99"}
    assert (camp.out / "site/sensors/Mast.csv").read_text() == table("latitude,depth,humidity", rows)
    assert camp.load().site.flags("Mast")["depth"].tolist() == ["good", "error_code", "out_of_range", "good"]
    assert ["Mast", "depth", "cm", "0.0", "400.0"] in camp.rows("fields.csv")


@pytest.mark.parametrize("cells", ['65.4,"1,013",80', "65,4;1.013;80"])
def test_a_sensors_number_that_may_have_a_separator_of_thousands_is_refused(camp, cells):
    camp.site.write_text(WEATHER)
    head = f"time,Lat,depth,RH\n{iso(0)},".replace(",", ";" if ";" in cells else ",")
    with pytest.raises(UserError, match=r"line 2: `depth` is '1.013', which may be 1\.013 or 1013"):
        camp.submit(0, f"{head}{cells}\n")


def test_a_survey_that_began_without_a_site_file_keeps_its_calls_and_gains_a_joined_record(
    tmp_path, monkeypatch
):
    camp = Camp(tmp_path, monkeypatch, depths_m=(0.0, 1.0))
    camp.submit(0, table("0,1", {0: "1,2"}), site=False)
    camp.submit(1, table("0,1", {1: "3,4"}), site=False)
    camp.site.write_text(
        deployed(
            f"mote = 0, until = {iso(1)}, depths_m = [0, 1], unnamed_rows = true",
            f"mote = 1, from = {iso(1)}, depths_m = [0, 1], unnamed_rows = true",
        )
    )
    camp.submit(1, table("0,1", {1: "3,4", 2: "5,6"}))
    camp.fly()
    assert camp.series() == {0: [1, 2], 1: [3, 4], 2: [5, 6]}
    assert camp.load().borehole(0).values.tolist() == [[1, 2]]
    assert "UNREAD" not in camp.export()
    assert (camp.out / "boreholes/mote-0.csv").read_text().endswith(f"{iso(0)},1.0,2.0\n")
    camp.site.write_text(camp.site.read_text().replace("[0, 1]", "[0, 2]", 1))
    with pytest.raises(UserError, match="would drop values"):
        camp.export()
    camp.out = tmp_path / "another"
    assert "UNREAD: 1 readings of mote 0" in camp.export()


@pytest.mark.long
def test_a_real_command_that_is_killed_again_and_again_leaves_only_whole_records(tmp_path):
    rows = {hour: [round(one + hour / 100, 4) for one in PROFILES[0]] for hour in range(150)}
    (file := tmp_path / "logger.csv").write_text(
        table(",".join(map(str, DEPTHS)), {hour: ",".join(map(str, row)) for hour, row in rows.items()})
    )
    (site := tmp_path / "deep.toml").write_text(DEEP)
    with Bench(tmp_path, SIX, speed=1) as bench:
        bench.start(0)
        command = ["sensor", "submit", bench.folder(0), "--csv", file, "--site", site]
        for pending in 1, 100, 250, None:
            if pending is None:
                assert frostline(*command).exit_code == 0
            else:
                with subprocess.Popen([PROGRAM, *command]) as submitting:
                    while submitting.poll() is None and Sensor(bench.folder(0)).status()["pending"] < pending:
                        pass
                    submitting.kill()
            frostline("fly", bench.survey, "--radio", bench.radio, "--wait", 2, "--trust-clock")
            home = load(bench.survey, site=site).borehole("Ridge").values.tolist()
            assert home == list(rows.values())[: len(home) if pending else None]
