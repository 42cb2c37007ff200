"""Rounding makes no conflict, and no zero."""

from random import Random

import pytest

from frostline.sites.site_file import read_site
from tests.support.sites.camp import JOINED, ONE, Camp, at, table


@pytest.mark.parametrize(("again", "value"), [("-2.345678", -2.3457), ("-2.3456", None)])
def test_a_row_that_goes_in_before_and_with_a_site_file_is_one(tmp_path, monkeypatch, again, value) -> None:
    camp = Camp(tmp_path, monkeypatch, (0, 0.5, 2))
    camp.submit(0, table("0", {1: "-2.345678"}), site=False)
    camp.site.write_text(JOINED)
    camp.submit(0, table("0", {1: again}))
    camp.fly()
    assert camp.series()[1][0] == value


@pytest.mark.slow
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


@pytest.mark.parametrize("count", [1, 7, 11, 14, 18, 40])
def test_a_site_is_sized_for_all_the_digits_that_its_records_keep(tmp_path, count) -> None:
    fields = ", ".join(f'{{ name = "f{one}", unit = "m" }}' for one in range(count))
    (path := tmp_path / "site.toml").write_text(
        ONE.replace("[0, 0.5, 2]", str(list(range(count))))
        + f'[[sensor]]\nname = "A"\nevery = "1h"\nfield = [{fields}]\ndeployment = [{{ mote = 1 }}]\n'
    )
    site, rng = read_site(path), Random(count)
    payloads = [
        payload.rstrip(b"\0")
        for station in site.stations.values()
        for payload in station.pack({one: rng.uniform(-20, 5) for one in station.fields}, at(1))
    ]
    readings, mean_bytes, *_ = site.traffic()
    assert len(payloads) <= readings and sum(map(len, payloads)) <= readings * mean_bytes
