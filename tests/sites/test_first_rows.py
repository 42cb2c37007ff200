"""A deployment with no `from` may lack rows before its first, if its mote lost them."""

from datetime import UTC, datetime

import pytest

from frostline.analysis import load
from frostline.sites.site_file import read_site
from tests.support.sites.camp import ONE
from tests.support.statements import Field


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore::frostline.analysis.SurveyWarning")
@pytest.mark.parametrize("fate", ["sound", "wiped before", "dead after", "started late"])
def test_only_a_mote_that_broke_off_before_the_first_row_leaves_a_gap_there(tmp_path, monkeypatch, fate):
    def give():
        time = datetime.fromtimestamp(field.settings.start_unix_s + int(field.now_s), UTC)
        field.awake()[0].offer(*read_site(site)["Ridge"].pack({0: -1.5}, time))

    field = Field(tmp_path, monkeypatch)
    (site := tmp_path / "site.toml").write_text(ONE)
    if fate == "started late":
        field.restart(0, down_hours=1)
    field.log(0.5)
    field.fly("--trust-clock")
    if fate == "wiped before":
        give()
        field.restart(0, down_hours=1, wipes=True)
    field.log(0.5)
    for _ in range(3):
        give()
        field.log(1)
    field.kill(*[0] * (fate == "dead after"))
    field.fly("--trust-clock")
    gaps = load(field.path, site=site).site.gaps
    assert list(gaps.cause[gaps.records == 0]) == ["silent"] * (fate == "wiped before")
