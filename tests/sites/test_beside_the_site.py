"""What a site file says also shows where its stations do not."""

import pytest

from frostline.analysis import SurveyWarning
from frostline.inputs.loggers.profiles import read_profiles
from tests.support.sites.camp import ONE, Camp, iso, table
from tests.support.watch.watching import Watched


@pytest.mark.parametrize(("taken_until", "left"), [(23, {"0": 41, "2": 5}), (25, {"2": 5})])
def test_a_withdrawn_value_is_no_metric_and_load_warns_of_it(tmp_path, monkeypatch, taken_until, left):
    camp = Camp(tmp_path, monkeypatch, (0, 0.5, 2))
    camp.submit(0, table("0,2", {20: "41,5"}), "--unit", "C", site=False)
    camp.site.write_text(
        f'{ONE}[[borehole.correction]]\nname = "F"\ndiscard = true\ndepths_m = [0]\n'
        f"taken_until = {iso(taken_until)}\n"
    )
    camp.fly()
    assert Watched(camp.folder).metric("ground_temperature_celsius", by="depth_m") == left
    data = camp.load()
    with pytest.warns(SurveyWarning, match="only in `site`"):
        assert data.temperatures["temperature_c"].max() == 41


def test_an_export_for_gtnp_is_read_as_it_is(camp):
    camp.submit(0, table("0", {20: 1}))
    camp.fly()
    camp.export("--gtnp")
    probe, [payload] = read_profiles(camp.out / "site/gtnp/Ridge.csv")
    assert f"{probe.unpack(payload).time:%FT%TZ}" == iso(20)


def test_downloads_that_were_joined_may_each_have_a_byte_order_mark(camp):
    camp.submit(0, "".join("\N{BYTE ORDER MARK}" + table("0", {hour: 1}) for hour in (1, 2)))
    assert len(camp.taken) == 2


def test_an_error_code_may_be_larger_than_any_value(camp):
    camp.site.write_text(
        '[[sensor]]\nname = "A"\nevery = "1h"\ndeployment = [{ mote = 0 }]\n'
        'field = [{ name = "a", unit = "V", error_codes = [9.9e37] }, { name = "b", unit = "V" }]\n'
    )
    camp.submit(0, table("a,b", {1: "+9.90000E+37,2"}))
    camp.fly()
    camp.export("--netcdf", "--parquet")
    assert camp.series("A") == {1: [None, 2]}
