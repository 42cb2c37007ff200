"""Rows that went in without a site file, and whose a gap may be."""

from datetime import UTC, datetime

import pytest

from frostline.analysis import load
from frostline.sites.site_file import read_site
from tests.support.sites.camp import JOINED, ONE, Camp, iso, table
from tests.support.statements import Field


@pytest.mark.slow
@pytest.mark.parametrize("depths_m", [(), (0, 0.5, 2)])
@pytest.mark.parametrize("how", ["", 'zone = "UTC-9"'])
def test_rows_without_a_site_file_join_a_borehole_only_by_order(tmp_path, monkeypatch, depths_m, how):
    camp = Camp(tmp_path, monkeypatch, depths_m)
    camp.submit(0, table("0,0.5,2", {0: "1,2,3", 1: "1,,3"}), site=False)
    camp.fly()
    camp.site.write_text(ONE + how)
    assert camp.series() == {} and "add `unnamed_rows = true`" in camp.export()
    camp.site.write_text(JOINED + how)
    assert camp.series() == {0: [1, 2, 3], 1: [1, None, 3]} and "UNREAD" not in camp.export()


def test_a_motes_rows_from_its_first_borehole_do_not_join_its_second(camp):
    camp.submit(0, table("0,0.5,2", {0: "1,2,3"}), site=False)
    camp.submit(0, table("0,0.5,2", {1: "4,5,6"}))
    camp.fly()
    assert camp.series() == {1: [4, 5, 6]}


def test_they_join_no_borehole_that_lacks_one_of_their_columns_nor_one_of_two(camp):
    valley = JOINED.replace("Ridge", "Valley").replace(", 2]", "]")
    camp.site.write_text(f"{JOINED}until = {iso(1)}\n{valley}")
    camp.submit(0, table("0,0.5", {0: "1,2"}), site=False)
    camp.submit(0, table("0,0.5,2", {1: "1,2,"}), site=False)
    camp.fly()
    assert camp.series() == camp.series("Valley") == {}
    assert "UNREAD: 2 readings" in camp.export()


@pytest.mark.slow
@pytest.mark.parametrize("how", ['unit = "F"', 'zone = "UTC-9"', 'dates = "dmy"', 'time_column = "t"', ""])
def test_those_that_0_5_0_brought_home_join_none_that_says_how_to_read_its_files(camp, how):
    camp.pack_as_0_5_0()
    camp.site.write_text(ONE + how if how else ONE.replace("depths_m = [0, 0.5, 2]", "columns = [2, 0.5, 0]"))
    camp.submit(0, table("0,0.5,2", {0: "30,31,32"}), "--unit", "C", site=False)
    camp.fly()
    assert camp.series() == {} and "UNREAD: 1 readings" in camp.export()


def test_those_of_only_some_depths_are_unread_until_they_are_given_as_advised(camp):
    camp.site.write_text(JOINED)
    camp.submit(0, rows := table("0,2", {0: "1,3"}), site=False)
    camp.fly()
    assert "submit them with it" in camp.export()
    camp.submit(0, rows, hour=26)
    camp.fly(27)
    assert camp.series() == {0: [1, None, 3]}


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore::frostline.analysis.SurveyWarning")
@pytest.mark.parametrize("is_lost", [False, True])
def test_a_gap_may_be_of_an_older_file_that_its_mote_took_later_and_lost(tmp_path, monkeypatch, is_lost):
    def give(hour):
        time = datetime.fromtimestamp(field.settings.start_unix_s + 3_600 * hour, UTC)
        field.awake()[0].offer(*read_site(site)["Ridge"].pack({0: -1.5}, time))

    field = Field(tmp_path, monkeypatch)
    (site := tmp_path / "site.toml").write_text(ONE)
    give(-5), give(-3)
    field.log(0.5)
    field.fly("--trust-clock")
    if is_lost:
        give(-4)
        field.restart(0, down_hours=1, wipes=True)
    field.log(0.5)
    field.fly("--trust-clock")
    gaps = load(field.path, site=site).site.gaps
    assert list(gaps.cause[gaps.records == 1]) == ["not_offered_then" + " silent" * is_lost]


def test_or_refused(camp):
    camp.submit(0, table("0", {0: 1, 2: 1}), hour=2.1)
    camp.submit(0, table("0", {3: 1}), hour=3.1)
    camp.has_refused = True
    camp.submit(0, table("0", {4: 1}), hour=4.1)
    camp.submit(0, table("0", {5: 1, 7: 1}), hour=7.1)
    camp.fly(7.5)
    assert camp.gaps() == [
        (1, 2, 1, "not_offered_then refused"),
        (10_801 / 3_600, 4, 0, "refused"),
        (6, 7, 1, "not_offered_then"),
    ]


def test_an_empty_row_is_its_boreholes_though_the_mote_serves_a_sensor_too(tmp_path, monkeypatch):
    camp = Camp(tmp_path, monkeypatch, (0, 0.5, 2))
    mast = '[[sensor]]\nname = "Mast"\nevery = "1h"\nfield = [{ name = "w", unit = "mm" }]\n'
    camp.site.write_text(JOINED + mast + "deployment = [{ mote = 0 }]")
    camp.submit(0, table("0,2", {0: "1,2", 1: "NAN,NAN", 2: "1,2"}), site=False)
    camp.fly()
    assert camp.gaps()[0] == (1, 2, 1, "flagged") and "UNREAD" not in camp.export()
