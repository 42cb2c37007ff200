"""The live page as a person meets it, served by the real command."""

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By

from frostline.csv_files import rows_of
from frostline.formats.health import Battery
from frostline.formats.survey import Survey
from frostline.geo.geography import Geography
from tests.support.bench import wait_until
from tests.support.commands import frostline
from tests.support.live_mesh import live_mesh
from tests.support.live_page import DATE, PLACE_OF_MOTE, LivePage, visiting
from tests.support.report.browser import DESK_PX, PHONE_PX, chromium
from tests.support.stub_motes import play_toys
from tests.support.watch.watching import DEPTHS, PROBE, record_flight, report, serving

pytestmark = pytest.mark.slow

# Where on its axis of dates the library has put the first curve's points, in milliseconds since 1970.
_DRAWN_TIMES = "return document.getElementById(arguments[0]).calcdata[0].map(point => point.x)"


@pytest.mark.long
@pytest.mark.parametrize("width_px", [DESK_PX, PHONE_PX])
def test_a_landslide_on_a_live_mesh_is_seen_without_a_reload(tmp_path: Path, width_px: int) -> None:
    """It takes a quarter of 64 motes. A seal needs more than 40 holders, so a smaller mesh would stop."""
    with (
        live_mesh(tmp_path, hour_seconds=8, motes=64, k=20, neighbours=14, loss=0.1) as mesh,
        serving(mesh.run, *DEPTHS) as (address, _),
        visiting(address, width_px) as page,
    ):
        page.shows("header .badge", rf"^Live at {DATE} UTC \(hour")
        page.unfold()
        page.shows_on_the_map("nothing to seal 64")
        page.shows("#due", rf"Next flight: by {DATE} UTC \(hour 48\)")
        places = sorted(
            rows_of(mesh.run / "motes.csv"), key=lambda row: float(row["x"]) ** 2 + float(row["y"]) ** 2
        )
        slid, far = int(places[0]["id"]), int(places[-1]["id"])

        for mote in slid, far:
            mesh.submit(mote, PROBE.pack([3.5, 0.25, -1.75]))
        page.shows(".tile", "^Sealed 2 ")
        page.shows_a_sealed_round(mesh.run, range(60, 65), "[12]")

        # A mote that is cut off cannot seal, so this reading is sure to be pending when it is buried.
        mesh.inject("partition", motes=[slid], for_hours=48)
        mesh.submit(slid, PROBE.pack([4, 0.5, -1.75]))
        page.shows("#pending-panel tr", "Its source is cut off")
        mesh.inject("destroy", disc=(0, 0, 0.25))
        page.shows_on_the_map("dead 16")
        page.shows(".tile", "^Motes up 48 ")
        page.shows("#pending-panel tr", "Its source is dead")
        page.shows("#replace-panel", "Destroyed: 16")

        assert frostline("fly", mesh.run, "--roll-call").exit_code == 0
        page.shows(".tile", "^In the archive 2 ")
        page.shows("#hours-panel tr", ": complete")
        mesh.submit(far, PROBE.pack([-2, 0.125, -1.5]))
        page.shows(".tile", "^Sealed 3 ")
        page.shows_a_sealed_round(mesh.run, range(41, 49), "1")

        mesh.down()
        page.shows("header .badge", rf"^Stopped at {DATE} UTC \(hour")
        page.press("Drone")
        page.shows_on_the_map("silent 16")
        page.press("Temperature")
        page.shows_on_the_map("latest temperature 2")
        page.pick(far)
        page.shows("#readings-panel tr", "sealed, archived 3.5, 0.25, -1.75 °C")
        wait_until(lambda: page.texts("#temperatures-figure .heatmaplayer image"), "it draws temperatures")
        page.shows("#mote-panel .key", "^0.5 m$")
        page.driver.find_element(By.NAME, "mote").send_keys(str(slid), Keys.ENTER)
        page.shows("#mote-panel", "State: dead")
        page.driver.get(f"{address}#mote={far}")
        page.shows("#mote-panel h3", f"^Mote {far} ")
        assert page.overflow_px() == 0


