"""A site's stations on the live page."""

import pytest
from selenium.webdriver import Keys
from selenium.webdriver.common.by import By

from tests.support.live_page import visiting
from tests.support.report.browser import PHONE_PX
from tests.support.sites.camp import ONE, iso, table
from tests.support.watch.watching import Watched, serving

CRACK = """
[[sensor]]
name = '<b>"Crack"</b>'
every = "1h"
field = [{ name = "width", unit = "<i>mm</i>" }, { name = "air", unit = "°C" }]
deployment = [{ mote = 1 }]
"""


def flown(camp) -> None:
    camp.site.write_text(ONE + f"until = {iso(5)}" + CRACK)
    camp.submit(0, table("0,2", {0: "1,-1", 1: "2,-127", 2: "3,-1", 3: "4,-1", 4: "5,-1"}))
    camp.submit(1, table("width,air", {0: "12.5,3"}))
    camp.fly(lost=[2, 3])


@pytest.mark.slow
def test_a_borehole_shows_its_gaps_and_flags_and_follows_each_edit(camp):
    page = Watched(camp.folder)
    assert "Nothing of it has come home" in page.words("site")
    flown(camp)
    assert "Ridge 1h 3 2025-08-01 04:00 2 in 1 gap 1" in page.words("site")
    assert "2025-08-01 02:00 2025-08-01 04:00 2 0 missing" in page.words("station")
    assert "1 value as error_code" in page.words("station")
    assert page.traces("station")["0 m"]["y"] == [1, 2, None, None, 5]
    assert page.traces("station")["2 m"]["y"] == [-1, None, None, None, -1]
    assert "No recent values have come from <b>" in page.words("header")
    assert f"the record of Ridge for {iso(4)}" in page.words("readings", mote=0)
    assert "No borehole or sensor has that name" in page.words("site", station="Valley")

    camp.site.write_text(ONE + '[[borehole.correction]]\nname = "ice bath"\n"<b>" = 0.5')
    assert "unknown key `<b>`" in page.words("site") and page.state()["figures"]["station"] is None
    camp.site.write_text(camp.site.read_text().replace('"<b>"', "offset"))
    assert page.traces("station")["0 m"]["y"] == [1.5, 2.5, None, None, 5.5]
    assert "Corrected by ice bath" in page.words("station")
    camp.site.unlink()
    assert page.traces("station")["0 m"]["y"] == [1.5, 2.5, None, None, 5.5]  # the page kept that version


def test_boreholes_are_set_beside_each_other_at_a_depth_that_they_share(camp):
    camp.site.write_text(
        ONE + ONE.replace("Ridge", "Valley").replace("mote = 0", "mote = 1").replace("0, 0.5, 2", "2, 9")
    )
    camp.submit(0, table("0,2", {24: "1,-1"}))
    camp.submit(1, table("2,9", {24: "-2,-3"}))
    camp.fly()
    page = Watched(camp.folder)
    assert "By itself Beside the others at 2 m" in page.words("site")
    assert {name: trace["y"] for name, trace in page.traces("station", beside=2).items()} == {
        "Ridge": [-1],
        "Valley": [-2],
    }
    assert "No recent values" not in page.words("header")
    camp.fly(30)
    assert "No recent values have come from Ridge, Valley." in page.words("header")


@pytest.mark.slow
def test_a_long_record_is_drawn_as_means_that_bridge_no_long_gap(camp):
    camp.submit(
        0,
        table("0", {hour: -2 if hour < 1_000 else 3 for hour in [*range(1_000), *range(2_000, 3_000)]}),
        hour=3_000,
    )
    camp.fly(3_001)
    page = Watched(camp.folder)
    assert page.traces("station")["0 m"]["y"] == [-2] * 500 + [None] * 2 + [3] * 500
    assert "Each point is a mean" in page.words("site")


@pytest.mark.slow
def test_in_a_browser_the_keyboard_reads_a_sensor_and_its_words_stay_text(camp):
    flown(camp)
    with serving(camp.folder) as (address, _), visiting(address, PHONE_PX) as page:
        driver = page.driver
        page.shows("#station-panel", "missing")
        driver.find_elements(By.CSS_SELECTOR, "[data-station]")[1].send_keys(Keys.ENTER)
        page.shows("#station", '^<b>"Crack"</b>$')
        page.shows("#station-figure .ytitle", "^width, <i>mm</i>$")
        assert driver.switch_to.active_element.get_attribute("id") == "station"
        driver.find_element(By.ID, "station-figure").send_keys(Keys.ARROW_RIGHT)
        page.shows("#site .readout", "12.5")
        driver.find_element(By.CSS_SELECTOR, "[data-field=air]").send_keys(Keys.ENTER)
        page.shows("#station-figure .ytitle", "^air, °C$")
        assert page.overflow_px() == 0
