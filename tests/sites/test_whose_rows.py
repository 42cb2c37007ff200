"""Rows that do not say which logger or borehole they are of."""

import random
from datetime import UTC, datetime

import pytest

from frostline.analysis import load
from frostline.sites.site_file import read_site
from tests.sites.camp import ONE, Camp, iso, table
from tests.support.known import known_bug, promised
from tests.support.statements import Field

OLD = f'{ONE}logger = "old"\n'
NEW = f"until = {iso(24)}\n[[borehole.deployment]]\nmote = 0\ndepths_m = [0, 0.5, 2]\nfrom = {iso(24)}\n"
NEW += 'logger = "new"\n'
IN_CAMP, IN_GROUND = 18, -1.5


def swap(camp, in_camp, new, before=OLD):
    """The old logger's file goes in before the site file says that it came out at hour 24."""
    camp.site.write_text(before)
    camp.submit(0, table("0", dict.fromkeys(range(24), IN_GROUND) | dict.fromkeys(in_camp, IN_CAMP)), hour=80)
    camp.site.write_text(before + NEW)
    camp.submit(0, table("0", dict.fromkeys(new, IN_GROUND)), "--for", "new", hour=82)
    camp.fly(83)


@pytest.mark.parametrize("minutes", [0, 1, 20, 30, 40, 59])
@pytest.mark.parametrize("hours_in_camp", [2, 23])
def test_two_loggers_rows_of_one_time_are_conflicts_whatever_their_minutes(camp, minutes, hours_in_camp):
    swap(camp, range(24, 24 + hours_in_camp), [hour + minutes / 60 for hour in range(24, 72)])
    site = camp.load().site
    assert set(site.series("Ridge")[0].dropna()) == {IN_GROUND}
    assert site.means("Ridge", "1D")[0].fillna(0).tolist() == [IN_GROUND, 0, IN_GROUND]
    assert set(site.flags("Ridge")[0]) == {"good", "conflict"}
    assert ("may be of another logger" in camp.export()) == bool(minutes)


def test_so_are_a_new_loggers_rows_from_before_it_went_in(camp):
    camp.site.write_text(OLD)
    camp.submit(0, table("0", dict.fromkeys(range(24), IN_GROUND)), hour=30)
    camp.submit(0, table("0", {21.2: IN_CAMP, 22.2: IN_CAMP, 23.2: IN_CAMP, 24.2: IN_GROUND}), hour=30)
    camp.fly(31)
    camp.site.write_text(OLD + NEW)
    assert {row[0] for row in camp.series().values()} == {IN_GROUND, None}


def test_to_withdraw_the_old_loggers_rows_gives_the_new_ones_back(camp):
    swap(camp, range(24, 48), [hour + 0.25 for hour in range(24, 72)])
    mend = (
        f'[[borehole.correction]]\nname = "camp"\ndiscard = true\nfrom = {iso(24)}\ntaken_until = {iso(81)}'
    )
    camp.site.write_text(OLD + NEW + mend)
    assert camp.load().site.means("Ridge", "1D")[0].tolist() == [IN_GROUND] * 3
    assert "another logger" not in camp.export()


@pytest.mark.parametrize("seed", range(4))
def test_a_quick_swap_and_clocks_that_jitter_are_no_conflict(camp, seed):
    rng = random.Random(seed)
    camp.site.write_text(OLD + NEW)
    for name, hours in ("old", [hour + 0.8 for hour in range(24)]), ("new", range(24, 72)):
        rows = {hour + rng.uniform(0, 0.19): IN_GROUND for hour in hours}
        camp.submit(0, table("0", rows), "--for", name, hour=80)
        camp.submit(0, table("0", rows), "--for", name, "--again", hour=80)
    camp.fly(81)
    assert [row[0] for row in camp.series().values()] == [IN_GROUND] * 72


@pytest.mark.parametrize("quick", [range(4), range(8, 12), range(30, 34), range(44, 48)])
def test_nor_is_one_files_quicker_spell_away_from_the_swap(camp, quick):
    camp.site.write_text(OLD + NEW)
    hours = sorted([*range(48), *(hour + 0.5 for hour in quick)])
    for name in "new", "old":
        camp.submit(0, table("0", dict.fromkeys(hours, IN_GROUND)), "--for", name, hour=50)
    camp.fly(51)
    assert [row[0] for row in camp.series().values()] == [IN_GROUND] * 52


def test_two_files_that_overlap_only_away_from_the_swap_are(camp):
    swap(camp, range(30, 36), [hour + 0.25 for hour in range(24, 72)])
    assert {row[0] for row in camp.series().values()} == {IN_GROUND, None}


@known_bug("T64")
@pytest.mark.parametrize("new", [range(48, 72), range(24, 30)], ids=["later", "shorter"])
def test_an_old_loggers_rows_are_not_the_new_ones_where_that_has_none(camp, new):
    swap(camp, range(24, 48), new)
    values = {row[0] for row in camp.series().values()}
    with promised():
        assert IN_CAMP not in values


def test_rows_without_a_site_file_join_in_a_survey_that_has_no_depths(camp):
    camp.submit(0, table("0,0.5,2", {0: "1,2,3", 1: "1,,3"}), site=False)
    camp.fly()
    assert camp.series() == {0: [1, 2, 3], 1: [1, None, 3]}
    assert "UNREAD" not in camp.export()


def test_they_join_no_borehole_that_lacks_one_of_their_columns_nor_one_of_two(camp):
    valley = ONE.replace("Ridge", "Valley").replace(", 2]", "]")
    camp.site.write_text(f"{ONE}until = {iso(1)}\n{valley}")
    camp.submit(0, table("0,0.5", {0: "1,2"}), site=False)
    camp.submit(0, table("0,0.5,2", {1: "1,2,"}), site=False)
    camp.fly()
    assert camp.series() == camp.series("Valley") == {}
    assert "UNREAD: 2 readings" in camp.export()


@pytest.mark.parametrize("how", ['unit = "F"', 'zone = "UTC-9"', 'dates = "dmy"', 'time_column = "t"', ""])
def test_nor_one_that_says_how_to_read_its_files(camp, how):
    camp.site.write_text(ONE + how if how else ONE.replace("depths_m = [0, 0.5, 2]", "columns = [2, 0.5, 0]"))
    camp.submit(0, table("0,0.5,2", {0: "30,31,32"}), site=False)
    camp.fly()
    assert camp.series() == {} and "UNREAD: 1 readings" in camp.export()


def test_those_of_only_some_depths_are_unread_until_they_are_given_as_advised(camp):
    camp.submit(0, rows := table("0,2", {0: "1,3"}), site=False)
    camp.fly()
    assert "submit them with it" in camp.export()
    camp.submit(0, rows, hour=26)
    camp.fly(27)
    assert camp.series() == {0: [1, None, 3]}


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
    assert camp.gaps() == [(1, 2, 1, "not_offered_then refused"), (6, 7, 1, "not_offered_then")]


def test_an_empty_row_is_its_boreholes_though_the_mote_serves_a_sensor_too(tmp_path, monkeypatch):
    camp = Camp(tmp_path, monkeypatch, (0, 0.5, 2))
    mast = '[[sensor]]\nname = "Mast"\nevery = "1h"\nfield = [{ name = "w", unit = "mm" }]\n'
    camp.site.write_text(ONE + mast + "deployment = [{ mote = 0 }]")
    camp.submit(0, table("0,2", {0: "1,2", 1: "NAN,NAN", 2: "1,2"}), site=False)
    camp.fly()
    assert camp.gaps()[0] == (1, 2, 1, "flagged") and "UNREAD" not in camp.export()
