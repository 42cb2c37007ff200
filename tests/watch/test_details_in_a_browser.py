"""Zooming, the keyboard, long names and the token, as a person meets them."""

from datetime import datetime

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By

from frostline.formats.health import Battery
from frostline.formats.survey import Survey
from frostline.geo.geography import Geography
from tests.support.bench import wait_until
from tests.support.commands import frostline
from tests.support.live_page import LivePage, visiting
from tests.support.report.browser import DESK_PX, PHONE_PX, chromium, opened
from tests.support.sites.camp import ONE, START, Camp, table
from tests.support.small_mesh import play_mesh
from tests.support.watch.watching import PROBE, record_flight, report, serving

pytestmark = pytest.mark.slow

RECORDS = {hour: hour % 24 - 12 for hour in range(1_952)}
# The points of the first curve that are in view, as pairs of milliseconds since 1970 and a value.
_IN_VIEW = """
const chart = document.getElementById("station-figure");
const [low, high] = chart._fullLayout.xaxis.range.map(time => chart._fullLayout.xaxis.r2l(time));
return chart.calcdata[0].map(point => [point.x, point.y]).filter(([x]) => low <= x && x <= high);
"""
LONG = "Hintereisferner&Langtaufererjoch<Weisskugel>Nordost"


def in_view(page: LivePage) -> dict[float, float]:
    return {
        (ms / 1_000 - START.timestamp()) / 3_600: value for ms, value in page.driver.execute_script(_IN_VIEW)
    }


@pytest.mark.parametrize("by", ["mouse", "keyboard", "buttons"])
def test_a_long_record_shows_its_own_records_once_it_is_zoomed_in(tmp_path, monkeypatch, by):
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(ONE)
    camp.submit(0, table("0", RECORDS), hour=1_952)
    camp.fly(1_952)
    with serving(camp.folder) as (address, _), visiting(address, DESK_PX, by == "mouse") as page:
        page.shows("#site", "Each point is a mean")
        page.shows("#station-figure .ytitle", "°C")
        means, chart = in_view(page), page["station-figure"]
        if by == "mouse":
            area = chart.find_element(By.CSS_SELECTOR, ".nsewdrag")
            page.driver.execute_script("arguments[0].scrollIntoView({ block: 'center' })", area)
            hand = ActionChains(page.driver).move_to_element(area).click_and_hold()
            hand.move_by_offset(12, 0).move_by_offset(12, 0).release().perform()
        elif by == "buttons":
            for _ in range(5):
                page.driver.find_element(By.CSS_SELECTOR, "[data-stretch='2']").send_keys(Keys.ENTER)
        else:
            chart.send_keys(Keys.PAGE_DOWN * 5)
            for _ in range(5):
                chart.send_keys("+")
        wait_until(lambda: "Each point is a mean" not in page.texts("#site")[0], "it has the records")
        wait_until(
            lambda: 20 < len(shown := in_view(page)) < 80 and shown.items() <= RECORDS.items(),
            "they are drawn",
        )
        hours = list(in_view(page))
        assert hours == list(range(int(hours[0]), int(hours[-1]) + 1)) and 900 < hours[0] < 1_050
        if by == "keyboard":
            chart.send_keys(Keys.ARROW_RIGHT)
            read = datetime.fromisoformat(page.texts("#site .readout")[0].split(", ")[1].replace(" UTC", "Z"))
            assert (read - START).total_seconds() / 3_600 in hours
        page.press("Show all times")
        wait_until(lambda: in_view(page) == means, "it shows all again")


def test_on_a_phone_a_long_name_stays_whole_and_within_the_page(tmp_path):
    survey = Survey("basin", 6, 10, "guided", bytes(32), start_unix_s=1_785_564_000, depths_m=PROBE.depths_m)
    readings = [(hour, mote, PROBE.pack([mote, hour, -1])) for mote in range(2) for hour in range(1, 5)]
    told = {
        "places_m": [(mote, mote % 2) for mote in range(6)],
        "geography": Geography(None, (LONG, "HEF-2")),
    }
    record_flight(
        tmp_path / "archive.sqlite", survey, 5, {1: report(1, Battery())}, readings=readings, **told
    )
    (tmp_path / "site.toml").write_text(
        (ONE.replace("Ridge", "W" * 50) + ONE).replace("mote = 0", "mote = 4")
    )
    with serving(tmp_path) as (address, _), visiting(address, PHONE_PX) as page:
        page.shows("#mote-panel h3", "^Mote 0 ")
        page.driver.find_element(By.NAME, "compare").send_keys("hef-2", Keys.ENTER)
        page.shows("#means-figure .xtitle", "mean")
        page["comparison-figure"].send_keys(Keys.ARROW_RIGHT)
        page.shows("#comparison-figure .hovertext .name", f"{LONG}")
        assert page.overflow_px() == 0
        links = page.driver.find_elements(By.CSS_SELECTOR, "[data-mote]")
        assert min(min(link.size.values()) for link in links if link.is_displayed()) >= 24

        page.driver.find_element(By.NAME, "station").send_keys("rIDGE", Keys.ENTER)
        page.shows("#station", "^Ridge ")
        page.shows("#mote-panel h3", "^Mote 4 ")
    frostline("report", tmp_path)
    with chromium(PHONE_PX) as driver:
        driver.get((tmp_path / "report.html").as_uri())
        assert LivePage(driver).overflow_px() == 0


def test_the_keyboard_reads_each_mote_on_the_map_of_a_report(tmp_path):
    play_mesh(tmp_path, motes=16, hours=1, fault=[{"at": 0.5, "kind": "destroy", "motes": [15]}])
    frostline("report", tmp_path, "--jobs", 1)
    with opened(tmp_path / "report.html") as page:
        page["map"].send_keys(Keys.ARROW_RIGHT, Keys.ARROW_RIGHT)
        assert page["probe"].text.startswith("Mote 1 ")
        page["map"].send_keys("+++", Keys.END)
        assert page["probe"].text.startswith("Mote 15 ") and "State: dead" in page["probe"].text
        box, whole = page["probe"].rect, page["map"].rect
        assert whole["x"] <= box["x"] < whole["x"] + whole["width"]


def test_the_printed_address_opens_the_page_and_its_links_and_no_other_does(tmp_path):
    record_flight(tmp_path / "archive.sqlite", Survey("basin", 6, 10, "guided", bytes(32)), 1, {})
    with serving(tmp_path) as (address, _), chromium(DESK_PX) as driver:
        page = LivePage(driver)
        driver.get(address)
        page.shows("#replace-panel a", "CSV")
        links = [link.get_attribute("href") for link in driver.find_elements(By.CSS_SELECTOR, "a")]
        script = "return Promise.all(arguments[0].map(link => fetch(link).then(answer => answer.status)))"
        assert driver.execute_script(script, links) == [200] * 2 and not driver.get_cookies()
        driver.get(address.partition("?")[0])
        page.shows("body", "^This needs the token")
