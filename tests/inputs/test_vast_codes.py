"""An error code that no payload can hold is flagged like any other."""

import pytest

from tests.support.sites.camp import ONE, Camp, table


@pytest.mark.slow
@pytest.mark.parametrize("code", [85, -888.88, -9999, 7999, -2147483648])
def test_each_code_gets_a_flag_and_no_value(tmp_path, monkeypatch, code) -> None:
    camp = Camp(tmp_path, monkeypatch, (0, 1))
    camp.submit(0, table("0,1", {1: "1.5,2.5", 2: f"{code},2.5"}), site=False)
    camp.fly()
    assert "ERROR CODE" in camp.export()
    data = camp.load()
    assert len(data.flags) == 1 and int(data.to_xarray().temperature_c.count()) == 3


@pytest.mark.slow
@pytest.mark.parametrize("code", [-9999, -2147483648, 1e30])
def test_so_does_each_code_of_a_site(tmp_path, monkeypatch, code) -> None:
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(ONE)
    camp.submit(0, table("0,2", {1: f"{code},2.5", 2: "1.5,2.5"}))
    camp.fly()
    camp.export()
    assert ["error_code" in row for row in camp.rows("raw/Ridge.csv")] == [True, False]


def test_a_row_that_went_in_without_its_code_is_not_given_again(tmp_path, monkeypatch) -> None:
    camp = Camp(tmp_path, monkeypatch, (0, 1))
    for cell in "", "-9999":
        camp.submit(0, table("0,1", {1: f"{cell},2.5"}), site=False)
    assert len(camp.taken) == 1