@pytest.mark.long
@pytest.mark.parametrize("width_px", [DESK_PX, PHONE_PX])
def test_one_of_3000_motes_can_be_found_and_picked(tmp_path: Path, width_px: int) -> None:
    slide = {"at": 0.001, "kind": "destroy", "disc": {"x": 0, "y": 0, "fraction": 0.25}}
    run = play_toys(tmp_path, motes=3_000, neighbours=10, hours=0.002, fault=[slide]).folder.path
    with serving(run) as (address, _), visiting(address, width_px) as page:
        page.shows_on_the_map("dead 750")
        assert len(page.texts("#map-figure .scatterlayer .point")) == 3_000
        west, east = page.span_m()
        for _ in range(3):
            page.press("+")
        wait_until(lambda: page.span_m()[1] - page.span_m()[0] < (east - west) / 7, "it has zoomed in")

        before = page.span_m()
        hand = ActionChains(page.driver).move_to_element(page["map-figure"]).click_and_hold()
        hand.move_by_offset(30, 0).move_by_offset(30, 0).release().perform()
        wait_until(lambda: page.span_m()[0] < before[0], "it has been dragged")
        dragged = page.span_m()

        middle_m = sum(dragged) / 2, (west + east) / 2
        rows = rows_of(run / "motes.csv")
        nearest = min(
            rows, key=lambda row: abs(complex(float(row["x"]), float(row["y"])) - complex(*middle_m))
        )
        page.pick(int(nearest["id"]))
        assert page.driver.execute_script(PLACE_OF_MOTE, int(nearest["id"]))[2] >= 6
        page.press("Replace")
        page.shows_on_the_map("destroyed 750")
        assert page.span_m() == pytest.approx(dragged)

        # A mote that is asked for by its id is brought into the zoomed map.
        corner = max(rows_of(run / "motes.csv"), key=lambda row: float(row["x"]))
        page.driver.find_element(By.NAME, "mote").send_keys(corner["id"], Keys.ENTER)
        wait_until(
            lambda: page.span_m()[0] < float(corner["x"]) < page.span_m()[1], "the map has moved there"
        )
        assert page.overflow_px() == 0


@pytest.mark.long
def test_a_page_whose_server_has_gone_says_so_and_then_recovers(tmp_path: Path) -> None:
    survey, path = Survey("basin", 6, 10, "guided", bytes(32)), tmp_path / "archive.sqlite"
    record_flight(path, survey, 1, {0: report(0, Battery())})
    token = "--token-file", tmp_path / "token"
    with serving(path, *token) as (address, server), chromium(DESK_PX) as driver:
        driver.get(address)
        page = LivePage(driver)
        page.shows("header .badge", "Archive at hour 1.00")
        server.kill()
        page.wait_for("trouble", "This page is out of date")
        record_flight(path, survey, 2, {})
        with serving(path, *token, "--port", urlsplit(address).port):
            page.shows("header .badge", "Archive at hour 2.00")
            wait_until(lambda: not page["trouble"].is_displayed(), "the warning has gone")


