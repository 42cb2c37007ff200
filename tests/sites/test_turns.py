"""A mend finds the rows that it is meant for, though a mote's clock was ahead or the site file came late."""

import pytest

from frostline.analysis import SurveyWarning, load
from frostline.drone.archive import open_archive
from frostline.formats import numbers
from frostline.formats.reading import IN_DOUBT
from tests.sites.camp import ONE, Camp, iso, table
from tests.support.known import known_bug, promised

LEADS = [0, 2, 240]


@pytest.fixture
def camp(tmp_path, monkeypatch) -> Camp:
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(ONE)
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


@known_bug("T57")
def test_a_mend_by_the_true_time_finds_its_rows_though_the_clock_was_still_ahead(camp) -> None:
    mend_by_the_true_time_while_the_clock_is_ahead(camp)
    found = values(camp)
    with promised():
        assert found == [2] * 3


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


@known_bug("T57")
def test_keep_is_right_though_no_flight_saw_the_fast_clock(camp) -> None:
    give(camp, 1, hour=27)
    camp._counts[0] -= 256
    give(camp, 2, hour=25)
    camp.fly(30)
    correct(camp, 'keep = "last"')
    found = values(camp)
    with promised():
        assert found == [2] * 3


def mend_by_a_slow_clock_whose_stamps_are_corrected(camp) -> None:
    give(camp, 1, hour=24, rows=range(9, 12))
    correct(camp, f"discard = true\ntaken_until = {iso(20)}")
    give(camp, 2, "--again", hour=25)
    camp.fly(30)
    find_a_lead(camp, -5)


def test_a_lag_that_a_later_visit_finds_is_told_with_the_time_to_give(camp) -> None:
    mend_by_a_slow_clock_whose_stamps_are_corrected(camp)
    assert f"make it {iso(25)}" in camp.export()


@known_bug("T57")
def test_a_mend_by_a_slow_clock_finds_its_rows_though_their_stamps_were_corrected(camp) -> None:
    mend_by_a_slow_clock_whose_stamps_are_corrected(camp)
    found = values(camp)
    with promised():
        assert found == [2] * 3
