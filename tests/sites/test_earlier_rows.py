"""Records of 0.5.0 and before, which name no logger and no revision, keep their meaning."""

import random
import tarfile
from pathlib import Path

import pytest

from frostline.analysis import SurveyWarning, load
from frostline.drone.archive import open_archive
from frostline.formats import numbers
from frostline.formats.reading import IN_DOUBT
from tests.support.commands import frostline
from tests.support.sites.camp import ONE, Camp, iso, table

pytestmark = pytest.mark.slow

EARLIER = Path(__file__).parents[1] / "upgrade/earlier"
LEADS = [0, 2, 240]


@pytest.fixture
def camp(tmp_path, monkeypatch) -> Camp:
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(ONE)
    camp.pack_as_0_5_0()
    return camp


def give(camp, value, *options, hour, rows=range(3)) -> None:
    assert not camp.submit(0, table("0", dict.fromkeys(rows, value)), *options, hour=hour).exit_code


def correct(camp, words: str) -> None:
    camp.site.write_text(f'{ONE}[[borehole.correction]]\nname = "mend"\n{words}\n')


def values(camp) -> list[float | None]:
    camp.export()
    rows = (line.split(",") for line in (camp.out / "site/boreholes/Ridge.csv").read_text().splitlines())
    loaded = [row[0] for row in camp.series().values()]
    assert [float(row[1]) if row[1] else None for row in rows if row[0][:1].isdecimal()] == loaded
    return loaded


@pytest.mark.parametrize("lead", [0, 2, 240])
@pytest.mark.parametrize("proof", ["numbers", "a flight"])
@pytest.mark.parametrize(("keep", "kept"), [("first", 1), ("last", 2)])
def test_keep_goes_by_the_order_in_which_rows_were_taken(camp, lead, proof, keep, kept) -> None:
    give(camp, 1, hour=24 + lead)
    if proof == "a flight":
        camp.fly(24.5)
        camp._counts[0] -= 256  # as in another boot
    give(camp, 2, hour=25)
    camp.fly(300)
    correct(camp, f'keep = "{keep}"')
    assert values(camp) == [kept] * 3


@pytest.mark.parametrize("lead", LEADS)
def test_rows_that_were_stamped_too_late_are_withdrawn_by_the_true_time(camp, lead) -> None:
    give(camp, 1, hour=24 + lead, rows=range(9, 12))
    camp.fly(24.5)
    correct(camp, f"discard = true\ntaken_until = {iso(25)}")
    give(camp, 2, "--again", hour=25)
    camp.fly(300)
    assert values(camp) == [2] * 3 and ("add `written`" in camp.export()) == bool(lead)
    correct(camp, f"discard = true\ntaken_until = {iso(25)}\nwritten = {iso(25)}")
    assert values(camp) == [2] * 3 and "taken_until" not in camp.export()


@pytest.mark.parametrize("delay", [0, 0.4])
@pytest.mark.parametrize("lead", LEADS)
def test_a_mend_by_the_motes_own_time_spares_all_that_it_takes_later(camp, lead, delay) -> None:
    give(camp, 1, hour=23 + lead)
    correct(camp, f"discard = true\ntaken_until = {iso(24 + lead)}\nwritten = {iso(24)}")
    give(camp, 2, "--again", hour=24 + lead + delay)
    camp.fly(24.5)
    give(camp, 3, hour=25, rows=range(3, 6))
    camp.fly(300)
    assert values(camp) == [2, 2, 2, 3, 3, 3] and "taken_until" not in camp.export()


@pytest.mark.parametrize("effect", ["discard = true", "offset = 1"])
def test_rows_that_may_be_of_either_side_are_left_out_aloud(camp, effect) -> None:
    give(camp, 1, hour=25)
    give(camp, 2, hour=26, rows=range(3, 6))
    camp.fly(24.5)
    give(camp, 2, hour=25, rows=range(6, 9))
    give(camp, 2, hour=27, rows=range(9, 12))
    camp.fly(300)
    correct(camp, f"{effect}\ntaken_until = {iso(26)}")
    assert list(filter(None, values(camp))) == [2] * (6 if "offset" in effect else 3)
    assert "6 records" in camp.export()
    with pytest.warns(SurveyWarning) as caught:
        load(camp.folder).site.series("Ridge")
    assert any("add `written`" in str(one.message) for one in caught)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("mended_at", range(1, 8))
