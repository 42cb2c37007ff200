"""A period has a mean just if it has all its values, whatever intervals are in force."""

from math import isnan

import pytest

from tests.support.sites.camp import Camp, iso, table

pytestmark = pytest.mark.slow

HEAD = '[[borehole]]\nname = "A"\nevery = "1h"\n'


@pytest.mark.parametrize(("old", "new"), [(1, 6), (6, 1)])
@pytest.mark.parametrize("change", [25, 36, 47])
@pytest.mark.parametrize("lost", [None, 24, 42])
def test_a_day_in_which_the_interval_changes(tmp_path, monkeypatch, old, new, change, lost) -> None:
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(
        f'{HEAD}deployment = [{{ mote = 0, until = {iso(change)}, every = "{old}h", depths_m = [0] }},'
        f' {{ mote = 1, from = {iso(change)}, every = "{new}h", depths_m = [0] }}]\n'
    )
    for mote, every in enumerate([old, new]):
        camp.submit(
            mote,
            table("0", {hour: 24 * mote for hour in range(0, 72, every) if hour != lost}),
            "--unit",
            "C",
            hour=72,
        )
    camp.fly(73)
    first, mean, last = camp.load().site.means("A", "1D")[0]
    assert (first, last) == (0, 24)
    assert isnan(mean) if lost else mean == pytest.approx(48 - change if (change, new) != (47, 6) else 0)


def test_a_moved_depth_keeps_its_own_loggers_interval(tmp_path, monkeypatch) -> None:
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(
        HEAD + 'deployment = [{ mote = 0, depths_m = [0] }, { mote = 1, every = "6h", depths_m = [5] }]\n'
        'correction = [{ name = "heave", depths_m = [5], true_depths_m = [4.9] }]\n'
    )
    camp.submit(1, table("5", dict.fromkeys(range(0, 24, 6), -2.5)))
    camp.fly()
    assert list(camp.load().site.means("A", "1D")[4.9]) == [-2.5]


@pytest.mark.parametrize("out", [12, 30])
def test_a_day_that_was_partly_not_deployed_has_no_mean(camp, out) -> None:
    camp.site.write_text(
        f"{HEAD}deployment = [{{ mote = 0, until = {iso(out)}, depths_m = [0] }},"
        f' {{ mote = 1, from = {iso(42)}, every = "3h", depths_m = [0] }}]\n'
    )
    for mote, every in enumerate([1, 3]):
        camp.submit(mote, table("0", dict.fromkeys(range(0, 72, every), 1)), hour=72)
    camp.fly(73)
    assert list(camp.load().site.means("A", "1D")[0].isna()) == [out < 24, True, False]
