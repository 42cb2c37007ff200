"""Rounding makes no conflict, and no zero."""

import pytest

from tests.sites.camp import ONE, Camp, table


@pytest.mark.parametrize(("again", "value"), [("-2.345678", -2.3457), ("-2.3456", None)])
def test_a_row_that_goes_in_before_and_with_a_site_file_is_one(tmp_path, monkeypatch, again, value) -> None:
    camp = Camp(tmp_path, monkeypatch, (0, 0.5, 2))
    camp.submit(0, table("0", {1: "-2.345678"}), site=False)
    camp.site.write_text(ONE)
    camp.submit(0, table("0", {1: again}))
    camp.fly()
    assert camp.series()[1][0] == value


@pytest.mark.parametrize("power", range(-13, 6, 3))
def test_a_correction_keeps_the_digits_of_a_value_of_any_size(tmp_path, monkeypatch, power) -> None:
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(
        '[[sensor]]\nname = "A"\nevery = "1h"\nfield = [{ name = "creep", unit = "m/s" }]\n'
        'deployment = [{ mote = 0 }]\ncorrection = [{ name = "lab", gain = 1.02 }]\n'
    )
    camp.submit(0, table("creep", {1: f"2.5e{power}", 2: 0}))
    camp.fly()
    assert camp.series("A") == {1: [float(f"2.55e{power}")], 2: [0]}
