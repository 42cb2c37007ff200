"""A mend finds the rows that it is meant for, though a mote's clock was ahead or the site file came late."""

import pytest

from frostline.analysis import load
from tests.sites.camp import ONE, Camp, iso, table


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


@pytest.mark.parametrize("lead", [0, 2, 240])
def test_rows_that_were_stamped_too_late_are_withdrawn_by_the_true_time(camp, lead) -> None:
    give(camp, 1, hour=24 + lead, rows=range(9, 12))
    camp.fly(24.5)
    correct(camp, f"discard = true\ntaken_until = {iso(25)}")
    give(camp, 2, "--again", hour=25)
    camp.fly(300)
    assert values(camp) == [2] * 3


@pytest.mark.parametrize("lead", [0, 2, 240])
def test_a_mend_by_the_motes_own_time_spares_all_that_it_takes_later(camp, lead) -> None:
    give(camp, 1, hour=23 + lead)
    correct(camp, f"discard = true\ntaken_until = {iso(24 + lead)}")
    give(camp, 2, "--again", hour=24 + lead)
    camp.fly(24.5)
    give(camp, 3, hour=25, rows=range(3, 6))
    camp.fly(300)
    assert values(camp) == [2, 2, 2, 3, 3, 3]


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
