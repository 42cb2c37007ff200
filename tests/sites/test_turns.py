"""A mend finds the rows that it is meant for, though a mote's clock was ahead or the site file came late."""

import pytest

from frostline.analysis import load
from frostline.drone.archive import open_archive
from frostline.formats import numbers
from frostline.formats.reading import IN_DOUBT
from tests.sites.camp import ONE, Camp, iso, table
from tests.support.known import known_bug, promised

LEADS = [0, *(pytest.param(lead, marks=known_bug("T57")) for lead in (2, 240))]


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
    found = values(camp)
    with promised():
        assert found == [2] * 3


@pytest.mark.parametrize("delay", [0, 0.4])
@pytest.mark.parametrize("lead", LEADS)
def test_a_mend_by_the_motes_own_time_spares_all_that_it_takes_later(camp, lead, delay) -> None:
    give(camp, 1, hour=23 + lead)
    correct(camp, f"discard = true\ntaken_until = {iso(24 + lead)}")
    give(camp, 2, "--again", hour=24 + lead + delay)
    camp.fly(24.5)
    give(camp, 3, hour=25, rows=range(3, 6))
    camp.fly(300)
    found = values(camp)
    with promised():
        assert found == [2, 2, 2, 3, 3, 3]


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
        rosters.set_s[0], rosters.jumps[0] = visited_s, [] if is_put_right else [(0, visited_s, 3 * 3_600)]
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