@pytest.mark.parametrize("width_px", [DESK_PX, PHONE_PX])
def test_the_workings_are_folded_a_link_opens_on_its_mote_and_boreholes_compare(
    tmp_path: Path, width_px
) -> None:
    survey = Survey("basin", 6, 10, "guided", bytes(32), start_unix_s=1_785_564_000, depths_m=PROBE.depths_m)
    readings = [(hour, mote, PROBE.pack([mote, hour, -1])) for mote in range(3) for hour in range(4)]
    places_m = [(mote, mote % 2) for mote in range(6)]
    record_flight(tmp_path / "archive.sqlite", survey, 5, {}, readings=readings, places_m=places_m)
    with serving(tmp_path) as (address, _), visiting(address, width_px) as page:
        page.shows("#mote-panel h3", "^Mote 0 ")
        assert page.texts(".answers h2") == ["What has come home", "What is at risk", "When to fly next"]
        assert abs(page.top_px("home")) < 250 and not page["rounds-panel"].is_displayed()
        page.unfold()
        page.shows("#rounds-panel tr", "^2026-08-01 11:00 hour 5.00 12$")

        page.driver.get(f"{address}#mote=2")
        page.shows("#mote-panel h3", "^Mote 2 ")
        wait_until(lambda: abs(page.top_px("readings")) < 2, "it has scrolled to the mote")
        page.driver.find_element(By.NAME, "compare").send_keys("1", Keys.ENTER)
        wait_until(lambda: len(page.texts("#comparison-figure .scatterlayer .trace")) == 2, "it draws both")
        page.press("Clear")
        page.shows("#compare-panel", "Compare all 3")
        page.press("Compare all")
        wait_until(lambda: len(page.texts("#means-figure .scatterlayer .trace")) == 3, "it draws all")
        assert page.overflow_px() == 0


def test_charts_are_in_utc_in_a_browser_in_alaska_and_an_address_keeps_ids(tmp_path: Path) -> None:
    """Hour 0 is 06:00 UTC on 8 March 2026. Five hours later Alaska's clocks go forward."""
    survey = Survey("basin", 6, 10, "guided", bytes(32), start_unix_s=1_772_949_600, depths_m=PROBE.depths_m)
    times = [datetime(2026, 3, 8, 6 + hour, tzinfo=UTC) for hour in range(8)]
    readings = [(n, mote, PROBE.pack([mote, n, -1], times[n])) for mote in range(2) for n in range(8)]
    names = Geography(None, ("HEF-1", "HEF-2"))
    record_flight(tmp_path / "archive.sqlite", survey, 8, {}, readings=readings, geography=names)
    with serving(tmp_path) as (address, _), chromium(DESK_PX) as driver:
        driver.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "America/Anchorage"})
        driver.get(f"{address}#mote=HEF-1&compare=HEF-2")
        page = LivePage(driver)
        page.shows("#comparison-figure .xtitle", "^UTC$")
        assert driver.execute_script("return new Date(0).getTimezoneOffset()") == 600
        for figure in "temperatures", "comparison", "hours":
            drawn_ms = driver.execute_script(_DRAWN_TIMES, f"{figure}-figure")
            assert [(ms / 1_000 - survey.start_unix_s) / 3_600 for ms in drawn_ms[:8]] == list(range(8))
            ticks = filter(None, page.texts(f"#{figure}-figure .xtick"))
            assert next(ticks).startswith("06:00")
        assert driver.current_url == f"{address}#mote=0&compare=1"


NAME = '<i>"A&B"</i>'


@contextmanager
def three_boreholes(folder: Path) -> Iterator[tuple[LivePage, Callable[..., None]]]:
    """With a call that records a later flight, to which the motes that it is given are silent."""
    survey = Survey("basin", 6, 10, "guided", bytes(32), start_unix_s=1_785_564_000, depths_m=PROBE.depths_m)
    readings = [(hour, mote, PROBE.pack([mote, hour, -1])) for mote in range(3) for hour in range(1, 5)]
    places_m = [(mote, mote % 2) for mote in range(6)]

    def fly(hour: int, *silent: int) -> None:
        reports = {
            mote: report(mote, Battery(), up_s=hour * 3_600) for mote in range(6) if mote not in silent
        }
        told = {"readings": readings, "places_m": places_m, "geography": Geography(None, ("HEF-1", NAME))}
        record_flight(folder / "archive.sqlite", survey, hour, reports, **told)

    fly(5, 5)
    with serving(folder) as (address, _), visiting(address, DESK_PX) as page:
        page.shows("#hours-figure .xtitle", "^UTC$")
        yield page, fly