def test_a_dated_mend_parts_the_rows_rightly_though_the_clock_was_ahead_twice(
    camp, mended_at, restarts
) -> None:
    leads = [240, 240, 0, 0, 230, 230, 0, 0]
    for row, lead in enumerate(leads):
        give(camp, 1 + (row >= mended_at), hour=24 + row + lead, rows=[row])
        if row % 2:
            camp.fly(24.25 + row)
            camp._counts[0] += restarts << 20
    written = 23.75 + mended_at
    correct(camp, f"offset = 1\ntaken_until = {iso(written + leads[mended_at])}\nwritten = {iso(written)}")
    assert values(camp) == [2] * 8
    correct(camp, f"offset = 1\ntaken_until = {iso(written + leads[mended_at])}")
    assert {row[0] for row in camp.series().values()} <= {2, None}


def mend_by_the_true_time_while_the_clock_is_ahead(camp) -> None:
    give(camp, 1, hour=26, rows=range(9, 12))
    correct(camp, f"discard = true\ntaken_until = {iso(25)}")
    give(camp, 2, "--again", hour=27)
    camp.fly(30)
    find_a_lead(camp, 2)


def find_a_lead(camp, hours: int) -> None:
    with open_archive(camp.folder / "drone/archive.sqlite", create=True, scratch=True) as archive:
        rosters, visited_s = archive.rosters(), 30 * 3_600 + 60
        rosters.clocks.set_s[0], rosters.clocks.jumps[0] = visited_s, [(0, visited_s, hours * 3_600)]
        archive.keep_rosters(rosters)


def test_a_lead_that_a_later_visit_finds_is_told_with_the_time_to_give(camp) -> None:
    mend_by_the_true_time_while_the_clock_is_ahead(camp)
    assert f"make it {iso(27)}" in camp.export()
    correct(camp, f"discard = true\ntaken_until = {iso(27)}\nwritten = {iso(25)}")
    assert values(camp) == [2] * 3 and "taken_until" not in camp.export()


@pytest.mark.parametrize("unit", ["", 'unit = "F"'])
@pytest.mark.parametrize("code", [0, -17.7778])
def test_a_code_in_fahrenheit_that_is_declared_later_is_never_good(camp, unit, code) -> None:
    camp.submit(0, table("0 (°F)", {0: 32, 1: 0, 2: 41}))
    camp.fly()
    camp.site.write_text(ONE.replace("every =", f"error_codes = [{code}]\nevery =") + unit)
    is_asked = 'add `unit = "F"`' in camp.export()
    assert is_asked == (not unit and not code) and values(camp) == [None if is_asked else 0, None, 5]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("path", [".", "archive.sqlite", "../drone", ".."])
def test_the_site_file_is_found_from_within_the_drones_folder(camp, monkeypatch, path) -> None:
    give(camp, 1, hour=24)
    camp.fly()
    correct(camp, "offset = 1")
    monkeypatch.chdir(camp.folder / "drone")
    assert load(path).site.series("Ridge").iloc[0, 0] == 2


@pytest.mark.parametrize("is_put_right", [False, True])
def test_of_two_boots_the_one_whose_clock_the_visit_found_is_the_later(camp, is_put_right) -> None:
    give(camp, 1, hour=27 if is_put_right else 24)
    camp._counts[0] -= 256
    give(camp, 2, hour=24 if is_put_right else 27)
    camp.fly(25)
    with open_archive(camp.folder / "drone/archive.sqlite", create=True, scratch=True) as archive:
        rosters, visited_s = archive.rosters(), 25 * 3_600 + 60
        rosters.clocks.set_s[0], rosters.clocks.jumps[0] = (
            visited_s,
            [] if is_put_right else [(0, visited_s, 3 * 3_600)],
        )
        archive.keep_rosters(rosters)
    correct(camp, 'keep = "last"')
    assert values(camp) == [2] * 3


def test_an_old_mend_spares_rows_whose_stamps_a_later_power_cut_put_in_doubt(camp) -> None:
    give(camp, 1, hour=23)
    correct(camp, f"discard = true\ntaken_until = {iso(24)}")
    give(camp, 2, "--again", hour=24)
    camp.fly(25)
    camp._counts[0] += 1 << 20
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(numbers, "salt_of", lambda number, _: 2 * number | IN_DOUBT)
        give(camp, 3, hour=0, rows=range(3, 5))
    camp.fly(30)
    assert values(camp) == [2, 2, 2, 3, 3]


