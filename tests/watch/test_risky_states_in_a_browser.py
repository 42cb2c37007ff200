"""Risky states of the pages, as a person sees them. tests/sites/test_risks.py has the headlines."""

import pytest
from selenium.webdriver import Keys
from selenium.webdriver.common.by import By

from frostline.formats.origin import Origin
from frostline.geo.geography import Geography
from tests.support.commands import frostline
from tests.support.live_page import visiting
from tests.support.report.browser import DESK_PX, opened
from tests.support.sites.camp import ONE, Camp, iso, table
from tests.support.watch.rehearsals import after_a_landslide, with_a_lost_row_home_again
from tests.support.watch.watching import DEPTHS, Watched, record_flight, serving

pytestmark = pytest.mark.long


@pytest.fixture
def camp(tmp_path, monkeypatch) -> Camp:
    return Camp(tmp_path, monkeypatch)


@pytest.mark.parametrize("has_a_site", [False, True])
def test_after_a_landslide_both_pages_call_for_a_flight_now(tmp_path, has_a_site) -> None:
    run = after_a_landslide(tmp_path)
    if has_a_site:
        (run / "site.toml").write_text(ONE)
    with serving(run) as (address, _), visiting(address, DESK_PX) as page:
        page.shows("body", "Sealing has stopped")
        assert "No sign of trouble" not in page.texts("body")[0]
    frostline("report", run, "--jobs", 1)
    with opened(run / "report.html") as report:
        words = report.driver.find_element(By.TAG_NAME, "body").text
        assert "Needs attention" in words and "now, since nothing seals" in words


def test_a_rehearsals_lost_row_that_is_home_again_is_said_to_be(tmp_path) -> None:
    run = with_a_lost_row_home_again(tmp_path)
    with serving(run, *DEPTHS) as (address, _), visiting(address, DESK_PX) as page:
        page.shows("body", "submitted again, and is home")


def test_so_is_a_sites_series_that_was_made_whole(camp) -> None:
    camp.site.write_text(ONE)
    for _ in range(2):
        camp.submit(0, table("0", dict.fromkeys(range(20, 25), 1)), "--again")
    camp.fly(lost=[2])
    with serving(camp.folder) as (address, _), visiting(address, DESK_PX) as page:
        page.shows("body", "no borehole or sensor of the site file has a gap")


def test_both_pages_count_as_home_what_the_archive_has(tmp_path) -> None:
    frostline("sim", "scenarios/small.toml", "--out", tmp_path)
    frostline("fly", tmp_path)
    frostline("report", tmp_path, "--jobs", 1)
    home = f"{Watched(tmp_path).metric('archived_readings'):,.0f}"
    with opened(tmp_path / "report.html") as report:
        assert home in report["home"].text
    with serving(tmp_path) as (address, _), visiting(address, DESK_PX) as page:
        page.shows("body", "risk")
        page.unfold()
        assert f" {home} " in page.texts("body")[0]


def test_a_click_on_a_mote_shows_its_borehole_though_it_replaced_another(camp) -> None:
    valley = ONE.replace("Ridge", "Valley").replace("mote = 0", "mote = 1").replace("65.41", "65.42")
    later = f"until = {iso(22)}\n[[borehole.deployment]]\nmote = 2\ndepths_m = [0]\nfrom = {iso(22)}\n"
    camp.site.write_text(ONE + valley + later)
    path, places = camp.folder / "drone/archive.sqlite", Geography(Origin.of_box(-145.58, 65.41, 65.42))
    record_flight(path, camp.survey, 0.1, {}, places_m=[(0, 0), (500, 500)], geography=places)
    for mote in 0, 2:
        camp.submit(mote, table("0", {23: mote, 24: mote}))
    camp.fly()
    with serving(camp.folder) as (address, _), visiting(address, DESK_PX) as page:
        page.shows("#station-figure .ytitle", "°C")
        page.shows("#map-figure .scatterlayer .point", "")
        for mote, name in (2, "Valley"), (0, "Ridge"):
            page.pick(mote)
            page.shows("#station", f"^{name} ")


def test_boreholes_that_are_not_drawn_are_named_and_means_are_called_means(camp) -> None:
    camp.site.write_text("".join(ONE.replace("Ridge", f"B{number}") for number in range(15)))
    for number in range(15):
        rows = dict.fromkeys(range(1_990 if number else 0, 2_000), 1)
        camp.submit(0, table("0", rows), "--for", f"B{number}", hour=2_000)
    camp.fly(2_001)
    with serving(camp.folder) as (address, _), visiting(address, DESK_PX) as page:
        page.shows("#site", "Each point is a mean")
        page.driver.find_element(By.CSS_SELECTOR, "[data-beside^='0']").send_keys(Keys.ENTER)
        page.shows("#site", r"colours: B12, B13, B14\.")