def test_an_update_keeps_the_focus_and_the_click_that_it_interrupts(tmp_path: Path) -> None:
    with three_boreholes(tmp_path) as (page, fly):
        link = page.driver.find_element(By.CSS_SELECTOR, "#risks [data-goto=replace]")
        link.send_keys(Keys.SHIFT)
        fly(6, 3, 4, 5)
        page.shows("#risks", "3 motes to replace")
        assert page.driver.switch_to.active_element == link

        mote_5 = page.driver.find_element(By.CSS_SELECTOR, "#replace-panel [data-mote='5']")
        ActionChains(page.driver).click_and_hold(mote_5).perform()
        pressed_ms = page.driver.execute_script("return performance.now()")
        fly(7, 0, 1, 2, 3, 4, 5)  # which puts another mote in that row
        page.waits_for_an_answer(pressed_ms)
        ActionChains(page.driver).release().perform()
        page.shows("#mote-panel h3", "^Mote 5 ")
        page.shows("#risks", "6 motes to replace")

        battery = page.driver.find_element(By.CSS_SELECTOR, "[data-layer=Battery]")
        battery.send_keys(Keys.ENTER)
        page.shows("#layers [aria-pressed=true]", "Battery")
        assert page.driver.switch_to.active_element == battery


def test_the_keyboard_reads_every_chart_and_names_stay_text(tmp_path: Path) -> None:
    with three_boreholes(tmp_path) as (page, _):

        def read(figure: str, *keys: str) -> str:
            page[f"{figure}-figure"].send_keys(*keys)
            return "".join(page.texts(".readout"))

        right, down = Keys.ARROW_RIGHT, Keys.ARROW_DOWN
        label = re.escape(f"mote 1 ({NAME})")
        assert re.fullmatch(rf"{label}, .*, pulled \(2 of 5\)", read("map", right, right))
        page.shows("#map-figure .hovertext .line", f"^{label}$")
        read("map", Keys.ENTER)
        page.shows("#mote-panel h3", re.escape(f"Mote 1 ({NAME})"))
        page.driver.find_element(By.NAME, "compare").send_keys("2", Keys.ENTER)
        page.shows("#means-figure .xtitle", "mean")

        assert read("temperatures", Keys.END, down) == "0.5 m, 2026-08-01 10:00:00 UTC, °C: 4 (4 of 4)"
        span = "return document.getElementById('temperatures-figure')._fullLayout.xaxis._m"
        before = page.driver.execute_script(span)
        read("temperatures", "+")
        assert page.driver.execute_script(span) == pytest.approx(2 * before, rel=0.01)
        assert read("envelope", right, right, down) == "most, °C: 4, depth, m: 0.5 (2 of 3)"
        assert read("comparison", right) == f"1 ({NAME}), 2026-08-01 07:00:00 UTC, °C at 0 m: 1 (1 of 4)"
        assert read("means", right, down) == "2, mean °C: 2, depth, m: 0 (1 of 3)"
        assert re.search(r"\(hour 1\): complete.*, 3 in the archive", read("hours", right, right))


def test_the_key_of_a_comparison_drops_no_borehole_and_back_undoes_each_choice(tmp_path: Path) -> None:
    with three_boreholes(tmp_path) as (page, _):
        page.driver.find_element(By.NAME, "compare").send_keys("1, 2", Keys.ENTER)
        page.shows("#compare-panel .key", "^2$")
        keys = page.texts("#compare-panel .key")
        page.driver.find_element(By.CSS_SELECTOR, "#compare-panel [data-mote='2']").click()
        page.shows("#mote-panel h3", "^Mote 2 ")
        assert page.texts("#compare-panel .key") == keys == ["0 (HEF-1)", f"1 ({NAME})", "2"]

        page.driver.back()
        page.shows("#mote-panel h3", "^Mote 0 ")
        page.driver.back()
        page.shows("#compare-panel", "Compare all 3")
        page.driver.forward()
        page.shows("#compare-panel .key", "^2$")