def test_a_code_that_has_not_occurred_is_not_silently_taken_for_freezing(camp) -> None:
    camp.submit(0, table("0 (°F)", {0: 32, 1: 31.5}))
    camp.fly()
    camp.site.write_text(ONE.replace("every =", "error_codes = [0]\nevery ="))
    assert 'add `unit = "F"`' in camp.export()


@pytest.mark.parametrize("silent", [[], [0]])
def test_a_mote_that_is_not_heard_again_may_have_taken_a_gaps_rows(camp, silent) -> None:
    give(camp, 1, hour=24, rows=[22, 24, 25])
    camp.fly(25)
    camp.fly(25.5, silent=silent)
    assert camp.gaps() == [(23, 24, 1, "not_offered_then" + " silent" * len(silent))]


def test_an_export_that_is_submitted_again_has_no_value_corrected_twice(camp) -> None:
    give(camp, 1, hour=24)
    correct(camp, "offset = 0.5")
    camp.fly()
    camp.export()
    assert not camp.submit(0, (camp.out / "site/boreholes/Ridge.csv").read_text(), hour=26).exit_code
    camp.fly(27)
    assert values(camp) == [None] * 3 and set(camp.load().site.flags("Ridge")[0]) == {"conflict"}


def mend_by_a_slow_clock_whose_stamps_are_corrected(camp) -> None:
    give(camp, 1, hour=24, rows=range(9, 12))
    correct(camp, f"discard = true\ntaken_until = {iso(20)}")
    give(camp, 2, "--again", hour=25)
    camp.fly(30)
    find_a_lead(camp, -5)


def test_a_lag_that_a_later_visit_finds_is_told_with_the_time_to_give(camp) -> None:
    mend_by_a_slow_clock_whose_stamps_are_corrected(camp)
    assert f"make it {iso(25)}" in camp.export()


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


CASES = ["swapped", "swapped_late", "without_a_site_file", "renamed", *(f"corrected-{n}" for n in range(40))]


@pytest.fixture(scope="module")
def made_by_0_5_0(tmp_path_factory) -> Path:
    with tarfile.open(EARLIER / "0.5.0-sites.tar.xz") as packed:
        packed.extractall(folder := tmp_path_factory.mktemp("earlier"), filter="data")
    return folder


@pytest.mark.parametrize("case", CASES)
def test_an_archive_and_site_file_of_0_5_0_give_what_that_release_exported(made_by_0_5_0, tmp_path, case):
    frostline("export", made_by_0_5_0 / case, "--out", tmp_path)
    then = made_by_0_5_0 / case / "exported"
    for path in *then.glob("raw/*"), *then.glob("boreholes/*"):
        lines = (tmp_path / "site" / path.relative_to(then)).read_text().splitlines()
        if path.parent.name == "raw":
            assert {line.rpartition(",")[2] for line in lines} == {"site_revision", "0"}
            lines = [line.rpartition(",")[0] for line in lines]
        assert lines == path.read_text().splitlines()


def test_after_an_upgrade_the_rows_that_a_mote_took_are_not_new_and_old_mends_spare_the_next(tmp_path):
    def submit(rows, hour, is_upgraded):
        with pytest.MonkeyPatch.context() as patch:
            camp = Camp(tmp_path, patch)
            camp.taken = taken
            if not is_upgraded:
                camp.pack_as_0_5_0()
            said = camp.submit(0, table("0", rows), hour=hour).stdout
            camp.fly(40 + len(taken))
            return said, camp.series()

    taken, site = [], tmp_path / "site.toml"
    site.write_text(ONE)
    submit({0: 9}, 20, False)
    site.write_text(f'{ONE}[[borehole.correction]]\nname = "a"\ndiscard = true\ntaken_until = {iso(24)}')
    submit({1: 1}, 25, False)
    said, series = submit({0: 9, 1: 1, 2: 2}, 21, True)  # by a clock that has been set back
    assert "(1 new)" in said and series == {1: [1, None, None], 2: [2, None, None]}
